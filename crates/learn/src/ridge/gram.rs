//! Adds up the products of every two columns over many hours: nearly all the work of training.
//!
//! The columns are integers that fit a byte, so no order of addition and no choice of instructions
//! can change a bit. Hours are stored four to a word, because x86 multiplies and adds four pairs of
//! bytes in one instruction.

use pulp::bytemuck::cast;
use wide::{i16x8, i32x4};

use super::basis::{TERM_LIMIT, whole};
use super::checkpoint::Cell;
use super::triangle;

/// Each batch passes once over the triangle, which is larger than the second-level cache. This is
/// as many hours as still fit that cache themselves.
const HOURS_MAX: usize = 1024;
const _: () = assert!(HOURS_MAX as f32 * TERM_LIMIT * (u8::MAX as f32) < i32::MAX as f32);

const HOURS_PER_WORD: usize = 4;
/// Columns are stored in panels of this many, which is also the width of a tile.
const PANEL: usize = 32;
const TILE_ROWS: usize = 8;

/// x86 takes one side's bytes as unsigned, so a panel has this added to each term.
const BIAS: i32 = 128;
/// Flipping these bits adds that to each of a word's terms, or takes it away.
const TOP_BITS: u32 = 0x8080_8080;

/// A panel's columns at four hours: a word for each column, with an unsigned byte for each hour.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Words([u32; PANEL]);

type Tile = [[i32; PANEL]; TILE_ROWS];

/// Hours of one weight that wait to be added to a triangle together.
pub(super) struct Batch {
    kernel: Kernel,
    weight: i32,
    side: usize,
    hours: usize,
    /// Zeros pad the last panel, and the hours that the last words lack.
    panels: Vec<Vec<Words>>,
}

impl Batch {
    /// A negative `weight` takes hours back out.
    pub fn new(kernel: Kernel, side: usize, weight: i32) -> Self {
        Self {
            kernel,
            weight,
            side,
            hours: 0,
            panels: vec![Vec::new(); side.div_ceil(PANEL)],
        }
    }

    /// Queues an hour's columns, and adds the batch to `cells` if that fills it.
    // Inlined, so that it is compiled anew for each instruction set.
    #[inline(always)]
    pub fn push(&mut self, columns: &[f32], cells: &mut [Cell]) {
        let shift = 8 * (self.hours % HOURS_PER_WORD) as u32;
        let (full_panels, rest) = columns.as_chunks::<PANEL>();
        let mut last_panel = [0.0; PANEL];
        last_panel[..rest.len()].copy_from_slice(rest);
        for (number, panel) in self.panels.iter_mut().enumerate() {
            if shift == 0 {
                panel.push(Words([TOP_BITS; PANEL]));
            }
            let columns = *full_panels.get(number).unwrap_or(&last_panel);
            let Words(words) = &mut panel[self.hours / HOURS_PER_WORD];
            for lane in 0..PANEL {
                words[lane] ^= u32::from(whole(columns[lane]).cast_unsigned()) << shift;
            }
        }
        self.hours += 1;
        if self.hours == HOURS_MAX {
            self.flush(cells);
        }
    }

    /// Adds whatever is queued to `cells`.
    pub fn flush(&mut self, cells: &mut [Cell]) {
        if std::mem::take(&mut self.hours) > 0 {
            self.kernel.add(self, cells);
            self.panels.iter_mut().for_each(Vec::clear);
        }
    }

