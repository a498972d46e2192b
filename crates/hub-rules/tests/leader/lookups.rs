//! Long lookups that come faster than the leader can answer them hold up nothing else.

use tamsin_hub_rules::Output;
use tamsin_protocol::*;

use crate::script::*;

/// Each of these asks about 2,000 erasures.
fn flood(script: &mut Script, site: u16, calls: std::ops::Range<CallId>) {
    let numbered = |number: u128| Pseudonym(number.to_be_bytes());
    for id in calls {
        let (pseudonyms, wait) = ((0..2_000).map(numbered).collect(), None);
        let call = Call::Query(Query::Erasures { pseudonyms, wait });
        (script.hub).receive(script.now, site.into(), ToHub::Call(id, call));
    }
}

/// The calls that the next write answers, and those that it turns away.
fn next_write(script: &mut Script) -> (Vec<CallId>, Vec<CallId>) {
    assert!(script.hub.next_write(script.now, script.now).is_some());
    script.hub.written(script.now);
    let (mut answered, mut refused) = (Vec::new(), Vec::new());
    for output in script.hub.take_outputs() {
        match output {
            Output::Answer(_, _, id, _) => answered.push(id),
            Output::Send(_, ToSite::Reply(id, Reply::Unavailable(_))) => refused.push(id),
            _ => {}
        }
    }
    (answered, refused)
}

#[test]
fn one_write_answers_a_few_long_lookups_of_each_site_and_every_other_call() {
    let mut script = Script::founded(2);
    flood(&mut script, 1, 0..100);
    flood(&mut script, 2, 100..101);
    let other = ToHub::Call(200, Call::Query(Query::Network));
    script.hub.receive(script.now, 1, other);
    assert_eq!(next_write(&mut script).0, [200, 99, 100, 98, 97, 96]);
}

#[test]
fn a_long_lookup_that_its_site_has_given_up_is_not_worked_out() {
    let mut script = Script::founded(2);
    flood(&mut script, 1, 0..3);
    script.now += 8_000;
    flood(&mut script, 1, 3..4);
    assert_eq!(next_write(&mut script), (vec![3], vec![0, 1, 2]));
}

#[test]
fn waits_take_no_place_from_other_calls_and_only_they_end_when_their_client_goes() {
    use tamsin_site_rules::{ClientRequest, Output};

    let mut script = Script::founded(2);
    let mut site = crate::list_receipts::connected(&mut script, BYSTANDER).rules;
    let lookup = |wait| {
        let pseudonyms = vec![PATIENT];
        ClientRequest::Query(Query::Erasures { pseudonyms, wait })
    };
    let finished = |site: &mut tamsin_site_rules::Site| {
        let outputs = site.take_outputs().into_iter();
        Vec::from_iter(outputs.filter_map(|output| match output {
            Output::Finish(id, _) => Some(id),
            _ => None,
        }))
    };
    let wait = || lookup(Some((Stage::Complete, 30_000)));
    let waits = Vec::from_iter((0..10_000).map(|_| site.submit(script.now, wait())));
    let request = site.submit(script.now, ClientRequest::Erase(vec![PATIENT.into()]));
    assert_eq!(finished(&mut site), []);
    site.abandon(waits[7]);
    site.abandon(request);
    assert_eq!(finished(&mut site), [waits[7]]);
    (0..10_000).for_each(|_| _ = site.submit(script.now, wait()));
    assert!(!finished(&mut site).is_empty(), "waits have no bound");
}
