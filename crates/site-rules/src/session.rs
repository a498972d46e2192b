//! One conversation with a leading hub, from its welcome on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tamsin_protocol::{
    Attestation, CALL_PATIENTS_MAX, Call, CallId, Claim, Contribution, Digest, LogIndex, Millis,
    Pseudonym, Purge, Receipt, Reply, RosterSignature, Seal, SignedHead, ToHub, ToSite,
    TrainingPlans, Welcome,
};
use tamsin_transparency::{Growth, Hash, Head};

use super::ahead::Ahead;
use super::collecting::{Collected, Collecting};
use super::core::Core;
use super::holdings::CatchUp;
use super::interface::{Disk, Output, Recalled, Trouble, Verdict};
use super::recovery::{DueSeals, Fetching, History, Restoring};
use super::reports::StatedLoss;
use super::reprieves::Reprieves;
use super::shelving::Shelving;
use super::wants::Source;

/// How long a purge waits for its retraining, so that one signature can cover both. A learner that
/// subtracts needs a few milliseconds.
const ONE_SIGNATURE_MS: Millis = 250;

/// A site that is further behind than this many low watermarks signs for none of the older ones.
const EARLIER_HEADS_MAX: usize = 64;

/// The one enrolment in flight. There is only one, because each commits to the roster after the
/// last.
pub(super) struct Enrolment {
    /// The call that enrols the new patients, until it is answered.
    pub(super) call: Option<CallId>,
    /// The call behind it, which asks about the other patients and waits for the keepers.
    pub(super) check: CallId,
    pub(super) pseudonyms: Vec<Pseudonym>,
    /// Held so that the roster need not work it out again.
    pub(super) _growth: Option<Arc<Growth>>,
    pub(super) requests: Vec<CallId>,
}

pub(super) struct Session {
    history: History,
    plans: TrainingPlans,
    removed: bool,
    halted: bool,
    restoring: Option<Restoring>,
    fetching: Fetching,
    due_seals: DueSeals,
    /// Why the hub withholds its lease, if it has said so. Requests are sent all the same.
    pub(super) lease_trouble: Option<Trouble>,
    /// Set once the hub has refused holdings that this session counts as confirmed, which only a
    /// new welcome can undo. Until then it takes no load, but goes on attesting.
    pub(super) ends_at: Option<Millis>,
    pub(super) enrolment: Option<Enrolment>,
    /// The newest client request that this session has sent.
    pub(super) requests_sent: CallId,
    /// The calls among those that may be given up, until they are answered.
    pub(super) unanswered: BTreeSet<CallId>,
    /// When this session last asked for a lease.
    pub(super) asked_at: Option<Millis>,
    /// The last asking before an operator consented to a recovery. A grant for a later one shows that
    /// there is nothing to recover.
    consented_after: Option<Millis>,
    /// Each batch of erasures handed to training, with the log index of the last erasure that it
    /// covers. Nothing from an older batch can be offered.
    batches: VecDeque<(u64, LogIndex)>,
    reprieves: Reprieves,
    losses: StatedLoss,
    shelving: Shelving,
    pub(super) collecting: Collecting,
    unsent_offer: Option<(u64, Arc<Contribution>)>,
    /// Purges whose retraining may yet overtake them, oldest first, and when each is due.
    unsent_purges: VecDeque<(Millis, Vec<Purge>)>,
    unsent_retrained: Vec<Purge>,
    /// The patients of each attestation of retraining that is on its way into the ledger, by its root.
    attesting: BTreeMap<Hash, Vec<Pseudonym>>,
    /// The batch and name of the latest contribution.
    latest: Option<(u64, Digest)>,
    cosigned_watermark: Option<LogIndex>,
    /// The last head under each of the latest low watermarks but the present one, newest first.
    earlier_heads: VecDeque<Head>,
    /// A roster snapshot not yet answered: its head, and the root of the roster at that head.
    roster_snapshot: Option<(Head, Hash)>,
}

