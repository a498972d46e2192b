//! Which identifiers are one person.
//!
//! Hospitals number their own patients, so a person is a set of identifiers joined by links, as in
//! a master patient index or FHIR's `Patient.link`. The ledger has only their pseudonyms.

use serde::{Deserialize, Serialize};

use crate::{ErasureStatus, Pseudonym, Revision, SiteId};

/// The most identifiers that links may join. A placeholder such as `UNKNOWN`, or a family's
/// insurance number, would otherwise make one person of a whole ward.
pub const PERSON_IDENTIFIERS_MAX: usize = 64;

/// The latest word on whether two identifiers are one person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PatientLink {
    /// The two identifiers, the lesser first.
    pub ends: [Pseudonym; 2],
    /// Whether it holds.
    pub state: LinkState,
    /// The site that said so, or the last that repeated it to have its draft too.
    pub by: SiteId,
    /// When it came to this state, since 1970.
    pub changed_ms: u64,
    /// Of two copies that sites show to a ledger that has lost them, the later stands.
    pub revision: Revision,
}

/// Whether a link holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkState {
    /// It was made before either end was erased, so both are erased together.
    Active,
    /// It was made after one end was erased, so the other end needs a request of its own.
    Late,
    /// It was wrong. The ledger remembers that, lest an old copy bring it back.
    Withdrawn,
}

/// What a site can ask of the links. Each list of identifiers is one person.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkChange {
    /// Links every two identifiers of each list.
    Add {
        /// The lists.
        persons: Vec<Vec<Pseudonym>>,
        /// Whether a link to an erased person opens a request, or only leaves a draft.
        may_erase: bool,
    },
    /// Withdraws the link between every two identifiers of each list.
    Withdraw(Vec<Vec<Pseudonym>>),
    /// Cancels the draft for this identifier, by withdrawing its late links.
    Dismiss(Pseudonym),
}

impl LinkChange {
    /// How many links a list of identifiers stands for.
    pub fn links_in(person: &[Pseudonym]) -> usize {
        person.len() * person.len().saturating_sub(1) / 2
    }

    pub(crate) fn persons(&self) -> &[Vec<Pseudonym>] {
        match self {
            Self::Add { persons, .. } | Self::Withdraw(persons) => persons,
            Self::Dismiss(_) => &[],
        }
    }
}

/// What a [`LinkChange`] led to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Linked {
    /// The requests that links to erased persons opened.
    pub erasures: Vec<ErasureStatus>,
    /// The identifiers that were linked to erased persons, and await a request.
    pub drafts: Vec<Pseudonym>,
    /// The withdrawn lists, counted from zero, of which some identifiers are still one person
    /// through other links.
    pub still_linked: Vec<usize>,
}

/// Why a [`LinkChange`] was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LinkRefusal {
    /// See [`PERSON_IDENTIFIERS_MAX`].
    #[error(
        "it would make one person of more than {PERSON_IDENTIFIERS_MAX} identifiers; look for a \
         placeholder or a shared number among them"
    )]
    TooMany,
    /// An erasure cannot be undone, so neither can the links that it followed.
    #[error("one of these identifiers is erased, so its links can no longer be withdrawn")]
    Erased,
}

/// A draft: an identifier that was linked to an erased person by somebody who could not erase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateLink {
    /// The identifier that is not erased.
    pub pseudonym: Pseudonym,
    /// The one that is.
    pub erased: Pseudonym,
    /// The site that sent the link.
    pub by: SiteId,
    /// When, since 1970.
    pub linked_ms: u64,
}

/// What erasing an identifier would find.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// How many identifiers the person has.
    pub identifiers: u32,
    /// How many hospitals hold any of them.
    pub holders: u32,
    /// Whether its erasure has been accepted already.
    pub erased: bool,
}
