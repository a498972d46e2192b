//! Which charts' numbers an erasure crosses.
//!
//! An erasure takes every identifier that links and merges join to the one that was asked for. From
//! there it crosses a number to another chart only if the number's system names a person, the dates of
//! birth agree, and nothing suggests that the chart is somebody else's.
//! Every other chart with that number is left as a draft.
//!
//! The judgement rests on there being no contradiction, which a ledger that has lost entries cannot
//! know. So it is made once, when a client's request is taken, and written down.

mod candidates;

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, iproduct};
use tamsin_protocol::Relation::{Former, Merged, Number, Own};
use tamsin_protocol::{
    CARRIERS_MAX, LinkState, PERSON_IDENTIFIERS_MAX, Pseudonym, SiteId, Vocabulary,
};

use super::{Carrier, Effort, Graph, State, ends};

/// An erasure crosses no further number once it has this many identifiers, and leaves drafts instead.
/// That is a dozen numbers at each of forty hospitals.
const IDENTIFIERS_MAX: usize = 8 * PERSON_IDENTIFIERS_MAX;

/// The time that was kept with a copied number if a merge by it had an assumed time, or was ever undone.
const UNKNOWN_S: u32 = u32::MAX;

/// What an erasure of one identifier makes of the charts around it.
#[derive(Default)]
pub(crate) struct Crossing {
    /// The pairs of a chart and a number that it follows.
    pub(crate) pairs: BTreeSet<[Pseudonym; 2]>,
    /// The pairs that it must not follow, since only one hospital's feed joins other hospitals' charts
    /// by them.
    pub(crate) bridges: BTreeSet<[Pseudonym; 2]>,
}

/// The charts that carry one number.
struct Carriers {
    number: Pseudonym,
    /// Those that are known to be the person's.
    ours: Vec<Carrier>,
    others: Vec<Carrier>,
}

struct Search<'a> {
    state: &'a State,
    graph: &'a Graph<'a>,
    is_erased: &'a dyn Fn(Pseudonym) -> bool,
    /// Whether the rules of the second vocabulary apply. Earlier entries must set aside what they did then.
    is_strict: bool,
    /// The identifier that somebody has asked for, unless this search only continues an earlier erasure.
    asked: Option<Pseudonym>,
    person: BTreeSet<Pseudonym>,
    /// What the person's charts assert now.
    asserted: Vec<Carrier>,
    /// The identifiers of the erased people whose erasure this one [may continue](Self::may_continue).
    erased: BTreeSet<Pseudonym>,
    /// What those had asserted. A chart that came late must lead no further than an early one would.
    asserted_by_erased: Vec<Carrier>,
}

impl State {
    /// Judges the charts around `start`, which may be erased already. No other erased identifier is
    /// crossed, since the drafts that it has left are for people to decide. Nothing if the `effort`
    /// runs out.
    pub(super) fn try_crossing(
        &self,
        effort: &Effort,
        graph: &Graph,
        start: Pseudonym,
        is_erased: &dyn Fn(Pseudonym) -> bool,
    ) -> Option<Crossing> {
        if !graph.has_charts() || graph.is_alone(start) {
            return Some(Crossing::default());
        }
        effort.search(graph, |graph| self.judge_charts(graph, start, is_erased))
    }

    fn judge_charts(
        &self,
        graph: &Graph,
        start: Pseudonym,
        is_erased: &dyn Fn(Pseudonym) -> bool,
    ) -> Crossing {
        let mut search = Search::new(self, graph, is_erased);
        search.begin_at(start);
        while search.widen() {}
        let within = search
            .asserted
            .iter()
            .filter(|carrier| !carrier.is(Own) && search.person.contains(&carrier.number));
        let mut pairs = BTreeSet::from_iter(within.map(Carrier::ends));
        if pairs.is_empty() {
            return Crossing::default();
        }
        let (bridges, _) = self.bridges(graph, start, &pairs);
        if !bridges.is_empty() {
            let reached = graph.reach_with_numbers(start, |link, _| {
                (!link.late || pairs.contains(&link.ends)) && !bridges.contains(&link.ends)
            });
            pairs.retain(|ends| ends.iter().all(|end| reached.contains(end)));
        }
        Crossing { pairs, bridges }
    }

