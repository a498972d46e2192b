//! What a site keeps for its privacy office: the audit trail, who asked for each erasure, and the
//! lists that wait for a second person. It never sees a patient's id.
//!
//! Only the trail is stored. The rest, the `register`, follows from it, so nothing can be asked for
//! or approved that the trail does not show. A `writer` thread keeps the trail's `replicas`, each a
//! SQLite `database`. The `chronicle` compares the trail with the ledger, and fills in what it lacks.
//! A site without a mirror has its second copy in the ledger, as `deposits`.

pub mod backup;
mod changes;
mod chronicle;
mod database;
mod deeds;
mod deposits;
mod duplicates;
mod error;
mod footprint;
mod originals;
mod owner;
mod patients;
mod postponed;
mod reach;
mod register;
mod registries;
mod replicas;
mod retention;
mod returned_stays;
mod reviewed;
mod salvage;
mod sent_lists;
mod spending;
mod taken;
#[cfg(test)]
mod tests;
mod throttle;
mod unlogged;
mod write_ahead_log;
mod writer;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};

use chronicle::Chronicle;
use database::Span;
pub use deeds::{DeedReader, name_of_line};
pub use deposits::{Batch, Undeposited, Unread};
pub use error::Error;
pub use footprint::{Footprint, Weight};
pub use owner::Owner;
pub use patients::Patients;
pub use reach::{Clues, Mismatch, Reach, trouble_of_part};
use register::Register;
pub use register::{List, ListStage};
pub use registries::registry_event;
pub use replicas::Page;
use replicas::{Replicas, Urgency};
pub use retention::{batch_reference, is_batch, limit_event};
pub use returned_stays::StayNames;
pub use reviewed::Reviewed;
pub use sent_lists::{ListId, SentList};
use spending::Spending;
pub use taken::{in_file_order, map_by_id};
pub use tamsin_client::shapes::{Action, Event};
use tamsin_client::shapes::{Allowance, ListReach, Request, Timestamp};
use tamsin_node::Approval;
use tamsin_protocol::Pseudonym;
use tamsin_protocol::trail::TrailMark;
use throttle::Throttle;
use tokio::sync::{oneshot, watch};
use writer::Task;

/// The most lists that may wait at once.
const OPEN_LISTS_MAX: usize = 10_000;

/// A site's audit trail, and what follows from it. Clones share it.
#[derive(Clone)]
pub struct Office {
    /// Held from a decision until its event is queued, so that the trail has events in the order
    /// in which they were decided.
    register: Arc<Mutex<Register>>,
    throttle: Arc<Mutex<Throttle>>,
    spending: Arc<Mutex<Spending>>,
    /// Each sender holds a place in a lane or is throttled, and the writer waits only for a disk.
    tasks: mpsc::Sender<Task>,
    trouble: watch::Receiver<Option<String>>,
    /// Locked after the register, if both are.
    chronicle: Arc<Mutex<Chronicle>>,
    mark: watch::Receiver<TrailMark>,
    /// Whether every copy could be opened at the start.
    was_opened: bool,
}

/// What became of a request to erase.
#[derive(Debug, PartialEq, Eq)]
pub enum Ruling {
    /// It may go to the ledger.
    Proceed,
    /// It waits for a second person, as the draft with this id.
    Draft(String),
}

/// The audit trail.
impl Office {
    /// Opens the trail, of which each of `disks` has a copy. Fails only for want of a thread.
    pub fn open(
        disks: &[PathBuf],
        owner: Owner,
        approval: Option<Approval>,
    ) -> std::io::Result<Self> {
        let scratch = replicas::scratch_on(disks);
        let register = Arc::new(Mutex::new(Register::new(approval, &scratch)));
        let chronicle = Arc::new(Mutex::new(Chronicle::on(&scratch)));
        let (its_register, its_chronicle) = (register.clone(), chronicle.clone());
        let replicas = Replicas::open(disks, owner, |id, event| {
            lock(&register).apply(&event);
            lock(&chronicle).replay(id, &event);
        });
        let (mark, was_opened) = (replicas.mark.subscribe(), replicas.are_alike());
        let ((tasks, queue), (report, trouble)) = (mpsc::channel(), watch::channel(None));
        std::thread::Builder::new()
            .name("audit-trail".into())
            .spawn(move || writer::run(replicas, &queue, &report, &its_register, &its_chronicle))?;
        Ok(Self {
            register,
            throttle: Arc::default(),
            spending: Arc::default(),
            tasks,
            trouble,
            chronicle,
            mark,
            was_opened,
        })
    }

    /// Adds an event, and returns once it is durable.
    pub async fn record(&self, event: Event) -> Result<(), Error> {
        self.append(&mut lock(&self.register), event, Urgency::Awaited);
        self.sync().await
    }

