//! An ordered set.

use std::fmt;
use std::ops::RangeInclusive;

use crate::{Key, Map, Scratch};

/// So many pseudonyms take about a megabyte.
const KEPT_KEYS: usize = 1 << 15;

/// An ordered set that can move its keys to a [`Scratch`] space. A clone costs what that of a [`Map`] does.
#[derive(Clone)]
pub struct Set<K>(Map<K, ()>);

impl<K: Key> Set<K> {
    /// An empty set that [spills](Self::spill_to).
    pub fn on(scratch: &Scratch) -> Self {
        Self(Map::on(scratch, KEPT_KEYS))
    }

    /// See [`Map::spill_to`].
    pub fn spill_to(&mut self, scratch: &Scratch) {
        self.0.spill_to(scratch, KEPT_KEYS);
    }

    /// Whether it has `key`.
    pub fn contains(&self, key: &K) -> bool {
        self.0.find(*key).is_some()
    }

    /// Adds `key`, and returns whether that is new. [`Extend`] is faster, since it reads nothing.
    pub fn insert(&mut self, key: K) -> bool {
        let is_new = !self.contains(&key);
        self.extend(is_new.then_some(key));
        is_new
    }

    /// Takes `key` out, if it has that.
    pub fn remove(&mut self, key: &K) {
        if self.contains(key) {
            self.0.remove(*key);
        }
    }

    /// Its keys in `range`, in order.
    pub fn range(&self, range: RangeInclusive<K>) -> impl Iterator<Item = K> {
        let keys = self.0.starting_at(*range.start()).map(|(key, ())| key);
        keys.take_while(move |key| key <= range.end())
    }
}

/// The default must be the least key.
impl<K: Key + Default> Set<K> {
    /// Its keys, in order.
    pub fn iter(&self) -> impl Iterator<Item = K> {
        self.0.starting_at(K::default()).map(|(key, ())| key)
    }

    /// The same in parts, each of which is small enough for the memory.
    pub fn parts(&self) -> impl Iterator<Item = Vec<K>> {
        let mut keys = self.iter();
        let parts = std::iter::repeat_with(move || Vec::from_iter(keys.by_ref().take(KEPT_KEYS)));
        parts.take_while(|part| !part.is_empty())
    }

    /// Whether it has no key.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }
}

impl<K> Default for Set<K> {
    fn default() -> Self {
        Self(Map::default())
    }
}

impl<K: Key> Extend<K> for Set<K> {
    fn extend<I: IntoIterator<Item = K>>(&mut self, keys: I) {
        keys.into_iter().for_each(|key| self.0.insert(key, ()));
    }
}

impl<'a, K: Key> Extend<&'a K> for Set<K> {
    fn extend<I: IntoIterator<Item = &'a K>>(&mut self, keys: I) {
        self.extend(keys.into_iter().copied());
    }
}

impl<K: Key> FromIterator<K> for Set<K> {
    fn from_iter<I: IntoIterator<Item = K>>(keys: I) -> Self {
        let mut set = Self::default();
        set.extend(keys);
        set
    }
}

impl<K: Key, const N: usize> From<[K; N]> for Set<K> {
    fn from(keys: [K; N]) -> Self {
        Self::from_iter(keys)
    }
}

impl<K> fmt::Debug for Set<K> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_set().finish_non_exhaustive()
    }
}