    /// The identifiers beyond a waiting `group` that approving one of its drafts would erase.
    pub(super) fn behind_draft(
        &self,
        graph: &Graph,
        group: &BTreeSet<Pseudonym>,
    ) -> BTreeSet<Pseudonym> {
        let is_erased = |id| self.erasures.get(id).is_some();
        let erased_with = |&start: &Pseudonym| {
            let Crossing { pairs, mut bridges } = self.judge_charts(graph, start, &is_erased);
            if self.vocabulary() == Vocabulary::FIRST {
                bridges.clear();
            } else if self.lacks_a_member() && !bridges.is_empty() {
                bridges = &bridges & &self.lasting_bridges(graph, start, &pairs);
            }
            graph.reach_with_numbers(start, |link, to| {
                let is_followed = !link.late && !bridges.contains(&link.ends);
                !is_erased(to) && (is_followed || pairs.contains(&link.ends))
            })
        };
        let behind = if !graph.has_charts() {
            BTreeSet::new()
        } else if self.vocabulary() >= Vocabulary::SECOND {
            let waiting = group
                .iter()
                .filter(|&&id| graph.neighbours(id).any(is_erased));
            waiting.flat_map(erased_with).collect()
        } else {
            let reached = group.first().into_iter().flat_map(erased_with);
            reached.chain(self.alike_carriers(graph, group)).collect()
        };
        &behind - group
    }

    /// The charts that carry a number of `group` and contradict no erased chart. Entries of the first
    /// vocabulary set those aside too.
    fn alike_carriers(&self, graph: &Graph, group: &BTreeSet<Pseudonym>) -> Vec<Pseudonym> {
        let (mut behind, is_erased) = (Vec::new(), |id| self.erasures.get(id).is_some());
        let search = Search::new(self, graph, &is_erased);
        for Carriers { others, .. } in group.iter().filter_map(|&id| search.carriers(id)) {
            let (erased, held): (Vec<_>, Vec<_>) = others
                .into_iter()
                .partition(|carrier| is_erased(carrier.chart));
            let alike = held
                .iter()
                .filter(|one| !erased.iter().any(|other| contradict(one, other)));
            behind.extend(alike.map(|carrier| carrier.chart));
        }
        behind
    }
}

pub(super) fn contradict(one: &Carrier, other: &Carrier) -> bool {
    one.evidence.traits.contradict(other.evidence.traits)
}

/// The traits that any of these charts states.
fn stated<'a>(carriers: impl IntoIterator<Item = &'a Carrier>) -> u8 {
    carriers
        .into_iter()
        .fold(0, |all, carrier| all | carrier.evidence.traits.stated())
}

/// Whether a hospital has merged one of these charts with the other, which it named by the number.
fn is_merge(one: &Carrier, other: &Carrier) -> bool {
    one.evidence.hospital == other.evidence.hospital && (one.is(Merged) || other.is(Merged))
}

/// Whether the number that `ours` carry names the chart of `other`. A merge names its chart by the
/// number, and a hospital's own number stands for its chart.
fn is_named(ours: &[Carrier], other: &Carrier) -> bool {
    match ours.is_empty() {
        true => other.evidence.is_local,
        false => ours.iter().all(|own| is_merge(own, other)),
    }
}

impl<'a> Search<'a> {
    fn new(state: &'a State, graph: &'a Graph, is_erased: &'a dyn Fn(Pseudonym) -> bool) -> Self {
        Self {
            state,
            graph,
            is_erased,
            is_strict: state.vocabulary() >= Vocabulary::SECOND,
            asked: None,
            person: BTreeSet::new(),
            asserted: Vec::new(),
            erased: BTreeSet::new(),
            asserted_by_erased: Vec::new(),
        }
    }

    /// The identifiers that links and merges make one person with `id`.
    fn group(&self, id: Pseudonym) -> BTreeSet<Pseudonym> {
        let (mut group, mut frontier) = (BTreeSet::new(), vec![id]);
        while let Some(next) = frontier.pop().filter(|_| group.len() < IDENTIFIERS_MAX) {
            if group.contains(&next) {
                continue;
            }
            let linked = self.linked_to(next);
            for &member in &linked {
                let merging = self
                    .graph
                    .charts_with(member)
                    .filter(|&(.., relation)| relation == Merged);
                let inward =
                    merging.flat_map(|(_, chart, _)| self.graph.standing_of(chart, member));
                let merges = inward
                    .chain(self.graph.asserted_by(member))
                    .filter(|carrier| carrier.is(Merged) && !self.is_mistyped(carrier));
                frontier.extend(
                    merges
                        .flat_map(|merge| merge.ends())
                        .filter(|&end| !(self.is_erased)(end)),
                );
            }
            group.extend(linked);
        }
        group
    }

