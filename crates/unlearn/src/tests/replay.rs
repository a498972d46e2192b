//! What happens while training is under way. The toy learner is stopped at chosen patients.

use std::sync::atomic::Ordering;

use super::rig::share;
use super::rig::{Rig, Setup, both_ways};
use super::stepped::Stepped;
use super::toy::{Person, marked, patient, pseudonym, rows};
use crate::{Report, ShardState};

/// One shard of four slices, and two people from each slice.
fn four_slices() -> (Setup, Rig, [[Person; 2]; 4]) {
    let setup = Setup::replayed(1, 4);
    let people = [0, 1, 2, 3].map(|slice| setup.people_in(0, slice)[..2].try_into().unwrap());
    let rig = Rig::holding(&setup, people.concat());
    (setup, rig, people)
}

fn stop_replay_at(setup: &Setup, rig: &Rig, person: Person, cause: impl FnOnce()) {
    setup.toy.stop_at(&[person]);
    cause();
    rig.until("training has stopped", || setup.toy.has_stopped_at(person));
}

#[test]
fn the_clean_prefix_is_contributed_while_the_rest_is_replayed() {
    let (setup, rig, people) = four_slices();
    let before = rig.settle();
    stop_replay_at(&setup, &rig, people[2][1], || rig.erase(&[people[2][0]]));
    let head = rig.contribution().manifest.shards[0];
    assert_eq!(
        (head.slices, head.checkpoint),
        (2, before.chains[0][1].digest)
    );
    rig.until("the status says so", || {
        rig.engine.status().shards[0].state == ShardState::Retraining
    });
    rig.until("the records are gone", || {
        !rig.people_on_disk().contains(&people[2][0])
    });
    assert!(!rig.is_retrained(people[2][0]));
}

#[test]
fn a_run_finishes_for_the_first_erasure_though_it_has_read_the_second() {
    let (setup, rig, people) = four_slices();
    let (first, second) = (people[1][0], people[1][1]);
    stop_replay_at(&setup, &rig, people[3][0], || rig.erase(&[first]));
    rig.erase(&[second, people[0][0]]);
    assert_eq!(rig.contribution().manifest.shards[0].slices, 0);

    // Only the next run comes to this patient.
    stop_replay_at(&setup, &rig, people[0][1], || ());
    rig.purge_of(first);
    assert!(!rig.is_retrained(second));
    assert_eq!(rig.contribution().manifest.shards[0].slices, 0);

    setup.toy.stop_at(&[]);
    assert_eq!(
        rig.settle(),
        setup.twin_of([people[0][1]].into_iter().chain(people[2]).chain(people[3]))
    );
}

#[test]
fn an_erasure_ahead_of_the_run_joins_it() {
    let (setup, rig, people) = four_slices();
    let before = rig.engine.status().rows_trained;
    stop_replay_at(&setup, &rig, people[1][0], || rig.erase(&[people[0][0]]));
    rig.erase(&[people[2][0], people[3][0]]);
    rig.contribution();
    setup.toy.stop_at(&[]);
    rig.settle();
    assert_eq!(
        rig.engine.status().rows_trained - before,
        rig.engine.status().records
    );
}

#[test]
fn a_batch_begins_with_its_longest_replay_but_after_earlier_batches() {
    let mut setup = Setup::replayed(4, 4);
    setup.settings.threads = 1;
    let people = [(0, 3), (1, 2), (2, 1), (3, 0)].map(|(at, slice)| setup.people_in(at, slice)[0]);
    let mut site = Stepped::holding(&setup, people.into_iter().chain(0..100));
    site.erase(people[..3].to_vec());
    site.erase([people[3]]);
    site.settle();
    let retrained = site.reports.iter().flat_map(|report| match report {
        Report::Retrained(purges) => &purges[..],
        _ => &[],
    });
    assert_eq!(
        Vec::from_iter(retrained.flat_map(|purge| purge.pseudonyms.clone())),
        [2, 1, 0, 3].map(|shard| pseudonym(people[shard]))
    );
}

