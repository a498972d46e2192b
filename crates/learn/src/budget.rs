//! Holds a hospital's members to the training plan's [`Budget`].
//!
//! A proposal is checked by [`propose`]. The hospital that makes members and each one that receives
//! them then use the same [`Meter`], so what an honest site sends is never refused. Hubs see only
//! sealed bytes, and check those.

use tamsin_protocol::{Budget, Layout, Part, Parts};

use crate::ensemble::read_member;
use crate::{Error, Learner};

/// By default a hospital may choose this many times the federation's shards.
const SLACK: u32 = 4;

/// The part of a plan's `budget` that each hospital may use while there are so many. A site serves
/// only its own of members that stay at home, so their budget is not divided.
pub fn in_force(learner: &dyn Learner, budget: Budget, hospitals: usize) -> Budget {
    let is_shared = learner.blending().shared;
    budget.among(if is_shared { hospitals } else { 1 })
}

/// The budget of a plan that does not ask for another.
pub fn usual(learner: &dyn Learner, layout: Layout) -> Budget {
    if learner.blending().shared {
        return learner
            .member_cost()
            .times(layout.shards)
            .times(SLACK)
            .among(1);
    }
    // Trees grow with a hospital's records, so the sample's size says little of what they need.
    Budget {
        relay_bytes: 0,
        ..Budget::WHOLE
    }
}

/// Refuses a plan whose members would not fit its `budget` at so many hospitals.
pub fn propose(
    learner: &dyn Learner,
    layout: Layout,
    budget: Budget,
    hospitals: usize,
) -> Result<(), Error> {
    let needed = learner.member_cost().times(layout.shards);
    let require = |budget: Budget, whose: &str, remedy: &str| {
        budget.spend(needed).map(drop).map_err(|overrun| {
            Error::ModelSpec(format!(
                "a hospital's {} members do not fit {whose}: {overrun}. Choose fewer shards or {remedy}",
                layout.shards
            ))
        })
    };
    let share = in_force(learner, Budget::WHOLE, hospitals);
    let whose = format!("the most that any plan can give each of {hospitals} hospitals");
    require(share, &whose, "a smaller model")?;
    require(budget, "the plan's budget", "a larger budget")
}

/// The most hospitals that have room for a plan's members. Nothing if any number has.
pub fn hospitals_max(learner: &dyn Learner, layout: Layout) -> Option<u32> {
    let (needed, whole) = (learner.member_cost().times(layout.shards), Budget::WHOLE);
    let room = [
        whole.relay_bytes.checked_div(needed.relay_bytes),
        whole.memory_bytes.checked_div(needed.memory_bytes),
        whole.operations.checked_div(needed.operations),
    ];
    let most = room.into_iter().flatten().min()?;
    u32::try_from(most)
        .ok()
        .filter(|_| learner.blending().shared)
}

/// What is left of one hospital's budget, as its members are charged in order.
pub struct Meter(pub Budget);

impl Meter {
    /// Charges a member if it fits. `cost` reads it, and is asked only if its bytes fit.
    pub fn charge(
        &mut self,
        member: &Part,
        is_shared: bool,
        cost: impl FnOnce(&Part) -> Result<Budget, Error>,
    ) -> Result<(), Error> {
        let relayed = Budget::relaying(if is_shared { member.relayed_bytes() } else { 0 });
        self.0 = self.0.spend(relayed)?.spend(cost(member)?)?;
        Ok(())
    }
}

/// Drops those of a hospital's own members that do not fit its `budget`, and gives the shard and
/// the reason of each.
pub fn trim(learner: &dyn Learner, budget: Budget, members: &mut Parts) -> Vec<(u32, Error)> {
    let (mut meter, mut reasons) = (Meter(budget), Vec::new());
    for (parts, is_shared) in [(&mut members.shared, true), (&mut members.home, false)] {
        parts.retain(|part| {
            let charged = meter.charge(part, is_shared, |part| learner.serving_cost(part));
            let fits = charged.is_ok();
            let shard = read_member(part).ok().map(|member| member.shard);
            reasons.extend(shard.zip(charged.err()));
            fits
        });
    }
    reasons
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::ModelSpec;

    use super::*;
    use crate::{default_spec, learner};

    #[test]
    fn a_plan_that_fits_one_hospital_is_refused_for_more_than_hubs_can_relay() {
        let spec = default_spec("mlp", 1).unwrap();
        let settings = "width = 4096\nepochs = 1\nbatch_rows = 32\nlearning_rate = 0.01".into();
        let wide = learner(&ModelSpec { settings, ..spec }).unwrap();
        let layout = Layout {
            shards: 20,
            slices: 50,
        };
        let verdict = |hospitals| propose(&*wide, layout, usual(&*wide, layout), hospitals);
        verdict(2).unwrap();
        let refusal = verdict(16).unwrap_err().to_string();
        assert!(refusal.contains("each of 16 hospitals"), "{refusal}");

        let most = hospitals_max(&*wide, layout).unwrap() as usize;
        assert!(verdict(most).is_ok() && verdict(most + 1).is_err());
    }

    #[test]
    fn all_hospitals_together_never_pass_the_whole() {
        let mlp = learner(&default_spec("mlp", 1).unwrap()).unwrap();
        for hospitals in 1..500 {
            let each = in_force(&*mlp, Budget::WHOLE.times(9), hospitals as usize);
            Budget::WHOLE.spend(each.times(hospitals)).unwrap();
        }
    }
}