impl Session {
    pub(super) fn open(
        core: &mut Core,
        history: History,
        welcome: Welcome,
        catch_up: CatchUp,
        disk: &dyn Disk,
    ) -> Self {
        let Welcome {
            halted,
            lacks_seals,
            last_erasure,
            set_aside,
            reprieves,
            ..
        } = welcome;
        let configuration = core.memory.configuration.as_ref();
        let configuration = configuration.expect("a welcome is refused unless it leaves one");
        let (plans, removed) = (configuration.configuration.plans.clone(), core.is_removed());
        let mut session = Self {
            history,
            plans: plans.clone(),
            removed,
            halted,
            restoring: None,
            fetching: Fetching::default(),
            due_seals: DueSeals::default(),
            lease_trouble: None,
            ends_at: None,
            enrolment: None,
            requests_sent: 0,
            unanswered: BTreeSet::new(),
            asked_at: None,
            consented_after: None,
            batches: VecDeque::new(),
            reprieves: Reprieves::default(),
            losses: StatedLoss::default(),
            shelving: Shelving::default(),
            collecting: Collecting::default(),
            unsent_offer: None,
            unsent_purges: VecDeque::new(),
            unsent_retrained: Vec::new(),
            attesting: BTreeMap::new(),
            latest: None,
            cosigned_watermark: None,
            earlier_heads: VecDeque::new(),
            roster_snapshot: None,
        };
        core.trouble = None;
        core.versions.begin_session();
        core.shelves.end_session();
        core.outputs.extend([
            Output::Follow(plans),
            Output::AttestedEarlier(catch_up.attested),
        ]);
        core.reset_set_aside(set_aside, &catch_up.to_erase);
        if session.wants_reprieves(core) {
            session.reprieves.welcome(reprieves);
        }
        session.batch(core, last_erasure, catch_up.to_erase);
        if removed {
            session.leave(core);
            // Without its operator it never adopts this history, so it cannot know what the ledger
            // has back.
            let is_diverged = !session.history.is_consistent();
            session.restoring = is_diverged.then(|| Restoring::begin(core, true));
        } else {
            session.confirm(core, &catch_up.unconfirmed);
            if lacks_seals {
                session.due_seals = DueSeals::begin(core);
            }
        }
        let to_compare = core.holdings.enrolled(&catch_up.to_compare);
        if !to_compare.is_empty() {
            core.comparisons += 1;
            core.outputs.push(Output::Compare(to_compare));
        }
        session.look_for_losses(core, disk);
        session
    }

    /// Tells the ledger of holdings for which no client waits.
    pub(super) fn confirm(&mut self, core: &mut Core, seals: &[(Pseudonym, Seal)]) {
        for seals in seals.chunks(CALL_PATIENTS_MAX) {
            self.call(core, Call::RestoreSeals(seals.to_vec()));
        }
    }

