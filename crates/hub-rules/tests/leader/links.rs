//! Links between identifiers, and the erasure of a person.

use tamsin_protocol::*;

use crate::script::*;

/// The patient's number at the other hospital.
pub const ALIAS: Pseudonym = Pseudonym([8; 16]);
pub const UNHELD: Pseudonym = Pseudonym([9; 16]);

pub fn change<List: AsRef<[Pseudonym]>>(
    action: fn(Vec<Vec<Identifier>>) -> LinkAction,
    persons: &[List],
) -> Call {
    let system = Tag::default();
    let identifier = |&pseudonym| Identifier { pseudonym, system };
    let lists = persons
        .iter()
        .map(|list| list.as_ref().iter().map(identifier).collect());
    by_somebody(action(lists.collect()))
}

pub fn by_somebody(action: LinkAction) -> Call {
    let author = Tag::default();
    Call::Link(LinkChange::new(author, action))
}

pub fn add(persons: &[&[Pseudonym]]) -> Call {
    change(LinkAction::Add, persons)
}

pub fn withdraw(person: &[Pseudonym]) -> Call {
    change(LinkAction::Withdraw, &[person])
}

pub fn linked(reply: Option<Reply>) -> Linked {
    let Some(Reply::Linked(linked)) = reply else {
        panic!("{reply:?}");
    };
    *linked
}

/// Site 1 holds the patient, and site 2 the alias.
pub fn with_alias() -> Script {
    let mut script = Script::new();
    script.enrol(BYSTANDER, ALIAS);
    script
}

impl Script {
    pub fn status(&self, pseudonym: Pseudonym) -> Option<ErasureStatus> {
        self.hub.state().status(pseudonym)
    }

    /// The site retrains, and both leave the tainted versions.
    pub fn retrain(&mut self, site: u16) {
        let applied = self.hub.state().erasures().last_erasure(SiteId(site));
        self.offer(site, applied, "clean");
        self.pass(1_000, &[HOLDER, BYSTANDER]);
        self.cosign(HOLDER);
        self.cosign(BYSTANDER);
    }

    pub fn purge(&mut self, site: u16, pseudonym: Pseudonym) {
        let purge = Attested {
            pseudonyms: vec![pseudonym],
            work: Work::Listed(vec![]),
        };
        self.say(site, self.attestation(site, vec![purge]));
    }
}

#[test]
fn a_person_is_not_complete_until_every_holder_of_every_identifier_has_attested() {
    let mut script = with_alias();
    script.call(HOLDER, add(&[&[PATIENT, UNHELD], &[UNHELD, ALIAS]]));
    script.call(HOLDER, Call::erase([UNHELD]));
    let status = script.status(UNHELD).unwrap();
    assert_eq!((status.stage, status.identifiers), (Stage::Accepted, 3));
    assert_eq!(status.waiting_for, [SiteId(HOLDER), SiteId(BYSTANDER)]);
    assert_eq!(
        script.enrol(HOLDER, ALIAS),
        Some(Reply::Erased(vec![ALIAS]))
    );

    script.retrain(HOLDER);
    script.retrain(BYSTANDER);
    script.purge(HOLDER, PATIENT);
    let status = script.status(PATIENT).unwrap();
    assert_eq!((status.stage, status.purged_ms), (Stage::Fenced, None));
    script.purge(BYSTANDER, ALIAS);
    for pseudonym in [PATIENT, ALIAS, UNHELD] {
        assert_eq!(
            script.status(pseudonym).unwrap().outcome,
            Some(Finding::Erased)
        );
    }

    let listed = |script: &Script| script.hub.overview(0, 0).page(0, 10).1;
    assert_eq!(listed(&script), 1, "only one of them was asked for");
    script.call(BYSTANDER, Call::erase([ALIAS]));
    assert_eq!(listed(&script), 2);
}

#[test]
fn an_identifier_that_nobody_holds_is_not_found() {
    let mut script = Script::new();
    script.call(HOLDER, Call::erase([UNHELD]));
    assert_eq!(
        script.status(UNHELD).unwrap().outcome,
        Some(Finding::NotFound)
    );
}

#[test]
fn a_link_and_an_erasure_in_one_entry_lose_neither_in_either_order() {
    for link_first in [true, false] {
        let mut script = with_alias();
        let mut calls = [add(&[&[PATIENT, ALIAS]]), Call::erase([PATIENT])];
        calls.rotate_left(usize::from(!link_first));
        for call in calls {
            (script.hub).receive(script.now, HOLDER.into(), ToHub::Call(0, call));
        }
        let entries = script.entries.len();
        script.write_once();
        assert_eq!(script.entries.len(), entries + 1);
        let drafts = script.hub.state().waiting_links(SiteId(HOLDER));
        assert_eq!(script.status(ALIAS).is_some(), link_first);
        assert_eq!(drafts.len(), usize::from(!link_first));
    }
}

