//! Blocks that cannot be read for a while, and then can. No byte of them was ever harmed.

use tamsin_memory_disk::BLOCK_BYTES;
use tamsin_store::Disk;

use super::rig::{Rig, Setup, both_ways};
use super::toy::{Person, marked, patient, pseudonym};
use crate::Scrub;

/// Makes the first two blocks of every file of records unreadable.
fn spoil(rig: &Rig) {
    for folder in ["/data/records", "/mirror/records"] {
        for segment in rig.disk.paths(folder) {
            let blocks = [0, 1].map(|block| (segment.clone(), block));
            rig.disk.state().bad_blocks.extend(blocks);
        }
    }
}

fn scrub(rig: &Rig) {
    rig.engine.scrub(&mut Scrub::default()).unwrap();
}

fn heal(rig: &Rig) {
    rig.disk.state().bad_blocks.clear();
    scrub(rig);
}

/// The people in the only segment, from this block on.
fn people_from(rig: &Rig, block: usize) -> Vec<Person> {
    let segment = rig.disk.paths("/data/records").remove(0);
    marked(&rig.disk.read_all(&segment).unwrap()[block * BLOCK_BYTES..]).collect()
}

#[test]
fn unreadable_records_leave_the_model_and_return_to_it() {
    for mirrored in [false, true] {
        both_ways(2, 2, |setup| {
            let setup = if mirrored { setup.mirrored() } else { setup };
            let rig = Rig::holding(&setup, 0..100);
            spoil(&rig);
            scrub(&rig);
            let outcome = rig.settle();
            let held = (0..100).filter(|&person| rig.engine.holding(pseudonym(person)).is_some());
            assert!(held.clone().count() < 100);
            assert_eq!(outcome, setup.twin_of(held));
            heal(&rig);
            assert_eq!(rig.settle(), setup.twin_of(0..100));
        });
    }
}

#[test]
fn an_erasure_wipes_an_unreadable_patient_and_none_of_their_neighbours() {
    both_ways(1, 1, |setup| {
        let rig = Rig::holding(&setup, 0..100);
        let erased = people_from(&rig, 1)[0];
        spoil(&rig);
        scrub(&rig);
        rig.erase(&[erased]);
        rig.until("the purge has been tried", || {
            let status = rig.engine.status();
            status.idle || status.trouble.is_some()
        });
        heal(&rig);
        let others = (0..100).filter(|&person| person != erased);
        assert_eq!(rig.settle(), setup.twin_of(others));
        assert!(!rig.people_on_disk().contains(&erased));
    });
}

#[test]
fn part_of_a_patient_does_not_replace_the_unreadable_whole() {
    let setup = Setup::subtracted(1, 1);
    let rig = Rig::holding(&setup, [2]);
    let one_stay = || {
        let mut part = patient(2, 0);
        part.stays.truncate(1);
        rig.engine.load(vec![part])
    };
    spoil(&rig);
    assert!(one_stay().is_err());
    rig.disk.state().bad_blocks.clear();
    assert_eq!(one_stay().unwrap().stored, 0);
    assert_eq!(rig.settle(), setup.twin_of([2]));
}

#[test]
fn compaction_leaves_unreadable_records_where_they_are() {
    let setup = Setup::subtracted(1, 1);
    let rig = Rig::holding(&setup, 0..400);
    let erased = people_from(&rig, 4);
    spoil(&rig);
    scrub(&rig);
    rig.erase(&erased);
    rig.settle();
    heal(&rig);
    let others = (0..400).filter(|person| !erased.contains(person));
    assert_eq!(rig.settle(), setup.twin_of(others));
}

#[test]
fn a_start_wipes_nothing_that_it_cannot_read() {
    for mirrored in [false, true] {
        let setup = Setup::subtracted(1, 1);
        let setup = if mirrored { setup.mirrored() } else { setup };
        let rig = Rig::holding(&setup, 0..100);
        spoil(&rig);
        let disk = rig.disk.after_kill();
        let refusal = Rig::open(&setup, disk.clone()).err().expect("a refusal");
        assert!(refusal.to_string().contains("/records/"), "{refusal}");
        disk.state().bad_blocks.clear();
        assert_eq!(Rig::on(&setup, disk, &[]).settle(), setup.twin_of(0..100));
    }
}
