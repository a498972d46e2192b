//! An ordered map in three layers: the newest changes, those being saved, and the saved rows.

use std::any::Any;
use std::borrow::Cow;
use std::io;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::encoding::{encode_key_in, encode_value_in};
use crate::saved::{Changes, Saved, SavedRows};
use crate::scratch::Spill;
use crate::{Batch, Key, Scratch, Snapshot, Table, TableId, Tables, Value};

/// An ordered map. Of its saved rows, the last `KEPT` stay in memory too.
///
/// A clone costs nothing. The next change while it lives copies the rows that are not saved.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "K: Key, V: Value")]
pub struct Map<K, V, const KEPT: usize = { 1 << 17 }> {
    id: Option<TableId>,
    unsaved: Arc<Changes<K, V>>,
    #[serde(skip)]
    frozen: Option<Arc<Changes<K, V>>>,
    #[serde(skip)]
    saved: Option<Arc<Saved<K, V>>>,
    /// Takes the place of the last two layers, in a map that is never saved.
    #[serde(skip)]
    spill: Option<Box<Spill>>,
}

impl<K, V, const KEPT: usize> Default for Map<K, V, KEPT> {
    fn default() -> Self {
        Self {
            id: None,
            unsaved: Arc::default(),
            frozen: None,
            saved: None,
            spill: None,
        }
    }
}

impl<K: Key, V: Value, const KEPT: usize> Map<K, V, KEPT> {
    /// An empty map that [spills](Self::spill_to).
    pub fn on(scratch: &Scratch, kept_rows: usize) -> Self {
        let mut map = Self::default();
        map.spill_to(scratch, kept_rows);
        map
    }

    /// From now on, moves the rows in memory to `scratch` whenever there are `kept_rows` of them.
    /// Such a map must not be saved or serialized.
    pub fn spill_to(&mut self, scratch: &Scratch, kept_rows: usize) {
        if self.spill.is_none() {
            self.spill = Spill::new(scratch, kept_rows).map(Box::new);
        }
    }

    /// The value of `key`.
    #[inline]
    pub fn get(&self, key: K) -> Option<V> {
        self.find(key).map(Cow::into_owned)
    }

