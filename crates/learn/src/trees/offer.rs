//! Which questions each tree may choose from.

use super::Settings;
use super::counting::{Block, CUTS, Cuts, LANES};
use super::forest::Tree;
use super::hours::{Hours, QUANTILES};
use crate::features::Direction;
use crate::hashing::mix;

/// The number of the cut that an input keeps from the last tree that asked about it. Its other cuts change
/// with every tree, so a good one is found in time, and then stays.
pub const KEPT_CUT: usize = CUTS - 1;

/// The inputs of a tree's first few questions are on offer to the next, so that it can go on with a pattern.
const INPUTS_KEPT: usize = 3;

/// What one tree may ask.
pub struct Offer {
    /// Those of each block.
    pub cuts: Vec<Cuts>,
    /// For each input, which way the tree may respond to it. It is level in those that it may not ask about.
    pub directions: Vec<Direction>,
    /// Inputs whose kept cut is tried as the first question, though it may tell nothing by itself.
    pub openings: Vec<usize>,
}

/// Makes one offer after another.
pub struct Offers<'a> {
    settings: &'a Settings,
    directions: &'a [Direction],
    /// For each block, its inputs' quantiles in rising order.
    quantiles: Vec<[Block; QUANTILES]>,
    kept_cuts: Vec<Block>,
    kept_inputs: Vec<usize>,
    /// The second input of the last tree, if that tree began with one of its openings.
    partner: Option<usize>,
}

impl<'a> Offers<'a> {
    pub fn new(hours: &Hours, directions: &'a [Direction], settings: &'a Settings) -> Self {
        let quantiles = hours.quantiles(settings);
        Self {
            settings,
            directions,
            kept_cuts: quantiles.iter().map(|it| it[QUANTILES / 2]).collect(),
            quantiles,
            kept_inputs: Vec::new(),
            partner: None,
        }
    }

    /// The offer to the tree with this number.
    pub fn to(&self, number: usize, dice: u64) -> Offer {
        const SPACING: usize = QUANTILES / KEPT_CUT;
        let every = self.settings.look_ahead_every;
        let looks_ahead = every > 0 && number.is_multiple_of(every);
        let cuts = std::iter::zip(&self.quantiles, &self.kept_cuts).map(|(quantiles, kept)| {
            std::array::from_fn(|cut| match cut {
                KEPT_CUT if looks_ahead => quantiles[QUANTILES / 2],
                KEPT_CUT => *kept,
                _ => quantiles[cut * SPACING + number % SPACING],
            })
        });
        let is_offered = |input: usize| {
            let die = f32::from(mix(dice, input as u64) as u16) / 65_536.0;
            looks_ahead || die < self.settings.input_share || self.kept_inputs.contains(&input)
        };
        let or_level = |(input, &direction)| match is_offered(input) {
            true => direction,
            false => Direction::Level,
        };
        let usable =
            (0..self.directions.len()).filter(|&it| self.directions[it] != Direction::Level);
        Offer {
            cuts: cuts.collect(),
            directions: self.directions.iter().enumerate().map(or_level).collect(),
            openings: match looks_ahead {
                true => usable.collect(),
                false => self.partner.into_iter().collect(),
            },
        }
    }

    /// Takes note of what a tree has made of its offer.
    pub fn note(&mut self, tree: &Tree, took_an_opening: bool) {
        self.kept_inputs.clear();
        for question in tree.questions.iter().filter(|it| !it.is_idle()) {
            let input = usize::from(question.input);
            self.kept_cuts[input / LANES][input % LANES] = question.cut;
            self.kept_inputs.push(input);
        }
        self.kept_inputs.truncate(INPUTS_KEPT);
        self.partner = self.kept_inputs.get(1).copied().filter(|_| took_an_opening);
    }
}
