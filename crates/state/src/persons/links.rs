//! The links between identifiers, as a graph whose components are persons.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tamsin_protocol::{
    Author, Evidence, LinkState, ListMark, LogIndex, PairRemark, PatientLink, Position, Pseudonym,
    Relation, Remark, SiteId, Subject, Tag, Traits,
};
use tamsin_tables::{List, Map, filter_map_in_parts, tables};

use super::pair::Pair;

/// A [`PatientLink`] without its ends, which are its key.
type Details = ([Tag; 2], LinkState, [bool; 2], ListMark, Author, Position);

/// The neighbours of one identifier in order, and whether each pair [joins](Pair::joins) its ends.
type Ways = Arc<[(Pseudonym, bool)]>;

/// A number, a hospital, and a chart of that hospital.
type CarrierKey = (Pseudonym, SiteId, Pseudonym);

/// [`Graph::links_among`] counts about this many numbers around one identifier at most.
const NUMBERS_COUNTED_MAX: usize = 256;

/// One step in the history of links, of which the keepers get copies.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Something was said or noted of this pair.
    Pair([Pseudonym; 2]),
    /// A long request has this row.
    Row { request: Position, row: Position },
    /// Every pair of this long request has been written.
    RowsEnded(Position),
}

/// Every link ever made or withdrawn.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Links {
    /// The [summary](Pair::summary) of each pair.
    by_ends: Map<[Pseudonym; 2], Details>,
    /// All the words of those few pairs that have more than one, numbered.
    words: Map<([Pseudonym; 2], u32), Details>,
    /// The remarks on each pair, and the last cold start before each was written.
    remarks: Map<([Pseudonym; 2], Remark), LogIndex>,
    /// The list of each link of a cancelled draft, by the draft's position.
    cancelled: Map<(Position, [Pseudonym; 2]), [u8; 4]>,
    /// The pairs that a cancellation has ever parted, once from each end.
    parted: Map<[Pseudonym; 2], ()>,
    /// When a list was last taken back from any pair of an identifier.
    retracted_lists: Map<(Pseudonym, [u8; 4]), Position>,
    /// The pairs that are not withdrawn, once from each end. Each identifier has one row, so that the
    /// database's filters can tell without a search that a new or unknown identifier has none.
    neighbours: Map<Pseudonym, Ways, { 1 << 19 }>,
    /// What each number is to the charts that have ever had it.
    carriers: Map<CarrierKey, Relation>,
    /// Each chart with each number that it has ever had, and with itself.
    numbers: Map<[Pseudonym; 2], ()>,
    /// Whether `numbers` has any row.
    has_charts: bool,
    /// Whether any word has been [limited](Remark::Limited).
    has_limited: bool,
    /// See [`Remark::Unsourced`].
    pub(crate) unsourced_until: Option<Position>,
    /// Where each changed, oldest first.
    changes: List<(LogIndex, Change)>,
}

tables!(
    Links:
    by_ends,
    words,
    remarks,
    cancelled,
    parted,
    retracted_lists,
    neighbours,
    carriers,
    numbers,
    changes,
);

fn details(link: PatientLink) -> Details {
    (
        link.systems,
        link.state,
        [link.late, link.seconded],
        link.list,
        link.author,
        link.position,
    )
}

fn link(ends: [Pseudonym; 2], details: Details) -> PatientLink {
    let (systems, state, [late, seconded], list, author, position) = details;
    PatientLink {
        ends,
        systems,
        state,
        late,
        seconded,
        list,
        author,
        position,
    }
}

impl Links {
    pub(crate) fn set(&mut self, log_index: LogIndex, pair: &Pair) {
        let link = pair
            .summary()
            .expect("a word stands unless one retracts it");
        let ends = link.ends;
        let (kept, words) = match pair.words() {
            &[only] => (only, &[][..]),
            several => (link, several),
        };
        self.by_ends.insert(ends, details(kept));
        for word in pair.words().iter().filter(|word| !word.holds()) {
            for key in ends.map(|end| (end, word.list.hash)) {
                let last = self.retracted_lists.get(key).unwrap_or_default();
                self.retracted_lists.insert(key, last.join(word.position));
            }
        }
        if link.state == LinkState::Cancelled {
            self.parted.insert(ends, ());
            self.parted.insert([ends[1], ends[0]], ());
        }
        for number in words.len()..self.several_words(ends).count() {
            self.words.remove((ends, number as u32));
        }
        for (number, &word) in (0..).zip(words) {
            self.words.insert((ends, number), details(word));
        }
        let joins = link.holds().then(|| !link.is_suggestion() || pair.joins());
        self.set_ways(ends, joins);
        self.note_change(log_index, Change::Pair(ends));
    }

