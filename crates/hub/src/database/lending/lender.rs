//! Answering a hub that wants a copy of this one's database, or its digest.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tamsin_ledger::Conversation;
use tamsin_protocol::LogIndex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::digest::{Digest, digest};
use super::exchange::{Offer, Wish, on_disk};
use super::files;
use crate::database::engine::{Commit, Viewer};
use crate::database::root::{FORMAT, read_root};

/// This hub may be leading, so a digest leaves it most of its cores.
const DIGEST_THREADS: usize = 2;
/// How often a hub that works on a digest says so.
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_secs(2);
/// How long this hub may take to save a state that is as new as the one that was copied.
const SAVE_PATIENCE: Duration = Duration::from_secs(60);
const SAVE_POLL: Duration = Duration::from_millis(100);
const CALLS_MAX: usize = 4;

/// What the driver shares with the task that answers.
#[derive(Default)]
pub(in crate::database) struct Lender {
    /// Nothing until this hub has caught up.
    viewer: Mutex<Option<Viewer>>,
    wants_save: AtomicBool,
}

impl Lender {
    pub fn offer(&self, viewer: Viewer) {
        *self.viewer.lock().unwrap_or_else(PoisonError::into_inner) = Some(viewer);
    }

    /// Whether another hub has waited for a newer save since the last call.
    pub fn take_wish_to_save(&self) -> bool {
        self.wants_save.swap(false, Relaxed)
    }

    /// Answers `calls`, until dropped.
    pub async fn answer_all(self: Arc<Self>, mut calls: mpsc::Receiver<Conversation>) {
        let mut answers = JoinSet::new();
        while let Some(call) = calls.recv().await {
            while answers.try_join_next().is_some() {}
            let lender = Arc::clone(&self);
            if answers.len() < CALLS_MAX {
                answers.spawn(async move {
                    if let Err(error) = lender.answer(call).await {
                        tracing::debug!(%error, "did not lend this hub's database");
                    }
                });
            }
        }
    }

    async fn answer(&self, mut call: Conversation) -> io::Result<()> {
        let (commit, offer) = self.newest().await?;
        call.say(&offer).await?;
        match call.receive().await? {
            Wish::Files => {
                tracing::info!(offer.bytes, "sending this hub's database to another hub");
                files::send(&commit, &mut call).await
            }
            Wish::Digest { from } => {
                drop(commit);
                let mut digesting = std::pin::pin!(self.digest_from(from));
                loop {
                    match timeout(SIGN_OF_LIFE_EVERY, &mut digesting).await {
                        Ok(digest) => return call.say(&Some(digest?)).await,
                        Err(_) => call.say(&None::<Digest>).await?,
                    }
                }
            }
        }
    }

    async fn newest(&self) -> io::Result<(Commit, Offer)> {
        let viewer = (self.viewer.lock().unwrap_or_else(PoisonError::into_inner)).clone();
        let viewer = viewer.ok_or(io::ErrorKind::NotFound)?;
        on_disk(move || {
            let commit = viewer.newest()?;
            let (_, state) = read_root(&*commit.rows)?.ok_or(io::ErrorKind::NotFound)?;
            let files = commit.rows.files();
            let offer = Offer {
                format: FORMAT,
                log_index: state.last_index(),
                bytes: files.iter().map(|file| file.metadata.file_size).sum(),
            };
            Ok((commit, offer))
        })
        .await
    }

    /// The digest of a state at log index `from` or later.
    async fn digest_from(&self, from: LogIndex) -> io::Result<Digest> {
        let saved = async {
            loop {
                match self.newest().await? {
                    (commit, offer) if offer.log_index >= from => return io::Result::Ok(commit),
                    _ => self.wants_save.store(true, Relaxed),
                }
                sleep(SAVE_POLL).await;
            }
        };
        let commit = timeout(SAVE_PATIENCE, saved).await??;
        let ending = RaisedOnDrop::default();
        let is_given_up = Arc::clone(&ending.0);
        on_disk(move || digest(&commit.rows, DIGEST_THREADS, &is_given_up)).await
    }
}

#[derive(Default)]
struct RaisedOnDrop(Arc<AtomicBool>);

impl Drop for RaisedOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
