//! The ordered log that the hubs share. Entries are opaque bytes, numbered from 1.
//!
//! Consensus hides behind [`Ledger`], whose writes are all compare-and-swap. Every hub keeps the
//! whole log in a local archive. For a single hub that archive *is* the ledger; several hubs agree
//! on each next entry through etcd.

mod archive;
pub mod backup;
mod checked;
mod conversation;
mod embedded;
mod error;
mod etcd;
mod scrub;
mod settings;
mod stamp;
mod witness;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::mpsc;

pub use conversation::Conversation;
use embedded::Embedded;
pub use error::Error;
use etcd::Etcd;
pub use scrub::Integrity;
pub use settings::{Address, Backend, External, Member, Settings, Tls};
pub use stamp::{
    has_copied_stamp, is_stamped_current, keep_stamping, revoke as revoke_stamp, stamp_as_current,
};
pub use witness::{WitnessFile, open_in_memory};

/// The longest entry that a ledger accepts. A longer one gets [`Error::TooLarge`], and nothing is
/// written.
pub const ENTRY_BYTES_MAX: usize = 32 << 20;

/// A hash of a whole log. Two logs with the same one have the same entries.
pub type Fingerprint = [u8; 32];

/// How a compare-and-swap ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is durable on a quorum.
    Written,
    /// The log is not as the writer thought, and nothing was written.
    Overtaken,
}

/// A stretch of the log. It may be stale, but is never wrong.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// Committed entries from the log index asked for: a few megabytes' worth at most, but at least
    /// one if `length` reaches that log index.
    pub entries: Vec<Bytes>,
    /// How many entries the log has.
    pub length: u64,
    /// Changes with every append and touch, and all through a large append, which tells a follower
    /// that the leader is alive.
    pub heartbeat: u64,
}

/// What each hub's own disk and line would add to a write, if it led.
#[derive(Clone, Debug)]
pub struct Delays {
    /// The time of a sync at this hub, and of a round trip to a quorum of the hubs.
    pub own_ms: u64,
    /// The other hubs that vote, and are willing to lead.
    pub others: Vec<OtherHub>,
}

/// What another hub has last reported.
#[derive(Clone, Copy, Debug)]
pub struct OtherHub {
    /// Its number.
    pub hub: u8,
    /// Its [`Delays::own_ms`], and its waits for a processor on top.
    pub delay_ms: u64,
    /// See [`Ledger::report_sites_linked`].
    pub sites_linked: u32,
}

/// An append-only log with one order for all hubs.
#[async_trait]
pub trait Ledger: Send + Sync {
    /// Adds `entry` at `log_index`, if the log has exactly `log_index - 1` entries.
    ///
    /// After a [transient](Error::is_transient) error the outcome is unknown. Repeating the call is
    /// safe, and says [`Outcome::Written`] if these very bytes are at that log index.
    async fn append(&self, log_index: u64, entry: Bytes) -> Result<Outcome, Error>;

    /// Like [`Ledger::append`], but only if the [heartbeat](Page::heartbeat) is still `heartbeat`. So a
    /// hub whose reads are stale cannot take over from a leader that is alive.
    async fn claim(&self, log_index: u64, entry: Bytes, _heartbeat: u64) -> Result<Outcome, Error> {
        self.append(log_index, entry).await
    }

    /// Proves that the log had exactly `length` entries at some moment during the call, by a write
    /// that adds no entry but changes the heartbeat.
    async fn touch(&self, length: u64) -> Result<Outcome, Error>;

    /// Reads entries from log index `from` on.
    async fn read(&self, from: u64) -> Result<Page, Error>;

    /// Reads from the local disk an entry no later than the last that this hub appended or read.
    /// Blocks.
    fn archived(&self, log_index: u64) -> Result<Bytes, Error>;

    /// Names the log's first `length` entries, which [`Ledger::archived`] must be able to read.
    /// Blocks.
    fn fingerprint(&self, length: u64) -> Result<Fingerprint, Error>;

    /// How many hubs are up, caught up and voting, as last heard.
    fn voting(&self) -> u32;

    /// Whether this hub is one of those.
    fn is_voting(&self) -> bool {
        true
    }

    /// Whether this hub's own etcd member is the one that puts the writes in order, which makes this
    /// hub's writes the quickest. Nothing if the hub runs no member.
    fn orders_writes(&self) -> Option<bool> {
        None
    }

    /// Prepares for this hub to stop, so that etcd needs no election afterwards. Returns the number
    /// of the hub that should lead next, if another is fit to. Call it with no write in flight.
    async fn hand_over(&self) -> Option<u8> {
        None
    }

