//! What a new process takes over from the last one.

use super::rig::{Setup, share};
use super::stepped::Stepped;
use super::toy::pseudonym;

/// A site that was killed before it could train on some newcomers, and has had no time to train
/// since.
fn restarted_with_newcomers(setup: &Setup, erased: &[u32]) -> Stepped {
    let mut site = Stepped::holding(setup, 0..40);
    site.load(40..80, 0);
    site.erased.extend(erased);
    site.restart(None);
    site
}

#[test]
fn outdated_checkpoints_serve_after_a_restart_until_they_are_replaced() {
    let setup = Setup::replayed(2, 3);
    let trained = setup.twin_of(0..40).contribution;
    let mut site = restarted_with_newcomers(&setup, &[]);
    while site.contribution.is_none() && site.wait() {}
    let manifest = &site.contribution.as_ref().unwrap().manifest;
    assert_eq!(manifest.shards, trained.manifest.shards);
    assert_eq!(share(manifest), 1.0);
    site.audit();
}

#[test]
fn an_outdated_checkpoint_does_not_outlive_the_erasure_of_a_patient_whom_it_saw() {
    let setup = Setup::replayed(2, 3);
    let erased = setup.people_in(0, 1)[0];
    let mut site = restarted_with_newcomers(&setup, &[erased]);
    site.audit();
    assert!(site.purged.contains(&erased));
}

#[test]
fn a_refused_correction_does_not_undo_a_later_load_after_a_crash() {
    let setup = Setup::subtracted(1, 1);
    let mut site = Stepped::holding(&setup, [1]);
    let held = site.scheduler.holding(pseudonym(1));
    site.disk.state().sync_fails = true;
    assert!(!site.load([1], 1));
    site.disk.state().sync_fails = false;
    // The system may write what a failed sync left in the cache at any time.
    site.disk
        .tamper(&site.disk.paths("/data/records")[0], |_| ());
    assert!(site.load([1], 0));
    site.restart(None);
    assert_eq!(site.scheduler.holding(pseudonym(1)), held);
}
