//! Synthetic hospitals and their patients.
//!
//! A [`Population`] only remembers who stayed where, in a few bytes a stay. A stay's records are a
//! function of the seed and that entry, made when asked for, so any hospital can be streamed alone
//! and in any order.

mod chart;
mod dice;
mod identifiers;
mod illness;
mod signs;

use tamsin_records::{PatientId, Stay};

pub use self::dice::{Dice, cumulative};
pub use self::identifiers::{Ids, qualified};
use self::illness::{Illness, Person};
pub use self::signs::Sign;

/// The most hospitals that one patient visits.
pub const HOSPITALS_A_PATIENT_MAX: usize = 6;

/// What to make.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// Decides everything else.
    pub seed: u64,
    /// How many hospitals; at least one.
    pub hospitals: usize,
    /// How many records in all, exactly.
    pub records: u64,
    /// How many times larger the first hospital is than the last.
    pub skew: f32,
    /// The share of patients who are seen at more than one hospital.
    pub shared: f32,
    /// Who numbers the patients.
    pub ids: Ids,
    /// The share of septic patients who show a sign that the base cannot learn; none by default.
    pub interaction: f32,
    /// Which sign that is.
    pub sign: Sign,
}

impl Settings {
    /// Hospitals that differ fourfold in size, and a fifth of whose patients also go elsewhere.
    pub const fn new(hospitals: usize, records: u64) -> Self {
        Self {
            seed: 1,
            hospitals,
            records,
            skew: 4.0,
            shared: 0.2,
            ids: Ids::Shared,
            interaction: 0.0,
            sign: Sign::Pair,
        }
    }
}

/// Patients of one cohort are never patients of another.
#[derive(Clone, Copy, Debug)]
enum Cohort {
    Enrolled,
    HeldOut,
    Arriving,
}

/// How a hospital differs from others, besides its size.
#[derive(Clone, Copy, Debug)]
struct Hospital {
    /// How much sicker than average its patients arrive, in standard deviations.
    acuity: f32,
    surgical_share: f32,
    /// Scales how often it draws blood.
    testing: f32,
}

#[derive(Clone, Copy, Debug)]
struct Visit {
    patient: u32,
    /// How many other patients the hospital had admitted before this one.
    rank: u32,
    /// Which of the patient's stays this is.
    ordinal: u8,
    hours: u16,
}

/// Who stayed at which hospital. Hospitals and patients are numbered from 0.
#[derive(Debug)]
pub struct Population {
    settings: Settings,
    hospitals: Vec<Hospital>,
    cumulative_sizes: Vec<f32>,
    /// For each hospital, in order of patient.
    visits: Vec<Vec<Visit>>,
    patients: u32,
}

impl Population {
    /// Admits patients until there are enough records.
    pub fn new(settings: Settings) -> Self {
        let count = settings.hospitals;
        let mut dice = Dice::new(&[settings.seed]);
        let hospital = |_| Hospital {
            acuity: 0.25 * dice.normal(),
            surgical_share: dice.between(0.2, 0.7),
            testing: dice.between(0.7, 1.3),
        };
        let size = |index| libm::powf(settings.skew, -(index as f32) / (count - 1).max(1) as f32);
        let mut population = Self {
            settings,
            hospitals: (0..count).map(hospital).collect(),
            cumulative_sizes: cumulative((0..count).map(size)),
            visits: vec![Vec::new(); count],
            patients: 0,
        };
        let mut left = settings.records;
        while left > 0 {
            let patient = population.patients;
            for (ordinal, hospital) in (0..).zip(population.itinerary(patient)) {
                let hours = population
                    .illness(Cohort::Enrolled, patient, ordinal, hospital)
                    .hours;
                let hours = u64::from(hours).min(left) as u16;
                let visits = &mut population.visits[hospital];
                let rank = visits
                    .last()
                    .map_or(0, |last| last.rank + u32::from(last.patient != patient));
                visits.extend((hours > 0).then_some(Visit {
                    patient,
                    rank,
                    ordinal,
                    hours,
                }));
                left -= u64::from(hours);
            }
            population.patients += 1;
        }
        population
    }

