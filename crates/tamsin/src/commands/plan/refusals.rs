//! The share of a day for which a site would refuse predictions under the default rule.

use anyhow::Result;
use tamsin_learn::blend::Blending;
use tamsin_learn::worth::{Hospital, Lineup};
use tamsin_protocol::{HANDOVER_MAX_MS, Layout, ModelSpec, Score, TrainingPlan};
use tamsin_unlearn::{Forecast, Scenario};

/// The points of AUROC that members add where the base misses a pattern.
pub const STRONG_POINTS: f64 = 10.0;

/// The part of their gain that such members were measured to give at each of [`Score::SHARES`].
const GAIN_CURVE: [f64; Score::SHARES.len()] = [0.21, 0.46, 0.74, 0.89, 0.99, 1.0, 0.96, 0.92];

/// What a hospital is taken to have until it is known: its records, and its erasures of a day.
const USUAL_RECORDS: u64 = 300_000;
const USUAL_ERASURES: f64 = 65.0;
const USUAL_CORES: u32 = 4;

/// The training speeds that [`outline`] tries, with the hours in which one core trains a hospital.
const SPEEDS: [(&str, f64); 3] = [
    ("a minute", 1.0 / 60.0),
    ("an hour", 1.0),
    ("three days", 72.0),
];

/// The members of hospitals that are all alike.
#[derive(Clone, Copy)]
pub struct Members {
    pub blending: Blending,
    pub has_base: bool,
    pub hospitals: u32,
    /// At each hospital.
    pub records: u64,
    /// What they add to the base at their best weight.
    pub points: f64,
}

impl Members {
    /// The least share of them with which a site answers, by the sites' own rule.
    pub fn share_needed(self, layout: Layout) -> f64 {
        let score = Score {
            records: self.records,
            septic_patients: 100,
            gains: GAIN_CURVE.map(|part| (10.0 * part * self.points).round() as i16),
            errors: Default::default(),
        };
        let answers_with = |share: &f64| {
            let hospital = |place| Hospital {
                is_own: place == 0,
                records: self.records,
                members: layout.shards,
                lacking: 1.0 - share,
                stalled: 0.0,
                score: Some(score),
            };
            let hospitals = Vec::from_iter((0..self.hospitals).map(hospital));
            Lineup::of(&hospitals, hospitals.len(), self.blending, self.has_base).allows_answers()
        };
        let shares = Vec::from_iter((0..=100).map(|percent| f64::from(percent) / 100.0));
        let first = shares.partition_point(|share| !answers_with(share));
        shares.get(first).copied().unwrap_or(1.0)
    }

    /// For how long a tainted member serves by default, if a shard trains in so many hours. A holder drops
    /// it with a fifth of the handover left, and keeps none whose replay is far slower.
    pub fn handover_hours(self, shard_hours: f64) -> f64 {
        let hours = HANDOVER_MAX_MS as f64 / 3_600_000.0;
        0.8 * hours * f64::from(self.has_base && shard_hours < 2.0 * hours)
    }

    /// The share of the time that is refused, by a forecast that was told the [`Self::share_needed`].
    pub fn share_refused(self, forecast: &Forecast) -> f64 {
        match self.blending.shared {
            true => forecast.time_short,
            false => forecast.time_short_at_a_hospital,
        }
    }
}

/// What `tamsin init` and `tamsin model propose` say of the default rule, before anybody knows how fast
/// the learner trains or what it adds. It is empty if the plan has no members that could be missed.
pub fn outline(plan: &TrainingPlan, hospitals: u32, records: Option<u64>) -> Result<Vec<String>> {
    let has_no_weight = plan.spec.weight().map(f64::from) == Some(0.0);
    if plan.spec.learner == ModelSpec::BASE_LEARNER || has_no_weight {
        return Ok(Vec::new());
    }
    let members = Members {
        blending: tamsin_worker::learner(&plan.spec, None)?.blending(),
        has_base: plan.spec.base.is_some(),
        hospitals: hospitals.min(Scenario::CONSORTIUM.hospitals),
        records: records.unwrap_or(USUAL_RECORDS),
        points: STRONG_POINTS,
    };
    let serving_needed = members.share_needed(plan.layout);
    let weak = Members {
        points: 0.0,
        ..members
    };
    let premise = match weak.share_needed(plan.layout) < serving_needed {
        true => {
            format!("if the members prove {STRONG_POINTS} points (none if they prove nothing), ")
        }
        false => String::new(),
    };
    let (rule, remedy) = match members.has_base {
        true => (
            "it lacks members that can matter, beyond a handover of half a minute",
            "approve --serve-while-retraining",
        ),
        false => (
            "over a tenth of the members' training is being done again",
            "leave out --no-base",
        ),
    };
    let mut lines = vec![
        format!("A site refuses predictions while {rule}."),
        format!(
            "This share of a day is refused {premise}at {USUAL_ERASURES} erasures a day and \
             {USUAL_CORES} cores for each hospital:"
        ),
    ];
    let speeds = match plan.spec.learner.as_str() {
        "trees" => vec![super::trees::speed(members.records)],
        _ => SPEEDS.map(|(time, hours)| (time.into(), hours)).into(),
    };
    for (time, full_retrain_hours) in speeds {
        let scenario = Scenario {
            hospitals: members.hospitals,
            layout: plan.layout,
            has_base: members.has_base,
            serve_while_retraining_hours: members
                .handover_hours(full_retrain_hours / f64::from(plan.layout.shards)),
            cores: USUAL_CORES,
            full_retrain_hours,
            hospitals_a_patient: 1.0,
            requests_a_day: USUAL_ERASURES * f64::from(members.hospitals),
            days: 3.0,
            storm_requests: 0,
            serving_needed,
            ..Scenario::CONSORTIUM
        };
        let refused = in_percent(members.share_refused(&scenario.forecast()));
        lines.push(format!(
            "  {refused:>5} if one core trains a hospital in {time}"
        ));
    }
    lines.push(format!(
        "To refuse none, {remedy}, or accept the loss with `min_serving_share = 0` in site.toml."
    ));
    lines.push("`tamsin plan` works this out for your own figures, with a storm.".into());
    Ok(lines)
}

/// Rounds up, so that only no refusal at all reads as none.
pub fn in_percent(share: f64) -> String {
    match 100.0 * share {
        ..=0.0 => "0%".into(),
        percent @ ..9.9 => format!("{:.1}%", (10.0 * percent).ceil() / 10.0),
        percent => format!("{:.0}%", percent.ceil().min(100.0)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_are_needed_unless_their_weight_is_slight_and_they_prove_nothing() {
        let needed = |weight, points, has_base| {
            let members = Members {
                blending: Blending::SHARED.chosen(weight),
                has_base,
                hospitals: 40,
                records: USUAL_RECORDS,
                points,
            };
            members.share_needed(Layout {
                shards: 1,
                slices: 1,
            })
        };
        assert_eq!(needed(0.05, 0.9, true), 0.0);
        assert_eq!(needed(0.05, STRONG_POINTS, true), 0.9);
        assert_eq!(needed(0.5, 0.9, true), 0.9);
        assert_eq!(needed(0.05, 0.9, false), 0.9);
    }
}
