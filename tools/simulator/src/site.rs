//! Drives a production [`Site`] as its daemon does.

use std::collections::{BTreeMap, VecDeque};

use tamsin_hub_rules::LinkId;
use tamsin_protocol::sealing::Members;
use tamsin_protocol::{
    Answer, Call, CallId, Digest, ErasureOrder, Holding, Incarnation, LinkRefusal, LogIndex,
    Millis, Page, Part, PatientLink, Pseudonym, Query, Reply, RosterStatus, SignedHead, SiteId,
    Tag, ToHub, ToSite, Turn, Version, WaitingLink,
};
use tamsin_site_rules::{
    ClientRequest, Disk as _, Handover, Note, Outcome, Output, Settings, Site, Trouble,
};
use tamsin_unlearn::Report;

use crate::disk::Disk;
use crate::engine::Engine;
use crate::env::{Env, Event, Node, Process};
use crate::oracle::{Told, Violation, site_id};
use crate::scenario::{Transparent, blank_signer, site_key};
use crate::{Patients, officers};

const TICK_MS: Millis = 100;

pub(crate) enum Input {
    Tick,
    /// The process is told to stop.
    Stop,
    Message(LinkId, ToSite),
    Closed(LinkId),
    Submit(ClientRequest),
    /// An officer looks at whom approving these links would erase.
    OpenDraft(Vec<WaitingLink>),
    /// An operator consents to a recovery, without these sites.
    Recover(Vec<SiteId>),
    /// An operator accepts the contested decisions with this fingerprint.
    Accept(Digest),
    /// The recovery log has been read, for the session on this link.
    Recalled(LinkId),
    /// Likewise for some copies.
    RecalledCopies(LinkId, Turn, u64),
    /// The oldest save is durable.
    Saved,
    Load(Vec<(Pseudonym, Option<Holding>)>),
    /// The engine gets to a comparison that the rules asked for.
    Compare(Vec<(Pseudonym, Option<Holding>)>),
    /// Likewise to removing erased stays, given what was confirmed of their patients.
    RemoveStays(Vec<Pseudonym>, BTreeMap<Pseudonym, Holding>),
    /// The next stage of one of the engine's jobs happens.
    Work(u64),
    Scrub,
    /// The disk's bad blocks can be read again, and the scrub comes by.
    Heal,
    /// The site notices that its layout has changed.
    Reshard,
    /// The engine's oldest report arrives.
    Reported,
    /// The last prediction from an old version has ended.
    Released(LogIndex),
}

/// A version that a prediction could answer from.
struct Installed {
    log_index: LogIndex,
    model: Patients,
    until: Millis,
    /// New predictions get it. The others are held only by predictions in progress.
    newest: bool,
    /// No lease will cover it again.
    withdrawn: bool,
}

/// A write on its way to the disk.
struct Save {
    head: SignedHead,
    notes: Vec<Note>,
    then: Option<(CallId, Outcome)>,
    /// With whether it replaces all earlier pages.
    page: Option<(Box<Page>, bool)>,
}

/// What a client waits for.
enum Waiting {
    Load(Patients),
    /// With the tag of the last time that the site sent it.
    Link(Tag),
    /// With what all clients had been told when it asked.
    Statuses(Vec<Pseudonym>, Told),
    /// Likewise.
    Erasure(Vec<ErasureOrder>, Told),
    /// With the draft that the officer means to approve, if any.
    Previews(Vec<Pseudonym>, Vec<WaitingLink>),
}

