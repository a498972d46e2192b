//! Finding the stays that are erased by themselves, and taking them out of their patients' charts.

use std::collections::BTreeSet;

use tamsin_protocol::Pseudonym;

use crate::chart::Chart;
use crate::error::Error;
use crate::frame::Frame;
use crate::index::Index;
use crate::store::Store;
use crate::unreadable::Held;

impl Chart {
    /// Every stay of which the chart has a record or a note.
    pub fn known_stays(&self) -> BTreeSet<u128> {
        let with_records = self.stays.keys().copied();
        with_records.chain(self.history.noted_stays()).collect()
    }

    /// Leaves nothing of a stay, not even a note that it was removed.
    pub fn forget_stay(&mut self, encounter: u128) {
        self.stays.remove(&encounter);
        self.just_sent.retain(|&(stay, _)| stay != encounter);
        self.history.forget_stay(encounter);
    }
}

impl Index {
    /// Whether an erased stay may still be in one of the patient's frames.
    pub fn has_stay_to_remove(&self, patient: Pseudonym) -> bool {
        let mut stays = self.stays_to_remove.range(patient.patient_and_stays());
        stays.next().is_some()
    }

    /// The patient whose stay has this id, if they have a frame in any condition.
    pub fn patients_of_stay(&self, stay: Pseudonym) -> BTreeSet<Pseudonym> {
        let range = stay.patient_range();
        let frames = self
            .entries
            .range(range.clone())
            .chain(self.unreadable.range(range.clone()));
        let with_rivals = self.rivals.range(range).map(|(&patient, _)| patient);
        frames
            .map(|(&patient, _)| patient)
            .chain(with_rivals)
            .collect()
    }
}

impl Store {
    /// The ids of a patient's erased stays.
    pub fn erased_stays_of(&self, patient: Pseudonym) -> BTreeSet<Pseudonym> {
        let index = self.index.read();
        index
            .erased_stays
            .range(patient.patient_and_stays())
            .collect()
    }

    /// The erased stays of the frame's patient that are not in the frame.
    pub fn erased_stays_not_in(&self, frame: &Frame) -> BTreeSet<Pseudonym> {
        let erased = self.erased_stays_of(frame.pseudonym);
        match erased.is_empty() {
            true => erased,
            false => &erased - &frame.stay_ids(),
        }
    }

    /// Every frame of a patient, with the one in use first. It fails if one cannot be read.
    pub fn read_with_rivals(&self, patient: Pseudonym) -> Result<Vec<Frame>, Error> {
        let (in_use, mut frames) = (self.read_to_change(patient)?, Vec::new());
        for held in std::iter::once(in_use).chain(self.read_rivals(patient)?) {
            match held {
                Held::Nothing => {}
                Held::Intact(frame) => frames.push(frame),
                Held::Unreadable(file) => return Err(Error::Unreadable(file)),
            }
        }
        Ok(frames)
    }

    /// Those of `stays` that a frame has which is still wanted, or whose frame cannot be read. Each patient's
    /// frames are read once.
    pub fn stays_left_of(&self, stays: impl IntoIterator<Item = Pseudonym>) -> BTreeSet<Pseudonym> {
        let stays = Vec::from_iter(BTreeSet::from_iter(stays));
        let mut left = BTreeSet::new();
        for of_one in stays.chunk_by(|one, next| one.patient_range() == next.patient_range()) {
            let patients = self.index.read().patients_of_stay(of_one[0]);
            for patient in patients {
                let Ok(frames) = self.read_with_rivals(patient) else {
                    left.extend(of_one);
                    continue;
                };
                for held in frames.iter().map(Frame::stay_ids) {
                    left.extend(of_one.iter().filter(|stay| held.contains(stay)));
                }
            }
        }
        left
    }
}
