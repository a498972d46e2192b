//! Read-only views of a hub's state, for consoles, metrics and webhooks. They decide nothing.
//!
//! They run on the thread that also accepts erasures, so none of them walks the whole history: each
//! costs at most one quick pass over the open erasures, or over a bounded number of complete ones.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use tamsin_protocol::overview::{
    Backlog, Bookmark, DEADLINE_MS, Feed, Network, PAGE_MAX, Period, Received, Standing,
};
use tamsin_protocol::{ErasureStatus, LogIndex, Millis, Pseudonym, SiteId};
use tamsin_state::{Age, Erasure, Member, State};

/// One page of a period's erasures looks at this many at most, and gives at most a twentieth of
/// that.
const SEARCHED_MAX: usize = 100_000;

/// Overdue drafts are looked for among this many of the oldest links that wait.
const DRAFT_LINKS_MAX: usize = 2_000;

/// Waits are drawn from this many of the latest completions.
const RECENT_MAX: usize = 20_000;
const PERIODS: u64 = 60;

/// The lengths that a period may have. Round ones keep the bars of a chart still as time passes.
const PERIOD_SECONDS: [u64; 10] = [2, 5, 15, 60, 300, 900, 3600, 3 * 3600, 12 * 3600, 24 * 3600];

/// The figures of a [`Network`] that take long to work out.
pub struct Counts {
    owed: BTreeMap<SiteId, u64>,
    blocked: u64,
    drafts_overdue: u64,
    waits: Vec<Period>,
}

/// A state, at one moment.
pub struct Overview<'a> {
    state: &'a State,
    wall_ms: u64,
    /// How long each site has been silent.
    silences_ms: Vec<(SiteId, Millis)>,
    /// The sites that a quota holds back, in order.
    over_quota: Vec<SiteId>,
    /// The sites that are not keeping up, in order.
    lagging: Vec<SiteId>,
    /// How many of the latest completions the keepers have yet to save. They count as open.
    unsaved: usize,
}

impl<'a> Overview<'a> {
    /// This costs nothing, however many erasures are open.
    pub(crate) fn new(
        state: &'a State,
        wall_ms: u64,
        silence_ms: impl Fn(SiteId) -> Millis,
    ) -> Self {
        let sites = state.members().map(|(site, _)| (site, silence_ms(site)));
        Self {
            state,
            wall_ms,
            silences_ms: sites.collect(),
            over_quota: Vec::new(),
            lagging: Vec::new(),
            unsaved: 0,
        }
    }

    /// Adds which sites are not keeping up, in order.
    pub(crate) fn with_lagging(self, lagging: Vec<SiteId>) -> Self {
        Self { lagging, ..self }
    }

    /// Adds which sites a quota holds back.
    pub(crate) fn with_quotas(mut self, is_over_quota: impl Fn(SiteId) -> bool) -> Self {
        let sites = self.state.members().map(|(site, _)| site);
        self.over_quota = sites.filter(|&site| is_over_quota(site)).collect();
        self
    }

    /// Leaves out of the counts whatever became complete from this entry on.
    pub(crate) fn without_completions_from(mut self, log_index: Option<LogIndex>) -> Self {
        let Some(log_index) = log_index.filter(|&first| first <= self.state.last_index()) else {
            return self;
        };
        let completed = self.state.erasures().completed_indexes();
        let (mut saved, mut end) = (0, completed.len());
        while saved < end {
            let middle = saved.midpoint(end);
            match self.at(completed.at(middle) as usize).1.completed < log_index {
                true => saved = middle + 1,
                false => end = middle,
            }
        }
        self.unsaved = completed.len() - saved;
        self
    }

