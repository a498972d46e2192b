//! Where an erasure stands, as clients and sites are told.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{
    Addendum, Claim, CompletionTimes, Digest, Finding, LogIndex, Position, Pseudonym, Seal, SiteId,
    Stage, Steps, Tag,
};

/// What a client is told of an erasure. It covers the whole person. Times are since 1970.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ErasureStatus {
    /// The identifier, and the erasure's id.
    pub pseudonym: Pseudonym,
    /// Whose request caused it.
    pub asker: Asker,
    /// The person's first erasure that anybody asked for, if an earlier request made that.
    pub follows: Option<Pseudonym>,
    /// How far it has come.
    pub stage: Stage,
    /// What it found, once it is complete.
    pub outcome: Option<Finding>,
    /// The hospitals that could not say whom they had lost when it became complete. If it is open, it
    /// has found nobody so far, and waits for them.
    pub unsure: Vec<SiteId>,
    /// The holders that have turned up since it was purged, oldest first.
    pub addenda: Vec<Addendum>,
    /// How many identifiers it covers.
    pub identifiers: u32,
    /// The first 256 drafts in which a linked identifier waits, and so is not erased.
    pub drafts: Vec<Position>,
    /// The first few linked identifiers that later requests are still erasing.
    pub unfinished: Vec<Pseudonym>,
    /// The sites that may hold the patient, and have not attested their retraining.
    pub waiting_for: Vec<SiteId>,
    /// Those of them that have been removed from the federation.
    pub removed: Vec<SiteId>,
    /// Those of them whose rosters are not known, and which may therefore hold anyone.
    pub unknown: Vec<SiteId>,
    /// When it was accepted.
    pub accepted_ms: u64,
    /// See `State::serve_while_retraining_ms` in `tamsin-state`.
    pub serve_while_retraining_ms: Option<u64>,
    /// When it was fenced.
    pub fenced_ms: Option<u64>,
    /// When the last holder attested that it had purged.
    pub purged_ms: Option<u64>,
    /// When it was complete.
    pub completed_ms: Option<u64>,
    /// While it only takes its steps again after a recovery, how it was complete before.
    pub earlier_completion: Option<(CompletionTimes, Finding)>,
    /// The same for an erasure that was open: when it had been fenced and purged before.
    pub earlier_steps: Steps,
}

impl ErasureStatus {
    /// What clients are told. A step stands while a recovered ledger is proving it again.
    pub fn as_reported(&self) -> Cow<'_, Self> {
        let Some((times, outcome)) = self.earlier_completion else {
            return self.with_earlier_steps();
        };
        Cow::Owned(Self {
            stage: Stage::Complete,
            outcome: Some(outcome),
            waiting_for: Vec::new(),
            removed: Vec::new(),
            unknown: Vec::new(),
            fenced_ms: Some(times.fenced_ms),
            purged_ms: Some(times.purged_ms),
            completed_ms: Some(times.completed_ms),
            ..self.clone()
        })
    }

    /// Whether it is complete, and nothing of its person waits in a draft or is still being erased.
    pub fn is_finished(&self) -> bool {
        let mut addenda = self.addenda.iter();
        self.as_reported().stage == Stage::Complete
            && self.drafts.is_empty()
            && self.unfinished.is_empty()
            && addenda.all(|addendum| addendum.stage() == Stage::Complete)
    }

    fn with_earlier_steps(&self) -> Cow<'_, Self> {
        let mut status = Cow::Borrowed(self);
        if let fenced_ms @ Some(_) = self.earlier_steps.fenced_ms {
            status.to_mut().stage = Stage::Fenced;
            status.to_mut().fenced_ms = fenced_ms;
        }
        if let purged_ms @ Some(_) = self.earlier_steps.purged_ms {
            status.to_mut().purged_ms = purged_ms;
        }
        status
    }
}

/// Lets a site tell the request that caused an erasure from those that only asked for it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Asker {
    /// The site that took that request.
    pub site: SiteId,
    /// The identifier that the request named, if that was another one of the same person.
    pub erased_with: Option<Pseudonym>,
    /// See [`Asker::mark`]. Earlier releases did not record who had asked, and a
    /// [`StatusList`](crate::StatusList) has it only for the site that took the request.
    pub mark: Option<[u8; 8]>,
    /// The entry that took that request from a client. Zero if it came back from a lost ledger.
    pub taken_in: LogIndex,
}

impl Asker {
    /// Stands for `requester`. It differs for each erasure, so that other sites cannot tell which
    /// requests came from one person.
    pub fn mark(erasure: Pseudonym, requester: Tag) -> [u8; 8] {
        let digest = Digest::of("tamsin asker 1", &[&erasure.0, &requester.0]);
        std::array::from_fn(|index| digest.0[index])
    }
}

/// Where one pseudonym of a roster stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterStatus {
    /// The site may hold the patient, and last confirmed this.
    Held(Option<Seal>),
    /// The patient is erased, and the site has yet to attest.
    Owed,
    /// The site has attested its purge, and not yet its retraining. If it has the patient, its
    /// disk is an old copy.
    Purged,
    /// The site has attested both. If it has the patient, its disk is an old copy.
    Attested,
}

impl RosterStatus {
    /// Whether `claim` would be news to the ledger, and is owed to it.
    pub fn awaits(self, claim: Claim) -> bool {
        matches!(
            (self, claim),
            (Self::Owed, _) | (Self::Purged, Claim::Retrained)
        )
    }
}

/// That the erasure of one identifier was complete, with one of its holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completion {
    /// The identifier.
    pub pseudonym: Pseudonym,
    /// A site that had attested, unless nobody held the identifier.
    pub holder: Option<SiteId>,
    /// When the whole person had taken each step.
    pub times: CompletionTimes,
}
