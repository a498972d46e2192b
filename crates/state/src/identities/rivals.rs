//! Rule 3: every chart that a present or former number connects with an erased person is erased or in a draft.
//!
//! A pair is a draft while exactly one of its ends is erased. That shows no other chart with a number that nobody
//! has requested, and none whose draft was cancelled in another patient's erasure. So each such chart is paired with
//! the erased one, in a [question](LinkState::Questioned). A request, its preview, a recovery and an upgrade all find
//! those here.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, iproduct};
use tamsin_protocol::{
    Author, CARRIERS_MAX, Identifier, LinkState, ListMark, PairRemark, PatientLink, Position,
    Pseudonym, Relation, Remark, SiteId,
};

use super::stated::Identities;
use crate::ends;

/// Two charts that have or had one number, of which only one is erased.
pub struct Rivals {
    pub(crate) number: Pseudonym,
    pub(crate) erased: Identifier,
    pub(crate) spared: Identifier,
    /// The site that gave the number to the spared chart. It shows the draft too.
    pub(crate) sender: SiteId,
}

impl Rivals {
    /// The pair of the two.
    pub fn ends(&self) -> [Pseudonym; 2] {
        ends(self.erased.pseudonym, self.spared.pseudonym)
    }

    /// What the ledger needs to ask whether the two are one person.
    pub fn question(&self, author: Author, position: Position) -> (PairRemark, PatientLink) {
        let mut both = [self.erased, self.spared];
        both.sort();
        let (ends, list) = (both.map(|end| end.pseudonym), ListMark::QUESTION);
        let remark = Remark::Repeated {
            list: list.hash,
            site: self.sender,
        };
        let word = PatientLink {
            ends,
            systems: both.map(|end| end.system),
            state: LinkState::Questioned,
            // A request that is held back may have yet to erase either chart.
            late: true,
            seconded: false,
            list,
            author,
            position,
        };
        (PairRemark { ends, remark }, word)
    }
}

