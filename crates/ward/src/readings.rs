//! The readings of one stay that can show in its hourly rows.
//!
//! A monitor may report every few seconds, and the model sees only each hour's last value. So only
//! those are kept in memory. If one is taken back, the one before it is found in the patient's file.

use std::collections::{HashMap, HashSet};

use crate::event::{HOUR, Millis, Reading, ReadingKey, Status};

/// Room is taken for so many readings at a time, since doubling would waste a quarter of the memory.
const GROWTH: usize = 64;

#[derive(Default)]
pub struct Readings {
    /// When hour 1 begins. Without it, nothing is kept.
    start: Option<Millis>,
    /// In the order of their keys, each with the time at which it was sent.
    kept: Vec<(Reading, Millis)>,
    /// The results that are taken back at some point. Each is always kept, and displaces no other.
    retracted: HashSet<ReadingKey>,
    /// By column and source, the time of the newest blank that is not kept. It may have overtaken its value.
    newest_blanks: HashMap<(u8, u32), Millis>,
}

impl Readings {
    pub fn new(start: Option<Millis>, retracted: HashSet<ReadingKey>) -> Self {
        Self {
            start,
            kept: Vec::new(),
            retracted,
            newest_blanks: HashMap::new(),
        }
    }

    pub fn start(&self) -> Option<Millis> {
        self.start
    }

    fn find(&self, key: ReadingKey) -> Result<usize, usize> {
        self.kept
            .binary_search_by_key(&key, |(reading, _)| reading.key())
    }

    /// Whether `reading` contradicts nothing that is kept. It can then be added without a look at
    /// the file, even if its message is a repeat.
    pub fn agrees_with(&self, reading: &Reading) -> bool {
        match self.find(reading.key()) {
            Ok(index) => self.kept[index].0 == *reading,
            Err(_) if reading.status.has_value() => {
                self.newest_blanks.get(&(reading.column, reading.source)) < Some(&reading.time)
            }
            Err(_) => reading.status != Status::Deleted,
        }
    }

    pub fn add(&mut self, reading: Reading, sent: Millis) {
        let Some(start) = self.start.filter(|&start| start <= reading.time) else {
            return;
        };
        match self.find(reading.key()) {
            Ok(index) => {
                let (known, known_sent) = self.kept[index];
                let replaces = match known.status.has_value() && reading.status.has_value() {
                    true => (reading.status, sent) >= (known.status, known_sent),
                    false => sent >= known_sent,
                };
                if replaces && known != reading {
                    self.kept[index] = (reading, sent);
                }
            }
            Err(_)
                if reading.status == Status::Blank && !self.retracted.contains(&reading.key()) =>
            {
                let newest = self.newest_blanks.entry((reading.column, reading.source));
                let newest = newest.or_insert(reading.time);
                *newest = reading.time.max(*newest);
            }
            Err(index) => {
                if self.kept.len() == self.kept.capacity() {
                    self.kept.reserve_exact(GROWTH);
                }
                self.kept.insert(index, (reading, sent));
                self.thin(reading.column, reading.time - (reading.time - start) % HOUR);
            }
        }
    }

    /// Drops the readings of one column and hour that a later one hides for good.
    fn thin(&mut self, column: u8, hour_start: Millis) {
        let [first, end] = [hour_start, hour_start + HOUR]
            .map(|time| self.find((column, time, 0)).unwrap_or_else(|index| index));
        let mut latest = None;
        for index in (first..end).rev() {
            let (reading, _) = self.kept[index];
            if !self.retracted.contains(&reading.key())
                && reading.time < *latest.get_or_insert(reading.time)
            {
                self.kept.remove(index);
            }
        }
    }

    /// Those with a value, by column and then oldest first.
    pub fn values(&self) -> impl Iterator<Item = &Reading> {
        let all = self.kept.iter().map(|(reading, _)| reading);
        all.filter(|reading| reading.status.has_value())
    }

    /// A column's newest value.
    pub fn latest(&self, column: u8) -> Option<&Reading> {
        let end = self
            .kept
            .partition_point(|(reading, _)| reading.column <= column);
        let newest_first = self.kept[..end].iter().rev().map(|(reading, _)| reading);
        newest_first
            .take_while(|reading| reading.column == column)
            .find(|reading| reading.status.has_value())
    }
}
