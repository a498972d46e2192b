//! The handle through which a site stores, trains and erases.

use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use tamsin_protocol::{Contribution, Digest, Holding, Purge, SiteId, Token};

use crate::disk::{Disk, SystemDisk};
use crate::foreman::Foreman;
use crate::inbox::{Inbox, Orders};
use crate::keys::Secret;
use crate::lineages::Courses;
use crate::load::{Loader, Losses};
use crate::runner;
use crate::trainer::Tools;
use crate::{Course, Error, Keep, Link, Loaded, Patient, Placement, Scrub, Status};

/// Where and how a workshop works.
#[derive(Clone)]
pub struct Settings {
    /// The site's data folder, in which the workshop uses `records`, `checkpoints` and `retired`.
    pub dir: PathBuf,
    /// A folder on another disk, for a second copy of the records.
    pub mirror: Option<PathBuf>,
    /// Shards of different sites train with different seeds.
    pub site: SiteId,
    /// The site's own key, for digests and noise.
    pub secret: [u8; 32],
    /// How many shards may train at once.
    pub threads: usize,
    /// Which checkpoints to keep; by default the fewest that the learner allows.
    pub checkpoints: Option<Keep>,
}

impl Settings {
    /// The digest by which this site names a checkpoint with these bytes.
    pub fn checkpoint_digest(&self, state: &[u8]) -> Digest {
        Secret(self.secret).checkpoint_digest(state)
    }

    pub(crate) fn checkpoint_folder(&self) -> PathBuf {
        self.dir.join("checkpoints")
    }

    pub(crate) fn record_folders(&self) -> Vec<PathBuf> {
        [&self.dir].into_iter().chain(&self.mirror).map(|dir| dir.join("records")).collect()
    }
}

/// What a workshop has to tell the hubs.
#[derive(Clone, Debug)]
pub enum Report {
    /// What the site's shards can serve now.
    Contribution {
        /// It owes nothing to any patient of this order or an earlier one.
        order: u64,
        /// The contribution, which may be the same as the last.
        contribution: Arc<Contribution>,
    },
    /// Comes once. The patients of the first order are durably gone from all files, so a backup that the process
    /// began with has been purged. Replaying without them may take much longer.
    CaughtUp,
    /// These patients are durably gone from all files, and the lineage that contributes has been retrained
    /// without them.
    Purged(Vec<Purge>),
    /// No copy of these patients' records is intact, so they are held no longer.
    Damaged(Vec<Token>),
}

/// A site's records, checkpoints and training threads. Dropping it stops the slices under way, and waits for that.
pub struct Workshop {
    tools: Arc<Tools>,
    inbox: Arc<Inbox>,
    loader: Arc<Loader>,
    foreman: Option<JoinHandle<()>>,
    /// Other processes are kept out while these are open.
    locks: Vec<File>,
}

impl Workshop {
    /// Reads what is on disk. Nothing is trained or reported before both [`Self::follow`] and a first
    /// [`Self::erase`], so that a restored backup is purged before it is used.
    ///
    /// `report` is called on the workshop's own thread, and must not wait for the workshop.
    pub fn open(settings: Settings, report: impl Fn(Report) + Send + Sync + 'static) -> Result<Self, Error> {
        let locks = settings
            .record_folders()
            .iter()
            .map(|folder| SystemDisk.lock(folder))
            .collect::<Result<_, _>>()?;
        let mut workshop = Self::open_on(Arc::new(SystemDisk), settings, Box::new(report))?;
        workshop.locks = locks;
        Ok(workshop)
    }

    pub(crate) fn open_on(
        disk: Arc<dyn Disk>,
        settings: Settings,
        report: Box<dyn Fn(Report) + Send + Sync>,
    ) -> Result<Self, Error> {
        let (foreman, inbox) = (Foreman::open(disk, &settings)?, Arc::new(Inbox::default()));
        let (tools, loader, its_inbox) = (foreman.tools.clone(), foreman.loader.clone(), inbox.clone());
        let thread = thread::Builder::new().name("tamsin-foreman".to_owned());
        let foreman = thread.spawn(move || runner::run(foreman, &its_inbox, &report));
        let foreman = Some(foreman.expect("the system has room for a thread"));
        Ok(Self { tools, inbox, loader, foreman, locks: Vec::new() })
    }

