//! Which load last sent each hour of a chart, even if it changed nothing.
//!
//! Two copies of a patient from different histories may each have the last word on some hours. An
//! hour of one is the newer if that copy descends from the load that last sent the hour to the other.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tamsin_protocol::Holding;
use tamsin_protocol::holding::Stamp;

use crate::chart::Chart;
use crate::times::AsOf;

/// The last load of an hour.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sending {
    /// Names the holding that the load made. If a process sends an hour again unchanged, this stays,
    /// since no other history can have built on the hour while that process ran.
    stamp: Stamp,
    /// When the site received the load, if that is known. It can only raise an alarm.
    pub received_ms: Option<u64>,
    /// The time that the load stated.
    pub as_of_ms: Option<u64>,
}

impl Sending {
    /// A load of which only this is known: it came no later than the holding named `stamp`.
    fn up_to(stamp: Stamp) -> Self {
        Self {
            stamp,
            received_ms: None,
            as_of_ms: None,
        }
    }
}

/// The last load of each hour of a stay, in order of hour. On the disk, neighbouring hours with one load are
/// stored together. It is no map, whose least size would make a patient of many short stays ten times as large.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Spans", into = "Spans")]
pub(crate) struct StaySendings(Vec<(u32, Sending)>);

impl StaySendings {
    /// Each hour, and its last load.
    pub fn iter(&self) -> impl Iterator<Item = (u32, Sending)> {
        self.0.iter().copied()
    }

    fn place(&self, hour: u32) -> Option<usize> {
        self.0.binary_search_by_key(&hour, |&(hour, _)| hour).ok()
    }

    fn last_mut(&mut self, hour: u32) -> &mut Sending {
        let place = self.place(hour).expect("the hour has been filled in");
        &mut self.0[place].1
    }

    /// Gives this load to those of the `hours` that have none.
    fn fill(&mut self, hours: impl Iterator<Item = u32>, load: Sending) {
        let new = Vec::from_iter(hours.filter(|&hour| self.place(hour).is_none()));
        if !new.is_empty() {
            self.0.reserve_exact(new.len());
            self.0.extend(new.into_iter().map(|hour| (hour, load)));
            self.0.sort_by_key(|&(hour, _)| hour);
            self.0.dedup_by_key(|&mut (hour, _)| hour);
        }
    }
}

/// The first and the last of some neighbouring hours, and their load.
type Spans = Vec<(u32, u32, Sending)>;

impl From<Spans> for StaySendings {
    fn from(spans: Spans) -> Self {
        let hours = |(first, last, sending)| (first..=last).map(move |hour| (hour, sending));
        let mut hours = Vec::from_iter(spans.into_iter().flat_map(hours));
        hours.shrink_to_fit();
        Self(hours)
    }
}

impl From<StaySendings> for Spans {
    fn from(StaySendings(hours): StaySendings) -> Self {
        let mut spans = Self::new();
        for (hour, sending) in hours {
            match spans.last_mut() {
                Some((_, last, same)) if *last + 1 == hour && *same == sending => *last = hour,
                _ => spans.push((hour, hour, sending)),
            }
        }
        spans
    }
}

/// Which of two versions of an hour counts.
enum Verdict {
    Own,
    Rival,
    /// The own one stays, but the rival's may be the newer.
    Disputed,
    /// The same, although the site's clock makes the rival's the older. A restore may have set it back.
    SeemsOlder,
}

/// The site's processes since its machine was started, oldest first. Neither a restored disk nor a clock
/// changes this order.
#[derive(Default)]
pub struct RunsSinceBoot(pub Vec<u64>);

impl RunsSinceBoot {
    /// Whether the holding named `one` was made after `other`. Nothing if both are from before the boot.
    pub fn is_later(&self, one: Stamp, other: Stamp) -> Option<bool> {
        let place = |stamp: Stamp| self.0.iter().rposition(|&run| stamp.is_of_run(run));
        let (one, other) = (place(one), place(other));
        (one != other).then_some(one > other)
    }
}

impl Chart {
    /// Whether the load under way has sent an hour that the process `run` had not been sent before.
    pub fn has_hours_new_to(&self, run: u64) -> bool {
        self.just_sent.iter().any(|(encounter, sent)| {
            let last = self.sending(*encounter, sent.hour);
            last.is_none_or(|last| !last.stamp.is_of_run(run))
        })
    }

    /// Notes the load under way, which has made the holding named `stamp`, as the last of its hours.
    pub fn sign(&mut self, stamp: Stamp, run: u64, as_of: AsOf) {
        let this_load = Sending {
            stamp,
            received_ms: Some(as_of.received_ms),
            as_of_ms: as_of.values_ms,
        };
        let just_sent = std::mem::take(&mut self.just_sent);
        for of_stay in just_sent.chunk_by(|one, next| one.0 == next.0) {
            let hours = self.history.sendings.entry(of_stay[0].0).or_default();
            hours.fill(of_stay.iter().map(|(_, sent)| sent.hour), this_load);
            for (_, sent) in of_stay {
                let last = hours.last_mut(sent.hour);
                let both_stated = last.as_of_ms.zip(as_of.values_ms);
                if sent.is_change || !last.stamp.is_of_run(run) {
                    *last = this_load;
                }
                last.as_of_ms = match both_stated {
                    Some((earlier_ms, stated_ms)) => Some(earlier_ms.max(stated_ms)),
                    None => as_of.values_ms,
                };
            }
        }
        self.assume_sent_up_to(stamp);
    }

