//! Blocks that cannot be read for a while, and then can. No byte of them was ever harmed.

use tamsin_memory_disk::{BLOCK_BYTES, MemoryDisk};
use tamsin_store::{Disk, Secret, Store};

use super::rig::{Rig, Setup, both_ways};
use super::stepped::Stepped;
use super::toy::{Person, marked, patient, pseudonym};
use crate::{Scheduler, Scrub};

/// Makes the first two blocks of every file of records unreadable.
fn spoil(disk: &MemoryDisk) {
    for folder in ["/data/records", "/mirror/records"] {
        for segment in disk.paths(folder) {
            let blocks = [0, 1].map(|block| (segment.clone(), block));
            disk.state().bad_blocks.extend(blocks);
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
            spoil(&rig.disk);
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
        spoil(&rig.disk);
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
    spoil(&rig.disk);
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
    spoil(&rig.disk);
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
        spoil(&rig.disk);
        let disk = rig.disk.after_kill();
        let refusal = Rig::open(&setup, disk.clone()).err().expect("a refusal");
        assert!(refusal.to_string().contains("/records/"), "{refusal}");
        disk.state().bad_blocks.clear();
        assert_eq!(Rig::on(&setup, disk, &[]).settle(), setup.twin_of(0..100));
    }
}

/// A known issue: see `journal/bugs/open-faults-of-stored-records.md`.
#[test]
#[should_panic(expected = "the site starts")]
fn an_unreadable_block_keeps_no_site_from_starting() {
    let setup = Setup::subtracted(1, 1);
    let rig = Rig::holding(&setup, 0..100);
    spoil(&rig.disk);
    let opened = Rig::open(&setup, rig.disk.after_kill());
    assert!(opened.is_ok(), "the site starts");
}

#[test]
fn compaction_spares_records_that_come_back_while_it_is_under_way() {
    let setup = Setup::subtracted(1, 1);
    let rig = Rig::holding(&setup, 0..100);
    let (disk, settings) = (rig.disk.after_kill(), &setup.settings);
    let secret = Secret(settings.secret);
    let store = Store::open(disk.clone(), secret, settings.record_folders()).unwrap();
    spoil(&disk);
    store.scrub(&mut Scrub::default()).unwrap();
    let unreadable = store.index.read().damaged.clone();
    for &pseudonym in &unreadable {
        store.index.write().drop_damaged(pseudonym);
    }

    // The first to come back has the segment rewritten, and the others follow meanwhile.
    disk.state().bad_blocks.clear();
    store.read_to_change(*unreadable.first().unwrap()).unwrap();
    store.index.write().take_back();
    store.scrub(&mut Scrub::default()).unwrap();
    let files = disk.paths("/data/records").len();
    disk.stall_records(true);
    std::thread::scope(|scope| {
        scope.spawn(|| store.upkeep().unwrap());
        let has_new_file = || disk.paths("/data/records").len() > files;
        rig.until("the segment is being rewritten", has_new_file);
        store.index.write().take_back();
        disk.stall_records(false);
    });
    let is_held = |person: &Person| store.read(pseudonym(*person)).unwrap().is_some();
    assert_eq!((0..100).filter(is_held).count(), 100);
}

#[test]
fn an_erased_patient_of_a_backup_is_purged_although_unreadable_when_the_site_catches_up() {
    both_ways(1, 1, |setup| {
        let mut site = Stepped::holding(&setup, 0..100);
        site.scheduler = Scheduler::open(site.disk.clone(), &setup.settings).unwrap();
        spoil(&site.disk);
        site.scheduler.scrub(&mut Scrub::default()).unwrap();
        site.disk.state().bad_blocks.clear();

        // A site sends to be erased only those of the patients long gone whom its disk says it has.
        let is_unlisted = |person: &Person| site.scheduler.holding(pseudonym(*person)).is_none();
        let erased = (0..100).find(is_unlisted).unwrap();
        site.follow(setup.plan.clone(), None);
        site.scheduler.attested(&[pseudonym(erased)]);
        site.erase([]);
        site.settle();
        let contents = site.disk.contents();
        let mut on_disk = contents.iter().flat_map(|file| marked(file));
        assert!(!on_disk.any(|person| person == erased), "a file has them");

        site.scheduler.scrub(&mut Scrub::default()).unwrap();
        site.erase([]);
        site.audit();
        assert_eq!(site.scheduler.holdings().len(), 99);
    });
}
