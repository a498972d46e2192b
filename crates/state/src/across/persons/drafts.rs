//! The links that wait in drafts, filed by the sites whose privacy offices should see them.
//!
//! It is only an index of the links and erasures, so that a site's list costs the leader nothing
//! for the drafts of others, nor for those of the past.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::{
    DRAFT_PAGE_LINKS, LinkState, LogIndex, PairRemark, PatientLink, Position, Pseudonym, Remark,
    SiteId, Tag, Vocabulary, WaitingLink,
};

use crate::{Pair, State, ends};

fn key(site: SiteId, link: PatientLink) -> (SiteId, Position, [Pseudonym; 2]) {
    (site, link.position, link.ends)
}

impl Pair {
    /// `word` as a draft shows it, which is with the draft's id in place of its position.
    pub fn in_draft(&self, word: PatientLink) -> PatientLink {
        let ids = self.remarks().filter_map(|remark| match remark {
            Remark::Drafted { position, draft } if position == word.position => Some(draft),
            _ => None,
        });
        let position = ids.min().unwrap_or(word.position);
        PatientLink { position, ..word }
    }

    /// The same for the first word of each list that stands.
    pub fn lists_in_drafts(&self) -> impl Iterator<Item = PatientLink> {
        self.lists().map(|word| self.in_draft(word))
    }

    /// Those of these words whose drafts have no ids of their own.
    pub fn unnamed_lists(&self) -> impl Iterator<Item = PatientLink> {
        self.lists().filter(|&word| self.in_draft(word) == word)
    }
}

impl State {
    /// The case of the request that has erased `pseudonym`. A lost ledger forgets it.
    pub fn first_case_of(&self, pseudonym: Pseudonym) -> Option<Tag> {
        self.persons
            .cases
            .get(self.erasures.get(pseudonym)?.position)
    }

    /// Whether any draft has ever had this id.
    pub fn has_had_draft(&self, id: Position) -> bool {
        self.persons.draft_ids.get(id).is_some() || !self.cancellation_of(id).is_empty()
    }

    /// The words that cancelled the draft with this id. A list's other links fall with its draft, and
    /// do not count by themselves.
    pub(crate) fn cancellation_of(&self, id: Position) -> Vec<PatientLink> {
        let words = self.persons.links.cancellation_of(id);
        match words.iter().any(|word| self.has_erased_end(word.ends)) {
            true => words,
            false => Vec::new(),
        }
    }

    /// `link` as part of a draft, if it holds and exactly one of its ends is erased.
    pub fn as_waiting(&self, link: PatientLink) -> Option<WaitingLink> {
        let ends = link.ends.into_iter();
        let erased = ends.filter(|&end| self.erasures.get(end).is_some());
        let erased = erased.exactly_one().ok().filter(|_| link.holds())?;
        let erasure = self.erasures.get(erased)?;
        Some(WaitingLink {
            link,
            erased,
            since_ms: erasure.accepted_ms,
            asked_at: erasure.asked_at,
            requester: erasure.requester,
        })
    }

    /// The same, if it is shown to somebody.
    pub fn as_draft(&self, link: PatientLink) -> Option<WaitingLink> {
        self.as_waiting(link)
            .filter(|each| self.is_draft(each.erased, each.waiting().pseudonym))
    }

    /// Whether the pair of `erased` and an `other` identifier, which is not erased, needs a decision.
    pub(crate) fn is_draft(&self, erased: Pseudonym, other: Pseudonym) -> bool {
        !self.is_yet_to_cross(erased, other) && !self.is_idle(erased, other)
    }

    /// See [`Identities::is_idle`](crate::identities::stated::Identities::is_idle).
    fn is_idle(&self, erased: Pseudonym, other: Pseudonym) -> bool {
        self.log.vocabulary() >= Vocabulary::THIRD
            && self.lasting_identities().is_idle(erased, other)
    }

    /// If `link` waits, shows its draft at the sites that sent it, and at the one that took the erased
    /// end's request.
    pub(crate) fn file_draft(&mut self, pair: &Pair, link: PatientLink) {
        if let Some(waiting) = self.as_waiting(link) {
            // An id of its own is ahead of every word, and must not be given out again.
            self.persons.note_position(link.position);
            // Later drafts have ids of their own.
            if self.log.vocabulary() == Vocabulary::FIRST {
                self.persons.links.reopen_draft(link);
            }
            self.persons.set_aside.has_waited = true;
            let (erased, other) = (waiting.erased, waiting.waiting().pseudonym);
            if !self.is_yet_to_cross(erased, other)
                && self.persons.draft_ids.get(link.position).is_none()
            {
                self.persons.draft_ids.insert(link.position, false);
            }
            // Most erased charts leave an idle number, and every list of drafts would have to pass them all.
            if self.is_idle(erased, other) {
                return;
            }
            for site in pair.senders(link).chain([waiting.asked_at]) {
                self.persons.drafts.insert(key(site, link), ());
            }
        }
    }

