//! Sealed samples of the candidate, on their way to a hospital that is scoring it.

use std::collections::BTreeMap;

use tamsin_protocol::sealing::{Sample, Sampling};
use tamsin_protocol::{Answer, Millis, SiteId};
use tamsin_state::State;

/// A sample is asked for, and then kept, for this long.
const KEPT_MS: Millis = 10_000;

/// For each site whose sample is wanted: since when, and the sample once it has come.
#[derive(Default)]
pub(crate) struct Samples(BTreeMap<SiteId, (Millis, Option<Box<Sample>>)>);

impl Samples {
    pub(crate) fn answer(
        &mut self,
        now: Millis,
        state: &State,
        asker: SiteId,
        sampling: &Sampling,
    ) -> Answer {
        self.0.retain(|&site, (wanted_at, sample)| {
            sample.take_if(|sample| !state.is_clean_sample(site, &sample.stamp));
            now < *wanted_at + KEPT_MS && state.belongs(site)
        });
        let waiting = self
            .0
            .get_mut(&asker)
            .filter(|(_, sample)| sample.is_none());
        match sampling {
            Sampling::IsWanted => Answer::Whether(waiting.is_some()),
            Sampling::Give(given) => {
                let kept = waiting.map(|(_, sample)| *sample = Some(given.clone()));
                Answer::Whether(kept.is_some())
            }
            &Sampling::Fetch(site) => {
                let (_, sample) = self.0.entry(site).or_insert((now, None));
                Answer::Sample(sample.clone())
            }
            Sampling::AreClean(stamps) => Answer::Whether(
                (stamps.iter()).all(|(site, stamp)| state.is_clean_sample(*site, stamp)),
            ),
        }
    }
}
