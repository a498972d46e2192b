//! Who the run's patients are, and the questions that it asks.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tamsin_client::shapes::{STANDBY_WARNING, Warning};
use tamsin_client::{Client, Error};
use tamsin_records::{Format, PatientId, Stay, to_csv, to_question};
use tamsin_testbed::synth::{Ids, Population, qualified};

use super::{lock, telltale};
use crate::record::{Answer, Patient, Site};

/// So few that even a short-lived version is asked each of them at several sites.
pub(super) const QUESTIONS: usize = 16;
const HOURS_A_QUESTION: usize = 24;

pub(super) struct Patients {
    pub population: Arc<Population>,
    /// Whether stays carry their patient's marker.
    pub are_marked: bool,
    /// Each as JSON and as CSV.
    questions: Vec<(Bytes, Bytes)>,
    register: Mutex<Register>,
}

/// The ids given out during the run.
#[derive(Default)]
struct Register {
    /// Each arrival's hospital, and their id there.
    ids: HashMap<u32, (Site, PatientId)>,
    /// How many each hospital has given out.
    counts: HashMap<Site, u32>,
}

impl Patients {
    pub(super) fn new(population: Arc<Population>, are_marked: bool) -> Self {
        let question = |number| {
            let mut stay = population.held_out(number as u32);
            stay.rows.truncate(HOURS_A_QUESTION);
            (to_question(&stay.rows).into(), to_csv(&[stay]).into())
        };
        Self {
            questions: (0..QUESTIONS).map(question).collect(),
            population,
            are_marked,
            register: Mutex::default(),
        }
    }

    /// A new patient of `site`, and their stay. If hospitals number their own patients, all count
    /// from the same number.
    pub(super) fn admit(&self, number: u32, site: Site) -> (Patient, Stay) {
        let (mut stay, register) = (self.population.arrival(number).1, &mut lock(&self.register));
        if self.population.settings().ids == Ids::Local {
            let count = register.counts.entry(site).or_default();
            *count += 1;
            stay.patient = PatientId::new(format!("new-{count}")).expect("under 128 bytes");
        }
        register.ids.insert(number, (site, stay.patient.clone()));
        let patient = Patient::Arrival(number);
        (patient, self.marked(patient, stay))
    }

    fn marked(&self, patient: Patient, mut stay: Stay) -> Stay {
        if self.are_marked {
            telltale::mark(patient, &mut stay);
        }
        stay
    }

    /// The id by which the patient is erased and linked: the same one at every site, but without
    /// its system where that is the site's own.
    pub(super) fn name_at(&self, site: Site, patient: Patient) -> PatientId {
        let (home, id) = match patient {
            Patient::Enrolled(number) => return self.population.id(number),
            Patient::Arrival(number) => lock(&self.register).ids[&number].clone(),
            Patient::Stranger(number) => {
                let id = PatientId::new(format!("stranger-{number}"));
                (1, id.expect("under 128 bytes"))
            }
        };
        match self.population.settings().ids {
            Ids::Local if home != site => qualified(home - 1, &id),
            _ => id,
        }
    }

    /// The id under which `site` would hold the patient.
    pub(super) fn id_at(&self, site: Site, patient: Patient) -> PatientId {
        let own = match patient {
            Patient::Enrolled(number) if self.is_founder(site) => {
                self.population.id_at(site - 1, number)
            }
            _ => None,
        };
        own.unwrap_or_else(|| self.name_at(site, patient))
    }

    pub(super) fn ids_at(&self, site: Site, patients: &[Patient]) -> Vec<PatientId> {
        patients.iter().map(|&it| self.id_at(site, it)).collect()
    }

    pub(super) fn names_at(&self, site: Site, patients: &[Patient]) -> Vec<PatientId> {
        patients.iter().map(|&it| self.name_at(site, it)).collect()
    }

    fn is_founder(&self, site: Site) -> bool {
        site <= self.population.settings().hospitals
    }

    /// The answer, and if it has a standby's warning, whether it [is wholly marked](crate::record::StandbyAnswer).
    pub(super) async fn ask(
        &self,
        site: &Client,
        question: usize,
        as_batch: bool,
    ) -> Result<(Answer, Option<bool>), Error> {
        let is_standbys = |warning: &&Warning| warning.code == STANDBY_WARNING;
        let (json, csv) = self.questions[question].clone();
        if as_batch {
            let batch = site.predict_batch(Format::Csv, csv).await?;
            let warning = batch.warnings.iter().find(is_standbys);
            let marking =
                warning.map(|warning| warning.row_count == Some(batch.risks.len() as u64));
            let answer = Answer {
                version: batch.model_version,
                risks: batch.risks,
            };
            return Ok((answer, marking));
        }
        let prediction = site.predict_json(json).await?;
        let warning = prediction.warnings.iter().find(is_standbys);
        let answer = Answer {
            version: prediction.model_version,
            risks: vec![prediction.risk],
        };
        Ok((answer, warning.map(|_| prediction.shards_serving == 0)))
    }

    /// The stays that a site is given at the start. A hospital that joins later has none.
    pub(super) fn enrolled_at(&self, site: Site) -> impl Iterator<Item = Stay> + Send {
        let population = &self.population;
        let numbers = self
            .is_founder(site)
            .then(|| population.patients_at(site - 1));
        numbers.into_iter().flatten().flat_map(move |number| {
            let stays = population.stays_of(site - 1, number);
            stays.map(move |stay| self.marked(Patient::Enrolled(number), stay))
        })
    }

    /// A stay under this patient's id that no site has seen.
    pub(super) fn new_stay(&self, site: Site, patient: Patient) -> Stay {
        let stay = Stay {
            patient: self.id_at(site, patient),
            encounter: "readmission".into(),
            admitted: None,
            ..self.population.held_out(0)
        };
        self.marked(patient, stay)
    }
}
