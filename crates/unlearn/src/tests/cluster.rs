//! A serving training plan and a candidate on one cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::rig::{Rig, Setup};
use super::toy::Toy;

/// The cluster has room for 4 serving workers, or for 8 of the candidate's. Those fill it, and
/// their slices never end.
fn filled_by_a_candidate(setup: &Setup) -> (Rig, Arc<Toy>) {
    setup.toy.cluster_capacity.store(4, Ordering::SeqCst);
    let rig = Rig::holding(setup, 0..100);
    let candidate = Toy::new(false);
    candidate.endless.store(true, Ordering::SeqCst);
    candidate.cluster_capacity.store(8, Ordering::SeqCst);
    let mut plan = candidate.plan(12, 1);
    plan.spec.seed += 1;
    rig.engine.follow(setup.plan.clone(), Some(plan));
    until_training(&rig, &candidate, 8);
    (rig, candidate)
}

fn until_training(rig: &Rig, toy: &Toy, slices: usize) {
    rig.until(&format!("it trains {slices} slices"), || {
        toy.endless_slices.load(Ordering::SeqCst) == slices
    });
}

#[test]
fn a_candidate_gives_up_the_share_that_erasures_need_and_takes_it_back() {
    let setup = Setup::replayed(4, 1);
    let (rig, candidate) = filled_by_a_candidate(&setup);
    // Each shard's replay waits at its second patient.
    let shards = [0, 1, 2, 3].map(|shard| setup.people_in(shard, 0));
    setup
        .toy
        .stop_at(&shards.each_ref().map(|people| people[1]));
    for (people, left) in shards.iter().zip([6, 4, 2, 0]) {
        rig.erase(&people[..1]);
        rig.until("it replays", || setup.toy.has_stopped_at(people[1]));
        until_training(&rig, &candidate, left);
    }
    setup.toy.stop_at(&[]);
    rig.purge_of(shards[3][0]);
    until_training(&rig, &candidate, 8);
}

#[test]
fn a_candidate_leaves_altogether_while_a_replay_finds_no_place() {
    let setup = Setup::replayed(4, 1);
    let (rig, candidate) = filled_by_a_candidate(&setup);
    setup.toy.endless.store(true, Ordering::SeqCst);
    rig.erase(&setup.people_in(0, 0)[..1]);
    until_training(&rig, &candidate, 6);
    setup.toy.crowded_out.store(true, Ordering::SeqCst);
    until_training(&rig, &candidate, 0);
}

#[test]
fn a_candidate_keeps_one_place_until_a_replay_is_short_of_places() {
    let setup = Setup::replayed(4, 1);
    let (rig, candidate) = filled_by_a_candidate(&setup);
    let until_kept = |toy: &Toy, places| {
        rig.until(&format!("it keeps {places} places"), || {
            toy.places_kept.load(Ordering::SeqCst) == places
        });
    };
    until_kept(&setup.toy, 3);
    setup.toy.has_turnover.store(true, Ordering::SeqCst);
    setup.toy.endless.store(true, Ordering::SeqCst);
    rig.erase(&[0, 1, 2, 3].map(|shard| setup.people_in(shard, 0)[0]));
    until_training(&rig, &setup.toy, 4);
    until_kept(&candidate, 1);
    until_training(&rig, &candidate, 1);
    setup.toy.has_turnover.store(false, Ordering::SeqCst);
    until_training(&rig, &candidate, 0);
    until_kept(&candidate, 0);
}

#[test]
fn loads_leave_half_of_the_cluster_to_a_candidate() {
    let setup = Setup::replayed(4, 1);
    let (rig, candidate) = filled_by_a_candidate(&setup);
    setup.toy.endless.store(true, Ordering::SeqCst);
    rig.load(100..200, 0).unwrap();
    until_training(&rig, &setup.toy, 2);
    until_training(&rig, &candidate, 4);
}