    pub(super) fn receive(&mut self, core: &mut Core, now: Millis, message: ToSite) -> Verdict {
        match message {
            ToSite::Head { head, proof } => {
                if head.head.watermark > self.head().watermark {
                    // No version is installed below a watermark that the site has heard of, so this is
                    // the last chance for the one that has just arrived.
                    self.follow_versions(core, now)?;
                    self.earlier_heads.truncate(EARLIER_HEADS_MAX);
                    self.earlier_heads.push_front(self.head());
                }
                return self.history.extend(core, head, &proof);
            }
            ToSite::Grant { .. } | ToSite::Keys(_) | ToSite::Version { .. } if self.removed => {}
            ToSite::Pieces(_) | ToSite::MemberReports(_) | ToSite::Round { .. } if self.removed => {
            }
            // Only the site knows whether its disk is fit to serve, and it says so by asking.
            ToSite::Grant { asked_at, .. } if Some(asked_at) > self.asked_at => return Err(None),
            ToSite::Grant {
                asked_at,
                lease_ms,
                watermark,
                hubs_voting,
            } => {
                core.replacement.has_joined = true;
                (core.hubs_voting, core.trouble) = (hubs_voting, None);
                self.lease_trouble = None;
                core.give_long_lists_time(now);
                if self.consented_after.take_if(|at| *at < asked_at).is_some() {
                    core.recovery = None;
                }
                core.steadiness.note_grant(lease_ms, core.lease_ms());
                let lease_ms = lease_ms.min(core.lease_ms());
                core.serving
                    .grant(&mut core.outputs, asked_at, lease_ms, watermark);
                // The newer the heads that sites have saved, the smaller a rollback that they can
                // miss.
                if core.saved != core.memory.head {
                    core.save(Vec::new());
                }
            }
            ToSite::AwaitingKeepers {
                keepers,
                hubs_voting,
            } => {
                core.hubs_voting = hubs_voting;
                self.lease_trouble = Some(Trouble::AwaitingKeepers(keepers));
            }
            ToSite::Whole => core.memory.may_be_old = false,
            ToSite::QuotasUsedUp(quotas) => core.quotas_used_up = quotas,
            ToSite::UnknownLoss if self.history.may_lack_write_off(core) => {
                self.call(core, Call::NoteUnknownLoss(false));
            }
            ToSite::UnknownLoss => core.set_unknown_loss(true),
            ToSite::Erase {
                log_index,
                requests,
            } => self.erase(core, log_index, requests),
            ToSite::SetAside(changes) => core.change_set_aside(changes),
            ToSite::Reprieves(_) if !self.wants_reprieves(core) => {}
            ToSite::Reprieves(reprieves) => {
                for reprieve in reprieves {
                    self.reprieves.add(reprieve, self.last_erasure());
                }
            }
            ToSite::ReprievesInherited { through } => self.reprieves.inherited_through = through,
            ToSite::ReprievesEnded { through } => {
                self.reprieves.end_through(through);
                self.batch(core, self.last_erasure(), Vec::new());
            }
            ToSite::Receipts(receipts) => {
                if self.history.take_receipts(core, receipts) {
                    self.call(core, Call::NoteUnknownLoss(true));
                }
            }
            ToSite::Stubs(call, stubs) => return core.save_stubs(call, &stubs),
            ToSite::Page {
                page,
                replaces_all,
                omissions,
            } => {
                (self.fetching).receive(core, page, replaces_all, &omissions)?;
                self.fetching.advance(core, now, self.history.head);
            }
            ToSite::Recovering(_) => {}
            ToSite::Attested(root) => {
                let pseudonyms = self.attesting.remove(&root).unwrap_or_default();
                pseudonyms
                    .iter()
                    .for_each(|&pseudonym| core.holdings.discharge(pseudonym));
                core.outputs.push(Output::Attested(pseudonyms));
            }
            ToSite::Keys(copies) => {
                // They are for the version that follows, and may not open the last.
                self.follow_versions(core, now)?;
                core.versions.learn(&core.settings, copies);
            }
            ToSite::MemberReports(reports) => core.versions.receive_reports(reports),
            ToSite::Version {
                version,
                provenance,
            } => {
                if !provenance.shows(&version, self.head()) {
                    return Err(Some(Trouble::Forged("the ledger does not have it")));
                }
                if !(self.collecting).take(now, version, core.shelves.ahead.as_ref()) {
                    return Err(None);
                }
                return self.take_collected(core, now);
            }
            ToSite::UseShelves => {
                core.shelves.link(Source::Leader);
                self.shelving.begin(core);
            }
            ToSite::Round { log_index, holders } => {
                if holders.contains(&core.settings.incarnation.site) {
                    self.shelving.join(core, log_index, self.last_erasure());
                }
                let (before, size) = (core.shelves.ahead.take(), self.head().size);
                core.shelves.ahead = Some(Ahead::follow(before, now, (log_index, size), &holders));
            }
            ToSite::Fetch(fetch) => core.send(ToHub::Pieces(core.exchange.answer(&fetch))),
            ToSite::Pieces(pieces) => return core.versions.receive_pieces(now, &pieces),
            ToSite::SignRoster => self.roster_snapshot = Some((self.head(), core.holdings.root())),
            ToSite::Configured(signed) => {
                let (plans, others) = (signed.configuration.plans.clone(), core.others());
                core.configure(signed)?;
                let is_new_plan = self.plans != plans;
                if is_new_plan {
                    self.plans = plans.clone();
                    core.outputs.push(Output::Follow(plans));
                }
                // The answer to a batch is an offer, under a new key if the membership has changed.
                let loses_reprieves = core.is_removed() && self.allows_reprieves();
                if is_new_plan || others != core.others() || loses_reprieves {
                    self.batch(core, self.last_erasure(), Vec::new());
                }
                if core.is_removed() && !self.removed {
                    self.leave(core);
                }
            }
            ToSite::Reply(id, Reply::Done)
                if let Some(restoring) = self.restoring.as_mut().filter(|it| it.awaits(id)) =>
            {
                restoring.go_on(core);
            }
            ToSite::WantsSeals(count) => self.due_seals.give(core, count),
            ToSite::Reply(id, reply) if self.due_seals.awaits(id) => {
                self.due_seals.replied(now, &reply)
            }
            ToSite::Reply(id, reply) => self.replied(core, now, id, reply),
            ToSite::Greeting
            | ToSite::Covers(_)
            | ToSite::Renewal { .. }
            | ToSite::Welcome(_)
            | ToSite::RosterPart(_)
            | ToSite::StaysAsExpected
            | ToSite::Awaiting(_)
            | ToSite::AwaitingConsent
            | ToSite::Diverged
            | ToSite::Farewell
            | ToSite::Renumbered(_)
            | ToSite::Decision(_) => {
                return Err(None);
            }
        }
        Ok(())
    }