pub(crate) struct SiteProcess {
    index: usize,
    process: Process,
    pub site: Site,
    /// What it tells its rules once it has a version, as a real site does.
    handover: Handover,
    pub engine: Engine,
    /// By hub.
    links: Vec<Option<LinkId>>,
    pub greeted_by: Option<LinkId>,
    installed: Vec<Installed>,
    /// The shared parts that it has served under each name.
    functions: BTreeMap<Digest, Vec<Digest>>,
    has_served: bool,
    /// The patients whom a welcome has shown as confirmed while the disk had nothing of them.
    pub shown_lost: Patients,
    saves: VecDeque<Save>,
    pub reports: VecDeque<Report>,
    waiting: BTreeMap<CallId, Waiting>,
    /// The links that a recovery has read from the disk. Its vouch says that the ledger has them.
    recalled_links: Vec<PatientLink>,
}

impl SiteProcess {
    pub fn start(env: &mut Env, index: usize, disk: &Disk) -> Self {
        let process = env.boot(Node::Site(index));
        let settings = Settings {
            incarnation: Incarnation {
                site: SiteId(index as u16 + 1),
                run: process.run,
            },
            origin: env.oracle.ledger.origin().into(),
            founding: env.scenario.genesis().governance(),
            signer: blank_signer(),
            identity: Box::new(Transparent(site_key(index))),
            secret: [index as u8; 32],
            lease_ms: env.scenario.lease_ms,
        };
        env.soon(TICK_MS, Event::Site(process, Input::Tick));
        let mut memory = disk.recovery_log.memory.clone();
        memory.spill_to(crate::database::scratch_for_seed(env.scenario.seed));
        // Two sites in three take their members to be worth a handover.
        let is_needed = !(env.scenario.seed.wrapping_add(index as u64) / 4).is_multiple_of(3);
        let handover = Handover {
            of_own_members: is_needed,
            awaits_others: is_needed,
        };
        Self {
            index,
            process,
            site: Site::new(settings, memory),
            handover,
            engine: Engine::open(env, process, index, disk),
            links: vec![None; env.scenario.hubs],
            greeted_by: None,
            installed: Vec::new(),
            functions: BTreeMap::new(),
            has_served: false,
            shown_lost: Patients::default(),
            saves: VecDeque::new(),
            reports: VecDeque::new(),
            waiting: BTreeMap::new(),
            recalled_links: Vec::new(),
        }
    }

    /// Everyone whom an answer given right now could owe something to.
    pub fn exposed(&self, env: &Env) -> Patients {
        self.leased(env)
            .fold(Patients::default(), |exposed, version| {
                exposed | version.model
            })
    }

    /// The model that a new prediction would get.
    pub fn serving(&self, env: &Env) -> Option<Patients> {
        self.leased(env)
            .find(|version| version.newest)
            .map(|version| version.model)
    }

    pub fn has_stopped_serving(&self, env: &Env) -> bool {
        self.has_served && self.serving(env).is_none()
    }

    /// Whether it has yet to notice that its hub is gone, and so to see the ledger as it is now.
    pub fn is_out_of_date(&self, env: &Env) -> bool {
        (self.greeted_by).is_some_and(|link| !env.network.is_open(link))
    }

    /// Whether a scrub is due, or has found damage of which the rules have yet to hear.
    pub fn is_scrubbing(&self) -> bool {
        let is_damage = |report: &Report| matches!(report, Report::Damaged(_));
        self.engine.scrubs_due > 0 || self.reports.iter().any(is_damage)
    }

    fn leased(&self, env: &Env) -> impl Iterator<Item = &Installed> {
        let now = env.clock(self.process.node);
        self.installed
            .iter()
            .filter(move |version| now < version.until && !version.withdrawn)
    }

