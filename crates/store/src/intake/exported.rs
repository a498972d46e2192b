//! Whether a stay that comes from a series of exports may replace the stored one.
//!
//! Two things must be proven: that the series is at least as new as what is stored, and that it knows the
//! stored values. A series that continues the stay's [`Sources`] proves both. The sender's word stands in for
//! the second, and never for the first if the exports have times.

use tamsin_records::{MEASUREMENT_COUNT, Provenance, Row, Stay, digest_of_values};

use super::whole::{Changes, OVERRULED, Revision, onset};
use super::{Sent, StayRefusal, Taken};
use crate::chart::Chart;
use crate::dates::SentDate;
use crate::history::{cell, of_hour};
use crate::keys::Secret;
use crate::sources::{Age, Offer, Onsets, Sources};
use crate::times::{AsOf, is_later};

/// A whole stay, and what its load says of it.
pub struct Exported<'a> {
    /// It has one row for each hour. A cell is [withdrawn](Row::WITHDRAWN) if some export gave it a value
    /// and a later one took that away.
    pub stay: &'a Stay,
    /// What the series says of the stay.
    pub provenance: &'a Provenance,
    /// The time of each export of the series.
    pub export_times_ms: &'a [u64],
    /// The sender's word that the stay is whole.
    pub is_vouched_for: bool,
}

/// How a series stands to a stored stay.
struct Standing {
    age: Age,
    /// It continues the exports that gave the stay, and nothing else has changed the stay since.
    continues: bool,
}

/// A value that a load would add, correct or remove.
struct CellChange {
    hour: u32,
    column: u8,
    had_value: bool,
    /// It is removed, although the series has never had it.
    is_unexplained: bool,
}

impl Chart {
    /// Has a stay take the place of the stored one, or leaves that as it was.
    pub fn take_exported(
        &mut self,
        secret: &Secret,
        encounter: u128,
        sent: &Exported,
        mut as_of: AsOf,
    ) -> Result<Taken, StayRefusal> {
        let offer = Offer::new(secret, encounter, sent.provenance);
        // An earlier release may have dated the stay by an export that has none of its results.
        let whole_ms = self.times(encounter).whole_ms;
        if sent.has_export_of(whole_ms) {
            as_of.values_ms = as_of
                .values_ms
                .map(|time_ms| time_ms.max(whole_ms.unwrap_or(0)));
        }
        let mut revision = Revision::new(self, encounter, &sent.stay.rows);
        let changes = Changes::between(self.stay(encounter), &revision.rows);
        let cells = changed_cells(self.stay(encounter), &sent.stay.rows, &changes);
        let standing = self.standing(secret, encounter, sent, &offer, &cells);
        let kind = if sent.is_vouched_for {
            Sent::VouchedFor
        } else {
            Sent::Whole
        };
        // No date holds up the removal of a stay.
        let date = kind.date_of(sent.stay, as_of);
        let stored_day = self.history.admitted.get(&encounter);
        let new_date = date.filter(|date| {
            stored_day.is_some_and(|&day| day != date.day) && !revision.rows.is_empty()
        });

        let is_outdated = standing.age == Age::Older
            || changes.have_older_values(&self.times(encounter), as_of)
            || new_date.is_some_and(|date| self.has_later_date(encounter, date));
        let verdict = if is_outdated {
            Err(StayRefusal::Outdated)
        } else if self.lacks_time(encounter, &changes.of_values, as_of) {
            Err(StayRefusal::Blind)
        } else if sent.is_vouched_for
            || self.is_proven(encounter, sent, &offer, &standing, &cells, new_date)
        {
            Ok(())
        } else {
            Err(StayRefusal::Blind)
        };
        // A series that changes nothing is no error, but it becomes the stay's source only if it is proven.
        if !cells.is_empty() || new_date.is_some() {
            verdict?;
        }
        let sent_onset = Onsets::hash(secret, encounter, sent.provenance.onset_ms);
        let is_relabelled = match self.current_onset(encounter) {
            Some(stored) => stored != sent_onset && !self.stay(encounter).is_empty(),
            None => !changes.of_labels.is_empty(),
        };
        if is_relabelled {
            let is_replaced = self.is_replaced_onset(encounter, sent_onset, &changes);
            let is_replaced = is_replaced && !sent.is_vouched_for;
            self.judge_labels(encounter, &changes, &standing, is_replaced, as_of)?;
            if self.lacks_time(encounter, &changes.of_labels, as_of) {
                return Err(StayRefusal::Blind);
            }
        }

        let is_fresh_start =
            sent.is_vouched_for && !standing.continues && self.known_stays().contains(&encounter);
        if verdict.is_ok() {
            revision.note_changes(self, sent, &cells, is_fresh_start);
        }
        let onsets = self.onsets_after(encounter, sent_onset, &revision, is_relabelled);
        self.history.onsets.insert(encounter, onsets);
        let taken = self.store_whole(revision, &changes, kind, is_relabelled, as_of);
        if let Some(date) = date {
            self.take_date(encounter, date, &sent.provenance.dates);
        }
        if verdict.is_ok() {
            let former = self.history.sources.remove(&encounter).unwrap_or_default();
            let outcome = self.outcome(secret, encounter);
            let sources = Sources::after(former, &offer, outcome, is_fresh_start);
            self.history.sources.insert(encounter, sources);
            let mut times = self.times(encounter);
            times.retractions.clear();
            self.set_times(encounter, times);
        } else if let Some(sources) = self.history.sources.get_mut(&encounter) {
            sources.confirm(&offer);
        }
        Ok(taken)
    }

