//! How the leader answers a site that [checks its audit trail](tamsin_protocol::trail_check) against the ledger.
//!
//! The check only reads. If the ledger lacks a deed, the federation halts, and that site does not vouch
//! until its officer has confirmed the deed.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::trail_check::{Deed, Mention, SentChart, TrailLine};
use tamsin_protocol::{
    Author, ErasureRequest, Event, Evidence, LinkState, ListMark, Origin, PairRemark, PatientLink,
    Pseudonym, Relation, Remark, Reply, SiteId,
};
use tamsin_state::{ErasureKey, ends};

use super::entry_builder::{EntryBuilder, Outcome, over_quota};
use super::limited_linking::Sender;
use super::quota::{OVERHEAD_BYTES, Purpose, Quotas};

/// A line is written before its call is sent, so a mark may count it this long before the ledger has the call.
const ON_ITS_WAY_US: i64 = 10_000_000;

impl EntryBuilder<'_> {
    /// Refuses a call that `may_follow_link` to an erasure, while a trail may yet show that link as withdrawn.
    pub(super) fn await_trails(&self, may_follow_link: impl FnOnce() -> bool) -> Outcome {
        match self.state.unchecked_trails().next() {
            Some(site) if may_follow_link() => Err(Reply::Unavailable(format!(
                "{site} was restored, and its audit trail may show that a link was withdrawn; ask again \
                 once that site runs or is removed"
            ))),
            _ => Ok(()),
        }
    }

    /// Says which deeds of these lines the ledger lacks, and does those again that are confirmed.
    pub(super) fn check_trail(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        mut lines: Vec<TrailLine>,
    ) -> Result<Reply, Reply> {
        let deeds = lines.iter().flat_map(|line| &line.deeds);
        self.state.read_ahead(deeds.filter_map(Deed::erased));
        lines.retain(|line| !self.has_taken_charts(site, line));
        for line in &mut lines {
            let mut deeds = std::mem::take(&mut line.deeds);
            deeds.retain(|&deed| self.lacks(site, line, deed));
            line.deeds = deeds;
        }
        lines.retain(|line| !line.deeds.is_empty());
        if !lines.is_empty() && !self.state.is_halted() {
            self.trails_ahead.push(site);
        }
        // Until then another hospital may give back the very deeds, with their first times.
        let is_final = self.has_all_back(site);
        for line in lines
            .iter_mut()
            .filter(|it| is_final && it.confirmed_by.is_some())
        {
            self.do_again(quotas, site, line)?;
            // The ledger will never have counted this line, so the officer's word has to settle it.
            (line.deeds).retain(|it| it.change().is_none() && !matches!(it, Deed::Parting(_)));
        }
        lines.retain(|line| !line.deeds.is_empty());
        Ok(Reply::Lacks { lines, is_final })
    }

    fn has_all_back(&self, site: SiteId) -> bool {
        match self.state.is_halted() {
            true => self.is_all_given_back,
            false => !self.state.knows_roster(site),
        }
    }

    fn lacks(&self, site: SiteId, line: &TrailLine, deed: Deed) -> bool {
        let member = self.state.member(site).expect("only sites have sessions");
        let slack_us = if line.was_answered { 0 } else { ON_ITS_WAY_US };
        // A call goes out once its line is written, and so ahead of the mark and the deposit of that line.
        let counted_to = member.trail.last_id.max(member.deposited.prefix.last_id);
        let was_passed_over = line.passed_over_by.is_some_and(|id| id <= counted_to);
        let is_uncounted = was_passed_over || line.id > counted_to;
        let is_unmarked =
            was_passed_over || line.id.saturating_add(slack_us) > member.trail.last_id;
        if !line.was_answered && !is_unmarked {
            return false;
        }
        match deed {
            Deed::Erasure { pseudonym, .. } => {
                // A recovery asks this of millions, and the place of an erasure has been read ahead.
                pseudonym.index_in(self.state.erasures()).is_none()
                    && !self.is_erased(pseudonym)
                    && self.state.held_back(&[pseudonym]).is_empty()
            }
            Deed::Withdrawal {
                ends: named,
                is_limited,
            } => {
                let ends = ends(named[0].pseudonym, named[1].pseudonym);
                let erased = ends.iter().filter(|&&end| self.is_erased(end)).count();
                // The ledger refuses to withdraw the link of an erased identifier.
                if erased == 2 || (erased == 1 && !line.was_answered) {
                    return false;
                }
                // A long request has come back whole, although its rows are written only after the halt.
                let long = self.state.long_requests();
                if long.has_unwritten() && !long.near(&self.links, ends.into()).is_empty() {
                    return false;
                }
                let pair = self.links.pair(ends).without_question();
                // Any withdrawal but a limited one leaves a word, even of a link that was never made.
                let has_no_retraction = pair.words().iter().all(PatientLink::holds);
                let is_missing = !is_limited && has_no_retraction;
                let sender = sender(site, line, is_limited);
                let has_outlived_it = |word: PatientLink| {
                    // The ledger has then heard a withdrawal of this word, and has weighed the two itself.
                    let is_later_retraction = |other: &PatientLink| {
                        let is_same_list = other.list.hash == word.list.hash;
                        !other.holds()
                            && (other.state == LinkState::Withdrawn || is_same_list)
                            && other.position.time_ms() >= word.position.time_ms()
                    };
                    // A chart's number belongs to whoever stated it last, so it may have been another's then.
                    let is_restated = is_limited
                        && word.state == LinkState::Carried
                        && (pair.evidence()).any(|said| said.position.time_ms() >= line.at_ms);
                    word.position.time_ms() < line.at_ms
                        && !is_restated
                        && !pair.words().iter().any(is_later_retraction)
                        && !pair.may_be_retracted(&word)
                        && self.may_cancel(sender, &word)
                };
                match is_missing {
                    // An earlier release has put in doubt whatever it found to be lost.
                    true => !pair.has_retraction_in_doubt(),
                    false => is_unmarked && pair.standing().any(has_outlived_it),
                }
            }
            Deed::Cancellation { .. } => !self.uncancelled(deed).is_empty(),
            Deed::Chart(_) | Deed::Change(_) => is_uncounted,
            Deed::Statement(named) => {
                let is_link = |word: &PatientLink| word.holds() && !word.is_suggestion();
                is_uncounted && (self.links.has_charts() || !self.has_word(line, named, is_link))
            }
            Deed::Parting(named) => {
                let is_withdrawal = |word: &PatientLink| word.state == LinkState::Withdrawn;
                is_uncounted && !self.has_word(line, named, is_withdrawal)
            }
        }
    }

    /// Whether a chart of a line without lists has changed since. The ledger has then had that call, even if the
    /// site stopped ahead of its mark. A recovery or a trail that was passed over allows no such conclusion.
    fn has_taken_charts(&self, site: SiteId, line: &TrailLine) -> bool {
        let has_changed = |deed: &Deed| {
            let Deed::Statement(named) = deed else {
                return false;
            };
            let said = self.said_by(&self.attempt(), sender(site, line, false), named.pseudonym);
            said.values().any(|it| it.position.time_ms() >= line.at_ms)
        };
        let mark = self.state.member(site).map(|member| member.trail.last_id);
        let is_sound = !self.state.is_halted() && self.state.knows_roster(site);
        is_sound
            && line.passed_over_by.is_none()
            && mark < Some(line.id)
            && line.deeds.iter().any(has_changed)
    }

    /// Whether the ledger has the word that `line` would have left on an identifier. Releases before
    /// 58204880 answered ahead of the mark, so a sound ledger may not have counted their last line.
    fn has_word(&self, line: &TrailLine, named: Mention, is_it: fn(&PatientLink) -> bool) -> bool {
        // Older words may have joined the same identifiers into other lists.
        let since_ms = match named.is_only_list {
            true => 0,
            false => line.at_ms.saturating_sub(ON_ITS_WAY_US as u64 / 1000),
        };
        let others = named.beside.into_iter().filter(|&it| it != named.pseudonym);
        let mut pairs = others.map(|other| self.links.pair(ends(named.pseudonym, other)));
        pairs.any(|pair| {
            let mut words = pair.words().iter();
            words.any(|word| is_it(word) && word.position.time_ms() >= since_ms)
        })
    }

    /// Makes former ones of the numbers and merges of `chart`, unless they are sure to be those that were
    /// `sent`. They then lead to drafts until its hospital sends the chart again.
    fn doubt_chart(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        chart: Pseudonym,
        sent: Option<SentChart>,
    ) -> Outcome {
        let mut attempt = self.attempt();
        let mut said = self.said_by(&attempt, sender, chart);
        said.retain(|_, evidence| evidence.relation != Relation::Former);
        let Some(own) = said.get(&chart).filter(|_| !self.is_erased(chart)) else {
            return Ok(());
        };
        let sent_s = sent.and_then(|sent| sent.updated_s);
        let is_outdated = sent_s.is_some() && sent_s < own.updated_s;
        let is_unchanged = sent.is_some_and(|sent| {
            sent.identifiers == ListMark::hash_of(said.keys().copied())
                && sent.traits == own.traits.digest()
                // The line does not tell a merge from a number.
                && said.values().all(|it| it.relation != Relation::Merged)
        });
        if is_outdated || is_unchanged {
            return Ok(());
        }
        // The lost version will then count as news when it is sent again, and no earlier one will.
        let updated_s = sent_s.map(|time| time.saturating_sub(1)).or(own.updated_s);
        let position = self.next_position();
        for (number, before) in said {
            let mut evidence = Evidence { position, ..before };
            match number == chart {
                true => evidence.updated_s = updated_s,
                false => evidence.relation = Relation::Former,
            }
            let (ends, remark) = (ends(chart, number), Remark::Evidence(evidence));
            attempt.note(PairRemark { ends, remark });
        }
        self.commit_links(quotas, sender.author.site, attempt, Purpose::Erasure)
    }

    /// A withdrawal of each link that the ledger has between two identifiers of a line with unknown lists.
    fn withdrawals_among(&self, line: &TrailLine) -> Vec<Deed> {
        let parted = BTreeSet::from_iter(line.deeds.iter().filter_map(|deed| match deed {
            Deed::Parting(named) => Some(named.pseudonym),
            _ => None,
        }));
        let pairs = parted.iter().flat_map(|&one| {
            let others = self.links.neighbours(one);
            others.map(move |other| [one, other])
        });
        let pairs = pairs.filter(|[one, other]| one < other && parted.contains(other));
        let links = pairs.filter_map(|ends| self.links.get(ends));
        let links = links.filter(|link| !link.ends.iter().all(|&end| self.is_erased(end)));
        Vec::from_iter(links.map(|link| Deed::Withdrawal {
            ends: link.ends.map(|end| link.identifier(end)),
            is_limited: false,
        }))
    }

    /// The words that still stand, although this cancellation took them back.
    fn uncancelled(&self, deed: Deed) -> Vec<PatientLink> {
        let Deed::Cancellation { ends: named, draft } = deed else {
            return Vec::new();
        };
        let pair = self.links.pair(ends(named[0], named[1]));
        let is_open = !named.iter().all(|&end| self.is_erased(end));
        let words = pair.lists_in_drafts();
        (words.filter(|word| is_open && word.position == draft)).collect_vec()
    }

    fn do_again(&mut self, quotas: &mut Quotas, site: SiteId, line: &TrailLine) -> Outcome {
        let (mut requests, mut held) = (Vec::new(), Vec::new());
        let position = self.next_position();
        let withdrawals = self.withdrawals_among(line);
        for &deed in line.deeds.iter().chain(&withdrawals) {
            match deed {
                Deed::Erasure {
                    pseudonym,
                    was_named,
                    was_held,
                } => {
                    let request = ErasureRequest {
                        asked: was_named,
                        linked: !was_named || !self.links.is_alone(pseudonym),
                        // The officer has seen no linked identifier, so any of those waits in a draft.
                        reviewed: true,
                        position,
                        ..ErasureRequest::new(pseudonym, line.at_ms.min(self.wall_ms))
                    };
                    let origin = Origin {
                        requester: sender(site, line, false).author.name,
                        erased_with: None,
                    };
                    requests.push((request, Some(origin)));
                    held.extend(was_held.then_some(pseudonym));
                }
                Deed::Withdrawal { ends, is_limited } => {
                    let sender = sender(site, line, is_limited);
                    let links = self.links_in(&ends, sender.author);
                    let (links, state) = match is_limited {
                        true => (self.own_lists(sender, links), LinkState::Cancelled),
                        false => (links, LinkState::Withdrawn),
                    };
                    self.retract_again(quotas, sender, links, state)?;
                }
                Deed::Cancellation { .. } => {
                    let (sender, links) = (sender(site, line, false), self.uncancelled(deed));
                    self.retract_again(quotas, sender, links, LinkState::Cancelled)?;
                }
                Deed::Chart(sent) => {
                    self.doubt_chart(quotas, sender(site, line, false), sent.id, Some(sent))?
                }
                Deed::Statement(named) => {
                    self.doubt_chart(quotas, sender(site, line, false), named.pseudonym, None)?
                }
                Deed::Parting(_) | Deed::Change(_) => {}
            }
        }
        self.erase_again(quotas, site, requests, held)
    }

    fn retract_again(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        links: Vec<PatientLink>,
        state: LinkState,
    ) -> Outcome {
        let (mut attempt, position) = (self.attempt(), self.next_position());
        attempt.retract(&mut Default::default(), sender, links, state, position);
        self.commit_links(quotas, sender.author.site, attempt, Purpose::Erasure)
    }

    fn erase_again(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        requests: Vec<(ErasureRequest, Option<Origin>)>,
        mut held: Vec<Pseudonym>,
    ) -> Outcome {
        let bytes = tamsin_protocol::encoded_bytes(&requests) + requests.len() * OVERHEAD_BYTES;
        if !quotas.spend(self.now, site, bytes, Purpose::Erasure) {
            return Err(over_quota());
        }
        // No restored roster has a patient who came after the backup, and yet the outcome is `erased`.
        held.retain(|&id| !id.is_stay() && !self.state.was_surely_held(id));
        self.events
            .extend((!held.is_empty()).then_some(Event::WereHeld(held)));
        self.restore_requests(site, requests)
    }
}

fn sender(site: SiteId, line: &TrailLine, is_limited: bool) -> Sender {
    let name = line.author.or(line.confirmed_by).unwrap_or_default();
    Sender {
        author: Author { site, name },
        is_limited,
    }
}