    /// The same, without copying a value that is in memory.
    #[inline]
    pub fn find(&self, key: K) -> Option<Cow<'_, V>> {
        let change = self.unsaved.get(&key).or_else(|| self.frozen_change(key));
        match change {
            Some(value) => value.as_ref().map(Cow::Borrowed),
            None if let Some(spill) = self.spilled() => spill.get(key).map(Cow::Owned),
            None => self.saved()?.get(key),
        }
    }

    /// The same for a row that is not asked for again, which therefore takes no room among recent answers.
    pub fn find_once(&self, key: K) -> Option<Cow<'_, V>> {
        let change = self.unsaved.get(&key).or_else(|| self.frozen_change(key));
        match (change, self.saved()) {
            (Some(value), _) => value.as_ref().map(Cow::Borrowed),
            (None, Some(saved)) => saved.get_once(key),
            (None, None) => self.spilled()?.get(key).map(Cow::Owned),
        }
    }

    /// The value of `key`, to be changed.
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        if !self.unsaved.contains_key(&key) {
            self.insert(key, self.get(key)?);
        }
        Arc::make_mut(&mut self.unsaved).get_mut(&key)?.as_mut()
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: K, value: V) {
        self.spill_if_due();
        Arc::make_mut(&mut self.unsaved).insert(key, Some(value));
    }

    /// The same for each of `rows`. Many at once are merged with the unsaved rows in one pass, which is
    /// fastest if they are in order.
    pub fn insert_all(&mut self, rows: Vec<(K, V)>) {
        self.change_all(rows.into_iter().map(|(key, value)| (key, Some(value))));
        self.spill_if_due();
    }

    fn change_all(&mut self, changes: impl ExactSizeIterator<Item = (K, Option<V>)>) {
        match changes.len() {
            0 => {}
            count if count > self.unsaved.len() / 4 => {
                Arc::make_mut(&mut self.unsaved).append(&mut changes.collect())
            }
            _ => Arc::make_mut(&mut self.unsaved).extend(changes),
        }
    }

    #[inline]
    fn spill_if_due(&mut self) {
        if let Some(spill) = &mut self.spill
            && self.unsaved.len() >= spill.due_at_rows
        {
            spill.take(&mut self.unsaved);
        }
    }

    /// Removes the row of `key`, if there is one.
    pub fn remove(&mut self, key: K) {
        let is_only_here = self.has_no_older_row(key);
        let unsaved = Arc::make_mut(&mut self.unsaved);
        match is_only_here {
            true => unsaved.remove(&key),
            false => unsaved.insert(key, None),
        };
    }

    /// The same for each of `keys`. It is fastest if they are in order.
    pub fn remove_all(&mut self, keys: Vec<K>) {
        let (only_here, older): (Vec<K>, Vec<K>) =
            (keys.into_iter()).partition(|&key| self.has_no_older_row(key));
        for key in only_here {
            Arc::make_mut(&mut self.unsaved).remove(&key);
        }
        self.change_all(older.into_iter().map(|key| (key, None)));
    }

    /// Whether memory alone shows that only the unsaved rows can have `key`.
    fn has_no_older_row(&self, key: K) -> bool {
        self.frozen_change(key).is_none()
            && self.spilled().is_none()
            && self.saved().is_none_or(|saved| saved.surely_lacks(key))
    }

    /// The rows from `least` on, in order.
    ///
    /// To find the next row it passes over all that were lately removed. So prefer [`Self::group`]
    /// in a table that loses rows.
    #[inline]
    pub fn starting_at(&self, least: K) -> impl Iterator<Item = (K, V)> {
        self.group(least, |_| ())
    }

    /// The rows from `least` on whose keys begin as `least` does, in order. `prefix_of` must give the
    /// first fields of a key, as in `holders.group((patient, SiteId(0)), |key| key.0)`.
    #[inline]
    pub fn group<P: PartialEq + Serialize>(
        &self,
        least: K,
        prefix_of: impl Fn(K) -> P,
    ) -> impl Iterator<Item = (K, V)> {
        let prefix = prefix_of(least);
        let mut unsaved = self.unsaved.range(least..);
        let mut frozen = self.frozen.as_ref().map(|frozen| frozen.range(least..));
        let mut saved = match self.spilled() {
            Some(spill) => Some(SavedRows::without_tail(spill.starting_at(least))),
            None => self.saved().map(|saved| saved.starting_at(least, &prefix)),
        };
        let mut next_unsaved = unsaved.next();
        let mut next_frozen = frozen.as_mut().and_then(Iterator::next);
        let mut next_saved = saved.as_mut().and_then(Iterator::next);
        std::iter::from_fn(move || {
            loop {
                let changed = lesser(
                    next_unsaved.map(|(key, _)| key),
                    next_frozen.map(|(key, _)| key),
                );
                let key = *lesser(changed, next_saved.as_ref().map(|(key, _)| key))?;
                if prefix_of(key) != prefix {
                    return None;
                }
                // Each layer overrules the one before it.
                let mut value = None;
                if let Some((_, found)) = next_saved.take_if(|(found, _)| *found == key) {
                    (value, next_saved) = (Some(found), saved.as_mut().and_then(Iterator::next));
                }
                if let Some((_, found)) = next_frozen.filter(|(found, _)| **found == key) {
                    (value, next_frozen) =
                        (found.clone(), frozen.as_mut().and_then(Iterator::next));
                }
                if let Some((_, found)) = next_unsaved.filter(|(found, _)| **found == key) {
                    (value, next_unsaved) = (found.clone(), unsaved.next());
                }
                if let Some(value) = value {
                    return Some((key, value));
                }
            }
        })
    }

    /// Reads the rows of `keys` side by side, so that asking for each is quick. It changes no answer.
    pub fn read_ahead(&self, keys: impl Iterator<Item = K>) {
        if let Some(saved) = self.saved().filter(|saved| saved.exceeds_tail()) {
            let is_changed =
                |key| self.unsaved.contains_key(&key) || self.frozen_change(key).is_some();
            saved.read_ahead(keys, is_changed);
        }
    }

    /// The same as work for another thread, unless all the rows are in memory.
    ///
    /// What it reads cannot become stale. It is kept with one snapshot, which never changes. Later changes
    /// overrule that snapshot, and the next save leaves it behind.
    pub fn reading_of(&self, keys: impl Iterator<Item = K>) -> Option<Box<dyn FnOnce() + Send>> {
        let saved = self.saved.clone().filter(|saved| saved.exceeds_tail())?;
        let keys = Vec::from_iter(keys);
        (!keys.is_empty())
            .then(|| Box::new(move || saved.read_ahead(keys.into_iter(), |_| false)) as _)
    }

    /// Waits for any [reading](Self::reading_of) that is under way, whose rows would otherwise be read twice.
    pub fn await_reading(&self) {
        self.saved().into_iter().for_each(Saved::await_reading);
    }

    /// [`Self::read_ahead`] for the [group](Self::group) that begins at each of `least_keys`.
    pub fn read_groups_ahead<P: Serialize>(
        &self,
        least_keys: impl Iterator<Item = K>,
        prefix_of: impl Fn(K) -> P,
    ) {
        if let Some(saved) = self.saved().filter(|saved| saved.exceeds_tail()) {
            saved.read_groups_ahead(least_keys.map(|least| (least, prefix_of(least))));
        }
    }

    /// What `work` makes of each job. A map that is saved has its database's threads share the jobs.
    pub fn side_by_side<J: Sync, T: Send + Sync>(
        &self,
        jobs: &[J],
        work: impl Fn(&J) -> T + Sync,
    ) -> Vec<T> {
        let Some(saved) = self.saved().filter(|_| jobs.len() > 1) else {
            return jobs.iter().map(work).collect();
        };
        let results = Vec::from_iter(jobs.iter().map(|_| OnceLock::new()));
        saved.snapshot().run_jobs(jobs.len(), &|index| {
            results[index].get_or_init(|| work(&jobs[index]));
        });
        let results = results.into_iter().map(OnceLock::into_inner);
        results.map(|it| it.expect("every job has run")).collect()
    }

    #[inline]
    fn spilled(&self) -> Option<&Spill> {
        self.spill.as_deref().filter(|spill| spill.has_rows)
    }

    #[inline]
    fn frozen_change(&self, key: K) -> Option<&Option<V>> {
        self.frozen.as_ref()?.get(&key)
    }

    #[inline]
    fn saved(&self) -> Option<&Saved<K, V>> {
        assert!(
            self.saved.is_some() || self.id.is_none() || self.frozen.is_some(),
            "a table that was deserialized must be attached to its database"
        );
        self.saved.as_deref()
    }
}

