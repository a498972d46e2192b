//! Which of a load's rows and stays a chart takes. Older ones never take the place of newer ones.

mod exported;
#[cfg(test)]
mod tests;
mod whole;

use tamsin_records::{MEASUREMENT_COUNT, Row, Stay};

pub use self::exported::Exported;
pub(crate) use self::whole::onset;
use crate::chart::Chart;
use crate::dates::SentDate;
use crate::history::{cell, of_hour};
use crate::join::SentHour;
use crate::times::{AsOf, StayTimes, is_later, may_replace};

/// What a load's rows of one stay are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sent {
    /// Some of its hours.
    Rows,
    /// The whole stay.
    Whole,
    /// The whole stay, with the sender's word that it is up to date where it states no time.
    VouchedFor,
}

impl Sent {
    fn date_of(self, stay: &Stay, as_of: AsOf) -> Option<SentDate> {
        stay.admitted.map(|day| SentDate {
            day,
            as_of,
            is_whole: self != Self::Rows,
            is_vouched_for: self == Self::VouchedFor,
        })
    }
}

/// What a load has done to one stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Taken {
    /// How many rows were new, or corrections.
    pub rows_changed: u64,
    /// How many rows were not stored, because the chart has something newer.
    pub rows_left_out: u64,
    /// Whether any of those came without a time, and would have changed what a dated load has sent.
    pub needs_time: bool,
    /// How many stored values were removed.
    pub values_removed: u64,
    /// Whether the date of admission was not stored, because the chart's may be newer.
    pub is_date_left_out: bool,
}

/// Why a whole stay was left as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StayRefusal {
    /// It would change a value or a date, or undo a removal, whose past it does not show.
    Blind,
    /// It would change a value, a label or a date of which the chart has a newer version.
    Outdated,
    /// It is new, and some of its results are stored under another of the patient's encounters.
    Overlapping,
}

impl Chart {
    /// Takes a load's rows and date of one stay. A whole stay is taken or refused with its date.
    pub fn take(
        &mut self,
        encounter: u128,
        stay: &Stay,
        sent: Sent,
        as_of: AsOf,
    ) -> Result<Taken, StayRefusal> {
        let date = sent.date_of(stay, as_of);
        if sent == Sent::Rows {
            let mut taken = self.take_rows(encounter, &stay.rows, as_of);
            if let Some(date) = date {
                // An outdated table may add a date, but not correct one.
                let stored = self.history.admitted.get(&encounter);
                taken.is_date_left_out = stored.is_some_and(|&stored| stored != date.day)
                    && !self.is_overruled
                    && (taken.rows_left_out > 0 || self.judge_date(encounter, date, &[]).is_err());
                if !taken.is_date_left_out {
                    self.take_date(encounter, date, &[]);
                }
            }
            return Ok(taken);
        }
        // No date holds up the removal of a stay.
        if let Some(date) = date.filter(|_| stay.records_that_count() > 0) {
            self.judge_date(encounter, date, &[])?;
        }
        let taken = self.take_stay(encounter, &stay.rows, as_of, sent == Sent::VouchedFor)?;
        if let Some(date) = date {
            self.take_date(encounter, date, &[]);
        }
        Ok(taken)
    }

    /// Whether [`Self::take`] may give a stored stay an earlier date of admission, or its first.
    pub fn may_backdate(&self, encounter: u128, stay: &Stay, sent: Sent, as_of: AsOf) -> bool {
        let Some(date) = sent.date_of(stay, as_of) else {
            return false;
        };
        match self.history.admitted.get(&encounter) {
            None => !self.stay(encounter).is_empty(),
            Some(&stored) if date.is_whole => {
                date.day < stored && !self.has_later_date(encounter, date)
            }
            Some(&stored) => date.day < stored && self.judge_date(encounter, date, &[]).is_ok(),
        }
    }

