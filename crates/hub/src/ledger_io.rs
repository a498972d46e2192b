//! Reads and writes the ledger, trying again until there is an outcome or an error that time will
//! not cure.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tamsin_hub_rules::Write;
use tamsin_ledger::{Dialect, ENTRY_BYTES_MAX, Error, Ledger, Outcome, Settings, WitnessFile};
use tamsin_node::clock;
use tamsin_protocol::{Entry, Event, LogIndex};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::database::{self, StoredState};
use crate::foresight::Foreseeing;
use crate::input::Input;
use crate::persisting::persist;
use crate::pulse::STEP_MAX;

/// How often a follower reads. `Ledger` offers no way to wait for a change.
const POLL: Duration = Duration::from_millis(50);
/// How often a new leader looks whether the other hubs have its claim.
const SHARE_POLL: Duration = Duration::from_millis(10);
/// An entry of this size may be long on its way between hubs, so leases do not wait for it.
const LARGE_ENTRY_BYTES: usize = 64 << 10;
const TOUCH_EVERY: Duration = Duration::from_millis(250);

/// Opens a ledger that says so, in an entry, when it was taken from a copy.
pub(crate) async fn open(
    settings: Settings,
    witness: WitnessFile,
) -> Result<Arc<dyn Ledger>, Error> {
    let mark = || {
        let (time_ms, events) = (clock::wall_ms(), vec![Event::Restored]);
        Bytes::from(Entry { time_ms, events }.to_bytes())
    };
    let dialect = Dialect {
        mark,
        epoch_begun_by,
    };
    tamsin_ledger::open_marking(settings, Some(dialect), Some(witness)).await
}

fn epoch_begun_by(entry: &[u8]) -> Option<u32> {
    let events = Entry::from_bytes(entry).ok()?.events.into_iter();
    let epochs = events.filter_map(|event| match event {
        Event::Halt { epoch } => Some(epoch),
        _ => None,
    });
    epochs.max()
}

/// The state in the hub's database, or else in a copy of another hub's.
pub(crate) async fn restore(
    ledger: Arc<dyn Ledger>,
    data_dir: PathBuf,
) -> Result<Option<StoredState>, crate::Error> {
    if let Some(found) = restore_own(Arc::clone(&ledger), data_dir.clone()).await? {
        return Ok(Some(found));
    }
    let first = persist(|| ledger.read(1)).await?;
    if first.entries.len() as LogIndex == first.length {
        return Ok(None);
    }
    let calls = ledger.call_others().await;
    Ok(database::copy(ledger, data_dir, calls).await)
}

/// The state in the hub's database, if the ledger has the very entries that it was made from.
async fn restore_own(
    ledger: Arc<dyn Ledger>,
    data_dir: PathBuf,
) -> Result<Option<StoredState>, crate::Error> {
    let found = spawn_blocking(move || StoredState::open(&data_dir))
        .await
        .expect("a panic ends the process");
    let Some(found) = found else {
        return Ok(None);
    };
    let log_index = found.state.last_index();
    let agrees = persist(|| ledger.read(log_index + 1)).await?.length >= log_index
        && ledger
            .fingerprint(log_index)
            .is_ok_and(|fingerprint| fingerprint == found.fingerprint);
    if agrees {
        tracing::info!(log_index, "starting from this hub's database");
    } else {
        tracing::warn!(
            log_index,
            "the ledger does not agree with this hub's database, so that is rebuilt"
        );
    }
    Ok(agrees.then_some(found))
}

pub(crate) async fn read(
    ledger: Arc<dyn Ledger>,
    from: LogIndex,
    caught_up: bool,
) -> Result<Input, crate::Error> {
    if caught_up {
        sleep(POLL).await;
    }
    let page = persist(|| ledger.read(from)).await?;
    let entries: Vec<Entry> = page
        .entries
        .iter()
        .map(|bytes| Entry::from_bytes(bytes))
        .collect::<Result<_, _>>()?;
    if entries.iter().any(is_claim) {
        ledger.hurry();
    }
    Ok(Input::Read {
        entries,
        length: page.length,
        heartbeat: page.heartbeat,
    })
}

fn is_claim(entry: &Entry) -> bool {
    matches!(entry.events.last(), Some(Event::Lead { .. }))
}