#[test]
fn a_replay_reads_each_slice_once_and_counts_only_those_that_it_trains() {
    let (setup, rig, people) = four_slices();
    rig.settle();
    let read = || setup.toy.stays_read.load(Ordering::SeqCst);
    let before = (read(), rig.engine.status().rows_trained);
    rig.erase(&[people[2][0]]);
    rig.settle();
    let left = people.concat().into_iter().filter(|&it| it != people[2][0]);
    let stays: usize = left.map(|person| patient(person, 0).stays.len()).sum();
    assert_eq!(read() - before.0, stays);
    assert_eq!(
        rig.engine.status().rows_trained - before.1,
        rows(people[2][1]) + rows(people[3][0]) + rows(people[3][1])
    );
}

/// An erasure goes before the loads that have outdated the checkpoint that it resumes from.
#[test]
fn a_step_on_an_outdated_checkpoint_sees_no_newcomer_and_is_named_for_what_it_read() {
    let (setup, _, people) = four_slices();
    let last_name_after = |load: &dyn Fn(&mut Stepped)| {
        let mut site = Stepped::holding(&setup, people.concat());
        site.erase([people[3][0]]);
        // Its first step has been handed out, and reads the store only when it runs.
        load(&mut site);
        site.run_until(|site| site.purges.contains_key(&people[3][0]));
        site.scheduler.chain(0)[3].name
    };
    let undisturbed = last_name_after(&|_| ());
    let newcomer = setup.people_in(0, 0)[2];
    assert_eq!(
        last_name_after(&|site| _ = site.load([newcomer], 0)),
        undisturbed
    );
    assert_ne!(
        last_name_after(&|site| _ = site.load([people[0][0]], 1)),
        undisturbed
    );
}

#[test]
fn a_load_leaves_the_old_head_in_service_until_one_of_its_patients_is_erased() {
    let (setup, rig, people) = four_slices();
    let before = rig.settle();
    stop_replay_at(&setup, &rig, people[1][0], || {
        drop(rig.load([people[0][0]], 1))
    });
    rig.erase(&[]);
    assert_eq!(
        rig.contribution().manifest.shards,
        before.contribution.manifest.shards
    );

    rig.erase(&[people[3][0]]);
    assert_eq!(
        rig.contribution().manifest.shards[0].checkpoint,
        before.chains[0][2].digest
    );

    // The erasure goes first: it completes although the load cannot get past the third slice.
    setup.toy.stop_at(&[people[2][0]]);
    rig.purge_of(people[3][0]);
}

#[test]
fn patients_erased_together_each_retire_only_the_checkpoints_that_saw_them() {
    let (_setup, rig, people) = four_slices();
    rig.settle();
    rig.erase(&[people[0][0], people[2][0]]);
    let retired = |person| -> Vec<u32> {
        rig.purge_of(person).retirements[0]
            .retired
            .iter()
            .map(|head| head.slices)
            .collect()
    };
    assert_eq!(retired(people[0][0]), [1, 2, 3, 4]);
    assert_eq!(retired(people[2][0]), [3, 4]);
}

#[test]
fn a_contribution_from_before_a_patient_was_trained_is_not_theirs_to_retire() {
    let setup = Setup::subtracted(1, 1);
    let [old, first, erased, other] = setup.people_in(0, 0)[..4].try_into().unwrap();
    setup.toy.keeps_made.store(true, Ordering::SeqCst);
    let rig = Rig::holding(&setup, [old]);
    rig.settle();
    stop_replay_at(&setup, &rig, first, || drop(rig.load([first], 0)));
    drop(rig.load([erased, other], 0));
    // One job ends after their load, and the next stops short of them.
    stop_replay_at(&setup, &rig, erased, || ());
    rig.erase(&[erased]);
    rig.until("the erasure is taken in", || {
        rig.engine.status().patients == 3
    });
    setup.toy.stop_at(&[]);
    // The job that was under way went on to make one head with them.
    let retired = Vec::from_iter(
        rig.purge_of(erased).retirements[0]
            .retired
            .iter()
            .map(|head| head.checkpoint),
    );
    let made = setup.toy.made.lock();
    let tainted = made
        .iter()
        .filter(|state| marked(state).any(|person| person == erased));
    let mut tainted = Vec::from_iter(tainted.map(|state| setup.settings.checkpoint_digest(state)));
    tainted.dedup();
    assert_eq!((retired.len(), retired), (1, tainted));
}

