//! A small federation whose ledger the tests write by hand, holding every key.

use ed25519_dalek::SigningKey;
use serde_json::Value;
use tamsin_founding::Trust;
use tamsin_protocol::{
    Attestation, Attested, Claim, Commitment, Departure, Digest, Entry, ErasureRequest, Event,
    Genesis, Layout, Manifest, ModelSpec, Pseudonym, Publication, Retirement, RosterSignature,
    RosterSnapshot, ShardHead, SignedHead, Signer, SiteId, SiteRoster, SlotChange, TrainingPlan,
    Wanted, Work,
};
use tamsin_state::State;

use crate::{Certificate, Content, Evidence, Explanation, Invalid, ProofTask, Prover, Signed};

pub const ORIGIN: &str = "tamsin/test";
pub const SITES: [SiteId; 4] = [SiteId(1), SiteId(2), SiteId(3), SiteId(4)];
pub const ISSUER: SiteId = SiteId(1);
/// Not a site: stands for the hub where a key is wanted.
pub const HUB: SiteId = SiteId(0);
const LAYOUT: Layout = Layout {
    shards: 2,
    slices: 3,
};

pub fn key(of: SiteId) -> SigningKey {
    SigningKey::from_bytes(&[of.0 as u8; 32])
}

pub fn signer(of: SiteId) -> Signer {
    Box::new(key(of))
}

pub fn trust() -> Trust {
    let public = |of| key(of).verifying_key();
    Trust {
        names: Default::default(),
        origin: ORIGIN.into(),
        hubs: vec![public(HUB)],
        sites: SITES.map(public).into(),
        terms: Default::default(),
    }
}

pub fn patient(number: u32) -> Pseudonym {
    let hash = Digest::of("patient", &[&number.to_le_bytes()]);
    Pseudonym(std::array::from_fn(|index| hash.0[index]))
}

fn digest(number: u64) -> Digest {
    Digest::of("test", &[&number.to_le_bytes()])
}

pub fn issue<T: Content>(content: T) -> Signed<T> {
    Signed::new(content, ORIGIN, ISSUER, &key(ISSUER))
}

/// The verdict on evidence that the issuing site signs without looking.
pub fn judge(evidence: Evidence) -> Result<Explanation, Invalid> {
    crate::verify(
        &serde_json::to_vec(&issue(Certificate::from(evidence))).unwrap(),
        &trust(),
    )
}

#[derive(Clone)]
pub struct Story {
    pub state: State,
    entries: Vec<Entry>,
}

impl Story {
    pub fn new() -> Self {
        let spec = ModelSpec {
            learner: "mlp".into(),
            seed: 1,
            features: String::new(),
            settings: String::new(),
            base: None,
        };
        let plan = TrainingPlan {
            spec,
            layout: LAYOUT,
            budget: tamsin_protocol::Budget::WHOLE,
        };
        let genesis = Genesis {
            origin: ORIGIN.into(),
            sites: trust().sites,
            plan,
            lease_ms: 5_000,
            approvals: None,
        };
        let mut story = Self {
            state: State::new(&genesis),
            entries: Vec::new(),
        };
        story.write(
            [
                Event::Genesis(genesis),
                Event::Survey,
                Event::Surveyed {
                    unheard: Vec::new(),
                },
            ]
            .into_iter()
            .chain(SITES.map(|site| Event::Vouch { site })),
        );
        story
    }

    pub fn write(&mut self, events: impl IntoIterator<Item = Event>) {
        let time_ms = 1_800_000_000_000 + 1_000 * self.state.last_index();
        let entry = Entry {
            time_ms,
            events: events.into_iter().collect(),
        };
        self.state.apply(&entry);
        self.entries.push(entry);
    }

    pub fn enrol(&mut self, site: SiteId, patients: impl IntoIterator<Item = u32>) {
        let pseudonyms: Vec<Pseudonym> = patients.into_iter().map(patient).collect();
        let added: Vec<_> = pseudonyms.iter().map(|pseudonym| pseudonym.0).collect();
        let root = self.state.member(site).unwrap().roster.root_with(&added);
        self.write([Event::Enrol {
            site,
            pseudonyms,
            commitment: Commitment::sign(root, site, ORIGIN, &signer(site)),
        }]);
    }

