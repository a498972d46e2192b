//! Making, withdrawing and restoring links. None of this erases anybody.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use itertools::Itertools;
use tamsin_protocol::{
    ApprovedOrder, Author, Event, Identifier, LinkAction, LinkChange, LinkRefusal, LinkState,
    ListMark, LogIndex, PairRemark, PatientLink, Position, Pseudonym, Remark, Reply, SiteId, Tag,
    encoded_bytes,
};
use tamsin_state::{Graph, Pair, ends};

use super::entry_builder::{EntryBuilder, LinkReply, Outcome, over_quota};
use super::limited_linking::Sender;
use super::quota::{OVERHEAD_BYTES, Purpose, Quotas};

/// How far back a leader looks for the first sending of a repeated call.
const RECENT_LINKS_MAX: usize = 100_000;

/// Links that join the entry all together, or not at all.
pub(super) struct Attempt<'a> {
    pub(super) graph: Graph<'a>,
    changed: Vec<PatientLink>,
    remarks: Vec<PairRemark>,
    /// The ledger's last cold start.
    started_at: LogIndex,
    is_in_doubt: bool,
    may_be_resumed: bool,
    /// See [`State::first_release_until`](tamsin_state::State::first_release_until).
    first_release_until: Position,
    /// The lists that it has restored, each with its pair.
    restored: HashSet<([Pseudonym; 2], [u8; 4])>,
}

/// One list of a call that makes links.
#[derive(Clone, Copy)]
pub(super) struct Row<'r> {
    pub(super) sender: Sender,
    /// See [`LinkChange::local_systems`].
    pub(super) local_systems: &'r BTreeSet<Tag>,
    /// Whether the sender asks to restore links that were withdrawn.
    pub(super) restores: bool,
    /// Counted from zero.
    pub(super) place: usize,
    pub(super) list: &'r [Identifier],
}

impl Attempt<'_> {
    /// How many words and remarks it has.
    pub(super) fn changes(&self) -> usize {
        self.changed.len() + self.remarks.len()
    }

    /// Adds a word that a client has called for, with the remarks that go with it.
    fn say_anew(&mut self, link: PatientLink) {
        let pair = self.graph.pair(link.ends);
        let mut remarks = pair.remarks_for(
            &link,
            self.is_in_doubt,
            self.may_be_resumed,
            self.started_at,
        );
        if !link.holds() {
            // A recovery takes these for unopposed, unless the retraction names them.
            let seen = pair.restorations_until(self.first_release_until);
            let ends_list = |list| link.state == LinkState::Withdrawn || list == link.list.hash;
            let ended = seen.filter(|&(list, _)| ends_list(list));
            remarks.extend(ended.map(|(list, position)| Remark::TakenBack { list, position }));
        }
        if remarks.is_empty() {
            self.say_after(&pair, link);
        } else {
            self.note_all(link.ends, remarks);
            self.say(link);
        }
    }

    /// The same for a word that makes a link.
    pub(super) fn say_for(&mut self, sender: Sender, link: PatientLink) {
        if sender.is_limited {
            let (list, position) = (link.list.hash, link.position);
            self.note_all(link.ends, vec![Remark::Limited { list, position }]);
        }
        self.say_anew(link);
    }

    /// A link that the ledger does not know is withdrawn too, and so is one that was withdrawn before:
    /// the ledger may have lost a word to the contrary, and not know it yet.
    pub(super) fn retract(
        &mut self,
        reply: &mut LinkReply,
        Sender { author, is_limited }: Sender,
        links: Vec<PatientLink>,
        state: LinkState,
        position: Position,
    ) {
        reply.withdraws = true;
        for link in links {
            let pair = self.graph.pair(link.ends);
            let is_cancelled = state == LinkState::Cancelled;
            if is_cancelled && pair.is_full() && pair.list_of(&link).is_none() {
                continue;
            }
            if is_limited && pair.list_of(&link).is_some() {
                let list = link.list.hash;
                self.note_all(link.ends, vec![Remark::Limited { list, position }]);
            }
            self.say_anew(PatientLink {
                state,
                seconded: is_cancelled && (is_limited || pair.has_other_list(&link)),
                author,
                position,
                ..link
            });
            reply.links.push(link);
        }
    }

    fn note_all(&mut self, ends: [Pseudonym; 2], remarks: Vec<Remark>) {
        for remark in remarks {
            self.note(PairRemark { ends, remark });
        }
    }

    pub(super) fn note(&mut self, new: PairRemark) {
        let mut pair = self.graph.pair(new.ends);
        if pair.note(self.started_at, new.remark) {
            self.graph.set(new.ends, pair);
            self.remarks.push(new);
        }
    }

    /// Adds a word to its pair. Returns whether that was news.
    pub(super) fn say(&mut self, link: PatientLink) -> bool {
        self.say_after(&self.graph.pair(link.ends), link)
    }

    /// The same, where the pair has been looked up already.
    fn say_after(&mut self, before: &Pair, link: PatientLink) -> bool {
        let after = before.with(link);
        let is_news = after != *before;
        if is_news {
            self.graph.set(link.ends, after);
            self.changed.push(link);
        }
        is_news
    }
}

