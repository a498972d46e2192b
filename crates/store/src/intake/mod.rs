//! Which of a load's rows and stays a chart takes. Older ones never take the place of newer ones.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use tamsin_records::{MEASUREMENT_COUNT, Row, Stay};

use crate::chart::Chart;
use crate::dates::SentDate;
use crate::history::{Revision, cell, of_hour};
use crate::join::{SentHour, WholeLoad};
use crate::times::{AsOf, StayTimes, is_later, may_replace};

/// What a load's rows of one stay are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sent {
    /// Some of its hours.
    Rows,
    /// The whole stay, with each hour's versions.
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
        let shown = stay.dates_shown();
        if let Some(date) = date.filter(|_| stay.records_that_count() > 0) {
            self.judge_date(encounter, date, &shown)?;
        }
        let taken = self.take_stay(encounter, &stay.rows, as_of, sent == Sent::VouchedFor)?;
        if as_of.values_ms.is_some() {
            let hours = Vec::from_iter(self.stay(encounter).iter().map(|row| row.hour));
            self.history.note_stated(encounter, hours);
        }
        if let Some(date) = date {
            self.take_date(encounter, date, &shown);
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
            Some(&stored) => {
                let shown = date.is_whole.then(|| stay.dates_shown());
                let verdict = self.judge_date(encounter, date, &shown.unwrap_or_default());
                date.day < stored && verdict.is_ok()
            }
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

    /// Has `sent` take the place of a stay. It is in order of hour, and has each hour's versions
    /// oldest first. `is_vouched_for` is the sender's word that it is whole and, where it states no
    /// time, up to date.
    pub fn take_stay(
        &mut self,
        encounter: u128,
        sent: &[Row],
        as_of: AsOf,
        is_vouched_for: bool,
    ) -> Result<Taken, StayRefusal> {
        let (sent, retractions) = split_retractions(sent, self.stay(encounter));
        let mut revision = self.revise(encounter, sent, as_of.values_ms, is_vouched_for);
        let (stored, mut times) = (self.stay(encounter), self.times(encounter));
        let changes = Changes::between(stored, &revision.rows);
        let are_labels_moved = changes.do_labels_follow_values(stored, sent);
        let labelled = match changes.of_values.is_empty() && !is_vouched_for {
            true => times_for_labels(&revision, &times, as_of),
            false => as_of,
        };
        let are_labels_in_doubt = !is_vouched_for && as_of.labels_ms.is_none();
        if changes.have_older_values(&times, as_of)
            || (are_labels_in_doubt && changes.had_replaced_onset(stored, sent, &times))
            || changes.have_older_labels(&times, labelled, is_vouched_for || are_labels_moved)
        {
            return Err(StayRefusal::Outdated);
        }
        let ignores_removal = !revision.rows.is_empty()
            && !is_later(as_of.values_ms, times.latest())
            && self.is_removed_unknown_to(encounter, sent);
        let is_ignored = |(&number, &time_ms): (&u32, &u64)| {
            of_hour(retractions, number).is_empty() && as_of.values_ms <= Some(time_ms)
        };
        let ignores_retraction =
            times.retractions.iter().any(is_ignored) && adds_a_value(stored, &revision.rows);
        if !is_vouched_for && (revision.is_blind || ignores_removal || ignores_retraction) {
            return Err(StayRefusal::Blind);
        }

        if revision.rows.is_empty() {
            times.former_onsets.clear();
            // The removal may have come before the stay's first load.
            for row in sent.iter().filter(|_| is_vouched_for) {
                revision.versions.entry((encounter, row.hour)).or_default();
            }
        } else if !stored.is_empty() && changes.new_onset.is_some() {
            times.former_onsets.insert(onset(stored));
        }
        let is_relabelled = !changes.of_labels.is_empty();
        let arrival_ms = times.of_arrival(as_of.received_ms);
        let received_if = |applies: bool| applies.then_some(arrival_ms);
        if is_vouched_for {
            // The exports start afresh, from a server that may have forgotten its retractions.
            let is_newer = |time_ms: u64| is_later(Some(time_ms), as_of.values_ms);
            times.retractions.retain(|_, time_ms| is_newer(*time_ms));
        }
        for row in retractions {
            if row.values.contains(&Row::WITHDRAWN) {
                let time_ms = as_of.values_ms.unwrap_or(arrival_ms);
                times.retractions.entry(row.hour).or_insert(time_ms);
            }
        }
        times.is_relabelled |= is_relabelled;
        times.note_whole(
            as_of.values_ms.or(received_if(is_vouched_for)),
            as_of
                .labels_ms
                .or(received_if(is_vouched_for || is_relabelled)),
        );
        if as_of.values_ms.is_none() {
            for (key @ (_, hour), counts) in &revision.versions {
                let is_news = self.history.versions.get(key) != Some(counts);
                if is_news || changes.of_values.contains(hour) {
                    times.note_hour(*hour, arrival_ms);
                }
            }
        }
        let revised = revision.versions.keys().map(|&(_, hour)| hour);
        let hours = revision.rows.iter().map(|row| row.hour).chain(revised);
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
        if is_relabelled {
            self.forget_labelling(encounter);
        }
        self.note_labelling(
            encounter,
            WholeLoad {
                as_of: labelled,
                is_vouched_for,
            },
        );
        Ok(Taken {
            values_removed: revision.values_removed,
            rows_changed: self.apply(revision),
            ..Taken::default()
        })
    }

    /// Gives this chart the labels of a whole stay that `sender` took while this one was missing, or
    /// gives `sender` this one's labels if it would have refused those.
    pub(crate) fn agree_on_labels(&mut self, sender: &mut Self, encounter: u128, load: WholeLoad) {
        let mut times = self.times(encounter);
        let changes = Changes::between(self.stay(encounter), sender.stay(encounter));
        if changes.have_older_labels(&times, load.as_of, load.is_vouched_for) {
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

/// How a whole stay differs from the stored one.
struct Changes {
    /// The hours that it adds, corrects or removes.
    of_values: BTreeSet<u32>,
    /// The stored hours that it gives another label.
    of_labels: BTreeSet<u32>,
    /// Its [`onset`], unless that is the stored one.
    new_onset: Option<Option<u32>>,
}

impl Changes {
    fn between(stored: &[Row], new: &[Row]) -> Self {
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

    /// Whether the labels change together with values whose stored versions, labels and all, are among those
    /// `sent`. So it is when a stay's start has moved, and then a former onset is no sign of old labels.
    fn do_labels_follow_values(&self, stored: &[Row], sent: &[Row]) -> bool {
        let is_shown = |&hour: &u32| {
            let held = of_hour(stored, hour).first();
            let mut versions = of_hour(sent, hour).iter().map(Some);
            versions.any(|row| !values_differ(held, row) && !labels_differ(held, row))
        };
        let mut hours = self.of_labels.intersection(&self.of_values).peekable();
        hours.peek().is_some() && hours.all(is_shown)
    }

    /// Whether the versions that were `sent` give the stored values an onset that has been replaced. That
    /// shows old labels even if the stay's start has moved since.
    ///
    /// A version has the label of the last start under which it counted, so only hours that change can tell.
    fn had_replaced_onset(&self, stored: &[Row], sent: &[Row], times: &StayTimes) -> bool {
        let had_label = |held: &Row, label: bool| {
            let versions = of_hour(sent, held.hour).iter();
            let mut same = versions
                .filter(|row| !values_differ(Some(held), Some(row)))
                .peekable();
            self.of_values.contains(&held.hour)
                && same.peek().is_some()
                && same.all(|row| is_septic(row) == label)
        };
        let is_replaced = |first| first != onset(stored) && times.former_onsets.contains(&first);
        stored.windows(2).any(|pair| {
            had_label(&pair[0], false)
                && had_label(&pair[1], true)
                && is_replaced(Some(pair[1].hour))
        })
    }

    /// Whether the load states an earlier time than that of a value which it would change.
    fn have_older_values(&self, times: &StayTimes, as_of: AsOf) -> bool {
        let is_older = |&hour: &u32| is_later(times.of_values(hour), as_of.values_ms);
        self.of_values.iter().any(is_older)
    }

    /// The same for labels. Those that state no time are older if they come with outdated
    /// measurements, or if they were replaced before and the sender does not vouch for them.
    fn have_older_labels(&self, times: &StayTimes, as_of: AsOf, is_vouched_for: bool) -> bool {
        let is_former = |first| times.former_onsets.contains(&first);
        let was_replaced = !is_vouched_for && self.new_onset.is_some_and(is_former);
        self.of_labels.iter().any(|&hour| match as_of.labels_ms {
            Some(_) => is_later(times.of_label(hour), as_of.labels_ms),
            None => was_replaced || is_later(times.of_values(hour), as_of.values_ms),
        })
    }
}

/// The times by which to judge the labels of a whole stay whose `revision` changes no value.
///
/// Its measurements are not outdated if it shows all their versions, and only the corrected hours have
/// a later time. A load that stated none has dated those by its arrival.
fn times_for_labels(revision: &Revision, times: &StayTimes, mut as_of: AsOf) -> AsOf {
    let corrected = BTreeSet::from_iter(revision.versions.keys().map(|&(_, hour)| hour));
    let is_up_to_date = as_of.values_ms >= times.latest_but_for(&corrected);
    if as_of.values_ms.is_some() && is_up_to_date && !revision.lacks_versions {
        as_of.values_ms = as_of.values_ms.max(times.latest());
    }
    as_of
}

/// A whole stay's hours, and the rows at its end that stand for retractions.
fn split_retractions<'a>(sent: &'a [Row], stored: &[Row]) -> (&'a [Row], &'a [Row]) {
    let is_hour = |row: &Row| {
        let mut versions = of_hour(sent, row.hour).iter();
        !versions.all(Row::is_retraction) || !of_hour(stored, row.hour).is_empty()
    };
    sent.split_at(sent.iter().rposition(is_hour).map_or(0, |last| last + 1))
}

/// Whether `new` has a value that `stored` lacks.
fn adds_a_value(stored: &[Row], new: &[Row]) -> bool {
    new.iter().any(|row| {
        let held = of_hour(stored, row.hour).first();
        (0..MEASUREMENT_COUNT).any(|column| {
            let value = cell(Some(row), column);
            value.is_some() && value != cell(held, column)
        })
    })
}

/// The first hour that is labelled septic.
fn onset(rows: &[Row]) -> Option<u32> {
    rows.iter().find(|row| is_septic(row)).map(|row| row.hour)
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
