//! Who the run's patients are, and the questions that it asks.

use std::sync::Arc;

use bytes::Bytes;
use tamsin_client::{Client, Error};
use tamsin_records::{Format, PatientId, Stay, to_csv, to_question};
use tamsin_testbed::synth::Population;

use crate::record::{Answer, Patient, Site};

/// So few that even a short-lived version is asked each of them at several sites.
pub(super) const QUESTIONS: usize = 16;
const HOURS_A_QUESTION: usize = 24;

pub(super) struct Patients {
    pub population: Arc<Population>,
    /// Each as JSON and as CSV.
    questions: Vec<(Bytes, Bytes)>,
}

impl Patients {
    pub(super) fn new(population: Arc<Population>) -> Self {
        let question = |number| {
            let mut stay = population.held_out(number as u32);
            stay.rows.truncate(HOURS_A_QUESTION);
            (to_question(&stay.rows).into(), to_csv(&[stay]).into())
        };
        Self {
            questions: (0..QUESTIONS).map(question).collect(),
            population,
        }
    }

    pub(super) fn id(&self, patient: Patient) -> PatientId {
        match patient {
            Patient::Enrolled(number) => self.population.id(number),
            Patient::Arrival(number) => self.population.arrival(number).1.patient,
            Patient::Stranger(number) => {
                PatientId::new(format!("stranger-{number}")).expect("under 128 bytes")
            }
        }
    }

    pub(super) fn ids(&self, patients: &[Patient]) -> Vec<PatientId> {
        patients.iter().map(|&patient| self.id(patient)).collect()
    }

    pub(super) async fn ask(
        &self,
        site: &Client,
        question: usize,
        as_batch: bool,
    ) -> Result<Answer, Error> {
        let (json, csv) = self.questions[question].clone();
        if as_batch {
            let batch = site.predict_batch(Format::Csv, csv).await?;
            return Ok(Answer {
                version: batch.model_version,
                risks: batch.risks,
            });
        }
        let prediction = site.predict_json(json).await?;
        Ok(Answer {
            version: prediction.model_version,
            risks: vec![prediction.risk],
        })
    }

    /// The stays that a site is given at the start. A hospital that joins later has none.
    pub(super) fn enrolled_at(&self, site: Site) -> impl Iterator<Item = Stay> + Send {
        let is_founder = site <= self.population.settings().hospitals;
        is_founder
            .then(|| self.population.stays_at(site - 1))
            .into_iter()
            .flatten()
    }

    /// A stay under this patient's id that no site has seen.
    pub(super) fn new_stay(&self, patient: Patient) -> Stay {
        Stay {
            patient: self.id(patient),
            encounter: "readmission".into(),
            ..self.population.held_out(0)
        }
    }
}
