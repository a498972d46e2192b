//! Sends every member the ledger's history in pages, and holds back each confirmation until
//! other members have saved what it confirms.
//!
//! A site asks for its next page by saying that the last is on its disk. So a slow site has one page
//! in flight at most, and a new leader goes on where the last one stopped.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;

use super::{LeaderState, Written};
use crate::copies::Reach;
use crate::hub::output::Output;
use crate::hub::session::{Confirmed, Held, SealedPage, Session};
use crate::hub::settings::GRACE_MS;
use crate::state::PAGE_SUBJECTS;
use crate::{Bookmark, CallId, Millis, Page, Reply, SiteId, State, ToSite};

/// One write is followed by no more pages once this many copies have been sealed for them.
const WRITE_SUBJECTS_MAX: usize = 4 * PAGE_SUBJECTS;
/// Each page costs a site a wait for its disk. So one that has caught up gets a page this often on
/// average, after a burst that is worth [`BURST_MS`].
const PACE_MS: Millis = 500;
const BURST_MS: Millis = 16 * PACE_MS;
/// How long a confirmation waits for members that are connected, if it can do without them.
const PATIENCE_MS: Millis = 2_000;
/// How long one waits that cannot. The site's own deadline is longer, so it hears the reason.
const DEADLINE_MS: Millis = 5_000;

/// How many full pages the leader keeps for other members, and for how long.
const SEALED_KEPT_MAX: usize = 128;
const SEALED_KEPT_MS: Millis = 30_000;

impl LeaderState {
    /// Replies to a call of `site`, once what the call did may be confirmed.
    pub(super) fn confirm(
        &mut self,
        written: &Written,
        site: SiteId,
        confirmed: Confirmed,
        call: CallId,
        reply: Reply,
    ) {
        let mut reach = written.state.reach();
        reach.completions = 0;
        if confirmed != Confirmed::Request {
            reach.requests = 0;
        }
        self.held.push(Held {
            site,
            confirmed,
            call,
            reply,
            since: written.now,
            reach,
        });
    }

    /// Sends the replies that have nothing left to wait for.
    pub(super) fn release(&mut self, state: &State, outputs: &mut Vec<Output>, now: Millis) {
        let members = present_members(state);
        for held in std::mem::take(&mut self.held) {
            let keepers = held.confirmed.other_keepers();
            let is_saved = self.is_saved_elsewhere(&members, held.site, keepers, |bookmark| {
                bookmark.reach.covers(held.reach)
            });
            let may_be_saved = || self.keepers(state, now).any(|site| site != held.site);
            let patience_ms = match held.confirmed {
                Confirmed::Request if may_be_saved() => PATIENCE_MS,
                Confirmed::Request => 0,
                Confirmed::Link | Confirmed::Withdrawal => DEADLINE_MS,
            };
            if !is_saved && now < held.since + patience_ms {
                self.held.push(held);
                continue;
            }
            let refuse = |who| {
                Reply::Unavailable(format!(
                    "{who}, so a restored hub could lose it; send it again once more hospitals' \
                     sites are running"
                ))
            };
            let reply = match held.confirmed {
                Confirmed::Link if !is_saved => refuse("no other hospital has saved this link yet"),
                Confirmed::Withdrawal if !is_saved => {
                    refuse("too few other hospitals have saved this withdrawal yet")
                }
                _ => held.reply,
            };
            self.tell(state, outputs, held.site, ToSite::Reply(held.call, reply));
        }
    }

    /// Whether as many as `keepers` of the `members` other than `site` have saved enough, or all of
    /// them if there are fewer.
    fn is_saved_elsewhere(
        &self,
        members: &[SiteId],
        site: SiteId,
        keepers: usize,
        is_enough: impl Fn(Bookmark) -> bool,
    ) -> bool {
        let others = members.iter().filter(|&&other| other != site);
        let needed = others.clone().take(keepers).count();
        let kept = others.filter_map(|other| self.sessions.get(other)?.kept);
        kept.filter(|&kept| is_enough(kept)).take(needed).count() == needed
    }

    /// The newcomers whose admission no other member is known to have saved. A restored ledger
    /// would not wait for them, so they may confirm nothing. One that has enrolled a patient has
    /// passed this test before.
    pub(super) fn unwitnessed(&self, state: &State) -> BTreeSet<SiteId> {
        let has_admissions = |bookmark: Bookmark| bookmark.head.size >= state.configured_at();
        let newcomers = state.governance().newcomers().map(|(site, _)| site);
        let mut untested: BTreeSet<SiteId> = newcomers
            .filter(|&site| {
                state
                    .member(site)
                    .is_some_and(|it| it.roster.is_empty() && !it.removed)
            })
            .collect();
        // A ledger that has lost one of them may have lost them all, so they witness for each other
        // only if nobody else is left.
        let mut witnesses = present_members(state);
        if witnesses.iter().any(|site| !untested.contains(site)) {
            witnesses.retain(|site| !untested.contains(site));
        }
        untested.retain(|&site| !self.is_saved_elsewhere(&witnesses, site, 1, has_admissions));
        untested
    }

