//! The reprieves that erasures have by default.

use std::time::Duration;

use tamsin_learn::blend;

use super::rig::Setup;
use super::stepped::Stepped;
use super::toy::Person;
use crate::Report;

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

/// The base subtracts the person, while the member's run stands still.
fn erase(site: &mut Stepped, person: Person) {
    site.reprieve(&site.reprieved | &[person].into());
    site.erase([person]);
    site.run_all_but_replays();
}

#[test]
fn erasures_that_come_faster_than_a_replay_leave_no_contribution_without_the_member() {
    let mut site = site(Duration::from_secs(10));
    (0..3).for_each(|person| erase(&mut site, person));
    site.audit();
    assert!(!contributed(&site).is_empty() && !contributed(&site).contains(&false));
}

#[test]
fn neither_the_fence_nor_the_purge_waits_for_a_model_that_is_far_too_slow() {
    let mut site = site(Duration::from_secs(3_600));
    erase(&mut site, 0);
    assert_eq!(contributed(&site), [false]);
    assert!(site.purged.contains(&0));
}
