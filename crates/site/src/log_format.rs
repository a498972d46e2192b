//! The names of the recovery log's files, and how its heads and notes are stored.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{ListReceipt, Pseudonym, Receipt, SignedHead};
use tamsin_site_rules::Note;

use crate::log_record::{bytes_for, decode, encode};

/// Under the site's data folder.
pub(crate) const FOLDER: &str = "recovery-log";
pub(crate) const HEADS: &str = "heads";
pub(crate) const NOTES: &str = "notes";
pub(crate) const COPIES: &str = "copies";
pub(crate) const CONFIGURATION: &str = "configuration";
pub(crate) const CHECKED_TRAIL: &str = "checked-trail";
pub(crate) const LOSSES: &str = "losses";
pub(crate) const NOTE_BYTES: usize = 112;
/// What a [`Record::Part`] has room for, beside its header and its checksum.
const PART_BYTES: usize = NOTE_BYTES - 12;
/// The notes are read this much at a time.
pub(crate) const PIECE_BYTES: usize = 8_192 * NOTE_BYTES;
/// A record must have room for a link, and so has room for this many pseudonyms.
const ENROLLED_PER_RECORD: usize = 5;
/// A block each, so that a torn write of one slot cannot touch another.
pub(crate) const SLOT_BYTES: usize = 4_096;

#[derive(Serialize, Deserialize)]
pub(crate) struct Slot {
    pub(crate) sequence: u64,
    pub(crate) head: SignedHead,
    /// The bytes of notes that were not durable yet. The head counts only if they turned out to be.
    pub(crate) unsynced: Range<u64>,
}

/// Notes as they are stored.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Receipt(Receipt),
    Enrolled(Vec<Pseudonym>),
    UnknownLoss(bool),
    /// Some of a record that is longer than [`NOTE_BYTES`]. That has its own checksum, which holds only
    /// once all of its parts are joined.
    Part {
        is_first: bool,
        bytes: Vec<u8>,
    },
    List(ListReceipt),
}

impl Record {
    pub(crate) fn pack(notes: &[Note]) -> Vec<Self> {
        let mut records = Vec::new();
        for note in notes {
            match (note.clone(), records.last_mut()) {
                (Note::Receipt(receipt), _) => records.push(Self::Receipt(receipt)),
                (Note::List(list), _) => records.push(Self::List(list)),
                (Note::Enrolled(pseudonym), Some(Self::Enrolled(others)))
                    if others.len() < ENROLLED_PER_RECORD =>
                {
                    others.push(pseudonym)
                }
                (Note::Enrolled(pseudonym), _) => records.push(Self::Enrolled(vec![pseudonym])),
                (Note::UnknownLoss(stands), _) => records.push(Self::UnknownLoss(stands)),
                // They have a file of their own, which does not grow with every load.
                (Note::Confirmed(..), _) => {}
            }
        }
        records
    }

    /// Takes as many times [`NOTE_BYTES`] as it needs.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let whole = encode(self, bytes_for(self).max(NOTE_BYTES));
        if whole.len() == NOTE_BYTES {
            return whole;
        }
        let part = |(at, bytes): (usize, &[u8])| Self::Part {
            is_first: at == 0,
            bytes: bytes.to_vec(),
        };
        let parts = whole.chunks(PART_BYTES).enumerate().map(part);
        parts.flat_map(|part| encode(&part, NOTE_BYTES)).collect()
    }

    /// The notes that end in this record. `joined` carries parts from one call to the next.
    fn unpack(self, joined: &mut Vec<u8>) -> io::Result<Vec<Note>> {
        Ok(match self {
            Self::Receipt(receipt) => vec![Note::Receipt(receipt)],
            Self::List(list) => vec![Note::List(list)],
            Self::Enrolled(pseudonyms) => pseudonyms.into_iter().map(Note::Enrolled).collect(),
            Self::UnknownLoss(stands) => vec![Note::UnknownLoss(stands)],
            Self::Part { is_first, bytes } => {
                if is_first {
                    joined.clear();
                }
                joined.extend(bytes);
                Self::notes_in(joined, &mut Vec::new())?
            }
        })
    }

    /// The same for a record's bytes. A damaged one has none.
    pub(crate) fn notes_in(record: &[u8], joined: &mut Vec<u8>) -> io::Result<Vec<Note>> {
        decode::<Self>(record)?.map_or(Ok(Vec::new()), |record| record.unpack(joined))
    }
}

pub(crate) fn slots_in(heads: &[u8]) -> io::Result<Vec<Option<Slot>>> {
    heads.chunks(SLOT_BYTES).map(decode).collect()
}

/// The last intact head that was written to a file with these bytes.
pub(crate) fn last_head_in(heads: &[u8]) -> io::Result<Option<SignedHead>> {
    let slots = slots_in(heads)?.into_iter().flatten();
    Ok(slots.max_by_key(|slot| slot.sequence).map(|slot| slot.head))
}

/// Shows `visit` every intact note before `end`, and then those in `unsynced`. It has only a piece of
/// the file in memory at a time.
pub(crate) fn each_note_in(
    file: &impl FileExt,
    end: u64,
    unsynced: &[u8],
    mut visit: impl FnMut(Note),
) -> io::Result<()> {
    let is_enough = |note| {
        visit(note);
        false
    };
    notes_from(file, end, unsynced, 0, is_enough).map(drop)
}

/// The same from a `place` on, to the end of the record with a note that `is_enough`. The places of `unsynced`
/// follow `end`. Returns where to go on, if there may be more.
pub(crate) fn notes_from(
    file: &impl FileExt,
    end: u64,
    unsynced: &[u8],
    mut place: u64,
    mut is_enough: impl FnMut(Note) -> bool,
) -> io::Result<Option<u64>> {
    let mut joined = Vec::new();
    while place < end + unsynced.len() as u64 {
        let piece = match place.checked_sub(end) {
            Some(skipped) => Cow::Borrowed(&unsynced[skipped as usize..]),
            None => Cow::Owned(read_piece(file, place..end)?),
        };
        for record in piece.chunks(NOTE_BYTES) {
            let notes = Record::notes_in(record, &mut joined)?;
            place += record.len() as u64;
            let verdicts = notes.into_iter().map(&mut is_enough);
            if verdicts.max() == Some(true) {
                return Ok(Some(place));
            }
        }
    }
    Ok(None)
}

/// The first piece of these `places`. A torn file ends within a record, whose rest then stays zero.
fn read_piece(file: &impl FileExt, places: Range<u64>) -> io::Result<Vec<u8>> {
    let mut piece = vec![0; PIECE_BYTES.min((places.end - places.start) as usize)];
    let (mut rest, mut offset) = (&mut piece[..], places.start);
    while let length @ 1.. = file.read_at(rest, offset)? {
        (rest, offset) = (&mut rest[length..], offset + length as u64);
    }
    Ok(piece)
}