    /// Notes at both ends whether a pair `joins` them, or else that it does not hold.
    fn set_ways(&mut self, [one, other]: [Pseudonym; 2], joins: Option<bool>) {
        for (from, to) in [(one, other), (other, one)] {
            let others = self.ways(from).filter(|&(neighbour, _)| neighbour != to);
            let ways = Ways::from_iter(others.merge(joins.map(|joins| (to, joins))));
            match ways.is_empty() {
                true => self.neighbours.remove(from),
                false => self.neighbours.insert(from, ways),
            }
        }
    }

    pub(crate) fn note(
        &mut self,
        log_index: LogIndex,
        started_at: LogIndex,
        PairRemark { ends, remark }: PairRemark,
    ) {
        let known = Vec::from_iter(self.remarks(ends).map(|(known, _)| known));
        if known.iter().any(|known| known.covers(remark)) {
            return;
        }
        for covered in known.into_iter().filter(|&known| remark.covers(known)) {
            self.remarks.remove((ends, covered));
        }
        self.remarks.insert((ends, remark), started_at);
        if let Remark::Cancelled { list, draft } = remark {
            self.cancelled.insert((draft, ends), list);
        }
        self.has_limited |= matches!(remark, Remark::Limited { .. } | Remark::Unsourced { .. });
        if let Remark::Unsourced { until } = remark {
            self.unsourced_until = Some(until.join(self.unsourced_until.unwrap_or_default()));
        }
        if let Remark::Evidence(evidence) = remark {
            let Carrier { chart, number, .. } = Carrier::new(ends, evidence);
            self.carriers
                .insert((number, evidence.hospital, chart), evidence.relation);
            self.numbers.insert([chart, number], ());
            self.has_charts = true;
            self.has_limited |= evidence.is_limited;
        }
        if matches!(remark, Remark::Crossed { .. }) && self.neighbours(ends[0]).contains(&ends[1]) {
            self.set_ways(ends, Some(true));
        }
        if remark.travels() {
            self.note_change(log_index, Change::Pair(ends));
        }
    }

    fn remarks(&self, ends: [Pseudonym; 2]) -> impl Iterator<Item = (Remark, LogIndex)> {
        let remarks = self.remarks.group((ends, Remark::LEAST), |(ends, _)| ends);
        remarks.map(|((_, remark), at)| (remark, at))
    }

    /// The remarks on all the pairs whose lesser end this is.
    pub(crate) fn remarks_from(&self, lesser: Pseudonym) -> impl Iterator<Item = PairRemark> {
        let first = ([lesser, Pseudonym::default()], Remark::LEAST);
        let remarks = self.remarks.group(first, |([lesser, _], _)| lesser);
        remarks.map(|((ends, remark), _)| PairRemark { ends, remark })
    }

    /// The pairs of the cancelled draft at `position`, each with its list.
    fn cancelled_at(&self, position: Position) -> impl Iterator<Item = ([Pseudonym; 2], [u8; 4])> {
        let first = (position, Default::default());
        let all = self.cancelled.group(first, |(draft, _)| draft);
        all.map(|((_, ends), list)| (ends, list))
    }

    /// `link` waits. If another part of its list was a draft and was cancelled, the two drafts have
    /// one name, which from now on means the new one.
    pub(crate) fn reopen_draft(&mut self, link: PatientLink) {
        if self.cancelled.get((link.position, link.ends)).is_none() {
            for (ends, _) in Vec::from_iter(self.cancelled_at(link.position)) {
                self.cancelled.remove((link.position, ends));
            }
        }
    }

    /// The words that cancelled the draft at `position`, on the pairs where its list is not restored.
    pub(crate) fn cancellation_of(&self, position: Position) -> Vec<PatientLink> {
        let word = |(ends, list)| {
            let pair = self.pair(ends);
            let mut words = pair.words().iter().copied();
            let word = words.rfind(|it| it.state == LinkState::Cancelled && it.list.hash == list);
            word.filter(|word| pair.list_of(word).is_none())
        };
        self.cancelled_at(position).filter_map(word).collect()
    }