    /// Contributes for `serving`, trains `candidate` beside it, and collects all other lineages.
    ///
    /// A new layout of the same recipe is trained beside the old one, which contributes until the new one
    /// is whole; so too if the old one is only found on disk.
    pub fn follow(&self, serving: Course, candidate: Option<Course>) {
        self.inbox.follow(Courses { serving, candidate });
    }

    /// Orders an erasure and returns at once. From now on, loads suppress these patients.
    ///
    /// Orders increase; tokens may be none, repeated or not held. Every order is followed by a
    /// [`Report::Contribution`] of that order or a later one, and after it every token by a [`Report::Purged`].
    pub fn erase(&self, order: u64, tokens: Vec<Token>) {
        self.tools.suppress(&tokens);
        self.inbox.post(|requests| Orders { last: order, tokens }.add(&mut requests.orders));
    }

    /// The ledger has these patients' purges. Until then, erasing them again reports the same retired
    /// checkpoints, even after a crash.
    pub fn attested(&self, tokens: &[Token]) {
        self.inbox.mention(|requests| requests.attested.extend(tokens));
    }

    /// Stores records, and returns once they are durable. After an error some may be stored; sending them
    /// all again is safe.
    pub fn load(&self, patients: Vec<Patient>) -> Result<Loaded, Error> {
        self.loader.load(&self.tools, &mut &*self.inbox, patients, Losses::Carry)
    }

    /// Refuses now if a load of any new records would be refused for lack of room.
    pub fn ensure_room(&self) -> Result<(), Error> {
        self.tools.store.ensure_room()
    }

    /// As [`Self::load`], and whatever is then still missing of these patients is given up for good.
    pub fn write_off(&self, patients: Vec<Patient>) -> Result<Loaded, Error> {
        self.loader.load(&self.tools, &mut &*self.inbox, patients, Losses::WriteOff)
    }

    /// Checks the next few megabytes of records, and says how many bytes that was. What is damaged is restored
    /// from the mirror, or else dropped from training and reported.
    pub fn scrub(&self, scrub: &mut Scrub) -> Result<u64, Error> {
        let read = self.tools.store.scrub(scrub);
        if self.tools.store.has_damage() {
            self.inbox.post(|_| ());
        }
        read
    }

    /// What is durable and not known to be damaged, in order of token.
    pub fn holdings(&self) -> Vec<(Token, Holding)> {
        self.tools.holdings()
    }

    /// One patient's entry in [`Self::holdings`].
    pub fn holding(&self, token: Token) -> Option<Holding> {
        self.tools.holding(token)
    }

    /// Where the lineage that contributes has each patient; nowhere if they are not held.
    pub fn placements(&self, tokens: &[Token]) -> Vec<Vec<Placement>> {
        let layout = self.inbox.course().map(|course| course.layout);
        let place = |&token| self.holding(token).and(layout).map(|layout| Placement::of(token, layout));
        tokens.iter().map(|token| Vec::from_iter(place(token))).collect()
    }

    /// The workshop at this moment. It is not idle from the moment that a load or an erasure returns.
    pub fn status(&self) -> Status {
        let status = self.inbox.status();
        let (checkpoints, checkpoint_bytes) = self.tools.vault.usage();
        let rows_trained = self.tools.rows_trained.load(Ordering::Relaxed);
        let index = self.tools.store.index.read();
        let (patients, records) = (index.entries.len() as u64, index.rows);
        Status { patients, records, rows_trained, checkpoints, checkpoint_bytes, ..status }
    }

    /// The checkpoints that a shard of the contributing lineage has, in order. Waits a moment for the answer.
    pub fn chain(&self, shard: u32) -> Vec<Link> {
        let (answer, answered) = mpsc::sync_channel(1);
        self.inbox.mention(|requests| requests.chains.push((shard, answer)));
        answered.recv().unwrap_or_default()
    }

    /// Reads every record, so that any damage is noticed.
    #[cfg(test)]
    pub(crate) fn read_all(&self) -> u64 {
        let patients = self.tools.store.read_range(Token([0; 16])..=Token([255; 16])).unwrap();
        self.inbox.post(|_| ());
        patients.iter().map(|patient| u64::from(patient.summary.rows)).sum()
    }
}

impl Drop for Workshop {
    fn drop(&mut self) {
        self.inbox.mention(|requests| requests.stop = true);
        // The last handle may be dropped by `report`, on the foreman's own thread.
        if let Some(foreman) =
            self.foreman.take().filter(|foreman| foreman.thread().id() != thread::current().id())
        {
            drop(foreman.join());
        }
    }
}
