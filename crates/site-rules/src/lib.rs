//! A site's rules: what it may write, contribute and serve, and what it must save before it
//! answers.
//!
//! A site does not trust its disk to be the latest. At the start of every session the hub confirms
//! or corrects its whole roster, and it sets the disk against that; a restart, a wiped disk and an old
//! backup are therefore one and the same case.

mod ahead;
mod checking;
mod collecting;
mod comparing;
mod core;
mod exchange;
mod expected;
mod expected_roster;
mod holdings;
mod interface;
mod leaving;
mod memory;
mod recovery;
mod replacement;
mod reports;
mod reprieves;
mod requests;
mod samples;
mod serving;
mod session;
mod shelves;
mod shelving;
mod steadiness;
mod trail_check;
mod unenrolling;
mod versions;
mod wants;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_protocol::governance::{Governance, Membership};
use tamsin_protocol::systems::Declarations;
use tamsin_protocol::trail_check::TrailStanding;
use tamsin_protocol::{
    Bookmark, CallId, Contribution, Digest, Hello, Holding, LogIndex, Millis, Pseudonym, Purge,
    Quota, RosterStatus, ShelvedCover, SignedHead, SiteId, ToHub, ToSite, TrainingPlans,
    Unexplained, Welcome,
};

pub use self::comparing::may_find_given_up_rows;
use self::core::Core;
use self::exchange::Exchange;
use self::expected::Standing;
use self::expected_roster::{Agenda, ExpectedRoster};
use self::holdings::Holdings;
use self::interface::Verdict;
pub use self::interface::{
    ClientRequest, Disk, Handover, Leaving, Outcome, Output, Recalled, Settings, TrailScope,
    Trouble,
};
pub use self::memory::{Memory, Note, Unwritten};
use self::recovery::{History, Recovery};
use self::serving::Serving;
use self::session::Session;
pub use self::trail_check::{OpenedTrail, TrailPage};
use self::versions::Versions;
use self::wants::Source;

/// How often a site asks for a lease, which is also how the hub knows that it lives.
const ASK_MS: Millis = 200;

enum Link {
    Down,
    Greeted,
    Recovering(Box<Recovery>),
    Open(Box<Session>),
}

/// One site.
pub struct Site {
    core: Core,
    link: Link,
    /// The roster that the last hello summarized, until the welcome has come.
    expected_roster: ExpectedRoster,
    asked_at: Option<Millis>,
    /// The time of the last [`Site::advance`].
    advanced_at: Millis,
    /// The runs of this site whose leases it gives up.
    ended_runs: Vec<u64>,
    leaving: Option<Leaving>,
    unexplained: Option<Unexplained>,
    /// What the leader has last been told of the audit trail.
    told_standing: TrailStanding,
}

impl Site {
    /// A site that has just started, with what its disk remembers.
    pub fn new(settings: Settings, mut memory: Memory) -> Self {
        // Only what was verified is ever saved. Anything else is as good as an empty disk.
        let saved = memory.configuration.as_ref();
        let replayed =
            saved.and_then(|it| settings.founding.replay(&it.configuration.records).ok());
        memory.configuration.take_if(|_| replayed.is_none());
        memory.may_have_forgotten |= memory.head.is_none();
        let holdings = Holdings::remembered(settings.incarnation.site, settings.secret, &memory);
        let mut core = Core {
            governance: replayed.unwrap_or_else(|| settings.founding.clone()),
            accepted: None,
            settings,
            saved: memory.head,
            memory,
            fetched: Default::default(),
            holdings,
            unenrolling: Default::default(),
            losses_saved: true,
            comparisons: 0,
            replacement: Default::default(),
            serving: Serving::default(),
            exchange: Exchange::default(),
            versions: Versions::default(),
            shelves: Default::default(),
            steadiness: Default::default(),
            reprieves_heard: Default::default(),
            requests: BTreeMap::new(),
            last_call: 0,
            last_batch: 0,
            set_aside: BTreeSet::new(),
            recovery: None,
            erased_strays: BTreeSet::new(),
            strays_refused_in: None,
            has_unnoted_records: None,
            caught_up: false,
            has_purged: false,
            trail: Default::default(),
            first_batch_to_offer: 0,
            returned_stays: Default::default(),
            records_missing: false,
            handover: Handover::default(),
            hubs_voting: 0,
            quotas_used_up: Vec::new(),
            trouble: None,
            outputs: Vec::new(),
        };
        if core.memory.may_be_old {
            core.forget_unwritten();
        }
        Self {
            core,
            link: Link::Down,
            expected_roster: ExpectedRoster::default(),
            asked_at: None,
            advanced_at: 0,
            ended_runs: Vec::new(),
            leaving: None,
            unexplained: None,
            told_standing: TrailStanding::Checked,
        }
    }

