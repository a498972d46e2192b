//! One patient's records as they lie in a segment file.
//!
//! ```text
//! magic 4 | body length 4 | pseudonym 16 | sequence 8 | rows 4 | fingerprint 16
//!   | notes length 4 | notes | check 16 | body
//! ```
//!
//! The check covers all before it, and the fingerprint covers the body. Both are keyed, so a client
//! cannot send measurements that a scan would take for a frame.

use std::collections::BTreeSet;
use std::sync::Arc;

use tamsin_protocol::holding::Corrections;
use tamsin_protocol::{Holding, Pseudonym};

use crate::ages::Ages;
use crate::chart::{Chart, take};
use crate::keys::Secret;
use crate::likeness::Likeness;
use crate::notes::{MAGIC, Notes, is_magic, is_unexplained};

/// Frames start at multiples of this, which is how a scan finds the next one after damage.
pub(crate) const ALIGNMENT_BYTES: usize = 16;
const HEADER_BYTES: usize = 56;

/// What the index keeps of a frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// A keyed hash of the pseudonym and all the records for training.
    pub fingerprint: u128,
    /// How many of those there are. Training passes over a patient who has none left.
    pub rows: u32,
    /// The same with the rows that were given up or set aside, which training leaves out.
    pub rows_held: u32,
    /// It depends on the order of past loads, so training must never read it.
    pub holding: Holding,
    /// How old the stays are. Training must never read it either.
    pub ages: Ages,
    /// See [`History::is_unexplained`](crate::history::History::is_unexplained).
    pub(crate) is_unexplained: bool,
    /// Those of the patient's stays.
    pub(crate) likenesses: Box<[Likeness]>,
}

/// A patient's encoded records, known to be intact.
#[derive(Clone)]
pub struct Frame {
    /// Whose they are.
    pub pseudonym: Pseudonym,
    /// Greater than that of every frame that the folders had when this one was written. An audit
    /// tells frames apart by it. It can recur in another history, so it makes no frame newer.
    pub sequence: u64,
    /// What the index keeps of them.
    pub summary: Summary,
    /// Names the format of the notes. Compaction moves a frame in the format that it has.
    magic: [u8; 4],
    /// The [`Notes`], encoded. The box spares a copy of what may be tens of megabytes.
    pub(crate) notes: Arc<Box<[u8]>>,
    body: Arc<[u8]>,
}

impl Frame {
    /// Encodes a chart, with the holding and corrections that describe it.
    pub fn new(
        secret: &Secret,
        pseudonym: Pseudonym,
        sequence: u64,
        chart: &Chart,
        notes: &(Holding, Corrections),
    ) -> Self {
        let parts = chart.split(notes.0.is_withheld());
        let (trained, given_up) = match &parts {
            Some([trained, given_up]) => (trained, Some(given_up)),
            None => (chart, None),
        };
        let body = trained.encode();
        let mut holding = notes.0.clone();
        holding.predates_marks = false;
        holding.has_given_up_rows =
            chart.has_rows_given_up_in(&chart.history) && !holding.is_withheld();
        let (magic, notes) = Notes::encode(&holding, &notes.1, chart, given_up);
        let summary = Summary {
            fingerprint: fingerprint(secret, pseudonym, &body),
            rows: trained.rows() as u32,
            rows_held: chart.rows() as u32,
            holding,
            ages: chart.ages(),
            is_unexplained: is_unexplained(&magic),
            likenesses: chart.likenesses(),
        };
        Self {
            pseudonym,
            sequence,
            summary,
            magic,
            notes: Arc::new(notes.into()),
            body: body.into(),
        }
    }

    /// The holding and its corrections.
    pub fn notes(&self) -> (Holding, Corrections) {
        let (corrections, _) =
            self.decode_notes(|magic, bytes| Ok(Notes::take_corrections(magic, bytes)?.0));
        (self.summary.holding.clone(), corrections)
    }

    /// A part of the notes, and the rows that were given up.
    fn decode_notes<T>(&self, part: fn([u8; 4], &[u8]) -> postcard::Result<T>) -> (T, Chart) {
        let mut bytes = &self.notes[..];
        Notes::take_given_up(self.magic, &mut bytes)
            .and_then(|(given_up, magic)| Some((part(magic, bytes).ok()?, given_up)))
            .expect("the check shows that a store wrote this")
    }

    /// Decodes the records for training.
    pub fn chart(&self) -> Chart {
        Chart::decode(&self.body).expect("the fingerprint shows that `Chart::encode` wrote this")
    }

    /// Decodes all the records and their history, for a load to build on.
    pub fn chart_with_history(&self) -> Chart {
        let (history, given_up) = self.decode_notes(Notes::decode_history);
        let mut chart = Chart {
            history,
            ..self.chart()
        };
        chart.history.is_unexplained = self.summary.is_unexplained;
        if self.summary.holding.has_given_up_rows && chart.history.set_aside.is_empty() {
            chart.history.given_up = given_up.hours().collect();
        }
        for (&encounter, rows) in &given_up.stays {
            chart.merge(encounter, rows);
        }
        chart
    }

