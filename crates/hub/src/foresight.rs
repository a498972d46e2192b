//! The thread that applies each entry to a second state before the ledger gets it.
//!
//! An entry that cannot be applied thus ends only the hub that made it. In the ledger it would end every hub, at
//! every start.
//!
//! The first change to a copy copies all the unsaved rows of its table. So the two states take turns: once an entry
//! is durable, the rules get the one that has it, and the other catches up here.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tamsin_protocol::{Entry, LogIndex};
use tamsin_state::State;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::pulse::Effort;

type Job = Box<dyn FnOnce(&mut Option<State>) + Send>;

/// The state after an entry.
pub(crate) struct Foreseen {
    pub(crate) state: State,
    pub(crate) took: Duration,
    /// The entry, if it is less work to apply again than a new copy is to change.
    small_entry: Option<Entry>,
}

/// What the write of an entry waits for.
pub(crate) struct Foreseeing {
    /// Fails if the entry cannot be applied.
    pub(crate) has_applied: oneshot::Receiver<()>,
    pub(crate) effort: Arc<Effort>,
}

/// The driver's side of the thread.
pub(crate) struct Foresight {
    jobs: mpsc::Sender<Job>,
    effort: Arc<Effort>,
    /// How many entries the thread's state has, once it has done its jobs.
    spare_length: Option<LogIndex>,
    under_way: Option<oneshot::Receiver<Foreseen>>,
}

impl Foresight {
    pub(crate) fn open() -> io::Result<Self> {
        let ((jobs, queue), (give_effort, effort)) = (mpsc::channel::<Job>(), mpsc::channel());
        std::thread::Builder::new()
            .name("foresight".into())
            .spawn(move || {
                _ = give_effort.send(Effort::of_this_thread());
                let mut spare = None;
                queue.into_iter().for_each(|job| job(&mut spare));
            })?;
        Ok(Self {
            jobs,
            effort: Arc::new(effort.recv().map_err(io::Error::other)?),
            spare_length: None,
            under_way: None,
        })
    }

    /// Whether an entry is being applied or written. No save may begin or end meanwhile, since the state after it would lack that.
    pub(crate) fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    /// Begins to work out what `entry` makes of `state`.
    pub(crate) fn begin(&mut self, state: &State, entry: Entry) -> Foreseeing {
        let has_spare = self.spare_length.take() == Some(state.last_index());
        let (copy, is_large) = (
            (!has_spare).then(|| state.clone()),
            state.is_worth_a_copy(&entry),
        );
        let ((give, foreseen), (tell, has_applied)) = (oneshot::channel(), oneshot::channel());
        self.under_way = Some(foreseen);
        _ = self.jobs.send(Box::new(move |spare| {
            let (start, spare) = (Instant::now(), spare.take());
            let mut state = copy.or(spare).expect("the thread has kept its state");
            state
                .reading_for(&entry)
                .into_iter()
                .for_each(|read| read());
            state.apply(&entry);
            _ = give.send(Foreseen {
                state,
                took: start.elapsed(),
                small_entry: (!is_large).then_some(entry),
            });
            _ = tell.send(());
        }));
        let effort = Arc::clone(&self.effort);
        Foreseeing {
            has_applied,
            effort,
        }
    }

    /// The write has succeeded. If it was of an entry, `exchange` gets the state after that and gives back the one
    /// before. Returns how long that entry took to apply.
    pub(crate) fn finish(&mut self, exchange: impl FnOnce(State) -> State) -> Option<Duration> {
        let foreseen = self.under_way.take()?.try_recv();
        let foreseen = foreseen.expect("an entry is applied before it is written");
        let mut before = exchange(foreseen.state);
        match foreseen.small_entry {
            Some(entry) => {
                self.spare_length = Some(before.last_index() + 1);
                _ = self.jobs.send(Box::new(move |spare| {
                    before.apply(&entry);
                    *spare = Some(before);
                }));
            }
            None => _ = spawn_blocking(move || drop(before)),
        }
        Some(foreseen.took)
    }

