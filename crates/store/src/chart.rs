//! All of one patient's records, and their compact encoding.

use std::collections::BTreeMap;

use tamsin_protocol::holding::RowHash;
use tamsin_records::{MEASUREMENT_COUNT, Row};

use crate::history::{History, of_hour};
use crate::join::SentHour;
use crate::keys::Secret;

/// A row's mask has a bit for each measurement that is present, and then this one for its label.
const LABEL_BIT: u64 = 1 << MEASUREMENT_COUNT;
const MASK_BYTES: usize = (MEASUREMENT_COUNT + 1).div_ceil(8);
/// The search for a lost checksum has room for no more.
const OTHER_KEYS_MAX: usize = 32;
/// With fewer stays, [`pack`] is not worth its time.
const PACKED_STAYS_MIN: usize = 1_000;

/// A patient's stays, by the keyed hash of their encounter id, which is also the order of training.
#[derive(Default)]
pub struct Chart {
    /// Each stay's rows, in order of hour.
    pub stays: BTreeMap<u128, Vec<Row>>,
    /// Empty, unless it came from [`Frame::chart_with_history`](crate::Frame::chart_with_history).
    pub history: History,
    /// The hours that the load under way has sent, by stay, until it is [signed](Self::sign).
    pub(crate) just_sent: Vec<(u128, SentHour)>,
    /// Whether the table under way is known to be newer than all that the chart has, whatever it states.
    pub is_overruled: bool,
}

impl Chart {
    /// How many rows all the stays have.
    pub fn rows(&self) -> u64 {
        self.stays.values().map(|rows| rows.len() as u64).sum()
    }

    /// Each stay and hour that has a record.
    pub fn hours(&self) -> impl Iterator<Item = (u128, u32)> {
        let stays = self.stays.iter();
        stays.flat_map(|(&encounter, rows)| rows.iter().map(move |row| (encounter, row.hour)))
    }

