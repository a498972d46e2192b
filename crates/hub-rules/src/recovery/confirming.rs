//! Holds each reply back until a quorum of the keepers has saved what it reports.

use tamsin_protocol::{
    Answer, CallId, ErasureStatus, LogIndex, Millis, Reach, Reply, SiteId, ToSite, time_for_list,
};
use tamsin_state::State;

use super::keeping::{Keeping, Mark};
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

struct Held {
    link: LinkId,
    site: SiteId,
    report: Report,
    message: ToSite,
    rests_on: Mark,
    /// See [`oldest_lone_request`].
    oldest_request: LogIndex,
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
        match state.needs_no_later_batch(self.oldest_request) {
            true => keeping.kept_of_newest,
            false => keeping.kept,
        }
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
            oldest_request: oldest_lone_request(&message).unwrap_or(0),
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

    /// Call this after pages were sealed. The copy of an erasure that is complete by then has none of its
    /// steps, since those follow with its completion. If that is left to a later stretch, a reply that
    /// rests on the copy must wait for the completion too.
    pub(crate) fn note_sealed(&mut self, state: &State, keeping: &mut Keeping) {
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
