//! Holds each reply back until a quorum of the keepers has saved what it reports.

use tamsin_protocol::{
    Answer, CallId, ErasureStatus, Event, LogIndex, Millis, Pseudonym, Reach, Reply, SiteId,
    ToSite, time_for_list,
};
use tamsin_state::State;

use super::keeping::{Keeping, Mark};
use super::saved::NAMED_MAX;
use crate::output::{LinkId, Output};

/// How long a request waits for the other of two hospitals, which it can do without.
const PATIENCE_MS: Millis = 2_000;
/// How long a reply waits for keepers. The site's own deadline is longer, so it hears the reason.
const DEADLINE_MS: Millis = 5_000;

/// What a reply reports.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Report {
    /// That requests are accepted.
    Request,
    /// That links are made. If one were lost, an erasure would be called fenced while a linked
    /// identifier serves.
    Link,
    /// That links are withdrawn. If that were lost, an erasure would purge a stranger.
    Withdrawal,
    /// How far erasures have come.
    Progress,
    /// That a newcomer is admitted. The handover covers that, so the newcomer's own disk is not needed.
    Admission,
    /// Anything else, such as an enrolment, an approval or a cancellation. The keepers need only a
    /// head, to show that the ledger has lost it.
    Decision,
}

impl Report {
    fn rests_on(self, state: &State) -> Mark {
        let (size, reach) = match self {
            Self::Admission => (state.configured_at(), Reach::default()),
            Self::Decision => (state.guards().decided_at, Reach::default()),
            _ => (state.guards().stepped_at, state.reach()),
        };
        Mark { size, reach }
    }

    /// How many hospitals besides the caller's must have it, if there are as many. Only with fewer
    /// than four keepers is that more than a quorum ensures. A withdrawal thereby outlasts the ledger,
    /// one hospital that is left out, and one more that has lost its disk.
    fn other_copies(self) -> usize {
        match self {
            Self::Request | Self::Link => 1,
            Self::Withdrawal => 2,
            Self::Progress | Self::Admission | Self::Decision => 0,
        }
    }
}

/// How far the erasures of a reply have come with being [restated ahead](Event::RestateAhead) of their batches.
#[derive(Default)]
struct Restating {
    /// Nothing unless it tells of no others, and they are few.
    erasures: Vec<Pseudonym>,
    /// Where the era began in which they were last restated.
    era_began_at: Option<LogIndex>,
    /// The entry that does that, until the reply rests on it.
    due_at: Option<LogIndex>,
}

/// One entry restates about so many erasures ahead of their batches.
const RESTATED_AHEAD_MAX: usize = 4_096;

struct Held {
    link: LinkId,
    site: SiteId,
    report: Report,
    message: ToSite,
    rests_on: Mark,
    /// See [`oldest_lone_request`].
    oldest_request: Option<LogIndex>,
    restating: Restating,
    since: Millis,
    /// How far a quorum has come, and since when.
    progress: (Reach, Millis),
}

impl Held {
    fn into_outputs(self, is_saved: bool) -> Vec<Output> {
        let send = |message| Output::Send(self.link, message);
        match (self.message, is_saved) {
            (reply @ ToSite::Reply(..), true) => vec![send(reply)],
            (ToSite::Reply(call, _), false) => vec![send(ToSite::Reply(call, Reply::Unkept))],
            (admission, true) => vec![send(admission), Output::Close(self.link)],
            // A newcomer that was denied would delete its key. One that hears nothing applies again.
            (_, false) => vec![Output::Close(self.link)],
        }
    }

    /// How far a quorum has come, as far as this reply may count on that.
    fn kept(&self, state: &State, keeping: &Keeping) -> Mark {
        let is_restated = self.restating.era_began_at == Some(state.era_began_at())
            && self.restating.due_at.is_none();
        match is_restated || self.is_in_first_batch(state) {
            true => keeping.kept_of_newest,
            false => keeping.kept,
        }
    }