    pub fn handle(&mut self, env: &mut Env, disk: &mut Disk, input: Input) {
        let now = env.clock(self.process.node);
        match input {
            Input::Tick => self.tick(env),
            Input::Stop => self.site.leave(),
            Input::Message(link, message) => self.receive(env, link, message),
            Input::Closed(link) => self.drop_link(env, link),
            Input::Submit(request) => _ = self.submit(env, request),
            Input::OpenDraft(draft) => {
                let ends: Patients = draft.iter().map(|each| each.waiting().pseudonym).collect();
                let ends = Vec::from_iter(ends.pseudonyms());
                let id = self.submit(
                    env,
                    ClientRequest::Query(Query::PreviewApprovals(ends.clone())),
                );
                self.waiting.insert(id, Waiting::Previews(ends, draft));
            }
            Input::Recover(excused) => self.site.recover(excused),
            Input::Accept(fingerprint) => self.site.accept(fingerprint),
            Input::Recalled(link) if self.greeted_by == Some(link) => {
                self.save(env, disk, self.saves.len());
                self.recalled_links = disk.recovery_log.links();
                self.site.recalled(disk.recovery_log.recall_receipts());
            }
            Input::RecalledCopies(link, turn, from) if self.greeted_by == Some(link) => {
                let copies = disk.recovery_log.recall_copies(turn, from);
                self.site.recalled(copies);
            }
            Input::Recalled(_) | Input::RecalledCopies(..) => {}
            Input::Saved => self.save(env, disk, 1),
            Input::Load(enrolled) => self.load(env, disk, enrolled),
            Input::Compare(patients) => {
                let holdings = self.engine.compare(patients);
                self.step_engine(env, disk);
                self.site.compared(&holdings);
            }
            Input::RemoveStays(stays, confirmed) => {
                let holdings = self.engine.remove_stays(stays, &confirmed);
                env.counts.removed_stays += holdings.len() as u64;
                self.step_engine(env, disk);
                self.site.compared(&holdings);
            }
            Input::Work(job) => self.engine.work(env, disk, job),
            Input::Scrub => self.engine.scrub(),
            Input::Heal => {
                disk.files.0.state().bad_blocks.clear();
                self.engine.scrub();
            }
            Input::Reshard => self.engine.follow(env, disk, None),
            Input::Reported => self.hear(env, 1),
            Input::Released(log_index) => {
                let old = self
                    .installed
                    .iter()
                    .position(|version| version.log_index == log_index && !version.newest);
                self.installed
                    .remove(old.expect("one event for each old version"));
                self.site.released(log_index);
            }
        }
        self.site.advance(now, &self.engine);
        disk.recovery_log.memory.may_be_old = self.site.may_be_old();
        disk.recovery_log.memory.may_have_forgotten = self.site.may_have_forgotten();
        for output in self.site.take_outputs() {
            self.carry_out(env, disk, output);
        }
        env.counts.steps_with_covers_ahead += u64::from(self.site.covers_ahead().next().is_some());
        let fenced = env.oracle.bases.ahead_at(&self.site) & env.oracle.promised.fenced;
        if !fenced.is_empty() {
            let violation = Violation::KeepsFencedBase(site_id(self.index), fenced);
            env.oracle.violation.get_or_insert(violation);
        }
        self.step_engine(env, disk);
        if let Some(Trouble::Forged(why)) = self.site.trouble() {
            let violation = Violation::RefusedVersion(site_id(self.index), why);
            env.oracle.violation.get_or_insert(violation);
        }
        self.has_served |= self.serving(env).is_some();
    }

    fn tick(&mut self, env: &mut Env) {
        env.at(env.now + TICK_MS, Event::Site(self.process, Input::Tick));
        for (hub, link) in self
            .links
            .iter_mut()
            .enumerate()
            .filter(|(_, link)| link.is_none())
        {
            *link = env.dial(self.index, hub);
            if link.is_some() {
                self.site.linked(hub as u8 + 1);
            }
        }
    }