    /// The members that are welcomed, and have been heard lately.
    fn keepers(&self, state: &State, now: Millis) -> impl Iterator<Item = SiteId> {
        let welcomed = self.sessions.iter().filter(|(_, it)| it.is_welcomed());
        welcomed
            .map(|(&site, _)| site)
            .filter(move |&site| state.belongs(site) && self.slots.silence_ms(now, site) < GRACE_MS)
    }

    /// Whether a member is there to save a newcomer's admission.
    pub(super) fn has_witness(&self, state: &State) -> bool {
        let mut members = state.members().filter(|(_, member)| !member.removed);
        members.next().is_none() || self.sessions.keys().any(|&site| state.belongs(site))
    }

    /// The members that should get a page now, and where each has come to. Those that are furthest
    /// go first, since confirmations wait for them.
    pub(super) fn due_for_pages(&self, state: &State, now: Millis) -> Vec<(Reach, SiteId)> {
        // One of them may be the member that a confirmation is for.
        let keepers = self.held.iter().map(|held| held.confirmed.other_keepers());
        let hurried = keepers.max().map_or(0, |others| others + 1);
        let hurried = self.keepers(state, now).take(hurried).collect_vec();
        let end = state.reach();
        let due = |(&site, session): (&SiteId, &Session)| {
            let (size, reach) = (session.kept)
                .map(|bookmark| (bookmark.head.size, bookmark.reach))
                .unwrap_or_default();
            let has_news = reach != end || size < state.configured_at();
            let is_time = session.paced_until <= now + BURST_MS || hurried.contains(&site);
            (session.wants_page && has_news && is_time && state.belongs(site))
                .then_some((reach, site))
        };
        let due = self.sessions.iter().filter_map(due);
        due.sorted_by(|one, other| other.0.cmp(&one.0)).collect()
    }

    pub(super) fn send_pages(&mut self, state: &State, outputs: &mut Vec<Output>, now: Millis) {
        let (due, mut sealed) = (self.due_for_pages(state, now), 0);
        self.sealed_pages
            .retain(|_, page| now < page.sealed_at + SEALED_KEPT_MS);
        for alike in due.chunk_by(|one, other| one.0 == other.0) {
            let after = alike[0].0;
            let SealedPage { copies, reach, .. } = match self.sealed_pages.get(&after) {
                Some(page) => page.clone(),
                None if sealed >= WRITE_SUBJECTS_MAX => continue,
                None => {
                    let page = self.seal_page(state, after, now);
                    sealed += page.copies.len();
                    page
                }
            };
            let (head, is_last) = (state.head(), reach == state.reach());
            for &(_, site) in alike {
                let session = self.sessions.get_mut(&site).expect("it is due");
                session.wants_page = false;
                if is_last {
                    let paced_until = session.paced_until.max(now) + PACE_MS;
                    session.paced_until = paced_until.min(now + BURST_MS + PACE_MS);
                }
                let page = Page {
                    after: session.kept,
                    next: Bookmark { head, reach },
                    is_last,
                    copies: Arc::clone(&copies),
                };
                self.tell(state, outputs, site, ToSite::Page(Box::new(page)));
            }
        }
    }

    fn seal_page(&mut self, state: &State, after: Reach, now: Millis) -> SealedPage {
        let (key, membership) = (self.receipt_key, state.governance().membership());
        let (subjects, reach) = state.page_after(after);
        let copies = subjects.into_iter().map(|subject| {
            let sender = subject.sender_key(membership);
            key.seal(&key.issue(subject, sender))
        });
        let page = SealedPage {
            copies: Arc::new(copies.collect()),
            reach,
            sealed_at: now,
        };
        if reach != state.reach() {
            self.sealed_pages.insert(after, page.clone());
        }
        if self.sealed_pages.len() > SEALED_KEPT_MAX {
            let pages = self.sealed_pages.iter();
            let oldest = pages.min_by_key(|(_, page)| page.sealed_at);
            if let Some((&after, _)) = oldest {
                self.sealed_pages.remove(&after);
            }
        }
        page
    }
}

fn present_members(state: &State) -> Vec<SiteId> {
    let sites = state.members().map(|(site, _)| site);
    sites.filter(|&site| state.belongs(site)).collect()
}
