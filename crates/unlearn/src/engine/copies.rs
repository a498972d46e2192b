//! What an engine knows of the stays that may be copies of erased ones.

use std::collections::BTreeSet;
use std::iter::once;

use itertools::iproduct;
use tamsin_protocol::Pseudonym;
use tamsin_records::Encounter;
use tamsin_tables::{PART_ROWS, on_threads};

use super::Engine;
use crate::error::Error;
use crate::stays::{ErasedNamesake, NamedStay};

impl Engine {
    /// For each stay, the one that was erased under another name, if any. A load by itself keeps out only
    /// what this site has erased under the same patient and encounter.
    pub fn erased_namesakes(
        &self,
        stays: &[NamedStay],
    ) -> Result<Vec<Option<ErasedNamesake>>, Error> {
        ErasedNamesake::find(&self.resources, stays)
    }

    /// The id that a load gives a stay which the patient does not have yet.
    pub fn new_stay(&self, patient: Pseudonym, encounter: &str) -> Pseudonym {
        self.resources.new_stay(patient, encounter)
    }

    /// Whether the site has been told that this stay is erased.
    pub fn is_stay_erased(&self, stay: Pseudonym) -> bool {
        let index = self.resources.store.index.read();
        index.erased_stays.contains(&stay)
    }

    /// All of which it has been told that.
    pub fn erased_stays(&self) -> tamsin_tables::Set<Pseudonym> {
        self.resources.store.index.read().erased_stays.clone()
    }

    /// For each of these `encounters`, the erased stays of the `patients` that have its id, under any secret.
    pub fn erased_stays_among(
        &self,
        patients: &BTreeSet<Pseudonym>,
        encounters: &[&str],
    ) -> Vec<Vec<Pseudonym>> {
        let resources = &self.resources;
        let erased = |&patient: &Pseudonym| (patient, resources.store.erased_stays_of(patient));
        let erased = Vec::from_iter(patients.iter().map(erased));
        let secrets = Vec::from_iter(once(&resources.secret).chain(&resources.former_secrets));
        let work = (erased.len() * encounters.len()).min(resources.threads * PART_ROWS);
        on_threads(encounters, work, |id| {
            let found = iproduct!(&erased, &secrets).filter_map(|((patient, stays), secret)| {
                stays.get(&patient.stay(secret.encounter(*patient, Encounter::of(id).as_str())))
            });
            found.copied().collect()
        })
    }

    /// Those of `stays` that a frame may have, and that are not erased.
    pub fn stored_among(&self, mut stays: BTreeSet<Pseudonym>) -> BTreeSet<Pseudonym> {
        stays.retain(|&stay| !self.is_stay_erased(stay));
        self.resources.store.stays_left_of(stays)
    }

    /// Each of these stays with each hash of its encounter's id that its frame has, and that does not depend
    /// on its patient.
    pub fn stay_names(&self, stays: &BTreeSet<Pseudonym>) -> Result<Vec<(Pseudonym, u128)>, Error> {
        let mut found = Vec::new();
        for patient in self.patients_of_stays(&Vec::from_iter(stays.iter().copied())) {
            for chart in self.resources.charts(patient)? {
                let plain =
                    Vec::from_iter(chart.likenesses_by_id().map(|(key, it)| (key, it.into())));
                let names = chart
                    .history
                    .names
                    .into_iter()
                    .chain(chart.history.visits)
                    .chain(plain);
                let names = names.map(|(key, name)| (patient.stay(key), name));
                found.extend(names.filter(|(stay, _)| stays.contains(stay)));
            }
        }
        Ok(found)
    }

    /// Has each later load of their patients leave these stays out of the model (true), or take them back
    /// (false). Their records are kept. The stays may be not stored yet.
    pub fn set_stays_aside(&self, stays: impl IntoIterator<Item = (Pseudonym, bool)>) {
        self.resources.stays_aside.set(stays);
    }

    /// What [`Self::set_stays_aside`] was last told of a stay.
    pub fn is_stay_aside(&self, stay: Pseudonym) -> Option<bool> {
        self.resources.stays_aside.get(stay)
    }

    /// The patients of these stays whose frames need a load for [`Self::set_stays_aside`] to take effect.
    pub fn awaiting_load(&self, stays: &[Pseudonym]) -> Result<BTreeSet<Pseudonym>, Error> {
        let patients = self.patients_of_stays(stays);
        (self.resources.stays_aside).outdated(&self.resources, patients)
    }

    /// The stays that the disk has as set aside.
    pub fn stays_aside(&self) -> Result<Vec<Pseudonym>, Error> {
        crate::stays_aside::in_frames(&self.resources)
    }
}
