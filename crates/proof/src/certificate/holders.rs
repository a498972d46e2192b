//! The one account of an erasure's holders, which the summary, the verdict, the printed page, the
//! HTTP interface and the audit all read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Pseudonym, SiteId};

use super::{Evidence, FurtherHolder, Holder, LateHolder};
use crate::explanation::timestamp;

/// A certificate names this many [`FurtherHolder`]s at most. Only a placeholder for a number has more.
pub(super) const FURTHER_HOLDERS_MAX: usize = 64;

/// In a certificate's summary, a holder of an identifier that another request erases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FurtherSummary {
    /// The hospital.
    pub site: String,
    /// The id of that other erasure, which has a certificate of its own.
    pub erasure: Pseudonym,
    /// Whether links or approvals make the identifier this person's. If not, it only may be.
    pub is_linked: bool,
    /// When the hospital had signed that the records were gone, if the certificate has its signature.
    pub purged_at: Option<String>,
}

impl From<&FurtherHolder> for FurtherSummary {
    fn from(further: &FurtherHolder) -> Self {
        let purge = further.proof.as_ref().map(|late| late.holder.purge_place());
        Self {
            site: further.site.to_string(),
            erasure: further.identifier,
            is_linked: further.is_linked,
            purged_at: purge.map(|place| timestamp(place.time_ms())),
        }
    }
}

/// Why a certificate names a holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It held an identifier of this request.
    Request,
    /// It turned up after the purge.
    Addendum,
    /// It held an identifier of the same person, which another request erases.
    LinkedErasure,
    /// It held a chart that may be the same person's, which another request erases.
    PossibleMatch,
}

/// One hospital and one identifier that it held.
#[derive(Clone, Copy, Debug)]
pub struct Holding<'a> {
    /// Which hospital.
    pub site: SiteId,
    /// Which identifier.
    pub identifier: Pseudonym,
    /// Why the certificate names it.
    pub role: Role,
    /// What it signed, unless it has not finished or the ledger has lost that.
    pub proof: Option<&'a Holder>,
}

impl Evidence {
    /// Every holding that the certificate names, once. A hospital that has signed that it never stored
    /// the patient has none.
    pub fn holdings(&self) -> Vec<Holding<'_>> {
        let late = self.late_holders().map(|late| &late.holder);
        let proven = self.holders.iter().chain(late).map(|holder| Holding {
            site: holder.site,
            identifier: holder.identifier,
            role: match self.has_addendum(holder.site, holder.identifier) {
                true => Role::Addendum,
                false => Role::Request,
            },
            proof: Some(holder),
        });
        let amended = self.addenda().flat_map(|addendum| {
            addendum.identifiers.iter().map(|&identifier| Holding {
                site: addendum.site,
                identifier,
                role: Role::Addendum,
                proof: None,
            })
        });
        let further = self.further_holders().map(|further| Holding {
            site: further.site,
            identifier: further.identifier,
            role: match further.is_linked {
                true => Role::LinkedErasure,
                false => Role::PossibleMatch,
            },
            proof: further.proof.as_ref().map(|late| &late.holder),
        });
        let mut seen = BTreeSet::new();
        let all = proven.chain(amended).chain(further);
        all.filter(|holding| seen.insert((holding.site, holding.identifier)))
            .filter(|holding| !holding.proof.is_some_and(Holder::has_stored_nothing))
            .collect()
    }

    /// Whether the person may have holdings that [`Self::holdings`] leaves out: there were too many, or
    /// the purge waited for other records, which format 6 could not name.
    pub fn may_omit_holdings(&self) -> bool {
        match &self.further {
            Some(further) => further.has_more,
            None => self.end_of_wait.is_some(),
        }
    }

    /// Every identifier that the certificate names as the person's, or as one that may be.
    pub fn named_identifiers(&self) -> BTreeSet<Pseudonym> {
        let held = self.holdings().into_iter().map(|it| it.identifier);
        held.chain(self.identifiers().map(|(id, _)| id)).collect()
    }

    pub(super) fn further_holders(&self) -> impl Iterator<Item = &FurtherHolder> {
        self.further.iter().flat_map(|further| &further.holders)
    }

    /// The proofs of all holders besides the request's own.
    pub(super) fn other_proofs(&self) -> impl Iterator<Item = &LateHolder> {
        let further = self.further_holders().flat_map(|further| &further.proof);
        self.late_holders().chain(further)
    }

    /// The holders of linked identifiers that had purged by `purged_ms`, when this erasure was purged.
    pub(super) fn linked_in_time(&self, purged_ms: u64) -> impl Iterator<Item = &LateHolder> {
        let purged = self.end_of_wait.as_ref().map(|it| it.header.log_index);
        let linked = self.further_holders().filter(|further| further.is_linked);
        linked
            .flat_map(|further| &further.proof)
            .filter(move |late| {
                let place = late.holder.purge_place();
                Some(place.log_index()) <= purged && place.time_ms() <= purged_ms
            })
    }
}

impl FurtherSummary {
    /// What the verdict and the printed page say of it, beside an erasure that was purged at `own_purge`.
    /// If the ledger `has_lost_entries`, a late signature may only repeat one that was in time.
    pub(super) fn sentence(&self, own_purge: &str, has_lost_entries: bool) -> String {
        let Self { site, erasure, .. } = self;
        let held = match self.is_linked {
            true => format!("{site} held the patient under a further identifier"),
            false => format!("{site} held a chart that may be the patient's"),
        };
        let deleted = match self.purged_at.as_deref() {
            None => "This certificate has no proof that those records are deleted.".into(),
            Some(time) if time <= own_purge => format!("It had deleted those records by {time}."),
            Some(time) if has_lost_entries => format!(
                "It had deleted those records by {time}. The ledger has lost entries, so whether that \
                 was before this erasure's purge is not known."
            ),
            Some(time) => format!(
                "It had deleted those records only by {time}, which is after this erasure's purge."
            ),
        };
        format!("{held}, whose erasure is {erasure}. {deleted}")
    }
}