/// The log index of `write`, if it is a claim to the lead.
pub(crate) fn claim_in(write: &Write) -> Option<LogIndex> {
    match write {
        Write::Append(log_index, entry) if is_claim(entry) => Some(*log_index),
        _ => None,
    }
}

/// The hub that `write` names, if it is a resignation.
pub(crate) fn successor_in(write: &Write) -> Option<u8> {
    match write {
        Write::Append(_, entry) if let Some(Event::Resign { successor }) = entry.events.last() => {
            *successor
        }
        _ => None,
    }
}

/// What came before a write.
#[derive(Clone, Copy, Default)]
pub(crate) struct Before {
    /// The heartbeat that this hub last read. A claim fails if that has changed.
    pub heartbeat: u64,
    /// The log index of this hub's previous write, if that was a claim.
    pub claim: Option<LogIndex>,
}

/// Makes a write. An entry waits until it has been [applied](crate::foresight).
///
/// A new leader must not act until its claim [is shared](Ledger::is_shared), and it acts only after
/// its next write. So that write waits, while the sites already say hello. Meanwhile the hub keeps up
/// its heartbeat, and finds out if it is overtaken.
pub(crate) async fn write(
    ledger: Arc<dyn Ledger>,
    write: Write,
    foreseeing: Option<Foreseeing>,
    before: Before,
    inputs: mpsc::Sender<Input>,
) -> Result<Input, crate::Error> {
    let (last_claim, mut has_touched) =
        (before.claim.filter(|_| claim_in(&write).is_none()), false);
    while let Some(length) = last_claim.filter(|&length| !ledger.is_shared(length)) {
        ledger.hurry();
        sleep(SHARE_POLL).await;
        match commit(&*ledger, Write::Touch(length), before, &inputs).await? {
            Input::Written => has_touched = true,
            failure => return Ok(failure),
        }
    }
    if let (Write::Append(log_index, entry), Some(foreseeing)) = (&write, foreseeing) {
        let length = (!is_claim(entry)).then_some(log_index - 1);
        if let Err(failure) = await_foresight(&*ledger, length, foreseeing, &inputs).await {
            return Ok(failure);
        }
    }
    match write {
        Write::Touch(_) if has_touched => Ok(Input::Written),
        write => commit(&*ledger, write, before, &inputs).await,
    }
}

/// Waits until an entry is applied. As long as that is getting on, the leader of a ledger of this `length` keeps its
/// heartbeat and grants leases.
async fn await_foresight(
    ledger: &dyn Ledger,
    length: Option<LogIndex>,
    Foreseeing {
        has_applied,
        effort,
    }: Foreseeing,
    inputs: &mpsc::Sender<Input>,
) -> Result<(), Input> {
    let (began_at, mut ticks) = (Instant::now(), None);
    let is_getting_on = || {
        let before = std::mem::replace(&mut ticks, effort.ticks());
        ticks > before && began_at.elapsed() < STEP_MAX
    };
    let touching = touch_until_warned(ledger, length.unwrap_or(0), inputs, is_getting_on);
    tokio::select! {
        outcome = has_applied => outcome.map_err(|_| Input::Overtaken),
        () = touching, if length.is_some() => Err(Input::Warned),
    }
}

/// Tries a side touch once. The write that follows a failure persists, and looks for warnings.
pub(crate) async fn side_touch(
    ledger: Arc<dyn Ledger>,
    length: LogIndex,
) -> Result<Input, crate::Error> {
    let has_succeeded = matches!(ledger.touch(length).await, Ok(Outcome::Written));
    Ok(Input::SideTouchEnded(has_succeeded))
}