    fn erase(&mut self, core: &mut Core, log_index: LogIndex, requests: Vec<Receipt>) {
        let pseudonyms: Vec<Pseudonym> = requests
            .iter()
            .filter_map(|receipt| Some(receipt.request()?.pseudonym))
            .collect();
        pseudonyms
            .iter()
            .for_each(|&pseudonym| core.holdings.owe(pseudonym));
        // No keeper may have the requests yet. If the ledger loses them, only these receipts tell why
        // the records are gone, so they go ahead of the batch.
        core.save_receipts(requests);
        core.save_confirmed(pseudonyms.iter().copied());
        self.batch(core, log_index, pseudonyms);
    }

    /// Purges whatever the disk has of these erased patients and stays, although no hub has asked for that.
    pub(super) fn purge_unasked(
        &mut self,
        core: &mut Core,
        mut ids: Vec<Pseudonym>,
        disk: &dyn Disk,
    ) {
        ids.retain(|&id| {
            !core.holdings.is_owed(id) && (id.is_stay() || disk.holding(id).is_some())
        });
        if !ids.is_empty() {
            let patients = Vec::from_iter(ids.iter().copied().filter(|id| !id.is_stay()));
            core.holdings.forfeit(&patients, disk);
            core.losses_saved = false;
            self.batch(core, self.last_erasure(), ids);
        }
    }