    /// Passes etcd's lead to the member of hub number `successor`, if this hub's member has it. Call it
    /// with no write in flight.
    async fn give_way_to(&self, _successor: u8) {}

    /// The hubs' delays, once this one has measured its own. While it `is_resting`, it tells the others
    /// none, so that they do not hand over to it.
    fn compare_delays(&self, _is_resting: bool) -> Option<Delays> {
        None
    }

    /// Whether, since the last call, a hub has begun to make a quorum with this one although nobody
    /// could check that its disk is current, or this hub was out of touch for so long that one may have.
    /// The log may then lack entries that this hub never saw.
    fn take_warning(&self) -> bool {
        false
    }

    /// Whether enough hubs have the first `length` entries that [`Ledger::is_vouched_for`] cannot
    /// overlook their loss. A hub that has claimed the lead waits for this before it acts. Blocks.
    fn is_shared(&self, _length: u64) -> bool {
        true
    }

    /// Has this hub exchange news with the others now, since somebody waits for [`Ledger::is_shared`].
    fn hurry(&self) {}

    /// Whether the hubs' witnesses prove that nothing was lost before the entry at `log_index` that
    /// a leader had acted on. `leaders` are those that the log names as having led last. Blocks.
    fn is_vouched_for(&self, log_index: u64, leaders: &[u8]) -> bool;

    /// The log is whole, or else says what it lost. So this hub may vouch for it from now on, even
    /// if it could not vouch for its own disk when it started.
    fn trust(&self);

    /// Says whether this hub has so many entries left to apply that it could not take over. It does not
    /// count as [voting](Ledger::voting) meanwhile, though its member votes.
    fn report_behind(&self, _is_behind: bool) {}

    /// Tells the other hubs how many sites this one could serve if it led. A report that is not
    /// repeated lapses within seconds.
    fn report_sites_linked(&self, sites: u32);

    /// The most sites that another voting hub reports.
    fn sites_linked_elsewhere(&self) -> u32;

    /// Calls the other hubs that are in reach, on a matter that is not the ledger's. The hub whose line
    /// is the busiest comes last.
    async fn call_others(&self) -> Vec<Conversation> {
        Vec::new()
    }

    /// Those calls of the other hubs. Only the first to ask gets them.
    fn take_calls(&self) -> Option<mpsc::Receiver<Conversation>> {
        None
    }

    /// What the scrub has found in this hub's archive.
    fn integrity(&self) -> Integrity;
}

/// Opens the ledger, without waiting for other hubs: until it has caught up with them, its calls
/// fail with [`Error::Unavailable`]. Dropping it stops whatever it started.
pub async fn open(settings: Settings) -> Result<Arc<dyn Ledger>, Error> {
    open_marking(settings, None, None).await
}

/// Makes an entry which says that the log may have lost entries just before it.
pub type Mark = fn() -> Bytes;

/// All that a ledger needs to know of what its entries mean.
#[derive(Clone, Copy)]
pub struct Dialect {
    /// See [`open_marking`].
    pub mark: Mark,
    /// The epoch that an entry begins, if any. Each recovery from a loss begins a higher one.
    pub epoch_begun_by: fn(&[u8]) -> Option<u32>,
}

/// Like [`open`], and the ledger appends a mark whenever it is founded anew from the archives, or
/// finds that an archive had entries which it lacks. As an entry, that news is durable, reaches
/// every hub, and overtakes a writer that has noticed nothing.
///
/// Without a `witness`, the hub takes its disk for current.
pub async fn open_marking(
    settings: Settings,
    dialect: Option<Dialect>,
    witness: Option<WitnessFile>,
) -> Result<Arc<dyn Ledger>, Error> {
    let Settings { dir, backend } = settings;
    Ok(match backend {
        Backend::Embedded => Arc::new(Embedded::open(dir, witness).await?),
        Backend::Member(member) => {
            Arc::new(Etcd::with_member(dir, member, dialect, witness).await?)
        }
        Backend::External(external) => {
            Arc::new(Etcd::external(dir, external, dialect, witness).await?)
        }
    })
}

/// Runs file work off the async threads.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work)
        .await
        .map_err(|error| Error::Unavailable(error.to_string()))?
}

fn check_size(entry: &[u8]) -> Result<(), Error> {
    if entry.len() > ENTRY_BYTES_MAX {
        Err(Error::TooLarge { bytes: entry.len() })
    } else {
        Ok(())
    }
}

/// A number that this hub has not used before.
fn nonce() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_nanos() as u64
}

/// The fewest of `hubs` that make a quorum.
fn majority(hubs: usize) -> usize {
    hubs / 2 + 1
}

/// Every change under this crate's locks is made whole or not at all, so a panic elsewhere spoils
/// nothing.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
