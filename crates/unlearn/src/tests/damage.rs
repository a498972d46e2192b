//! Flipped bits, unreadable blocks and lost files.

use std::path::Path;

use tamsin_memory_disk::{BLOCK_BYTES, MemoryDisk};
use tamsin_store::Disk;

use super::rig::{Rig, Setup, both_ways};
use super::stepped::Stepped;
use super::toy::{Person, marked, pseudonym};
use crate::Scrub;

/// Flips a bit in the middle of a patient's frame, in one folder.
fn damage(disk: &MemoryDisk, folder: &str, person: Person) {
    for path in disk.paths(folder) {
        disk.tamper(&path, |bytes| {
            if let Some(mark) = bytes
                .windows(8)
                .position(|window| marked(window).eq([person]))
            {
                bytes[mark + 9] ^= 4;
            }
        });
    }
}

#[test]
fn any_flipped_bit_costs_one_patient_at_most_and_is_never_trained_on() {
    let setup = Setup::subtracted(1, 1);
    let disk = Rig::holding(&setup, 0..3).disk.after_kill();
    let [segment] = &disk.paths("/data/records")[..] else {
        panic!("there is one segment")
    };
    let whole = Rig::open(&setup, disk.after_kill())
        .unwrap()
        .engine
        .holdings();
    let mut noticed = 0;
    let length = disk.length(segment).unwrap() as usize;
    for byte in 0..length {
        let disk = disk.after_kill();
        disk.tamper(segment, |bytes| bytes[byte] ^= 1 << (byte % 8));
        let rig = Rig::open(&setup, disk).unwrap();
        let held = rig.engine.holdings();
        assert!(held.len() >= 2 && held.iter().all(|holding| whole.contains(holding)));
        let held = Vec::from_iter(
            (0..3).filter(|&person| rig.engine.holding(pseudonym(person)).is_some()),
        );
        assert_eq!(rig.load(held.clone(), 0).unwrap().stored, 0);
        noticed += 3 - held.len();
    }
    assert!(
        noticed > length - 3 * 16,
        "only padding may change unnoticed"
    );
}

#[test]
fn segments_that_are_checked_side_by_side_give_every_patient_who_has_a_sound_copy() {
    const LOAD: Person = 6_000;
    let setup = Setup::subtracted(1, 1).mirrored();
    let mut rig = Rig::open(&setup, Default::default()).unwrap();
    // Each process begins a segment, and corrects a few patients of the last one.
    for process in 0..3 {
        let people = (process * LOAD).saturating_sub(10)..(process + 1) * LOAD;
        rig.load(people, process).unwrap();
        let held = rig.engine.holdings();
        rig = Rig::open(&setup, rig.disk.after_kill()).unwrap();
        assert!(rig.engine.holdings() == held);
    }
    let (mut held, disk) = (rig.engine.holdings(), rig.disk.after_kill());
    let segments = disk.paths("/data/records").into_iter();
    let large = segments.filter(|path| disk.length(path).unwrap() > 1 << 20);
    assert_eq!(large.count(), 3);
    damage(&disk, "/data/records", LOAD + 100);
    for folder in ["/data/records", "/mirror"] {
        damage(&disk, folder, 2 * LOAD + 100);
    }
    held.retain(|&(patient, _)| patient != pseudonym(2 * LOAD + 100));
    assert!(Rig::open(&setup, disk).unwrap().engine.holdings() == held);
}

#[test]
fn damaged_records_are_dropped_purged_and_taken_again() {
    for restart in [false, true] {
        both_ways(1, 1, |setup| {
            let mut rig = Rig::holding(&setup, 0..20);
            [0, 1]
                .into_iter()
                .for_each(|person| damage(&rig.disk, "/data/records", person));
            if restart {
                rig = Rig::on(&setup, rig.disk.after_kill(), &[]);
            }
            rig.erase(&[0]);
            assert_eq!(rig.settle(), setup.twin_of(2..20));
            assert_eq!(rig.engine.holding(pseudonym(1)), None);
            assert!(restart || rig.log.lock().damaged == [pseudonym(1)]);
            rig.load([1], 0).unwrap();
            assert_eq!(rig.settle(), setup.twin_of(1..20));
        });
    }
}

