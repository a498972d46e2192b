//! The audit trail's copies, one under `data/` and one in the mirror, and what each has yet to be
//! given. Events never change, so copies are mended by giving each what the other has.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use tamsin_client::shapes::{Action, Event, Timestamp};
use tamsin_protocol::trail::TrailMark;
use tokio::sync::watch;

use crate::database::{Database, Fault, Row, Span};
use crate::error::Error;

/// Under the data folder, and under the mirror.
const FOLDER: &str = "office";

/// How much may wait in memory for a disk that is full or failing.
const BACKLOG_BYTES_MAX: usize = 64 << 20;

/// How much an event matters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// Somebody waits for it, so it may use the room that is set aside for a full disk.
    Awaited,
    /// It stays in memory while the disk is full.
    Routine,
}

/// Whether `event` would be gone for good if the trail lost it.
pub(crate) fn is_original(event: &Event) -> bool {
    use Action::{LinkedIdentifiersErased, PatientsErased, RequestRecovered};
    !matches!(
        event.action,
        PatientsErased | LinkedIdentifiersErased | RequestRecovered
    )
}

struct Replica {
    database: Database,
    backlog: Vec<(Arc<Row>, Urgency)>,
    backlog_bytes: usize,
}

impl Replica {
    fn write(&mut self) -> Result<(), Fault> {
        if self.backlog.is_empty() {
            return Ok(());
        }
        let is_full = self.database.is_nearly_full();
        let is_due = |urgency: &Urgency| !is_full || *urgency == Urgency::Awaited;
        let due = self.backlog.iter().filter(|(_, urgency)| is_due(urgency));
        self.database.insert(due.map(|(row, _)| &**row))?;
        self.backlog.retain(|(_, urgency)| !is_due(urgency));
        self.backlog_bytes = self.backlog.iter().map(|(row, _)| row.bytes()).sum();
        Ok(())
    }
}

pub(crate) struct Replicas {
    replicas: Vec<Replica>,
    last_id: i64,
    /// The original events that some copy has, or has in its backlog.
    queued: TrailMark,
    /// Those that are durable in one copy.
    pub(crate) mark: watch::Sender<TrailMark>,
    /// Events that no copy had room for, and that the trail has yet to own up to.
    dropped: u64,
    /// Whether an awaited event was among them since the last write.
    dropped_awaited: bool,
    /// What went wrong at the start, and lasts until the next.
    fault_at_start: Option<String>,
    fault_in_writing: Option<String>,
}

impl Replicas {
    /// Opens and mends the copies, and shows `replay` every id and event in order. It goes without a copy
    /// that cannot be opened, because the site must still erase.
    pub(crate) fn open(disks: &[PathBuf], mut replay: impl FnMut(i64, Event)) -> Self {
        let (mut databases, mut fault_at_start) = (Vec::new(), None);
        for folder in disks.iter().map(|disk| disk.join(FOLDER)) {
            match open_or_salvage(&folder) {
                Ok(database) => databases.push(database),
                Err(fault) => fault_at_start = Some(format!("{}: {fault}", folder.display())),
            }
        }
        if let [first, second] = &databases[..] {
            let copy = |from: &Database, to: &Database| from.scan(|rows| to.insert(rows));
            if let Err(fault) = copy(second, first).and(copy(first, second)) {
                fault_at_start = Some(format!("its copies cannot be made alike: {fault}"));
            }
        }
        let (mut last_id, mut queued) = (0, TrailMark::default());
        let replayed = databases.first().map(|first| {
            first.scan(|rows| {
                rows.iter().try_for_each(|row| {
                    last_id = row.id;
                    let event = row.event()?;
                    if is_original(&event) {
                        queued.add(row.id);
                    }
                    replay(row.id, event);
                    Ok(())
                })
            })
        });
        if let Some(Err(fault)) = replayed {
            fault_at_start = Some(fault.to_string());
        }
        let replica = |database| Replica {
            database,
            backlog: Vec::new(),
            backlog_bytes: 0,
        };
        Self {
            replicas: databases.into_iter().map(replica).collect(),
            last_id,
            queued,
            mark: watch::Sender::new(queued),
            dropped: 0,
            dropped_awaited: false,
            fault_at_start,
            fault_in_writing: None,
        }
    }

