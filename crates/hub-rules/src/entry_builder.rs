//! An entry in the making, and the replies that wait for it to be written.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tamsin_protocol::{
    Admission, CallId, CopyName, Denial, ErasureRequest, Event, Hello, Incarnation, Millis, Origin,
    PatientLink, Position, Pseudonym, Query, ReceiptKey, Reply, SiteId, Subject, encoded_bytes,
};
use tamsin_state::{Graph, State};
use tamsin_transparency::Growth;

use super::quota::{OVERHEAD_BYTES, Purpose, Quotas};

/// Manifests, attestations and calls each get about this much of an entry, so that none can crowd
/// out another.
pub(super) const SHARE_BYTES: usize = 2 << 20;

/// Why a call adds nothing, or nothing more, to the entry.
pub(super) type Outcome = Result<(), Reply>;

pub(super) fn over_quota() -> Reply {
    let reason = "this site has used up its quota of the ledger; wait, or raise \
                  `site_quota_mib` in each hub.toml";
    Reply::Unavailable(reason.into())
}

/// What a site hears of a change to links.
#[derive(Default)]
pub(super) struct LinkReply {
    /// The links that it named. It keeps their receipts, and those of their erased ends.
    pub(super) links: Vec<PatientLink>,
    pub(super) withdrawn: Vec<usize>,
    pub(super) still_linked: Vec<usize>,
    pub(super) crowded: Vec<usize>,
    pub(super) wider: Vec<(usize, Pseudonym)>,
    /// The pairs that have what its charts assert. It keeps their receipts too.
    pub(super) asserted: Vec<[Pseudonym; 2]>,
    /// Whether it withdrew them.
    pub(super) withdraws: bool,
}

/// What a session is owed once the write in flight succeeds.
pub(super) enum DeferredReply {
    Greet,
    Farewell,
    Welcome(Box<Hello>),
    Grant(Incarnation, Millis),
    Renewal(Incarnation, Millis),
    Reply(CallId, Reply),
    /// [`Reply::Done`], once the keepers have saved what that reports.
    OnceKept(CallId),
    Deposited {
        id: CallId,
        is_mere_part: bool,
    },
    Statuses(CallId, Vec<Pseudonym>),
    Linked(CallId, LinkReply),
    Answer(CallId, Query),
    Decision(Result<Box<Admission>, Denial>),
}

/// What an entry does for long requests.
#[derive(Default)]
pub(super) struct LongWork {
    /// The rows that it writes, and how many pairs those have.
    pub(super) rows: BTreeSet<Position>,
    pub(super) pairs: usize,
    /// Whether it accepts a request. The state has no row of that yet, so it takes no further call.
    pub(super) accepts: bool,
}

/// An entry in the making. It is judged against the state before it, plus what it holds itself.
pub(super) struct EntryBuilder<'a> {
    pub(super) state: &'a State,
    pub(super) receipt_key: ReceiptKey,
    pub(super) now: Millis,
    pub(super) wall_ms: u64,
    pub(super) events: Vec<Event>,
    /// The last position that was given to a link or a request.
    pub(super) position: Position,
    /// The identifiers that it erases.
    pub(super) erasing: HashMap<Pseudonym, ErasureRequest>,
    /// What caused those erasures.
    pub(super) origins: HashMap<Pseudonym, Origin>,
    /// How many identifiers its persons list.
    pub(super) listed: usize,
    pub(super) links: Graph<'a>,
    pub(super) long: LongWork,
    /// See [`Keeping::may_be_resumed`](super::recovery::Keeping::may_be_resumed).
    pub(super) may_be_resumed: bool,
    /// The positions that it has given to drafts as their ids.
    pub(super) draft_ids: BTreeSet<Position>,
    /// The members whose records may be of patients whom only a lost history enrolled, though they
    /// have no head to show for it.
    pub(super) unnoted: BTreeSet<SiteId>,
    /// The members that a halt cannot do without, and that may therefore be removed during it.
    pub(super) removable: Vec<SiteId>,
    /// Whether every site that a halt waits for has given back its copies.
    pub(super) is_all_given_back: bool,
    /// The sites whose audit trails show a loss, although the ledger is not halted.
    pub(super) trails_ahead: Vec<SiteId>,
    /// The sound copies that the last call gave back in a halt.
    pub(super) taken_back: Vec<CopyName>,
    /// What the last call gave back of removed hospitals' rosters.
    pub(super) roster_copies: Vec<Subject>,
    pub(super) enrolling: BTreeSet<SiteId>,
    /// What its enrolments change in their rosters.
    pub(super) growths: Vec<Arc<Growth>>,
    pub(super) vouching: BTreeSet<SiteId>,
    /// Set by an event that changes the rules, after which nothing more can be judged.
    pub(super) sealed: bool,
}