#[test]
fn a_scrub_finds_rot_in_every_segment_and_restores_or_drops_it() {
    for mirrored in [false, true] {
        both_ways(2, 3, |setup| {
            let setup = if mirrored { setup.mirrored() } else { setup };
            let rig = Rig::on(&setup, Rig::holding(&setup, 0..10).disk.after_kill(), &[]);
            rig.load(10..20, 0).unwrap();
            rig.settle();
            let scrub = || {
                let mut scrub = Scrub::default();
                (0..3).for_each(|_| _ = rig.engine.scrub(&mut scrub).unwrap());
            };
            for folder in ["/data/records", "/mirror/records"] {
                [0, 19]
                    .into_iter()
                    .for_each(|person| damage(&rig.disk, folder, person));
                scrub();
                assert_eq!(
                    rig.settle(),
                    setup.twin_of(if mirrored { 0..20 } else { 1..19 })
                );
            }
            assert_eq!(rig.log.lock().damaged.len(), if mirrored { 0 } else { 2 });
            rig.erase(&[0]);
            rig.settle();
            assert!(!rig.people_on_disk().contains(&0));
        });
    }
}

#[test]
fn a_load_with_old_news_of_the_ledger_does_not_forget_records_that_rotted() {
    let rig = Rig::holding(&Setup::subtracted(1, 1), []);
    let first = rig.load([1], 5).unwrap().holdings.remove(0).1;
    damage(&rig.disk, "/data/records", 1);
    let second = rig.load([1], 0).unwrap().holdings.remove(0).1;
    assert!(second.supersedes(&first) && second.lacks(&second));
    assert_eq!(rig.log.lock().damaged, [pseudonym(1)]);
}

#[test]
fn a_patient_who_is_sent_again_while_a_replay_goes_without_them_is_trained() {
    let setup = Setup::replayed(1, 1);
    let rig = Rig::holding(&setup, 0..20);
    damage(&rig.disk, "/data/records", 1);
    setup.toy.stop_at(&[2]);
    rig.load([20], 0).unwrap();
    rig.until("the slice has been read", || setup.toy.has_stopped_at(2));
    rig.load([1], 0).unwrap();
    setup.toy.stop_at(&[]);
    assert_eq!(rig.settle(), setup.twin_of(0..21));
}

/// Makes the second block of the first segment unreadable, and names someone whose records are in
/// it.
fn spoil_a_block(disk: &MemoryDisk) -> Person {
    let segment = disk.paths("/data/records").remove(0);
    let person = marked(&disk.read_all(&segment).unwrap()[BLOCK_BYTES..])
        .next()
        .unwrap();
    disk.state().bad_blocks.insert((segment, 1));
    person
}

#[test]
fn a_block_that_is_mirrored_or_given_up_costs_only_its_patients_and_holds_up_no_erasure() {
    for (restart, mirrored) in [(false, false), (false, true), (true, false), (true, true)] {
        both_ways(1, 1, |setup| {
            let setup = if mirrored { setup.mirrored() } else { setup };
            let mut rig = Rig::holding(&setup, 0..100);
            let erased = spoil_a_block(&rig.disk);
            let consent = Path::new("/data/records/give-up-unreadable");
            if !mirrored {
                rig.disk.write(consent, 0, &[1]).unwrap();
            }
            if restart {
                rig = Rig::on(&setup, rig.disk.after_kill(), &[]);
            }
            rig.erase(&[erased]);
            let outcome = rig.settle();
            let held = Vec::from_iter(
                (0..100).filter(|&person| rig.engine.holding(pseudonym(person)).is_some()),
            );
            assert!(if mirrored {
                held.len() == 99
            } else {
                (75..99).contains(&held.len())
            });
            assert_eq!(outcome, setup.twin_of(held));
            assert_eq!(rig.disk.length(consent).unwrap(), 0, "consent is used once");
            rig.load(0..100, 0).unwrap();
            assert_eq!(
                rig.settle(),
                setup.twin_of((0..100).filter(|&person| person != erased))
            );
        });
    }
}

#[test]
fn a_disk_that_is_away_for_a_while_costs_no_records() {
    both_ways(1, 1, |setup| {
        let rig = Rig::holding(&setup, 0..20);
        rig.disk.state().offline = true;
        assert!(rig.load(0..20, 0).is_err());
        rig.erase(&[0]);
        rig.until("there is trouble", || rig.engine.status().trouble.is_some());
        rig.disk.state().offline = false;
        assert_eq!(rig.settle(), setup.twin_of(1..20));
    });
}

#[test]
fn lost_and_damaged_checkpoints_are_recomputed() {
    for restart in [false, true] {
        both_ways(2, 3, |setup| {
            let mut rig = Rig::holding(&setup, 0..60);
            rig = Rig::on(&setup, rig.disk.after_kill(), &[]);
            rig.settle();
            for (number, path) in rig.disk.paths("/data/checkpoints").iter().enumerate() {
                rig.disk.tamper(path, |bytes| {
                    if number % 2 == 0 {
                        bytes[5] ^= 1
                    } else {
                        bytes.clear()
                    }
                });
            }
            if restart {
                rig = Rig::on(&setup, rig.disk.after_kill(), &[]);
            }
            let erased = setup.people_in(0, 2)[0];
            rig.erase(&[erased]);
            assert_eq!(
                rig.settle(),
                setup.twin_of((0..60).filter(|&person| person != erased))
            );
        });
    }
}

