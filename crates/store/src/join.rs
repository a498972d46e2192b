//! Making one chart of two that come from different histories.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tamsin_protocol::Holding;
use tamsin_protocol::holding::RowHash;
use tamsin_records::Row;

use crate::chart::Chart;
use crate::dates::{SentDate, date_key};
use crate::intake::Guard;
use crate::times::AsOf;

/// The loads that a chart has taken since it was found to lack confirmed records. Should those turn
/// up, as on a mirror that was away, they are newer than all but these hours.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinceLoss {
    /// What had been confirmed.
    pub missed: Holding,
    /// The hours that were sent, by stay.
    hours: BTreeMap<u128, BTreeMap<u32, StatedTimes>>,
    /// The stays that were removed, or vouched for as whole. They speak for every hour.
    replaced: BTreeSet<u128>,
    /// The stays whose present labels came with a whole stay.
    labelled: BTreeMap<u128, WholeLoad>,
    /// The last date of admission that each stay has taken.
    pub(crate) dated: BTreeMap<u128, SentDate>,
}

/// What a load of whole stays said about itself.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WholeLoad {
    pub as_of: AsOf,
    pub is_vouched_for: bool,
}

/// The times with which an hour was sent.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StatedTimes {
    latest_ms: Option<u64>,
    has_one_without_time: bool,
}

/// An hour of a load that a chart has taken.
#[derive(Clone, Copy)]
pub(crate) struct SentHour {
    pub hour: u32,
    pub time_ms: Option<u64>,
    pub is_change: bool,
}

impl SinceLoss {
    /// No load has come yet.
    pub fn new(missed: Holding) -> Self {
        Self {
            missed,
            hours: BTreeMap::new(),
            replaced: BTreeSet::new(),
            labelled: BTreeMap::new(),
            dated: BTreeMap::new(),
        }
    }

    /// Whether one of these loads has spoken of a row or a date, and had a time or was a whole stay.
    pub fn has_stated(&self, row: &RowHash) -> bool {
        let hour = self.hours.get(&row.stay).and_then(|it| it.get(&row.hour));
        let date = self.dated.get(&date_key(row.stay));
        self.replaced.contains(&row.stay)
            || self.labelled.contains_key(&row.stay)
            || hour.is_some_and(|stated| stated.latest_ms.is_some())
            || date.is_some_and(|date| date.is_stated())
    }

    pub(crate) fn forget_stay(&mut self, encounter: u128) {
        self.hours.remove(&encounter);
        self.replaced.remove(&encounter);
        self.labelled.remove(&encounter);
        self.dated.remove(&encounter);
    }
}

impl Chart {
    /// Notes the hours that a load has sent, also in the chart's [`SinceLoss`] if it has one.
    pub(crate) fn note_sent(&mut self, encounter: u128, sent: &[SentHour], replaces_stay: bool) {
        for &sent in sent {
            self.just_sent.push((encounter, sent));
            self.history.unvouched.remove(&(encounter, sent.hour));
            self.history
                .disputes
                .note_sent((encounter, sent.hour), sent.time_ms);
        }
        if let Some(mut since) = self.history.since_loss.take() {
            let hours = since.hours.entry(encounter).or_default();
            for sent in sent {
                let stated = hours.entry(sent.hour).or_default();
                // An earlier time is kept. If it outranks the missed hour, so does its correction.
                if sent.is_change {
                    stated.has_one_without_time = false;
                }
                stated.latest_ms = stated.latest_ms.max(sent.time_ms);
                stated.has_one_without_time |= sent.time_ms.is_none();
            }
            since.replaced.extend(replaces_stay.then_some(encounter));
            self.history.since_loss = Some(since);
        }
    }

