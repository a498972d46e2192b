//! Erasing one stay of a patient who has others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tamsin_memory_disk::MemoryDisk;
use tamsin_store::Disk;

use super::rig::{Setup, both_ways};
use super::stepped::Stepped;
use super::toy::{FURTHER_STAY, Person, marked, patient, pseudonym, rows};
use crate::{Patient, Report, Scheduler};

/// A stay of person 2, who has three others.
const STAY: Person = FURTHER_STAY + 2;

fn holding_the_stay(setup: &Setup) -> Stepped {
    Stepped::holding(setup, (0..12).chain([STAY]))
}

fn on_disk(disk: &MemoryDisk) -> BTreeSet<Person> {
    disk.contents()
        .iter()
        .flat_map(|file| marked(file))
        .collect()
}

/// A site that starts on `disk`, and is told that the stay's erasure was complete long ago.
fn start_after_erasure(setup: &Setup, disk: Arc<MemoryDisk>) -> Stepped {
    let mut site = Stepped::new(setup);
    disk.number_from(1 << 40);
    site.scheduler = Scheduler::open(disk.clone(), &setup.settings).unwrap();
    (site.disk, site.jobs, site.reports) = (disk, Vec::new(), Vec::new());
    site.scheduler.follow(setup.plan.clone(), None);
    site.scheduler.attested(&[pseudonym(STAY)]);
    site.erase([]);
    site
}

#[test]
fn an_erased_stay_leaves_the_model_of_a_twin_and_is_never_stored_again() {
    both_ways(2, 3, |setup| {
        let mut site = holding_the_stay(&setup);
        site.erase([STAY]);
        site.settle();
        let loaded = site
            .scheduler
            .load(vec![patient(STAY, 0), patient(2, 0)])
            .unwrap();
        assert_eq!(
            (loaded.stored, loaded.unchanged, loaded.suppressed),
            (0, rows(2), rows(STAY))
        );
        site.audit();
        assert_eq!(site.contribution, Some(setup.twin_of(0..12).contribution));
        assert!(!site.purges[&STAY].retirements[0].retired.is_empty());

        let mut site = start_after_erasure(&setup, site.disk.after_kill());
        site.run_until(|site| site.scheduler.is_idle());
        assert_eq!(
            site.scheduler
                .resources
                .rows_trained
                .load(Ordering::Relaxed),
            0
        );
    });
}

/// The name of the room that is set aside for the purges of stays.
const RESERVE: &str = "/data/records-reserve";

/// Erases the stay. On a disk that stays full the retries never end, so only so many steps are taken.
fn is_purged_without_replays(site: &mut Stepped, stay: Person) -> bool {
    site.erase([stay]);
    for _ in 0..200 {
        match site.jobs.iter().position(|job| !job.bulk) {
            Some(job) => site.advance(job),
            None => _ = site.remove_stays() || site.wait(),
        }
    }
    site.purged.contains(&stay) && !on_disk(&site.disk).contains(&stay)
}

#[test]
fn a_full_disk_holds_up_no_purge_of_a_stay() {
    let setup = Setup::subtracted(1, 1);
    for (setup, restarts) in [
        (setup.clone(), false),
        (setup.clone(), true),
        (setup.mirrored(), false),
    ] {
        let stays = [0, 1, 2, 3].map(|person| FURTHER_STAY + person);
        let mut site = Stepped::holding(&setup, (0..12).chain(stays));
        // The second half needs room that was set aside again.
        for (some, newcomer) in std::iter::zip(stays.chunks(2), [12, 13]) {
            site.disk.crowd();
            if restarts {
                site.restart(None);
            }
            for &stay in some {
                assert!(is_purged_without_replays(&mut site, stay));
            }
            site.disk.set_free_bytes(None);
            site.load([newcomer], 0);
            site.settle();
        }
        site.restart(Some(site.disk.after_power_loss(1)));
        site.settle();
        assert_eq!(site.contribution, Some(setup.twin_of(0..14).contribution));
    }
}

/// A known issue: see `journal/bugs/full_disk_holds_up_the_purge_of_a_stay.md`.
#[test]
#[should_panic(expected = "the second stay is purged")]
fn a_restart_on_a_full_disk_keeps_the_rest_of_the_reserve() {
    let stays = [FURTHER_STAY, STAY];
    let mut site = Stepped::holding(&Setup::subtracted(1, 1), (0..12).chain(stays));
    site.disk.crowd();
    for (stay, which) in std::iter::zip(stays, ["first", "second"]) {
        let is_purged = is_purged_without_replays(&mut site, stay);
        assert!(is_purged, "the {which} stay is purged");
        site.restart(None);
    }
}

