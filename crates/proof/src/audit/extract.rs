//! The hub's word on what the ledger has of one site. It reaches the auditor through that site, so
//! it is signed.

use ed25519_dalek::{Signature, Signer, SigningKey};
use serde::{Deserialize, Serialize};
use tamsin_founding::Trust;
use tamsin_protocol::governance::Record;
use tamsin_protocol::{
    Digest, Entry, Manifest, ModelSpec, Pseudonym, RosterStatus, ShardHead, ShardId, SiteId,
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

/// One answer lists this many patients, in half a megabyte, which crosses a narrow link in the time that a question has.
pub(crate) const PART_PATIENTS: usize = 1 << 15;

/// One answer to [`Wanted::Extract`](tamsin_protocol::Wanted::Extract).
#[derive(Default, Serialize, Deserialize)]
pub struct ExtractPart {
    held: Vec<Pseudonym>,
    unpurged: Vec<Pseudonym>,
    erased: Vec<Pseudonym>,
    /// The last part has the extract, and the annex without those three lists.
    end: Option<(SignedExtract, Annex)>,
}

impl ExtractPart {
    /// Adds the `next` part.
    pub fn extend(&mut self, next: Self) {
        self.held.extend(next.held);
        self.unpurged.extend(next.unpurged);
        self.erased.extend(next.erased);
        self.end = next.end;
    }

    /// The extract and its annex, once the last part has been added.
    pub fn take_whole(&mut self) -> Option<(SignedExtract, Annex)> {
        let (extract, annex) = self.end.take()?;
        Some((extract, std::mem::take(self).fill(annex)))
    }

    fn fill(mut self, annex: Annex) -> Annex {
        // Erased stays are on no roster, and come last.
        for list in [&mut self.held, &mut self.unpurged, &mut self.erased] {
            list.sort();
        }
        Annex {
            held: self.held,
            unpurged: self.unpurged,
            erased: self.erased,
            ..annex
        }
    }

    fn of(listings: Vec<(Pseudonym, RosterStatus)>, purges_may_wait: bool) -> Self {
        let mut part = Self::default();
        for (pseudonym, listing) in listings {
            if purges_may_wait && listing == RosterStatus::Owed {
                part.unpurged.push(pseudonym);
            }
            match listing {
                RosterStatus::Held(_) | RosterStatus::Owed => part.held.push(pseudonym),
                RosterStatus::Purged | RosterStatus::Attested => part.erased.push(pseudonym),
            }
        }
        part
    }
}

/// An extract that is being handed out, all from one snapshot of the state.
pub(crate) struct ExtractUnderWay {
    state: State,
    site: SiteId,
    nonce: Digest,
    parts_given: u32,
    /// The patients of the roster who are in none of those.
    rest: std::vec::IntoIter<Pseudonym>,
    given: ExtractPart,
}

impl ExtractUnderWay {
    pub(crate) fn new(state: State, site: SiteId, nonce: Digest) -> Self {
        let roster = state
            .member(site)
            .into_iter()
            .flat_map(|it| it.roster.iter());
        Self {
            rest: Vec::from_iter(roster.map(Pseudonym)).into_iter(),
            state,
            site,
            nonce,
            parts_given: 0,
            given: ExtractPart::default(),
        }
    }

    /// Whether this `part` of the extract with this `nonce` is its next.
    pub(crate) fn is_at(&self, nonce: Digest, part: u32) -> bool {
        (self.nonce, self.parts_given) == (nonce, part)
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.rest.len() == 0
    }

    pub(crate) fn next_part(
        &mut self,
        archive: &mut Archive,
        key: &SigningKey,
    ) -> Result<ExtractPart, Unprovable> {
        let (state, site) = (&self.state, self.site);
        let patients = Vec::from_iter(self.rest.by_ref().take(PART_PATIENTS));
        let mut listings = state.erasures().listings(site, &patients);
        if self.has_ended() {
            listings.extend(state.stay_listings(site));
        }
        let purges_may_wait = state.plans().serving.spec.serve_while_retraining_ms() > 0;
        let mut part = ExtractPart::of(listings, purges_may_wait);
        self.given.held.extend(&part.held);
        self.given.unpurged.extend(&part.unpurged);
        self.given.erased.extend(&part.erased);
        self.parts_given += 1;
        if self.has_ended() {
            let annex = self.annex_without_roster();
            let digest = std::mem::take(&mut self.given).fill(annex.clone()).digest();
            part.end = Some((self.sign(digest, archive, key)?, annex));
        }
        Ok(part)
    }

    fn annex_without_roster(&self) -> Annex {
        let state = &self.state;
        let reprieves = state.reprieves_at(self.site);
        Annex {
            spec: state.plans().serving.spec.clone(),
            budget: state.plans().serving.budget,
            hospitals: state.members().filter(|(_, it)| !it.removed).count(),
            has_candidate: state.plans().candidate.is_some(),
            membership: state.governance().membership_records(),
            held: Vec::new(),
            set_aside: state.set_aside_at(self.site),
            unpurged: Vec::new(),
            reprieved: reprieves.map(|reprieve| reprieve.pseudonym).collect(),
            erased: Vec::new(),
        }
    }

    fn sign(
        &self,
        annex: Digest,
        archive: &mut Archive,
        key: &SigningKey,
    ) -> Result<SignedExtract, Unprovable> {
        let (state, site) = (&self.state, self.site);
        let slot = state
            .member(site)
            .and_then(|it| it.slot_at(state.last_index()));
        let included = slot.and_then(|(log_index, name)| Some((log_index, name?)));
        let slot = included.map(|(log_index, name)| {
            let manifest = Entry::manifest_at(log_index, site, |it| archive.read(it))?;
            Ok((name, manifest.ok_or(Unprovable::Mismatch(log_index))?))
        });
        let extract = Extract {
            site,
            nonce: self.nonce,
            head: state.head(),
            time_ms: state.time_ms(state.last_index()).unwrap_or(0),
            slot: slot.transpose()?,
            annex,
        };
        Ok(SignedExtract {
            signature: key.sign(&statement(&extract, state.origin())),
            extract,
        })
    }
}
