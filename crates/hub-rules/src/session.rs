//! What the leader keeps for each site that is connected.

use std::collections::HashSet;
use std::sync::Arc;

use tamsin_protocol::sealing::KeyringTree;
use tamsin_protocol::trail_check::TrailStanding;
use tamsin_protocol::{
    Attestation, Claim, Hello, Incarnation, LogIndex, MemberReport, Millis, Pseudonym, SignedHead,
    SiteId, StaysDigest, Unexplained, encoded_bytes,
};
use tamsin_state::State;

use super::call_queue::Calls;
use super::output::LinkId;
use super::owed_transfer::OwedTransfer;
use super::receipt_transfer::ReceiptTransfer;
use super::recovery::Questions;
use super::roster_transfer::RosterTransfer;
use super::sent_versions::SentVersions;
use super::stay_transfer::StayTransfer;
use super::turns::Turns;

/// What a site has said ahead of its hello.
#[derive(Default)]
pub(super) struct Preamble {
    pub(super) renewing_at: Option<Millis>,
    pub(super) expected_stays: Option<StaysDigest>,
}

/// A site's one conversation with the leader.
pub(super) struct Session {
    pub(super) link: LinkId,
    pub(super) incarnation: Incarnation,
    /// Until it is answered.
    pub(super) hello: Option<Hello>,
    pub(super) roster: RosterTransfer,
    pub(super) receipts: ReceiptTransfer,
    /// The head that it showed.
    pub(super) shown: Option<SignedHead>,
    /// The newest request for a lease that no write has followed yet.
    pub(super) asked_at: Option<Millis>,
    /// The same for a renewal.
    pub(super) renewing_at: Option<Millis>,
    pub(super) calls: Calls,
    pub(super) questions: Questions,
    /// How many long lookups the leader had taken when it last took one of these.
    pub(super) lookup_turn: u64,
    pub(super) turns: Turns,
    /// How many of its lists were cut, with a long rest that has yet to come again.
    pub(super) cut_lists: usize,
    /// What opens its next offers.
    pub(super) keyring: Option<Arc<KeyringTree>>,
    /// What goes with its next offer.
    pub(super) member_report: Option<MemberReport>,
    pub(super) versions: SentVersions,
    /// The patients of its attestations that are not in the ledger yet.
    pub(super) attesting: HashSet<(Claim, Pseudonym)>,
    /// The size of the last head sent; zero before the welcome.
    pub(super) told: LogIndex,
    /// The last [`ToSite::Awaiting`](tamsin_protocol::ToSite::Awaiting) sent.
    pub(super) told_awaited: Vec<SiteId>,
    /// The last [`ToSite::ReprievesEnded`](tamsin_protocol::ToSite::ReprievesEnded) sent.
    pub(super) told_reprieves_ended: LogIndex,
    /// Whether [`ToSite::Whole`](tamsin_protocol::ToSite::Whole) was sent.
    pub(super) told_whole: bool,
    /// The last [`ToSite::AwaitingKeepers`](tamsin_protocol::ToSite::AwaitingKeepers) sent.
    pub(super) told_awaited_keepers: Option<(Vec<SiteId>, u32)>,
    /// As its hello said.
    pub(super) has_unnoted_records: bool,
    /// As it has last said.
    pub(super) trail: TrailStanding,
    /// As it has last said, if it has.
    pub(super) unexplained: Option<Unexplained>,
}

impl Session {
    pub(super) fn new(link: LinkId, preamble: &Preamble, mut hello: Hello) -> Self {
        let site = hello.incarnation.site;
        let stays = StayTransfer::new(site, preamble.expected_stays);
        let owed = OwedTransfer::new(site);
        Self {
            roster: RosterTransfer::new(site, std::mem::take(&mut hello.roster), stays, owed),
            receipts: ReceiptTransfer::new(site),
            link,
            incarnation: hello.incarnation,
            has_unnoted_records: hello.has_unnoted_records,
            trail: hello.trail,
            shown: hello.head,
            hello: Some(hello),
            asked_at: None,
            renewing_at: preamble.renewing_at,
            calls: Calls::default(),
            questions: Questions::default(),
            lookup_turn: 0,
            turns: Turns::default(),
            cut_lists: 0,
            keyring: None,
            member_report: None,
            versions: SentVersions::default(),
            attesting: HashSet::new(),
            told: 0,
            told_awaited: Vec::new(),
            told_reprieves_ended: 0,
            told_whole: false,
            unexplained: None,
            told_awaited_keepers: None,
        }
    }

    pub(super) fn is_welcomed(&self) -> bool {
        self.told > 0
    }

    /// Whether the next step towards its welcome is the leader's.
    pub(super) fn awaits_leader(&self) -> bool {
        self.hello.is_some() && !self.roster.is_part_under_way
    }

    /// Whether the site owes all that it attests, and attests it for the first time.
    pub(super) fn may_attest(&mut self, state: &State, attestation: &Attestation) -> bool {
        let (site, purges) = (self.incarnation.site, &attestation.purges);
        let claim = attestation.claim;
        state.contains(&attestation.head)
            && (1..=Attestation::BYTES_MAX).contains(&purges.iter().map(encoded_bytes).sum())
            && purges.iter().all(|purge| !purge.pseudonyms.is_empty())
            && state.erasures().awaits_all(site, attestation)
            && attestation
                .pseudonyms()
                .all(|pseudonym| self.attesting.insert((claim, pseudonym)))
    }
}
