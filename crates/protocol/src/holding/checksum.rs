//! A checksum of a set of rows, which can later be recognised inside a larger set.
//!
//! It is the XOR of the rows' keyed hashes. To find it among more rows, those are cut into pieces
//! that are each wholly inside the set or wholly outside, and Gaussian elimination says whether
//! some of the pieces add up to it. A wrong guess at the cuts can only fail to find it. Late rows
//! inside a piece are looked for by adding some single rows to the pieces, in several tries.

use std::ops::Range;

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use super::Stamp;

/// Some of this many terms add up to a given 128 bits by chance once in 2^40 times.
const TERMS_MAX: usize = 88;
/// How many tries look for late rows, and the terms of each. Together they err as seldom.
const TRIES: u64 = 256;
const TERMS_A_TRY: usize = TERMS_MAX - TRIES.ilog2() as usize;
/// With more runs of consecutive hours than this, only whole stays mark their edges, lest the
/// filter fill up.
const RUNS_MAX: usize = 6;

/// How many parts are taken out of a set one at a time. Each costs a search.
const PARTS_MAX: usize = 4;

/// Whether to leave two neighbouring rows uncut.
type IsOnePiece<'a> = &'a dyn Fn(&RowHash, &RowHash) -> bool;

/// One row of one patient.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowHash {
    /// A keyed hash of the patient and the encounter.
    pub stay: u128,
    /// The row's hour.
    pub hour: u32,
    /// A keyed hash of the stay, the hour and all the values.
    pub hash: u128,
}

/// Stands for a set of rows, in a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub(super) sum: u128,
    /// A Bloom filter of the hours at which the set begins or ends, in each stay.
    pub(super) edges: u64,
    pub(super) rows: u32,
}

impl Checksum {
    /// The checksum of `rows`, which are in order of stay and hour.
    pub fn of(rows: &[RowHash]) -> Self {
        let runs = || rows.chunk_by(|a, b| a.stay == b.stay && a.hour + 1 == b.hour);
        let ends =
            |edges, run: &[RowHash]| edges | run[0].edge_before() | run[run.len() - 1].edge_after();
        let edges = if runs().count() <= RUNS_MAX {
            runs().fold(0, ends)
        } else {
            rows.chunk_by(|a, b| a.stay == b.stay).fold(0, ends)
        };
        Self {
            sum: sum(rows),
            edges,
            rows: rows.len() as u32,
        }
    }

    /// Stands for the write-off of what the holding named `stamp` was missing. It has no rows, so it takes the
    /// place of a lost checksum in frames and seals without being one.
    pub(super) fn write_off_mark(stamp: Stamp, withholds: bool) -> Self {
        let mut sum = [u8::MAX; 16];
        sum[..12].copy_from_slice(stamp.to_bytes().as_flattened());
        Self {
            sum: u128::from_le_bytes(sum),
            edges: withholds.into(),
            rows: 0,
        }
    }

    /// Whether such a mark also [withholds](super::Holding::is_withheld) the patient.
    pub(super) fn withholds(self) -> bool {
        self.edges != 0
    }

    pub(super) fn is_in_use(&self) -> bool {
        *self != Self::default()
    }

    pub(super) fn has_rows(&self) -> bool {
        self.rows > 0
    }

    /// Of both sets. A row that is in both drops out of the sum but is counted twice, so that such
    /// a checksum is never found.
    pub(super) fn join(self, other: Self) -> Self {
        Self {
            sum: self.sum ^ other.sum,
            edges: self.edges | other.edges,
            rows: self.rows + other.rows,
        }
    }

    /// What is left of the set without each of `parts`, and without them all, if it has them.
    pub(super) fn without_some_of(self, parts: &[Self]) -> impl Iterator<Item = Self> {
        let all = parts.iter().copied().reduce(Self::join);
        let each = parts.iter().copied().filter(|_| parts.len() > 1);
        all.into_iter()
            .chain(each.take(PARTS_MAX))
            .filter_map(move |part| {
                Some(Self {
                    sum: self.sum ^ part.sum,
                    rows: self.rows.checked_sub(part.rows)?,
                    ..self
                })
            })
    }

    /// Whether every row of the set is among `rows`, or was until one of the `corrections`.
    pub(super) fn is_among(&self, rows: &[RowHash], corrections: &[u128]) -> bool {
        self.find_among(rows, corrections).is_some()
    }

