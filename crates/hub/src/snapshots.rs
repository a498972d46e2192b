//! A copy of the state on disk, so that a restart replays only the ledger's last few moments.
//!
//! ```text
//! snapshot = header  state  checksum      (postcard, and then 32 bytes of BLAKE3 over both)
//! ```
//!
//! It is only ever a shortcut. One that is damaged, of another release, or of a history that the
//! ledger does not have is passed over, and the ledger is replayed from its start.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tamsin_ledger::{Fingerprint, Ledger};
use tamsin_protocol::State;

/// To be raised with any change to what [`State`] holds.
const FORMAT: u32 = 17;
/// A snapshot is due when replaying the entries since the last would take this long.
const REPLAY_MAX: Duration = Duration::from_secs(1);
/// After a snapshot, the next waits this many times as long as that one took.
const REST_FACTOR: u32 = 10;
/// Small, since the allocator keeps one for each of its arenas in which a snapshot was ever saved.
const BUFFER_BYTES: usize = 32 << 10;
/// The file is synced as it grows, so that the ledger's own syncs never queue behind all of it.
const SYNC_EVERY_BYTES: u64 = 8 << 20;
/// Room for the texts and keys of a state, which are read through a buffer.
const SCRATCH_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
struct Header {
    format: u32,
    release: String,
    /// Of the ledger, up to the state's log index.
    fingerprint: Fingerprint,
}

/// A state read from disk, not yet compared with the ledger.
pub(crate) struct Snapshot {
    pub(crate) state: State,
    pub(crate) fingerprint: Fingerprint,
}

pub(crate) fn path(data_dir: &Path) -> PathBuf {
    data_dir.join("snapshot")
}

impl Snapshot {
    /// Nothing if there is none that can be used.
    pub(crate) fn load(path: &Path) -> Option<Self> {
        let file = File::open(path).ok()?;
        Self::read(&file)
            .inspect_err(|error| tracing::warn!(%error, "passing over this hub's snapshot"))
            .ok()
    }

    fn read(mut file: &File) -> io::Result<Self> {
        // Checked first, so that the decoder never sees a damaged length.
        let body_bytes = file
            .metadata()?
            .len()
            .saturating_sub(blake3::OUT_LEN as u64);
        let checksum = blake3::Hasher::new()
            .update_reader(file.take(body_bytes))?
            .finalize();
        let mut stored = [0; blake3::OUT_LEN];
        file.read_exact(&mut stored)?;
        if checksum != stored {
            return Err(io::Error::other("it is damaged"));
        }
        io::Seek::rewind(&mut file)?;
        let (reader, mut scratch) = (
            BufReader::with_capacity(BUFFER_BYTES, file),
            vec![0; SCRATCH_BYTES],
        );
        let (header, rest): (Header, _) =
            postcard::from_io((reader, &mut scratch)).map_err(io::Error::other)?;
        let Header {
            format,
            release,
            fingerprint,
        } = header;
        if (format, &*release) != (FORMAT, env!("CARGO_PKG_VERSION")) {
            return Err(io::Error::other(format!(
                "release {release} wrote it, in format {format}"
            )));
        }
        Ok(Self {
            state: postcard::from_io(rest).map_err(io::Error::other)?.0,
            fingerprint,
        })
    }

    /// Replaces the file at `path`, whole or not at all.
    fn save(&self, path: &Path, format: u32) -> io::Result<()> {
        let partial = path.with_extension("draft");
        let header = Header {
            format,
            release: env!("CARGO_PKG_VERSION").into(),
            fingerprint: self.fingerprint,
        };
        let sink = Sink {
            file: File::create(&partial)?,
            hasher: blake3::Hasher::new(),
            unsynced_bytes: 0,
        };
        let writer = postcard::to_io(
            &(header, &self.state),
            BufWriter::with_capacity(BUFFER_BYTES, sink),
        );
        let Sink {
            mut file, hasher, ..
        } = writer.map_err(io::Error::other)?.into_inner()?;
        file.write_all(hasher.finalize().as_bytes())?;
        file.sync_data()?;
        fs::rename(partial, path)
    }
}

struct Sink {
    file: File,
    hasher: blake3::Hasher,
    unsynced_bytes: u64,
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_all(bytes)?;
        self.hasher.update(bytes);
        self.unsynced_bytes += bytes.len() as u64;
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.flush()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.sync_data()
    }
}

/// Decides when to take a snapshot, and writes it on a thread of its own.
pub(crate) struct SnapshotWriter {
    path: PathBuf,
    ledger: Arc<dyn Ledger>,
    /// How long the entries since the last snapshot took to apply.
    replay: Duration,
    /// Ends with the time before which there is to be no other.
    writing: Option<JoinHandle<Instant>>,
    resting_until: Instant,
}

impl SnapshotWriter {
    pub(crate) fn new(path: PathBuf, ledger: Arc<dyn Ledger>) -> Self {
        Self {
            path,
            ledger,
            replay: Duration::ZERO,
            writing: None,
            resting_until: Instant::now(),
        }
    }

    /// Notes that entries were applied, from `start` until now.
    pub(crate) fn applied_since(&mut self, start: Instant) {
        self.replay += start.elapsed();
    }

