//! Turns all that is waiting into the next entry, and into replies to send once it is written.

use std::collections::BTreeSet;

use tamsin_protocol::trail_check::TrailStanding;
use tamsin_protocol::{Denial, Event, Incarnation, Millis};
use tamsin_state::{STEP_ERASURES, State};

use super::LeaderState;
use crate::entry_builder::{DeferredReply, EntryBuilder, SHARE_BYTES};
use crate::quota::Purpose;
use crate::session::Session;

/// A leader writes at least this often, which is how other hubs know that it lives.
const HEARTBEAT_MS: Millis = 150;

/// One write is followed by no more welcomes once they list this many patients.
/// A new leader that welcomed everyone at once would miss its heartbeats, and be deposed by a hub
/// that would then do the same.
const WELCOME_PATIENTS_MAX: usize = crate::roster_transfer::PART_PATIENTS;

/// No site gets its turn for a version while an entry is being applied. This much of attestations takes
/// under 100 ms, for which the turns that are under way keep the line busy.
const ATTESTED_BETWEEN_TURNS_BYTES: usize = 240 << 10;

/// Attestations for this many patients take longer to write and apply than the sites take to sign. So the
/// version goes ahead, and they join the fence. The keepers then need no copy of the purges alone.
const ATTESTED_AFTER_VERSION_MIN: usize = 16_384;

impl LeaderState {
    /// The events of the next write, which may be none, or nothing if no write is due.
    pub(crate) fn next_events(
        &mut self,
        state: &State,
        now: Millis,
        wall_ms: u64,
    ) -> Option<Vec<Event>> {
        assert!(
            self.deferred.is_empty(),
            "invariant 5: a reply waits for the write that follows its request, and no other"
        );
        self.slots.reprieves.inherit(state, now, wall_ms);
        self.quotas.inherit(state, now, wall_ms);
        self.deferred.extend(
            self.ungreeted
                .drain(..)
                .map(|link| (link, DeferredReply::Greet)),
        );
        let leaving = self.leaving.drain(..);
        self.deferred
            .extend(leaving.map(|link| (link, DeferredReply::Farewell)));
        let mut events = self.evidence.take_events(state);
        if !events.is_empty() {
            let halts = events.iter().any(|it| matches!(it, Event::Halt { .. }));
            events.extend(self.keeping.note_before_halt(state).filter(|_| halts));
            return Some(events);
        }
        let events = self.conclude_survey(state);
        if !events.is_empty() {
            return Some(events);
        }
        if self.slots.is_late_with_first_version(state, now, wall_ms) {
            // Any lease would be for a version that has the patient. Sites ask again by themselves.
            for session in self.sessions.values_mut() {
                (session.asked_at, session.renewing_at) = (None, None);
            }
        }
        let mut entry = EntryBuilder::new(state, self.receipt_key, now, wall_ms);
        entry.may_be_resumed = self.keeping.may_be_resumed(state);
        let trusted = self.is_trusted(state);
        let was_brief = self.was_last_entry_brief;
        let (mut has_queue, mut is_brief, mut attested) = (false, false, 0);
        // Nobody is heard before all have shown what they know: one of them may have been removed.
        if !state.is_surveying() {
            if let Some(remark) = state.remark_on_unsourced_links() {
                return Some(vec![Event::Remarks(vec![remark])]);
            }
            let events = self.returning_rosters.take_events(state);
            if !events.is_empty() {
                return Some(events);
            }
            let may_resume = self.evidence.may_resume(state, now);
            entry.removable = self.left_out.needed(state);
            // The hold comes before any removal, which ends no lease.
            if (may_resume || !entry.removable.is_empty()) && state.must_hold_fences() {
                return Some(vec![Event::HoldFences]);
            }
            if may_resume && entry.removable.is_empty() {
                return Some(vec![match state.erasures().unassigned() > STEP_ERASURES {
                    true => Event::Assign(STEP_ERASURES),
                    false => Event::Resume,
                }]);
            }
            has_queue = self.add_welcomes(state, now);
            self.add_unexplained(&mut entry);
        }
        if trusted {
            // This goes ahead of any change of the membership, which the choice has not seen.
            let naming = self.naming.next_event(state, &self.keeping, now);
            entry.events.extend(naming);
            let copying = state
                .roster_to_copy()
                .map(|site| Event::CopyRoster { site });
            entry.events.extend(copying);
            entry.events.extend(self.write_off(state));
            entry.events.extend(self.quotas.take_notes(now));
            if state.erasures().has_unjudged() {
                entry.events.push(Event::Judge(STEP_ERASURES));
            }
            if self.may_release_fences(state, now) {
                entry.events.push(Event::ReleaseFences);
            } else if !state.holds_fences() {
                entry.events.extend(self.leases.fence(state, now));
            }
            entry.events.extend(self.leave_old_hubs(state, now));
            let kept_size = self.keeping.kept_size_for_lease(state);
            entry
                .events
                .extend(self.leases.settle(state, now, kept_size));
            entry.take_share(|| self.slots.next_publishing());
            let is_held_up = |event: &Event| {
                matches!(event, Event::Publish(_))
                    && self.slots.attested_patients() >= ATTESTED_AFTER_VERSION_MIN
            };
            let must_hurry = |event| is_wide_version(event) || is_held_up(event);
            is_brief = !was_brief && entry.events.iter().any(must_hurry);
            if !is_brief {
                let limit_bytes = match self.fan_out.has_queue() {
                    true => ATTESTED_BETWEEN_TURNS_BYTES,
                    false => SHARE_BYTES,
                };
                attested = self.add_attestations(&mut entry, limit_bytes);
            }
            entry.rename_reused_drafts();
            entry.resolve_persons(&mut self.slots.held_back);
            self.add_applications(&mut entry);
        }
        if state.epoch() > 0 {
            let unnoted = self
                .sessions
                .iter()
                .filter(|(_, it)| it.has_unnoted_records);
            entry.unnoted = unnoted.map(|(&site, _)| site).collect();
        }
        let has_only_queries = entry.events.is_empty()
            && self.deferred.is_empty()
            && self
                .sessions
                .values()
                .all(|session| session.calls.are_all_queries());
        if has_only_queries && self.is_touching() {
            return None;
        }
        self.was_last_entry_brief = is_brief;
        if !is_brief {
            self.add_calls(&mut entry, attested);
        }
        self.add_lookups(&mut entry);
        if trusted {
            // Any call that needs such a row has it written first, so this can yield to all else.
            if entry.events.is_empty() {
                entry.write_oldest_rows();
            }
            let hold = self
                .keeping
                .continuity
                .next_event(state, now, &entry.events);
            entry.events.extend(hold);
            entry
                .events
                .extend(self.keeping.note_for_successors(state, now));
            entry
                .events
                .extend(self.keeping.take_era(state, self.budget.step));
            let restating = self.confirmations.take_restating(state);
            entry.events.extend(restating);
        }
        if must_begin_setting_aside(&entry, trusted) {
            entry.events.insert(0, Event::BeginSettingAside);
        }
        // Leases ride on writes that happen anyway, so many sites cost no more writes than few.
        let is_idle = entry.events.is_empty() && self.deferred.is_empty();
        if is_idle && now < self.built_at + HEARTBEAT_MS && !self.has_failed_touch() {
            return None;
        }
        if trusted {
            if !self.awaits_a_trail(state) {
                self.add_leases(&mut entry);
            }
            self.meanwhile = Some(Vec::new());
        }
        if !state.is_halted() {
            self.add_renewals(state, !trusted || has_queue);
        }
        (self.built_at, self.growths) = (now, entry.growths);
        Some(entry.events)
    }

