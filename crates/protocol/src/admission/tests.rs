//! Whom an invitation admits, and what a hub cannot do with one.

use super::*;
use crate::{ConfigChange, Entry, Event, Genesis, Layout, ModelSpec, State, TrainingPlan};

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

/// Site 1, whose key is `key(1)`, has invited the holder of the ticket.
fn invited() -> (State, Ticket) {
    let spec = ModelSpec {
        learner: String::new(),
        seed: 0,
        features: String::new(),
        settings: String::new(),
    };
    let plan = TrainingPlan {
        spec,
        layout: Layout {
            shards: 1,
            slices: 1,
        },
    };
    let sites = vec![key(1).verifying_key()];
    let mut state = State::new(&Genesis {
        origin: ORIGIN.into(),
        sites,
        plan,
        lease_ms: 5000,
    });
    let ticket = Ticket(key(100));
    let change =
        ConfigChange::Invite(ticket.invitation(ORIGIN, &key(1), PSEUDONYM_KEY, EXPIRES_MS));
    apply(
        &mut state,
        Event::Reconfigure {
            site: SiteId(1),
            change,
        },
    );
    (state, ticket)
}

fn judge(state: &State, ticket: &Ticket, applicant: u8, wall_ms: u64) -> Result<Admission, Denial> {
    let applicant = key(applicant).verifying_key();
    ticket
        .application(ORIGIN, &applicant, "St Mary's".parse().ok())
        .judge(state, applicant, wall_ms)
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
    apply(
        &mut state,
        Event::Reconfigure {
            site: SiteId(1),
            change: ConfigChange::Remove(SiteId(1)),
        },
    );
    assert_eq!(judge(&state, &ticket, 2, 0), Err(Denial::InviterRemoved));
}

#[test]
fn a_hub_can_neither_invent_a_site_nor_swap_its_key_nor_read_the_pseudonym_key() {
    let (state, ticket) = invited();
    assert_eq!(judge(&state, &Ticket(key(101)), 2, 0), Err(Denial::Unknown));
    let overheard = ticket.application(ORIGIN, &key(2).verifying_key(), None);
    assert_eq!(
        overheard.judge(&state, key(3).verifying_key(), 0),
        Err(Denial::Unknown)
    );

    let admission = judge(&state, &ticket, 2, 0).unwrap();
    let renamed = Admission {
        name: "Elsewhere".parse().ok(),
        ..admission.clone()
    };
    assert_eq!(renamed.vouched_key(&key(1).verifying_key(), ORIGIN), None);
    assert_eq!(admission.vouched_key(&key(4).verifying_key(), ORIGIN), None);
    assert_eq!(
        admission.vouched_key(&key(1).verifying_key(), "another"),
        None
    );

    let masked = state
        .invitation(&admission.ticket)
        .unwrap()
        .1
        .masked_pseudonym_key;
    assert_ne!(masked, PSEUDONYM_KEY);
    assert_eq!(ticket.mask(masked), PSEUDONYM_KEY);
}
