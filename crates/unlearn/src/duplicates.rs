//! Finds the copies that other patients have of a stay that was loaded.

use std::collections::BTreeSet;

use tamsin_protocol::Pseudonym;
use tamsin_store::{IdHabit, Likeness, Store};

use crate::error::Error;

/// No stay is moved between more charts than this. The limit bounds the work for a table that gives all
/// its patients one encounter id and the same values.
const OTHER_PATIENTS_MAX: usize = 4;

/// A stay of a load that other patients seem to have too.
#[derive(Debug)]
pub struct Duplicate {
    /// Under whom it was sent.
    pub patient: Pseudonym,
    /// Its place among that patient's stays in the load.
    pub index: usize,
    /// The id that its erasure would have.
    pub id: Pseudonym,
    /// The same for its copies.
    pub copies: Vec<Pseudonym>,
    pub(crate) likenesses: Vec<Likeness>,
    /// The one of them that stands for its encounter's id alone.
    pub(crate) namesake: Option<Likeness>,
    /// Whether that id is too long to count one patient's stays.
    pub(crate) is_distinctive: bool,
}

/// The id of each stay that an earlier release stored under two patients, with that of its copy. That
/// release only told the sender.
pub(crate) fn stored_earlier(store: &Store) -> Result<Vec<[Pseudonym; 2]>, Error> {
    let (patients, mut pairs) = (store.index.read().patients_alike(), Vec::new());
    for patient in patients {
        let chart = store.read(patient)?.map(|frame| frame.chart_with_history());
        let chart = chart.unwrap_or_default();
        for (index, encounter) in chart.stays_with_earlier_likeness().enumerate() {
            let mut stay = Duplicate {
                patient,
                index,
                id: patient.stay(encounter),
                copies: Vec::new(),
                likenesses: chart.likenesses_of(encounter).collect(),
                namesake: None,
                is_distinctive: true,
            };
            stay.find_copies(store, IdHabit::default())?;
            pairs.extend(stay.copies.iter().map(|&copy| [stay.id, copy]));
        }
    }
    Ok(pairs)
}

impl Duplicate {
    pub(crate) fn find_copies(&mut self, store: &Store, habit: IdHabit) -> Result<(), Error> {
        let (index, mut others) = (store.index.read(), BTreeSet::new());
        let is_telling = |&id: &Likeness| {
            habit.makes_unique(self.is_distinctive)
                && index.patients_with(id).nth(OTHER_PATIENTS_MAX).is_none()
        };
        let idle = self.namesake.filter(|id| !is_telling(id));
        self.likenesses.retain(|&likeness| Some(likeness) != idle);
        for &likeness in &self.likenesses {
            let patients = index.patients_with(likeness);
            others.extend(
                patients
                    .filter(|&other| other != self.patient)
                    .take(OTHER_PATIENTS_MAX),
            );
        }
        drop(index);
        for other in others {
            let chart = store.read(other)?.map(|frame| frame.chart_with_history());
            let chart = chart.unwrap_or_default();
            for &encounter in chart.stays.keys() {
                if chart
                    .likenesses_of(encounter)
                    .any(|its| self.likenesses.contains(&its))
                {
                    self.copies.push(other.stay(encounter));
                }
            }
        }
        Ok(())
    }
}
