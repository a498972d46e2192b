//! What a site states, with each contribution, of the members that it lacks.

use tamsin_store::Disk;

use super::rig::Setup;
use super::stepped::Stepped;
use crate::Report;

/// Settles, and returns the most slices that any new contribution was stated to lack.
fn most_lacking(site: &mut Stepped) -> u32 {
    // Time must pass before the training ends, or the site would contribute only its result.
    site.run_all_but_replays();
    site.settle();
    let counts = Vec::from_iter(site.reports.drain(..).filter_map(|report| {
        let Report::Contribution { contribution, .. } = report else {
            return None;
        };
        let manifest = &contribution.manifest;
        let heads = manifest.shards.iter();
        let lacking: u32 = heads.map(|head| manifest.slices - head.slices).sum();
        assert_eq!(
            contribution.report.as_ref().unwrap().slices_lacking,
            lacking
        );
        Some(lacking)
    }));
    assert_eq!(counts.last(), Some(&0));
    counts.into_iter().max().unwrap()
}

/// Two shards of three slices.
fn trained_site() -> Stepped {
    let mut site = Stepped::holding(&Setup::replayed(2, 3), 0..60);
    site.reports.clear();
    site
}

#[test]
fn members_are_lacking_during_a_first_training() {
    let mut site = Stepped::new(&Setup::replayed(2, 3));
    site.load(0..60, 0);
    assert_eq!(most_lacking(&mut site), 6);
}

#[test]
fn members_are_lacking_after_a_switch_of_learner() {
    let mut site = trained_site();
    let mut plan = site.setup.plan.clone();
    plan.spec.learner = "another toy".into();
    site.follow(plan, None);
    assert_eq!(most_lacking(&mut site), 6);
}

#[test]
fn members_are_lacking_after_their_checkpoints_were_lost() {
    let mut site = trained_site();
    let disk = site.disk.after_kill();
    for path in disk.paths("/data/checkpoints") {
        disk.remove(&path).unwrap();
    }
    site.restart(Some(disk));
    assert_eq!(most_lacking(&mut site), 6);
}

#[test]
fn the_slices_that_an_erasure_takes_out_are_lacking_until_they_return() {
    for restarts in [false, true] {
        let mut site = trained_site();
        let people = [(0, 0), (1, 1)].map(|(shard, slice)| site.setup.people_in(shard, slice)[0]);
        site.erase(people);
        if restarts {
            site.run_all_but_replays();
            site.restart(None);
        }
        assert_eq!(most_lacking(&mut site), 3 + 2);
    }
}

#[test]
fn a_hospital_that_grows_during_its_first_training_says_so() {
    let mut site = Stepped::new(&Setup::replayed(1, 1));
    let mut records_after = |people| {
        site.load(people, 0);
        site.run_all_but_replays();
        site.contribution
            .as_ref()?
            .report
            .as_ref()
            .map(|it| it.records)
    };
    let (few, many) = (
        records_after(0..10).unwrap(),
        records_after(10..100).unwrap(),
    );
    assert!(many > 5 * few && few > 0);
}
