//! A storm is so long that the leader works on it with several threads, and orders its steps otherwise.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use tamsin_protocol::sealing::PieceSize;
use tamsin_protocol::trail::{Deposit, Deposited};
use tamsin_protocol::*;

use crate::copies::replies;
use crate::links::change;
use crate::list_receipts::patients;
use crate::script::*;

const SITES: [u16; 3] = [1, 2, 3];

fn enrol(script: &mut Script, pseudonyms: Vec<Pseudonym>) {
    let commitment = script.commitment(HOLDER, &pseudonyms);
    let enrol = Call::Enrol {
        commitment,
        pseudonyms,
    };
    assert_eq!(script.call(HOLDER, enrol), Some(Reply::Done));
    script.offer(HOLDER, 0, "with the patients");
    script.pass(1_000, &SITES);
}

/// The holder offers a clean version and attests, both before the leader's next write.
fn retrain(script: &mut Script, pseudonyms: Vec<Pseudonym>) {
    let erased_at = script.hub.state().erasures().last_erasure(SiteId(HOLDER));
    let work = Work::Listed(Vec::new());
    let attestation = script.attestation(HOLDER, vec![Attested { pseudonyms, work }]);
    let offer = offer(&SITES, erased_at, "without", 1).into_iter();
    for message in offer.chain([attestation]) {
        script.hub.receive(script.now, HOLDER.into(), message);
    }
}

/// Persons of one, two and seven identifiers, of whom the holder has every third.
fn mixed_storm() -> (Script, Vec<Vec<Pseudonym>>, Vec<Pseudonym>) {
    let (mut script, mut ids) = (Script::founded(3), patients(0..30_000).into_iter());
    let sizes = [1, 2, 1, 7].into_iter().cycle().take(10_900);
    let persons = Vec::from_iter(sizes.map(|size| Vec::from_iter(ids.by_ref().take(size))));
    let held = Vec::from_iter(persons.concat().into_iter().step_by(3));
    enrol(&mut script, held.clone());
    let linked = Vec::from_iter(persons.iter().filter(|ids| ids.len() > 1).cloned());
    for some in linked.chunks(500) {
        script.call(BYSTANDER, change(LinkAction::Add, some));
    }
    crate::budgets::erase_all(&mut script, BYSTANDER, persons.iter().map(|ids| ids[0]));
    (script, persons, held)
}

#[test]
fn each_status_of_a_long_list_is_that_of_its_erasure_alone() {
    let (mut script, persons, held) = mixed_storm();
    let named = [persons.concat(), vec![PATIENT]].concat();
    let stages = |script: &Script| {
        let state = script.hub.state();
        let alone = Vec::from_iter(named.iter().map(|&id| state.status(id)));
        assert!(state.status_list(SiteId(BYSTANDER), &named).of(&named) == Some(alone.clone()));
        BTreeSet::from_iter(alone.into_iter().flatten().map(|status| status.stage))
    };
    assert_eq!(stages(&script), [Stage::Accepted, Stage::Complete].into());
    retrain(&mut script, held.clone());
    script.pass(500, &SITES);
    SITES.iter().for_each(|&site| script.cosign(site));
    assert_eq!(stages(&script), [Stage::Complete].into());
    let held = BTreeSet::from_iter(held);
    for ids in &persons {
        let is_found = script.status(ids[0]).unwrap().outcome == Some(Finding::Erased);
        assert_eq!(is_found, ids.iter().any(|id| held.contains(id)));
    }
}

#[test]
fn stretches_that_are_sealed_side_by_side_leave_out_nothing_and_part_no_person() {
    let (mut script, persons, held) = mixed_storm();
    let opened = |script: &Script| {
        let copies = script.copies(3).into_iter();
        Vec::from_iter(copies.map(|sealed| RECEIPT_KEY.unseal(&sealed).unwrap()))
    };
    let mut first_batch = HashMap::new();
    for (number, batch) in opened(&script).into_iter().enumerate() {
        for receipt in batch {
            if let Subject::Account(Account { request, .. }) | Subject::Attributed(request, _) =
                receipt.subject
            {
                first_batch.entry(request.pseudonym).or_insert(number);
            }
        }
    }
    assert!(first_batch.values().unique().count() >= 4);
    let open = |ids: &&Vec<Pseudonym>| script.status(ids[0]).unwrap().stage < Stage::Complete;
    for ids in persons.iter().filter(open) {
        assert!(ids.iter().map(|id| first_batch[id]).all_equal());
    }

    retrain(&mut script, held);
    script.pass(500, &SITES);
    SITES.iter().for_each(|&site| script.cosign(site));
    let complete = opened(&script).concat().into_iter();
    let complete = complete.filter_map(|receipt| match receipt.subject {
        Subject::Completion(completion) => Some(completion.pseudonym),
        _ => None,
    });
    assert!(BTreeSet::from_iter(complete) == BTreeSet::from_iter(persons.concat()));
}

#[test]
fn a_storms_attestations_join_its_fence_but_do_not_wait_long_for_that() {
    for (count, signs, expected) in [
        (100, true, ["attest publish", "fence"]),
        (20_000, true, ["publish", "attest fence"]),
        (20_000, false, ["publish", "attest"]),
    ] {
        let (mut script, list) = (Script::founded(3), patients(0..count));
        enrol(&mut script, list.clone());
        script.call(BYSTANDER, Call::erase(list.clone()));
        script.pass(500, &SITES);
        script.entries.clear();
        retrain(&mut script, list);
        // The leader waits for signatures in proportion to the time that a write takes.
        let Some(tamsin_hub_rules::Write::Append(_, version)) =
            script.hub.next_write(script.now, script.now)
        else {
            panic!("no version was written");
        };
        script.entries.push(version);
        script.now += 50;
        script.hub.written(script.now);
        script.write_all();
        match signs {
            true => SITES.iter().for_each(|&site| script.cosign(site)),
            false => script.pass(150, &SITES),
        }
        let steps = script.entries.iter().map(|entry| {
            let steps = entry.events.iter().filter_map(|event| match event {
                Event::Publish(_) => Some("publish"),
                Event::Attest { .. } => Some("attest"),
                Event::Fence { .. } => Some("fence"),
                _ => None,
            });
            steps.sorted().join(" ")
        });
        assert_eq!(Vec::from_iter(steps.filter(|it| !it.is_empty())), expected);
    }
}

#[test]
fn only_a_long_piece_that_adds_no_event_is_answered_without_the_keepers() {
    let long = PieceSize::Small.content_bytes();
    for (bytes, events, is_answered) in [(long, 0, true), (long, 1, false), (1_024, 0, false)] {
        let mut script = Script::founded(3);
        script.stalled.extend(SITES);
        script.erase();
        script.said.clear();
        let after = Deposited::default();
        let mut deposit = Deposit {
            after,
            prefix: after.prefix,
            piece: vec![7; bytes].into(),
        };
        deposit.prefix.last_id += events;
        script.say(HOLDER, ToHub::Call(0, Call::Deposit(deposit)));
        let member = script.hub.state().member(SiteId(HOLDER)).unwrap();
        assert_ne!(member.deposited, after);
        assert_eq!(replies(&mut script, HOLDER).len(), usize::from(is_answered));
    }
}
