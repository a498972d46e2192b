//! The database in which a hub keeps its state, so that its memory does not grow with the years, and
//! a start need not replay them.
//!
//! All of it follows from the ledger. A database that is damaged, has another format, or was made from
//! a history that the ledger does not have is emptied. It is then [copied](copying) from another hub,
//! or the ledger is replayed from its start.

mod checksums;
mod copying;
mod engine;
mod lending;
mod root;
mod schedule;
mod snapshot;
#[cfg(test)]
pub(crate) mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

pub(crate) use copying::copy;
pub(crate) use engine::Duty;
use engine::Engine;
use lending::Lender;
use root::{FORMAT, Header, ROOT_KEY, read_root};
use schedule::Schedule;
use tamsin_ledger::{Fingerprint, Ledger};
use tamsin_state::State;
use tamsin_tables::{TableId, Tables};
use tokio::task::JoinSet;

/// A state that was found on disk. It must not be used unless the ledger has the very entries that it
/// was made from.
pub struct StoredState {
    /// The state, whose tables read from the database.
    pub state: State,
    /// The fingerprint of those entries.
    pub fingerprint: Fingerprint,
    last_table: TableId,
    engine: Engine,
}

impl StoredState {
    /// Opens the database under a hub's `data_dir`. Nothing if it has no state that can be used.
    pub fn open(data_dir: &Path) -> Option<Self> {
        Self::read(data_dir).unwrap_or_else(|error| {
            tracing::warn!(%error, "this hub's database cannot be used, so it is rebuilt from the ledger");
            None
        })
    }

    fn read(data_dir: &Path) -> io::Result<Option<Self>> {
        let Some(engine) = Engine::open(&folder(data_dir))? else {
            return Ok(None);
        };
        let snapshot = engine.snapshot();
        let Some((header, mut state)) = read_root(&*snapshot)? else {
            return Ok(None);
        };
        tamsin_tables::attach(&mut state, &snapshot)?;
        Ok(Some(Self {
            state,
            fingerprint: header.fingerprint,
            last_table: header.last_table,
            engine,
        }))
    }
}

fn folder(data_dir: &Path) -> PathBuf {
    data_dir.join("state")
}

/// The driver's side of the database. It never waits for a write.
pub(crate) struct Database {
    data_dir: PathBuf,
    ledger: Arc<dyn Ledger>,
    /// Nothing before the first save, so that a hub can start on a full disk, and while a save has it.
    engine: Option<Engine>,
    last_table: TableId,
    schedule: Schedule,
    saving: Option<JoinHandle<(Save, io::Result<State>)>>,
    lender: Arc<Lender>,
    /// Answers the other hubs.
    lending: JoinSet<()>,
}

/// What the thread that saves a state works with.
struct Save {
    data_dir: PathBuf,
    engine: Option<Engine>,
    frozen: State,
}

impl Database {
    /// A database whose first save replaces whatever is on disk, unless it is [resumed](Self::resume).
    pub(crate) fn new(data_dir: PathBuf, ledger: Arc<dyn Ledger>) -> Self {
        Self {
            data_dir,
            ledger,
            engine: None,
            last_table: 0,
            schedule: Schedule::new(),
            saving: None,
            lender: Arc::default(),
            lending: JoinSet::new(),
        }
    }

    /// Goes on from what was found, and returns its state.
    pub(crate) fn resume(&mut self, found: StoredState) -> State {
        (self.engine, self.last_table) = (Some(found.engine), found.last_table);
        found.state
    }

    /// Notes that entries were applied to `owner`, from `start` until now.
    pub(crate) fn applied_since(&mut self, start: Instant, owner: &mut impl Tables) {
        self.schedule
            .applied_since(start, || tamsin_tables::unsaved_rows(owner));
    }

    /// Whether a replay should pause, because it changes rows faster than the disk takes them.
    pub(crate) fn is_behind(&self) -> bool {
        self.saving.is_some() && self.schedule.is_full()
    }

