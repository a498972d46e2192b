//! Tells the operator when a site loses a hub or stops predicting, and when the leader's clock is off.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tamsin_node::clock::wall_ms;
use tamsin_protocol::{Answer, Query};
use tokio::time::{Instant, sleep};

use crate::Site;

/// A hub that is back within this time is not worth a word.
const GRACE: Duration = Duration::from_secs(3);
/// A site dials twice a second, so it repeats a cause only this often.
const REPEAT_EVERY: Duration = Duration::from_secs(600);
/// Causes may alternate, so even a new one waits this long.
const NEW_CAUSE_AFTER: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const FIRST_CLOCK_CHECK_AFTER: Duration = Duration::from_secs(10);
/// Two clocks that are further apart than this are not merely unsynchronised.
pub const CLOCK_GAP_MAX: Duration = Duration::from_secs(300);

/// The hubs to which the site has no link, by number.
#[derive(Default)]
pub(crate) struct Unreachable(Mutex<BTreeMap<u8, Outage>>);

struct Outage {
    since: Instant,
    cause: String,
    /// The cause that was last logged, and when.
    logged: Option<(String, Instant)>,
}

impl Unreachable {
    pub fn note_failure(&self, hub: u8, cause: String) {
        let mut outages = self.outages();
        let outage = outages.entry(hub).or_insert_with(|| Outage {
            since: Instant::now(),
            cause: String::new(),
            logged: None,
        });
        outage.cause.clone_from(&cause);
        let is_due = match &outage.logged {
            None => outage.since.elapsed() >= GRACE,
            Some((logged, at)) if *logged == cause => at.elapsed() >= REPEAT_EVERY,
            Some((_, at)) => at.elapsed() >= NEW_CAUSE_AFTER,
        };
        if is_due {
            outage.logged = Some((cause.clone(), Instant::now()));
            drop(outages);
            tracing::warn!(hub, cause, "this site cannot reach a hub");
        }
    }

    pub fn note_link(&self, hub: u8) {
        let ended = self.outages().remove(&hub);
        if ended.is_some_and(|outage| outage.logged.is_some()) {
            tracing::info!(hub, "this site has reached that hub again");
        }
    }

    /// The cause of each outage that has outlasted the grace, by the hub's name.
    pub fn causes(&self) -> BTreeMap<String, String> {
        (self.outages().iter())
            .filter(|(_, outage)| outage.since.elapsed() >= GRACE)
            .map(|(hub, outage)| (format!("hub-{hub}"), outage.cause.clone()))
            .collect()
    }

    fn outages(&self) -> MutexGuard<'_, BTreeMap<u8, Outage>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Logs when predictions stop and resume. A site that has yet to serve has nothing to report.
pub(crate) async fn watch_predictions(site: Site) {
    let mut was_serving = None;
    loop {
        sleep(LOOK_EVERY).await;
        let refusal = site.serving.predict(|_| ()).err();
        match (was_serving, &refusal) {
            (None, Some(_)) => continue,
            (Some(true), Some(reason)) => {
                tracing::warn!(%reason, "the federation's model has stopped answering at this site");
            }
            (None | Some(false), None) => {
                tracing::info!("the federation's model answers at this site")
            }
            _ => {}
        }
        was_serving = Some(refusal.is_none());
    }
}

/// Deadlines and certificates go by the leader's clock, and only another machine can notice it.
pub(crate) async fn watch_leaders_clock(site: Site) {
    loop {
        sleep(FIRST_CLOCK_CHECK_AFTER).await;
        let Ok(Answer::Backlog(backlog)) = site.ask(Query::Backlog).await else {
            continue;
        };
        let ahead_seconds = (backlog.as_of_ms as i64 - wall_ms() as i64) / 1000;
        if ahead_seconds.unsigned_abs() > CLOCK_GAP_MAX.as_secs() {
            tracing::warn!(
                ahead_seconds,
                "the leading hub's clock differs from this site's; set whichever is wrong, since \
                 deadlines and certificates go by the hub's"
            );
        }
        sleep(REPEAT_EVERY).await;
    }
}
