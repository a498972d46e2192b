//! What a hub reports of itself.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tamsin_hub_rules::Hub;
use tamsin_ledger::Ledger;
use tamsin_node::clock;
use tamsin_protocol::overview::{Backlog, Keepers};
use tamsin_protocol::{LogIndex, SiteId};

use crate::freshness::Freshness;

/// Counting the backlog may walk every open erasure, so it is done this often at most.
const COUNT_EVERY: Duration = Duration::from_millis(100);
/// The pause after a count is also this many times as long as the count took.
const COUNT_PAUSE_FACTOR: u32 = 50;
/// A driver that has posted nothing for this long has stopped, or hangs.
const STALE_AFTER: Duration = Duration::from_secs(5);

/// How a hub is doing.
#[derive(Clone, Debug)]
pub struct Health {
    /// Whether it believes that it leads.
    pub leading: bool,
    /// Whether it has read all of the ledger.
    pub caught_up: bool,
    /// Whether the ledger has confirmed that within the last seconds.
    pub is_fresh: bool,
    /// Whether it is one of the hubs that are up, caught up and voting.
    pub voting: bool,
    /// Whether the ledger was found rolled back and is not yet recovered.
    pub halted: bool,
    /// How many hubs are up, caught up and voting, as last heard.
    pub hubs_voting: u32,
    /// What the scrub has found in its copy of the ledger.
    pub integrity: tamsin_ledger::Integrity,
    /// The last entry that it has read.
    pub log_index: LogIndex,
    /// Erasures, counted as far as it has read.
    pub backlog: Backlog,
    /// The hospitals that keep copies of the ledger. Only a leader knows how they are doing.
    pub keepers: Option<Keepers>,
    /// The hospitals that are not keeping up. Only a leader knows of any.
    pub lagging_sites: Vec<SiteId>,
    /// The longest that one step of its rules has taken in the last minute or two.
    pub longest_step: Duration,
}

/// Where the driver posts its health. Anybody may ask for that, so asking costs the driver nothing.
#[derive(Clone, Default)]
pub(crate) struct Bulletin(Arc<Mutex<Option<Posted>>>);

#[derive(Clone)]
struct Posted {
    health: Health,
    at: Instant,
    recount_at: Instant,
}

impl Bulletin {
    pub(crate) fn read(&self) -> Option<Health> {
        let posted = self.posted().clone()?;
        (posted.at.elapsed() < STALE_AFTER).then_some(posted.health)
    }

    pub(crate) fn post(
        &self,
        rules: &Hub,
        ledger: &dyn Ledger,
        caught_up: bool,
        freshness: &Freshness,
        lagging_sites: &[SiteId],
        longest_step: Duration,
    ) {
        let (at, last) = (Instant::now(), self.posted().clone());
        let (backlog, recount_at) = match last {
            // A halt brings back the whole history as open, before it is known what was complete.
            Some(last) if rules.state().is_halted() => (last.health.backlog, last.recount_at),
            Some(last) if at < last.recount_at && last.health.caught_up == caught_up => {
                (last.health.backlog, last.recount_at)
            }
            _ => {
                let backlog = rules.overview(clock::now(), clock::wall_ms()).backlog();
                let pause = COUNT_EVERY.max(at.elapsed() * COUNT_PAUSE_FACTOR);
                (backlog, Instant::now() + pause.min(STALE_AFTER))
            }
        };
        let health = Health {
            leading: rules.is_leading(),
            caught_up,
            is_fresh: freshness.is_fresh(at),
            voting: ledger.is_voting(),
            halted: rules.state().is_halted(),
            hubs_voting: ledger.voting(),
            integrity: ledger.integrity(),
            log_index: rules.state().last_index(),
            backlog,
            keepers: rules.keepers(clock::now()),
            lagging_sites: lagging_sites.to_vec(),
            longest_step,
        };
        *self.posted() = Some(Posted {
            health,
            at,
            recount_at,
        });
    }

    fn posted(&self) -> MutexGuard<'_, Option<Posted>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
