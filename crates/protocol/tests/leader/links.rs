//! Links between identifiers, and the erasure of a person.

use tamsin_protocol::*;

use crate::script::*;

/// The patient's number at the other hospital.
const ALIAS: Pseudonym = Pseudonym([8; 16]);
const UNHELD: Pseudonym = Pseudonym([9; 16]);

pub fn add(persons: &[&[Pseudonym]], may_erase: bool) -> Call {
    let persons = persons.iter().map(|person| person.to_vec()).collect();
    Call::Link(LinkChange::Add { persons, may_erase })
}

fn withdraw(person: &[Pseudonym]) -> Call {
    Call::Link(LinkChange::Withdraw(vec![person.to_vec()]))
}

pub fn linked(reply: Option<Reply>) -> Linked {
    let Some(Reply::Linked(linked)) = reply else {
        panic!("{reply:?}");
    };
    linked
}

/// Site 1 holds the patient, and site 2 the alias.
fn with_alias() -> Script {
    let mut script = Script::new();
    script.enrol(BYSTANDER, ALIAS);
    script
}

impl Script {
    fn status(&self, pseudonym: Pseudonym) -> Option<ErasureStatus> {
        self.hub.state().status(pseudonym)
    }

    /// The site retrains, and both leave the tainted versions.
    fn retrain(&mut self, site: u16) {
        let applied = self.hub.state().erasures().last_erasure(SiteId(site));
        self.offer(site, applied, "clean");
        self.pass(1_000, &[HOLDER, BYSTANDER]);
        self.cosign(HOLDER);
        self.cosign(BYSTANDER);
    }

    fn purge(&mut self, site: u16, pseudonym: Pseudonym) {
        let purge = Attested {
            pseudonyms: vec![pseudonym],
            work: Work::Listed(vec![]),
        };
        self.say(site, self.attestation(site, vec![purge]));
    }

    pub fn receipts(&self, site: u16) -> Vec<Receipt> {
        let receipts = self.said.iter().flat_map(|said| match said {
            (to, ToSite::Receipts(receipts)) if *to == site => &receipts[..],
            _ => &[],
        });
        receipts.copied().collect()
    }
}

#[test]
fn a_person_is_not_complete_until_every_holder_of_every_identifier_has_attested() {
    let mut script = with_alias();
    script.call(HOLDER, add(&[&[PATIENT, UNHELD], &[UNHELD, ALIAS]], false));
    script.call(HOLDER, Call::Erase(vec![UNHELD]));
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
    script.call(BYSTANDER, Call::Erase(vec![ALIAS]));
    assert_eq!(listed(&script), 2);
}

#[test]
fn an_identifier_that_nobody_holds_is_not_found() {
    let mut script = Script::new();
    script.call(HOLDER, Call::Erase(vec![UNHELD]));
    assert_eq!(
        script.status(UNHELD).unwrap().outcome,
        Some(Finding::NotFound)
    );
}

#[test]
fn a_link_and_an_erasure_in_one_entry_lose_neither_in_either_order() {
    for link_first in [true, false] {
        let mut script = with_alias();
        let mut calls = [add(&[&[PATIENT, ALIAS]], false), Call::Erase(vec![PATIENT])];
        calls.rotate_left(usize::from(!link_first));
        for call in calls {
            (script.hub).receive(script.now, HOLDER.into(), ToHub::Call(0, call));
        }
        let entries = script.entries.len();
        script.write_once();
        assert_eq!(script.entries.len(), entries + 1);
        let drafts = script.hub.state().late_links(SiteId(HOLDER));
        assert_eq!(script.status(ALIAS).is_some(), link_first);
        assert_eq!(drafts.len(), usize::from(!link_first));
    }
}