async fn commit(
    ledger: &dyn Ledger,
    write: Write,
    before: Before,
    inputs: &mpsc::Sender<Input>,
) -> Result<Input, crate::Error> {
    let is_claim = claim_in(&write).is_some();
    let (length, bytes) = match write {
        Write::Touch(length) => (length, None),
        Write::Append(log_index, entry) => (log_index, Some(Bytes::from(entry.to_bytes()))),
    };
    if let Some(bytes) = bytes.as_ref().filter(|it| it.len() > ENTRY_BYTES_MAX) {
        tracing::error!(
            bytes = bytes.len(),
            "this hub has made an entry that is too large for the ledger, and gives up the lead; please report this"
        );
        return Ok(Input::Overtaken);
    }
    let attempt = || async {
        // It was worked out before the warning, so it must not land on a ledger that went back.
        if ledger.take_warning() {
            return Ok(Input::Warned);
        }
        let outcome = match &bytes {
            None => ledger.touch(length).await?,
            Some(bytes) if is_claim => {
                ledger
                    .claim(length, bytes.clone(), before.heartbeat)
                    .await?
            }
            Some(bytes) => {
                let mut appending = ledger.append(length, bytes.clone());
                let touching = touch_until_warned(ledger, length - 1, inputs, || true);
                tokio::select! {
                    outcome = &mut appending => outcome?,
                    () = touching, if bytes.len() >= LARGE_ENTRY_BYTES => {
                        _ = appending.await;
                        return Ok(Input::Warned);
                    }
                }
            }
        };
        Ok(match outcome {
            Outcome::Written => Input::Written,
            Outcome::Overtaken => Input::Overtaken,
        })
    };
    Ok(persist(attempt).await?)
}

