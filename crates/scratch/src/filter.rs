//! A Bloom filter, which spares nearly all reads for the keys that a file lacks.

use xxhash_rust::xxh3::xxh3_64;

/// With 1.3 bytes for each row, it lets through two absent keys in a hundred.
const ROWS_A_WORD: usize = 6;

pub(crate) struct Filter(Box<[u64]>);

/// A key as every filter sees it.
#[derive(Clone, Copy)]
pub(crate) struct Probe(u64);

impl Probe {
    pub(crate) fn of(key: &[u8]) -> Self {
        Self(xxh3_64(key))
    }

    fn bits(self) -> u64 {
        (0..4).fold(0, |bits, field| bits | 1 << ((self.0 >> (6 * field)) % 64))
    }
}

impl Filter {
    pub(crate) fn for_rows(rows: usize) -> Self {
        Self(vec![0; rows / ROWS_A_WORD + 1].into())
    }

    pub(crate) fn add(&mut self, key: Probe) {
        self.0[self.word_of(key)] |= key.bits();
    }

    pub(crate) fn may_have(&self, key: Probe) -> bool {
        self.0[self.word_of(key)] & key.bits() == key.bits()
    }

    fn word_of(&self, Probe(hash): Probe) -> usize {
        (((hash >> 32) * self.0.len() as u64) >> 32) as usize
    }
}
