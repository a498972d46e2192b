//! What a site states, with each contribution, of why its members lack slices.

use tamsin_store::Disk;

use super::rig::Setup;
use super::stepped::Stepped;
use crate::Report;

/// Settles, and returns for each new contribution how many slices its manifest lacks, and how many its
/// report puts down to retraining.
fn missing_and_retraining(site: &mut Stepped) -> (Vec<u32>, Vec<u32>) {
    // Time must pass before the training ends, or the site would contribute only its result.
    site.run_all_but_replays();
    site.settle();
    let counts = site.reports.drain(..).filter_map(|report| {
        let Report::Contribution { contribution, .. } = report else {
            return None;
        };
        let manifest = &contribution.manifest;
        let heads = manifest.shards.iter();
        let missing: u32 = heads.map(|head| manifest.slices - head.slices).sum();
        let stated = contribution.report.as_ref().unwrap();
        assert_eq!(stated.slices_retraining + stated.slices_untrained, missing);
        Some((missing, stated.slices_retraining))
    });
    let (missing, retraining): (Vec<_>, Vec<_>) = counts.unzip();
    assert_eq!(missing.last(), Some(&0));
    (missing, retraining)
}

/// Returns the most slices that were missing at once.
fn settle_without_retraining(site: &mut Stepped) -> u32 {
    let (missing, retraining) = missing_and_retraining(site);
    assert_eq!(retraining, vec![0; missing.len()]);
    missing.into_iter().max().unwrap()
}

/// Returns the most slices that were missing at once.
fn settle_with_all_missing_slices_retraining(site: &mut Stepped) -> u32 {
    let (missing, retraining) = missing_and_retraining(site);
    assert_eq!(retraining, missing);
    missing.into_iter().max().unwrap()
}

/// Two shards of three slices, one of which has been through an erasure.
fn trained_site() -> Stepped {
    let mut site = Stepped::holding(&Setup::replayed(2, 3), 0..60);
    site.erase([59]);
    site.settle();
    site.reports.clear();
    site
}

#[test]
fn a_first_training_is_no_retraining_even_if_a_patient_is_erased_meanwhile() {
    for erased in [None, Some(0)] {
        let mut site = Stepped::new(&Setup::replayed(2, 3));
        site.load(0..60, 0);
        site.erase(erased);
        assert_eq!(settle_without_retraining(&mut site), 6);
    }
}

#[test]
fn new_patients_and_corrections_are_no_retraining() {
    let mut site = trained_site();
    for (people, revision) in [(60..90, 0), (0..30, 1)] {
        assert!(site.load(people, revision));
        settle_without_retraining(&mut site);
    }
}

#[test]
fn a_switch_of_learner_is_no_retraining() {
    let mut site = trained_site();
    let mut plan = site.setup.plan.clone();
    plan.spec.learner = "another toy".into();
    site.follow(plan, None);
    assert_eq!(settle_without_retraining(&mut site), 6);
}

#[test]
fn lost_checkpoints_are_no_retraining() {
    let mut site = Stepped::holding(&Setup::replayed(2, 3), 0..60);
    site.reports.clear();
    let disk = site.disk.after_kill();
    for path in disk.paths("/data/checkpoints") {
        disk.remove(&path).unwrap();
    }
    site.restart(Some(disk));
    assert_eq!(settle_without_retraining(&mut site), 6);
}

#[test]
fn the_slices_that_an_erasure_takes_out_count_as_retraining_until_they_return() {
    for restarts in [false, true] {
        let mut site = trained_site();
        let people = [(0, 0), (1, 1)].map(|(shard, slice)| site.setup.people_in(shard, slice)[0]);
        site.erase(people);
        if restarts {
            site.run_all_but_replays();
            site.restart(None);
        }
        assert_eq!(settle_with_all_missing_slices_retraining(&mut site), 3 + 2);
    }
}

#[test]
fn lost_checkpoints_and_an_erasure_in_another_shard_are_counted_apart() {
    let mut site = Stepped::holding(&Setup::replayed(2, 3), 0..60);
    site.reports.clear();
    let disk = site.disk.after_kill();
    for lost in site.scheduler.chain(0) {
        let mut paths = disk.paths("/data/checkpoints").into_iter();
        let name = lost.digest.to_string();
        let path = paths.find(|path| path.to_string_lossy().contains(&name));
        disk.remove(&path.unwrap()).unwrap();
    }
    site.restart(Some(disk));
    site.run_all_but_replays();
    site.erase([site.setup.people_in(1, 1)[0]]);
    let (missing, retraining) = missing_and_retraining(&mut site);
    assert_eq!(missing.into_iter().zip(retraining).max(), Some((3 + 2, 2)));
}
