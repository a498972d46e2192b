//! Links from callers that speak only for their own hospital, such as its data feed.
//!
//! Such a caller knows which numbers its own charts have. It cannot know that two shared numbers are
//! one person's at other hospitals, where one of them may be a stranger's. So its links are
//! [limited](tamsin_protocol::Remark::Limited). An erasure follows them to that hospital's charts and their numbers. It
//! does not follow them to another hospital's chart, and leaves a draft instead.
//!
//! That is judged when somebody is erased, and not when the link is made. The other hospitals may
//! give their charts those numbers only later, and a reply must not tell the sender who has them.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tamsin_protocol::{PERSON_IDENTIFIERS_MAX, Pseudonym, SiteId, Tag, Vocabulary};

use super::{Carrier, Graph, Pair, State, ends};

impl Pair {
    fn local_ends(&self, ends: [Pseudonym; 2]) -> impl Iterator<Item = Pseudonym> {
        ends.into_iter().filter(|&end| self.is_local_end(end))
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
    /// The ends that are known to be ids which only one hospital gives out.
    local: Vec<Pseudonym>,
    /// What hospitals have asserted of it, if it is a chart and a number that the erasure crosses.
    carriers: Vec<Carrier>,
}

/// The identifiers that an erasure would reach if no link were limited.
struct Person {
    /// With the hospitals that hold or held each.
    identifiers: BTreeMap<Pseudonym, BTreeSet<SiteId>>,
    edges: BTreeMap<[Pseudonym; 2], Edge>,
    systems: BTreeMap<Pseudonym, Tag>,
    /// Whether a recovery has left out a hospital, which may hold any shared number.
    has_unknown_holders: bool,
    /// Whether a limited link leads from the chart that was asked for to another hospital's, as it does in
    /// entries of the first vocabulary.
    trusts_feeds: bool,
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
        if parts == 0 && !self.has_unknown_holders {
            return Vec::new();
        }
        let search = |follows: &dyn Fn(Pseudonym, Pseudonym, &Edge) -> bool| {
            graph.search(start, |from, to, _| {
                let edge = self.edges.get(&ends(from, to));
                edge.is_some_and(|edge| is_firm(edge) || follows(from, to, edge))
            })
        };
        let is_own = |id, edge: &Edge| self.is_chart_of(hospital, id, edge);
        // What the hospital says of the chart that was asked for, without going by any shared number.
        let requested = search(&|from, to, edge| is_own(from, edge) && !beyond.contains(&to));
        let reached = search(&|from, to, edge| {
            let is_one_system = self.systems[&from] == self.systems[&to];
            if beyond.contains(&to) {
                let is_number_of_requested_chart = self.trusts_feeds
                    && requested.contains(&from)
                    && is_own(from, edge)
                    && !self.has_rival(to, &beyond);
                parts == 1 && (is_number_of_requested_chart || self.is_compared(edge))
            } else if self.has_unknown_holders && is_one_system {
                edge.local.contains(&to)
            } else {
                is_own(from, edge) || is_own(to, edge) && !is_one_system
            }
        });
        let is_bridge = |[one, other]: &[Pseudonym; 2]| {
            reached.contains(one) != reached.contains(other)
                || parts > 1 && (beyond.contains(one) || beyond.contains(other))
        };
        let bridges = self
            .edges
            .iter()
            .filter(|(ends, edge)| !is_firm(edge) && is_bridge(ends));
        bridges.map(|(&ends, _)| ends).collect()
    }

    /// Whether `hospital` gives out, holds or has asserted `id`, which is an end of its `edge`.
    fn is_chart_of(&self, hospital: SiteId, id: Pseudonym, edge: &Edge) -> bool {
        edge.local.contains(&id)
            || edge.carriers.iter().any(|carrier| carrier.chart == id)
            || self
                .identifiers
                .get(&id)
                .is_some_and(|holders| holders.contains(&hospital))
    }

    /// Whether the person has a second number of the system of `number`, outside the part that other
    /// hospitals know. One of the two may then be a stranger's.
    fn has_rival(&self, number: Pseudonym, known_to_others: &BTreeSet<Pseudonym>) -> bool {
        let mut all = self.systems.iter();
        all.any(|(id, system)| *system == self.systems[&number] && !known_to_others.contains(id))
    }