    fn receive(&mut self, env: &mut Env, link: LinkId, message: ToSite) {
        let Some(hub) = self.hub_at(link).filter(|_| env.network.carries(link)) else {
            return;
        };
        let node = self.process.node;
        env.note(format_args!("{node:?} gets on {link}: {message:?}"));
        if let ToSite::Covers(covers) = message {
            env.counts.collected_covers += covers.len() as u64;
            self.site.receive_covers(env.clock(node), hub, covers);
        } else if self.greeted_by == Some(link) {
            env.counts.farewells += u64::from(message == ToSite::Farewell);
            let lost = self.check_welcome(env, link, &message);
            self.site.receive(env.clock(node), message, &self.engine);
            if self.site.trouble() != Some(Trouble::Forked) && self.site.leaving().is_none() {
                self.shown_lost |= lost;
            }
        } else if message == ToSite::Greeting {
            self.greeted_by
                .into_iter()
                .for_each(|old| self.drop_link(env, old));
            self.greeted_by = Some(link);
            self.site.greeted_by(hub);
        }
    }

    /// The number of the hub at the other end of `link`, unless the site has dropped that.
    fn hub_at(&self, link: LinkId) -> Option<u8> {
        let place = self.links.iter().position(|&it| it == Some(link))?;
        Some(place as u8 + 1)
    }

    /// Checks that the site makes the ledger's own roster of a welcome. Returns the patients whose
    /// records that shows it to have lost.
    fn check_welcome(&self, env: &mut Env, link: LinkId, message: &ToSite) -> Patients {
        let ToSite::Welcome(welcome) = message else {
            return Patients::default();
        };
        let roster = self.site.roster_shown_by(welcome);
        let truth = env.oracle.welcomed_with.remove(&link);
        if truth.is_some_and(|truth| truth != roster) {
            let violation = Violation::WrongRoster(site_id(self.index));
            env.oracle.violation.get_or_insert(violation);
        }
        env.counts.short_welcomes += u64::from(welcome.roster.len() < roster.len());
        let lost = roster.iter().filter(|&&(pseudonym, status)| {
            matches!(status, RosterStatus::Held(Some(_)))
                && self.engine.holding(pseudonym).is_none()
        });
        lost.map(|&(pseudonym, _)| pseudonym).collect()
    }

    /// Makes the oldest `count` saves durable.
    fn save(&mut self, env: &mut Env, disk: &mut Disk, count: usize) {
        for _ in 0..count {
            let Some(Save {
                head,
                notes,
                then,
                page,
            }) = self.saves.pop_front()
            else {
                return;
            };
            disk.recovery_log.save(head, &notes);
            if let Some((page, replaces_all)) = page {
                let now = env.clock(self.process.node);
                self.site.kept(now, Some(page.next));
                disk.recovery_log.keep(*page, replaces_all);
                env.oracle.copies.are_due |= replaces_all;
            }
            then.into_iter()
                .for_each(|(id, outcome)| self.finish(env, disk, id, outcome));
        }
    }

    fn drop_link(&mut self, env: &mut Env, link: LinkId) {
        env.close(link);
        if let Some(hub) = self.hub_at(link) {
            self.site.unlinked(hub);
        }
        self.links
            .iter_mut()
            .for_each(|slot| _ = slot.take_if(|id| *id == link));
        if self.greeted_by.take_if(|id| *id == link).is_some() {
            self.site.disconnected();
        }
    }

    fn submit(&mut self, env: &mut Env, mut request: ClientRequest) -> CallId {
        env.note(format_args!(
            "{:?} is asked: {request:?}",
            self.process.node
        ));
        let waiting = match &mut request {
            ClientRequest::Query(Query::Preview(asked)) => {
                Some(Waiting::Previews(asked.clone(), Vec::new()))
            }
            ClientRequest::Confirm(holdings) => Some(Waiting::Load(
                holdings.iter().map(|&(pseudonym, _)| pseudonym).collect(),
            )),
            ClientRequest::Erase(orders) => {
                tamsin_protocol::InList::join(orders);
                env.oracle.persons.ask(site_id(self.index), orders);
                Some(Waiting::Erasure(orders.clone(), env.oracle.told))
            }
            ClientRequest::Query(Query::Erasures { pseudonyms, .. }) => {
                Some(Waiting::Statuses(pseudonyms.clone(), env.oracle.told))
            }
            _ => None,
        };
        let id = self.site.submit(env.clock(self.process.node), request);
        self.waiting.extend(waiting.map(|waiting| (id, waiting)));
        id
    }

