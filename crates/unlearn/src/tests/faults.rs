//! Failed file calls, crashes, full disks and restored backups.

use std::collections::BTreeMap;
use std::sync::Arc;

use tamsin_memory_disk::MemoryDisk;
use tamsin_store::Disk;

use super::rig::{Rig, Setup, both_ways, each};
use super::toy::{Person, marked, patient, pseudonym, rows};
use crate::Error;

/// Held before the story begins, and never erased.
const BYSTANDERS: std::ops::Range<Person> = 0..3;
/// Held with so many hours that erasing them sets off a compaction.
const HEAVY: Person = 3;

/// What a client was told before the disk died.
#[derive(Default)]
struct Told {
    revisions: BTreeMap<Person, u32>,
    erased: Vec<Person>,
}

/// Opens, loads, corrects and erases, retrying as a client would, until the end or until the disk
/// is dead.
fn story(setup: &Setup, disk: &Arc<MemoryDisk>, told: &mut Told) -> Option<Rig> {
    let is_dead = || {
        let state = disk.state();
        state.failing.end == u64::MAX && state.calls > state.failing.start
    };
    let alive = || std::iter::repeat(()).take_while(|()| !is_dead());
    let rig = alive()
        .find_map(|()| Rig::open(setup, disk.clone()).ok())?
        .start(&told.erased);
    for (people, revision, erased) in [([4, 5], 0, HEAVY), ([0, 5], 1, 5)] {
        alive().find(|()| rig.load(people, revision).is_ok())?;
        told.revisions
            .extend(people.map(|person| (person, revision)));
        told.erased.push(erased);
        rig.erase(&[erased]);
        rig.until("the patient is purged", || {
            rig.is_retrained(erased) || is_dead()
        });
    }
    rig.until("all is done", || rig.engine.status().idle || is_dead());
    (!is_dead()).then_some(rig)
}

/// Runs `test` once for each file call of the story, with a disk that is about to begin it.
fn for_each_file_call(test: impl Fn(&Setup, Arc<MemoryDisk>, u64) -> Rig + Sync) {
    both_ways(1, 2, |setup| {
        let setup = setup.mirrored();
        let rig = Rig::holding(&setup, BYSTANDERS);
        rig.load([HEAVY], 2000).unwrap();
        rig.settle();
        let (start, rehearsal) = (rig.disk.after_kill(), rig.disk.after_kill());
        story(&setup, &rehearsal, &mut Told::default()).unwrap();
        assert!(
            2 * rehearsal.used_bytes() < start.used_bytes(),
            "the story includes a compaction"
        );
        let twin = setup.twin([(0, 1), (1, 0), (2, 0), (4, 0)]);
        let calls = Vec::from_iter(start.state().calls..rehearsal.state().calls);
        for calls in calls.chunks(64) {
            each(
                calls.iter().map(|&call| (format!("call {call}"), call)),
                |call| {
                    assert_eq!(test(&setup, start.after_kill(), call).settle(), twin);
                },
            );
        }
    });
}

#[test]
fn each_file_call_may_fail() {
    for_each_file_call(|setup, disk, call| {
        disk.state().failing = call..call + 1;
        let mut told = Told::default();
        story(setup, &disk, &mut told).unwrap().settle();
        // What was confirmed after a failure is as durable as anything else.
        Rig::on(setup, disk.after_power_loss(call), &[])
    });
}

#[test]
fn the_process_or_the_power_may_go_at_each_file_call() {
    for power_loss in [false, true] {
        for_each_file_call(|setup, disk, call| {
            disk.state().failing = call..u64::MAX;
            let mut told = Told::default();
            story(setup, &disk, &mut told);
            let disk = if power_loss {
                disk.after_power_loss(call)
            } else {
                disk.after_kill()
            };
            let rig = Rig::open(setup, disk.after_kill()).unwrap();
            let held = BYSTANDERS
                .skip(1)
                .map(|person| (person, 0))
                .chain(told.revisions.clone());
            for (person, revision) in held.filter(|(person, _)| *person != 5) {
                assert_eq!(
                    rig.load([person], revision).unwrap().stored,
                    0,
                    "confirmed records were lost"
                );
            }
            story(setup, &disk, &mut told).unwrap()
        });
    }
}

