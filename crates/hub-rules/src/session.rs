//! What the leader keeps for each site that is connected.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use tamsin_protocol::sealing::KeyringTree;
use tamsin_protocol::trail_check::TrailStanding;
use tamsin_protocol::{
    Attestation, Call, CallId, Claim, Hello, Incarnation, LogIndex, MemberReport, Millis,
    Pseudonym, Query, SignedHead, SiteId, StaysDigest, Unexplained, encoded_bytes,
};
use tamsin_state::State;

use super::output::LinkId;
use super::owed_transfer::OwedTransfer;
use super::recovery::Questions;
use super::roster_transfer::RosterTransfer;
use super::sent_versions::SentVersions;
use super::stay_transfer::StayTransfer;

/// A site's calls are turned away once this many wait, or this many bytes of them.
const QUEUE_CALLS_MAX: usize = 1_024;
const QUEUE_BYTES_MAX: usize = 16 << 20;
/// A lookup of more erasures than this is a long one.
const SHORT_LOOKUP_MAX: usize = 200;
/// A long lookup is turned away once it has waited as long as a site does.
const LOOKUP_WAIT_MS: Millis = 8_000;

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
    /// The ledger's length when an entry first had no room for its next bulk call.
    pub(super) passed_over_at: Option<LogIndex>,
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
            passed_over_at: None,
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

    /// Whether the site owes all that it attests, and attests it for the first time.
    pub(super) fn may_attest(&mut self, state: &State, attestation: &Attestation) -> bool {
        let (site, purges) = (self.incarnation.site, &attestation.purges);
        let claim = attestation.claim;
        let is_owed = |pseudonym| state.erasures().listing(site, pseudonym).awaits(claim);
        state.contains(&attestation.head)
            && (1..=Attestation::BYTES_MAX).contains(&purges.iter().map(encoded_bytes).sum())
            && purges.iter().all(|purge| !purge.pseudonyms.is_empty())
            && attestation
                .pseudonyms()
                .all(|pseudonym| is_owed(pseudonym) && self.attesting.insert((claim, pseudonym)))
    }
}

/// One site's calls that wait for an entry, each with its size.
#[derive(Default)]
pub(super) struct Calls {
    queue: VecDeque<(CallId, Call, usize)>,
    /// How many of the first of those wait for the rows of a long request of links.
    passed: usize,
    /// Long lookups, each with when it came. They wait apart, so that they hold up no other call.
    lookups: VecDeque<(Millis, (CallId, Call, usize))>,
    bytes: usize,
}

impl Calls {
    /// Returns whether there was room.
    pub(super) fn push(&mut self, now: Millis, id: CallId, call: Call) -> bool {
        let has_room =
            self.queue.len() + self.lookups.len() < QUEUE_CALLS_MAX && self.bytes < QUEUE_BYTES_MAX;
        if has_room {
            let bytes = match &call {
                // A list travels in runs, but is held and written order by order.
                Call::Erase(orders) => encoded_bytes(orders),
                other => encoded_bytes(other),
            };
            self.bytes += bytes;
            match &call {
                Call::Query(Query::Erasures { pseudonyms, .. })
                    if pseudonyms.len() > SHORT_LOOKUP_MAX =>
                {
                    self.lookups.push_back((now, (id, call, bytes)));
                }
                _ => self.queue.push_back((id, call, bytes)),
            }
        }
        has_room
    }

    /// Takes the first call that `is_ready`, which is asked once about each until [`Self::rewind`].
    /// No change of links passes another.
    pub(super) fn pop(
        &mut self,
        mut is_ready: impl FnMut(&Call) -> bool,
    ) -> Option<(CallId, Call, usize)> {
        let is_link = |(_, call, _): &(CallId, Call, usize)| matches!(call, Call::Link(_));
        while let Some(next) = self.queue.get(self.passed) {
            let would_pass = is_link(next) && self.queue.range(..self.passed).any(is_link);
            if !would_pass && is_ready(&next.1) {
                self.bytes -= next.2;
                return self.queue.remove(self.passed);
            }
            self.passed += 1;
        }
        None
    }

    /// The call that [`Self::pop`] would first ask about.
    pub(super) fn peek(&self) -> Option<&Call> {
        self.queue.get(self.passed).map(|(_, call, _)| call)
    }

    /// Gives the calls that were not ready another turn.
    pub(super) fn rewind(&mut self) {
        self.passed = 0;
    }

    pub(super) fn has_erasure(&self) -> bool {
        let mut calls = self.queue.iter();
        calls.any(|(_, call, _)| matches!(call, Call::Erase(_)))
    }

    pub(super) fn are_all_queries(&self) -> bool {
        let mut calls = self.queue.iter();
        calls.all(|(_, call, _)| matches!(call, Call::Query(_)))
    }

    pub(super) fn has_lookup(&self) -> bool {
        !self.lookups.is_empty()
    }

    /// Takes the newest. If they come faster than they can be answered, the oldest would always be
    /// one that its caller has given up.
    pub(super) fn pop_lookup(&mut self) -> Option<(CallId, Call)> {
        let (_, (id, call, bytes)) = self.lookups.pop_back()?;
        self.bytes -= bytes;
        Some((id, call))
    }

    /// Takes a long lookup that has waited too long.
    pub(super) fn pop_stale_lookup(&mut self, now: Millis) -> Option<CallId> {
        let is_stale = |(at, _): &mut (Millis, _)| now >= *at + LOOKUP_WAIT_MS;
        let (_, (id, _, bytes)) = self.lookups.pop_front_if(is_stale)?;
        self.bytes -= bytes;
        Some(id)
    }

    /// Whether none waits but long lookups.
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}