    fn standing(
        &self,
        secret: &Secret,
        encounter: u128,
        sent: &Exported,
        offer: &Offer,
        cells: &[CellChange],
    ) -> Standing {
        if let Some(sources) = self.history.sources.get(&encounter) {
            let is_untouched = sources.describes(self.outcome(secret, encounter));
            return Standing {
                age: sources.age_of(offer),
                continues: is_untouched && sources.is_continued_by(offer),
            };
        }
        // Tables and earlier releases leave only times. A series with an export of the stay's time may still lack
        // one of another selection, so it must also show that it undoes nothing.
        let times = self.times(encounter);
        let is_new =
            |cell: &CellChange| !cell.had_value && self.count_of(encounter, cell).is_none();
        let undoes_nothing = self.was_state_of(encounter, sent)
            || (cells.iter().all(is_new) && times.retractions.is_empty());
        let age = match offer.whole_ms() {
            _ if sent.has_export_of(times.whole_ms) && undoes_nothing => Age::Current,
            whole_ms if is_later(times.whole_ms, whole_ms) => Age::Older,
            whole_ms if times.latest().is_some() && whole_ms >= times.latest() => Age::Current,
            _ => Age::Unknown,
        };
        Standing {
            age,
            continues: false,
        }
    }

    /// Whether the series, which is not older than the stay, shows that it may make these changes.
    fn is_proven(
        &self,
        encounter: u128,
        sent: &Exported,
        offer: &Offer,
        standing: &Standing,
        cells: &[CellChange],
        new_date: Option<SentDate>,
    ) -> bool {
        if cells.iter().any(|cell| cell.is_unexplained) {
            return false;
        } else if standing.continues {
            return true;
        }
        let sources = self.history.sources.get(&encounter);
        let count_of = |cell| self.count_of(encounter, cell);
        if sources.is_some_and(|sources| sources.is_outlived(offer))
            || cells.iter().any(|cell| count_of(cell) == Some(OVERRULED))
        {
            return false;
        }
        let only_adds = cells.iter().all(|cell| !cell.had_value);
        let had_stored_values = self.was_state_of(encounter, sent);
        if standing.age == Age::Current {
            return only_adds || had_stored_values;
        }
        // The series may be of any age, so it must not touch anything that was ever taken back. But a stay
        // that no series is known to have given has true counts, and a series may show more versions.
        let corrections = &sent.provenance.corrected;
        let has_later_version = |cell: &CellChange, count: u32| {
            let key = (cell.hour, cell.column);
            let shown = corrections.partition_point(|&it| it <= key)
                - corrections.partition_point(|&it| it < key);
            sources.is_none() && had_stored_values && cell.had_value && shown >= count as usize
        };
        let undoes_nothing = (cells.iter())
            .all(|cell| count_of(cell).is_none_or(|count| has_later_version(cell, count)))
            && (cells.is_empty() || !self.is_removed(encounter));
        undoes_nothing
            && match sources {
                Some(sources) => {
                    only_adds && new_date.is_none() && !sources.has_revision_unknown_to(offer)
                }
                None => {
                    let revises = sent.provenance.statements.iter().any(|it| it.revises);
                    let had_retraction = !self.times(encounter).retractions.is_empty();
                    let dates = &sent.provenance.dates;
                    new_date.is_none_or(|date| self.judge_date(encounter, date, dates).is_ok())
                        && match had_retraction {
                            true => had_stored_values && revises,
                            false => had_stored_values || only_adds,
                        }
                }
            }
    }

    /// Whether the stay had the stored values after some export of the series.
    fn was_state_of(&self, encounter: u128, sent: &Exported) -> bool {
        let stored = digest_of_values(self.stay(encounter));
        sent.provenance.states.contains(&stored)
    }

