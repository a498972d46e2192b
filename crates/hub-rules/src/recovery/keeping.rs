//! Sends the keepers the ledger's history in pages, and follows how much of it a quorum has saved.
//!
//! A site says how far its disk has come, so a new leader goes on where the last one stopped, and a slow
//! site has few pages in [flight](super::flight). A site saves the ledger's head with each page. When only its
//! head is wanted, as in a handover or for a load, it gets an empty page.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use tamsin_protocol::{
    Bookmark, Event, Hello, KnownPlaces, LogIndex, Millis, Page, Precautions, Reach, ReceiptKey,
    SealedCopies, SiteId, ToSite,
};
use tamsin_state::{Guard, KEEPERS_MAX, State, is_quorum, lease_witnesses, quorum_of};

use super::continuity::Continuity;
use super::flight::Flight;
use super::pages::{Load, Pages};
use super::spares::{self, PROMPT_MS, SPARE_WAIT_MS};
use crate::settings::GRACE_MS;

/// A site is not sound while it has failed to save a page for this long.
const SAVING_MS: Millis = 3_000;
/// The ledger is told this soon that a quorum has saved a request. Most erasures complete sooner, and so
/// need no entry for it.
const NOTING_MS: Millis = 1_000;

/// A point in the ledger's history: the copies up to `reach`, and a head of at least `size` entries.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    pub(super) size: LogIndex,
    pub(super) reach: Reach,
}

impl Mark {
    pub(super) fn covers(self, other: Self) -> bool {
        self.size >= other.size && self.reach.covers(other.reach)
    }
}

/// What the leader knows of one connected site's disk.
#[derive(Default)]
struct Saver {
    /// How far the site has saved this history.
    bookmark: Option<Bookmark>,
    /// Whether it has asked for any page in this session.
    takes_pages: bool,
    flight: Flight,
    began_at: Millis,
    heard_at: Millis,
    /// Since when it has been a [spare](spares) with a long page to come.
    spare_since: Option<Millis>,
    /// Whether it must save a head before a survey can count it again.
    needs_head: bool,
    /// The end of the history when its session began. It cannot have saved more in any earlier one.
    reach_at_hello: Reach,
    /// Whether it has joined the federation, and held nobody yet when its session began.
    is_newcomer: bool,
    /// For a site that is no keeper: how far all the keepers must be before it may drop its copies.
    drops_at: Option<Reach>,
    has_dropped: bool,
}

impl From<Bookmark> for Mark {
    fn from(Bookmark { head, reach }: Bookmark) -> Self {
        let size = head.size;
        Self { size, reach }
    }
}

impl Saver {
    fn saved(&self) -> Mark {
        self.bookmark.map(Mark::from).unwrap_or_default()
    }

    /// How far it will have come once it has saved the pages that are under way.
    fn sent(&self) -> Mark {
        self.flight.end().map_or(self.saved(), Mark::from)
    }

    fn send(&mut self, state: &State, now: Millis, load: Load, replaces_all: bool) -> ToSite {
        let (head, reach) = (state.head(), load.end);
        let page = Box::new(Page {
            after: self.flight.end().or(self.bookmark),
            next: Bookmark { head, reach },
            is_last: reach == state.reach(),
            copies: load.copies,
        });
        let bytes = SealedCopies::bytes_of(&page.copies);
        self.flight.note_sent(now, page.next, bytes);
        self.needs_head = false;
        ToSite::Page {
            page,
            replaces_all,
            omissions: load.omissions,
        }
    }
}

pub(crate) struct Keeping {
    savers: BTreeMap<SiteId, Saver>,
    pages: Pages,
    pub(crate) continuity: Continuity,
    /// How far a quorum of keepers has saved the history.
    pub(super) kept: Mark,
    /// The same for replies about erasures that [need no later batch](State::needs_no_later_batch) of the era.
    pub(super) kept_of_newest: Mark,
    /// Whether `kept` covers all that an earlier leader may have reported.
    has_inherited: bool,
    /// The entry in which this leader has asked for an era, until that is written.
    era_asked_at: Option<LogIndex>,
    /// The end of the history after that entry, with the first batch of new accounts of the open erasures.
    era_opening: Mark,
    /// Since when `kept` has had requests that the ledger does not know to be saved.
    unnoted_since: Option<Millis>,
    /// See [`Precautions::waits_for_all_sites`].
    waits_for_all_sites: bool,
}

