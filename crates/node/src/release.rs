//! Which release this program is, and so which nodes and folders it can work with.

use std::sync::LazyLock;

use tamsin_protocol::Vocabulary;

use crate::link::Formats;

/// The version in `Cargo.toml`.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The format of what its sites and hubs say to each other.
pub const WIRE_FORMAT: u8 = Formats::SPOKEN.newest;
/// The newest events that its hubs read.
pub const VOCABULARY: u8 = Vocabulary::NEWEST.0;
/// The format of a node's `data/`.
pub const FOLDER_FORMAT: u32 = crate::owner::FORMAT;

/// The version with the formats, which tell apart two builds that were made between releases.
pub fn description() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        format!(
            "{VERSION} (wire format {WIRE_FORMAT}, ledger vocabulary {VOCABULARY}, folder format \
             {FOLDER_FORMAT})"
        )
    });
    &TEXT
}
