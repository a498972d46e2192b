//! The row from which a saved state is read.

use std::io;

use serde::{Deserialize, Serialize};
use tamsin_ledger::Fingerprint;
use tamsin_state::State;
use tamsin_tables::{Snapshot, TableId};

/// To be raised with any change to what [`State`] holds, or to what old entries add up to. Every hub
/// then replays its whole ledger once, so a release that changes neither leaves it alone.
pub(super) const FORMAT: u32 = 21;
/// The key of the row that has the [`Header`], and after it all of the state that is not in a table.
pub(super) const ROOT_KEY: [u8; 4] = [0; 4];

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub format: u32,
    /// Of the ledger, up to the state's log index.
    pub fingerprint: Fingerprint,
    pub last_table: TableId,
}

/// The header, and the state without the rows of its tables.
pub(super) fn read_root(snapshot: &dyn Snapshot) -> io::Result<Option<(Header, State)>> {
    let Some(root) = snapshot.get(&ROOT_KEY)? else {
        return Ok(None);
    };
    let (header, rest) = postcard::take_from_bytes::<Header>(&root).map_err(io::Error::other)?;
    if header.format != FORMAT {
        let found = header.format;
        let reason = format!("it has format {found}, and this release reads format {FORMAT}");
        return Err(io::Error::other(reason));
    }
    let state = postcard::from_bytes(rest).map_err(io::Error::other)?;
    Ok(Some((header, state)))
}