    /// What it was made from.
    pub fn settings(&self) -> Settings {
        self.settings
    }

    /// How many patients in all.
    pub fn patients(&self) -> u32 {
        self.patients
    }

    /// How many records a hospital has.
    pub fn records_at(&self, hospital: usize) -> u64 {
        self.visits[hospital]
            .iter()
            .map(|visit| u64::from(visit.hours))
            .sum()
    }

    /// A hospital's patients, in increasing order.
    pub fn patients_at(&self, hospital: usize) -> impl Iterator<Item = u32> {
        self.visits[hospital]
            .chunk_by(|a, b| a.patient == b.patient)
            .map(|visits| visits[0].patient)
    }

    /// The hospitals that hold a patient, in increasing order.
    pub fn hospitals_of(&self, patient: u32) -> Vec<usize> {
        let mut hospitals = self.itinerary(patient);
        hospitals.sort_unstable();
        hospitals.dedup();
        // The last patient's travels may have been cut short.
        hospitals.retain(|&at| !self.visits_of(at, patient).is_empty());
        hospitals
    }

    /// A hospital's stays, each patient's together.
    pub fn stays_at(&self, hospital: usize) -> impl Iterator<Item = Stay> + Send {
        let visits = self.visits[hospital].iter();
        visits.map(move |visit| self.stay_on(visit, hospital))
    }

    /// One patient's stays at a hospital.
    pub fn stays_of(&self, hospital: usize, patient: u32) -> impl Iterator<Item = Stay> {
        let visits = self.visits_of(hospital, patient).iter();
        visits.map(move |visit| self.stay_on(visit, hospital))
    }

    fn visits_of(&self, hospital: usize, patient: u32) -> &[Visit] {
        let visits = &self.visits[hospital];
        let first = visits.partition_point(|visit| visit.patient < patient);
        &visits[first..visits.partition_point(|visit| visit.patient <= patient)]
    }

    fn stay_on(&self, visit: &Visit, hospital: usize) -> Stay {
        let mut stay = self.stay(Cohort::Enrolled, visit.patient, visit.ordinal, hospital);
        stay.patient = self.id_on(visit);
        stay.rows.truncate(visit.hours.into());
        stay
    }

    /// The stay of one of an endless supply of patients who are in no hospital's records, for
    /// judging a model.
    pub fn held_out(&self, number: u32) -> Stay {
        self.newcomer(Cohort::HeldOut, number).1
    }

    /// One of an endless supply of new patients, and the hospital that admits them.
    pub fn arrival(&self, number: u32) -> (usize, Stay) {
        self.newcomer(Cohort::Arriving, number)
    }

    fn newcomer(&self, cohort: Cohort, number: u32) -> (usize, Stay) {
        let hospital = self
            .dice(cohort, number, Purpose::Travel)
            .weighted(&self.cumulative_sizes);
        (hospital, self.stay(cohort, number, 0, hospital))
    }

    /// The hospital of each of a patient's stays.
    fn itinerary(&self, patient: u32) -> Vec<usize> {
        let mut dice = self.dice(Cohort::Enrolled, patient, Purpose::Travel);
        let mut hospitals = vec![dice.weighted(&self.cumulative_sizes)];
        let mut wanted = 1 + usize::from(dice.chance(self.settings.shared));
        while (2..HOSPITALS_A_PATIENT_MAX).contains(&wanted) && dice.chance(0.35) {
            wanted += 1;
        }
        while hospitals.len() < wanted.min(self.hospitals.len()) {
            let next = dice.weighted(&self.cumulative_sizes);
            hospitals.extend((!hospitals.contains(&next)).then_some(next));
        }
        while hospitals.len() < 2 * HOSPITALS_A_PATIENT_MAX && dice.chance(0.07) {
            hospitals.push(hospitals[0]);
        }
        hospitals
    }

    fn illness(&self, cohort: Cohort, patient: u32, ordinal: u8, hospital: usize) -> Illness {
        let person = Person::draw(&mut self.dice(cohort, patient, Purpose::Person));
        Illness::draw(
            person,
            self.hospitals[hospital],
            &mut self.dice(cohort, patient, Purpose::Illness(ordinal)),
        )
    }

