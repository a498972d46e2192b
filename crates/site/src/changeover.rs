//! Tells the leading hub how training of a candidate is going.

use std::time::Duration;

use tamsin_protocol::{Progress, Query};

use crate::Site;

const REPORT_EVERY: Duration = Duration::from_secs(1);

pub(crate) async fn report_progress(site: Site) {
    loop {
        tokio::time::sleep(REPORT_EVERY).await;
        let status = site.engine.status();
        if let Some(candidate) = status.candidate {
            let progress = Progress {
                candidate,
                ready: status.candidate_ready,
                trouble: status.trouble,
            };
            // A report that is lost is followed by another.
            _ = site.ask(Query::Changeover(Some(progress))).await;
            if status.candidate_ready {
                _ = site.give_sample_if_wanted().await;
            }
        }
    }
}
