//! Turns all that is waiting into the next entry, and into promises to keep once it is written.

use std::collections::BTreeSet;

use super::term::{Session, Term};
use crate::{
    Admission, Call, CallId, Commitment, Decree, Denial, Event, Hello, Lessee, Millis, Query, Reply, Request,
    SiteId, State, Token,
};

/// A leader writes at least this often, which is how other hubs know that it lives.
const PULSE_MS: Millis = 150;
/// An entry takes no more calls or attestations once it is about this large.
const ENTRY_BYTES: usize = 2 << 20;
/// The most patients in one call.
pub const CALL_TOKENS_MAX: usize = 50_000;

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
struct Draft<'a> {
    state: &'a State,
    wall_ms: u64,
    events: Vec<Event>,
    bytes: usize,
    erasing: BTreeSet<Token>,
    enrolling: BTreeSet<SiteId>,
    /// Set by an event that changes the rules, after which nothing more can be judged.
    sealed: bool,
}

impl Term {
    /// The events of the next write, which may be none, or nothing if no write is due.
    pub(super) fn draft(&mut self, state: &State, now: Millis, wall_ms: u64) -> Option<Vec<Event>> {
        let (events, erasing, enrolling) = Default::default();
        let mut draft = Draft { state, wall_ms, events, bytes: 0, erasing, enrolling, sealed: false };
        let trusted = self.is_trusted(state);
        self.promises.extend(self.ungreeted.drain(..).map(|link| (link, Promise::Greet)));
        self.draft_hellos(&mut draft);
        if trusted {
            draft.events.extend(self.leases.fence(state, now));
            draft.events.extend(self.seats.publication());
            while draft.has_room()
                && let Some(attestation) = self.seats.release()
            {
                draft.push(attestation);
            }
            self.draft_applications(&mut draft);
        }
        self.draft_calls(&mut draft);
        // Leases ride on writes that happen anyway, so many sites cost no more writes than few.
        if draft.events.is_empty() && self.promises.is_empty() && now < self.drafted_at + PULSE_MS {
            return None;
        }
        if trusted {
            self.draft_leases(&mut draft, now);
        }
        self.drafted_at = now;
        Some(draft.events)
    }

    fn draft_hellos(&mut self, draft: &mut Draft) {
        let canvassing = self.is_canvassing();
        for site in std::mem::take(&mut self.diverged) {
            if !draft.state.awaiting_vouch().contains(&site) {
                draft.events.push(Event::Halt { site });
            }
            draft.sealed |= !draft.state.is_halted();
        }
        for session in self.sessions.values_mut() {
            let diverged = session.hello.as_ref().is_some_and(|hello| hello.diverges_from(draft.state));
            // Even if the site is awaited already: no vouch may end the halt in the entry that answers it.
            draft.sealed |= diverged && session.hello.as_ref().is_some_and(|hello| hello.recovering);
            if (diverged || !canvassing)
                && let Some(hello) = session.hello.take()
            {
                self.promises.push((session.link, Promise::Welcome(hello)));
            }
        }
    }

