//! The rows of one table in one snapshot of the database.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use serde::Serialize;

use crate::encoding::{decode_row, decode_value, encode_key};
use crate::recent::Recent;
use crate::{Key, Snapshot, TableId, Value};

/// A table remembers at most this many answers of each kind, which is enough for the largest storm.
const RECENT_MAX: usize = 1 << 17;
/// It does not remember a group that has more rows than this.
const SMALL_GROUP_ROWS: usize = 16;
/// Fewer changes than this do not show which rows of a table are busy.
const TELLING_CHANGES_MIN: usize = 4096;
/// A tail that has few of the busy rows shrinks to this many.
const IDLE_TAIL_ROWS: usize = 1024;

type Rows<'a, K, V> = Box<dyn Iterator<Item = (K, V)> + 'a>;

/// The least key of a group, and how many bytes of it all the group's keys share.
type Group<K> = (K, u8);

/// The new value of each row that has changed, or nothing for one that was removed.
pub(crate) type Changes<K, V> = BTreeMap<K, Option<V>>;

pub(crate) struct Saved<K, V> {
    table: TableId,
    snapshot: Arc<dyn Snapshot>,
    tail: Arc<Tail<K, V>>,
    /// How many rows that may have.
    tail_rows_max: usize,
    recent_rows: Recent<K, Option<V>>,
    recent_groups: Recent<Group<K>, Vec<(K, V)>>,
}

/// A copy in memory of the last rows of a table. Those are all the rows of a small table, and the
/// busy ones of a table that is ordered by time.
struct Tail<K, V> {
    rows: Vec<(K, V)>,
    /// The greatest key that may be in the database and not in `rows`.
    floor: Option<K>,
}

impl<K: Key, V: Value> Tail<K, V> {
    fn read(snapshot: &dyn Snapshot, table: TableId, kept: usize) -> io::Result<Self> {
        let prefix = encode_key(table, &());
        let last = snapshot.scan(&prefix, &prefix).rev().take(kept + 1);
        let mut rows: Vec<(K, V)> = last.map(decode_row).try_collect()?;
        rows.reverse();
        Ok(Self::last_of(rows, None, kept))
    }

    fn with(&self, changes: &Changes<K, V>, kept: usize) -> Self {
        let changes = changes.iter().filter(|&(&key, _)| self.covers(key));
        let both = (self.rows.iter()).merge_join_by(changes, |old, new| old.0.cmp(new.0));
        let rows = both.filter_map(|row| match row {
            EitherOrBoth::Left(old) => Some(old.clone()),
            EitherOrBoth::Right((&key, new)) | EitherOrBoth::Both(_, (&key, new)) => {
                Some((key, new.clone()?))
            }
        });
        Self::last_of(rows.collect(), self.floor, kept)
    }

    fn last_of(mut rows: Vec<(K, V)>, floor: Option<K>, kept: usize) -> Self {
        let last_dropped = rows.drain(..rows.len().saturating_sub(kept)).next_back();
        let floor = last_dropped.map(|(key, _)| key).or(floor);
        rows.shrink_to_fit();
        Self { rows, floor }
    }

    fn covers(&self, key: K) -> bool {
        self.floor.is_none_or(|floor| floor < key)
    }

    fn starting_at(&self, least: K) -> &[(K, V)] {
        match self.rows.last() {
            Some((last, _)) if least <= *last => {
                &self.rows[self.rows.partition_point(|(key, _)| *key < least)..]
            }
            _ => &[],
        }
    }

    fn get(&self, key: K) -> Option<&V> {
        let (found, value) = self.starting_at(key).first()?;
        (*found == key).then_some(value)
    }
}

impl<K: Key, V: Value> Saved<K, V> {
    /// The rows of `table` in `snapshot`, of which the last `kept` stay in memory. If `earlier` is
    /// given, they are its rows with its changes.
    pub(crate) fn new(
        table: TableId,
        snapshot: &Arc<dyn Snapshot>,
        kept: usize,
        earlier: Option<(&Self, &Changes<K, V>)>,
    ) -> io::Result<Self> {
        let kept = kept.min(snapshot.kept_rows_max());
        let tail_rows_max =
            earlier.map_or(kept, |(earlier, changes)| earlier.tail_for(changes, kept));
        let tail = earlier.map(|(earlier, changes)| match changes.is_empty() {
            true => Arc::clone(&earlier.tail),
            false => Arc::new(earlier.tail.with(changes, tail_rows_max)),
        });
        // A tail that removals have halved is filled up again.
        let is_filled =
            |tail: &Arc<Tail<K, V>>| tail.floor.is_none() || 2 * tail.rows.len() >= tail_rows_max;
        let tail = match tail.filter(is_filled) {
            Some(tail) => tail,
            None => Arc::new(Tail::read(&**snapshot, table, tail_rows_max)?),
        };
        Ok(Self {
            table,
            snapshot: Arc::clone(snapshot),
            tail,
            tail_rows_max,
            recent_rows: Recent::new(RECENT_MAX.min(kept / 2)),
            recent_groups: Recent::new(RECENT_MAX.min(kept / 2)),
        })
    }

    /// How long the tail should be after these `changes`. A table of random keys that has far outgrown its
    /// tail gains little from it, and would copy it in every save.
    fn tail_for(&self, changes: &Changes<K, V>, kept: usize) -> usize {
        if changes.len() < TELLING_CHANGES_MIN {
            return self.tail_rows_max;
        }
        let in_tail = changes.keys().rev();
        let in_tail = in_tail.take_while(|&&key| self.tail.covers(key)).count();
        match changes.len().checked_div(in_tail) {
            Some(..2) => kept,
            Some(..4) => self.tail_rows_max,
            _ => kept.min(IDLE_TAIL_ROWS),
        }
    }