    /// Whether `edge` gives a number to a chart that agrees in some trait with another hospital's
    /// chart with that number.
    fn is_compared(&self, edge: &Edge) -> bool {
        let agree = |own: &Carrier, other: &Carrier| {
            own.number == other.number
                && own.evidence.hospital != other.evidence.hospital
                && own.evidence.traits.stated() & other.evidence.traits.stated() != 0
        };
        let all = || self.edges.values().flat_map(|other| &other.carriers);
        edge.carriers
            .iter()
            .any(|own| all().any(|other| agree(own, other)))
    }
}

impl State {
    /// The limited pairs that an erasure of `start` must not follow, and all the identifiers that
    /// were looked at to find them. It would also follow the pairs of charts and numbers in `crossed`.
    pub(crate) fn bridges(
        &self,
        graph: &Graph,
        start: Pseudonym,
        crossed: &BTreeSet<[Pseudonym; 2]>,
    ) -> (BTreeSet<[Pseudonym; 2]>, BTreeSet<Pseudonym>) {
        self.find_bridges(graph, start, crossed, self.lacks_a_member())
    }

    /// The pairs that will still be bridges once a recovery has every hospital back, unless one of
    /// those knows better.
    pub(super) fn lasting_bridges(
        &self,
        graph: &Graph,
        start: Pseudonym,
        crossed: &BTreeSet<[Pseudonym; 2]>,
    ) -> BTreeSet<[Pseudonym; 2]> {
        let find = |has_unknown_holders| {
            self.find_bridges(graph, start, crossed, has_unknown_holders)
                .0
        };
        match self.lacks_a_member() {
            true => &find(false) & &find(true),
            false => find(false),
        }
    }

    fn find_bridges(
        &self,
        graph: &Graph,
        start: Pseudonym,
        crossed: &BTreeSet<[Pseudonym; 2]>,
        has_unknown_holders: bool,
    ) -> (BTreeSet<[Pseudonym; 2]>, BTreeSet<Pseudonym>) {
        if !graph.may_have_limited() {
            return Default::default();
        }
        let reached = match crossed.is_empty() {
            true => graph.reach(start, |link, _| !link.late),
            false => graph
                .reach_with_numbers(start, |link, _| !link.late || crossed.contains(&link.ends)),
        };
        let person = self.person_of(graph, &reached, crossed, has_unknown_holders);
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

    /// The links as an erasure finds them, once the leader has held back these `bridges`.
    pub(super) fn graph_without(&self, bridges: &BTreeSet<[Pseudonym; 2]>) -> Graph<'_> {
        let mut graph = self.persons.links.graph();
        for &ends in bridges {
            let mut pair = graph.pair(ends);
            for held in pair.remarks_against_feeds() {
                pair.note(self.recovery.started_at(), held.remark);
            }
            graph.set(ends, pair);
        }
        graph
    }

    fn person_of(
        &self,
        graph: &Graph,
        reached: &BTreeSet<Pseudonym>,
        crossed: &BTreeSet<[Pseudonym; 2]>,
        has_unknown_holders: bool,
    ) -> Person {
        let hospital = |site| self.federation.governance().original(site);
        let (mut identifiers, mut edges) = (BTreeMap::new(), BTreeMap::new());
        let mut systems = BTreeMap::new();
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
                    let carriers = evidence.iter().map(|&said| Carrier::new([id, other], said));
                    let local = carriers.clone().filter(|carrier| carrier.evidence.is_local);
                    let local = local
                        .map(|carrier| carrier.number)
                        .chain(pair.local_ends([id, other]));
                    let word = pair.words().first().into_iter();
                    systems.extend(word.flat_map(|word| std::iter::zip(word.ends, word.systems)));
                    let edge = Edge {
                        local: local.collect(),
                        carriers: carriers.collect(),
                        senders: pair.all_senders().map(hospital).chain(asserters).collect(),
                        is_limited: followed.iter().all(|word| pair.may_be_limited(word))
                            && evidence.iter().all(|said| said.is_limited),
                    };
                    edges.insert([id, other], edge);
                }
            }
        }
        Person {
            identifiers,
            edges,
            systems,
            has_unknown_holders,
            trusts_feeds: self.vocabulary() == Vocabulary::FIRST,
        }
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
