//! Drives a production [`Site`] as its daemon does.

use std::collections::{BTreeMap, VecDeque};

use tamsin_lineage::Report;
use tamsin_protocol::hub::LinkId;
use tamsin_protocol::site::{Errand, Note, Outcome, Output, Settings, Site};
use tamsin_protocol::{
    Answer, CallId, Holding, Lessee, Millis, Position, Reply, SignedHead, SiteId, ToHub, ToSite, Token,
};

use crate::Patients;
use crate::disk::Disk;
use crate::env::{Env, Event, Node, Process};
use crate::oracle::Told;
use crate::scenario::blank_signer;
use crate::workshop::Workshop;

const TICK_MS: Millis = 100;

pub(crate) enum Input {
    Tick,
    Message(LinkId, ToSite),
    Closed(LinkId),
    Submit(Errand),
    /// An operator consents to a recovery, without these sites.
    Recover(Vec<SiteId>),
    /// The journal has been read, for the session on this link.
    Recalled(LinkId),
    /// The oldest save is durable.
    Saved,
    Load(Vec<(Token, Option<Holding>)>),
    /// The next stage of one of the workshop's jobs happens.
    Work(u64),
    Scrub,
    /// The site notices that its layout has changed.
    Reshard,
    /// The workshop's oldest report arrives.
    Reported,
    /// The last prediction from an old version has ended.
    Released(Position),
}

/// A version that a prediction could answer from.
struct Installed {
    position: Position,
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
}

/// What a client waits for.
enum Waiting {
    Load(Patients),
    /// With what all clients had been told when it asked.
    Statuses(Vec<Token>, Told),
}

pub(crate) struct SiteProcess {
    index: usize,
    process: Process,
    pub site: Site,
    pub workshop: Workshop,
    /// By hub.
    links: Vec<Option<LinkId>>,
    greeted_by: Option<LinkId>,
    installed: Vec<Installed>,
    has_served: bool,
    saves: VecDeque<Save>,
    reports: VecDeque<Report>,
    waiting: BTreeMap<CallId, Waiting>,
}

impl SiteProcess {
    pub fn start(env: &mut Env, index: usize, disk: &Disk) -> Self {
        let process = env.boot(Node::Site(index));
        let settings = Settings {
            lessee: Lessee { site: SiteId(index as u16 + 1), run: process.run },
            origin: env.oracle.ledger.origin().into(),
            signer: blank_signer(),
            secret: [index as u8; 32],
            lease_ms: env.scenario.lease_ms,
        };
        env.soon(TICK_MS, Event::Site(process, Input::Tick));
        Self {
            index,
            process,
            site: Site::new(settings, disk.journal.memory.clone()),
            workshop: Workshop::open(env, process, index, disk),
            links: vec![None; env.scenario.hubs],
            greeted_by: None,
            installed: Vec::new(),
            has_served: false,
            saves: VecDeque::new(),
            reports: VecDeque::new(),
            waiting: BTreeMap::new(),
        }
    }

    /// Everyone whom an answer given right now could owe something to.
    pub fn exposed(&self, env: &Env) -> Patients {
        self.leased(env).fold(Patients::default(), |exposed, version| exposed | version.model)
    }

    /// The model that a new prediction would get.
    pub fn serving(&self, env: &Env) -> Option<Patients> {
        self.leased(env).find(|version| version.newest).map(|version| version.model)
    }

    pub fn has_stopped_serving(&self, env: &Env) -> bool {
        self.has_served && self.serving(env).is_none()
    }

    fn leased(&self, env: &Env) -> impl Iterator<Item = &Installed> {
        let now = env.clock(self.process.node);
        self.installed.iter().filter(move |version| now < version.until && !version.withdrawn)
    }