    /// Notes that each hour whose last load is unknown came no later than the holding named `stamp`.
    pub fn assume_sent_up_to(&mut self, stamp: Stamp) {
        let all = Vec::from_iter(self.hours().chain(self.removed_hours()));
        for of_stay in all.chunk_by(|one, next| one.0 == next.0) {
            let hours = self.history.sendings.entry(of_stay[0].0).or_default();
            hours.fill(of_stay.iter().map(|&(_, hour)| hour), Sending::up_to(stamp));
        }
    }

    /// The same for every hour. It is for a chart that has missed some loads.
    pub fn assume_all_sent_up_to(&mut self, stamp: Stamp) {
        self.history.sendings.clear();
        self.assume_sent_up_to(stamp);
    }

    /// Takes each hour of `rival` that is newer than this chart's. Returns the stays and hours in
    /// which the rival may be newer although nothing proves it. Those are left as they are.
    pub fn adopt_newer_hours(
        &mut self,
        own_holding: &Holding,
        rival: &Self,
        rival_holding: &Holding,
        runs: &RunsSinceBoot,
    ) -> BTreeSet<(u128, u32)> {
        let mut disputed = BTreeSet::new();
        for (&encounter, rival_hours) in &rival.history.sendings {
            let of_absent_hours = self.sending_of_absent_hours(encounter);
            let mut newer = BTreeMap::new();
            for (hour, theirs) in rival_hours.iter() {
                if own_holding.has_seen(theirs.stamp) {
                    continue;
                }
                let verdict = match self.sending(encounter, hour).or(of_absent_hours) {
                    Some(ours) => judge(ours, own_holding, theirs, rival_holding, runs),
                    None => Verdict::Rival,
                };
                let differs = self.row(encounter, hour) != rival.row(encounter, hour);
                match verdict {
                    Verdict::Disputed | Verdict::SeemsOlder if differs => {
                        disputed.insert((encounter, hour));
                    }
                    Verdict::Own | Verdict::SeemsOlder => {}
                    // An equal hour takes the later load too, against which a third copy is judged.
                    Verdict::Rival | Verdict::Disputed => _ = newer.insert(hour, theirs),
                }
            }
            if let Some(&any) = newer.values().next() {
                self.copy_hours(rival, encounter, &newer.keys().copied().collect());
                let own_hours = self.history.sendings.entry(encounter).or_default();
                own_hours.fill(newer.keys().copied(), any);
                for (hour, theirs) in newer {
                    *own_hours.last_mut(hour) = theirs;
                }
            }
        }
        disputed
    }

    pub(crate) fn forget_sending(&mut self, encounter: u128, hour: u32) {
        if let Some(hours) = self.history.sendings.get_mut(&encounter)
            && let Some(place) = hours.place(hour)
        {
            hours.0.remove(place);
        }
    }

    fn sending(&self, encounter: u128, hour: u32) -> Option<Sending> {
        let hours = self.history.sendings.get(&encounter)?;
        Some(hours.0[hours.place(hour)?].1)
    }

    /// The last load of a stay that was sent whole, since it also said that there are no other hours.
    fn sending_of_absent_hours(&self, encounter: u128) -> Option<Sending> {
        let hours = self.history.sendings.get(&encounter)?;
        let later = |one: Sending, other: Sending| match one.stamp.may_precede(other.stamp) {
            true => other,
            false => one,
        };
        let last = hours.iter().map(|(_, last)| last).reduce(later);
        last.filter(|_| self.was_sent_whole(encounter))
    }
}

/// Compares two versions of an hour. The own holding does not list the rival's load among
/// its ancestors.
fn judge(
    ours: Sending,
    own: &Holding,
    theirs: Sending,
    rival: &Holding,
    runs: &RunsSinceBoot,
) -> Verdict {
    let has_later_revision = ours.stamp.may_precede(theirs.stamp);
    // A clock can speak for the rival, and so raise an alarm. It never settles anything against it.
    let by_order = match ours.received_ms.zip(theirs.received_ms) {
        Some((our_ms, their_ms)) if their_ms > our_ms => Verdict::Disputed,
        Some(_) => match runs.is_later(theirs.stamp, ours.stamp) {
            Some(true) => Verdict::Disputed,
            Some(false) => Verdict::Own,
            None => Verdict::SeemsOlder,
        },
        None if has_later_revision => Verdict::Disputed,
        None => Verdict::Own,
    };
    let may_be_ancestor = own.may_have_seen(theirs.stamp);
    // A copy that lacks records may have taken a load that those records would have kept out.
    let rival_wins = match rival.is_whole() && !may_be_ancestor {
        true => Verdict::Rival,
        false => Verdict::Disputed,
    };
    if has_later_revision && rival.has_seen(ours.stamp) {
        return rival_wins;
    }
    match (ours.as_of_ms, theirs.as_of_ms) {
        (Some(our_ms), Some(their_ms)) if their_ms > our_ms => rival_wins,
        (Some(our_ms), Some(their_ms)) if their_ms < our_ms => Verdict::Own,
        (Some(our_ms), None) if theirs.received_ms > Some(our_ms) && !may_be_ancestor => {
            Verdict::Disputed
        }
        // In one history, our load would not have changed theirs.
        (None, Some(_)) if ours.received_ms.is_some() && !may_be_ancestor => Verdict::Disputed,
        _ => by_order,
    }
}