    /// The [summary](Pair::summary) of a pair, which says whether it holds.
    pub fn get(&self, ends: [Pseudonym; 2]) -> Option<PatientLink> {
        let kept = link(ends, self.by_ends.get(ends)?);
        // Only these can change a summary after it was written.
        match kept.seconded || self.remarks(ends).next().is_some() {
            true => self.pair(ends).summary(),
            false => Some(kept),
        }
    }

    /// All that has been said of a pair, the remarks first. Whoever keeps a copy of a link needs it all.
    pub fn subjects(&self, ends: [Pseudonym; 2]) -> impl Iterator<Item = Subject> {
        let remarks = self.remarks(ends).filter(|(remark, _)| remark.travels());
        let remarks = remarks.map(move |(remark, _)| Subject::Remark(PairRemark { ends, remark }));
        remarks.chain(self.words(ends).into_iter().map(Subject::Link))
    }

    fn words(&self, ends: [Pseudonym; 2]) -> Vec<PatientLink> {
        let mut words = Vec::from_iter(self.several_words(ends));
        if words.is_empty() {
            words.extend(self.by_ends.get(ends).map(|only| link(ends, only)));
        }
        words
    }

    fn several_words(&self, ends: [Pseudonym; 2]) -> impl Iterator<Item = PatientLink> {
        let words = self.words.group((ends, 0), |(ends, _)| ends);
        words.map(move |(_, details)| link(ends, details))
    }

    pub fn pair(&self, ends: [Pseudonym; 2]) -> Pair {
        let mut pair = Pair::from_iter(self.words(ends));
        pair.remarks.extend(self.remarks(ends));
        pair.unsourced_until = self.unsourced_until;
        let orphans = pair.words().iter().filter(|word| self.is_orphan(word));
        pair.orphans = orphans.map(|word| word.position).collect();
        pair
    }

    /// See [`Pair::orphans`].
    fn is_orphan(&self, word: &PatientLink) -> bool {
        let is_retracted_at = |end| {
            let last = self.retracted_lists.get((end, word.list.hash));
            last.is_some_and(|last| !last.precedes(word.position))
        };
        word.seconded && word.holds() && word.ends.into_iter().any(is_retracted_at)
    }

    /// [Reads ahead](crate::across::read_ahead) the neighbours and the numbers of each identifier.
    pub(crate) fn read_identifiers_ahead(
        &self,
        identifiers: impl Iterator<Item = Pseudonym> + Clone,
    ) {
        self.neighbours.read_ahead(identifiers.clone());
        let least_keys = identifiers.map(|identifier| [identifier, Pseudonym::default()]);
        self.numbers
            .read_groups_ahead(least_keys, |[chart, _]| chart);
    }

    /// The same for the neighbours alone.
    pub(crate) fn read_neighbours_ahead(&self, identifiers: impl Iterator<Item = Pseudonym>) {
        self.neighbours.read_ahead(identifiers);
    }

    /// The same for what has been said of each pair.
    pub(crate) fn read_pairs_ahead(&self, pairs: impl Iterator<Item = [Pseudonym; 2]> + Clone) {
        self.by_ends.read_ahead(pairs.clone());
        let least_keys = pairs.map(|ends| (ends, Remark::LEAST));
        self.remarks.read_groups_ahead(least_keys, |(ends, _)| ends);
    }

    /// The identifiers that a cancellation has ever parted from `of`.
    pub fn parted_from(&self, of: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        let pairs = self.parted.group([of, Pseudonym::default()], |[of, _]| of);
        pairs.map(|([_, other], ())| other)
    }

    /// The pairs of one identifier that hold.
    pub(crate) fn pairs_of(&self, pseudonym: Pseudonym) -> impl Iterator<Item = Pair> {
        let others = self.neighbours(pseudonym);
        others.map(move |other| self.pair(ends(pseudonym, other)))
    }

    /// Those of `identifiers` that have neighbours. Many are searched side by side.
    pub(crate) fn linked_among(&self, identifiers: &[Pseudonym]) -> BTreeSet<Pseudonym> {
        let if_linked = |&id: &Pseudonym| self.neighbours(id).next().map(|_| id);
        BTreeSet::from_iter(filter_map_in_parts(identifiers, if_linked))
    }