pub(super) fn refuse<T>(row: usize, refusal: LinkRefusal) -> Result<T, Reply> {
    Err(Reply::LinkRefused(row, refusal))
}

impl<'a> EntryBuilder<'a> {
    pub(super) fn change_links(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        change: &LinkChange,
    ) -> Result<LinkReply, Reply> {
        let name = change.author;
        let author = Author { site, name };
        let is_limited = change.is_limited;
        let sender = Sender { author, is_limited };
        // Whether a list is late, or too late to withdraw, depends on whether its ends are erased.
        if let LinkAction::Add(lists)
        | LinkAction::AddForErasure(lists)
        | LinkAction::Restore(lists)
        | LinkAction::Long(_, lists)
        | LinkAction::Withdraw(lists) = &change.action
            && self.state.erasures().has_unresolved()
        {
            let undecided = lists
                .iter()
                .filter(|list| !list.iter().any(|end| self.is_erased(end.pseudonym)));
            let named = undecided.flatten().map(|end| end.pseudonym).collect_vec();
            if !self.state.held_back(&named).is_empty() {
                return Err(Reply::held_back());
            }
        }
        if let LinkAction::Add(_) | LinkAction::Long(LinkState::Made, _) | LinkAction::Assert(_) =
            change.action
        {
            self.await_trails(|| change.pseudonyms().into_iter().any(|id| self.is_erased(id)))?;
        }
        let local = &change.local_systems;
        match &change.action {
            LinkAction::Add(lists) => self.link(quotas, sender, local, lists, false, Purpose::Load),
            LinkAction::AddForErasure(lists) => {
                self.link(quotas, sender, local, lists, false, Purpose::Erasure)
            }
            LinkAction::Restore(lists) => {
                self.link(quotas, sender, local, lists, true, Purpose::Load)
            }
            LinkAction::Withdraw(lists) => {
                self.withdraw(quotas, sender, lists, change.first_sent_at)
            }
            LinkAction::Cancel(links) => self.cancel(quotas, sender, links),
            LinkAction::Assert(charts) => self.assert_charts(quotas, sender, charts),
            LinkAction::Long(state, lists) => {
                self.accept_long(quotas, sender, change, (*state, lists))
            }
            LinkAction::Report(state, lists) => Ok(self.report_rows(sender, *state, lists)),
        }
    }

    /// A new link between every two identifiers of `list`, all at the next position.
    pub(super) fn links_in(&mut self, list: &[Identifier], author: Author) -> Vec<PatientLink> {
        let position = self.next_position();
        self.links_at(list, author, position).collect()
    }

    /// The same at `position`.
    pub(super) fn links_at(
        &self,
        list: &[Identifier],
        author: Author,
        position: Position,
    ) -> impl Iterator<Item = PatientLink> + use<> {
        let sorted = list
            .iter()
            .sorted()
            .dedup_by(|a, b| a.pseudonym == b.pseudonym)
            .map(|&end| (end, self.is_erased(end.pseudonym)))
            .collect_vec();
        let list = ListMark {
            hash: ListMark::hash_of(sorted.iter().map(|(end, _)| end.pseudonym)),
            late: sorted.iter().any(|&(_, is_erased)| is_erased),
        };
        let pairs = (0..sorted.len()).tuple_combinations();
        pairs.map(move |(lesser, greater)| {
            let [(one, is_one_erased), (other, is_other_erased)] =
                [sorted[lesser], sorted[greater]];
            PatientLink {
                ends: ends(one.pseudonym, other.pseudonym),
                systems: [one.system, other.system],
                state: LinkState::Made,
                late: is_one_erased || is_other_erased,
                seconded: false,
                list,
                author,
                position,
            }
        })
    }

