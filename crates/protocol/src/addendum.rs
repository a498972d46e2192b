//! What stands beside a completion, which itself never changes.

use serde::{Deserialize, Serialize};

use crate::{CompletionTimes, Era, Pseudonym, SiteId, Stage};

/// The part that one hospital plays in an erasure that was purged before it turned up as a holder.
/// Times are since 1970.
///
/// Certificates contain this, so a change to any field needs a new format of those.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Addendum {
    /// The hospital.
    pub site: SiteId,
    /// The identifiers of the person under which it held records.
    pub identifiers: Vec<Pseudonym>,
    /// When the ledger learned of this holder. The addendum's deadline runs from then.
    pub accepted_ms: u64,
    /// When predictions stopped using what this hospital had learned from the patient.
    pub fenced_ms: Option<u64>,
    /// When the hospital attested that it had purged.
    pub purged_ms: Option<u64>,
    /// When it was fenced, and the hospital had also attested its retraining.
    pub completed_ms: Option<u64>,
}

impl Addendum {
    /// How far it has come.
    pub fn stage(&self) -> Stage {
        match (self.completed_ms, self.fenced_ms) {
            (Some(_), _) => Stage::Complete,
            (None, Some(_)) => Stage::Fenced,
            (None, None) => Stage::Accepted,
        }
    }
}

/// One identifier of an [`Addendum`]. Those of one addendum differ only in the last field, and so
/// sort together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LateHolding {
    /// The id of the erasure that was complete.
    pub erasure: Pseudonym,
    /// The hospital that turned up.
    pub site: SiteId,
    /// See [`Addendum::accepted_ms`].
    pub accepted_ms: u64,
    /// The start of the ledger's root when the addendum was opened. It tells addenda apart, since two
    /// histories can open one each at the same time if a clock goes back.
    pub opened_on: [u8; 8],
    /// The identifier under which that hospital held the person.
    pub identifier: Pseudonym,
}

/// What a ledger needs besides the [`Completion`](crate::Completion)s in order to give the same
/// answers about an erasure after it has lost entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum CompletionDetail {
    /// `site` could not say whom it had lost when the erasures with exactly this time of completion
    /// became complete. One receipt thus serves a whole storm.
    Unsure { completed_ms: u64, site: SiteId },
    /// Part of an addendum, with its times if it was complete in that era.
    Addendum(LateHolding, Option<CompletionTimes>, Era),
    /// `site` had attested its purge of `identifier` while that erasure was open.
    Purged { identifier: Pseudonym, site: SiteId },
    /// `identifier` is one of those that have the mark `person`, which the account of each of their
    /// complete erasures has too. This is of the third vocabulary.
    Member {
        person: crate::PersonMark,
        identifier: Pseudonym,
    },
    /// `site` had attested that it never stored a record of `identifier`. This is of the third vocabulary.
    StoredNothing { identifier: Pseudonym, site: SiteId },
    /// `site` had enrolled `identifier` when that was erased, and had neither confirmed records nor attested.
    /// This is of the third vocabulary.
    OnlyEnrolled { identifier: Pseudonym, site: SiteId },
    /// `site` says in this recovery that it has stored nothing of `identifier` so far. No receipt has this, since
    /// a load may follow. It is of the third vocabulary.
    Unwritten { identifier: Pseudonym, site: SiteId },
}

impl CompletionDetail {
    /// The erasure that it speaks of, unless it speaks of many.
    pub fn erasure(&self) -> Option<Pseudonym> {
        match *self {
            Self::Addendum(holding, ..) => Some(holding.erasure),
            Self::Purged { identifier, .. }
            | Self::StoredNothing { identifier, .. }
            | Self::OnlyEnrolled { identifier, .. }
            | Self::Unwritten { identifier, .. } => Some(identifier),
            Self::Unsure { .. } | Self::Member { .. } => None,
        }
    }

    /// The hospital that it speaks of.
    pub(crate) fn site_mut(&mut self) -> Option<&mut SiteId> {
        match self {
            Self::Unsure { site, .. }
            | Self::Purged { site, .. }
            | Self::StoredNothing { site, .. }
            | Self::OnlyEnrolled { site, .. }
            | Self::Unwritten { site, .. }
            | Self::Addendum(LateHolding { site, .. }, ..) => Some(site),
            Self::Member { .. } => None,
        }
    }
}
