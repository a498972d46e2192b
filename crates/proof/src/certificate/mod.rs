//! The certificate of one person's erasure, under all their identifiers.
//!
//! Everything hangs from one head of the ledger, signed by the hub and by every site that could be
//! reached. Facts are tied to it by Merkle proofs, which show other patients' facts only as hashes.

mod addendum;
mod check;
mod explain;
mod gather;
mod holders;
#[cfg(test)]
mod holders_tests;
#[cfg(test)]
mod person_tests;
mod print;
mod supplement;
#[cfg(test)]
mod tests;
mod times;
#[cfg(test)]
mod wait_tests;

use std::collections::{BTreeMap, BTreeSet};

pub use addendum::AddendumSummary;
use ed25519_dalek::{Signature, Signer as _, SigningKey, VerifyingKey};
pub(crate) use gather::ErasureEntries;
pub use holders::{FurtherSummary, Holding, Role};
pub use print::PRINT_STYLE;
use serde::{Deserialize, Deserializer, Serialize};
use tamsin_founding::Trust;
use tamsin_protocol::governance::Record;
use tamsin_protocol::{
    Addendum, Commitment, Departure, Digest, Finding, Header, LogIndex, Position, Pseudonym,
    Remainder, Retirement, SignedHead, SiteId,
};
use tamsin_transparency::{Branch, Hash, Head, RosterProof};

use crate::encoding::encode;
use crate::explanation::{names, timestamp};
use crate::invalid::require;
use crate::{Content, Explanation, Invalid};

const FORMAT_WITH_SUPPLEMENT: &str = "tamsin certificate 5";
const FORMAT_WITH_END_OF_WAIT: &str = "tamsin certificate 6";
const FORMAT_WITH_FURTHER_HOLDERS: &str = "tamsin certificate 7";

/// Proof that one erasure is complete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certificate {
    /// For people. A verifier works it out again.
    pub summary: Summary,
    /// For verifiers.
    pub evidence: Evidence,
}

/// What the evidence amounts to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The erasure's id.
    pub id: Pseudonym,
    /// Whether any hospital held any of the person's identifiers.
    pub outcome: Finding,
    /// How many identifiers the person had, the one asked for included.
    pub identifiers: u32,
    /// Whether a further identifier of the person was NOT erased yet when this was issued: it waited
    /// in a draft, or its own erasure was not complete.
    pub identifiers_remain: bool,
    /// When the request became durable.
    pub accepted_at: String,
    /// When no prediction could owe anything to the patient any more.
    pub fenced_at: String,
    /// When every holder had signed that the records and the checkpoints that saw them were gone.
    /// If the purge had to wait for more than that, it is when the wait ended.
    pub purged_at: String,
    /// When the last holder had also purged and retrained.
    pub completed_at: String,
    /// The hospitals that held the patient under an identifier of this request, or under a linked one
    /// that they had purged by `purged_at`.
    pub holders: Vec<String>,
    /// Whether the ledger lost entries between the request and its completion. The holders are then
    /// those that still knew of the patient, and the versions and checkpoints those of the
    /// steps taken again.
    pub recovered: bool,
    /// The first version that owes nothing to what `holders` had of the patient. With no holder, none ever did.
    pub first_clean_version: Option<Digest>,
    /// The holders that turned up after the completion, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addenda: Vec<AddendumSummary>,
    /// The hospitals that had lost or unexplained records at the time of the completion, and could not say whose.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsure_sites: Vec<String>,
    /// For how long after the request the hospitals had allowed members that saw the patient to go on
    /// serving. It is left out under the strict rule, and is null if a lost ledger took it along.
    #[serde(default = "strict_rule", skip_serializing_if = "is_strict_rule")]
    pub serve_while_retraining_ms: Option<u64>,
    /// The holders of identifiers that other requests erase, and that are or may be this person's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub further_holders: Vec<FurtherSummary>,
}

fn strict_rule() -> Option<u64> {
    Some(0)
}

fn is_strict_rule(duration_ms: &Option<u64>) -> bool {
    *duration_ms == strict_rule()
}

