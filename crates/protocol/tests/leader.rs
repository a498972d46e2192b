//! The leading hub's rules, one short script each, against sites that say only what the script says.
#![allow(clippy::unwrap_used, reason = "a test")]

use std::sync::Arc;

use ed25519_dalek::{Signer, SigningKey};
use tamsin_protocol::hub::{Hub, Output, Settings};
use tamsin_protocol::{
    Attestation, Call, Charter, Commitment, Contribution, Course, Digest, Hello, Layout, Lessee, Manifest,
    Millis, Position, Purge, Recipe, Reply, ShardHead, SignedHead, SiteId, Stage, State, ToHub, ToSite,
    Token,
};

const LEASE_MS: Millis = 5_000;
const PATIENT: Token = Token([7; 16]);
const HOLDER: u16 = 1;
const BYSTANDER: u16 = 2;

fn key(number: u16) -> SigningKey {
    SigningKey::from_bytes(&[number as u8; 32])
}

fn recipe() -> Recipe {
    Recipe { learner: "any".into(), seed: 0, features: String::new(), settings: String::new() }
}

fn hub(index: u8, hubs: u8) -> Hub {
    let charter = Charter {
        origin: "test".into(),
        sites: vec![key(1).verifying_key(), key(2).verifying_key()],
        course: Course { recipe: recipe(), layout: Layout { shards: 1, slices: 1 } },
        lease_ms: LEASE_MS,
    };
    let state = State::new(&charter);
    Hub::new(Settings { index, hubs, run: 0, charter, signer: Box::new(key(99)) }, state, 0)
}

/// A leader with two sites. Site 1 holds the patient. Link numbers are site numbers.
struct Script {
    hub: Hub,
    now: Millis,
    said: Vec<(u16, ToSite)>,
}

impl Script {
    fn new() -> Self {
        let mut script = Self { hub: hub(1, 1), now: 0, said: Vec::new() };
        script.hub.observe(0, &[], 0);
        script.write_all();
        script.hello(HOLDER, 0, None);
        script.hello(BYSTANDER, 0, None);
        script.enrol(HOLDER, PATIENT);
        script.offer(HOLDER, 0, "with the patient");
        script.offer(BYSTANDER, 0, "without");
        script.pass(1_000, &[HOLDER, BYSTANDER]);
        script
    }

    fn write_all(&mut self) {
        loop {
            let write = self.hub.draft(self.now, self.now);
            if write.is_some() {
                self.hub.written(self.now);
            }
            let outputs = self.hub.take_outputs();
            if write.is_none() && outputs.is_empty() {
                return;
            }
            for output in outputs {
                match output {
                    Output::Send(link, message) => self.said.push((link as u16, message)),
                    Output::Merge(merge) => self.hub.merged(merge.id, Vec::new()),
                    Output::Close(link) => self.hub.disconnect(link),
                    Output::Answer(..) => {}
                }
            }
        }
    }

    fn say(&mut self, site: u16, message: ToHub) {
        self.hub.receive(self.now, site.into(), message);
        self.write_all();
    }

    /// Time passes, in which `awake` keep asking for leases.
    fn pass(&mut self, duration_ms: Millis, awake: &[u16]) {
        for _ in 0..duration_ms / 50 {
            self.now += 50;
            awake
                .iter()
                .for_each(|&site| self.hub.receive(self.now, site.into(), ToHub::Ask { asked_at: self.now }));
            self.write_all();
        }
    }

    fn hello(&mut self, site: u16, run: u64, head: Option<SignedHead>) {
        self.hub.disconnect(site.into());
        self.hub.connect(site.into(), key(site).verifying_key());
        let lessee = Lessee { site: SiteId(site), run };
        self.say(site, ToHub::Hello(Hello { lessee, head, recovering: false }));
    }

    fn enrol(&mut self, site: u16, token: Token) {
        let root = self.hub.state().member(SiteId(site)).unwrap().roster.root_with(&[token.0]);
        let commitment = Commitment { root, signature: key(site).sign(b"links check this") };
        self.say(site, ToHub::Call(0, Call::Enrol { tokens: vec![token], commitment }));
    }

    fn offer(&mut self, site: u16, applied: Position, content: &str) {
        let shards = vec![ShardHead { slices: 1, checkpoint: Digest::of("test", &[content.as_bytes()]) }];
        let manifest = Manifest { recipe: recipe().name(), shards, rows_serving: 1, rows_held: 1 };
        self.say(
            site,
            ToHub::Offer { applied, contribution: Arc::new(Contribution { manifest, parts: vec![] }) },
        );
    }

    /// Returns the position of the duty.
    fn erase(&mut self) -> Position {
        self.say(BYSTANDER, ToHub::Call(0, Call::Erase(vec![PATIENT])));
        self.hub.state().erasures().get(PATIENT).unwrap().accepted
    }

    fn head(&self, signer: u16) -> SignedHead {
        SignedHead { head: self.hub.state().head(), signature: key(signer).sign(b"links check this") }
    }

    fn cosign(&mut self, site: u16) {
        self.say(site, ToHub::Cosign(self.head(site)));
    }

    fn attest(&mut self, site: u16) {
        let SignedHead { head, signature } = self.head(site);
        let purges = vec![Purge { tokens: vec![PATIENT], retirements: vec![] }];
        self.say(
            site,
            ToHub::Attest(Attestation { head, root: Attestation::tree(&purges).root(), purges, signature }),
        );
    }

