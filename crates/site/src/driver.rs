//! The loop that feeds the rules and carries out what they decide.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use tamsin_learn::Learner;
use tamsin_lineage::{Report, Workshop};
use tamsin_node::clock;
use tamsin_protocol::site::{Disk, Errand, Note, Outcome, Output, Site, Trouble};
use tamsin_protocol::{
    CallId, Course, Courses, Digest, Holding, Layout, Position, Receipt, Reply, SignedHead, ToHub, ToSite,
    Token,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::timeout;

use crate::journal::{self, Journal};
use crate::links::LinkId;
use crate::serving::Installer;

/// The rules hear of the passing of time at least this often.
const TICK: Duration = Duration::from_millis(50);
const BATCH_INPUTS: usize = 1_024;

type Waiter = oneshot::Sender<Outcome>;

pub(crate) enum Input {
    Greeted(LinkId, u8, mpsc::Sender<ToHub>),
    Message(LinkId, Box<ToSite>, OwnedSemaphorePermit),
    Disconnected(LinkId),
    Errand(Errand, Waiter),
    Recalled(LinkId, Vec<Receipt>),
    Report(Report),
    Released(Position),
    Layout(Option<Layout>),
    With(Box<dyn FnOnce(&mut Site) + Send>),
}

/// For the journal's thread, which takes them in order.
enum Chore {
    Save { head: Box<SignedHead>, notes: Vec<Note>, then: Option<(Waiter, Outcome)> },
    Recall(LinkId),
}

/// What the rules read from the disk.
struct SiteDisk {
    workshop: Arc<Workshop>,
}

impl Disk for SiteDisk {
    fn holdings(&self) -> Vec<(Token, Holding)> {
        self.workshop.holdings()
    }

    fn holding(&self, token: Token) -> Option<Holding> {
        self.workshop.holding(token)
    }
}

pub(crate) struct Driver {
    rules: Site,
    disk: SiteDisk,
    installer: Installer,
    chores: std::sync::mpsc::Sender<Chore>,
    data_dir: PathBuf,
    leader: Option<(LinkId, mpsc::Sender<ToHub>)>,
    last_leader: Arc<AtomicU8>,
    waiters: HashMap<CallId, Waiter>,
    /// The site's own choice, which overrules that of any course.
    layout: Option<Layout>,
    courses: Option<Courses>,
    learners: HashMap<Digest, Arc<dyn Learner>>,
    /// Of the newest version.
    installed_recipe: Digest,
    /// Where the site keeps the commands that start workers.
    folder: PathBuf,
    logged_trouble: Option<Trouble>,
}

impl Driver {
    pub(crate) fn start(
        site: &crate::Site,
        rules: Site,
        journal: Journal,
        inbox: mpsc::UnboundedReceiver<Input>,
    ) -> io::Result<()> {
        let (chores, queue) = std::sync::mpsc::channel();
        let driver = Self {
            rules,
            disk: SiteDisk { workshop: Arc::clone(&site.workshop) },
            installer: Installer::start(Arc::clone(&site.serving), site.inputs.clone())?,
            chores,
            data_dir: site.config.data_dir.clone(),
            leader: None,
            last_leader: Arc::clone(&site.last_leader),
            waiters: HashMap::new(),
            layout: site.config.layout,
            courses: None,
            learners: HashMap::new(),
            installed_recipe: Digest::default(),
            folder: site.config.folder.clone(),
            logged_trouble: None,
        };
        let inputs = site.inputs.clone();
        std::thread::Builder::new()
            .name("journal".into())
            .spawn(move || keep_journal(journal, &queue, &inputs))?;
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new()
            .name("driver".into())
            .spawn(move || runtime.block_on(driver.run(inbox)))?;
        Ok(())
    }

    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Input>) {
        let mut batch = Vec::new();
        loop {
            _ = timeout(TICK, inbox.recv_many(&mut batch, BATCH_INPUTS)).await;
            for input in batch.drain(..) {
                self.handle(input);
                self.carry_out();
            }
            self.rules.advance(clock::now(), &self.disk);
            self.carry_out();
            if self.logged_trouble.as_ref() != self.rules.trouble() {
                self.logged_trouble = self.rules.trouble().cloned();
                self.logged_trouble.iter().for_each(|trouble| tracing::error!("{trouble}"));
            }
        }
    }

    fn handle(&mut self, input: Input) {
        let leader = self.leader.as_ref().map(|(link, _)| *link);
        match input {
            Input::Greeted(link, hub, outbox) => {
                self.last_leader.store(hub, Ordering::Relaxed);
                self.leader = Some((link, outbox));
                self.rules.greeted();
            }
            Input::Message(link, message, _place) if Some(link) == leader => {
                self.rules.receive(clock::now(), *message, &self.disk);
            }
            Input::Disconnected(link) if Some(link) == leader => self.hang_up(),
            Input::Recalled(link, requests) if Some(link) == leader => self.rules.recalled(requests),
            Input::Message(..) | Input::Disconnected(_) | Input::Recalled(..) => {}
            Input::Errand(errand, waiter) => {
                _ = self.waiters.insert(self.rules.submit(clock::now(), errand), waiter)
            }
            Input::Report(Report::Contribution { order, contribution }) => {
                self.rules.contributed(order, contribution)
            }
            Input::Report(Report::CaughtUp) => self.rules.caught_up(),
            Input::Report(Report::Purged(purges)) => self.rules.purged(purges),
            Input::Report(Report::Damaged(tokens)) => self.rules.damaged(tokens),
            Input::Released(position) => self.rules.released(position),
            Input::Layout(layout) => {
                self.layout = layout;
                self.follow();
            }
            Input::With(work) => work(&mut self.rules),
        }
    }

    fn carry_out(&mut self) {
        for output in self.rules.take_outputs() {
            match output {
                Output::Send(message) => {
                    if self.leader.as_ref().is_some_and(|(_, outbox)| outbox.try_send(message).is_err()) {
                        self.hang_up();
                    }
                }
                Output::Hangup => self.hang_up(),
                Output::Finish(id, outcome) => {
                    _ = self.waiters.remove(&id).map(|waiter| waiter.send(outcome))
                }
                Output::Save { head, notes, then } => {
                    let then = then.and_then(|(id, outcome)| Some((self.waiters.remove(&id)?, outcome)));
                    _ = self.chores.send(Chore::Save { head: Box::new(head), notes, then });
                }
                Output::Recall => {
                    self.leader.iter().for_each(|&(link, _)| _ = self.chores.send(Chore::Recall(link)))
                }
                Output::Remember(configuration) => self.remember(journal::CONFIGURATION, &configuration),
                Output::RememberLosses(losses) => self.remember(journal::LOSSES, &losses),
                Output::Follow(courses) => {
                    self.courses = Some(courses);
                    self.follow();
                }
                Output::Erase { order, tokens } => self.disk.workshop.erase(order, tokens),
                Output::Attested(tokens) => self.disk.workshop.attested(&tokens),
                Output::Install { version, floor, until } => {
                    let learner = self.learners.get(&version.recipe).cloned();
                    self.installed_recipe = version.recipe;
                    self.forget_learners();
                    self.installer.install(version, learner, floor, until);
                }
                Output::Extend { floor, until } => self.installer.extend(floor, until),
                Output::Withdraw => self.installer.withdraw(),
            }
        }
    }

    /// This waits for the disk on the driver's thread, but only when an operator or a fault has changed something.
    fn remember(&self, name: &str, value: &impl serde::Serialize) {
        if let Err(error) = journal::write_whole(&self.data_dir, name, value) {
            tracing::error!(%error, "cannot save the journal's {name}; restart the site to try again");
        }
    }

    fn hang_up(&mut self) {
        self.leader = None;
        self.rules.disconnected();
    }

    fn follow(&mut self) {
        let Some(Courses { serving, candidate }) = self.courses.clone() else { return };
        if let Some(serving) = self.prepare(serving) {
            let candidate = candidate.and_then(|candidate| self.prepare(candidate));
            self.disk.workshop.follow(serving, candidate);
        }
        self.forget_learners();
    }

    /// Lets go of old learners, and so of their workers. The newest version may still be of an old recipe.
    fn forget_learners(&mut self) {
        let Some(Courses { serving, candidate }) = self.courses.as_ref().filter(|_| self.learners.len() > 1)
        else {
            return;
        };
        let wanted: Vec<_> = candidate.iter().chain([serving]).map(|course| course.recipe.name()).collect();
        self.learners.retain(|name, _| *name == self.installed_recipe || wanted.contains(name));
    }

    fn prepare(&mut self, Course { recipe, layout }: Course) -> Option<tamsin_lineage::Course> {
        let name = recipe.name();
        let learner = match self.learners.get(&name) {
            Some(learner) => Arc::clone(learner),
            None => tamsin_worker::learner(&recipe, Some(&self.folder))
                .inspect_err(
                    |error| tracing::error!(%error, "this site cannot build the federation's learner"),
                )
                .ok()?,
        };
        self.learners.insert(name, Arc::clone(&learner));
        Some(tamsin_lineage::Course { recipe, learner, layout: self.layout.unwrap_or(layout) })
    }
}