    /// Applies an [`Event::ShowDrafts`](tamsin_protocol::Event::ShowDrafts).
    pub(crate) fn show_drafts(&mut self, at: LogIndex, site: SiteId, pairs: &[[Pseudonym; 2]]) {
        for &ends in pairs {
            for link in self.persons.links.pair(ends).lists() {
                let list = link.list.hash;
                let remark = Remark::Repeated { list, site };
                self.remark(at, &[PairRemark { ends, remark }]);
            }
        }
    }

    pub(crate) fn unfile_draft(&mut self, link: PatientLink, is_decided: bool) {
        let may_be_reused = is_decided && self.log.vocabulary() == Vocabulary::FIRST;
        for site in self.sites_with_drafts().collect_vec() {
            if may_be_reused && self.persons.drafts.get(key(site, link)).is_some() {
                self.persons.draft_ids.insert(link.position, true);
            }
            self.persons.drafts.remove(key(site, link));
        }
        if self.persons.reused_draft_ids.contains(&link.position) && !self.is_filed(link.position) {
            self.persons.reused_draft_ids.remove(&link.position);
        }
    }

    fn is_filed(&self, id: Position) -> bool {
        self.sites_with_drafts().any(|site| {
            let first = self
                .persons
                .drafts
                .starting_at((site, id, Default::default()))
                .next();
            first.is_some_and(|((whose, found, _), ())| (whose, found) == (site, id))
        })
    }

    /// The id of every link that waits. One may come more than once.
    pub(crate) fn filed_ids(&self) -> impl Iterator<Item = Position> {
        let first = (SiteId(0), Position::default(), Default::default());
        self.persons
            .drafts
            .starting_at(first)
            .map(|((_, id, _), ())| id)
    }

    /// The first vocabulary gave the id of a decided draft to the next draft of the same list or chart.
    pub(crate) fn find_reused_draft_ids(&mut self) {
        let was_decided = |&id: &Position| self.persons.draft_ids.get(id) == Some(true);
        self.persons.reused_draft_ids = self.filed_ids().filter(was_decided).collect();
    }

    /// The waiting drafts whose ids other drafts have had. The leader gives them new ones.
    pub fn reused_draft_ids(&self) -> impl Iterator<Item = Position> {
        self.persons.reused_draft_ids.iter().copied()
    }

    /// Whether `id` is one of those. Nothing may be decided by it meanwhile.
    pub fn is_draft_id_reused(&self, id: Position) -> bool {
        self.persons.reused_draft_ids.contains(&id)
    }

    /// Each list that stands on a waiting pair is a draft of its own.
    pub(crate) fn refile_drafts(&mut self, before: &Pair, after: &Pair) {
        let waiting = |pair: &Pair| {
            let waits = pair.summary().and_then(|link| self.as_waiting(link));
            waits.map_or_else(Vec::new, |_| pair.lists_in_drafts().collect())
        };
        let (old, new) = (waiting(before), waiting(after));
        for &link in old.iter().filter(|link| !new.contains(link)) {
            self.unfile_draft(link, after.list_of(&link).is_none());
        }
        for link in new {
            self.file_draft(after, link);
        }
    }

    /// False only if no link has ever had exactly one erased end.
    pub fn has_waiting_pairs(&self) -> bool {
        self.persons.set_aside.has_waited
    }

    /// The same, or if no feed has ever sent a link.
    pub fn may_have_waiting_feed_links(&self) -> bool {
        self.has_waiting_pairs() && self.persons.links.graph().may_have_limited()
    }

    /// The ends of every link that waits. A pair may come more than once.
    pub(crate) fn waiting_pairs(&self) -> Vec<[Pseudonym; 2]> {
        let first = (SiteId(0), Position::default(), Default::default());
        let filed = self.persons.drafts.starting_at(first);
        filed.map(|((.., ends), ())| ends).collect()
    }

    /// Not only members: a recovery can bring back a link of a hospital whose admission is lost.
    fn sites_with_drafts(&self) -> impl Iterator<Item = SiteId> {
        let first_from = |number| {
            let least = (SiteId(number), Position::default(), Default::default());
            let ((site, ..), ()) = self.persons.drafts.starting_at(least).next()?;
            Some(site)
        };
        std::iter::successors(first_from(0), move |site| {
            first_from(site.0.checked_add(1)?)
        })
    }

    /// The waiting links that are filed at any of `sites`, oldest first, from `start` on.
    fn filed_at(
        &self,
        sites: impl Iterator<Item = SiteId>,
        start: Position,
    ) -> impl Iterator<Item = WaitingLink> {
        let filed_at_one = |site| {
            let first = (site, start, Default::default());
            let keys = self.persons.drafts.group(first, |(whose, ..)| whose);
            keys.map(|((_, position, ends), ())| (position, ends))
        };
        let links = sites.map(filed_at_one).kmerge().dedup();
        links.filter_map(|(position, ends)| {
            let pair = self.persons.links.pair(ends);
            self.as_draft(
                pair.lists_in_drafts()
                    .find(|link| link.position == position)?,
            )
        })
    }

    /// The oldest waiting links that the privacy office at `site` should see: those that the site
    /// sent, and those to requests that it took. Those of a hospital that is gone are everyone's.
    pub fn waiting_links(&self, site: SiteId) -> Vec<WaitingLink> {
        self.waiting_links_from(site, Position::default())
    }

