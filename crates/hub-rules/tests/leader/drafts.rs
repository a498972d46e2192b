//! Links that no erasure has followed, and how they are decided.

use tamsin_protocol::*;

use crate::links::*;
use crate::lost_links::give_back_link;
use crate::script::*;

pub const STRANGER: Pseudonym = Pseudonym([10; 16]);

fn approve(waiting: WaitingLink, reviewed: &[Pseudonym]) -> Call {
    Call::Erase(vec![ErasureOrder {
        occasion: Occasion::default(),
        pseudonym: waiting.waiting().pseudonym,
        reviewed: Some(reviewed.to_vec()),
        approves: Some(Box::new(waiting.link)),
        requester: Tag::default(),
    }])
}

fn cancel(waiting: WaitingLink) -> Call {
    by_somebody(LinkAction::Cancel(vec![waiting.link]))
}

pub fn erase_reviewed(pseudonym: Pseudonym, reviewed: &[Pseudonym]) -> Call {
    Call::Erase(vec![ErasureOrder {
        reviewed: Some(reviewed.to_vec()),
        ..pseudonym.into()
    }])
}

impl Script {
    /// Sends a link that has to wait.
    pub fn link_late(&mut self, site: u16, person: &[Pseudonym]) -> WaitingLink {
        linked(self.call(site, add(&[person]))).waiting[0]
    }

    /// Cancels the draft that `waiting` belongs to, as a privacy office does.
    pub fn cancel_whole(&mut self, waiting: WaitingLink) {
        let links = self.hub.state().links_of_draft(waiting.link.position);
        linked(self.call(HOLDER, by_somebody(LinkAction::Cancel(links))));
    }

    /// The identifiers that wait in the drafts of `site`.
    fn waiting(&self, site: u16) -> Vec<Pseudonym> {
        let links = self.hub.state().waiting_links(SiteId(site));
        links.iter().map(|link| link.waiting().pseudonym).collect()
    }
}

#[test]
fn an_approved_late_link_is_a_request_that_also_waits_for_the_first() {
    let mut script = Script::new();
    script.erase();
    let draft = script.link_late(HOLDER, &[PATIENT, UNHELD]);
    assert_eq!(script.status(UNHELD), None);
    assert_eq!(
        [HOLDER, BYSTANDER].map(|site| script.waiting(site)),
        [[UNHELD]; 2]
    );
    script.call(BYSTANDER, cancel(draft));
    assert_eq!(script.waiting(HOLDER), []);

    let restore = change(LinkAction::Restore, &[[PATIENT, UNHELD]]);
    let draft = linked(script.call(HOLDER, restore)).waiting[0];
    script.call(HOLDER, approve(draft, &[]));
    assert_eq!(script.status(UNHELD).unwrap().waiting_for, [SiteId(HOLDER)]);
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
    script.call(HOLDER, add(&[&[PATIENT, UNHELD], &[PATIENT, ALIAS]]));
    let preview = script.hub.state().previews(&[UNHELD]).remove(0);
    script.call(HOLDER, Call::erase([UNHELD]));
    assert_eq!(script.status(ALIAS), None);
    assert_eq!(script.waiting(HOLDER), [ALIAS]);
    assert_eq!((preview.identifiers, preview.holders), (2, 1));
    assert_eq!((preview.linked.len(), preview.drafts.len()), (0, 2));
}

#[test]
fn a_reviewed_request_erases_only_what_was_shown_and_leaves_the_rest_in_a_draft() {
    let mut script = with_alias();
    script.call(HOLDER, add(&[&[PATIENT, UNHELD], &[UNHELD, ALIAS]]));
    script.call(HOLDER, erase_reviewed(PATIENT, &[UNHELD, STRANGER]));
    let is_erased = [UNHELD, ALIAS, STRANGER].map(|id| script.status(id).is_some());
    assert_eq!(
        is_erased,
        [true, false, false],
        "shown and linked, linked, shown"
    );
    assert_eq!(script.waiting(HOLDER), [ALIAS]);
    assert_eq!(script.status(PATIENT).unwrap().drafts.len(), 1);
}

