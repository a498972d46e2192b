//! A list that grows with every entry of a log, and so cannot stay in memory for ever.
//!
//! Its owner hands it a [`Shelf`] now and then, and it leaves its full pages there. Without one it
//! is an ordinary list, and does no I/O.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use serde::de::{DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const PAGE_ITEMS: usize = 64;
/// More than a Merkle proof needs, which is a page for each level.
const CACHED_PAGES: usize = 48;

/// Where a page lies on a [`Shelf`], in the shelf's own terms.
pub type Ticket = u64;

/// Keeps pages outside memory, for as long as it lives.
pub trait Shelf: Send + Sync {
    /// Nothing if there is no room now.
    fn put(&self, page: &[u8]) -> Option<Ticket>;
    /// The very bytes that were put. A shelf that has lost them must not return.
    fn get(&self, ticket: Ticket) -> Vec<u8>;
}

thread_local!(static READING_ONTO: RefCell<Option<Arc<dyn Shelf>>> = const { RefCell::new(None) });

/// Every [`Spool`] that `read` deserializes goes to `shelf` page by page, and is never whole in
/// memory.
pub fn shelving_while_reading<T>(shelf: &Arc<dyn Shelf>, read: impl FnOnce() -> T) -> T {
    let before = READING_ONTO.replace(Some(Arc::clone(shelf)));
    let value = read();
    READING_ONTO.set(before);
    value
}

/// An append-only list that is cheap to clone. It is serialized as a plain list.
#[derive(Clone)]
pub struct Spool<T: Clone> {
    shelved: Option<Shelved<T>>,
    /// The items after those.
    recent: imbl::Vector<T>,
}

/// The first pages, and how to read them. Their tickets go to the shelf in turn.
type Shelved<T> = (Box<Spool<Ticket>>, Arc<Reader<T>>);

struct Reader<T> {
    shelf: Arc<dyn Shelf>,
    /// The most recently used comes first.
    cache: Mutex<VecDeque<(Ticket, Vec<T>)>>,
}

impl<T: Copy + Serialize + DeserializeOwned> Spool<T> {
    /// Appends an item.
    pub fn push(&mut self, item: T) {
        self.recent.push_back(item);
    }

    /// How many items.
    pub fn len(&self) -> usize {
        self.shelved_items() + self.recent.len()
    }

    fn shelved_items(&self) -> usize {
        (self.shelved.as_ref()).map_or(0, |(tickets, _)| tickets.len() * PAGE_ITEMS)
    }

    /// Whether there are no items.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The item at `index`, counted from 0.
    pub fn get(&self, index: usize) -> Option<T> {
        match index.checked_sub(self.shelved_items()) {
            Some(recent) => self.recent.get(recent).copied(),
            None => {
                let (tickets, reader) = self.shelved.as_ref()?;
                Some(reader.item(tickets.get(index / PAGE_ITEMS)?, index % PAGE_ITEMS))
            }
        }
    }

    /// All the items, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = T> + ExactSizeIterator {
        (0..self.len()).map(|index| self.get(index).expect("the index is in the list"))
    }

    /// Moves full pages to `shelf`, or to the one that this list first used.
    pub fn shelve(&mut self, shelf: &Arc<dyn Shelf>) {
        while self.recent.len() >= PAGE_ITEMS {
            let (tickets, reader) = self.shelved.get_or_insert_with(|| {
                let (shelf, cache) = (Arc::clone(shelf), Mutex::default());
                (Box::default(), Arc::new(Reader { shelf, cache }))
            });
            let page = Vec::from_iter(self.recent.iter().take(PAGE_ITEMS));
            let bytes = postcard::to_stdvec(&page).expect("items have a known length");
            let Some(ticket) = reader.shelf.put(&bytes) else {
                return;
            };
            tickets.push(ticket);
            tickets.shelve(&reader.shelf);
            (0..PAGE_ITEMS).for_each(|_| _ = self.recent.pop_front());
        }
    }
}

impl<T: Copy + DeserializeOwned> Reader<T> {
    fn item(&self, ticket: Ticket, index: usize) -> T {
        let mut cache = self.cache.lock().unwrap_or_else(PoisonError::into_inner);
        let place = cache.iter().position(|(cached, _)| *cached == ticket);
        let page = place.and_then(|place| cache.remove(place));
        let page = page.unwrap_or_else(|| {
            let items = postcard::from_bytes(&self.shelf.get(ticket));
            (ticket, items.expect("a shelf gives back what was put"))
        });
        let item = page.1[index];
        cache.truncate(CACHED_PAGES - 1);
        cache.push_front(page);
        item
    }
}

impl<T: Clone> Default for Spool<T> {
    fn default() -> Self {
        Self {
            shelved: None,
            recent: imbl::Vector::new(),
        }
    }
}

impl<T: Copy + Serialize + DeserializeOwned> Serialize for Spool<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, T: Copy + Serialize + DeserializeOwned> Deserialize<'de> for Spool<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        read_list(input, Self::push, Self::shelve)
    }
}

/// Deserializes a list into something that keeps its items in spools.
pub(crate) fn read_list<'de, D: Deserializer<'de>, List: Default, T: Deserialize<'de>>(
    input: D,
    push: fn(&mut List, T),
    shelve: fn(&mut List, &Arc<dyn Shelf>),
) -> Result<List, D::Error> {
    struct Items<List, T> {
        push: fn(&mut List, T),
        shelve: fn(&mut List, &Arc<dyn Shelf>),
    }

    impl<'de, List: Default, T: Deserialize<'de>> Visitor<'de> for Items<List, T> {
        type Value = List;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<List, A::Error> {
            let (mut list, shelf) = (List::default(), READING_ONTO.with_borrow(Clone::clone));
            while let Some(item) = items.next_element()? {
                (self.push)(&mut list, item);
                (shelf.iter()).for_each(|shelf| (self.shelve)(&mut list, shelf));
            }
            Ok(list)
        }
    }

    input.deserialize_seq(Items { push, shelve })
}