impl Keeping {
    pub(crate) fn new(
        state: &State,
        now: Millis,
        key: ReceiptKey,
        precautions: &Precautions,
    ) -> Self {
        let (size, reach) = state.noted_as_saved().unwrap_or_default();
        Self {
            savers: BTreeMap::new(),
            pages: Pages::new(key, state.reach()),
            continuity: Continuity::new(state, now),
            kept: Mark { size, reach },
            kept_of_newest: Mark { size, reach },
            has_inherited: false,
            era_asked_at: None,
            era_opening: Mark::default(),
            unnoted_since: None,
            waits_for_all_sites: precautions.waits_for_all_sites,
        }
    }

    pub(crate) fn begin_session(&mut self, state: &State, now: Millis, hello: &Hello) {
        let saver = Saver {
            began_at: now,
            needs_head: hello.may_have_forgotten || hello.is_unwitnessed(),
            reach_at_hello: state.reach(),
            is_newcomer: state.is_newcomer(hello.incarnation.site),
            ..Saver::default()
        };
        self.savers.insert(hello.incarnation.site, saver);
    }

    pub(crate) fn end_session(&mut self, site: SiteId) {
        self.savers.remove(&site);
        self.continuity.end_session(site);
    }

    pub(crate) fn hear(&mut self, now: Millis, site: SiteId) {
        if let Some(saver) = self.savers.get_mut(&site) {
            saver.heard_at = now;
        }
    }

    /// `site` has saved its copies up to `bookmark`, and asks for the next page.
    pub(crate) fn note(
        &mut self,
        state: &State,
        now: Millis,
        site: SiteId,
        bookmark: Option<Bookmark>,
    ) {
        if let Some(saver) = self.savers.get_mut(&site) {
            saver.bookmark = bookmark.filter(|bookmark| state.has_bookmark(bookmark));
            if saver.flight.note_kept(now, bookmark) {
                // It is not sound until it has saved a page, so it gets one even without news.
                (saver.needs_head, saver.has_dropped) = (true, false);
            }
            saver.takes_pages = true;
        }
    }

    /// See [`ToHub::RoomForPages`](tamsin_protocol::ToHub::RoomForPages).
    pub(crate) fn note_room(&mut self, site: SiteId, pages: u8, known: KnownPlaces) {
        if let Some(saver) = self.savers.get_mut(&site) {
            saver.flight.note_room(pages, known);
        }
    }

    /// How far `site` is known to have saved the history.
    pub(super) fn saved_by(&self, site: SiteId) -> Mark {
        self.savers.get(&site).map(Saver::saved).unwrap_or_default()
    }

    /// Whether `site` is no keeper, or has every copy that it may have been counted for.
    pub(crate) fn has_caught_up(&self, state: &State, site: SiteId) -> bool {
        let has_all = |saver: &Saver| saver.saved().reach.covers(saver.reach_at_hello);
        !state.keepers().contains(&site) || self.savers.get(&site).is_some_and(has_all)
    }

    /// Whether a recovery may count on `site` to have lost no copies. A newcomer need not fetch the
    /// history first if a quorum has that without it, since it is then like any keeper that lags.
    pub(crate) fn may_vouch_for_copies(&self, state: &State, site: SiteId) -> bool {
        let is_not_needed = |newcomer: &Saver| {
            let has_all = |keeper| self.saved_by(keeper).reach.covers(newcomer.reach_at_hello);
            is_quorum(state.keepers(), |keeper| {
                state.belongs(keeper) && has_all(keeper)
            })
        };
        let newcomer = self.savers.get(&site).filter(|saver| saver.is_newcomer);
        self.has_caught_up(state, site) || newcomer.is_some_and(is_not_needed)
    }

