//! Members that serve while they are retrained.

use std::collections::BTreeSet;

use tamsin_learn::blend;
use tamsin_protocol::ShardId;

use super::rig::Setup;
use super::stepped::Stepped;
use super::toy::{FURTHER_STAY, Person, marked, pseudonym};
use crate::Inspection;

const PEOPLE: Person = 60;

/// One shard of four slices over a base, and the people in each slice.
fn site() -> (Stepped, Vec<Vec<Person>>) {
    let setup = Setup::replayed(1, 4);
    let (mut site, mut plan) = (Stepped::new(&setup), setup.plan.clone());
    plan.spec.base = Some(String::new());
    plan.spec = plan.spec.serving_while_retraining(3_600_000);
    plan.learner = blend::over(site.base.clone(), setup.toy.clone());
    site.setup.plan = plan.clone();
    site.follow(plan, None);
    site.load(0..PEOPLE, 0);
    site.settle();
    (
        site,
        (0..4).map(|slice| setup.people_in(0, slice)).collect(),
    )
}

/// Whom the contributed member has not seen, or nothing if it is out of service.
fn left_out(site: &Stepped) -> Option<BTreeSet<Person>> {
    let contribution = site.contribution.as_ref()?;
    let parts = &contribution.parts;
    let members = parts.shared[contribution.base_parts..].iter();
    let seen = BTreeSet::from_iter(members.flat_map(|part| marked(part.bytes())));
    let is_in_service = contribution.manifest.shards[0].slices > 0;
    is_in_service.then(|| {
        (0..PEOPLE)
            .filter(|person| !seen.contains(person))
            .collect()
    })
}

fn is_reprieved(site: &Stepped, person: Person) -> bool {
    let contribution = site.contribution.as_ref();
    contribution.is_some_and(|contribution| contribution.reprieved.contains(&pseudonym(person)))
}

/// Erases someone under a reprieve. The base subtracts them, while the members' run stands still.
fn erase_slowly(site: &mut Stepped, person: Person) {
    site.reprieve(&site.reprieved | &[person].into());
    site.erase([person]);
    site.run_all_but_replays();
    assert!(is_reprieved(site, person));
}

#[test]
fn a_member_serves_until_it_is_replaced_and_the_purge_waits_for_that() {
    let (mut site, slices) = site();
    erase_slowly(&mut site, slices[1][0]);
    assert_eq!(left_out(&site), Some([].into()));
    assert!(site.purged.is_empty());
    site.run_until(|site| {
        assert!(left_out(site).is_some(), "there is no gap");
        site.scheduler.is_idle()
    });
    assert_eq!(left_out(&site), Some([slices[1][0]].into()));
    site.audit();
}

#[test]
fn a_later_erasure_restarts_no_run_and_its_result_serves_and_can_be_audited() {
    let (mut site, slices) = site();
    let [first, passed, ahead] = [slices[1][0], slices[0][0], slices[3][0]];
    [first, passed, ahead]
        .into_iter()
        .for_each(|person| erase_slowly(&mut site, person));
    site.run_until(|site| site.purges.contains_key(&first));
    assert_eq!(left_out(&site), Some([first, ahead].into()));
    assert_eq!(site.purged, [first, ahead].into());

    let (plan, served) = (site.setup.plan.clone(), site.contribution.clone().unwrap());
    let audit = |reprieved: &[_]| {
        let committed = |shard| (shard == ShardId::Member(0)).then_some(served.manifest.shards[0]);
        let files = Inspection::read_on(
            site.disk.after_kill(),
            &site.setup.settings,
            plan.clone(),
            &plan.shards(),
        );
        let files = files.unwrap().without([pseudonym(passed)]);
        files
            .with_reprieves(reprieved, committed)
            .contribution(|_| ())
            .unwrap()
            .manifest
    };
    assert_eq!(audit(&[pseudonym(passed)]), served.manifest);
    assert_ne!(audit(&[]), served.manifest);
    site.audit();
}

#[test]
fn the_end_of_a_reprieve_retires_the_member_and_the_run_for_good() {
    let (mut site, slices) = site();
    let [first, passed] = [slices[1][0], slices[0][0]];
    erase_slowly(&mut site, first);
    erase_slowly(&mut site, passed);
    site.reprieve([first].into());
    site.erase([]);
    site.run_all_but_replays();
    assert_eq!(left_out(&site), None);
    assert_eq!(site.purged, [first, passed].into());

    site.reprieve([first, passed].into());
    site.erase([first, passed]);
    site.run_until(|site| left_out(site).is_some());
    assert_eq!(left_out(&site), Some([first, passed].into()));
    site.audit();
}

#[test]
fn a_member_survives_a_restart_only_with_its_reprieves() {
    for is_still_reprieved in [true, false] {
        let (mut site, slices) = site();
        let [first, passed] = [slices[1][0], slices[0][0]];
        erase_slowly(&mut site, first);
        erase_slowly(&mut site, passed);
        site.run_until(|site| site.purges.contains_key(&first));
        site.reprieved.retain(|_| is_still_reprieved);
        site.restart(None);
        site.run_until(|site| site.contribution.is_some() && !site.purged.is_empty());
        assert_eq!(left_out(&site), is_still_reprieved.then(|| [first].into()));
        assert_eq!(site.purged.contains(&passed), !is_still_reprieved);
        site.audit();
    }
}

#[test]
fn an_erasure_without_a_reprieve_stops_a_member_that_others_let_serve() {
    let (mut site, slices) = site();
    erase_slowly(&mut site, slices[1][0]);
    site.erase([slices[0][0]]);
    site.run_all_but_replays();
    assert_eq!((left_out(&site), site.purged.len()), (None, 2));
    site.audit();
}

#[test]
fn a_chart_that_is_set_aside_uses_its_reprieve_until_it_is_taken_back_or_erased() {
    for is_erased in [false, true] {
        let (mut site, slices) = site();
        let person = slices[0][0];
        site.reprieve([person].into());
        site.set_aside([person], true);
        site.run_all_but_replays();
        assert!(is_reprieved(&site, person));
        match is_erased {
            true => site.erase([person]),
            false => site.set_aside([person], false),
        }
        site.run_all_but_replays();
        assert_eq!(is_reprieved(&site, person), is_erased);
        assert_eq!(left_out(&site), Some([].into()));
        site.audit();
    }
}

#[test]
fn an_erased_stay_stops_the_member_although_its_patient_has_a_reprieve() {
    for (is_erased, restarts) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut site, slices) = site();
        let (person, stay) = (slices[0][0], FURTHER_STAY + slices[0][0]);
        site.load([stay], 0);
        site.settle();
        site.reprieve([person].into());
        match is_erased {
            true => site.erase([person]),
            false => site.set_aside([person], true),
        }
        site.run_all_but_replays();
        assert!(is_reprieved(&site, person));
        site.erase([stay]);
        if restarts {
            site.restart(None);
        }
        site.run_until(|site| site.contribution.is_some() && !is_reprieved(site, person));
        site.audit();
    }
}
