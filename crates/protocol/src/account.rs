//! What the keepers save of an erasure, so that a ledger which has lost it reports the same again.

use serde::{Deserialize, Serialize};

use crate::{CompletionTimes, Era, ErasureRequest, Finding, Origin, Pseudonym};

/// All that one [`Era`] said of the erasure of one identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The era in which a hub gave this account.
    pub era: Era,
    /// The request that caused the erasure.
    pub request: ErasureRequest,
    /// Who made that request. Release 9c4fe45 did not record it.
    pub origin: Option<Origin>,
    /// The erasure's times and outcome, if it was complete.
    pub ending: Option<(CompletionTimes, Finding)>,
    /// The steps that it had taken, if it was open.
    pub steps: Steps,
}

/// When an open erasure was fenced and purged, as clients are told. Times are since 1970.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Steps {
    /// When it was fenced.
    pub fenced_ms: Option<u64>,
    /// When the last holder attested that it had purged.
    pub purged_ms: Option<u64>,
    /// The identifiers that took those steps.
    pub person: PersonMark,
}

/// Tells whether an erasure still covers the same identifiers, without listing them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PersonMark {
    /// How many identifiers there are besides the erasure's own.
    others: u32,
    /// The start of all their pseudonyms, combined by exclusive or. It is zero for a lone identifier, so
    /// that a storm's copies compress well.
    sum: [u8; 8],
}

impl FromIterator<Pseudonym> for PersonMark {
    fn from_iter<I: IntoIterator<Item = Pseudonym>>(identifiers: I) -> Self {
        let mut mark = Self::default();
        for (others, Pseudonym(bytes)) in (0..).zip(identifiers) {
            let sum = std::array::from_fn(|index| mark.sum[index] ^ bytes[index]);
            mark = Self { others, sum };
        }
        if mark.others == 0 {
            Self::default()
        } else {
            mark
        }
    }
}

impl Steps {
    pub(crate) fn is_empty(self) -> bool {
        self.fenced_ms.is_none() && self.purged_ms.is_none()
    }

    /// Orders the steps of one erasure in one era. A person only grows, and is then fenced anew.
    pub(crate) fn progress(self) -> (u32, bool, bool) {
        (
            self.person.others,
            self.purged_ms.is_some(),
            self.fenced_ms.is_some(),
        )
    }
}

/// See [`Account::rank`].
pub(crate) type Rank = (bool, Era, bool, (u32, bool, bool));

impl Account {
    /// What a receipt for the request alone shows.
    pub(crate) fn of_request(request: ErasureRequest, origin: Option<Origin>) -> Self {
        let era = Era {
            epoch: request.position.epoch,
            number: 0,
            began_ms: request.accepted_ms,
        };
        Self {
            era,
            request,
            origin,
            ending: None,
            steps: Steps::default(),
        }
    }

    /// Whether it says no more than a receipt for the request does.
    pub(crate) fn is_bare(&self) -> bool {
        !self.era.is_known() && self.ending.is_none() && self.steps.is_empty()
    }

    /// Of two accounts of one erasure, the one with the greater rank stands. A request that no era has
    /// stood by gives way to any that one has, since the ledger may have lacked a reported one.
    pub(crate) fn rank(&self) -> Rank {
        self.era.rank(self.ending.is_some(), self.steps)
    }
}
