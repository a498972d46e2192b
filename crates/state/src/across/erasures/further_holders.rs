//! The holders that other requests have found of an erased person.
//!
//! An approved draft is a request of its own, and so is one for a linked identifier. Neither joins the
//! person that the ledger fixed for the first request. So every holder of an erasure's patient is one
//! of three kinds: it held an identifier of that request, it has an [addendum](super::addenda), or it is
//! a [`FurtherHolder`]. The last kind is worked out when it is asked for, and so is also known of the
//! erasures that earlier releases completed.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::{Pseudonym, SiteId, Vocabulary};

use crate::State;
use crate::across::persons::outlooks::Holds;
use crate::erasures::late_holdings::Moment;

/// A hospital that held an identifier which another request erases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FurtherHolder {
    /// Which hospital.
    pub site: SiteId,
    /// The identifier, which is also the id of that other erasure.
    pub identifier: Pseudonym,
    /// Whether links or approvals make it the person's. If not, it shares a number with the person, and
    /// nothing shows it to be a stranger's.
    pub is_linked: bool,
}

impl State {
    /// The further holders of `erasure`, the linked ones first.
    pub fn further_holders(&self, erasure: Pseudonym) -> Vec<FurtherHolder> {
        let own = BTreeSet::from_iter(self.erasures.covered_members(erasure).map(|(id, _)| id));
        if self.erased_around(erasure).is_subset(&own) {
            return Vec::new();
        }
        let linked = self.erased_with(erasure);
        // These are the charts for which the erasure's last steps wait.
        let outlook = Holds::new(self).outlook(erasure);
        let alike = outlook.iter().flat_map(|outlook| &outlook.erased - &linked);
        let amended = self.erasures.addenda.of(erasure);
        let amended = BTreeSet::from_iter(amended.map(|(late, _)| (late.site, late.identifier)));
        let mut further = Vec::new();
        for identifier in (&linked - &own).into_iter().chain(alike) {
            let earlier = self.recovery.earlier_completions.of(identifier);
            let sites = (self.holders_of(identifier)).chain(earlier.filter_map(|(site, _)| site));
            let sites = sites.filter(|&site| !amended.contains(&(site, identifier)));
            further.extend(sites.sorted().dedup().map(|site| FurtherHolder {
                site,
                identifier,
                is_linked: linked.contains(&identifier),
            }));
        }
        further.retain(|holder| !own.contains(&holder.identifier));
        further
    }

    /// These identifiers have become one person. Each whose erasure is purged already gets an addendum for
    /// every holder of the others that has yet to purge.
    pub(crate) fn amend_those_purged(&mut self, now: Moment, person: &[Pseudonym]) {
        if self.log.vocabulary() < Vocabulary::FOURTH {
            return;
        }
        let Some(&first) = person.iter().find(|&&id| self.is_ever_purged(id)) else {
            return;
        };
        let unpurged = person.iter().flat_map(|&id| self.unpurged_holders(id));
        let unpurged = unpurged.collect_vec();
        if unpurged.is_empty() {
            return;
        }
        // An approval does not list the charts that earlier ones have joined to the same patient.
        let joined = self
            .erased_with(first)
            .into_iter()
            .chain(person.iter().copied());
        let purged = BTreeSet::from_iter(joined.filter(|&id| self.is_ever_purged(id)));
        for erasure in purged {
            // The holders of its own identifiers take their steps again after a recovery, and are not late.
            let own = BTreeSet::from_iter(self.erasures.members(erasure).map(|(id, _)| id));
            for &(site, identifier) in unpurged.iter().filter(|(_, id)| !own.contains(id)) {
                self.open_addendum(now, erasure, site, identifier);
            }
        }
    }

    /// Whether the erasure of `id` is purged, or was so in a lost history.
    fn is_ever_purged(&self, id: Pseudonym) -> bool {
        self.erasures.get(id).is_some_and(|own| own.purged != 0)
            || self.epoch() > 0
                && (self.earlier_completion(id).is_some()
                    || self.returned_steps(id).purged_ms.is_some())
    }

    /// The holders of `id` that have yet to purge it. A request that has come back from a lost ledger has
    /// none, since the addenda that it caused come back too, and a recovery must add no others.
    fn unpurged_holders(&self, id: Pseudonym) -> impl Iterator<Item = (SiteId, Pseudonym)> {
        let has_purged = move |site| self.erasures.first_attestation(site, id).is_some();
        let is_new = self.erasures.get(id).is_some_and(|own| !own.restored);
        let holders = (is_new && self.erasures.is_assigned(id)).then(|| self.holders_of(id));
        let unpurged = holders
            .into_iter()
            .flatten()
            .filter(move |&site| !has_purged(site));
        unpurged.map(move |site| (site, id))
    }
}