    /// The same, unless the disk is full. Then the event waits in memory, because the room that is
    /// set aside is for erasures.
    pub async fn record_if_room(&self, event: Event) -> Result<(), Error> {
        self.note(event);
        self.sync().await
    }

    /// Adds an event that is written within a moment, or when a full disk has room again.
    pub fn note(&self, event: Event) {
        self.append(&mut lock(&self.register), event, Urgency::Routine);
    }

    /// The same for an event that anyone can cause at will. Of a flood, only the count is kept.
    pub fn note_sparingly(&self, event: Event) {
        let due = lock(&self.throttle).admit(event);
        due.into_iter().for_each(|event| self.note(event));
    }

    /// Whether `who` has lately added more to the trail than somebody may who can only read.
    pub fn is_over_allowance(&self, who: &str) -> bool {
        lock(&self.spending).is_over_allowance(who, Timestamp::now())
    }

    /// Notes that a caller, or a stranger, was turned away. `detail` must not quote their input.
    pub fn refused(&self, who: Option<&str>, detail: &str) {
        self.note_sparingly(Event {
            who: who.map(String::from),
            ..Event::anonymous(Action::Refused).detail(detail)
        });
    }

    /// Returns once all that was recorded or decided so far is durable.
    pub async fn sync(&self) -> Result<(), Error> {
        self.ask(Task::Sync).await
    }

    /// A page of a period's events: the first if `after` is 0, else the one after that id.
    pub async fn page(&self, after: i64, period_ms: Range<u64>) -> Result<Page, Error> {
        if after == 0 {
            let counts = lock(&self.throttle).flush();
            counts.into_iter().for_each(|event| self.note(event));
        }
        let span = Span::After {
            id: after,
            period_ms,
        };
        self.ask(|reply| Task::Read(span, reply)).await
    }

    /// The event with this id, which must be on the disk.
    pub async fn line(&self, id: i64) -> Result<Event, Error> {
        let span = Span::Before {
            id: id + 1,
            limit: 1,
        };
        let page = self.with_replicas(move |replicas| replicas.written_page(&span));
        let event = page.await?.events.pop();
        event.ok_or_else(|| Error::Disk("a line of the audit trail has gone".into()))
    }

    /// Up to `limit` of the events before an id, newest first.
    pub async fn latest(&self, before: i64, limit: u32) -> Result<Page, Error> {
        let span = Span::Before { id: before, limit };
        self.ask(|reply| Task::Read(span, reply)).await
    }

    /// What those who signed in are called, by the names that they are recorded under.
    pub fn people(&self) -> BTreeMap<String, String> {
        lock(&self.register).people.clone()
    }

    /// What an operator should know about the trail's disks, if anything.
    pub fn trouble(&self) -> Option<String> {
        let unread = lock(&self.register).unread.map(|_| {
            "a damaged entry of the ledger has part of this site's audit trail, so some requests \
             may lack their references, and new ones may need a second person; mend the hub's ledger"
                .to_owned()
        });
        let suspended = self.retention_limit().filter(|limit| limit.is_suspended).map(|_| {
            "old stays are not leaving, because the limit on their age is suspended; see `tamsin retention`"
                .to_owned()
        });
        self.trouble.borrow().clone().or(unread).or(suspended)
    }

    fn append(&self, register: &mut Register, mut event: Event, urgency: Urgency) {
        (event.precedes_check, event.is_logged) = (!self.is_checked(), true);
        register.apply(&event);
        lock(&self.chronicle).append(&event);
        lock(&self.spending).add(&event);
        let action = event.action;
        _ = self.tasks.send(Task::Append(event.into(), urgency));
        self.add_to_footprint(action);
    }

    async fn ask<T>(
        &self,
        task: impl FnOnce(oneshot::Sender<Result<T, Error>>) -> Task,
    ) -> Result<T, Error> {
        let (reply, outcome) = oneshot::channel();
        _ = self.tasks.send(task(reply));
        (outcome.await).expect("the writer answers every task, and a panic ends the process")
    }
}

/// Requests and drafts. A decision is made at once, and is durable after [`sync`](Self::sync).
impl Office {
    /// Whether this site ever asks for a second person.
    pub fn demands_approval(&self) -> bool {
        lock(&self.register).approval.is_some()
    }

    /// Whether `who` would need a second person to erase these now.
    pub fn needs_approval(&self, who: &str, pseudonyms: &[Pseudonym]) -> bool {
        lock(&self.register).needs_approval(who, pseudonyms, Timestamp::now())
    }

    /// How these stand to the limit of `who`, if the site has one.
    pub fn allowance(&self, who: &str, pseudonyms: &[Pseudonym]) -> Option<Allowance> {
        lock(&self.register).allowance(who, pseudonyms, Timestamp::now())
    }