#[test]
fn of_an_approval_and_a_cancellation_in_one_entry_only_the_first_takes_effect() {
    for approves_first in [true, false] {
        let mut script = with_alias();
        script.erase();
        let draft = script.link_late(HOLDER, &[PATIENT, ALIAS]);
        let mut calls = [approve(draft, &[]), cancel(draft)];
        calls.rotate_left(usize::from(!approves_first));
        script.said.clear();
        for (id, call) in (0..).zip(calls.clone()) {
            script
                .hub
                .receive(script.now, HOLDER.into(), ToHub::Call(id, call));
        }
        script.write_all();
        let refusal = Reply::LinkRefused(0, LinkRefusal::Decided);
        let replies = script.said.iter().filter_map(|said| match said {
            (_, ToSite::Reply(id, reply)) => Some((*id, *reply == refusal)),
            _ => None,
        });
        let mut replies = Vec::from_iter(replies);
        replies.sort();
        assert_eq!(replies, [(0, false), (1, true)]);
        assert_eq!(script.status(ALIAS).is_some(), approves_first);

        let repeats = calls.map(|call| script.call(HOLDER, call) == Some(refusal.clone()));
        assert_eq!(repeats, [false, true], "a new leader is sent both again");
    }
}

#[test]
fn cancelling_one_late_link_leaves_another_to_the_same_identifier() {
    let mut script = with_alias();
    script.call(HOLDER, Call::erase([STRANGER]));
    script.call(BYSTANDER, Call::erase([UNHELD]));
    script.link_late(BYSTANDER, &[UNHELD, ALIAS]);
    let wrong = script.link_late(HOLDER, &[STRANGER, ALIAS]);
    script.call(HOLDER, cancel(wrong));
    assert_eq!(
        (script.waiting(HOLDER), script.waiting(BYSTANDER)),
        (vec![], vec![ALIAS])
    );
}

#[test]
fn cancelling_a_draft_withdraws_its_whole_list() {
    let mut script = with_alias();
    script.erase();
    script.call(HOLDER, add(&[&[ALIAS, UNHELD]]));
    let draft = script.link_late(HOLDER, &[PATIENT, ALIAS, STRANGER]);
    let links = script.hub.state().links_of_draft(draft.link.position);
    script.call(HOLDER, by_somebody(LinkAction::Cancel(links)));
    script.call(HOLDER, Call::erase([ALIAS]));
    assert_eq!(
        [UNHELD, STRANGER].map(|id| script.status(id).is_some()),
        [true, false]
    );
}

#[test]
fn cancelling_a_draft_leaves_a_pair_that_another_list_has_named_too() {
    let wrong = [PATIENT, ALIAS, UNHELD];
    for (second, stays_linked) in [(&wrong[1..], true), (&wrong[..], false)] {
        let mut script = with_alias();
        script.erase();
        let draft = script.link_late(HOLDER, &wrong);
        script.call(BYSTANDER, add(&[second]));
        script.cancel_whole(draft);
        script.call(HOLDER, Call::erase([ALIAS]));
        assert_eq!(script.status(UNHELD).is_some(), stays_linked);
    }
}

#[test]
fn cancelling_a_restored_list_leaves_a_pair_that_another_list_had_made() {
    let wrong = [PATIENT, ALIAS, UNHELD];
    for (first, stays_linked) in [(&wrong[1..], true), (&wrong[..], false)] {
        let mut script = with_alias();
        script.call(HOLDER, withdraw(&wrong[..2]));
        script.erase();
        linked(script.call(HOLDER, change(LinkAction::Restore, &[first])));
        let restored = linked(script.call(HOLDER, change(LinkAction::Restore, &[wrong])));
        script.cancel_whole(restored.waiting[0]);
        script.call(HOLDER, Call::erase([ALIAS]));
        assert_eq!(script.status(UNHELD).is_some(), stays_linked);
    }
}