    fn draft_applications(&mut self, draft: &mut Draft) {
        while draft.has_room()
            && let Some((link, (key, application))) = self.applicants.pop_first()
        {
            let verdict = application.judge(draft.state, key, draft.wall_ms);
            if let Ok(admission) = verdict
                && draft.state.admitted(admission).is_none()
            {
                draft.push(Event::Admit(admission));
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
        while !callers.is_empty() {
            callers.retain_mut(|session| {
                let Some((id, call)) = session.calls.pop_front_if(|_| draft.has_room()) else { return false };
                self.promises.push((session.link, draft.call(session.lessee.site, id, call)));
                true
            });
        }
    }

    fn draft_leases(&mut self, draft: &mut Draft, now: Millis) {
        let state = draft.state;
        let mut expired: BTreeSet<Lessee> = self.leases.expired(state, now).collect();
        for (&site, session) in &mut self.sessions {
            let Some(asked_at) = session.asked_at.take() else { continue };
            if state.member(site).is_some_and(|member| !member.removed) {
                if !state.lessees().contains(&session.lessee) {
                    draft.events.push(Event::Join(session.lessee));
                }
                expired.remove(&session.lessee);
                self.promises.push((session.link, Promise::Grant(session.lessee, asked_at)));
            }
        }
        draft.events.extend(expired.into_iter().map(Event::Lapse));
    }
}

impl Draft<'_> {
    fn has_room(&self) -> bool {
        !self.sealed && self.bytes < ENTRY_BYTES
    }

    fn push(&mut self, event: Event) {
        self.bytes += postcard::experimental::serialized_size(&event).unwrap_or(ENTRY_BYTES);
        self.events.push(event);
    }

    fn call(&mut self, site: SiteId, id: CallId, call: Call) -> Promise {
        let halted = self.state.is_halted();
        let removed = self.state.member(site).is_none_or(|member| member.removed);
        let reply = match call {
            call if call.tokens() > CALL_TOKENS_MAX => {
                Reply::Forbidden("too many patients in one call".into())
            }
            Call::Vouch { excused } if halted => {
                // A removed hospital speaks for what it remembers, and has no say over others.
                self.events.extend(
                    excused.into_iter().filter(|_| !removed).chain([site]).map(|site| Event::Vouch { site }),
                );
                self.sealed = true;
                Reply::Done
            }
            Call::Restore(requests) if halted => {
                self.erase(site, requests.into_iter());
                Reply::Done
            }
            Call::Reinstate(membership) if halted => {
                if !removed {
                    self.events.extend(membership.lost_by(self.state, site));
                    self.sealed = true;
                }
                Reply::Done
            }
            Call::Vouch { .. } | Call::Restore(_) | Call::Reinstate(_) => {
                Reply::Unavailable("the ledger is not halted".into())
            }
            Call::Erase(_) | Call::Query(_) | Call::Govern(_) if halted => {
                Reply::Unavailable("the ledger was rolled back and is being recovered".into())
            }
            _ if removed && !halted => Reply::Removed,
            Call::Erase(tokens) => {
                let accepted_ms = self.wall_ms;
                self.erase(site, tokens.iter().map(|&token| Request { token, accepted_ms }));
                return Promise::Statuses(id, tokens);
            }
            Call::Enrol { tokens, commitment } => self.enrol(site, tokens, commitment),
            Call::Confirm(seals) => {
                if !seals.is_empty() {
                    self.push(Event::Confirm { site, seals });
                }
                Reply::Done
            }
            Call::Query(query) => return Promise::Answer(id, query),
            Call::Govern(decree) => self.govern(site, decree),
        };
        Promise::Reply(id, reply)
    }

    fn erase(&mut self, site: SiteId, requests: impl Iterator<Item = Request>) {
        let is_new = |request: &Request| {
            self.state.erasures().get(request.token).is_none() && self.erasing.insert(request.token)
        };
        let requests: Vec<Request> = requests.filter(is_new).collect();
        if !requests.is_empty() {
            self.push(Event::Erase { site, requests });
        }
    }

    fn enrol(&mut self, site: SiteId, tokens: Vec<Token>, commitment: Commitment) -> Reply {
        let is_erased = |token: &Token| {
            self.state.erasures().is_assigned(*token)
                || (self.erasing.contains(token) && !self.state.is_halted())
        };
        let erased: Vec<Token> = tokens.iter().copied().filter(is_erased).collect();
        if !erased.is_empty() {
            return Reply::Erased(erased);
        }
        let additions: Vec<[u8; 16]> = tokens.iter().map(|token| token.0).collect();
        let root = self.state.member(site).map(|member| member.roster.root_with(&additions));
        if root != Some(commitment.root) || !self.enrolling.insert(site) {
            return Reply::Unavailable("the commitment does not match the roster".into());
        }
        self.push(Event::Enrol { site, tokens, commitment });
        Reply::Done
    }

    fn govern(&mut self, site: SiteId, decree: Decree) -> Reply {
        let courses = self.state.courses();
        let objection = match &decree {
            Decree::Remove(site) if self.state.member(*site).is_none() => Some("there is no such site"),
            Decree::Propose(course) if !course.layout.is_possible() => Some("no site can have that layout"),
            Decree::Propose(course) if course.recipe == courses.serving.recipe => {
                Some("that recipe is serving already")
            }
            Decree::Abandon | Decree::Switch if courses.candidate.is_none() => Some("there is no candidate"),
            _ => None,
        };
        if let Some(objection) = objection {
            return Reply::Forbidden(objection.into());
        }
        self.push(Event::Govern { site, decree });
        self.sealed = true;
        Reply::Done
    }
}

impl Call {
    fn tokens(&self) -> usize {
        match self {
            Self::Erase(tokens)
            | Self::Enrol { tokens, .. }
            | Self::Query(Query::Erasures { tokens, .. }) => tokens.len(),
            Self::Confirm(seals) => seals.len(),
            Self::Restore(requests) => requests.len(),
            Self::Reinstate(membership) => membership.changes(),
            Self::Vouch { excused } => excused.len(),
            Self::Query(_) | Self::Govern(_) => 0,
        }
    }
}
