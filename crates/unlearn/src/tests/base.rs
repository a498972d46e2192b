//! Replayed members over a subtracted base.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tamsin_learn::blend::{self, Bundle};
use tamsin_protocol::{Contribution, Layout};

use super::rig::{Rig, Setup, share};
use super::stepped::Stepped;
use super::toy::Toy;
use crate::{Inspection, Keep, Report, TrainingPlan};

/// Three shards of members, on one thread, at a site that keeps every slice. Also gives the base's
/// learner.
fn blended() -> (Setup, Arc<Toy>) {
    let mut setup = Setup::replayed(3, 4).keeping(Keep::EverySlice);
    let base = Toy::new(true);
    setup.settings.threads = 1;
    setup.plan.spec.base = Some(String::new());
    setup.plan.learner = blend::over(base.clone(), setup.toy.clone());
    (setup, base)
}

fn slices(contribution: &Contribution) -> Vec<u32> {
    let heads = contribution.manifest.shards.iter();
    heads.map(|head| head.slices).collect()
}

fn base_of(setup: &Setup) -> TrainingPlan {
    setup.plan.base().unwrap()
}

#[test]
fn an_erasure_retires_from_both_and_leaves_what_a_twin_and_an_audit_make() {
    let (setup, _) = blended();
    let rig = Rig::holding(&setup, 0..80);
    let before = rig.settle();
    rig.erase(&Vec::from_iter(0..10));
    let after = rig.settle();
    assert_eq!(after, setup.twin_of(10..80));

    let [members, base] = &rig.purge_of(3).retirements[..] else {
        panic!("there is one retirement for each lineage")
    };
    let shard = base.shard as usize;
    assert_eq!(
        (members.layout, base.layout),
        (setup.plan.layout, Layout::BASE)
    );
    assert_eq!(base.retired, [before.contribution.manifest.base[shard]]);
    assert_eq!(base.replacements, [after.contribution.manifest.base[shard]]);
    assert_eq!(rig.engine.status().checkpoints, 3 * 4 + 4);

    let (plan, shards) = (setup.plan.clone(), setup.plan.shards());
    let audit = Inspection::read_on(rig.disk.clone(), &setup.settings, plan, &shards).unwrap();
    assert_eq!(audit.contribution(|_| ()).unwrap(), *after.contribution);
}

#[test]
fn the_base_is_subtracted_while_a_replay_has_the_only_thread() {
    let (setup, _) = blended();
    let rig = Rig::holding(&setup, 0..80);
    setup.toy.endless.store(true, Ordering::SeqCst);
    for (shard, expected) in [(0, [0, 4, 4]), (1, [0, 0, 4])] {
        let person = setup.people_in(shard, 3)[0];
        rig.erase(&[person]);
        let contribution = rig.contribution();
        assert_eq!(slices(&contribution), expected);
        assert_eq!(share(&contribution.manifest), 1.0);
        rig.until("it replays", || {
            setup.toy.endless_slices.load(Ordering::SeqCst) > 0
        });
    }
}

#[test]
fn both_are_purged_at_once_and_the_erasure_waits_for_the_retraining_of_either() {
    for is_base_broken in [false, true] {
        let (setup, base) = blended();
        let rig = Rig::holding(&setup, 0..80);
        let toy = if is_base_broken { &base } else { &setup.toy };
        toy.broken.store(true, Ordering::SeqCst);
        rig.erase(&[5]);
        rig.until("it is purged, and there is trouble", || {
            let is_purged = rig.log.lock().purged.contains(&5);
            is_purged && rig.engine.status().trouble.is_some()
        });
        assert!(!rig.people_on_disk().contains(&5) && !rig.is_retrained(5));
        toy.broken.store(false, Ordering::SeqCst);
        assert_eq!(rig.purge_of(5).retirements.len(), 2);
    }
}