/// The driver takes its inputs in order, so whatever it has heard by `Touching` came before the touch.
async fn touch_until_warned(
    ledger: &dyn Ledger,
    length: LogIndex,
    inputs: &mpsc::Sender<Input>,
    mut is_due: impl FnMut() -> bool,
) {
    loop {
        sleep(TOUCH_EVERY).await;
        if !is_due() {
            continue;
        }
        _ = inputs.send(Input::Touching).await;
        if ledger.take_warning() {
            return;
        }
        if let Ok(Outcome::Written) = ledger.touch(length).await {
            _ = inputs.send(Input::Touched).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use tamsin_ledger::{Backend, Fingerprint, Integrity, Page};
    use tamsin_protocol::{Digest, Pseudonym};

    use super::*;

    /// A ledger that is out of reach at the first try, and then is back with a warning.
    #[derive(Default)]
    struct RolledBack {
        tries: AtomicU32,
        /// A large entry is on its way until this is notified.
        arrival: tokio::sync::Notify,
    }

    #[async_trait::async_trait]
    impl Ledger for RolledBack {
        async fn append(&self, log_index: u64, entry: Bytes) -> Result<Outcome, Error> {
            if entry.len() >= LARGE_ENTRY_BYTES {
                self.arrival.notified().await;
            }
            self.touch(log_index).await
        }

        async fn touch(&self, _: u64) -> Result<Outcome, Error> {
            match self.tries.fetch_add(1, Ordering::SeqCst) {
                0 => Err(Error::Unavailable("there is no quorum".into())),
                _ => Ok(Outcome::Written),
            }
        }

        fn take_warning(&self) -> bool {
            self.tries.load(Ordering::SeqCst) == 1
        }

        fn is_shared(&self, _: u64) -> bool {
            self.tries.load(Ordering::SeqCst) >= 5
        }

        async fn read(&self, _: u64) -> Result<Page, Error> {
            unreachable!()
        }

        fn archived(&self, _: u64) -> Result<Bytes, Error> {
            unreachable!()
        }

        fn fingerprint(&self, _: u64) -> Result<Fingerprint, Error> {
            unreachable!()
        }

        fn voting(&self) -> u32 {
            unreachable!()
        }

        fn is_vouched_for(&self, _: u64, _: &[u8]) -> bool {
            false
        }

        fn trust(&self) {}

        fn report_sites_linked(&self, _: u32) {}

        fn sites_linked_elsewhere(&self) -> u32 {
            unreachable!()
        }

        fn integrity(&self) -> Integrity {
            unreachable!()
        }
    }

    #[tokio::test]
    async fn a_write_is_given_up_once_there_is_a_warning() {
        let (time_ms, events) = (0, vec![Event::Resume]);
        for begun in [Write::Touch(1), Write::Append(2, Entry { time_ms, events })] {
            let ledger = Arc::new(RolledBack::default());
            let outcome = write(
                ledger.clone(),
                begun,
                None,
                Before::default(),
                mpsc::channel(1).0,
            )
            .await;
            assert_eq!(ledger.tries.load(Ordering::SeqCst), 1, "it was tried again");
            assert!(matches!(outcome, Ok(Input::Warned)));
        }
    }

    #[tokio::test]
    async fn the_write_after_a_claim_waits_until_the_other_hubs_have_that_claim() {
        let (time_ms, events) = (0, vec![Event::Resume]);
        for (next, tries) in [
            (Write::Touch(1), 5),
            (Write::Append(2, Entry { time_ms, events }), 6),
        ] {
            let ledger = Arc::new(RolledBack::default());
            ledger.tries.store(2, Ordering::SeqCst);
            let before = Before {
                heartbeat: 0,
                claim: Some(1),
            };
            let outcome = write(ledger.clone(), next, None, before, mpsc::channel(1).0).await;
            assert!(matches!(outcome, Ok(Input::Written)));
            assert_eq!(ledger.tries.load(Ordering::SeqCst), tries);
        }
    }

    #[tokio::test]
    async fn only_a_touch_that_succeeds_without_a_warning_counts_beside_a_large_entry() {
        for (tries, is_sound) in [(0, false), (2, true)] {
            let (ledger, (inputs, mut inbox)) = (Arc::new(RolledBack::default()), mpsc::channel(8));
            ledger.tries.store(tries, Ordering::SeqCst);
            let (time_ms, events) = (0, vec![Event::WereHeld(incompressible_patients())]);
            let large = Write::Append(2, Entry { time_ms, events });
            let writing = tokio::spawn(write(
                ledger.clone(),
                large,
                None,
                Before::default(),
                inputs,
            ));
            assert!(matches!(inbox.recv().await, Some(Input::Touching)));
            assert_eq!(matches!(inbox.recv().await, Some(Input::Touched)), is_sound);
            ledger.arrival.notify_one();
            let outcome = writing.await.unwrap();
            assert_eq!(matches!(outcome, Ok(Input::Warned)), !is_sound);
        }
    }

    #[tokio::test]
    async fn a_leader_keeps_its_heartbeat_and_grants_leases_while_its_entry_is_being_applied() {
        let (ledger, (inputs, mut inbox)) = (Arc::new(RolledBack::default()), mpsc::channel(8));
        ledger.tries.store(2, Ordering::SeqCst);
        let (tell, has_applied) = tokio::sync::oneshot::channel();
        let effort = Arc::new(crate::pulse::Effort::of_this_thread());
        let (time_ms, events) = (0, vec![Event::Resume]);
        let (entry, foreseeing) = (
            Write::Append(2, Entry { time_ms, events }),
            Some(Foreseeing {
                has_applied,
                effort,
            }),
        );
        let writing = tokio::spawn(write(ledger, entry, foreseeing, Before::default(), inputs));
        assert!(matches!(inbox.recv().await, Some(Input::Touching)));
        assert!(matches!(inbox.recv().await, Some(Input::Touched)));
        assert!(!writing.is_finished());
        tell.send(()).unwrap();
        assert!(matches!(writing.await.unwrap(), Ok(Input::Written)));
    }

    /// They make a large entry even after it is packed.
    fn incompressible_patients() -> Vec<Pseudonym> {
        let hash = |number: usize| Digest::of("test", &[&number.to_le_bytes()]);
        let patient = |number| Pseudonym(*hash(number).0.first_chunk().unwrap());
        (0..LARGE_ENTRY_BYTES / 8).map(patient).collect()
    }

    #[tokio::test]
    async fn an_entry_that_is_too_large_is_not_tried_again() {
        let dir = tempfile::tempdir().unwrap();
        let settings = Settings {
            dir: dir.path().into(),
            backend: Backend::Embedded,
        };
        let ledger = tamsin_ledger::open(settings).await.unwrap();
        let (entry, tries) = (
            Bytes::from(vec![0; ENTRY_BYTES_MAX + 1]),
            std::cell::Cell::new(0),
        );
        let attempt = || {
            assert_eq!(tries.replace(1), 0, "it was tried again");
            ledger.append(1, entry.clone())
        };
        assert!(matches!(
            persist(attempt).await,
            Err(Error::TooLarge { .. })
        ));
    }
}