#[test]
fn a_list_that_a_recovery_brings_back_is_seconded_only_by_a_different_one() {
    let wrong = [PATIENT, UNHELD, STRANGER];
    for (sent_since, stays_linked) in [(&wrong[1..], true), (&wrong[..], false)] {
        let mut lost = with_alias();
        lost.erase();
        let draft = lost.link_late(HOLDER, &wrong);

        let mut script = with_alias();
        script.pass(1_000, &[HOLDER, BYSTANDER]);
        script.call(BYSTANDER, add(&[sent_since]));
        for link in lost.hub.state().links_of_draft(draft.link.position) {
            script.call(HOLDER, give_back_link(link));
        }
        script.call(HOLDER, erase_reviewed(PATIENT, &[ALIAS]));
        script.cancel_whole(draft);
        script.call(HOLDER, Call::erase([UNHELD]));
        assert_eq!(script.status(STRANGER).is_some(), stays_linked);
    }
}

#[test]
fn an_open_request_names_a_later_one_for_the_same_person() {
    let mut script = with_alias();
    script.erase();
    let draft = script.link_late(HOLDER, &[PATIENT, ALIAS]);
    script.call(HOLDER, approve(draft, &[]));
    let unfinished = [PATIENT, ALIAS].map(|id| script.status(id).unwrap().unfinished);
    assert_eq!(
        unfinished,
        [vec![ALIAS], vec![]],
        "the later one waits for the first"
    );
}

#[test]
fn a_request_that_its_holder_gives_back_does_not_cross_an_earlier_one_into_a_draft() {
    let mut lost = Script::founded(3);
    lost.enrol(BYSTANDER, ALIAS);
    lost.call(BYSTANDER, add(&[&[UNHELD, ALIAS], &[UNHELD, STRANGER]]));
    lost.call(3, erase_reviewed(UNHELD, &[]));
    lost.call(3, Call::erase([ALIAS]));
    let mut kept = lost.receipts(BYSTANDER);
    for said in &lost.said {
        if let (BYSTANDER, ToSite::Erase { requests, .. }) = said {
            kept.extend(requests);
        }
    }

    let mut script = Script::founded(3);
    script.call(BYSTANDER, Call::RestoreRequests(kept));
    assert!(script.status(ALIAS).is_some());
    assert_eq!(
        (script.status(STRANGER), script.waiting(BYSTANDER)),
        (None, vec![STRANGER])
    );
}

#[test]
fn a_withdrawn_link_stays_withdrawn_until_it_is_restored() {
    let mut script = with_alias();
    script.call(BYSTANDER, withdraw(&[PATIENT, ALIAS]));
    let again = add(&[&[STRANGER, UNHELD], &[PATIENT, ALIAS, UNHELD]]);
    assert_eq!(linked(script.call(HOLDER, again)).withdrawn, [1]);
    let identifiers = |script: &Script| script.hub.state().previews(&[PATIENT])[0].identifiers;
    assert_eq!(identifiers(&script), 1, "not through the third either");
    linked(script.call(HOLDER, change(LinkAction::Restore, &[[PATIENT, ALIAS]])));
    assert_eq!(identifiers(&script), 2);
}

#[test]
fn the_outcome_is_the_whole_persons() {
    let mut script = Script::new();
    script.call(HOLDER, Call::erase([UNHELD]));
    let draft = script.link_late(HOLDER, &[UNHELD, PATIENT]);
    let said = |script: &Script, pseudonym| {
        let status = script.status(pseudonym).unwrap();
        (status.outcome.unwrap(), status.drafts, status.unfinished)
    };
    let position = draft.link.position;
    assert_eq!(
        said(&script, UNHELD),
        (Finding::NotFound, vec![position], vec![])
    );
    script.call(HOLDER, approve(draft, &[]));
    assert_eq!(
        said(&script, UNHELD),
        (Finding::NotFound, vec![], vec![PATIENT])
    );
    script.retrain(HOLDER);
    script.attest(HOLDER);
    assert_eq!(said(&script, UNHELD), (Finding::NotFound, vec![], vec![]));
    let addenda = script.status(UNHELD).unwrap().addenda;
    let shown = addenda
        .iter()
        .map(|addendum| (addendum.site.0, addendum.stage()));
    assert!(shown.eq([(HOLDER, Stage::Complete)]));

    let draft = script.link_late(HOLDER, &[PATIENT, STRANGER]);
    script.call(HOLDER, approve(draft, &[]));
    assert_eq!(said(&script, STRANGER), (Finding::Erased, vec![], vec![]));
}

