//! The audit trail's copies, one under `data/` and one in the mirror, and what each has yet to be
//! given. Events never change, so copies are mended by giving each what the other has.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use tamsin_client::shapes::{Action, Event, Timestamp};
use tamsin_node::{Approval, UnloggedLines};
use tamsin_protocol::trail::TrailMark;
use tamsin_tables::{Scratch, Set};
use tokio::sync::watch;

use crate::database::{Database, Fault, PAGE_BYTES, Row, Span};
use crate::error::Error;
use crate::originals::Originals;
use crate::owner::Owner;
use crate::postponed::Postponed;
use crate::register::Register;
use crate::unlogged;

/// Under the data folder, and under the mirror.
const FOLDER: &str = "office";

/// A subfolder whose name begins so has a trail from a backup, which is merged into the copy.
pub(crate) const RESTORED: &str = "restored-";
/// One whose name begins so has a copy that seemed damaged. A passing read error looks the same, so
/// each start takes from it whatever is sound.
const DAMAGED: &str = "damaged-";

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

/// Where that which follows from the trail is kept, as far as it has no room in memory.
pub(crate) fn scratch_on(disks: &[PathBuf]) -> Scratch {
    let data_folder = disks.first();
    data_folder.map_or_else(Scratch::default, |folder| tamsin_scratch::in_folder(folder))
}

struct Replica {
    folder: PathBuf,
    /// None until it can be opened.
    database: Option<Database>,
    backlog: Vec<(Arc<Row>, Urgency)>,
    backlog_bytes: usize,
}

impl Replica {
    /// The database, if it has every event so far.
    fn whole(&self) -> Option<&Database> {
        self.database.as_ref().filter(|_| self.backlog.is_empty())
    }

    fn has_room(&self) -> bool {
        self.database
            .as_ref()
            .is_some_and(|database| !database.is_nearly_full())
    }

    /// Shows `visit` every row in order, whether it is on the disk or in the backlog.
    fn scan(&self, mut visit: impl FnMut(&Row) -> Result<(), Fault>) -> Result<(), Fault> {
        let database = self.database.as_ref().ok_or(Fault::Closed)?;
        let waiting = self.backlog.iter().map(|(row, _)| (row.id, &**row));
        let mut waiting = BTreeMap::from_iter(waiting).into_values().peekable();
        database.scan(|rows| {
            for row in rows {
                while let Some(earlier) = waiting.next_if(|next| next.id < row.id) {
                    visit(earlier)?;
                }
                waiting.next_if(|next| next.id == row.id);
                visit(row)?;
            }
            Ok(())
        })?;
        waiting.try_for_each(visit)
    }

    /// A page of rows that begins with `first`, whether they are on the disk or in the backlog.
    fn sound_rows_from(&self, first: i64) -> Result<Vec<Row>, Fault> {
        let database = self.database.as_ref().ok_or(Fault::Closed)?;
        let written = database.page(&Span::After {
            id: first - 1,
            period_ms: 0..u64::MAX,
        })?;
        let waiting = self.backlog.iter().map(|(row, _)| &**row);
        let both = written.iter().chain(waiting.filter(|row| row.id >= first));
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for row in BTreeMap::from_iter(both.map(|row| (row.id, row))).into_values() {
            // The disk's page ends by the same rule, so this one never passes a row that was not read.
            if bytes >= PAGE_BYTES {
                break;
            }
            bytes += row.bytes();
            rows.push(row.clone());
        }
        let is_sound =
            rows.first().map(|row| row.id) == Some(first) && rows.iter().all(Row::is_sound);
        is_sound.then_some(rows).ok_or(Fault::Checksum)
    }

    fn write(&mut self) -> Result<(), Fault> {
        let database = self.database.as_ref().ok_or(Fault::Closed)?;
        if self.backlog.is_empty() {
            return Ok(());
        }
        let is_full = database.is_nearly_full();
        let is_due = |urgency: &Urgency| !is_full || *urgency == Urgency::Awaited;
        let due = self.backlog.iter().filter(|(_, urgency)| is_due(urgency));
        database.insert(due.map(|(row, _)| &**row))?;
        self.backlog.retain(|(_, urgency)| !is_due(urgency));
        self.backlog_bytes = self.backlog.iter().map(|(row, _)| row.bytes()).sum();
        Ok(())
    }
}

