//! Erasures that have been asked for, and that the lineages have yet to take in.

use tamsin_protocol::Pseudonym;

/// The erasures of one or more calls of [`Engine::erase`](crate::Engine::erase), merged.
pub(crate) struct ErasureBatch {
    /// The number of the latest of those calls.
    pub number: u64,
    pub pseudonyms: Vec<Pseudonym>,
}

impl ErasureBatch {
    /// Joins the batch that is waiting, or else becomes it.
    pub fn merge_into(self, to: &mut Option<Self>) {
        let merged = to.get_or_insert(Self {
            number: 0,
            pseudonyms: Vec::new(),
        });
        merged.number = merged.number.max(self.number);
        merged.pseudonyms.extend(self.pseudonyms);
    }
}
