//! What nodes say to each other. Signatures are not checked here, since a rogue node can sign
//! anything.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tamsin_hub_rules as hub;
use tamsin_hub_rules::{Hub, Write};
use tamsin_node::Trust;
use tamsin_proof::{Certificate, Content, Evidence, ProofTask, Prover, Signed};
use tamsin_protocol::governance::{Approval, Attachment, Change, Governance};
use tamsin_protocol::holding::{Load, RowHash};
use tamsin_protocol::{
    Call, ConfigChange, Contribution, Digest, Entry, Genesis, Hello, Holding, Incarnation, Layout,
    Millis, ModelSpec, Parts, Pseudonym, Purge, Query, ReceiptKey, ShardHead, SiteId, Ticket,
    ToHub, ToSite, TrainingPlan, Wanted,
};
use tamsin_site_rules as site;
use tamsin_site_rules::{ClientRequest, Disk, Site};
use tamsin_state::State;

use crate::Target;

const ORIGIN: &str = "fuzz";
const LEASE_MS: Millis = 1_000;
const STEP_MS: Millis = 100;
const PATIENT: Pseudonym = Pseudonym([7; 16]);

fn key(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed; 32])
}

fn plan(seed: u64) -> TrainingPlan {
    let spec = ModelSpec {
        learner: "any".into(),
        seed,
        features: String::new(),
        settings: String::new(),
        base: None,
    };
    TrainingPlan {
        spec,
        layout: Layout {
            shards: 1,
            slices: 1,
        },
        budget: tamsin_protocol::Budget::WHOLE,
    }
}

fn first_holding() -> Holding {
    let after = &[RowHash {
        stay: 1,
        hour: 1,
        hash: 1,
    }];
    Load {
        run: 1,
        after,
        ..Load::default()
    }
    .holding()
    .0
}

struct EmptyDisk;

impl Disk for EmptyDisk {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        Vec::new()
    }

    fn holding(&self, _: Pseudonym) -> Option<Holding> {
        None
    }
}

/// A leading hub with one link, and a follower that reads what it writes.
struct Hubs {
    leader: Hub,
    follower: State,
    entries: Vec<Vec<u8>>,
    newcomer_steps: u32,
    now: Millis,
}

impl Hubs {
    fn new() -> Self {
        let sites = vec![key(1).verifying_key()];
        let genesis = Genesis {
            origin: ORIGIN.into(),
            sites,
            plan: plan(0),
            lease_ms: LEASE_MS,
            approvals: None,
        };
        let follower = State::new(&genesis);
        let settings = hub::Settings {
            index: 1,
            hubs: 1,
            run: 0,
            genesis,
            signer: Box::new(key(0)),
            restored: false,
            receipt_key: ReceiptKey([1; 32]),
            allowance: tamsin_protocol::Allowance::DEFAULT,
        };
        let mut leader = Hub::new(settings, follower.clone(), 0);
        leader.vouch(1);
        leader.observe(0, &[], 0);
        let mut hubs = Self {
            leader,
            follower,
            entries: Vec::new(),
            newcomer_steps: 0,
            now: 0,
        };
        hubs.step(Vec::new());
        hubs
    }

    fn step(&mut self, messages: Vec<ToHub>) -> Vec<ToSite> {
        self.now += STEP_MS;
        for message in messages {
            if matches!(message, ToHub::Hello(_)) {
                self.leader.disconnect(0);
                self.leader.connect(0, key(1).verifying_key());
            }
            self.leader.receive(self.now, 0, message);
        }
        self.hear_newcomer();
        if let Some(write) = self.leader.next_write(self.now, self.now) {
            if let Write::Append(_, entry) = write {
                self.follower
                    .apply(&Entry::from_bytes(&entry.to_bytes()).unwrap());
                self.entries.push(entry.to_bytes());
            }
            self.leader.written(self.now);
            assert_eq!(self.leader.state().head(), self.follower.head());
        }
        let sent = |output| match output {
            hub::Output::Send(0, reply) => Some(reply),
            _ => None,
        };
        self.leader
            .take_outputs()
            .into_iter()
            .filter_map(sent)
            .collect()
    }