pub(crate) struct Replicas {
    replicas: Vec<Replica>,
    owner: Owner,
    scratch: Scratch,
    /// The folders of restored trails that were left out, because they are other sites'.
    foreign: BTreeSet<PathBuf>,
    last_id: i64,
    /// The original events that some copy has, or has in its backlog.
    queued: TrailMark,
    /// Their ids.
    pub(crate) originals: Originals,
    /// Those of them that only the ledger has.
    pub(crate) postponed: Postponed,
    /// Those that there were at the last write that succeeded. It counts those that wait for a full
    /// disk too, or else the loss of any later event would not show.
    pub(crate) mark: watch::Sender<TrailMark>,
    /// Whether events were queued again since the last [`replay`](Self::replay) that succeeded.
    pub(crate) is_replay_due: bool,
    /// Events that no copy had room for, and that the trail has yet to own up to.
    dropped: u64,
    /// Whether an awaited event was among them since the last write.
    dropped_awaited: bool,
    /// The ids of the events that the site knows, until the copies are open and alike.
    known: Option<Set<i64>>,
    /// Why they are not yet.
    fault_in_opening: Option<String>,
    fault_in_writing: Option<String>,
}

impl Replicas {
    /// Opens and mends the copies, and shows `replay` every id and event in order. It goes without a copy
    /// that cannot be opened yet, because the site must still erase.
    pub(crate) fn open(disks: &[PathBuf], owner: Owner, replay: impl FnMut(i64, Event)) -> Self {
        let replica = |disk: &PathBuf| Replica {
            folder: disk.join(FOLDER),
            database: None,
            backlog: Vec::new(),
            backlog_bytes: 0,
        };
        let scratch = scratch_on(disks);
        let mut replicas = Self {
            replicas: disks.iter().map(replica).collect(),
            owner,
            scratch: scratch.clone(),
            foreign: BTreeSet::new(),
            last_id: 0,
            queued: TrailMark::default(),
            originals: Originals::on(&scratch),
            postponed: Postponed::default(),
            mark: watch::Sender::default(),
            is_replay_due: false,
            dropped: 0,
            dropped_awaited: false,
            known: Some(Set::on(&scratch)),
            fault_in_opening: None,
            fault_in_writing: None,
        };
        replicas.finish_opening(replay);
        replicas.mark.send_replace(replicas.queued);
        replicas
    }

    /// Tries whatever opening and mending has failed so far, and shows `replay` the events that are
    /// new to the site.
    pub(crate) fn finish_opening(&mut self, mut replay: impl FnMut(i64, Event)) {
        let Some(mut known) = self.known.take() else {
            return;
        };
        let mut faults = Vec::new();
        for Replica {
            folder, database, ..
        } in &mut self.replicas
        {
            let open = || {
                self.owner
                    .claim(folder)
                    .and_then(|()| open_or_salvage(folder))
            };
            match database.take().map_or_else(open, Ok) {
                Ok(opened) => *database = Some(opened),
                Err(fault) => faults.push(format!("{}: {fault}", folder.display())),
            }
        }
        let copies = Vec::from_iter(self.replicas.iter().flat_map(|it| &it.database));
        for Replica {
            folder, database, ..
        } in &self.replicas
        {
            let merged = database.iter().try_for_each(|database| {
                unlogged::note(folder, &copies, &self.owner)?;
                merge_restored(database, folder, &self.owner, &mut self.foreign)
            });
            faults.extend(merged.err().map(|it| format!("{}: {it}", folder.display())));
        }
        if let [first, second] = Vec::from_iter(self.databases())[..] {
            let copy = |from: &Database, to: &Database| from.scan(|rows| to.insert(rows));
            if let Err(fault) = copy(second, first).and(copy(first, second)) {
                faults.push(format!("its copies cannot be made alike: {fault}"));
            }
        }
        for replica in &mut self.replicas {
            let mut take_in = |row: &Row| {
                if !known.contains(&row.id) {
                    let event = row.event()?;
                    known.insert(row.id);
                    self.last_id = self.last_id.max(row.id);
                    if is_original(&event) {
                        self.queued.add(self.queued.last_id.max(row.id));
                        self.originals.insert(row.id);
                    }
                    self.postponed.replay(&event);
                    replay(row.id, event);
                }
                Ok(())
            };
            let scan = |it: &Database| it.scan(|rows| rows.iter().try_for_each(&mut take_in));
            if let Some(Err(fault)) = replica.database.as_ref().map(scan) {
                // No request may rest on a trail that was read only in part.
                replica.database = None;
                faults.push(fault.to_string());
            }
        }
        self.known = (!faults.is_empty()).then_some(known);
        self.fault_in_opening = faults.into_iter().next();
    }

