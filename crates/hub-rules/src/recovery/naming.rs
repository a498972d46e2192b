//! Chooses the keepers, and replaces those that stop saving.
//!
//! Any choice is safe once [continuity](super::continuity) is shown, because new keepers confirm nothing
//! before the handover, and each counts only for what it has saved. So this only has to choose well, and seldom: a new keeper fetches the whole
//! history.

use std::collections::BTreeMap;

use itertools::Itertools;
use tamsin_protocol::{Event, Millis, SiteId};
use tamsin_state::{KEEPERS_MAX, State, is_quorum};

use super::keeping::Keeping;

/// With this many hospitals there are at least as many keepers, even if some have never been seen.
/// A quorum is then never one hospital.
const KEEPERS_MIN: usize = 3;
/// A keeper is replaced once it has not been sound for this long. A restart takes less.
const PATIENCE_MS: Millis = 10_000;
/// The same while the sound keepers are no quorum. Replies wait longer than this for new keepers.
const URGENT_PATIENCE_MS: Millis = 2_000;

pub(crate) struct Naming {
    /// When each hospital was last a sound keeper, or was excused from being one.
    sound_at: BTreeMap<SiteId, Millis>,
    /// For each hospital, the numbers of the groups that it fails together with.
    groups: BTreeMap<SiteId, Vec<usize>>,
    /// When the keepers may next be changed only to spread them over the groups.
    spreads_at: Millis,
}

impl Naming {
    pub(crate) fn new(fail_together: &[Vec<SiteId>]) -> Self {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (number, group) in fail_together.iter().enumerate() {
            for &site in group {
                groups.entry(site).or_default().push(number);
            }
        }
        Self {
            sound_at: BTreeMap::new(),
            groups,
            spreads_at: 0,
        }
    }

    /// The keepers could not have saved anything until now, through no fault of theirs.
    pub(crate) fn excuse(&mut self) {
        self.sound_at.clear();
    }

    /// The event that names other keepers, or that ends their handover, if one is due.
    pub(crate) fn next_event(
        &mut self,
        state: &State,
        keeping: &Keeping,
        now: Millis,
    ) -> Option<Event> {
        for &site in state.keepers() {
            let sound_at = self.sound_at.entry(site).or_insert(now);
            if keeping.is_sound(now, site) {
                *sound_at = now;
            }
        }
        let guards = state.guards();
        if guards.former.is_some() {
            return keeping.is_handed_over(state).then_some(Event::HandedOver);
        }
        let members = state.governance().membership().present().collect_vec();
        let keepers = self.choose(state, keeping, &members, now);
        let current = &guards.current;
        if keepers.is_empty() || (keepers == current.keepers && members == current.members) {
            return None;
        }
        let is_replacing = current.keepers.iter().any(|site| !keepers.contains(site));
        if is_replacing && !keeping.continuity.is_unbroken(now) {
            return None;
        }
        // The first handover needs most members anyway, and the choice is better once they are here.
        let is_sound = |site| keeping.is_sound(now, site);
        let has_choice = members.len() > KEEPERS_MAX;
        if current.keepers.is_empty() && has_choice && !is_quorum(&members, is_sound) {
            return None;
        }
        let newly_named = keepers
            .iter()
            .filter(|site| !current.keepers.contains(site));
        self.sound_at.extend(newly_named.map(|&site| (site, now)));
        Some(Event::Keepers(keepers))
    }

