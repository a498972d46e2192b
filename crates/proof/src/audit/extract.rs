//! The hub's word on what the ledger has of one site. It reaches the auditor through that site, so
//! it is signed.

use ed25519_dalek::{Signature, Signer, SigningKey};
use serde::{Deserialize, Serialize};
use tamsin_founding::Trust;
use tamsin_protocol::governance::Record;
use tamsin_protocol::{
    Digest, Entry, LogIndex, Manifest, ModelSpec, Pseudonym, RosterStatus, ShardHead, ShardId,
    SiteId,
};
use tamsin_state::State;
use tamsin_transparency::Head;

use crate::archive::{Archive, Unprovable};
use crate::encoding::encode;

/// One site's commitments at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extract {
    /// Whose.
    pub site: SiteId,
    /// The auditor's random number, which shows that this is no old extract.
    pub nonce: Digest,
    /// The ledger at that moment.
    pub head: Head,
    /// The time of its last entry.
    pub time_ms: u64,
    /// The name and manifest of the site's contribution to the newest version, unless it is
    /// withdrawn.
    pub slot: Option<(Digest, Manifest)>,
    /// The hash of the [`Annex`].
    pub annex: Digest,
}

impl Extract {
    /// The checkpoint that a shard contributes, if it is in service.
    pub fn committed(&self, shard: ShardId) -> Option<ShardHead> {
        let (_, manifest) = self.slot.as_ref()?;
        let (_, head) = manifest.heads().find(|&(id, _)| id == shard)?;
        (head.slices > 0).then_some(head)
    }
}

/// What an auditor needs besides, and a report leaves out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Annex {
    /// What the federation trains.
    pub spec: ModelSpec,
    /// What each hospital's members may cost.
    pub budget: tamsin_protocol::Budget,
    /// How many hospitals belong, which can make that less.
    pub hospitals: usize,
    /// Whether a candidate trains beside it.
    pub has_candidate: bool,
    /// How the sites that are not founders joined.
    pub membership: Vec<Record>,
    /// The patients that the site may hold, or has yet to attest for, in order.
    pub held: Vec<Pseudonym>,
    /// Those of them that wait in drafts, and that it must not train on, in order.
    pub set_aside: Vec<Pseudonym>,
    /// Those of them whom it must not train on because they are erased, in order. They are listed only if
    /// members serve while retraining, since otherwise their records are gone within moments.
    pub unpurged: Vec<Pseudonym>,
    /// Those of either kind whom its members may still have seen.
    pub reprieved: Vec<Pseudonym>,
    /// The patients that it has attested are gone from its files, retrained or not, in order.
    pub erased: Vec<Pseudonym>,
}

impl Annex {
    /// Whether the site has attested that this patient is gone.
    pub fn is_erased(&self, pseudonym: &Pseudonym) -> bool {
        self.erased.binary_search(pseudonym).is_ok()
    }

    /// Whether the site has ever enrolled this patient.
    pub fn is_listed(&self, pseudonym: &Pseudonym) -> bool {
        self.held.binary_search(pseudonym).is_ok() || self.is_erased(pseudonym)
    }

    /// Its hash.
    pub fn digest(&self) -> Digest {
        Digest::of("tamsin annex 1", &[&encode(self)])
    }
}

/// An extract under a hub's signature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedExtract {
    /// What is signed.
    pub extract: Extract,
    #[serde(with = "tamsin_transparency::signature")]
    signature: Signature,
}

impl SignedExtract {
    /// Whether a hub of this federation signed it.
    pub fn is_genuine(&self, trust: &Trust) -> bool {
        let statement = statement(&self.extract, &trust.origin);
        trust
            .hubs
            .iter()
            .any(|hub| hub.verify_strict(&statement, &self.signature).is_ok())
    }
}

fn statement(extract: &Extract, origin: &str) -> Vec<u8> {
    encode(&("tamsin extract 1", origin, extract))
}

/// An extract that still lacks what only the archive has.
pub(crate) struct UnsignedExtract {
    extract: Extract,
    annex: Annex,
    included: Option<(LogIndex, Digest)>,
}

impl UnsignedExtract {
    pub(crate) fn new(state: &State, site: SiteId, nonce: Digest) -> Option<Self> {
        let included = state
            .member(site)?
            .slot_at(state.last_index())
            .and_then(|(log_index, name)| Some((log_index, name?)));
        let (mut held, mut erased, mut unpurged) = (Vec::new(), Vec::new(), Vec::new());
        let purges_may_wait = state.plans().serving.spec.serve_while_retraining_ms() > 0;
        for (pseudonym, listing) in state.listings(site) {
            if purges_may_wait && listing == RosterStatus::Owed {
                unpurged.push(pseudonym);
            }
            match listing {
                RosterStatus::Held(_) | RosterStatus::Owed => held.push(pseudonym),
                RosterStatus::Purged | RosterStatus::Attested => erased.push(pseudonym),
            }
        }
        let annex = Annex {
            spec: state.plans().serving.spec.clone(),
            budget: state.plans().serving.budget,
            hospitals: state
                .members()
                .filter(|(_, member)| !member.removed)
                .count(),
            has_candidate: state.plans().candidate.is_some(),
            membership: state.governance().membership_records(),
            held,
            set_aside: state.set_aside_at(site),
            unpurged,
            reprieved: state
                .reprieves_at(site)
                .map(|reprieve| reprieve.pseudonym)
                .collect(),
            erased,
        };
        let (head, time_ms) = (state.head(), state.time_ms(state.last_index())?);
        Some(Self {
            extract: Extract {
                site,
                nonce,
                head,
                time_ms,
                slot: None,
                annex: Digest::default(),
            },
            annex,
            included,
        })
    }

    pub(crate) fn sign(
        self,
        archive: &mut Archive,
        origin: &str,
        key: &SigningKey,
    ) -> Result<(SignedExtract, Annex), Unprovable> {
        let Self {
            extract,
            annex,
            included,
        } = self;
        let slot = included.map(|(log_index, name)| {
            let manifest =
                Entry::manifest_at(log_index, extract.site, |log_index| archive.read(log_index))?;
            Ok((name, manifest.ok_or(Unprovable::Mismatch(log_index))?))
        });
        let slot = slot.transpose()?;
        let extract = Extract {
            slot,
            annex: annex.digest(),
            ..extract
        };
        Ok((
            SignedExtract {
                signature: key.sign(&statement(&extract, origin)),
                extract,
            },
            annex,
        ))
    }
}
