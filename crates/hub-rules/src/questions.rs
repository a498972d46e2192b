//! Writing down the [questions](Rivals) about charts that share a number with an erased person, and opening
//! cancelled drafts for a number's true owner.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tamsin_protocol::{
    Author, ErasureOrder, LinkState, ListMark, Occasion, PairRemark, PatientLink, Position,
    Pseudonym, Relation, Remark, Reply, encoded_bytes,
};
use tamsin_state::{Rivals, ends};

use super::entry_builder::{EntryBuilder, LinkReply, Outcome, over_quota};
use super::limited_linking::Sender;
use super::quota::{Purpose, Quotas};

/// The drafts of one call of charts may take this much of an entry. Those of one placeholder at 400
/// hospitals fit into it.
const LATE_DRAFTS_BYTES_MAX: usize = 4 << 20;

/// No more cases than this are noted for one number.
const CASES_MAX: usize = 64;
/// A list that names more erased identifiers than this under a new case, as a nightly job's may, costs no row for each.
const NAMED_AGAIN_MAX: usize = 64;

impl EntryBuilder<'_> {
    /// Every chart that has ever had `number`.
    fn charts_with(&self, number: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        self.identities().charts_with(number).into_iter()
    }

    /// About how many other charts have a number of `person`.
    pub(super) fn carriers_around(&self, person: &BTreeSet<Pseudonym>) -> usize {
        if !self.links.may_have_numbers() {
            return 0;
        }
        let is_spared = |id: &Pseudonym| !person.contains(id) && !self.is_erased(*id);
        let numbers = person.iter().flat_map(|&id| self.links.neighbours(id));
        let numbers = BTreeSet::from_iter(numbers.filter(is_spared));
        let charts = numbers.into_iter().flat_map(|id| self.links.neighbours(id));
        charts.filter(is_spared).count()
    }

    /// Gives a draft to each other chart with a number of `person`, whom the erasure of `asked` takes.
    pub(super) fn question_carriers(
        &mut self,
        author: Author,
        asked: Pseudonym,
        person: &BTreeSet<Pseudonym>,
    ) {
        if self.links.may_have_numbers() {
            let rivals = self.identities().rivals_of(asked, person);
            self.draft_rivals(author, rivals);
        }
    }

    /// Gives a draft to each chart that these `words` put beside an erased one.
    pub(super) fn question_late_carriers(&mut self, words: &[PatientLink]) {
        let has_erased_end = |word: &PatientLink| word.ends.iter().any(|&end| self.is_erased(end));
        let may_matter = self.state.has_waiting_pairs() || !self.erasing.is_empty();
        if !self.links.may_have_numbers() || !may_matter && !words.iter().any(has_erased_end) {
            return;
        }
        let standing = words
            .iter()
            .filter(|word| word.holds() && word.state != LinkState::Questioned);
        let ways = standing.flat_map(|word| {
            let [one, other] = word.ends;
            [(one, (other, word.author)), (other, (one, word.author))]
        });
        for (number, charts) in ways.into_group_map().into_iter().sorted_by_key(|it| it.0) {
            let newcomers = charts.iter().map(|it| it.0).collect();
            let rivals = self.identities().late_rivals(number, &newcomers);
            self.draft_rivals(charts[0].1, rivals);
        }
    }

    /// Has the `reply` to some links name the drafts that they cause by giving an erased chart's number
    /// to further ids. A feed's chart gets a question, and an index's waits with the number.
    pub(super) fn report_drafts_by_numbers(&self, sender: Sender, reply: &mut LinkReply) {
        if !self.state.has_waiting_pairs() && self.erasing.is_empty() {
            return;
        }
        let ids = BTreeSet::from_iter(reply.links.iter().flat_map(|link| link.ends));
        let identities = self.identities();
        for id in ids.into_iter().filter(|&id| !self.is_erased(id)) {
            if sender.is_limited {
                reply.links.extend(identities.questions_about(id));
                continue;
            }
            let erased = self.links.neighbours(id).filter(|&it| self.is_erased(it));
            let words = erased.filter_map(|chart| identities.word_on(chart, id));
            let is_news = |word: &PatientLink| {
                word.is_suggestion() || identities.carries(word.other_end(id).pseudonym, id)
            };
            reply.links.extend(words.filter(is_news));
        }
    }

    /// The rivals among these newly held identifiers. Until now, nothing may have shown which end of a
    /// feed's link is the chart.
    pub(super) fn rivals_among_enrolled(&self, charts: &[Pseudonym]) -> Vec<Rivals> {
        let mut rivals = Vec::new();
        for &chart in charts
            .iter()
            .filter(|_| self.state.may_have_waiting_feed_links())
        {
            for number in self.links.neighbours(chart) {
                if self.links.neighbours(number).any(|id| self.is_erased(id))
                    && self.links.pair(ends(chart, number)).has_link()
                {
                    rivals.extend(self.identities().rivals_of_enrolled(number, chart));
                }
            }
        }
        rivals.into_iter().unique_by(Rivals::ends).collect()
    }

    /// Makes the drafts that are due because the charts in `newcomers` have gained these numbers. Their
    /// sender pays for them. After a refusal, the caller must take them out of the entry again.
    pub(super) fn draft_newcomers(
        &mut self,
        quotas: &mut Quotas,
        author: Author,
        newcomers: BTreeMap<Pseudonym, BTreeSet<Pseudonym>>,
    ) -> Outcome {
        let mut bytes = 0;
        for (number, charts) in newcomers {
            let (before, rivals) = (
                self.events.len(),
                self.identities().late_rivals(number, &charts),
            );
            self.draft_rivals(author, rivals);
            bytes += self.events[before..]
                .iter()
                .map(encoded_bytes)
                .sum::<usize>();
            if bytes > LATE_DRAFTS_BYTES_MAX {
                let reason =
                    "these charts would open too many drafts at once; send fewer in a call";
                return Err(Reply::Unavailable(reason.into()));
            }
        }
        match bytes == 0 || quotas.spend(self.now, author.site, bytes, Purpose::Load) {
            true => Ok(()),
            false => Err(over_quota()),
        }
    }

    /// Gives each spared chart a draft.
    pub(super) fn draft_rivals(&mut self, author: Author, all: Vec<Rivals>) {
        let questions = all
            .iter()
            .map(|rivals| rivals.question(author, self.next_position()));
        let (remarks, words): (_, Vec<_>) = questions.unzip();
        if !words.is_empty() {
            self.restore_links(remarks, words);
        }
    }

    /// Whether `number` is erased only because a clerk has copied it onto a chart of the erased person.
    /// Records that come under it may then be those of its true owner, who has asked for nothing.
    pub(super) fn is_unclaimed(&self, number: Pseudonym) -> bool {
        let written = || self.state.erasures().request_for(number);
        let request = self.erasing.get(&number).copied().or_else(written);
        let is_erased = |id| self.is_erased(id);
        let is_late_copy = || self.state.late_copy_of(&self.links, number).is_some();
        request.is_some_and(|request| !request.asked || is_late_copy())
            && self.state.was_only_copied(&self.links, number, is_erased)
    }

    /// The cancellations of the drafts in which links gave the erased `number` to further charts, if it
    /// may have been erased for a patient who had it by mistake.
    fn cancelled_links_of(&self, number: Pseudonym) -> Vec<PatientLink> {
        let is_anothers = |other| other != number && self.is_erased(other);
        let was_carried = self.charts_with(number).any(is_anothers);
        // An id under which records lay is their patient's, and a link within one system is a merge.
        let is_given_by = |word: PatientLink| word.systems[0] != word.systems[1];
        let was_linked = !self.state.was_ever_held(number)
            && (self.links.neighbours(number).filter(|&id| is_anothers(id)))
                .any(|other| self.links.get(ends(other, number)).is_some_and(is_given_by));
        if !was_carried && !was_linked {
            return Vec::new();
        }
        let cancellation = |chart| {
            let pair = self.links.pair(ends(chart, number));
            let is_of_link = pair.evidence().next().is_none();
            let word = pair.summary().filter(|_| is_of_link)?;
            self.identities().is_decision(&word, number).then_some(word)
        };
        let parted = self.state.links().parted_from(number);
        parted.filter_map(cancellation).collect()
    }

    /// Whether `order` repeats an earlier request, at its own site or at another.
    pub(super) fn is_repeat(&self, order: &ErasureOrder) -> bool {
        let Occasion {
            case, is_repeat, ..
        } = order.occasion;
        let is_known = |case| {
            self.state.first_case_of(order.pseudonym) == Some(case)
                || self.links.cases_of(order.pseudonym).contains(&case)
        };
        is_repeat || case.is_some_and(is_known)
    }

    /// Notes the case of each request for a number that has left a chart, whose draft an officer may cancel. A chart may
    /// also come later, so the same goes for a few orders that are `named_again`. The first case is kept anyway.
    pub(super) fn note_cases<'o>(
        &mut self,
        orders: &'o [ErasureOrder],
        named_again: impl ExactSizeIterator<Item = &'o ErasureOrder>,
    ) {
        let has_left_a_chart = |order: &&ErasureOrder| {
            let number = order.pseudonym;
            let parted = self.state.links().parted_from(number);
            (self.links.neighbours(number).chain(parted))
                .any(|id| !self.is_erased(id) && self.links.said_of(number, id).is_empty())
        };
        let with_case =
            |order: &&ErasureOrder| order.occasion.case.is_some() && !order.pseudonym.is_stay();
        let beside_charts = orders.iter().filter(|_| self.links.may_have_numbers());
        let are_few = named_again.len() <= NAMED_AGAIN_MAX;
        let due = (beside_charts.filter(with_case).filter(has_left_a_chart))
            .chain(named_again.filter(|_| are_few).filter(with_case));
        let remark = |order: &ErasureOrder| {
            let (number, case) = (order.pseudonym, order.occasion.case?);
            let (ends, remark) = ([number; 2], Remark::Asked { case });
            (self.is_erased(number) && self.links.cases_of(number).len() < CASES_MAX)
                .then_some(PairRemark { ends, remark })
        };
        let remarks = Vec::from_iter(due.filter_map(remark));
        self.restore_links(remarks, Vec::new());
    }

    /// Somebody makes a new request for a number that is erased already, perhaps at another patient's request. A chart
    /// whose draft was cancelled is not that patient's, but may well be this one's, so its draft opens
    /// again. A chart that has lost the number is asked about only the first time. No cancellation after `until` is undone.
    pub(super) fn reopen_drafts_of(
        &mut self,
        author: Author,
        number: Pseudonym,
        is_first_time: bool,
        until: Option<Position>,
    ) {
        // The approval has marked the number as asked for, so only a second remark can show this request.
        if let Some(ends) = self.state.late_copy_of(&self.links, number) {
            let request = self.next_position();
            let remark = Remark::Crossed { request };
            self.restore_links(vec![PairRemark { ends, remark }], Vec::new());
        }
        let charts = self.links.charts_with(number);
        let charts = charts.filter(|&(.., relation)| is_first_time || relation != Relation::Former);
        let charts = charts.map(|(_, chart, _)| chart);
        let is_cancelled = |word: &PatientLink| word.state == LinkState::Cancelled;
        let carried = charts.filter_map(|chart| self.links.get(ends(chart, number)));
        let linked = self.cancelled_links_of(number);
        let cancelled = carried.filter(is_cancelled).chain(linked);
        let cancelled = cancelled.filter(|word| !self.is_erased(word.other_end(number).pseudonym));
        let cancelled = cancelled.filter(|word| until.is_none_or(|it| word.position.precedes(it)));
        let cancelled = cancelled.unique_by(|word| word.ends).collect_vec();
        let mut words = Vec::new();
        for word in cancelled {
            // The cancelled list stays cancelled. The new draft has the mark of its one chart.
            let hash = ListMark::hash_of([word.other_end(number).pseudonym].into_iter());
            words.push(PatientLink {
                state: LinkState::Restored,
                late: true,
                seconded: false,
                list: ListMark { hash, ..word.list },
                author,
                position: self.next_position(),
                ..word
            });
        }
        if !words.is_empty() {
            self.restore_links(Vec::new(), words);
        }
    }
}
