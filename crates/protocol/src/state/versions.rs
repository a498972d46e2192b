//! Where each version was published. There are several a second, so only an index stays in memory.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_transparency::{Shelf, Spool};

use super::paged::Map;
use crate::{Digest, LogIndex};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Versions {
    published: Spool<(Digest, LogIndex)>,
    /// The start of each one's name, and how far its place is from the greatest: newest first.
    places: Map<(u32, u32), ()>,
}

impl Versions {
    pub(super) fn insert(&mut self, name: Digest, log_index: LogIndex) {
        let place = u32::try_from(self.published.len()).expect("that takes decades of versions");
        self.places.insert((start_of(name), u32::MAX - place), ());
        self.published.push((name, log_index));
    }

    /// Where this name was last published.
    pub(super) fn get(&self, name: Digest) -> Option<LogIndex> {
        let start = start_of(name);
        (self.places.starting_at((start, 0)))
            .take_while(|&((other, _), ())| other == start)
            .filter_map(|((_, distance), ())| self.published.get((u32::MAX - distance) as usize))
            .find_map(|(other, log_index)| (other == name).then_some(log_index))
    }

    pub(super) fn shelve(&mut self, shelf: &Arc<dyn Shelf>) {
        self.published.shelve(shelf);
    }
}

fn start_of(name: Digest) -> u32 {
    let [a, b, c, d, ..] = name.0;
    u32::from_le_bytes([a, b, c, d])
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

    /// A known issue: see `journal/hub_growth.md`.
    #[test]
    #[should_panic(expected = "places of shelved versions stay in memory")]
    fn shelved_versions_leave_no_index_in_memory() {
        const VERSIONS: LogIndex = 4_096;
        let name = |log_index: LogIndex| Digest::of("test", &[&log_index.to_le_bytes()]);
        let shelf: Arc<dyn Shelf> = Arc::new(Pages::default());
        let mut versions = Versions::default();
        for log_index in 1..=VERSIONS {
            versions.insert(name(log_index), log_index);
            versions.shelve(&shelf);
        }
        assert_eq!(versions.get(name(1)), Some(1));
        let kept = versions.places.starting_at((0, 0)).count() as LogIndex;
        assert!(
            kept < VERSIONS / 2,
            "{kept} places of shelved versions stay in memory"
        );
    }
}
