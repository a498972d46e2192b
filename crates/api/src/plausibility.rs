//! Keeps watch on whether the records that the site holds are plausible as a whole.
//!
//! It looks at the store and not at the loads. So it needs no hook in any route, and a correction,
//! an erasure or a restored backup all count alike.

use std::time::{Duration, Instant};

use tamsin_client::shapes::Implausibility;
use tamsin_records::Finding;

use crate::app::App;
use crate::pools;

const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// While the records keep changing, counting them takes one part in so many of one core.
const PAUSE_PER_WORK: u32 = 50;

/// Keeps [`AppState::implausible_records`](crate::app::AppState::implausible_records) up to date.
/// While the records cannot be read, the last findings stand.
pub async fn watch(app: App) {
    let mut counted = None;
    loop {
        let began = Instant::now();
        // Taken before the count, so that a change during the count leads to another.
        let fingerprint = Some(app.site.engine().sample_fingerprint());
        if fingerprint != counted {
            let site = app.site.clone();
            match pools::bulk(move || site.engine().sample_census()).await {
                Ok(census) => {
                    publish(&app, census.findings());
                    counted = fingerprint;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot check that the records are plausible");
                    tokio::time::sleep(PAUSE_MAX).await;
                    continue;
                }
            }
        }
        tokio::time::sleep((began.elapsed() * PAUSE_PER_WORK).clamp(PAUSE_MIN, PAUSE_MAX)).await;
    }
}

fn publish(app: &App, findings: Vec<Finding>) {
    let is_implausible = !findings.is_empty();
    let shown = findings.into_iter().map(|finding| Implausibility {
        code: finding.code.into(),
        column: finding.column.map(String::from),
        detail: finding.detail,
    });
    let earlier = app.implausible_records.send_replace(Some(shown.collect()));
    if is_implausible && earlier.is_none_or(|earlier| earlier.is_empty()) {
        tracing::warn!("this site's records are implausible as a whole; `tamsin status` says how");
    }
}