#[test]
fn a_link_between_two_erased_identifiers_amends_the_one_that_was_not_found() {
    let mut script = Script::new();
    script.call(HOLDER, Call::erase([UNHELD, PATIENT]));
    script.call(HOLDER, add(&[&[UNHELD, PATIENT]]));
    let said = |script: &Script| {
        let addenda = script.status(UNHELD).unwrap().addenda.into_iter();
        Vec::from_iter(addenda.map(|addendum| (addendum.site.0, addendum.completed_ms.is_some())))
    };
    assert_eq!(said(&script), [(HOLDER, false)]);
    script.retrain(HOLDER);
    script.attest(HOLDER);
    assert_eq!(said(&script), [(HOLDER, true)]);
}

#[test]
fn a_link_that_is_sent_again_still_names_the_request_that_it_opened() {
    for action in [LinkAction::Add, LinkAction::Restore] {
        let mut script = with_alias();
        script.erase();
        let send = change(action, &[[PATIENT, ALIAS, UNHELD]]);
        let draft = linked(script.call(BYSTANDER, send.clone())).waiting[0];
        script.call(BYSTANDER, approve(draft, &[UNHELD]));
        assert!(script.status(UNHELD).is_some());
        let mut opened = |site| {
            let reply = linked(script.call(site, send.clone()));
            Vec::from_iter(reply.erasures.iter().map(|status| status.pseudonym))
        };
        assert_eq!(opened(BYSTANDER), [ALIAS]);
        assert_eq!(opened(BYSTANDER), [ALIAS]);
        assert_eq!(opened(HOLDER), [], "it opened nothing here");
    }
}

#[test]
fn a_late_link_is_a_draft_at_every_site_that_sends_it_until_one_decides() {
    for decide in [cancel, |draft| approve(draft, &[])] {
        let mut script = Script::founded(4);
        script.call(1, Call::erase([PATIENT]));
        let send =
            |script: &mut Script| [2, 3].map(|site| script.link_late(site, &[PATIENT, UNHELD]));
        let drafts = |script: &Script| [1, 2, 3, 4].map(|site| script.waiting(site).len());
        let [draft, _] = send(&mut script);
        assert_eq!(drafts(&script), [1, 1, 1, 0]);
        assert_eq!(send(&mut script), [draft; 2]);
        let events = script.entries.iter().flat_map(|entry| &entry.events);
        let links = events.filter(|event| matches!(event, Event::Link(_) | Event::Remarks(_)));
        assert_eq!(links.count(), 2, "each site's repetition writes nothing");
        script.call(2, decide(draft));
        assert_eq!(drafts(&script), [0; 4]);
    }
}

#[test]
fn a_link_that_becomes_a_draft_later_is_one_at_every_site_that_had_sent_it() {
    let mut script = Script::founded(4);
    for site in [2, 3] {
        script.call(site, add(&[&[PATIENT, UNHELD]]));
    }
    script.call(1, erase_reviewed(PATIENT, &[]));
    let drafts = [1, 2, 3, 4].map(|site| script.waiting(site).len());
    assert_eq!(drafts, [1, 1, 1, 0]);
}

#[test]
fn a_cancellation_is_not_confirmed_again_once_its_list_has_made_another_draft() {
    let mut script = Script::new();
    let (one, other) = ([PATIENT, ALIAS], [UNHELD, STRANGER]);
    script.call(HOLDER, add(&[&[one, other].concat()]));
    for pair in one.into_iter().flat_map(|from| other.map(|to| [from, to])) {
        script.call(HOLDER, withdraw(&pair));
    }
    let draft_of = |script: &mut Script, erased| {
        script.call(HOLDER, erase_reviewed(erased, &[]));
        script.hub.state().waiting_links(SiteId(HOLDER))[0]
    };
    let cancelled = draft_of(&mut script, PATIENT);
    script.cancel_whole(cancelled);
    let approved = draft_of(&mut script, UNHELD);
    assert_ne!(approved.link.position, cancelled.link.position);
    script.call(HOLDER, approve(approved, &[]));
    let links = script.hub.state().links_of_draft(approved.link.position);
    assert_eq!(links, [], "an approved draft can be cancelled");
    let repeat = script.hub.state().links_of_draft(cancelled.link.position);
    assert_eq!(
        Vec::from_iter(repeat.iter().map(|word| word.ends)),
        [cancelled.link.ends]
    );
}