    /// Goes through the triangle a strip of rows at a time, which is the order of its memory.
    ///
    /// `tile` multiplies a strip's columns with a panel's, and may use what `prepare` has made of them.
    /// The effect of the panel's [`BIAS`] is taken out here.
    // Inlined, so that it is compiled anew for each instruction set.
    #[inline(always)]
    fn add_tiles<Prepared: Default>(
        &self,
        cells: &mut [Cell],
        prepare: impl Fn(&Strip, &mut Prepared),
        tile: impl Fn(&Strip, &Prepared, &[Words]) -> Tile,
    ) {
        let mut sums = [(); TILE_ROWS].map(|()| vec![[0; PANEL]; self.panels.len()]);
        let mut strip = vec![[0; TILE_ROWS]; self.panels[0].len()];
        let mut prepared = Prepared::default();
        for top in (0..self.side).step_by(TILE_ROWS) {
            for (signed, words) in strip.iter_mut().zip(&self.panels[top / PANEL]) {
                *signed = words.0.as_chunks().0[top % PANEL / TILE_ROWS];
                signed.iter_mut().for_each(|word| *word ^= TOP_BITS);
            }
            let totals = totals(&strip);
            prepare(&strip, &mut prepared);
            for (number, panel) in self.panels[..=top / PANEL].iter().enumerate() {
                for (sums, of_tile) in sums.iter_mut().zip(&tile(&strip, &prepared, panel)) {
                    sums[number] = *of_tile;
                }
            }
            for ((row, sums), total) in (top..self.side).zip(&sums).zip(totals) {
                let (excess, weight) = (BIAS * total, i64::from(self.weight));
                for (cell, sum) in cells[triangle::row(row)]
                    .iter_mut()
                    .zip(sums.as_flattened())
                {
                    *cell = i64::from_le_bytes(*cell)
                        .wrapping_add(i64::from(sum.wrapping_sub(excess)).wrapping_mul(weight))
                        .to_le_bytes();
                }
            }
        }
    }
}

/// The words of the few columns that make the rows of a tile, with signed bytes.
type Strip = Vec<[u32; TILE_ROWS]>;

/// The four hours in a word.
#[inline(always)]
fn hours_in(word: u32) -> [i32; HOURS_PER_WORD] {
    let hour = |shift: u32| (word << shift).cast_signed() >> 24;
    [hour(24), hour(16), hour(8), hour(0)]
}

/// The sum of each of a strip's columns over all hours.
#[inline(always)]
fn totals(strip: &Strip) -> [i32; TILE_ROWS] {
    let mut totals = [0_i32; TILE_ROWS];
    for words in strip {
        for (total, word) in totals.iter_mut().zip(words) {
            let [a, b, c, d] = hours_in(*word);
            *total = total.wrapping_add(a + b + c + d);
        }
    }
    totals
}

/// A way to compute tiles that this processor is known to have.
#[derive(Clone, Copy, Debug)]
pub(super) struct Kernel(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    #[cfg(target_arch = "x86_64")]
    Vnni,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    Portable,
}

impl Kernel {
    /// Fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            (
                is_x86_feature_detected!("avx512vnni") && is_x86_feature_detected!("avx512f"),
                Instructions::Vnni,
            ),
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx2"), Instructions::Avx2),
            (true, Instructions::Portable),
        ];
        candidates
            .into_iter()
            .filter_map(|(present, instructions)| present.then_some(Self(instructions)))
    }

    pub fn fastest() -> Self {
        Self::available()
            .next()
            .unwrap_or(Self(Instructions::Portable))
    }

    #[allow(
        unsafe_code,
        reason = "the only way to call code built for instructions found at run time"
    )]
    fn add(self, batch: &Batch, cells: &mut [Cell]) {
        match self.0 {
            // SAFETY: only `available` makes this kernel, having found the features that the
            // function enables.
            #[cfg(target_arch = "x86_64")]
            Instructions::Vnni => unsafe { x86::add_with_vnni(batch, cells) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::add_with_avx2(batch, cells) },
            Instructions::Portable => batch.add_tiles(cells, without_zeros, portable_tile),
        }
    }
}

/// For each column of a strip, the words that are not zero, each after its place. A stay lacks many
/// signals, and passing over their zeros pays unless products are as cheap as with VNNI.
type SparseStrip = [Vec<(u32, u32)>; TILE_ROWS];

/// AVX2 adds two products in 16 bits. They fit if the two signed terms' sizes come to no more than this.
const PAIR_LIMIT: i32 = i16::MAX as i32 / u8::MAX as i32;