/// What the ledger and the sites say of one erasure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(
    missing_docs,
    reason = "only the id and the holders are of use to other crates"
)]
pub struct Evidence {
    pub id: Pseudonym,
    pub head: SignedHead,
    /// The entry under `head` that is last, and so commits to `rosters`.
    pub last_entry: Included,
    pub request: ErasureRequest,
    /// Absent only if the request says that `id` was linked to no other identifier.
    pub person: Option<Person>,
    /// What was left of the person when the certificate was issued.
    pub remainder: SignedRemainder,
    /// One for every site that joined after the founding, in order.
    pub membership: Vec<Record>,
    /// One for every site ever admitted, in order.
    pub rosters: Vec<RosterExcerpt>,
    /// One for each identifier on each roster, in order of site and then of identifier.
    pub holders: Vec<Holder>,
    /// Absent only if there is no holder.
    pub clearing: Option<Clearing>,
    /// The entry that made it complete. That is none of the above if it waited for a site whose
    /// roster was unknown.
    pub completion: Included,
    /// For the size of each other head that a site signed, the proof that `head` extends it.
    pub history: BTreeMap<u64, Vec<Hash>>,
    /// The entry that first fenced it, if a holder turned up later and `clearing` had to be written
    /// again, or if the fence waited for a chart in a draft to be set aside.
    /// It is left out if absent, so that earlier certificates keep their bytes.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "if_present"
    )]
    pub first_fence: Option<Included>,
    /// Formats 5 to 7 have this. `first_fence` is then present too, since the binary encoding
    /// knows fields only by their order.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "if_present"
    )]
    pub supplement: Option<Supplement>,
    /// The entry that dates the purge, if that had to wait for more than `holders`. Formats 6 and 7 have
    /// this, and `supplement` is then present too.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "if_present"
    )]
    pub end_of_wait: Option<Included>,
    /// Only format 7 has this. `end_of_wait` is then present too, even if the purge did not wait.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "if_present"
    )]
    pub further: Option<Further>,
}

/// The hub's signature covers the field, so one that is damaged cannot pass for absent.
fn if_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(input).unwrap_or(None))
}

/// An entry's header, and its RFC 9162 inclusion proof under the evidence's head.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Included {
    header: Header,
    inclusion: Vec<Hash>,
}

/// Where in the ledger a fact lies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    entry: Included,
    /// From the fact to the header's root of facts.
    branch: Branch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErasureRequest {
    taken_by: SiteId,
    /// Who first took it, if the request itself says so, as one that was restored does.
    asked_at: Option<SiteId>,
    accepted_ms: u64,
    /// Whether a site put it back after the ledger had lost it.
    restored: bool,
    /// Whether somebody asked for this identifier, rather than for one linked to it.
    asked: bool,
    /// Whether the ledger lists a person for it.
    linked: bool,
    position: Position,
    reviewed: bool,
    place: Place,
}

/// The hub's word on the links that the erasure did not follow. No entry of the ledger can show that
/// there are none, so every certificate has it.
///
/// The signature also covers which entry completed the erasure, since no entry says so of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedRemainder {
    #[serde(with = "tamsin_transparency::signature")]
    signature: Signature,
    /// How many entries the ledger had.
    as_of: LogIndex,
    left: Remainder,
}

impl SignedRemainder {
    fn sign(subject: Subject, as_of: LogIndex, left: Remainder, key: &SigningKey) -> Self {
        let signature = key.sign(&Self::statement(subject, as_of, &left));
        Self {
            signature,
            as_of,
            left,
        }
    }

    fn is_by(&self, hub: &VerifyingKey, subject: Subject) -> bool {
        let statement = Self::statement(subject, self.as_of, &self.left);
        hub.verify_strict(&statement, &self.signature).is_ok()
    }

    fn statement(subject: Subject, as_of: LogIndex, left: &Remainder) -> Vec<u8> {
        let Subject { id, head, .. } = subject;
        if let Some(further) = subject.further {
            let rest = (subject.steps, subject.supplement, subject.end_of_wait);
            return encode(&("tamsin remainder 5", id, as_of, left, head, rest, further));
        }
        if let Some(end_of_wait) = subject.end_of_wait {
            let rest = (subject.steps, subject.supplement, end_of_wait);
            return encode(&("tamsin remainder 4", id, as_of, left, head, rest));
        }
        if let Some(supplement) = subject.supplement {
            let steps = subject.steps;
            return encode(&(
                "tamsin remainder 3",
                id,
                as_of,
                left,
                head,
                steps,
                supplement,
            ));
        }
        match subject.steps {
            Some(steps) => encode(&("tamsin remainder 2", id, as_of, left, head, steps)),
            None => encode(&("tamsin remainder 1", id, as_of, left, head)),
        }
    }
}

