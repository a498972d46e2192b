//! A hub's word that it accepted a request or a link, which any hub can check after the ledger is
//! lost.
//!
//! A removed hospital may hold the last copy of a request, and may not erase anyone on its own say.
//! A signature would let it prove the request too, but a storm needs tens of thousands at once, and
//! only hubs ever check them.
//!
//! A receipt outlives its history of the ledger, and the next history may give the sender's number
//! to another hospital. So a receipt also names the sender by key, and is renumbered when redeemed.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::governance::Membership;
use crate::{
    Account, Commitment, Completion, CompletionDetail, ErasureRequest, FenceHolds, Origin,
    PairRemark, PatientLink, Pseudonym, Remark, SiteId, Start,
};

/// What a receipt is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// A request to erase, from a release that recorded no [`Origin`].
    Request(ErasureRequest),
    /// A link, or its withdrawal.
    Link(PatientLink),
    /// That an erasure was complete.
    Completion(Completion),
    /// A request to erase, and what caused it.
    Attributed(ErasureRequest, Origin),
    /// That some hospital held this erased identifier.
    Held(Pseudonym),
    /// Something noted on a pair of identifiers.
    Remark(PairRemark),
    /// More about an erasure that was complete.
    Detail(CompletionDetail),
    /// A request and how it ended, as one era of the ledger had them.
    Account(Account),
    /// That a quorum has saved the removal of this hospital.
    RemovalKept(SiteId),
    /// Which recoveries have held their fences.
    FenceHolds(FenceHolds),
    /// That a process of a site has joined.
    Start(Start),
    /// That the roster of a removed hospital has this patient. Sites get it only sealed.
    Enrolled(SiteId, Pseudonym),
    /// That hospital's commitment to its whole roster, unless that is empty. Sites get it only sealed.
    FinalRoster(SiteId, Option<Commitment>),
    /// Part of a long request of links. Sites get it only sealed.
    Row(crate::RowCopy),
    /// That the copies before this one have every pair of the long request which ends at this position.
    RowsEnded(crate::Position),
    /// That a hub has [moved](crate::Event::Moved).
    Move(u64),
}

impl Subject {
    /// The start of the key of the hospital that sent the request, the link or the attestation.
    pub fn sender_key(mut self, membership: &Membership) -> Option<KeyPrefix> {
        let key = membership.key(*self.sender_mut()?)?;
        key.as_bytes().first_chunk().copied()
    }

    /// When to give it back.
    pub(crate) fn turn(&self) -> Turn {
        match self {
            Subject::Link(link) if link.holds() => Turn::Links,
            Subject::Link(_) | Subject::Remark(_) | Subject::Row(_) => Turn::Withdrawals,
            _ => Turn::Requests,
        }
    }

    /// The erased identifier that it is about, if it is about one.
    pub(crate) fn erased_mut(&mut self) -> Option<&mut Pseudonym> {
        match self {
            Self::Request(request)
            | Self::Attributed(request, _)
            | Self::Account(Account { request, .. }) => Some(&mut request.pseudonym),
            Self::Completion(Completion { pseudonym, .. }) | Self::Held(pseudonym) => {
                Some(pseudonym)
            }
            Self::Detail(
                CompletionDetail::Purged { identifier, .. }
                | CompletionDetail::Member { identifier, .. }
                | CompletionDetail::StoredNothing { identifier, .. }
                | CompletionDetail::OnlyEnrolled { identifier, .. },
            ) => Some(identifier),
            // Stored batches depend on this list, so a kind that exists must never move into it.
            _ => None,
        }
    }

    fn sender_mut(&mut self) -> Option<&mut SiteId> {
        match self {
            Self::Request(request) | Self::Attributed(request, _) => request.asked_at.as_mut(),
            Self::Account(account) => account.request.asked_at.as_mut(),
            Self::Link(link) => Some(&mut link.author.site),
            Self::Row(copy) => Some(&mut copy.author.site),
            Self::Completion(completion) => completion.holder.as_mut(),
            Self::Detail(detail) => detail.site_mut(),
            Self::Remark(PairRemark {
                remark: Remark::Repeated { site, .. },
                ..
            }) => Some(site),
            Self::RemovalKept(site)
            | Self::Start(Start { site, .. })
            | Self::Enrolled(site, _)
            | Self::FinalRoster(site, _) => Some(site),
            Self::Held(_) | Self::Remark(_) | Self::FenceHolds(_) | Self::RowsEnded(_) => None,
            Self::Move(_) => None,
        }
    }
}