    fn stay(&self, cohort: Cohort, patient: u32, ordinal: u8, hospital: usize) -> Stay {
        let illness = self.illness(cohort, patient, ordinal, hospital);
        let dice = &mut self.dice(cohort, patient, Purpose::Chart(ordinal));
        let mut rows = chart::write(&illness, dice);
        if self.settings.interaction > 0.0 {
            self.settings
                .sign
                .plant(&mut rows, self.settings.interaction, dice);
        }
        Stay {
            patient: self.id_in(cohort, patient),
            encounter: format!("stay-{}", ordinal + 1),
            admitted: None,
            rows,
        }
    }

    fn id_in(&self, cohort: Cohort, patient: u32) -> PatientId {
        let prefix = ["patient", "held-out", "arrival"][cohort as usize];
        PatientId::new(format!("{prefix}-{}-{patient:08}", self.settings.seed))
            .expect("under 128 bytes")
    }

    fn dice(&self, cohort: Cohort, patient: u32, purpose: Purpose) -> Dice {
        let (kind, ordinal) = match purpose {
            Purpose::Travel => (0, 0),
            Purpose::Person => (1, 0),
            Purpose::Illness(ordinal) => (2, ordinal),
            Purpose::Chart(ordinal) => (3, ordinal),
        };
        Dice::new(&[
            self.settings.seed,
            cohort as u64,
            patient.into(),
            kind,
            ordinal.into(),
        ])
    }
}

/// Each has a random stream of its own, so that none has to be drawn to get at another.
#[derive(Clone, Copy)]
enum Purpose {
    Travel,
    Person,
    Illness(u8),
    Chart(u8),
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all_stays(population: &Population) -> Vec<Stay> {
        (0..population.settings.hospitals)
            .flat_map(|hospital| population.stays_at(hospital))
            .collect()
    }

    #[test]
    fn the_seed_decides_everything() {
        let stays = |seed| {
            all_stays(&Population::new(Settings {
                seed,
                ..Settings::new(3, 5000)
            }))
        };
        assert_eq!(stays(1), stays(1));
        assert_ne!(stays(1)[0].rows, stays(2)[0].rows);
    }

    #[test]
    fn records_look_like_intensive_care() {
        let stays = all_stays(&Population::new(Settings::new(10, 400_000)));
        let rows: Vec<_> = stays.iter().flat_map(|stay| &stay.rows).collect();
        let share = |count: usize| count as f64 / rows.len() as f64;
        let measured = |name| {
            let at = tamsin_records::MEASUREMENTS
                .iter()
                .position(|&m| m == name)
                .unwrap();
            share(rows.iter().filter(|row| row.values[at].is_finite()).count())
        };
        assert_eq!(rows.len(), 400_000);
        assert!((35..43).contains(&(rows.len() / stays.len())));
        assert!(stays.iter().any(|stay| stay.rows.len() > 200));
        assert!((0.016..0.025).contains(&share(
            rows.iter().filter(|row| row.label == Some(true)).count()
        )));
        assert!(measured("HR") > 0.85 && (0.01..0.1).contains(&measured("Lactate")));
    }

    #[test]
    fn hospitals_differ_in_size_and_share_patients() {
        let population = Population::new(Settings {
            skew: 100.0,
            shared: 0.3,
            ..Settings::new(40, 4_000_000)
        });
        assert!((70..130).contains(&(population.records_at(0) / population.records_at(39))));
        let counts: Vec<_> = (0..population.patients())
            .map(|p| population.hospitals_of(p).len())
            .collect();
        let shared = counts.iter().filter(|&&count| count > 1).count() as f64 / counts.len() as f64;
        assert!((0.29..0.31).contains(&shared));
        assert_eq!(
            (counts.iter().min(), counts.iter().max()),
            (Some(&1), Some(&HOSPITALS_A_PATIENT_MAX))
        );
        assert_eq!(
            counts.iter().sum::<usize>(),
            (0..40)
                .map(|at| population.patients_at(at).count())
                .sum::<usize>()
        );
    }
}
