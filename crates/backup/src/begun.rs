//! The note that a restore has begun, beside which no node starts.
//!
//! It is made before the backups are read, which takes most of a restore's time. A machine that is
//! rebooted meanwhile would otherwise start its node on the emptied disk.

use std::fs;
use std::path::{Path, PathBuf};

use tamsin_node::RESTORE_UNDER_WAY;

use crate::error::{At, Result};
use crate::files;
use crate::layout::DATA;

/// Dropping this takes back what it has made, unless the node has been changed since.
pub(crate) struct Begun {
    note: PathBuf,
    is_note_new: bool,
    is_folder_new: bool,
}

impl Begun {
    /// The disks of the node in `folder` must be mounted.
    pub fn note(folder: &Path) -> Result<Self> {
        let (data, note) = (folder.join(DATA), folder.join(DATA).join(RESTORE_UNDER_WAY));
        let begun = Self {
            is_note_new: !files::exists(&note)?,
            is_folder_new: !files::exists(&data)?,
            note,
        };
        files::make_folder(&data)?;
        files::create(&begun.note)?;
        [&*data, folder].into_iter().try_for_each(files::sync)?;
        Ok(begun)
    }

    /// The node is about to be changed, so from now on only [`Self::end`] removes the note.
    pub fn keep(&mut self) {
        (self.is_note_new, self.is_folder_new) = (false, false);
    }

    pub fn end(mut self) -> Result<()> {
        self.keep();
        tamsin_files::remove(&self.note).at(&self.note)
    }
}

impl Drop for Begun {
    fn drop(&mut self) {
        // A note that stays only keeps the node from starting, and its refusal says what to do.
        if self.is_note_new {
            _ = tamsin_files::remove(&self.note);
        }
        if self.is_folder_new {
            _ = fs::remove_dir(tamsin_files::folder_of(&self.note));
        }
    }
}