    pub(crate) fn neighbours(&self, of: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        self.ways(of).map(|(to, _)| to)
    }

    /// Each neighbour, and whether its pair [joins](Pair::joins) the two.
    fn ways(&self, of: Pseudonym) -> impl Iterator<Item = (Pseudonym, bool)> {
        let row = self.neighbours.get(of).into_iter();
        row.flat_map(|ways| (0..ways.len()).map(move |place| ways[place]))
    }

    /// The pairs that changed at `log_index` or after it. One that changed twice comes twice.
    pub fn since(&self, log_index: LogIndex) -> impl Iterator<Item = [Pseudonym; 2]> {
        let changes = self.changes.iter().rev();
        let recent = changes.take_while(move |&(changed, _)| changed >= log_index);
        recent.filter_map(|(_, change)| match change {
            Change::Pair(ends) => Some(ends),
            Change::Row { .. } | Change::RowsEnded(_) => None,
        })
    }

    pub(crate) fn note_change(&mut self, log_index: LogIndex, change: Change) {
        self.changes.push((log_index, change));
    }

    /// How often a link has been made, withdrawn or restored.
    pub fn changes_counted(&self) -> usize {
        self.changes.len()
    }

    /// Each change after the first `count`.
    pub(crate) fn changed_after(&self, count: usize) -> impl Iterator<Item = Change> {
        (count..self.changes.len()).map(|change| self.changes.at(change).1)
    }

    pub fn graph(&self) -> Graph<'_> {
        Graph {
            written: self,
            unwritten: OrdMap::new(),
            pairs: OrdMap::new(),
            carriers: OrdMap::new(),
            numbers: OrdSet::new(),
            rows_left: Cell::new(usize::MAX),
        }
    }
}

/// The [`PatientLink::ends`] of a link between these.
pub fn ends(one: Pseudonym, other: Pseudonym) -> [Pseudonym; 2] {
    [one.min(other), one.max(other)]
}

/// One hospital's last word on what `number` is to `chart`.
#[derive(Clone, Copy)]
pub struct Carrier {
    pub(crate) chart: Pseudonym,
    pub number: Pseudonym,
    pub evidence: Evidence,
}

impl Carrier {
    pub(crate) fn new([lesser, greater]: [Pseudonym; 2], evidence: Evidence) -> Self {
        let (chart, number) = match evidence.chart_is_lesser {
            true => (lesser, greater),
            false => (greater, lesser),
        };
        Self {
            chart,
            number,
            evidence,
        }
    }

    pub(crate) fn ends(&self) -> [Pseudonym; 2] {
        ends(self.chart, self.number)
    }

    pub(crate) fn is(&self, relation: Relation) -> bool {
        self.evidence.relation == relation
    }

    /// Whether two versions of the chart differ in a trait, so that its contradictions prove nothing.
    pub(crate) fn is_disputed(&self) -> bool {
        let disputed = Some(Traits::disputed(self.chart));
        self.evidence.traits.0.contains(&disputed)
    }
}

/// The links in the ledger, and over them those of an entry that is not written yet. A clone costs
/// nothing, so a change can be tried on one and dropped.
#[derive(Clone)]
pub struct Graph<'a> {
    written: &'a Links,
    /// Each of `pairs` that has a word, once from each end. If it holds, this says whether it joins them.
    unwritten: OrdMap<[Pseudonym; 2], Option<bool>>,
    pairs: OrdMap<[Pseudonym; 2], Pair>,
    /// What `pairs` add to the indexes of the same names in [`Links`].
    carriers: OrdMap<CarrierKey, Relation>,
    numbers: OrdSet<[Pseudonym; 2]>,
    /// How many more rows may be read.
    rows_left: Cell<usize>,
}