impl Identities<'_> {
    /// The questions that are due because the erasure of `asked` takes `person`.
    pub fn rivals_of(&self, asked: Pseudonym, person: &BTreeSet<Pseudonym>) -> Vec<Rivals> {
        // If the request is held back, only a question on the chart that was asked for shows at once.
        let charts = person
            .iter()
            .copied()
            .sorted_by_key(|&chart| chart != asked);
        let pairs = charts.flat_map(|chart| {
            let numbers = self
                .graph
                .numbers_of(chart)
                .chain(self.graph.neighbours(chart));
            numbers.chain([chart]).map(move |number| (chart, number))
        });
        let (mut rivals, mut seen) = (Vec::new(), BTreeSet::new());
        let request = self.state.erasures.get(asked).map(|it| it.position);
        for (chart, number) in pairs {
            // The pairs of an erased number are drafts themselves, unless they were cancelled.
            let is_erased = person.contains(&number) || self.is_erased(number);
            if seen.contains(&number) || is_erased && !self.graph.has_retraction(number) {
                continue;
            }
            let others = self.charts_around(number).into_iter();
            let others = others.filter(|&chart| {
                !person.contains(&chart)
                    && !request.is_some_and(|it| self.was_cleared_since(it, chart, number))
            });
            if let Some(found) = self.pair_up(chart, number, is_erased, others) {
                seen.insert(number);
                rivals.extend(found);
            }
        }
        self.unasked(rivals, person)
    }

    /// Whether `chart` has waited in the draft of the erased `number` in place of a question for the request at `request`,
    /// and an officer has cancelled that since. A recovery, which judges that request again, must not ask anew.
    fn was_cleared_since(&self, request: Position, chart: Pseudonym, number: Pseudonym) -> bool {
        let Some(erased) = self.state.erasures.get(number).map(|it| it.position) else {
            return false;
        };
        let pair = self.graph.pair(ends(chart, number));
        let is_later =
            |word: &PatientLink| self.is_decision(word, number) && request.precedes(word.position);
        pair.words().iter().any(is_later)
            && (erased.precedes(request) || pair.evidence().all(|it| erased.precedes(it.position)))
    }

    /// The questions that are due because `newcomers` have gained `number`. A newcomer may be the erased chart or
    /// the spared one.
    pub fn late_rivals(&self, number: Pseudonym, newcomers: &BTreeSet<Pseudonym>) -> Vec<Rivals> {
        self.rivals_on(number, |erased| {
            let mut charts = self.charts_around(number);
            charts.retain(|chart| newcomers.contains(&erased) || newcomers.contains(chart));
            charts
        })
    }

    /// The same for a `chart` that is about to get records. Until then, nothing may show which end of a feed's link is the chart.
    pub fn rivals_of_enrolled(&self, number: Pseudonym, chart: Pseudonym) -> Vec<Rivals> {
        self.rivals_on(number, |_| vec![chart])
    }

    /// Pairs each erased chart that has or had `number` with the `others` that are given for it.
    fn rivals_on(
        &self,
        number: Pseudonym,
        others: impl Fn(Pseudonym) -> Vec<Pseudonym>,
    ) -> Vec<Rivals> {
        let charts = self.graph.charts_with(number).map(|(_, chart, _)| chart);
        let near = charts.chain(self.graph.neighbours(number));
        let erased = BTreeSet::from_iter(
            near.filter(|&id| id != number && self.is_erased(id) && !self.is_returning(id)),
        );
        if erased.is_empty() || !self.state.held_back(&[number]).is_empty() {
            return Vec::new();
        }
        let is_erased = self.is_erased(number);
        let pair_up = |erased| self.pair_up(erased, number, is_erased, others(erased).into_iter());
        let rivals = erased.into_iter().filter_map(pair_up).flatten();
        self.unasked(rivals.collect(), &BTreeSet::new())
    }

    /// Whether a halt is bringing the erasure of `id` back. The leader asks about its charts afterwards, when the
    /// cancellations are back too.
    fn is_returning(&self, id: Pseudonym) -> bool {
        let is_linked = || self.erasing?.get(&id).map(|request| request.linked);
        self.state.is_halted()
            && is_linked().unwrap_or(self.state.erasures.unresolved(id).is_some())
    }

    /// Every chart that has or had `number`. A link to an erased number makes no carrier, and connects all the same.
    fn charts_around(&self, number: Pseudonym) -> Vec<Pseudonym> {
        let mut charts = BTreeSet::from_iter(self.charts_with(number));
        if self.is_erased(number) {
            charts.extend(
                self.graph
                    .neighbours(number)
                    .filter(|&id| self.pair(id, number).has_link()),
            );
        }
        charts.into_iter().collect()
    }

    /// The word by which `chart` has or had `number`. A cancelled draft has parted it from another chart, and not
    /// from that number.
    pub fn word_on(&self, chart: Pseudonym, number: Pseudonym) -> Option<PatientLink> {
        let pair = self.pair(chart, number).without_question();
        let is_on_chart = pair
            .evidence()
            .any(|said| said.chart_is_lesser == (chart < number));
        let link = || pair.lists().find(|word| !word.is_suggestion());
        let cancellation = || {
            pair.summary()
                .filter(|_| is_on_chart && !pair.is_withdrawn())
        };
        pair.carried()
            .filter(|_| is_on_chart)
            .or_else(link)
            .or_else(cancellation)
    }

    /// Whether the other end of `word` may be a number of `chart`. A feed speaks only for its own charts, so its link
    /// does not lead from another hospital's patient, or from a number, to the charts beyond.
    fn leads_to_number(&self, chart: Pseudonym, word: &PatientLink) -> bool {
        let number = word.other_end(chart).pseudonym;
        let pair = self.pair(chart, number);
        word.is_suggestion()
            || !word.holds()
            || !pair.is_list_limited(word)
            || pair.is_local_end(chart) && !pair.is_local_end(number)
            || !self.carriers_on(chart, number).is_empty()
    }

    /// Pairs `own` with each of the `others` that no draft of `number` shows. Nothing if it never had that number.
    fn pair_up(
        &self,
        own: Pseudonym,
        number: Pseudonym,
        is_erased: bool,
        others: impl Iterator<Item = Pseudonym>,
    ) -> Option<Vec<Rivals>> {
        let ours = match own == number {
            true => None,
            false => Some(
                self.word_on(own, number)
                    .filter(|word| self.leads_to_number(own, word))?,
            ),
        };
        let is_led_to_number = ours.is_none_or(|word| word.holds());
        let pair_up = |chart| {
            let (theirs, pair) = (self.word_on(chart, number)?, self.pair(chart, number));
            // What an index has linked to the number waits with it, and so does a merge with a linked chart.
            let waits_with_number = match theirs.is_suggestion() {
                true => ours.is_some_and(|word| !word.is_suggestion()) && self.is_stated(&pair),
                false => pair.has_full_link(),
            };
            let is_shown = match is_erased {
                true => is_led_to_number && theirs.holds(),
                false => waits_with_number,
            };
            (!is_shown).then(|| Rivals {
                number,
                erased: ours.unwrap_or(theirs).identifier(own),
                spared: theirs.identifier(chart),
                sender: theirs.author.site,
            })
        };
        let others = others.filter(|&chart| chart != number && !self.is_erased(chart));
        Some(others.filter_map(pair_up).collect())
    }

    /// Leaves out the charts that have had a draft, over any number, with the same erased person, of whom the
    /// identifiers in `person` are a part.
    fn unasked(&self, mut all: Vec<Rivals>, person: &BTreeSet<Pseudonym>) -> Vec<Rivals> {
        let (mut persons, mut drafted) = (BTreeMap::new(), BTreeSet::new());
        all.retain(|rivals| {
            let (erased, spared) = (rivals.erased.pseudonym, rivals.spared.pseudonym);
            let members = persons
                .entry(erased)
                .or_insert_with(|| &self.erased_person(erased).ids | person);
            // The draft of another erased number has asked whose that number is, and not whose the chart is.
            let is_number = |member| {
                let relations = self.graph.charts_with(member).map(|it| it.2).collect_vec();
                !relations.contains(&Relation::Own)
                    && relations.iter().any(|&it| it >= Relation::Number)
            };
            let counts = |&&member: &&Pseudonym| {
                member == rivals.number
                    || !is_number(member)
                    || self.graph.get(ends(member, rivals.number)).is_some()
            };
            !(members.iter().filter(counts)).any(|&member| self.has_had_draft(spared, member))
                && !self.is_one_draft_enough(rivals)
                && drafted.insert((spared, members.first().copied()))
        });
        all
    }

    /// The questions in which `chart` waits.
    pub fn questions_about(&self, chart: Pseudonym) -> impl Iterator<Item = PatientLink> {
        let others = self.graph.neighbours(chart);
        let erased = others.filter(move |&other| self.is_erased(other) && !self.is_erased(chart));
        erased.filter_map(move |other| {
            let pair = self.graph.pair(ends(chart, other));
            pair.lists().find(|word| word.list == ListMark::QUESTION)
        })
    }

    /// Thousands of charts may have one placeholder, and a draft for every two of them would fill the
    /// ledger. So a chart that waits because of it gets a further draft only for a likely match.
    fn is_one_draft_enough(&self, rivals: &Rivals) -> bool {
        let (spared, number) = (rivals.spared.pseudonym, rivals.number);
        let is_of_number = |question: PatientLink| {
            let earlier = question.other_end(spared).pseudonym;
            self.graph.get(ends(earlier, number)).is_some()
        };
        let dated_traits = |chart| {
            let said = self.graph.said_of(chart, number).into_iter();
            said.map(|carrier| carrier.evidence.traits)
                .filter(|traits| traits.has_birth_date())
        };
        self.graph.neighbours(number).nth(CARRIERS_MAX).is_some()
            && self.questions_about(spared).any(is_of_number)
            && iproduct!(dated_traits(rivals.erased.pseudonym), dated_traits(spared))
                .all(|(one, other)| one.contradict(other))
    }

    /// Whether `chart` waits in a draft with `erased`, or an officer has cancelled such a draft. A link
    /// that was taken back before the erasure has put no question to anybody.
    pub(crate) fn has_had_draft(&self, chart: Pseudonym, erased: Pseudonym) -> bool {
        let pair = self.graph.pair(ends(chart, erased));
        pair.standing().next().is_some()
            || pair
                .words()
                .iter()
                .any(|word| self.is_decision(word, erased))
    }

    /// Whether `word` is an officer's cancellation of a draft that the erasure of `erased` had left.
    pub fn is_decision(&self, word: &PatientLink, erased: Pseudonym) -> bool {
        let follows_erasure = || {
            let erasure = self.state.erasures.get(erased);
            erasure.is_some_and(|it| it.position.precedes(word.position))
        };
        word.state == LinkState::Cancelled
            && (word.list == ListMark::QUESTION
                || follows_erasure() && !self.graph.pair(word.ends).is_limited(word))
    }

    /// All that is in a draft once the erasure of `asked` has taken `person`, which it has not yet.
    pub(crate) fn left_by(
        &self,
        asked: Pseudonym,
        person: &BTreeSet<Pseudonym>,
    ) -> BTreeSet<Pseudonym> {
        let beside = person.iter().flat_map(|&id| self.graph.neighbours(id));
        let mut ends = BTreeSet::from_iter(beside.filter(|id| !person.contains(id)));
        if self.graph.may_have_numbers() {
            ends.extend(
                self.rivals_of(asked, person)
                    .iter()
                    .map(|it| it.spared.pseudonym),
            );
        }
        let mut left = BTreeSet::new();
        for end in ends.into_iter().filter(|&end| !self.is_erased(end)) {
            left.extend(self.person(end).ids.difference(person));
        }
        left
    }
}
