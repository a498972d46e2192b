//! What a chart remembers of the loads that have made it.
//!
//! Invariant: a patient's hours only grow. An hour whose values are all gone stays in the
//! [`History`], so the check for lost records sees a removal as one more correction.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tamsin_protocol::holding::Checksum;
use tamsin_records::{Day, Row};

use crate::chart::Chart;
use crate::dates::DateNotes;
use crate::disputes::Disputes;
use crate::join::SinceLoss;
use crate::likeness::Likeness;
use crate::sendings::StaySendings;
use crate::sources::{Onsets, Sources};
use crate::stated::Hours;
use crate::times::{AsOf, CorrectedCells, StayTimes, is_later};

/// What loads have done to a patient's records. It has no measurement's value. It depends on the
/// order of past loads, so training must never read it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// For each stay and hour that was corrected or removed, how many versions each corrected
    /// column has had at least. Having no value counts as a version once there has been one.
    pub(crate) versions: BTreeMap<(u128, u32), BTreeMap<u8, u32>>,
    /// The [`Secret::visit`](crate::Secret::visit) of each stay that has ever had a record.
    pub visits: BTreeMap<u128, u128>,
    /// The stays of whose age anything is known.
    pub(crate) times: BTreeMap<u128, StayTimes>,
    /// Kept only while confirmed records are missing.
    pub since_loss: Option<SinceLoss>,
    /// The last load of each stay's hours.
    pub(crate) sendings: BTreeMap<u128, StaySendings>,
    /// The stays and hours that came back with an old copy, and that no load has sent since. They
    /// are kept only while records count as missing.
    pub unvouched: BTreeSet<(u128, u32)>,
    /// Kept only while records count as missing.
    pub disputes: Disputes,
    /// The likeness of each stay that has one.
    pub(crate) likenesses: BTreeMap<u128, Likeness>,
    /// The date of admission of each stay that was sent with one.
    pub admitted: BTreeMap<u128, Day>,
    /// What is known of those dates. [`Notes`](crate::notes::Notes) encodes the fields from here on,
    /// since earlier formats lack them.
    #[serde(skip)]
    pub(crate) date_notes: BTreeMap<u128, DateNotes>,
    /// The exports of each stay that came from a series of them.
    #[serde(skip)]
    pub(crate) sources: BTreeMap<u128, Sources>,
    /// The onsets of those stays.
    #[serde(skip)]
    pub(crate) onsets: BTreeMap<u128, Onsets>,
    /// By stay and hour.
    #[serde(skip)]
    pub(crate) corrected: BTreeMap<(u128, u32), CorrectedCells>,
    /// The hours of each stay that a load with a time has sent.
    #[serde(skip)]
    pub(crate) stated: BTreeMap<u128, Hours>,
    /// The latest time that a load has stated for each stay's labels. Their other times may be of arrival.
    #[serde(skip)]
    pub(crate) labelled_ms: BTreeMap<u128, u64>,
    /// The likenesses of each stay's later hours.
    #[serde(skip)]
    pub(crate) later_likenesses: BTreeMap<u128, Vec<Likeness>>,
    /// The latest time that was stated by loads whose notes the site has lost.
    #[serde(skip)]
    pub forgotten_ms: Option<u64>,
    /// Whether a stay may be filed under its encounter's id with padding, as earlier releases did.
    #[serde(skip)]
    pub may_have_padding: bool,
    /// One checksum for each erased stay that a lost checksum may include. Kept only while records are
    /// missing.
    #[serde(skip)]
    pub erased_stays: BTreeMap<u128, Checksum>,
    /// For each stay whose date came without a time while records are missing, the date that it had then
    /// and those since. Those loads may be of any age, so any of the dates may be the confirmed one.
    #[serde(skip)]
    pub(crate) unordered_dates: BTreeMap<u128, Vec<Day>>,
    /// Likewise the changes of each stay's hours, each as the XOR of the row's two hashes.
    #[serde(skip)]
    pub(crate) unordered_rows: BTreeMap<(u128, u32), BTreeSet<u128>>,
    /// For each stay that came with padding while records are missing, the key that an earlier release
    /// would have given it.
    #[serde(skip)]
    pub padded_keys: BTreeMap<u128, u128>,
    /// The aliases of each stay that has any. A draft or a limit on age has no id to make them from.
    #[serde(skip)]
    pub aliases: BTreeMap<u128, BTreeSet<Alias>>,
    /// Likewise the keys that each stay's other usual spellings have at the hospital's predecessors.
    #[serde(skip)]
    pub spellings: BTreeMap<u128, BTreeSet<Alias>>,
    /// The [`Secret::encounter_name`](crate::Secret::encounter_name) of each stay that has ever had a record.
    #[serde(skip)]
    pub names: BTreeMap<u128, u128>,
    /// The stays and hours that an old copy has brought back although they were written off. A
    /// [`Frame`](crate::Frame) keeps their rows apart from those that training reads.
    #[serde(skip)]
    pub given_up: BTreeSet<(u128, u32)>,
    /// The stays that wait in a draft, because they may be erased ones under another id of the patient. Their
    /// rows are kept apart likewise. Beside the hours that were given up, training depends only on this.
    #[serde(skip)]
    pub set_aside: BTreeSet<u128>,
    /// Whether only a release that took padded and rewritten ids has been sent the patient. No erasure
    /// may ever name the id that the records are stored under.
    #[serde(skip)]
    pub is_unexplained: bool,
}

