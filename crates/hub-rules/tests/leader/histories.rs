//! Two histories of the ledger that gave one number to two newcomers.

use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::*;

use crate::script::*;

/// Seeds of keys. Riverside is site 4 and Quayside site 5 of the history that is lost.
const RIVERSIDE: u16 = 4;
const QUAYSIDE: u16 = 5;
const LAKESIDE: u16 = 9;

fn vouch(script: &mut Script, site: u16, excused: &[u16]) {
    let excused = excused.iter().copied().map(SiteId).collect();
    assert_eq!(
        script.call(site, Call::Vouch { excused }),
        Some(Reply::Done)
    );
}

/// Admits the hospital whose key has this seed. That is also the number of its link.
fn admit(script: &mut Script, seed: u16) {
    let ticket = invite(script, seed);
    join(script, seed, &ticket);
}

pub fn invite(script: &mut Script, seed: u16) -> Ticket {
    let ticket = Ticket(key(100 + seed));
    script.decide(1, ticket.invitation(None, Succession::New, [0; 32]));
    ticket
}

pub fn join(script: &mut Script, seed: u16, ticket: &Ticket) {
    let key = key(seed).verifying_key();
    script.hub.connect(seed.into(), key);
    script.say(seed, ToHub::Apply(ticket.application("test", &key, None)));
    assert!(script.hub.state().site_of(key.as_bytes()).is_some());
}

/// The history that will be lost, with Riverside, and the one that is kept, with Lakeside.
fn rivals() -> (Script, Script) {
    let (mut lost, mut kept) = (Script::founded(3), Script::founded(3));
    admit(&mut lost, RIVERSIDE);
    lost.hello(RIVERSIDE, 0, None);
    admit(&mut kept, LAKESIDE);
    (lost, kept)
}

/// The founders show what they remember of `lost`, and go on without the newcomers.
fn recover(kept: &mut Script, lost: &Script) {
    (1..=3).for_each(|site| kept.show(lost.memory(site)));
    (1..=3).for_each(|site| kept.show(lost.memory(site)));
    kept.pass(LEASE_MS + 500, &[]);
    let members = kept.hub.state().members().count() as u16;
    // Lakeside says that it has never run, so those who are left out are no quorum.
    let lakeside = key(LAKESIDE).verifying_key();
    let mut application = Ticket(key(100 + LAKESIDE)).application("test", &lakeside, None);
    application.has_never_run = true;
    kept.hub.connect(LAKESIDE.into(), lakeside);
    kept.say(LAKESIDE, ToHub::Apply(application));
    for site in [3, 2, 1] {
        vouch(kept, site, &Vec::from_iter(4..=members));
    }
    assert!(!kept.hub.state().is_halted());
    for site in 1..=3 {
        kept.hello(site, 0, None);
        vouch(kept, site, &[]);
    }
}

#[test]
fn erasures_wait_for_a_hospital_that_joined_after_the_displaced_one() {
    let (mut lost, mut kept) = rivals();
    admit(&mut lost, QUAYSIDE);
    recover(&mut kept, &lost);
    let quayside = key(QUAYSIDE).verifying_key();
    assert_eq!(
        kept.hub.state().site_of(quayside.as_bytes()),
        Some(SiteId(6))
    );
    kept.erase();
    let status = kept.hub.state().status(PATIENT).unwrap();
    assert_eq!(status.waiting_for, [4, 5, 6].map(SiteId));
}

#[test]
fn a_removal_that_followed_the_displaced_newcomer_stands() {
    let (mut lost, mut kept) = rivals();
    lost.decide(1, removal(3));
    recover(&mut kept, &lost);
    assert_eq!(kept.call(3, Call::erase([PATIENT])), Some(Reply::Removed));
}

#[test]
fn a_longer_lease_that_followed_the_displaced_newcomer_stands() {
    let (mut lost, mut kept) = rivals();
    lost.decide(1, (Change::Lease(60_000), Attachment::None));
    (1..=3).for_each(|site| kept.show(lost.memory(site)));
    let state = kept.hub.state();
    assert_eq!(
        (state.lease_ms(), state.longest_lease_ms()),
        (60_000, 60_000)
    );
}

/// Whom the holder's trail names for Riverside's request, after a recovery that does or does not
/// bring Riverside's admission back.
fn asker_in_the_holders_trail(is_admission_shown: bool) -> SiteId {
    let (mut lost, mut kept) = rivals();
    lost.enrol(HOLDER, PATIENT);
    kept.enrol(HOLDER, PATIENT);
    lost.call(RIVERSIDE, Call::erase([PATIENT]));
    if is_admission_shown {
        recover(&mut kept, &lost);
    }
    kept.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    let trail = |site| kept.hub.state().trail_page(SiteId(site), None).unwrap();
    assert_eq!(trail(4).items, [], "Lakeside asked for nothing");
    trail(HOLDER).items[0].asked_at
}

#[test]
fn a_restored_request_is_its_senders_whoever_has_that_number_now() {
    assert_eq!(asker_in_the_holders_trail(true), SiteId(5));
    assert_eq!(asker_in_the_holders_trail(false), SiteId::UNKNOWN);
}
