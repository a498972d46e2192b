//! Scoring the members. The toy's model fails the test if it is asked about somebody whom it has seen.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use tamsin_learn::blend;
use tamsin_protocol::Score;

use super::rig::Setup;
use super::stepped::Stepped;
use super::toy::{Person, marked};

const PEOPLE: Person = 600;

fn site(shards: u32, may_hold_out: bool, people: Person) -> Stepped {
    let setup = Setup::replayed(shards, 2);
    setup.toy.may_hold_out.store(may_hold_out, Ordering::SeqCst);
    let (mut site, mut plan) = (Stepped::new(&setup), setup.plan.clone());
    plan.spec.base = Some(String::new());
    plan.learner = blend::over(site.base.clone(), setup.toy.clone());
    site.follow(plan, None);
    site.load(0..people, 0);
    site.settle();
    site
}

fn score(site: &Stepped) -> Option<Score> {
    site.contribution.as_ref()?.report.as_ref()?.score
}

fn take_judged(site: &Stepped) -> BTreeSet<Person> {
    std::mem::take(&mut *site.setup.toy.judged.lock())
}

/// Those whom the site's members have learned from.
fn learned(site: &Stepped) -> BTreeSet<Person> {
    let parts = &site.contribution.as_ref().unwrap().parts;
    let members = blend::Bundle::unpack(parts).unwrap().members.shared;
    members.iter().flat_map(|it| marked(it.bytes())).collect()
}

fn scoring_job(site: &Stepped) -> Option<usize> {
    site.jobs.iter().position(|job| job.name == "tamsin-score")
}

#[test]
fn several_shards_learn_from_everyone_and_are_scored_on_each_others_patients() {
    for shards in [2, 3, 8] {
        let site = site(shards, true, PEOPLE);
        assert!(score(&site).unwrap().septic_patients >= 96);
        assert_eq!(take_judged(&site), (0..PEOPLE).collect());
        assert_eq!(learned(&site), (0..PEOPLE).collect());
    }
}

#[test]
fn one_shard_is_scored_on_those_whom_it_holds_out_and_still_passes_an_audit() {
    let mut site = site(1, true, PEOPLE);
    for erased in [0..0, 0..40] {
        site.erase(erased.clone());
        site.audit();
        let (judged, learned) = (take_judged(&site), learned(&site));
        assert!((20..60).contains(&judged.len()) && judged.is_disjoint(&learned));
        assert_eq!(&judged | &learned, (erased.end..PEOPLE).collect());
        assert!(score(&site).is_some());
    }
}

#[test]
fn a_small_hospital_and_the_one_shard_of_an_earlier_model_spec_hold_nobody_out_and_have_no_score() {
    for (may_hold_out, people) in [(true, 200), (false, PEOPLE)] {
        let site = site(1, may_hold_out, people);
        assert_eq!(learned(&site), (0..people).collect());
        assert_eq!(score(&site), None);
    }
}

#[test]
fn the_last_score_stands_through_an_erasure_and_is_then_worked_out_without_the_patients() {
    let mut site = site(2, true, PEOPLE);
    let before = score(&site);
    take_judged(&site);
    let erased = [0, 1].map(|shard| site.setup.people_in(shard, 0)[0]);
    site.erase(erased);
    site.run_all_but_replays();
    assert!(learned(&site).is_empty());
    assert_eq!(score(&site), before);
    site.settle();
    let rest = (0..PEOPLE).filter(|person| !erased.contains(person));
    assert_eq!(take_judged(&site), rest.collect());
}

#[test]
fn an_erasure_is_purged_at_once_but_complete_only_when_the_scoring_that_had_its_patient_has_ended()
{
    let mut site = site(2, true, PEOPLE);
    site.erase([0]);
    site.run_until(|site| scoring_job(site).is_some());
    let job = site.jobs.remove(scoring_job(&site).unwrap());
    site.erase([1]);
    while !site.jobs.is_empty() || site.wait() {
        site.run_until(|site| site.jobs.is_empty());
    }
    assert!(site.purged.contains(&1) && !site.purges.contains_key(&1));
    take_judged(&site);
    site.jobs.push(job);
    site.advance(0);
    assert!(take_judged(&site).is_empty());
    site.settle();
}

#[test]
fn a_score_is_not_stated_of_a_hospital_that_has_since_doubled() {
    let mut site = site(2, true, 250);
    site.load(250..PEOPLE, 0);
    site.run_until(|site| scoring_job(site).is_some());
    site.run_all_but_replays();
    assert_eq!(score(&site), None);
    site.settle();
    assert!(score(&site).is_some());
}

/// A site that was killed while an erasure had its only member out, and has contributed since.
fn restarted_in_a_replay(tamper: impl Fn(&Stepped)) -> (Option<Score>, Stepped) {
    let mut site = site(1, true, PEOPLE);
    let before = score(&site);
    site.erase([0]);
    site.run_all_but_replays();
    tamper(&site);
    site.restart(None);
    site.run_until(|site| site.contribution.is_some());
    assert!(learned(&site).is_empty());
    (before, site)
}

#[test]
fn the_last_score_outlasts_a_restart_unless_its_file_is_damaged() {
    let (before, site) = restarted_in_a_replay(|_| ());
    assert!(before.is_some());
    assert_eq!(score(&site), before);
    let damage = |bytes: &mut Vec<u8>| *bytes.last_mut().unwrap() ^= 1;
    let (_, site) = restarted_in_a_replay(|site| site.disk.tamper("/data/score".as_ref(), damage));
    assert_eq!(score(&site), None);
}

#[test]
fn no_score_stays_on_the_disk_of_a_hospital_that_has_become_too_small_for_another() {
    let mut site = site(2, true, 250);
    assert_eq!(site.disk.paths("/data/score").len(), 1);
    site.erase(0..50);
    site.settle();
    assert!(site.disk.paths("/data/score").is_empty());
}

#[test]
fn a_hospital_that_has_become_too_small_to_score_states_no_score_of_its_erased_patients() {
    for shards in [1, 2] {
        let mut site = site(shards, true, PEOPLE);
        assert!(score(&site).is_some());
        // The judge of retirements goes by what a member has learned, so those who are held out stay.
        site.erase(learned(&site).into_iter().take(400));
        site.settle();
        assert_eq!(score(&site), None);
    }
}