    pub fn handle(&mut self, env: &mut Env, disk: &mut Disk, input: Input) {
        let now = env.clock(self.process.node);
        match input {
            Input::Tick => self.tick(env),
            Input::Message(link, message) => self.receive(env, link, message),
            Input::Closed(link) => self.drop_link(env, link),
            Input::Submit(errand) => self.submit(env, errand),
            Input::Recover(excused) => self.site.recover(excused),
            Input::Recalled(link) if self.greeted_by == Some(link) => {
                self.save(env, disk, self.saves.len());
                self.site.recalled(disk.journal.requests.clone());
            }
            Input::Recalled(_) => {}
            Input::Saved => self.save(env, disk, 1),
            Input::Load(enrolled) => self.load(env, disk, enrolled),
            Input::Work(job) => self.workshop.work(env, disk, job),
            Input::Scrub => self.workshop.scrub(),
            Input::Reshard => self.workshop.follow(env, disk, None),
            Input::Reported => self.hear(1),
            Input::Released(position) => {
                let old =
                    self.installed.iter().position(|version| version.position == position && !version.newest);
                self.installed.remove(old.expect("one event for each old version"));
                self.site.released(position);
            }
        }
        self.site.advance(now, &self.workshop);
        for output in self.site.take_outputs() {
            self.carry_out(env, disk, output);
        }
        self.step_workshop(env, disk);
        self.has_served |= self.serving(env).is_some();
    }

    fn tick(&mut self, env: &mut Env) {
        env.at(env.now + TICK_MS, Event::Site(self.process, Input::Tick));
        for (hub, link) in self.links.iter_mut().enumerate().filter(|(_, link)| link.is_none()) {
            *link = env.dial(self.index, hub);
        }
    }

    fn receive(&mut self, env: &mut Env, link: LinkId, message: ToSite) {
        if !env.network.carries(link) || !self.links.contains(&Some(link)) {
            return;
        }
        let node = self.process.node;
        env.note(format_args!("{node:?} gets on {link}: {message:?}"));
        if self.greeted_by == Some(link) {
            self.site.receive(env.clock(node), message, &self.workshop);
        } else if message == ToSite::Greeting {
            self.greeted_by.into_iter().for_each(|old| self.drop_link(env, old));
            self.greeted_by = Some(link);
            self.site.greeted();
        }
    }

    /// Makes the oldest `count` saves durable.
    fn save(&mut self, env: &mut Env, disk: &mut Disk, count: usize) {
        for _ in 0..count {
            let Some(Save { head, notes, then }) = self.saves.pop_front() else { return };
            disk.journal.save(head, &notes);
            then.into_iter().for_each(|(id, outcome)| self.finish(env, disk, id, outcome));
        }
    }

    fn drop_link(&mut self, env: &mut Env, link: LinkId) {
        env.close(link);
        self.links.iter_mut().for_each(|slot| _ = slot.take_if(|id| *id == link));
        if self.greeted_by.take_if(|id| *id == link).is_some() {
            self.site.disconnected();
        }
    }

    fn submit(&mut self, env: &mut Env, errand: Errand) {
        env.note(format_args!("{:?} is asked: {errand:?}", self.process.node));
        let waiting = match &errand {
            Errand::Confirm(holdings) => {
                Some(Waiting::Load(holdings.iter().map(|&(token, _)| token).collect()))
            }
            Errand::Erase(tokens) | Errand::Query(tamsin_protocol::Query::Erasures { tokens, .. }) => {
                Some(Waiting::Statuses(tokens.clone(), env.oracle.told))
            }
            _ => None,
        };
        let id = self.site.submit(env.clock(self.process.node), errand);
        self.waiting.extend(waiting.map(|waiting| (id, waiting)));
    }

    /// Tells a client how its errand ended.
    fn finish(&mut self, env: &mut Env, disk: &Disk, id: CallId, outcome: Outcome) {
        env.note(format_args!("{:?} answers: {outcome:?}", self.process.node));
        match (self.waiting.remove(&id), outcome) {
            (_, Outcome::Enrolled(enrolled)) => self.soon(env, env.scenario.chore_ms, Input::Load(enrolled)),
            (Some(Waiting::Load(patients)), Outcome::Reply(Reply::Done)) => {
                env.oracle.confirmed[self.index] |= patients;
                env.oracle.accountable[self.index] |= patients;
            }
            (Some(Waiting::Statuses(tokens, before)), Outcome::Reply(Reply::Accepted(statuses))) => {
                env.oracle.acknowledged(tokens.iter().copied().collect(), disk);
                env.oracle.answered(&tokens, statuses.iter(), before);
            }
            (
                Some(Waiting::Statuses(tokens, before)),
                Outcome::Reply(Reply::Answer(Answer::Erasures(statuses))),
            ) => {
                env.oracle.answered(&tokens, statuses.iter().flatten(), before);
            }
            _ => {}
        }
    }

