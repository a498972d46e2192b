//! Reads a recovery log that [was added](crate::log_folders) to the site's own.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tamsin_files::BLOCK_BYTES;
use tamsin_protocol::{SignedConfiguration, SignedHead};
use tamsin_site_rules::Note;

use crate::chunks::each_chunk;
use crate::copy_log::Frames;
use crate::log_format::{CONFIGURATION, COPIES, HEADS, NOTES, each_note_in, last_head_in};
use crate::log_record::decode;

pub(crate) struct AddedLog {
    folder: PathBuf,
    pub(crate) head: Option<SignedHead>,
    pub(crate) configuration: Option<Arc<SignedConfiguration>>,
    notes: AddedFile,
    pub(crate) copies: Frames<AddedFile>,
    has_unread_blocks: Arc<AtomicBool>,
}

/// What cannot be read of it counts as damage, because the site's own log has all that it must answer for.
pub(crate) struct AddedFile {
    file: Option<File>,
    length: u64,
    has_unread_blocks: Arc<AtomicBool>,
}

impl AddedFile {
    fn open(path: &Path, has_unread_blocks: &Arc<AtomicBool>) -> Self {
        let opened = File::open(path).and_then(|file| Ok((file.metadata()?.len(), file)));
        if opened
            .as_ref()
            .is_err_and(|error| error.kind() != ErrorKind::NotFound)
        {
            has_unread_blocks.store(true, Ordering::Relaxed);
        }
        let (length, file) = opened.ok().unzip();
        Self {
            file,
            length: length.unwrap_or(0),
            has_unread_blocks: Arc::clone(has_unread_blocks),
        }
    }

    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        each_chunk(self, 0, |_, chunk| io::Write::write_all(&mut bytes, chunk))?;
        Ok(bytes)
    }
}

impl FileExt for AddedFile {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        let Some(file) = self.file.as_ref().filter(|_| offset < self.length) else {
            return Ok(0);
        };
        let in_block = (BLOCK_BYTES - offset % BLOCK_BYTES).min(self.length - offset);
        let length = bytes.len().min(in_block as usize);
        let read = file.read_at(bytes, offset);
        read.or_else(|_| file.read_at(&mut bytes[..length], offset))
            .or_else(|_| {
                self.has_unread_blocks.store(true, Ordering::Relaxed);
                bytes[..length].fill(0);
                Ok(length)
            })
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl AddedLog {
    /// Fails only if a later release wrote it.
    pub(crate) fn open(folder: PathBuf) -> io::Result<Self> {
        let has_unread_blocks = Arc::default();
        let open = |name| AddedFile::open(&folder.join(name), &has_unread_blocks);
        let copies = open(COPIES);
        Ok(Self {
            head: last_head_in(&open(HEADS).read_all()?)?,
            configuration: decode(&open(CONFIGURATION).read_all()?)?,
            notes: open(NOTES),
            copies: Frames::new(copies.length, copies),
            has_unread_blocks,
            folder,
        })
    }

    pub(crate) fn each_note(&self, visit: impl FnMut(Note)) -> io::Result<()> {
        each_note_in(&self.notes, self.notes.length, &[], visit)
    }

    /// Deletes it, unless some of it could not be read. The next start then tries that again.
    pub(crate) fn delete(self) {
        let folder = self.folder.display();
        if self.has_unread_blocks.load(Ordering::Relaxed) {
            tracing::error!(%folder, "the disk cannot read part of a recovery log, so that log is kept");
        } else if let Err(error) = fs::remove_dir_all(&self.folder) {
            tracing::warn!(%error, %folder, "cannot delete a recovery log that has been merged");
        }
    }
}
