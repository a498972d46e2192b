//! What a hub keeps in memory while it leads. It works in a loop: `receive` what sites send, build
//! the `next_entry`, and once that is written, `announce` it and `welcome` the sites that wait.

mod announce;
mod copies;
mod meanwhile;
mod next_entry;
mod receive;
mod taking_back;
mod welcome;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;

use super::entry_builder::DeferredReply;
use super::leases::Leases;
use super::output::{LinkId, Output};
use super::quota::{Quotas, Welcomes};
use super::recovery::RollbackEvidence;
use super::roster_snapshot::{RosterSnapshot, RosterSnapshots};
use super::session::{Held, SealedPage, Session};
use super::settings::{GRACE_MS, Settings};
use super::slots::Slots;
use super::survey::Survey;
use crate::{
    Application, CopyName, Event, LogIndex, Millis, Reach, ReceiptKey, SignedConfiguration,
    SignedHead, Signer, SiteId, State, ToSite,
};

/// A write that has just succeeded.
pub(super) struct Written<'a> {
    pub(super) state: &'a State,
    pub(super) events: &'a [Event],
    pub(super) signer: &'a Signer,
    pub(super) hubs_voting: u32,
    pub(super) now: Millis,
}

pub(super) struct LeaderState {
    sessions: BTreeMap<SiteId, Session>,
    sites: BTreeMap<LinkId, SiteId>,
    pub(super) ungreeted: Vec<LinkId>,
    /// Renewals that were asked for ahead of a hello.
    early_renewals: BTreeMap<LinkId, Millis>,
    applicants: BTreeMap<LinkId, (VerifyingKey, Application)>,
    evidence: RollbackEvidence,
    quotas: Quotas,
    receipt_key: ReceiptKey,
    welcomes: Welcomes,
    leases: Leases,
    pub(super) slots: Slots,
    roster_snapshots: RosterSnapshots,
    /// What to say once the write in flight succeeds.
    deferred: Vec<(LinkId, DeferredReply)>,
    /// What to grant once the touch beside that write succeeds. Nothing unless the write is one that
    /// grants leases itself.
    meanwhile: Option<Vec<(LinkId, DeferredReply)>>,
    /// See [`Hub::leases_may_overtake`](super::Hub::leases_may_overtake).
    pub(super) leases_in_turn_until: Millis,
    /// Confirmations that wait for a second member's disk.
    held: Vec<Held>,
    /// The copies that this halt has taken back. Every member has the same, and is asked only for
    /// the others.
    taken_back: HashSet<CopyName>,
    /// The full pages of copies that were sealed lately, by where they begin.
    sealed_pages: BTreeMap<Reach, SealedPage>,
    lookups_taken: u64,
    built_at: Millis,
    /// Until it is over, the leader acts on nothing.
    survey: Option<Survey>,
    written_at: Millis,
    head: Option<SignedHead>,
    configuration: Option<Arc<SignedConfiguration>>,
    heard_at: Millis,
    ticked_at: Millis,
}

impl LeaderState {
    pub(super) fn new(state: &State, now: Millis, links: Vec<LinkId>, settings: &Settings) -> Self {
        Self {
            sessions: BTreeMap::new(),
            sites: BTreeMap::new(),
            ungreeted: links,
            early_renewals: BTreeMap::new(),
            applicants: BTreeMap::new(),
            evidence: RollbackEvidence::new(now),
            quotas: Quotas::new(settings.quota_bytes),
            receipt_key: settings.receipt_key,
            welcomes: Welcomes::default(),
            leases: Leases::inherit(state, now),
            slots: Slots::new(state, now),
            roster_snapshots: RosterSnapshots::default(),
            deferred: Vec::new(),
            meanwhile: None,
            leases_in_turn_until: 0,
            held: Vec::new(),
            taken_back: HashSet::new(),
            sealed_pages: BTreeMap::new(),
            lookups_taken: 0,
            built_at: now,
            survey: Survey::of(state),
            written_at: now,
            head: None,
            configuration: None,
            heard_at: now,
            ticked_at: now,
        }
    }

    /// See [`Hub::vouch`](super::Hub::vouch).
    pub(super) fn vouch(&mut self) {
        if let Some(survey) = &mut self.survey {
            survey.is_vouched_for = true;
        }
    }

    fn is_surveying(&self) -> bool {
        self.survey.is_some()
    }

    /// Whether a survey still gives the sites time to find this leader.
    fn is_listening(&self) -> bool {
        self.survey.as_ref().is_some_and(|it| !it.is_overdue())
    }