#[test]
fn members_that_cannot_train_leave_the_base_in_service() {
    let (setup, _) = blended();
    setup.toy.broken.store(true, Ordering::SeqCst);
    let rig = Rig::on(&setup, Arc::default(), &[]);
    rig.load(0..80, 0).unwrap();
    rig.erase(&[5]);
    let alone = Setup {
        plan: base_of(&setup),
        ..setup.clone().keeping(Keep::Head)
    };
    let expected = alone.twin_of((0..80).filter(|&it| it != 5)).contribution;
    rig.until("the base is that of a site without members", || {
        let contribution = rig.contribution();
        contribution.manifest.base == expected.manifest.shards
            && Bundle::unpack(&contribution.parts).is_some_and(|it| it.base == expected.parts)
    });
}

#[test]
fn the_contribution_that_fences_carries_no_member_that_the_last_one_lacked() {
    let (mut setup, _) = blended();
    // The stepped site knows the checkpoints of one learner only.
    setup.plan.learner = blend::over(setup.toy.clone(), setup.toy.clone());
    let mut site = Stepped::holding(&setup, 0..80);
    // The first shard is retrained for a load, but that news has not gone out when an erasure comes.
    let newcomer = setup.people_in(0, 3).into_iter().find(|&it| it >= 80);
    let before = site.contribution.clone().unwrap();
    site.load(newcomer, 0);
    while !site.jobs.is_empty() {
        site.advance(0);
    }
    assert_eq!(site.contribution.as_ref(), Some(&before));
    site.reports.clear();
    site.erase([setup.people_in(1, 0)[0]]);
    site.settle();

    let mut contributions = site.reports.iter().filter_map(|report| match report {
        Report::Contribution { contribution, .. } => Some(slices(contribution)),
        _ => None,
    });
    assert_eq!(contributions.next().unwrap(), [0, 0, 4]);
    assert_eq!(contributions.next_back().unwrap(), [4, 4, 4]);
}

#[test]
fn a_base_is_subtracted_from_even_if_the_site_kept_every_slice_of_it_while_it_served_alone() {
    let (setup, _) = blended();
    let alone = Setup {
        plan: base_of(&setup),
        ..setup.clone()
    };
    let rig = Rig::holding(&alone, 0..80);
    let before = (rig.settle(), rig.engine.status().checkpoints);
    rig.engine.follow(base_of(&setup), Some(setup.plan.clone()));
    assert_eq!(rig.settle(), before.0);
    rig.engine.follow(setup.plan.clone(), None);
    assert_eq!(rig.settle(), setup.twin_of(0..80));
    assert_eq!(rig.engine.status().checkpoints, 3 * 4 + 4);

    rig.engine.follow(base_of(&setup), None);
    assert_eq!((rig.settle(), rig.engine.status().checkpoints), before);
}

#[test]
fn members_come_and_go_without_the_base_being_trained_again() {
    let (setup, base) = blended();
    let alone = Setup {
        plan: base_of(&setup),
        ..setup.clone().keeping(Keep::Head)
    };
    let rig = Rig::holding(&alone, 0..80);
    let before = rig.settle();
    base.broken.store(true, Ordering::SeqCst);

    rig.engine.follow(base_of(&setup), Some(setup.plan.clone()));
    assert_eq!(rig.settle(), before);
    assert!(rig.engine.status().candidate_ready);
    rig.engine.follow(setup.plan.clone(), None);
    let blended = rig.settle().contribution;
    assert_eq!(blended.manifest.base, before.contribution.manifest.shards);
    assert_eq!(slices(&blended), [4, 4, 4]);

    let restarted = Rig::on(&setup, rig.disk.after_kill(), &[]);
    assert_eq!(restarted.settle().contribution, blended);
    assert_eq!(restarted.engine.status().rows_trained, 0);

    rig.engine.follow(base_of(&setup), None);
    assert_eq!(rig.settle(), before);
    assert_eq!(rig.engine.status().checkpoints, 4);
}
