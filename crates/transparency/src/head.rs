//! What hubs sign and sites cosign.

use serde::{Deserialize, Serialize};

use crate::Hash;

/// The state of the log at one moment: a "checkpoint" in C2SP's words, a word that here is kept for
/// training.
///
/// A site's signature on a head means: this agrees with all the history that I have seen, and I
/// serve no version that was published before the log index `watermark`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// How many leaves.
    pub size: u64,
    /// Their Merkle root.
    pub root: Hash,
    /// Versions published before this log index may no longer serve.
    pub watermark: u64,
    /// Rises whenever the log is found to have lost entries. Of two heads that contradict each
    /// other, the one of the lower epoch is from a history that is known to be lost.
    pub epoch: u32,
}

impl Head {
    /// The text that is signed: a <https://c2sp.org/tlog-checkpoint> with extension lines.
    pub fn text(&self, origin: &str) -> String {
        let Self {
            size,
            root,
            watermark,
            epoch,
        } = self;
        let epoch = if *epoch > 0 {
            format!("epoch {epoch}\n")
        } else {
            String::new()
        };
        format!("{origin}\n{size}\n{root}\nwatermark {watermark}\n{epoch}")
    }
}