    /// Whether `site` is a newcomer that cannot be told yet that its disk is whole.
    pub(super) fn is_unvouched_newcomer(&self, state: &State, site: SiteId) -> bool {
        let is_newcomer = self
            .savers
            .get(&site)
            .is_some_and(|saver| saver.is_newcomer);
        is_newcomer && !self.may_vouch_for_copies(state, site)
    }

    /// Whether `site` is connected, has been heard lately, and saves the pages that it is sent.
    pub(crate) fn is_sound(&self, now: Millis, site: SiteId) -> bool {
        self.savers.get(&site).is_some_and(|saver| {
            let is_stuck = |(_, since)| now >= since + SAVING_MS;
            saver.takes_pages
                && now < saver.heard_at + GRACE_MS
                && !saver.flight.unsaved().is_some_and(is_stuck)
        })
    }

    /// Whether the hub may have been resumed with its memory, and some member may have entries that it has
    /// lost. No session outlasts a resumption, so that is ruled out once all are heard after the newest began.
    pub(crate) fn may_be_resumed(&self, state: &State) -> bool {
        let newest = self.savers.values().map(|saver| saver.began_at).max();
        let heard_at = |site| Some(self.savers.get(&site)?.heard_at);
        let mut members = state.governance().membership().present();
        newest.is_none() || members.any(|site| heard_at(site) < newest)
    }

    /// Whether the former guard has saved the naming of the current one.
    ///
    /// Those of its members that have not been removed are enough if they are half of it, since every
    /// survey and every recovery then hears one of them. If every survey hears every member, they are
    /// enough however few.
    pub(super) fn is_handed_over(&self, state: &State) -> bool {
        let guards = state.guards();
        let has_naming = |site| self.saved_by(site).size >= guards.named_at;
        guards.former.as_ref().is_none_or(|former| {
            let remaining = former.members.iter().filter(|&&site| state.belongs(site));
            let counted = former.members.len() + former.doubtfully_removed.len();
            let are_enough = self.waits_for_all_sites || 2 * remaining.clone().count() >= counted;
            let mut words = remaining.map(|&site| has_naming(site));
            former.has_quorum(has_naming) || (are_enough && words.all_equal_value() == Ok(true))
        })
    }

