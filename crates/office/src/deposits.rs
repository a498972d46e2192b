//! The trail's events as batches for the ledger to keep, and taking lost ones back from those.
//!
//! Only original events are deposited, since the ledger can give the others again.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex};

use tamsin_client::shapes::Timestamp;
use tamsin_protocol::sealing::BatchKind;
use tamsin_protocol::trail::TrailPrefix;
use tokio::sync::oneshot;

use crate::chronicle::Chronicle;
use crate::database::Row;
use crate::footprint::Weight;
use crate::replicas::Replicas;
use crate::writer::Task;
use crate::{Action, Error, Office, lock};

/// The first byte of every batch.
const FORMAT: u8 = 1;

/// The events that the ledger lacks: those after an id, but for some that it is known to have.
#[derive(Clone, Default)]
pub struct Undeposited {
    after: i64,
    except: Arc<HashSet<i64>>,
    /// Whether only the requests, decisions and declarations are meant.
    goes_ahead: bool,
}

impl Undeposited {
    /// The requests, decisions and declarations after this id, which may go ahead of the other events.
    pub fn commitments_after(after: i64) -> Self {
        Self {
            after,
            goes_ahead: true,
            ..Self::default()
        }
    }

    /// The id after which they begin.
    pub fn after(&self) -> i64 {
        self.after
    }

    /// The id up to which the ledger lacks no event at all, if this says.
    pub fn none_through(&self) -> Option<i64> {
        (!self.goes_ahead).then_some(self.after)
    }

    /// Whether the event with this id is among them.
    pub fn contains(&self, id: i64) -> bool {
        id > self.after && !self.except.contains(&id)
    }
}

/// That the ledger cannot give back some of the deposits, because their entries are damaged.
#[derive(Clone, Copy)]
pub struct Unread {
    /// No request to erase in those deposits is later than this. Nothing if they have none.
    pub requests_until: Option<Timestamp>,
}

/// Some events for the ledger to keep.
pub struct Batch {
    /// The events, which are not encrypted yet.
    pub bytes: Vec<u8>,
    /// What the hubs are told of them.
    pub kind: BatchKind,
    /// What the ledger has once it has them.
    pub prefix: TrailPrefix,
    /// What it then lacks.
    pub rest: Undeposited,
    /// Whether the trail had no later event.
    pub is_last: bool,
}

/// The trail's copy in the ledger.
impl Office {
    /// Refuses while events wait in memory for a full disk.
    pub async fn ensure_whole(&self) -> Result<(), Error> {
        self.with_replicas(|replicas| {
            replicas.write()?;
            replicas.read(|_| Ok(()))
        })
        .await
    }

    /// Whether the disk now has room for events that were left in the deposits while it was full.
    pub async fn has_room_for_postponed(&self) -> Result<bool, Error> {
        self.with_replicas(|replicas| Ok(replicas.has_room_for_postponed()))
            .await
    }

    /// Notes which deposits the trail must do without for now, if any. While those may have requests
    /// that count against a limit, every new request needs a second person.
    pub fn do_without(&self, unread: Option<Unread>) {
        lock(&self.register).unread = unread;
    }

    /// What a ledger with this `prefix` lacks. Nothing if the trail has other events up to there,
    /// and so must [take back](Self::take_back) the ledger's before it can tell. Calls must not
    /// overlap with those.
    pub async fn undeposited(&self, prefix: TrailPrefix) -> Result<Option<Undeposited>, Error> {
        // An earlier call may have taken events back, and then failed to rebuild the register.
        let is_replay_due = self.with_replicas(|replicas| Ok(replicas.is_replay_due));
        if is_replay_due.await? {
            self.take_back(Vec::new(), HashSet::new()).await?;
        }
        self.with_replicas(move |replicas| {
            // A trail that could not be opened yet would seem to lack everything.
            replicas.write()?;
            let is_shared = replicas.originals.prefix_through(prefix.last_id) == prefix
                && replicas.postponed.ids.last() <= Some(&prefix.last_id)
                && !replicas.has_room_for_postponed();
            Ok(is_shared.then(|| Undeposited {
                after: prefix.last_id,
                ..Undeposited::default()
            }))
        })
        .await
    }