    /// Tells a client how its request ended.
    fn finish(&mut self, env: &mut Env, disk: &mut Disk, id: CallId, outcome: Outcome) {
        env.note(format_args!("{:?} answers: {outcome:?}", self.process.node));
        match (self.waiting.remove(&id), outcome) {
            (_, Outcome::Enrolled(enrolled)) => {
                env.oracle.hubs_go_on();
                let patients = enrolled.iter().map(|(pseudonym, _)| *pseudonym).collect();
                let verdict = env.oracle.guarded.allow_load(site_id(self.index), patients);
                env.oracle.violation = env.oracle.violation.take().or(verdict.err());
                self.soon(env, env.scenario.brief_work_ms, Input::Load(enrolled))
            }
            (_, Outcome::Reply(Reply::Answer(Answer::LinksOfDraft(links)))) => {
                officers::cancel(env, links)
            }
            (_, Outcome::Reply(Reply::Answer(Answer::Drafts(links)))) => {
                officers::decide_a_draft(env, &links)
            }
            (
                Some(Waiting::Previews(asked, draft)),
                Outcome::Reply(Reply::Answer(Answer::Preview(previews, _))),
            ) => officers::confirm(env, &asked, &previews, &draft),
            (_, Outcome::Reply(Reply::LinkRefused(_, LinkRefusal::Decided))) => {
                env.counts.overtaken += 1
            }
            (Some(Waiting::Link(call)), Outcome::Reply(Reply::Linked(linked))) => {
                let saved = disk.recovery_log.links();
                let verdict = env.oracle.persons.confirm(call, &linked, &saved);
                env.oracle.require(verdict);
                let sent = saved.iter().filter(|link| link.author.name == call);
                env.oracle.copies.confirm_links(sent);
                let opened = linked.erasures.iter().map(|status| status.pseudonym);
                env.oracle.acknowledged(opened.collect(), disk);
            }
            (Some(Waiting::Load(patients)), Outcome::Reply(Reply::Done)) => {
                env.oracle.confirmed[self.index] |= patients;
                env.oracle.accountable[self.index] |= patients;
                env.oracle.answerable[self.index] |= patients;
                disk.acknowledged |= patients;
            }
            (
                Some(Waiting::Erasure(mut orders, before)),
                Outcome::Reply(Reply::Accepted(statuses)),
            ) => {
                env.oracle.persons.settle(site_id(self.index), &orders);
                if let Some(rest) = crate::budgets::rest_of(env, &mut orders, statuses.len()) {
                    self.submit(env, rest);
                }
                let pseudonyms = Vec::from_iter(orders.iter().map(|order| order.pseudonym));
                env.oracle
                    .acknowledged(pseudonyms.iter().copied().collect(), disk);
                let statuses = statuses.of_accepted(&pseudonyms);
                let statuses = statuses.expect("the leader answers what it was asked");
                env.oracle.answered(&pseudonyms, statuses.iter(), before);
            }
            (
                Some(Waiting::Statuses(pseudonyms, before)),
                Outcome::Reply(Reply::Answer(Answer::Erasures(statuses))),
            ) => {
                let statuses = statuses.of(&pseudonyms);
                let statuses = statuses.expect("the leader answers what it was asked");
                env.oracle
                    .answered(&pseudonyms, statuses.iter().flatten(), before);
            }
            _ => {}
        }
    }