    /// About how many those are, or `most` if they are more. This reads no link.
    pub fn count_waiting_links(&self, site: SiteId, most: usize) -> usize {
        let filed = self.sites_shown_at(site).flat_map(|whose| {
            let first = (whose, Position::default(), Default::default());
            self.persons.drafts.group(first, |(whose, ..)| whose)
        });
        filed.take(most).count()
    }

    fn sites_shown_at(&self, site: SiteId) -> impl Iterator<Item = SiteId> {
        (self.sites_with_drafts()).filter(move |&whose| whose == site || !self.belongs(whose))
    }

    /// The page of the waiting links of `site` that begins with the draft `start`.
    pub fn waiting_links_from(&self, site: SiteId, start: Position) -> Vec<WaitingLink> {
        let links = self.filed_at(self.sites_shown_at(site), start);
        links.take(DRAFT_PAGE_LINKS).collect()
    }

    /// When each draft of any site began to wait, for the oldest `links_max` of their links.
    pub fn draft_dates(&self, links_max: usize, wall_ms: u64) -> Vec<u64> {
        let links = self.filed_at(self.sites_with_drafts(), Position::default());
        let links = self.dated(links.take(links_max).collect(), wall_ms);
        let drafts = links.chunk_by(|one, other| one.link.position == other.link.position);
        let dates = drafts.filter_map(|draft| draft.iter().map(|each| each.since_ms).min());
        dates.collect()
    }

    /// Dates each of `links` by its word. A draft's id would not do, since a draft may get a new one.
    pub fn dated(&self, mut links: Vec<WaitingLink>, wall_ms: u64) -> Vec<WaitingLink> {
        for each in &mut links {
            let pair = self.persons.links.pair(each.link.ends);
            let made = pair.list_of(&each.link).unwrap_or(each.link).position;
            match self.said_ms(&pair, made, wall_ms) {
                Some(said_ms) => each.since_ms = each.since_ms.max(said_ms),
                None => {
                    let was_ahead = self.persons.position_times.time_ms(made, wall_ms).is_some();
                    let ended_ms = self.end_of_epoch_ms(made.epoch).filter(|_| was_ahead);
                    each.date(made, ended_ms.unwrap_or(wall_ms));
                }
            }
        }
        links
    }

    /// The links that cancelling a draft takes back: those that wait, and the others that the same
    /// list made to the waiting identifiers. If the list was wrong, none of them can be trusted.
    /// A link that waits in another draft is left to the decision on that one.
    /// If the draft is cancelled already, they are those that repeat its cancellation.
    pub fn links_of_draft(&self, position: Position) -> Vec<PatientLink> {
        let draft = self.draft(position);
        if draft.is_empty() {
            return self.cancellation_of(position);
        }
        let ends = draft.iter().unique_by(|each| each.waiting().pseudonym);
        let of_the_list = ends.flat_map(|each| {
            let pairs = self.persons.links.pairs_of(each.waiting().pseudonym);
            pairs.filter_map(|pair| pair.list_of(&each.link))
        });
        // An earlier release noted that another list had named the pair, but not which. Such a
        // link is left for a person to decide, once either end is erased.
        // A chart that is not the erased person's keeps its other numbers.
        let goes_with_list = |link: PatientLink| !link.seconded && !link.is_suggestion();
        let own = BTreeSet::from_iter(draft.iter().map(|each| each.link.ends));
        let of_the_list = of_the_list.filter(|&link| match self.as_waiting(link) {
            Some(_) => {
                own.contains(&link.ends) || goes_with_list(link) && self.as_draft(link).is_none()
            }
            None => goes_with_list(link),
        });
        of_the_list.unique_by(|link| link.ends).collect()
    }

    /// The names of those who gave a number to either of the charts that a draft is between. The draft's
    /// own links do not show them all.
    pub fn chart_authors(&self, position: Position) -> Vec<Tag> {
        let mut pairs = BTreeSet::new();
        for each in self.draft(position) {
            let (erased, waiting) = (each.erased, each.waiting().pseudonym);
            let shared = BTreeSet::from_iter(self.persons.links.neighbours(waiting));
            for other in self.persons.links.neighbours(erased) {
                if each.link.state == LinkState::Questioned && shared.contains(&other) {
                    pairs.extend([ends(erased, other), ends(waiting, other)]);
                } else if each.link.is_suggestion() && self.erasures.get(other).is_some() {
                    pairs.insert(ends(erased, other));
                }
            }
        }
        let words = pairs
            .into_iter()
            .filter_map(|ends| self.persons.links.pair(ends).carried());
        words
            .map(|word| word.author.name)
            .sorted()
            .dedup()
            .collect()
    }

    /// The links of one draft, wherever it is filed. None if it has been decided.
    pub fn draft(&self, position: Position) -> Vec<WaitingLink> {
        self.filed_at(self.sites_with_drafts(), position)
            .take_while(|waiting| waiting.link.position == position)
            .collect()
    }
}