#[test]
fn a_full_disk_refuses_loads_and_still_erases() {
    both_ways(2, 3, |setup| {
        let rig = Rig::holding(&setup, 0..600);
        rig.disk.set_free_bytes(Some(0));
        assert!(matches!(
            rig.load([600], 0),
            Err(Error::Store(tamsin_store::Error::Full(_)))
        ));
        assert_eq!(rig.engine.holding(pseudonym(600)), None);
        for erased in [0..300, 300..301] {
            rig.erase(&Vec::from_iter(erased.clone()));
            erased.for_each(|person| drop(rig.purge_of(person)));
        }
        rig.until("there is trouble", || rig.engine.status().trouble.is_some());

        rig.disk.set_free_bytes(None);
        rig.load([600], 0).unwrap();
        assert_eq!(rig.settle(), setup.twin_of(301..601));
        rig.until("the trouble is over", || {
            rig.engine.status().trouble.is_none()
        });
    });
}

#[test]
fn nothing_is_confirmed_or_attested_while_syncs_fail() {
    both_ways(2, 3, |setup| {
        let rig = Rig::holding(&setup, 0..20);
        rig.disk.state().sync_fails = true;
        for _ in 0..2 {
            assert!(rig.engine.load(vec![patient(20, 0)]).is_err());
        }
        rig.erase(&[0, 20]);
        rig.contribution();
        rig.until("there is trouble", || rig.engine.status().trouble.is_some());
        assert!(!rig.is_retrained(0) && !rig.is_retrained(20));

        rig.disk.state().sync_fails = false;
        assert_eq!(rig.settle(), setup.twin_of(1..20));
    });
}

#[test]
fn an_erasure_overtakes_a_load_that_is_waiting_for_the_disk() {
    both_ways(2, 3, |setup| {
        let rig = Rig::holding(&setup, 0..20);
        rig.disk.stall_records(true);
        let loaded = std::thread::scope(|scope| {
            let load = scope.spawn(|| rig.load([20, 21], 0));
            rig.until("the records are written", || {
                rig.people_on_disk().contains(&20)
            });
            rig.erase(&[20]);
            rig.contribution();
            rig.disk.stall_records(false);
            load.join().unwrap().unwrap()
        });
        assert_eq!((loaded.suppressed, loaded.stored), (rows(20), rows(21)));
        assert_eq!(rig.settle(), setup.twin_of((0..20).chain([21])));
    });
}

#[test]
fn a_backup_is_purged_without_waiting_for_the_replay() {
    let setup = Setup::replayed(1, 2);
    let backup = Rig::holding(&setup, 0..20).disk.after_kill();
    let [erased, slow, ..] = setup.people_in(0, 0)[..] else {
        panic!("a slice has many people")
    };
    setup.toy.stop_at(&[slow]);
    let rig = Rig::on(&setup, backup, &[erased]);
    rig.until("it has caught up", || {
        rig.log.lock().caught_up && setup.toy.has_stopped_at(slow)
    });
    assert!(!rig.is_retrained(erased));
}

#[test]
fn a_backup_catches_up_without_its_learner_and_still_subtracts() {
    let setup = Setup::subtracted(1, 1);
    let backup = Rig::holding(&setup, 0..20).disk.after_kill();
    setup.toy.stop_at(&[3]);
    let rig = Rig::on(&setup, backup, &[3]);
    rig.until("it has caught up", || {
        setup.toy.has_stopped_at(3) && rig.log.lock().caught_up
    });
    assert!(!rig.people_on_disk().contains(&3) && !rig.is_retrained(3));
    setup.toy.stop_at(&[]);
    rig.settle();
    assert_eq!(rig.engine.status().rows_trained, super::toy::rows(3));
}

#[test]
fn zeros_that_a_killed_process_never_synced_are_not_trusted() {
    let setup = Setup::subtracted(2, 3);
    let rig = Rig::holding(&setup, 0..20);
    let segment = &rig.disk.paths("/data/records")[0];
    rig.disk.stall_records(true);
    rig.erase(&[0]);
    rig.until("the zeros are written", || {
        marked(&rig.disk.read_all(segment).unwrap()).all(|person| person != 0)
    });
    assert_eq!(
        Rig::on(&setup, rig.disk.after_kill(), &[0]).settle(),
        setup.twin_of(1..20)
    );
}