    fn standings(&self, counts: &Counts) -> Vec<Standing> {
        let (state, erasures) = (self.state, self.state.erasures());
        let standing = |((site, member), &(_, silent_ms)): ((_, &Member), _)| Standing {
            site,
            removed: member.removed,
            away: silent_ms >= state.away_after_ms(),
            silent_ms,
            enrolled: member.roster.len() as u64,
            patients: member.roster.len() as u64 - erasures.count_at(site),
            slot: member.slot,
            owed: counts.owed.get(&site).copied().unwrap_or(0),
            roster_known: !state.erasures().unknown_rosters().contains(&site),
            unheard: erasures.is_unheard(site),
            lagging: self.lagging.binary_search(&site).is_ok(),
            may_be_with_old_hubs: state.may_be_with_old_hubs(site),
            over_quota: self.over_quota.binary_search(&site).is_ok(),
        };
        state
            .members()
            .zip(&self.silences_ms)
            .map(standing)
            .collect()
    }

    /// Erasures, counted.
    pub fn backlog(&self) -> Backlog {
        let (erasures, addenda) = (self.state.erasures(), &self.state.addenda().open);
        let ages_ms = addenda
            .iter()
            .map(|(accepted_ms, ..)| self.wall_ms.saturating_sub(*accepted_ms));
        Backlog {
            addenda: self.state.addenda().opened.len() as u32,
            addenda_open: addenda.len() as u32,
            addenda_overdue: ages_ms.take_while(|&age_ms| age_ms >= DEADLINE_MS).count() as u32,
            as_of_ms: self.wall_ms,
            open: (erasures.open_indexes().len() + self.unsaved) as u64,
            overdue: self.open_for(DEADLINE_MS).count() as u64,
            complete: (erasures.completed_indexes().len() - self.unsaved) as u64,
            oldest_accepted_ms: self.open_for(0).next().map(|(accepted_ms, _)| accepted_ms),
        }
    }

    /// The whole federation.
    pub fn network(&self) -> Network {
        self.network_with(&self.counts())
    }

    /// The same, with `counts` that may have been taken a moment ago.
    pub fn network_with(&self, counts: &Counts) -> Network {
        Network {
            longest_lease_ms: self.state.fence_wait_ms(),
            granted_lease_ms: self.state.granted_lease_ms(),
            backlog: self.backlog(),
            blocked: counts.blocked,
            drafts_overdue: counts.drafts_overdue,
            sites: self.standings(counts),
            waits: counts.waits.clone(),
        }
    }

    /// This goes through every open erasure, the recent ones, and the oldest drafts.
    pub fn counts(&self) -> Counts {
        let owed = |(site, _)| (site, self.state.erasures().owed_indexes(site).len() as u64);
        let mut owed: BTreeMap<SiteId, u64> = self.state.members().map(owed).collect();
        for &(_, erasure, _, site) in &self.state.addenda().open {
            // An open erasure waits for its late holders, and is counted already.
            *owed.entry(site).or_default() += u64::from(self.state.erasures().is_complete(erasure));
        }
        let is_overdue = |since_ms: &u64| self.wall_ms.saturating_sub(*since_ms) >= DEADLINE_MS;
        let draft_dates = self
            .state
            .draft_dates(DRAFT_LINKS_MAX, self.wall_ms)
            .into_iter();
        Counts {
            owed,
            drafts_overdue: draft_dates.filter(is_overdue).count() as u64,
            blocked: self.blocked().len() as u64,
            waits: self.waits(),
        }
    }

    /// Part of the list of all erasures, and that list's length. The overdue come first, then the
    /// blocked, then the other open ones, each oldest first; then the complete, newest first.
    pub fn page(&self, offset: u64, limit: u32) -> (Vec<ErasureStatus>, u64) {
        let (open, completed) = (
            self.state.erasures().open_indexes(),
            self.state.erasures().completed_indexes(),
        );
        let offset = usize::try_from(offset).unwrap_or(usize::MAX);
        let open_indexes = || {
            let ages = self.state.erasures().open_by_age().keys();
            ages.map(|&(_, index)| index)
        };
        let pressing = (offset < open.len()).then(|| {
            let overdue = Vec::from_iter(self.open_for(DEADLINE_MS).map(|(_, index)| index));
            let is_overdue = BTreeSet::from_iter(overdue.iter().copied());
            let is_blocked = BTreeSet::from_iter(self.blocked());
            let in_time = open_indexes().filter(|index| !is_overdue.contains(index));
            let (blocked, moving): (Vec<_>, Vec<_>) =
                in_time.partition(|index| is_blocked.contains(index));
            [overdue, blocked, moving].concat()
        });
        let pressing = pressing.into_iter().flatten().skip(offset);
        let finished = (0..completed
            .len()
            .saturating_sub(offset.saturating_sub(open.len())))
            .rev()
            .map(|place| completed.at(place) as usize);
        let page = pressing
            .chain(finished)
            .take(limit.min(PAGE_MAX) as usize)
            .map(|index| self.status(index));
        (page.collect(), (open.len() + completed.len()) as u64)
    }