    /// Takes what there is to do, in order.
    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.core.outputs)
    }

    /// A hub has said that it leads. The driver has closed the link to any hub that said
    /// so before.
    pub fn greeted(&mut self) {
        self.core.exchange.note_leader(None);
        self.core.unenrolling.call = None;
        self.link = Link::Greeted;
        let core = &mut self.core;
        // This goes first, so that the hub can answer it ahead of the welcome.
        let asked_at = self.advanced_at;
        if core.serving.is_leased(asked_at) {
            core.send(ToHub::Renew { asked_at });
        }
        self.expected_roster = ExpectedRoster::of(core);
        if let Some(digest) = self.expected_roster.stays_digest(core) {
            core.send(ToHub::ExpectsStays(digest));
        }
        core.trail.forget_call();
        self.told_standing = core.trail.standing();
        let hello = Hello {
            incarnation: core.settings.incarnation,
            head: core.memory.head,
            configuration: core.memory.configuration.clone(),
            recovering: core.shows_consent(),
            has_unnoted_records: core.has_unnoted_records.unwrap_or(true),
            witnessed: core.memory.witnessed,
            may_have_forgotten: core.memory.may_have_forgotten,
            roster: self.expected_roster.summary.clone(),
            added: Box::new(core.memory.added.clone()),
            trail: self.told_standing,
        };
        core.send(ToHub::Hello(hello));
        let held = core.versions.held();
        if !held.is_empty() {
            core.send(ToHub::Holds(held));
        }
        self.name_ended_runs();
        self.tell_unexplained();
    }

    /// Has every leader told what may be wrong with the ids of this site's patients.
    pub fn note_unexplained(&mut self, word: Unexplained) {
        if self.unexplained.replace(word) != Some(word) {
            self.tell_unexplained();
        }
    }

    fn tell_unexplained(&mut self) {
        if let Some(word) = self.unexplained
            && !matches!(self.link, Link::Down)
            && self.leaving.is_none()
        {
            self.core.send(ToHub::Unexplained(word));
        }
    }

    /// The link to the leading hub has broken. The lease runs on, and client requests wait for the
    /// next session.
    pub fn disconnected(&mut self) {
        self.link = Link::Down;
    }

    /// The site has a new link to this hub, which has not said that it leads.
    pub fn linked(&mut self, hub: u8) {
        self.core.shelves.link(Source::Follower(hub));
    }

    /// That hub has [greeted](Self::greeted) on that link.
    pub fn greeted_by(&mut self, hub: u8) {
        let keyring = self.core.shelves.unlink(Source::Follower(hub));
        self.greeted();
        self.core.exchange.note_leader(keyring);
    }

    /// That link has broken.
    pub fn unlinked(&mut self, hub: u8) {
        self.core.shelves.unlink(Source::Follower(hub));
    }

    /// More of a long message has arrived on that link.
    pub fn covers_arriving(&mut self, now: Millis, hub: u8) {
        self.core.shelves.hear(now, hub);
    }

    /// This hub has sent [`ToSite::Covers`], whether or not it leads by now.
    pub fn receive_covers(&mut self, now: Millis, hub: u8, covers: Vec<(SiteId, ShelvedCover)>) {
        let Some(delivery) = self.core.shelves.receive(now, hub, covers) else {
            return;
        };
        if let Some(plans) = self.plans().filter(|_| !delivery.covers.is_empty()) {
            let (spec, others, core) = (
                plans.serving.spec.name(),
                self.core.others(),
                &mut self.core,
            );
            (core.versions).check_ahead(&core.settings, &others, spec, &delivery);
        }
        if let Link::Open(session) = &mut self.link {
            session.collecting.receive(delivery);
        }
    }

    /// The digests of the covers that the site has collected before any version lists them.
    pub fn covers_ahead(&self) -> impl Iterator<Item = Digest> {
        self.core.shelves.ahead.iter().flat_map(|it| it.digests())
    }

    /// A message has arrived from the hub that last greeted, and any head in it is signed by a hub.
    pub fn receive(&mut self, now: Millis, message: ToSite, disk: &dyn Disk) {
        // Each hello begins a new expectation, so this holds whatever has become of the session.
        if let ToSite::StaysAsExpected = message {
            self.expected_roster.are_stays_confirmed = true;
            return;
        }
        if self.leaving.is_some() {
            return self.receive_while_leaving(&message);
        }
        let verdict = match (&mut self.link, message) {
            (Link::Down, _) => return,
            (Link::Greeted, ToSite::RosterPart(listings)) => {
                self.expected_roster.receive(listings);
                return self.core.send(ToHub::RosterPartReceived);
            }
            (Link::Greeted, ToSite::Receipts(receipts)) => {
                return self.expected_roster.receipts.extend(receipts);
            }
            (Link::Greeted, ToSite::Welcome(welcome))
                if self.core.learns_of_replacement(&welcome) =>
            {
                self.core.outputs.push(Output::StartAgain);
                Err(None)
            }
            (Link::Greeted, ToSite::Welcome(welcome)) => {
                let expected = std::mem::take(&mut self.expected_roster);
                self.core
                    .begin(*welcome, expected, disk)
                    .map(|link| (self.link, self.asked_at) = (link, None))
            }
            (
                Link::Greeted,
                ToSite::Renewal {
                    asked_at,
                    lease_ms,
                    watermark,
                },
            ) => {
                let core = &mut self.core;
                let lease_ms = lease_ms.min(core.lease_ms());
                return core
                    .serving
                    .renew(&mut core.outputs, now, asked_at, lease_ms, watermark);
            }
            // The last renewals arrive behind the welcome.
            (_, ToSite::Renewal { .. }) => return,
            (Link::Greeted, ToSite::Awaiting(sites)) => {
                self.core.withdraw();
                self.core.send(ToHub::Holds(Vec::new()));
                let has_shown_consent = self.core.shows_consent();
                self.core.trouble = Some(Trouble::Awaiting(sites));
                if self.core.shows_consent() && !has_shown_consent {
                    self.hang_up();
                }
                return;
            }
            (Link::Greeted, ToSite::Diverged) => Err(Some(Trouble::Diverged)),
            (Link::Greeted, ToSite::AwaitingConsent) => Err(Some(Trouble::AwaitingConsent)),
            (Link::Greeted, ToSite::Renumbered(site)) => Err(Some(Trouble::Renumbered(site))),
            (Link::Greeted, _) => Err(None),
            (_, ToSite::Reply(id, reply)) if self.core.trail.awaits(id) => {
                self.take_trail_reply(now, reply)
            }
            (Link::Recovering(recovery), message) => recovery.receive(&mut self.core, message),
            (Link::Open(session), message) => session.receive(&mut self.core, now, message),
        };
        if let Err(trouble) = verdict {
            self.end_session(trouble);
        }
    }

    /// The whole roster that the site would make of `welcome`, if that answered its last hello.
    pub fn roster_shown_by(&self, welcome: &Welcome) -> Vec<(Pseudonym, RosterStatus)> {
        self.expected_roster.whole(&self.core, welcome).collect()
    }

    fn end_session(&mut self, trouble: Option<Trouble>) {
        if trouble.is_some() {
            self.core.withdraw();
            self.core.trouble = trouble;
        }
        self.hang_up();
    }

    /// Answers [`Output::Recall`] or [`Output::RecallCopies`].
    pub fn recalled(&mut self, recalled: Recalled) {
        // Going on without them would mean vouching for a ledger that may lack some.
        if let Recalled::Unreadable(reason) = recalled {
            return self.end_session(Some(Trouble::Unreadable(reason)));
        }
        match &mut self.link {
            Link::Recovering(recovery) => recovery.recalled(&mut self.core, recalled),
            Link::Open(session) => session.recalled(&mut self.core, recalled),
            Link::Down | Link::Greeted => {}
        }
    }

    /// Answers [`Output::Keep`] with the end of the page, or with nothing if it is not durable.
    pub fn kept(&mut self, now: Millis, bookmark: Option<Bookmark>) {
        let core = &mut self.core;
        core.memory.bookmark = bookmark.or(core.memory.bookmark);
        if bookmark.is_some() {
            (core.memory.may_have_forgotten, core.memory.witnessed) = (false, core.memory.head);
        }
        core.fetched.note_kept(now, bookmark.is_some());
    }

    /// Starts a client request, which ends with [`Output::Finish`] or [`Output::Save`].
    pub fn submit(&mut self, now: Millis, request: ClientRequest) -> CallId {
        self.core.submit(now, request)
    }

    /// Training has a contribution that owes nothing to the patients of batches up to `batch`.
    pub fn contributed(&mut self, batch: u64, contribution: Arc<Contribution>) {
        if let Link::Open(session) = &mut self.link {
            session.contributed(&self.core, batch, contribution);
        }
    }

    /// No file has these patients' records any more, nor a checkpoint that saw them.
    ///
    /// The first call covers the first batch. Until then the disk may be an old copy, so the site
    /// neither serves nor contributes.
    pub fn purged(&mut self, now: Millis, purges: Vec<Purge>) {
        let core = &mut self.core;
        for purged in purges.iter().flat_map(|purge| &purge.pseudonyms) {
            core.returned_stays.remove(purged);
        }
        core.has_purged = true;
        core.note_if_caught_up();
        // Without a session this is dropped, as the next one asks again.
        if let Link::Open(session) = &mut self.link {
            session.purged(now, purges);
        }
    }

    /// These patients were purged, and the shards that saw them have been retrained.
    pub fn retrained(&mut self, purges: Vec<Purge>) {
        if let Link::Open(session) = &mut self.link {
            session.retrained(purges);
        }
    }

    /// These patients' records were found damaged.
    pub fn damaged(&mut self, pseudonyms: Vec<Pseudonym>) {
        let core = &mut self.core;
        core.holdings.doubt(pseudonyms);
        (core.records_missing, core.losses_saved) = (true, false);
    }

    /// The disk is about to drop these erased stays. Returns what was last confirmed of their
    /// patients, for it to build on. The driver must give [`Self::compared`] the result.
    pub fn removing_stays(&mut self, stays: &[Pseudonym]) -> BTreeMap<Pseudonym, Holding> {
        self.core.comparisons += 1;
        let holdings = &self.core.holdings;
        let returned = stays.iter().filter(|&&stay| !holdings.owes_purge(stay));
        self.core.returned_stays.extend(returned);
        self.core.holdings.confirmed_of_stays(stays)
    }

    /// Answers [`Output::Compare`] with what the disk now holds of those patients.
    pub fn compared(&mut self, holdings: &[(Pseudonym, Holding)]) {
        let core = &mut self.core;
        core.comparisons -= 1;
        core.losses_saved = false;
        if let Link::Open(session) = &mut self.link
            && !core.is_removed()
        {
            let seals = core.holdings.confirm(holdings);
            session.confirm(core, &seals);
        }
        self.offer_again_if_compared();
    }

    /// No prediction can answer from the version installed at `log_index` any more.
    pub fn released(&mut self, log_index: LogIndex) {
        self.core.serving.release(log_index);
    }

    /// An operator consents to going on with a ledger that was rolled back, without the `excused`
    /// sites. Operators repeat that while they wait, so it must not undo a session's work.
    pub fn recover(&mut self, excused: Vec<SiteId>) {
        let is_repeat = self.core.recovery.as_ref() == Some(&excused);
        self.core.recovery = Some(excused);
        let goes_on = match &mut self.link {
            Link::Recovering(recovery) => is_repeat || recovery.take_consent(&mut self.core),
            Link::Greeted => is_repeat,
            Link::Open(session) => session.take_consent(),
            Link::Down => false,
        };
        if !goes_on {
            self.hang_up();
        }
    }

    /// An operator says that no machine's disk has gone back in time. That counts only for the cold start
    /// that is under way, or for this session's wait for a lease. Returns whether a leader can be told, or
    /// needs no telling.
    pub fn say_nothing_was_restored(&mut self) -> bool {
        let lacks_lease = self.is_connected() && !self.core.serving.is_leased(self.advanced_at);
        let is_waiting = lacks_lease || matches!(self.link, Link::Greeted);
        if is_waiting {
            self.core.send(ToHub::NothingRestored);
        }
        is_waiting || self.is_connected()
    }

    /// Passes on an operator's word, such as [`ToHub::OldHubsOff`]. Returns whether a leader can be told.
    pub fn pass_on(&mut self, word: ToHub) -> bool {
        if self.is_connected() {
            self.core.send(word);
        }
        self.is_connected()
    }

    /// The machine's clock has leapt, so it may have been resumed from a snapshot of its memory and its disk.
    /// As after a reboot, the disk [may be old](Memory::may_be_old) until a new session shows otherwise.
    pub fn note_clock_leap(&mut self) {
        self.core.memory.may_be_old = true;
        self.core.forget_unwritten();
        if self.leaving.is_none() {
            self.hang_up();
        }
    }

    /// An operator accepts the [contested](Trouble::Contested) records with this fingerprint.
    pub fn accept(&mut self, fingerprint: Digest) {
        self.core.accepted = Some(fingerprint);
    }

    /// Does all that has become possible. Call it after every batch of input, and as time passes.
    pub fn advance(&mut self, now: Millis, disk: &dyn Disk) {
        self.advanced_at = now;
        self.advance_round(now);
        // A site that has no version to serve gains nothing from a longer lease.
        let is_serving = self.core.serving.newest().is_some() && self.leaving.is_none();
        if self.core.steadiness.advance(now) && self.is_connected() && is_serving {
            self.core.send(ToHub::Unpaused);
        }
        if self.leaving.is_some() {
            return self.advance_leaving();
        }
        self.advance_trail_check(now, disk);
        let core = &mut self.core;
        core.has_unnoted_records.get_or_insert_with(|| {
            (disk.holdings().iter()).any(|(pseudonym, _)| !core.memory.roster.contains(pseudonym))
        });
        core.expire_requests(now);
        core.save_losses(disk);
        let may_renew = matches!(self.link, Link::Greeted) && core.serving.is_leased(now);
        let asking = match &mut self.link {
            Link::Down => return,
            Link::Greeted => None,
            Link::Recovering(recovery) => {
                recovery.advance(core);
                None
            }
            Link::Open(session) if session.ends_at.is_some_and(|end| now >= end) => {
                return self.hang_up();
            }
            Link::Open(session) => match session.advance(core, now, disk) {
                Ok(may_serve) => may_serve.then_some(session),
                Err(trouble) => return self.end_session(trouble),
            },
        };
        if self
            .asked_at
            .is_none_or(|asked_at| now >= asked_at + ASK_MS.min(core.lease_ms() / 8))
        {
            self.asked_at = Some(now);
            core.send(match asking {
                Some(session) => {
                    session.asked_at = Some(now);
                    ToHub::Ask { asked_at: now }
                }
                None if may_renew => ToHub::Renew { asked_at: now },
                None => ToHub::Ping,
            });
        }
    }

    /// A round goes on without a leader, since the next one will need the same covers.
    fn advance_round(&mut self, now: Millis) {
        let core = &mut self.core;
        let is_leased = core.serving.is_leased(now) && self.leaving.is_none();
        core.shelves.expire_round(now, core.lease_ms(), is_leased);
        match &self.link {
            Link::Open(session) if session.collecting.is_waiting() => return,
            Link::Open(_) => {}
            _ => core.shelves.end_session(),
        }
        core.shelves.ask_ahead(now, &mut core.outputs);
    }

    /// Whether the disk that the process started with has been purged of everyone erased since.
    pub fn is_caught_up(&self) -> bool {
        self.core.caught_up
    }

    /// The same, although the audit trail may have yet to be checked against the ledger.
    pub fn has_purged_all(&self) -> bool {
        self.core.has_purged_all()
    }

    fn hang_up(&mut self) {
        self.link = Link::Down;
        self.core.outputs.push(Output::Hangup);
    }

    /// The newest head that the site has accepted.
    pub fn head(&self) -> Option<SignedHead> {
        self.core.memory.head
    }

    /// What an operator should know, if anything.
    pub fn trouble(&self) -> Option<Trouble> {
        let of_session = match &self.link {
            Link::Open(session) => session.lease_trouble.as_ref(),
            _ => None,
        };
        let of_ledger = self.core.trouble.as_ref().or(of_session).cloned();
        match of_ledger {
            None | Some(Trouble::Halted | Trouble::Recovering(_)) => {
                self.core.trail.trouble().or(of_ledger)
            }
            _ => of_ledger,
        }
    }

    /// The quotas that hold the site back, as last heard.
    pub fn quotas_used_up(&self) -> &[Quota] {
        &self.core.quotas_used_up
    }

    /// Whether an operator's consent to a recovery has yet to be acted on.
    pub fn is_recovering(&self) -> bool {
        self.core.recovery.is_some()
    }

    /// Whether the site is in session with a leading hub.
    pub fn is_connected(&self) -> bool {
        matches!(self.link, Link::Open(_))
    }

    /// What the hospitals have decided, as this site has verified it. It is saved before anything
    /// is done on its strength.
    pub fn governance(&self) -> &Governance {
        &self.core.governance
    }

    /// Who belongs, as this site has verified it. No hub can add to it, or take from it.
    pub fn membership(&self) -> &Membership {
        self.core.governance.membership()
    }

    /// Whether the other hospitals have removed this one.
    pub fn is_removed(&self) -> bool {
        self.core.is_removed()
    }

    /// The verified training plans, once a hub has been heard.
    pub fn plans(&self) -> Option<&TrainingPlans> {
        let signed = self.core.memory.configuration.as_ref()?;
        Some(&signed.configuration.plans)
    }

    /// What hospitals have declared of identifier systems, as last heard.
    pub fn declarations(&self) -> Declarations {
        let signed = self.core.memory.configuration.as_ref();
        let declarations = signed.map(|signed| signed.configuration.systems.clone());
        declarations.unwrap_or_default()
    }

    /// The epoch of the newest head that the site has accepted.
    pub fn epoch(&self) -> u32 {
        self.head().map_or(0, |signed| signed.head.epoch)
    }

    /// The length of a lease that the hospitals have agreed on, as this site has verified it.
    pub fn lease_ms(&self) -> Millis {
        self.core.lease_ms()
    }

    /// Says what the members in service are worth to the erasures that come from now on.
    pub fn set_handover(&mut self, handover: Handover) {
        self.core.handover = handover;
    }

    /// How many hubs were voting, as last heard.
    pub fn hubs_voting(&self) -> u32 {
        self.core.hubs_voting
    }

    /// Whether the disk lacks records that were once confirmed, as of the last session.
    pub fn records_missing(&self) -> bool {
        self.core.records_missing
    }

    /// See [`Memory::has_unknown_loss`].
    pub fn has_unknown_loss(&self) -> bool {
        self.core.memory.has_unknown_loss
    }

    /// See [`Memory::may_have_forgotten`].
    pub fn may_have_forgotten(&self) -> bool {
        self.core.memory.may_have_forgotten
    }

    /// See [`Memory::may_be_old`].
    pub fn may_be_old(&self) -> bool {
        self.core.memory.may_be_old
    }

    /// The patients of whom the disk lacks something, given what it has `held`. Only a session can
    /// tell.
    pub fn missing(
        &self,
        held: impl Fn(Pseudonym) -> Option<Holding>,
    ) -> Option<BTreeSet<Pseudonym>> {
        self.is_connected()
            .then(|| self.core.holdings.missing(held))
    }

    /// Those of `pseudonyms` who are on the roster and not erased, each with what was last confirmed.
    pub fn enrolled(&self, pseudonyms: &[Pseudonym]) -> Vec<(Pseudonym, Option<Holding>)> {
        self.core.holdings.enrolled(pseudonyms)
    }

    /// The patient of a `stay`, if they are on the roster and not erased.
    pub fn patient_of(&self, stay: Pseudonym) -> Option<Pseudonym> {
        self.core.holdings.patient_of(stay)
    }

    /// Whether the newest version that the site could open is installed, with all its members.
    pub fn has_all_members(&self) -> bool {
        self.core.versions.is_whole()
    }

    /// The log index of the newest version, if it holds the site's latest contribution and nothing
    /// is owed.
    pub fn settled_at(&self) -> Option<LogIndex> {
        let Link::Open(session) = &self.link else {
            return None;
        };
        self.core
            .serving
            .newest()
            .filter(|_| session.is_settled(&self.core))
    }
}

