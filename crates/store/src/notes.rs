//! What a frame has beside the records, in each format that was ever released.
//!
//! ```text
//! TRU5: all that TRF5 has, of a patient whom no load has named since a frame of the first format
//! TRF5: the rows that were given up | all that TRF3 has | the rest of the history | the stated times of
//!       labels, which the first frames of this format lack | if any stay is set aside: those stays, whose
//!       rows lie among the given up ones, and the hours that really were given up
//! TRU3: all that TRG3 has, of a patient whom no load has named since a frame of the first format
//! TRG3: the rows that were given up | all that TRF3 has
//! TRF3: holding | ancestors | likenesses | ages | corrections | history
//! TRF2: the same, but the history ends after the dates, with a time and some former days of each
//!       corrected one
//! TRF1: holding | corrections | the history's versions and visits, unless it has none
//! ```

use std::io::BufWriter;

use serde::Serialize;
use tamsin_protocol::Holding;
use tamsin_protocol::holding::Corrections;

use crate::ages::Ages;
use crate::chart::{Chart, pack};
use crate::dates::DateNotes;
use crate::history::History;
use crate::likeness::Likeness;

/// Begins every frame that this release makes, unless the next one does.
pub(crate) const MAGIC: [u8; 4] = *b"TRF5";
const UNEXPLAINED_MAGIC: [u8; 4] = *b"TRU5";
const THIRD_MAGIC: [u8; 4] = *b"TRF3";
const THIRD_GIVEN_UP_MAGIC: [u8; 4] = *b"TRG3";
const THIRD_UNEXPLAINED_MAGIC: [u8; 4] = *b"TRU3";
const SECOND_MAGIC: [u8; 4] = *b"TRF2";
const FIRST_MAGIC: [u8; 4] = *b"TRF1";

/// Whether a frame of any format can begin so.
pub(crate) fn is_magic(bytes: &[u8]) -> bool {
    let explained = [MAGIC, THIRD_MAGIC, THIRD_GIVEN_UP_MAGIC, SECOND_MAGIC];
    explained.iter().any(|magic| magic == bytes) || is_unexplained(bytes)
}

/// See [`History::is_unexplained`].
pub(crate) fn is_unexplained(magic: &[u8]) -> bool {
    magic == FIRST_MAGIC || magic == THIRD_UNEXPLAINED_MAGIC || magic == UNEXPLAINED_MAGIC
}

pub(crate) struct Notes;

impl History {
    /// The fields that every frame of this release has.
    fn encodable(&self) -> impl Serialize {
        let newer_fields = (
            &self.date_notes,
            &self.corrected,
            &self.later_likenesses,
            self.forgotten_ms,
            self.may_have_padding,
            &self.erased_stays,
            &self.unordered_dates,
            &self.padded_keys,
            &self.aliases,
        );
        let newest_fields = (
            &self.unordered_rows,
            &self.stated,
            &self.names,
            &self.spellings,
            &self.sources,
            &self.onsets,
            &self.labelled_ms,
        );
        (self, newer_fields, newest_fields)
    }

    /// Tells this history from any other. A copy to compare with could take a hundred megabytes.
    pub fn digest(&self) -> blake3::Hash {
        let apart = (&self.set_aside, &self.given_up, self.is_unexplained);
        digest(&(self.encodable(), apart))
    }

    /// The same for the times of its hours and dates alone.
    pub fn digest_of_times(&self) -> blake3::Hash {
        digest(&(&self.times, &self.stated, &self.date_notes))
    }
}

fn digest(fields: &impl Serialize) -> blake3::Hash {
    let hasher = postcard::to_io(fields, BufWriter::new(blake3::Hasher::new()));
    let hasher = hasher.ok().and_then(|buffer| buffer.into_inner().ok());
    hasher.expect("notes are plain data").finalize()
}

impl Notes {
    /// The notes, after the magic that names their format.
    pub fn encode(
        holding: &Holding,
        corrections: &Corrections,
        chart: &Chart,
        given_up: Option<&Chart>,
    ) -> ([u8; 4], Vec<u8>) {
        let for_index = (
            holding,
            &holding.ancestors,
            chart.likenesses(),
            chart.ages(),
        );
        let history = &chart.history;
        let given_up = given_up.map(Chart::encode).unwrap_or_default();
        let notes = (for_index, corrections, history.encodable());
        let magic = match history.is_unexplained {
            true => UNEXPLAINED_MAGIC,
            false => MAGIC,
        };
        let bytes = match history.set_aside.is_empty() {
            true => postcard::to_stdvec(&(given_up, notes)),
            false => postcard::to_stdvec(&(given_up, notes, &history.set_aside, &history.given_up)),
        };
        (magic, bytes.expect("notes are plain data"))
    }