#[test]
fn a_link_can_be_withdrawn_until_an_end_is_erased() {
    let mut script = with_alias();
    script.call(HOLDER, add(&[&[PATIENT, ALIAS, UNHELD]]));
    let reply = linked(script.call(BYSTANDER, withdraw(&[PATIENT, ALIAS])));
    assert_eq!(reply.still_linked, [0], "through the third");
    let reply = linked(script.call(BYSTANDER, withdraw(&[UNHELD, ALIAS])));
    assert!(reply.still_linked.is_empty());
    script.erase();
    assert_eq!(script.status(ALIAS), None);
    assert_eq!(
        script.call(HOLDER, withdraw(&[PATIENT, UNHELD])),
        Some(Reply::LinkRefused(0, LinkRefusal::Erased))
    );
}

#[test]
fn a_withdrawal_that_took_effect_is_not_refused_when_the_site_repeats_it_after_an_erasure() {
    for took_effect in [true, false] {
        let mut script = with_alias();
        script.call(HOLDER, add(&[&[PATIENT, ALIAS]]));
        let Call::Link(mut withdrawal) = withdraw(&[PATIENT, ALIAS]) else {
            unreachable!();
        };
        let first_sent_at = script.hub.state().last_index();
        if took_effect {
            script.call(HOLDER, Call::Link(withdrawal.clone()));
        }
        script.erase();
        withdrawal.first_sent_at = Some(script.hub.state().last_index());
        let too_late = script.call(HOLDER, Call::Link(withdrawal.clone()));
        assert_eq!(too_late, Some(Reply::LinkRefused(0, LinkRefusal::Erased)));
        withdrawal.first_sent_at = Some(first_sent_at);
        let reply = script.call(HOLDER, Call::Link(withdrawal));
        assert_eq!(matches!(reply, Some(Reply::Linked(_))), took_effect);
        assert_eq!(script.status(ALIAS).is_none(), took_effect);
    }
}

#[test]
fn a_placeholder_joins_only_so_many_even_once_it_is_erased() {
    let mut script = Script::new();
    script.call(HOLDER, Call::erase([UNHELD]));
    let ward = |number: usize| Pseudonym([100 + number as u8; 16]);
    for number in 1..PERSON_IDENTIFIERS_MAX {
        linked(script.call(HOLDER, add(&[&[UNHELD, ward(number)]])));
        script.call(HOLDER, Call::erase([ward(number)]));
    }
    assert_eq!(
        script.call(HOLDER, add(&[&[PATIENT, ALIAS], &[UNHELD, ward(0)]])),
        Some(Reply::LinkRefused(1, LinkRefusal::TooMany))
    );
    assert_eq!(script.hub.state().previews(&[PATIENT])[0].identifiers, 1);
}

#[test]
fn a_link_that_comes_back_after_the_erasure_was_accepted_extends_it() {
    let mut lost = with_alias();
    lost.call(HOLDER, add(&[&[PATIENT, ALIAS]]));

    let mut script = with_alias();
    script.erase();
    script.retrain(HOLDER);
    script.attest(HOLDER);
    script.call(BYSTANDER, Call::RestoreRequests(lost.receipts(BYSTANDER)));
    assert_eq!(
        addenda(&script, PATIENT),
        [(BYSTANDER, Stage::Accepted)],
        "the alias still serves"
    );
    assert_eq!(script.status(PATIENT).unwrap().unfinished, [ALIAS]);
    script.retrain(BYSTANDER);
    script.purge(BYSTANDER, ALIAS);
    assert_eq!(addenda(&script, PATIENT), [(BYSTANDER, Stage::Complete)]);
}

/// The hospital and the stage of each addendum to an erasure, which must be complete.
fn addenda(script: &Script, erasure: Pseudonym) -> Vec<(u16, Stage)> {
    let status = script.status(erasure).unwrap();
    assert_eq!(status.stage, Stage::Complete);
    status
        .addenda
        .iter()
        .map(|addendum| (addendum.site.0, addendum.stage()))
        .collect()
}

#[test]
fn an_old_copy_does_not_bring_back_a_link_that_was_withdrawn() {
    let mut lost = with_alias();
    lost.call(HOLDER, add(&[&[PATIENT, ALIAS]]));
    let old = lost.receipts(HOLDER);
    lost.said.clear();
    lost.call(HOLDER, withdraw(&[PATIENT, ALIAS]));
    for copies in [
        [old.clone(), lost.receipts(BYSTANDER)],
        [lost.receipts(BYSTANDER), old],
    ] {
        let mut script = with_alias();
        for receipts in copies {
            script.call(HOLDER, Call::RestoreRequests(receipts));
        }
        script.erase();
        assert_eq!(script.status(ALIAS), None);
    }
}

