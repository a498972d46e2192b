//! How far each site has come with the candidate.
//!
//! This is advice for an operator, and nothing rests on it. So it is kept in memory, and sites keep
//! repeating it.

use std::collections::BTreeMap;

use tamsin_protocol::{Millis, Progress, SiteId};
use tamsin_state::State;

use crate::samples::Samples;

/// A report is forgotten after this long, since its site may have gone or lost its disk.
const STALE_MS: Millis = 5_000;
const TROUBLE_CHARS_MAX: usize = 500;

#[derive(Default)]
pub(crate) struct Reports {
    progress: BTreeMap<SiteId, (Millis, Progress)>,
    pub(crate) samples: Samples,
}

impl Reports {
    pub(crate) fn hear(&mut self, now: Millis, site: SiteId, progress: &Progress) {
        let trouble = progress
            .trouble
            .as_ref()
            .map(|text| text.chars().take(TROUBLE_CHARS_MAX).collect());
        self.progress.insert(
            site,
            (
                now,
                Progress {
                    trouble,
                    ..*progress
                },
            ),
        );
    }

    pub(crate) fn changeover(&self, now: Millis, state: &State) -> Vec<(SiteId, Option<Progress>)> {
        let plans = state.plans();
        let candidate = plans.candidate.as_ref().map(|plan| plan.spec.name());
        let progress = |site| {
            let (heard_at, progress) = self.progress.get(&site)?;
            (now < heard_at + STALE_MS && Some(progress.candidate) == candidate)
                .then(|| progress.clone())
        };
        let members = state
            .members()
            .filter(|(_, member)| candidate.is_some() && !member.removed);
        members.map(|(site, _)| (site, progress(site))).collect()
    }
}
