//! Writing down what charts assert.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tamsin_protocol::{
    Asserted, Assertion, CARRIERS_MAX, Evidence, LinkRefusal, LinkState, ListMark,
    PERSON_IDENTIFIERS_MAX, PairRemark, PatientLink, Position, Pseudonym, Relation, Remark, Reply,
};
use tamsin_state::ends;

use super::chart_versions::{admit, dispute_corrected, still_misdated, traits_after_erasure};
use super::entry_builder::{EntryBuilder, LinkReply};
use super::limited_linking::Sender;
use super::linking::Attempt;
use super::quota::{Purpose, Quotas};

/// The most numbers that one chart may ever have had. Each assertion and erasure reads them all.
const NUMBERS_EVER_MAX: usize = 16 * PERSON_IDENTIFIERS_MAX;
/// The most charts that may ever have named one identifier, in any relation. Erasing it gives each of
/// them a draft. A hospital that has at most [`CARRIERS_MAX`] of them may always add another.
const CARRIERS_EVER_MAX: usize = 16 * CARRIERS_MAX;

impl<'a> EntryBuilder<'a> {
    /// Replaces what the sender's hospital has said of each chart. No chart is refused for what other
    /// hospitals' charts carry, and the reply says nothing of them.
    pub(super) fn assert_charts(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        charts: &[Assertion],
    ) -> Result<LinkReply, Reply> {
        let (mut attempt, mut reply) = (self.attempt(), LinkReply::default());
        let position_before = self.position;
        let mut newcomers = BTreeMap::<Pseudonym, BTreeSet<Pseudonym>>::new();
        for (row, assertion) in charts.iter().enumerate() {
            let chart = assertion.chart.identifier.pseudonym;
            let position = self.next_position();
            let gained =
                self.assert_chart(&mut attempt, &mut reply, sender, (row, assertion), position)?;
            // An outdated version changes nothing, and so must not offer the stored one's drafts to its sender.
            let Some(gained) = gained else {
                continue;
            };
            for number in gained {
                newcomers.entry(number).or_default().insert(chart);
            }
            if assertion.numbers_and_merges() >= PERSON_IDENTIFIERS_MAX
                || attempt.graph.numbers_of(chart).count() > NUMBERS_EVER_MAX
            {
                return Err(Reply::LinkRefused(row, LinkRefusal::TooMany));
            }
            self.report_chart(&attempt, &mut reply, sender, row, chart);
        }
        for rows in [
            &mut reply.withdrawn,
            &mut reply.crowded,
            &mut reply.still_linked,
        ] {
            rows.sort_unstable();
            rows.dedup();
        }
        let (events_before, links_before) = (self.events.len(), self.links.clone());
        self.commit_links(quotas, sender.author.site, attempt, Purpose::Load)?;
        if let Err(refusal) = self.draft_newcomers(quotas, sender.author, newcomers) {
            self.events.truncate(events_before);
            self.links = links_before;
            return Err(refusal);
        }
        self.name_drafts(reply.asserted.iter().copied().collect(), position_before);
        let identities = self.identities();
        for assertion in charts {
            let chart = assertion.chart.identifier.pseudonym;
            reply.links.extend(identities.questions_about(chart));
        }
        Ok(reply)
    }

    /// What the sender's hospital has last said of each identifier that `chart` has ever had.
    pub(super) fn said_by(
        &self,
        attempt: &Attempt,
        sender: Sender,
        chart: Pseudonym,
    ) -> BTreeMap<Pseudonym, Evidence> {
        let said = attempt
            .graph
            .numbers_of(chart)
            .flat_map(|number| attempt.graph.said_of(chart, number));
        said.filter(|carrier| {
            self.state
                .is_same_hospital(carrier.evidence.hospital, sender.author.site)
        })
        .map(|carrier| (carrier.number, carrier.evidence))
        .collect()
    }

