//! A map and a list for what grows with the years. Their pages are shared between clones and copied
//! on write, so a hub can hand its whole state to another thread in a few milliseconds.
//!
//! `imbl::OrdMap` does the same in one and a half times the memory or more: see
//! `journal/libraries-or-handwork.md`. `imbl::Vector` is slow to index: see
//! `journal/the-leaders-thread.md`.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Small enough that an insertion moves little, and large enough that a clone has few pages to
/// count.
const MAP_PAGE: usize = if cfg!(test) { 4 } else { 256 };
/// A map's page grows by this many items at a time. Doubling would waste a third of it.
const MAP_GROWTH: usize = 16;
const LIST_PAGE: usize = MAP_PAGE;

/// An ordered map.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Map<K: Ord, V> {
    /// By the least key that each may hold, which for the first is none.
    pages: BTreeMap<Option<K>, Arc<Page<K, V>>>,
}

/// Keys and values lie apart, so that no padding is needed between them.
#[derive(Clone, Serialize, Deserialize)]
struct Page<K, V> {
    keys: Vec<K>,
    values: Vec<V>,
}

impl<K: Copy, V: Copy> Page<K, V> {
    fn starting_at(&self, start: usize) -> impl Iterator<Item = (K, V)> {
        let keys = self.keys[start..].iter().copied();
        keys.zip(self.values[start..].iter().copied())
    }
}

impl<K: Ord, V> Default for Map<K, V> {
    fn default() -> Self {
        Self {
            pages: [(
                None,
                Arc::new(Page {
                    keys: Vec::new(),
                    values: Vec::new(),
                }),
            )]
            .into(),
        }
    }
}

impl<K: Ord + Copy, V: Copy> Map<K, V> {
    pub(crate) fn get(&self, key: K) -> Option<V> {
        let (_, page) = self.page(key);
        page.keys.binary_search(&key).ok().map(|at| page.values[at])
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        let (_, page) = self.page_mut(key);
        let Page { keys, values } = Arc::make_mut(page);
        let at = match keys.binary_search(&key) {
            Ok(at) => return values[at] = value,
            Err(at) => at,
        };
        insert_tightly(keys, at, key);
        insert_tightly(values, at, value);
        if keys.len() == MAP_PAGE {
            let upper = Page {
                keys: upper_half(keys),
                values: upper_half(values),
            };
            self.pages.insert(Some(upper.keys[0]), Arc::new(upper));
        }
    }

    pub(crate) fn remove(&mut self, key: K) {
        let (&least, page) = self.page_mut(key);
        let Ok(at) = page.keys.binary_search(&key) else {
            return;
        };
        let Page { keys, values } = Arc::make_mut(page);
        remove_tightly(keys, at);
        remove_tightly(values, at);
        if keys.is_empty() && least.is_some() {
            self.pages.remove(&least);
        }
    }

    /// The entries from `least` on, in order.
    pub(crate) fn starting_at(&self, least: K) -> impl Iterator<Item = (K, V)> {
        // Most callers stop within the first page, so the others are looked up only on demand.
        let (first, page) = self.page(least);
        let later = std::iter::once_with(move || self.pages.range((Excluded(first), Unbounded)));
        let start = page.keys.partition_point(|key| *key < least);
        page.starting_at(start)
            .chain(later.flatten().flat_map(|(_, page)| page.starting_at(0)))
    }

    fn page(&self, key: K) -> (&Option<K>, &Arc<Page<K, V>>) {
        // Many maps are empty, and those that are keyed by an erasure's index are busy at their end.
        let last = self.pages.last_key_value();
        last.filter(|(least, _)| **least <= Some(key))
            .or_else(|| self.pages.range(..=Some(key)).next_back())
            .expect("no key is below the first page")
    }

    fn page_mut(&mut self, key: K) -> (&Option<K>, &mut Arc<Page<K, V>>) {
        self.pages
            .range_mut(..=Some(key))
            .next_back()
            .expect("no key is below the first page")
    }
}

/// A list that only grows.
#[derive(Clone, Serialize, Deserialize)]
pub struct List<T> {
    /// All but the last have [`LIST_PAGE`] items.
    pages: Vec<Arc<Vec<T>>>,
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<T: Clone> List<T> {
    /// How many items it has.
    pub fn len(&self) -> usize {
        let pages = self.pages.split_last();
        pages.map_or(0, |(last, full)| full.len() * LIST_PAGE + last.len())
    }

    /// Whether it has no items.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The items, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        self.pages.iter().flat_map(|page| page.iter())
    }

    pub(crate) fn push(&mut self, item: T) {
        match self.pages.last_mut().filter(|last| last.len() < LIST_PAGE) {
            Some(last) => Arc::make_mut(last).push(item),
            None => self.pages.push(Arc::new(vec![item])),
        }
    }
}

impl<T> Index<usize> for List<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.pages[index / LIST_PAGE][index % LIST_PAGE]
    }
}

impl<T: Clone> IndexMut<usize> for List<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut Arc::make_mut(&mut self.pages[index / LIST_PAGE])[index % LIST_PAGE]
    }
}

fn remove_tightly<T>(items: &mut Vec<T>, at: usize) {
    items.remove(at);
    if items.capacity() - items.len() >= 2 * MAP_GROWTH {
        items.shrink_to(items.len() + MAP_GROWTH);
    }
}

fn insert_tightly<T>(items: &mut Vec<T>, at: usize, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(MAP_GROWTH);
    }
    items.insert(at, item);
}

fn upper_half<T>(items: &mut Vec<T>) -> Vec<T> {
    let upper = items.split_off(MAP_PAGE / 2);
    items.shrink_to_fit();
    upper
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_and_all_its_clones_agree_with_a_vector() {
        let (mut list, mut expected, mut clones) = (List::default(), Vec::new(), Vec::new());
        for step in 0..30 {
            clones.push((list.clone(), expected.clone()));
            list.push(step);
            expected.push(step);
            list[step / 3] += 100;
            expected[step / 3] += 100;
        }
        for (list, expected) in clones {
            assert!(list.iter().eq(&expected));
            assert!((0..list.len()).map(|index| list[index]).eq(expected));
        }
    }

    #[test]
    fn a_map_and_all_its_clones_agree_with_the_standard_one() {
        let (mut map, mut expected, mut clones) = (Map::default(), BTreeMap::new(), Vec::new());
        for step in 0..200_u32 {
            map.insert(step * 37 % 101, step);
            expected.insert(step * 37 % 101, step);
            if step % 100 > 50 {
                map.remove(step % 100);
                expected.remove(&(step % 100));
            }
            clones.push((map.clone(), expected.clone()));
        }
        for ((map, expected), key) in clones
            .iter()
            .flat_map(|pair| (0..103).map(move |key| (pair, key)))
        {
            assert_eq!(map.get(key), expected.get(&key).copied());
            assert!(
                map.starting_at(key)
                    .eq(expected.range(key..).map(|(&key, &value)| (key, value)))
            );
        }
    }
}