    /// Doubts each change from `before` to `after`. A load without a time has made them, and may be
    /// older than a lost load that had one.
    pub fn doubt_changes(&mut self, before: &[RowHash], after: &[RowHash]) {
        let hash_in = |rows: &[RowHash], key| {
            let place = rows.binary_search_by_key(&key, |row| (row.stay, row.hour));
            place.ok().map(|place| rows[place].hash)
        };
        for (encounter, sent) in self.just_sent.iter().filter(|(_, sent)| sent.is_change) {
            let key = (*encounter, sent.hour);
            if let Some((old, new)) = hash_in(before, key).zip(hash_in(after, key)) {
                self.history
                    .unordered_rows
                    .entry(key)
                    .or_default()
                    .insert(old ^ new);
            }
        }
    }

    /// Ends that doubt for each hour of the load under way, unless it has changed since `time_ms`.
    pub fn vouch_for_changes(&mut self, time_ms: u64) {
        let mut doubted = std::mem::take(&mut self.history.unordered_rows);
        for &(encounter, SentHour { hour, .. }) in &self.just_sent {
            if doubted.contains_key(&(encounter, hour))
                && self.times(encounter).of_values(hour) <= Some(time_ms)
            {
                doubted.remove(&(encounter, hour));
            }
        }
        self.history.unordered_rows = doubted;
    }

    /// Notes in the [`SinceLoss`] that a whole stay had the present labels. Of several, the best claims are kept.
    pub(crate) fn note_labelling(&mut self, encounter: u128, load: WholeLoad) {
        if let Some(since) = &mut self.history.since_loss {
            let best = since.labelled.entry(encounter).or_insert(load);
            best.as_of.values_ms = best.as_of.values_ms.max(load.as_of.values_ms);
            best.as_of.labels_ms = best.as_of.labels_ms.max(load.as_of.labels_ms);
            best.is_vouched_for |= load.is_vouched_for;
        }
    }

    /// Notes there that the stay's labels have changed since.
    pub(crate) fn forget_labelling(&mut self, encounter: u128) {
        if let Some(since) = &mut self.history.since_loss {
            since.labelled.remove(&encounter);
        }
    }

    /// Adds the hours of `other` that this chart has never heard of. A stay that was sent whole needs
    /// none.
    pub fn fill_from(&mut self, other: &Self) {
        for encounter in other.encounters() {
            if !self.was_sent_whole(encounter) {
                let news = &other.known_hours(encounter) - &self.known_hours(encounter);
                self.copy_hours(other, encounter, &news);
            }
            if self.stay(encounter) == other.stay(encounter) {
                self.absorb_history(other, encounter);
            }
        }
        self.absorb_visits(other);
    }

    /// Becomes what `missed` would have become, had it taken the loads `since` its loss.
    pub fn restore_from(&mut self, missed: &mut Self, since: &SinceLoss) {
        for (&encounter, &load) in &since.labelled {
            missed.agree_on_labels(self, encounter, load);
        }
        for encounter in missed.encounters() {
            let (mut guard, times) = (missed.guard(encounter), self.times(encounter));
            let sent = since.hours.get(&encounter);
            let replaced_ms = times.whole_ms.or(times.latest());
            let own_hours = self.known_hours(encounter);
            let is_own_newer = |guard: &Guard, hour: u32| {
                let admits = |time_ms| guard.admits(hour, self.row(encounter, hour), time_ms);
                let stated = sent.and_then(|sent| sent.get(&hour));
                let StatedTimes {
                    mut latest_ms,
                    has_one_without_time,
                } = stated.copied().unwrap_or_default();
                if since.replaced.contains(&encounter) {
                    latest_ms = latest_ms.max(replaced_ms);
                }
                (has_one_without_time && admits(None)) || (latest_ms.is_some() && admits(latest_ms))
            };
            let mut hours = missed.known_hours(encounter);
            if missed.is_removed(encounter) {
                hours.extend(&own_hours);
                let revives = |row: &Row| is_own_newer(&guard, row.hour);
                guard.is_removed = !self.stay(encounter).iter().any(revives);
            }
            let (kept, restored): (BTreeSet<u32>, _) = hours
                .into_iter()
                .partition(|&hour| is_own_newer(&guard, hour));
            for &removed in kept.difference(&own_hours) {
                self.history
                    .versions
                    .entry((encounter, removed))
                    .or_default();
            }
            self.copy_hours(missed, encounter, &restored);
            self.absorb_history(missed, encounter);
        }
        self.restore_dates(missed, |encounter| since.dated.contains_key(&encounter));
        self.absorb_visits(missed);
    }

