//! Which [aliases](tamsin_protocol::ErasureOrder::add_alias) the erasure of a stay waits for.
//!
//! A recovery must find the same ones again, and has only each request and its cause to go by.

use std::collections::BTreeSet;

use tamsin_protocol::{Position, Pseudonym, SiteId, Vocabulary};

use crate::State;
use crate::erasures::late_holdings::Moment;

impl State {
    /// The stay that first took `id` along, or else `id` itself.
    fn stay_of(&self, id: Pseudonym) -> Pseudonym {
        let origin = self.erasures.origin(id);
        origin.and_then(|origin| origin.erased_with).unwrap_or(id)
    }

    fn position_of(&self, id: Pseudonym) -> Option<Position> {
        Some(self.erasures.get(id)?.position)
    }

    /// Whether another stay had taken one of this stay's aliases along. Its request is then not `reviewed`.
    fn shares_alias(&self, stay: Pseudonym) -> bool {
        let request = self.erasures.request_for(stay);
        request.is_some_and(|request| request.linked && !request.reviewed)
    }

    /// An erased stay and the aliases that it had when `id`, which is any of them, was erased.
    ///
    /// An alias names only one cause. So a stay that shares one waits for all that its patient had by then.
    pub fn stay_and_aliases(&self, id: Pseudonym) -> BTreeSet<Pseudonym> {
        let (stay, position) = (self.stay_of(id), self.position_of(id));
        let shares_alias = self.shares_alias(stay);
        let belongs = |&other: &Pseudonym| {
            let cause = self.stay_of(other);
            let is_alias = cause == stay || (shares_alias && cause != other);
            other == stay || (other.is_stay() && is_alias && self.position_of(other) <= position)
        };
        let of_patient = self.erasures.all_within(id.patient_and_stays());
        of_patient.filter(belongs).collect()
    }

    /// Whether `id` is a stay's, and would be listed with an earlier erasure whose own list must be written first.
    pub fn awaits_other_stay(&self, id: Pseudonym) -> bool {
        let rank = |id| {
            let stay = self.stay_of(id);
            (self.position_of(id), self.shares_alias(stay), stay)
        };
        let comes_first =
            |other| self.erasures.unresolved(other).is_some() && rank(other) < rank(id);
        id.is_stay() && self.stay_and_aliases(id).into_iter().any(comes_first)
    }

    /// The predecessors that may still have a `stay` whose erasure is complete. The first releases did not ask
    /// them, and kept no id from which an alias could be made, so only another request can.
    pub(crate) fn unasked_predecessors(&self, stay: Pseudonym) -> Vec<SiteId> {
        let own = stay.is_stay().then(|| self.erasures.get(stay)).flatten();
        let own =
            own.filter(|it| it.completed != 0 && self.log.is_of_first_vocabulary(it.accepted));
        let Some(own) = own else {
            return Vec::new();
        };
        let has_patient = |site| {
            let patient = self.patient_on_roster(site, stay);
            patient.is_some_and(|id| self.erasures.waiting_for(id).any(|holder| holder == site))
        };
        let was_asked = |site| {
            self.erasures
                .addenda
                .of(stay)
                .any(|(late, _)| late.site == site)
        };
        let predecessors = self.federation.governance().predecessors_of(own.asked_at);
        predecessors
            .filter(|&site| has_patient(site) && !was_asked(site))
            .collect()
    }

    /// Gives a stay an addendum for each predecessor whose alias, among these `ids`, only a later request named.
    pub(crate) fn amend_stays(&mut self, now: Moment, ids: &[Pseudonym]) {
        if self.log.vocabulary() < Vocabulary::SECOND {
            return;
        }
        for &alias in ids.iter().filter(|id| id.is_stay()) {
            let stay = self.stay_of(alias);
            if let Some((own, later)) = self.erasures.get(stay).zip(self.erasures.get(alias))
                && own.position < later.position
                && own.asked_at != later.asked_at
            {
                self.open_addendum(now, stay, later.asked_at, alias);
            }
        }
    }
}
