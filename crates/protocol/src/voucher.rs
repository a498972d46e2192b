//! A hub's word on when, where and by whom some erasures were asked for, in a form that suits an audit trail.
//!
//! A trail can outlast the ledger and every [receipt](crate::Receipt). Its site then asks for those erasures
//! again, and the voucher lets them keep their time and their hospital. No site's own word could do that, or
//! any hospital could erase in another's name. One voucher covers a whole line of the trail.

use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::governance::Membership;
use crate::{Digest, Pseudonym, ReceiptKey, SiteId, Tag};

/// What an audit trail keeps beside a list of erased identifiers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// For each run of those identifiers: how many there are, and what they share.
    runs: Vec<(u32, Acceptance)>,
    tag: Digest,
}

/// A voucher, with the identifiers that it was issued for.
pub type Vouched = (Voucher, Vec<Pseudonym>);

/// How the ledger came to erase an identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Acceptance {
    pub(crate) accepted_ms: u64,
    pub(crate) asked_at: SiteId,
    pub(crate) requester: Option<Tag>,
}

impl ReceiptKey {
    pub(crate) fn vouch(
        &self,
        membership: &Membership,
        erased: &[Pseudonym],
        runs: Vec<(u32, Acceptance)>,
    ) -> Voucher {
        // Another history of the ledger may have given a site's number to another hospital.
        let keys = runs.iter().map(|(_, run)| membership.key(run.asked_at));
        let keys = Vec::from_iter(keys.map(|key| key.map(|key| key.to_bytes())));
        let key = blake3::derive_key("tamsin voucher 1", &self.0);
        let tag = Digest(blake3::keyed_hash(&key, &encode(&(erased, &runs, keys))).into());
        Voucher { runs, tag }
    }

    /// What a voucher says of each of its identifiers. It says nothing unless a hub has issued it for them.
    pub(crate) fn read_voucher(
        &self,
        membership: &Membership,
        (voucher, erased): &Vouched,
    ) -> Vec<(Pseudonym, Acceptance)> {
        let expected = self.vouch(membership, erased, voucher.runs.clone());
        // Hashes are compared in constant time.
        if blake3::Hash::from(expected.tag.0) != voucher.tag.0 {
            return Vec::new();
        }
        let runs = voucher.runs.iter();
        let acceptances = runs.flat_map(|&(count, run)| std::iter::repeat_n(run, count as usize));
        erased.iter().copied().zip(acceptances).collect()
    }
}
