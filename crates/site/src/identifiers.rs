//! From patients' ids, as clients spell them, to pseudonyms.

use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;

use crate::{Error, Site};

impl Site {
    /// The pseudonyms of `ids`, in order, for a request that will be remembered: a load, an erasure
    /// or a link.
    pub async fn identify(&self, ids: &[PatientId]) -> Result<Vec<Pseudonym>, Error> {
        Ok(self.pseudonyms(ids))
    }

    /// The same for a question, which leaves nothing in the ledger.
    pub async fn identify_for_lookup(&self, ids: &[PatientId]) -> Result<Vec<Pseudonym>, Error> {
        Ok(self.pseudonyms(ids))
    }
}