    /// Whether every copy has been opened, and given what the other had.
    pub(crate) fn are_alike(&self) -> bool {
        self.known.is_none()
    }

    /// Queues an event for the next [`write`](Self::write).
    pub(crate) fn push(&mut self, event: Event, urgency: Urgency) {
        // Ids follow the clock, so that a copy restored from a backup does not use one again.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.last_id = (now.as_micros() as i64).max(self.last_id + 1);
        if let Some(known) = &mut self.known {
            known.insert(self.last_id);
        }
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
            self.originals.insert(row.id);
        }
        self.dropped += u64::from(!is_queued);
        self.dropped_awaited |= !is_queued && urgency == Urgency::Awaited;
    }

    /// Queues an original event that the trail once had, under its old id. Only the requests and
    /// what became of their drafts may take the room that is set aside, as they did the first time.
    pub(crate) fn push_again(&mut self, row: Row, event: &Event) {
        let urgency = match event.action {
            Action::ErasureRequested
            | Action::DraftOpened
            | Action::DraftApproved
            | Action::DraftSubmitted
            | Action::DraftCancelled
            | Action::ApprovalOvertaken
            | Action::CancellationOvertaken
            | Action::Gap
            | Action::Unwitnessed => Urgency::Awaited,
            _ => Urgency::Routine,
        };
        self.is_replay_due = true;
        self.last_id = self.last_id.max(row.id);
        if self.originals.insert(row.id) {
            self.queued.add(self.queued.last_id.max(row.id));
        }
        if let Some(known) = &mut self.known {
            known.insert(row.id);
        }
        // This leaves room in the backlog for new events.
        let is_crowded = |replica: &Replica| {
            replica.backlog_bytes >= BACKLOG_BYTES_MAX / 4 && !replica.has_room()
        };
        if self.postponed.may_include(event) && self.replicas.iter().all(is_crowded) {
            self.postponed.ids.insert(row.id);
            return;
        }
        self.postponed.ids.remove(&row.id);
        self.postponed.replay(event);
        let row = Arc::new(row);
        for replica in &mut self.replicas {
            replica.backlog_bytes += row.bytes();
            replica.backlog.push((row.clone(), urgency));
        }
    }

    /// Whether some events are postponed, and a disk has room again.
    pub(crate) fn has_room_for_postponed(&self) -> bool {
        let is_ready = |replica: &Replica| replica.backlog.is_empty() && replica.has_room();
        !self.postponed.ids.is_empty() && self.replicas.iter().any(is_ready)
    }

    /// Counts the postponed events as dropped, but for those that are still `deposited`.
    pub(crate) fn drop_postponed_except(&mut self, deposited: &HashSet<i64>) {
        for id in self
            .postponed
            .ids
            .extract_if(.., |id| !deposited.contains(id))
        {
            self.originals.remove(id);
            self.queued.events -= 1;
            self.dropped += 1;
        }
    }

    /// Succeeds if every awaited event so far is durable in some copy. A copy that fails keeps its
    /// backlog for the next try, so one bad disk of two stops nothing.
    pub(crate) fn write(&mut self) -> Result<(), Error> {
        let outcomes: Vec<_> = self.replicas.iter_mut().map(Replica::write).collect();
        let fault = outcomes.iter().find_map(|outcome| outcome.as_ref().err());
        self.fault_in_writing = fault.map(Fault::to_string);
        let is_written = self.replicas.iter().any(|it| it.whole().is_some());
        let has_succeeded = outcomes.iter().any(Result::is_ok);
        if has_succeeded && *self.mark.borrow() != self.queued {
            self.mark.send_replace(self.queued);
        }
        if self.dropped > 0 && is_written {
            let event = Event {
                count: std::mem::take(&mut self.dropped),
                ..Event::anonymous(Action::EventsDropped)
            };
            self.push(event, Urgency::Routine);
        }
        if std::mem::take(&mut self.dropped_awaited) || !has_succeeded {
            return Err(self.failure());
        }
        Ok(())
    }

    pub(crate) fn checkpoint(&self) {
        self.databases().for_each(Database::checkpoint);
    }

    fn databases(&self) -> impl Iterator<Item = &Database> {
        self.replicas.iter().flat_map(|replica| &replica.database)
    }

    /// The first events of `span`, and the id of the last.
    pub(crate) fn page(&self, span: &Span) -> Result<Page, Error> {
        self.read(|database| Page::of(database, span))
    }

    /// The same, without the events that wait for a full disk. It fails until every copy has been opened
    /// and every restored trail merged.
    pub(crate) fn written_page(&self, span: &Span) -> Result<Page, Error> {
        let mut failure = self.failure();
        for database in self.databases().filter(|_| self.are_alike()) {
            match Page::of(database, span) {
                Ok(page) => return Ok(page),
                Err(fault) => failure = Error::Disk(format!("{fault}; a restart mends it")),
            }
        }
        Err(failure)
    }

    /// The lines that have come without a recovery log, and that no check has passed yet.
    pub(crate) fn unlogged(&self) -> Result<Vec<UnloggedLines>, Error> {
        let notes = self
            .replicas
            .iter()
            .map(|it| UnloggedLines::noted_in(&it.folder));
        let notes = notes.collect::<Result<Vec<_>, _>>();
        Ok(notes
            .map_err(|error| Error::Disk(error.to_string()))?
            .concat())
    }

    /// A note that cannot be removed only costs one more check, at the next start.
    pub(crate) fn forget_unlogged(&self) {
        for replica in &self.replicas {
            _ = UnloggedLines::forget_all_in(&replica.folder);
        }
    }

    /// A page of rows to deposit. Only a site without a mirror does so, and it has one copy.
    pub(crate) fn sound_rows_from(&self, first: i64) -> Result<Vec<Row>, Error> {
        let only = self.replicas.first().ok_or_else(|| self.failure())?;
        only.sound_rows_from(first)
            .map_err(|fault| Error::Disk(format!("{fault}; a restart mends it")))
    }

    /// Tries `read` on each copy that has every event.
    pub(crate) fn read<T>(&self, read: impl Fn(&Database) -> Result<T, Fault>) -> Result<T, Error> {
        // A copy with a backlog would give an account with holes in it.
        let whole = self.replicas.iter().filter_map(Replica::whole);
        let mut failure = self.failure();
        for database in whole.filter(|_| self.postponed.ids.is_empty()) {
            match read(database) {
                Ok(found) => return Ok(found),
                Err(fault) => failure = Error::Disk(format!("{fault}; a restart mends it")),
            }
        }
        Err(failure)
    }

    /// Builds a register from every event, including those that wait in memory for a full disk.
    pub(crate) fn replay(&mut self, approval: Option<Approval>) -> Result<Register, Error> {
        let mut open = Vec::from_iter(self.replicas.iter().filter(|it| it.database.is_some()));
        // A long backlog may have dropped events that the other copy has.
        open.sort_by_key(|replica| replica.backlog_bytes);
        let mut failure = self.failure();
        for replica in open {
            let mut register = Register::new(approval, &self.scratch);
            match replica.scan(|row| row.event().map(|event| register.apply(&event))) {
                Ok(()) => {
                    self.is_replay_due = false;
                    return Ok(register);
                }
                Err(fault) => failure = Error::Disk(format!("{fault}; a restart mends it")),
            }
        }
        Err(failure)
    }

    /// What an operator should know, if anything.
    pub(crate) fn trouble(&self) -> Option<String> {
        if let Some(fault) = (self.fault_in_opening.as_ref()).or(self.fault_in_writing.as_ref()) {
            return Some(format!("a copy of the audit trail is not kept up: {fault}"));
        }
        let foreign = self.foreign.iter().find(|folder| folder.exists())?;
        Some(Fault::Foreign(foreign.clone()).to_string())
    }

    fn failure(&self) -> Error {
        let fault = (self.fault_in_opening.as_ref()).or(self.fault_in_writing.as_ref());
        Error::Disk(fault.map_or("the disk is full", String::as_str).into())
    }
}

