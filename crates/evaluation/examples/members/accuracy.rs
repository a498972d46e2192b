//! Judges hospitals on held-out patients of their own kind, against the same learner pooled.

use std::time::Instant;

use anyhow::Result;
use tamsin_learn::ridge::{self, Member};
use tamsin_learn::{Members, Model};
use tamsin_protocol::Parts;

use crate::Figures;
use crate::world::{Lab, Risks, World, mean, noise};

/// This many hospitals of each kind are judged, from the smallest to the largest.
const JUDGED: usize = 4;
const ALERT: f64 = 0.03;

pub fn measure(lab: &Lab, world: &World) -> Result<Figures> {
    let (before, after) = (lab.members(world, 0)?, lab.members(world, 1)?);
    let pooled = ridge::pooled(&lab.spec, &world.hospitals.concat())?;
    let newcomer = lab.combine(&Members::among(&before, None))?;
    let rival = |members| -> Result<_> {
        let sum = [mean_of_weights(lab, members)?.write()];
        lab.combine(&Members {
            budget: tamsin_protocol::Budget::WHOLE,
            own: None,
            others: vec![&sum],
        })
    };
    let (rival, rival_after) = (rival(&before)?, rival(&after)?);

    let (kinds, mut rows) = (world.held_out.len(), Vec::new());
    for (kind, stays) in world.held_out.iter().enumerate() {
        let risks = |model: &dyn Model| Risks::new(model, stays);
        let (pooled, newcomer) = (risks(&*pooled).auroc(), risks(&*newcomer));
        let (rival, rival_after) = (risks(&*rival), risks(&*rival_after));
        let first_stays = lab
            .tally(&[&lab.train(&world.hospitals[kind][..20])?])?
            .parts(noise(&[]));
        let settling_in = risks(&*lab.combine(&Members {
            budget: tamsin_protocol::Budget::WHOLE,
            own: Some(&first_stays),
            ..Members::among(&before, None)
        })?);
        let step = kinds * (before.len() / kinds).div_ceil(JUDGED);
        for place in (kind..before.len()).step_by(step) {
            let at = |members| lab.combine(&Members::among(members, Some(place)));
            let (served, served_after) = (risks(&*at(&before)?), risks(&*at(&after)?));
            let alone = risks(&*lab.combine(&Members::alone(&before[place]))?);
            rows.push(vec![
                ("AUROC pooled", pooled),
                ("AUROC less pooled", served.auroc() - pooled),
                ("predicted / observed", served.predicted_over_observed()),
                ("% of alerts changed", changed(&served, &served_after)),
                ("alone: AUROC less pooled", alone.auroc() - pooled),
                (
                    "newcomer with 20 stays: AUROC less pooled",
                    settling_in.auroc() - pooled,
                ),
                ("newcomer: AUROC less pooled", newcomer.auroc() - pooled),
                (
                    "newcomer: predicted / observed",
                    newcomer.predicted_over_observed(),
                ),
                ("mean of weights: AUROC less pooled", rival.auroc() - pooled),
                (
                    "mean of weights: predicted / observed",
                    rival.predicted_over_observed(),
                ),
                (
                    "mean of weights: % of alerts changed",
                    changed(&rival, &rival_after),
                ),
            ]);
        }
    }
    let average = |number: usize| {
        (
            rows[0][number].0,
            mean(rows.iter().map(|row| row[number].1)),
        )
    };
    Ok((0..rows[0].len())
        .map(average)
        .chain(costs(lab, world, &before)?)
        .collect())
}

/// What a hub would send back if it added masked members: their mean, weighted by records.
pub fn mean_of_weights(lab: &Lab, members: &[Parts]) -> Result<Member> {
    let members = members
        .iter()
        .map(|parts| lab.inspector.member(&parts.shared));
    let members = members.collect::<Result<Vec<_>, _>>()?;
    let records = mean(members.iter().map(|member| member.records as f64));
    let weighted = |member: &Member, term: usize| member.records as f64 * member.weights[term];
    let weight = |term| mean(members.iter().map(|member| weighted(member, term))) / records;
    Ok(Member {
        weights: (0..members[0].weights.len()).map(weight).collect(),
        ..members[0].clone()
    })
}

/// Alerts that came or went, for every hundred that there were.
fn changed(before: &Risks, after: &Risks) -> f64 {
    let alerts = before.0.iter().filter(|(risk, _)| *risk >= ALERT).count();
    let pairs = before.0.iter().zip(&after.0);
    let changed = pairs.filter(|(a, b)| (a.0 >= ALERT) != (b.0 >= ALERT));
    100.0 * changed.count() as f64 / alerts as f64
}

fn costs(lab: &Lab, world: &World, members: &[Parts]) -> Result<Figures> {
    let least_ms = |work: &dyn Fn()| {
        let time = |_| {
            let start = Instant::now();
            work();
            1e3 * start.elapsed().as_secs_f64()
        };
        (0..20).map(time).fold(f64::INFINITY, f64::min)
    };
    let tally = lab.tally(&[&lab.train(&world.hospitals[0])?])?;
    let seen = Members::among(members, Some(0));
    let model = lab.combine(&seen)?;
    let long_enough = world.held_out[0].iter().find_map(|stay| stay.get(..24));
    let day = long_enough.expect("some stay lasts a day");
    Ok(vec![
        ("bytes shared", members[0].shared[0].bytes().len() as f64),
        (
            "ms to make a member",
            least_ms(&|| drop(tally.parts(noise(&[])))),
        ),
        ("ms to combine", least_ms(&|| drop(lab.combine(&seen)))),
        (
            "us to predict from 24 hours",
            1e3 * least_ms(&|| _ = model.risk(day)),
        ),
        (
            "us for its drivers",
            1e3 * least_ms(&|| drop(model.drivers(day))),
        ),
    ])
}
