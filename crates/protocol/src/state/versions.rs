//! Where each version was published. There are several a second, so they lie on the shelf, in
//! chains of which only the ends stay in memory.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_transparency::{Shelf, Spool};

use super::paged::Map;
use crate::{Digest, LogIndex, Version};

/// Names that begin with the same so many bits are in one chain. With 20, the chains' ends take at
/// most 10 MB, and a year of four versions a second adds 120 steps to the search for an unknown name.
const CHAIN_BITS: u32 = if cfg!(test) { 6 } else { 20 };

/// An index into [`Versions::published`].
type Place = u32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Versions {
    /// Each with the place of the one before it in its chain.
    published: Spool<(Digest, LogIndex, Option<Place>)>,
    /// The newest of each chain.
    places: Map<u32, Place>,
}

impl Versions {
    pub(super) fn insert(&mut self, name: Digest, log_index: LogIndex) {
        let place = Place::try_from(self.published.len()).expect("that takes decades of versions");
        let earlier = self.places.get(chain_of(name));
        self.published.push((name, log_index, earlier));
        self.places.insert(chain_of(name), place);
    }

    /// Where the version that is [served](Version::is_served_as) under this name was last published.
    pub(super) fn get(&self, served: Digest) -> Option<LogIndex> {
        let at = |place: Option<Place>| self.published.get(place? as usize);
        let chain = |name| {
            let newest = at(self.places.get(chain_of(name)));
            std::iter::successors(newest, |&(.., earlier)| at(earlier))
        };
        let names = [served, Version::name_of_base(served)];
        let mut published = names.into_iter().flat_map(chain);
        let (_, log_index, _) =
            published.find(|&(name, ..)| Version::is_served_as(name, served))?;
        Some(log_index)
    }

    pub(super) fn shelve(&mut self, shelf: &Arc<dyn Shelf>) {
        self.published.shelve(shelf);
    }
}

fn chain_of(name: Digest) -> u32 {
    let [a, b, c, d, ..] = name.0;
    u32::from_be_bytes([a, b, c, d]) >> (u32::BITS - CHAIN_BITS)
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use tamsin_transparency::Ticket;

    use super::*;

    #[derive(Default)]
    struct Pages(Mutex<Vec<Vec<u8>>>);

    impl Shelf for Pages {
        fn put(&self, page: &[u8]) -> Option<Ticket> {
            let mut pages = self.0.lock().unwrap();
            pages.push(page.to_vec());
            Some(pages.len() as Ticket - 1)
        }

        fn get(&self, ticket: Ticket) -> Vec<u8> {
            self.0.lock().unwrap()[ticket as usize].clone()
        }
    }

    #[test]
    fn a_stopgaps_name_leads_to_its_version_and_a_mistyped_name_to_none() {
        let (mut versions, mut name) = (Versions::default(), Digest::of("test", &[]));
        versions.insert(name, 7);
        let some = Version::name_of_some(name, &[Digest([1; 32])]);
        for served in [name, Version::name_of_base(name), some] {
            assert_eq!(versions.get(served), Some(7));
        }
        name.0[31] ^= 1;
        assert_eq!(versions.get(name), None);
    }

    #[test]
    fn shelved_versions_leave_no_index_in_memory() {
        const VERSIONS: LogIndex = 4_096;
        let name = |log_index: LogIndex| Digest::of("test", &[&log_index.to_le_bytes()]);
        let shelf: Arc<dyn Shelf> = Arc::new(Pages::default());
        let mut versions = Versions::default();
        for log_index in 1..=VERSIONS {
            versions.insert(name(log_index), log_index);
            versions.shelve(&shelf);
        }
        versions.insert(name(7), VERSIONS + 1);
        for log_index in 0..=VERSIONS {
            let last = if log_index == 7 {
                VERSIONS + 1
            } else {
                log_index
            };
            assert_eq!(versions.get(name(log_index)), (last > 0).then_some(last));
        }
        let kept = versions.places.starting_at(0).count() as LogIndex;
        assert!(
            kept < VERSIONS / 2,
            "{kept} places of shelved versions stay in memory"
        );
    }
}
