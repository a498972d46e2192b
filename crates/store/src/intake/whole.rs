//! How a whole stay takes the place of the stored one, and when one that is sent as a plain table may.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_records::{MEASUREMENT_COUNT, Row};

use super::{Sent, StayRefusal, Taken, changed_cells, labels_differ, values_differ};
use crate::chart::Chart;
use crate::history::{cell, of_hour};
use crate::join::{SentHour, WholeLoad};
use crate::times::{AsOf, StayTimes, is_later};

/// The count of a cell that was changed on the sender's word alone. No table's versions outnumber it.
pub(super) const OVERRULED: u32 = u32::MAX;

/// What a whole stay would do to a chart. [`Chart::store_whole`] does it.
pub(super) struct Revision {
    encounter: u128,
    /// The stay's new records.
    pub rows: Vec<Row>,
    /// The new entries of [`History::versions`](crate::History::versions), by hour.
    versions: BTreeMap<u32, BTreeMap<u8, u32>>,
}

impl Revision {
    /// `sent` is in order of hour. The last row of each hour counts, unless it has no value.
    pub fn new(chart: &Chart, encounter: u128, sent: &[Row]) -> Self {
        let last_rows = sent
            .chunk_by(|a, b| a.hour == b.hour)
            .flat_map(<[Row]>::last);
        let rows = Vec::from_iter(last_rows.filter(|row| row.has_values()).copied());
        let stored = chart.stay(encounter).iter().map(|row| row.hour);
        let removed = stored.filter(|&hour| of_hour(&rows, hour).is_empty());
        let hours = Vec::from_iter(removed.chain(chart.revised_hours(encounter)));
        let mut revision = Self {
            encounter,
            rows,
            versions: BTreeMap::new(),
        };
        for hour in hours {
            revision.counts(chart, hour);
        }
        revision
    }

    /// Notes that a cell has had at least `count` versions.
    pub fn note_cell(&mut self, chart: &Chart, hour: u32, column: u8, count: u32) {
        let noted = self.counts(chart, hour).entry(column).or_default();
        *noted = count.max(*noted);
    }

    fn counts(&mut self, chart: &Chart, hour: u32) -> &mut BTreeMap<u8, u32> {
        let stored = chart.history.versions.get(&(self.encounter, hour));
        let counts = self.versions.entry(hour);
        counts.or_insert_with(|| stored.cloned().unwrap_or_default())
    }

    /// Notes the versions of each cell that a table has `sent`, and says whether they explain every change.
    ///
    /// A cell may change if one of its versions is the stored value, and it has had more versions than the
    /// site has seen. [`Row::WITHDRAWN`] is the sender's word that it may change whatever it holds.
    fn note_versions(&mut self, chart: &Chart, sent: &[Row]) -> bool {
        let (stored, mut is_explained) = (chart.stay(self.encounter), true);
        for hour in BTreeSet::from_iter(stored.iter().chain(sent).map(|row| row.hour)) {
            let (held, versions) = (of_hour(stored, hour).first(), of_hour(sent, hour));
            let known = chart.history.versions.get(&(self.encounter, hour));
            for column in 0..MEASUREMENT_COUNT {
                let (old, new) = (cell(held, column), cell(versions.last(), column));
                let seen = known.and_then(|counts| counts.get(&(column as u8)));
                let seen = seen.copied().unwrap_or(old.is_some().into());
                let (mut shown, mut previous, mut has_old) = (0, None, old.is_none());
                for value in versions.iter().map(|row| cell(Some(row), column)) {
                    shown += u32::from(value != previous);
                    has_old |= value == old;
                    previous = value;
                }
                let is_withdrawn = versions
                    .iter()
                    .any(|it| it.values[column] == Row::WITHDRAWN);
                let is_unproven = old != new && !(has_old && shown > seen);
                is_explained &= !is_unproven || is_withdrawn;
                if is_unproven || is_withdrawn {
                    self.note_cell(chart, hour, column as u8, OVERRULED);
                } else if shown > 1 {
                    self.note_cell(chart, hour, column as u8, shown);
                }
            }
        }
        is_explained
    }
}