    fn link(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        local_systems: &BTreeSet<Tag>,
        lists: &[Vec<Identifier>],
        restores: bool,
        purpose: Purpose,
    ) -> Result<LinkReply, Reply> {
        let (mut attempt, mut reply) = (self.attempt(), LinkReply::default());
        for (place, list) in lists.iter().enumerate() {
            let links = self.links_in(list, sender.author);
            let row = Row {
                sender,
                local_systems,
                restores,
                place,
                list,
            };
            self.link_row(&mut attempt, &mut reply, row, links)?;
        }
        // Erased identifiers count too, or a placeholder that was once erased would erase all who
        // are linked to it, one by one.
        let firsts = lists.iter().map(|list| Some(list.first()?.pseudonym));
        if let Some(row) = self.too_large(sender, &attempt.graph, firsts).next() {
            return refuse(row, LinkRefusal::TooMany);
        }
        self.commit_links(quotas, sender.author.site, attempt, purpose)?;
        let links = reply.links.iter().copied();
        self.question_late_carriers(
            &links
                .filter(|link| sender.may_leave_carriers(link))
                .collect_vec(),
        );
        self.report_drafts_by_numbers(sender, &mut reply);
        reply.wider = self.wider_than_listed(sender, lists);
        Ok(reply)
    }

    /// Looks up the pairs of one row's `links`, and gives those the hash under which `sender` may
    /// send them. Also returns whether a withdrawal bars the row.
    pub(super) fn prepare_row(
        &self,
        graph: &Graph,
        sender: Sender,
        links: &mut [PatientLink],
    ) -> (Vec<Pair>, bool) {
        let pairs = links.iter().map(|link| graph.pair(link.ends));
        let pairs = pairs.map(Pair::without_question).collect_vec();
        if self.is_barred_only_by_other_feeds(sender, links, &pairs) {
            let hospital = self.state.governance().original(sender.author.site);
            for link in &mut *links {
                link.list.hash = link.list.hash_for(hospital);
            }
        }
        let mut named = std::iter::zip(&*links, &pairs);
        let is_barred = named.any(|(link, pair)| self.bars(sender, pair, *link));
        (pairs, is_barred)
    }

    /// Makes the `links` of one row, unless it stays withdrawn. If a pair has no room for the list,
    /// the row is refused, and the attempt has its other pairs.
    pub(super) fn link_row(
        &self,
        attempt: &mut Attempt<'a>,
        reply: &mut LinkReply,
        row @ Row { sender, .. }: Row,
        mut links: Vec<PatientLink>,
    ) -> Outcome {
        let (pairs, is_barred) = self.prepare_row(&attempt.graph, sender, &mut links);
        let restores = row.restores && pairs.iter().all(|pair| self.may_restore(sender, pair));
        if !restores && is_barred {
            reply.withdrawn.push(row.place);
            return Ok(());
        }
        // A full pair is not needed if another identifier of the list is joined to both its ends.
        let has_centre = row.list.iter().any(|end| {
            let mut full = std::iter::zip(&links, &pairs).filter(|(_, pair)| pair.is_full());
            full.all(|(link, _)| !link.ends.contains(&end.pseudonym))
        });
        let mut outcome = Ok(());
        for (mut link, pair) in std::iter::zip(links, pairs) {
            // However a feed has filled a pair, there is room for the list of just its two ends.
            let takes_spare_room =
                pair.list_of(&link).is_none() && self.has_spare_room_for(sender, &pair);
            if takes_spare_room {
                link.list.hash = ListMark::hash_of(link.ends.into_iter());
            }
            let is_spent = link.late && link.ends.iter().all(|&end| self.is_erased(end));
            match pair.list_of(&link) {
                _ if is_spent && pair.summary().is_some_and(|known| known.holds()) => {}
                None if has_centre && takes_spare_room => continue,
                None if pair.is_full() && !takes_spare_room => {
                    outcome = refuse(row.place, LinkRefusal::TooManyLists);
                    continue;
                }
                Some(_) if sender.is_limited => {}
                // Written even if the link holds, since the ledger may have lost a withdrawal.
                _ if restores => {
                    let state = LinkState::Restored;
                    if attempt.restored.insert((link.ends, link.list.hash)) {
                        attempt.say_for(sender, PatientLink { state, ..link });
                    }
                }
                None => attempt.say_for(sender, link),
                Some(_) if pair.is_list_limited(&link) => attempt.say_anew(link),
                Some(_) => {}
            }
            let known = pair.list_of(&link);
            if !is_spent && known.is_some_and(|known| known.author.site != sender.author.site) {
                let (ends, list, site) = (link.ends, link.list.hash, sender.author.site);
                let remark = Remark::Repeated { list, site };
                attempt.note(PairRemark { ends, remark });
            }
            let are_local = link
                .systems
                .map(|system| row.local_systems.contains(&system));
            if !is_spent && are_local.contains(&true) {
                attempt.note_all(link.ends, vec![Remark::Local(are_local)]);
            }
            reply.links.push(link);
        }
        outcome
    }

