//! Which version one session was sent last, and whether its link has room for the next.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tamsin_protocol::{Digest, Held, LogIndex, Millis, SiteId};

use super::relay::{Basis, Relay, Update};

/// A site is sent no version while this many bytes of earlier ones are on their way to it. So a
/// narrow link skips versions, and holds up no other site.
pub(super) const UNDER_WAY_BYTES_MAX: usize = 16 << 10;
/// Nor is it sent one while this many are on their way, however small they are.
const UNDER_WAY_VERSIONS_MAX: usize = 4;
/// A site cannot install a version if it hears of a later low watermark while it collects the covers.
/// After this many such versions in a row, it is sent one that encloses them, which no head overtakes.
const OVERTAKEN_MAX: usize = 2;

#[derive(Default)]
pub(super) struct SentVersions {
    last: Basis,
    /// The log index and the bytes of each that the site has yet to say it has received.
    under_way: VecDeque<(LogIndex, usize)>,
    /// The log index of the last that it has received.
    received: LogIndex,
    /// Whether the site has been asked to leave its covers with the hubs.
    pub(super) is_shelving: bool,
    /// While the site collects the covers of a version, its log index and what the site had before it.
    listed: Option<(LogIndex, Basis)>,
    /// If it has given such a version up, the digests of the covers that it did collect.
    collected: Option<BTreeSet<Digest>>,
    overtaken: usize,
}

impl SentVersions {
    pub(super) fn note_held(&mut self, fingerprints: Vec<Held>) {
        if let Basis::Held(held) = &mut self.last {
            *held = Arc::new(fingerprints.into_iter().collect());
        }
    }

    /// Returns the log indexes of the versions that the site has now received or skipped.
    pub(super) fn note_received(
        &mut self,
        log_index: LogIndex,
        watermark: LogIndex,
    ) -> RangeInclusive<LogIndex> {
        let before = self.received;
        while let Some((sent, _)) = self.under_way.pop_front_if(|(sent, _)| *sent <= log_index) {
            self.received = sent;
        }
        if (self.listed.take_if(|(listed, _)| *listed <= log_index)).is_some() {
            self.overtaken = usize::from(log_index < watermark) * (self.overtaken + 1);
        }
        before + 1..=self.received
    }

    /// The site has given up the version at `log_index`. Returns whether that one listed covers.
    pub(super) fn note_missed(&mut self, log_index: LogIndex, collected: Vec<Digest>) -> bool {
        let Some((_, before)) = self.listed.take_if(|(listed, _)| *listed == log_index) else {
            return false;
        };
        self.under_way.retain(|&(sent, _)| sent < log_index);
        (self.last, self.collected) = (before, Some(collected.into_iter().collect()));
        true
    }

    /// See [`VersionUpdate::behind`](tamsin_protocol::VersionUpdate::behind).
    pub(super) fn collecting(&self) -> Option<LogIndex> {
        self.listed.as_ref().map(|&(log_index, _)| log_index)
    }

    /// What to send now, unless the site has been sent this version or its link has no room.
    /// See [`Relay::listing`] for the rest.
    pub(super) fn next_update(
        &mut self,
        relay: &mut Relay,
        reader: (SiteId, Millis),
        is_worth_listing: impl Fn(usize) -> bool,
    ) -> Option<Arc<Update>> {
        let is_sent = matches!(&self.last, Basis::Sent(last) if Arc::ptr_eq(last, &relay.outline));
        if is_sent || !self.has_room() {
            return None;
        }
        let update = match self.collected.take() {
            // A later low watermark keeps the site from installing the version that it is collecting. So
            // a short one goes right behind that, and the site need not ask for it.
            None if self.listed.is_some() => {
                Some(relay.enclosing(&self.last)).filter(|update| is_slight(update))?
            }
            Some(collected) => relay.enclosing_the_rest(&self.last, &collected),
            None if self.is_shelving && self.overtaken < OVERTAKEN_MAX => {
                relay.listing(&self.last, reader, is_worth_listing)
            }
            None => relay.enclosing(&self.last),
        };
        let before = std::mem::replace(&mut self.last, Basis::Sent(Arc::clone(&relay.outline)));
        match update.listed_bytes {
            0 => self.overtaken = 0,
            _ => self.listed = Some((update.version.log_index, before)),
        }
        self.under_way
            .push_back((update.version.log_index, update.bytes));
        Some(update)
    }

    fn has_room(&self) -> bool {
        // A list stays unanswered long after it has left the link.
        let on_link = (self.under_way.iter()).filter(|&&(sent, _)| Some(sent) != self.collecting());
        self.under_way.len() < UNDER_WAY_VERSIONS_MAX
            && on_link.map(|&(_, bytes)| bytes).sum::<usize>() < UNDER_WAY_BYTES_MAX
    }
}

/// Whether `update` may go behind a version that its site could still give up.
fn is_slight(update: &Update) -> bool {
    update.bytes < UNDER_WAY_BYTES_MAX && update.keyrings.is_empty() && update.reports.is_empty()
}
