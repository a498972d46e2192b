//! What outlives a session: the saved memory, the lease, and the client requests that still wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tamsin_protocol::governance::{Governance, Unsound};
use tamsin_protocol::{
    CallId, Commitment, Configuration, Digest, ListStub, Millis, Pseudonym, Query, Quota, Receipt,
    Reply, SignedConfiguration, SignedHead, SiteId, ToHub, time_for_list,
};
use tamsin_transparency::Hash;

use super::exchange::Exchange;
use super::holdings::Holdings;
use super::interface::{ClientRequest, Disk, Outcome, Output, Settings, Trouble, Verdict};
use super::memory::{Memory, Note};
use super::serving::Serving;
use super::shelves::Shelves;
use super::steadiness::Steadiness;
use super::trail_check::TrailCheck;
use super::versions::Versions;

/// How long a client request waits for a quorum.
pub(super) const DEADLINE_MS: Millis = 8_000;

/// How much longer a page of the trail's deposits may take. One of 1 MiB needs that at 7 kbit/s, and
/// a site that gave up sooner would only ask for the same page again. No client waits this long for it.
const DEPOSITS_WAIT_MS: Millis = 1_200_000;

/// Client requests beyond this many are turned away.
const REQUESTS_MAX: usize = 4_096;
/// Lookups that wait for a stage are counted apart, since each may keep its place for half a minute.
const WAITS_MAX: usize = 12_288;

/// What shows that another process has run as this site.
#[derive(Default)]
pub(super) struct Replacement {
    /// The run that had joined last, by the last welcome.
    pub(super) last_seen: Option<u64>,
    /// Until this process has had a lease, an earlier one's joining may still be on its way into the ledger.
    pub(super) has_joined: bool,
}

/// What outlives a session.
pub(super) struct Core {
    pub(super) settings: Settings,
    pub(super) memory: Memory,
    /// What the records of the configuration in `memory` add up to.
    pub(super) governance: Governance,
    /// The fingerprint of contested records that an operator has accepted.
    pub(super) accepted: Option<Digest>,
    /// The head last handed to [`Output::Save`].
    pub(super) saved: Option<SignedHead>,
    pub(super) fetched: crate::recovery::Fetched,
    pub(super) holdings: Holdings,
    pub(super) unenrolling: Unenrolling,
    /// Whether [`Memory::losses`] has every loss that `holdings` knows of.
    pub(super) losses_saved: bool,
    /// How many of its [`Output::Compare`]s have yet to be answered.
    pub(super) comparisons: u32,
    pub(super) replacement: Replacement,
    pub(super) serving: Serving,
    pub(super) exchange: Exchange,
    pub(super) versions: Versions,
    pub(super) shelves: Shelves,
    pub(super) steadiness: Steadiness,
    pub(super) reprieves_heard: super::reprieves::FirstHeard,
    pub(super) requests: BTreeMap<CallId, Pending>,
    pub(super) last_call: CallId,
    pub(super) last_batch: u64,
    /// Whom training has been told to [set aside](Output::SetAside).
    pub(super) set_aside: BTreeSet<Pseudonym>,
    /// Set while an operator's consent to a recovery stands, with the sites not to wait for.
    pub(super) recovery: Option<Vec<SiteId>>,
    /// Patients whom the ledger would not put back on the roster, because they are erased.
    pub(super) erased_strays: BTreeSet<Pseudonym>,
    /// The epoch of the last session, if that ended because the leader refused such strays.
    pub(super) strays_refused_in: Option<u32>,
    /// See [`Hello::has_unnoted_records`](tamsin_protocol::Hello). Nothing, until the disk has been looked at.
    pub(super) has_unnoted_records: Option<bool>,
    /// Whether the disk that the process started with has been purged of everyone erased since.
    pub(super) caught_up: bool,
    /// Whether this process has purged the patients of its first welcome.
    pub(super) has_purged: bool,
    pub(super) trail: TrailCheck,
    /// A contribution for an earlier batch was made before the audit trail was checked.
    pub(super) first_batch_to_offer: u64,
    /// The stays that the disk has yet to drop although their purge is attested, as after a restore.
    pub(super) returned_stays: BTreeSet<Pseudonym>,
    pub(super) records_missing: bool,
    pub(super) handover: super::Handover,
    pub(super) hubs_voting: u32,
    pub(super) quotas_used_up: Vec<Quota>,
    pub(super) trouble: Option<Trouble>,
    pub(super) outputs: Vec<Output>,
}

pub(super) struct Pending {
    pub(super) request: ClientRequest,
    pub(super) deadline: Millis,
    /// How far signs of a working quorum may put the deadline off.
    latest_deadline: Millis,
    /// When there was last such a sign, while it waited.
    quorum_seen_at: Option<Millis>,
}

