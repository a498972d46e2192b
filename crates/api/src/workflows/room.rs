//! Keeps the number of hospitals within what the training plans' members leave room for.
//!
//! Hospitals share one bound on members, so each newcomer shrinks everybody's share. An approved
//! invitation holds a place until it is used or expires, since it needs no further consent.
//!
//! The ledger takes a signature only if nothing has been decided since the site checked. So two proposals
//! that exclude each other cannot both pass, even at the same moment. A leader of the previous release has
//! no such condition, so a site also counts the open proposals that it has signed: two majorities share a site.

use tamsin_learn::budget;
use tamsin_node::clock;
use tamsin_protocol::governance::Change;
use tamsin_protocol::{Digest, TrainingPlan};
use tamsin_site::{Error, Standing, Unsigned};
use tokio::sync::{Mutex, MutexGuard};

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

/// A proposal was found to leave room for all members.
pub struct Checked {
    /// The decisions that it was checked against, or earlier ones.
    seen: Digest,
    /// Held until the signature is in the ledger, so that the site's next check counts it.
    _turn: MutexGuard<'static, ()>,
}

impl Checked {
    /// Signs that proposal, and checks it again whenever another decision has come first.
    pub async fn sign(mut self, app: &App, unsigned: Unsigned) -> Result<Standing> {
        loop {
            let refusal = match app.site.sign(unsigned.clone(), Some(self.seen)).await {
                Err(refusal @ Error::Unavailable { .. }) => refusal,
                outcome => return Ok(outcome?),
            };
            let seen = app.site.decisions_seen().await?;
            if std::mem::replace(&mut self.seen, seen) == seen {
                return Err(refusal.into());
            }
            require_room(app, &unsigned.standing).await?;
        }
    }
}

/// Refuses an invitation or a training plan after which members would not fit. Other changes need no check.
pub async fn require_for(app: &App, proposal: &Standing) -> Result<Option<Checked>> {
    static SIGNING: Mutex<()> = Mutex::const_new(());
    if !matches!(
        proposal.ballot.proposal.change,
        Change::Invite(_) | Change::Train(_)
    ) {
        return Ok(None);
    }
    let _turn = SIGNING.lock().await;
    let seen = app.site.decisions_seen().await?;
    require_room(app, proposal).await?;
    Ok(Some(Checked { seen, _turn }))
}

async fn require_room(app: &App, proposal: &Standing) -> Result<()> {
    // These are read before the plans in force, so that one which passes meanwhile is in either.
    let mut others = app.site.proposals().await?;
    others.retain(|other| other.id != proposal.id);
    let is_open_and_signed =
        |other: &Standing| other.missing.is_some() && other.ballot.has(app.site.config().id);
    let (most, newcomers, remedy) = match (&proposal.ballot.proposal.change, &proposal.plan) {
        (Change::Invite(_), _) => {
            let signed = others.iter().filter(|other| is_open_and_signed(other));
            let mut plans = Vec::from_iter(signed.filter_map(|other| other.plan.clone()));
            plans.extend(app.site.plans().await?.iter().cloned());
            (
                limit_of(plans).await?,
                1,
                "First switch to fewer shards or a smaller model with `tamsin model propose`, abandon \
             the candidate if that is the larger, or remove a hospital. A candidate or an open invitation \
             that this site has approved counts until its proposal is withdrawn",
            )
        }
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
            && (other.missing.is_none() || is_open_and_signed(other))
            && other.joined.is_none()
            && clock::wall_ms() < proposal.expires_ms
    };
    let invited = others.iter().filter(holds_a_place).count();
    let hospitals = app.site.hospitals().await? + invited + newcomers;
    if hospitals > most as usize {
        return Err(Refusal::Invalid(format!(
            "the model's members fit at most {most} hospitals, and there would be {hospitals}, \
             counting {invited} approved invitations that are still unused. {remedy}"
        )));
    }
    Ok(())
}
