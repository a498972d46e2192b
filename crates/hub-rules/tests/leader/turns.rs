//! Hospitals take turns, and what a client waits for goes ahead of other work.

use std::collections::BTreeMap;

use tamsin_hub_rules::Output;
use tamsin_protocol::trail::{Deposit, Deposited};
use tamsin_protocol::*;

use crate::list_receipts::patients;
use crate::script::*;

pub fn send(script: &mut Script, site: u16, id: CallId, call: Call) {
    (script.hub).receive(script.now, site.into(), ToHub::Call(id, call));
}

fn deposit(bytes: usize) -> Call {
    let after = Deposited::default();
    Call::Deposit(Deposit {
        after,
        prefix: after.prefix,
        piece: vec![7; bytes].into(),
    })
}

/// The `number`th of the longest lists.
fn list(number: usize) -> Call {
    let first = number * CALL_PATIENTS_MAX;
    Call::erase(patients(first..first + CALL_PATIENTS_MAX))
}

/// The next write's requests, counted for each site that has any in it.
fn next_requests(script: &mut Script) -> Vec<(u16, usize)> {
    script.entries.clear();
    assert!(script.write_once());
    requests(script)
}

fn requests(script: &Script) -> Vec<(u16, usize)> {
    let events = script.entries.iter().flat_map(|entry| &entry.events);
    Vec::from_iter(events.filter_map(|event| match event {
        Event::Erase { site, requests, .. } => Some((site.0, requests.len())),
        _ => None,
    }))
}

fn refusals(script: &Script) -> Vec<(u16, CallId)> {
    Vec::from_iter(script.said.iter().filter_map(|said| match said {
        &(site, ToSite::Reply(id, Reply::Unavailable(_))) => Some((site, id)),
        _ => None,
    }))
}

/// After a storm every site follows its trail, and asks for the next page as soon as it has one.
#[test]
fn no_call_waits_while_every_site_follows_its_trail() {
    const SITES: u16 = 200;
    let mut script = Script::founded(SITES);
    let follow = |script: &mut Script, site| send(script, site, 1, Call::Query(Query::Trail(None)));
    (1..=SITES).for_each(|site| follow(&mut script, site));
    let mut pages = BTreeMap::<u16, usize>::new();
    for asker in (1..=SITES).step_by(10) {
        let (listed, loaded) = (2_000 * usize::from(asker), patients([asker.into()]));
        let enrol = Call::Enrol {
            commitment: script.commitment(asker, &loaded),
            pseudonyms: loaded.clone(),
        };
        let erase = Call::erase(patients(listed..listed + 2_000));
        for call in [deposit(500_000), erase, enrol, Call::Query(Query::Network)] {
            send(&mut script, asker, 2, call);
        }
        script.hub.next_write(script.now, script.now).unwrap();
        script.hub.written(script.now);
        let mut is_answered = false;
        for output in script.hub.take_outputs() {
            match output {
                Output::Answer(_, site, _, Query::Trail(_)) => {
                    *pages.entry(site.0).or_default() += 1;
                    follow(&mut script, site.0);
                }
                Output::Answer(..) => is_answered = true,
                _ => {}
            }
        }
        let state = script.hub.state();
        let member = state.member(SiteId(asker)).unwrap();
        assert_ne!(member.deposited, Deposited::default(), "site {asker}");
        assert!(member.roster.contains(&loaded[0].0) && is_answered);
        assert!(state.status(patients([listed])[0]).is_some());
    }
    // Twenty writes have 64 pages each.
    assert_eq!(pages.len(), usize::from(SITES));
    assert!(pages.values().all(|count| (6..=7).contains(count)));
}