/// The erasure of which a [`SignedRemainder`] speaks.
#[derive(Clone, Copy)]
struct Subject<'a> {
    id: Pseudonym,
    head: Head,
    /// The entry that completed it, and [`Evidence::first_fence`]. Hubs of earlier releases signed
    /// neither.
    steps: Option<(LogIndex, Option<LogIndex>)>,
    supplement: Option<&'a Supplement>,
    /// See [`Evidence::end_of_wait`].
    end_of_wait: Option<LogIndex>,
    further: Option<&'a Further>,
}

/// Who vouches for the entry that a certificate shows as the completion.
#[derive(Clone, Copy, PartialEq)]
enum Dating {
    ByHub,
    ByIssuer,
}

/// The identifiers that the ledger fixed as one person for this request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Person {
    /// The evidence's own id is among them.
    identifiers: Vec<Pseudonym>,
    place: Place,
    /// The request of each of the others, in order. It is an earlier one if that identifier was
    /// being erased already.
    requests: Vec<ErasureRequest>,
}

/// As much of one site's roster as shows whether the patient is on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RosterExcerpt {
    word: Word,
    /// One for each of the person's identifiers.
    proofs: Vec<RosterProof>,
}

/// A site's word on its roster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Word {
    /// It signed the root together with the evidence's head, so the hub cannot have picked an old
    /// roster.
    Present(Commitment),
    /// It did not answer. This is what it signed when it last enrolled anyone, if it ever did.
    Silent(Option<Commitment>),
}

/// What one hospital did about one identifier that it held.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    /// Which hospital.
    pub site: SiteId,
    /// Which of the person's identifiers.
    pub identifier: Pseudonym,
    /// The checkpoints that it deleted, and their replacements.
    pub retirements: Vec<Retirement>,
    /// The digest of that list, in its place, if the ledger had no room for it.
    unlisted: Option<Digest>,
    /// Its word that it had purged and retrained.
    attestation: Attested,
    /// Absent if it signed only once.
    purge: Option<EarlyPurge>,
    slot: CleanSlot,
}

/// A holder's word, before it had retrained, that its files owed nothing to the patient.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct EarlyPurge {
    /// The checkpoints that it had deleted by then.
    retirements: Vec<Retirement>,
    unlisted: Option<Digest>,
    attestation: Attested,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Attested {
    /// From the patient and the retirements to the root that the holder signed.
    branch: Branch,
    head: Head,
    #[serde(with = "tamsin_transparency::signature")]
    signature: Signature,
    place: Place,
}

/// The change that put a clean contribution, or none, in a holder's slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct CleanSlot {
    clean_through: LogIndex,
    /// The contribution's name, and the hash of its manifest.
    contribution: Option<(Digest, Digest)>,
    place: Place,
}

/// The first clean version, and the fence that put all before it out of service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clearing {
    version: Digest,
    version_place: Place,
    watermark: LogIndex,
    departures: Vec<Departure>,
    fence_place: Place,
}

impl Place {
    fn log_index(&self) -> LogIndex {
        self.entry.header.log_index
    }

    fn time_ms(&self) -> u64 {
        self.entry.header.time_ms
    }
}

impl Holder {
    /// The first is where it said that it had purged, and the last that it had retrained.
    fn attestations(&self) -> impl Iterator<Item = &Attested> {
        let early = self.purge.iter().map(|purge| &purge.attestation);
        early.chain([&self.attestation])
    }

    fn purge_place(&self) -> &Place {
        &(self
            .purge
            .as_ref()
            .map_or(&self.attestation, |purge| &purge.attestation))
        .place
    }