/// A word in which a pair of hours is beyond [`PAIR_LIMIT`] is listed as two, each with one hour of each pair.
#[inline(always)]
fn without_zeros(strip: &Strip, sparse: &mut SparseStrip) {
    let mut largest = [0; TILE_ROWS];
    for words in strip {
        for (largest, &word) in largest.iter_mut().zip(words) {
            *largest = larger_pair(word).max(*largest);
        }
    }
    for (column, kept) in sparse.iter_mut().enumerate() {
        kept.resize(strip.len(), (0, 0));
        let (slots, mut count) = (&mut kept[..], 0);
        for (place, words) in (0..).zip(strip) {
            // A branch here would often be mispredicted.
            slots[count] = (place, words[column]);
            count += usize::from(words[column] != 0);
        }
        kept.truncate(count);
        for number in (0..count).take_while(|_| largest[column] > PAIR_LIMIT) {
            let (place, word) = kept[number];
            if larger_pair(word) > PAIR_LIMIT {
                kept[number].1 = word & 0x00ff_00ff;
                kept.push((place, word & 0xff00_ff00));
            }
        }
    }
}

#[inline(always)]
fn larger_pair(word: u32) -> i32 {
    let [a, b, c, d] = hours_in(word);
    (a.abs() + b.abs()).max(c.abs() + d.abs())
}

/// The sums of each column of `strip` times each column of `panel`.
fn portable_tile(_: &Strip, strip: &SparseStrip, panel: &[Words]) -> Tile {
    // The low and the high byte of each half of a word.
    let widen = |halves: i16x8| -> [i16x8; 2] { [(halves << 8_u32) >> 8_u32, halves >> 8_u32] };
    let unsigned = |halves: [i16x8; 2]| halves.map(|bytes| bytes & i16x8::splat(0xff));
    strip.each_ref().map(|column| {
        let mut sums = [i32x4::ZERO; PANEL / 4];
        for &(place, down) in column {
            let [down_low, down_high] = widen(cast([down; 4]));
            let across: [i16x8; PANEL / 4] = cast(panel[place as usize].0);
            for (sum, across) in sums.iter_mut().zip(across) {
                let [low, high] = unsigned([across, across >> 8_u32]);
                *sum += low.dot(down_low) + high.dot(down_high);
            }
        }
        cast(sums)
    })
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use pulp::bytemuck::cast;

    use super::{Batch, Cell, TILE_ROWS, without_zeros};

    #[target_feature(enable = "avx512f,avx512vnni")]
    pub(super) fn add_with_vnni(batch: &Batch, cells: &mut [Cell]) {
        batch.add_tiles(
            cells,
            |_, ()| {},
            |strip, (), panel| {
                let mut sums = [[_mm512_setzero_si512(); 2]; TILE_ROWS];
                for (down, across) in strip.iter().zip(panel) {
                    let across: [__m512i; 2] = cast(across.0);
                    for (sums, down) in sums.iter_mut().zip(down) {
                        let down = _mm512_set1_epi32(down.cast_signed());
                        for (sum, across) in sums.iter_mut().zip(across) {
                            *sum = _mm512_dpbusd_epi32(*sum, across, down);
                        }
                    }
                }
                cast(sums)
            },
        );
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn add_with_avx2(batch: &Batch, cells: &mut [Cell]) {
        let ones = _mm256_set1_epi16(1);
        // Only a closure is compiled with this function's instructions.
        let prepare = |strip: &_, sparse: &mut _| without_zeros(strip, sparse);
        batch.add_tiles(cells, prepare, |_, strip, panel| {
            let mut tile = [[_mm256_setzero_si256(); 4]; TILE_ROWS];
            for (row, column) in tile.iter_mut().zip(strip) {
                let mut sums = *row;
                for &(place, down) in column {
                    let across: [__m256i; 4] = cast(panel[place as usize].0);
                    let down = _mm256_set1_epi32(down.cast_signed());
                    for (sum, across) in sums.iter_mut().zip(across) {
                        let pairs = _mm256_maddubs_epi16(across, down);
                        *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(pairs, ones));
                    }
                }
                *row = sums;
            }
            cast(tile)
        });
    }
}
