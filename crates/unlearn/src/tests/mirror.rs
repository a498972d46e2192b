//! A site's folder and its mirror, when the two have different pasts.

use std::sync::Arc;

use tamsin_memory_disk::MemoryDisk;
use tamsin_protocol::Holding;
use tamsin_store::{Disk, Secret, Store};

use super::rig::{Rig, Setup};
use super::toy::{marked, patient, pseudonym};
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
    /// Whether the later process draws smaller numbers than the backup's did.
    are_numbers_set_back: bool,
    /// Whether the machine was rebooted after the resend, so that it no longer knows the order of its runs.
    is_rebooted: bool,
}

impl Restore {
    const PLAIN: Self = Self {
        folder: "/data",
        loads: 1,
        loads_in_ledger: 1,
        are_numbers_set_back: false,
        is_rebooted: false,
    };

    /// The site once the ledger has chosen between its frames.
    fn after(self, setup: &Setup, feed: Patient) -> Rig {
        let (restored, confirmed) = self.before_the_ledger_is_heard(setup, feed);
        compare(&restored, confirmed);
        restored
    }

    /// Also returns what the ledger has.
    fn before_the_ledger_is_heard(self, setup: &Setup, feed: Patient) -> (Rig, Holding) {
        let disk_at = |number| {
            let disk = Arc::<MemoryDisk>::default();
            disk.number_from(number);
            disk
        };
        let old = Rig::on(setup, disk_at(2000), &[]);
        old.load(10..30, 0).unwrap();
        let mut confirmed = None;
        for load in 0..self.loads {
            let holding = old.load([2], load).unwrap().holdings.remove(0).1;
            if load < self.loads_in_ledger {
                confirmed = Some(holding);
            }
        }
        old.settle();

        let number = if self.are_numbers_set_back {
            1000
        } else {
            3000
        };
        let new = Rig::on(setup, disk_at(number), &[]);
        let loaded = new.engine.load(vec![Patient { confirmed, ..feed }]);
        let confirmed = loaded.unwrap().holdings.remove(0).1;
        new.settle();

        let disk = new.disk.after_kill();
        for path in disk.paths(self.folder) {
            disk.remove(&path).unwrap();
        }
        for path in old.disk.paths(self.folder) {
            let bytes = old.disk.read_all(&path).unwrap();
            disk.write(&path, 0, &bytes).unwrap();
        }
        let in_ledger = confirmed.seal(&[7; 32]).open(&[7; 32]);
        let restored = Rig::on(setup, disk, &[]);
        if !self.is_rebooted {
            let runs = vec![new.engine.run(), restored.engine.run()];
            restored.engine.note_runs_since_boot(runs);
        }
        (restored, in_ledger)
    }

    fn keeps_the_newer_values(self) {
        let setup = Setup::subtracted(1, 1).mirrored();
        let everyone = (10..30).map(|person| (person, 0)).chain([(2, 3)]);
        let twin = setup.twin(everyone);
        let restored = self.after(&setup, patient(2, 3));
        assert_eq!(restored.settle(), twin);

        // After a reboot the site may also ask for the patient again, but it must choose the same values.
        let with_reboot = Self {
            is_rebooted: true,
            ..self
        };
        let (rebooted, confirmed) = with_reboot.before_the_ledger_is_heard(&setup, patient(2, 3));
        let_the_ledger_choose(&rebooted, confirmed);
        assert_eq!(rebooted.settle(), twin);
    }
}

/// Returns what the site then holds of patient 2.
fn let_the_ledger_choose(rig: &Rig, confirmed: Holding) -> Holding {
    let patients = vec![(pseudonym(2), Some(confirmed.clone()))];
    rig.engine.compare(patients).unwrap();
    let held = rig.engine.holding(pseudonym(2)).unwrap();
    assert!(held.follows(&confirmed), "the backup has won");
    assert!(rig.engine.rivals().is_empty());
    held
}

fn compare(rig: &Rig, confirmed: Holding) {
    assert!(!let_the_ledger_choose(rig, confirmed).has_lost());
}

const OLD_MIRROR: Restore = Restore {
    folder: "/mirror",
    loads: 3,
    loads_in_ledger: 0,
    are_numbers_set_back: true,
    is_rebooted: false,
};

#[test]
fn a_rival_frame_outlasts_upkeep_and_power_losses_until_the_ledger_has_chosen() {
    let setup = Setup::subtracted(1, 1).mirrored();
    let (mut rig, confirmed) = OLD_MIRROR.before_the_ledger_is_heard(&setup, patient(2, 3));
    for seed in 0..3 {
        rig.settle();
        rig = Rig::on(&setup, rig.disk.after_power_loss(seed), &[]);
    }
    rig.settle();
    let patients = vec![(pseudonym(2), Some(confirmed.clone()))];
    let (_, held) = rig.engine.compare(patients).unwrap().remove(0);
    assert!(held.follows(&confirmed) && rig.engine.rivals().is_empty());
    let everyone = (10..30).map(|person| (person, 0)).chain([(2, 3)]);
    assert_eq!(rig.settle(), setup.twin(everyone));

    // The power losses have left nothing but a clock to show that the mirror's values are the older.
    assert!(held.has_lost());
    let resend = Patient {
        confirmed: Some(held),
        ..patient(2, 3)
    };
    let loaded = rig.engine.load(vec![resend]).unwrap();
    assert!(loaded.stored == 0 && !loaded.holdings[0].1.has_lost());
}

#[test]
fn an_erasure_wipes_rival_frames_too() {
    let setup = Setup::subtracted(1, 1).mirrored();
    let (rig, _) = OLD_MIRROR.before_the_ledger_is_heard(&setup, patient(2, 3));
    assert_eq!(rig.engine.rivals().len(), 1);
    rig.erase(&[2]);
    rig.settle();
    let contents = rig.disk.contents();
    let mut on_disk = contents.iter().flat_map(|file| marked(file));
    assert!(!on_disk.any(|person| person == 2), "a file has them");
}

#[test]
fn an_old_backup_does_not_outrank_a_newer_mirror() {
    for are_numbers_set_back in [false, true] {
        let restore = Restore {
            are_numbers_set_back,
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