    fn is_in_first_batch(&self, state: &State) -> bool {
        state.needs_no_later_batch(self.oldest_request.unwrap_or(0))
    }

    /// A long list has more time, for as long as the keepers go on saving its pages.
    fn is_overdue(&mut self, keeping: &Keeping, now: Millis) -> bool {
        if self.progress.0 != keeping.kept_of_newest.reach {
            self.progress = (keeping.kept_of_newest.reach, now);
        }
        let orders = match &self.message {
            ToSite::Reply(_, Reply::Accepted(statuses)) => statuses.len(),
            _ => 0,
        };
        now >= (self.since + time_for_list(orders, DEADLINE_MS)).min(self.progress.1 + DEADLINE_MS)
    }

    fn is_saved(&self, state: &State, keeping: &Keeping, now: Millis) -> bool {
        // If a second hospital missed this news and the ledger then lost its invitation, the first could
        // not approve another alone. It confirms nothing before the handover in any case.
        if self.report == Report::Admission && !state.has_three_hospitals() {
            return true;
        }
        // Any other report needs the keepers to save something new, or else is true in every history.
        if self.report == Report::Progress && !keeping.continuity.is_cleared(self.site) {
            return false;
        }
        let kept = self.kept(state, keeping);
        let has_quorum = kept.covers(self.rests_on);
        // A newcomer that stored records before it was told that its disk is whole would meet a recovery
        // like an emptied site, and have to write everything off.
        let is_early =
            self.report == Report::Decision && keeping.is_unvouched_newcomer(state, self.site);
        if (!has_quorum || is_early) && !is_own_quorum(state, self.site) {
            return false;
        }
        // A site gets no receipt for a step, so even one that is its own quorum needs the page.
        let lacks_step = !kept.reach.covers(self.rests_on.reach);
        let may_save_it = keeping.is_sound(now, self.site) && now < self.since + PATIENCE_MS;
        if self.report == Report::Progress && lacks_step && may_save_it {
            return false;
        }
        let is_other = |&site: &SiteId| site != self.site && state.belongs(site);
        let members = state.governance().membership().present().filter(is_other);
        let needed = members.take(self.report.other_copies()).count();
        let mut others = state.keepers().iter().copied().filter(is_other);
        let has_saved = |&site: &SiteId| keeping.saved_by(site).covers(self.rests_on);
        if others.clone().filter(has_saved).count() >= needed {
            return true;
        }
        let may_be_saved = others.any(|site| keeping.is_sound(now, site));
        self.report == Report::Request && !(may_be_saved && now < self.since + PATIENCE_MS)
    }
}

/// Where the oldest erasure that `message` tells of was accepted, if it has only statuses, and each of those
/// depends on no other erasure. It is zero for one that has come back from a lost ledger.
fn oldest_lone_request(message: &ToSite) -> Option<LogIndex> {
    let ToSite::Reply(_, Reply::Accepted(statuses) | Reply::Answer(Answer::Erasures(statuses))) =
        message
    else {
        return None;
    };
    let accepted_at = |(status, _): (&ErasureStatus, _)| {
        let is_lone =
            status.identifiers == 1 && status.drafts.is_empty() && status.unfinished.is_empty();
        is_lone.then_some(status.asker.taken_in)
    };
    let oldest = statuses.counted().map(accepted_at).min()?;
    oldest.filter(|_| statuses.has_all())
}

/// Whether `site` is a quorum by itself, as one of two hospitals at most. It saves the head and its
/// receipts before its client hears, so it need not wait for a page.
fn is_own_quorum(state: &State, site: SiteId) -> bool {
    let guards = state.guards();
    let mut guards = guards.former.iter().chain([&guards.current]);
    !state.has_three_hospitals() && guards.all(|guard| guard.needs_only(site))
}

/// The replies that wait for the keepers, oldest first.
#[derive(Default)]
pub(crate) struct Confirmations {
    held: Vec<Held>,
}

