//! What each hospital calls its patients.

use std::io::{self, Write};

use tamsin_records::PatientId;

use crate::{Cohort, Population, Visit};

/// Every hospital counts from here, so nearly every number is taken at several.
const FIRST_NUMBER: u32 = 100_000;

/// Who numbers the patients. The people, their stays and their records are the same either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ids {
    /// A patient has one id at every hospital.
    Shared,
    /// Each hospital numbers its own. A patient of three hospitals has three numbers, and the same
    /// number elsewhere is a stranger's.
    Local,
}

impl Population {
    /// An id that names the patient at any site. With local ids it is one of theirs, such as
    /// `site-2|100234`, and always the same one.
    pub fn id(&self, patient: u32) -> PatientId {
        match self.settings.ids {
            Ids::Shared => self.id_in(Cohort::Enrolled, patient),
            Ids::Local => {
                let mut ids = self.ids_of(patient);
                ids.swap_remove(patient as usize % ids.len())
            }
        }
    }

    /// The id in a hospital's own records, if it holds the patient.
    pub fn id_at(&self, hospital: usize, patient: u32) -> Option<PatientId> {
        let visit = self.visits_of(hospital, patient).first()?;
        Some(self.id_on(visit))
    }

    /// The ids of each patient who has several, as they are written from anywhere.
    pub fn links(&self) -> impl Iterator<Item = Vec<PatientId>> {
        let patients = match self.settings.ids {
            Ids::Shared => 0,
            Ids::Local => self.patients,
        };
        (0..patients)
            .map(|patient| self.ids_of(patient))
            .filter(|ids| ids.len() > 1)
    }

    /// Writes [`links`](Self::links) as a master patient index exports them.
    pub fn write_index(&self, mut csv: impl Write) -> io::Result<()> {
        writeln!(csv, "enterprise_id,system,value")?;
        for (person, ids) in (1..).zip(self.links()) {
            for id in ids {
                writeln!(csv, "E{person},{}", id.expose().replace('|', ","))?;
            }
        }
        csv.flush()
    }

    /// The strangers whose number is the one that `hospital` gave to `patient`, each with their
    /// hospital.
    pub fn namesakes(&self, hospital: usize, patient: u32) -> impl Iterator<Item = (usize, u32)> {
        let visit = self.visits_of(hospital, patient).first();
        let rank = visit
            .filter(|_| self.settings.ids == Ids::Local)
            .map(|visit| visit.rank);
        self.visits.iter().enumerate().filter_map(move |(at, all)| {
            let found = all.binary_search_by_key(&rank?, |visit| visit.rank).ok()?;
            Some((at, all[found].patient)).filter(|&(_, other)| other != patient)
        })
    }

    pub(crate) fn id_on(&self, visit: &Visit) -> PatientId {
        match self.settings.ids {
            Ids::Shared => self.id_in(Cohort::Enrolled, visit.patient),
            Ids::Local => {
                PatientId::new((FIRST_NUMBER + visit.rank).to_string()).expect("under 128 bytes")
            }
        }
    }

    fn ids_of(&self, patient: u32) -> Vec<PatientId> {
        let at = |hospital| Some(qualified(hospital, &self.id_at(hospital, patient)?));
        let hospitals = self.hospitals_of(patient).into_iter();
        hospitals.filter_map(at).collect()
    }
}

/// A hospital's own id, as it is written from anywhere.
pub fn qualified(hospital: usize, id: &PatientId) -> PatientId {
    PatientId::new(format!("site-{}|{}", hospital + 1, id.expose()))
        .expect("synthetic ids are short")
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::Settings;

    fn population(ids: Ids) -> Population {
        Population::new(Settings {
            ids,
            shared: 0.3,
            ..Settings::new(8, 100_000)
        })
    }

    #[test]
    fn local_ids_change_nothing_but_the_ids() {
        let (shared, local) = (population(Ids::Shared), population(Ids::Local));
        for hospital in 0..8 {
            let rows = |it: &Population| Vec::from_iter(it.stays_at(hospital).map(|it| it.rows));
            assert_eq!(rows(&shared), rows(&local));
        }
        assert_eq!(shared.links().count(), 0);
        assert_eq!(shared.namesakes(shared.hospitals_of(0)[0], 0).count(), 0);
    }

    #[test]
    fn a_number_is_one_patient_at_its_hospital_and_strangers_elsewhere() {
        let population = population(Ids::Local);
        let id_at = |hospital, patient| population.id_at(hospital, patient).unwrap();
        let last = population.patients_at(7);
        let ids: HashSet<_> = last.map(|patient| id_at(7, patient)).collect();
        assert_eq!(ids.len(), population.patients_at(7).count());
        assert_eq!(ids, population.stays_at(7).map(|it| it.patient).collect());
        for patient in population.patients_at(7) {
            let namesakes: Vec<_> = population.namesakes(7, patient).collect();
            assert!(!namesakes.is_empty());
            for (hospital, stranger) in namesakes {
                assert_eq!(id_at(hospital, stranger), id_at(7, patient));
                assert_ne!(population.id(stranger), population.id(patient));
            }
        }
    }

    #[test]
    fn the_index_links_exactly_the_patients_of_several_hospitals() {
        let population = population(Ids::Local);
        let travellers = (0..population.patients())
            .filter(|&patient| population.hospitals_of(patient).len() > 1);
        assert_eq!(travellers.clone().count(), population.links().count());
        for (patient, ids) in travellers.zip(population.links()) {
            assert_eq!(ids.len(), population.hospitals_of(patient).len());
            assert!(ids.contains(&population.id(patient)));
        }
    }
}