/// How long `request` may wait for a stage, if it is a lookup that does.
fn wait_of(request: &ClientRequest) -> Option<Millis> {
    match request {
        ClientRequest::Query(Query::Erasures { wait, .. }) => wait.map(|(_, wait_ms)| wait_ms),
        _ => None,
    }
}

impl super::Site {
    /// Nobody wants the outcome of this client request any more. If it only waits for a stage, it ends.
    pub fn abandon(&mut self, id: CallId) {
        let pending = self.core.requests.get(&id);
        if pending.is_some_and(|pending| wait_of(&pending.request).is_some()) {
            self.core.give_up(id, "its client has gone".into());
        }
    }
}

/// The enrolments that this site may have to take back.
#[derive(Default)]
pub(super) struct Unenrolling {
    /// The patients whom the site has asked to enrol since the machine booted, and whose loads have not got further.
    pub(super) unwritten: BTreeSet<Pseudonym>,
    /// Those who were among them when they were erased, and so cannot leave the roster.
    pub(super) overtaken: BTreeSet<Pseudonym>,
    /// See [`Unwritten::runs`](super::Unwritten). It is empty until the first welcome.
    pub(super) runs: Vec<u64>,
    /// The call that this session has in flight, when it was sent, and its patients.
    pub(super) call: Option<(CallId, Millis, Vec<Pseudonym>)>,
    pub(super) rests_until: Millis,
}

impl Core {
    pub(super) fn send(&mut self, message: ToHub) {
        self.outputs.push(Output::Send(message));
    }

    pub(super) fn next_call(&mut self) -> CallId {
        self.last_call += 1;
        self.last_call
    }

    /// An honest hub has taken in the configuration that the hello showed, so its own is never the
    /// older.
    pub(super) fn configure(&mut self, signed: Arc<SignedConfiguration>) -> Verdict {
        let kept = self.memory.configuration.as_ref();
        if kept.is_none_or(|kept| kept.configuration != signed.configuration) {
            self.governance = self.verify(&signed.configuration)?;
            self.accepted = None;
            self.outputs.push(Output::Remember(Arc::clone(&signed)));
            self.memory.configuration = Some(signed);
        }
        Ok(())
    }

    fn verify(&self, shown: &Configuration) -> Result<Governance, Trouble> {
        let governance = self.governance.follow(&shown.records).or_else(|conflict| {
            let all = self.governance.start_over(&shown.records);
            match all.map_err(Trouble::Unapproved)? {
                all if self.accepted == Some(all.fingerprint()) => Ok(all),
                all => Err(Trouble::Contested(conflict, all.fingerprint())),
            }
        })?;
        if governance.plans(shown.plans.iter()).as_ref() != Ok(&shown.plans) {
            return Err(Trouble::Unapproved(Unsound::WrongPlans));
        }
        match governance.membership().key(self.settings.incarnation.site) {
            Some(_) => Ok(governance),
            None => Err(Trouble::Unapproved(Unsound::Uninvited)),
        }
    }

    /// Whether the hello should say that an operator consents to a recovery. A leader that waits for
    /// members takes that as leave to halt without them, so the operator must have named them all.
    pub(super) fn shows_consent(&self) -> bool {
        match (&self.recovery, &self.trouble) {
            (Some(excused), Some(Trouble::Awaiting(awaited))) => {
                awaited.iter().all(|site| excused.contains(site))
            }
            (Some(_), Some(_)) => true,
            _ => false,
        }
    }

    /// Whether the other hospitals have removed this one.
    pub(super) fn is_removed(&self) -> bool {
        let membership = self.governance.membership();
        membership.is_removed(self.settings.incarnation.site)
    }

    /// The longest lease that the site accepts, whatever a hub says.
    pub(super) fn lease_ms(&self) -> Millis {
        self.governance.lease_ms().unwrap_or(self.settings.lease_ms)
    }

    /// The other hospitals that belong.
    pub(super) fn others(&self) -> BTreeMap<SiteId, VerifyingKey> {
        let (own, membership) = (self.settings.incarnation.site, self.governance.membership());
        let others = membership
            .all()
            .filter(|&(site, _)| site != own && !membership.is_removed(site));
        others.map(|(site, &key)| (site, key)).collect()
    }

    /// Ends every lease, and lets go of all that was learned from patients.
    pub(super) fn withdraw(&mut self) {
        self.serving.withdraw(&mut self.outputs);
        self.exchange = Exchange::default();
        self.versions.forget_contributions();
    }

