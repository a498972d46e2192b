//! What a frame has beside the records, in each format that was ever released.
//!
//! ```text
//! TRU3: all that TRG3 has, of a patient whom no load has named since a frame of the first format
//! TRG3: the rows that were given up | all that TRF3 has
//! TRF3: holding | ancestors | likenesses | ages | corrections | history
//! TRF2: the same, but the history ends after the dates, with a time and some former days of each
//!       corrected one
//! TRF1: holding | corrections | the history's versions and visits, unless it has none
//! ```

use tamsin_protocol::Holding;
use tamsin_protocol::holding::Corrections;

use crate::ages::Ages;
use crate::chart::Chart;
use crate::dates::DateNotes;
use crate::history::History;
use crate::likeness::Likeness;

/// Begins every frame that this release makes, unless one of the next two does.
pub(crate) const MAGIC: [u8; 4] = *b"TRF3";
const GIVEN_UP_MAGIC: [u8; 4] = *b"TRG3";
const UNEXPLAINED_MAGIC: [u8; 4] = *b"TRU3";
const SECOND_MAGIC: [u8; 4] = *b"TRF2";
const FIRST_MAGIC: [u8; 4] = *b"TRF1";

/// Whether a frame of any format can begin so.
pub(crate) fn is_magic(bytes: &[u8]) -> bool {
    bytes == MAGIC || bytes == GIVEN_UP_MAGIC || bytes == SECOND_MAGIC || is_unexplained(bytes)
}

/// See [`History::is_unexplained`].
pub(crate) fn is_unexplained(magic: &[u8]) -> bool {
    magic == FIRST_MAGIC || magic == UNEXPLAINED_MAGIC
}

pub(crate) struct Notes {
    pub corrections: Corrections,
    pub history: History,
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
        let newer_fields = (
            &history.date_notes,
            &history.corrected,
            &history.later_likenesses,
            history.forgotten_ms,
            history.may_have_padding,
            &history.erased_stays,
            &history.unordered_dates,
            &history.padded_keys,
            &history.aliases,
        );
        let notes = (for_index, corrections, history, newer_fields);
        let magic = match given_up {
            _ if history.is_unexplained => UNEXPLAINED_MAGIC,
            Some(_) => GIVEN_UP_MAGIC,
            None => MAGIC,
        };
        let bytes = match magic {
            MAGIC => postcard::to_stdvec(&notes),
            _ => postcard::to_stdvec(&(given_up.map(Chart::encode).unwrap_or_default(), notes)),
        };
        // Hardly any frame has these, so the others end without them.
        let bytes = bytes.and_then(|bytes| match history.unordered_rows.is_empty() {
            true => Ok(bytes),
            false => postcard::to_extend(&history.unordered_rows, bytes),
        });
        (magic, bytes.expect("notes are plain data"))
    }

    /// Takes the rows that were given up off the front of `bytes`, and names the format of the rest.
    pub fn take_given_up(magic: [u8; 4], bytes: &mut &[u8]) -> Option<(Chart, [u8; 4])> {
        if magic != GIVEN_UP_MAGIC && magic != UNEXPLAINED_MAGIC {
            return Some((Chart::default(), magic));
        }
        let rows;
        (rows, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some((Chart::decode(rows)?, MAGIC))
    }

    /// Takes what the index needs off the front of `bytes`: the holding with its ancestors, the
    /// likenesses, and the ages unless the format has no dates.
    pub fn take_for_index(
        magic: [u8; 4],
        bytes: &mut &[u8],
    ) -> postcard::Result<(Holding, Box<[Likeness]>, Option<Ages>)> {
        let (mut holding, mut rest) = postcard::take_from_bytes::<Holding>(bytes)?;
        let (mut likenesses, mut ages) = (Box::default(), None);
        if magic != FIRST_MAGIC {
            ((holding.ancestors, likenesses), rest) = postcard::take_from_bytes(rest)?;
            (ages, rest) =
                postcard::take_from_bytes(rest).map(|(ages, rest)| (Some(ages), rest))?;
        }
        *bytes = rest;
        Ok((holding, likenesses, ages))
    }

    pub fn decode(magic: [u8; 4], mut bytes: &[u8]) -> postcard::Result<Self> {
        Self::take_for_index(magic, &mut bytes)?;
        let (corrections, mut rest) = postcard::take_from_bytes(bytes)?;
        let mut history = History::default();
        if magic == MAGIC {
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
            if !rest.is_empty() {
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
        history.may_have_padding |= magic != MAGIC;
        Ok(Self {
            corrections,
            history,
        })
    }
}