    /// Whether the copied number by which `merge` names its other chart has since been put on a chart
    /// that contradicts the survivor. The hospital has not merged that one. The ledger's order says which
    /// came first, unless the charts' own times show that the other one was only sent later.
    fn names_stranger(&self, merge: &Carrier, other: &Carrier) -> bool {
        let since = |carrier: &Carrier| self.graph.get(carrier.ends()).map(|word| word.position);
        let times_s = other.evidence.updated_s.zip(merge.evidence.updated_s);
        self.is_strict
            && merge.is(Merged)
            && !merge.evidence.is_local
            && other.is(Number)
            && is_merge(merge, other)
            && contradict(merge, other)
            && match times_s {
                // The chart may have had the number once before, so its first word says too little.
                Some((carried_s, merged_s)) => {
                    (carried_s > merged_s || merged_s == UNKNOWN_S)
                        && since(other).max(Some(other.evidence.position)) > since(merge)
                }
                None => since(other) > since(merge),
            }
    }

    /// Whether `merge` names its other chart by a number that may be a stranger's.
    fn is_mistyped(&self, merge: &Carrier) -> bool {
        let Some(carriers) = self.carriers(merge.number) else {
            return true;
        };
        let all = carriers.ours.iter().chain(&carriers.others);
        if all.clone().any(|other| self.names_stranger(merge, other)) {
            return true;
        }
        // A chart that was merged away often states nothing, so its survivor speaks for it.
        let (here, elsewhere): (Vec<&Carrier>, Vec<_>) =
            all.clone().partition(|carrier| is_merge(merge, carrier));
        if iproduct!(&here, elsewhere).any(|(own, other)| contradict(own, other)) {
            return true;
        }
        let is_ours = |site| self.state.is_same_hospital(site, merge.evidence.hospital);
        let names_own_chart = merge.evidence.is_local || here.iter().any(|carrier| carrier.is(Own));
        if names_own_chart || !self.is_strict {
            return false;
        }
        // A clerk has copied this number, so it is no better evidence than any other on the chart.
        let linked = self.graph.reach(merge.number, |link, _| !link.late);
        let is_confirmed = all.clone().any(|other| {
            !is_merge(merge, other) && merge.evidence.traits.agree_on_birth(other.evidence.traits)
        });
        let uncompared = self.charts_named_by(&linked);
        let uncompared = uncompared.filter(|named| all.clone().all(|it| it.chart != named.chart));
        let uncompared = uncompared.collect_vec();
        // The hospital's own records under the number say nothing of whom others have linked to it.
        if self.state.erasures.waiting_for(merge.number).any(is_ours) {
            let mut hospitals = uncompared.iter().map(|chart| chart.evidence.hospital);
            return !hospitals.all(is_ours);
        }
        stated(&uncompared) & stated(here.iter().copied()) != 0
            || self.leads_elsewhere(merge, &linked) && !is_confirmed
    }

    /// The identifiers that links alone make one person with `id`.
    fn linked_to(&self, id: Pseudonym) -> BTreeSet<Pseudonym> {
        self.graph
            .reach(id, |link, to| !link.late && !(self.is_erased)(to))
    }

    /// The charts that have one of `ids` as their own id, or as a number of their own hospital.
    fn charts_named_by(&self, ids: &BTreeSet<Pseudonym>) -> impl Iterator<Item = Carrier> {
        let all = ids.iter().filter_map(|&id| self.carriers(id));
        all.flat_map(|carriers| carriers.ours.into_iter().chain(carriers.others))
            .filter(|carrier| carrier.is(Own) || carrier.evidence.is_local)
    }

