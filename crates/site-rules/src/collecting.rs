//! Collects the covers that a version only lists, from the hubs that do not lead.
//!
//! Those hubs are asked once, each for its share. If any cover does not come, the site gives the version
//! up, and the leader sends the newest one with all that the site still lacks. So another hub can cost
//! time, but it can neither change a version nor keep it away.

use std::collections::BTreeMap;

use tamsin_protocol::{
    Digest, LogIndex, Millis, ShelvedCover, SiteId, SlotUpdate, ToHub, VersionUpdate, WantedCovers,
};

use super::interface::Output;

/// A hub from which nothing has arrived for this long is no longer waited for.
const SILENCE_MS: Millis = 500;
/// A version is given up after one part in so many of a lease, however its covers are arriving.
const LEASE_DIVISOR: Millis = 4;

/// The site's links to the hubs that do not lead.
#[derive(Default)]
pub(super) struct Shelves {
    /// For each hub, when it was last heard, if it has yet to answer. It is asked nothing else till then.
    hubs: BTreeMap<u8, Option<Millis>>,
}

impl Shelves {
    pub(super) fn link(&mut self, hub: u8) {
        self.hubs.insert(hub, None);
    }

    pub(super) fn unlink(&mut self, hub: u8) {
        self.hubs.remove(&hub);
    }

    pub(super) fn hear(&mut self, now: Millis, hub: u8) {
        if let Some(Some(heard_at)) = self.hubs.get_mut(&hub) {
            *heard_at = now;
        }
    }

    pub(super) fn note_answer(&mut self, hub: u8) {
        self.hubs.entry(hub).and_modify(|heard_at| *heard_at = None);
    }

    /// Leaves the cover of `offer` with each hub.
    pub(super) fn shelve(&self, offer: &ToHub, outputs: &mut Vec<Output>) {
        if let ToHub::Offer {
            applied,
            contribution,
            ..
        } = offer
            && let Some(cover) = ShelvedCover::of(&contribution.cover())
        {
            let applied = *applied;
            let message = ToHub::Shelve { applied, cover };
            outputs.extend((self.hubs.keys()).map(|&hub| Output::SendTo(hub, message.clone())));
        }
    }

    /// Divides `wanted` among the hubs that owe no answer, and returns those that it has asked.
    fn ask(
        &mut self,
        now: Millis,
        own: SiteId,
        wanted: &WantedCovers,
        outputs: &mut Vec<Output>,
    ) -> Vec<u8> {
        let free = self.hubs.iter().filter(|(_, heard_at)| heard_at.is_none());
        let mut free = Vec::from_iter(free.map(|(&hub, _)| hub));
        // Sites begin with different hubs, so that the shares' remainders even out.
        let (count, first) = (free.len(), usize::from(own.0));
        free.rotate_left(first.checked_rem(count).unwrap_or(0));
        free.truncate(wanted.len());
        for (place, &hub) in free.iter().enumerate() {
            let share = wanted.clone().into_iter().skip(place).step_by(free.len());
            outputs.push(Output::SendTo(hub, ToHub::Collect(share.collect())));
            self.hubs.insert(hub, Some(now));
        }
        free
    }

    fn has_answered(&self, hub: u8) -> bool {
        self.hubs.get(&hub) == Some(&None)
    }

    fn may_yet_answer(&self, now: Millis, hub: u8) -> bool {
        matches!(self.hubs.get(&hub), Some(&Some(heard_at)) if now < heard_at + SILENCE_MS)
    }
}

/// A version whose covers are on their way.
struct Awaited {
    version: VersionUpdate,
    since: Millis,
    asked: Vec<u8>,
    /// How long the quickest of them took.
    quickest_ms: Option<Millis>,
}

impl Awaited {
    fn may_wait(&mut self, now: Millis, shelves: &Shelves, lease_ms: Millis) -> bool {
        let waited_ms = now.saturating_sub(self.since);
        if self.asked.iter().any(|&hub| shelves.has_answered(hub)) {
            self.quickest_ms.get_or_insert(waited_ms);
        }
        // Otherwise one hub on a slow line would cost more than a dead one.
        let is_lagging = |quickest_ms| waited_ms >= 2 * quickest_ms + SILENCE_MS;
        waited_ms < lease_ms / LEASE_DIVISOR
            && !self.quickest_ms.is_some_and(is_lagging)
            && (self.asked.iter()).any(|&hub| shelves.may_yet_answer(now, hub))
    }
}

/// What has become of a version.
pub(super) enum Collected {
    /// It now encloses all its covers.
    Whole(VersionUpdate),
    /// It is given up. The site keeps the covers with these digests for the next.
    Missed(LogIndex, Vec<Digest>),
}