    fn withdraw(
        &mut self,
        quotas: &mut Quotas,
        sender @ Sender { author, .. }: Sender,
        lists: &[Vec<Identifier>],
        first_sent_at: Option<LogIndex>,
    ) -> Result<LinkReply, Reply> {
        let links = lists.iter().flat_map(|list| self.links_in(list, author));
        let links = links.collect_vec();
        if let Some(row) = self.first_with_erased(lists)
            && !first_sent_at.is_some_and(|since| self.has_withdrawn(author, &links, since))
        {
            return refuse(row, LinkRefusal::Erased);
        }
        let (mut attempt, mut reply) = (self.attempt(), LinkReply::default());
        let position = self.next_position();
        self.withdraw_links(&mut attempt, &mut reply, sender, links, position);
        self.commit_links(quotas, author.site, attempt, Purpose::Load)?;
        reply.still_linked = self.still_linked(sender, lists.iter().map(Vec::as_slice));
        Ok(reply)
    }

    /// Withdraws the pairs of `links`, or only its own lists on them if `sender` is limited.
    pub(super) fn withdraw_links(
        &self,
        attempt: &mut Attempt<'a>,
        reply: &mut LinkReply,
        sender: Sender,
        links: Vec<PatientLink>,
        position: Position,
    ) {
        let (links, state) = match sender.is_limited {
            true => (self.own_lists(sender, links), LinkState::Cancelled),
            false => (links, LinkState::Withdrawn),
        };
        attempt.retract(reply, sender, links, state, position);
    }

    /// The first row that names an erased identifier.
    pub(super) fn first_with_erased(&self, lists: &[Vec<Identifier>]) -> Option<usize> {
        let is_erased = |end: &Identifier| self.is_erased(end.pseudonym);
        lists.iter().position(|list| list.iter().any(is_erased))
    }