    /// Adds or corrects single hours of a stay, except those that are older than what is stored.
    pub fn take_rows(&mut self, encounter: u128, sent: &[Row], as_of: AsOf) -> Taken {
        let guard = self.guard(encounter);
        let (mut times, stored) = (guard.times.clone(), self.stay(encounter));
        let (mut rows_left_out, mut needs_time, mut is_relabelled) = (0, false, false);
        let mut changes = Vec::with_capacity(sent.len());
        let mut taken = Vec::with_capacity(sent.len());
        let mut cells = Vec::new();
        let (arrival_ms, mut kept_absent) = (times.of_arrival(as_of.received_ms), Vec::new());
        for row in sent {
            let held = of_hour(stored, row.hour).first();
            let is_change = values_differ(held, Some(row)) || labels_differ(held, Some(row));
            let seems_old = is_change && !guard.admits(row.hour, Some(row), as_of.values_ms);
            if seems_old && !self.is_overruled {
                rows_left_out += 1;
                needs_time |= as_of.values_ms.is_none() && self.is_stated(encounter, row.hour);
                kept_absent.extend(held.is_none().then_some((encounter, row.hour)));
                continue;
            }
            let corrected_ms = (seems_old || (is_change && held.is_some())).then_some(arrival_ms);
            if let Some(time_ms) = as_of.values_ms.or(corrected_ms) {
                times.note_hour(row.hour, time_ms);
            }
            is_relabelled |= labels_differ(held, Some(row));
            taken.push(SentHour {
                hour: row.hour,
                time_ms: as_of.values_ms,
                is_change,
            });
            changes.extend(is_change.then_some(*row));
            cells.extend(held.map(|_| (row.hour, changed_cells(held, Some(row)))));
        }
        if is_relabelled {
            times.former_onsets.insert(onset(stored));
            self.forget_labelling(encounter);
            self.history.note_labelled(encounter, as_of.labels_ms);
        }
        self.set_times(encounter, times);
        self.note_sent(encounter, &taken, false);
        if as_of.values_ms.is_some() {
            let hours = taken.iter().map(|sent| sent.hour);
            self.history.note_stated(encounter, hours);
        }
        for (hour, changed) in cells {
            self.note_cells(encounter, hour, changed, as_of.values_ms.is_some());
        }
        if self.history.since_loss.is_some() {
            // A removal that is sent again before its rows does not say which hours it once took,
            // and the check for lost records looks for each of them.
            for key in kept_absent {
                self.history.versions.entry(key).or_default();
            }
        }
        Taken {
            rows_changed: self.merge(encounter, &changes),
            rows_left_out,
            needs_time,
            ..Taken::default()
        }
    }

    pub(crate) fn guard(&self, encounter: u128) -> Guard<'_> {
        let times = self.times(encounter);
        Guard {
            chart: self,
            encounter,
            is_removed: self.is_removed(encounter),
            latest_ms: times.latest(),
            times,
        }
    }
}

/// Decides which single hours may change a stay.
pub(crate) struct Guard<'a> {
    chart: &'a Chart,
    encounter: u128,
    times: StayTimes,
    latest_ms: Option<u64>,
    /// Whether the whole stay was removed, and has not been revived.
    pub is_removed: bool,
}

impl Guard<'_> {
    /// Whether `hour` may become `new`, which its source knew as of `time_ms`.
    ///
    /// A row without a time is an ordinary correction. But a single row cannot show a value's past,
    /// so only a later time lets it undo what a whole stay has corrected or removed. It also needs a
    /// time to change an hour that a dated load has sent, or a cell whose correction a whole stay has
    /// repeated.
    pub fn admits(&self, hour: u32, new: Option<&Row>, time_ms: Option<u64>) -> bool {
        if self.is_removed {
            return is_later(time_ms, self.latest_ms);
        }
        let held = of_hour(self.chart.stay(self.encounter), hour).first();
        let revised = self.chart.history.versions.get(&(self.encounter, hour));
        let is_changed = |&column: &u8| cell(held, column.into()) != cell(new, column.into());
        let mut undoes_revision =
            revised.is_some_and(|columns| held.is_none() || columns.keys().any(is_changed));
        let mut stored_ms = self.times.of_values(hour);
        if labels_differ(held, new) {
            undoes_revision |= self.times.is_relabelled;
            stored_ms = stored_ms.max(self.times.of_label(hour));
        }
        let dated_cells = self.chart.corrected_cells(self.encounter, hour).dated;
        let needs_time = self.chart.is_stated(self.encounter, hour)
            || dated_cells & changed_cells(held, new) != 0;
        (time_ms.is_some() || !needs_time) && may_replace(time_ms, stored_ms, undoes_revision)
    }
}

fn is_septic(row: &Row) -> bool {
    row.label == Some(true)
}

fn values_differ(old: Option<&Row>, new: Option<&Row>) -> bool {
    old.is_some() != new.is_some()
        || (0..MEASUREMENT_COUNT).any(|column| cell(old, column) != cell(new, column))
}

/// A bit for each measurement that differs between two rows, and then one for the label.
fn changed_cells(old: Option<&Row>, new: Option<&Row>) -> u64 {
    if old.is_none() || new.is_none() {
        return 0;
    }
    let columns = (0..MEASUREMENT_COUNT).map(|column| cell(old, column) != cell(new, column));
    let cells = columns.chain([labels_differ(old, new)]).enumerate();
    cells.fold(0, |bits, (place, differs)| {
        bits | u64::from(differs) << place
    })
}

fn labels_differ(old: Option<&Row>, new: Option<&Row>) -> bool {
    old.zip(new)
        .is_some_and(|(old, new)| is_septic(old) != is_septic(new))
}