    fn begin_at(&mut self, start: Pseudonym) {
        self.take(start);
        let is_asked = match self.state.erasures.get(start) {
            Some(erasure) => erasure.asked,
            None => self.erased.is_empty(),
        };
        self.asked = is_asked.then_some(start);
        if self.is_strict && (self.is_erased)(start) {
            // A late chart is judged against the whole erased person, as an early one would have been.
            for id in self.graph.walk(start, |_, to| (self.is_erased)(to)) {
                if self.erased.insert(id) {
                    self.asserted_by_erased.extend(self.graph.asserted_by(id));
                }
            }
        }
    }

    fn take(&mut self, id: Pseudonym) {
        if self.person.contains(&id) || self.person.len() >= IDENTIFIERS_MAX {
            return;
        }
        for member in self.group(id) {
            if self.person.insert(member) {
                let asserted = self.graph.asserted_by(member).into_iter();
                self.asserted
                    .extend(asserted.filter(|carrier| !carrier.is(Former)));
                self.note_erased_around(member);
            }
        }
    }

    /// Whether a link, or a number that names a person, has joined `member` to `erased` since that was
    /// erased. For a chart without a date of birth, a draft that the erasure itself left counts too.
    fn may_continue(&self, member: Pseudonym, erased: Pseudonym) -> bool {
        let pair = self.graph.pair(ends(member, erased));
        let mut evidence = pair.evidence();
        let mut own = self.graph.said_of(member, member).into_iter();
        let lacks_birth_date = own.any(|own| !own.evidence.traits.has_birth_date());
        pair.standing()
            .any(|word| word.list.late || lacks_birth_date)
            && evidence
                .all(|said| said.relation == Merged || said.relation == Number && said.names_person)
    }

    fn note_erased_around(&mut self, member: Pseudonym) {
        let mut frontier = vec![member];
        while let Some(next) = frontier
            .pop()
            .filter(|_| self.erased.len() < IDENTIFIERS_MAX)
        {
            for id in self.graph.neighbours(next).take(IDENTIFIERS_MAX) {
                if (self.is_erased)(id)
                    && (next != member || self.may_continue(member, id))
                    && self.erased.insert(id)
                {
                    self.asserted_by_erased.extend(self.graph.asserted_by(id));
                    frontier.push(id);
                }
            }
        }
    }

    /// Takes what is one number away from the person. All of it is judged against the person as it was
    /// before, so that the order of the pseudonyms decides nothing. Returns whether there was any.
    fn widen(&mut self) -> bool {
        let carried = self.asserted.iter().filter(|carrier| carrier.is(Number));
        let carried = carried
            .map(|carrier| carrier.number)
            .filter(|&number| !(self.is_erased)(number));
        let numbers = BTreeSet::from_iter(carried.chain(self.person.iter().copied()));
        let numbers = Vec::from_iter(
            numbers
                .into_iter()
                .filter_map(|number| self.carriers(number)),
        );
        let mut matches = Vec::from_iter(numbers.iter().map(|carriers| self.matches(carriers)));
        self.drop_uncomparable(&numbers, &mut matches);
        if self.is_strict {
            self.drop_doubtful(&numbers, &mut matches);
        }
        let mut taken = Vec::new();
        for (carriers, matches) in std::iter::zip(numbers, matches) {
            if self.person.contains(&carriers.number) || self.takes_number(&carriers, &matches) {
                taken.push(carriers.number);
                taken.extend(matches.iter().map(|carrier| carrier.chart));
            }
        }
        let before = self.person.len();
        taken.into_iter().for_each(|id| self.take(id));
        self.person.len() > before
    }

    /// Nothing if so many charts carry `number` that it is a placeholder. An erased chart counts even
    /// if it had lost the number, since the number's draft then asks about that chart's patient.
    fn carriers(&self, number: Pseudonym) -> Option<Carriers> {
        let counts = |chart, relation| relation != Former || (self.is_erased)(chart);
        let charts = self
            .graph
            .charts_with(number)
            .filter(|&(_, chart, relation)| counts(chart, relation));
        let charts = charts
            .map(|(_, chart, _)| chart)
            .unique()
            .take(CARRIERS_MAX + 1)
            .collect_vec();
        if charts.len() > CARRIERS_MAX {
            return None;
        }
        let all = charts
            .into_iter()
            .flat_map(|chart| self.claims_of(chart, number));
        let all = all.filter(|carrier| counts(carrier.chart, carrier.evidence.relation));
        let all = all.collect_vec();
        // A merge that may name a stranger counts only as a number on the survivor's chart.
        let weighed = all.iter().copied().update(|carrier| {
            if all.iter().any(|other| self.names_stranger(carrier, other)) {
                carrier.evidence.relation = Number;
            }
        });
        let (ours, others) = weighed.partition(|carrier| self.person.contains(&carrier.chart));
        Some(Carriers {
            number,
            ours,
            others,
        })
    }