    pub fn request(&mut self, patients: impl IntoIterator<Item = u32>) {
        let accepted_ms = self.entries.last().unwrap().time_ms + 1_000;
        let requests = patients
            .into_iter()
            .map(|number| ErasureRequest::new(patient(number), accepted_ms));
        self.write([Event::Erase {
            site: SiteId(2),
            requests: requests.collect(),
            restored: false,
        }]);
    }

    /// Asks for the first of `identifiers`, which are one person.
    pub fn request_person(&mut self, identifiers: &[u32]) {
        let accepted_ms = self.entries.last().unwrap().time_ms + 1_000;
        let person: Vec<Pseudonym> = identifiers.iter().copied().map(patient).collect();
        let new = person
            .iter()
            .filter(|&&member| self.state.erasures().get(member).is_none());
        let requests = new.map(|&pseudonym| ErasureRequest {
            asked: pseudonym == person[0],
            linked: true,
            ..ErasureRequest::new(pseudonym, accepted_ms)
        });
        let erase = Event::Erase {
            site: SiteId(2),
            requests: requests.collect(),
            restored: false,
        };
        self.write([erase, Event::Person(person)]);
    }

    /// Publishes a version in which `site` is clean of all its pending erasures.
    pub fn publish_clean(&mut self, site: SiteId) {
        let name = digest(self.state.last_index());
        let shards = vec![
            ShardHead {
                slices: LAYOUT.slices,
                checkpoint: name
            };
            2
        ];
        let manifest = Manifest {
            spec: digest(0),
            shards,
            slices: LAYOUT.slices,
            ..Manifest::default()
        };
        let clean_through = self.state.erasures().last_erasure(site);
        let slot = self.state.member(site).unwrap().slot;
        let changes = vec![SlotChange::new(
            site,
            slot,
            clean_through,
            Some((name, &manifest)),
        )];
        self.write([
            Event::Describe { site, manifest },
            Event::Publish(Publication { name, changes }),
        ]);
    }

    pub fn departure(&self, site: SiteId) -> Departure {
        Departure {
            site,
            cosigned: SignedHead::sign(self.state.head(), ORIGIN, &signer(site)),
        }
    }

    pub fn fence(&mut self, departures: impl IntoIterator<Item = Departure>) {
        self.write([Event::Fence {
            watermark: self.state.watermark(),
            departures: departures.into_iter().collect(),
        }]);
    }

    /// Has `site` attest all that it owes, in purges of three patients.
    pub fn attest(&mut self, site: SiteId) {
        self.claim(site, Claim::Retrained);
    }

    /// The same for either claim. An early purge names other checkpoints than the retraining.
    pub fn claim(&mut self, site: SiteId, claim: Claim) {
        let erasures = self.state.erasures();
        let all = erasures.all().iter().map(|(pseudonym, _)| pseudonym);
        let owed: Vec<Pseudonym> = all
            .filter(|&pseudonym| erasures.listing(site, pseudonym).awaits(claim))
            .collect();
        let purge = |(pseudonyms, number): (&[Pseudonym], u64)| {
            let heads = |base| {
                [2, 3]
                    .map(|slices| ShardHead {
                        slices,
                        checkpoint: digest(base + number),
                    })
                    .into()
            };
            let (retired, replacements) = match claim {
                Claim::Purged => (heads(3 << 32), Vec::new()),
                Claim::Retrained => (heads(1 << 32), heads(2 << 32)),
            };
            let retirement = Retirement {
                spec: digest(0),
                layout: LAYOUT,
                shard: 1,
                retired,
                replacements,
            };
            Attested {
                pseudonyms: pseudonyms.into(),
                work: Work::Listed(vec![retirement]),
            }
        };
        let purges = owed.chunks(3).zip(0..).map(purge).collect();
        let attestation = Attestation::sign(
            claim,
            purges,
            self.state.head(),
            site,
            ORIGIN,
            &signer(site),
        );
        self.write([Event::Attest { site, attestation }]);
    }