    /// Returns the numbers that the chart did not carry before, or nothing if this version is outdated.
    fn assert_chart(
        &self,
        attempt: &mut Attempt<'a>,
        reply: &mut LinkReply,
        sender: Sender,
        (row, assertion): (usize, &Assertion),
        position: Position,
    ) -> Result<Option<Vec<Pseudonym>>, Reply> {
        let chart = assertion.chart.identifier.pseudonym;
        let hospital = self.state.governance().original(sender.author.site);
        let mut earlier = self.said_by(attempt, sender, chart);
        let is_erased = self.is_erased(chart);
        let Some(assertion) = &admit(assertion, &earlier, is_erased, self.wall_ms) else {
            return Ok(None);
        };
        let mut gained = Vec::new();
        let last_traits = earlier
            .get(&chart)
            .map(|own| own.traits)
            .unwrap_or_default();
        let mut note = |attempt: &mut Attempt, number, before: Option<Evidence>, new: Evidence| {
            // A feed that repeats what an admin has said takes nothing from its weight.
            let is_repeat = before.is_some_and(|before| {
                let is_limited = before.is_limited && new.is_limited;
                before
                    == Evidence {
                        position: before.position,
                        // Earlier releases also dated a chart's numbers.
                        updated_s: if number == chart {
                            new.updated_s
                        } else {
                            before.updated_s
                        },
                        is_limited,
                        ..new
                    }
            });
            // A ledger in doubt may have lost a word to the contrary, which must not come out as the last.
            if !is_repeat || self.state.is_in_doubt() {
                reply.withdraws |= before.is_some() && !is_repeat;
                let own = before.filter(|_| number == chart);
                let new = own.map_or(new, |own| still_misdated(&own, new, self.wall_ms));
                let (ends, remark) = (ends(chart, number), Remark::Evidence(new));
                attempt.note(PairRemark { ends, remark });
            }
        };
        let all = std::iter::once(&assertion.chart).chain(&assertion.others);
        for asserted in all.unique_by(|asserted| asserted.identifier.pseudonym) {
            let number = asserted.identifier.pseudonym;
            let before = earlier.remove(&number);
            let is_former = asserted.relation == Relation::Former;
            let are_both_erased = is_erased && self.is_erased(number);
            // An erased chart's new number leads to the drafts of that number, and to no erasure.
            let is_unknown = || attempt.graph.get(ends(chart, number)).is_none();
            let is_new = number != chart && before.is_none() && (!are_both_erased || is_unknown());
            let is_carried_word_due = number != chart && (is_new || !are_both_erased);
            let known = before.map(|before| before.traits).unwrap_or_default();
            let traits = match is_erased && (known.stated() != 0 || !is_carried_word_due) {
                true => traits_after_erasure(chart, known, asserted.traits),
                false => asserted.traits,
            };
            let relation = asserted.relation;
            let was_carried = before.is_some_and(|before| before.relation != Relation::Former);
            // An erased chart's versions are ordered and corrected like any other's, or an old one could
            // lead to a stranger. Between erased identifiers, only the chart's time, what is new and what is
            // taken back are kept. A number that came back would change what their requests had crossed.
            let is_dating = number == chart && assertion.updated_s.is_some();
            let takes_back = was_carried
                && before.is_some_and(|it| relation > it.relation || traits != it.traits);
            if are_both_erased && !is_new && !is_dating && !takes_back {
                continue;
            }
            let own_charts = || attempt.graph.charts_at(number, hospital);
            if before.is_none()
                && number != chart
                && own_charts().nth(CARRIERS_MAX).is_some()
                && (attempt.graph.charts_with(number).nth(CARRIERS_EVER_MAX - 1)).is_some()
            {
                return Err(Reply::LinkRefused(row, LinkRefusal::TooMany));
            }
            let mut carriers = own_charts().filter(|&relation| relation != Relation::Former);
            let place = CARRIERS_MAX + usize::from(was_carried);
            if number != chart && !is_former && carriers.nth(place).is_some() {
                reply.crowded.push(row);
            }
            drop(carriers);
            let evidence = Evidence {
                chart_is_lesser: chart <= number,
                hospital,
                position,
                relation,
                traits,
                names_person: asserted.names_person,
                is_local: asserted.is_local,
                is_limited: sender.is_limited,
                updated_s: assertion.updated_s.filter(|_| number == chart),
            };
            note(attempt, number, before, evidence);
            if is_carried_word_due {
                let word = self.carried_word(sender, [&assertion.chart, asserted], position);
                gained.extend((is_new || !was_carried && !is_former).then_some(number));
                let pair = attempt.graph.pair(word.ends).without_question();
                // A pair without words can be barred only by an audit trail. The word then leads to a draft.
                if pair.carried().is_none() && (pair.words().is_empty() || !pair.bars(word)) {
                    attempt.say(word);
                }
            }
        }
        for (number, before) in earlier {
            // No later version states the traits anew with a number that the chart has lost.
            let traits =
                dispute_corrected(chart, before.traits, [last_traits, assertion.chart.traits]);
            // Where a request has crossed the pair, the position of the loss must stay what it was.
            let may_restate = || attempt.graph.pair(ends(chart, number)).choosers().count() == 0;
            if before.relation != Relation::Former || traits != before.traits && may_restate() {
                let evidence = Evidence {
                    relation: Relation::Former,
                    position,
                    traits,
                    ..before
                };
                note(attempt, number, Some(before), evidence);
            }
        }
        Ok(Some(gained))
    }

    /// The words of one chart share a list and a position, so that they make one draft.
    fn carried_word(
        &self,
        sender: Sender,
        [chart, number]: [&Asserted; 2],
        position: Position,
    ) -> PatientLink {
        let mut sorted = [chart.identifier, number.identifier];
        sorted.sort();
        PatientLink {
            ends: sorted.map(|end| end.pseudonym),
            systems: sorted.map(|end| end.system),
            state: LinkState::Carried,
            late: true,
            seconded: false,
            list: ListMark {
                hash: ListMark::hash_of([chart.identifier.pseudonym].into_iter()),
                late: sorted.iter().any(|end| self.is_erased(end.pseudonym)),
            },
            author: sender.author,
            position,
        }
    }

    fn report_chart(
        &self,
        attempt: &Attempt,
        reply: &mut LinkReply,
        sender: Sender,
        row: usize,
        chart: Pseudonym,
    ) {
        let is_own_link = |word: PatientLink| {
            word.state != LinkState::Carried
                && self
                    .state
                    .is_same_hospital(word.author.site, sender.author.site)
        };
        for (number, Evidence { relation, .. }) in self.said_by(attempt, sender, chart) {
            let pair = attempt.graph.pair(ends(chart, number)).without_question();
            reply.asserted.push(ends(chart, number));
            reply.links.extend(pair.carried());
            // Once a number's draft is cancelled, the chart may well go on carrying it, as a twin's does.
            match (relation, pair.summary().map(|word| word.state)) {
                (Relation::Number | Relation::Merged, Some(LinkState::Withdrawn))
                | (Relation::Merged, Some(LinkState::Cancelled)) => reply.withdrawn.push(row),
                (Relation::Former, _) if pair.lists().any(is_own_link) => {
                    reply.still_linked.push(row)
                }
                _ => {}
            }
        }
    }
}