    /// What counts of that which `chart` has said of `number`. An erased chart that carried it still
    /// contests it once the number's draft is cancelled, since an officer may cancel what is merely unsure.
    fn claims_of(&self, chart: Pseudonym, number: Pseudonym) -> Vec<Carrier> {
        let was_cancelled = || {
            let word = self.graph.get(ends(chart, number));
            word.is_some_and(|word| word.state == LinkState::Cancelled)
        };
        if !(self.is_erased)(chart) || !was_cancelled() {
            return self.graph.standing_of(chart, number);
        }
        let mut claims = self.graph.said_of(chart, number);
        claims.retain(|carrier| carrier.is(Number));
        claims
    }

    /// Whether two carriers of one number must not be taken for one person without a link.
    fn conflict(&self, one: &Carrier, other: &Carrier) -> bool {
        let are_parted = || {
            self.graph
                .pair(ends(one.chart, other.chart))
                .without_question()
                .summary()
                .is_some_and(|link| !link.holds())
        };
        !is_merge(one, other)
            && (one.evidence.hospital == other.evidence.hospital || contradict(one, other))
            || are_parted()
    }

    /// Whether `other` conflicts with a chart of the person, or might if the two could be compared.
    fn is_ruled_out(&self, Carriers { ours, others, .. }: &Carriers, other: &Carrier) -> bool {
        if ours.iter().any(|own| self.conflict(own, other)) {
            return true;
        }
        if is_named(ours, other) {
            return false;
        }
        let is_erased = |carrier: &&Carrier| (self.is_erased)(carrier.chart);
        let earlier = self
            .asserted_by_erased
            .iter()
            .filter(|_| !is_erased(&other));
        let mut known = self.asserted.iter().chain(earlier);
        let compared = ours.iter().chain(others.iter().filter(is_erased));
        let unchecked = stated(known.clone()) & stated([other]) & !stated(compared);
        unchecked != 0 || known.any(|own| own.evidence.hospital == other.evidence.hospital)
    }

    /// Whether links join the number to a chart that does not carry it, and that states what the
    /// person's charts state too. The two cannot be compared, and may contradict each other unseen.
    fn leads_to_uncompared(&self, carriers: &Carriers, group: &BTreeSet<Pseudonym>) -> bool {
        let carries_it = |chart| carriers.others.iter().any(|other| other.chart == chart);
        let charts = self
            .charts_named_by(group)
            .filter(|named| !self.person.contains(&named.chart) && !carries_it(named.chart));
        !carriers.ours.iter().any(|own| own.evidence.is_local)
            && stated(&charts.collect_vec()) & stated(&self.asserted) != 0
    }

    /// The other charts that the number shows to be the person's.
    fn matches(&self, carriers: &Carriers) -> Vec<Carrier> {
        let Carriers {
            number,
            ours,
            others,
        } = carriers;
        if others.is_empty() {
            return Vec::new();
        }
        let names_person = self.names_person(carriers);
        let ruled_out = Vec::from_iter(
            others
                .iter()
                .map(|other| self.is_ruled_out(carriers, other)),
        );
        let is_match = |one: &Carrier| {
            if one.is(Merged) && self.is_mistyped(one) && !ours.iter().any(|own| is_merge(own, one))
            {
                return false;
            }
            let group = self.group(one.chart);
            let mut rivals = std::iter::zip(others, &ruled_out)
                .filter(|(rival, _)| !group.contains(&rival.chart))
                // A chart that has lost the number makes no claim to it.
                .filter(|(rival, _)| !rival.is(Former) || contradict(one, rival));
            if !names_person {
                // Such a number joins no two charts. It only stands for the one chart that has it.
                return rivals.next().is_none()
                    && ours.iter().all(|own| is_merge(own, one))
                    && !self.is_held_beyond(*number, one.evidence.hospital);
            }
            // A rival that is ruled out without a contradiction may yet be the person's own chart.
            let is_stranger = |rival: &Carrier| {
                !rival.is_disputed() && ours.iter().any(|own| contradict(own, rival))
            };
            rivals.all(|(rival, &is_ruled_out)| match is_ruled_out {
                // Otherwise this chart could as well be the rival's patient's.
                true => contradict(one, rival) && (is_stranger(rival) || is_named(ours, one)),
                false => !self.conflict(one, rival),
            })
        };
        let open = std::iter::zip(others, &ruled_out)
            .filter(|&(other, &is_ruled_out)| !is_ruled_out && !(self.is_erased)(other.chart));
        open.map(|(other, _)| *other).filter(is_match).collect()
    }