#[test]
fn a_power_cut_while_the_reserve_is_used_costs_no_other_stay() {
    for setup in [Setup::subtracted(1, 1), Setup::subtracted(1, 1).mirrored()] {
        let twin = setup.twin_of(0..12).contribution;
        let erasing = || {
            let mut site = holding_the_stay(&setup);
            site.disk.crowd();
            site.erase([STAY]);
            site
        };
        let mut rehearsal = erasing();
        let first_call = rehearsal.disk.state().calls;
        rehearsal.run_until(|site| site.purged.contains(&STAY));
        let last_call = rehearsal.disk.state().calls;
        for call in first_call..last_call {
            let mut site = erasing();
            site.disk.state().failing = call..u64::MAX;
            site.run_until(|site| site.disk.state().calls > call);
            let disk = site.disk.after_power_loss(call);
            disk.set_free_bytes(None);
            site.restart(Some(disk));
            site.settle();
            assert_eq!(site.contribution.as_ref(), Some(&twin), "call {call}");
            assert!(!on_disk(&site.disk).contains(&STAY), "call {call}");
        }
    }
}

#[test]
fn a_learner_that_subtracts_is_given_only_the_stay() {
    let mut site = holding_the_stay(&Setup::subtracted(2, 3));
    let resources = site.scheduler.resources.clone();
    resources.rows_trained.store(0, Ordering::Relaxed);
    site.erase([STAY]);
    site.settle();
    assert_eq!(resources.rows_trained.load(Ordering::Relaxed), rows(STAY));
}

#[test]
fn the_other_stays_outlast_a_kill_or_a_power_cut_at_each_file_call() {
    both_ways(1, 2, |setup| {
        for setup in [setup.clone(), setup.mirrored()] {
            let twin = setup.twin_of(0..12).contribution;
            let mut rehearsal = holding_the_stay(&setup);
            let first_call = rehearsal.disk.state().calls;
            rehearsal.erase([STAY]);
            rehearsal.settle();
            let calls = first_call..rehearsal.disk.state().calls;
            for (call, cut) in calls.flat_map(|call| (0..4).map(move |cut| (call, cut))) {
                let mut site = holding_the_stay(&setup);
                let confirmed = site.scheduler.holding(pseudonym(2)).unwrap();
                site.disk.state().failing = call..u64::MAX;
                site.erase([STAY]);
                site.run_until(|site| site.disk.state().calls > call);
                let disk = match cut {
                    0 => site.disk.after_kill(),
                    _ => site.disk.after_power_loss(call * 4 + cut),
                };
                assert!(!site.purged.contains(&STAY) || !on_disk(&disk).contains(&STAY));
                site.restart(Some(disk));
                site.settle();
                assert_eq!(site.contribution.as_ref(), Some(&twin), "call {call}");
                assert!(
                    !site
                        .scheduler
                        .holding(pseudonym(2))
                        .unwrap()
                        .lacks(&confirmed)
                );
            }
        }
    });
}

#[test]
fn a_disk_without_a_free_byte_holds_up_neither_the_fence_nor_other_erasures() {
    both_ways(2, 3, |setup| {
        let mut site = holding_the_stay(&setup);
        site.disk.remove(RESERVE.as_ref()).unwrap();
        site.disk.crowd();
        site.erase([STAY, 5]);
        site.contribution = None;
        site.run_until(|site| site.purges.contains_key(&5));
        assert!(site.contribution.is_some() && !site.purged.contains(&STAY));
        site.disk.set_free_bytes(None);
        site.settle();
        let others = (0..12).filter(|&person| person != 5);
        assert_eq!(site.contribution, Some(setup.twin_of(others).contribution));
    });
}