    /// Returns whether the site may ask for a lease.
    pub(super) fn advance(
        &mut self,
        core: &mut Core,
        now: Millis,
        disk: &dyn Disk,
    ) -> Verdict<bool> {
        if !core.trail.is_due() {
            self.send_enrolment(core, now);
            self.send_requests(core, now);
        }
        self.due_seals.advance(core, now);
        self.look_for_losses(core, disk);
        let count = || core.holdings.percent_lost(disk);
        if self.losses.follow(now, core.records_missing, count) && self.latest.is_some() {
            // The answer to a batch is an offer, which has the new report.
            self.batch(core, self.last_erasure(), Vec::new());
        }
        self.end_overdue_reprieves(core, now);
        if core.caught_up {
            self.send_offer(core);
            self.shelving.leave_keys(core);
        }
        if core.has_purged {
            self.send_attestations(core, now);
        }
        self.follow_versions(core, now)?;
        // A removed hospital attests in any history, but endorses only one that continues its own.
        if self.history.is_consistent() {
            self.answer_roster_snapshot(core);
            self.cosign(core);
            self.fetching.advance(core, now, self.history.head);
        }
        Ok(core.caught_up)
    }

    /// Takes the last version once it has all its covers, or gives it up.
    fn take_collected(&mut self, core: &mut Core, now: Millis) -> Verdict {
        let (lease_ms, outputs) = (core.lease_ms(), &mut core.outputs);
        match (self.collecting).advance(now, lease_ms, &mut core.shelves, outputs) {
            None => {}
            Some(Collected::Whole(versions)) => {
                for version in versions {
                    core.shelves.leave_round_for(version.log_index);
                    core.send(ToHub::Received(version.log_index));
                    core.versions.receive(&version)?;
                }
            }
            Some(Collected::Missed(log_index, collected)) => {
                core.versions.receive_reports(Default::default());
                core.send(ToHub::Missed {
                    log_index,
                    collected,
                });
            }
        }
        Ok(())
    }

    /// Opens only the newest of the versions that came together, installs what is due, and asks for
    /// missing members.
    fn follow_versions(&mut self, core: &mut Core, now: Millis) -> Verdict {
        if self.removed {
            return Ok(());
        }
        self.take_collected(core, now)?;
        // Around a change of model, a version of the old one may still be on its way.
        let is_wanted = |spec| spec == self.plans.serving.spec.name();
        if core.versions.unopened_spec().is_some_and(is_wanted) {
            let (others, last_erasure) = (core.others(), self.last_erasure());
            let (settings, offers) = (&core.settings, &mut core.exchange);
            core.versions
                .open(now, settings, &others, offers, last_erasure)?;
        }
        let (site, watermark) = (core.settings.incarnation.site, self.head().watermark);
        let awaits_members = self.serves_while_retraining()
            || (self.allows_reprieves() && core.handover.awaits_others);
        let reserve_ms = match awaits_members {
            true => core.lease_ms() / 2,
            false => Millis::MAX,
        };
        core.versions.install(
            now,
            site,
            watermark,
            reserve_ms,
            &mut core.serving,
            &mut core.outputs,
        );
        if let Some(fetch) = core.versions.next_fetch(now) {
            core.send(ToHub::Fetch(fetch));
        }
        Ok(())
    }

    fn look_for_losses(&self, core: &mut Core, disk: &dyn Disk) {
        // Only a removed hospital has a session in a halt. Until that ends, the ledger may list
        // patients as held whom it has rightly purged.
        if !self.halted {
            let is_missing = core.holdings.lacks_records(disk);
            let was_missing = std::mem::replace(&mut core.records_missing, is_missing);
            // A loss that stayed on file would be expected again once its patient's frame is damaged.
            core.losses_saved &= is_missing || !was_missing;
        }
    }

    /// Signs the newest head whose low watermark the site has left behind. While erasures keep coming,
    /// a site that lags a little never gets as far as the very newest.
    fn cosign(&mut self, core: &mut Core) {
        let heads = [self.head()]
            .into_iter()
            .chain(self.earlier_heads.iter().copied());
        let mut unsigned = heads.take_while(|head| self.cosigned_watermark < Some(head.watermark));
        if let Some(head) = unsigned.find(|head| core.serving.has_left(head.watermark)) {
            core.shelves.leave_round_for(head.watermark);
            let settings = &core.settings;
            self.cosigned_watermark = Some(head.watermark);
            core.send(ToHub::Cosign(SignedHead::sign(
                head,
                &settings.origin,
                &settings.signer,
            )));
            core.save(Vec::new());
        }
    }

