//! The labelled records of the slices that a run has read, and the order in which they are drawn.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_records::Row;

use super::network::Shape;
use super::passes::PART_ROWS;
use crate::Seed;
use crate::features::Features;
use crate::vectors::Aligned;

/// An input that is no further from zero than this counts as zero.
const NEGLIGIBLE: f32 = 1e-6;

/// A record's row. It has 1 in the place of the bias, and its label in that of the output weight.
pub type Example<'a> = &'a [f32];

struct Slice {
    rows: Aligned,
    count: usize,
    has_sepsis: bool,
}

pub struct Records {
    shape: Shape,
    slices: Vec<Slice>,
    /// For each slice, how many records it and those before it have.
    ends: Vec<usize>,
}

impl Records {
    pub fn new(shape: Shape) -> Self {
        Self {
            shape,
            slices: Vec::new(),
            ends: Vec::new(),
        }
    }

    pub fn slices(&self) -> usize {
        self.slices.len()
    }

    fn count(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    /// How many records the newest slice has, and whether any of them is septic.
    pub fn newest(&self) -> (usize, bool) {
        let slice = &self.slices[self.slices.len() - 1];
        (slice.count, slice.has_sepsis)
    }

    pub fn add_slice(&mut self, features: &Features, stays: &[Vec<Row>]) {
        let (most, stride) = (
            stays.iter().map(Vec::len).sum::<usize>(),
            self.shape.stride(),
        );
        let mut slice = Slice {
            rows: Aligned::zeros(most * stride),
            count: 0,
            has_sepsis: false,
        };
        for stay in stays {
            features.each_example(stay, |record, inputs| {
                let Some(label) = record.label else { return };
                let row = &mut slice.rows[slice.count * stride..][..stride];
                for (cell, &input) in row.iter_mut().zip(inputs) {
                    *cell = if input.abs() > NEGLIGIBLE { input } else { 0.0 };
                }
                (row[inputs.len()], row[inputs.len() + 1]) = (1.0, f32::from(label));
                slice.count += 1;
                slice.has_sepsis |= label;
            });
        }
        self.ends.push(self.count() + slice.count);
        self.slices.push(slice);
    }

    /// There must be a record to draw.
    pub fn draws(&self, seed: Seed) -> Draws<'_> {
        let mut random = ChaCha8Rng::from_seed(seed);
        Draws {
            records: self,
            coming: std::array::from_fn(|_| self.draw(&mut random)),
            random,
        }
    }

    /// The later of two picks chooses the record's slice.
    #[inline(always)]
    fn draw(&self, random: &mut ChaCha8Rng) -> Example<'_> {
        let below = |number: u64, bound: usize| (number % bound as u64) as usize;
        let picks = [random.next_u64(), random.next_u64()];
        let slice = match &self.slices[..] {
            [only] => only,
            slices => {
                let later = below(picks[0], self.count()).max(below(picks[1], self.count()));
                &slices[self.ends.partition_point(|&end| end <= later)]
            }
        };
        let record = below(random.next_u64(), slice.count);
        let stride = self.shape.stride();
        &slice.rows[record * stride..][..stride]
    }
}

/// An endless run of records. They are drawn ahead, so that they can be fetched from memory meanwhile.
#[derive(Clone)]
pub struct Draws<'a> {
    records: &'a Records,
    random: ChaCha8Rng,
    pub coming: [Example<'a>; PART_ROWS],
}

impl Draws<'_> {
    /// Passes over the first `count` of the coming records.
    #[inline(always)]
    pub fn advance(&mut self, count: usize) {
        self.coming.copy_within(count.., 0);
        for example in &mut self.coming[PART_ROWS - count..] {
            *example = self.records.draw(&mut self.random);
        }
    }
}
