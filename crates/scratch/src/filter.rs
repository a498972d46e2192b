//! A Bloom filter of a fixed size, which spares most reads for the keys that a table lacks.

use std::sync::atomic::{AtomicU64, Ordering};

use xxhash_rust::xxh3::xxh3_64;

/// It lets through one absent key in a hundred at 100,000 rows, and four in ten at a million.
const WORDS: usize = 1 << 15;

/// A table's clones share it, since a further key never makes an answer wrong.
pub(crate) struct Filter(Box<[AtomicU64]>);

impl Default for Filter {
    fn default() -> Self {
        Self((0..WORDS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Filter {
    pub(crate) fn add(&self, key: &[u8]) {
        let (word, bits) = self.place_of(key);
        word.fetch_or(bits, Ordering::SeqCst);
    }

    pub(crate) fn may_have(&self, key: &[u8]) -> bool {
        let (word, bits) = self.place_of(key);
        word.load(Ordering::SeqCst) & bits == bits
    }

    fn place_of(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = xxh3_64(key);
        let bits = (1 << (hash % 64)) | (1 << ((hash >> 6) % 64));
        (&self.0[(hash >> 12) as usize % WORDS], bits)
    }
}
