//! Links from callers that speak only for their own hospital, such as its data feed.
//!
//! Such a caller can say that its chart has two shared numbers, and those may be on the charts of two
//! strangers at other hospitals. So its links are [limited](Remark::Limited): no erasure follows them
//! where they alone would join charts of other hospitals, and they become drafts instead.
//!
//! That is judged when somebody is erased, and not when the link is made. The other hospitals may
//! give their charts those numbers only later, and a reply must not tell the sender who has them.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::{Graph, Pair, State, ends};
use crate::{PERSON_IDENTIFIERS_MAX, PairRemark, PatientLink, Pseudonym, Remark, SiteId};

impl Pair {
    /// Whether the sender of `word` spoke only for its own hospital.
    pub(crate) fn is_limited(&self, word: &PatientLink) -> bool {
        let (list, position) = (word.list.hash, word.position);
        self.remarks().contains(&Remark::Limited { list, position })
    }

    /// Whether only such senders have sent the list of `word`.
    pub(crate) fn is_list_limited(&self, word: &PatientLink) -> bool {
        let mut words = self.standing();
        words.all(|other| other.list.hash != word.list.hash || self.is_limited(&other))
    }

    fn all_senders(&self) -> impl Iterator<Item = SiteId> {
        self.lists().flat_map(|word| self.senders(word))
    }
}

/// A pair that an erasure would follow.
struct Edge {
    /// The hospitals that have sent it.
    senders: BTreeSet<SiteId>,
    /// Whether all that it would be followed for is limited.
    is_limited: bool,
}

/// The identifiers that an erasure would reach if no link were limited.
struct Person {
    /// With the hospitals that hold or held each.
    identifiers: BTreeMap<Pseudonym, BTreeSet<SiteId>>,
    edges: BTreeMap<[Pseudonym; 2], Edge>,
}

impl Person {
    /// The pairs that an erasure of `start` must not follow on the word of `hospital` alone.
    fn bridges_by(&self, graph: &Graph, hospital: SiteId, start: Pseudonym) -> Vec<[Pseudonym; 2]> {
        let has_other = |sites: &BTreeSet<SiteId>| sites.iter().any(|&site| site != hospital);
        let is_firm = |edge: &Edge| !edge.is_limited || has_other(&edge.senders);
        let sent_by_others = self
            .edges
            .iter()
            .filter(|(_, edge)| has_other(&edge.senders));
        let held_by_others = self
            .identifiers
            .iter()
            .filter(|(_, sites)| has_other(sites));
        let known_to_others = sent_by_others
            .map(|(ends, _)| ends[0])
            .chain(held_by_others.map(|(&id, _)| id));
        // A part is what would be one person without this hospital's limited links.
        let (mut parts, mut seen, mut beyond) = (0, BTreeSet::new(), BTreeSet::new());
        for first in known_to_others {
            if !seen.contains(&first) {
                let part = graph.search(first, |from, to, _| {
                    self.edges.get(&ends(from, to)).is_some_and(is_firm)
                });
                parts += 1;
                if !part.contains(&start) {
                    beyond.extend(part.iter().copied());
                }
                seen.extend(part);
            }
        }
        let leads_beyond = |ends: &[Pseudonym; 2]| ends.iter().any(|end| beyond.contains(end));
        let edges = self.edges.iter().filter(|_| parts > 1);
        let bridges = edges.filter(|(ends, edge)| !is_firm(edge) && leads_beyond(ends));
        bridges.map(|(&ends, _)| ends).collect()
    }
}

impl State {
    /// Whether two sites are one hospital, of which one has succeeded the other.
    pub(crate) fn is_same_hospital(&self, one: SiteId, other: SiteId) -> bool {
        self.governance.original(one) == self.governance.original(other)
    }

    /// The limited pairs that an erasure of `start` must not follow, and all the identifiers that
    /// were looked at to find them. It would also follow the pairs of charts and numbers in `crossed`.
    pub(crate) fn bridges(
        &self,
        graph: &Graph,
        start: Pseudonym,
        crossed: &BTreeSet<[Pseudonym; 2]>,
    ) -> (BTreeSet<[Pseudonym; 2]>, BTreeSet<Pseudonym>) {
        if !graph.may_have_limited() {
            return Default::default();
        }
        let reached = match crossed.is_empty() {
            true => graph.reach(start, |link, _| !link.late),
            false => graph
                .reach_with_numbers(start, |link, _| !link.late || crossed.contains(&link.ends)),
        };
        let person = self.person_of(graph, &reached, crossed);
        let limited = person.edges.iter().filter(|(_, edge)| edge.is_limited);
        // The limit is counted for each hospital, so together they can exceed it, as with a
        // placeholder that they all use.
        let bridges = match reached.len() > PERSON_IDENTIFIERS_MAX + crossed.len() {
            true => limited.map(|(&ends, _)| ends).collect(),
            false => limited
                .flat_map(|(_, edge)| edge.senders.iter().copied())
                .unique()
                .flat_map(|hospital| person.bridges_by(graph, hospital, start))
                .collect(),
        };
        (bridges, reached)
    }

    fn person_of(
        &self,
        graph: &Graph,
        reached: &BTreeSet<Pseudonym>,
        crossed: &BTreeSet<[Pseudonym; 2]>,
    ) -> Person {
        let hospital = |site| self.governance.original(site);
        let (mut identifiers, mut edges) = (BTreeMap::new(), BTreeMap::new());
        for &id in reached {
            let holders = self.holders_through(graph, id);
            identifiers.insert(id, holders.map(hospital).collect());
            for other in graph.neighbours(id).filter(|&other| id < other) {
                let pair = graph.pair([id, other]);
                let followed = pair.standing().filter(|word| !word.late).collect_vec();
                let evidence = pair
                    .evidence()
                    .filter(|_| crossed.contains(&[id, other]))
                    .collect_vec();
                if !followed.is_empty() || !evidence.is_empty() {
                    let asserters = evidence.iter().map(|said| said.hospital);
                    let edge = Edge {
                        senders: pair.all_senders().map(hospital).chain(asserters).collect(),
                        is_limited: followed.iter().all(|word| pair.is_limited(word))
                            && evidence.iter().all(|said| said.is_limited),
                    };
                    edges.insert([id, other], edge);
                }
            }
        }
        Person { identifiers, edges }
    }

    /// The sites that hold or held `id`. If it waits in a draft, it also stands for the erased person's
    /// charts, or a link that came late would carry their erasure further than an early one.
    fn holders_through(&self, graph: &Graph, id: Pseudonym) -> impl Iterator<Item = SiteId> {
        let is_erased = |id| self.erasures.get(id).is_some();
        let charts = graph.walk(id, |_, to| is_erased(to) && !is_erased(id));
        charts.into_iter().flat_map(|chart| {
            let attested = self.erasures.attestations(chart).map(|(site, _)| site);
            self.erasures.waiting_for(chart).chain(attested)
        })
    }
}

/// What must be noted so that no erasure follows the limited words of a pair.
pub(crate) fn remarks_on_bridge(pair: &Pair) -> Vec<PairRemark> {
    let limited = pair.standing().filter(|word| pair.is_limited(word));
    let remark = |word: PatientLink| PairRemark {
        ends: word.ends,
        remark: Remark::Bridges {
            list: word.list.hash,
            position: word.position,
        },
    };
    limited.map(remark).collect()
}