/// Part of the audit trail.
pub struct Page {
    /// In the order asked for.
    pub events: Vec<Event>,
    /// Their ids.
    pub ids: Vec<i64>,
    /// What to ask for the next page with; none at the end.
    pub last_id: Option<i64>,
}

impl Page {
    fn of(database: &Database, span: &Span) -> Result<Self, Fault> {
        let rows = database.page(span)?;
        Ok(Self {
            last_id: rows.last().map(|row| row.id),
            ids: rows.iter().map(|row| row.id).collect(),
            events: rows.iter().map(Row::event).collect::<Result<_, _>>()?,
        })
    }
}

fn has_log(folder: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name() == "heads" || entry.file_type()?.is_dir() && has_log(&entry.path())? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A damaged database is set aside, and replaced by an empty one.
fn open_or_salvage(folder: &Path) -> Result<Database, Fault> {
    let fault = match Database::open_sound(folder) {
        Err(fault) if fault.is_damage() => fault,
        other => return other,
    };
    let aside = unused_name(folder, &format!("{DAMAGED}{}", Timestamp::now().0))?;
    tracing::error!(%fault, kept = %aside.display(), "a copy of the audit trail is damaged");
    Database::move_files(folder, &aside)?;
    Database::open(folder)
}

/// A path in `folder` that begins with `name`, and that nothing has yet.
fn unused_name(folder: &Path, name: &str) -> io::Result<PathBuf> {
    let (mut path, mut number) = (folder.join(name), 1);
    while tamsin_files::exists(&path)? {
        number += 1;
        path = folder.join(format!("{name}-{number}"));
    }
    Ok(path)
}

/// The subfolders whose names begin with `prefix`, each with its name.
fn subfolders(folder: &Path, prefix: &str) -> io::Result<Vec<(PathBuf, String)>> {
    let entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    let named = (entries.iter()).map(|it| (it.path(), it.file_name().display().to_string()));
    Ok(Vec::from_iter(
        named.filter(|(_, name)| name.starts_with(prefix)),
    ))
}

/// Moves the damaged copies that lie in `inner` to `folder`. Only there does an audit expect them.
fn lift_damaged(inner: &Path, folder: &Path) -> io::Result<()> {
    for (damaged, name) in subfolders(inner, DAMAGED)? {
        lift_damaged(&damaged, folder)?;
        tamsin_files::rename(&damaged, &unused_name(folder, &name)?)?;
    }
    Ok(())
}

/// Moves into `database` the events of each trail that was restored into `folder`, and copies
/// those that can be read of each that was set aside there. Another site's trail is only noted as `foreign`.
fn merge_restored(
    database: &Database,
    folder: &Path,
    owner: &Owner,
    foreign: &mut BTreeSet<PathBuf>,
) -> Result<(), Fault> {
    for (damaged, _) in subfolders(folder, DAMAGED)? {
        lift_damaged(&damaged, folder)?;
    }
    for (damaged, _) in subfolders(folder, DAMAGED)? {
        database.take_salvage(&damaged)?;
    }
    for (restored, name) in subfolders(folder, RESTORED)? {
        match owner.check(&restored) {
            Err(Fault::Foreign(folder)) => {
                foreign.insert(folder);
                continue;
            }
            other => other?,
        }
        // The backup may have been made before an earlier restore was merged.
        merge_restored(database, &restored, owner, foreign)?;
        match Database::open(&restored).and_then(|it| it.scan(|rows| database.insert(rows))) {
            Err(fault) if fault.is_damage() => {
                if !tamsin_files::exists(&restored.join(tamsin_node::TrailMarker::HAD_LOG))? {
                    return Err(Fault::OnlyWord(restored));
                }
                database.take_salvage(&restored)?;
                let aside = unused_name(folder, &format!("{DAMAGED}{name}"))?;
                tracing::error!(%fault, kept = %aside.display(), "a restored trail is damaged");
                Database::move_files(&restored, &aside)?;
                lift_damaged(&restored, folder)?;
            }
            other => other?,
        }
        // The site takes recovery logs out only when it starts, and this folder may have come since.
        if !has_log(&restored)? {
            fs::remove_dir_all(restored)?;
        }
    }
    Ok(())
}