    /// A stay's rows, which may be none.
    pub(crate) fn stay(&self, encounter: u128) -> &[Row] {
        self.stays.get(&encounter).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn row(&self, encounter: u128, hour: u32) -> Option<&Row> {
        of_hour(self.stay(encounter), hour).first()
    }

    /// Adds or corrects rows of one stay, and says how many were not there already.
    pub fn merge(&mut self, encounter: u128, rows: &[Row]) -> u64 {
        if rows.is_empty() {
            return 0;
        }
        let stay = self.stays.entry(encounter).or_default();
        // Nearly every load brings only later hours, in order.
        let all = stay.last().into_iter().chain(rows);
        if all.is_sorted_by(|earlier, later| earlier.hour < later.hour) {
            stay.extend(rows.iter().map(canonical));
            return rows.len() as u64;
        }
        let (mut changed, mut added) = (0, BTreeMap::new());
        for row in rows.iter().map(canonical) {
            let before = match stay.binary_search_by_key(&row.hour, |held| held.hour) {
                Ok(index) => Some(std::mem::replace(&mut stay[index], row)),
                Err(_) => added.insert(row.hour, row),
            };
            changed += u64::from(before != Some(row));
        }
        // The sort merges two ordered runs in one pass. Inserting each row would move all the later ones.
        stay.extend(added.into_values());
        stay.sort_by_key(|row| row.hour);
        changed
    }

    /// A hash of each row, each removed hour and each date of admission, in order.
    pub fn hashes(&self, secret: &Secret) -> Vec<RowHash> {
        self.hashes_under(secret, |stay| stay)
    }

    /// For each stay that has a padded key too, the XOR of its hashes under both keys.
    pub fn other_keys(&self, secret: &Secret) -> Vec<u128> {
        let sum = |hashes: Vec<RowHash>| hashes.iter().fold(0, |sum, row| sum ^ row.hash);
        let term = |(&own, &padded): (&u128, &u128)| {
            let key_of = |stay| if stay == own { padded } else { stay };
            sum(self.hashes(secret)) ^ sum(self.hashes_under(secret, key_of))
        };
        let keys = self.history.padded_keys.iter();
        keys.take(OTHER_KEYS_MAX).map(term).collect()
    }

    fn hashes_under(&self, secret: &Secret, key_of: impl Fn(u128) -> u128) -> Vec<RowHash> {
        let rows = self.stays.iter().flat_map(|(&stay, rows)| {
            let key = key_of(stay);
            rows.iter().map(move |row| secret.row(key, row))
        });
        let removed = self.removed_hours().map(|(stay, hour)| {
            let mut row = Row::empty(hour);
            row.values.fill(Row::WITHDRAWN);
            secret.row(key_of(stay), &row)
        });
        let dates = self.history.admitted.iter();
        let dates = dates.map(|(&stay, &day)| secret.admission(key_of(stay), day));
        let mut hashes = Vec::with_capacity(self.rows() as usize + dates.len());
        hashes.extend(rows.chain(removed).chain(dates));
        hashes.sort_by_key(|hash| (hash.stay, hash.hour));
        hashes
    }

    /// The stays that `other` lacks, or has with other rows.
    pub fn stays_not_in<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a [Row]> {
        let differs =
            |(encounter, rows): &(&u128, &Vec<Row>)| other.stays.get(encounter) != Some(rows);
        self.stays
            .iter()
            .filter(differs)
            .map(|(_, rows)| rows.as_slice())
    }

    /// Whether any of the rows are among those that a `history` has [given up](History::given_up).
    pub(crate) fn has_rows_given_up_in(&self, history: &History) -> bool {
        let mut hours = history.given_up.iter();
        hours.any(|&(encounter, hour)| self.row(encounter, hour).is_some())
    }

    /// The rows for training, and those that are [given up](History::given_up) or [set aside](History::set_aside),
    /// if there are any of those. A chart that `is_withheld` has none for training.
    pub(crate) fn split(&self, is_withheld: bool) -> Option<[Self; 2]> {
        if self.history.given_up.is_empty() && self.history.set_aside.is_empty() && !is_withheld {
            return None;
        }
        let mut parts = <[Self; 2]>::default();
        for (&encounter, rows) in &self.stays {
            let is_apart = is_withheld || self.history.set_aside.contains(&encounter);
            for row in rows {
                let is_given_up = self.history.given_up.contains(&(encounter, row.hour));
                parts[usize::from(is_given_up || is_apart)].merge(encounter, &[*row]);
            }
        }
        Some(parts)
    }

    /// Most measurements are missing in most hours, so only those present are written.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (encounter, rows) in &self.stays {
            bytes.extend(encounter.to_le_bytes());
            bytes.extend((rows.len() as u32).to_le_bytes());
            for row in rows {
                let columns = row.values.iter().enumerate();
                let mut present = columns.fold(0, |mask, (column, value)| {
                    mask | u64::from(!value.is_nan()) << column
                });
                let label = if row.label == Some(true) {
                    LABEL_BIT
                } else {
                    0
                };
                bytes.extend(row.hour.to_le_bytes());
                bytes.extend(&(present | label).to_le_bytes()[..MASK_BYTES]);
                while present != 0 {
                    bytes.extend(row.values[present.trailing_zeros() as usize].to_le_bytes());
                    present &= present - 1;
                }
            }
        }
        bytes
    }

    /// The stays that [`Self::decode`] would give, without the memory for their rows.
    pub(crate) fn decode_keys(mut bytes: &[u8]) -> Option<Vec<u128>> {
        let mut keys = Vec::new();
        while !bytes.is_empty() {
            keys.push(u128::from_le_bytes(take(&mut bytes)?));
            for _ in 0..u32::from_le_bytes(take(&mut bytes)?) {
                decode_row(&mut bytes)?;
            }
        }
        Some(keys)
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut stays = BTreeMap::new();
        while !bytes.is_empty() {
            let encounter = u128::from_le_bytes(take(&mut bytes)?);
            let count = u32::from_le_bytes(take(&mut bytes)?) as usize;
            let mut rows = Vec::with_capacity(count.min(bytes.len()));
            for _ in 0..count {
                rows.push(decode_row(&mut bytes)?);
            }
            stays.insert(encounter, rows);
        }
        pack(&mut stays);
        Some(Self {
            stays,
            ..Self::default()
        })
    }
}

/// Nearly halves the memory of a long map that was filled in order, which leaves its nodes half empty.
pub(crate) fn pack<V>(map: &mut BTreeMap<u128, V>) {
    if map.len() >= PACKED_STAYS_MIN {
        *map = std::mem::take(map).into_iter().collect();
    }
}

/// The row as it would read back from a disk.
fn canonical(row: &Row) -> Row {
    let values = row
        .values
        .map(|value| if value.is_finite() { value } else { f32::NAN });
    Row {
        hour: row.hour,
        values,
        label: Some(row.label == Some(true)),
    }
}

fn decode_row(bytes: &mut &[u8]) -> Option<Row> {
    let hour = u32::from_le_bytes(take(bytes)?);
    let mask = take::<MASK_BYTES>(bytes)?
        .iter()
        .rev()
        .fold(0, |mask, &byte| mask << 8 | u64::from(byte));
    let mut values = [f32::NAN; MEASUREMENT_COUNT];
    let mut present = mask & !LABEL_BIT;
    while present != 0 {
        values[present.trailing_zeros() as usize] = f32::from_le_bytes(take(bytes)?);
        present &= present - 1;
    }
    Some(Row {
        hour,
        values,
        label: Some(mask & LABEL_BIT != 0),
    })
}

/// Splits `N` bytes off the front.
pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (front, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*front)
}