    /// Starts a snapshot if one is due. The caller waits only for a clone, which shares its pages.
    pub(crate) fn advance(&mut self, state: &State) {
        if let Some(finished) = self.writing.take_if(|thread| thread.is_finished()) {
            self.resting_until = finished.join().expect("a panic ends the process");
        }
        let start = Instant::now();
        if self.writing.is_some() || self.replay < REPLAY_MAX || start < self.resting_until {
            return;
        }
        self.replay = Duration::ZERO;
        let (state, path, ledger) = (state.clone(), self.path.clone(), Arc::clone(&self.ledger));
        let paused = start.elapsed();
        let write = move || {
            let log_index = state.last_index();
            let fingerprint = ledger.fingerprint(log_index).map_err(io::Error::other);
            drop(ledger);
            match fingerprint
                .and_then(|fingerprint| Snapshot { state, fingerprint }.save(&path, FORMAT))
            {
                Ok(()) => {
                    tracing::info!(log_index, ?paused, took = ?start.elapsed(), "saved a snapshot")
                }
                Err(error) => {
                    tracing::warn!(
                        %error,
                        "cannot save a snapshot, so the next restart will be slower"
                    );
                    // On a full disk, the ledger needs the room more.
                    _ = fs::remove_file(path.with_extension("draft"));
                }
            }
            Instant::now() + REST_FACTOR * start.elapsed()
        };
        self.writing = std::thread::Builder::new()
            .name("snapshot".into())
            .spawn(write)
            .ok();
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;
    use tamsin_ledger::{Backend, Settings};
    use tamsin_protocol::{Entry, ErasureRequest, Event, Genesis, Pseudonym, SiteId, TrainingPlan};

    use super::*;
    use crate::ledger_io;

    /// A ledger of erasures of the patients `first..=last`, and what it adds up to.
    async fn history(dir: &Path, first: u8, last: u8) -> (Arc<dyn Ledger>, State) {
        let settings = Settings {
            dir: dir.join(format!("{first}-{last}")),
            backend: Backend::Embedded,
        };
        let ledger = tamsin_ledger::open(settings).await.unwrap();
        let learner = tamsin_learn::DEFAULT_LEARNER;
        let spec = tamsin_learn::default_spec(learner, 0).unwrap();
        let plan = TrainingPlan {
            spec,
            layout: tamsin_learn::default_layout(learner),
            budget: tamsin_protocol::Budget::WHOLE,
        };
        let sites = vec![SigningKey::from_bytes(&[1; 32]).verifying_key()];
        let mut state = State::new(&Genesis {
            origin: "test".into(),
            sites,
            plan,
            lease_ms: 1,
            approvals: None,
        });
        for patient in first..=last {
            let requests = vec![ErasureRequest::new(Pseudonym([patient; 16]), 1)];
            let entry = Entry {
                time_ms: 1,
                events: vec![Event::Erase {
                    site: SiteId(1),
                    requests,
                    restored: false,
                }],
            };
            state.apply(&entry);
            ledger
                .append(state.last_index(), entry.to_bytes().into())
                .await
                .unwrap();
        }
        (ledger, state)
    }

    #[tokio::test]
    async fn a_snapshot_is_used_only_with_a_ledger_that_extends_it() {
        let dir = tempfile::tempdir().unwrap();
        let (ledger, state) = history(dir.path(), 1, 5).await;
        let mut snapshot_writer = SnapshotWriter::new(path(dir.path()), ledger);
        snapshot_writer.advance(&state);
        assert!(snapshot_writer.writing.is_none(), "none is due yet");
        snapshot_writer.replay = REPLAY_MAX;
        snapshot_writer.advance(&state);
        snapshot_writer.writing.unwrap().join().unwrap();

        for (first, last, used) in [(1, 8, true), (1, 4, false), (2, 9, false)] {
            let (ledger, _) = history(dir.path(), first, last).await;
            let shelf = Arc::new(crate::shelf::FileShelf::new(dir.path().into()));
            let restored = ledger_io::restore(ledger, path(dir.path()), shelf)
                .await
                .unwrap();
            let seen = |state: &State| (state.head(), state.status(Pseudonym([3; 16])));
            assert_eq!(restored.as_ref().map(seen), used.then(|| seen(&state)));
        }
    }

    #[tokio::test]
    async fn a_damaged_snapshot_or_one_of_another_format_is_passed_over() {
        let dir = tempfile::tempdir().unwrap();
        let (path, (_, state)) = (path(dir.path()), history(dir.path(), 1, 5).await);
        let snapshot = Snapshot {
            state,
            fingerprint: [0; 32],
        };
        snapshot.save(&path, FORMAT + 1).unwrap();
        assert!(Snapshot::load(&path).is_none());
        snapshot.save(&path, FORMAT).unwrap();
        assert!(Snapshot::load(&path).is_some());

        let whole = fs::read(&path).unwrap();
        for at in (0..whole.len()).step_by(97) {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for bytes in [&flipped, &whole[..at]] {
                fs::write(&path, bytes).unwrap();
                assert!(Snapshot::load(&path).is_none(), "byte {at}");
            }
        }
    }
}
