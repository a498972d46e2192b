//! Until when a site may keep a version that an erasure has ended, while the next one's members arrive.
//! See [`tamsin_protocol::handover`].

use std::collections::VecDeque;

use tamsin_protocol::handover::HANDOVER_MS;
use tamsin_protocol::{LogIndex, Millis};

#[derive(Default)]
pub(super) struct Handovers {
    /// For the version that follows.
    announced: Option<Millis>,
    /// Each version that is clean of further erasures, and when the versions before it must go.
    limits: VecDeque<(LogIndex, Millis)>,
}

impl Handovers {
    /// The site cannot know how long ago the erasures were accepted that it has missed.
    pub(super) fn begin_session(&mut self) {
        self.announced = Some(0);
    }

    /// No leader can give more time than the rule does.
    pub(super) fn announce(&mut self, now: Millis, left_ms: Millis) {
        let until = now + left_ms.min(HANDOVER_MS);
        self.announced = Some(self.announced.map_or(until, |it| it.min(until)));
    }

    /// A version has arrived.
    pub(super) fn receive(&mut self, log_index: LogIndex) {
        let limit = self.announced.take().map(|until| (log_index, until));
        self.limits.extend(limit);
    }

    /// Until when the site may answer from `oldest_in_use` or a later version, although there is a
    /// newer one. It is zero unless a handover allows that.
    pub(super) fn until(&mut self, oldest_in_use: Option<LogIndex>) -> Millis {
        let oldest = oldest_in_use.unwrap_or(LogIndex::MAX);
        self.limits.retain(|&(log_index, _)| log_index > oldest);
        self.limits
            .iter()
            .map(|&(_, until)| until)
            .min()
            .unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_erasure_that_a_version_in_use_has_seen_sets_the_limit() {
        let mut handovers = Handovers::default();
        for (log_index, now, left_ms) in [(5, 100, 400), (6, 200, Millis::MAX)] {
            handovers.announce(now, left_ms);
            handovers.receive(log_index);
        }
        handovers.receive(7);
        let limits = [4, 5, 6].map(|in_use| handovers.until(Some(in_use)));
        assert_eq!(limits, [500, 200 + HANDOVER_MS, 0]);
    }

    #[test]
    fn the_first_version_of_a_session_is_not_waited_for() {
        let mut handovers = Handovers::default();
        handovers.begin_session();
        handovers.announce(100, 400);
        handovers.receive(5);
        assert_eq!(handovers.until(Some(4)), 0);
    }
}
