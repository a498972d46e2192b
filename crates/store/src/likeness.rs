//! Recognises a stay that tables have stored under two patients.
//!
//! An erasure of one patient does not reach the other's copy. But a table's encounter ids need only
//! be unique for each patient, so no such table may be refused. Two stays with one id are taken for one
//! if they also have the same first hour or the same run of later hours, or if the hospital's other
//! stays show that its ids are unique.

use tamsin_records::{Encounter, Row, Stay};

use crate::chart::Chart;
use crate::keys::Secret;

/// How many measured hours a run has. Strangers may well share a single reading.
const RUN_HOURS: usize = 3;

/// A keyed hash of a stay's encounter id and of some of its hours, whoever its patient is.
pub type Likeness = u64;

/// The likeness of an id alone has these bits set, so that the index has all those together.
pub(crate) const BY_ID: Likeness = 0xfff << 52;
/// Hashes are in no order, so the first so many in the index are a fair sample.
const SAMPLE_STAYS: usize = 1000;

/// How many stays of a sample share their encounter's id with another patient's.
#[derive(Clone, Copy, Default)]
pub struct IdHabit {
    stays: usize,
    sharing: usize,
}

impl IdHabit {
    /// From the sorted likenesses of the stays' ids.
    pub(crate) fn of(likenesses: impl Iterator<Item = Likeness>) -> Self {
        let sample = Vec::from_iter(likenesses.take(SAMPLE_STAYS));
        let shared = sample.chunk_by(PartialEq::eq).filter(|same| same.len() > 1);
        Self {
            stays: sample.len(),
            sharing: shared.map(<[_]>::len).sum(),
        }
    }

    /// Whether an id that two patients have is more likely one stay than two. A long id is taken for
    /// unique unless sharing is common, and a short one only once many stays have had ids of their own.
    pub fn makes_unique(self, is_distinctive: bool) -> bool {
        match is_distinctive {
            true => self.sharing <= 8 + self.stays / 10,
            false => self.stays >= 20 && self.sharing <= 2 + self.stays / 25,
        }
    }
}

impl Secret {
    /// The likeness of a stay's id alone, in any capitals and with any leading zeros. Each identifier
    /// system has ids of its own. A date has none, since all who came that day share it.
    pub fn likeness_by_id(&self, stay: &Stay) -> Option<Likeness> {
        let id = Some(Encounter::of(&stay.encounter)).filter(|id| !id.is_date())?;
        let (system, plain) = (stay.patient.split().0.unwrap_or_default(), id.plain());
        let fields = [system, plain.as_deref().unwrap_or(id.as_str())].map(str::as_bytes);
        Some(self.short_hash("likeness by id", &fields) as Likeness | BY_ID)
    }
}

impl Chart {
    /// Notes the likenesses of the stored stay of which `sent` is a part.
    pub fn note_likenesses(&mut self, secret: &Secret, encounter: u128, sent: &Stay) {
        self.history.likenesses.remove(&encounter);
        self.history.later_likenesses.remove(&encounter);
        let id = Encounter::of(&sent.encounter);
        let measured = Vec::from_iter(self.stay(encounter).iter().filter(|row| row.is_measured()));
        let by_id = secret.likeness_by_id(sent).filter(|_| !measured.is_empty());
        let Some((first, rest)) = measured.split_first().filter(|_| id.is_distinctive()) else {
            (self.history.later_likenesses).extend(by_id.map(|it| (encounter, [it].into())));
            return;
        };
        let (id, values) = (id.as_str().as_bytes(), first.values.map(f32::to_le_bytes));
        let fields = [id, &first.hour.to_le_bytes(), values.as_flattened()];
        let likeness = secret.short_hash("likeness", &fields) as Likeness;
        // A stay that moves to its right patient gets that patient's age and sex.
        let of_run = |run: &[&Row]| {
            let values = run.iter().flat_map(|row| row.measurements());
            let bytes = Vec::from_iter(values.flat_map(f32::to_le_bytes));
            secret.short_hash("later likeness", &[id, &bytes]) as Likeness
        };
        // The early runs find a copy that was cut short, and the last one a copy that began otherwise.
        let runs = rest
            .chunks_exact(RUN_HOURS)
            .take(2)
            .chain(rest.rchunks_exact(RUN_HOURS).take(1));
        let later = runs.map(of_run).chain(by_id).collect();
        self.history.likenesses.insert(encounter, likeness);
        self.history.later_likenesses.insert(encounter, later);
    }

    /// The likenesses of one stay.
    pub fn likenesses_of(&self, encounter: u128) -> impl Iterator<Item = Likeness> {
        let later = self.history.later_likenesses.get(&encounter).into_iter();
        let first = self.history.likenesses.get(&encounter).into_iter();
        first.chain(later.flatten()).copied()
    }

    /// Each stay with the [likeness of its id](Secret::likeness_by_id), if it has one.
    pub fn likenesses_by_id(&self) -> impl Iterator<Item = (u128, Likeness)> {
        let stays = self.history.later_likenesses.iter();
        stays.filter_map(|(&stay, all)| Some((stay, *all.last().filter(|&&last| last >= BY_ID)?)))
    }

    /// The stays whose likeness an earlier release has noted, and that were not sent since.
    pub fn stays_with_earlier_likeness(&self) -> impl Iterator<Item = u128> {
        let stays = self.history.likenesses.keys().copied();
        stays.filter(|stay| {
            self.stays.contains_key(stay) && !self.history.later_likenesses.contains_key(stay)
        })
    }

    /// The likenesses of the stays that have records.
    pub(crate) fn likenesses(&self) -> Box<[Likeness]> {
        let stays = self.stays.keys();
        stays.flat_map(|&stay| self.likenesses_of(stay)).collect()
    }
}
