//! What hubs sign and sites cosign.

use serde::{Deserialize, Serialize};

use crate::Hash;

/// The state of the log at one moment: a "checkpoint" in C2SP's words, which we keep for training.
///
/// A site's signature on a head means: this agrees with all the history that I have seen, and I serve
/// no version that was published before position `floor`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// How many leaves.
    pub size: u64,
    /// Their Merkle root.
    pub root: Hash,
    /// Versions published before this position may no longer serve.
    pub floor: u64,
}

impl Head {
    /// The text that is signed: a <https://c2sp.org/tlog-checkpoint> with one extension line.
    pub fn text(&self, origin: &str) -> String {
        format!("{origin}\n{}\n{}\nfloor {}\n", self.size, self.root, self.floor)
    }
}