    /// Queues an event for the next [`write`](Self::write).
    pub(crate) fn push(&mut self, event: Event, urgency: Urgency) {
        // Ids follow the clock, so that a copy restored from a backup does not use one again.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.last_id = (now.as_micros() as i64).max(self.last_id + 1);
        let is_counted = is_original(&event);
        let row = Arc::new(Row::new(self.last_id, event));
        // Routine events must leave room for the others.
        let bytes_max = match urgency {
            Urgency::Awaited => BACKLOG_BYTES_MAX,
            Urgency::Routine => BACKLOG_BYTES_MAX / 2,
        };
        let mut is_queued = false;
        for replica in &mut self.replicas {
            if replica.backlog_bytes < bytes_max {
                replica.backlog_bytes += row.bytes();
                replica.backlog.push((row.clone(), urgency));
                is_queued = true;
            }
        }
        if is_queued && is_counted {
            self.queued.add(row.id);
        }
        self.dropped += u64::from(!is_queued);
        self.dropped_awaited |= !is_queued && urgency == Urgency::Awaited;
    }

    /// Succeeds if every awaited event so far is durable in some copy. A copy that fails keeps its
    /// backlog for the next try, so one bad disk of two stops nothing.
    pub(crate) fn write(&mut self) -> Result<(), Error> {
        let outcomes: Vec<_> = self.replicas.iter_mut().map(Replica::write).collect();
        let fault = outcomes.iter().find_map(|outcome| outcome.as_ref().err());
        self.fault_in_writing = fault.map(Fault::to_string);
        let has_room = |replica: &Replica| replica.backlog.is_empty();
        let is_written = self.replicas.iter().any(has_room);
        if is_written && *self.mark.borrow() != self.queued {
            self.mark.send_replace(self.queued);
        }
        if self.dropped > 0 && is_written {
            let event = Event {
                count: std::mem::take(&mut self.dropped),
                ..Event::anonymous(Action::EventsDropped)
            };
            self.push(event, Urgency::Routine);
        }
        if std::mem::take(&mut self.dropped_awaited) || !outcomes.iter().any(Result::is_ok) {
            return Err(self.failure());
        }
        Ok(())
    }

    pub(crate) fn checkpoint(&self) {
        for replica in &self.replicas {
            replica.database.checkpoint();
        }
    }

    /// The first events of `span`, and the id of the last.
    pub(crate) fn page(&self, span: &Span) -> Result<Page, Error> {
        let read = |replica: &Replica| {
            let rows = replica.database.page(span)?;
            Ok::<_, Fault>(Page {
                last_id: rows.last().map(|row| row.id),
                events: rows.iter().map(Row::event).collect::<Result<_, _>>()?,
            })
        };
        // A copy with a backlog would give an account with holes in it.
        let whole = (self.replicas.iter()).filter(|replica| replica.backlog.is_empty());
        let mut failure = self.failure();
        for replica in whole {
            match read(replica) {
                Ok(page) => return Ok(page),
                Err(fault) => failure = Error::Disk(format!("{fault}; a restart mends it")),
            }
        }
        Err(failure)
    }

    /// What an operator should know, if anything.
    pub(crate) fn trouble(&self) -> Option<String> {
        let fault = (self.fault_in_writing.as_ref()).or(self.fault_at_start.as_ref())?;
        Some(format!("a copy of the audit trail is not kept up: {fault}"))
    }

    fn failure(&self) -> Error {
        let fault = (self.fault_in_writing.as_ref()).or(self.fault_at_start.as_ref());
        Error::Disk(fault.map_or("the disk is full", String::as_str).into())
    }
}

/// Part of the audit trail.
pub struct Page {
    /// In the order asked for.
    pub events: Vec<Event>,
    /// What to ask for the next page with; none at the end.
    pub last_id: Option<i64>,
}

/// A damaged database is kept for inspection, and replaced by what can still be read of it.
fn open_or_salvage(folder: &Path) -> Result<Database, Fault> {
    let checked =
        Database::open(folder).and_then(|database| database.scan(|_| Ok(())).map(|()| database));
    let fault = match checked {
        Err(fault) if fault.is_damage() => fault,
        other => return other,
    };
    let aside = folder.join(format!("damaged-{}", Timestamp::now().0));
    tracing::error!(%fault, kept = %aside.display(), "a copy of the audit trail is damaged");
    Database::move_files(folder, &aside)?;
    let database = Database::open(folder)?;
    _ = Database::open(&aside).and_then(|damaged| damaged.scan(|rows| database.insert(rows)));
    Ok(database)
}
