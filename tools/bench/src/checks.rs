//! A fast wrong answer is worth nothing, so every run checks what it saw against the promises.

use std::collections::HashMap;
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use tamsin_client::{Client, retry};
use tamsin_protocol::{Digest, ShardId};
use tamsin_testbed::PATIENCE;

use super::census::Held;
use super::erasures::Timeline;
use super::promises::{Promise, Violations};
use super::traffic::Sample;

const LOOKUPS_AT_ONCE: usize = 16;

pub(super) fn same_bits(samples: &[Sample], violations: &Violations) {
    let mut first = HashMap::new();
    for (sample, prediction) in samples
        .iter()
        .filter_map(|sample| Some((sample, sample.prediction()?)))
    {
        let bits = prediction.risk.to_bits();
        let same = *first
            .entry((sample.site, prediction.model_version, sample.question))
            .or_insert(bits)
            == bits;
        violations.unless(
            same && (0.0..=1.0).contains(&prediction.risk),
            Promise::OneVersionOneFunction,
        );
    }
}

/// The least span over which something was certainly behind predictions.
#[derive(Clone, Copy)]
struct Use {
    first_answered: Instant,
    last_sent: Instant,
}

fn widen<K: Eq + std::hash::Hash>(uses: &mut HashMap<K, Use>, key: K, more: Use) {
    let known = uses.entry(key).or_insert(more);
    known.first_answered = known.first_answered.min(more.first_answered);
    known.last_sent = known.last_sent.max(more.last_sent);
}

/// The checkpoints behind all the predictions of a scenario: for each site and shard, by slices and
/// digest.
#[derive(Default)]
pub(super) struct Provenance {
    shards: HashMap<(usize, ShardId), HashMap<(u32, Digest), Use>>,
    /// How many versions answered.
    pub versions: usize,
}

impl Provenance {
    /// Follows each version that answered to its contributions, and those to their checkpoints.
    pub(super) async fn trace(sites: &[Client], samples: &[Sample]) -> Result<Self> {
        let mut versions = HashMap::new();
        for (sample, prediction) in samples
            .iter()
            .filter_map(|sample| Some((sample, sample.prediction()?)))
        {
            widen(
                &mut versions,
                prediction.model_version,
                Use {
                    first_answered: sample.ended,
                    last_sent: sample.sent,
                },
            );
        }
        let mut provenance = Self {
            versions: versions.len(),
            ..Self::default()
        };

        let mut contributions = HashMap::new();
        let ask = async |(name, used)| {
            retry(PATIENCE, || sites[0].version(name))
                .await
                .map(|version| (version, used))
        };
        let mut answers = stream::iter(versions)
            .map(ask)
            .buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some((version, used)) = answers.try_next().await? {
            for slot in version.sites {
                let site = sites
                    .iter()
                    .position(|site| site.name() == slot.site)
                    .context("a version has an unlisted site")?;
                widen(&mut contributions, (site, slot.contribution), used);
            }
        }

        let ask = async |((site, name), used): ((usize, _), _)| {
            retry(PATIENCE, || sites[site].contribution(name))
                .await
                .map(|contribution| (site, contribution, used))
        };
        let mut answers = stream::iter(contributions)
            .map(ask)
            .buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some((site, contribution, used)) = answers.try_next().await? {
            for (id, shard) in contribution.all() {
                widen(
                    provenance.shards.entry((site, id)).or_default(),
                    (shard.slices, shard.checkpoint),
                    used,
                );
            }
        }
        Ok(provenance)
    }

    /// A checkpoint saw the patient if it had trained their slice and was serving before they asked
    /// to be erased.
    pub(super) fn check(&self, patient: &Held, timeline: &Timeline, violations: &Violations) {
        let shards = (patient.places.iter())
            .flat_map(|&(site, place)| place.all().map(move |it| (site, it)));
        for (site, (shard, slice)) in shards {
            for (&(slices, _), used) in self.shards.get(&(site, shard)).into_iter().flatten() {
                let tainted = slices > slice && used.first_answered < timeline.due;
                let mut fences = timeline.fenced.into_iter().chain(timeline.fenced_by);
                let used_late = fences.any(|fenced| used.last_sent > fenced);
                violations.unless(!(tainted && used_late), Promise::FencedMeansUnused);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use tamsin_client::shapes::{Placement, Prediction};
    use tamsin_records::PatientId;

    use super::super::traffic::Answer;
    use super::*;

    #[test]
    fn only_a_checkpoint_that_saw_the_patient_and_served_after_the_fence_is_a_violation() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let patient = Held {
            patient: 0,
            id: PatientId::new("p").unwrap(),
            places: vec![(
                0,
                Placement {
                    shard: 0,
                    slice: 4,
                    base_shard: None,
                },
            )],
        };
        let timeline = Timeline {
            fenced: Some(at(20)),
            ..Timeline::new(Default::default(), at(10), at(11))
        };
        for (slices, first, last, broken) in [
            (5, 1, 21, true),
            (5, 1, 19, false),
            (4, 1, 21, false),
            (5, 15, 21, false),
        ] {
            let used = Use {
                first_answered: at(first),
                last_sent: at(last),
            };
            let shards = HashMap::from([(
                (0, ShardId::Member(0)),
                HashMap::from([((slices, Digest::default()), used)]),
            )]);
            let violations = Violations::default();
            Provenance {
                shards,
                versions: 1,
            }
            .check(&patient, &timeline, &violations);
            assert_eq!(
                !violations.counts().is_empty(),
                broken,
                "{slices} slices, used from {first} to {last}"
            );
        }
    }

    #[test]
    fn one_bit_of_difference_within_a_version_is_a_violation() {
        let now = Instant::now();
        let sample = |(site, version, risk)| {
            let model_version = Digest([version; 32]);
            let prediction = Prediction {
                risk,
                model_version,
                shards_serving: 1,
                shards_total: 1,
                drivers: None,
                warnings: Vec::new(),
            };
            Sample {
                site,
                question: 0,
                due: now,
                begun: now,
                sent: now,
                ended: now,
                answer: Answer::Given(prediction),
            }
        };
        let violations = Violations::default();
        same_bits(
            &[
                (0, 1, 0.5),
                (0, 2, 0.25),
                (1, 1, 0.25),
                (0, 1, 0.5),
                (0, 1, 0.5_f64.next_up()),
            ]
            .map(sample),
            &violations,
        );
        assert_eq!(
            violations.counts(),
            BTreeMap::from([(Promise::OneVersionOneFunction, 1)])
        );
    }
}