    /// All that either of its attestations lists. A hospital that lost its disk between the two
    /// no longer knew what it had deleted before.
    pub fn all_retirements(&self) -> Vec<Retirement> {
        let mut all = self.retirements.clone();
        for early in self.purge.iter().flat_map(|purge| &purge.retirements) {
            let subject = |it: &Retirement| (it.spec, it.layout, it.shard);
            let Some(same) = all.iter_mut().find(|it| subject(it) == subject(early)) else {
                all.push(early.clone());
                continue;
            };
            // Records that taught the learner nothing give the same checkpoints again.
            let gone = (early.retired.iter()).filter(|head| !same.replacements.contains(head));
            same.retired.extend(gone);
            same.retired
                .sort_by_key(|head| (head.slices, head.checkpoint));
            same.retired.dedup();
        }
        all
    }

    /// Whether it has signed that it had only enrolled the patient, and never stored a record.
    pub fn has_stored_nothing(&self) -> bool {
        self.unlisted == Some(tamsin_protocol::Work::nothing_stored().digest())
    }

    /// Whether the ledger had no room for its list of checkpoints.
    pub fn is_unlisted(&self) -> bool {
        self.unlisted.is_some() && !self.has_stored_nothing()
    }
}

impl Word {
    fn root(&self) -> Hash {
        match self {
            Self::Present(commitment) | Self::Silent(Some(commitment)) => commitment.root,
            Self::Silent(None) => Hash::EMPTY,
        }
    }
}

impl Evidence {
    /// Each of the person's identifiers with its request, starting with the evidence's own.
    fn identifiers(&self) -> impl Iterator<Item = (Pseudonym, &ErasureRequest)> {
        let others = self.person.iter().flat_map(|person| {
            let others = person.identifiers.iter().filter(|&&other| other != self.id);
            others.copied().zip(&person.requests)
        });
        [(self.id, &self.request)].into_iter().chain(others)
    }

    fn sites(&self) -> impl Iterator<Item = (SiteId, &RosterExcerpt)> {
        (1..=u16::MAX).map(SiteId).zip(&self.rosters)
    }

    /// Every head that a site signed, other than the evidence's own.
    fn earlier_heads(&self) -> impl Iterator<Item = (SiteId, Head)> {
        let departures = self
            .clearing
            .iter()
            .chain(self.other_proofs().map(|late| &late.clearing))
            .flat_map(|clearing| &clearing.departures);
        let attestations = self
            .holders
            .iter()
            .chain(self.other_proofs().map(|late| &late.holder))
            .flat_map(|holder| holder.attestations().map(|it| (holder.site, it.head)));
        departures
            .map(|departure| (departure.site, departure.cosigned.head))
            .chain(attestations)
    }

    fn summary(&self) -> Summary {
        let completion = self.completion.header;
        let requests = || self.identifiers().map(|(_, request)| request);
        let Times {
            accepted_ms,
            fenced_ms,
            purged_ms,
            completed_ms,
        } = self.reported_times().unwrap_or_else(|| self.proven_times());
        // These did their part in time, and signed again only because the ledger had lost that.
        let returned = self.late_holders().map(|late| &late.holder);
        let returned = Vec::from_iter(
            returned.filter(|holder| !self.has_addendum(holder.site, holder.identifier)),
        );
        let holders: BTreeSet<SiteId> = self
            .holders
            .iter()
            .chain(returned.iter().copied())
            .chain(self.linked_in_time(purged_ms).map(|late| &late.holder))
            .filter(|holder| !holder.has_stored_nothing())
            .map(|holder| holder.site)
            .collect();
        let linked = self.linked_in_time(purged_ms).map(|late| &late.clearing);
        let clearings = self.clearing.iter().chain(linked);
        let last_clearing = clearings.max_by_key(|clearing| clearing.version_place.log_index());
        let is_recovered = |request: &ErasureRequest| {
            request.restored || request.place.entry.header.epoch != completion.epoch
        };
        let left = &self.remainder.left;
        let (outcome, unsure) = match &self.supplement {
            Some(supplement) => (supplement.outcome, supplement.unsure.clone()),
            None => (plain_outcome(!self.holders.is_empty(), left), Vec::new()),
        };
        Summary {
            id: self.id,
            outcome,
            addenda: self.addenda().map(Into::into).collect(),
            unsure_sites: names(unsure),
            serve_while_retraining_ms: self
                .supplement
                .as_ref()
                .map_or(strict_rule(), |supplement| {
                    supplement.serve_while_retraining_ms
                }),
            identifiers: requests().count() as u32,
            identifiers_remain: !(left.drafts.is_empty() && left.unfinished.is_empty()),
            accepted_at: timestamp(accepted_ms),
            fenced_at: timestamp(fenced_ms),
            purged_at: timestamp(purged_ms),
            completed_at: timestamp(completed_ms),
            holders: names(holders),
            recovered: requests().any(is_recovered)
                || !returned.is_empty()
                || self.reported_times().is_some(),
            first_clean_version: last_clearing.map(|clearing| clearing.version),
            further_holders: self.further_holders().map(Into::into).collect(),
        }
    }
}

