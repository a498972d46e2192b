//! What `tamsin model propose` says of a plan's layout and rule.

use anyhow::Result;
use tamsin_client::shapes::{Network, Presence};
use tamsin_protocol::TrainingPlan;

use super::RECORDS_A_PATIENT;
use super::accuracy::COST_MAX;
use super::gaps::{Gap, MLP_SETTINGS};
use crate::commands::training_plan::time_serving_while_retraining;

/// Some lines about a plan that has members, and none about any other.
pub fn on(plan: &TrainingPlan, network: &Network) -> Result<Vec<String>> {
    let present = network
        .sites
        .iter()
        .filter(|site| site.state != Presence::Removed);
    let patients: Vec<u64> = present.map(|site| site.patients).collect();
    let hospitals = patients.len().max(1) as u32;
    let records = patients.iter().sum::<u64>() * RECORDS_A_PATIENT / u64::from(hospitals);
    let refusals = super::refusals::outline(plan, hospitals, Some(records).filter(|&it| it > 0))?;
    if plan.spec.base.is_none() {
        return Ok(refusals);
    }
    let is_shared = tamsin_worker::learner(&plan.spec, None)?.blending().shared;

    let mut lines = Vec::new();
    if records > 0 && plan.spec.learner == "trees" {
        let verdict = super::trees::verdict(records).join(" ");
        lines.push(format!("Trees {verdict}"));
    } else if records > 0 {
        let shard_records = records / u64::from(plan.layout.shards.max(1));
        let gap = Gap::nearest(hospitals, shard_records, plan.layout.slices, is_shared);
        lines.push(format!(
            "A shard would have about {shard_records} records. The nearest layout that was measured lay"
        ));
        lines.extend(gap.describe());
        let least = Gap::nearest(hospitals, records, 1, is_shared);
        if gap.worst() > COST_MAX.max(least.worst()) {
            let settings = if plan.spec.learner == "mlp" {
                MLP_SETTINGS
            } else {
                ""
            };
            let flags = format!("--shards 1 --slices 1 --weight {} {settings}", least.weight);
            lines.push(format!(
                "With `{}` it was {:.1}. `tamsin plan` says whether erasures would keep up.",
                flags.trim_end(),
                least.worst()
            ));
        }
    }
    match time_serving_while_retraining(&plan.spec) {
        None => lines.extend(refusals),
        Some(duration) => lines.push(format!(
            "The members serve through a storm, but an erasure's fence and purge wait for their \
             retraining, for {duration} at most."
        )),
    }
    lines.push("Before the switch, take the weight that `tamsin model score` suggests.".into());
    Ok(lines)
}
