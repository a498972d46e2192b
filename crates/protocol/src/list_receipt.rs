//! One receipt for many requests that differ only in their pseudonyms.
//!
//! The site that has sent a list knows its pseudonyms. So the leader sends it only [stubs](ListStub), which
//! name places in that call, and the site fills them in. A storm's receipts then take no time to cross the
//! site's link, and a seventh of the room on its disk.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::governance::Membership;
use crate::receipt::are_equal;
use crate::{
    ErasureOrder, ErasureRequest, KeyPrefix, Origin, Pseudonym, Receipt, ReceiptKey, ReceiptTag,
    Subject,
};

/// One receipt is for this many requests at most. Damage to it costs them all, and one block of a disk
/// holds about half as many single receipts.
pub const LISTED_MAX: usize = 64;

/// All that the requests of one receipt share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    /// Its pseudonym is left blank.
    request: ErasureRequest,
    origin: Origin,
    sender: KeyPrefix,
}

/// Requests as the site that sent them keeps them. It stands for one [`Receipt`] for each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListReceipt {
    terms: Terms,
    pseudonyms: Vec<Pseudonym>,
    tag: ReceiptTag,
}

impl ListReceipt {
    /// The identifiers that it is for.
    pub fn pseudonyms(&self) -> &[Pseudonym] {
        &self.pseudonyms
    }

    /// What tells each of its requests from every other, in whichever list that comes.
    pub fn request_tags(&self) -> impl Iterator<Item = ReceiptTag> {
        let key = blake3::hash(&encode(&self.terms));
        let hash = move |id: &Pseudonym| blake3::keyed_hash(key.as_bytes(), &id.0);
        self.pseudonyms.iter().map(hash).map(tag_of)
    }
}

/// A [`ListReceipt`] that has places in a call instead of its pseudonyms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListStub {
    terms: Terms,
    places: Vec<Range<usize>>,
    tag: ReceiptTag,
}

impl ListStub {
    /// The receipt, or nothing if this cannot be a stub for the call with these `orders`.
    pub fn fill_in(&self, orders: &[ErasureOrder]) -> Option<ListReceipt> {
        let mut pseudonyms = Vec::new();
        for places in &self.places {
            let some = orders.get(places.clone())?;
            if pseudonyms.len() + some.len() > LISTED_MAX {
                return None;
            }
            pseudonyms.extend(some.iter().map(|order| order.pseudonym));
        }
        Some(ListReceipt {
            terms: self.terms,
            pseudonyms,
            tag: self.tag,
        })
    }
}

impl ReceiptKey {
    /// The stubs for these `requests`, each of which comes with its place in the call.
    pub fn issue_stubs(
        &self,
        requests: impl Iterator<Item = (usize, ErasureRequest, Origin)>,
        membership: &Membership,
    ) -> Vec<ListStub> {
        let (mut groups, mut numbers) = (Vec::<(_, Vec<_>)>::new(), HashMap::new());
        let mut number = 0;
        for (place, mut request, origin) in requests {
            let pseudonym = std::mem::take(&mut request.pseudonym);
            let shared = (request, origin);
            if groups.get(number).is_none_or(|last| last.0 != shared) {
                number = *numbers.entry(shared).or_insert(groups.len());
                groups.extend((number == groups.len()).then_some((shared, Vec::new())));
            }
            groups[number].1.push((place, pseudonym));
        }
        let stubs = groups.iter().flat_map(|&((request, origin), ref members)| {
            let sender = Subject::Request(request).sender_key(membership);
            let terms = Terms {
                request,
                origin,
                sender: sender.unwrap_or_default(),
            };
            let parts = members.chunks(LISTED_MAX);
            parts.map(move |some| self.issue_stub(terms, some))
        });
        stubs.collect()
    }

    fn issue_stub(&self, terms: Terms, members: &[(usize, Pseudonym)]) -> ListStub {
        let runs = members.chunk_by(|one, next| one.0 + 1 == next.0);
        let pseudonyms = Vec::from_iter(members.iter().map(|&(_, pseudonym)| pseudonym));
        ListStub {
            terms,
            places: runs.map(|run| run[0].0..run[0].0 + run.len()).collect(),
            tag: self.list_tag(terms, &pseudonyms),
        }
    }

    /// The receipts that `list` stands for, if a hub issued it.
    pub fn open_list(&self, list: &ListReceipt) -> Option<Vec<Receipt>> {
        let terms = list.terms;
        let issue = |&pseudonym| {
            let request = ErasureRequest {
                pseudonym,
                ..terms.request
            };
            self.issue(
                Subject::Attributed(request, terms.origin),
                Some(terms.sender),
            )
        };
        are_equal(self.list_tag(terms, &list.pseudonyms), list.tag)
            .then(|| list.pseudonyms.iter().map(issue).collect())
    }

    /// No encoded [`Subject`] begins as this purpose does, so no single receipt has such a tag.
    fn list_tag(&self, terms: Terms, pseudonyms: &[Pseudonym]) -> ReceiptTag {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(b"tamsin list receipt 1");
        tag_of(hasher.update(&encode(&(terms, pseudonyms))).finalize())
    }
}

fn tag_of(hash: blake3::Hash) -> ReceiptTag {
    *(hash.as_bytes().first_chunk()).expect("a hash is longer than a tag")
}