impl Chart {
    /// Has a table's rows take the place of a stay. They are in order of hour, and have each hour's versions
    /// oldest first. `is_vouched_for` is the sender's word that they are whole and, where they state no
    /// time, up to date.
    pub fn take_stay(
        &mut self,
        encounter: u128,
        sent: &[Row],
        as_of: AsOf,
        is_vouched_for: bool,
    ) -> Result<Taken, StayRefusal> {
        let mut revision = Revision::new(self, encounter, sent);
        let is_explained = revision.note_versions(self, sent);
        let (stored, mut times) = (self.stay(encounter), self.times(encounter));
        let changes = Changes::between(stored, &revision.rows);
        let is_relabelled = !changes.of_labels.is_empty();
        // A table has only the hour of its onset, which may be that of any instant that was replaced.
        let onsets = self.history.onsets.get(&encounter);
        let may_be_replaced = onsets.is_some_and(|onsets| !onsets.replaced.is_empty())
            && (is_relabelled && !is_vouched_for && as_of.labels_ms.is_none());
        if changes.have_older_values(&times, as_of)
            || changes.have_older_labels(&times, as_of, is_vouched_for)
            || may_be_replaced
            || (is_relabelled && self.history.has_later_labelling(encounter, as_of))
        {
            return Err(StayRefusal::Outdated);
        }
        let ignores_removal = !revision.rows.is_empty()
            && !is_later(as_of.values_ms, times.latest())
            && self.is_removed_unknown_to(encounter, sent);
        let lacks_time =
            self.lacks_time(encounter, &(&changes.of_values | &changes.of_labels), as_of);
        // The sender's word stands for a time only if it removes the whole stay, as one that is misfiled.
        let is_excused = is_vouched_for && (!lacks_time || revision.rows.is_empty());
        if !is_excused && (!is_explained || ignores_removal || lacks_time) {
            return Err(StayRefusal::Blind);
        }

        if revision.rows.is_empty() {
            times.former_onsets.clear();
            // The removal may have come before the stay's first load.
            for row in sent.iter().filter(|_| is_vouched_for) {
                revision.counts(self, row.hour);
            }
        } else if !stored.is_empty() && changes.new_onset.is_some() {
            times.former_onsets.insert(onset(stored));
        }
        self.set_times(encounter, times);
        let kind = if is_vouched_for {
            Sent::VouchedFor
        } else {
            Sent::Whole
        };
        Ok(self.store_whole(revision, &changes, kind, is_relabelled, as_of))
    }

    /// Whether a load that states no time would change an hour that one with a time has sent.
    pub(super) fn lacks_time(&self, encounter: u128, hours: &BTreeSet<u32>, as_of: AsOf) -> bool {
        as_of.values_ms.is_none() && hours.iter().any(|&hour| self.is_stated(encounter, hour))
    }

    /// Makes the revision's rows the whole of its stay, and notes their times.
    pub(super) fn store_whole(
        &mut self,
        revision: Revision,
        changes: &Changes,
        kind: Sent,
        is_relabelled: bool,
        as_of: AsOf,
    ) -> Taken {
        let (encounter, is_vouched_for) = (revision.encounter, kind == Sent::VouchedFor);
        let mut times = self.times(encounter);
        let arrival_ms = times.of_arrival(as_of.received_ms);
        let received_if = |applies: bool| applies.then_some(arrival_ms);
        times.is_relabelled |= is_relabelled;
        times.note_whole(
            as_of.values_ms.or(received_if(is_vouched_for)),
            (as_of.labels_ms).or(received_if(is_vouched_for || is_relabelled)),
        );
        for (&hour, counts) in &revision.versions {
            let is_news = self.history.versions.get(&(encounter, hour)) != Some(counts);
            if as_of.values_ms.is_none() && (is_news || changes.of_values.contains(&hour)) {
                times.note_hour(hour, arrival_ms);
            }
        }
        let hours = revision.rows.iter().map(|row| row.hour);
        let hours = hours.chain(revision.versions.keys().copied());
        let taken = Vec::from_iter(hours.map(|hour| SentHour {
            hour,
            time_ms: times.of_values(hour).max(times.of_label(hour)),
            is_change: changes.of_values.contains(&hour) || changes.of_labels.contains(&hour),
        }));
        for row in &revision.rows {
            let changed = changed_cells(self.row(encounter, row.hour), Some(row));
            self.note_cells(encounter, row.hour, changed, true);
        }
        let is_removal = revision.rows.is_empty() && !revision.versions.is_empty();
        self.set_times(encounter, times);
        self.note_sent(encounter, &taken, is_vouched_for || is_removal);
        if !changes.of_labels.is_empty() {
            self.forget_labelling(encounter);
        }
        let load = WholeLoad {
            as_of,
            is_vouched_for,
        };
        self.note_labelling(encounter, load);
        self.history.note_labelled(encounter, as_of.labels_ms);
        if as_of.values_ms.is_some() {
            let hours = revision.rows.iter().map(|row| row.hour);
            self.history.note_stated(encounter, hours);
        }

        let mut stay = self.stays.remove(&encounter).unwrap_or_default();
        let removed = |held: &Row| {
            let row = of_hour(&revision.rows, held.hour).first();
            let is_removed =
                |&it: &usize| cell(Some(held), it).is_some() && cell(row, it).is_none();
            (0..MEASUREMENT_COUNT).filter(is_removed).count() as u64
        };
        let values_removed = stay.iter().map(removed).sum();
        stay.retain(|held| !of_hour(&revision.rows, held.hour).is_empty());
        self.stays
            .extend((!stay.is_empty()).then_some((encounter, stay)));
        for (hour, counts) in revision.versions {
            self.history.versions.insert((encounter, hour), counts);
        }
        Taken {
            rows_changed: self.merge(encounter, &revision.rows),
            values_removed,
            ..Taken::default()
        }
    }

