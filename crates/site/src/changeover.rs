//! Tells the leading hub how training of a candidate is going.

use std::time::Duration;

use tamsin_protocol::{Progress, Query};

use crate::Site;
use crate::work::spawn_blocking;

const REPORT_EVERY: Duration = Duration::from_secs(1);

const NO_RECORDS: &str = "the new model is not ready, because this hospital has no records, and could not \
                          answer without a base or the others' members";

pub(crate) async fn report_progress(site: Site) {
    // The candidates beside which the site has been seen to answer, and to have a lease.
    let (mut has_answered_beside, mut was_leased_beside) = (None, None);
    loop {
        tokio::time::sleep(REPORT_EVERY).await;
        let status = site.engine.status();
        if let Some(candidate) = status.candidate {
            // A site with no records has trained them all without ever starting the learner.
            let plan = site.engine.candidate_plan();
            let Some(plan) = plan.filter(|plan| plan.spec.name() == candidate) else {
                continue;
            };
            let is_leased = || site.serving.installed().is_some_and(|it| it.leased);
            let was_leased = is_leased();
            if site
                .predict(|_| ())
                .is_ok_and(|served| served.extent.without(0).is_ok())
            {
                has_answered_beside = Some(candidate);
            }
            if was_leased && is_leased() {
                was_leased_beside = Some(candidate);
            }
            // Only a site that has refused under a lease is known to have nothing to lose.
            let may_answer =
                has_answered_beside == Some(candidate) || was_leased_beside != Some(candidate);
            let has_only_own_members = plan.spec.base.is_none() && !plan.learner.blending().shared;
            let would_lose_its_model = status.records == 0 && has_only_own_members && may_answer;
            let shares_none =
                status.records == 0 || status.candidate_lacks_members || !site.config.contribute;
            let needs_others =
                shares_none && plan.spec.base.is_none() && !has_only_own_members && may_answer;
            let Ok(installed) = spawn_blocking(move || plan.learner.require_installed()).await
            else {
                continue;
            };
            let ready = status.candidate_ready && installed.is_ok() && !would_lose_its_model;
            let progress = Progress {
                candidate,
                ready,
                percent_trained: (100 * status.candidate_rows / status.records.max(1)).min(100)
                    as u8,
                trouble: status
                    .trouble
                    .or(installed.err().map(|error| error.to_string()))
                    .or(would_lose_its_model.then(|| NO_RECORDS.into()))
                    .filter(|_| !ready)
                    .or((ready && needs_others).then(|| Progress::NO_MEMBER.into())),
            };
            // A report that is lost is followed by another.
            _ = site.ask(Query::Changeover(Some(progress))).await;
            if ready {
                _ = site.give_sample_if_wanted().await;
            }
        }
    }
}
