//! What a hub keeps in memory while it leads. It works in a loop: `receive` what sites send, build
//! the `next_entry`, and once that is written, `announce` it and `welcome` the sites that wait.

mod announce;
mod counts;
mod cut_off_loads;
mod gathering;
mod meanwhile;
mod next_entry;
mod old_hubs;
mod receive;
mod reprieves;
mod side_touch;
mod starts;
mod stopping;
mod taking_calls;
mod versions;
mod welcome;
mod written_off;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tamsin_protocol::{
    Application, BRIEF_LEASE_MS, CallId, CopyName, Event, Incarnation, LogIndex, Millis,
    Precautions, Query, ReceiptKey, Reply, RosterSnapshot, SignedConfiguration, SignedHead, Signer,
    SiteId, Subject, ToSite,
};
use tamsin_state::State;
use tamsin_transparency::Growth;

use super::entry_builder::DeferredReply;
use super::fan_out::FanOut;
use super::gathering::Gathering;
use super::head_proofs::HeadProofs;
use super::laggards::Laggards;
use super::leases::Leases;
use super::listing::Listing;
use super::output::{LinkId, Output};
use super::quota::{Quotas, Welcomes};
use super::recovery::{
    Confirmations, Consent, DueSeals, Keeping, LeftOut, Naming, Report, ReturningRosters,
    RollbackEvidence, Survey,
};
use super::roster_snapshot::RosterSnapshots;
use super::session::{Preamble, Session};
use super::settings::{GRACE_MS, Settings};
use super::slots::Slots;
use super::work::Budget;

/// A write that has just succeeded.
pub(super) struct Written<'a> {
    pub(super) state: &'a State,
    pub(super) events: &'a [Event],
    pub(super) signer: &'a Signer,
    pub(super) hubs_voting: u32,
    pub(super) now: Millis,
}

/// What waits for a [side touch](side_touch).
struct SideTouch {
    /// Only answers and grants.
    replies: Vec<(LinkId, DeferredReply)>,
    has_failed: bool,
}

pub(super) struct LeaderState {
    sessions: BTreeMap<SiteId, Session>,
    sites: BTreeMap<LinkId, SiteId>,
    pub(super) ungreeted: Vec<LinkId>,
    /// The links of sites that have given up their leases, and wait for a farewell.
    leaving: Vec<LinkId>,
    preambles: BTreeMap<LinkId, Preamble>,
    applicants: BTreeMap<LinkId, (VerifyingKey, Application)>,
    evidence: RollbackEvidence,
    consent: Consent,
    left_out: LeftOut,
    returning_rosters: ReturningRosters,
    due_seals: DueSeals,
    /// The hospital whose roster an operator has asked to write off.
    to_write_off: Option<SiteId>,
    quotas: Quotas,
    receipt_key: ReceiptKey,
    welcomes: Welcomes,
    leases: Leases,
    pub(super) laggards: Laggards,
    pub(super) slots: Slots,
    fan_out: FanOut,
    pub(super) listing: Listing,
    roster_snapshots: RosterSnapshots,
    /// What to say once the write in flight succeeds.
    deferred: Vec<(LinkId, DeferredReply)>,
    /// Held until the entry is applied, so that its rosters need not work them out again.
    growths: Vec<Arc<Growth>>,
    /// What to grant once the touch beside that write succeeds. Nothing unless the write is one that
    /// grants leases itself.
    meanwhile: Option<Vec<(LinkId, DeferredReply)>>,
    side_touch: Option<SideTouch>,
    pub(super) gathering: Gathering,
    pub(super) keeping: Keeping,
    confirmations: Confirmations,
    cut_off_loads: cut_off_loads::CutOffLoads,
    /// The queries that wait for the keepers to reach a new leader. See [`counts`].
    waiting_counts: Vec<(LinkId, CallId, Query)>,
    naming: Naming,
    /// The copies that this halt has taken back. The keepers have much the same, so most that come
    /// later need not be opened.
    taken_back: HashSet<CopyName>,
    pub(super) budget: Budget,
    intake: taking_calls::Intake,
    /// The [`State::common_subjects`] for which the sites have been sent receipts.
    told_subjects: Vec<Subject>,
    built_at: Millis,
    /// Whether the last entry left the attestations and calls waiting. No two in a row do.
    was_last_entry_brief: bool,
    /// Until the ledger says that it is over, the leader acts on nothing. It then goes on listening
    /// until enough keepers have been heard.
    survey: Option<Survey>,
    took_office_at: Millis,
    written_at: Millis,
    head: Option<SignedHead>,
    head_proofs: HeadProofs,
    configuration: Option<Arc<SignedConfiguration>>,
    heard_at: Millis,
    ticked_at: Millis,
}