impl<'a> EntryBuilder<'a> {
    pub(super) fn new(
        state: &'a State,
        receipt_key: ReceiptKey,
        now: Millis,
        wall_ms: u64,
    ) -> Self {
        Self {
            state,
            receipt_key,
            now,
            wall_ms,
            events: Vec::new(),
            position: state.last_position(),
            erasing: HashMap::new(),
            origins: HashMap::new(),
            listed: 0,
            links: state.links().graph(),
            long: LongWork::default(),
            may_be_resumed: true,
            draft_ids: BTreeSet::new(),
            unnoted: BTreeSet::new(),
            removable: Vec::new(),
            is_all_given_back: false,
            trails_ahead: Vec::new(),
            taken_back: Vec::new(),
            roster_copies: Vec::new(),
            enrolling: BTreeSet::new(),
            growths: Vec::new(),
            vouching: BTreeSet::new(),
            sealed: false,
        }
    }

    pub(super) fn next_position(&mut self) -> Position {
        self.position = self.position.next(self.state.epoch(), self.wall_ms);
        self.position
    }

    /// Takes events from `next` until they fill one share of the entry.
    pub(super) fn take_share(&mut self, next: impl FnMut() -> Option<Event>) {
        self.take_up_to(SHARE_BYTES, next);
    }

    /// Takes events from `next` until they have `limit_bytes` or more.
    pub(super) fn take_up_to(
        &mut self,
        limit_bytes: usize,
        mut next: impl FnMut() -> Option<Event>,
    ) {
        let mut bytes = 0;
        while bytes < limit_bytes
            && let Some(event) = next()
        {
            bytes += encoded_bytes(&event);
            self.events.push(event);
        }
    }

    /// Adds an event that `site` has asked for, if its quota allows.
    pub(super) fn add(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        event: Event,
        purpose: Purpose,
    ) -> bool {
        let patients = match &event {
            Event::Erase { requests, .. } => requests.len(),
            Event::Enrol { pseudonyms, .. } | Event::Unenrol { pseudonyms, .. } => pseudonyms.len(),
            _ => 0,
        };
        let bytes = encoded_bytes(&event) + (1 + patients) * OVERHEAD_BYTES;
        let affordable = quotas.spend(self.now, site, bytes, purpose);
        self.events.extend(affordable.then_some(event));
        affordable
    }

    /// The same, for an event that a call cannot do without.
    pub(super) fn charge(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        event: Event,
        purpose: Purpose,
    ) -> Outcome {
        let is_awaited = self.state.awaited().any(|awaited| awaited == site);
        let purpose = match is_awaited {
            true => Purpose::Recovery,
            false => purpose,
        };
        if self.add(quotas, site, event, purpose) {
            return Ok(());
        } else if is_awaited {
            // No quota may hold a halt. The site has given back its requests and links, which come
            // first and cost nothing, and it counts as holding everyone until it has vouched.
            self.events.push(Event::Excuse { site });
            self.sealed = true;
        }
        Err(over_quota())
    }
}
