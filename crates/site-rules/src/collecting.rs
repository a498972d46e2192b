//! Collects the covers that a version only lists, from the hubs' shelves.
//!
//! What one hub lacks or is slow with, another is asked for. If none has some cover, the site gives the
//! version up, and the leader sends the newest one with all that the site still lacks. So a shelf can cost
//! time, but it can neither change a version nor keep it away.

use std::collections::BTreeMap;

use tamsin_protocol::{
    Digest, LogIndex, Millis, Presence, ShelvedCover, SiteId, SlotUpdate, VersionUpdate,
    WantedCover,
};

use super::ahead::Ahead;
use super::interface::Output;
use super::shelves::{LEASE_DIVISOR, Shelves};
use super::wants::{Delivery, Want, Wants};

/// No honest leader sends more versions behind one that lists covers.
const BEHIND_MAX: usize = 8;

/// A version whose covers are on their way.
struct Awaited {
    version: VersionUpdate,
    since: Millis,
    wants: Wants,
    /// The later versions that build on it, in order.
    behind: Vec<VersionUpdate>,
}

/// What has become of a version.
pub(super) enum Collected {
    /// It now encloses all its covers, as do the versions behind it.
    Whole(Vec<VersionUpdate>),
    /// It is given up. The site keeps the covers with these digests for the next.
    Missed(LogIndex, Vec<Digest>),
}

/// One session's collecting.
#[derive(Default)]
pub(super) struct Collecting {
    awaited: Option<Awaited>,
    /// The covers that have come of those that the last version listed, until a version is whole.
    collected: BTreeMap<SiteId, (Digest, ShelvedCover)>,
    /// The log index of the last version that was given up.
    missed: Option<LogIndex>,
}

impl Collecting {
    /// Whether the leader has yet to hear what has become of its last version.
    pub(super) fn is_waiting(&self) -> bool {
        self.awaited.is_some()
    }

    /// Takes the leader's next version. Returns whether an honest leader could have sent it now.
    pub(super) fn take(
        &mut self,
        now: Millis,
        version: VersionUpdate,
        ahead: Option<&Ahead>,
    ) -> bool {
        let is_listed = |slot: &SlotUpdate| matches!(slot, SlotUpdate::Listed(..));
        if let Some(awaited) = &mut self.awaited {
            let is_possible = version.behind == Some(awaited.version.log_index)
                && awaited.behind.len() < BEHIND_MAX
                && !version.slots.iter().any(is_listed);
            awaited.behind.extend(is_possible.then_some(version));
            return is_possible;
        }
        if version.behind.is_none() || version.behind != self.missed {
            self.begin(now, version, ahead);
        }
        true
    }

    /// Begins to want the covers that `version` lists, unless they are at hand.
    fn begin(&mut self, now: Millis, version: VersionUpdate, ahead: Option<&Ahead>) {
        let (before, mut wants) = (std::mem::take(&mut self.collected), Wants::new());
        for slot in version.slots.iter() {
            let SlotUpdate::Listed(Presence { site: maker, .. }, tag) = *slot else {
                continue;
            };
            let at_hand = [before.get(&maker), ahead.and_then(|it| it.cover_of(maker))];
            match (at_hand.into_iter().flatten()).find(|&&(digest, _)| tag == digest.into()) {
                Some(found) => _ = self.collected.insert(maker, found.clone()),
                None => _ = wants.insert(maker, Want::new(WantedCover::Listed(tag))),
            }
        }
        self.awaited = Some(Awaited {
            version,
            since: now,
            wants,
            behind: Vec::new(),
        });
    }

    pub(super) fn receive(&mut self, delivery: Delivery) {
        let Some(Awaited { wants, .. }) = &mut self.awaited else {
            return;
        };
        for (maker, digest, cover) in delivery.covers {
            if wants
                .get(&maker)
                .is_some_and(|want| want.which == WantedCover::Listed(digest.into()))
            {
                wants.remove(&maker);
                self.collected.insert(maker, (digest, cover));
            }
        }
        for (maker, which) in delivery.wanted.into_iter().filter(|_| delivery.is_final) {
            if let Some(want) = wants.get_mut(&maker).filter(|it| it.which == which) {
                want.lacking_at.push(delivery.source);
            }
        }
    }

    /// Ends the wait if every cover is there, or if no more can be expected. Otherwise it asks for more.
    pub(super) fn advance(
        &mut self,
        now: Millis,
        lease_ms: Millis,
        shelves: &mut Shelves,
        outputs: &mut Vec<Output>,
    ) -> Option<Collected> {
        let Awaited { since, wants, .. } = self.awaited.as_ref()?;
        if now < since + lease_ms / LEASE_DIVISOR && shelves.may_bring(now, wants) {
            shelves.ask(now, wants, &[], outputs);
            return None;
        }
        let Awaited {
            mut version,
            behind,
            wants,
            ..
        } = self.awaited.take()?;
        // A tag is too short to prove anything, and a site blames the leader for a wrong cover.
        let digests = Vec::from_iter(self.collected.values().map(|&(digest, _)| digest));
        if !wants.is_empty() || ShelvedCover::digest_of_all(&digests) != version.listed {
            self.missed = Some(version.log_index);
            return Some(Collected::Missed(version.log_index, digests));
        }
        let covers = std::mem::take(&mut self.collected);
        let enclose = |slot: &SlotUpdate| match slot {
            SlotUpdate::Listed(presence, _) => {
                SlotUpdate::Changed(*presence, covers[&presence.site].1.to_change())
            }
            other => other.clone(),
        };
        if !covers.is_empty() {
            version.slots = version.slots.iter().map(enclose).collect();
        }
        Some(Collected::Whole(
            [version].into_iter().chain(behind).collect(),
        ))
    }
}

#[cfg(test)]
mod tests;