    /// Whether a restored site is checking its audit trail right now, and may be about to show a loss.
    pub(super) fn awaits_a_trail(&self, state: &State) -> bool {
        state.unchecked_trails().any(|site| {
            let standing = self.sessions.get(&site).map(|session| session.trail);
            standing == Some(TrailStanding::Unchecked) && !self.evidence.has_halted_for(site)
        })
    }

    /// The events that what the survey has heard calls for, if any.
    fn conclude_survey(&mut self, state: &State) -> Vec<Event> {
        let Some(survey) = &mut self.survey else {
            return Vec::new();
        };
        if state.is_surveying() {
            if let Some(hello) = survey.take_dissent(state) {
                let site = hello.incarnation.site;
                self.evidence.weigh(state, &hello, Some(site));
                return self.evidence.take_events(state);
            }
            return survey.conclusion(state);
        }
        let events = survey.late_conclusion(state);
        self.survey.take_if(|_| events.is_some());
        events.unwrap_or_default()
    }

    /// Takes as many hellos as one write has time for. Returns whether a site must still wait for
    /// its first welcome from this leader.
    fn add_welcomes(&mut self, state: &State, now: Millis) -> bool {
        for hello in self.sessions.values().flat_map(|session| &session.hello) {
            self.consent.hear(state, hello);
        }
        let welcomes = &mut self.welcomes;
        let mut due: Vec<_> = (self.sessions.iter_mut())
            .filter(|(site, session)| session.hello.is_some() && welcomes.is_due(now, **site))
            .filter(|(_, session)| !session.roster.is_part_under_way)
            .collect();
        // Every reply waits for the keepers, so they go first.
        due.sort_by_key(|(site, _)| (welcomes.repaid_at(**site), !state.keepers().contains(site)));
        let first_unsaved = self.keeping.first_unsaved(state);
        let (mut listed, mut has_queue) = (0, false);
        for (&site, session) in due {
            if listed < WELCOME_PATIENTS_MAX {
                let patients = session.roster.cost(state)
                    + session.receipts.cost(state, first_unsaved, self.budget);
                listed += patients;
                welcomes.charge(now, site, patients);
                // No grant can overtake the welcome, which may be long on its way.
                let renewal = take_renewal(state, session).filter(|_| !state.is_halted());
                self.deferred.extend(renewal.map(|it| (session.link, it)));
                let welcome = session
                    .hello
                    .take()
                    .map(|hello| DeferredReply::Welcome(hello.into()));
                self.deferred.extend(welcome.map(|it| (session.link, it)));
            } else {
                has_queue |= welcomes.repaid_at(site).is_none();
            }
        }
        if has_queue {
            // A site cannot offer before it is welcomed, so it must not lose its slot for that.
            self.slots.call_for_offers(now);
        }
        has_queue
    }