    /// Takes a request to erase, or makes a draft of it.
    pub fn request(
        &self,
        who: &str,
        reference: Option<String>,
        patients: Patients,
    ) -> Result<Ruling, Error> {
        self.rule(who, reference, patients, false, None)
    }

    /// The same, but with `draft_only` it opens a draft whatever the limit allows. The trail keeps the
    /// list's `reach`, since a second count would find its patients erased.
    pub fn rule(
        &self,
        who: &str,
        reference: Option<String>,
        patients: Patients,
        draft_only: bool,
        reach: Option<ListReach>,
    ) -> Result<Ruling, Error> {
        let mut event = patients.in_event(Event::new(Action::ErasureRequested, who));
        (event.reference, event.reach) = (reference, reach.map(Box::new));
        let are_stays = patients.asked().first().is_some_and(|id| id.is_stay());
        event.detail = are_stays.then(|| "of single stays".into());
        let mut register = lock(&self.register);
        if !draft_only && !register.needs_approval(who, &event.pseudonyms, event.at) {
            self.append(&mut register, event, Urgency::Awaited);
            return Ok(Ruling::Proceed);
        }
        let is_same = |list: &List| {
            (list.request.requested_by == who && list.request.reference == event.reference)
                && list.patients == patients
                && list.stage != ListStage::InDoubt
        };
        if let Some((id, _)) = register.open_lists().find(|(_, list)| is_same(list)) {
            self.confirm_again();
            return Ok(Ruling::Draft(id.clone()));
        }
        if register.open_lists().count() >= OPEN_LISTS_MAX {
            return Err(Error::TooManyDrafts);
        }
        let id = register.new_list_id(event.at);
        (event.action, event.draft) = (Action::DraftOpened, Some(id.clone()));
        event.was_searched = true;
        self.append(&mut register, event, Urgency::Awaited);
        Ok(Ruling::Draft(id))
    }

    /// Takes the `parts` of a request only if `who` needs no second person for them all, and says
    /// whether it did. Each goes under the name and the case of the earlier request that is beside it.
    pub fn request_alone(&self, who: &str, parts: &[(Request, Patients)], detail: &str) -> bool {
        let all = parts.iter().flat_map(|(_, patients)| patients.all());
        let all = Vec::from_iter(all.copied());
        let mut register = lock(&self.register);
        if register.needs_approval(who, &all, Timestamp::now()) {
            return false;
        }
        for (earlier, patients) in parts {
            let event = Event {
                asked_by: Some(earlier.requested_by.clone()),
                reference: earlier.reference.clone(),
                ..Event::new(Action::ErasureRequested, who).detail(detail)
            };
            self.append(&mut register, patients.in_event(event), Urgency::Awaited);
        }
        true
    }

    /// The requests that this site took for an erasure, oldest first.
    pub fn requests(&self, id: Pseudonym) -> Vec<Request> {
        lock(&self.register).requests(id).collect()
    }

    /// Notes that `who` got no 202 for a request. Retries add no further event.
    pub fn note_unconfirmed(&self, who: &str, reference: Option<String>) {
        let mut register = lock(&self.register);
        if !register
            .unconfirmed
            .contains_key(&(who.into(), reference.clone()))
        {
            let mut event = Event::new(Action::RequestUnconfirmed, who);
            event.reference = reference;
            self.append(&mut register, event, Urgency::Routine);
        }
    }

    /// Whether that has happened to a request with this asker and reference.
    pub fn was_unconfirmed(&self, request: &Request) -> bool {
        let case = (request.requested_by.clone(), request.reference.clone());
        lock(&self.register).unconfirmed.contains_key(&case)
    }

    /// Whether that note is of this very request. Others of the same case may have been confirmed.
    pub fn is_noted_as_unconfirmed(&self, request: &Request) -> bool {
        let case = (request.requested_by.clone(), request.reference.clone());
        lock(&self.register).unconfirmed.get(&case) == Some(&Some(request.requested_at))
    }

    /// Every request that this site took in a period, once for each identifier that it named.
    pub fn requests_within(
        &self,
        period_ms: &Range<u64>,
    ) -> impl Iterator<Item = (Pseudonym, Arc<Request>)> + use<> {
        let (taken, period_ms) = (lock(&self.register).taken.clone(), period_ms.clone());
        let within = taken
            .all()
            .filter(move |(_, request)| period_ms.contains(&request.requested_at.0));
        within.flat_map(move |(number, request)| {
            std::iter::zip(taken.named(number), std::iter::repeat(Arc::new(request)))
        })
    }

    /// The lists that still need somebody, with their ids, oldest first.
    pub fn open_lists(&self) -> Vec<(String, List)> {
        let register = lock(&self.register);
        let lists = register.open_lists();
        lists.map(|(id, list)| (id.clone(), list.clone())).collect()
    }

