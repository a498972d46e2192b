//! Whom an invitation admits, and what a hub cannot do with one.

use tamsin_protocol::Ticket;
use tamsin_protocol::governance::{Approval, Attachment, Ballot, Change, Record, Unsound};
use tamsin_protocol::{
    ConfigChange, Entry, Event, Genesis, Layout, ModelSpec, SiteId, TrainingPlan,
};

use super::*;
use crate::State;
use ed25519_dalek::SigningKey;

const ORIGIN: &str = "test";
const PSEUDONYM_KEY: [u8; 32] = [9; 32];
const EXPIRES_MS: u64 = 1000;

fn key(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed; 32])
}

fn apply(state: &mut State, event: Event) {
    state.apply(&Entry {
        time_ms: 0,
        events: vec![event],
    });
}

/// `site`, whose key is `key(site)`, proposes a change that needs no other's approval.
fn decide(state: &mut State, site: u8, (change, attachment): (Change, Attachment)) {
    let (site, key) = (SiteId(site.into()), key(site));
    let proposal = state.governance().propose(site, change, 0, EXPIRES_MS);
    let change = ConfigChange::propose(proposal, attachment, ORIGIN, &key);
    apply(state, Event::Reconfigure { site, change });
    let ballot = state.open_proposals(0).next().unwrap().ballot.clone();
    apply(state, Event::Enact(ballot.into()));
}

/// Site 1, the only one, has invited the holder of the ticket.
fn invited() -> (State, Ticket) {
    let spec = ModelSpec {
        learner: String::new(),
        seed: 0,
        features: String::new(),
        settings: String::new(),
        base: None,
    };
    let plan = TrainingPlan {
        spec,
        layout: Layout {
            shards: 1,
            slices: 1,
        },
        budget: tamsin_protocol::Budget::WHOLE,
    };
    let sites = vec![key(1).verifying_key()];
    let mut state = State::new(&Genesis {
        origin: ORIGIN.into(),
        sites,
        plan,
        lease_ms: 5000,
        approvals: None,
    });
    apply(&mut state, Event::Vouch { site: SiteId(1) });
    let ticket = Ticket(key(100));
    decide(
        &mut state,
        1,
        ticket.invitation(None, Succession::New, PSEUDONYM_KEY),
    );
    (state, ticket)
}

fn judge(state: &State, ticket: &Ticket, applicant: u8, wall_ms: u64) -> Result<Admission, Denial> {
    let applicant = key(applicant).verifying_key();
    let application = ticket.application(ORIGIN, &applicant, "St Mary's".parse().ok());
    state.judge_application(&application, applicant, wall_ms)
}

#[test]
fn a_ticket_admits_one_key_however_often_that_key_asks() {
    let (mut state, ticket) = invited();
    assert_eq!(
        judge(&state, &ticket, 1, 0),
        Err(Denial::Used),
        "a member cannot join again"
    );
    let admission = judge(&state, &ticket, 2, 0).unwrap();
    apply(&mut state, Event::Admit(admission.clone()));
    assert_eq!(state.member(SiteId(2)).unwrap().key, key(2).verifying_key());
    assert_eq!(judge(&state, &ticket, 2, EXPIRES_MS), Ok(admission));
    assert_eq!(judge(&state, &ticket, 3, 0), Err(Denial::Used));
}

#[test]
fn an_invitation_ends_with_its_time_or_its_issuer() {
    let (mut state, ticket) = invited();
    assert_eq!(judge(&state, &ticket, 2, EXPIRES_MS), Err(Denial::Expired));
    let other = Ticket(key(101));
    decide(
        &mut state,
        1,
        other.invitation(None, Succession::New, PSEUDONYM_KEY),
    );
    let admission = judge(&state, &other, 3, 0).unwrap();
    apply(&mut state, Event::Admit(admission));
    let removal = state
        .governance()
        .propose(SiteId(2), Change::Remove(SiteId(1)), 0, 1);
    let approvals = vec![Approval::sign(removal.id(ORIGIN), SiteId(2), &key(3))];
    apply(
        &mut state,
        Event::Enact(Box::new(Ballot {
            proposal: removal,
            approvals,
        })),
    );
    assert_eq!(judge(&state, &ticket, 2, 0), Err(Denial::InviterRemoved));
}