#[inline]
fn lesser<T: Ord>(one: Option<T>, other: Option<T>) -> Option<T> {
    match (one, other) {
        (Some(one), Some(other)) => Some(one.min(other)),
        (one, other) => one.or(other),
    }
}

impl<K: Key, V: Value, const KEPT: usize> Table for Map<K, V, KEPT> {
    fn id(&self) -> Option<TableId> {
        self.id
    }

    fn take_id(&mut self) -> Option<TableId> {
        self.id.take()
    }

    fn unsaved_rows(&self) -> usize {
        self.unsaved.len()
    }

    fn freeze(&mut self, last_id: &mut TableId) {
        assert!(self.spill.is_none(), "a table that spills cannot be saved");
        self.id.get_or_insert_with(|| {
            *last_id += 1;
            *last_id
        });
        let unsaved = std::mem::take(&mut self.unsaved);
        match &mut self.frozen {
            Some(frozen) => Arc::make_mut(frozen).extend(Arc::unwrap_or_clone(unsaved)),
            None => self.frozen = Some(unsaved),
        }
    }

    fn write(&self, batch: &mut dyn Batch) -> io::Result<()> {
        let frozen = self.id.zip(self.frozen.as_ref());
        let (id, frozen) = frozen.expect("a table is frozen before it is written");
        let (mut key_bytes, mut value_bytes) = (Vec::new(), Vec::new());
        frozen.iter().try_for_each(|(key, value)| {
            let value = (value.as_ref()).map(|value| encode_value_in(&mut value_bytes, value));
            batch.put(encode_key_in(&mut key_bytes, id, key), value)
        })
    }

    fn attach(&mut self, snapshot: &Arc<dyn Snapshot>) -> io::Result<()> {
        // An earlier release may not have listed this table, and then saved its rows with its owner.
        let Some(id) = self.id else { return Ok(()) };
        let earlier = self.saved.as_deref().zip(self.frozen.as_deref());
        self.saved = Some(Arc::new(Saved::new(id, snapshot, KEPT, earlier)?));
        self.frozen = None;
        Ok(())
    }

    fn adopt(&mut self, clone: &dyn Any) {
        let clone: &Self = clone.downcast_ref().expect("one number names one table");
        assert!(clone.frozen.is_none(), "the clone has not been attached");
        (self.frozen, self.saved) = (None, clone.saved.clone());
    }

    fn as_any(&self) -> &dyn Any {
        self
    }
}

impl<K: Key, V: Value, const KEPT: usize> Tables for Map<K, V, KEPT> {
    fn list_tables<'a>(&'a mut self, found: &mut Vec<&'a mut dyn Table>) {
        found.push(self);
    }
}
