//! The entries of a made-up history.
//!
//! They have the shapes and sizes of real ones. Their signatures and roster roots are random bytes,
//! which a hub does not check when it reads its own ledger.

use std::collections::BTreeMap;
use std::ops::Range;

use ed25519_dalek::Signature;
use tamsin_protocol::{
    Attestation, Attested, Author, Claim, Commitment, Departure, Digest, Entry, ErasureRequest,
    Event, Genesis, Holding, LinkState, ListMark, LogIndex, Manifest, PatientLink, Position,
    Pseudonym, Publication, ShardHead, SignedHead, SiteId, Slot, SlotChange, Tag, Vocabulary, Work,
};
use tamsin_transparency::{Hash, Head};

use crate::Shape;

/// A hospital loads this many patients at a time.
const LOAD_PATIENTS: u64 = 5_000;
/// A prime above any number of identifiers, so that its multiples visit each of them once.
const STRIDE: u64 = 4_294_967_291;
const START_MS: u64 = 1_500_000_000_000;

pub(crate) struct History {
    pub(crate) shape: Shape,
    pub(crate) genesis: Genesis,
}

fn random_bytes<const N: usize>(purpose: u8, number: u64) -> [u8; N] {
    let (mut hasher, mut bytes) = (blake3::Hasher::new(), [0; N]);
    hasher.update(&[purpose]).update(&number.to_le_bytes());
    hasher.finalize_xof().fill(&mut bytes);
    bytes
}

fn signature(log_index: LogIndex, site: SiteId, purpose: u8) -> Signature {
    Signature::from_bytes(&random_bytes(purpose, log_index << 16 | u64::from(site.0)))
}

pub(crate) fn pseudonym(patient: u64) -> Pseudonym {
    Pseudonym(random_bytes(0, patient))
}

fn entry(log_index: LogIndex, events: Vec<Event>) -> Entry {
    Entry {
        time_ms: START_MS + log_index,
        events,
    }
}

/// The part with this `number` when `all` are divided into parts of `size`.
fn part(all: u64, size: u64, number: u64) -> Range<u64> {
    number * size..all.min((number + 1) * size)
}

impl History {
    /// How many steps there are: the founding, then every load, and then every batch of erasures.
    pub(crate) fn steps(&self) -> u64 {
        1 + self.loads() + self.shape.requests.div_ceil(self.shape.batch)
    }

    fn loads(&self) -> u64 {
        self.shape.identifiers.div_ceil(LOAD_PATIENTS)
    }

    /// The entries of one step.
    pub(crate) fn entries(&self, step: u64) -> Vec<Entry> {
        let Shape {
            identifiers,
            requests,
            batch,
            ..
        } = self.shape;
        match step.checked_sub(1 + self.loads()) {
            None if step == 0 => vec![self.founding()],
            None => vec![self.load(part(identifiers, LOAD_PATIENTS, step - 1), step + 1)],
            Some(number) => {
                let erased_at = 2 + self.loads() + 3 * number;
                self.erasures(part(requests, batch, number), erased_at)
                    .into()
            }
        }
    }

    fn founding(&self) -> Entry {
        let mut events = vec![
            Event::Genesis(self.genesis.clone()),
            Event::Vocabulary(Vocabulary::THIRD),
            Event::Vocabulary(Vocabulary::FOURTH),
            Event::Survey,
            Event::Surveyed {
                unheard: Vec::new(),
            },
            Event::BeginSettingAside,
        ];
        events.extend(self.sites().map(|site| Event::Vouch { site }));
        entry(1, events)
    }

    fn sites(&self) -> impl Iterator<Item = SiteId> {
        (1..=self.shape.sites).map(SiteId)
    }

    /// The patient whom the request with this number erases.
    pub(crate) fn patient_of(&self, request: u64) -> u64 {
        request * STRIDE % self.shape.identifiers
    }

    /// One patient in five is held by two hospitals.
    pub(crate) fn holders(&self, patient: u64) -> impl Iterator<Item = SiteId> {
        let first = patient / LOAD_PATIENTS;
        let holders = first..=first + u64::from(patient.is_multiple_of(5));
        holders.map(|holder| SiteId((holder % u64::from(self.shape.sites)) as u16 + 1))
    }

    fn by_holder(&self, patients: impl Iterator<Item = u64>) -> BTreeMap<SiteId, Vec<Pseudonym>> {
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for patient in patients {
            for site in self.holders(patient) {
                held.entry(site).or_default().push(pseudonym(patient));
            }
        }
        held
    }

