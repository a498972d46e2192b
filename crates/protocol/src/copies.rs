//! The sealed copies that every member keeps of every request, link, withdrawal and completion.
//!
//! A copy is a [`Receipt`] that only hubs can read. A site fetches them in pages, one at a time,
//! and gives them back to a ledger that has lost entries.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_transparency::Head;

use crate::encoding::encode;
use crate::{Receipt, ReceiptKey, Turn};

/// A site gives back about this many receipts or copies in one call.
pub const RESTORED_MAX: usize = 8_192;

/// Tells copies apart, and nothing else.
pub type CopyName = [u8; 12];

/// A receipt that the site which keeps it cannot read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedReceipt {
    /// When to give it back.
    pub turn: Turn,
    /// The same for the same receipt, in any history.
    pub name: CopyName,
    bytes: Box<[u8]>,
}

/// A place in the ledger's history: how many changes of each kind lie before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    /// Links made, withdrawn or restored.
    pub links: usize,
    /// Requests accepted or amended.
    pub requests: usize,
    /// Erasures completed.
    pub completions: usize,
}

impl Reach {
    pub(crate) fn covers(self, other: Self) -> bool {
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
    /// Shared by the sites that are sent the same page.
    pub copies: Arc<Vec<SealedReceipt>>,
}

impl ReceiptKey {
    /// Encrypts `receipt` in the SIV construction (Rogaway and Shrimpton, 2006), with BLAKE3 as
    /// both the MAC and the key stream. Equal receipts give equal copies, so a site can keep each
    /// once.
    pub fn seal(&self, receipt: &Receipt) -> SealedReceipt {
        let mut bytes = encode(receipt);
        let name = self.name_of(&bytes);
        self.mask(&name, &mut bytes);
        SealedReceipt {
            turn: receipt.turn(),
            name,
            bytes: bytes.into(),
        }
    }

    /// The receipt in `copy`, if a hub sealed it.
    pub fn unseal(&self, copy: &SealedReceipt) -> Option<Receipt> {
        let mut bytes = copy.bytes.to_vec();
        self.mask(&copy.name, &mut bytes);
        let pairs = self.name_of(&bytes).into_iter().zip(copy.name);
        let differences = pairs.fold(0, |all, (a, b)| all | (a ^ b));
        (differences == 0).then(|| postcard::from_bytes(&bytes).ok())?
    }

    fn name_of(&self, plain: &[u8]) -> CopyName {
        let mut name = CopyName::default();
        self.stream(b"tamsin copy name 1", plain).fill(&mut name);
        name
    }

    fn mask(&self, name: &CopyName, bytes: &mut [u8]) {
        let mut stream = self.stream(b"tamsin copy mask 1", name);
        for chunk in bytes.chunks_mut(blake3::BLOCK_LEN) {
            let mut block = [0; blake3::BLOCK_LEN];
            stream.fill(&mut block);
            chunk.iter_mut().zip(block).for_each(|(a, b)| *a ^= b);
        }
    }

    fn stream(&self, purpose: &[u8], input: &[u8]) -> blake3::OutputReader {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose).update(input).finalize_xof()
    }
}