    #[inline]
    pub(crate) fn get(&self, key: K) -> Option<Cow<'_, V>> {
        match self.tail.covers(key) {
            true => self.tail.get(key).map(Cow::Borrowed),
            false => self.read(key).map(Cow::Owned),
        }
    }

    pub(crate) fn get_once(&self, key: K) -> Option<Cow<'_, V>> {
        if self.tail.covers(key) {
            return self.tail.get(key).map(Cow::Borrowed);
        }
        let value = self.recent_rows.get(key);
        value.unwrap_or_else(|| self.fetch(key)).map(Cow::Owned)
    }

    #[inline(never)]
    fn read(&self, key: K) -> Option<V> {
        self.recent_rows.get(key).unwrap_or_else(|| {
            let value = self.fetch(key);
            self.recent_rows.insert(key, value.clone());
            value
        })
    }

    fn fetch(&self, key: K) -> Option<V> {
        let bytes = self.snapshot.get(&encode_key(self.table, &key));
        let value = bytes.and_then(|bytes| bytes.as_deref().map(decode_value).transpose());
        value.unwrap_or_else(|error| self.snapshot.give_up(error))
    }

    pub(crate) fn snapshot(&self) -> &dyn Snapshot {
        &*self.snapshot
    }

    /// Whether any row is in the database alone.
    pub(crate) fn exceeds_tail(&self) -> bool {
        self.tail.floor.is_some()
    }

    /// The threads that read also find out which rows are `needless`.
    pub(crate) fn read_ahead(
        &self,
        keys: impl Iterator<Item = K>,
        needless: impl Fn(K) -> bool + Sync,
    ) {
        let stored = keys.filter(|&key| !self.tail.covers(key));
        let ask = |key| (!needless(key)).then(|| self.fetch(key));
        self.recent_rows.fill(&*self.snapshot, stored, ask);
    }

    pub(crate) fn await_reading(&self) {
        self.recent_rows.await_fill();
    }

    pub(crate) fn read_groups_ahead(&self, groups: impl Iterator<Item = (K, impl Serialize)>) {
        let stored = groups.filter(|&(least, _)| !self.tail.covers(least));
        let questions = stored.map(|(least, prefix)| self.name_group(least, &prefix));
        self.recent_groups.fill(&*self.snapshot, questions, |name| {
            let rows = Vec::from_iter(self.scan(name).take(SMALL_GROUP_ROWS + 1));
            (rows.len() <= SMALL_GROUP_ROWS).then_some(rows)
        });
    }

    /// Whether memory alone shows that there is no row with this key.
    pub(crate) fn surely_lacks(&self, key: K) -> bool {
        self.tail.covers(key) && self.tail.get(key).is_none()
    }

    /// The rows from `least` on that begin with `prefix`, and perhaps some later ones.
    #[inline]
    pub(crate) fn starting_at(&self, least: K, prefix: &impl Serialize) -> SavedRows<'_, K, V> {
        SavedRows {
            stored: (!self.tail.covers(least))
                .then(|| self.stored_group(least, prefix))
                .flatten(),
            kept: self.tail.starting_at(least).iter(),
        }
    }

    /// The rows from `least` on that begin with `prefix` and come before the tail, if there are any.
    #[inline(never)]
    fn stored_group(&self, least: K, prefix: &impl Serialize) -> Option<Rows<'_, K, V>> {
        let name = self.name_group(least, prefix);
        let rows = match self.recent_groups.get(name) {
            Some(rows) => rows,
            None => {
                let mut rest = self.scan(name);
                let rows = Vec::from_iter(rest.by_ref().take(SMALL_GROUP_ROWS + 1));
                if rows.len() > SMALL_GROUP_ROWS {
                    return Some(Box::new(rows.into_iter().chain(rest)));
                }
                self.recent_groups.insert(name, rows.clone());
                rows
            }
        };
        (!rows.is_empty()).then(|| Box::new(rows.into_iter()) as Rows<K, V>)
    }

    fn name_group(&self, least: K, prefix: &impl Serialize) -> Group<K> {
        let prefix = encode_key(self.table, prefix);
        assert!(
            encode_key(self.table, &least).starts_with(&prefix),
            "a group is named by the first fields of its keys"
        );
        (least, u8::try_from(prefix.len()).expect("keys are short"))
    }

    fn scan(&self, (least, shared): Group<K>) -> Rows<'_, K, V> {
        let least = encode_key(self.table, &least);
        let rows = self
            .snapshot
            .scan(&least, &least[..shared.into()])
            .map(decode_row);
        let rows = rows.map(|row| row.unwrap_or_else(|error| self.snapshot.give_up(error)));
        Box::new(rows.take_while(|&(key, _)| !self.tail.covers(key)))
    }
}

/// Saved rows in order: first from the database, and then from the tail.
pub(crate) struct SavedRows<'a, K, V> {
    stored: Option<Rows<'a, K, V>>,
    kept: std::slice::Iter<'a, (K, V)>,
}

impl<'a, K, V> SavedRows<'a, K, V> {
    pub(crate) fn without_tail(rows: Rows<'a, K, V>) -> Self {
        Self {
            stored: Some(rows),
            kept: [].iter(),
        }
    }
}

impl<K: Key, V: Value> Iterator for SavedRows<'_, K, V> {
    type Item = (K, V);

    #[inline]
    fn next(&mut self) -> Option<(K, V)> {
        if let Some(stored) = &mut self.stored {
            match stored.next() {
                None => self.stored = None,
                row => return row,
            }
        }
        self.kept.next().cloned()
    }
}
