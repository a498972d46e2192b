//! What a frame has beside the records, in each format that was ever released.
//!
//! ```text
//! TRF2: holding | ancestors | corrections | history
//! TRF1: holding | corrections | the history's versions and visits, unless it has none
//! ```

use tamsin_protocol::Holding;
use tamsin_protocol::holding::Corrections;

use crate::history::History;

/// Begins every frame that this release makes.
pub(crate) const MAGIC: [u8; 4] = *b"TRF2";
const FIRST_MAGIC: [u8; 4] = *b"TRF1";

/// Whether a frame of any format can begin so.
pub(crate) fn is_magic(bytes: &[u8]) -> bool {
    bytes == MAGIC || bytes == FIRST_MAGIC
}

pub(crate) struct Notes {
    pub holding: Holding,
    pub corrections: Corrections,
    pub history: History,
}

impl Notes {
    pub fn encode(holding: &Holding, corrections: &Corrections, history: &History) -> Vec<u8> {
        let notes = (holding, &holding.ancestors, corrections, history);
        postcard::to_stdvec(&notes).expect("notes are plain data")
    }

    /// The holding with its ancestors, which is all that the index needs, and the other bytes.
    pub fn take_holding(magic: [u8; 4], bytes: &[u8]) -> postcard::Result<(Holding, &[u8])> {
        let (mut holding, mut rest) = postcard::take_from_bytes::<Holding>(bytes)?;
        if magic != FIRST_MAGIC {
            (holding.ancestors, rest) = postcard::take_from_bytes(rest)?;
        }
        Ok((holding, rest))
    }

    pub fn decode(magic: [u8; 4], bytes: &[u8]) -> postcard::Result<Self> {
        let (holding, rest) = Self::take_holding(magic, bytes)?;
        let (corrections, rest) = postcard::take_from_bytes(rest)?;
        let mut history = History::default();
        if magic != FIRST_MAGIC {
            history = postcard::from_bytes(rest)?;
        } else if !rest.is_empty() {
            (history.versions, history.visits) = postcard::from_bytes(rest)?;
        }
        Ok(Self {
            holding,
            corrections,
            history,
        })
    }
}