    /// A chart that states no date of birth matches any other. Two charts that it matches by different
    /// numbers may contradict each other unseen, so neither is taken.
    fn drop_uncomparable(&self, numbers: &[Carriers], matches: &mut [Vec<Carrier>]) {
        let unknown = !stated(&self.asserted);
        let mut news: BTreeMap<Pseudonym, (u8, BTreeSet<Pseudonym>)> = BTreeMap::new();
        let by_charts =
            std::iter::zip(numbers, matches).filter(|(carriers, _)| !carriers.ours.is_empty());
        let mut by_charts = by_charts.map(|(_, matches)| matches).collect_vec();
        for carrier in by_charts.iter().flat_map(|matches| matches.iter()) {
            let (traits, numbers) = news.entry(carrier.chart).or_default();
            *traits |= stated([carrier]) & unknown;
            numbers.insert(carrier.number);
        }
        for matches in &mut by_charts {
            matches.retain(|carrier| {
                let (traits, numbers) = &news[&carrier.chart];
                news.values()
                    .all(|(others, by)| traits & others == 0 || !numbers.is_disjoint(by))
            });
        }
    }

    /// Whether the number itself, which a chart of the person carries, is erased with the person. If
    /// records or links hang on it, now or later, they may be those of another of its carriers.
    fn takes_number(&self, carriers: &Carriers, matches: &[Carrier]) -> bool {
        let Carriers {
            number,
            ours,
            others,
        } = carriers;
        let group = self.group(*number);
        let is_in_group = |carrier: &Carrier| group.contains(&carrier.chart);
        if others.iter().any(is_in_group) {
            matches.iter().any(is_in_group)
        } else if group.len() == 1 && !self.may_be_held(*number) {
            // Either of two charts may have it by mistake, unless a third one agrees with ours.
            let is_contested = others.iter().any(|other| !(self.is_erased)(other.chart));
            !(is_contested && matches.is_empty() && self.names_person(carriers))
        } else if self.leads_to_uncompared(carriers, &group)
            || self.is_strict
                && matches.is_empty()
                && ours.iter().all(|own| self.leads_elsewhere(own, &group))
        {
            false
        } else if others.is_empty() {
            let is_at_home = |own: &Carrier| !self.is_held_beyond(*number, own.evidence.hospital);
            ours.iter().any(is_at_home) || self.names_person(carriers)
        } else {
            self.names_person(carriers)
                && !others
                    .iter()
                    .any(|other| self.is_ruled_out(carriers, other))
        }
    }

    fn names_person(
        &self,
        Carriers {
            number,
            ours,
            others,
        }: &Carriers,
    ) -> bool {
        let mut all = ours.iter().chain(others);
        if all.clone().any(|carrier| carrier.evidence.names_person) {
            return true;
        }
        let word = all.find_map(|carrier| self.graph.get(carrier.ends()));
        word.is_some_and(|word| {
            let system = word.systems[usize::from(word.ends[1] == *number)];
            self.state.federation.systems().is_confirmed(system)
        })
    }

    /// A hospital whose roster is in doubt may hold anybody.
    fn may_be_held(&self, id: Pseudonym) -> bool {
        let erasures = &self.state.erasures;
        erasures.waiting_for(id).next().is_some() || self.state.lacks_a_member()
    }

    fn is_held_beyond(&self, id: Pseudonym, hospital: SiteId) -> bool {
        let mut holders = self.state.erasures.waiting_for(id);
        holders.any(|holder| !self.state.is_same_hospital(holder, hospital))
    }
}
