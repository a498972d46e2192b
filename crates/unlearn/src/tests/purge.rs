//! A purge waits for no learner, and nothing tainted is written after it.
//!
//! [`Stepped`] reads the whole disk after every step, and fails if a purged patient is on it.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use super::rig::{Setup, both_ways};
use super::stepped::Stepped;
use super::toy::{Person, marked};

const PURGE: &str = "tamsin-purge";

/// Takes a step as if every learner hung. False if there is none to take.
fn purge_or_wait(site: &mut Stepped) -> bool {
    match site.jobs.iter().position(|job| job.name == PURGE) {
        Some(job) => site.advance(job),
        None => return site.wait(),
    }
    true
}

fn purge(site: &mut Stepped, person: Person) {
    while !site.purged.contains(&person) {
        assert!(purge_or_wait(site), "the purge waits for a learner");
    }
}

#[test]
fn every_lineage_is_purged_while_all_learners_hang() {
    both_ways(1, 3, |setup| {
        let mut site = Stepped::holding(&setup, 0..30);
        site.follow(setup.plan.clone(), Some(setup.toy.plan(2, 2)));
        site.settle();
        // The checkpoints are then in files only, and jobs that hold them are under way.
        site.restart(None);
        site.load(0..30, 1);
        for person in 0..3 {
            site.erase([person]);
            purge(&mut site, person);
        }
        // So too for a lineage that is dismissed, and cannot be stopped.
        site.follow(setup.plan.clone(), None);
        site.erase([3]);
        purge(&mut site, 3);
        assert!(site.purges.is_empty());
        site.settle();
        let twin = setup.twin((4..30).map(|person| (person, 1)));
        assert_eq!(site.contribution, Some(twin.contribution));
    });
}

#[test]
fn a_broken_learner_holds_up_no_purge() {
    both_ways(2, 3, |setup| {
        let mut site = Stepped::holding(&setup, 0..30);
        site.restart(None);
        setup.toy.broken.store(true, Ordering::SeqCst);
        site.erase([0]);
        site.run_until(|site| site.purged.contains(&0));
        assert!(site.purges.is_empty());
    });
}

#[test]
fn a_run_goes_on_in_memory_from_a_checkpoint_that_was_purged_before_it_could_read_it() {
    let setup = Setup::replayed(1, 4);
    let [early, late] = [0, 2].map(|slice| setup.people_in(0, slice)[0]);
    let people = (0..4).flat_map(|slice| setup.people_in(0, slice)[..2].to_vec());
    let mut site = Stepped::holding(&setup, people);
    site.erase([late]);
    purge(&mut site, late);
    site.erase([early]);
    purge(&mut site, early);
    site.settle();
    // Had the first run been begun again, both erasures would have had the second one's head.
    let head = |person| site.purges[&person].retirements[0].replacements.last();
    assert_ne!(head(late), head(early), "the run was begun again");
}

#[test]
fn a_purge_waits_for_a_tainted_checkpoint_that_is_being_written() {
    let setup = Setup::replayed(1, 1);
    let mut site = Stepped::holding(&setup, 0..5);
    site.load([5], 0);
    let trained = site.jobs.pop().unwrap().advance();
    let ControlFlow::Continue(writing) = trained else {
        panic!("a checkpoint is written in a stage of its own");
    };
    site.learn_from(&setup.toy);
    let disk = site.disk.clone();
    disk.stall_checkpoints(true);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| writing.run());
        while site.scheduler.resources.checkpoint_store.usage().0 < 2 {
            std::thread::yield_now();
        }
        site.erase([5]);
        let purging = site.jobs.pop().unwrap();
        let purger = scope.spawn(|| purging.run());
        // Nothing shows that a thread waits, so a purge that would not is given time to end.
        std::thread::sleep(std::time::Duration::from_millis(200));
        disk.stall_checkpoints(false);
        let finished = [purger, writer].map(|thread| thread.join().unwrap());
        assert!(
            disk.contents()
                .iter()
                .flat_map(|file| marked(file))
                .all(|it| it != 5),
            "the checkpoint was written after its purge"
        );
        finished
            .into_iter()
            .for_each(|it| site.scheduler.finish(it));
    });
}

/// Each slice is followed by an erasure from the first slice and by a load, so no run is clean.
#[test]
fn a_shard_that_is_never_clean_writes_nothing_and_keeps_no_erasure_waiting_past_two_runs() {
    const SLICES: u32 = 5;
    let setup = Setup::replayed(1, SLICES);
    let (victims, newcomers) = (setup.people_in(0, 0), setup.people_in(0, 1));
    let mut site = Stepped::holding(&setup, victims[..60].iter().copied());
    for (round, (&victim, &newcomer)) in victims.iter().zip(&newcomers).take(50).enumerate() {
        site.erase([victim]);
        site.load([newcomer], 0);
        purge(&mut site, victim);
        assert_eq!(site.disk.paths("/data/checkpoints").len(), 0);
        // The two stages of one slice, and then whatever needs no training.
        for _ in 0..2 {
            let training = site.jobs.iter().position(|job| job.name != PURGE);
            site.advance(training.unwrap());
        }
        while purge_or_wait(&mut site) {}
        let due = &victims[..(round + 1).saturating_sub(2 * SLICES as usize)];
        assert!(due.iter().all(|victim| site.purges.contains_key(victim)));
    }
}
