//! What a site's audit trail shows that the ledger once had.
//!
//! The recovery log lies with the trail, so a trail normally shows nothing that a recovery does not bring
//! back. A backup of an earlier release has the trail alone. The site therefore asks whether the ledger
//! has each such deed, and nothing that it lacks is done again until an officer has confirmed it.
//!
//! Links, charts and loads cannot be done again from their lines. The ledger has them only if it has counted
//! those lines, and an officer's confirmation leaves no erasure to follow what they may have taken back.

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
    /// The line with which the site went on while it lacked this one. No mark from there on counts this one.
    pub passed_over_by: Option<i64>,
    /// Stands for the officer who wants the ledger to do again whatever it lacks of them.
    pub confirmed_by: Option<Tag>,
    /// What was done.
    pub deeds: Vec<Deed>,
}

/// Something whose loss could put an erased patient back in the model, erase a stranger or miss a chart.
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
    /// A chart was sent.
    Chart(SentChart),
    /// An identifier was in a link or a chart, and the line does not say which.
    Statement(Mention),
    /// An identifier was in one of the lists of a withdrawal, and the line does not say in which.
    Parting(Mention),
    /// Something was sent that takes back no link.
    Change(Change),
}

/// What only its sender can give the ledger again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Change {
    /// Links or charts.
    Links,
    /// A load.
    Records,
    /// A proposal, an approval or a declaration.
    Federation,
}

/// What release 58204880 noted of a chart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentChart {
    /// Its own id.
    pub id: Pseudonym,
    /// The [hash](crate::ListMark::hash_of) of that id, its numbers and its merges.
    pub identifiers: [u8; 4],
    /// The [digest](crate::Traits::digest) of its traits.
    pub traits: u32,
    /// When it was last changed, if it said.
    pub updated_s: Option<u32>,
}

/// An identifier in a line that has its lists one after another, with nothing to show where each ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mention {
    /// The identifier.
    pub pseudonym: Pseudonym,
    /// Those before and after it, or itself at either end of the line.
    pub beside: [Pseudonym; 2],
    /// Whether the line is too short for two lists.
    pub is_only_list: bool,
}

impl Deed {
    /// What must be sent again if the ledger has lost this deed, unless a confirmation is enough.
    pub fn change(&self) -> Option<Change> {
        match *self {
            Self::Chart(_) | Self::Statement(_) => Some(Change::Links),
            Self::Change(change) => Some(change),
            _ => None,
        }
    }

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

    /// What must be sent again for this line. A feed may have written thousands, so one decision covers each kind.
    pub fn change(&self) -> Option<Change> {
        self.deeds.first()?.change()
    }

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