impl LeaderState {
    pub(super) fn new(
        state: &State,
        now: Millis,
        settings: &Settings,
        precautions: &Precautions,
    ) -> Self {
        Self {
            sessions: BTreeMap::new(),
            sites: BTreeMap::new(),
            ungreeted: Vec::new(),
            leaving: Vec::new(),
            preambles: BTreeMap::new(),
            applicants: BTreeMap::new(),
            evidence: RollbackEvidence::new(now),
            consent: Consent::default(),
            left_out: LeftOut::default(),
            returning_rosters: ReturningRosters::default(),
            due_seals: DueSeals::default(),
            to_write_off: None,
            quotas: Quotas::new(settings.allowance),
            receipt_key: settings.receipt_key,
            welcomes: Welcomes::default(),
            leases: Leases::inherit(state, now),
            laggards: Laggards::default(),
            slots: Slots::new(state, now),
            fan_out: FanOut::default(),
            listing: Listing::default(),
            roster_snapshots: RosterSnapshots::default(),
            deferred: Vec::new(),
            growths: Vec::new(),
            meanwhile: None,
            side_touch: None,
            gathering: Gathering::default(),
            keeping: Keeping::new(state, now, settings.receipt_key, precautions),
            confirmations: Confirmations::default(),
            cut_off_loads: Default::default(),
            waiting_counts: Vec::new(),
            naming: Naming::new(&precautions.fail_together),
            taken_back: HashSet::new(),
            budget: Budget::DEFAULT,
            intake: Default::default(),
            told_subjects: Vec::new(),
            built_at: now,
            was_last_entry_brief: false,
            survey: Survey::of(state, precautions),
            took_office_at: now,
            written_at: now,
            head: None,
            head_proofs: HeadProofs::default(),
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

    /// Whether a survey still gives the sites time to find this leader.
    fn is_listening(&self, state: &State) -> bool {
        let is_overdue = |survey: &Survey| survey.is_overdue(state);
        state.is_surveying() && !self.survey.as_ref().is_some_and(is_overdue)
    }

    /// Whether it hears no site, though some seem to run: they hold leases, or reach another hub.
    pub(super) fn is_isolated(&self, state: &State, now: Millis, linked_elsewhere: u32) -> bool {
        !self.is_listening(state)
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
        !state.is_surveying() && !state.is_halted()
    }

    pub(super) fn is_over_quota(&self, site: SiteId) -> bool {
        !self.quotas.used_up(site).is_empty()
    }

    /// Notes a lease for this process, and returns how long it may be.
    fn grant(&mut self, state: &State, now: Millis, incarnation: Incarnation) -> Millis {
        let lease_ms = self.slots.reprieves.lease_ms(state, now);
        if lease_ms > BRIEF_LEASE_MS && self.laggards.stutters(now, incarnation.site) {
            self.leases.grant_briefly(incarnation, now);
            return BRIEF_LEASE_MS;
        }
        self.leases.grant(incarnation, now);
        lease_ms
    }

    pub(super) fn site_at(&self, link: LinkId) -> Option<SiteId> {
        self.sites.get(&link).copied()
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.applicants.remove(&link);
        if let Some(site) = self.site_at(link) {
            let is_withheld = |call| self.confirmations.withholds(link, call);
            self.cut_off_loads.end_session(site, is_withheld);
        }
        self.confirmations.forget(link);
        self.preambles.remove(&link);
        if let Some(site) = self.sites.remove(&link) {
            self.sessions.remove(&site);
            self.keeping.end_session(site);
            self.due_seals.end_session(site);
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
            self.slots.excuse(now, deaf_ms);
            self.naming.excuse();
            self.heard_at = now.min(self.heard_at + deaf_ms);
        }
        if !self.is_trusted(state) {
            self.keeping.continuity.note_doubt(now);
        }
        let awaits_welcome = |site| self.sessions.get(&site).is_some_and(Session::awaits_leader);
        self.laggards.review(state, now, awaits_welcome);
        let has_other_work = || {
            let is_waiting = |it: &Session| !it.is_welcomed() || it.calls.has_erasure();
            self.slots.round.is_some() || self.sessions.values().any(is_waiting)
        };
        outputs.extend(self.due_seals.ask(state, now, self.budget, has_other_work));
        self.serve_keepers(state, outputs, now);
        self.fan_out.end_overdue_turns(now);
        self.begin_round(state, outputs, now);
        self.send_versions(state, outputs);
        self.fetch_members(outputs, now);
        self.tell_ended_reprieves(state, outputs, now);
    }

    /// Call this only when a write may begin, so that the version has every offer that has come by then.
    pub(super) fn plan_version(&mut self, state: &State, outputs: &mut Vec<Output>, now: Millis) {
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
        }
    }

    /// Sends the pages that are due, and the replies that the keepers no longer hold up. Neither needs
    /// another write: a page has only what is in the ledger, and each reply has followed one.
    fn serve_keepers(&mut self, state: &State, outputs: &mut Vec<Output>, now: Millis) {
        self.send_pages(state, outputs, now);
        self.keeping.advance(state);
        outputs.extend(self.confirmations.release(state, &self.keeping, now));
        self.release_counts(state, outputs, now);
        if let Some(progress) = self.left_out.progress.take_report(state, now) {
            let welcomed = self.sessions.values().filter(|it| it.is_welcomed());
            outputs.extend(welcomed.map(|it| Output::Send(it.link, ToSite::Recovering(progress))));
        }
    }

    fn send_pages(&mut self, state: &State, outputs: &mut Vec<Output>, now: Millis) {
        for (site, page) in self.keeping.due_pages(state, now) {
            self.tell(state, outputs, site, page);
        }
        self.confirmations.note_sealed(state, &mut self.keeping);
    }

    /// Sends `site` a reply once the keepers have saved what it reports. The head goes ahead of it, so
    /// that the site can save that too before its client hears.
    fn confirm(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        site: SiteId,
        report: Report,
        reply: ToSite,
    ) {
        if let Some(link) = self.tell_head(state, outputs, site) {
            let to = (link, site);
            outputs.extend(
                self.confirmations
                    .send(state, &self.keeping, now, to, report, reply),
            );
        }
    }

    /// See [`Hub::answer`](super::Hub::answer).
    pub(super) fn answer(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        link: LinkId,
        call: CallId,
        reply: Reply,
    ) {
        let Some(site) = self.site_at(link) else {
            return;
        };
        let named = self
            .sessions
            .get_mut(&site)
            .map_or(Some(Vec::new()), |session| {
                session
                    .questions
                    .must_wait(state, &self.keeping, call, &reply)
            });
        let reply = ToSite::Reply(call, reply);
        if let Some(named) = named {
            self.confirm(state, outputs, now, site, Report::Progress, reply);
            self.confirmations.note_erasures(link, call, &named);
        } else {
            outputs.push(Output::Send(link, reply));
        }
    }

    /// Tells the sites whom a doubtful ledger still waits for, whenever that changes.
    fn announce_wait(&mut self, state: &State, outputs: &mut Vec<Output>) {
        let awaited = self
            .survey
            .as_ref()
            .and_then(|survey| survey.awaited(state));
        let is_survey = awaited.is_some();
        let unheard = awaited.unwrap_or_else(|| self.left_out.needed(state));
        if unheard.is_empty() {
            return;
        }
        for (&site, session) in &mut self.sessions {
            let is_concerned = is_survey || (session.is_welcomed() && state.belongs(site));
            if is_concerned && session.told_awaited != unheard {
                session.told_awaited.clone_from(&unheard);
                outputs.push(Output::Send(
                    session.link,
                    ToSite::Awaiting(unheard.clone()),
                ));
            }
        }
    }

    /// Tells the sites that get no lease for want of keepers which are missing, whenever that changes.
    fn announce_missing_keepers(&mut self, written: &Written, outputs: &mut Vec<Output>) {
        let Written {
            state,
            now,
            hubs_voting,
            ..
        } = *written;
        for (site, keepers) in self.keeping.overdue_sessions(state, now) {
            let news = Some((keepers.clone(), hubs_voting));
            if let Some(session) = self.sessions.get_mut(&site)
                && session.is_welcomed()
                && !keepers.is_empty()
                && session.told_awaited_keepers != news
            {
                session.told_awaited_keepers = news;
                let message = ToSite::AwaitingKeepers {
                    keepers,
                    hubs_voting,
                };
                outputs.push(Output::Send(session.link, message));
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