    fn carry_out(&mut self, env: &mut Env, disk: &mut Disk, output: Output) {
        let brief_work_ms = env.scenario.brief_work_ms;
        match output {
            Output::Send(mut message) => {
                self.note_links(env, &mut message);
                if env.scenario.lists_covers {
                    env.oracle.bases.note_message(site_id(self.index), &message);
                }
                if let ToHub::Call(_, tamsin_protocol::Call::RestoreLists(lists)) = &message {
                    let long = lists.iter().filter(|list| list.pseudonyms().len() > 1);
                    env.counts.returned_lists += long.count() as u64;
                }
                env.counts.missed_versions += u64::from(matches!(message, ToHub::Missed { .. }));
                if matches!(message, ToHub::Ask { .. } | ToHub::Offer { .. }) {
                    env.oracle.takes_part(self.index, disk);
                }
                self.greeted_by
                    .into_iter()
                    .zip([message])
                    .for_each(|(link, message)| env.send_to_hub(link, message));
            }
            Output::SendTo(hub, message) => {
                if let Some(link) = self.links[usize::from(hub) - 1] {
                    env.send_to_hub(link, message);
                }
            }
            Output::Hangup => self
                .greeted_by
                .into_iter()
                .for_each(|link| self.drop_link(env, link)),
            Output::Finish(id, outcome) => self.finish(env, disk, id, outcome),
            Output::Remember(configuration) => {
                disk.recovery_log.memory.configuration = Some(configuration)
            }
            Output::RememberLosses(losses) => disk.recovery_log.memory.losses = losses,
            Output::WitnessUnwritten(it) => disk.recovery_log.memory.unwritten = it,
            Output::ForgetAddedLogs(_) => disk.recovery_log.memory.added = Default::default(),
            Output::RememberCheckedTrail(_) | Output::ReadTrail { .. } => {
                unreachable!("simulated sites have no audit trail")
            }
            Output::SaveRoster(patients) => disk.recovery_log.memory.roster.extend(patients.iter()),
            Output::Recall(_) => self
                .greeted_by
                .iter()
                .for_each(|&link| self.soon(env, brief_work_ms, Input::Recalled(link))),
            Output::RecallCopies(turn, from) => {
                if let Some(link) = self.greeted_by {
                    self.soon(env, brief_work_ms, Input::RecalledCopies(link, turn, from));
                }
            }
            Output::Keep {
                head,
                page,
                replaces_all,
            } => {
                self.saves.push_back(Save {
                    head,
                    notes: Vec::new(),
                    then: None,
                    page: Some((page, replaces_all)),
                });
                self.soon(env, brief_work_ms, Input::Saved);
            }
            Output::Save { head, notes, then } => {
                self.saves.push_back(Save {
                    head,
                    notes,
                    then,
                    page: None,
                });
                self.soon(env, brief_work_ms, Input::Saved);
            }
            Output::Follow(plans) => self.engine.follow(env, disk, Some(plans)),
            Output::Erase { batch, pseudonyms } => self.engine.erase(disk, batch, pseudonyms),
            Output::StartAgain => unreachable!("a simulated site has one process at a time"),
            Output::Compare(patients) => {
                self.soon(env, env.scenario.brief_work_ms, Input::Compare(patients))
            }
            Output::Reprieve(patients) => self.engine.reprieve(patients),
            Output::SetAside(changes) => self.engine.set_aside(changes),
            Output::AttestedEarlier(ids) => self.engine.attested(&Vec::from_iter(ids.iter())),
            Output::Attested(pseudonyms) => self.engine.attested(&pseudonyms),
            Output::Install {
                version,
                members,
                until,
                ..
            } => {
                self.site.set_handover(self.handover);
                self.retire(env);
                self.check_name(env, version.name, &members);
                let (log_index, model) = (version.log_index, Patients::in_members(&members));
                env.note(format_args!(
                    "{:?} installs version {log_index}, of {model:?}",
                    self.process.node
                ));
                self.installed.push(Installed {
                    log_index,
                    model,
                    until,
                    newest: true,
                    withdrawn: false,
                });
            }
            Output::Extend { watermark, until } => {
                let covered = self
                    .installed
                    .iter_mut()
                    .filter(|version| version.log_index >= watermark);
                covered.for_each(|version| version.until = until);
            }
            Output::Withdraw => {
                self.retire(env);
                self.installed
                    .iter_mut()
                    .for_each(|version| version.withdrawn = true);
            }
        }
    }

