//! Room that is set aside so that a stay can be purged although another program has filled the disk.
//!
//! That purge first writes the patient's other stays again. The room belongs to an empty file beside each
//! folder of segments. It is renamed to a segment, so the other program never gets the chance to take it.

use std::path::{Path, PathBuf};

use crate::folders::{Folders, SegmentId};

/// About 20,000 records.
const RESERVE_BYTES: u64 = 1 << 20;
const RESERVE_NAME: &str = "records-reserve";

fn reserve_beside(folder: &Path) -> PathBuf {
    folder.with_file_name(RESERVE_NAME)
}

impl Folders {
    /// Sets the room aside on each disk that has plenty. The next segment is the next try.
    pub(crate) fn top_up_reserves(&self) {
        if self.ensure_room(RESERVE_BYTES).is_ok() {
            for folder in &self.paths {
                _ = self.disk.reserve(&reserve_beside(folder), RESERVE_BYTES);
            }
        }
    }

    /// A new segment that has the reserve of each disk without room for so many `bytes`, if there is such a one.
    pub(crate) fn segment_from_reserves(&self, bytes: u64) -> Option<SegmentId> {
        let is_full =
            |folder: &&PathBuf| self.disk.free_bytes(folder).is_ok_and(|free| free < bytes);
        let full = Vec::from_iter(self.paths.iter().filter(is_full));
        if full.is_empty() || bytes > RESERVE_BYTES {
            return None;
        }
        let (id, mut is_taken) = (SegmentId::new(self.disk.unique_number()), false);
        for folder in full {
            is_taken |= self
                .disk
                .rename(&reserve_beside(folder), &self.file(folder, id))
                .is_ok();
        }
        is_taken.then_some(id)
    }
}