    /// Enrols and confirms `patients`, and makes their share of the links.
    fn load(&self, patients: Range<u64>, log_index: LogIndex) -> Entry {
        let Shape {
            identifiers, links, ..
        } = self.shape;
        let numbers = patients.start * links / identifiers..patients.end * links / identifiers;
        let mut events = vec![Event::Link(
            numbers.map(|number| link(number, log_index)).collect(),
        )];
        for (site, pseudonyms) in self.by_holder(patients) {
            let seal = |&pseudonym: &Pseudonym| {
                let key = blake3::hash(&pseudonym.0);
                (pseudonym, Holding::default().seal(key.as_bytes()))
            };
            let seals = pseudonyms.iter().map(seal).collect();
            let commitment = Commitment {
                root: Hash(random_bytes(1, log_index)),
                signature: signature(log_index, site, 2),
            };
            events.push(Event::Enrol {
                site,
                pseudonyms,
                commitment,
            });
            events.push(Event::Confirm { site, seals });
        }
        entry(log_index, events)
    }

    /// The three entries from `erased_at` on that take these requests to their completion.
    pub(crate) fn erasures(&self, requests: Range<u64>, erased_at: LogIndex) -> [Entry; 3] {
        let (published_at, fenced_at) = (erased_at + 1, erased_at + 2);
        let asker = SiteId((erased_at % u64::from(self.shape.sites)) as u16 + 1);
        let patients = requests.map(|request| self.patient_of(request));
        let request = |patient| ErasureRequest::new(pseudonym(patient), START_MS + erased_at);
        let erase = Event::Erase {
            site: asker,
            requests: patients.clone().map(request).collect(),
            restored: false,
        };
        let name = Digest(random_bytes(3, published_at));
        let head = Head {
            size: published_at,
            root: Hash(random_bytes(4, published_at)),
            watermark: published_at,
            epoch: 0,
        };
        let departure = |site| {
            let signature = signature(fenced_at, site, 5);
            Departure {
                site,
                cosigned: SignedHead { head, signature },
            }
        };
        let signers = self.sites().take(self.shape.signers.into());
        let mut ending = vec![Event::Fence {
            watermark: published_at,
            departures: signers.map(departure).collect(),
        }];
        let (mut publication, mut changes) = (Vec::new(), Vec::new());
        for (site, pseudonyms) in self.by_holder(patients) {
            let checkpoint = Digest(random_bytes(6, published_at << 16 | u64::from(site.0)));
            let manifest = self.manifest(checkpoint);
            let contribution = Some((checkpoint, &manifest));
            changes.push(SlotChange::new(
                site,
                Slot::default(),
                erased_at,
                contribution,
            ));
            publication.push(Event::Describe { site, manifest });
            let purges = vec![Attested {
                pseudonyms,
                work: Work::Abridged(checkpoint),
            }];
            let attestation = Attestation {
                claim: Claim::Retrained,
                head,
                root: Attestation::tree(&purges).root(),
                purges,
                signature: signature(fenced_at, site, 7),
            };
            ending.push(Event::Attest { site, attestation });
        }
        publication.push(Event::Publish(Publication { name, changes }));
        [
            entry(erased_at, vec![erase]),
            entry(published_at, publication),
            entry(fenced_at, ending),
        ]
    }

    fn manifest(&self, checkpoint: Digest) -> Manifest {
        let plan = &self.genesis.plan;
        let slices = plan.layout.slices;
        Manifest {
            spec: plan.spec.name(),
            shards: vec![ShardHead { slices, checkpoint }; plan.layout.shards as usize],
            slices,
            ..Manifest::default()
        }
    }
}

/// A link between two further identifiers, which nobody holds or erases.
fn link(number: u64, log_index: LogIndex) -> PatientLink {
    let mut ends = [8, 9].map(|purpose| Pseudonym(random_bytes(purpose, number)));
    ends.sort();
    PatientLink {
        ends,
        systems: [Tag([1; 6]), Tag([2; 6])],
        state: LinkState::Made,
        late: false,
        seconded: false,
        list: ListMark {
            hash: random_bytes(10, number),
            late: false,
        },
        author: Author {
            site: SiteId(1),
            name: Tag([3; 6]),
        },
        position: Position {
            epoch: 0,
            tick: 1_000 * (START_MS + log_index),
        },
    }
}
