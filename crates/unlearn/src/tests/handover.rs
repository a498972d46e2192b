//! The contribution that fences an erasure waits for a quick replay.

use std::time::Duration;

use tamsin_learn::blend;

use super::rig::Setup;
use super::stepped::Stepped;
use crate::Report;

const HANDOVER: Duration = Duration::from_secs(2);

/// One member over a base, whose training has been seen to take so long.
fn site(training: Duration) -> Stepped {
    let setup = Setup::replayed(1, 1);
    let (mut site, mut plan) = (Stepped::new(&setup), setup.plan.clone());
    plan.spec.base = Some(String::new());
    plan.learner = blend::over(site.base.clone(), setup.toy.clone());
    site.follow(plan, None);
    site.settle();
    site.load(0..40, 0);
    site.now += training;
    site.settle();
    site.reports.clear();
    site.handover = HANDOVER;
    site
}

/// For each contribution since the site had settled, whether it has the member.
fn contributed(site: &Stepped) -> Vec<bool> {
    let has_member = |report: &Report| match report {
        Report::Contribution { contribution, .. } => {
            Some(contribution.manifest.shards[0].slices > 0)
        }
        _ => None,
    };
    site.reports.iter().filter_map(has_member).collect()
}

fn run_brief_jobs(site: &mut Stepped) {
    while let Some(job) = site.jobs.iter().position(|job| !job.bulk) {
        site.advance(job);
    }
}

#[test]
fn a_quick_replay_leaves_no_contribution_without_the_member_and_the_purge_does_not_wait() {
    let mut site = site(Duration::ZERO);
    site.erase([0]);
    run_brief_jobs(&mut site);
    assert!(site.purged.contains(&0) && contributed(&site).is_empty());
    site.audit();
    assert_eq!(contributed(&site), [true]);
}

#[test]
fn a_member_whose_replay_hangs_is_dropped_at_the_limit_of_the_oldest_erasure() {
    let mut site = site(Duration::ZERO);
    let began = site.now;
    for person in [0, 1] {
        site.erase([person]);
        run_brief_jobs(&mut site);
        site.now += HANDOVER / 3;
    }
    while contributed(&site).is_empty() {
        assert!(site.wait());
    }
    assert_eq!(
        (contributed(&site), site.now - began),
        (vec![false], HANDOVER)
    );
    site.audit();
}

#[test]
fn a_run_that_a_second_erasure_taints_begins_again_and_is_still_handed_over() {
    let mut site = site(Duration::ZERO);
    site.erase([0]);
    run_brief_jobs(&mut site);
    site.erase([1]);
    site.audit();
    assert!(!contributed(&site).contains(&false));
}

#[test]
fn nothing_waits_for_a_slow_model_or_for_members_that_are_not_needed_or_are_out_already() {
    let slow = site(Duration::from_secs(3_600));
    let mut not_needed = site(Duration::ZERO);
    not_needed.handover = Duration::ZERO;
    for mut site in [slow, not_needed] {
        for person in [0, 1] {
            site.reports.clear();
            site.erase([person]);
            run_brief_jobs(&mut site);
            assert_eq!(contributed(&site), [false]);
            site.handover = HANDOVER;
        }
    }
}
