//! The loop that feeds the rules and carries out what they decide.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use tamsin_learn::Learner;
use tamsin_learn::features::Features;
use tamsin_node::{SiteConfig, lease_clock, timeline};
use tamsin_protocol::{
    Budget, CallId, Digest, Holding, Layout, Millis, ModelSpec, Page, Pseudonym, Seal,
    SignedConfiguration, SignedHead, ToHub, TrainingPlan, TrainingPlans, Turn, Unexplained,
};
use tamsin_site_rules::{Output, Site, TrailScope, Trouble, may_find_given_up_rows};
use tamsin_unlearn::Report;
use tamsin_worker::Custody;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;

use crate::combining::ServingPlan;
use crate::comparing::{self, RETRY_PAUSE};
use crate::input::{Input, LinkId, Waiter};
use crate::log_format;
use crate::log_writer::{self, LogTask};
use crate::recovery_log::{self, RecoveryLog};
use crate::served_log::{self, Lineage};
use crate::serving::{Installed, Installer, Serving, gauged_combining};
use crate::site_disk::SiteDisk;
use crate::systems::Systems;
use crate::view::View;
use crate::withheld::Withheld;

/// The rules hear of the passing of time at least this often.
const TICK: Duration = Duration::from_millis(50);
const BATCH_INPUTS: usize = 1_024;

pub(crate) struct Driver {
    rules: Site,
    disk: SiteDisk,
    inputs: mpsc::UnboundedSender<Input>,
    installer: Installer,
    serving: Arc<Serving>,
    trail_reader: mpsc::UnboundedSender<(u64, TrailScope)>,
    log_twins: Vec<std::path::PathBuf>,
    witness: std::path::PathBuf,
    log_tasks: std::sync::mpsc::Sender<LogTask>,
    served_log: std::sync::mpsc::SyncSender<Lineage>,
    offered_log: std::sync::mpsc::SyncSender<Lineage>,
    config: Arc<SiteConfig>,
    systems: Arc<ArcSwap<Systems>>,
    standby: Arc<crate::standby::Post>,
    leader: Option<(LinkId, mpsc::Sender<ToHub>)>,
    /// The links on which no hub has greeted, each with its hub's number.
    followers: HashMap<LinkId, (u8, mpsc::Sender<ToHub>)>,
    last_leader: Arc<AtomicU8>,
    view_while_saving: tokio::sync::watch::Sender<Option<View>>,
    waiters: HashMap<CallId, Waiter>,
    /// Those who wait for the site to settle.
    settling: Vec<oneshot::Sender<()>>,
    /// The site's own choice, which overrules that of any training plan whose budget it fits.
    layout: Option<Layout>,
    layout_trouble: Arc<ArcSwapOption<String>>,
    plans: Option<TrainingPlans>,
    /// Training waits for this, since it may take records out of the model that were written off.
    first_comparison: Option<JoinHandle<()>>,
    learners: HashMap<Digest, Arc<dyn Learner>>,
    custody: Arc<Custody>,
    withheld: Withheld,
    /// Of the newest version.
    installed_spec: Digest,
    installed_budget: Budget,
    logged_trouble: Option<Trouble>,
    unsaved_configuration: Option<Arc<SignedConfiguration>>,
    /// When to try again to save them.
    unsaved_losses: Option<(Millis, Vec<(Pseudonym, Seal)>)>,
    /// [`lease_clock::slept_ms`], as last seen.
    slept_ms: Millis,
    /// Stamps the data folder, from when a restart need no longer take it for an old one.
    stamping: JoinSet<()>,
    /// Stamps the recovery log's folder, from when the site is sure of having forgotten no head.
    stamping_recovery_log: JoinSet<()>,
}

