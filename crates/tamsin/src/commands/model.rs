//! `tamsin model`.

use std::time::Duration;

use anyhow::{Context, Result};
use tamsin_client::shapes::{Decision, Model, NamedPlan, Network, Presence, Switch};
use tamsin_client::{Client, retry};
use tamsin_protocol::TrainingPlan;
use tamsin_worker::Identity;

use super::proposals::made;
use super::score::{self, ScoreArgs};
use super::training_plan::PlanArgs;
use crate::exit::Exit;
use crate::progress;
use crate::target::{PATIENCE, Target};

const POLL_EVERY: Duration = Duration::from_millis(500);

/// Change the learner, features or seed of a live federation
///
/// A candidate trains beside the model that serves, every erasure applies to both, and nothing
/// changes for patients until you switch.
///
/// Proposing and switching each need other hospitals' approval. Short of that, they print a
/// proposal's id and exit with 3.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tamsin model propose net --features new.toml\n  tamsin model switch net --wait"
)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show what serves, and which sites have yet to train the candidate
    Status(Target),
    /// Start to train a candidate. What you do not name stays as it is in the model that serves
    Propose {
        #[command(flatten)]
        target: Target,
        #[command(flatten, next_help_heading = "Model")]
        plan: Box<PlanArgs>,
    },
    /// Judge the candidate beside the model that serves, on this hospital's held-out patients
    ///
    /// The candidate is the whole federation's, as this hospital would serve it. Reports AUROC,
    /// calibration and alerts for both. Nothing is stored.
    Score {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        score: ScoreArgs,
    },
    /// Serve the candidate and delete the old model's checkpoints
    Switch {
        #[command(flatten)]
        target: Target,
        /// First wait until every site is ready
        #[arg(long)]
        wait: bool,
        /// Go on without the sites that are not ready; each serves what it has trained so far
        // Off by default. With it, one hospital that cannot train the candidate does not hold up
        // the rest; that gain was not measured. It is off because the new model then lacks part or
        // all of that hospital's records. Turn it on if the hospital will not be ready in time. See
        // journal/changing-the-model.md.
        #[arg(long, conflicts_with = "wait")]
        force: bool,
    },
    /// Drop the candidate and delete its checkpoints
    Abandon(Target),
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let (Action::Status(target)
    | Action::Propose { target, .. }
    | Action::Score { target, .. }
    | Action::Switch { target, .. }
    | Action::Abandon(target)) = &args.action;
    let site = match args.action {
        Action::Status(_) => target.any_site().await?,
        _ => target.site().await?,
    };
    let now = retry(PATIENCE, || site.model()).await?;
    let model = match args.action {
        Action::Status(_) => now,
        Action::Score { score, .. } => return score::run(&site, &score, args.json).await,
        Action::Propose { plan, .. } => {
            let network: Network = retry(PATIENCE, || site.get("/v1/network")).await?;
            let sites = network.sites.iter();
            let hospitals = sites.filter(|site| site.state != Presence::Removed).count();
            let plan = plan.plan(Some(now.serving.plan.into()), hospitals)?.into();
            made(retry(PATIENCE, || site.propose(&plan)).await?, args.json)?
        }
        Action::Switch { wait, force, .. } => {
            made(switch(&site, now, wait, force).await?, args.json)?
        }
        Action::Abandon(_) => retry(PATIENCE, || site.abandon()).await?,
    };
    if args.json {
        println!("{}", serde_json::to_string(&model)?);
    } else {
        print(&model);
    }
    Ok(())
}

async fn switch(site: &Client, mut now: Model, wait: bool, force: bool) -> Result<Decision<Model>> {
    let spec = now
        .candidate
        .as_ref()
        .context("there is no candidate; see `tamsin model propose`")?
        .spec;
    let bar = progress::bar("sites ready", Some(now.waiting_for.len() as u64));
    while let Some(first) = now.waiting_for.first().filter(|_| !force) {
        let holdup = format!("{}: {}", first.site, first.reason);
        if !wait {
            let count = now.waiting_for.len();
            return Err(Exit::TryAgain(format!(
                "{count} sites are not ready ({holdup}); use --wait, or --force"
            ))
            .into());
        }
        bar.set_message(holdup);
        tokio::time::sleep(POLL_EVERY).await;
        now = retry(PATIENCE, || site.model()).await?;
        bar.set_position(
            bar.length()
                .unwrap_or(0)
                .saturating_sub(now.waiting_for.len() as u64),
        );
    }
    bar.finish_and_clear();
    Ok(retry(PATIENCE, || site.switch(Switch { spec, force })).await?)
}

fn print(model: &Model) {
    println!("serving    {}", describe(&model.serving));
    let Some(candidate) = &model.candidate else {
        return;
    };
    println!("candidate  {}", describe(candidate));
    for straggler in &model.waiting_for {
        println!("  {:9}{}", straggler.site, straggler.reason);
    }
    if model.waiting_for.is_empty() {
        println!(
            "Every site is ready. Judge it with `tamsin model score`, and serve it with `tamsin model switch`."
        );
    }
}

fn describe(named: &NamedPlan) -> String {
    let TrainingPlan { spec, layout, .. } = named.plan.clone().into();
    let learner = Identity::in_spec(&spec).map_or(spec.learner, |identity| identity.label());
    let over = spec.base.map_or("", |_| " over the base");
    format!(
        "{:?}  {learner}{over}, seed {}, {} x {}",
        named.spec, spec.seed, layout.shards, layout.slices
    )
}
