//! What a site's audit trail shows that the ledger once had.
//!
//! The recovery log lies with the trail, so a trail normally shows nothing that a recovery does not bring
//! back. A backup of an earlier release has the trail alone. The site therefore asks whether the ledger
//! has each such deed, and nothing that it lacks is done again until an officer has confirmed it.

use serde::{Deserialize, Serialize};

use crate::{Identifier, Position, Pseudonym, Tag};

/// One line of an audit trail, or a part of a long one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailLine {
    /// Its id in the trail, which is the time of its writing in microseconds on the site's clock.
    pub id: i64,
    /// When its deeds were done.
    pub at_ms: u64,
    /// Stands for whoever asked for them, if the line says.
    pub author: Option<Tag>,
    /// Whether it was written after the ledger's answer. Any other may be of a call that was refused.
    pub was_answered: bool,
    /// Stands for the officer who wants the ledger to do again whatever it lacks of them.
    pub confirmed_by: Option<Tag>,
    /// What was done.
    pub deeds: Vec<Deed>,
}

/// Something whose loss could put an erased patient back in the model, or erase a stranger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Deed {
    /// An identifier was erased. It `was_named` unless a link took it along, and it `was_held` if this
    /// hospital had it on its roster.
    Erasure {
        pseudonym: Pseudonym,
        was_named: bool,
        was_held: bool,
    },
    /// The link between two identifiers was withdrawn, by a caller who may be
    /// [limited](crate::LinkChange::is_limited).
    Withdrawal {
        ends: [Identifier; 2],
        is_limited: bool,
    },
    /// One of the links of this `draft` was cancelled.
    Cancellation {
        ends: [Pseudonym; 2],
        draft: Position,
    },
}

impl Deed {
    /// The identifier that was erased, if it is an erasure.
    pub fn erased(&self) -> Option<Pseudonym> {
        match *self {
            Self::Erasure { pseudonym, .. } => Some(pseudonym),
            _ => None,
        }
    }
}

impl TrailLine {
    /// One call asks about this many deeds at most, since the leader does nothing else meanwhile.
    pub const DEEDS_MAX: usize = 8_192;

    /// Whether an officer may say that its deeds are not to be done again. A link may have been
    /// restored since, but nothing undoes an erasure that the ledger has answered for.
    pub fn may_be_dismissed(&self) -> bool {
        !self.was_answered || self.deeds.iter().all(|deed| deed.erased().is_none())
    }
}

/// How far a site has come with checking an audit trail that was restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrailStanding {
    /// The ledger has all that it shows, or it was not restored.
    #[default]
    Checked,
    /// The check is under way, or waits for an officer.
    Unchecked,
    /// The check has failed, because the site cannot read the trail.
    Unreadable,
}