#[test]
fn an_invitation_stays_expired_when_the_clock_is_set_back() {
    let (mut state, ticket) = invited();
    state.apply(&Entry {
        time_ms: EXPIRES_MS,
        events: vec![Event::Lead { hub: 1, run: 0 }],
    });
    assert_eq!(judge(&state, &ticket, 2, 0), Err(Denial::Expired));
}

#[test]
fn a_second_ticket_cannot_change_whose_ids_an_admitted_key_has() {
    let (mut state, first) = invited();
    let admission = judge(&state, &first, 2, 0).unwrap();
    apply(&mut state, Event::Admit(admission));
    let removal = Change::Remove(SiteId(1));
    let proposal = state.governance().propose(SiteId(2), removal, 0, 1);
    let approvals = vec![Approval::sign(proposal.id(ORIGIN), SiteId(2), &key(2))];
    apply(
        &mut state,
        Event::Enact(Box::new(Ballot {
            proposal,
            approvals,
        })),
    );
    apply(&mut state, Event::Vouch { site: SiteId(2) });

    let (new, successor) = (Ticket(key(101)), Ticket(key(102)));
    for (ticket, succession) in [
        (&new, Succession::New),
        (&successor, Succession::Succeeds(SiteId(1))),
    ] {
        decide(
            &mut state,
            2,
            ticket.invitation(None, succession, PSEUDONYM_KEY),
        );
    }
    let refusal = |site| Err(Denial::AdmittedWithOtherIds(SiteId(site)));
    assert!(judge(&state, &new, 2, 0).is_ok());
    assert_eq!(judge(&state, &successor, 2, 0), refusal(2));

    let admission = judge(&state, &successor, 3, 0).unwrap();
    apply(&mut state, Event::Admit(admission));
    assert!(judge(&state, &successor, 3, 0).is_ok());
    assert_eq!(judge(&state, &new, 3, 0), refusal(3));
}

#[test]
fn a_hub_can_neither_invent_a_site_nor_swap_its_key_nor_read_the_pseudonym_key() {
    let (mut state, ticket) = invited();
    assert_eq!(judge(&state, &Ticket(key(101)), 2, 0), Err(Denial::Unknown));
    let overheard = ticket.application(ORIGIN, &key(2).verifying_key(), None);
    assert_eq!(
        state.judge_application(&overheard, key(3).verifying_key(), 0),
        Err(Denial::Unknown)
    );

    let admission = judge(&state, &ticket, 2, 0).unwrap();
    let mut renamed = admission.clone();
    renamed.name = "Elsewhere".parse().ok();
    let added = state.governance().clone().add(&Record::Admission(renamed));
    assert_eq!(added, Err(Unsound::Uninvited));
    assert_eq!(admission.signed_key("another"), None);

    apply(&mut state, Event::Admit(admission.clone()));
    let masked = state.admitted(&admission).unwrap().masked_pseudonym_key;
    assert_ne!(masked, PSEUDONYM_KEY);
    assert_eq!(ticket.mask(masked), PSEUDONYM_KEY);
}

#[test]
fn nobody_is_admitted_while_a_members_roster_is_in_doubt() {
    let (mut state, ticket) = invited();
    let site = SiteId(1);
    apply(&mut state, Event::Doubt { site });
    assert_eq!(
        judge(&state, &ticket, 2, 0),
        Err(Denial::RosterInDoubt(site))
    );
    apply(&mut state, Event::Vouch { site });
    assert!(judge(&state, &ticket, 2, 0).is_ok());
}

#[test]
fn an_invitation_admits_nobody_once_the_plans_have_no_room() {
    for (hospitals_max, verdict) in [(2, Ok(())), (1, Err(Denial::NoRoom))] {
        let (mut state, _) = invited();
        let ticket = Ticket(key(101));
        let (mut change, attachment) = ticket.invitation(None, Succession::New, PSEUDONYM_KEY);
        if let Change::Invite(invitation) = &mut change {
            invitation.hospitals_max = Some(hospitals_max);
        }
        decide(&mut state, 1, (change, attachment));
        assert_eq!(judge(&state, &ticket, 2, 0).map(drop), verdict);
    }
}
