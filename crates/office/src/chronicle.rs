//! Compares the audit trail with the ledger, and adds what the trail lacks: the erasures of this
//! hospital's patients, the identifiers that links brought into its requests, and the marks of gaps.
//!
//! Whether an erasure has its line is itself read from the trail. So the ledger can be gone through
//! again at any time, and a line that a crash or a restored disk has lost is simply written anew.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use tamsin_client::shapes::{Action, Event, Timestamp};
use tamsin_protocol::trail::{TrailItem, TrailMark};
use tamsin_protocol::{Pseudonym, SiteId, Tag};
use tamsin_site_rules::OpenedTrail;
use tamsin_tables::{Scratch, Set};
use tokio::sync::watch;

use crate::replicas::{Urgency, is_original};
use crate::taken::map_by_id;
use crate::writer::Task;
use crate::{Office, lock};

#[derive(Default)]
pub(crate) struct Chronicle {
    /// This hospital's patients whose erasure has its line.
    patients: Set<Pseudonym>,
    /// The identifiers that were erased from here, and whose line came from the ledger or from a restore.
    taken: Set<Pseudonym>,
    /// Those of `taken` whose line names nobody, because the request's own line was lost.
    unattributed: Set<Pseudonym>,
    gaps: Vec<Event>,
    /// The ids for which a gap says that the ledger had counted events which the trail then lacked.
    counted_in_gaps: Vec<RangeInclusive<i64>>,
    /// The ids of the original events that the site started with, until they are checked.
    ids_at_start: Set<i64>,
    /// The id of the last event before this start that was written after a check. A loss before any later
    /// one may not have its gap yet.
    last_checked_id: i64,
    /// When each run began that has written a line after that one. Those may be repeats of lost requests.
    unchecked_runs: Vec<Timestamp>,
    /// The times from which earlier runs may have lost lines. Each ends where such a run began.
    losses: Vec<Range<Timestamp>>,
    pub(crate) opened: OpenedTrail,
    /// Whether this process has written a line. Any that are replayed after that have come back from elsewhere.
    is_running: bool,
    is_checked: bool,
    /// Whether the last mark that the ledger showed was stale.
    was_stale: bool,
    /// The furthest that this run has seen the site's clock ahead of the ledger's.
    lead_ms: u64,
    /// The latest time of any line.
    latest_ms: u64,
}

impl Chronicle {
    pub(crate) fn on(scratch: &Scratch) -> Self {
        Self {
            patients: Set::on(scratch),
            taken: Set::on(scratch),
            unattributed: Set::on(scratch),
            ids_at_start: Set::on(scratch),
            ..Self::default()
        }
    }

    /// When the runs began that can only have repeated a request of this time, because its own line may be lost.
    fn runs_after(&self, accepted: Timestamp) -> Option<Timestamp> {
        let losses = self.losses.iter().filter(|loss| loss.contains(&accepted));
        let unchecked = self
            .unchecked_runs
            .iter()
            .copied()
            .filter(|&began| accepted < began);
        losses.map(|loss| loss.end).chain(unchecked).min()
    }

    /// Whether the ledger had counted the line with this id before the trail lost it.
    pub(crate) fn is_in_gap(&self, id: i64) -> bool {
        self.counted_in_gaps.iter().any(|ids| ids.contains(&id))
    }

    pub(crate) fn replay(&mut self, id: i64, event: &Event) {
        self.ids_at_start.extend(is_original(event).then_some(id));
        if !event.precedes_check && id > self.last_checked_id && !self.is_running {
            let runs = std::mem::take(&mut self.unchecked_runs);
            let is_loss = matches!(event.action, Action::Gap | Action::Unwitnessed);
            if let Some(since) = event.since.filter(|_| is_loss) {
                self.losses
                    .extend(runs.into_iter().map(|began| since..began));
            }
        }
        if !event.precedes_check {
            self.last_checked_id = self.last_checked_id.max(id);
        } else if !self.is_running
            && (self.unchecked_runs.is_empty() || event.action == Action::Started)
        {
            self.begin_run(event);
        }
        self.opened.has_lines = true;
        self.opened.earlier_lines += u64::from(!event.is_logged);
        self.apply(event);
    }

    /// Takes in an event that this process has written.
    pub(crate) fn append(&mut self, event: &Event) {
        if !std::mem::replace(&mut self.is_running, true) {
            self.begin_run(event);
        }
        self.apply(event);
    }

