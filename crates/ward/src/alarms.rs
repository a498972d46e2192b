//! What keeps the ward itself from doing its job. These rules are told the time, and do no I/O.

use std::collections::{BTreeMap, VecDeque};

use crate::board::shown;
use crate::event::Millis;
use crate::shapes::{Alarm, Trouble};

/// A failure of the site that has not recurred for this long is over, as when no bed is left to score.
const SITE_FAILURE_LIFE: Millis = 30_000;

/// So many senders can each be stuck on one message, and still count as silent.
const RECENT_MAX: usize = 32;

/// How long the feed, or one of its senders, may be silent.
#[derive(Clone)]
pub struct Silence {
    /// As MSH-3 names it. Without one, the limit is on the time between any two results.
    pub sender: Option<String>,
    /// The limit.
    pub limit: std::time::Duration,
}

pub struct Watch {
    /// Each limit, and when its silence began.
    silences: Vec<(Silence, Millis)>,
    /// For each limit, the digests of the last messages that ended its silence.
    recent: Vec<VecDeque<[u8; 12]>>,
    /// The first and the latest failure of each job that has not succeeded since.
    failures: BTreeMap<Trouble, (Millis, Millis)>,
}

impl Watch {
    /// Every silence counts from `heard`.
    pub fn new(silences: Vec<Silence>, heard: Millis) -> Self {
        Self {
            recent: vec![VecDeque::new(); silences.len()],
            silences: silences.into_iter().map(|it| (it, heard)).collect(),
            failures: BTreeMap::new(),
        }
    }

    /// Notes a message of this `sender`, or with `None` a result of any. A repeat does not count, since
    /// an engine that retries one message holds up all that are behind it.
    pub fn hear(&mut self, sender: Option<&str>, digest: [u8; 12], now: Millis) {
        for ((silence, heard), recent) in self.silences.iter_mut().zip(&mut self.recent) {
            if silence.sender.as_deref() == sender && !recent.contains(&digest) {
                *heard = now;
                recent.push_front(digest);
                recent.truncate(RECENT_MAX);
            }
        }
    }

    /// Notes how a job went.
    pub fn note(&mut self, trouble: Trouble, has_failed: bool, now: Millis) {
        match has_failed {
            true => self.failures.entry(trouble).or_insert((now, now)).1 = now,
            false => _ = self.failures.remove(&trouble),
        }
    }

    fn broken_silences(&self, now: Millis) -> impl Iterator<Item = &(Silence, Millis)> {
        let silences = self.silences.iter();
        silences.filter(move |(it, heard)| now - heard >= it.limit.as_millis() as Millis)
    }

    /// Whether results may be missing, so that no risk can be called low.
    pub fn is_blind(&self, now: Millis) -> bool {
        self.broken_silences(now).next().is_some()
            || self.failures.contains_key(&Trouble::CannotSave)
    }

    /// At most one for each trouble.
    pub fn alarms(&self, now: Millis) -> Vec<Alarm> {
        let alarm = |code, since, detail| Alarm {
            code,
            since: shown(since),
            detail,
        };
        let sentences = self.broken_silences(now).map(|(it, _)| match &it.sender {
            Some(sender) => format!("The messages from {sender} have stopped."),
            None => "No results are arriving from the hospital's systems.".into(),
        });
        let detail = Vec::from_iter(sentences).join(" ");
        let since = self.broken_silences(now).map(|(_, heard)| *heard).min();
        let mut alarms =
            Vec::from_iter(since.map(|since| alarm(Trouble::FeedStopped, since, detail)));
        for (&trouble, &(first, latest)) in &self.failures {
            let (patience, detail) = explain(trouble);
            let is_over = trouble == Trouble::SiteDown && now - latest > SITE_FAILURE_LIFE;
            if latest - first >= patience && !is_over {
                alarms.push(alarm(trouble, first, detail.into()));
            }
        }
        alarms
    }
}

/// How long a job may go on failing before that is an alarm, and what the alarm says.
fn explain(trouble: Trouble) -> (Millis, &'static str) {
    match trouble {
        Trouble::FeedStopped => (0, "The feed has stopped."),
        Trouble::CannotSave => (0, "The ward cannot save messages, so results are missing."),
        Trouble::SiteDown => (
            10_000,
            "The site gives no risks, so no alert can be raised.",
        ),
        Trouble::AlertsWaiting => (10_000, "Some alerts could not be delivered yet."),
        Trouble::ErasuresUnchecked => (60_000, "Erased patients may still be on the ward's disk."),
        Trouble::LooksUnrecorded => (0, "The ward cannot record who looks at this page."),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn raised(watch: &Watch, now: Millis) -> Vec<Trouble> {
        watch.alarms(now).iter().map(|alarm| alarm.code).collect()
    }

    #[test]
    fn one_sender_does_not_hide_the_silence_of_another() {
        let silence = |sender: Option<&str>, limit| Silence {
            sender: sender.map(String::from),
            limit: Duration::from_millis(limit),
        };
        let mut watch = Watch::new(vec![silence(None, 100), silence(Some("MONITORS"), 10)], 0);
        assert_eq!(raised(&watch, 9), []);
        watch.hear(Some("LAB"), [1; 12], 10);
        watch.hear(None, [1; 12], 10);
        assert!(watch.is_blind(10) && watch.alarms(10)[0].detail.contains("MONITORS"));
        watch.hear(Some("MONITORS"), [2; 12], 105);
        assert!(!watch.is_blind(109));
        assert_eq!(raised(&watch, 110), [Trouble::FeedStopped]);
    }

    #[test]
    fn only_a_lasting_failure_of_the_site_is_an_alarm() {
        let mut watch = Watch::new(Vec::new(), 0);
        for (has_failed, now) in [(true, 0), (false, 5000), (true, 6000), (true, 15_000)] {
            watch.note(Trouble::SiteDown, has_failed, now);
            assert_eq!(raised(&watch, now), []);
        }
        watch.note(Trouble::SiteDown, true, 16_000);
        assert_eq!(raised(&watch, 16_000), [Trouble::SiteDown]);
        assert_eq!(raised(&watch, 60_000), []);
    }
}