    /// Gives this chart the labels of a whole stay that `sender` took while this one was missing, or
    /// gives `sender` this one's labels if it would have refused those.
    pub(crate) fn agree_on_labels(&mut self, sender: &mut Self, encounter: u128, load: WholeLoad) {
        let mut times = self.times(encounter);
        let changes = Changes::between(self.stay(encounter), sender.stay(encounter));
        let onsets = self.history.onsets.get(&encounter);
        let is_replaced = (onsets.zip(sender.current_onset(encounter)))
            .is_some_and(|(onsets, sent)| onsets.replaced.contains(&sent));
        if changes.have_older_labels(&times, load.as_of, load.is_vouched_for)
            || (is_replaced && !load.is_vouched_for && load.as_of.labels_ms.is_none())
        {
            sender.copy_labels(self, encounter);
        } else if !changes.of_labels.is_empty() {
            let arrival_ms = times.of_arrival(load.as_of.received_ms);
            times.note_whole(None, load.as_of.labels_ms.or(Some(arrival_ms)));
            times.former_onsets.insert(onset(self.stay(encounter)));
            times.is_relabelled = true;
            self.set_times(encounter, times);
            self.copy_labels(sender, encounter);
        }
    }

    fn copy_labels(&mut self, other: &Self, encounter: u128) {
        for row in self.stays.get_mut(&encounter).into_iter().flatten() {
            if let Some(source) = other.row(encounter, row.hour) {
                row.label = source.label;
            }
        }
    }

    /// Whether the whole stay was removed, and `sent` does not show that of each of its hours.
    fn is_removed_unknown_to(&self, encounter: u128, sent: &[Row]) -> bool {
        let is_unknown = |hour| of_hour(sent, hour).iter().all(Row::has_values);
        self.is_removed(encounter) && self.revised_hours(encounter).any(is_unknown)
    }
}

/// How a whole stay differs from the stored one.
pub(super) struct Changes {
    /// The hours that it adds, corrects or removes.
    pub of_values: BTreeSet<u32>,
    /// The stored hours that it gives another label.
    pub of_labels: BTreeSet<u32>,
    /// Its [`onset`], unless that is the stored one.
    pub new_onset: Option<Option<u32>>,
}

impl Changes {
    pub fn between(stored: &[Row], new: &[Row]) -> Self {
        let hours_where = |differ: fn(Option<&Row>, Option<&Row>) -> bool| {
            let hours = stored.iter().chain(new).map(|row| row.hour);
            hours
                .filter(|&hour| differ(of_hour(stored, hour).first(), of_hour(new, hour).first()))
                .collect()
        };
        Self {
            of_values: hours_where(values_differ),
            of_labels: hours_where(labels_differ),
            new_onset: Some(onset(new)).filter(|&first| first != onset(stored)),
        }
    }

    /// Whether the load states an earlier time than that of a value which it would change.
    pub fn have_older_values(&self, times: &StayTimes, as_of: AsOf) -> bool {
        let is_older = |&hour: &u32| is_later(times.of_values(hour), as_of.values_ms);
        self.of_values.iter().any(is_older)
    }

    /// The same for a stored label. Labels that state no time go by that of their measurements.
    pub fn have_later_labels(&self, times: &StayTimes, as_of: AsOf) -> bool {
        self.of_labels.iter().any(|&hour| match as_of.labels_ms {
            Some(_) => is_later(times.of_label(hour), as_of.labels_ms),
            None => is_later(times.of_values(hour), as_of.values_ms),
        })
    }

    /// Whether a table's labels are older. Those that state no time also are if they were replaced before,
    /// unless the sender vouches for them.
    fn have_older_labels(&self, times: &StayTimes, as_of: AsOf, is_vouched_for: bool) -> bool {
        let is_former = |first| times.former_onsets.contains(&first);
        let is_in_doubt =
            !is_vouched_for && as_of.labels_ms.is_none() && !self.of_labels.is_empty();
        self.have_later_labels(times, as_of)
            || (is_in_doubt && self.new_onset.is_some_and(is_former))
    }
}

/// The first hour that is labelled septic.
pub(crate) fn onset(rows: &[Row]) -> Option<u32> {
    let first = rows.iter().find(|row| row.label == Some(true));
    first.map(|row| row.hour)
}
