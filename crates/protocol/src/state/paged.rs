//! An ordered map whose clones share their memory.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Map<K: Ord + Clone, V: Clone>(OrdMap<K, V>);

impl<K: Ord + Clone, V: Clone> Default for Map<K, V> {
    fn default() -> Self {
        Self(OrdMap::new())
    }
}

impl<K: Ord + Copy, V: Copy> Map<K, V> {
    pub(crate) fn get(&self, key: K) -> Option<V> {
        self.0.get(&key).copied()
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        self.0.insert(key, value);
    }

    pub(crate) fn remove(&mut self, key: K) {
        self.0.remove(&key);
    }

    /// The entries from `least` on, in order.
    pub(crate) fn starting_at(&self, least: K) -> impl Iterator<Item = (K, V)> {
        self.0.range(least..).map(|(&key, &value)| (key, value))
    }
}
