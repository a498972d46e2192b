//! How a leader gathers approvals.

use tamsin_hub_rules::PROPOSALS_A_SITE_MAX;
use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::*;

use crate::script::*;

fn open(script: &Script) -> usize {
    script.hub.state().open_proposals(script.now).count()
}

fn invitation(number: u16) -> (Change, Attachment) {
    Ticket(key(number)).invitation(None, Succession::New, [0; 32])
}

#[track_caller]
fn assert_forbidden(reply: Option<Reply>, words: &str) {
    let is_so = matches!(&reply, Some(Reply::Forbidden(reason)) if reason.contains(words));
    assert!(is_so, "{reply:?}");
}

#[test]
fn nothing_changes_until_enough_hospitals_agree() {
    let mut script = Script::founded(4);
    let (id, _) = script.propose(1, removal(4));
    script.approve(1, id);
    script.approve(2, id);
    assert_forbidden(script.approve(4, id), "its own removal");
    assert!(script.hub.state().belongs(SiteId(4)));
    assert_eq!(script.approve(3, id), Some(Reply::Done));
    assert!(!script.hub.state().belongs(SiteId(4)));
    assert_eq!(
        (script.approve(3, id), open(&script)),
        (Some(Reply::Done), 0)
    );
}

#[test]
fn only_its_maker_withdraws_a_proposal_and_then_nobody_approves_it() {
    let mut script = Script::founded(3);
    let (id, _) = script.propose(1, training(1));
    let withdraw = Call::Reconfigure(ConfigChange::Withdraw(id));
    assert_forbidden(script.call(2, withdraw.clone()), "that made it");
    assert_eq!(script.call(1, withdraw), Some(Reply::Done));
    assert_forbidden(script.approve(2, id), "no such proposal");
}

#[test]
fn one_hospital_cannot_pile_up_proposals() {
    let mut script = Script::founded(3);
    script.propose(1, training(1));
    assert_forbidden(script.propose(1, training(2)).1, "another model");
    for number in 1..PROPOSALS_A_SITE_MAX as u16 {
        script.propose(1, invitation(100 + number));
    }
    assert_forbidden(script.propose(1, invitation(100)).1, "withdraw one");
    assert_eq!(script.propose(2, invitation(100)).1, Some(Reply::Done));

    script.now += PROPOSAL_MS;
    assert_eq!(open(&script), 0);
    let (_, reply) = script.propose(1, invitation(100));
    assert_eq!((reply, open(&script)), (Some(Reply::Done), 1));
    let events = script.entries.iter().flat_map(|entry| &entry.events);
    let dropped = events.filter(|event| {
        matches!(
            event,
            Event::Reconfigure {
                change: ConfigChange::Withdraw(_),
                ..
            }
        )
    });
    assert_eq!(dropped.count(), PROPOSALS_A_SITE_MAX);
}

#[test]
fn a_proposal_that_was_open_when_the_ledger_was_lost_is_not_approved_after() {
    let mut lost = Script::founded(3);
    let (id, _) = lost.propose(1, removal(3));
    let mut script = Script::started(3, &lost.entries, false);
    lost.call(1, Call::Reconfigure(ConfigChange::Withdraw(id)));
    (1..=3).for_each(|site| script.show(lost.memory(site)));
    let vouch = Call::Vouch { excused: vec![] };
    (1..=3).for_each(|site| _ = script.call(site, vouch.clone()));
    script.pass(LEASE_MS + 500, &[]);
    script.hello(2, 0, None);
    assert_forbidden(script.approve(2, id), "recovered since");
}

#[test]
fn a_link_takes_a_sites_own_approval_and_no_other() {
    let script = Script::founded(3);
    let (change, attachment) = removal(3);
    let proposal = (script.hub.state().governance()).propose(SiteId(1), change, 0, PROPOSAL_MS);
    let approval = governance::Approval::sign(proposal.id("test"), SiteId(1), &key(1));
    for change in [
        ConfigChange::Approve(proposal.id("test"), approval),
        ConfigChange::propose(proposal, attachment, "test", &key(1)),
    ] {
        let call = ToHub::Call(0, Call::Reconfigure(change));
        let is_from =
            |site| call.is_authentic(SiteId(site), &key(site).verifying_key(), &[], "test");
        assert_eq!([1, 2].map(is_from), [true, false]);
    }
}

#[test]
fn a_hospital_cannot_propose_its_own_removal() {
    let (_, reply) = Script::founded(3).propose(HOLDER, removal(HOLDER));
    assert!(matches!(reply, Some(Reply::Forbidden(why)) if why.contains("removed by another")));
}

#[test]
fn an_approval_that_rests_on_the_decisions_so_far_is_not_taken_after_another() {
    let mut script = Script::founded(3);
    let (plan, _) = script.propose(1, training(1));
    let (newcomer, _) = script.propose(2, invitation(100));
    let approve_if = |script: &mut Script, seen| {
        let approval = governance::Approval::sign(plan, SiteId(3), &key(3));
        script.call(
            3,
            Call::ReconfigureIf(seen, ConfigChange::Approve(plan, approval)),
        )
    };
    let before = script.hub.state().governance().fingerprint();
    script.approve(1, newcomer);
    let reply = approve_if(&mut script, before);
    assert!(matches!(reply, Some(Reply::Unavailable(_))), "{reply:?}");
    assert_eq!(open(&script), 1);
    let after = script.hub.state().governance().fingerprint();
    assert_eq!(approve_if(&mut script, after), Some(Reply::Done));
    assert_eq!(open(&script), 0);
}
