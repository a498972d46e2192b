//! How a batch of copies is sealed and opened.
//!
//! The subjects of a storm differ in little but their pseudonyms. So a batch lists each distinct *shape*
//! once, which is a subject without its pseudonym, and then says which shape each subject has. That
//! *body* is compressed and encrypted. Each pseudonym follows as a *sealed id*, which is one block of
//! AES and so the same in every batch. A keeper therefore [need not be sent it again](crate::abridging).
//!
//! The bytes of a batch are its body, its sealed ids, and their number in four bytes.

use std::collections::{BTreeMap, HashMap};

use aes::Aes256;
use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use serde::{Deserialize, Serialize};

use crate::cipher::{decrypt, encrypt};
use crate::encoding::encode;
use crate::model::Key;
use crate::packing::{pack, unpack};
use crate::receipt::are_equal;
use crate::{
    CopyName, KeyPrefix, Pseudonym, Receipt, ReceiptKey, SealedCopies, Senders, Subject, Turn,
};

/// A pseudonym that only hubs can read.
pub(crate) type SealedId = [u8; 16];

/// A subject, and its [`Subject::sender_key`].
type Sent = (Subject, Option<KeyPrefix>);

#[derive(Default, Serialize, Deserialize)]
struct Body {
    shapes: Vec<Sent>,
    /// The place in `shapes` of each subject.
    rows: Vec<u32>,
    /// For each subject that has a pseudonym, how far back that is among the sealed ids so far. Zero
    /// stands for the next one.
    distances: Vec<u32>,
}

impl Body {
    /// Also returns the distinct pseudonyms, in order.
    fn of(subjects: Vec<Sent>) -> (Self, Vec<Pseudonym>) {
        let (mut body, mut pseudonyms) = (Self::default(), Vec::new());
        let (mut shapes, mut places) = (HashMap::<Vec<u8>, u32>::new(), HashMap::new());
        let mut encoded = Vec::new();
        for mut sent in subjects {
            if let Some(pseudonym) = sent.0.erased_mut().map(std::mem::take) {
                let count = pseudonyms.len();
                let place = match pseudonyms.last() == Some(&pseudonym) {
                    true => count - 1,
                    false => *places.entry(pseudonym).or_insert(count),
                };
                pseudonyms.extend((place == count).then_some(pseudonym));
                body.distances.push((count - place) as u32);
            }
            // Most subjects have the shape of one of the last few, and comparing is quicker than hashing.
            let mut recent = body.rows.iter().rev().take(3).copied();
            let row = recent.find(|&row| body.shapes[row as usize] == sent);
            let row = row.unwrap_or_else(|| {
                encoded.clear();
                encoded = postcard::to_extend(&sent, std::mem::take(&mut encoded))
                    .expect("a subject has no sequence of unknown length");
                shapes.get(&encoded).copied().unwrap_or_else(|| {
                    let row = body.shapes.len() as u32;
                    shapes.insert(encoded.clone(), row);
                    body.shapes.push(sent);
                    row
                })
            });
            body.rows.push(row);
        }
        (body, pseudonyms)
    }

    fn subjects(self, pseudonyms: &[Pseudonym]) -> Option<Vec<Sent>> {
        let (mut distances, mut count) = (self.distances.into_iter(), 0_usize);
        let subject = |row: u32| {
            let mut sent = *self.shapes.get(row as usize)?;
            if let Some(pseudonym) = sent.0.erased_mut() {
                let distance = distances.next()? as usize;
                *pseudonym = *pseudonyms.get(count.checked_sub(distance)?)?;
                count += usize::from(distance == 0);
            }
            Some(sent)
        };
        self.rows.into_iter().map(subject).collect()
    }
}

impl SealedCopies {
    pub(crate) fn joined(turn: Turn, name: CopyName, body: &[u8], ids: &[SealedId]) -> Self {
        let count = (ids.len() as u32).to_le_bytes();
        let bytes = [body, ids.as_flattened(), &count].concat().into();
        Self { turn, name, bytes }
    }

    /// Its body and its sealed ids. For a batch of an earlier release, this is nothing or nonsense.
    pub(crate) fn parts(&self) -> Option<(&[u8], &[SealedId])> {
        let (rest, count) = self.bytes.split_last_chunk()?;
        let ids_bytes = (u32::from_le_bytes(*count) as usize).checked_mul(size_of::<SealedId>())?;
        let (body, ids) = rest.split_at(rest.len().checked_sub(ids_bytes)?);
        Some((body, ids.as_chunks().0))
    }
}