/// The receipts that the holder keeps of `call`, in a history that is then lost.
pub fn lost(call: Call) -> Call {
    let mut lost = with_alias();
    lost.call(HOLDER, call);
    Call::RestoreRequests(lost.receipts(HOLDER))
}

/// A history that goes on after [`lost`] has ended.
pub fn later_history() -> Script {
    let mut script = with_alias();
    script.pass(1_000, &[HOLDER, BYSTANDER]);
    script
}

#[test]
fn a_link_that_was_repeated_too_late_regains_its_place_when_the_first_copy_returns() {
    let mut script = later_history();
    script.erase();
    script.link_late(BYSTANDER, &[PATIENT, ALIAS]);
    script.call(HOLDER, lost(add(&[&[PATIENT, ALIAS]])));
    assert!(script.status(ALIAS).is_some());
    assert_eq!(script.waiting(BYSTANDER), []);
}

#[test]
fn a_request_that_returns_follows_no_link_that_was_made_after_it() {
    let mut script = later_history();
    script.call(BYSTANDER, add(&[&[PATIENT, ALIAS]]));
    script.call(HOLDER, lost(Call::erase([PATIENT])));
    assert_eq!(script.status(ALIAS), None);
    assert_eq!(script.waiting(BYSTANDER), [ALIAS]);
}

#[test]
fn a_request_that_returns_does_not_move_the_deadline_that_was_reported_meanwhile() {
    let mut script = later_history();
    script.erase();
    let asked_again_ms = script.status(PATIENT).unwrap().accepted_ms;
    script.call(HOLDER, lost(Call::erase([PATIENT])));
    assert_eq!(script.status(PATIENT).unwrap().accepted_ms, asked_again_ms);
}

#[test]
fn a_recovery_does_not_make_a_request_wait_for_an_erasure_that_was_linked_to_it_later() {
    let mut lost = Script::new();
    lost.call(HOLDER, Call::erase([PATIENT]));
    lost.call(HOLDER, add(&[&[UNHELD, STRANGER]]));
    lost.call(HOLDER, Call::erase([UNHELD]));
    lost.call(HOLDER, add(&[&[UNHELD, PATIENT]]));

    let mut script = Script::new();
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    let status = script.status(UNHELD).unwrap();
    assert_eq!(
        (status.stage, status.unfinished),
        (Stage::Complete, vec![PATIENT])
    );
}

#[test]
fn a_recovery_does_not_make_a_reviewed_request_wait_for_a_draft_that_was_approved_later() {
    let mut lost = Script::new();
    lost.call(HOLDER, add(&[&[UNHELD, STRANGER, PATIENT]]));
    lost.call(HOLDER, erase_reviewed(UNHELD, &[STRANGER]));
    lost.call(HOLDER, Call::erase([PATIENT]));

    let mut script = Script::new();
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert_eq!(script.status(UNHELD).unwrap().identifiers, 2);
}

#[test]
fn a_link_that_returns_does_not_add_to_a_reviewed_request() {
    let mut script = later_history();
    script.call(HOLDER, erase_reviewed(PATIENT, &[]));
    script.call(HOLDER, lost(add(&[&[PATIENT, ALIAS]])));
    assert_eq!(script.status(ALIAS), None);
    assert_eq!(script.waiting(HOLDER), [ALIAS]);
}

#[test]
fn a_withdrawal_that_returns_overrules_a_later_plain_link() {
    let mut script = later_history();
    script.call(BYSTANDER, add(&[&[PATIENT, ALIAS]]));
    script.call(HOLDER, lost(withdraw(&[PATIENT, ALIAS])));
    script.erase();
    assert_eq!(script.status(ALIAS), None);
}
