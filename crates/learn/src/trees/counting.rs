//! Histograms as counts of bits.
//!
//! An hour's answers to a tree's questions are bits, 512 to a vector. Carry-save adders sum each bit
//! over many hours at about two instructions a vector, where a usual histogram takes one store for each input.
//! The loops are plain, and [`vectorised`](crate::vectors::vectorised) compiles them for each processor.

use pulp::bytemuck::cast;

/// How many inputs a block has.
pub const LANES: usize = 64;
/// How many cuts of each input one tree chooses from: the bits of a byte.
pub const CUTS: usize = 8;
/// How many questions there are about a block.
pub const QUESTIONS: usize = LANES * CUTS;

const WORDS: usize = LANES / 2;

/// The codes of some inputs.
pub type Block = [u8; LANES];

/// The cuts of a block's inputs.
pub type Cuts = [Block; CUTS];

/// One hour's answers to the questions about a block. Each input has a byte, and each cut a bit.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Answers([u16; WORDS]);

/// How many hours answered yes to each question about a block.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Counts(pub [u16; QUESTIONS]);

/// One of the questions that are on offer to a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    pub input: usize,
    /// Which of the input's cuts.
    pub cut: usize,
}

impl Choice {
    /// The one that has this place in a block's [`Counts`].
    #[inline(always)]
    pub fn at(block: usize, place: usize) -> Self {
        let (bit, word) = (place / WORDS, place % WORDS);
        Self {
            input: block * LANES + 2 * word + bit / CUTS,
            cut: bit % CUTS,
        }
    }
}

impl Answers {
    const NONE: Self = Self([0; WORDS]);

    #[inline(always)]
    pub fn of(codes: &Block, cuts: &Cuts) -> Self {
        let mut bytes = [0_u8; LANES];
        for lane in 0..LANES {
            for (bit, cuts) in cuts.iter().enumerate() {
                bytes[lane] |= u8::from(codes[lane] > cuts[lane]) << bit;
            }
        }
        let mut words: [u16; WORDS] = cast(bytes);
        // `map` would not be inlined, and the call would cost more than all the comparisons.
        for word in &mut words {
            *word = u16::from_le(*word);
        }
        Self(words)
    }

    #[inline(always)]
    pub fn is_yes(&self, choice: Choice) -> bool {
        self.0[choice.input % LANES / 2] >> (choice.input % 2 * CUTS + choice.cut) & 1 == 1
    }

    /// Adds two more bits in each place. It keeps the sums' low bits, and gives the carries.
    #[inline(always)]
    fn add(&mut self, a: &Self, b: &Self) -> Self {
        let mut carries = Self::NONE;
        for word in 0..WORDS {
            let (own, a, b) = (self.0[word], a.0[word], b.0[word]);
            carries.0[word] = own & a | (own ^ a) & b;
            self.0[word] = own ^ a ^ b;
        }
        carries
    }
}

impl Counts {
    pub const NONE: Self = Self([0; QUESTIONS]);

    /// Of the chosen hours, which are fewer than 65,536.
    #[inline(always)]
    pub fn of(answers: &[Answers], chosen: &[u16]) -> Self {
        let mut counts = Self::NONE;
        let [mut ones, mut twos, mut fours, mut eights] = [Answers::NONE; 4];
        for group in chosen.chunks(16) {
            let mut hours = [&Answers::NONE; 16];
            for (hour, &chosen) in std::iter::zip(&mut hours, group) {
                *hour = &answers[usize::from(chosen)];
            }
            let mut carried = [Answers::NONE; 2];
            for (eight, hours) in std::iter::zip(&mut carried, hours.as_chunks::<8>().0) {
                let [a, b] = [ones.add(hours[0], hours[1]), ones.add(hours[2], hours[3])];
                let [c, d] = [ones.add(hours[4], hours[5]), ones.add(hours[6], hours[7])];
                *eight = fours.add(&twos.add(&a, &b), &twos.add(&c, &d));
            }
            counts.add(&eights.add(&carried[0], &carried[1]));
        }
        for lower in [eights, fours, twos, ones] {
            counts.0.iter_mut().for_each(|count| *count *= 2);
            counts.add(&lower);
        }
        counts
    }

    #[inline(always)]
    fn add(&mut self, answers: &Answers) {
        for (bit, counts) in self.0.as_chunks_mut::<WORDS>().0.iter_mut().enumerate() {
            for (count, word) in std::iter::zip(counts, &answers.0) {
                *count += word >> bit & 1;
            }
        }
    }
}