#[test]
fn a_patient_who_was_never_trained_retires_no_checkpoint() {
    let (setup, rig, people) = four_slices();
    rig.settle();
    let newcomer = setup.people_in(0, 1)[2];
    stop_replay_at(&setup, &rig, people[0][1], || {
        drop(rig.load([people[0][0]], 1))
    });
    drop(rig.load([newcomer], 0));
    rig.erase(&[newcomer]);
    rig.contribution();
    setup.toy.stop_at(&[]);
    assert_eq!(rig.purge_of(newcomer).retirements[0].retired, []);
}

#[test]
fn a_kill_in_mid_retrain_loses_neither_exactness_nor_the_retired_digests() {
    both_ways(1, 4, |setup| {
        let rig = Rig::holding(&setup, 0..40);
        let old_head = rig.settle().contribution.manifest.shards[0];
        let person = setup.people_in(0, 1)[0];
        let reversible = setup.plan.learner.reversible().is_some();
        let stop = if reversible {
            person
        } else {
            setup.people_in(0, 3)[0]
        };
        stop_replay_at(&setup, &rig, stop, || rig.erase(&[person]));
        rig.until("the records are gone", || {
            !rig.people_on_disk().contains(&person)
        });
        let disks = [rig.disk.after_kill(), rig.disk.after_power_loss(1)];
        assert!(!rig.is_retrained(person));
        drop(rig);
        for disk in disks {
            let rig = Rig::on(&setup, disk, &[person]);
            let outcome = rig.settle();
            assert_eq!(
                outcome,
                setup.twin_of((0..40).filter(|&other| other != person))
            );
            let retirement = &rig.purge_of(person).retirements[0];
            assert!(retirement.retired.contains(&old_head));
            assert_eq!(
                retirement.replacements.last(),
                outcome.contribution.manifest.shards.first()
            );
        }
    });
}

#[test]
fn a_failing_learner_keeps_the_erasure_open_and_says_why() {
    both_ways(2, 3, |setup| {
        let rig = Rig::holding(&setup, 0..40);
        setup.toy.broken.store(true, Ordering::SeqCst);
        rig.erase(&[0]);
        assert!(share(&rig.contribution().manifest) > 0.0);
        rig.until("there is trouble", || {
            rig.engine
                .status()
                .trouble
                .is_some_and(|it| it.contains("toy is broken"))
        });
        assert!(!rig.is_retrained(0) && !rig.engine.status().idle);

        setup.toy.broken.store(false, Ordering::SeqCst);
        assert_eq!(rig.settle(), setup.twin_of(1..40));
        assert_eq!(rig.engine.status().trouble, None);
    });
}

#[test]
fn a_subtraction_overtakes_a_big_load() {
    let setup = Setup::subtracted(1, 2);
    let rig = Rig::holding(&setup, 0..10);
    let mut newcomers = Vec::from_iter(10..3000);
    newcomers.sort_by_key(|&person| super::toy::pseudonym(person));
    let (first, last) = (newcomers[0], newcomers[newcomers.len() - 1]);
    stop_replay_at(&setup, &rig, first, || drop(rig.load(newcomers, 0)));
    // One who is in the head, and one who is being added at this moment.
    rig.erase(&[3, first]);
    setup.toy.stop_at(&[last]);
    rig.purge_of(3);
    let contribution = rig.contribution();
    assert!(
        contribution
            .parts
            .shared
            .iter()
            .any(|part| marked(part.bytes()).any(|person| person == 4))
    );
    let mut seen = (contribution.parts.shared.iter()).flat_map(|part| marked(part.bytes()));
    assert!(!seen.any(|person| person == last));
}

#[test]
fn a_correction_feeds_the_learner_only_the_stay_that_changed() {
    let rig = Rig::holding(&Setup::subtracted(1, 2), [2]);
    rig.load([2], 1).unwrap();
    rig.settle();
    assert_eq!(rig.engine.status().rows_trained, rows(2) + 4 + 5);
}