/// One session's collecting.
#[derive(Default)]
pub(super) struct Collecting {
    awaited: Option<Awaited>,
    /// The covers that the last version listed, by digest, until a version is whole.
    listed: BTreeMap<Digest, Option<ShelvedCover>>,
}

impl Collecting {
    /// Whether the leader has yet to hear what has become of its last version.
    pub(super) fn is_waiting(&self) -> bool {
        self.awaited.is_some()
    }

    /// Asks for the covers that `version` lists, unless they are at hand.
    pub(super) fn begin(
        &mut self,
        now: Millis,
        own: SiteId,
        version: VersionUpdate,
        shelves: &mut Shelves,
        outputs: &mut Vec<Output>,
    ) {
        let (before, mut wanted) = (std::mem::take(&mut self.listed), WantedCovers::new());
        for slot in version.slots.iter() {
            if let SlotUpdate::Listed(presence, digest) = *slot {
                let cover = before.get(&digest).cloned().flatten();
                wanted.extend(cover.is_none().then_some((presence.site, digest)));
                self.listed.insert(digest, cover);
            }
        }
        self.awaited = Some(Awaited {
            version,
            since: now,
            asked: shelves.ask(now, own, &wanted, outputs),
            quickest_ms: None,
        });
    }

    /// Takes those of `covers` that are listed.
    pub(super) fn receive(&mut self, covers: Vec<ShelvedCover>) {
        for cover in covers {
            if let Some(place) = self.listed.get_mut(&cover.digest()) {
                *place = Some(cover);
            }
        }
    }

    /// Ends the wait if every cover is there, or if no more can be expected.
    pub(super) fn conclude(
        &mut self,
        now: Millis,
        shelves: &Shelves,
        lease_ms: Millis,
    ) -> Option<Collected> {
        let is_whole = self.listed.values().all(Option::is_some);
        let is_over = |awaited: &mut Awaited| is_whole || !awaited.may_wait(now, shelves, lease_ms);
        let Awaited { mut version, .. } = self.awaited.take_if(is_over)?;
        if !is_whole {
            self.listed.retain(|_, cover| cover.is_some());
            let digests = self.listed.keys().copied().collect();
            return Some(Collected::Missed(version.log_index, digests));
        }
        let covers = std::mem::take(&mut self.listed);
        let enclose = |slot: &SlotUpdate| match slot {
            SlotUpdate::Listed(presence, digest) if let Some(Some(cover)) = covers.get(digest) => {
                SlotUpdate::Changed(*presence, cover.to_change())
            }
            other => other.clone(),
        };
        if !covers.is_empty() {
            version.slots = version.slots.iter().map(enclose).collect();
        }
        Some(Collected::Whole(version))
    }
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::Presence;

    use super::*;

    const LEASE_MS: Millis = 28_000;

    /// When a site that is linked to hubs 2 and 3 gives up a version of which no cover ever comes.
    /// `happen` is called every 100 ms.
    fn given_up_at(shelves: &mut Shelves, happen: impl Fn(Millis, &mut Shelves)) -> Millis {
        let listed = |site| {
            let presence = Presence {
                site: SiteId(site),
                shards_serving: 1,
                shards_total: 1,
                share_serving: Some(1.0),
            };
            SlotUpdate::Listed(presence, Digest([site as u8; 32]))
        };
        let version = VersionUpdate {
            slots: (1..=4).map(listed).collect(),
            ..VersionUpdate::default()
        };
        let mut collecting = Collecting::default();
        collecting.begin(0, SiteId(1), version, shelves, &mut Vec::new());
        let ends = |&now: &Millis| {
            happen(now, shelves);
            collecting.conclude(now, shelves, LEASE_MS).is_some()
        };
        (0..LEASE_MS).step_by(100).find(ends).unwrap()
    }

    fn linked() -> Shelves {
        let mut shelves = Shelves::default();
        shelves.link(2);
        shelves.link(3);
        shelves
    }

    #[test]
    fn hubs_that_hang_cost_half_a_second_once() {
        let mut shelves = linked();
        assert_eq!(given_up_at(&mut shelves, |_, _| ()), 500);
        assert_eq!(given_up_at(&mut shelves, |_, _| ()), 0);
    }

    #[test]
    fn a_slow_hub_gets_twice_as_long_as_the_other_took_and_half_a_second() {
        let happen = |now, shelves: &mut Shelves| match now {
            200 => shelves.note_answer(2),
            _ => shelves.hear(now, 3),
        };
        assert_eq!(given_up_at(&mut linked(), happen), 900);
    }

    #[test]
    fn covers_that_keep_arriving_are_awaited_for_a_quarter_of_a_lease() {
        let happen = |now, shelves: &mut Shelves| shelves.hear(now, 3);
        assert_eq!(given_up_at(&mut linked(), happen), 7_000);
    }
}