#[test]
fn hospitals_take_turns_with_their_lists_and_single_erasures_go_between_them() {
    let (mut script, long) = (Script::founded(3), CALL_PATIENTS_MAX);
    for (number, site) in [1, 1, 2].into_iter().enumerate() {
        send(&mut script, site, 0, list(number));
    }
    assert_eq!(next_requests(&mut script), [(1, long)]);
    send(&mut script, 1, 0, Call::erase([PATIENT]));
    send(&mut script, 1, 0, deposit(1_000));
    assert_eq!(next_requests(&mut script), [(1, 1)]);
    let member = script.hub.state().member(SiteId(1)).unwrap();
    assert_ne!(member.deposited, Deposited::default());

    // A hospital that asks for less waits less.
    let lesser = Call::erase(patients(3 * long..3 * long + 2_000));
    send(&mut script, 3, 0, lesser);
    script.entries.clear();
    script.write_all();
    let mut order = requests(&script);
    assert_eq!(order.pop(), Some((1, long)));
    order.sort_unstable();
    assert_eq!(order, [(2, long), (3, 2_000)]);
}

#[test]
fn lists_wait_for_keepers_that_are_behind_but_not_for_ever_and_other_calls_do_not() {
    let (mut script, sites) = (Script::founded(3), [1, 2, 3]);
    let lists_taken =
        |script: &Script| script.hub.state().erasures().all().len() / CALL_PATIENTS_MAX;
    script.stalled.extend(sites);
    (0..4).for_each(|number| send(&mut script, 1, 0, list(number)));
    script.write_all();
    script.pass(1_000, &sites);
    script.erase();
    let pseudonyms = patients(usize::MAX - 2_000..usize::MAX);
    let enrol = Call::Enrol {
        commitment: script.commitment(2, &pseudonyms),
        pseudonyms,
    };
    assert_eq!(script.call(2, enrol), Some(Reply::Done));
    assert_eq!(lists_taken(&script), 1);
    // Keepers that have been silent once are not waited for again.
    script.pass(3_000, &sites);
    assert_eq!(lists_taken(&script), 4);
}

#[test]
fn lists_wait_for_slow_keepers_as_long_as_those_get_on() {
    let (mut script, sites) = (Script::founded(3), [1, 2, 3]);
    script.stalled.extend(sites);
    script.said.clear();
    (0..2).for_each(|number| send(&mut script, 1, 0, list(number)));
    for _ in 0..2 {
        script.pass(3_000, &sites);
        assert_eq!(script.hub.state().erasures().all().len(), CALL_PATIENTS_MAX);
        for site in sites {
            let is_page =
                |said: &(u16, ToSite)| matches!(said, (to, ToSite::Page { .. }) if *to == site);
            let first = script.said.iter().position(is_page).unwrap();
            if let (_, ToSite::Page { page, .. }) = script.said.remove(first) {
                script.say(site, ToHub::Kept(Some(page.next)));
            }
        }
    }
}

#[test]
fn a_deposit_passes_no_load_that_its_trail_counts() {
    let mut script = Script::founded(2);
    for site in [1, 2] {
        let pseudonyms = patients(0..24_000);
        let enrol = Call::Enrol {
            commitment: script.commitment(site, &pseudonyms),
            pseudonyms,
        };
        send(&mut script, site, 0, enrol);
        send(&mut script, site, 0, deposit(1_000));
    }
    for loads in [1, 2] {
        script.write_once();
        let members = Vec::from_iter(script.hub.state().members().map(|(_, member)| {
            let has_deposited = member.deposited != Deposited::default();
            assert_eq!(has_deposited, !member.roster.is_empty());
            has_deposited
        }));
        assert_eq!(members.iter().filter(|&&has| has).count(), loads);
    }
}

#[test]
fn a_list_that_would_wait_too_long_is_refused_at_once_and_no_hospital_can_fill_the_line() {
    let (mut script, list) = (Script::founded(20), list(0));
    script.said.clear();
    (0..10).for_each(|id| send(&mut script, 1, id, list.clone()));
    (2..=19).for_each(|site| send(&mut script, site, 0, list.clone()));
    send(&mut script, 20, 0, Call::erase([PATIENT]));
    assert!(next_requests(&mut script).contains(&(20, 1)));
    let others = (10..=19).map(|site| (site, 0));
    let expected = Vec::from_iter([(1, 8), (1, 9)].into_iter().chain(others));
    assert_eq!(refusals(&script), expected);
}

