//! Erasures that have been asked for, and that the lineages have yet to take in.

use tamsin_protocol::Pseudonym;

/// Erasure orders, taken together.
pub(crate) struct ErasureBatch {
    pub last: u64,
    pub pseudonyms: Vec<Pseudonym>,
}

impl ErasureBatch {
    pub fn add(self, to: &mut Option<Self>) {
        let merged = to.get_or_insert(Self {
            last: 0,
            pseudonyms: Vec::new(),
        });
        merged.last = merged.last.max(self.last);
        merged.pseudonyms.extend(self.pseudonyms);
    }
}
