//! Patients dealt to hospitals.

use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;
use tamsin_learn::Seed;
use tamsin_protocol::Digest;
use tamsin_records::{Labels, Stay, read_file};
use tamsin_synth::{Population, Settings, Sign};

const SYNTHETIC_HELD_OUT: u32 = 10_000;

pub struct World {
    pub seed: u64,
    pub hospitals: Vec<Vec<Stay>>,
    /// Each with the hospital that admits it.
    pub held_out: Vec<(usize, Stay)>,
    /// So many of those, from the first, serve only to choose a weight.
    pub stays_for_choosing: usize,
}

impl World {
    /// The largest hospital is `skew` times the smallest. Only the first `with_sign` of them learn
    /// from patients who show the sign, but all admit such patients later.
    pub fn synthetic(
        sign: Sign,
        [hospitals, with_sign]: [usize; 2],
        hospital_records: u64,
        skew: f32,
        seed: u64,
    ) -> Self {
        let [population, plain] = [Sign::USUAL_SHARE, 0.0].map(|interaction| {
            Population::new(Settings {
                seed,
                sign,
                interaction,
                skew,
                ..Settings::new(hospitals, hospital_records * hospitals as u64)
            })
        });
        let stays = |hospital| match hospital < with_sign {
            true => population.stays_at(hospital).collect(),
            false => plain.stays_at(hospital).collect(),
        };
        let held_out = (0..SYNTHETIC_HELD_OUT).map(|number| population.arrival(number));
        Self {
            seed,
            hospitals: (0..hospitals).into_par_iter().map(stays).collect(),
            held_out: held_out.collect(),
            stays_for_choosing: 0,
        }
    }

    /// Of each file, an eighth chooses the weight and another eighth judges it. The rest is dealt
    /// evenly to the hospitals of that kind.
    pub fn real(files: &[PathBuf], hospitals: usize, seed: u64) -> Result<Self> {
        let mut dealt = vec![Vec::new(); hospitals];
        let (mut choosing, mut judging) = (Vec::new(), Vec::new());
        for (kind, file) in files.iter().enumerate() {
            let mut stays = read_file(file, Labels::Required)?.stays;
            stays.sort_by_cached_key(|stay| hash(&(seed, stay.patient.expose())));
            let eighth = stays.len() / 8;
            let mut admitted = (kind..hospitals).step_by(files.len()).cycle().zip(stays);
            choosing.extend(admitted.by_ref().take(eighth));
            judging.extend(admitted.by_ref().take(eighth));
            admitted.for_each(|(hospital, stay)| dealt[hospital].push(stay));
        }
        Ok(Self {
            seed,
            hospitals: dealt,
            stays_for_choosing: choosing.len(),
            held_out: choosing.into_iter().chain(judging).collect(),
        })
    }
}

pub fn hash(occasion: &impl std::fmt::Debug) -> Seed {
    Digest::of("layout gap", &[format!("{occasion:?}").as_bytes()]).0
}