/// Saves all that is waiting with one write, and only then lets the clients hear.
fn keep_journal(
    mut journal: Journal,
    queue: &std::sync::mpsc::Receiver<Chore>,
    inputs: &mpsc::UnboundedSender<Input>,
) {
    while let Ok(first) = queue.recv() {
        let (mut newest, mut batch, mut waiters, mut recall) = (None, Vec::new(), Vec::new(), None);
        for chore in [first].into_iter().chain(queue.try_iter()) {
            match chore {
                Chore::Save { head, notes, then } => {
                    newest = Some(*head);
                    batch.extend(notes);
                    waiters.extend(then);
                }
                Chore::Recall(link) => recall = Some(link),
            }
        }
        let saved = newest.map_or(Ok(()), |head| journal.save(head, &batch, !waiters.is_empty()));
        let failure = saved.err().map(|error| format!("this site cannot write its journal: {error}"));
        failure.iter().for_each(|failure| tracing::error!("{failure}"));
        for (waiter, outcome) in waiters {
            _ = waiter
                .send(failure.clone().map_or(outcome, |failure| Outcome::Reply(Reply::Unavailable(failure))));
        }
        if let Some(link) = recall {
            // To go on would be to vouch for a ledger that may lack them.
            let requests = journal.requests().expect("a site that cannot read its journal must stop");
            _ = inputs.send(Input::Recalled(link, requests));
        }
    }
}
