//! The ids under which one hospital may send one patient's stay.
//!
//! This is wider than what a request erases, since it only says where to look for an encounter id that was erased.

use std::collections::BTreeMap;

use itertools::Itertools;
use tamsin_protocol::{
    CARRIERS_MAX, Identifier, PERSON_IDENTIFIERS_MAX, Pseudonym, Relation, SiteId,
};

use super::stated::{Identities, PAIRS_AN_ANSWER};
use crate::State;
use crate::persons::links::Carrier;

/// The search around one patient ends once it has found this many identifiers.
const NAMESAKES_MAX: usize = 16 * PERSON_IDENTIFIERS_MAX;

impl State {
    /// For each patient, the other identifiers that a request would erase, that anybody has linked with the patient's,
    /// or that the hospital of `site` has ever merged with it. If that takes much work, the answer has only the first patients.
    pub fn namesakes(&self, site: SiteId, patients: &[Pseudonym]) -> Vec<Vec<Identifier>> {
        let identities = self.identities();
        let hospital = self.federation.governance().original(site);
        let namesakes = |&patient| {
            (identities.pairs_read() < PAIRS_AN_ANSWER)
                .then(|| identities.namesakes(hospital, patient))
        };
        patients.iter().map_while(namesakes).collect()
    }
}

impl Identities<'_> {
    fn namesakes(&self, hospital: SiteId, patient: Pseudonym) -> Vec<Identifier> {
        // A chart that has dropped a merge looks like one that has dropped a number.
        let may_be_merge = |relation| matches!(relation, Relation::Merged | Relation::Former);
        let joins = |said: &Carrier| {
            said.evidence.hospital == hospital
                && (said.evidence.is_local
                    || self
                        .graph
                        .charts_at(said.number, hospital)
                        .any(may_be_merge))
        };
        let mut found = BTreeMap::new();
        self.graph.search(patient, |from, to, _| {
            let is_placeholder = |id| self.graph.neighbours(id).nth(2 * CARRIERS_MAX).is_some();
            if found.len() >= NAMESAKES_MAX || is_placeholder(to) {
                return false;
            }
            let pair = self.pair(from, to);
            let follows = pair.has_link() || pair.carriers().iter().any(joins);
            found.extend(
                pair.summary()
                    .filter(|_| follows)
                    .map(|word| (to, word.identifier(to))),
            );
            follows
        });
        let reached = self.reach(patient);
        let ways = reached.ways_from(patient, |_| true).into_iter();
        let erased = ways
            .filter_map(|step| Some(reached.word_of_step(&self.graph, step)?.identifier(step[1])));
        found.into_values().chain(erased).sorted().dedup().collect()
    }
}
