//! The sealed copies that the keepers have of every request, link, withdrawal and completion.
//!
//! A copy stands for a [`Receipt`], and only hubs can read it. A keeper fetches them in pages, one at
//! a time, and gives them back to a ledger that has lost entries.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tamsin_transparency::Head;

use crate::cipher::{decrypt, encrypt};
use crate::encoding::encode;
use crate::model::Key;
use crate::packing::{pack, unpack};
use crate::{KeyPrefix, Receipt, ReceiptKey, Subject, Turn};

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
    bytes: Box<[u8]>,
}

impl SealedCopies {
    /// About how much room these batches take.
    pub fn bytes_of(batches: &[Self]) -> usize {
        batches.iter().map(|batch| batch.bytes.len()).sum()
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

impl ReceiptKey {
    /// Seals subjects, each with its [`Subject::sender_key`], in one batch for each [`Turn`].
    pub fn seal(
        &self,
        subjects: impl IntoIterator<Item = (Subject, Option<KeyPrefix>)>,
    ) -> Vec<SealedCopies> {
        let mut by_turn: BTreeMap<Turn, Vec<_>> = BTreeMap::new();
        for (subject, sender) in subjects {
            let batch = by_turn.entry(subject.turn()).or_default();
            batch.push((subject, sender));
        }
        let seal = |(turn, batch)| self.seal_batch(turn, &encode(&batch));
        by_turn.into_iter().map(seal).collect()
    }

    /// The requests of a storm differ in little but their pseudonyms, so a batch is compressed. Its
    /// key follows from a keyed hash of its content, so no key encrypts two different batches.
    fn seal_batch(&self, turn: Turn, plain: &[u8]) -> SealedCopies {
        let packed = pack(plain);
        let name = self.name_of(&packed);
        let bytes = encrypt(&self.key_for(&name), &packed).into();
        SealedCopies { turn, name, bytes }
    }

    /// The receipts in `sealed`, if a hub sealed it.
    pub fn unseal(&self, sealed: &SealedCopies) -> Option<Vec<Receipt>> {
        let Some(packed) = decrypt(&self.key_for(&sealed.name), &sealed.bytes) else {
            return self.unseal_single(sealed).map(|receipt| vec![receipt]);
        };
        // Only a hub can have made it, so its size needs no bound.
        let plain = unpack(&packed, usize::MAX)?;
        let batch: Vec<(Subject, Option<KeyPrefix>)> = postcard::from_bytes(&plain).ok()?;
        let issue = |(subject, sender)| self.issue(subject, sender);
        Some(batch.into_iter().map(issue).collect())
    }

    fn key_for(&self, name: &CopyName) -> Key {
        let mut key = Key::default();
        self.stream(b"tamsin copy keys 2", name).fill(&mut key);
        key
    }

    /// Opens what earlier releases sealed, which sites may still have: one receipt in the SIV
    /// construction (Rogaway and Shrimpton, 2006), with BLAKE3 as both the MAC and the key stream.
    fn unseal_single(&self, copy: &SealedCopies) -> Option<Receipt> {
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
