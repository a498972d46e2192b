//! No list and no holder's return makes one step of the leader long.

use std::collections::BTreeSet;

use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion};
use crate::links::{by_somebody, change, linked};
use crate::list_receipts::patients;
use crate::script::*;
use crate::turns::send;

/// Sends the rest of a list again until all is accepted, as a site does. Returns how many calls that took.
pub fn erase_all(
    script: &mut Script,
    site: u16,
    list: impl IntoIterator<Item = Pseudonym>,
) -> usize {
    let (mut rest, mut calls) = (Vec::from_iter(list.into_iter().map(Into::into)), 0);
    InList::join(&mut rest);
    while !rest.is_empty() {
        match script.call(site, Call::Erase(rest.clone())) {
            Some(Reply::Accepted(first)) => {
                let ordered = Vec::from_iter(rest.iter().map(|order| order.pseudonym));
                rest.drain(..first.of_accepted(&ordered).unwrap().len());
            }
            other => panic!("{other:?}"),
        }
        calls += 1;
    }
    calls
}

/// Links so many persons who have the most identifiers that one may, and returns the first of each.
pub fn link_widely(script: &mut Script, count: usize) -> Vec<Pseudonym> {
    let ids = patients(0..count * PERSON_IDENTIFIERS_MAX);
    let persons = Vec::from_iter(ids.chunks(PERSON_IDENTIFIERS_MAX).map(<[_]>::to_vec));
    for some in persons.chunks(10) {
        linked(script.call(HOLDER, change(LinkAction::Add, some)));
    }
    Vec::from_iter(persons.iter().map(|ids| ids[0]))
}

#[test]
fn no_step_makes_many_receipts_for_widely_linked_patients_nor_does_a_repeat() {
    let mut script = Script::founded(2);
    let list = link_widely(&mut script, 40);
    for _ in 0..2 {
        script.said.clear();
        erase_all(&mut script, BYSTANDER, list.clone());
        let is_reply = |said: &(u16, ToSite)| matches!(said.1, ToSite::Reply(..));
        let count = |said: &(u16, ToSite)| match &said.1 {
            ToSite::Receipts(receipts) => receipts.len(),
            _ => 0,
        };
        let steps = script.said.split(is_reply);
        let receipts = Vec::from_iter(steps.map(|said| said.iter().map(count).sum::<usize>()));
        assert!(receipts.iter().sum::<usize>() >= 40 * 2_016);
        assert!(
            receipts.iter().all(|&count| count <= 25_000),
            "{receipts:?}"
        );
    }
    let erased = script.hub.state().erasures().all().len();
    assert_eq!(erased, 40 * PERSON_IDENTIFIERS_MAX);
}

#[test]
fn a_holder_that_returns_gets_receipts_in_short_steps_and_only_for_what_the_keepers_lack() {
    let mut script = Script::founded(2);
    let list = link_widely(&mut script, 60);
    let enrol = Call::Enrol {
        commitment: script.commitment(HOLDER, &list),
        pseudonyms: list.clone(),
    };
    script.call(HOLDER, enrol);
    let (saved, unsaved) = list.split_at(45);
    erase_all(&mut script, BYSTANDER, saved.to_vec());
    script.stalled.extend([HOLDER, BYSTANDER]);
    for (number, &id) in (1_000..).zip(unsaved) {
        send(&mut script, BYSTANDER, number, Call::erase([id]));
        script.write_all();
    }

    script.said.clear();
    script.hello(HOLDER, 2, None);
    let mut given = BTreeSet::new();
    loop {
        let said = std::mem::take(&mut script.said);
        let receipts = said.iter().flat_map(|said| match said {
            (HOLDER, ToSite::Receipts(receipts)) => &receipts[..],
            _ => &[],
        });
        assert!(receipts.clone().count() <= 25_000);
        given.extend(receipts.filter_map(|it| Some(it.request()?.pseudonym)));
        if said.iter().any(|said| matches!(said.1, ToSite::Welcome(_))) {
            break;
        } else if said
            .iter()
            .any(|said| matches!(said.1, ToSite::RosterPart(_)))
        {
            script.say(HOLDER, ToHub::RosterPartReceived);
        }
        script.pass(50, &[BYSTANDER]);
    }
    assert!(unsaved.iter().all(|id| given.contains(id)));
    // A linked request counts twice among the unsaved, so as many of the newest saved ones come too.
    assert!(!saved[..30].iter().any(|id| given.contains(id)));
}