#[test]
fn a_late_link_is_a_draft_or_a_request_that_also_waits_for_the_first() {
    let mut script = Script::new();
    script.erase();
    let reply = linked(script.call(HOLDER, add(&[&[PATIENT, UNHELD]], false)));
    assert_eq!((reply.drafts, script.status(UNHELD)), (vec![UNHELD], None));
    let drafts = |script: &Script, site| script.hub.state().late_links(SiteId(site)).len();
    assert_eq!(
        [drafts(&script, HOLDER), drafts(&script, BYSTANDER)],
        [1, 1]
    );
    script.call(BYSTANDER, Call::Link(LinkChange::Dismiss(UNHELD)));
    assert_eq!(drafts(&script, HOLDER), 0);

    let reply = linked(script.call(HOLDER, add(&[&[PATIENT, UNHELD]], true)));
    assert_eq!(reply.erasures[0].waiting_for, [SiteId(HOLDER)]);
    assert_eq!(
        script.status(PATIENT).unwrap().identifiers,
        1,
        "that one is fixed"
    );
    script.retrain(HOLDER);
    script.attest(HOLDER);
    assert_eq!(script.status(UNHELD).unwrap().stage, Stage::Complete);
}

#[test]
fn approving_one_draft_leaves_the_others_to_the_same_person_waiting() {
    let mut script = with_alias();
    script.erase();
    script.call(HOLDER, add(&[&[PATIENT, UNHELD], &[PATIENT, ALIAS]], false));
    let preview = script.hub.state().previews(&[UNHELD])[0];
    script.call(HOLDER, Call::Erase(vec![UNHELD]));
    assert_eq!(script.status(ALIAS), None);
    let drafts = script.hub.state().late_links(SiteId(HOLDER));
    assert_eq!(
        Vec::from_iter(drafts.iter().map(|it| it.pseudonym)),
        [ALIAS]
    );
    assert_eq!((preview.identifiers, preview.holders), (2, 1));
}

