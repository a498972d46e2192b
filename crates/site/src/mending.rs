//! Lets checksums choose between one of the recovery log's files and its spare.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::log_format::{COPIES, HEADS, NOTE_BYTES, NOTES, SLOT_BYTES};
use crate::log_frame::{ALIGNMENT_BYTES, frame_at};
use crate::log_record::is_intact;

/// So many records are compared at a time.
const RECORDS_AT_ONCE: u64 = 256;

/// The parts of a file that each have a checksum.
#[derive(Clone, Copy)]
pub(crate) enum Units {
    /// Records of this many bytes.
    Records(u64),
    /// The frames of a keeper's copies.
    Frames,
    /// The file is one record.
    Whole,
}

impl Units {
    /// Those of the log's file with this name.
    pub(crate) fn of(name: &str) -> Self {
        match name {
            HEADS => Self::Records(SLOT_BYTES as u64),
            NOTES => Self::Records(NOTE_BYTES as u64),
            COPIES => Self::Frames,
            _ => Self::Whole,
        }
    }

    /// Gives `file` each unit that is intact only in `spare`, and returns whether there was any.
    pub(crate) fn mend(self, file: &File, spare: &File) -> io::Result<bool> {
        let (own_end, end) = (file.metadata()?.len(), spare.metadata()?.len());
        let (mut offset, mut was_mended) = (0, false);
        while offset < end {
            if let Self::Records(bytes) = self {
                let length = (RECORDS_AT_ONCE * bytes).min(end - offset);
                let is_start = offset.is_multiple_of(RECORDS_AT_ONCE * bytes);
                if is_start && read(file, offset, length) == read(spare, offset, length) {
                    offset += length;
                    continue;
                }
            }
            let mut unit = self.intact_at(file, offset, own_end);
            if unit.is_none() {
                unit = self.intact_at(spare, offset, end);
                if let Some(sound) = &unit {
                    file.write_all_at(sound, offset)?;
                    was_mended = true;
                }
            }
            offset += match self {
                Self::Records(bytes) => bytes,
                Self::Frames => unit
                    .map_or(1, |it| it.len() as u64)
                    .next_multiple_of(ALIGNMENT_BYTES),
                Self::Whole if was_mended => return file.set_len(end).map(|()| true),
                Self::Whole => break,
            };
        }
        Ok(was_mended)
    }

    /// The unit that begins there in a file of length `end`, if it can be read and matches its checksum.
    fn intact_at(self, file: &File, offset: u64, end: u64) -> Option<Vec<u8>> {
        match self {
            Self::Records(bytes) => read(file, offset, bytes).filter(|it| is_intact(it)),
            Self::Whole => read(file, 0, end).filter(|it| is_intact(it)),
            Self::Frames => frame_at(file, offset, end).ok()?,
        }
    }
}

fn read(file: &File, offset: u64, length: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
}