#[test]
fn a_site_that_is_told_of_room_for_a_list_keeps_it_for_a_while_and_others_are_refused_at_once() {
    let mut script = Script::founded(20);
    let ask = |script: &mut Script, site| script.call(site, Call::Query(Query::RoomForList));
    let refused = Vec::from_iter((1..=20).filter(|&site| ask(&mut script, site).is_some()));
    assert_eq!(refused, [17, 18, 19, 20]);
    assert_eq!(script.call(20, list(0)), Some(Reply::overloaded()));
    assert!(matches!(script.call(1, list(0)), Some(Reply::Accepted(_))));
    assert_eq!(
        [19, 20].map(|site| ask(&mut script, site)),
        [None, Some(Reply::overloaded())]
    );
    script.pass(4_000, &[]);
    assert_eq!(ask(&mut script, 20), None);
}

#[test]
fn a_call_that_runs_out_of_time_names_a_busy_leader_only_if_leases_kept_coming() {
    use crate::list_receipts::{connected, submit};

    for (has_leases, cause) in [(true, "too busy"), (false, "no quorum")] {
        let mut script = Script::new();
        let mut site = connected(&mut script, BYSTANDER);
        site.rules.purged(script.now, Vec::new());
        while site.step(&mut script) {}
        submit(&mut site, &script, &patients(0..5));
        // The call never leaves the leader's queue.
        site.rules.take_outputs();
        site.hangups = Some(0);
        while site.outcomes.is_empty() {
            script.now += 200;
            site.rules.advance(script.now, &Empty);
            while has_leases && site.step(&mut script) {}
            let finished = site.rules.take_outputs().into_iter();
            site.outcomes
                .extend(finished.filter_map(|output| match output {
                    tamsin_site_rules::Output::Finish(id, outcome) => Some((id, outcome)),
                    _ => None,
                }));
        }
        let outcome = format!("{:?}", site.outcomes);
        assert!(outcome.contains(cause), "{outcome}");
    }
}

#[test]
fn a_list_or_a_question_that_its_site_has_given_up_is_dropped_and_nothing_else_is() {
    let mut script = Script::founded(2);
    let calls = [
        Call::erase(patients(0..2_000)),
        Call::erase([PATIENT]),
        Call::Query(Query::Network),
        deposit(1_000),
    ];
    for (id, call) in (0..).zip(calls) {
        send(&mut script, 1, id, call);
    }
    for (site, id) in [(1, 0), (2, 1), (1, 2), (1, 3)] {
        script.hub.receive(script.now, site, ToHub::GiveUp(id));
    }
    assert_eq!(next_requests(&mut script), [(1, 1)]);
    script.write_all();
    let state = script.hub.state();
    assert!(script.queries.is_empty() && state.erasures().all().len() == 1);
    assert_ne!(
        state.member(SiteId(1)).unwrap().deposited,
        Deposited::default()
    );
}

#[test]
fn a_site_says_which_list_it_has_given_up_ahead_of_its_next_call() {
    use tamsin_site_rules::Output;

    use crate::list_receipts::{connected, submit};

    let mut script = Script::founded(2);
    let mut site = connected(&mut script, HOLDER);
    site.rules.purged(script.now, Vec::new());
    submit(&mut site, &script, &patients(0..5));
    while site.step(&mut script) {}
    let mut submit_and_hold = |script: &mut Script| {
        submit(&mut site, script, &patients(5..10));
        Vec::from_iter(
            site.rules
                .take_outputs()
                .into_iter()
                .filter_map(|it| match it {
                    Output::Send(ToHub::Call(id, Call::Erase(_))) => Some(("call", id)),
                    Output::Send(ToHub::GiveUp(id)) => Some(("give up", id)),
                    _ => None,
                }),
        )
    };
    let [("call", first)] = submit_and_hold(&mut script)[..] else {
        panic!("a call that was answered is given up");
    };
    script.now += 8_000;
    let expected = [("give up", first), ("call", first + 1)];
    assert_eq!(submit_and_hold(&mut script), expected);
}
