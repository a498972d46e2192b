//! The ids under which one hospital may send one patient's stay.
//!
//! This is wider than what a request erases, since it only says where to look for an encounter id that was erased.

use std::collections::BTreeMap;

use itertools::Itertools;
use tamsin_protocol::{
    CARRIERS_MAX, Identifier, PERSON_IDENTIFIERS_MAX, PatientLink, Pseudonym, Relation, SiteId,
};

use super::stated::{Identities, PAIRS_AN_ANSWER};
use crate::persons::links::Carrier;
use crate::{Pair, State};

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
        let mut found = BTreeMap::new();
        self.graph.search(patient, |from, to, _| {
            let is_placeholder = |id| self.graph.neighbours(id).nth(2 * CARRIERS_MAX).is_some();
            if found.len() >= NAMESAKES_MAX || is_placeholder(to) {
                return false;
            }
            let pair = self.pair(from, to);
            let follows = self.are_namesakes(hospital, &pair);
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

    /// A stay that was filed under a stranger has the same encounter id, and must be loaded under its patient. So a number
    /// that two charts merely have or had does not count, nor a merge that was taken back from a chart that differs.
    fn are_namesakes(&self, hospital: SiteId, pair: &Pair) -> bool {
        let Some(&first) = pair.words().first() else {
            return false;
        };
        let is_one_system = first.systems[0] == first.systems[1];
        let names_a_merge = |id| {
            self.graph
                .charts_at(id, hospital)
                .contains(&Relation::Merged)
        };
        let joins = |word: PatientLink| {
            let are_own_ids = is_one_system || first.ends.iter().all(|&end| pair.is_local_end(end));
            !word.is_suggestion()
                && (!pair.is_list_limited(&word)
                    || are_own_ids
                    || first.ends.into_iter().any(names_a_merge))
        };
        let differs = |said: &Carrier| {
            let others = self
                .graph
                .charts_with(said.number)
                .map(|(_, chart, _)| chart);
            let others = others
                .filter(|&chart| chart != said.chart)
                .take(CARRIERS_MAX);
            let mut theirs = others.flat_map(|chart| self.graph.said_of(chart, said.number));
            theirs.any(|other| other.evidence.traits.contradict(said.evidence.traits))
        };
        let is_merge = |said: &Carrier| match said.evidence.relation {
            // A chart that has dropped a merge looks like one that has dropped one of its hospital's numbers.
            Relation::Former => (said.evidence.is_local || is_one_system) && !differs(said),
            _ => names_a_merge(said.number),
        };
        let mut said = pair
            .carriers()
            .into_iter()
            .filter(|it| it.evidence.hospital == hospital);
        self.is_stated(pair) || pair.lists().any(joins) || said.any(|it| is_merge(&it))
    }
}