    /// Passes changes to whom the site sets aside on to training.
    pub(super) fn change_set_aside(&mut self, changes: Vec<(Pseudonym, bool)>) {
        for &(pseudonym, is_aside) in &changes {
            match is_aside {
                true => self.set_aside.insert(pseudonym),
                false => self.set_aside.remove(&pseudonym),
            };
        }
        if !changes.is_empty() {
            self.outputs.push(Output::SetAside(changes));
        }
    }

    /// Has training set aside whom a welcome lists, and take back the others, unless they are erased.
    pub(super) fn reset_set_aside(&mut self, listed: Vec<Pseudonym>, erased: &[Pseudonym]) {
        for pseudonym in erased {
            self.set_aside.remove(pseudonym);
        }
        let listed = BTreeSet::from_iter(listed);
        let changed = listed.symmetric_difference(&self.set_aside);
        self.change_set_aside(changed.map(|id| (*id, listed.contains(id))).collect());
    }

    /// Signs for the roster with this root.
    pub(super) fn commit_to(&self, root: Hash) -> Commitment {
        let Settings {
            incarnation,
            origin,
            signer,
            ..
        } = &self.settings;
        Commitment::sign(root, incarnation.site, origin, signer)
    }

    /// Adds to the roster, and returns what must be saved of that.
    pub(super) fn enrol(&mut self, pseudonyms: impl Iterator<Item = Pseudonym>) -> Vec<Note> {
        pseudonyms
            .filter(|&pseudonym| self.memory.roster.insert(pseudonym))
            .map(Note::Enrolled)
            .collect()
    }

    /// What must be saved of `receipts`.
    fn keep(&mut self, receipts: Vec<Receipt>) -> Vec<Note> {
        let is_new = |receipt: &Receipt| self.memory.take_in(receipt);
        receipts
            .into_iter()
            .filter(is_new)
            .map(Note::Receipt)
            .collect()
    }

    pub(super) fn save_receipts(&mut self, receipts: Vec<Receipt>) {
        let notes = self.keep(receipts);
        self.save(notes);
    }

    /// Saves the receipts for a call. If that has run out of time, its client was promised nothing.
    pub(super) fn save_stubs(&mut self, call: CallId, stubs: &[ListStub]) -> Verdict {
        let request = self.requests.get(&call).map(|pending| &pending.request);
        let Some(ClientRequest::Erase(orders)) = request else {
            return Ok(());
        };
        let lists: Option<Vec<_>> = stubs.iter().map(|stub| stub.fill_in(orders)).collect();
        let mut lists = lists.ok_or(None)?;
        lists.retain(|list| self.memory.take_in_list(list));
        self.save(lists.into_iter().map(Note::List).collect());
        Ok(())
    }

    /// Whatever the state of the session, and even in a halt: the ledger can lose what it has just
    /// shown. A patient who turns out to be erased is dropped at the next welcome.
    pub(super) fn save_losses(&mut self, disk: &dyn Disk) {
        if !std::mem::replace(&mut self.losses_saved, true) {
            let losses = self.holdings.losses(disk);
            let is_outdated = std::mem::take(&mut self.memory.losses_may_have_ended);
            if is_outdated || losses != self.memory.losses {
                self.memory.losses.clone_from(&losses);
                self.outputs.push(Output::RememberLosses(losses));
            }
        }
    }

    /// Copies what is now confirmed of these patients to the memory, and returns what must be saved.
    fn note_confirmed(&mut self, pseudonyms: impl Iterator<Item = Pseudonym>) -> Vec<Note> {
        let note = |pseudonym| Note::Confirmed(pseudonym, self.holdings.confirmed(pseudonym));
        let notes = Vec::from_iter(pseudonyms.map(note));
        notes
            .iter()
            .for_each(|note| self.memory.recall(note.clone()));
        notes
    }

    /// Saves that, for those of whom it is news.
    pub(super) fn save_confirmed(&mut self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        let saved = |pseudonym| self.memory.confirmed.get(&pseudonym).cloned();
        let news =
            Vec::from_iter(pseudonyms.filter(|&it| saved(it) != self.holdings.confirmed(it)));
        if !news.is_empty() {
            let notes = self.note_confirmed(news.into_iter());
            self.save(notes);
        }
    }

    pub(super) fn note_if_caught_up(&mut self) {
        self.caught_up |= self.has_purged_all() && !self.trail.is_due();
    }

    pub(super) fn has_purged_all(&self) -> bool {
        // A full disk purges patients, but has no room to write a chart again without a stay.
        self.caught_up || (self.has_purged && self.returned_stays.is_empty())
    }