impl Driver {
    pub(crate) fn start(
        site: &crate::Site,
        rules: Site,
        recovery_log: RecoveryLog,
        trail_reader: mpsc::UnboundedSender<(u64, TrailScope)>,
        inbox: mpsc::UnboundedReceiver<Input>,
    ) -> io::Result<()> {
        let witness = tamsin_node::witness_path(&site.config.folder);
        if let Ok(runs) = crate::witness::add_run(&witness, site.engine.run()) {
            site.engine.note_runs_since_boot(runs);
        }
        let log_twins = recovery_log.twins.clone();
        let log_tasks = log_writer::start(recovery_log, site.inputs.clone())?;
        let tasks = log_tasks.clone();
        (site.engine).write_ahead_with(move || log_writer::flush(&tasks));
        let driver = Self {
            rules,
            disk: SiteDisk {
                engine: Arc::clone(&site.engine),
            },
            inputs: site.inputs.clone(),
            installer: Installer::start(
                Arc::clone(&site.serving),
                gauged_combining(&site.config, &site.serving, &site.engine)?,
                site.inputs.clone(),
            )?,
            serving: Arc::clone(&site.serving),
            trail_reader,
            witness,
            log_twins,
            log_tasks,
            served_log: served_log::start(site.config.data_dir.join(served_log::SERVED))?,
            offered_log: served_log::start(site.config.data_dir.join(served_log::OFFERED))?,
            config: Arc::clone(&site.config),
            systems: Arc::clone(&site.systems),
            standby: Arc::clone(&site.standby),
            leader: None,
            followers: HashMap::new(),
            last_leader: Arc::clone(&site.last_leader),
            view_while_saving: site.view_while_saving.clone(),
            waiters: HashMap::new(),
            settling: Vec::new(),
            layout: site.config.layout,
            layout_trouble: Arc::clone(&site.layout_trouble),
            plans: None,
            first_comparison: None,
            learners: HashMap::new(),
            custody: Arc::clone(&site.custody),
            withheld: Withheld::default(),
            installed_spec: Digest::default(),
            installed_budget: Budget::NONE,
            logged_trouble: None,
            unsaved_configuration: None,
            unsaved_losses: None,
            slept_ms: lease_clock::slept_ms(),
            stamping: JoinSet::new(),
            stamping_recovery_log: JoinSet::new(),
        };
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new()
            .name("driver".into())
            .spawn(move || runtime.block_on(driver.run(inbox)))?;
        Ok(())
    }

    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Input>) {
        let mut batch = Vec::new();
        self.note_unexplained();
        loop {
            _ = timeout(TICK, inbox.recv_many(&mut batch, BATCH_INPUTS)).await;
            self.look_for_clock_leap();
            self.rules.set_handover(self.serving.handover());
            for input in batch.drain(..) {
                self.handle(input);
                self.carry_out();
            }
            if self
                .first_comparison
                .take_if(|it| it.is_finished())
                .is_some()
            {
                self.follow();
            }
            if let Some((_, losses)) = self
                .unsaved_losses
                .take_if(|(at, _)| *at <= lease_clock::now())
            {
                self.save_losses(losses);
            }
            self.attest_retraining();
            for (&id, _) in self.waiters.iter().filter(|(_, waiter)| waiter.is_closed()) {
                self.rules.abandon(id);
            }
            self.rules.advance(lease_clock::now(), &self.disk);
            self.note_unexplained();
            self.carry_out();
            self.signal_if_settled();
            self.log_new_trouble();
            // Without this stamp, the next start takes the trail for a restored one, and checks it again.
            let is_current = !self.rules.may_have_forgotten() && self.rules.is_trail_checked();
            if is_current && self.stamping_recovery_log.is_empty() {
                let folder = self.config.data_dir.join(log_format::FOLDER);
                self.stamping_recovery_log
                    .spawn(tamsin_ledger::keep_stamping(folder));
            }
        }
    }

    /// The first stamp precedes every later answer. A site that dies just after its first load would
    /// otherwise take its disk for an old one.
    fn stamp_once_whole(&mut self) {
        if !self.rules.may_be_old() && self.stamping.is_empty() {
            let (data_dir, (done, stamped)) = (self.config.data_dir.clone(), oneshot::channel());
            _ = self.log_tasks.send(LogTask::Stamp(data_dir.clone(), done));
            self.stamping.spawn(async {
                _ = stamped.await;
                tamsin_ledger::keep_stamping(data_dir).await
            });
        }
    }

    fn note_unexplained(&mut self) {
        let possible = match (self.config.padded_id_width, self.config.rewritten_ids) {
            (0, false) => return self.rules.note_unexplained(Unexplained::Nobody),
            (0, true) => Unexplained::RewrittenNumbers,
            _ => Unexplained::PaddedIds,
        };
        let rules = &mut self.rules;
        // Unexplained patients may be among the missing ones, whom a backup can bring back. A removed
        // site cannot load them again, so it gives records up by deleting them.
        let is_whole =
            rules.has_purged_all() && !rules.records_missing() && !rules.has_unknown_loss();
        if self.disk.engine.patients_unexplained() > 0 {
            rules.note_unexplained(possible);
        } else if is_whole || rules.is_removed() {
            rules.note_unexplained(Unexplained::Nobody);
        }
    }

    fn look_for_clock_leap(&mut self) {
        let slept_ms = lease_clock::slept_ms();
        if std::mem::replace(&mut self.slept_ms, slept_ms) == slept_ms {
            return;
        }
        tracing::info!("the clock has leapt, so this site compares its disk with the ledger again");
        self.rules.note_clock_leap();
        self.carry_out();
        // The doubt must outlast a restart.
        self.stamping = JoinSet::new();
        if let Err(error) = tamsin_ledger::revoke_stamp(&self.config.data_dir) {
            tracing::error!(%error, "cannot take the stamp from this site's folder");
        }
    }

    fn attest_retraining(&mut self) {
        let purges = self.withheld.release(|patient| self.custody.holds(patient));
        if !purges.is_empty() {
            self.rules.retrained(purges);
        }
    }

    fn signal_if_settled(&mut self) {
        self.settling.retain(|signal| !signal.is_closed());
        if self.settling.is_empty() {
            return;
        }
        let is_final = |installed: Installed| installed.is_final(&self.rules);
        let engine_is_idle = self.disk.engine.status().idle;
        if engine_is_idle && self.serving.installed().is_some_and(is_final) {
            self.settling
                .drain(..)
                .for_each(|signal| _ = signal.send(()));
        }
    }

    fn log_new_trouble(&mut self) {
        let trouble = self.rules.trouble();
        if self.logged_trouble != trouble {
            self.serving.trouble.store(trouble.clone().map(Arc::new));
            self.logged_trouble = trouble;
            if let Some(trouble) = &self.logged_trouble {
                tracing::error!("{trouble}");
            }
        }
    }

    fn handle(&mut self, input: Input) {
        let leader = self.leader.as_ref().map(|(link, _)| *link);
        match input {
            Input::Connected(link, hub, outbox) => {
                self.followers.insert(link, (hub, outbox));
                self.rules.linked(hub);
            }
            Input::Greeted(link) => {
                if let Some((hub, outbox)) = self.followers.remove(&link) {
                    self.last_leader.store(hub, Ordering::Relaxed);
                    self.leader = Some((link, outbox));
                    self.rules.greeted_by(hub);
                }
            }
            Input::Arriving(hub) => self.rules.covers_arriving(lease_clock::now(), hub),
            Input::Covers(hub, covers, _place) => {
                self.rules.receive_covers(lease_clock::now(), hub, covers)
            }
            Input::Message(link, message, _place) if Some(link) == leader => {
                self.rules.receive(lease_clock::now(), *message, &self.disk);
            }
            Input::Disconnected(link) if Some(link) == leader => self.hang_up(),
            Input::Recalled(link, requests) if Some(link) == leader => {
                self.rules.recalled(requests)
            }
            Input::Disconnected(link) => _ = self.take_follower(link),
            Input::Message(..) | Input::Recalled(..) => {}
            Input::Kept(bookmark) => self.rules.kept(lease_clock::now(), bookmark),
            Input::ClientRequest(request, waiter) => {
                _ = self
                    .waiters
                    .insert(self.rules.submit(lease_clock::now(), request), waiter)
            }
            Input::Report(Report::Contribution {
                batch,
                contribution,
            }) => self.rules.contributed(batch, contribution),
            Input::Report(Report::Purged(purges)) => {
                let patients = purges.iter().flat_map(|purge| &purge.pseudonyms);
                self.custody.purged(patients.copied());
                self.rules.purged(lease_clock::now(), purges);
            }
            Input::Report(Report::Retrained(purges)) => self.withheld.add(purges),
            Input::Report(Report::StaysToRemove(stays)) => self.remove_stays(stays),
            Input::Report(Report::Damaged(pseudonyms)) => self.rules.damaged(pseudonyms),
            Input::Released(log_index) => self.rules.released(log_index),
            Input::Layout(layout) => {
                self.layout = layout;
                self.follow();
            }
            Input::WhenSettled(signal) => self.settling.push(signal),
            Input::With(work) => work(&mut self.rules),
        }
    }

    fn carry_out(&mut self) {
        // This comes first, so that the standby never takes the place of a model that a removal withdraws.
        self.standby
            .is_removed
            .store(self.rules.is_removed(), Ordering::SeqCst);
        self.stamp_once_whole();
        let mut outputs = self.rules.take_outputs();
        if self.plans.is_none()
            && let Some(place) = outputs
                .iter()
                .position(|it| self.may_find_given_up_rows(it))
            && let Output::Compare(patients) = outputs.remove(place)
        {
            self.first_comparison = Some(self.compare(patients));
        }
        for output in outputs {
            match output {
                Output::Send(message) => {
                    assert!(
                        self.rules.is_caught_up() || !matches!(message, ToHub::Ask { .. }),
                        "invariant 7: a site catches up before it asks for a lease"
                    );
                    if let ToHub::Offer { contribution, .. } = &message {
                        let offer = Lineage::of_offer(self.config.id, &contribution.manifest);
                        _ = self.offered_log.try_send(offer);
                    }
                    // A hub that has stopped reading must not stall the driver. The next session
                    // makes up for whatever was dropped.
                    if self
                        .leader
                        .as_ref()
                        .is_some_and(|(_, outbox)| outbox.try_send(message).is_err())
                    {
                        self.hang_up();
                    }
                }
                Output::Hangup => self.hang_up(),
                Output::StartAgain => crate::stopping::start_again(),
                Output::SendTo(hub, message) => self.send_to_follower(hub, message),
                Output::Finish(id, outcome) => {
                    _ = self.waiters.remove(&id).map(|waiter| waiter.send(outcome))
                }
                Output::Save { head, notes, then } => {
                    let then =
                        then.and_then(|(id, outcome)| Some((self.waiters.remove(&id)?, outcome)));
                    _ = self.log_tasks.send(LogTask::Save {
                        head: Box::new(head),
                        notes,
                        then,
                    });
                }
                Output::ForgetAddedLogs(head) => {
                    _ = self.log_tasks.send(LogTask::ForgetAdded(Box::new(head)))
                }
                Output::RememberCheckedTrail(lines) => {
                    self.remember(log_format::CHECKED_TRAIL, &lines);
                }
                Output::ReadTrail { round, scope } => _ = self.trail_reader.send((round, scope)),
                Output::SaveRoster(patients) => _ = self.log_tasks.send(LogTask::Roster(patients)),
                Output::Recall(from) => self.recall(None, from),
                Output::RecallCopies(turn, from) => self.recall(Some(turn), from),
                Output::Keep {
                    head,
                    page,
                    replaces_all,
                } => self.keep(head, page, replaces_all),
                Output::Remember(signed) => {
                    let is_saved = self.remember(log_format::CONFIGURATION, &signed);
                    self.unsaved_configuration = (!is_saved).then(|| Arc::clone(&signed));
                    let declarations = signed.configuration.systems.clone();
                    let systems = Systems::of(&self.config, self.rules.governance(), declarations);
                    self.systems.store(Arc::new(systems));
                    // A hospital's share of the budget depends on how many there are.
                    if self.plans.as_ref() == Some(&signed.configuration.plans) {
                        self.follow();
                    }
                }
                Output::RememberLosses(losses) => self.save_losses(losses),
                Output::WitnessUnwritten(it) => crate::witness::save_unwritten(&self.witness, &it),
                Output::Follow(plans) => {
                    self.plans = Some(plans);
                    self.follow();
                }
                Output::Erase { batch, pseudonyms } => self.disk.engine.erase(batch, pseudonyms),
                Output::Compare(patients) => drop(self.compare(patients)),
                Output::SetAside(changes) => self.disk.engine.set_aside(changes),
                Output::Reprieve(patients) => self.disk.engine.reprieve(patients),
                Output::Attested(pseudonyms) => self.disk.engine.attested(&pseudonyms),
                Output::AttestedEarlier(ids) => self.disk.engine.attested_earlier(ids),
                Output::Install {
                    version,
                    members,
                    watermark,
                    until,
                } => {
                    timeline::reached("installing", version.log_index);
                    _ = (self.served_log).try_send(Lineage::of(version.name, &members));
                    let plan = self.begin_serving(version.spec);
                    self.installer
                        .install(version, members, plan, watermark, until);
                }
                Output::Extend { watermark, until } => self.installer.extend(watermark, until),
                Output::Withdraw => self.installer.withdraw(),
            }
        }
    }

    /// This waits for the disk on the driver's thread, but only when an operator or a fault has
    /// changed something. Returns whether the value is saved.
    fn remember(&self, name: &str, value: &impl serde::Serialize) -> bool {
        let is_kept = name != log_format::LOSSES;
        let twins = if is_kept { &self.log_twins[..] } else { &[] };
        let view = View::while_saving(&self.rules, &self.serving);
        self.view_while_saving.send_replace(Some(view));
        let saved = recovery_log::write_whole(&self.config.data_dir, twins, name, value);
        self.view_while_saving.send_replace(None);
        if let Err(error) = &saved {
            tracing::error!(%error, "cannot save the recovery log's {name}; \
                restart the site to try again");
        }
        saved.is_ok()
    }

    /// Has the engine compare on another thread, since it may read and write many frames.
    fn compare(&self, patients: Vec<(Pseudonym, Option<Holding>)>) -> JoinHandle<()> {
        tracing::info!(
            patients = patients.len(),
            "comparing records from different histories with what was confirmed"
        );
        comparing::begin(Arc::clone(&self.disk.engine), self.inputs.clone(), patients)
    }

    /// Whether this compares a frame that may have missed a write-off.
    fn may_find_given_up_rows(&self, output: &Output) -> bool {
        matches!(output, Output::Compare(patients) if may_find_given_up_rows(patients, &self.disk))
    }

    fn save_losses(&mut self, losses: Vec<(Pseudonym, Seal)>) {
        let may_have_ended = false;
        let is_saved = self.remember(log_format::LOSSES, &(&losses, may_have_ended));
        let again_at = lease_clock::now() + RETRY_PAUSE.as_millis() as Millis;
        self.unsaved_losses = (!is_saved).then_some((again_at, losses));
    }

    /// Likewise has the engine rewrite the frames that have these erased stays.
    fn remove_stays(&mut self, stays: Vec<Pseudonym>) {
        let confirmed = self.rules.removing_stays(&stays);
        let (engine, inputs) = (Arc::clone(&self.disk.engine), self.inputs.clone());
        crate::work::spawn_blocking(move || {
            engine.remove_stays(stays, &confirmed, |holdings| {
                _ = inputs.send(Input::With(Box::new(move |rules| {
                    rules.compared(&holdings)
                })));
            });
        });
    }

    fn recall(&self, turn: Option<Turn>, from: u64) {
        if let Some((link, _)) = self.leader {
            _ = self.log_tasks.send(LogTask::Recall(link, turn, from));
        }
    }

    /// A hub takes a page that is kept as this site's word that it has saved every admission too.
    fn keep(&mut self, head: SignedHead, page: Box<Page>, replaces_all: bool) {
        let unsaved = self.unsaved_configuration.take();
        self.unsaved_configuration =
            unsaved.filter(|signed| !self.remember(log_format::CONFIGURATION, signed));
        match self.unsaved_configuration {
            Some(_) => self.rules.kept(lease_clock::now(), None),
            None => {
                _ = self
                    .log_tasks
                    .send(LogTask::Keep(Box::new(head), page, replaces_all))
            }
        }
    }

    /// Dropping what it returns closes the link.
    fn take_follower(&mut self, link: LinkId) -> Option<(u8, mpsc::Sender<ToHub>)> {
        let follower = self.followers.remove(&link);
        follower.inspect(|&(hub, _)| self.rules.unlinked(hub))
    }

    fn send_to_follower(&mut self, hub: u8, message: ToHub) {
        let mut followers = self.followers.iter();
        if let Some((&link, (_, outbox))) = followers.find(|(_, (number, _))| *number == hub)
            && outbox.try_send(message).is_err()
        {
            self.take_follower(link);
        }
    }

    fn hang_up(&mut self) {
        self.leader = None;
        // The next session asks the engine for them again.
        self.withheld = Withheld::default();
        self.rules.disconnected();
    }

    fn follow(&mut self) {
        let Some(TrainingPlans {
            mut serving,
            mut candidate,
        }) = self.plans.clone()
        else {
            return;
        };
        if self.first_comparison.is_some() {
            return;
        }
        if self.rules.is_removed() {
            (serving, candidate) = (stand_in_for(serving), None);
        }
        if let Some(mut serving) = self.prepare(serving) {
            let mut candidate = candidate.and_then(|candidate| self.prepare(candidate));
            let trouble = self.use_own_layout(&mut serving).err();
            let of_candidate = candidate
                .as_mut()
                .and_then(|plan| self.use_own_layout(plan).err());
            let trouble = trouble.or(of_candidate.map(|why| format!("for the candidate, {why}")));
            self.layout_trouble.store(trouble.map(Arc::new));
            self.disk.engine.follow(serving, candidate);
        }
        self.forget_learners();
    }

    fn use_own_layout(&self, plan: &mut tamsin_unlearn::TrainingPlan) -> Result<(), String> {
        if let Some(own) = self.layout {
            crate::layout::require_room(&*plan.learner, own, plan.layout, plan.budget)?;
            plan.layout = own;
        }
        Ok(())
    }

    /// Notes the model spec of the newest version, and gives what it takes to serve that. One that
    /// has just been switched away from keeps the budget that it had.
    fn begin_serving(&mut self, spec: Digest) -> Option<ServingPlan> {
        let learner = self.learners.get(&spec).cloned();
        let mut plans = self.plans.iter().flat_map(TrainingPlans::iter);
        let budget = plans
            .find(|plan| plan.spec.name() == spec)
            .map(|plan| plan.budget);
        drop(plans);
        let budget = budget.unwrap_or(self.installed_budget);
        (self.installed_spec, self.installed_budget) = (spec, budget);
        self.forget_learners();
        learner.map(|learner| ServingPlan { learner, budget })
    }

    /// Lets go of old learners, and so of their workers. The newest version may still be of an old
    /// model spec.
    fn forget_learners(&mut self) {
        let Some(TrainingPlans { serving, candidate }) =
            self.plans.as_ref().filter(|_| self.learners.len() > 1)
        else {
            return;
        };
        let wanted: Vec<_> = candidate
            .iter()
            .chain([serving])
            .map(|plan| plan.spec.name())
            .collect();
        self.learners
            .retain(|name, _| *name == self.installed_spec || wanted.contains(name));
    }

    fn prepare(
        &mut self,
        TrainingPlan {
            spec,
            layout,
            budget,
        }: TrainingPlan,
    ) -> Option<tamsin_unlearn::TrainingPlan> {
        let name = spec.name();
        let learner = match self.learners.get(&name) {
            Some(learner) => Arc::clone(learner),
            None => Features::parse(&spec.features)
                .and_then(|features| features.require_columns(&self.config.trust.terms.columns))
                .and_then(|()| {
                    let (folder, custody) = (&self.config.folder, Arc::clone(&self.custody));
                    tamsin_worker::learner_in_custody(&spec, Some(folder), custody)
                })
                .inspect_err(
                    |error| tracing::error!(%error, "this site cannot build the federation's learner"),
                )
                .ok()?,
        };
        self.learners.insert(name, Arc::clone(&learner));
        let hospitals = self.rules.membership().present().count();
        Some(tamsin_unlearn::TrainingPlan {
            budget: tamsin_learn::budget::in_force(&*learner, budget, hospitals),
            spec,
            learner,
            layout,
        })
    }
}

/// What a removed hospital trains. Nothing of its serves, and no switch asks what it can run, so it
/// drops every other learner's checkpoints and keeps to the one that each site has built in.
pub fn stand_in_for(plan: TrainingPlan) -> TrainingPlan {
    if plan.spec.learner == ModelSpec::BASE_LEARNER {
        return plan;
    }
    let built_in = || ModelSpec {
        features: plan.spec.features.clone(),
        ..tamsin_learn::default_spec(ModelSpec::BASE_LEARNER, plan.spec.seed)
            .expect("the base's learner is built in")
    };
    TrainingPlan {
        spec: plan.spec.base_spec().unwrap_or_else(built_in),
        layout: Layout::BASE,
        budget: plan.budget,
    }
}
