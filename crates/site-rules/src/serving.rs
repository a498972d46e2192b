//! Which versions a site may answer from, and until when.

use tamsin_protocol::sealing::Members;
use tamsin_protocol::{LogIndex, Millis, Version};

use super::interface::Output;

/// The site gives up this share of each lease, in case its clock runs slower than the hub's.
const DRIFT_DIVISOR: Millis = 20;

#[derive(Default)]
pub(super) struct Serving {
    /// The log index of the version that new predictions get.
    newest: Option<LogIndex>,
    /// That one, and older ones that a prediction in progress still holds.
    in_use: Vec<LogIndex>,
    leased_until: Millis,
    /// The version from which on the last lease runs until `leased_until`.
    leased_from: LogIndex,
    /// Until when the newest installed version is leased.
    newest_until: Millis,
}

impl Serving {
    /// The oldest version that the next lease will cover. `watermark` is the highest that the site has
    /// seen.
    fn oldest_covered(&self, watermark: LogIndex) -> LogIndex {
        watermark.max(self.leased_from)
    }

    /// Whether a version is installed that no further lease will cover.
    pub(super) fn is_outdated(&self, watermark: LogIndex) -> bool {
        let oldest = self.oldest_covered(watermark);
        self.newest.is_some_and(|newest| newest < oldest)
    }

    /// Whether every lease so far covers `version`. It may be installed again, with more members.
    pub(super) fn may_install(&self, version: &Version, watermark: LogIndex) -> bool {
        version.log_index >= self.oldest_covered(watermark)
            && self.newest <= Some(version.log_index)
    }

    /// Call it only if the site [may](Self::may_install).
    pub(super) fn install(
        &mut self,
        outputs: &mut Vec<Output>,
        version: Version,
        members: Members,
        watermark: LogIndex,
    ) {
        self.newest = Some(version.log_index);
        self.newest_until = self.leased_until;
        self.in_use.push(version.log_index);
        outputs.push(Output::Install {
            version,
            members,
            watermark,
            until: self.leased_until,
        });
    }

    /// A lease counts from the asking, because the site cannot know how long the grant was under
    /// way.
    pub(super) fn grant(
        &mut self,
        outputs: &mut Vec<Output>,
        asked_at: Millis,
        lease_ms: Millis,
        watermark: LogIndex,
    ) {
        self.leased_from = watermark;
        self.leased_until = self
            .leased_until
            .max(asked_at + lease_ms - lease_ms / DRIFT_DIVISOR);
        if self.newest >= Some(watermark) {
            self.newest_until = self.leased_until;
        }
        outputs.push(Output::Extend {
            watermark,
            until: self.leased_until,
        });
    }

    pub(super) fn newest_until(&self) -> Millis {
        self.newest_until
    }

    pub(super) fn is_leased(&self, now: Millis) -> bool {
        now < self.leased_until
    }

    /// Never brings back a lease that has run out, not even that of one old version.
    pub(super) fn renew(
        &mut self,
        outputs: &mut Vec<Output>,
        now: Millis,
        asked_at: Millis,
        lease_ms: Millis,
        watermark: LogIndex,
    ) {
        if self.is_leased(now) {
            self.grant(
                outputs,
                asked_at.min(now),
                lease_ms,
                watermark.max(self.leased_from),
            );
        }
    }

    pub(super) fn withdraw(&mut self, outputs: &mut Vec<Output>) {
        (self.newest, self.leased_until) = (None, 0);
        outputs.push(Output::Withdraw);
    }

    pub(super) fn release(&mut self, log_index: LogIndex) {
        if let Some(index) = self.in_use.iter().position(|&used| used == log_index) {
            self.in_use.swap_remove(index);
        }
    }

    pub(super) fn has_left(&self, watermark: LogIndex) -> bool {
        self.in_use.iter().all(|&log_index| log_index >= watermark)
    }

    pub(super) fn newest(&self) -> Option<LogIndex> {
        self.newest
    }
}