    /// A run begins after all earlier lines, even if the clock was put back in between.
    fn begin_run(&mut self, first: &Event) {
        (self.unchecked_runs).push(first.at.max(Timestamp(self.latest_ms + 1)));
    }

    fn note_lead(&mut self, lead_ms: i64) {
        self.lead_ms = self.lead_ms.max(lead_ms.try_into().unwrap_or(0));
    }

    fn apply(&mut self, event: &Event) {
        self.latest_ms = self.latest_ms.max(event.at.0);
        if let (Action::Gap, Some(since), 1..) = (event.action, event.since, event.count) {
            let last = (event.witnessed).map_or(event.at.0 as i64 * 1000, |mark| mark.last_id);
            self.counted_in_gaps.push(since.0 as i64 * 1000..=last);
        }
        match event.action {
            Action::PatientsErased => self.patients.extend(&event.pseudonyms),
            Action::LinkedIdentifiersErased
            | Action::RequestRecovered
            | Action::ErasuresRestored => {
                self.taken.extend(&event.pseudonyms);
                if event.who.is_none() {
                    self.unattributed.extend(&event.pseudonyms);
                }
            }
            Action::Gap | Action::Unwitnessed => self.gaps.push(Event {
                witnessed: None,
                is_logged: false,
                ..event.clone()
            }),
            _ => {}
        }
    }

    /// The gap, if the site started with less than the ledger has `witnessed`. Only the first call
    /// can find one, since a running site loses nothing that was durable. But that call may have
    /// trusted a ledger that had been rolled back too, so each recovery gets its line.
    fn find_gap(&mut self, witnessed: TrailMark) -> Option<Event> {
        let was_stale = std::mem::replace(&mut self.was_stale, witnessed.is_stale);
        if std::mem::replace(&mut self.is_checked, true) {
            return (witnessed.is_stale && !was_stale).then(|| unwitnessed(witnessed));
        }
        let ids = std::mem::take(&mut self.ids_at_start);
        let kept = || ids.range(0..=witnessed.last_id);
        // An old backup may be longer than the trail that it replaces, but lacks its last event.
        let lacks_last = witnessed.events > 0 && !ids.contains(&witnessed.last_id);
        let missing = witnessed.events.saturating_sub(kept().count() as u64);
        let missing = missing.max(lacks_last.into());
        if missing == 0 && witnessed.is_stale {
            return Some(match self.opened.has_lines {
                true => unwitnessed(witnessed),
                false => emptied(),
            });
        }
        // Ids are times in microseconds. If the last event is there, any earlier one may be lost.
        let last_kept = kept().take_while(|&id| id <= self.last_checked_id).last();
        let last_kept = last_kept.filter(|_| lacks_last);
        let since = Timestamp(last_kept.map_or(0, |id| id as u64 / 1000));
        let start = last_kept.map_or("its beginning".into(), |_| since.to_string());
        let detail = format!(
            "the trail was emptied, restored or damaged, and lacks {missing} or more events from \
             between {start} and this line"
        );
        (missing > 0).then(|| Event {
            count: missing,
            witnessed: Some(witnessed),
            since: Some(since),
            ..Event::anonymous(Action::Gap).detail(&detail)
        })
    }
}

/// The ledger has lost its word on how long the trail was, so any event after the last that it has still
/// `witnessed` may be missing. The trail's own later lines prove nothing, since they may follow a loss.
fn unwitnessed(witnessed: TrailMark) -> Event {
    let detail = "the ledger was recovered, and cannot show whether the trail was emptied or replaced \
                  by an old copy before that";
    Event {
        since: Some(Timestamp(witnessed.last_id as u64 / 1000)),
        ..Event::anonymous(Action::Unwitnessed).detail(detail)
    }
}

/// The same, if the trail had nothing at this start.
fn emptied() -> Event {
    let detail = "the trail was empty at this start, and the ledger has lost its count of the \
                  earlier events";
    Event {
        since: Some(Timestamp(0)),
        ..Event::anonymous(Action::Gap).detail(detail)
    }
}

/// What the erasures that share a line have in common, besides when they were accepted.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Line {
    Recovered,
    Linked {
        who: Option<String>,
        reference: Option<String>,
    },
    Held {
        asked_at: SiteId,
    },
}

/// The trail beside the ledger.
impl Office {
    /// How far the trail had come at its last write, whenever that changes.
    pub fn marks(&self) -> watch::Receiver<TrailMark> {
        self.mark.clone()
    }