/// The hub signs all of this together with the [remainder](SignedRemainder), so the issuer
/// can neither change it nor leave it out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Supplement {
    /// What the erasure had found when it became complete.
    outcome: Finding,
    /// The hospitals that could not say at that time whom they had lost.
    unsure: Vec<SiteId>,
    addenda: Vec<Addendum>,
    /// The proofs of the complete addenda, unless the ledger has lost them; and those of holders
    /// that did their part in time, and signed again after the ledger had lost that.
    late_holders: Vec<LateHolder>,
    /// See [`Summary::serve_while_retraining_ms`].
    serve_while_retraining_ms: Option<u64>,
    /// The times of the erasure's status, if the ledger has lost the entries that had them.
    reported_times: Option<Times>,
}

/// When a complete erasure took each step, since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Times {
    accepted_ms: u64,
    fenced_ms: u64,
    purged_ms: u64,
    completed_ms: u64,
}

/// What other requests have erased of the same person. The hub signs all of it together with the
/// [remainder](SignedRemainder), so the issuer can neither change it nor leave it out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Further {
    holders: Vec<FurtherHolder>,
    /// Whether there are more than `holders::FURTHER_HOLDERS_MAX`.
    has_more: bool,
    /// Whether [`Evidence::end_of_wait`] ended a wait, or merely dates the purge.
    purge_waited: bool,
}

/// See [`tamsin_state::FurtherHolder`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct FurtherHolder {
    site: SiteId,
    identifier: Pseudonym,
    is_linked: bool,
    /// Absent if the hospital has not finished, or the ledger has lost its signature.
    proof: Option<LateHolder>,
}

/// What one hospital did about one identifier of an addendum, or of another request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LateHolder {
    /// The entry through which the hospital's contribution must be clean, at the least.
    owed_since: LogIndex,
    holder: Holder,
    clearing: Clearing,
}

/// The outcome that a certificate without a [`Supplement`] shows.
fn plain_outcome(has_holders: bool, left: &Remainder) -> Finding {
    match has_holders || left.found {
        true => Finding::Erased,
        false => Finding::NotFound,
    }
}

impl From<Evidence> for Certificate {
    fn from(evidence: Evidence) -> Self {
        Self {
            summary: evidence.summary(),
            evidence,
        }
    }
}

impl Content for Certificate {
    const FORMAT: &str = "tamsin certificate 4";
    const FORMATS: &[&str] = &[
        Self::FORMAT,
        FORMAT_WITH_SUPPLEMENT,
        FORMAT_WITH_END_OF_WAIT,
        FORMAT_WITH_FURTHER_HOLDERS,
    ];

    fn format(&self) -> &'static str {
        match (&self.evidence.supplement, &self.evidence.end_of_wait) {
            _ if self.evidence.further.is_some() => FORMAT_WITH_FURTHER_HOLDERS,
            (_, Some(_)) => FORMAT_WITH_END_OF_WAIT,
            (Some(_), None) => FORMAT_WITH_SUPPLEMENT,
            (None, None) => Self::FORMAT,
        }
    }

    fn membership(&self) -> &[Record] {
        &self.evidence.membership
    }

    fn check(&self, issuer: SiteId, trust: &Trust) -> Result<Explanation, Invalid> {
        let dating = self.evidence.check(issuer, trust)?;
        require(
            self.summary == self.evidence.summary(),
            Invalid::Unproven("its summary is true"),
        )?;
        Ok(self.explain(issuer, dating))
    }
}