impl Confirmations {
    /// Sends `message` now, or else holds it back. It is a reply to `site`, or the news of its admission.
    pub(crate) fn send(
        &mut self,
        state: &State,
        keeping: &Keeping,
        now: Millis,
        (link, site): (LinkId, SiteId),
        report: Report,
        message: ToSite,
    ) -> Vec<Output> {
        let held = Held {
            link,
            site,
            report,
            oldest_request: oldest_lone_request(&message),
            restating: Restating::default(),
            message,
            rests_on: report.rests_on(state),
            since: now,
            progress: (keeping.kept_of_newest.reach, now),
        };
        if held.is_saved(state, keeping, now) {
            return held.into_outputs(true);
        }
        self.held.push(held);
        Vec::new()
    }

    /// The reply to `call`, which was just sent, has the statuses of these erasures.
    pub(crate) fn note_erasures(&mut self, link: LinkId, call: CallId, erasures: &[Pseudonym]) {
        if let Some(held) = self.held.last_mut()
            && held.link == link
            && matches!(held.message, ToSite::Reply(id, _) if id == call)
            && held.oldest_request.is_some()
            && erasures.len() <= NAMED_MAX
        {
            held.restating.erasures = erasures.to_vec();
        }
    }

    /// The event for the next entry that spares some replies the wait for the era's remaining batches.
    pub(crate) fn take_restating(&mut self, state: &State) -> Option<Event> {
        state.restated_so_far()?;
        let (mut erasures, era_began_at) = (Vec::new(), Some(state.era_began_at()));
        for held in &mut self.held {
            let is_due = !held.restating.erasures.is_empty()
                && held.restating.era_began_at != era_began_at
                && !held.is_in_first_batch(state);
            if is_due && erasures.len() < RESTATED_AHEAD_MAX {
                erasures.extend(&held.restating.erasures);
                held.restating.era_began_at = era_began_at;
                held.restating.due_at = Some(state.last_index() + 1);
            }
        }
        (!erasures.is_empty()).then_some(Event::RestateAhead(erasures))
    }

    /// Call this after pages were sealed. The copy of an erasure that is complete by then has none of its
    /// steps, since those follow with its completion. If that is left to a later stretch, a reply that
    /// rests on the copy must wait for the completion too.
    pub(crate) fn note_sealed(&mut self, state: &State, keeping: &mut Keeping) {
        for held in &mut self.held {
            let due_at = &mut held.restating.due_at;
            if due_at.take_if(|at| *at <= state.last_index()).is_some() {
                held.rests_on = held.report.rests_on(state);
            }
        }
        for sealed in keeping.take_cut_short() {
            let first_unsaved = sealed.start.max(keeping.kept.reach.requests);
            for Held { rests_on, .. } in &mut self.held {
                if first_unsaved < sealed.end.min(rests_on.reach.requests) {
                    rests_on.reach.completions = state.reach().completions;
                }
            }
        }
    }

    /// Whether the reply to `call` is being held back.
    pub(crate) fn withholds(&self, link: LinkId, call: CallId) -> bool {
        let mut own = self.held.iter().filter(|held| held.link == link);
        own.any(|held| matches!(held.message, ToSite::Reply(id, _) if id == call))
    }

    pub(crate) fn forget(&mut self, link: LinkId) {
        self.held.retain(|held| held.link != link);
    }

    /// Takes the messages that have nothing left to wait for, and refuses those that are out of time.
    pub(crate) fn release(&mut self, state: &State, keeping: &Keeping, now: Millis) -> Vec<Output> {
        let mut outputs = Vec::new();
        let is_due =
            |held: &mut Held| held.is_overdue(keeping, now) || held.is_saved(state, keeping, now);
        for held in self.held.extract_if(.., is_due) {
            let is_saved = held.is_saved(state, keeping, now);
            outputs.extend(held.into_outputs(is_saved));
        }
        outputs
    }
}