    /// Takes the rows that were given up off the front of `bytes`, and names the format of the rest.
    pub fn take_given_up(magic: [u8; 4], bytes: &mut &[u8]) -> Option<(Chart, [u8; 4])> {
        let format = match magic {
            MAGIC | UNEXPLAINED_MAGIC => MAGIC,
            THIRD_GIVEN_UP_MAGIC | THIRD_UNEXPLAINED_MAGIC => THIRD_MAGIC,
            _ => return Some((Chart::default(), magic)),
        };
        let rows;
        (rows, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some((Chart::decode(rows)?, format))
    }

    /// Takes what the index needs off the front of `bytes`: the holding with its ancestors, the
    /// likenesses, and the ages unless the format has no dates.
    pub fn take_for_index(
        magic: [u8; 4],
        bytes: &mut &[u8],
    ) -> postcard::Result<(Holding, Box<[Likeness]>, Option<Ages>)> {
        let (mut holding, mut rest) = postcard::take_from_bytes::<Holding>(bytes)?;
        holding.predates_marks = magic == FIRST_MAGIC || magic == SECOND_MAGIC;
        let (mut likenesses, mut ages) = (Box::default(), None);
        if magic != FIRST_MAGIC {
            ((holding.ancestors, likenesses), rest) = postcard::take_from_bytes(rest)?;
            (ages, rest) =
                postcard::take_from_bytes(rest).map(|(ages, rest)| (Some(ages), rest))?;
        }
        *bytes = rest;
        Ok((holding, likenesses, ages))
    }

    /// The corrections, and the bytes after them.
    pub fn take_corrections(
        magic: [u8; 4],
        mut bytes: &[u8],
    ) -> postcard::Result<(Corrections, &[u8])> {
        Self::take_for_index(magic, &mut bytes)?;
        postcard::take_from_bytes(bytes)
    }

    pub fn decode_history(magic: [u8; 4], bytes: &[u8]) -> postcard::Result<History> {
        let (_, mut rest) = Self::take_corrections(magic, bytes)?;
        let mut history = History::default();
        if magic == MAGIC || magic == THIRD_MAGIC {
            (history, rest) = postcard::take_from_bytes(rest)?;
            (
                (
                    history.date_notes,
                    history.corrected,
                    history.later_likenesses,
                    history.forgotten_ms,
                    history.may_have_padding,
                    history.erased_stays,
                    history.unordered_dates,
                    history.padded_keys,
                    history.aliases,
                ),
                rest,
            ) = postcard::take_from_bytes(rest)?;
            if magic == MAGIC {
                (
                    (
                        history.unordered_rows,
                        history.stated,
                        history.names,
                        history.spellings,
                        history.sources,
                        history.onsets,
                    ),
                    rest,
                ) = postcard::take_from_bytes(rest)?;
                if !rest.is_empty() {
                    (history.labelled_ms, rest) = postcard::take_from_bytes(rest)?;
                }
                if !rest.is_empty() {
                    (history.set_aside, history.given_up) = postcard::from_bytes(rest)?;
                }
            } else if !rest.is_empty() {
                history.unordered_rows = postcard::from_bytes(rest)?;
            }
        } else if magic == SECOND_MAGIC {
            (history, rest) = postcard::take_from_bytes(rest)?;
            for (encounter, correction) in postcard::from_bytes::<Vec<_>>(rest)? {
                let notes = DateNotes::of_earlier_format(correction);
                history.date_notes.insert(encounter, notes);
            }
            history.assume_dates_were_stated();
        } else if !rest.is_empty() {
            (history.versions, history.visits) = postcard::from_bytes(rest)?;
        }
        if magic != MAGIC {
            history.infer_stated_hours();
        }
        pack(&mut history.times);
        pack(&mut history.sendings);
        pack(&mut history.likenesses);
        pack(&mut history.later_likenesses);
        pack(&mut history.stated);
        pack(&mut history.names);
        history.may_have_padding |= magic == FIRST_MAGIC || magic == SECOND_MAGIC;
        Ok(history)
    }
}