    /// Part of the list of open addenda, oldest first, each as its erasure; and that list's length.
    pub fn open_addenda(&self, offset: u64, limit: u32) -> (Vec<ErasureStatus>, u64) {
        let open = &self.state.addenda().open;
        let rest = open
            .iter()
            .skip(usize::try_from(offset).unwrap_or(usize::MAX));
        let page = rest.take(limit.min(PAGE_MAX) as usize);
        let page = page.filter_map(|&(_, erasure, ..)| self.state.status(erasure));
        (page.collect(), open.len() as u64)
    }

    /// The next erasures of a feed, and the bookmark of the last. A bookmark that does not fit
    /// counts as none.
    pub fn feed(
        &self,
        feed: Feed,
        after: Option<Bookmark>,
        limit: u32,
    ) -> (Vec<ErasureStatus>, Option<Bookmark>) {
        let after = after.filter(|after| self.state.contains(&after.head));
        let limit = limit.min(PAGE_MAX) as usize;
        let (start, indexes): (usize, Vec<usize>) = match feed {
            Feed::Complete => {
                let completed = self.state.erasures().completed_indexes();
                let after = after.filter(|after| self.keeps_its_place(after));
                let start = after.map_or(0, |after| after.place + 1);
                let places = (start..completed.len()).take(limit);
                (
                    start,
                    places.map(|place| completed.at(place) as usize).collect(),
                )
            }
            Feed::AddendumOpened | Feed::AddendumComplete => {
                let (erasures, addenda) = (self.state.erasures(), self.state.addenda());
                let list = match feed {
                    Feed::AddendumOpened => &addenda.opened,
                    _ => &addenda.closed,
                };
                let start = after.map_or(0, |after| after.place.saturating_add(1));
                let places = (start..list.len()).take(limit);
                (
                    start,
                    places.map(|place| erasures.index_of(list[place])).collect(),
                )
            }
            Feed::OpenFor(age_ms) => {
                // An erasure can be opened behind the bookmark, as when a site gives it back.
                let opened = self.state.erasures().open_by_age();
                let was_read = |age: &Age| {
                    after.is_some_and(|it| *age <= it.erasure && opened[age] <= it.head.size)
                };
                let unread = self.open_for(age_ms).skip_while(was_read).take(limit);
                (0, unread.map(|(_, index)| index).collect())
            }
        };
        let bookmark = indexes.last().map(|&last| Bookmark {
            head: self.state.head(),
            erasure: (self.at(last).1.accepted_ms, last),
            place: start + indexes.len() - 1,
        });
        let statuses = indexes.into_iter().map(|index| self.status(index));
        (statuses.collect(), bookmark)
    }

    /// Whether the complete erasures up to `bookmark` are still those that its reader was given.
    /// Earlier releases moved an erasure to the end of the list when it gained a holder.
    fn keeps_its_place(&self, bookmark: &Bookmark) -> bool {
        let (_, index) = bookmark.erasure;
        let found = self
            .state
            .erasures()
            .completed_indexes()
            .get(bookmark.place);
        found.is_some_and(|found| found as usize == index)
            && self.at(index).1.completed <= bookmark.head.size
    }

