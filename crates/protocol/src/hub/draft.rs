//! Turns all that is waiting into the next entry, and into promises to keep once it is written.

use std::collections::BTreeSet;

use super::quota::{OVERHEAD_BYTES, Priority, Quotas};
use super::term::{Session, Term};
use crate::{
    Admission, Call, CallId, Denial, Event, Hello, Lessee, Millis, Query, ReceiptKey, Reply, SiteId, State,
    Token, Wanted, encoded_bytes,
};

/// A leader writes at least this often, which is how other hubs know that it lives.
const PULSE_MS: Millis = 150;
/// Manifests, attestations and calls each get about this much of an entry, so that none can crowd out another.
const SHARE_BYTES: usize = 2 << 20;
/// One write answers at most this many questions that take a pass over many erasures, or a read of the disk.
const SURVEYS_MAX: usize = 64;

/// What a session is owed once the write in flight succeeds.
pub(super) enum Promise {
    Greet,
    Welcome(Hello),
    Grant(Lessee, Millis),
    Reply(CallId, Reply),
    Statuses(CallId, Vec<Token>),
    Answer(CallId, Query),
    Decision(Result<Box<Admission>, Denial>),
}

/// An entry in the making. It is judged against the state before it, plus what it holds itself.
pub(super) struct Draft<'a> {
    pub(super) state: &'a State,
    pub(super) receipt_key: ReceiptKey,
    pub(super) now: Millis,
    pub(super) wall_ms: u64,
    pub(super) events: Vec<Event>,
    pub(super) erasing: BTreeSet<Token>,
    pub(super) enrolling: BTreeSet<SiteId>,
    pub(super) vouching: BTreeSet<SiteId>,
    /// Set by an event that changes the rules, after which nothing more can be judged.
    pub(super) sealed: bool,
}

impl Term {
    /// The events of the next write, which may be none, or nothing if no write is due.
    pub(super) fn draft(&mut self, state: &State, now: Millis, wall_ms: u64) -> Option<Vec<Event>> {
        self.promises.extend(self.ungreeted.drain(..).map(|link| (link, Promise::Greet)));
        let events = self.evidence.take_events(state);
        if !events.is_empty() {
            return Some(events);
        }
        let (erasing, enrolling, vouching) = Default::default();
        let mut draft = Draft {
            state,
            receipt_key: self.receipt_key,
            now,
            wall_ms,
            events,
            erasing,
            enrolling,
            vouching,
            sealed: false,
        };
        let trusted = self.is_trusted(state);
        // Nobody is heard before all have shown what they know: one of them may have been removed.
        if !self.is_canvassing() {
            if self.evidence.may_resume(state, now) {
                return Some(vec![Event::Resume]);
            }
            let due = self.sessions.iter_mut().filter(|&(&site, _)| self.welcomes.is_due(now, site));
            let hellos = due.filter_map(|(_, session)| Some((session.link, session.hello.take()?)));
            self.promises.extend(hellos.map(|(link, hello)| (link, Promise::Welcome(hello))));
        }
        if trusted {
            draft.events.extend(self.leases.fence(state, now));
            draft.take_share(|| self.seats.next_publishing());
            draft.take_share(|| self.seats.next_attestation());
            self.draft_applications(&mut draft);
        }
        self.draft_calls(&mut draft);
        // Leases ride on writes that happen anyway, so many sites cost no more writes than few.
        if draft.events.is_empty() && self.promises.is_empty() && now < self.drafted_at + PULSE_MS {
            return None;
        }
        if trusted {
            self.draft_leases(&mut draft);
        }
        self.drafted_at = now;
        Some(draft.events)
    }

    fn draft_applications(&mut self, draft: &mut Draft) {
        while !draft.sealed
            && let Some((link, (key, application))) = self.applicants.pop_first()
        {
            let verdict = application.judge(draft.state, key, draft.wall_ms);
            if let Ok(admission) = verdict
                && draft.state.admitted(admission).is_none()
            {
                draft.events.push(Event::Admit(admission));
                draft.sealed = true;
            }
            self.promises.push((link, Promise::Decision(verdict.map(Box::new))));
        }
    }

    /// Takes one call from each site in turn, so that one site's storm cannot starve another's request.
    fn draft_calls(&mut self, draft: &mut Draft) {
        let mut callers: Vec<&mut Session> =
            self.sessions.values_mut().filter(|s| !s.calls.is_empty()).collect();
        let first = draft.state.position() as usize % callers.len().max(1);
        callers.rotate_left(first);
        let mut bytes = 0;
        while !callers.is_empty() {
            callers.retain_mut(|session| {
                let has_room = !draft.sealed && bytes < SHARE_BYTES;
                let Some((id, call, call_bytes)) = has_room.then(|| session.calls.pop()).flatten() else {
                    return false;
                };
                bytes += call_bytes + answering_bytes(draft.state, session.lessee.site, &call);
                let promise = draft.call(&mut self.quotas, session.lessee.site, id, call);
                self.promises.push((session.link, promise));
                true
            });
        }
    }

    fn draft_leases(&mut self, draft: &mut Draft) {
        let Draft { state, now, .. } = *draft;
        let mut expired: BTreeSet<Lessee> = self.leases.expired(state, now).collect();
        for (&site, session) in &mut self.sessions {
            let Some(asked_at) = session.asked_at.take() else { continue };
            let has_joined = state.lessees().contains(&session.lessee);
            if state.belongs(site)
                && (has_joined
                    || draft.add(&mut self.quotas, site, Event::Join(session.lessee), Priority::Vital))
            {
                expired.remove(&session.lessee);
                self.promises.push((session.link, Promise::Grant(session.lessee, asked_at)));
            }
        }
        draft.events.extend(expired.into_iter().map(Event::Lapse));
    }
}

/// A question adds nothing to the entry, but answering it holds the leader as long as writing about this much.
fn answering_bytes(state: &State, site: SiteId, call: &Call) -> usize {
    match call {
        Call::Query(Query::Proof(Wanted::Extract { .. })) => {
            state.member(site).map_or(0, |member| member.roster.len() * size_of::<Token>())
        }
        Call::Query(
            Query::Backlog
            | Query::Network
            | Query::Page { .. }
            | Query::Feed { .. }
            | Query::Received { .. }
            | Query::Contribution(_),
        ) => SHARE_BYTES / SURVEYS_MAX,
        _ => 0,
    }
}

impl Draft<'_> {
    fn take_share(&mut self, mut next: impl FnMut() -> Option<Event>) {
        let mut bytes = 0;
        while bytes < SHARE_BYTES
            && let Some(event) = next()
        {
            bytes += encoded_bytes(&event);
            self.events.push(event);
        }
    }

    /// Adds an event that `site` has asked for, if its quota allows.
    pub(super) fn add(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        event: Event,
        priority: Priority,
    ) -> bool {
        let patients = match &event {
            Event::Erase { requests, .. } => requests.len(),
            Event::Enrol { tokens, .. } => tokens.len(),
            _ => 0,
        };
        let bytes = encoded_bytes(&event) + (1 + patients) * OVERHEAD_BYTES;
        let affordable = quotas.spend(self.now, site, bytes, priority);
        self.events.extend(affordable.then_some(event));
        affordable
    }
}