impl ReceiptKey {
    /// Seals subjects, each with its [`Subject::sender_key`], in one batch for each [`Turn`].
    pub fn seal(&self, subjects: impl IntoIterator<Item = Sent>) -> Vec<SealedCopies> {
        let batches = self.seal_listing(subjects).into_iter();
        batches.map(|(sealed, _)| sealed).collect()
    }

    /// The same, and the pseudonym behind each of a batch's sealed ids.
    pub(crate) fn seal_listing(
        &self,
        subjects: impl IntoIterator<Item = Sent>,
    ) -> Vec<(SealedCopies, Vec<Pseudonym>)> {
        let mut by_turn: BTreeMap<Turn, Vec<_>> = BTreeMap::new();
        for sent in subjects {
            by_turn.entry(sent.0.turn()).or_default().push(sent);
        }
        // The body's key follows from a keyed hash of the whole batch, so no key encrypts two different bodies.
        let seal = |(turn, subjects)| {
            let (body, pseudonyms) = Body::of(subjects);
            let mut blocks = Vec::from_iter(pseudonyms.iter().map(|id| aes::Block::from(id.0)));
            self.id_cipher().encrypt_blocks(&mut blocks);
            let ids = Vec::from_iter(blocks.into_iter().map(SealedId::from));
            let packed = pack(&encode(&body));
            let name = self.name_of_batch(&packed, &ids);
            let body = encrypt(&self.derive(b"tamsin copy keys 3", &name), &packed);
            (SealedCopies::joined(turn, name, &body, &ids), pseudonyms)
        };
        by_turn.into_iter().map(seal).collect()
    }

    /// The receipts in `sealed`, if a hub sealed it.
    pub fn unseal(&self, sealed: &SealedCopies) -> Option<Vec<Receipt>> {
        let Some(subjects) = self.open_batch(sealed) else {
            return self.unseal_single(sealed).map(|receipt| vec![receipt]);
        };
        let issue = |(subject, sender)| self.issue(subject, sender);
        Some(subjects.into_iter().map(issue).collect())
    }

    /// What [redeeming](Self::redeem) each of those receipts gives. A batch proves itself, so no tag is made.
    pub fn redeem_copies(&self, sealed: &SealedCopies, senders: &Senders) -> Option<Vec<Subject>> {
        let Some(subjects) = self.open_batch(sealed) else {
            let receipt = self.unseal_single(sealed)?;
            return Some(Vec::from_iter(self.redeem(receipt, senders)));
        };
        let renumber =
            |(subject, prefix): Sent| senders.renumber(subject, prefix.unwrap_or_default());
        Some(subjects.into_iter().map(renumber).collect())
    }

    fn open_batch(&self, sealed: &SealedCopies) -> Option<Vec<Sent>> {
        let opened = self.open_with_ids(sealed);
        opened.or_else(|| self.open_without_ids(sealed))
    }

    fn open_with_ids(&self, sealed: &SealedCopies) -> Option<Vec<Sent>> {
        let (body, ids) = sealed.parts()?;
        let packed = decrypt(&self.derive(b"tamsin copy keys 3", &sealed.name), body)?;
        if !are_equal(self.name_of_batch(&packed, ids), sealed.name) {
            return None;
        }
        let mut blocks = Vec::from_iter(ids.iter().map(|&id| aes::Block::from(id)));
        self.id_cipher().decrypt_blocks(&mut blocks);
        let pseudonyms = Vec::from_iter(blocks.into_iter().map(|block| Pseudonym(block.into())));
        // Only a hub can have made it, so its size needs no bound.
        let body: Body = postcard::from_bytes(&unpack(&packed, usize::MAX)?).ok()?;
        body.subjects(&pseudonyms)
    }

    /// Opens a batch of an earlier release, whose body is the plain list of its subjects.
    fn open_without_ids(&self, sealed: &SealedCopies) -> Option<Vec<Sent>> {
        let key = self.derive(b"tamsin copy keys 2", &sealed.name);
        postcard::from_bytes(&unpack(&decrypt(&key, &sealed.bytes)?, usize::MAX)?).ok()
    }