    /// How many of those there are.
    pub fn open_list_count(&self) -> usize {
        lock(&self.register).open_lists().count()
    }

    /// The list with this id, however far it has come.
    pub fn list(&self, id: &str) -> Option<List> {
        lock(&self.register).list(id)
    }

    /// Approves a list for these `patients`, whom the approver was shown. Approving it again changes
    /// nothing. `reach` is whom it finds now, if it was counted again.
    pub fn approve_list(
        &self,
        id: &str,
        who: &str,
        patients: Patients,
        reach: Option<ListReach>,
    ) -> Result<(), Error> {
        let mut register = lock(&self.register);
        let list = register.lists.get(id).ok_or(Error::UnknownDraft)?;
        match list.stage {
            ListStage::Cancelled => return Err(Error::Cancelled),
            ListStage::InDoubt => return Err(Error::InDoubt),
            ListStage::Spent => return Err(Error::Spent),
            ListStage::Waiting if list.request.requested_by == who => return Err(Error::OwnDraft),
            ListStage::Waiting => {
                let mut event = patients.in_event(decision(Action::DraftApproved, who, id, list));
                event.reach = reach.map(Box::new);
                self.append(&mut register, event, Urgency::Awaited);
            }
            ListStage::Approved | ListStage::Submitted => {}
        }
        Ok(())
    }

    /// The patients for whom a list was approved.
    pub fn approved_list(&self, id: &str) -> Result<Patients, Error> {
        let list = self.list(id).ok_or(Error::UnknownDraft)?;
        match list.stage {
            ListStage::Approved | ListStage::Submitted => Ok(list.patients),
            ListStage::InDoubt => Err(Error::InDoubt),
            ListStage::Spent => Err(Error::Spent),
            ListStage::Waiting | ListStage::Cancelled => Err(Error::Cancelled),
        }
    }

    /// Approves a link's draft, as the second person to its `author`. With no other author, `who`
    /// acts alone, and so within their own limit. The erasure goes under the name and the case of the
    /// `patients_request`, which is the one that left this draft.
    pub fn approve_links(
        &self,
        id: &str,
        who: &str,
        author: Option<String>,
        patients_request: &Request,
        patients: Patients,
    ) -> Result<(), Error> {
        let mut event = patients.in_event(Event::new(Action::DraftApproved, who).of_draft(id));
        event.draft_author = author;
        event.asked_by = Some(patients_request.requested_by.clone());
        event.reference = patients_request.reference.clone();
        let mut register = lock(&self.register);
        if event.draft_author.is_none() && register.needs_approval(who, patients.all(), event.at) {
            return Err(Error::OwnDraft);
        }
        self.append(&mut register, event, Urgency::Awaited);
        Ok(())
    }

    /// The patients of a link's draft that was approved at this site.
    pub fn approved_links(&self, id: &str) -> Option<Patients> {
        let register = lock(&self.register);
        Some(register.taken.patients(register.approval_of_links(id)?))
    }

    /// Notes that the ledger has an approved list, which then needs nobody any more.
    pub fn submitted(&self, id: &str, who: &str) {
        let mut register = lock(&self.register);
        let list = register.lists.get(id);
        if let Some(list) = list.filter(|list| list.stage == ListStage::Approved) {
            let event = decision(Action::DraftSubmitted, who, id, list);
            self.append(&mut register, event, Urgency::Awaited);
        }
    }

    /// Cancels a list. Cancelling it again changes nothing. One that `is_spent`, because the ledger has
    /// erased all its patients, is closed instead.
    pub fn cancel(&self, id: &str, who: &str, is_spent: bool) -> Result<(), Error> {
        let mut register = lock(&self.register);
        let list = register.lists.get(id).ok_or(Error::UnknownDraft)?;
        match list.stage {
            ListStage::Approved | ListStage::Submitted => return Err(Error::Approved),
            ListStage::Spent => return Err(Error::Spent),
            ListStage::Waiting | ListStage::InDoubt if is_spent => {
                let event = decision(Action::CancellationOvertaken, who, id, list);
                self.append(&mut register, event, Urgency::Awaited);
                return Err(Error::Spent);
            }
            ListStage::Waiting | ListStage::InDoubt => {
                let event = decision(Action::DraftCancelled, who, id, list);
                self.append(&mut register, event, Urgency::Awaited);
            }
            ListStage::Cancelled => self.confirm_again(),
        }
        Ok(())
    }

    /// Everyone who has sent links at this site.
    pub fn link_senders(&self) -> Vec<String> {
        lock(&self.register).link_senders.iter().cloned().collect()
    }
}

fn decision(action: Action, who: &str, id: &str, list: &List) -> Event {
    Event {
        count: list.patients.all().len() as u64,
        reference: list.request.reference.clone(),
        draft: Some(id.into()),
        ..Event::new(action, who)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
