//! When to contribute. Each contribution costs the federation a version, so only
//! erasures get one at once.

use std::time::Duration;

use crate::Timestamp;
use crate::train::trainer::Outlook;

/// If replay will take less than this, the rolled-back prefix is not worth a version of its own.
const SHORT_REPLAY: Duration = Duration::from_millis(200);
/// How long new erasures wait for the subtraction of earlier ones. After that the site contributes
/// without the shards that are still at it, since no purge may wait for a learner.
const SUBTRACTION_PATIENCE: Duration = Duration::from_secs(1);
/// Between contributions that complete erasures, while more are being replayed.
const PURGE_GAP: Duration = Duration::from_millis(100);
/// Between contributions that no erasure waits for.
const NEWS_GAP: Duration = Duration::from_secs(1);
/// How long news waits for the rest of the training that is under way.
const NEWS_DELAY: Duration = Duration::from_millis(300);

/// The reasons to contribute, and to wait.
pub(crate) struct Situation {
    pub outlook: Outlook,
    /// Retrained erasures are waiting for a contribution.
    pub purges_wait: bool,
    /// Some shard has another head than was last contributed.
    pub has_news: bool,
    /// No more is coming, unless something else happens.
    pub is_current: bool,
}

#[derive(Default)]
pub(crate) struct Pacing {
    /// When the oldest batch of erasures that has no contribution yet was taken.
    batch_since: Option<Timestamp>,
    /// Since when the next batch has waited to be taken.
    queued_since: Option<Timestamp>,
    news_since: Option<Timestamp>,
    last: Option<Timestamp>,
    last_for_news: Option<Timestamp>,
}

impl Pacing {
    pub fn take_batch(&mut self, now: Timestamp) {
        self.batch_since.get_or_insert(now);
        self.queued_since = None;
    }

    /// Whether a batch `is_queued`, and must wait no longer.
    pub fn is_batch_overdue(&mut self, now: Timestamp, is_queued: bool) -> bool {
        is_queued && *self.queued_since.get_or_insert(now) + SUBTRACTION_PATIENCE <= now
    }

    pub fn owes_batch(&self) -> bool {
        self.batch_since.is_some()
    }

    /// When the next contribution is due, as things stand.
    pub fn due(&mut self, now: Timestamp, situation: &Situation) -> Option<Timestamp> {
        self.news_since = situation.has_news.then(|| self.news_since.unwrap_or(now));
        let after = |last: Option<Timestamp>, gap| last.map_or(now, |last| last + gap);
        match (situation.outlook, self.batch_since) {
            (Outlook::Subtracting, _) => Some(self.queued_since? + SUBTRACTION_PATIENCE),
            (Outlook::Replaying(left), Some(since)) if left < SHORT_REPLAY => {
                Some(since + SHORT_REPLAY)
            }
            (_, Some(_)) => Some(now),
            (Outlook::Clear, None) if situation.purges_wait => Some(now),
            (Outlook::Replaying(_), None) if situation.purges_wait => {
                Some(after(self.last, PURGE_GAP))
            }
            (_, None) => {
                let ripe = self.news_since?
                    + if situation.is_current {
                        Duration::ZERO
                    } else {
                        NEWS_DELAY
                    };
                Some(ripe.max(after(self.last_for_news, NEWS_GAP)))
            }
        }
    }

    /// The batches have their contribution, but it left some news for the next.
    pub fn fenced(&mut self) {
        self.batch_since = None;
    }

    pub fn contributed(&mut self, now: Timestamp, situation: &Situation) {
        if self.batch_since.is_none() && !situation.purges_wait {
            self.last_for_news = Some(now);
        }
        (self.batch_since, self.news_since, self.last) = (None, None, Some(now));
    }
}