    /// If it is, says of each of `rows` whether it is in the set.
    pub(super) fn find_among(&self, rows: &[RowHash], corrections: &[u128]) -> Option<Vec<bool>> {
        if self.sum == sum(rows) && self.rows as usize == rows.len() {
            return Some(vec![true; rows.len()]);
        }
        let is_marked = |edge| self.edges & edge == edge;
        let finest_first: [IsOnePiece; 4] = [
            &|_, _| false,
            &|a, b| a.stay == b.stay && !is_marked(a.edge_after()) && !is_marked(b.edge_before()),
            &|a, b| a.stay == b.stay,
            &|_, _| true,
        ];
        let cut = |terms_max: usize| {
            let mut ways = finest_first.iter().map(|it| pieces_of(rows, it));
            ways.find(|pieces| pieces.len() + corrections.len() <= terms_max)
                .expect("the last way makes one piece, and corrections are few")
        };
        let pieces = cut(TERMS_MAX);
        let found = self.find_in_pieces(rows, &pieces, &[], corrections);
        if found.is_some() || pieces.len() == rows.len() || rows.len() <= self.rows as usize {
            return found;
        }
        let pieces = cut(TERMS_A_TRY / 2);
        let count = TERMS_A_TRY - pieces.len() - corrections.len();
        (0..TRIES).find_map(|attempt| {
            self.find_in_pieces(rows, &pieces, &singles(rows, count, attempt), corrections)
        })
    }

    /// Finds the set if it is some of the `pieces` of `rows`, with some `singles` added or taken away.
    fn find_in_pieces(
        &self,
        rows: &[RowHash],
        pieces: &[Piece],
        singles: &[usize],
        corrections: &[u128],
    ) -> Option<Vec<bool>> {
        let terms = (pieces.iter().map(|piece| piece.sum))
            .chain(singles.iter().map(|&row| rows[row].hash))
            .chain(corrections.iter().copied());
        solve(terms, self.sum).and_then(|chosen| {
            let ranges = (pieces.iter().map(|piece| piece.rows.clone()))
                .chain(singles.iter().map(|&row| row..row + 1));
            let mut is_inside = vec![false; rows.len()];
            for (_, range) in ranges
                .enumerate()
                .filter(|(term, _)| chosen >> term & 1 == 1)
            {
                is_inside[range].iter_mut().for_each(|row| *row = !*row);
            }
            let count = is_inside.iter().filter(|&&row| row).count();
            (count == self.rows as usize).then_some(is_inside)
        })
    }
}

/// Neighbouring rows, and their sum.
struct Piece {
    rows: Range<usize>,
    sum: u128,
}

fn pieces_of(rows: &[RowHash], is_one_piece: IsOnePiece) -> Vec<Piece> {
    let mut end = 0;
    let piece = |chunk: &[RowHash]| {
        end += chunk.len();
        Piece {
            rows: end - chunk.len()..end,
            sum: sum(chunk),
        }
    };
    rows.chunk_by(is_one_piece).map(piece).collect()
}

/// Up to `count` rows that may be late. The first tries go through them all in order, and the rest
/// draw lots.
fn singles(rows: &[RowHash], count: usize, attempt: u64) -> Vec<usize> {
    let start = attempt as usize * count;
    if start < rows.len() {
        return (start..rows.len().min(start + count)).collect();
    }
    let mut lots = blake3::Hasher::new()
        .update(&attempt.to_le_bytes())
        .finalize_xof();
    let mut drawn = Vec::new();
    while drawn.len() < count.min(rows.len()) {
        let mut lot = [0; 4];
        lots.fill(&mut lot);
        let row = u32::from_le_bytes(lot) as usize % rows.len();
        if !drawn.contains(&row) {
            drawn.push(row);
        }
    }
    drawn
}

impl RowHash {
    fn edge_before(&self) -> u64 {
        edge(self.stay, self.hour.into())
    }

    fn edge_after(&self) -> u64 {
        edge(self.stay, u64::from(self.hour) + 1)
    }
}

/// The filter's three bits for the start of an hour.
fn edge(stay: u128, hour: u64) -> u64 {
    let hash = blake3::hash(&(stay ^ u128::from(hour)).to_le_bytes());
    hash.as_bytes()[..3]
        .iter()
        .fold(0, |bits, byte| bits | 1 << (byte % 64))
}

fn sum(rows: &[RowHash]) -> u128 {
    rows.iter().fold(0, |sum, row| sum ^ row.hash)
}

/// For each row that has other values `after`, the term that turns either version into the other.
pub(super) fn corrections(before: &[RowHash], after: &[RowHash]) -> impl Iterator<Item = u128> {
    let pairs = before.iter().merge_join_by(after, |old, new| {
        (old.stay, old.hour).cmp(&(new.stay, new.hour))
    });
    pairs
        .filter_map(EitherOrBoth::both)
        .map(|(old, new)| old.hash ^ new.hash)
        .filter(|&term| term != 0)
}

/// Which of the `terms` have `target` as their XOR, as a bit for each.
fn solve(terms: impl Iterator<Item = u128>, target: u128) -> Option<u128> {
    // Each sum has a leading bit that all later ones lack, and is kept with the terms that it is
    // made of.
    let reduce = |basis: &[(u128, u128)], start| {
        basis
            .iter()
            .fold(start, |(sum, chosen): (u128, u128), (other, its_terms)| {
                if sum ^ other < sum {
                    (sum ^ other, chosen ^ its_terms)
                } else {
                    (sum, chosen)
                }
            })
    };
    let mut basis = Vec::new();
    for (index, term) in terms.enumerate() {
        basis.push(reduce(&basis, (term, 1 << index)));
    }
    let (rest, chosen) = reduce(&basis, (target, 0));
    (rest == 0).then_some(chosen)
}