#[test]
fn a_link_can_be_withdrawn_until_an_end_is_erased() {
    let mut script = with_alias();
    script.call(HOLDER, add(&[&[PATIENT, ALIAS, UNHELD]], false));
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
fn a_placeholder_joins_only_so_many_even_once_it_is_erased() {
    let mut script = Script::new();
    script.call(HOLDER, Call::Erase(vec![UNHELD]));
    let ward = |number: usize| Pseudonym([100 + number as u8; 16]);
    for number in 1..PERSON_IDENTIFIERS_MAX {
        linked(script.call(HOLDER, add(&[&[UNHELD, ward(number)]], true)));
    }
    assert_eq!(
        script.call(HOLDER, add(&[&[PATIENT, ALIAS], &[UNHELD, ward(0)]], true)),
        Some(Reply::LinkRefused(1, LinkRefusal::TooMany))
    );
    assert_eq!(script.hub.state().previews(&[PATIENT])[0].identifiers, 1);
}

#[test]
fn a_link_that_comes_back_after_the_erasure_was_accepted_extends_it() {
    let mut lost = with_alias();
    lost.call(HOLDER, add(&[&[PATIENT, ALIAS]], false));

    let mut script = with_alias();
    script.erase();
    script.retrain(HOLDER);
    script.attest(HOLDER);
    // The holder of the other end has a copy too.
    script.call(BYSTANDER, Call::RestoreRequests(lost.receipts(BYSTANDER)));
    assert_eq!(script.stage(), Stage::Fenced, "it is never accepted again");
    assert_eq!(
        script.status(PATIENT).unwrap().waiting_for,
        [SiteId(BYSTANDER)]
    );
    script.retrain(BYSTANDER);
    script.purge(BYSTANDER, ALIAS);
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn an_old_copy_does_not_bring_back_a_link_that_was_withdrawn() {
    let mut lost = with_alias();
    lost.call(HOLDER, add(&[&[PATIENT, ALIAS]], false));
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
fn a_site_that_enrols_a_linked_patient_later_gets_a_copy_of_the_link() {
    let mut script = Script::new();
    script.call(HOLDER, add(&[&[PATIENT, ALIAS]], false));
    assert!(
        script.receipts(BYSTANDER).is_empty(),
        "it is none of its business yet"
    );
    script.enrol(BYSTANDER, ALIAS);
    assert_eq!(script.receipts(BYSTANDER), script.receipts(HOLDER)[..1]);
}

/// A verifier takes a request that is not marked as linked for a whole person.
#[test]
fn asking_for_a_linked_identifier_by_name_does_not_record_it_as_standing_alone() {
    let mut script = Script::new();
    script.call(HOLDER, add(&[&[PATIENT, UNHELD]], false));
    script.erase();
    script.call(HOLDER, Call::Erase(vec![UNHELD]));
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
    lost.call(HOLDER, add(&[&[ALIAS, Pseudonym([10; 16])]], false));
    lost.call(HOLDER, Call::Erase(vec![UNHELD]));

    let mut script = Script::new();
    script.decide(BYSTANDER, removal(HOLDER));
    script.hello(HOLDER, 0, None);
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    let (given, kept) = (lost.receipts(HOLDER), script.receipts(BYSTANDER));
    assert!(given.iter().all(|receipt| kept.contains(receipt)));
}

#[test]
fn an_identifier_that_was_fenced_before_a_link_came_back_lends_that_to_no_other() {
    let mut lost = with_alias();
    lost.call(HOLDER, add(&[&[UNHELD, ALIAS]], false));
    let mut script = with_alias();
    script.call(HOLDER, Call::Erase(vec![UNHELD, ALIAS]));
    script.call(BYSTANDER, Call::RestoreRequests(lost.receipts(BYSTANDER)));
    let statuses = script.hub.state().statuses(&[UNHELD, ALIAS]);
    let stages = Vec::from_iter(statuses.iter().flatten().map(|status| status.stage));
    assert_eq!(stages, [Stage::Fenced, Stage::Accepted]);
}

#[test]
fn a_link_that_is_sent_again_still_names_the_request_that_it_opened() {
    let mut script = with_alias();
    script.erase();
    let mut opened = |site, person: &[Pseudonym]| {
        let reply = linked(script.call(site, add(&[person], true)));
        Vec::from_iter(reply.erasures.iter().map(|status| status.pseudonym))
    };
    let person = [PATIENT, ALIAS, UNHELD];
    assert_eq!(opened(BYSTANDER, &person), [ALIAS]);
    assert_eq!(opened(BYSTANDER, &person), [ALIAS]);
    assert_eq!(opened(HOLDER, &person), [], "it opened nothing here");
}

#[test]
fn a_link_between_two_erased_identifiers_opens_nothing_however_often_it_is_sent() {
    let mut script = with_alias();
    script.erase();
    script.call(HOLDER, Call::Erase(vec![ALIAS]));
    for _ in 0..2 {
        script.pass(100, &[]);
        let reply = linked(script.call(HOLDER, add(&[&[PATIENT, ALIAS]], true)));
        assert_eq!(reply, Linked::default());
    }
}

#[test]
fn a_late_link_is_a_draft_at_every_site_that_sends_it_until_one_decides() {
    let decisions = [
        Call::Link(LinkChange::Dismiss(UNHELD)),
        Call::Erase(vec![UNHELD]),
    ];
    for decision in decisions {
        let mut script = Script::founded(4);
        script.call(1, Call::Erase(vec![PATIENT]));
        let send = |script: &mut Script| {
            for site in [2, 3] {
                script.pass(100, &[]);
                script.call(site, add(&[&[PATIENT, UNHELD]], false));
            }
        };
        let drafts = |script: &Script| {
            [1, 2, 3, 4].map(|site| script.hub.state().late_links(SiteId(site)).len())
        };
        send(&mut script);
        assert_eq!(drafts(&script), [1, 1, 1, 0]);
        send(&mut script);
        let events = script.entries.iter().flat_map(|entry| &entry.events);
        let links = events.filter(|event| matches!(event, Event::Link(_)));
        assert_eq!(links.count(), 2, "each site's repetition writes nothing");
        script.call(2, decision);
        assert_eq!(drafts(&script), [0; 4]);
    }
}
