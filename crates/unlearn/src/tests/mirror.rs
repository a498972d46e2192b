//! A site's folder and its mirror, when the two have different pasts.

use std::sync::Arc;

use tamsin_memory_disk::MemoryDisk;
use tamsin_store::{Disk, Secret, Store};

use super::rig::{Rig, Setup};
use super::toy::{patient, pseudonym};
use crate::Patient;

/// Backs up a site that holds patient 2, empties both its disks, sends it `feed`, and restores the
/// backup over `data/` alone. The ledger outlives all of that.
fn restored_after(setup: &Setup, feed: Patient) -> Rig {
    restored_with(setup, feed, true)
}

fn restored_with(setup: &Setup, feed: Patient, ledger_survives: bool) -> Rig {
    let old = Rig::holding(setup, 10..30);
    let confirmed = Some(old.load([2], 0).unwrap().holdings[0].1).filter(|_| ledger_survives);
    old.settle();

    let emptied = Arc::<MemoryDisk>::default();
    emptied.number_from(1000);
    let new = Rig::on(setup, emptied, &[]);
    let loaded = new.engine.load(vec![Patient { confirmed, ..feed }]);
    let confirmed = loaded.unwrap().holdings[0].1;
    new.settle();

    let disk = new.disk.after_kill();
    for path in disk.paths("/data") {
        disk.remove(&path).unwrap();
    }
    for path in old.disk.paths("/data") {
        let bytes = old.disk.read_all(&path).unwrap();
        disk.write(&path, 0, &bytes).unwrap();
    }
    let restored = Rig::on(setup, disk, &[]);
    let held = restored.engine.holding(pseudonym(2)).unwrap();
    assert!(
        held == confirmed || held.supersedes(&confirmed),
        "the backup has won"
    );
    restored
}

#[test]
fn an_old_backup_does_not_outrank_a_newer_mirror() {
    let setup = Setup::subtracted(1, 1).mirrored();
    let everyone = (10..30).map(|person| (person, 0)).chain([(2, 3)]);
    let restored = restored_after(&setup, patient(2, 3));
    assert_eq!(restored.settle(), setup.twin(everyone));
}

/// A known issue: see `journal/old_backup_wipes_newer_mirror.md`.
#[test]
#[should_panic(expected = "the backup has won")]
fn an_old_backup_does_not_outrank_a_newer_mirror_if_the_ledger_was_lost_too() {
    restored_with(&Setup::subtracted(1, 1).mirrored(), patient(2, 3), false);
}

#[test]
fn a_backup_and_a_mirror_that_each_have_part_of_a_patient_are_joined() {
    let setup = Setup::subtracted(1, 1).mirrored();
    let mut feed = patient(2, 0);
    feed.stays.truncate(1);
    feed.stays[0].encounter = "a later one".into();
    let rows = feed.stays[0].rows.len() as u32;
    let before = Rig::holding(&setup, [2]).engine.records(pseudonym(2));
    let restored = restored_after(&setup, feed);
    restored.settle();
    let again = Rig::on(&setup, restored.disk.after_power_loss(1), &[]);
    assert_eq!(again.engine.records(pseudonym(2)), before + rows);
    assert!(!again.engine.holding(pseudonym(2)).unwrap().has_lost());
}

#[test]
fn filling_a_new_mirror_takes_room_for_one_segment() {
    let setup = Setup::subtracted(1, 1);
    let mut disk = Arc::<MemoryDisk>::default();
    // Each start begins a segment.
    for segment in 0..4 {
        let rig = Rig::open(&setup, disk).unwrap();
        rig.load(segment * 300..(segment + 1) * 300, 0).unwrap();
        disk = rig.disk.after_kill();
    }
    let size = |folder| {
        let files = disk.paths(folder).into_iter();
        files.map(|file| disk.length(&file).unwrap()).sum::<u64>()
    };
    let (whole, settings) = (size("/data/records"), setup.mirrored().settings);
    let secret = Secret(settings.secret);
    let store = Store::open(disk.clone(), secret, settings.record_folders()).unwrap();
    while store.needs_upkeep() {
        store.upkeep().unwrap();
        assert!(size("/data/records") <= whole + whole / 3);
    }
    assert_eq!(size("/mirror/records"), whole);
}