    /// A page of the erasures accepted in a period. Clocks jump, so they need not lie together.
    pub fn received(&self, accepted_ms: &Range<u64>, start: usize) -> Received {
        let total = self.state.erasures().all().len();
        let mut searched = start..total.min(start.saturating_add(SEARCHED_MAX));
        let inside = searched.by_ref().filter(|&index| {
            let (_, erasure) = self.at(index);
            erasure.asked && accepted_ms.contains(&erasure.accepted_ms)
        });
        let erasures = inside
            .take(SEARCHED_MAX / 20)
            .map(|index| self.status(index))
            .collect();
        Received {
            as_of_ms: self.wall_ms,
            erasures,
            next: Some(searched.start).filter(|&next| next < total),
        }
    }

    /// The open erasures that are at least `age_ms` old, oldest first. Those that were complete before
    /// a recovery do not age while they take their steps again.
    fn open_for(&self, age_ms: Millis) -> impl Iterator<Item = Age> {
        let open = self.state.erasures().aging().iter().copied();
        open.take_while(move |&(accepted_ms, _)| self.wall_ms.saturating_sub(accepted_ms) >= age_ms)
            .filter(|&(_, index)| self.state.earlier_completion(self.at(index).0).is_none())
    }

    /// The erasures that wait for a site that is away or removed, in order.
    fn blocked(&self) -> Vec<usize> {
        let state = self.state;
        let owed = (self.silences_ms.iter())
            .filter(|&&(site, silent_ms)| {
                silent_ms >= state.away_after_ms() || !state.belongs(site)
            })
            .map(|&(site, _)| state.erasures().owed_indexes(site))
            .collect_vec();
        let indexes = owed.iter().map(|owed| owed.iter().copied());
        indexes.kmerge().dedup().collect()
    }

    fn waits(&self) -> Vec<Period> {
        let latest = self
            .state
            .erasures()
            .completed_indexes()
            .iter()
            .rev()
            .skip(self.unsaved)
            .take(RECENT_MAX);
        let recent: Vec<(u64, Millis)> = latest
            .map(|index| {
                let (pseudonym, erasure) = self.at(index as usize);
                let completed_ms = self.state.completed_ms(pseudonym).unwrap_or(0);
                (
                    completed_ms,
                    completed_ms.saturating_sub(erasure.accepted_ms),
                )
            })
            .collect();
        let oldest_ms = recent.iter().map(|&(completed_ms, _)| completed_ms).min();
        let span_ms = oldest_ms.map_or(0, |oldest_ms| self.wall_ms.saturating_sub(oldest_ms));
        let lengths_ms = PERIOD_SECONDS.map(|seconds| 1000 * seconds);
        let fitting = lengths_ms
            .into_iter()
            .find_or_last(|length_ms| span_ms < (PERIODS - 1) * length_ms);
        let length_ms = fitting.expect("there are lengths to choose from");
        let first = (self.wall_ms / length_ms + 1).saturating_sub(PERIODS);

        let mut periods = vec![Vec::new(); PERIODS as usize];
        for (completed_ms, wait_ms) in recent {
            if let Some(period) = (completed_ms / length_ms).checked_sub(first) {
                periods[period.min(PERIODS - 1) as usize].push(wait_ms);
            }
        }
        let summarize = |(mut waits, number): (Vec<Millis>, u64)| {
            waits.sort_unstable();
            let (median_ms, longest_ms) = (waits.get(waits.len() / 2), waits.last());
            Period {
                from_ms: number * length_ms,
                completed: waits.len() as u64,
                median_ms: median_ms.copied().unwrap_or(0),
                longest_ms: longest_ms.copied().unwrap_or(0),
            }
        };
        periods.into_iter().zip(first..).map(summarize).collect()
    }

    fn at(&self, index: usize) -> (Pseudonym, Erasure) {
        self.state.erasures().all().at(index)
    }

    fn status(&self, index: usize) -> ErasureStatus {
        self.state
            .status(self.at(index).0)
            .expect("every listed erasure has a status")
    }
}