    /// The rows of which two identifiers are one person.
    pub(super) fn still_linked<'l>(
        &self,
        sender: Sender,
        lists: impl Iterator<Item = &'l [Identifier]>,
    ) -> Vec<usize> {
        // Each identifier's person is named by its least identifier, and found only once.
        let (mut names, mut rows) = (BTreeMap::new(), Vec::new());
        for (row, list) in lists.enumerate() {
            let members = list.iter().map(|end| end.pseudonym).unique();
            for member in members.clone() {
                if !names.contains_key(&member) {
                    let person = self.person_known_to(sender, &self.links, member);
                    names.extend(person.iter().map(|&other| (other, person.first().copied())));
                }
            }
            if !members.map(|member| names[&member]).all_unique() {
                rows.push(row);
            }
        }
        rows
    }

    /// The rows that other links join to further identifiers, each with the least identifier of that person. Two rows
    /// that their sender takes for two people then have the same one. A feed's rows say nothing of who is not who.
    pub(super) fn wider_than_listed(
        &self,
        sender: Sender,
        lists: &[Vec<Identifier>],
    ) -> Vec<(usize, Pseudonym)> {
        let identities = self.identities();
        let wider = |(row, list): (usize, &Vec<Identifier>)| {
            let is_listed = |id| list.iter().any(|end| end.pseudonym == id);
            let ids = || list.iter().map(|end| end.pseudonym);
            ids()
                .flat_map(|id| self.links.neighbours(id))
                .find(|&id| !is_listed(id))?;
            let person = identities.stated_with(ids().find(|&id| !self.is_erased(id))?);
            person.iter().find(|&&id| !is_listed(id))?;
            Some((row, *person.first()?))
        };
        let rows = lists.iter().enumerate().filter(|_| !sender.is_limited);
        rows.filter_map(wider).collect()
    }

    /// Whether `author` has withdrawn all of `links` after the entry at `since`. An erasure may come
    /// between a withdrawal and its repeat, and a refusal would then tell the caller that the erasure
    /// had followed the link.
    fn has_withdrawn(&self, author: Author, links: &[PatientLink], since: LogIndex) -> bool {
        let recent = self
            .state
            .links()
            .since(since.saturating_add(1))
            .take(RECENT_LINKS_MAX);
        let recent = recent.filter_map(|ends| self.state.links().get(ends));
        let withdrawn = recent.filter(|link| !link.holds() && link.author == author);
        let withdrawn: BTreeSet<_> = withdrawn.map(|link| link.ends).collect();
        links.iter().all(|link| withdrawn.contains(&link.ends))
    }

    /// Cancels the links of a draft, if each still waits as it was `shown`. One that is taken back
    /// already passes too, because a site repeats its call after a change of leader.
    fn cancel(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        shown: &[PatientLink],
    ) -> Result<LinkReply, Reply> {
        let due = HashSet::<_>::from_iter(self.approved().flat_map(ApprovedOrder::identifiers));
        let may_cancel = |link: &PatientLink| {
            let is_approved =
                (link.ends.iter()).all(|end| self.is_erased(*end) || due.contains(end));
            let pair = self.links.pair(link.ends);
            match pair.list_of(link) {
                Some(known) => known == *link && !is_approved,
                None => !pair.words().is_empty(),
            }
        };
        if !shown.iter().all(may_cancel) {
            return refuse(0, LinkRefusal::Decided);
        }
        let (mut attempt, mut reply) = (self.attempt(), LinkReply::default());
        let (state, position) = (LinkState::Cancelled, self.next_position());
        attempt.retract(&mut reply, sender, shown.to_vec(), state, position);
        self.commit_links(quotas, sender.author.site, attempt, Purpose::Erasure)?;
        Ok(reply)
    }

    /// Puts back those of `remarks` and `links` that the ledger lacks.
    pub(super) fn restore_links(&mut self, remarks: Vec<PairRemark>, links: Vec<PatientLink>) {
        let mut attempt = self.attempt();
        let started_at = attempt.started_at;
        let mut with_fresh_words = BTreeSet::new();
        for returned @ PairRemark { ends, remark } in remarks {
            let pair = attempt.graph.pair(ends);
            with_fresh_words.extend(pair.fresh(started_at).map(|word| word.ends));
            attempt.note(returned);
            if let Remark::Evidence(evidence) = remark {
                self.position = self.position.join(evidence.position);
            }
            attempt.note_all(ends, pair.remarks_for_returned(remark, started_at));
        }
        for link in links {
            let pair = attempt.graph.pair(link.ends);
            with_fresh_words.extend(pair.fresh(started_at).map(|word| word.ends));
            attempt.note_all(link.ends, pair.remarks_for_returned_word(link, started_at));
            attempt.note_all(link.ends, self.state.remarks_for_first_release(&pair, link));
            if let Some(retraction) = self.state.wrongly_overruled(&pair, link) {
                // It is said again past the restoration, so that every later recovery keeps that order.
                self.position = self.position.join(link.position);
                attempt.say(PatientLink {
                    seconded: pair.has_other_list(&retraction),
                    position: self.next_position(),
                    ..retraction
                });
            }
            if attempt.say(link) {
                self.position = self.position.join(link.position);
            }
        }
        for ends in with_fresh_words {
            let remarks = attempt.graph.pair(ends).remarks_for_fresh_lists(started_at);
            attempt.note_all(ends, remarks);
        }
        self.add_attempt(attempt);
    }

    pub(super) fn add_attempt(&mut self, attempt: Attempt<'a>) {
        if !attempt.remarks.is_empty() {
            self.events.push(Event::Remarks(attempt.remarks));
        }
        if !attempt.changed.is_empty() {
            self.events.push(Event::Link(attempt.changed));
        }
        self.links = attempt.graph;
    }

    pub(super) fn attempt(&self) -> Attempt<'a> {
        Attempt {
            graph: self.links.clone(),
            changed: Vec::new(),
            remarks: Vec::new(),
            started_at: self.state.started_at(),
            is_in_doubt: self.state.is_in_doubt(),
            may_be_resumed: self.may_be_resumed,
            first_release_until: self.state.first_release_until(),
            restored: HashSet::new(),
        }
    }

    pub(super) fn commit_links(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        attempt: Attempt<'a>,
        purpose: Purpose,
    ) -> Outcome {
        // Each of the other remarks comes with a word, and no member keeps a copy of it.
        let copied = attempt.remarks.iter().filter(|each| each.remark.travels());
        let count = attempt.changed.len() + copied.count();
        let bytes = encoded_bytes(&(&attempt.changed, &attempt.remarks));
        let bytes = bytes + (1 + count) * OVERHEAD_BYTES;
        if count > 0 && !quotas.spend(self.now, site, bytes, purpose) {
            return Err(over_quota());
        }
        self.add_attempt(attempt);
        Ok(())
    }
}