    fn head(&self) -> Head {
        self.history.head.head
    }

    /// An operator has consented to a recovery. Returns whether this session can wait for the hub's
    /// next answer, which may show that there is none to make. That spares the leader a welcome.
    pub(super) fn take_consent(&mut self) -> bool {
        self.consented_after = self.asked_at.filter(|_| !self.removed);
        self.consented_after.is_some()
    }

    pub(super) fn recalled(&mut self, core: &mut Core, recalled: Recalled) {
        if let Some(restoring) = &mut self.restoring {
            restoring.recalled(core, recalled);
        }
    }

    fn leave(&mut self, core: &mut Core) {
        core.withdraw();
        (self.removed, self.collecting) = (true, Collecting::default());
        (self.shelving, self.due_seals) = Default::default();
        core.trouble = Some(match self.history.is_consistent() {
            true => Trouble::Removed,
            false => Trouble::RemovedAndDiverged,
        });
    }

    fn answer_roster_snapshot(&mut self, core: &mut Core) {
        if let Some((head, root)) = self
            .roster_snapshot
            .take_if(|(head, _)| core.caught_up && core.serving.has_left(head.watermark))
        {
            let settings = &core.settings;
            let roster_signature = RosterSignature::sign(
                head,
                root,
                settings.incarnation.site,
                &settings.origin,
                &settings.signer,
            );
            core.send(ToHub::RosterSignature(roster_signature));
            core.save(Vec::new());
        }
    }

    pub(super) fn call(&self, core: &mut Core, call: Call) -> CallId {
        let id = core.next_call();
        core.send(ToHub::Call(id, call));
        id
    }

    fn end_overdue_reprieves(&mut self, core: &mut Core, now: Millis) {
        let duration_ms = self.plans.serving.spec.reprieve_ms(core.lease_ms());
        // This leaves time for a version without the members, but less than a leader leaves.
        let limit_ms = duration_ms - core.lease_ms().min(duration_ms / 10);
        if self
            .reprieves
            .end_overdue(&mut core.reprieves_heard, now, limit_ms)
        {
            self.batch(core, self.last_erasure(), Vec::new());
        }
    }

    /// Whether the model has members over a base. If not, no hub can give a reprieve.
    fn allows_reprieves(&self) -> bool {
        self.plans.serving.spec.base.is_some()
    }

    fn serves_while_retraining(&self) -> bool {
        self.plans.serving.spec.serve_while_retraining_ms() > 0
    }

    /// A reprieve puts off the purge and the fence, so a mere handover is taken only where it gains something.
    fn wants_reprieves(&self, core: &Core) -> bool {
        self.serves_while_retraining() || core.handover.of_own_members
    }

    fn batch(&mut self, core: &mut Core, last_erasure: LogIndex, pseudonyms: Vec<Pseudonym>) {
        if !self.allows_reprieves() || core.is_removed() {
            self.reprieves.end_through(LogIndex::MAX);
        }
        core.outputs
            .extend(self.reprieves.take_news().map(Output::Reprieve));
        self.shelving.forget_cover();
        core.last_batch += 1;
        self.batches.push_back((core.last_batch, last_erasure));
        core.outputs.push(Output::Erase {
            batch: core.last_batch,
            pseudonyms,
        });
    }

    pub(super) fn last_erasure(&self) -> LogIndex {
        self.batches
            .back()
            .map_or(0, |&(_, last_erasure)| last_erasure)
    }

    pub(super) fn contributed(&mut self, core: &Core, batch: u64, contribution: Arc<Contribution>) {
        self.latest = Some((
            batch,
            contribution.manifest.name(core.settings.incarnation.site),
        ));
        self.unsent_offer = Some((batch, contribution));
    }