#[test]
fn late_links_bring_no_receipts_for_the_persons_whom_the_keepers_have() {
    const IDENTIFIERS: usize = PERSON_IDENTIFIERS_MAX - 1;
    let (mut script, ids) = (Script::founded(2), patients(0..20 * PERSON_IDENTIFIERS_MAX));
    let (mut list, mut late) = (Vec::new(), Vec::new());
    for person in ids.chunks(PERSON_IDENTIFIERS_MAX) {
        linked(script.call(
            HOLDER,
            change(LinkAction::Add, &[person[..IDENTIFIERS].to_vec()]),
        ));
        list.push(person[0]);
        late.push(vec![person[0], person[IDENTIFIERS]]);
    }
    erase_all(&mut script, BYSTANDER, list);
    script.said.clear();
    let reply = linked(script.call(HOLDER, change(LinkAction::Add, &late)));
    assert_eq!(reply.waiting.len(), late.len());
    let counts = script.said.iter().map(|said| match &said.1 {
        ToSite::Receipts(receipts) => receipts.len(),
        _ => 0,
    });
    assert!((late.len()..10 * late.len()).contains(&counts.sum()));
}

/// Each chart at the first hospital has a placeholder, and a link to a number that a chart at the second carries.
#[test]
fn a_placeholder_on_many_charts_does_not_part_the_orders_of_a_list() {
    // They are too much work for one step.
    const CHARTS: usize = 160;
    let all = patients(0..3 * CHARTS + 1);
    let (placeholder, [own, numbers, others]) = (
        all[0],
        [0, 1, 2].map(|it| &all[1 + it * CHARTS..][..CHARTS]),
    );
    for list in [[own, numbers].concat(), [numbers, own].concat()] {
        let mut script = Script::founded(3);
        for place in 0..CHARTS {
            for (tens, chart, number) in [
                (10, own[place], placeholder),
                (20, others[place], numbers[place]),
            ] {
                let mut said = assertion(
                    tens,
                    if tens == 10 { UNSTATED } else { 50 },
                    &[1],
                    Relation::Number,
                );
                said.chart.identifier.pseudonym = chart;
                said.others[0].identifier.pseudonym = number;
                let change = LinkChange::new(Tag::default(), LinkAction::Assert(vec![said]));
                linked(script.call(u16::from(tens / 10), Call::Link(change)));
            }
            let ends = [(own[place], Tag([1; 6])), (numbers[place], Tag::default())];
            let ends = ends.map(|(pseudonym, system)| Identifier { pseudonym, system });
            linked(script.call(1, by_somebody(LinkAction::Add(vec![ends.to_vec()]))));
        }
        let previews = script.hub.state().previews(numbers);
        let shown = previews.iter().flat_map(|preview| &preview.linked);
        let shown = Vec::from_iter(shown.map(|(each, _)| each.pseudonym));
        assert!(others.iter().all(|id| shown.contains(id)));
        assert!((2..20).contains(&erase_all(&mut script, 1, list)));
        assert!(others.iter().all(|&id| script.status(id).is_some()));
    }
}

#[test]
fn a_holder_that_returns_attests_in_short_steps_and_a_list_gets_its_turn_between_them() {
    const HELD: usize = 50_000;
    let (mut script, held) = (Script::founded(2), patients(0..HELD));
    let enrol = Call::Enrol {
        commitment: script.commitment(HOLDER, &held),
        pseudonyms: held.clone(),
    };
    script.call(HOLDER, enrol);
    // Its erasures are old by the time that it is back.
    for first in (0..4).map(|number| number * HELD) {
        let calls = erase_all(&mut script, BYSTANDER, patients(first..first + HELD));
        assert_eq!(calls, 1);
    }
    let purge = Purge {
        pseudonyms: held,
        retirements: Vec::new(),
    };
    for purges in Attestation::batches(vec![purge]) {
        let mut message = script.attestation(HOLDER, purges);
        if let ToHub::Attest(attestation) = &mut message {
            attestation.claim = Claim::Purged;
        }
        script.hub.receive(script.now, HOLDER.into(), message);
    }
    let list = Call::erase(patients(4 * HELD..5 * HELD));
    send(&mut script, BYSTANDER, 0, list);
    script.entries.clear();
    script.write_all();
    let attested = Vec::from_iter(script.entries.iter().map(|entry| {
        let counts = entry.events.iter().map(|event| match event {
            Event::Attest { attestation, .. } => attestation.pseudonyms().count(),
            _ => 0,
        });
        counts.sum::<usize>()
    }));
    assert_eq!(attested.iter().sum::<usize>(), HELD);
    assert!(
        attested.iter().all(|&count| count <= 20_000),
        "{attested:?}"
    );
    let erases = |event: &Event| matches!(event, Event::Erase { .. });
    assert!(script.entries[1].events.iter().any(erases) && attested[2] > 0);
}