    /// Once the model is switched, a second hospital joins, and removes the first.
    fn hear_newcomer(&mut self) {
        let (state, newcomer) = (self.leader.state(), key(2).verifying_key());
        if state.plans().serving != plan(1) {
            return;
        }
        self.newcomer_steps += 1;
        let (link, message) = match self.newcomer_steps {
            1 => (
                1,
                ToHub::Apply(Ticket(key(3)).application(ORIGIN, &newcomer, None)),
            ),
            2 => (
                2,
                ToHub::Hello(Hello {
                    incarnation: Incarnation {
                        site: SiteId(2),
                        run: 0,
                    },
                    head: None,
                    configuration: None,
                    recovering: false,
                    has_unnoted_records: false,
                    witnessed: None,
                    may_have_forgotten: false,
                    roster: Default::default(),
                    added: Default::default(),
                    trail: Default::default(),
                }),
            ),
            3 => {
                let removal = (Change::Remove(SiteId(1)), Attachment::None);
                let call = Call::Reconfigure(proposal(state.governance(), 2, removal));
                (2, ToHub::Call(0, call))
            }
            _ => return,
        };
        self.leader.connect(link, newcomer);
        self.leader.receive(self.now, link, message);
    }

    /// Nothing until the erasure is complete and the site has answered a roster snapshot.
    fn evidence(&mut self) -> Option<Evidence> {
        let (batch, log_index) =
            ProofTask::new(self.leader.state(), SiteId(1), Wanted::Certificate(PATIENT)).ok()?;
        let (roster_snapshot, entries) = (
            self.leader
                .roster_snapshot(self.now, log_index, SiteId(1))?,
            self.entries.clone(),
        );
        let source =
            move |log_index| Ok(Entry::from_bytes(&entries[log_index as usize - 1]).unwrap());
        tamsin_proof::decode(
            &Prover::new(Box::new(source), key(0))
                .fulfil(batch, &roster_snapshot)
                .unwrap(),
        )
        .ok()
    }
}

fn proposal(
    governance: &Governance,
    site: u8,
    (change, attachment): (Change, Attachment),
) -> ConfigChange {
    let proposal = governance.propose(SiteId(site.into()), change, 0, u64::MAX);
    ConfigChange::propose(proposal, attachment, ORIGIN, &key(site))
}

/// A site that has a client request of every kind to run, and trains in no time.
struct Hospital {
    rules: Site,
    requests: Vec<ClientRequest>,
    /// What it proposes after those.
    changes: Vec<(Change, Attachment)>,
    now: Millis,
}

impl Hospital {
    fn new() -> Self {
        let incarnation = Incarnation {
            site: SiteId(1),
            run: 0,
        };
        let founding = Governance::new(ORIGIN, &[key(1).verifying_key()], None, plan(0).name());
        let (origin, signer) = (ORIGIN.into(), Box::new(key(1)));
        let mut rules = Site::new(
            site::Settings {
                incarnation,
                origin,
                founding,
                signer,
                identity: Box::new(key(1)),
                secret: [0; 32],
                lease_ms: LEASE_MS,
            },
            site::Memory::default(),
        );
        rules.greeted();
        let (unknown, candidate) = (Digest::default(), plan(1).name());
        let changes = vec![
            (Change::Switch(candidate), Attachment::None),
            (Change::Train(candidate), Attachment::Plan(plan(1))),
            Ticket(key(3)).invitation(None, tamsin_protocol::Succession::New, [0; 32]),
        ];
        let approval = Approval::sign(unknown, SiteId(1), &key(1));
        let requests = vec![
            ClientRequest::Reconfigure(ConfigChange::Approve(unknown, approval)),
            ClientRequest::Reconfigure(ConfigChange::Withdraw(unknown)),
            ClientRequest::Query(Query::Version(Digest::default())),
            ClientRequest::Erase(vec![PATIENT.into()]),
            ClientRequest::Confirm(vec![(PATIENT, first_holding())]),
            ClientRequest::Enrol(vec![PATIENT]),
        ];
        Self {
            rules,
            requests,
            changes,
            now: 0,
        }
    }