    /// Marks a gap if the trail has lost events that the ledger has `witnessed`.
    pub fn check_for_gap(&self, witnessed: TrailMark) {
        // Held throughout, so that no list is approved between the check and the mark of its gap.
        let mut register = lock(&self.register);
        // The ledger answers no such question before the check has passed.
        if self.was_opened && !self.is_checked() {
            let forget = Task::With(Box::new(|replicas| replicas.forget_unlogged()));
            _ = self.tasks.send(forget);
        }
        let gap = lock(&self.chronicle).find_gap(witnessed);
        if let Some(gap) = gap {
            tracing::error!(finding = gap.detail, "the audit trail may not be whole");
            self.append(&mut register, gap, Urgency::Awaited);
        }
    }

    /// Whether the trail has been compared with the ledger since the site started.
    pub fn is_checked(&self) -> bool {
        lock(&self.chronicle).is_checked
    }

    /// Every gap that was ever marked, and every time that one could not be ruled out, oldest first.
    pub fn gaps(&self) -> Vec<Event> {
        lock(&self.chronicle).gaps.clone()
    }

    /// Whether the request that erased `id` at the time `accepted` may be missing from the trail. The
    /// [`requests`](Self::requests) that remain may then all be repeats by other people.
    pub fn may_lack_request(&self, id: Pseudonym, accepted: Timestamp) -> bool {
        let chronicle = lock(&self.chronicle);
        // A repeat that arrives before the trail has caught up leaves the gap as the only sign.
        let is_in_gap = |gap: &Event| {
            gap.action == Action::Gap && gap.since <= Some(accepted) && accepted <= gap.at
        };
        chronicle.unattributed.contains(&id) || chronicle.gaps.iter().any(is_in_gap)
    }

    /// Whether the first request for `id` that the trail has, which is of the time `asked`, may only repeat
    /// the one that the ledger has `accepted`. It needs no line from [`Self::lines_for`] to tell.
    pub fn may_be_repeat(&self, id: Pseudonym, accepted: Timestamp, asked: Timestamp) -> bool {
        let is_of_a_later_run = || {
            let chronicle = lock(&self.chronicle);
            let accepted = Timestamp(accepted.0 + chronicle.lead_ms);
            (chronicle.runs_after(accepted)).is_some_and(|began| began <= asked)
        };
        asked > accepted && (self.may_lack_request(id, accepted) || is_of_a_later_run())
    }

    /// The lines that the trail lacks for the ledger's `items`. They must be noted before the next call.
    /// This site's clock is `lead_ms` ahead of the ledger's.
    pub fn lines_for(
        &self,
        own: SiteId,
        items: &[TrailItem],
        lead_ms: i64,
        label: impl Fn(SiteId) -> String,
        tag_of: impl Fn(&str) -> Tag,
    ) -> Vec<Event> {
        lock(&self.chronicle).note_lead(lead_ms);
        let mut lines = BTreeMap::<_, Vec<Pseudonym>>::new();
        let held = items
            .iter()
            .filter(|item| item.is_held && !item.pseudonym.is_stay());
        self.draft_duplicates_of(held.map(|item| item.pseudonym).collect());
        let lines_of = |item: &TrailItem| {
            let held = item.is_held && !lock(&self.chronicle).patients.contains(&item.pseudonym);
            let asked_at = item.asked_at;
            let taken = (asked_at == own)
                .then(|| self.line_of_own(item, lead_ms, &tag_of))
                .flatten();
            [taken, held.then_some(Line::Held { asked_at })]
        };
        let lacking = map_by_id(items, |item| item.pseudonym, lines_of);
        for (item, lacking) in items.iter().zip(lacking) {
            for line in lacking.into_iter().flatten() {
                let shared = lines.entry((item.accepted_ms, line)).or_default();
                shared.push(item.pseudonym);
            }
        }
        let mut events = Vec::new();
        for ((accepted_ms, line), pseudonyms) in lines {
            let since = Timestamp(accepted_ms);
            let event = |action, words: &str| Event {
                since: Some(since),
                ..Event::anonymous(action).detail(&format!("{words} at {since}"))
            };
            let event = match line {
                Line::Recovered => event(Action::RequestRecovered, "accepted"),
                Line::Linked { who, reference } => Event {
                    who,
                    reference,
                    ..event(Action::LinkedIdentifiersErased, "accepted")
                },
                Line::Held { asked_at } => Event {
                    asked_at_site: Some(asked_at.to_string()),
                    ..event(
                        Action::PatientsErased,
                        &format!("asked by {}", label(asked_at)),
                    )
                },
            };
            events.push(event.about(pseudonyms));
        }
        events
    }