    /// Whether it hears no site, though some seem to run: they hold leases, or reach another hub.
    pub(super) fn is_isolated(&self, state: &State, now: Millis, linked_elsewhere: u32) -> bool {
        !self.is_listening()
            && !state.is_halted()
            && (linked_elsewhere > 0 || !state.incarnations().is_empty())
            && self.is_deserted(now, 2 * GRACE_MS)
    }

    fn is_deserted(&self, now: Millis, for_ms: Millis) -> bool {
        now >= self.heard_at + for_ms
    }

    /// Whether the ledger may be acted on, judging by the ledger alone. Evidence of a rollback
    /// does not count here: it is written ahead of all else anyway, and a site could otherwise stop
    /// everything by showing it again and again.
    pub(super) fn is_trusted(&self, state: &State) -> bool {
        !self.is_surveying() && !state.is_halted()
    }

    pub(super) fn site_at(&self, link: LinkId) -> Option<SiteId> {
        self.sites.get(&link).copied()
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.applicants.remove(&link);
        self.early_renewals.remove(&link);
        if let Some(site) = self.sites.remove(&link) {
            self.sessions.remove(&site);
            self.held.retain(|held| held.site != site);
        }
    }

    fn close(&mut self, outputs: &mut Vec<Output>, link: LinkId) {
        self.forget(link);
        outputs.push(Output::Close(link));
    }

    fn dismiss(&mut self, outputs: &mut Vec<Output>, site: SiteId) {
        if let Some(session) = self.sessions.get(&site) {
            self.close(outputs, session.link);
        }
    }

    pub(super) fn tick(&mut self, state: &State, outputs: &mut Vec<Output>, now: Millis) {
        // A long gap between ticks means that this process was paused, not that sites were silent.
        let deaf_ms = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now));
        if deaf_ms >= GRACE_MS / 2 {
            self.slots.excuse(deaf_ms);
            self.heard_at += deaf_ms;
        }
        self.release(state, outputs, now);
        if self.slots.has_overdue(state, now) {
            // By then the grants that are waiting on links now have run out.
            self.leases_in_turn_until = now + state.lease_ms();
        }
        // When all sites fall silent at once, the fault is more likely here, and withdrawing helps
        // nobody.
        if self.is_trusted(state)
            && !self.is_deserted(now, GRACE_MS / 2)
            && let Some(excluded) = self.slots.plan(state, &mut self.quotas, now)
        {
            // A new session makes the site catch up and offer again.
            excluded
                .into_iter()
                .for_each(|site| self.dismiss(outputs, site));
            if let Some(parts) = self.slots.send_ahead(state, now) {
                let readers = (self.sessions.iter())
                    .filter(|&(&site, session)| session.is_welcomed() && state.belongs(site));
                outputs.extend(readers.map(|(_, session)| {
                    Output::Send(session.link, ToSite::Coming(Arc::clone(&parts)))
                }));
            }
        }
    }

    /// Tells the sites whom a doubtful ledger still waits for, whenever that changes.
    fn announce_wait(&mut self, state: &State, outputs: &mut Vec<Output>) {
        let overdue = self.survey.as_ref().filter(|it| it.is_overdue());
        let Some(survey) = overdue.filter(|it| it.needs_everyone(state)) else {
            return;
        };
        let unheard = survey.unheard(state);
        for session in self.sessions.values_mut() {
            if session.told_awaited != unheard && !unheard.is_empty() {
                session.told_awaited.clone_from(&unheard);
                outputs.push(Output::Send(
                    session.link,
                    ToSite::Awaiting(unheard.clone()),
                ));
            }
        }
    }

    pub(super) fn roster_snapshot(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        log_index: LogIndex,
        asker: SiteId,
    ) -> Option<Arc<RosterSnapshot>> {
        let roster_snapshot = self.roster_snapshots.find(now, log_index, asker);
        if let (None, true, Some(head)) = (
            &roster_snapshot,
            self.roster_snapshots.may_open(now),
            self.head,
        ) {
            let listening = self.sessions.iter().filter(|&(&site, session)| {
                session.is_welcomed()
                    && (site == asker || self.slots.silence_ms(now, site) < GRACE_MS)
            });
            let called: BTreeSet<SiteId> = listening.map(|(&site, _)| site).collect();
            called
                .iter()
                .for_each(|&site| self.tell(state, outputs, site, ToSite::SignRoster));
            self.roster_snapshots.open(state, now, head, called);
        }
        roster_snapshot
    }
}
