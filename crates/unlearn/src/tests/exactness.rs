//! An unlearned shard is, byte for byte, one trained in a store that never held the patients.

use std::collections::BTreeSet;

use tamsin_protocol::{Digest, ShardHead, SiteId};

use super::rig::{Rig, Setup, both_ways, each};
use super::toy::{Person, pseudonym, rows};
use crate::Keep;

/// The toys and the learners that ship, each keeping every slice and each keeping as little as it
/// can.
fn every_learner(test: impl Fn(Setup) + Sync) {
    let shipped = |name| {
        let spec = tamsin_learn::default_spec(name, 7).unwrap();
        let mut setup = Setup::replayed(2, 3);
        (setup.plan.learner, setup.plan.spec) = (tamsin_learn::learner(&spec).unwrap(), spec);
        setup
    };
    let setups = [
        ("toy", Setup::replayed(2, 3)),
        ("reversible toy", Setup::subtracted(2, 3)),
        (
            "reversible toy, every slice",
            Setup::subtracted(2, 3).keeping(Keep::EverySlice),
        ),
        ("mlp", shipped("mlp")),
        ("ridge", shipped("ridge")),
        (
            "ridge, every slice",
            shipped("ridge").keeping(Keep::EverySlice),
        ),
    ];
    each(setups.map(|(name, setup)| (name.to_owned(), setup)), test);
}

fn digests(rig: &Rig) -> BTreeSet<Digest> {
    rig.settle()
        .chains
        .iter()
        .flatten()
        .map(|entry| entry.digest)
        .collect()
}

#[test]
fn erasing_from_the_first_a_middle_or_the_last_slice_is_exact() {
    every_learner(|setup| {
        let mut people: BTreeSet<Person> = (0..90).collect();
        let rig = Rig::holding(&setup, people.clone());
        for slice in 0..3 {
            // Those with a remainder of 2 have three stays.
            let person = setup
                .people_in(1, slice)
                .into_iter()
                .find(|person| person % 3 == 2)
                .unwrap();
            let before = rig.settle();
            assert!(people.remove(&person) && rig.people_on_disk().contains(&person));
            rig.erase(&[person]);
            let after = rig.settle();
            assert_eq!(after, setup.twin_of(people.clone()));
            assert_eq!(before.chains[0], after.chains[0]);

            let from_slice = |chain: &[crate::ChainEntry]| -> Vec<ShardHead> {
                let links = chain.iter().filter(|entry| entry.slice >= slice);
                links
                    .map(|entry| ShardHead {
                        slices: entry.slice + 1,
                        checkpoint: entry.digest,
                    })
                    .collect()
            };
            let [retirement] = &rig.purge_of(person).retirements[..] else {
                panic!("there is one lineage")
            };
            assert_eq!(retirement.retired, from_slice(&before.chains[1]));
            assert_eq!(retirement.replacements, from_slice(&after.chains[1]));

            let shards = setup.plan.shards();
            let audit = crate::Inspection::read_on(
                rig.disk.clone(),
                &setup.settings,
                setup.plan.clone(),
                &shards,
            )
            .unwrap();
            assert_eq!(
                audit.pseudonyms,
                people.iter().copied().map(pseudonym).collect()
            );
            assert_eq!((audit.stray_bytes, &audit.checkpoints), (0, &digests(&rig)));
            let all: Vec<_> = shards
                .iter()
                .map(|&shard| audit.retrain(shard, |_| ()).unwrap())
                .collect();
            assert_eq!(audit.contribution_of(&all).unwrap(), *after.contribution);
            let heads: Vec<_> = all
                .iter()
                .map(|retrained| *retrained.heads.last().unwrap())
                .collect();
            assert_eq!(heads, after.contribution.manifest.shards);
        }
    });
}

#[test]
fn load_order_thread_count_and_history_leave_no_trace() {
    every_learner(|setup| {
        let rig = Rig::on(
            &setup.clone().with(|settings| settings.threads = 8),
            Default::default(),
            &[],
        );
        for person in (0..60).rev() {
            rig.load([person, person + 100], 0).unwrap();
        }
        rig.load(0..30, 1).unwrap();
        rig.erase(&Vec::from_iter(100..160));
        rig.load(0..30, 2).unwrap();
        let twin = setup
            .with(|settings| settings.threads = 1)
            .twin((0..60).map(|it| (it, if it < 30 { 2 } else { 0 })));
        assert_eq!(rig.settle(), twin);
    });
}