    fn send_offer(&mut self, core: &mut Core) {
        assert!(
            core.caught_up,
            "invariant 7: a site contributes only once it has caught up"
        );
        let may_offer =
            |&(batch, _): &(u64, _)| !self.removed && batch >= core.first_batch_to_offer;
        let Some((batch, contribution)) = self.unsent_offer.take().filter(may_offer) else {
            return;
        };
        let covered = self.batches.partition_point(|&(given, _)| given <= batch);
        if covered > 0 {
            self.batches.drain(..covered - 1);
            let (others, taken_in) = (core.others(), self.batches[0].1);
            let Some(applied) = self
                .reprieves
                .clean_through(taken_in, &contribution.reprieved)
            else {
                // A reprieve has ended since this was made. The answer to a later batch will show that.
                if batch == core.last_batch {
                    self.batch(core, taken_in, Vec::new());
                }
                return;
            };
            self.reprieves.end_through(applied);
            let report = self.losses.report(&contribution);
            if let Some(report) = report.clone().filter(|_| !contribution.is_withheld) {
                core.send(ToHub::MemberReport(report));
            }
            (core.versions).note_own_report(report, contribution.is_withheld);
            let exchange = &mut core.exchange;
            let messages =
                exchange.offer(&core.settings, others, (applied, taken_in), contribution);
            for message in messages {
                self.shelving
                    .offer(core, &message, batch == core.last_batch);
                core.send(message);
            }
        }
    }

    pub(super) fn purged(&mut self, now: Millis, purges: Vec<Purge>) {
        (self.unsent_purges).push_back((now + ONE_SIGNATURE_MS, purges));
    }

    pub(super) fn retrained(&mut self, purges: Vec<Purge>) {
        self.unsent_retrained.extend(purges);
    }

    fn send_attestations(&mut self, core: &mut Core, now: Millis) {
        let retrained = std::mem::take(&mut self.unsent_retrained);
        let patients = retrained.iter().flat_map(|purge| &purge.pseudonyms);
        let unowed = Vec::from_iter(patients.copied().filter(|&it| !core.holdings.is_owed(it)));
        core.outputs
            .extend((!unowed.is_empty()).then_some(Output::Attested(unowed)));
        self.attest(core, Claim::Retrained, retrained);

        let due = self.unsent_purges.partition_point(|&(at, _)| at <= now);
        let purges = self
            .unsent_purges
            .drain(..due)
            .flat_map(|(_, it)| it)
            .collect();
        self.attest(core, Claim::Purged, purges);
    }

    /// Signs for those of the patients of whom `claim` is news.
    fn attest(&mut self, core: &mut Core, claim: Claim, mut purges: Vec<Purge>) {
        for Purge { pseudonyms, .. } in &mut purges {
            pseudonyms.retain(|&pseudonym| core.holdings.attest(claim, pseudonym));
        }
        let never_stored = core.take_never_stored(&mut purges);
        purges.retain(|purge| !purge.pseudonyms.is_empty());
        for batch in Attestation::batches(purges).into_iter().chain(never_stored) {
            let settings = &core.settings;
            let attestation = Attestation::sign(
                claim,
                batch,
                self.head(),
                settings.incarnation.site,
                &settings.origin,
                &settings.signer,
            );
            if claim == Claim::Retrained {
                let patients = attestation.pseudonyms().collect();
                self.attesting.insert(attestation.root, patients);
            }
            core.send(ToHub::Attest(attestation));
        }
    }

    pub(super) fn is_settled(&self, core: &Core) -> bool {
        let is_included = |(batch, name)| batch == core.last_batch && core.versions.includes(name);
        self.latest.is_some_and(is_included)
            && core.holdings.owes_nothing()
            && core.comparisons == 0
            && self.due_seals.is_over()
    }
}