#[test]
fn the_trail_names_the_first_request_although_another_identifier_is_asked_for_later() {
    let mut script = Script::new();
    script.call(HOLDER, add(&[&[PATIENT, ALIAS, UNHELD]]));
    script.call(HOLDER, Call::erase([UNHELD]));
    script.call(HOLDER, Call::erase([PATIENT]));
    let page = script.hub.state().trail_page(SiteId(HOLDER), None).unwrap();
    let causes = Vec::from_iter(page.items.iter().map(|item| item.erased_with));
    assert_eq!(causes, [None, Some(UNHELD), Some(UNHELD)]);
}

/// A verifier takes a request that is not marked as linked for a whole person.
#[test]
fn asking_for_a_linked_identifier_by_name_does_not_record_it_as_standing_alone() {
    let mut script = Script::new();
    script.call(HOLDER, add(&[&[PATIENT, UNHELD]]));
    script.erase();
    script.call(HOLDER, Call::erase([UNHELD]));
    let events = script.entries.iter().flat_map(|entry| &entry.events);
    let requests = events.flat_map(|event| match event {
        Event::Erase { requests, .. } => &requests[..],
        _ => &[],
    });
    assert_eq!(Vec::from_iter(requests.map(|it| it.linked)), [true; 3]);
}

#[test]
fn every_member_keeps_what_a_removed_hospital_gives_back() {
    let mut lost = Script::new();
    lost.call(HOLDER, add(&[&[ALIAS, Pseudonym([10; 16])]]));
    lost.call(HOLDER, Call::erase([UNHELD]));

    let mut script = Script::new();
    script.decide(BYSTANDER, removal(HOLDER));
    script.hello(HOLDER, 0, None);
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    let (given, kept) = (lost.receipts(HOLDER), script.receipts(BYSTANDER));
    // An account includes its request, and one with an ending includes one without.
    let includes = |kept: Subject, given: Subject| match (kept, given) {
        (Subject::Account(kept), Subject::Attributed(request, origin)) => {
            (kept.request, kept.origin) == (request, Some(origin))
        }
        (Subject::Account(kept), Subject::Account(given)) if given.ending.is_none() => {
            given
                == Account {
                    ending: None,
                    ..kept
                }
        }
        _ => kept == given,
    };
    for receipt in given {
        assert!(
            kept.iter()
                .any(|kept| includes(kept.subject, receipt.subject))
        );
    }
}

#[test]
fn an_addendum_is_not_fenced_while_an_identifier_whose_link_came_back_still_serves() {
    let mut lost = with_alias();
    lost.call(HOLDER, add(&[&[UNHELD, ALIAS]]));
    let mut script = with_alias();
    script.call(HOLDER, Call::erase([UNHELD, ALIAS]));
    script.call(BYSTANDER, Call::RestoreRequests(lost.receipts(BYSTANDER)));
    assert_eq!(script.status(ALIAS).unwrap().stage, Stage::Accepted);
    assert_eq!(addenda(&script, UNHELD), [(BYSTANDER, Stage::Accepted)]);
}

#[test]
fn a_person_is_unfinished_from_the_very_entry_that_brings_a_link_back() {
    let mut lost = with_alias();
    lost.call(HOLDER, add(&[&[UNHELD, ALIAS]]));
    let mut script = with_alias();
    script.pass(1_000, &[HOLDER, BYSTANDER]);
    script.call(HOLDER, Call::erase([UNHELD]));
    let link = ToHub::Call(0, Call::RestoreRequests(lost.receipts(HOLDER)));
    script.hub.receive(script.now, HOLDER.into(), link);
    script.write_once();
    assert_eq!(script.status(UNHELD).unwrap().unfinished, [ALIAS]);
}

#[test]
fn an_erasure_does_not_complete_in_the_entry_that_brings_its_link_back() {
    let mut lost = with_alias();
    lost.call(HOLDER, add(&[&[UNHELD, ALIAS]]));
    let mut script = with_alias();
    script.pass(1_000, &[HOLDER, BYSTANDER]);
    let link = Call::RestoreRequests(lost.receipts(HOLDER));
    for call in [Call::erase([UNHELD]), link] {
        let message = ToHub::Call(0, call);
        script.hub.receive(script.now, HOLDER.into(), message);
    }
    script.write_once();
    assert_eq!(script.status(UNHELD).unwrap().stage, Stage::Accepted);
}

#[test]
fn a_link_between_two_erased_identifiers_opens_nothing_however_often_it_is_sent() {
    let mut script = with_alias();
    script.erase();
    script.call(HOLDER, Call::erase([ALIAS]));
    for _ in 0..2 {
        script.pass(100, &[]);
        let reply = linked(script.call(HOLDER, add(&[&[PATIENT, ALIAS]])));
        assert_eq!(reply, Linked::default());
    }
}