    fn stage(&self) -> Stage {
        self.hub.state().status(PATIENT).unwrap().stage
    }

    fn is_seated(&self, site: u16) -> bool {
        self.hub.state().member(SiteId(site)).unwrap().seat.contribution.is_some()
    }
}

#[test]
fn an_erasure_takes_three_writes_when_every_site_answers() {
    let mut script = Script::new();
    let before = script.hub.state().position();
    let duty = script.erase();
    script.offer(HOLDER, duty, "clean");
    script.cosign(HOLDER);
    assert_eq!(script.stage(), Stage::Accepted, "the bystander may still serve the old version");
    script.cosign(BYSTANDER);
    assert_eq!((script.stage(), script.hub.state().position()), (Stage::Fenced, before + 3));
    script.attest(BYSTANDER);
    assert_eq!(script.stage(), Stage::Fenced, "only a holder's word counts");
    script.attest(HOLDER);
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn nothing_is_said_before_the_write_succeeds_and_nothing_at_all_if_it_is_overtaken() {
    let mut script = Script::new();
    script.hub.receive(script.now, 2, ToHub::Call(0, Call::Erase(vec![PATIENT])));
    script.hub.receive(script.now, 2, ToHub::Ask { asked_at: script.now });
    assert!(script.hub.draft(script.now, 0).is_some());
    script.hub.overtaken(script.now);
    assert!(script.hub.take_outputs().iter().all(|output| matches!(output, Output::Close(_))));
    assert_eq!(script.hub.state().status(PATIENT), None);
}

#[test]
fn a_silent_bystander_is_waited_for_exactly_one_lease() {
    let mut script = Script::new();
    script.pass(150, &[HOLDER, BYSTANDER]);
    let granted = script.said.iter().rev().find_map(|said| match said {
        (BYSTANDER, ToSite::Grant { asked_at, .. }) => Some(*asked_at),
        _ => None,
    });
    let duty = script.erase();
    script.offer(HOLDER, duty, "clean");
    script.cosign(HOLDER);
    script.pass(granted.unwrap() + LEASE_MS - 50 - script.now, &[HOLDER]);
    assert_eq!(script.stage(), Stage::Accepted);
    script.pass(200, &[HOLDER]);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn a_second_copy_of_a_site_cannot_sign_away_the_first_ones_lease() {
    let mut script = Script::new();
    script.hello(BYSTANDER, 1, None);
    let duty = script.erase();
    script.offer(HOLDER, duty, "clean");
    script.pass(LEASE_MS / 2, &[HOLDER, BYSTANDER]);
    script.cosign(HOLDER);
    script.cosign(BYSTANDER);
    assert_eq!(script.stage(), Stage::Accepted);
    script.pass(LEASE_MS / 2, &[HOLDER, BYSTANDER]);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn a_silent_holder_loses_its_seat_and_its_late_retrain_cannot_win_it_back() {
    let mut script = Script::new();
    let duty = script.erase();
    script.pass(1_100, &[BYSTANDER]);
    assert!(!script.is_seated(HOLDER));
    script.pass(100 * LEASE_MS, &[BYSTANDER]);
    assert_eq!(script.stage(), Stage::Fenced, "silence is never consent");

    script.hello(HOLDER, 0, None);
    script.offer(HOLDER, 0, "with the patient");
    script.pass(1_000, &[HOLDER, BYSTANDER]);
    assert!(!script.is_seated(HOLDER));
    script.offer(HOLDER, duty, "clean");
    assert!(script.is_seated(HOLDER));
}

#[test]
fn a_busy_holder_keeps_its_seat_for_longer_than_a_silent_one() {
    let mut script = Script::new();
    script.erase();
    script.pass(9_000, &[HOLDER, BYSTANDER]);
    assert!(script.is_seated(HOLDER));
    script.pass(1_100, &[HOLDER, BYSTANDER]);
    assert!(!script.is_seated(HOLDER));
}

#[test]
fn an_erased_patient_cannot_be_enrolled() {
    let mut script = Script::new();
    script.erase();
    script.enrol(BYSTANDER, PATIENT);
    assert_eq!(script.said.pop(), Some((BYSTANDER, ToSite::Reply(0, Reply::Erased(vec![PATIENT])))));
}

#[test]
fn a_head_that_the_ledger_lacks_stops_all_leases() {
    let mut ahead = Script::new();
    ahead.erase();
    let mut script = Script::new();
    script.said.clear();
    script.hello(BYSTANDER, 0, Some(ahead.head(99)));
    script.hello(HOLDER, 0, None);
    script.pass(1_000, &[HOLDER]);
    assert!(script.said.contains(&(BYSTANDER, ToSite::Diverged)));
    assert!(
        !script
            .said
            .iter()
            .any(|(_, message)| matches!(message, ToSite::Grant { .. } | ToSite::Version { .. }))
    );
}

#[test]
fn a_hub_that_has_watched_the_leader_takes_over_before_one_that_has_just_started() {
    let claims_at = |index, pulses| {
        let mut hub = hub(index, 3);
        (0..pulses).for_each(|pulse| hub.observe(0, &[], pulse));
        (0..LEASE_MS).find(|&now| hub.draft(now, now).is_some()).unwrap()
    };
    assert!(claims_at(3, 20) < claims_at(1, 2));
}