    fn carry_out(&mut self, env: &mut Env, disk: &mut Disk, output: Output) {
        let chore_ms = env.scenario.chore_ms;
        match output {
            Output::Send(message) => {
                if matches!(message, ToHub::Ask { .. } | ToHub::Offer { .. }) {
                    env.oracle.takes_part(self.index, disk);
                }
                self.greeted_by
                    .into_iter()
                    .zip([message])
                    .for_each(|(link, message)| env.send_to_hub(link, message));
            }
            Output::Hangup => self.greeted_by.into_iter().for_each(|link| self.drop_link(env, link)),
            Output::Finish(id, outcome) => self.finish(env, disk, id, outcome),
            Output::Remember(configuration) => disk.journal.memory.configuration = Some(configuration),
            Output::RememberLosses(losses) => disk.journal.memory.losses = losses,
            Output::Recall => {
                self.greeted_by.iter().for_each(|&link| self.soon(env, chore_ms, Input::Recalled(link)))
            }
            Output::Save { head, notes, then } => {
                self.saves.push_back(Save { head, notes, then });
                self.soon(env, chore_ms, Input::Saved);
            }
            Output::Follow(courses) => self.workshop.follow(env, disk, Some(courses)),
            Output::Erase { order, tokens } => self.workshop.erase(disk, order, tokens),
            Output::Attested(tokens) => self.workshop.attested(&tokens),
            Output::Install { version, until, .. } => {
                self.retire(env);
                let (position, model) = (version.position, Patients::in_model(&version.parts));
                env.note(format_args!("{:?} installs version {position}, of {model:?}", self.process.node));
                self.installed.push(Installed { position, model, until, newest: true, withdrawn: false });
            }
            Output::Extend { floor, until } => {
                let covered = self.installed.iter_mut().filter(|version| version.position >= floor);
                covered.for_each(|version| version.until = until);
            }
            Output::Withdraw => {
                self.retire(env);
                self.installed.iter_mut().for_each(|version| version.withdrawn = true);
            }
        }
    }

    /// Keeps new predictions off the newest version.
    fn retire(&mut self, env: &mut Env) {
        if let Some(version) = self.installed.iter_mut().find(|version| version.newest) {
            version.newest = false;
            let released = Input::Released(version.position);
            self.soon(env, env.scenario.chore_ms, released);
        }
    }

    fn load(&mut self, env: &mut Env, disk: &mut Disk, enrolled: Vec<(Token, Option<Holding>)>) {
        let holdings = self.workshop.load(env, enrolled);
        self.step_workshop(env, disk);
        env.note(format_args!("{:?} now holds {:?}", self.process.node, disk.held));
        if let Some(holdings) = holdings {
            // The daemon's reports and errands share one queue.
            self.hear(self.reports.len());
            self.submit(env, Errand::Confirm(holdings));
        }
    }

    fn step_workshop(&mut self, env: &mut Env, disk: &mut Disk) {
        for report in self.workshop.step(env, disk) {
            env.note(format_args!(
                "{:?} has {:?} in checkpoints: {report:?}",
                self.process.node, disk.trained
            ));
            self.reports.push_back(report);
            self.soon(env, env.scenario.chore_ms, Input::Reported);
        }
    }

    /// Hands the workshop's oldest `count` reports to the rules.
    fn hear(&mut self, count: usize) {
        for report in self.reports.drain(..count.min(self.reports.len())) {
            match report {
                Report::Contribution { order, contribution } => self.site.contributed(order, contribution),
                Report::Purged(purges) => self.site.purged(purges),
                Report::CaughtUp => self.site.caught_up(),
                Report::Damaged(tokens) => self.site.damaged(tokens),
            }
        }
    }

    fn soon(&self, env: &mut Env, longest: Millis, input: Input) {
        env.soon(longest, Event::Site(self.process, input));
    }
}