    /// The line that an erasure which this site took still needs, if any.
    fn line_of_own(
        &self,
        item: &TrailItem,
        lead_ms: i64,
        tag_of: impl Fn(&str) -> Tag,
    ) -> Option<Line> {
        // Even if the trail has lost the first request, anybody else has only asked again. So has the same
        // person in a run of the site that began after the ledger had accepted the erasure.
        let accepted_at = Timestamp(item.accepted_ms.saturating_add_signed(lead_ms));
        let later_runs = lock(&self.chronicle).runs_after(accepted_at);
        let first_request = |pseudonym| {
            let mut requests = self.requests(pseudonym).into_iter();
            requests.find(|each| {
                let is_asker = |tag| tag == tag_of(&each.requested_by);
                item.requester.is_none_or(is_asker)
                    && later_runs.is_none_or(|since| each.requested_at < since)
            })
        };
        let is_noted = lock(&self.chronicle).taken.contains(&item.pseudonym);
        let request = item.erased_with.and_then(first_request);
        let by_name = first_request(item.pseudonym).filter(|_| item.is_asked);
        // A request by name does not explain an erasure that an earlier request had brought about.
        let is_explained = by_name.is_some_and(|own| {
            let cause = request.as_ref();
            cause.is_none_or(|cause| own.requested_at <= cause.requested_at)
        });
        if is_noted || is_explained {
            return None;
        } else if item.is_asked && item.erased_with.is_none() {
            return Some(Line::Recovered);
        }
        Some(Line::Linked {
            reference: request.as_ref().and_then(|first| first.reference.clone()),
            who: request.map(|first| first.requested_by),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a site that starts with events of these `ids` says, if the ledger has this mark.
    fn finding(ids: &[i64], (last_id, events): (i64, u64), is_stale: bool) -> Option<Action> {
        let mut chronicle = Chronicle::default();
        for &id in ids {
            chronicle.replay(id, &Event::anonymous(Action::Started));
        }
        let mark = TrailMark {
            last_id,
            events,
            is_stale,
        };
        chronicle.find_gap(mark).map(|event| event.action)
    }

    #[test]
    fn a_long_old_backup_does_not_pass_for_the_short_trail_that_it_replaces() {
        assert_eq!(finding(&[1, 2, 3], (9, 2), false), Some(Action::Gap));
        assert_eq!(finding(&[8, 9, 10], (9, 2), false), None);
    }

    #[test]
    fn a_gap_begins_before_the_lines_that_no_check_has_followed() {
        let since = |precede_check: [bool; 3]| {
            let mut chronicle = Chronicle::default();
            for (id, precedes_check) in [1_000, 2_000, 3_000].into_iter().zip(precede_check) {
                let event = Event {
                    precedes_check,
                    ..Event::anonymous(Action::Started)
                };
                chronicle.replay(id, &event);
            }
            let mark = TrailMark {
                last_id: 9_000,
                events: 4,
                is_stale: false,
            };
            chronicle.find_gap(mark).unwrap().since.unwrap().0
        };
        assert_eq!(since([false, true, true]), 1);
        assert_eq!(since([true, true, false]), 3);
        assert_eq!(since([true, true, true]), 0);
    }

    #[test]
    fn a_recovery_casts_doubt_on_a_check_that_was_made_before_it() {
        let mut chronicle = Chronicle::default();
        let findings = [false, true, true, false].map(|is_stale| {
            let mark = TrailMark {
                is_stale,
                ..TrailMark::default()
            };
            chronicle.find_gap(mark).map(|event| event.action)
        });
        assert_eq!(findings, [None, Some(Action::Unwitnessed), None, None]);
    }

    #[test]
    fn doubt_begins_at_the_last_witnessed_event_whatever_the_site_has_written_since() {
        let mut chronicle = Chronicle::default();
        for id in [5_000, 9_000] {
            chronicle.replay(id, &Event::anonymous(Action::Started));
        }
        let mark = TrailMark {
            last_id: 5_000,
            events: 1,
            is_stale: true,
        };
        assert_eq!(chronicle.find_gap(mark).unwrap().since, Some(Timestamp(5)));
    }

    #[test]
    fn a_mark_that_the_ledger_has_lost_vouches_for_nothing() {
        assert_eq!(finding(&[], (0, 0), false), None);
        assert_eq!(finding(&[], (0, 0), true), Some(Action::Gap));
        assert_eq!(finding(&[1], (0, 0), true), Some(Action::Unwitnessed));
    }
}