    /// A snapshot that the `present` sites answer.
    pub fn roster_snapshot(&self, present: &[SiteId]) -> RosterSnapshot {
        let head = self.state.head();
        let sites = self.state.members().map(|(site, member)| SiteRoster {
            key: member.key,
            roster: member.roster.clone(),
            commitment: member.commitment,
            roster_signature: (present.contains(&site)).then(|| {
                RosterSignature::sign(head, member.roster.root(), site, ORIGIN, &signer(site))
            }),
        });
        RosterSnapshot {
            head: SignedHead::sign(head, ORIGIN, &signer(HUB)),
            tree: self.state.tree().clone(),
            header: self.state.header().unwrap(),
            sites: sites.collect(),
            membership: self.state.governance().membership_records(),
        }
    }

    pub fn prove<T: serde::de::DeserializeOwned>(
        &self,
        wanted: Wanted,
        roster_snapshot: &RosterSnapshot,
    ) -> T {
        let (proof_task, _) = ProofTask::new(&self.state, ISSUER, wanted).unwrap();
        crate::decode(&self.prover().fulfil(proof_task, roster_snapshot).unwrap()).unwrap()
    }

    pub fn prover(&self) -> Prover {
        let entries = self.entries.clone();
        let source = move |log_index| Ok(entries[log_index as usize - 1].clone());
        Prover::new(Box::new(source), key(HUB))
    }

    pub fn evidence(&self, number: u32, roster_snapshot: &RosterSnapshot) -> Evidence {
        self.prove(Wanted::Certificate(patient(number)), roster_snapshot)
    }
}

/// Every document that differs from `value` by one small change, with the path of that change.
pub fn mutants(value: &Value) -> Vec<(String, Value)> {
    let mut found: Vec<(String, Value)> = Vec::new();
    let mut here = |change: &str, mutant: Value| found.push((format!(" {change}"), mutant));
    here(
        "nulled",
        if value.is_null() {
            0.into()
        } else {
            Value::Null
        },
    );
    match value {
        Value::Null => {}
        Value::Bool(truth) => here("flipped", (!truth).into()),
        Value::Number(number) => {
            let number = number.as_u64().unwrap();
            [number.wrapping_sub(1), number + 1, u64::MAX]
                .into_iter()
                .for_each(|other| here("changed", other.into()));
        }
        Value::String(text) => {
            for at in [0, text.len() / 2, text.trim_end_matches('=').len() - 1] {
                let other = if &text[at..=at] == "1" { "2" } else { "1" };
                here(
                    "changed",
                    format!("{}{other}{}", &text[..at], &text[at + 1..]).into(),
                );
            }
            here("lengthened", format!("{text} ").into());
        }
        Value::Array(items) => {
            here("padded", [&items[..], &[Value::Null]].concat().into());
            for (at, item) in items.iter().enumerate() {
                let spliced =
                    |with: &[Value]| Value::from([&items[..at], with, &items[at + 1..]].concat());
                found.push((format!("/{at} dropped"), spliced(&[])));
                found.push((
                    format!("/{at} repeated"),
                    spliced(&[item.clone(), item.clone()]),
                ));
                found.extend(
                    mutants(item)
                        .into_iter()
                        .map(|(path, mutant)| (format!("/{at}{path}"), spliced(&[mutant]))),
                );
            }
        }
        Value::Object(fields) => {
            let with = |name: &str, field: Option<Value>| {
                let mut fields = fields.clone();
                fields.remove(name);
                fields.extend(field.map(|field| (name.to_owned(), field)));
                Value::Object(fields)
            };
            here("extended", with("999", Some(Value::Array(Vec::new()))));
            for (name, field) in fields {
                found.push((format!("/{name} dropped"), with(name, None)));
                found.extend(
                    mutants(field)
                        .into_iter()
                        .map(|(path, mutant)| (format!("/{name}{path}"), with(name, Some(mutant)))),
                );
            }
        }
    }
    found
}