    /// How many versions a cell has had, if a whole stay has corrected or removed it.
    fn count_of(&self, encounter: u128, cell: &CellChange) -> Option<u32> {
        let counts = self.history.versions.get(&(encounter, cell.hour))?;
        let is_removed = self.row(encounter, cell.hour).is_none();
        (counts.get(&cell.column).copied()).or(is_removed.then_some(0))
    }

    fn is_replaced_onset(&self, encounter: u128, sent_onset: u64, changes: &Changes) -> bool {
        let onsets = self.history.onsets.get(&encounter);
        let is_overwritten = self.current_onset(encounter).is_none();
        // Tables and earlier releases leave only the hour of a replaced onset.
        let is_former = |hour| self.times(encounter).former_onsets.contains(&hour);
        changes.new_onset.is_some_and(is_former)
            || onsets.is_some_and(|onsets| {
                onsets.replaced.contains(&sent_onset)
                    || (is_overwritten && onsets.current == sent_onset)
            })
    }

    /// Labels that state no time are older if they come with older exports, or if they were replaced before.
    fn judge_labels(
        &self,
        encounter: u128,
        changes: &Changes,
        standing: &Standing,
        is_replaced: bool,
        as_of: AsOf,
    ) -> Result<(), StayRefusal> {
        let times = self.times(encounter);
        let is_older = match as_of.labels_ms {
            Some(_) => is_later(times.labels_ms, as_of.labels_ms),
            None => {
                is_replaced
                    || standing.age == Age::Older
                    || self.history.has_later_labelling(encounter, as_of)
            }
        };
        // Without times, a correction has that of its arrival, which is later than its export.
        let may_skip_hours = standing.continues && as_of.labels_ms.is_none();
        match is_older || (!may_skip_hours && changes.have_later_labels(&times, as_of)) {
            true => Err(StayRefusal::Outdated),
            false => Ok(()),
        }
    }

    fn onsets_after(
        &mut self,
        encounter: u128,
        current: u64,
        revision: &Revision,
        is_relabelled: bool,
    ) -> Onsets {
        let onsets = self.history.onsets.get(&encounter);
        let mut replaced = onsets.map(|it| it.replaced.clone()).unwrap_or_default();
        replaced.extend(onsets.map(|it| it.current).filter(|_| is_relabelled));
        replaced.remove(&current);
        if is_relabelled && self.current_onset(encounter).is_none() {
            let mut times = self.times(encounter);
            times.former_onsets.insert(onset(self.stay(encounter)));
            self.set_times(encounter, times);
        }
        Onsets {
            current,
            hour: onset(&revision.rows),
            replaced,
        }
    }
}

impl Exported<'_> {
    fn has_export_of(&self, time_ms: Option<u64>) -> bool {
        time_ms.is_some_and(|time_ms| self.export_times_ms.contains(&time_ms))
    }
}

impl Revision {
    /// Notes each cell that the series or this load has corrected or removed, which keeps old tables off it.
    fn note_changes(
        &mut self,
        chart: &Chart,
        sent: &Exported,
        cells: &[CellChange],
        is_fresh_start: bool,
    ) {
        let withdrawn = sent.stay.rows.iter().flat_map(|row| {
            let cells = (0_u8..).zip(row.values);
            cells.filter_map(|(column, value)| {
                (value == Row::WITHDRAWN).then_some((row.hour, column))
            })
        });
        let has_row = |&(hour, _): &(u32, u8)| !of_hour(&sent.stay.rows, hour).is_empty();
        let corrected = sent.provenance.corrected.iter().copied().filter(has_row);
        for (hour, column) in withdrawn.chain(corrected) {
            self.note_cell(chart, hour, column, 2);
        }
        for cell in cells.iter().filter(|cell| cell.had_value) {
            let count = if is_fresh_start { OVERRULED } else { 2 };
            self.note_cell(chart, cell.hour, cell.column, count);
        }
    }
}

fn changed_cells(stored: &[Row], sent: &[Row], changes: &Changes) -> Vec<CellChange> {
    let mut cells = Vec::new();
    for &hour in &changes.of_values {
        let (held, row) = (of_hour(stored, hour).first(), of_hour(sent, hour).last());
        for column in 0..MEASUREMENT_COUNT {
            let (old, new) = (cell(held, column), cell(row, column));
            let is_withdrawn = row.is_some_and(|row| row.values[column] == Row::WITHDRAWN);
            cells.extend((old != new).then_some(CellChange {
                hour,
                column: column as u8,
                had_value: old.is_some(),
                is_unexplained: new.is_none() && !is_withdrawn,
            }));
        }
    }
    cells
}
