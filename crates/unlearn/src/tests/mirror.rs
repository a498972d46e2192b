//! A site's folder and its mirror, when the two have different pasts.

use std::sync::Arc;

use tamsin_memory_disk::MemoryDisk;
use tamsin_store::{Disk, Secret, Store};

use super::rig::{Rig, Setup};
use super::toy::{patient, pseudonym};
use crate::Patient;

/// A site that holds patient 2 is backed up, has both its disks emptied and is sent the patient
/// again. The backup is then restored over one of its folders.
#[derive(Clone, Copy)]
struct Restore {
    folder: &'static str,
    /// How many loads of the patient the backup has.
    loads: u32,
    /// How many of those the ledger knows of afterwards.
    loads_in_ledger: u32,
    is_clock_set_back: bool,
}

impl Restore {
    const PLAIN: Self = Self {
        folder: "/data",
        loads: 1,
        loads_in_ledger: 1,
        is_clock_set_back: false,
    };

    fn after(self, setup: &Setup, feed: Patient) -> Rig {
        let disk_at = |time| {
            let disk = Arc::<MemoryDisk>::default();
            disk.number_from(time);
            disk
        };
        let old = Rig::on(setup, disk_at(2000), &[]);
        old.load(10..30, 0).unwrap();
        let mut confirmed = None;
        for load in 0..self.loads {
            let holding = old.load([2], load).unwrap().holdings[0].1;
            if load < self.loads_in_ledger {
                confirmed = Some(holding);
            }
        }
        old.settle();

        let time = if self.is_clock_set_back { 1000 } else { 3000 };
        let new = Rig::on(setup, disk_at(time), &[]);
        let loaded = new.engine.load(vec![Patient { confirmed, ..feed }]);
        let confirmed = loaded.unwrap().holdings[0].1;
        new.settle();

        let disk = new.disk.after_kill();
        for path in disk.paths(self.folder) {
            disk.remove(&path).unwrap();
        }
        for path in old.disk.paths(self.folder) {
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

    fn keeps_the_newer_values(self) {
        let setup = Setup::subtracted(1, 1).mirrored();
        let everyone = (10..30).map(|person| (person, 0)).chain([(2, 3)]);
        let restored = self.after(&setup, patient(2, 3));
        assert_eq!(restored.settle(), setup.twin(everyone));
    }
}

#[test]
fn an_old_backup_does_not_outrank_a_newer_mirror() {
    for is_clock_set_back in [false, true] {
        let restore = Restore {
            is_clock_set_back,
            ..Restore::PLAIN
        };
        restore.keeps_the_newer_values();
    }
}

#[test]
fn an_old_backup_does_not_outrank_a_newer_mirror_if_the_ledger_was_lost_too() {
    for (loads, loads_in_ledger) in [(1, 0), (3, 0), (3, 1)] {
        let restore = Restore {
            loads,
            loads_in_ledger,
            ..Restore::PLAIN
        };
        restore.keeps_the_newer_values();
    }
}

#[test]
fn an_old_mirror_does_not_outrank_newer_data() {
    for loads_in_ledger in [0, 1] {
        let restore = Restore {
            folder: "/mirror",
            loads_in_ledger,
            ..Restore::PLAIN
        };
        restore.keeps_the_newer_values();
    }
}

#[test]
fn a_backup_and_a_mirror_that_each_have_part_of_a_patient_are_joined() {
    let setup = Setup::subtracted(1, 1).mirrored();
    let mut feed = patient(2, 0);
    feed.stays.truncate(1);
    feed.stays[0].encounter = "a later one".into();
    let rows = feed.stays[0].rows.len() as u32;
    let before = Rig::holding(&setup, [2]).engine.records(pseudonym(2));
    let restored = Restore::PLAIN.after(&setup, feed);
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
