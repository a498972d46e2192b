//! The sealed copies that the keepers have of every request, link, withdrawal and completion.
//!
//! A copy stands for a [`Receipt`](crate::Receipt), and only hubs can read it. A keeper fetches them in pages,
//! and gives them back to a ledger that has lost entries.

use serde::{Deserialize, Serialize};
use tamsin_transparency::Head;

use crate::Turn;

/// A site takes this many pages before it has said that the first of them is saved.
pub const PAGES_AHEAD_MAX: u8 = 16;

/// A site gives back about this many bytes of sealed copies in one call.
pub const RESTORED_BYTES: usize = 128 << 10;

/// Tells batches of copies apart, and nothing else.
pub type CopyName = [u8; 12];

/// A batch of receipts that the site which keeps it cannot read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedCopies {
    /// When to give them back.
    pub turn: Turn,
    /// The same for the same receipts, in any history.
    pub name: CopyName,
    pub(crate) bytes: Box<[u8]>,
}

impl SealedCopies {
    /// About how much room these batches take.
    pub fn bytes_of<'a>(batches: impl IntoIterator<Item = &'a Self>) -> usize {
        batches.into_iter().map(|batch| batch.bytes.len()).sum()
    }
}

/// A place in the ledger's history: how many changes of each kind lie before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    /// Links made, withdrawn or restored.
    pub links: usize,
    /// Requests accepted or amended, and the patients of removed hospitals.
    pub requests: usize,
    /// Erasures completed.
    pub completions: usize,
}

impl Reach {
    /// How many changes of all kinds lie before it.
    pub fn changes(self) -> usize {
        self.links + self.requests + self.completions
    }

    /// Whether this reaches at least as far as `other` in every list.
    pub fn covers(self, other: Self) -> bool {
        self.links >= other.links
            && self.requests >= other.requests
            && self.completions >= other.completions
    }
}

/// How far a site's copies go. It means nothing to a ledger that lacks its head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The ledger's head when the last page was sent. The site has saved that too.
    pub head: Head,
    /// The end of that page.
    pub reach: Reach,
}

/// The copies between two bookmarks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// Where it begins, unless that is the start of the ledger's history.
    pub after: Option<Bookmark>,
    /// Where it ends.
    pub next: Bookmark,
    /// Whether the history ended there too.
    pub is_last: bool,
    /// There are none if the site only has to save the head.
    pub copies: Vec<SealedCopies>,
}
