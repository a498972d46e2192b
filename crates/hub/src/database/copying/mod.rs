//! Copying another hub's database, which is quicker than replaying a long ledger.
//!
//! One missing row of a roster could complete an erasure early, so a copy counts only if a second hub
//! has the very same state:
//!
//! 1. One hub sends the files of its last save. Another works out the [digest()] of a save of its own,
//!    which is at least as new.
//! 2. This hub applies the entries between the two saves to the copy, and works out the digest of that.
//! 3. Only if the digests are equal does the copy leave its own folder, and become this hub's database.
//!
//! After any failure the hub replays its ledger instead. See journal/decisions/catching-up.md.

#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use tamsin_ledger::{Conversation, Ledger};
use tamsin_protocol::{Entry, LogIndex};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::engine::empty;
use super::lending::digest::{Digest, digest};
use super::lending::exchange::{Offer, Wish, on_disk};
use super::lending::files;
use super::root::FORMAT;
use super::snapshot::Folder;
use super::{Database, Duty, StoredState, folder};
use crate::persisting::persist;

/// A smaller database is rebuilt within seconds, and with no need of other hubs.
const BYTES_MIN: u64 = if cfg!(test) { 0 } else { 16 << 20 };
/// In the database's folder: the folder of a copy, and a file that exists while that is being checked.
const DRAFT: &str = "copy";
const CHECKING: &str = "checking";
const OFFER_PATIENCE: Duration = Duration::from_secs(3);
/// How long the ledger may answer that it is shorter than another hub's state. A read can be stale.
const STALE_MAX: Duration = Duration::from_secs(10);
const STALE_POLL: Duration = Duration::from_millis(50);

/// Replaces the database under `data_dir` with a copy, if two of the hubs in `calls` offer a large one.
/// The first of them sends it.
pub(crate) async fn copy(
    ledger: Arc<dyn Ledger>,
    data_dir: PathBuf,
    calls: Vec<Conversation>,
) -> Option<StoredState> {
    let draft = folder(&data_dir).join(DRAFT);
    // A hub that died of its last copy must not die of the next.
    if tamsin_files::exists(&draft.join(CHECKING)).unwrap_or(true) {
        return None;
    }
    let mut offers = offers(calls).await.into_iter();
    let ((source, offer), (witness, _)) = (offers.next()?, offers.next()?);
    tracing::info!(
        offer.bytes,
        offer.log_index,
        "copying another hub's database"
    );
    let copied = async {
        let path = folder(&data_dir);
        on_disk(move || empty(&path).map(drop)).await?;
        let (_, expected) = tokio::try_join!(
            fetch_files(source, folder(&draft)),
            fetch_digest(witness, offer.log_index)
        )?;
        tracing::info!(expected.log_index, "checking the copy against a second hub");
        await_entry(&*ledger, expected.log_index).await?;
        let (data_dir, draft) = (data_dir.clone(), draft.clone());
        on_disk(move || adopt(&ledger, &draft, expected, &data_dir)).await
    };
    let copied = copied.await;
    _ = tokio::fs::remove_dir_all(&draft).await;
    match &copied {
        Ok(_) => tracing::info!("the copy is this hub's database now"),
        Err(error) => {
            tracing::warn!(%error, "cannot copy another hub's database, so the ledger is replayed");
        }
    }
    copied.ok()
}

/// Those of the `calls` that bring an offer worth taking, in their order.
async fn offers(calls: Vec<Conversation>) -> Vec<(Conversation, Offer)> {
    let mut listening = JoinSet::new();
    for (place, mut call) in calls.into_iter().enumerate() {
        listening.spawn(async move {
            let offer: Offer = timeout(OFFER_PATIENCE, call.receive()).await.ok()?.ok()?;
            let is_worth_it = offer.format == FORMAT && offer.bytes > BYTES_MIN;
            is_worth_it.then_some((place, (call, offer)))
        });
    }
    let mut offers = Vec::from_iter(listening.join_all().await.into_iter().flatten());
    offers.sort_by_key(|&(place, _)| place);
    offers.into_iter().map(|(_, offer)| offer).collect()
}

async fn fetch_files(mut source: Conversation, folder: PathBuf) -> io::Result<()> {
    source.say(&Wish::Files).await?;
    files::receive(&mut source, folder).await
}

async fn fetch_digest(mut witness: Conversation, from: LogIndex) -> io::Result<Digest> {
    witness.say(&Wish::Digest { from }).await?;
    loop {
        if let Some(digest) = witness.receive().await? {
            return Ok(digest);
        }
    }
}

/// Waits until this hub's archive has the entry at `log_index`.
async fn await_entry(ledger: &dyn Ledger, log_index: LogIndex) -> io::Result<()> {
    for _ in 0..STALE_MAX.div_duration_f64(STALE_POLL) as u32 {
        let page = persist(|| ledger.read(log_index)).await;
        if !page.map_err(io::Error::other)?.entries.is_empty() {
            return Ok(());
        }
        sleep(STALE_POLL).await;
    }
    Err(io::Error::other("the ledger ends before that hub's state"))
}

/// Checks the copy under `draft`, and moves it to `data_dir`.
fn adopt(
    ledger: &Arc<dyn Ledger>,
    draft: &Path,
    expected: Digest,
    data_dir: &Path,
) -> io::Result<StoredState> {
    tamsin_files::mark(&draft.join(CHECKING))?;
    if digest_at(ledger, draft, expected.log_index)? != expected {
        tracing::error!(
            expected.log_index,
            "two other hubs have made different states of the same entries. Stop each in turn, and \
             delete its data/state folder, so that it rebuilds that"
        );
        return Err(io::Error::other("the second hub does not vouch for it"));
    }
    // This waits for the last merge.
    drop(Folder::lock(&folder(draft))?);
    fs::remove_file(draft.join(CHECKING))?;
    files::move_all(&folder(draft), &folder(data_dir))?;
    StoredState::read(data_dir)?.ok_or(io::ErrorKind::NotFound.into())
}

/// Brings the database under `draft` up to `log_index`, and returns its digest.
fn digest_at(ledger: &Arc<dyn Ledger>, draft: &Path, log_index: LogIndex) -> io::Result<Digest> {
    let found = StoredState::read(draft)?.ok_or(io::ErrorKind::NotFound)?;
    let first = found.state.last_index();
    if first > log_index || ledger.fingerprint(first).ok() != Some(found.fingerprint) {
        return Err(io::Error::other("it was made from other entries"));
    }
    found.engine.set_duty(Duty::Replaying);
    let mut database = Database::new(draft.into(), Arc::clone(ledger));
    let mut state = database.resume(found);
    for next in first + 1..=log_index {
        let (bytes, start) = (ledger.archived(next), Instant::now());
        let entry = Entry::from_bytes(&bytes.map_err(io::Error::other)?);
        state.apply(&entry.map_err(io::Error::other)?);
        database.applied_since(start, &mut state);
        if next == log_index || database.schedule.is_full() {
            database.begin_save(&mut state, |state| state, FORMAT);
            database.end_save(&mut state)?;
        }
    }
    let engine = database.engine.as_ref().ok_or(io::ErrorKind::NotFound)?;
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let rows = engine.viewer().newest()?.rows;
    digest(&rows, threads.min(8), &AtomicBool::new(false))
}