impl Graph<'_> {
    /// A copy that reads as empty once `rows` have been read from it, so that any search of it ends.
    /// Only an [`Effort`](crate::Effort) uses it, which then drops the result.
    pub(crate) fn limited_to(&self, rows: usize) -> Self {
        Self {
            rows_left: Cell::new(rows),
            ..self.clone()
        }
    }

    pub(crate) fn rows_left(&self) -> usize {
        self.rows_left.get()
    }

    /// Counts one row, and says whether it may be read.
    fn may_read(&self) -> bool {
        self.rows_left.update(|left| left.saturating_sub(1));
        self.rows_left() > 0
    }

    /// The link that sums up a pair, written or not.
    pub fn get(&self, ends: [Pseudonym; 2]) -> Option<PatientLink> {
        if !self.may_read() {
            return None;
        }
        let unwritten = self.pairs.get(&ends).and_then(Pair::summary);
        unwritten.or_else(|| self.written.get(ends))
    }

    /// All that has been said of a pair, written or not.
    pub fn pair(&self, ends: [Pseudonym; 2]) -> Pair {
        if !self.may_read() {
            return Pair::default();
        }
        let unwritten = self.pairs.get(&ends).cloned();
        unwritten.unwrap_or_else(|| self.written.pair(ends))
    }

    /// Replaces a pair in this graph only. The ledger is not changed.
    pub fn set(&mut self, [one, other]: [Pseudonym; 2], pair: Pair) {
        // A recovery brings back a pair's remarks ahead of its words.
        if let Some(link) = pair.summary() {
            let joins = link.holds().then(|| !link.is_suggestion() || pair.joins());
            self.unwritten.insert([one, other], joins);
            self.unwritten.insert([other, one], joins);
        }
        for evidence in pair.evidence() {
            let Carrier { chart, number, .. } = Carrier::new([one, other], evidence);
            self.carriers
                .insert((number, evidence.hospital, chart), evidence.relation);
            self.numbers.insert([chart, number]);
        }
        self.pairs.insert([one, other], pair);
    }

    /// Whether the ledger or the entry has ever had a withdrawal or a cancellation on any pair of `pseudonym`.
    pub fn has_retraction(&self, pseudonym: Pseudonym) -> bool {
        let lists = &self.written.retracted_lists;
        let mut own = lists.group((pseudonym, [0; 4]), |(end, _)| end);
        let ways = [pseudonym, Pseudonym::default()]..=[pseudonym, Pseudonym([u8::MAX; 16])];
        own.next().is_some()
            || !self.unwritten.is_empty() && self.unwritten.range(ways).any(|it| it.1.is_none())
    }

    /// Whether `pseudonym` has a pair, or a chart has had it by one that was taken back. Otherwise erasing it leaves no draft.
    pub fn has_past(&self, pseudonym: Pseudonym) -> bool {
        !self.is_alone(pseudonym) || self.has_charts() && self.has_retraction(pseudonym)
    }

    /// Whether any chart has been asserted.
    pub fn has_charts(&self) -> bool {
        !self.numbers.is_empty() || self.written.has_charts
    }

    /// Every identifier that `chart` has ever asserted, its own among them.
    pub fn numbers_of(&self, chart: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        let first = [chart, Pseudonym::default()];
        let written = self.written.numbers.group(first, |[chart, _]| chart);
        let written = written.map(|(key, ())| key);
        let all = written.merge(self.numbers.range(first..).copied()).dedup();
        all.map_while(move |[found, number]| (found == chart && self.may_read()).then_some(number))
    }

    /// The carriers of one number from `first` on. Unwritten ones of other numbers may follow.
    fn carriers_from(&self, first: CarrierKey) -> impl Iterator<Item = (CarrierKey, Relation)> {
        let unwritten = self
            .carriers
            .range(first..)
            .map(|(&key, &relation)| (key, relation));
        let written = self.written.carriers.group(first, |(number, ..)| number);
        unwritten
            .merge_by(written, |one, other| one.0 <= other.0)
            .dedup_by(|one, other| one.0 == other.0)
    }

    /// Every chart that has ever had `number`, with its hospital and what the number is to it now.
    pub fn charts_with(
        &self,
        number: Pseudonym,
    ) -> impl Iterator<Item = (SiteId, Pseudonym, Relation)> {
        let all = self.carriers_from((number, SiteId(0), Pseudonym::default()));
        all.map_while(move |((found, hospital, chart), relation)| {
            (found == number && self.may_read()).then_some((hospital, chart, relation))
        })
    }

    /// What `number` is to each chart of `hospital` that has ever had it.
    pub fn charts_at(&self, number: Pseudonym, hospital: SiteId) -> impl Iterator<Item = Relation> {
        let all = self.carriers_from((number, hospital, Pseudonym::default()));
        all.map_while(move |((found, at, _), relation)| {
            ((found, at) == (number, hospital)).then_some(relation)
        })
    }

    /// False if no word in it is [limited](Remark::Limited), which saves looking for them.
    pub(crate) fn may_have_limited(&self) -> bool {
        self.written.has_limited || !self.pairs.is_empty()
    }

    /// The identifiers that are linked to `of`.
    pub fn neighbours(&self, of: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        self.ways(of).map(|(to, _)| to)
    }

    /// Each neighbour, and whether its pair [joins](Pair::joins) the two.
    fn ways(&self, of: Pseudonym) -> impl Iterator<Item = (Pseudonym, bool)> {
        let written = self.written.ways(of);
        let written = written.filter(move |&(to, _)| !self.unwritten.contains_key(&[of, to]));
        let ways = [of, Pseudonym::default()]..=[of, Pseudonym([u8::MAX; 16])];
        // Nearly every entry has no links of its own, and even an empty range is slow to make.
        let unwritten = (!self.unwritten.is_empty()).then(|| self.unwritten.range(ways));
        let unwritten = unwritten.into_iter().flatten();
        let all = written.chain(unwritten.filter_map(|(&[_, to], &joins)| Some((to, joins?))));
        all.take_while(|_| self.may_read())
    }

    /// Whether no link joins `pseudonym` to any other identifier, so that a search would find nobody.
    pub fn is_alone(&self, pseudonym: Pseudonym) -> bool {
        self.ways(pseudonym).next().is_none()
    }

    /// Every identifier of the person who has this one.
    pub fn person(&self, pseudonym: Pseudonym) -> BTreeSet<Pseudonym> {
        self.walk(pseudonym, |_, _| true)
    }

    /// How many links the persons who have these identifiers have in all.
    pub fn links_among(&self, pseudonyms: impl Iterator<Item = Pseudonym>) -> usize {
        let (mut counted, mut ways) = (BTreeSet::new(), 0);
        for start in pseudonyms.filter(|&pseudonym| !self.is_alone(pseudonym)) {
            let (mut frontier, mut numbers) = (vec![start], 0);
            while let Some(from) = frontier.pop() {
                if !counted.insert(from) {
                    continue;
                }
                for (to, joins) in self.ways(from) {
                    numbers += usize::from(!joins);
                    if joins || numbers <= NUMBERS_COUNTED_MAX {
                        frontier.push(to);
                        ways += 1;
                    }
                }
            }
        }
        ways / 2
    }

    /// Those that can be reached from `start`. `follows` is asked about each link that leads to an
    /// identifier that has not been reached yet, and is given that identifier.
    pub fn reach(
        &self,
        start: Pseudonym,
        mut follows: impl FnMut(PatientLink, Pseudonym) -> bool,
    ) -> BTreeSet<Pseudonym> {
        self.walk(start, |from, to| {
            let link = self.get(ends(from, to));
            link.is_some_and(|link| follows(link, to))
        })
    }

    /// As [`Self::reach`], but `follows` is given only the two ends, the reached one first. That
    /// saves a search of all links for each step.
    pub fn walk(
        &self,
        start: Pseudonym,
        mut follows: impl FnMut(Pseudonym, Pseudonym) -> bool,
    ) -> BTreeSet<Pseudonym> {
        self.search(start, |from, to, joins| joins && follows(from, to))
    }

    /// As [`Self::reach`], but `follows` is also asked about the numbers that charts merely carry.
    pub(crate) fn reach_with_numbers(
        &self,
        start: Pseudonym,
        mut follows: impl FnMut(PatientLink, Pseudonym) -> bool,
    ) -> BTreeSet<Pseudonym> {
        self.search(start, |from, to, _| {
            self.get(ends(from, to))
                .is_some_and(|link| follows(link, to))
        })
    }

    /// As [`Self::walk`], but `follows` is asked about every pair, and told whether it [joins](Pair::joins).
    pub(crate) fn search(
        &self,
        start: Pseudonym,
        mut follows: impl FnMut(Pseudonym, Pseudonym, bool) -> bool,
    ) -> BTreeSet<Pseudonym> {
        let (mut reached, mut frontier) = (BTreeSet::from([start]), vec![start]);
        while let Some(from) = frontier.pop() {
            for (to, joins) in self.ways(from) {
                if !reached.contains(&to) && follows(from, to, joins) {
                    reached.insert(to);
                    frontier.push(to);
                }
            }
        }
        reached
    }
}