    /// The id of each stay of which it has a record or a note.
    pub fn stay_ids(&self) -> BTreeSet<Pseudonym> {
        let mut keys = Chart::decode_keys(&self.body).expect("`Chart::encode` wrote this");
        let (history, given_up) = self.decode_notes(Notes::decode_history);
        keys.extend(given_up.stays.into_keys().chain(history.noted_stays()));
        drop(history);
        keys.into_iter()
            .map(|key| self.pseudonym.stay(key))
            .collect()
    }

    /// How much of a segment the frame takes.
    pub fn length_bytes(&self) -> usize {
        self.unpadded_bytes().next_multiple_of(ALIGNMENT_BYTES)
    }

    /// How much of the frame its checks cover. Zeros follow.
    pub(crate) fn unpadded_bytes(&self) -> usize {
        HEADER_BYTES + self.notes.len() + size_of::<u128>() + self.body.len()
    }

    pub(crate) fn write(&self, secret: &Secret, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend(self.magic);
        out.extend((self.body.len() as u32).to_le_bytes());
        out.extend(self.pseudonym.0);
        out.extend(self.sequence.to_le_bytes());
        out.extend(self.summary.rows.to_le_bytes());
        out.extend(self.summary.fingerprint.to_le_bytes());
        out.extend((self.notes.len() as u32).to_le_bytes());
        out.extend_from_slice(&self.notes);
        out.extend(secret.short_hash("frame", &[&out[start..]]).to_le_bytes());
        out.extend_from_slice(&self.body);
        out.resize(start + self.length_bytes(), 0);
    }

    /// Whether an intact frame starts at any byte of `bytes`, as in an archive of segments.
    pub fn is_anywhere_in(secret: &Secret, bytes: &[u8]) -> bool {
        let mut starts = bytes.windows(MAGIC.len()).enumerate();
        starts
            .any(|(start, magic)| is_magic(magic) && Self::parse(secret, &bytes[start..]).is_some())
    }

    /// The frame at the start of `bytes`, if an intact one is there.
    pub(crate) fn parse(secret: &Secret, bytes: &[u8]) -> Option<Self> {
        let mut rest = bytes;
        let magic = take(&mut rest).filter(|magic| is_magic(magic))?;
        let length = u32::from_le_bytes(take(&mut rest)?) as usize;
        let pseudonym = Pseudonym(take(&mut rest)?);
        let sequence = u64::from_le_bytes(take(&mut rest)?);
        let rows = u32::from_le_bytes(take(&mut rest)?);
        let claimed = u128::from_le_bytes(take(&mut rest)?);
        let notes_length = u32::from_le_bytes(take(&mut rest)?) as usize;
        let notes = rest.split_off(..notes_length)?;
        let check = u128::from_le_bytes(take(&mut rest)?);
        let body = rest.get(..length)?;
        let intact = check == secret.short_hash("frame", &[&bytes[..HEADER_BYTES + notes_length]])
            && claimed == fingerprint(secret, pseudonym, body);
        let mut unread = notes;
        let (given_up, format) = intact.then(|| Notes::take_given_up(magic, &mut unread))??;
        let (mut holding, likenesses, ages) = Notes::take_for_index(format, &mut &*unread).ok()?;
        holding.has_given_up_rows = given_up.rows() > 0 && !holding.is_withheld() && {
            let history = Notes::decode_history(format, unread).ok()?;
            history.set_aside.is_empty() || given_up.has_rows_given_up_in(&history)
        };
        let summary = Summary {
            fingerprint: claimed,
            rows,
            rows_held: rows + given_up.rows() as u32,
            holding,
            ages: ages.unwrap_or(Ages {
                earliest: None,
                undated_rows: rows,
            }),
            is_unexplained: is_unexplained(&magic),
            likenesses,
        };
        let frame = Self {
            pseudonym,
            sequence,
            summary,
            magic,
            notes: Arc::new(notes.into()),
            body: body.into(),
        };
        (frame.length_bytes() <= bytes.len()).then_some(frame)
    }
}

fn fingerprint(secret: &Secret, pseudonym: Pseudonym, body: &[u8]) -> u128 {
    secret.short_hash("records", &[&pseudonym.0, body])
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::holding::Load;
    use tamsin_records::Row;

    use super::*;

    #[test]
    fn rows_that_are_set_aside_are_not_taken_for_given_up_ones() {
        let secret = Secret([1; 32]);
        for given_up in [None, Some((1, 0)), Some((2, 1))] {
            let mut chart = Chart::default();
            for stay in [1, 2] {
                chart.merge(stay, &[0, 1].map(Row::empty));
            }
            (chart.history.set_aside, chart.history.given_up) =
                ([2].into(), given_up.into_iter().collect());
            let after = &chart.hashes(&secret);
            let notes = Load {
                after,
                ..Load::default()
            }
            .holding();
            let mut bytes = Vec::new();
            Frame::new(&secret, Pseudonym([3; 16]), 1, &chart, &notes).write(&secret, &mut bytes);
            let frame = Frame::parse(&secret, &bytes).unwrap();
            assert_eq!(frame.summary.holding.has_given_up_rows, given_up.is_some());
            assert_eq!(
                frame.chart().rows(),
                2 - u64::from(given_up == Some((1, 0)))
            );
            let read = frame.chart_with_history();
            assert!(read.history == chart.history && read.encode() == chart.encode());
        }
    }
}