    fn step(&mut self, messages: Vec<ToSite>) -> Vec<ToHub> {
        self.now += STEP_MS;
        messages
            .into_iter()
            .for_each(|message| self.rules.receive(self.now, message, &EmptyDisk));
        if self.now.is_multiple_of(4 * STEP_MS) && self.now > 6 * STEP_MS {
            let governance = self.rules.governance();
            let propose = |change| ClientRequest::Reconfigure(proposal(governance, 1, change));
            if let Some(request) = (self.requests.pop()).or_else(|| self.changes.pop().map(propose))
            {
                self.rules.submit(self.now, request);
            }
        }
        self.rules.advance(self.now, &EmptyDisk);
        let mut sent = Vec::new();
        for output in self.rules.take_outputs() {
            match output {
                site::Output::Send(message) => sent.push(message),
                site::Output::Hangup => self.rules.greeted(),
                site::Output::Recall(_) => {
                    self.rules
                        .recalled(site::Recalled::Receipts(Vec::new(), Vec::new(), None))
                }
                site::Output::RecallCopies(..) => self
                    .rules
                    .recalled(site::Recalled::Copies(Vec::new(), None)),
                site::Output::Keep { page, .. } => self.rules.kept(self.now, Some(page.next)),
                site::Output::Install { version, .. } => self.rules.released(version.log_index),
                site::Output::Erase {
                    batch, pseudonyms, ..
                } => {
                    let shards = vec![ShardHead {
                        slices: 1,
                        checkpoint: Digest([batch as u8; 32]),
                    }];
                    let (spec, parts) = (plan(0).spec.name(), Parts::default());
                    let contribution =
                        Contribution::new(&[0; 32], spec, 1, shards, Vec::new(), parts);
                    let purges = vec![Purge {
                        pseudonyms,
                        retirements: Vec::new(),
                    }];
                    self.rules.purged(self.now, purges.clone());
                    self.rules.contributed(batch, Arc::new(contribution));
                    self.rules.retrained(purges);
                }
                _ => {}
            }
        }
        sent
    }
}

/// All that an honest pair says, step by step, and writes.
#[derive(Default)]
struct Conversation {
    to_hub: Vec<Vec<ToHub>>,
    to_site: Vec<Vec<ToSite>>,
    entries: Vec<Vec<u8>>,
    evidence: Option<Evidence>,
}

fn conversation() -> Conversation {
    let (mut hubs, mut hospital, mut talk) =
        (Hubs::new(), Hospital::new(), Conversation::default());
    let mut replies = Vec::new();
    for _ in 0..54 {
        talk.to_site.push(replies.clone());
        let sent = hospital.step(replies);
        talk.to_hub.push(sent.clone());
        replies = hubs.step(sent);
        talk.evidence = talk.evidence.or_else(|| hubs.evidence());
        replies.retain(|reply| *reply != ToSite::Greeting);
    }
    let state = hubs.leader.state();
    assert!(
        state.status(PATIENT).unwrap().completed_ms.is_some()
            && state.member(SiteId(1)).unwrap().removed
    );
    Conversation {
        entries: hubs.entries,
        ..talk
    }
}

/// Plays as many steps as the input has before its first malformed one.
fn replay<M: Serialize + DeserializeOwned + 'static, Peer: 'static, R: 'static>(
    honest: Vec<Vec<M>>,
    start: fn() -> Peer,
    step: fn(&mut Peer, Vec<M>) -> R,
) -> Target {
    let seed: Vec<u8> = honest
        .iter()
        .flat_map(|step| postcard::to_stdvec(step).unwrap())
        .collect();
    Target::new([seed], move |mut input| {
        let mut peer = start();
        while let Ok((messages, rest)) = postcard::take_from_bytes(input) {
            step(&mut peer, messages);
            input = rest;
        }
        input.is_empty()
    })
}

pub fn to_hub() -> Target {
    replay(conversation().to_hub, Hubs::new, Hubs::step)
}

pub fn to_site() -> Target {
    replay(conversation().to_site, Hospital::new, Hospital::step)
}

pub fn entry() -> Target {
    Target::new(conversation().entries, |input| {
        Entry::from_bytes(input)
            .map(|entry| entry.fact_tree())
            .is_ok()
    })
}

/// The issuing site can sign whatever it likes, so the checks behind its signature get every input
/// too.
pub fn certificate() -> Target {
    let (hubs, sites) = (vec![key(0).verifying_key()], vec![key(1).verifying_key()]);
    let trust = Trust {
        names: Default::default(),
        origin: ORIGIN.into(),
        hubs,
        sites,
        terms: Default::default(),
    };
    let genuine = Signed::new(
        Certificate::from(conversation().evidence.unwrap()),
        ORIGIN,
        SiteId(1),
        &key(1),
    );
    Target::new([serde_json::to_vec(&genuine).unwrap()], move |input| {
        let valid = tamsin_proof::verify(input, &trust).is_ok();
        if let Ok(parsed) = Signed::<Certificate>::parse(input) {
            assert_eq!(valid, parsed == genuine);
            assert_eq!(
                parsed.content.check(SiteId(1), &trust).is_ok(),
                parsed.content == genuine.content
            );
        }
        valid
    })
}