    /// Opens what the earliest releases sealed: one receipt in the SIV construction (Rogaway and
    /// Shrimpton, 2006), with BLAKE3 as both the MAC and the key stream.
    fn unseal_single(&self, copy: &SealedCopies) -> Option<Receipt> {
        let mut bytes = vec![0; copy.bytes.len()];
        let mask = self.hasher(b"tamsin copy mask 1", &copy.name);
        mask.finalize_xof().fill(&mut bytes);
        (bytes.iter_mut().zip(&copy.bytes)).for_each(|(mask, byte)| *mask ^= byte);
        let name = name_from(&self.hasher(b"tamsin copy name 1", &bytes));
        are_equal(name, copy.name).then(|| postcard::from_bytes(&bytes).ok())?
    }

    fn name_of_batch(&self, packed: &[u8], ids: &[SealedId]) -> CopyName {
        let mut hasher = self.hasher(b"tamsin copy name 3", &(ids.len() as u64).to_le_bytes());
        name_from(hasher.update(ids.as_flattened()).update(packed))
    }

    fn id_cipher(&self) -> Aes256 {
        Aes256::new(&self.derive(b"tamsin copy ids 3", &[]).into())
    }

    fn derive(&self, purpose: &[u8], input: &[u8]) -> Key {
        self.hasher(purpose, input).finalize().into()
    }

    fn hasher(&self, purpose: &[u8], input: &[u8]) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose).update(input);
        hasher
    }
}

fn name_from(hasher: &blake3::Hasher) -> CopyName {
    let mut name = CopyName::default();
    hasher.finalize_xof().fill(&mut name);
    name
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Completion, CompletionTimes, ErasureRequest, SiteId};

    const KEY: ReceiptKey = ReceiptKey([3; 32]);

    fn subject((kind, patient, site): (u8, u8, u8)) -> Sent {
        let (pseudonym, holder) = (Pseudonym([patient; 16]), SiteId(site.into()));
        let times = CompletionTimes {
            completed_ms: 3,
            purged_ms: 2,
            fenced_ms: 1,
        };
        let subject = match kind {
            0 => Subject::Request(ErasureRequest::new(pseudonym, site.into())),
            1 => Subject::Held(pseudonym),
            2 => Subject::Enrolled(holder, pseudonym),
            _ => Subject::Completion(Completion {
                pseudonym,
                holder: Some(holder),
                times,
            }),
        };
        (subject, Some([site; 4]))
    }

    fn receipts(subjects: &[Sent]) -> Option<Vec<Receipt>> {
        let issue = |&(subject, sender): &Sent| KEY.issue(subject, sender);
        Some(subjects.iter().map(issue).collect())
    }

    proptest! {
        #[test]
        fn a_batch_opens_to_its_subjects_in_order_and_not_at_all_if_a_bit_has_changed(
            picks in prop::collection::vec((0..4_u8, 0..9_u8, 0..3_u8), 1..60),
            bit: prop::sample::Index,
        ) {
            let subjects = Vec::from_iter(picks.into_iter().map(subject));
            let mut sealed = KEY.seal(subjects.clone()).remove(0);
            prop_assert_eq!(KEY.unseal(&sealed), receipts(&subjects));
            let bit = bit.index(8 * sealed.bytes.len());
            sealed.bytes[bit / 8] ^= 1 << (bit % 8);
            prop_assert_eq!(KEY.unseal(&sealed), None);
        }
    }

    /// Releases d5d8d780, 58204880 and 0718e156 sealed their batches in this way.
    #[test]
    fn a_batch_without_sealed_ids_still_opens() {
        let stream = |purpose: &[u8], input: &[u8], output: &mut [u8]| {
            let mut hasher = blake3::Hasher::new_keyed(&KEY.0);
            hasher
                .update(purpose)
                .update(input)
                .finalize_xof()
                .fill(output);
        };
        let subjects = Vec::from_iter([(0, 1, 1), (1, 1, 1), (3, 2, 2)].map(subject));
        let (packed, mut name, mut key) = (pack(&encode(&subjects)), [0; 12], [0; 32]);
        stream(b"tamsin copy name 1", &packed, &mut name);
        stream(b"tamsin copy keys 2", &name, &mut key);
        let (turn, bytes) = (Turn::Requests, encrypt(&key, &packed).into());
        let sealed = SealedCopies { turn, name, bytes };
        assert_eq!(KEY.unseal(&sealed), receipts(&subjects));
    }
}