#[test]
fn a_head_is_the_same_whichever_checkpoints_are_kept() {
    let rig = Rig::holding(&Setup::subtracted(2, 3), 0..60);
    rig.erase(&Vec::from_iter(50..60));
    let (updated, replayed) = (
        rig.settle(),
        Setup::subtracted(2, 3)
            .keeping(Keep::EverySlice)
            .twin_of(0..50),
    );
    assert_eq!(updated.contribution, replayed.contribution);
    assert_eq!((updated.chains[1].len(), replayed.chains[1].len()), (1, 3));
    assert_eq!(updated.chains[1][0], replayed.chains[1][2]);
}

#[test]
fn a_site_may_become_empty() {
    every_learner(|setup| {
        let rig = Rig::holding(&setup, 0..20);
        rig.erase(&Vec::from_iter(0..20));
        let outcome = rig.settle();
        assert!(
            outcome
                .contribution
                .manifest
                .shards
                .iter()
                .all(|head| head.slices == 3)
        );
        assert_eq!(outcome, setup.twin_of([]));
    });
}

/// If this changes, every stored checkpoint loses its name and every certificate its audit.
#[test]
fn names_seeds_and_placements_are_pinned() {
    let outcome = Setup::replayed(2, 3).twin_of(0..40);
    let names = [
        outcome.chains[1][2].name,
        outcome.contribution.manifest.name(SiteId(3)),
    ]
    .map(|name| name.to_string());
    assert_eq!(
        names,
        [
            "41128d42ebad32ceddec5df145b976ab651110710e07b72027ba729a9eac8d3f",
            "082a81db01394cf27fe924196125ce6840b79e5779885971ac899776b8084394"
        ]
    );
}

#[test]
fn replay_costs_the_later_slices_and_subtraction_only_the_patient() {
    let cost = |setup: Setup| {
        let rig = Rig::holding(&setup, 0..200);
        let before = rig.engine.status().rows_trained;
        assert_eq!(before, (0..200).map(rows).sum::<u64>());
        rig.erase(&setup.people_in(0, 2)[..1]);
        rig.settle();
        rig.engine.status().rows_trained - before
    };
    let setup = Setup::replayed(2, 4);
    let (person, later) = (
        setup.people_in(0, 2)[0],
        [setup.people_in(0, 2), setup.people_in(0, 3)].concat(),
    );
    assert_eq!(
        cost(setup),
        later
            .into_iter()
            .filter(|&other| other < 200 && other != person)
            .map(rows)
            .sum::<u64>(),
        "a replay starts from the last clean checkpoint"
    );
    assert_eq!(cost(Setup::subtracted(2, 4)), rows(person));
}

#[test]
fn a_restart_trains_nothing_again() {
    both_ways(2, 3, |setup| {
        let rig = Rig::holding(&setup, 0..60);
        rig.erase(&[7]);
        let before = rig.settle();
        let restarted = Rig::on(&setup, rig.disk.after_kill(), &[7, 999]);
        assert_eq!(restarted.settle(), before);
        assert_eq!(restarted.engine.status().rows_trained, 0);
        assert_eq!(restarted.purge_of(7), rig.purge_of(7));
        assert_eq!(restarted.purge_of(999).retirements, []);
    });
}

#[test]
fn a_purge_is_reported_again_until_it_is_attested() {
    both_ways(2, 3, |setup| {
        let rig = Rig::holding(&setup, 0..60);
        let ask = || {
            rig.log.lock().purges.clear();
            rig.erase(&[7, 7]);
            rig.purge_of(7)
        };
        let first = ask();
        assert_eq!((ask(), first.retirements.len()), (first.clone(), 1));
        rig.engine.attested(&[pseudonym(7)]);
        assert_eq!(ask().retirements, []);
    });
}

#[test]
fn a_restored_backup_is_purged_before_it_is_used() {
    both_ways(2, 3, |setup| {
        let rig = Rig::open(&setup, Rig::holding(&setup, 0..60).disk.after_kill()).unwrap();
        rig.engine.follow(setup.plan.clone(), None);
        rig.load(60..70, 0).unwrap();
        assert_eq!(
            (
                rig.engine.status().rows_trained,
                rig.log.lock().contributions.len()
            ),
            (0, 0)
        );
        rig.erase(&Vec::from_iter(0..10));
        assert_eq!(rig.settle(), setup.twin_of(10..70));
    });
}
