//! What both ends of a copy need.

use std::io;

use serde::{Deserialize, Serialize};
use tamsin_protocol::LogIndex;

/// What a hub that is called says first. One that has no database to offer hangs up.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::database) struct Offer {
    pub format: u32,
    pub log_index: LogIndex,
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(in crate::database) enum Wish {
    /// The files that were offered.
    Files,
    /// A digest at this log index or later. The answers are empty until it is ready.
    Digest { from: LogIndex },
}

pub(in crate::database) async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