    /// Tells the oracle what a message says of links.
    fn note_links(&mut self, env: &mut Env, message: &mut ToHub) {
        match message {
            ToHub::Call(id, Call::Link(change)) => {
                env.oracle.persons.send(change);
                self.waiting.insert(*id, Waiting::Link(change.author));
            }
            ToHub::Call(_, Call::Vouch { .. }) if !self.is_out_of_date(env) => {
                let verdict = env.oracle.persons.show(&self.recalled_links);
                env.oracle.require(verdict);
            }
            _ => {}
        }
    }

    /// One name must always stand for the same parts, and lead to its version.
    fn check_name(&mut self, env: &mut Env, version: Digest, members: &Members) {
        env.counts.partial_versions += u64::from(!members.missing.is_empty());
        let parts = members.others.iter().flat_map(|(_, parts)| &parts[..]);
        let (name, parts) = (members.served_name(version), parts.map(Part::digest));
        let before = self.functions.insert(name, parts.clone().collect());
        if before.is_some_and(|before| !parts.eq(before)) || !Version::is_served_as(version, name) {
            let violation = Violation::AmbiguousName(site_id(self.index));
            env.oracle.violation.get_or_insert(violation);
        }
    }

    /// Keeps new predictions off the newest version.
    fn retire(&mut self, env: &mut Env) {
        if let Some(version) = self.installed.iter_mut().find(|version| version.newest) {
            version.newest = false;
            let released = Input::Released(version.log_index);
            self.soon(env, env.scenario.brief_work_ms, released);
        }
    }

    fn load(
        &mut self,
        env: &mut Env,
        disk: &mut Disk,
        enrolled: Vec<(Pseudonym, Option<Holding>)>,
    ) {
        self.shown_lost -= enrolled.iter().map(|&(pseudonym, _)| pseudonym).collect();
        let holdings = self.engine.load(env, enrolled);
        self.step_engine(env, disk);
        env.note(format_args!(
            "{:?} now holds {:?}",
            self.process.node, disk.held
        ));
        if let Some(holdings) = holdings {
            // The daemon's reports and client requests share one queue.
            self.hear(env, self.reports.len());
            self.submit(env, ClientRequest::Confirm(holdings));
        }
    }

    fn step_engine(&mut self, env: &mut Env, disk: &mut Disk) {
        for report in self.engine.step(env, disk) {
            env.note(format_args!(
                "{:?} has {:?} in checkpoints: {report:?}",
                self.process.node, disk.trained
            ));
            self.reports.push_back(report);
            self.soon(env, env.scenario.brief_work_ms, Input::Reported);
        }
    }

    /// Hands the engine's oldest `count` reports to the rules.
    fn hear(&mut self, env: &mut Env, count: usize) {
        let now = env.clock(self.process.node);
        for report in self.reports.drain(..count.min(self.reports.len())) {
            match report {
                Report::Contribution {
                    batch,
                    contribution,
                } => {
                    (env.oracle.bases).note_contribution(site_id(self.index), &contribution);
                    self.site.contributed(batch, contribution)
                }
                Report::Purged(purges) => self.site.purged(now, purges),
                Report::Retrained(purges) => self.site.retrained(purges),
                Report::StaysToRemove(stays) => {
                    let confirmed = self.site.removing_stays(&stays);
                    let removal = Event::Site(self.process, Input::RemoveStays(stays, confirmed));
                    env.soon(env.scenario.brief_work_ms, removal);
                }
                Report::Damaged(pseudonyms) => self.site.damaged(pseudonyms),
            }
        }
    }

    fn soon(&self, env: &mut Env, longest: Millis, input: Input) {
        env.soon(longest, Event::Site(self.process, input));
    }
}