/// Another key of a stay, which its erasure must take along.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Alias {
    /// The [name](crate::Secret::name) of the secret that it was made with.
    pub secret: u64,
    /// The keyed hash of the encounter's id.
    pub key: u128,
}

impl History {
    /// Counts each date without notes as stated at its stay's latest time, which earlier formats did keep.
    pub(crate) fn assume_dates_were_stated(&mut self) {
        for &encounter in self.admitted.keys() {
            if let Some(time_ms) = self.times.get(&encounter).and_then(StayTimes::latest) {
                let notes = self.date_notes.entry(encounter);
                notes.or_insert_with(|| DateNotes::stated_at(time_ms));
            }
        }
    }

    /// Notes the time that a load has stated for a stay's labels, if any.
    pub(crate) fn note_labelled(&mut self, encounter: u128, time_ms: Option<u64>) {
        if let Some(time_ms) = time_ms {
            let known_ms = self.labelled_ms.entry(encounter).or_default();
            *known_ms = time_ms.max(*known_ms);
        }
    }

    /// Whether labels that state no time come with measurements from before the stored labels' stated time.
    pub(crate) fn has_later_labelling(&self, encounter: u128, as_of: AsOf) -> bool {
        as_of.labels_ms.is_none()
            && is_later(self.labelled_ms.get(&encounter).copied(), as_of.values_ms)
    }

    /// The stays of which anything is noted, some more than once.
    pub(crate) fn noted_stays(&self) -> impl Iterator<Item = u128> {
        let revised = self.versions.keys().map(|(stay, _)| stay);
        revised
            .chain(self.times.keys())
            .chain(self.admitted.keys())
            .chain(self.onsets.keys())
            .copied()
    }

    pub(crate) fn forget_stay(&mut self, encounter: u128) {
        // Every field is named, so that a new one cannot be overlooked.
        let Self {
            versions,
            visits,
            times,
            since_loss,
            sendings,
            unvouched,
            likenesses,
            admitted,
            date_notes,
            sources,
            onsets,
            corrected,
            stated,
            labelled_ms,
            later_likenesses,
            forgotten_ms: _,
            may_have_padding: _,
            is_unexplained: _,
            erased_stays: _,
            unordered_dates,
            unordered_rows,
            padded_keys,
            aliases,
            spellings,
            names,
            disputes,
            given_up,
            set_aside,
        } = self;
        set_aside.remove(&encounter);
        given_up.retain(|&(stay, _)| stay != encounter);
        versions.retain(|&(stay, _), _| stay != encounter);
        unvouched.retain(|&(stay, _)| stay != encounter);
        visits.remove(&encounter);
        times.remove(&encounter);
        sendings.remove(&encounter);
        likenesses.remove(&encounter);
        admitted.remove(&encounter);
        date_notes.remove(&encounter);
        sources.remove(&encounter);
        onsets.remove(&encounter);
        unordered_dates.remove(&encounter);
        unordered_rows.retain(|&(stay, _), _| stay != encounter);
        padded_keys.remove(&encounter);
        aliases.remove(&encounter);
        spellings.remove(&encounter);
        names.remove(&encounter);
        corrected.retain(|&(stay, _), _| stay != encounter);
        stated.remove(&encounter);
        labelled_ms.remove(&encounter);
        later_likenesses.remove(&encounter);
        disputes.forget_stay(encounter);
        if let Some(since_loss) = since_loss {
            since_loss.forget_stay(encounter);
        }
    }
}

