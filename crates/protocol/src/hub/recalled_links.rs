//! Links and withdrawals that only a site's audit trail remembers.
//!
//! A trail shows that a call was made, but not whether it was refused, nor what other hospitals said
//! afterwards. So where the ledger disagrees with it, the pair leads to a draft and never to an erasure,
//! until somebody sends that link or withdrawal again.

use itertools::Itertools;

use super::entry_builder::{EntryBuilder, LinkReply};
use super::limited_linking::Sender;
use super::quota::{Purpose, Quotas};
use crate::state::{KEEPERS_MAX, Pair, ends};
use crate::{
    Identifier, LinkRefusal, LinkState, ListMark, PairRemark, RecalledChart, Relation, Remark,
    Reply, SiteId,
};

impl EntryBuilder<'_> {
    /// Refuses a call that `may_follow_link` to an erasure, while a trail may yet show that link as withdrawn.
    pub(super) fn await_trails(&self, may_follow_link: impl FnOnce() -> bool) -> Result<(), Reply> {
        match self.state.unshown_trails().next() {
            Some(site) if may_follow_link() => Err(Reply::Unavailable(format!(
                "{site} was restored, and its audit trail may show that a link was withdrawn; ask again \
                 once that site runs or is removed"
            ))),
            _ => Ok(()),
        }
    }

    /// Whether the ledger was recovered since the last mark of the site's trail.
    fn has_stale_mark(&self, site: SiteId) -> bool {
        let member = self.state.member(site);
        member.is_some_and(|member| member.trail.is_stale)
    }

    /// Whether a recovery since the last mark of the site's trail has heard enough whole disks to bring back
    /// all that was confirmed. Where the two disagree, the trail is then out of date, or has a refused call.
    pub(super) fn has_recovered_all_for(&self, site: SiteId) -> bool {
        let state = self.state;
        let members = || state.governance().membership().present();
        let cannot_tell =
            |&site: &SiteId| !state.knows_roster(site) || state.had_unknown_loss_in_recovery(site);
        self.has_stale_mark(site)
            && state.guards().given_up.is_empty()
            && 2 * members().filter(cannot_tell).count() < members().take(KEEPERS_MAX).count()
    }

    /// Puts in doubt whatever these withdrawals would take back. The reply's `still_linked` has the
    /// lists that the ledger lacks.
    pub(super) fn recall_withdrawals(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        lists: &[Vec<Identifier>],
    ) -> Result<LinkReply, Reply> {
        let (mut attempt, mut reply) = (self.attempt(), LinkReply::default());
        let follows_recovery = self.has_stale_mark(sender.author.site);
        for (row, list) in lists.iter().enumerate() {
            for link in self.links_in(list, sender.author) {
                let (ends, position) = (link.ends, link.position);
                if ends.iter().all(|&end| self.is_erased(end)) {
                    continue;
                }
                let pair = attempt.graph.pair(ends).without_question();
                let lists = || pair.standing().filter(|word| !word.is_suggestion());
                // With no other list left, the sender must not bring the link back in a new one.
                let closes_pair = lists().all(|word| self.may_cancel(sender, &word));
                // The link may be lost too, and its feed will then send it again.
                let is_unknown = pair.words().iter().all(|word| word.is_suggestion());
                // So may a restoration, at this site or another, which this withdrawal had overruled.
                let may_be_restored =
                    !sender.is_limited && !follows_recovery && pair.standing().next().is_none();
                let standing = pair.standing().filter(|word| self.may_cancel(sender, word));
                for word in standing.chain((is_unknown || may_be_restored).then_some(link)) {
                    if !pair.may_be_retracted(&word) {
                        let list = (!closes_pair).then_some(word.list.hash);
                        let remark = Remark::RetractedInDoubt { list, position };
                        attempt.note(PairRemark { ends, remark });
                    }
                    reply.asserted.push(ends);
                    reply.still_linked.push(row);
                }
                // It may have overruled a restoration that another site is about to name as lost.
                if !sender.is_limited && !follows_recovery {
                    reply.still_linked.push(row);
                }
            }
        }
        reply.still_linked.dedup();
        reply.is_recalled = true;
        self.commit_links(quotas, sender.author.site, attempt, Purpose::Erasure)?;
        Ok(reply)
    }

    /// The same for the numbers and merges that corrections of these charts have taken away.
    pub(super) fn recall_charts(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        versions: &[RecalledChart],
    ) -> Result<LinkReply, Reply> {
        let (mut attempt, mut reply) = (self.attempt(), LinkReply::default());
        let position = self.next_position();
        for (row, version) in versions.iter().enumerate() {
            let (chart, kept) = (version.id, &version.kept);
            let known = self.said_by(&attempt, sender, chart);
            // A feed that sends the lost versions again would bring these back for a moment.
            for &id in version.dropped.iter().filter(|id| !known.contains_key(id)) {
                let (ends, hash) = (ends(chart, id), ListMark::hash_of([chart].into_iter()));
                if attempt.graph.pair(ends).retractions_in_doubt(hash) == 0 {
                    let list = Some(hash);
                    let remark = Remark::RetractedInDoubt { list, position };
                    attempt.note(PairRemark { ends, remark });
                }
                reply.asserted.push(ends);
            }
            let known_s = known.get(&chart).and_then(|own| own.updated_s);
            if version.updated_s.is_some() && version.updated_s < known_s {
                continue;
            }
            let traits = known.get(&chart).map(|own| own.traits.digest());
            let is_open = !self.is_erased(chart);
            let has_other_traits = is_open && traits != Some(version.traits);
            let is_lacking = |id| {
                known
                    .get(id)
                    .is_none_or(|said| said.relation == Relation::Former)
            };
            if has_other_traits || (is_open && kept.iter().any(is_lacking)) {
                reply.still_linked.push(row);
            }
            for (number, said) in known {
                // With another date of birth, the chart might contradict those that share its numbers.
                let stands = kept.contains(&number)
                    && !(has_other_traits && said.relation == Relation::Number);
                let is_spent = || self.is_erased(chart) && self.is_erased(number);
                if said.relation == Relation::Former || stands || is_spent() {
                    continue;
                }
                let ends = ends(chart, number);
                let pair = attempt.graph.pair(ends);
                if let Some(word) = pair.carried().filter(|word| !pair.may_be_retracted(word)) {
                    let list = Some(word.list.hash);
                    let remark = Remark::RetractedInDoubt { list, position };
                    attempt.note(PairRemark { ends, remark });
                }
                reply.asserted.push(ends);
                reply.still_linked.push(row);
            }
        }
        reply.still_linked.dedup();
        reply.is_recalled = true;
        self.commit_links(quotas, sender.author.site, attempt, Purpose::Erasure)?;
        Ok(reply)
    }

    /// Whether a list stands on `pair` that nobody can take back who could not take back the sender's.
    fn has_lasting_word_for(&self, sender: Sender, pair: &Pair) -> bool {
        let is_ours = |site| self.state.is_same_hospital(site, sender.author.site);
        let mut lists = pair.standing().filter(|word| !word.is_suggestion());
        lists.any(|word| {
            !pair.is_limited(&word) || sender.is_limited && pair.senders(word).any(is_ours)
        })
    }

    /// Makes those links that the ledger lacks, as late ones. If the call `restores` links, it
    /// also brings back the withdrawn ones, as contested. The reply's `still_linked` has their lists.
    pub(super) fn recall_links(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        lists: &[Vec<Identifier>],
        restores: bool,
    ) -> Result<LinkReply, Reply> {
        let (mut attempt, mut reply) = (self.attempt(), LinkReply::default());
        for (row, list) in lists.iter().enumerate() {
            let links = self.links_in(list, sender.author);
            let pairs = links.iter().map(|link| attempt.graph.pair(link.ends));
            let pairs = pairs.map(|pair| pair.without_question()).collect_vec();
            let restores = restores && pairs.iter().all(|pair| self.may_restore(sender, pair));
            // A mere doubt keeps no link out, or one trail's withdrawal would hide another sender's link.
            let has_retraction = |pair: &Pair| pair.words().iter().any(|word| !word.holds());
            let mut named = std::iter::zip(&links, &pairs);
            if !restores
                && named.any(|(link, pair)| has_retraction(pair) && self.bars(sender, pair, *link))
                && !self.is_barred_only_by_other_feeds(sender, &links, &pairs)
            {
                continue;
            }
            for (mut link, pair) in std::iter::zip(links, pairs) {
                let is_spent = link.ends.iter().all(|&end| self.is_erased(end));
                let stands = pair.standing().next().is_some();
                let is_withdrawn = restores && has_retraction(&pair) && !stands;
                let is_contested = stands && pair.standing().all(|it| pair.may_be_retracted(&it));
                if !is_spent && !self.has_lasting_word_for(sender, &pair) {
                    // Under its own hash, the list would count as a repeat when it is sent again.
                    (link.late, link.list.hash) = (true, link.list.hash_for(sender.author.site));
                    if is_withdrawn {
                        link.state = LinkState::Restored;
                    }
                    attempt.say_for(sender, link);
                    if is_withdrawn || is_contested {
                        // The withdrawal may be the later word, so no plain repeat of the link may overrule it.
                        let (ends, list, position) = (link.ends, None, link.position);
                        let remark = Remark::RetractedInDoubt { list, position };
                        attempt.note(PairRemark { ends, remark });
                    }
                    reply.asserted.push(link.ends);
                    reply.still_linked.push(row);
                }
            }
        }
        reply.still_linked.dedup();
        reply.is_recalled = true;
        let changed = reply.still_linked.iter().map(|&row| &lists[row]);
        let firsts = changed.map(|list| Some(list.first()?.pseudonym));
        if let Some(place) = self.too_large(sender, &attempt.graph, firsts).next() {
            let row = reply.still_linked[place];
            return Err(Reply::LinkRefused(row, LinkRefusal::TooMany));
        }
        self.commit_links(quotas, sender.author.site, attempt, Purpose::Load)?;
        Ok(reply)
    }
}
