//! Room that lets a stay be purged although another program has filled the disk.
//!
//! That purge first writes the patient's other stays again. The room belongs to an empty file beside each folder
//! of segments. It is renamed to a segment, so the other program never gets the chance to take it. Only such
//! rewrites go into that segment, and the first write that finds the disk roomy again sets new room aside.

use std::path::{Path, PathBuf};

use crate::error::Error;
use crate::folders::{Folders, SegmentId};

/// The room beyond that for the longest frame. It is enough for about 20,000 records.
const FURTHER_BYTES: u64 = 1 << 20;
const NAME: &str = "records-reserve";

fn reserve_beside(folder: &Path) -> PathBuf {
    folder.with_file_name(NAME)
}

#[derive(Default)]
pub(crate) struct Reserve {
    longest_frame_bytes: u64,
    /// Whether each folder is known to have all its room.
    is_whole: bool,
    /// The segment that the room has gone to.
    pub segment: Option<SegmentId>,
}

impl Reserve {
    /// The store has a frame of this length.
    pub fn note_frame(&mut self, length_bytes: u64) {
        // Powers of two keep a growing frame from costing a call at each load.
        if length_bytes > self.longest_frame_bytes {
            self.longest_frame_bytes = length_bytes
                .next_power_of_two()
                .min(length_bytes + FURTHER_BYTES);
            self.is_whole = false;
        }
    }

    pub fn bytes(&self) -> u64 {
        self.longest_frame_bytes + FURTHER_BYTES
    }

    /// Sets the room aside, unless that would eat into a disk's slack. A failure only leaves it to the next call.
    pub fn top_up(&mut self, folders: &Folders) {
        let bytes = self.bytes();
        let reserve = |folder: &PathBuf| folders.disk.reserve(&reserve_beside(folder), bytes);
        self.is_whole = self.is_whole
            || (folders.ensure_same())
                .and_then(|()| folders.ensure_room(bytes))
                .and_then(|()| folders.paths.iter().try_for_each(reserve))
                .is_ok();
    }

    /// Makes the room that of the new segment `id`, on each disk that has it. Another may have room anyway.
    pub fn give_to(&mut self, id: SegmentId, folders: &Folders) -> Result<(), Error> {
        self.is_whole = false;
        for folder in &folders.paths {
            let (from, to) = (reserve_beside(folder), folders.file(folder, id));
            if folders.disk.rename(&from, &to).is_ok() {
                // The former name must never return as that of a file with records.
                folders
                    .disk
                    .sync(from.parent().expect("it lies in a folder"))?;
            }
        }
        Ok(())
    }
}