#[test]
fn either_folder_restores_the_other() {
    let setup = Setup::subtracted(2, 2).mirrored();
    let rig = Rig::holding(&setup, 0..20);
    let old_copies: Vec<_> = ["/data/records", "/mirror/records"]
        .iter()
        .flat_map(|folder| rig.disk.paths(folder))
        .map(|path| (rig.disk.read_all(&path).unwrap(), path))
        .collect();
    rig.load(15..30, 1).unwrap();
    rig.erase(&[0]);
    let outcome = rig.settle();

    let mut disk = rig.disk.after_kill();
    for (old, path) in &old_copies {
        // One folder is an old copy, which has the erased patient and lacks the corrections.
        let disk = disk.after_kill();
        disk.tamper(path, |bytes| bytes.clone_from(old));
        assert_eq!(Rig::on(&setup, disk, &[0]).settle(), outcome);
    }
    for folder in ["/data", "/mirror", "/data"] {
        disk.paths(folder)
            .iter()
            .for_each(|path| disk.remove(path).unwrap());
        let rig = Rig::on(&setup, disk, &[]);
        assert_eq!(rig.settle(), outcome);
        disk = rig.disk.after_power_loss(0);
    }

    let rig = Rig::on(&setup, disk, &[]);
    for folder in ["/data/records", "/mirror/records"] {
        damage(&rig.disk, folder, 1);
        assert_eq!(rig.engine.read_all(), rig.engine.status().records);
        assert_eq!(rig.settle(), outcome);
    }
}

#[test]
fn records_that_rot_before_they_are_trained_leave_the_contribution_whole() {
    let setup = Setup::replayed(1, 1);
    let mut site = Stepped::holding(&setup, 0..3);
    site.load([3], 0);
    site.erase([]);
    damage(&site.disk, "/data/records", 3);
    site.settle();
    assert_eq!(site.contribution.unwrap(), setup.twin_of(0..3).contribution);
}

#[test]
fn a_file_that_holds_another_checkpoint_than_its_name_says_is_not_taken_up() {
    both_ways(1, 1, |setup| {
        let mut site = Stepped::holding(&setup, 0..20);
        let tainted = site
            .disk
            .read_all(&site.disk.paths("/data/checkpoints")[0])
            .unwrap();
        site.erase([0]);
        site.settle();
        site.erased.clear();
        // A power cut can leave a file that was never synced with the blocks of one that was just
        // deleted.
        site.disk
            .tamper(&site.disk.paths("/data/checkpoints")[0], |bytes| {
                bytes.clone_from(&tainted)
            });
        site.restart(None);
        site.settle();
        assert!(site.contribution == Stepped::holding(&setup, 1..20).contribution);
        assert!(
            site.disk
                .contents()
                .iter()
                .flat_map(|file| marked(file))
                .all(|person| person != 0)
        );
    });
}

#[test]
fn rot_in_one_note_of_what_was_retired_costs_no_other() {
    let setup = Setup::replayed(2, 1);
    let mut site = Stepped::holding(&setup, 0..20);
    let [first, second] = [0, 1].map(|shard| setup.people_in(shard, 0)[0]);
    for person in [first, second] {
        site.erase([person]);
        site.settle();
    }
    let purge = site.purges[&second].clone();
    let disk = site.disk.after_kill();
    disk.tamper(&disk.paths("/data/retired")[0], |bytes| bytes[0] ^= 1);
    site.restart(Some(disk));
    site.settle();
    assert_eq!(site.purges[&second], purge);
}

#[test]
fn a_start_replaces_any_checkpoint_that_a_power_cut_has_torn() {
    const FOLDER: &str = "/data/checkpoints";
    let tears: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.truncate(bytes.len() / 2 + 1),
        |bytes| *bytes.last_mut().unwrap() ^= 1,
        |bytes| {
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
        },
    ];
    let contents = |disk: &MemoryDisk| {
        let files = disk.paths(FOLDER).into_iter();
        let mut files = Vec::from_iter(files.map(|path| disk.read_all(&path).unwrap()));
        files.sort();
        files
    };
    let setup = Setup::replayed(1, 3);
    let sound = Rig::holding(&setup, 0..20).disk.after_kill();
    assert_eq!(sound.paths(FOLDER).len(), 3);
    for (path, tear) in (sound.paths(FOLDER).iter()).flat_map(|it| tears.map(|tear| (it, tear))) {
        let disk = sound.after_kill();
        disk.tamper(path, tear);
        let rig = Rig::on(&setup, disk, &[]);
        assert_eq!(rig.settle(), setup.twin_of(0..20));
        assert!(contents(&rig.disk) == contents(&sound), "{path:?}");
    }
}