impl Chart {
    /// Each stay and hour that once had a record, and has none now.
    pub(crate) fn removed_hours(&self) -> impl Iterator<Item = (u128, u32)> {
        let revised = self.history.versions.keys().copied();
        revised.filter(|&(encounter, hour)| self.row(encounter, hour).is_none())
    }

    /// The hours of a stay that a whole stay has corrected or removed.
    pub(crate) fn revised_hours(&self, encounter: u128) -> impl Iterator<Item = u32> {
        let whole_stay = (encounter, 0)..=(encounter, u32::MAX);
        let revised = self.history.versions.range(whole_stay);
        revised.map(|(&(_, hour), _)| hour)
    }

    /// Whether a stay has no record, because a whole stay has removed them all.
    pub(crate) fn is_removed(&self, encounter: u128) -> bool {
        self.stay(encounter).is_empty() && self.revised_hours(encounter).next().is_some()
    }

    pub(crate) fn corrected_cells(&self, encounter: u128, hour: u32) -> CorrectedCells {
        let cells = self.history.corrected.get(&(encounter, hour));
        cells.copied().unwrap_or_default()
    }

    /// Notes that a load has sent an hour, and has `changed` these of its cells.
    pub(crate) fn note_cells(&mut self, encounter: u128, hour: u32, changed: u64, is_dated: bool) {
        let mut cells = self.corrected_cells(encounter, hour);
        cells.all |= changed;
        if is_dated {
            cells.dated = cells.all;
        }
        self.add_corrected_cells(encounter, hour, cells);
    }

    pub(crate) fn add_corrected_cells(&mut self, encounter: u128, hour: u32, more: CorrectedCells) {
        if more.all != 0 {
            let cells = self.history.corrected.entry((encounter, hour)).or_default();
            (cells.all, cells.dated) = (cells.all | more.all, cells.dated | more.dated);
        }
    }

    pub(crate) fn times(&self, encounter: u128) -> StayTimes {
        let times = self.history.times.get(&encounter);
        times.cloned().unwrap_or_default()
    }

    /// Drops the notes that are kept only while records are missing.
    pub fn end_loss(&mut self) {
        self.history.unordered_dates.clear();
        self.history.unordered_rows.clear();
        self.history.since_loss = None;
        self.history.unvouched.clear();
        self.history.erased_stays.clear();
        self.history.padded_keys.clear();
        self.history.disputes = Disputes::default();
    }

    /// Counts every hour as known at the time that was forgotten, since any of them may have been.
    pub fn assume_forgotten_time(&mut self) {
        if let Some(time_ms) = self.history.forgotten_ms.take() {
            for (encounter, hour) in Vec::from_iter(self.hours().chain(self.removed_hours())) {
                let times = self.history.times.entry(encounter).or_default();
                times.note_hour(hour, time_ms);
                self.history.note_stated(encounter, [hour]);
            }
        }
    }

    pub(crate) fn set_times(&mut self, encounter: u128, times: StayTimes) {
        if times == StayTimes::default() {
            self.history.times.remove(&encounter);
        } else {
            self.history.times.insert(encounter, times);
        }
    }
}

pub(crate) fn of_hour(rows: &[Row], hour: u32) -> &[Row] {
    let start = rows.partition_point(|row| row.hour < hour);
    &rows[start..rows.partition_point(|row| row.hour <= hour)]
}

/// The bits of a value, if there is one.
pub(crate) fn cell(row: Option<&Row>, column: usize) -> Option<u32> {
    let value = row?.values[column];
    value.is_finite().then(|| value.to_bits())
}