    /// The write has failed, or a save has changed where the rows of the rules' state lie.
    pub(crate) fn forget(&mut self) {
        self.under_way = None;
        if self.spare_length.take().is_some() {
            _ = self.jobs.send(Box::new(|spare| *spare = None));
        }
    }
}

#[cfg(test)]
mod tests {
    use tamsin_hub_rules::Write;
    use tamsin_protocol::{Event, SiteId};

    use super::*;
    use crate::database::tests::{Rig, enrolment, patient};
    use crate::input::Input;
    use crate::ledger_io::{self, Before};

    /// Writes `events` as a leader with this `state` does. Returns whether they are in the ledger.
    async fn write(foresight: &mut Foresight, rig: &mut Rig, events: Vec<Event>) -> bool {
        let entry = Entry { time_ms: 0, events };
        let foreseeing = Some(foresight.begin(&rig.state, entry.clone()));
        let write = Write::Append(rig.state.last_index() + 1, entry.clone());
        let (ledger, inputs) = (Arc::clone(&rig.ledger), tokio::sync::mpsc::channel(64).0);
        let outcome = ledger_io::write(ledger, write, foreseeing, Before::default(), inputs).await;
        let is_written = matches!(outcome.unwrap(), Input::Written);
        match is_written {
            true => {
                rig.in_memory.apply(&entry);
                foresight.finish(|state| std::mem::replace(&mut rig.state, state));
            }
            false => foresight.forget(),
        }
        let length = rig.ledger.read(1).await.unwrap().length;
        assert_eq!(
            (length, rig.state.head()),
            (rig.in_memory.last_index(), rig.in_memory.head())
        );
        is_written
    }

    fn load(patients: std::ops::Range<u64>) -> Vec<Event> {
        vec![enrolment(patients.map(|it| patient(0, it)).collect())]
    }

    #[tokio::test]
    async fn an_entry_that_cannot_be_applied_never_reaches_the_ledger() {
        let (mut foresight, mut rig) = (Foresight::open().unwrap(), Rig::new(0).await);
        assert!(write(&mut foresight, &mut rig, load(0..3)).await);
        let (site, mark) = (SiteId(99), Default::default());
        let of_no_member = vec![Event::MarkTrail { site, mark }];
        assert!(!write(&mut foresight, &mut rig, of_no_member).await);
    }

    #[tokio::test]
    async fn an_entry_that_is_too_large_ends_no_hub_and_leaves_no_trace() {
        let (mut foresight, mut rig) = (Foresight::open().unwrap(), Rig::new(0).await);
        assert!(write(&mut foresight, &mut rig, load(0..3)).await);
        let mut piece = vec![0; tamsin_ledger::ENTRY_BYTES_MAX + 1];
        getrandom::fill(&mut piece).unwrap();
        let deposit = tamsin_protocol::trail::Deposit {
            after: Default::default(),
            prefix: Default::default(),
            piece: piece.into(),
        };
        let site = SiteId(1);
        let events = [load(3..6), vec![Event::Deposit { site, deposit }]].concat();
        assert!(!write(&mut foresight, &mut rig, events).await);
        assert!(write(&mut foresight, &mut rig, load(6..9)).await);
    }

    #[tokio::test]
    async fn the_two_states_stay_alike_through_small_and_large_entries_and_those_of_other_leaders()
    {
        let (mut foresight, mut rig) = (Foresight::open().unwrap(), Rig::new(0).await);
        let mut first = 0;
        for count in [1, 2, 5_000, 3, 4, 0, 5, 6] {
            match count {
                0 => {
                    _ = write(
                        &mut Foresight::open().unwrap(),
                        &mut rig,
                        load(9_000..9_001),
                    )
                    .await
                }
                _ => assert!(write(&mut foresight, &mut rig, load(first..first + count)).await),
            }
            assert_eq!(foresight.spare_length.is_some(), count < 5_000);
            first += count;
        }
    }
}