    fn add_unexplained(&mut self, entry: &mut EntryBuilder) {
        for (&site, session) in &self.sessions {
            let word = session.unexplained;
            if let Some(event) = word.and_then(|word| entry.state.event_for_unexplained(site, word))
            {
                entry.add(&mut self.quotas, site, event, Purpose::Upkeep);
            }
        }
    }

    /// Whether a member is there to save a newcomer's admission.
    fn has_witness(&self, state: &State) -> bool {
        let mut members = state.governance().membership().present();
        members.next().is_none() || self.sessions.keys().any(|&site| state.belongs(site))
    }

    fn add_applications(&mut self, entry: &mut EntryBuilder) {
        while !entry.sealed
            && let Some((link, (key, application))) = self.applicants.pop_first()
        {
            let mut verdict = entry
                .state
                .judge_application(&application, key, entry.wall_ms);
            let is_new = entry.state.site_of(key.as_bytes()).is_none();
            if is_new && !self.has_witness(entry.state) {
                verdict = verdict.and(Err(Denial::NoWitness));
            }
            if let Ok(admission) = &verdict
                && entry.state.admitted(admission).is_none()
            {
                entry.events.push(Event::Admit(admission.clone()));
                entry.sealed = true;
            }
            // A site that can never be started could never say that it holds nobody. So its
            // application may say that.
            if let Err(Denial::AdmittedWithOtherIds(site) | Denial::Removed(site)) = verdict
                && application.has_never_run
                && !entry.state.knows_roster(site)
                && (entry.state.member(site)).is_some_and(|member| member.roster.is_empty())
            {
                entry.events.push(Event::Vouch { site });
                entry.sealed = true;
            }
            self.deferred
                .push((link, DeferredReply::Decision(verdict.map(Box::new))));
        }
    }

    /// While one site is down, a survey lasts some seconds, and a queue for welcomes may last
    /// longer. Those who wait must not lose their leases, and nor must those whose welcome is still
    /// on its way, where a grant would cover as much.
    fn add_renewals(&mut self, state: &State, has_queue: bool) {
        let would_grant = self.is_trusted(state) && state.leased_from() == state.watermark();
        let is_due = |session: &&mut Session| match session.is_welcomed() {
            true => would_grant,
            false => has_queue || would_grant,
        };
        for session in self.sessions.values_mut().filter(is_due) {
            let renewal = take_renewal(state, session);
            self.deferred.extend(renewal.map(|it| (session.link, it)));
        }
    }

    fn add_leases(&mut self, entry: &mut EntryBuilder) {
        let EntryBuilder { state, now, .. } = *entry;
        let mut expired: BTreeSet<Incarnation> = self.leases.expired(state, now).collect();
        for (&site, session) in &mut self.sessions {
            let Some(asked_at) = session.asked_at.take() else {
                continue;
            };
            if state.belongs(site) && entry.join(&mut self.quotas, session.incarnation) {
                expired.remove(&session.incarnation);
                self.deferred.push((
                    session.link,
                    DeferredReply::Grant(session.incarnation, asked_at),
                ));
            }
        }
        entry.events.extend(expired.into_iter().map(Event::Lapse));
    }
}

/// Whether `event` publishes a version that will keep the leader's line busy for long. Its entry takes
/// no attestations or calls, so that it starts sooner. They are written while it is under way.
fn is_wide_version(event: &Event) -> bool {
    const CHANGED_SLOTS_MIN: usize = 100;
    matches!(event, Event::Publish(version) if version.changes.len() >= CHANGED_SLOTS_MIN)
}

/// Whether `entry` is the first that may cause a draft, or finds one that an earlier release left.
fn must_begin_setting_aside(entry: &EntryBuilder, trusted: bool) -> bool {
    let (state, events) = (entry.state, &entry.events);
    if state.sets_aside() {
        return false;
    }
    let adds_links = events.iter().any(|event| matches!(event, Event::Link(_)));
    let had_links = state.links().changes_counted() > 0;
    adds_links || had_links && (trusted || !events.is_empty())
}

/// The renewal that a site has asked for, if it may have one.
fn take_renewal(state: &State, session: &mut Session) -> Option<DeferredReply> {
    let asked_at = session.renewing_at.take()?;
    let signed = session.shown?;
    let may_renew = state.contains(&signed.head)
        && state.belongs(session.incarnation.site)
        && state.incarnations().contains(&session.incarnation);
    may_renew.then_some(DeferredReply::Renewal(session.incarnation, asked_at))
}