    /// The former guard, if too few of it are sound for the handover to end.
    pub(crate) fn failing_former_guard<'s>(
        &self,
        state: &'s State,
        now: Millis,
    ) -> Option<&'s Guard> {
        let former = state.guards().former.as_ref()?;
        let may_end =
            self.is_handed_over(state) || former.has_quorum(|site| self.is_sound(now, site));
        (!may_end).then_some(former)
    }

    /// Works out how far a quorum has come. Each count is taken by itself, since each copy and each
    /// head needs some quorum, and not all the same one.
    pub(crate) fn advance(&mut self, state: &State) {
        let (is_handed_over, savers) = (self.is_handed_over(state), &self.savers);
        let heard_at = |site| Some(savers.get(&site)?.heard_at);
        self.continuity.advance(state, is_handed_over, heard_at);
        if let Some(size) = self.era_asked_at.take_if(|at| *at <= state.last_index()) {
            let reach = state.reach();
            self.era_opening = Mark { size, reach };
        }
        if state.keepers().is_empty() || !is_handed_over {
            return;
        }
        let keepers = state.keepers().iter().filter(|&&site| state.belongs(site));
        let saved = keepers.map(|&site| self.saved_by(site)).collect_vec();
        let quorum = quorum_of(state.keepers());
        let kept = self.kept_of_newest;
        let furthest = |count: fn(&Mark) -> usize| {
            let mut counts = saved.iter().map(count).sorted().rev();
            counts.nth(quorum - 1).unwrap_or(0).max(count(&kept))
        };
        let size = furthest(|mark| mark.size as usize) as LogIndex;
        let saved = Mark {
            size: size.max(state.guards().named_at),
            reach: Reach {
                links: furthest(|mark| mark.reach.links),
                requests: furthest(|mark| mark.reach.requests),
                completions: furthest(|mark| mark.reach.completions),
            },
        };
        // A head has no era. Nor may an admission wait for one, which could need that very newcomer.
        (self.kept.size, self.kept_of_newest.size) = (saved.size, saved.size);
        if self.is_between_eras() || !saved.covers(self.era_opening) {
            return;
        }
        self.kept_of_newest = saved;
        if state.has_later_batches_within(saved.reach) {
            let has_caught_up = |site| state.belongs(site) && self.has_caught_up(state, site);
            self.has_inherited = self.has_inherited || is_quorum(state.keepers(), has_caught_up);
            self.kept = saved;
        }
    }

    /// Whether the ledger may have lost entries since its last era began. Copies that are saved meanwhile
    /// would not outrank those, so they count only once the keepers have the accounts of the next era too.
    fn is_between_eras(&self) -> bool {
        self.continuity.lacks_era() || self.era_asked_at.is_some()
    }

    /// The event that begins an [era](tamsin_protocol::Era) in the next entry, if a break has just ended. Or
    /// else the one that goes on with the last, once a quorum has begun to save the last `batch`.
    pub(crate) fn take_era(&mut self, state: &State, batch: usize) -> Option<Event> {
        let Some(event) = self.continuity.take_era() else {
            let is_begun = |end: Reach| self.kept_of_newest.reach.requests + batch > end.requests;
            let is_due =
                state.restated_so_far().is_some_and(is_begun) || state.restated_max() != batch;
            return is_due.then_some(Event::Restate(batch));
        };
        // The next era may leave fewer erasures for later than this one has.
        self.kept_of_newest = self.kept;
        self.era_asked_at = Some(state.last_index() + 1);
        Some(event)
    }

    /// The sites that have long had no lease for want of keepers, each with those that are missing.
    pub(crate) fn overdue_sessions(
        &self,
        state: &State,
        now: Millis,
    ) -> impl Iterator<Item = (SiteId, Vec<SiteId>)> {
        self.continuity.overdue(now).map(move |(site, since)| {
            let former = self.failing_former_guard(state, now).into_iter();
            let is_missing = |keeper: &SiteId| {
                self.savers
                    .get(keeper)
                    .is_none_or(|saver| saver.heard_at < since)
            };
            let members = &state.guards().current.members;
            let lacks_members = is_quorum(state.keepers(), |site| !is_missing(&site))
                && is_quorum(members, |site| is_missing(&site));
            let needed = former
                .flat_map(|guard| &guard.keepers)
                .chain(if lacks_members {
                    members
                } else {
                    state.keepers()
                });
            (
                site,
                needed
                    .copied()
                    .filter(is_missing)
                    .sorted()
                    .dedup()
                    .collect(),
            )
        })
    }

    /// A quorum has saved the request of every erasure before this index. Amendments count as requests, so
    /// it may have saved a few more.
    pub(crate) fn first_unsaved(&self, state: &State) -> usize {
        let unsaved = (state.reach().requests).saturating_sub(self.kept.reach.requests);
        state.erasures().all().len().saturating_sub(unsaved)
    }

    /// How many changes a quorum has yet to save a copy of.
    pub(crate) fn unsaved(&self, state: &State) -> usize {
        (state.reach().changes()).saturating_sub(self.kept.reach.changes())
    }

    /// The size of the newest head that a quorum has saved.
    pub(crate) fn kept_size(&self) -> LogIndex {
        self.kept.size
    }

    /// The event that tells later leaders how far a quorum has come, if that would let them report more,
    /// or defend what was reported of an open erasure.
    pub(crate) fn note_for_successors(&mut self, state: &State, now: Millis) -> Option<Event> {
        let Mark { size, reach } = self.kept;
        let noted = state.noted_as_saved().map(|(_, reach)| reach);
        let has_requests = noted.is_some_and(|noted| noted.requests < reach.requests);
        self.unnoted_since = has_requests.then(|| self.unnoted_since.unwrap_or(now));
        let is_news = noted
            .is_none_or(|noted| noted.links < reach.links || noted.completions < reach.completions)
            || self
                .unnoted_since
                .is_some_and(|since| now >= since + NOTING_MS);
        let is_due = self.has_inherited && is_news && state.has_three_hospitals();
        self.unnoted_since.take_if(|_| is_due);
        is_due.then_some(Event::Saved { size, reach })
    }

    /// The same for the entry that halts the ledger, after which nobody could say how far that was.
    pub(crate) fn note_before_halt(&self, state: &State) -> Option<Event> {
        let Mark { size, reach } = self.kept;
        let (noted_size, _) = state.noted_as_saved().unwrap_or_default();
        (size > noted_size).then_some(Event::Saved { size, reach })
    }

    /// The first entry whose completions a quorum may lack. Nothing until a quorum or the ledger has said
    /// how far that is, and nothing if there are too few hospitals for replies to need one.
    pub(crate) fn first_unsaved_completion(&self, state: &State) -> Option<LogIndex> {
        let is_known = self.has_inherited || state.noted_as_saved().is_some();
        (is_known && state.has_three_hospitals())
            .then(|| state.first_completion_beyond(self.kept.size, self.kept.reach))
    }

    /// Whether an earlier leader may have reported a completion that this one takes for unsaved.
    pub(crate) fn may_understate(&self, state: &State) -> bool {
        !self.has_inherited
            && self.kept.reach.completions < state.reach().completions
            && self.first_unsaved_completion(state).is_some()
    }

    /// The [`Self::kept_size`], as far as a change of the lease may rely on it. A longer lease must be known to so many
    /// hospitals that a recovery can tell whether it has heard one of them.
    pub(crate) fn kept_size_for_lease(&self, state: &State) -> LogIndex {
        if state.lease_ms() == state.granted_lease_ms() {
            return self.kept.size;
        }
        let saved_size = |site| self.saved_by(site).size;
        let members = state.governance().membership().present();
        let mut sizes = members.map(saved_size).sorted().rev();
        let witnessed = sizes.nth(lease_witnesses(sizes.len()) - 1).unwrap_or(0);
        let unaware = state.may_count_two_members().map(saved_size);
        unaware.fold(self.kept.size.min(witnessed), LogIndex::min)
    }

    /// How far `site` has been sent the history, if it saves its pages promptly.
    fn sent_to_prompt(&self, now: Millis, site: SiteId) -> Option<Reach> {
        let saver = self
            .savers
            .get(&site)
            .filter(|_| self.is_sound(now, site))?;
        match saver.flight.unsaved() {
            Some((end, since)) => (now < since + PROMPT_MS).then_some(end.reach),
            None => Some(saver.saved().reach),
        }
    }

    fn choose_spares(&mut self, state: &State, now: Millis) {
        for &site in state.keepers() {
            let page = (self.saved_by(site).reach, state.reach());
            let sent_to = |keeper| self.sent_to_prompt(now, keeper);
            // Until a keeper has caught up it cannot vouch for its disk, so a newcomer must not wait.
            let may_wait = self.has_caught_up(state, site)
                && spares::may_wait(site, page, state.keepers(), sent_to);
            if let Some(saver) = self.savers.get_mut(&site) {
                saver.spare_since = may_wait.then(|| saver.spare_since.unwrap_or(now));
            }
        }
    }

    /// The pages to send now. The keepers that are furthest go first, since replies wait for them.
    pub(crate) fn due_pages(&mut self, state: &State, now: Millis) -> Vec<(SiteId, ToSite)> {
        self.choose_spares(state, now);
        let (guards, end) = (state.guards(), state.reach());
        let keepers = state.keepers();
        let at_keepers = Vec::from_iter(keepers.iter().map(|&site| self.saved_by(site).reach));
        // A later history could number its era no higher than this one, if it lost that era's start unseen.
        let is_era_unsaved = state.has_three_hospitals()
            && self.kept.size < state.era_began_at()
            && !is_quorum(keepers, |site| {
                self.saved_by(site).size >= state.era_began_at()
            });
        let mut due = Vec::new();
        for (&site, saver) in &mut self.savers {
            // A handover may need the head of any site.
            let may_wait = |since| guards.former.is_none() && now < since + SPARE_WAIT_MS;
            let has_room = saver.takes_pages && saver.flight.has_room();
            if !has_room || saver.spare_since.is_some_and(may_wait) {
                continue;
            }
            let sent = saver.sent();
            let belongs = state.belongs(site);
            let content = if belongs && keepers.contains(&site) {
                (saver.drops_at, saver.has_dropped) = (None, false);
                let has_news = sent.reach != end || sent.size < guards.decided_at;
                let needs_head =
                    saver.needs_head || sent.size < guards.decided_at.max(state.era_began_at());
                // A keeper that has lost copies gets those at once.
                match is_era_unsaved && sent.reach.covers(saver.reach_at_hello) {
                    true => needs_head.then_some(Content::Head),
                    false => (has_news || saver.needs_head).then_some(Content::Copies),
                }
            } else if saver.flight.end().is_some() {
                None
            } else if guards.former.is_some() {
                // A hospital that was just removed may be needed for the former guard's quorum.
                (sent.size < guards.named_at).then_some(Content::Head)
            } else if state.lease_changed_at() > Some(sent.size)
                && state.may_count_two_members().contains(&site)
            {
                Some(Content::Head)
            } else if keepers.is_empty() || !belongs {
                None
            } else {
                let drops_at = *saver.drops_at.get_or_insert(end);
                let may_drop = !saver.has_dropped
                    && keepers.len() == KEEPERS_MAX
                    && at_keepers.iter().all(|reach| reach.covers(drops_at));
                let head = saver.needs_head.then_some(Content::Head);
                may_drop.then_some(Content::Relief).or(head)
            };
            due.extend(content.map(|content| (site, saver, content)));
        }
        due.sort_by_key(|(_, saver, _)| Reverse(saver.saved().reach));

        let (mut messages, mut may_seal) = (Vec::new(), true);
        for (site, saver, content) in due {
            if content == Content::Relief {
                (saver.bookmark, saver.has_dropped) = (None, true);
            }
            let is_first = saver.flight.end().or(saver.bookmark).is_none();
            if let Some(known) = saver.flight.known.as_mut().filter(|_| is_first) {
                *known = KnownPlaces::default();
            }
            let mut has_sent = false;
            while content == Content::Copies && saver.flight.has_room() {
                let wanted = (saver.sent().reach, saver.flight.page_bytes(now));
                let load =
                    (self.pages).after(state, wanted, &mut saver.flight.known, &mut may_seal);
                if load.end == wanted.0 {
                    break;
                }
                messages.push((site, saver.send(state, now, load, false)));
                has_sent = true;
            }
            // A head does not wait until there is room for more copies. An idle site gets those in a moment.
            let (sent, is_idle) = (saver.sent(), saver.flight.end().is_none());
            let needs_head = sent.reach == end || (!is_idle && sent.size < guards.decided_at);
            if !has_sent && (content != Content::Copies || needs_head) {
                let load = Load::ending_at(sent.reach);
                let page = saver.send(state, now, load, content == Content::Relief);
                messages.push((site, page));
            }
        }
        if may_seal {
            self.seal_ahead(state);
        }
        messages
    }

    /// See [`Pages::cut_short`].
    pub(super) fn take_cut_short(&mut self) -> Vec<std::ops::Range<usize>> {
        std::mem::take(&mut self.pages.cut_short)
    }

    fn seal_ahead(&mut self, state: &State) {
        for site in state.keepers() {
            if let Some((end, _)) = self.savers.get(site).and_then(|it| it.flight.unsaved())
                && self.pages.seal_ahead(state, end.reach)
            {
                return;
            }
        }
    }
}

/// What a page is for.
#[derive(Clone, Copy, PartialEq)]
enum Content {
    /// A keeper's next copies, if there are any.
    Copies,
    /// Only the head.
    Head,
    /// The site is no keeper, and every keeper has all that it may have. It drops its copies.
    Relief,
}