/// Enough of an identity key to tell hospitals apart. It is short because a hub holds millions of
/// receipts in a storm.
pub type KeyPrefix = [u8; 4];

/// Tells receipts apart.
pub type ReceiptTag = [u8; 12];

/// A request, a link or a completion, as a site keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// What was accepted.
    pub subject: Subject,
    sender: KeyPrefix,
    tag: ReceiptTag,
}

impl Receipt {
    /// The request, if it is for one.
    pub fn request(&self) -> Option<ErasureRequest> {
        match self.subject {
            Subject::Request(request) | Subject::Attributed(request, _) => Some(request),
            Subject::Account(account) => Some(account.request),
            Subject::Link(_)
            | Subject::Completion(_)
            | Subject::Detail(_)
            | Subject::Held(_)
            | Subject::RemovalKept(_)
            | Subject::FenceHolds(_)
            | Subject::Move(_)
            | Subject::Start(_)
            | Subject::Enrolled(..)
            | Subject::FinalRoster(..)
            | Subject::Row(_)
            | Subject::RowsEnded(_)
            | Subject::Remark(_) => None,
        }
    }

    /// What tells it from every other receipt.
    pub fn tag(&self) -> ReceiptTag {
        self.tag
    }

    /// When to give it back.
    pub fn turn(&self) -> Turn {
        self.subject.turn()
    }
}

/// The order in which a site gives receipts back, in as many calls as it takes. The ledger may act
/// between two calls, so it must never see a link without its withdrawal, nor a request before the
/// links. Within a turn, receipts keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Turn {
    /// Links that were withdrawn, and remarks.
    Withdrawals,
    /// Links that held.
    Links,
    /// Requests, and their completions.
    Requests,
}

/// The key that all hubs share, and no site has.
#[derive(Clone, Copy)]
pub struct ReceiptKey(pub [u8; 32]);

impl ReceiptKey {
    /// The receipt for `subject`, which has this [`Subject::sender_key`].
    pub fn issue(&self, subject: impl Into<Subject>, sender: Option<KeyPrefix>) -> Receipt {
        let (subject, sender) = (subject.into(), sender.unwrap_or_default());
        let hash = blake3::keyed_hash(&self.0, &encode(&(subject, sender)));
        let tag = *(hash.as_bytes().first_chunk()).expect("a hash is longer than a tag");
        Receipt {
            subject,
            sender,
            tag,
        }
    }

    /// The subject, if a hub accepted it, with the number that its sender has among `senders`.
    pub fn redeem(&self, receipt: Receipt, senders: &Senders) -> Option<Subject> {
        let genuine = self.issue(receipt.subject, Some(receipt.sender));
        let subject = senders.renumber(receipt.subject, receipt.sender);
        are_equal(genuine.tag, receipt.tag).then_some(subject)
    }
}

/// The hospitals of one history, in the order of their [`KeyPrefix`]es.
pub struct Senders(Vec<(KeyPrefix, SiteId)>);

impl Senders {
    /// All that have ever been in `membership`.
    pub fn of(membership: &Membership) -> Self {
        let all = membership.all();
        let prefixed = all.filter_map(|(site, key)| Some((*key.as_bytes().first_chunk()?, site)));
        Self(prefixed.sorted().collect())
    }

    /// Gives the sender of `subject`, whose key begins with `prefix`, the number that it has here.
    pub(crate) fn renumber(&self, mut subject: Subject, prefix: KeyPrefix) -> Subject {
        if let Some(number) = subject.sender_mut() {
            let from = &self.0[self.0.partition_point(|&(other, _)| other < prefix)..];
            let senders = &from[..from.partition_point(|&(other, _)| other == prefix)];
            // Two keys can begin alike, by design if not by chance, and then nobody is guessed.
            *number = match senders {
                [(_, only)] => *only,
                _ if senders.contains(&(prefix, *number)) => *number,
                _ => SiteId::UNKNOWN,
            };
        }
        subject
    }
}

/// Compares two tags in a time that does not show where they differ.
pub(crate) fn are_equal(one: ReceiptTag, other: ReceiptTag) -> bool {
    let pairs = one.into_iter().zip(other);
    pairs.fold(0, |all, (a, b)| all | (a ^ b)) == 0
}

impl From<ErasureRequest> for Subject {
    fn from(request: ErasureRequest) -> Self {
        Self::Request(request)
    }
}