impl Core {
    /// Begins the kind of session that a welcome calls for.
    fn begin(
        &mut self,
        mut welcome: Welcome,
        mut expected: ExpectedRoster,
        disk: &dyn Disk,
    ) -> Verdict<Link> {
        let (mut on_disk, rivals) = (disk.holdings(), disk.rivals());
        let changes = expected.changes(self, &welcome, &mut on_disk, &rivals);
        // From here on, the roster and the disk have only the patients who must be judged afresh.
        if let Some(changed) = changes.as_ref().and_then(|agenda| agenda.only.as_ref()) {
            on_disk.retain(|(pseudonym, _)| changed.contains(pseudonym));
        }
        let stored = on_disk.iter().chain(&rivals);
        let mut known = BTreeSet::from_iter(stored.map(|&(pseudonym, _)| pseudonym));
        let Agenda {
            only,
            listings,
            mut gone,
            forgotten,
            remembered,
        } = changes.unwrap_or_else(|| expected.everyone(self, &welcome, &known));
        welcome.roster = listings;
        let receipts = std::mem::take(&mut expected.receipts);
        drop(expected);
        let has_head = self.memory.head.is_some();
        self.quotas_used_up.clone_from(&welcome.quotas_used_up);
        self.review_unwritten(&welcome, &known);
        let history = History::open(self, &welcome, &known, forgotten)?;
        if !receipts.is_empty() {
            self.save_receipts(receipts);
        }
        // A removed hospital takes a recovered history up only once it has vouched, which needs these notes.
        let was_just_refused = self.strays_refused_in.take() == Some(welcome.head.head.epoch);
        let is_same_history = history.is_consistent() || self.is_removed() && was_just_refused;
        if !welcome.vouched && (welcome.halted || !is_same_history) {
            // Another history may take them back.
            self.erased_strays.clear();
        }
        let listed: BTreeSet<Pseudonym> = welcome
            .roster
            .iter()
            .map(|&(pseudonym, _)| pseudonym)
            .collect();
        known.extend(remembered);
        let (erased, strays): (Vec<Pseudonym>, Vec<_>) =
            (known.difference(&listed)).partition(|stray| self.erased_strays.contains(stray));
        let has_given_back = has_head && welcome.vouched && !welcome.halted && !self.is_removed();
        let ledger = Standing::of(
            history.is_consistent(),
            history.is_endorsed(),
            has_given_back,
            &self.memory,
        );
        let ledger = match ledger {
            Standing::Incomplete if self.is_removed() => Standing::Closed,
            other => other,
        };
        let (holdings, roster) = (&mut self.holdings, &welcome.roster);
        if only.is_none() {
            let (site, secret) = (self.settings.incarnation.site, self.settings.secret);
            *holdings = Holdings::after_erasing(site, secret, &gone, &self.memory.scratch);
        }
        let mut catch_up =
            holdings.reconcile(only.as_ref(), roster, on_disk, rivals, &self.memory, ledger);
        gone.extend(catch_up.attested.iter());
        catch_up.attested = gone;
        (holdings.is_of_whole_ledger, self.losses_saved) = (false, false);
        self.save_losses(disk);
        let diverged = !history.is_consistent();
        let are_too_many = self.holdings.unsealed().len() > welcome.seals_in_halt_max;
        let puts_off_seals =
            !self.is_removed() && (welcome.lacks_seals || (welcome.halted && are_too_many));
        // The ledger needs some seals at once, since a successor's secret is tested on them.
        let unsealed = self.holdings.take_first_seals(match puts_off_seals {
            true if welcome.halted => welcome.seals_in_halt_max,
            true => 0,
            false => usize::MAX,
        });
        let must_restore = match self.is_removed() {
            true => diverged && history.is_consented_to(self),
            false => diverged || welcome.halted || !strays.is_empty(),
        };
        Ok(if must_restore || welcome.lacks_added || !welcome.vouched {
            let strays = if self.is_removed() && welcome.vouched {
                Vec::new()
            } else {
                strays
            };
            let gives_back = !welcome.vouched;
            let (mut seals, may_confirm) = (catch_up.unconfirmed, !self.is_removed() || gives_back);
            seals.extend(unsealed);
            seals.retain(|(pseudonym, _)| may_confirm && !self.erased_strays.contains(pseudonym));
            let recovery = Recovery::open(self, history, &welcome, strays, seals, puts_off_seals);
            Link::Recovering(Box::new(recovery))
        } else {
            (self.recovery, self.has_unnoted_records) = (None, Some(false));
            if !diverged {
                self.forget_added_logs();
            }
            self.holdings.is_of_whole_ledger = ledger == Standing::Whole;
            // Only a removed hospital gets here with strays. It can enrol nobody, so it erases them,
            // and first saves that it will lack their records.
            self.holdings.forfeit(&strays, disk);
            self.losses_saved = false;
            // That file, even if it is empty, tells a removed hospital's backups that it has compared.
            self.memory.losses_may_have_ended |= self.is_removed();
            self.save_losses(disk);
            catch_up.to_erase.extend(strays);
            self.holdings.refuse(&erased);
            catch_up.unconfirmed.extend(unsealed);
            (catch_up.unconfirmed).retain(|&(pseudonym, _)| self.holdings.is_held(pseudonym));
            self.save_confirmed(listed.iter().chain(&erased).copied());
            catch_up.to_erase.extend(erased);
            Link::Open(Box::new(Session::open(
                self, history, welcome, catch_up, disk,
            )))
        })
    }
}
