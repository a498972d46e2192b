//! Drafts for the charts that share a number with an erased person, and that the erasure has not reached.
//!
//! A pair is a draft while exactly one of its ends is erased. That shows no other carrier of a number
//! that nobody has requested, and none whose draft was cancelled in another patient's erasure.
//! So the leader pairs each such chart with the erased one, in a [question](LinkState::Questioned).

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, iproduct};
use tamsin_protocol::{
    Author, CARRIERS_MAX, LinkState, ListMark, PairRemark, PatientLink, Pseudonym, Relation,
    Remark, Reply, encoded_bytes,
};
use tamsin_state::{Pair, ends};

use super::entry_builder::{EntryBuilder, LinkReply, Outcome, over_quota};
use super::limited_linking::Sender;
use super::quota::{Purpose, Quotas};

/// The drafts of one call of charts may take this much of an entry. Those of one placeholder at 400
/// hospitals fit into it.
const LATE_DRAFTS_BYTES_MAX: usize = 4 << 20;

/// One entry looks behind this many drafts of earlier releases.
const EARLIER_DRAFTS_AN_ENTRY: usize = 512;

/// Two charts that have one number, of which only one is erased.
pub(super) struct Rivals {
    number: Pseudonym,
    /// The word on the erased chart's pair with the number.
    erased: PatientLink,
    /// The word on the other chart's pair with the number.
    spared: PatientLink,
    /// Whether more than [`CARRIERS_MAX`] charts have the number.
    is_placeholder: bool,
}

impl Rivals {
    /// The erased chart, and then the spared one.
    fn charts(&self) -> [Pseudonym; 2] {
        [self.erased, self.spared].map(|word| word.other_end(self.number).pseudonym)
    }
}

