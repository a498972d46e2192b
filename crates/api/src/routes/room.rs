//! Keeps the number of hospitals within what the training plans' members leave room for.
//!
//! Hospitals share one bound on members, so each newcomer shrinks everybody's share. An approved
//! invitation holds a place until it is used or expires, since it needs no further consent.

use tamsin_learn::budget;
use tamsin_node::clock;
use tamsin_protocol::TrainingPlan;
use tamsin_protocol::governance::Change;
use tamsin_site::Standing;

use crate::app::App;
use crate::pools;
use crate::problem::{Refusal, Result};

/// The most hospitals that the serving plan and the candidate both have room for, if there is a limit.
pub async fn hospitals_max(app: &App) -> Result<Option<u32>> {
    limit_of(app.site.plans().await?.iter().cloned().collect()).await
}

async fn limit_of(plans: Vec<TrainingPlan>) -> Result<Option<u32>> {
    let limits = pools::urgent(move || {
        let limit = |plan: &TrainingPlan| {
            let learner = tamsin_worker::learner(&plan.spec, None)?;
            Ok(budget::hospitals_max(&*learner, plan.layout))
        };
        plans
            .iter()
            .map(limit)
            .collect::<Result<Vec<_>, tamsin_learn::Error>>()
    });
    let limits = limits
        .await
        .map_err(|error| Refusal::Invalid(error.to_string()))?;
    Ok(limits.into_iter().flatten().min())
}

/// Refuses to sign an invitation or a training plan after which members would not fit.
pub async fn require_for(app: &App, proposal: &Standing) -> Result<()> {
    let (most, newcomers, remedy) = match (&proposal.ballot.proposal.change, &proposal.plan) {
        (Change::Invite(_), _) => (
            hospitals_max(app).await?,
            1,
            "First switch to fewer shards or a smaller model with `tamsin model propose`, abandon \
             the candidate if that is the larger, or remove a hospital",
        ),
        (Change::Train(_), Some(plan)) => (
            limit_of(vec![plan.clone()]).await?,
            0,
            "Choose fewer shards or a smaller model",
        ),
        _ => return Ok(()),
    };
    let Some(most) = most else {
        return Ok(());
    };
    let holds_a_place = |other: &&Standing| {
        let proposal = &other.ballot.proposal;
        matches!(proposal.change, Change::Invite(_))
            && (other.missing, other.joined) == (None, None)
            && clock::wall_ms() < proposal.expires_ms
    };
    let invited = app
        .site
        .proposals()
        .await?
        .iter()
        .filter(holds_a_place)
        .count();
    let hospitals = app.site.hospitals().await? + invited + newcomers;
    if hospitals > most as usize {
        return Err(Refusal::Invalid(format!(
            "the model's members fit at most {most} hospitals, and there would be {hospitals}, \
             counting {invited} approved invitations that are still unused. {remedy}"
        )));
    }
    Ok(())
}