    pub(super) fn set_unknown_loss(&mut self, stands: bool) {
        if self.memory.has_unknown_loss != stands {
            self.memory.recall(Note::UnknownLoss(stands));
            self.save(vec![Note::UnknownLoss(stands)]);
        }
    }

    pub(super) fn save(&mut self, notes: Vec<Note>) {
        self.saved = self.memory.head;
        self.outputs
            .extend(self.memory.head.map(|head| Output::Save {
                head,
                notes,
                then: None,
            }));
    }

    /// The ledger has all that the added logs have, and the site's head covers that.
    pub(super) fn forget_added_logs(&mut self) {
        if !std::mem::take(&mut self.memory.added).heads.is_empty() {
            self.outputs
                .extend(self.memory.head.map(Output::ForgetAddedLogs));
        }
    }

    pub(super) fn submit(&mut self, now: Millis, request: ClientRequest) -> CallId {
        let id = self.next_call();
        let wait_ms = match request {
            ClientRequest::Query(Query::Deposits(_)) => DEPOSITS_WAIT_MS,
            _ => wait_of(&request).unwrap_or(0),
        };
        let is_wait = wait_of(&request).is_some();
        let orders = match &request {
            ClientRequest::Erase(orders) => orders.len(),
            ClientRequest::Deposit(deposit) => deposit.piece.len() / size_of::<Pseudonym>(),
            _ => 0,
        };
        self.requests.insert(
            id,
            Pending {
                request,
                deadline: now + DEADLINE_MS + wait_ms,
                latest_deadline: now + time_for_list(orders, DEADLINE_MS) + wait_ms,
                quorum_seen_at: None,
            },
        );
        let places = if is_wait { WAITS_MAX } else { REQUESTS_MAX };
        let is_alike = |other: &&Pending| wait_of(&other.request).is_some() == is_wait;
        if self.requests.len() > places && self.requests.values().filter(is_alike).count() > places
        {
            self.give_up(id, "too many requests are waiting for the ledger".into());
        }
        id
    }

    /// A quorum of hubs has just answered. A long list that still waits is then only slow to cross a link.
    pub(super) fn give_long_lists_time(&mut self, now: Millis) {
        for pending in self.requests.values_mut() {
            pending.deadline = (now + DEADLINE_MS).clamp(pending.deadline, pending.latest_deadline);
            pending.quorum_seen_at = Some(now);
        }
    }

    pub(super) fn expire_requests(&mut self, now: Millis) {
        let blocker = (self.trouble.clone())
            .or_else(|| self.trail.trouble())
            .filter(|trouble| !matches!(trouble, Trouble::Removed | Trouble::RemovedAndDiverged));
        let awaits_removal = matches!(blocker, Some(Trouble::LacksCopies(_)));
        let is_blocked = |request: &ClientRequest| {
            blocker.is_some() && !(awaits_removal && request.may_remove())
        };
        let expired = self
            .requests
            .iter()
            .filter(|(_, pending)| is_blocked(&pending.request) || now >= pending.deadline);
        for id in expired.map(|(&id, _)| id).collect::<Vec<_>>() {
            let delay = match self.requests[&id].quorum_seen_at {
                Some(at) if now < at + DEADLINE_MS / 2 => {
                    "the hubs are up, but the leader or the link to it was too busy to answer in time"
                }
                _ => "no quorum of hubs answered in time",
            };
            let reason = blocker.as_ref().map_or(delay.into(), Trouble::to_string);
            self.give_up(id, reason);
        }
    }

    fn give_up(&mut self, id: CallId, reason: String) {
        self.finish(id, Outcome::Reply(Reply::Unavailable(reason)));
    }

    pub(super) fn finish_once_saved(&mut self, id: CallId, outcome: Outcome) {
        // Even what is no news, because saving it may have failed before.
        let notes = match self.requests.remove(&id).map(|pending| pending.request) {
            Some(ClientRequest::Confirm(holdings) | ClientRequest::ConfirmHere(holdings)) => {
                self.note_confirmed(holdings.into_iter().map(|(pseudonym, _)| pseudonym))
            }
            _ => Vec::new(),
        };
        let head = (self.memory.head).expect("a welcome leaves a site with a head");
        self.outputs.push(Output::Save {
            head,
            notes,
            then: Some((id, outcome)),
        });
    }

    pub(super) fn finish(&mut self, id: CallId, outcome: Outcome) {
        let outcome = match outcome {
            Outcome::Reply(Reply::Unkept) => Outcome::Reply(Reply::unkept()),
            other => other,
        };
        if self.requests.remove(&id).is_some() {
            self.outputs.push(Output::Finish(id, outcome));
        }
    }
}