    fn choose(
        &mut self,
        state: &State,
        keeping: &Keeping,
        members: &[SiteId],
        now: Millis,
    ) -> Vec<SiteId> {
        let is_sound = |site| keeping.is_sound(now, site);
        let sound = || members.iter().copied().filter(|&site| is_sound(site));
        let patience_ms = match is_quorum(state.keepers(), is_sound) {
            true => PATIENCE_MS,
            false => URGENT_PATIENCE_MS,
        };
        let present = state.keepers().iter().filter(|&&site| state.belongs(site));
        let (mut keepers, failed): (Vec<SiteId>, Vec<SiteId>) =
            present.partition(|site| now < self.sound_at[site] + patience_ms);

        let is_up_to_date =
            |&site: &SiteId| is_sound(site) && keeping.saved_by(site).covers(keeping.kept);
        let is_calm = keepers.len() == KEEPERS_MAX && keepers.iter().all(is_up_to_date);
        if is_calm && now >= self.spreads_at {
            self.spreads_at = now + URGENT_PATIENCE_MS;
            keepers = self.spread(&keepers, sound()).unwrap_or(keepers);
        }
        self.fill(&mut keepers, KEEPERS_MAX, sound());
        // A failed keeper stays until another can take its place, so faults never shrink the quorum.
        self.fill(&mut keepers, KEEPERS_MAX, failed.into_iter());
        // Later, a newcomer that has yet to start would only raise the quorum.
        let least = if state.keepers().is_empty() {
            KEEPERS_MAX
        } else {
            KEEPERS_MIN
        };
        self.fill(&mut keepers, least, members.iter().copied());
        take_back(state, keeping, &mut keepers, sound().collect());
        keepers.sort();
        keepers
    }

    /// Adds candidates until there are `count` keepers. Those that fail together with the fewest
    /// keepers come first, and among them those that have not failed as keepers lately.
    fn fill(
        &self,
        keepers: &mut Vec<SiteId>,
        count: usize,
        candidates: impl Iterator<Item = SiteId> + Clone,
    ) {
        while keepers.len() < count {
            let free = candidates.clone().filter(|site| !keepers.contains(site));
            let rank = |site: &SiteId| (self.crowding(*site, keepers), self.sound_at.get(site));
            match free.min_by_key(rank) {
                Some(best) => keepers.push(best),
                None => return,
            }
        }
    }

    /// The keepers with one of them exchanged, if fewer of them then fail together.
    fn spread(
        &self,
        keepers: &[SiteId],
        candidates: impl Iterator<Item = SiteId> + Clone,
    ) -> Option<Vec<SiteId>> {
        let is_crowded = |&&site: &&SiteId| self.crowding(site, keepers) > 0;
        keepers.iter().filter(is_crowded).find_map(|&crowded| {
            let mut others = keepers.to_vec();
            others.retain(|&site| site != crowded);
            self.fill(&mut others, keepers.len(), candidates.clone());
            let is_better =
                self.crowding(*others.last()?, &others) < self.crowding(crowded, keepers);
            is_better.then_some(others)
        })
    }

    /// How often `site` shares a group with one of the other `keepers`.
    fn crowding(&self, site: SiteId, keepers: &[SiteId]) -> usize {
        let groups_of = |site| self.groups.get(&site).map_or(&[][..], Vec::as_slice);
        let others = keepers.iter().filter(|&&keeper| keeper != site);
        let theirs = others.flat_map(|&keeper| groups_of(keeper));
        theirs
            .filter(|group| groups_of(site).contains(group))
            .count()
    }
}

/// While too many of the `keepers` are far behind for a quorum, gives their places to hospitals that are not. Those
/// are former keepers, which drop their copies only once all the present ones have them. Only the `sound` hospitals
/// are compared, since nobody knows what the others have.
fn take_back(state: &State, keeping: &Keeping, keepers: &mut [SiteId], mut sound: Vec<SiteId>) {
    let saved = |site| keeping.saved_by(site).reach.changes();
    sound.sort_by_key(|&site| saved(site));
    // A keeper fetches one batch in about the time that a handover takes.
    let furthest = sound.last().map_or(0, |&site| saved(site));
    let behind = sound.partition_point(|&site| saved(site) + state.restated_max() < furthest);
    let (behind, ahead) = sound.split_at(behind);
    if is_quorum(keepers, |site| ahead.contains(&site)) {
        return;
    }
    let returned = ahead.iter().rev().filter(|site| !keepers.contains(site));
    let returned = returned.copied().collect_vec();
    let places = behind
        .iter()
        .filter_map(|it| keepers.iter().position(|own| own == it));
    for (place, site) in places.collect_vec().into_iter().zip(returned) {
        keepers[place] = site;
    }
}
