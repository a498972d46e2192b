//! Adds one tree after another, each grown on the hours that those before it predict worst.

use super::Settings;
use super::counting::{Block, LANES};
use super::forest::{DOUBLING, Forest, LEAVES_MAX, Tree, score_of};
use super::growing::{Sample, grow};
use super::hours::{Class, Hours};
use super::offer::Offers;
use crate::ensemble::BASE_RATE;
use crate::features::Direction;
use crate::hashing::mix;
use crate::{Error, Stop};

/// How many hours are scored side by side.
const BATCH: usize = 64;

/// The hours of one label, with their scores by the trees so far.
struct Scored<'a> {
    class: &'a Class,
    /// For each input, the codes of each batch.
    columns: Vec<Vec<[u8; BATCH]>>,
    /// The log-odds of the label that they have. Those that fill up the last batch are never drawn.
    margins: Vec<[i32; BATCH]>,
    keys: Vec<[u32; BATCH]>,
    /// 1 for septic hours, and -1 for the others.
    sign: i32,
    /// The chance that one is drawn if its label was ruled out.
    weight: f32,
    drawn: Vec<u32>,
}

impl<'a> Scored<'a> {
    #[inline(always)]
    fn new(class: &'a Class, blocks: usize, start: i32, sign: i32, weight: f32) -> Self {
        let batches = class.keys.len().div_ceil(BATCH);
        let column = |_| Vec::with_capacity(batches);
        let mut columns = Vec::from_iter((0..blocks * LANES).map(column));
        for batch in class.codes.chunks(BATCH * blocks) {
            for (block, columns) in columns.chunks_exact_mut(LANES).enumerate() {
                let mut square = [[0; LANES]; BATCH];
                std::iter::zip(&mut square, batch[block..].iter().step_by(blocks))
                    .for_each(|(to, codes)| *to = *codes);
                transpose(&mut square);
                std::iter::zip(columns, &square).for_each(|(column, it)| column.push(*it));
            }
        }
        let mut keys = vec![[0; BATCH]; batches];
        keys.as_flattened_mut()[..class.keys.len()].copy_from_slice(&class.keys);
        Self {
            class,
            columns,
            margins: vec![[sign * start; BATCH]; batches],
            keys,
            sign,
            weight,
            drawn: Vec::new(),
        }
    }

    #[inline(always)]
    fn add(&mut self, tree: &Tree, depth: usize) {
        let steps = tree.leaves.map(|leaf| self.sign * i32::from(leaf));
        for (batch, margins) in self.margins.iter_mut().enumerate() {
            let mut leaves = [0_u8; BATCH];
            for question in tree.questions[..depth].iter().rev() {
                let codes = &self.columns[usize::from(question.input)][batch];
                for hour in 0..BATCH {
                    leaves[hour] = 2 * leaves[hour] + u8::from(codes[hour] > question.cut);
                }
            }
            for hour in 0..BATCH {
                margins[hour] += steps[usize::from(leaves[hour]) % LEAVES_MAX];
            }
        }
    }

    /// Draws each hour with a chance in proportion to its gradient, which is the probability that
    /// the trees give to the wrong label.
    #[inline(always)]
    fn draw(&mut self, dice: u32, scale: f32) {
        let (multiplier, limit) = (dice | 1, scale * self.weight * (1 << 24) as f32);
        self.drawn.clear();
        for (batch, (margins, keys)) in std::iter::zip(&self.margins, &self.keys).enumerate() {
            let mut flags = [0_u8; BATCH];
            for hour in 0..BATCH {
                let die = (keys[hour].wrapping_mul(multiplier) >> 8).cast_signed() as f32;
                flags[hour] = u8::from(die * (1.0 + odds(margins[hour])) < limit);
            }
            let gathered = |flags| u64::from_le_bytes(flags).wrapping_mul(0x0102_0408_1020_4080);
            let eights = flags.as_chunks().0.iter();
            let mut bits = eights.fold(0, |bits, &it| bits >> 8 | gathered(it) & 0xff << 56);
            while bits != 0 {
                let hour = (batch * BATCH) as u32 + bits.trailing_zeros();
                self.drawn.push(hour);
                bits &= bits - 1;
            }
        }
        let hours = self.class.keys.len();
        let real = self.drawn.partition_point(|&hour| (hour as usize) < hours);
        self.drawn.truncate(real);
    }
}

/// The odds of a score to within 0.4%, by integer steps on the bits of a float.
#[inline(always)]
fn odds(score: i32) -> f32 {
    let score = score.clamp(-30 * DOUBLING, 30 * DOUBLING);
    let part = score & (DOUBLING - 1);
    let sag = part * (DOUBLING - part) * 11 / 4;
    f32::from_bits((((127 * DOUBLING + score) << 13) - sag).cast_unsigned())
}

/// Interleaving the two halves of a list turns each place's bits by one, so six rounds swap row and column.
#[inline(always)]
fn transpose(square: &mut [Block; BATCH]) {
    let mut other = [[0; LANES]; BATCH];
    for _ in 0..3 {
        interleave(square, &mut other);
        interleave(&other, square);
    }
}

#[inline(always)]
fn interleave(from: &[Block; BATCH], to: &mut [Block; BATCH]) {
    let (first, second) = from.as_flattened().split_at(BATCH * LANES / 2);
    let pairs = to.as_flattened_mut().as_chunks_mut().0;
    for ((pair, &first), &second) in pairs.iter_mut().zip(first).zip(second) {
        *pair = (u16::from(first) | u16::from(second) << 8).to_le_bytes();
    }
}

/// The trees of these hours. They depend on the set of the hours, and not on their order.
#[inline(always)]
pub fn boost(
    hours: &Hours,
    directions: &[Direction],
    settings: &Settings,
    seed: u64,
    stop: &Stop,
) -> Result<Forest, Error> {
    let [others, septic] = &hours.classes;
    let septic_hours = septic.keys.len() as f64;
    let other_hours = hours.records as f64 - septic_hours;
    let start = score_of((septic_hours + 1.0) / (other_hours + 1.0 / BASE_RATE)) as i16;
    let mut trees = Vec::new();
    if others.keys.is_empty() || septic.keys.is_empty() {
        return Ok(Forest { start, trees });
    }
    // While trees are grown, the odds are those of a world with so many times more septic hours.
    let weighted = i32::from(start) + score_of(settings.septic_weight.into()) as i32;
    let weight = settings.one_in as f32 / settings.septic_weight as f32;
    let mut classes = [
        Scored::new(others, hours.blocks, weighted, -1, weight),
        Scored::new(septic, hours.blocks, weighted, 1, 1.0),
    ];
    let mut offers = Offers::new(hours, directions, settings);
    let (mut samples, mut scale) = (<[Sample; 2]>::default(), 1.0_f32);
    while trees.len() < settings.trees {
        stop.check()?;
        let dice = mix(seed, trees.len() as u64);
        let mut drawn = 0;
        for class in &mut classes {
            class.draw(dice as u32, scale);
            drawn += class.drawn.len();
        }
        scale = (scale * settings.draws as f32 / drawn.max(1) as f32).min(1.0);
        if drawn > 2 * settings.draws {
            continue;
        }
        let offer = offers.to(trees.len(), dice);
        for (sample, class) in std::iter::zip(&mut samples, &classes) {
            sample.fill(class.class, &class.drawn, &offer.cuts);
        }
        let (tree, took_an_opening) = grow(&mut samples, &offer, settings);
        offers.note(&tree, took_an_opening);
        for class in &mut classes {
            class.add(&tree, settings.depth);
        }
        trees.push(tree);
    }
    Ok(Forest { start, trees })
}