    /// The first of those events, once the awaited ones are durable here. A ledger that has them all, but
    /// another `prefix` than they make, is given an empty batch.
    pub async fn next_batch(
        &self,
        undeposited: Undeposited,
        prefix: TrailPrefix,
    ) -> Result<Option<Batch>, Error> {
        let is_partial = lock(&self.register).unread.is_some();
        self.with_replicas(move |replicas| {
            replicas.write()?;
            let Undeposited {
                after,
                except,
                goes_ahead,
            } = undeposited;
            let newest = replicas
                .originals
                .last()
                .map_or(after, |last| last.max(after));
            let first = replicas
                .originals
                .range(after + 1..=newest)
                .find(|id| !except.contains(id));
            let (mut rows, mut last_id) = (Vec::new(), newest);
            if let Some(first) = first {
                rows = replicas.sound_rows_from(first)?;
                last_id = rows.last().map_or(first, |row| row.id);
                rows.retain(|row| {
                    replicas.originals.contains(&row.id)
                        && !except.contains(&row.id)
                        && (!goes_ahead || is_commitment(row))
                });
            }
            // A prefix never shrinks, or an old backup could pass for having all that is deposited.
            let reached = match last_id >= prefix.last_id {
                true if is_partial || goes_ahead => {
                    unmatched(replicas.originals.prefix_through(last_id))
                }
                true => replicas.originals.prefix_through(last_id),
                false => prefix,
            };
            let is_news = !rows.is_empty() || reached != prefix;
            Ok(is_news.then(|| Batch {
                kind: match rows.iter().any(may_be_request) {
                    _ if goes_ahead => BatchKind::Ahead,
                    true => BatchKind::WithRequests,
                    false => BatchKind::Routine,
                },
                bytes: postcard::to_stdvec(&(FORMAT, rows)).expect("rows are plain data"),
                prefix: reached,
                is_last: newest <= last_id,
                rest: Undeposited {
                    after: last_id,
                    except,
                    goes_ahead,
                },
            }))
        })
        .await
    }

    /// Gives the trail what it lacks of some of the ledger's batches, oldest first, and returns the
    /// ids of their events. Nothing follows from them until the last are [taken back](Self::take_back).
    pub async fn take_back_part(&self, batches: Vec<Vec<u8>>) -> Result<HashSet<i64>, Error> {
        let chronicle = self.chronicle.clone();
        self.with_replicas(move |replicas| {
            // While the disk fails, no further part piles up in memory.
            replicas.write()?;
            Ok(merge(replicas, &chronicle, batches))
        })
        .await
    }

    /// Gives the trail what it lacks of the ledger's last `batches`, and says what the ledger lacks.
    /// Its other batches have the events with the ids `earlier`. Calls must not overlap.
    pub async fn take_back(
        &self,
        batches: Vec<Vec<u8>>,
        earlier: HashSet<i64>,
    ) -> Result<Undeposited, Error> {
        let (register, chronicle) = (self.register.clone(), self.chronicle.clone());
        let (reply, outcome) = oneshot::channel();
        let work = move |replicas: &mut Replicas| {
            let mut except = earlier;
            except.extend(merge(replicas, &chronicle, batches));
            replicas.drop_postponed_except(&except);
            // Who asked first, and how far a list has come, depend on the order of all the events.
            let approval = lock(&register).approval;
            let (written, rebuilt) = (replicas.write(), replicas.replay(approval));
            let mut register = lock(&register);
            let meanwhile = register.meanwhile.take().unwrap_or_default();
            _ = reply.send(rebuilt.and_then(|mut rebuilt| {
                meanwhile.iter().for_each(|event| rebuilt.apply(event));
                rebuilt.unread = register.unread;
                *register = rebuilt;
                let except = Arc::new(except);
                written.map(|()| Undeposited {
                    except,
                    ..Undeposited::default()
                })
            }));
        };
        {
            let mut register = lock(&self.register);
            register.meanwhile = Some(Vec::new());
            _ = self.tasks.send(Task::With(Box::new(work)));
        }
        (outcome.await).expect("the writer answers every task, and a panic ends the process")
    }

    pub(crate) async fn with_replicas<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Replicas) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.ask(|reply| Task::With(Box::new(|replicas| _ = reply.send(work(replicas)))))
            .await
    }
}

fn may_be_request(row: &Row) -> bool {
    let action = row.event().map(|event| event.action);
    matches!(
        action,
        Err(_) | Ok(Action::ErasureRequested | Action::DraftApproved)
    )
}

fn is_commitment(row: &Row) -> bool {
    (row.event()).is_ok_and(|event| Weight::of(event.action) == Some(Weight::Commitment))
}

/// A prefix that no trail has. The ledger and this trail each may have events that the other lacks, so the site must go on
/// asking for the deposits at every start, until it has read them all.
fn unmatched(prefix: TrailPrefix) -> TrailPrefix {
    TrailPrefix {
        digest: !prefix.digest,
        ..prefix
    }
}

/// Queues the rows of `batches` that the trail lacks, and returns the ids of them all.
fn merge(
    replicas: &mut Replicas,
    chronicle: &Mutex<Chronicle>,
    batches: Vec<Vec<u8>>,
) -> HashSet<i64> {
    let decode = |batch: Vec<u8>| match postcard::from_bytes::<(u8, Vec<Row>)>(&batch) {
        Ok((FORMAT, rows)) => rows,
        _ => Vec::new(),
    };
    let rows = batches.into_iter().flat_map(decode);
    let rows = BTreeMap::from_iter(rows.map(|row| (row.id, row)));
    let ids = rows.keys().copied().collect();
    for (id, row) in rows {
        let is_new = !replicas.originals.contains(&id);
        if (is_new || replicas.postponed.ids.contains(&id))
            && let Ok(event) = row.event()
        {
            if is_new {
                lock(chronicle).replay(id, &event);
            }
            replicas.push_again(row, &event);
        }
    }
    ids
}