    pub(crate) fn was_sent_whole(&self, encounter: u128) -> bool {
        self.history.visits.contains_key(&encounter) || self.is_removed(encounter)
    }

    /// Every stay that has, or once had, a record.
    fn encounters(&self) -> BTreeSet<u128> {
        let revised = self.history.versions.keys().map(|&(stay, _)| stay);
        self.stays.keys().copied().chain(revised).collect()
    }

    /// Every hour of a stay that has, or once had, a record.
    fn known_hours(&self, encounter: u128) -> BTreeSet<u32> {
        let present = self.stay(encounter).iter().map(|row| row.hour);
        present.chain(self.revised_hours(encounter)).collect()
    }

    /// Makes these hours what they are in `other`. One that `other` lacks counts as removed.
    pub(crate) fn copy_hours(&mut self, other: &Self, encounter: u128, hours: &BTreeSet<u32>) {
        let mut rows = self.stays.remove(&encounter).unwrap_or_default();
        rows.retain(|row| !hours.contains(&row.hour));
        let (mut times, other_times) = (self.times(encounter), other.times(encounter));
        for &hour in hours {
            let (key, row) = ((encounter, hour), other.row(encounter, hour));
            rows.extend(row);
            self.forget_sending(encounter, hour);
            self.add_corrected_cells(encounter, hour, other.corrected_cells(encounter, hour));
            self.history.unvouched.remove(&key);
            if let Some(counts) = other.history.versions.get(&key) {
                self.history.versions.insert(key, counts.clone());
            } else if row.is_none() {
                self.history.versions.entry(key).or_default();
            }
            if let Some(time_ms) = other_times.of_values(hour) {
                times.note_hour(hour, time_ms);
            }
        }
        self.set_times(encounter, times);
        self.merge(encounter, &rows);
    }

    /// Keeps the later of each time, and the greater of each count of versions.
    fn absorb_history(&mut self, other: &Self, encounter: u128) {
        let mut times = self.times(encounter);
        times.absorb(&other.times(encounter));
        self.set_times(encounter, times);
        for &Row { hour, .. } in other.stay(encounter) {
            self.add_corrected_cells(encounter, hour, other.corrected_cells(encounter, hour));
        }
        for hour in other.revised_hours(encounter) {
            let own = self.history.versions.entry((encounter, hour)).or_default();
            for (&column, &count) in &other.history.versions[&(encounter, hour)] {
                let greater = own.entry(column).or_default();
                *greater = count.max(*greater);
            }
        }
    }

    fn absorb_visits(&mut self, other: &Self) {
        self.absorb_stated_hours(other);
        self.history.may_have_padding |= other.history.may_have_padding;
        for (&encounter, &visit) in &other.history.visits {
            self.history.visits.entry(encounter).or_insert(visit);
        }
        for (&encounter, &likeness) in &other.history.likenesses {
            self.history.likenesses.entry(encounter).or_insert(likeness);
        }
        for (&encounter, aliases) in &other.history.aliases {
            let own = self.history.aliases.entry(encounter);
            own.or_default().extend(aliases);
        }
        for (&encounter, spellings) in &other.history.spellings {
            let own = self.history.spellings.entry(encounter);
            own.or_default().extend(spellings);
        }
        self.history.names.extend(&other.history.names);
        for (&encounter, &time_ms) in &other.history.labelled_ms {
            self.history.note_labelled(encounter, Some(time_ms));
        }
        for (&encounter, later) in &other.history.later_likenesses {
            let own = self.history.later_likenesses.entry(encounter);
            own.or_insert_with(|| later.clone());
        }
    }
}