#[test]
fn a_backup_of_the_records_or_of_the_checkpoints_alone_is_purged_before_the_site_has_caught_up() {
    both_ways(2, 3, |setup| {
        let mut site = holding_the_stay(&setup);
        let backup = site.disk.after_kill();
        site.erase([STAY]);
        site.settle();
        let with_old_checkpoints = site.disk.after_kill();
        for path in with_old_checkpoints.paths("/data/checkpoints") {
            with_old_checkpoints.remove(&path).unwrap();
        }
        for path in backup.paths("/data/checkpoints") {
            with_old_checkpoints
                .write(&path, 0, &backup.read_all(&path).unwrap())
                .unwrap();
        }
        for disk in [backup, with_old_checkpoints] {
            assert!(on_disk(&disk).contains(&STAY));
            let mut site = start_after_erasure(&setup, disk);
            let is_purge = |report: &Report| matches!(report, Report::Purged(_));
            site.run_until(|site| site.reports.iter().any(is_purge));
            assert!(!on_disk(&site.disk).contains(&STAY));
            site.run_until(|site| site.scheduler.is_idle());
            for report in &site.reports {
                if let Report::Contribution { contribution, .. } = report {
                    let mut seen = contribution
                        .parts
                        .shared
                        .iter()
                        .flat_map(|part| marked(part.bytes()));
                    assert!(seen.all(|person| person != STAY));
                }
            }
            assert_eq!(site.contribution, Some(setup.twin_of(0..12).contribution));
        }
    });
}

#[test]
fn an_emptied_disk_lacks_nothing_once_it_is_sent_what_was_confirmed_before_the_erasure() {
    let setup = Setup::subtracted(1, 1);
    let confirmed = holding_the_stay(&setup).scheduler.holding(pseudonym(2));
    let mut site = start_after_erasure(&setup, Arc::default());
    let resent = [2, STAY].map(|person| Patient {
        confirmed: confirmed.clone(),
        ..patient(person, 0)
    });
    let loaded = site.scheduler.load(resent.into()).unwrap();
    assert!(!loaded.holdings[0].1.lacks(&confirmed.unwrap()));
    assert_eq!(on_disk(&site.disk), BTreeSet::from([2]));
}

/// Each change comes while the work for the earlier ones is anywhere on its way.
#[test]
fn any_order_of_erasing_stays_and_patients_loading_setting_aside_and_restarting_is_exact() {
    both_ways(1, 3, |setup| {
        for seed in 0..600_u32 {
            let mut site = Stepped::holding(&setup, (0..3).chain(FURTHER_STAY..FURTHER_STAY + 4));
            if seed % 2 == 1 {
                site.follow(setup.plan.clone(), Some(site.base.plan(2, 2)));
            }
            let dice = tamsin_protocol::Digest::of("test", &[&seed.to_le_bytes()]).0;
            for throw in dice {
                let person = u32::from(throw / 32) % 4;
                match throw % 32 {
                    0..=3 => site.erase([FURTHER_STAY + person]),
                    4 => site.erase([person]),
                    5..=7 => site.set_aside([person], throw < 128),
                    8 | 9 => _ = site.load([person], u32::from(throw / 128)),
                    10 | 11 => _ = site.load([FURTHER_STAY + person], u32::from(throw / 128)),
                    12 => site.restart(None),
                    13..=17 => _ = site.remove_stays(),
                    _ if site.jobs.is_empty() => _ = site.wait(),
                    _ => site.advance(person as usize % site.jobs.len()),
                }
            }
            site.audit();
            let kept = (0..3).filter(|person| !site.erased.contains(person));
            assert!(
                on_disk(&site.disk).is_superset(&kept.collect()),
                "seed {seed}"
            );
        }
    });
}

#[test]
fn a_start_reads_a_patients_records_once_for_all_their_erased_stays() {
    let setup = Setup::subtracted(1, 1);
    let calls = |stays: u128| {
        let disk = Stepped::holding(&setup, 0..12).disk.after_kill();
        let mut site = start_after_erasure(&setup, disk);
        let erased = Vec::from_iter((0..stays).map(|key| pseudonym(2).stay(key)));
        site.scheduler.attested(&erased);
        site.settle();
        site.disk.state().calls
    };
    assert_eq!(calls(1), calls(100));
}

#[test]
fn a_stay_that_is_set_aside_keeps_its_records_and_stays_out_of_the_model_after_a_restart() {
    both_ways(2, 3, |setup| {
        let mut site = holding_the_stay(&setup);
        let with_it = site.contribution.clone();
        for (is_aside, expected) in [
            (true, Some(setup.twin_of(0..12).contribution)),
            (false, with_it),
        ] {
            let stays_aside = &site.scheduler.resources.stays_aside;
            stays_aside.set([(pseudonym(STAY), is_aside)]);
            site.scheduler.load(vec![patient(2, 0)]).unwrap();
            site.restart(Some(site.disk.after_kill()));
            site.settle();
            assert_eq!(site.contribution, expected);
            assert!(on_disk(&site.disk).contains(&STAY));
            assert!(site.scheduler.holding(pseudonym(2)).unwrap().is_whole());
        }
    });
}
