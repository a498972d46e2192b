//! One site, as the ledger knows it.

use std::collections::BTreeSet;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};
use tamsin_protocol::trail::{Deposited, TrailMark};
use tamsin_protocol::{Commitment, Digest, Endorsement, LogIndex, SiteId, Slot};
use tamsin_tables::tables;
use tamsin_transparency::Roster;

use crate::log::timeline::{Timeline, as_of};

/// What the ledger knows of one site.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    /// Its identity.
    pub key: VerifyingKey,
    /// Whether it has been removed.
    pub removed: bool,
    /// Every pseudonym under which it may have stored records. None enters or leaves after its erasure,
    /// so this proves for all time whether the site was a holder.
    pub roster: Roster,
    /// Whether that roster was whole at the end of a survey. The releases that stored ids with outer
    /// spaces held no surveys, so it then has all of those, whatever entries are lost later.
    pub has_every_spelling: bool,
    /// Its signature on that roster, unless it has never enrolled anyone.
    pub commitment: Option<Commitment>,
    /// See [`Event::SealsDue`](tamsin_protocol::Event::SealsDue).
    pub has_seals_due: bool,
    /// Its place in the newest version.
    pub slot: Slot,
    /// Each log index at which its slot changed, and the contribution in it from then on.
    pub contributions: Timeline<Option<Digest>>,
    /// How far its audit trail had come when it last said so.
    pub trail: TrailMark,
    /// The [runs](tamsin_protocol::runs) that it has on other machines.
    pub runs: BTreeSet<String>,
    /// How much of that trail the ledger keeps.
    pub deposited: Deposited,
    /// The [name](tamsin_protocol::trail::Deposit::name) of its last deposit.
    pub last_deposit: Option<Digest>,
    /// The log index of each of its deposits, and whether that may have requests to erase.
    pub(crate) deposits: Timeline<bool>,
    /// Its acceptance of the latest epoch that it has recovered into.
    pub endorsement: Option<Endorsement>,
    /// The run of its process that joined last.
    pub last_run: Option<u64>,
}

tables!(Member: roster, contributions, deposits);

impl Member {
    /// The last change to its slot up to `log_index`.
    pub fn slot_at(&self, log_index: LogIndex) -> Option<(LogIndex, Option<Digest>)> {
        as_of(&self.contributions, log_index)
    }
}

/// What hubs alone keep of an approved invitation. A ledger that loses this cannot get it back.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Invited {
    pub(crate) by: SiteId,
    pub(crate) expires_ms: u64,
    pub(crate) masked_pseudonym_key: [u8; 32],
}
