//! What must not hold an erasure up: a model that serves nobody, a load's training, and a full disk.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tamsin_memory_disk::MemoryDisk;

use super::rig::{Rig, Setup, both_ways};
use super::stepped::Stepped;
use super::toy::{Person, Toy, rows};
use crate::{Engine, Keep, TrainingPlan};

/// A model spec whose slices end only when they are stopped.
fn endless(seed: u64) -> (Arc<Toy>, TrainingPlan) {
    let toy = Toy::new(false);
    toy.endless.store(true, Ordering::SeqCst);
    let mut plan = toy.plan(2, 1);
    plan.spec.seed = seed;
    (toy, plan)
}

#[test]
fn a_slice_that_never_ends_holds_up_no_erasure_unless_its_model_serves() {
    both_ways(2, 3, |setup| {
        let setup = setup.with(|settings| settings.threads = 1);
        let serving = || setup.plan.clone();
        // What is followed once the endless training plan is in mid-slice.
        for then in ["kept", "abandoned", "replaced", "switched from"] {
            let rig = Rig::holding(&setup, 0..40);
            let (toy, plan) = endless(1);
            match then {
                "switched from" => rig.engine.follow(plan, None),
                _ => rig.engine.follow(serving(), Some(plan)),
            }
            rig.until("it trains", || {
                toy.endless_slices.load(Ordering::SeqCst) > 0
            });
            match then {
                "kept" => {}
                "replaced" => rig.engine.follow(serving(), Some(endless(2).1)),
                _ => rig.engine.follow(serving(), None),
            }
            // One from the shard that it is training, and one from the other.
            for person in [setup.people_in(0, 0)[0], setup.people_in(1, 0)[0]] {
                rig.erase(&[person]);
                rig.purge_of(person);
            }
            if then != "kept" {
                rig.until("it has stopped", || {
                    toy.endless_slices.load(Ordering::SeqCst) == 0
                });
            }
        }
    });
}

#[test]
fn a_replay_does_not_wait_for_a_loads_slice_that_has_read_the_patient() {
    let setup = Setup::replayed(1, 1);
    let (rig, toy) = (Rig::holding(&setup, 0..40), &setup.toy);
    toy.endless.store(true, Ordering::SeqCst);
    rig.load(40..41, 0).unwrap();
    rig.until("it trains", || {
        toy.endless_slices.load(Ordering::SeqCst) > 0
    });
    toy.endless.store(false, Ordering::SeqCst);
    rig.erase(&[0]);
    rig.purge_of(0);
    assert_eq!(toy.endless_slices.load(Ordering::SeqCst), 0);
}

#[test]
fn closing_an_engine_stops_its_training() {
    let setup = Setup::replayed(1, 1);
    let engine = Engine::open_on(
        Arc::new(MemoryDisk::default()),
        setup.settings,
        Box::new(drop),
    );
    let (engine, (toy, plan)) = (engine.unwrap(), endless(1));
    engine.follow(plan, None);
    engine.erase(1, Vec::new());
    while toy.endless_slices.load(Ordering::SeqCst) == 0 {
        std::thread::yield_now();
    }
    drop(engine);
    assert_eq!(toy.endless_slices.load(Ordering::SeqCst), 0);
}

#[test]
fn a_candidate_that_fails_to_subtract_gives_up_its_head() {
    let setup = Setup::replayed(1, 1);
    let mut site = Stepped::holding(&setup, 0..10);
    let toy = Toy::new(true);
    toy.keeps_made.store(true, Ordering::SeqCst);
    site.follow(setup.plan.clone(), Some(toy.plan(1, 2)));
    site.settle();
    site.learn_from(&toy);
    toy.broken.store(true, Ordering::SeqCst);
    site.erase([0]);
    site.run_until(|site| site.purges.contains_key(&0));
    assert_eq!(site.purges[&0].retirements.len(), 2);
}

#[test]
fn erasures_go_on_though_nothing_can_be_written_and_deleting_makes_no_room() {
    let setups = [
        Setup::replayed(2, 5),
        Setup::subtracted(2, 5),
        Setup::subtracted(2, 5).keeping(Keep::EverySlice),
    ];
    for setup in setups {
        let people: Vec<Person> = (0..5)
            .flat_map(|slice| setup.people_in(0, slice)[..2].to_vec())
            .collect();
        let mut site = Stepped::holding(&setup, people.clone());
        site.disk.crowd();
        assert!(!site.load([999], 0));
        // The second and third roll back to checkpoints that were never written.
        let erased = [people[2], people[8], people[6]];
        for person in erased {
            site.erase([person]);
            site.run_until(|site| site.purges.contains_key(&person));
        }
        let served = site.contribution.clone();
        let retired = site.purges[&erased[0]].retirements[0].retired.clone();
        site.restart(None);
        site.run_until(|site| site.purges.len() == erased.len());
        assert_eq!(
            site.purges[&erased[0]].retirements[0].retired, retired,
            "the retirement log had no room"
        );

        site.disk.set_free_bytes(None);
        site.settle();
        assert_eq!(site.contribution, served);
        assert_eq!(
            served,
            Stepped::holding(&setup, people.into_iter().filter(|it| !erased.contains(it)))
                .contribution
        );
    }
}

#[test]
fn loads_leave_slack() {
    let mut site = Stepped::holding(&Setup::subtracted(1, 1), 0..3);
    site.disk.set_free_bytes(Some(8 << 20));
    assert!(!site.load([3], 0));
    assert!(
        site.load(0..3, 0),
        "records that are held already need no room"
    );
}

#[test]
fn a_storm_in_one_shard_leaves_another_a_turn_at_the_only_thread() {
    let setup = Setup::replayed(2, 1).with(|settings| settings.threads = 1);
    let (storm, newcomer) = (setup.people_in(0, 0), setup.people_in(1, 0)[0]);
    let mut site = Stepped::holding(&setup, storm[..60].to_vec());
    site.erase([storm[0]]);
    site.load([newcomer], 0);
    for &person in &storm[1..50] {
        site.erase([person]);
        // Each job that is out ends, and each has another request come in before it does.
        for _ in 0..site.jobs.len() {
            site.advance(0);
        }
    }
    let trained = site.scheduler.chain(1).last().map(|head| head.rows);
    assert_eq!(trained, Some(rows(newcomer)), "the newcomer is trained");
}

#[test]
fn a_storm_in_a_shards_last_slice_leaves_its_first_a_turn() {
    let setup = Setup::replayed(1, 2).with(|settings| settings.threads = 1);
    let (storm, newcomer) = (setup.people_in(0, 1), setup.people_in(0, 0)[0]);
    let mut site = Stepped::holding(&setup, storm[..70].to_vec());
    site.erase([storm[0]]);
    site.load([newcomer], 0);
    for &person in &storm[1..60] {
        site.erase([person]);
        for _ in 0..site.jobs.len() {
            site.advance(0);
        }
    }
    let trained = site.scheduler.chain(0).first().map(|head| head.rows);
    assert_eq!(trained, Some(rows(newcomer)), "the newcomer is trained");
}