    /// Ends the save that has finished, and starts one if it is due. Returns whether it did either.
    pub(crate) fn advance<O: Tables>(
        &mut self,
        owner: &mut O,
        state_of: fn(&O) -> &State,
        duty: Duty,
    ) -> bool {
        let has_ended = self.saving.as_ref().is_some_and(JoinHandle::is_finished);
        if has_ended && let Err(error) = self.end_save(owner) {
            tracing::warn!(%error, "cannot write to this hub's database, so the changes stay in memory");
        }
        if self.lending.is_empty()
            && let Some(calls) = self.ledger.take_calls()
        {
            self.lending
                .spawn(Arc::clone(&self.lender).answer_all(calls));
        }
        if let Some(engine) = &self.engine {
            engine.set_duty(duty);
            if duty != Duty::Replaying {
                self.lender.offer(engine.viewer());
            }
        }
        if self.lender.take_wish_to_save() {
            self.schedule.hurry();
        }
        let begins = self.saving.is_none() && self.schedule.is_due();
        if begins {
            self.begin_save(owner, state_of, FORMAT);
        }
        has_ended || begins
    }

    fn begin_save<O: Tables>(&mut self, owner: &mut O, state_of: fn(&O) -> &State, format: u32) {
        let start = Instant::now();
        self.schedule.begin_save();
        tamsin_tables::freeze(owner, &mut self.last_table);
        let mut save = Save {
            data_dir: self.data_dir.clone(),
            engine: self.engine.take(),
            frozen: state_of(owner).clone(),
        };
        let (ledger, last_table) = (Arc::clone(&self.ledger), self.last_table);
        let paused = start.elapsed();
        let work = move || {
            let log_index = save.frozen.last_index();
            let fingerprint = ledger.fingerprint(log_index).map_err(io::Error::other);
            // A hub that starts afresh must be able to open its ledger again meanwhile.
            drop(ledger);
            let saved = fingerprint.and_then(|fingerprint| {
                save.commit(&Header {
                    format,
                    fingerprint,
                    last_table,
                })
            });
            if saved.is_ok() {
                tracing::debug!(log_index, ?paused, took = ?start.elapsed(), "saved the state");
            }
            (save, saved)
        };
        let thread = thread::Builder::new().name("database".into()).spawn(work);
        self.saving = Some(thread.expect("a hub cannot run without threads"));
    }

    fn end_save(&mut self, owner: &mut impl Tables) -> io::Result<()> {
        let Some(thread) = self.saving.take() else {
            return Ok(());
        };
        let (mut save, saved) = thread.join().expect("a panic ends the process");
        self.engine = save.engine.take();
        let (saved, outcome) = match saved {
            Ok(mut saved) => {
                tamsin_tables::adopt(owner, &mut saved);
                (Some(saved), Ok(()))
            }
            Err(error) => {
                self.schedule.fail();
                (None, Err(error))
            }
        };
        // These hold the last references to the frozen rows, which take long to free.
        tokio::task::spawn_blocking(move || drop((save, saved)));
        outcome
    }
}

impl Save {
    /// Writes the frozen state in one batch, and returns a clone that reads it from the database.
    fn commit(&mut self, header: &Header) -> io::Result<State> {
        let engine = match &mut self.engine {
            Some(engine) => engine,
            none => {
                // Earlier releases kept the whole state in these files.
                for name in ["snapshot", "snapshot.draft"] {
                    _ = std::fs::remove_file(self.data_dir.join(name));
                }
                none.insert(Engine::create(&folder(&self.data_dir))?)
            }
        };
        let mut state = self.frozen.clone();
        let root = postcard::to_stdvec(&(header, &state)).map_err(io::Error::other)?;
        engine.commit(|batch| {
            batch.put(&ROOT_KEY, Some(&root))?;
            tamsin_tables::write(&mut state, batch)
        })?;
        let snapshot = engine.snapshot();
        if let Err(error) = tamsin_tables::attach(&mut state, &snapshot) {
            snapshot.give_up(error);
        }
        Ok(state)
    }
}
