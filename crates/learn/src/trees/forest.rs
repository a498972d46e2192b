//! Finished trees: their bytes, and the risks that they give.

use std::f64::consts::LN_2;
use std::sync::Arc;

use tamsin_protocol::Budget;
use tamsin_records::Row;

use crate::ensemble::Ballot;
use crate::features::{Features, INPUT_LIMIT};
use crate::{Error, Model, Vote};

pub const DEPTH_MAX: usize = 6;
pub const LEAVES_MAX: usize = 1 << DEPTH_MAX;
/// So many leaves add up within 32 bits.
pub const TREES_MAX: usize = 10_000;
/// A score is the logarithm of the odds as an integer. It rises by this much when they double.
pub const DOUBLING: i32 = 1024;

/// An input in one byte, on a scale that no patient has shaped. It never falls as the input rises.
#[inline(always)]
pub fn code(input: f32) -> u8 {
    // Adding 2^23 rounds to a whole number, which then lies in the lowest bits.
    const ROUNDER: f32 = 8_388_608.0 + 128.0;
    (input * (126.0 / INPUT_LIMIT) + ROUNDER).to_bits() as u8
}

/// The score of these odds.
pub fn score_of(odds: f64) -> f64 {
    libm::log2(odds) * f64::from(DOUBLING)
}

/// Asks whether an input's [`code`] is above the cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub input: u16,
    pub cut: u8,
}

impl Question {
    /// The answer to this one is always no.
    pub const IDLE: Self = Self {
        input: 0,
        cut: u8::MAX,
    };

    pub fn is_idle(self) -> bool {
        self.cut == u8::MAX
    }
}

/// An oblivious tree: it asks every hour the same questions, and the answers are the bits of the
/// leaf's number, lowest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    pub questions: [Question; DEPTH_MAX],
    pub leaves: [i16; LEAVES_MAX],
}

impl Tree {
    const BYTES: usize = 3 * DEPTH_MAX + 2 * LEAVES_MAX;

    fn score(&self, codes: &[u8]) -> i32 {
        let mut leaf = 0;
        for (level, it) in self.questions.iter().enumerate() {
            leaf |= usize::from(codes[usize::from(it.input)] > it.cut) << level;
        }
        self.leaves[leaf].into()
    }

    fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let (questions, leaves) = bytes.split_at(3 * DEPTH_MAX);
        let question = |[low, high, cut]: [u8; 3]| Question {
            input: u16::from_le_bytes([low, high]),
            cut,
        };
        Self {
            questions: std::array::from_fn(|level| question(questions.as_chunks().0[level])),
            leaves: std::array::from_fn(|leaf| i16::from_le_bytes(leaves.as_chunks().0[leaf])),
        }
    }
}

/// One shard's model.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Forest {
    /// The score before any tree.
    pub start: i16,
    pub trees: Vec<Tree>,
}

impl Forest {
    /// What it takes to serve so many trees.
    pub fn cost(trees: usize) -> Budget {
        Budget {
            relay_bytes: 0,
            memory_bytes: (trees * (Tree::BYTES + size_of::<Tree>())) as u64,
            operations: (trees * (DEPTH_MAX + 1)) as u64,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.start.to_le_bytes().to_vec();
        for tree in &self.trees {
            for Question { input, cut } in tree.questions {
                bytes.extend(input.to_le_bytes().into_iter().chain([cut]));
            }
            bytes.extend(tree.leaves.iter().flat_map(|leaf| leaf.to_le_bytes()));
        }
        bytes
    }

    /// Reads trees that ask about no more than so many `inputs`.
    pub fn decode(bytes: &[u8], inputs: usize) -> Result<Self, Error> {
        let malformed = |why: &str| Error::Malformed(format!("trees: {why}"));
        let whole = (bytes.split_first_chunk()).map(|(start, rest)| (start, rest.as_chunks()));
        let Some((start, (trees, []))) = whole else {
            return Err(malformed("they end in the middle of a tree"));
        };
        if trees.len() > TREES_MAX {
            return Err(malformed("there are too many"));
        }
        let trees = Vec::from_iter(trees.iter().map(Tree::decode));
        let mut questions = trees.iter().flat_map(|tree| tree.questions);
        if questions.any(|it| usize::from(it.input) >= inputs) {
            return Err(malformed("one asks about an input that the features lack"));
        }
        let start = i16::from_le_bytes(*start);
        Ok(Self { start, trees })
    }

    fn risk(&self, codes: &[u8]) -> f32 {
        let sum: i32 = self.trees.iter().map(|tree| tree.score(codes)).sum();
        let doublings = f64::from(sum + i32::from(self.start)) / f64::from(DOUBLING);
        (1.0 / (1.0 + libm::exp(-doublings * LN_2))) as f32
    }
}

/// The forests of a hospital's shards, which vote.
pub struct Ensemble {
    pub features: Arc<Features>,
    pub forests: Vec<Arc<Forest>>,
    pub ballot: Ballot,
}

impl Ensemble {
    /// `inputs` are those of one hour after another.
    fn count(&self, inputs: &[f32]) -> Vec<Vote> {
        let codes = Vec::from_iter(inputs.iter().copied().map(code));
        let hours = || codes.chunks_exact(self.features.width());
        self.ballot.count(hours().len(), |member| {
            hours().map(move |codes| self.forests[member].risk(codes))
        })
    }
}

impl Model for Ensemble {
    fn risk(&self, stay: &[Row]) -> f64 {
        self.count(&self.features.last(stay))[0].risk
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        let votes = self.count(&self.features.all(stay));
        votes.into_iter().map(|vote| vote.risk).collect()
    }
}
