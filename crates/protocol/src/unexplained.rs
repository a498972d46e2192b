//! Patients whom an earlier release stored under an id that no load has named since.
//!
//! Such a release took ids with padding, and numbers that a program had rewritten. Only their hashes are
//! left, so an erasure finds them only by trying spellings. While that search can miss one of a hospital's
//! patients, every completion names that hospital as unsure.

use serde::{Deserialize, Serialize};

/// What may be wrong with the ids of a site's unexplained patients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unexplained {
    /// It has no such patient, or its settings say that no hospital ever loaded a wrong id.
    Nobody,
    /// They may be rewritten numbers, which are found if a request or a link names the real one.
    RewrittenNumbers,
    /// They may also have padding, whose mixtures are too many to try.
    PaddedIds,
}
