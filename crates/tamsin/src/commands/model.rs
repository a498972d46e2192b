//! `tamsin model`.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::{Decision, Model, NamedPlan, Network, Presence, Straggler, Switch};
use tamsin_client::{Client, retry, retry_change};
use tamsin_protocol::TrainingPlan;
use tamsin_worker::Identity;

use super::plan::advice;
use super::proposals::made;
use super::score::{self, ScoreArgs};
use super::training_plan::{PlanArgs, time_serving_while_retraining};
use crate::exit::Exit;
use crate::progress;
use crate::target::{PATIENCE, Target};

const POLL_EVERY: Duration = Duration::from_millis(500);

/// Change the learner, features, seed or members' weight of a live federation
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
    ///
    /// If there is a candidate already, --weight and --serve-while-retraining change that candidate.
    Propose {
        #[command(flatten)]
        target: Target,
        #[command(flatten, next_help_heading = "Model")]
        plan: Box<PlanArgs>,
    },
    /// Judge the candidate beside the model that serves, on this hospital's held-out patients
    ///
    /// The candidate is the whole federation's, as this hospital would serve it. Reports AUROC,
    /// calibration and alerts for both. The site keeps only the two AUROCs, to warn of a worse
    /// candidate before a switch.
    ///
    /// If there are members over a base, it also compares several weights with the base alone, and
    /// suggests one. That works without a candidate too.
    Score {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        score: ScoreArgs,
    },
    /// Serve the candidate and delete the old model's checkpoints
    ///
    /// If the candidate scored worse at this hospital, it says so first, and on a terminal asks
    /// whether to go on.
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
        // journal/decisions/changing-the-model.md.
        #[arg(long, conflicts_with = "wait")]
        force: bool,
        /// Do not ask, even if the candidate scored worse
        #[arg(long)]
        yes: bool,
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
        _ => target.first_site()?,
    };
    let now = retry(PATIENCE, || site.model()).await?;
    let model = match args.action {
        Action::Status(_) => now,
        Action::Score { score, .. } => return score::run(&site, &now, &score, args.json).await,
        Action::Propose { plan, .. } => {
            let network: Network = retry(PATIENCE, || site.get("/v1/network")).await?;
            let sites = network.sites.iter();
            let hospitals = sites.filter(|site| site.state != Presence::Removed).count();
            let reweighted = now.candidate.filter(|_| plan.has_serving_terms());
            let present = reweighted.unwrap_or(now.serving).plan;
            let plan = plan.plan(Some(present.into()), hospitals)?;
            if !args.json {
                for line in advice::on(&plan, &network)? {
                    eprintln!("{line}");
                }
            }
            let plan = plan.into();
            made(
                retry_change(PATIENCE, || site.propose(&plan)).await?,
                args.json,
            )?
        }
        Action::Switch {
            wait, force, yes, ..
        } => {
            remind_of_score(&now, yes)?;
            made(switch(&site, now, wait, force).await?, args.json)?
        }
        Action::Abandon(_) => retry_change(PATIENCE, || site.abandon()).await?,
    };
    if args.json {
        println!("{}", serde_json::to_string(&model)?);
    } else {
        print(&model);
    }
    Ok(())
}

/// Says if the candidate scored worse or was not scored. Fails if a person then declines to switch.
fn remind_of_score(model: &Model, is_confirmed: bool) -> Result<()> {
    if model.candidate.is_some() && model.score.is_none() {
        eprintln!("note: this hospital has not scored the candidate; see `tamsin model score`");
    }
    let Some(warning) = model.score.and_then(|score| score.warning()) else {
        return Ok(());
    };
    eprintln!("warning: {warning}.");
    if !is_confirmed && io::stdin().is_terminal() && io::stderr().is_terminal() {
        eprint!("Switch all the same? [y/N] ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        let agrees = ["y", "yes"].contains(&answer.trim().to_lowercase().as_str());
        ensure!(agrees, "nothing was switched");
    }
    Ok(())
}

/// Why a site is not ready, and how far it has come.
fn holdup_of(straggler: &Straggler) -> String {
    match straggler.percent_trained {
        Some(percent) => format!(
            "{} ({percent}% of its records are trained)",
            straggler.reason
        ),
        None => straggler.reason.clone(),
    }
}

async fn switch(site: &Client, mut now: Model, wait: bool, force: bool) -> Result<Decision<Model>> {
    let spec = now
        .candidate
        .as_ref()
        .context("there is no candidate; see `tamsin model propose`")?
        .spec;
    loop {
        if !force {
            until_ready(site, now, wait).await?;
        }
        match retry_change(PATIENCE, || site.switch(Switch { spec, force })).await {
            Err(error) if wait && error.to_string().contains(Switch::NOT_READY) => {
                now = retry(PATIENCE, || site.model()).await?;
            }
            outcome => return Ok(outcome?),
        }
    }
}

/// Returns once every site is ready with the candidate. Without `wait`, it fails if one is not.
async fn until_ready(site: &Client, mut now: Model, wait: bool) -> Result<()> {
    let bar = progress::bar("sites ready", Some(now.waiting_for.len() as u64));
    while let Some(first) = now.waiting_for.first() {
        let holdup = format!("{}: {}", first.site, holdup_of(first));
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
    Ok(())
}

fn print(model: &Model) {
    println!("serving    {}", describe(&model.serving));
    let Some(candidate) = &model.candidate else {
        return;
    };
    println!("candidate  {}", describe(candidate));
    for straggler in &model.waiting_for {
        println!("  {:9}{}", straggler.site, holdup_of(straggler));
    }
    if let Some(warning) = model.score.and_then(|score| score.warning()) {
        println!("{warning}.");
    }
    if model.waiting_for.is_empty() {
        println!(
            "Every site is ready. Judge it with `tamsin model score`, and serve it with `tamsin model switch`."
        );
    }
}

fn describe(named: &NamedPlan) -> String {
    let TrainingPlan { spec, layout, .. } = named.plan.clone().into();
    let over = match (&spec.base, spec.weight()) {
        (_, Some(weight)) => format!(" over the base at a weight of {weight}"),
        (Some(_), None) => " over the base".into(),
        (None, None) => String::new(),
    };
    let rule = time_serving_while_retraining(&spec).map_or(String::new(), |duration| {
        format!(", serving while retraining for up to {duration}")
    });
    let learner = Identity::in_spec(&spec).map_or(spec.learner, |identity| identity.label());
    format!(
        "{:?}  {learner}{over}, seed {}, {} x {}{rule}",
        named.spec, spec.seed, layout.shards, layout.slices
    )
}