impl EntryBuilder<'_> {
    /// The word by which `chart` has `number`, which is its own or a feed's link.
    fn carried(&self, chart: Pseudonym, number: Pseudonym) -> Option<PatientLink> {
        let pair = self.links.pair(ends(chart, number));
        // Whatever an index has linked to the number waits with it, in the number's own draft.
        let linked = || {
            pair.lists()
                .find(|word| !word.is_suggestion() && !pair.has_full_link())
        };
        pair.carried().or_else(linked).filter(|_| chart != number)
    }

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

    /// Pairs the word of an `erased` chart on `number` with each of the `spared` charts' words on it.
    fn pair_up(
        &self,
        number: Pseudonym,
        erased: Option<PatientLink>,
        spared: impl Iterator<Item = PatientLink>,
    ) -> impl Iterator<Item = Rivals> {
        let is_placeholder = self.links.neighbours(number).nth(CARRIERS_MAX).is_some();
        let rivals = spared
            .cartesian_product(erased)
            .map(move |(spared, erased)| Rivals {
                number,
                erased,
                spared,
                is_placeholder,
            });
        rivals.filter(|rivals| !self.is_one_draft_enough(rivals))
    }

    /// Gives a draft to each other chart with a number of `person`, whom the erasure of `asked` takes.
    pub(super) fn question_carriers(
        &mut self,
        author: Author,
        asked: Pseudonym,
        person: &BTreeSet<Pseudonym>,
        is_request: bool,
    ) {
        let identities = self.identities();
        // If the request is held back, only a question on the chart that was asked for shows at once.
        let charts = person.iter().sorted_by_key(|&&chart| chart != asked);
        let carried = charts.flat_map(|&chart| iproduct!([chart], identities.numbers_of(chart)));
        let spared =
            carried.filter(|&(_, number)| !person.contains(&number) && !self.is_erased(number));
        let mut rivals = Vec::new();
        for (own, number) in spared.unique_by(|&(_, number)| number) {
            let others = self
                .charts_with(number)
                .filter(|chart| !person.contains(chart));
            let words = others.filter_map(|chart| self.carried(chart, number));
            rivals.extend(self.pair_up(number, self.carried(own, number), words));
        }
        if is_request {
            rivals.extend(self.parted_carriers(person));
        }
        self.draft_rivals(author, rivals);
    }

    /// Gives a draft to each chart that these `words` from a feed or a recovery put beside an erased one.
    pub(super) fn question_late_carriers(&mut self, words: &[PatientLink]) {
        if !self.state.has_waiting_pairs() && self.erasing.is_empty() {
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
            if self.links.neighbours(number).any(|id| self.is_erased(id)) {
                let known = BTreeSet::from_iter(self.charts_with(number));
                let newcomers = charts.iter().map(|it| it.0).filter(|id| known.contains(id));
                let rivals = self.late_rivals(number, &newcomers.collect());
                self.draft_rivals(charts[0].1, rivals);
            }
        }
    }

    /// Earlier releases kept a chart that a feed had linked to an erased chart's number in that number's
    /// draft. This gives each its own, for the drafts from `start` on. Returns where to go on, if anywhere.
    pub(super) fn question_behind_earlier_drafts(
        &mut self,
        start: [Pseudonym; 2],
    ) -> Option<[Pseudonym; 2]> {
        let state = self.state;
        let mut pairs = state.earlier_drafts(start);
        let step = pairs.by_ref().take(EARLIER_DRAFTS_AN_ENTRY);
        let words = step.filter_map(|ends| self.links.get(ends));
        let waiting = Vec::from_iter(words.filter(|&word| state.as_waiting(word).is_some()));
        self.question_late_carriers(&waiting);
        self.keep_drafts_with_records(waiting.iter().map(|word| word.ends));
        pairs.next()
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
                reply.links.extend(self.questions_about(id));
                continue;
            }
            let erased = self.links.neighbours(id).filter(|&it| self.is_erased(it));
            let charts = erased.filter(|&chart| identities.carries(chart, id));
            reply
                .links
                .extend(charts.filter_map(|chart| self.carried(chart, id)));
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
                    rivals.extend(self.late_rivals(number, &[chart].into()));
                }
            }
        }
        rivals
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
            let (before, rivals) = (self.events.len(), self.late_rivals(number, &charts));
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

    /// The rivals that arise as `newcomers` gain `number`. A newcomer may be the erased chart or the
    /// spared one.
    fn late_rivals(&self, number: Pseudonym, newcomers: &BTreeSet<Pseudonym>) -> Vec<Rivals> {
        let erased = self
            .links
            .neighbours(number)
            .filter(|&chart| self.is_erased(chart));
        let mut rivals = Vec::new();
        for erased in erased.filter(|&chart| self.identities().carries(chart, number)) {
            // The pairs of an erased number are drafts themselves.
            if self.is_erased(number) || !self.state.held_back(&[number]).is_empty() {
                break;
            }
            let others = match newcomers.contains(&erased) {
                true => self.charts_with(number).collect(),
                false => newcomers.clone(),
            };
            let words = others
                .into_iter()
                .filter_map(|chart| self.carried(chart, number));
            rivals.extend(self.pair_up(number, self.carried(erased, number), words));
        }
        rivals
    }

    /// The questions in which `chart` waits.
    pub(super) fn questions_about(&self, chart: Pseudonym) -> impl Iterator<Item = PatientLink> {
        let others = self.links.neighbours(chart);
        let erased = others.filter(move |&other| self.is_erased(other) && !self.is_erased(chart));
        erased.filter_map(move |other| {
            let pair = self.links.pair(ends(chart, other));
            pair.lists().find(|word| word.list == ListMark::QUESTION)
        })
    }

    /// Thousands of charts may have one placeholder, and a draft for every two of them would fill the
    /// ledger. So a chart that waits because of it gets a further draft only for a likely match.
    fn is_one_draft_enough(&self, rivals: &Rivals) -> bool {
        let ([erased, spared], number) = (rivals.charts(), rivals.number);
        let is_of_number = |question: PatientLink| {
            let earlier = question.other_end(spared).pseudonym;
            self.links.get(ends(earlier, number)).is_some()
        };
        let dated_traits = |chart| {
            let said = self.links.said_of(chart, number).into_iter();
            said.map(|carrier| carrier.evidence.traits)
                .filter(|traits| traits.has_birth_date())
        };
        rivals.is_placeholder
            && self.questions_about(spared).any(is_of_number)
            && iproduct!(dated_traits(erased), dated_traits(spared))
                .all(|(one, other)| one.contradict(other))
    }

    /// Gives each spared chart a draft, unless it has had one for the same number and the same erased
    /// person. The draft is also shown at the site that sent the chart.
    pub(super) fn draft_rivals(&mut self, author: Author, all: Vec<Rivals>) {
        let (mut remarks, mut words) = (Vec::new(), Vec::new());
        let (mut persons, mut drafted) = (BTreeMap::new(), BTreeSet::new());
        for rivals in all {
            let ([erased, spared], number) = (rivals.charts(), rivals.number);
            let person = persons
                .entry(erased)
                .or_insert_with(|| self.links.walk(erased, |_, to| self.is_erased(to)));
            let was_asked = |&member: &Pseudonym| {
                self.has_had_draft(spared, member) && self.links.get(ends(member, number)).is_some()
            };
            let is_settled = self.is_erased(spared)
                || person.iter().any(was_asked)
                || self.is_one_draft_enough(&rivals);
            if is_settled || !drafted.insert((spared, person.first().copied())) {
                continue;
            }
            let charts = [rivals.erased, rivals.spared].map(|word| word.other_end(number));
            for link @ PatientLink { ends, .. } in self.links_in(&charts, author) {
                let (state, list) = (LinkState::Questioned, ListMark::QUESTION);
                let site = rivals.spared.author.site;
                let remark = Remark::Repeated {
                    list: list.hash,
                    site,
                };
                remarks.push(PairRemark { ends, remark });
                words.push(PatientLink {
                    state,
                    list,
                    // A request that is held back may have yet to erase either chart.
                    late: true,
                    ..link
                });
            }
        }
        if !words.is_empty() {
            self.restore_links(remarks, words);
        }
    }

    /// Whether `chart` waits in a draft with `erased`, or an officer has cancelled such a draft. A link
    /// that was taken back before the erasure has put no question to anybody.
    fn has_had_draft(&self, chart: Pseudonym, erased: Pseudonym) -> bool {
        let pair = self.links.pair(ends(chart, erased));
        let is_decision = |word| self.is_decision(&pair, word, erased);
        pair.standing().next().is_some() || pair.words().iter().any(is_decision)
    }

    /// Whether `word` is an officer's cancellation of a draft that the erasure of `erased` had left.
    fn is_decision(&self, pair: &Pair, word: &PatientLink, erased: Pseudonym) -> bool {
        let erasure = self.state.erasures().get(erased);
        let follows_erasure = erasure.is_some_and(|it| it.position.precedes(word.position));
        word.state == LinkState::Cancelled
            && (word.list == ListMark::QUESTION || follows_erasure && !pair.is_limited(word))
    }

    /// `person` has just been erased at their own request. If one of their numbers was erased for
    /// another patient, cancelled drafts may have parted them from the other charts with that
    /// number. Those may well be this patient's, so each gets a draft of its own.
    fn parted_carriers(&self, person: &BTreeSet<Pseudonym>) -> Vec<Rivals> {
        let charts = person.iter().filter(|id| self.erasing.contains_key(id));
        let numbers = charts.flat_map(|&chart| {
            self.links
                .numbers_of(chart)
                .map(move |number| (chart, number))
        });
        let mut spared = Vec::new();
        for (chart, number) in
            numbers.filter(|&(_, number)| self.state.erasures().get(number).is_some())
        {
            let word_of = |chart| {
                let word = self.links.get(ends(chart, number));
                word.filter(|word| word.state != LinkState::Withdrawn)
            };
            let others = self.charts_with(number).filter_map(word_of);
            let rivals = self.pair_up(number, word_of(chart), others);
            spared.extend(rivals.filter(|rivals| !rivals.erased.holds() || !rivals.spared.holds()));
        }
        spared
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
            self.is_decision(&pair, &word, number).then_some(word)
        };
        let parted = self.state.links().parted_from(number);
        parted.filter_map(cancellation).collect()
    }

    /// Somebody asks for a number that is erased already, perhaps at another patient's request. A chart
    /// whose draft was cancelled is not that patient's, but may well be this one's, so its draft opens
    /// again. A chart that has lost the number is asked about only the first time.
    pub(super) fn reopen_drafts_of(
        &mut self,
        author: Author,
        number: Pseudonym,
        is_first_time: bool,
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
