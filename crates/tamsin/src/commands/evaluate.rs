//! `tamsin evaluate`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tamsin_client::shapes::{Network, Presence, STANDBY_WARNING, Shards};
use tamsin_client::{Client, retry};
use tamsin_evaluation::{Scored, Settings, evaluate, train_pooled, train_whole};
use tamsin_learn::{Learner, Members, Model};
use tamsin_node::SiteConfig;
use tamsin_proof::audit::{Challenge, Statement};
use tamsin_protocol::{Digest, Layout, ModelSpec, Pseudonym, TrainingPlan};
use tamsin_records::{Row, Stay, screen};
use tamsin_unlearn::Inspection;

use crate::exit::Exit;
use crate::held_out::read_cohort;
use crate::progress;
use crate::target::{PATIENCE, Target};

pub const STAYS_A_REQUEST: usize = 200;

/// Judge the served model on patients that it was not trained on
///
/// Reports AUROC, AUPRC, calibration, and the 2019 PhysioNet challenge's utility and the alert rate
/// at a threshold, with intervals from resampling patients. The HTML and the JSON also have them by
/// hospital, sex and age.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tamsin evaluate net records/held-out.parquet --retrain --html report.html"
)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Labelled records: a file or folder for each hospital, which the report calls by its name
    ///
    /// Each hospital serves a model of its own. So if SITE is a federation's folder, records named
    /// after a site, such as `site-3.parquet`, are scored by that site.
    #[arg(required = true)]
    held_out: Vec<PathBuf>,
    /// The risk at which an hour raises an alert
    #[arg(long, default_value_t = 0.03)]
    threshold: f64,
    /// How many times to resample the patients
    #[arg(long, value_name = "N", default_value_t = 400, value_parser = clap::value_parser!(u32).range(40..=100_000))]
    resamples: u32,
    /// Compare with the same federation retrained from nothing, and with the same learner on all
    /// records pooled
    ///
    /// This reads every site's records, so it is for test federations: SITE must be the folder of
    /// all the nodes.
    // Off by default. It shows what sharding and erasures cost in accuracy, and gains nothing else
    // that could be measured. It is off because no real hospital may read the others' records. Turn
    // it on in a test federation. See journal/decisions/evaluation.md.
    #[arg(long)]
    retrain: bool,
    /// Write a report with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print all the findings as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let Args {
        target,
        threshold,
        resamples,
        ..
    } = args;
    ensure!(
        (0.0..=1.0).contains(&threshold),
        "the threshold is a risk, from 0 to 1"
    );
    let (sites, site) = (target.sites()?, target.any_site().await?);
    let usual = retry(PATIENCE, || site.with_further_columns()).await?;
    let cohort = read_cohort(&usual, &sites, &args.held_out).await?;
    let mut scorers = Vec::new();
    for (name, stays) in cohort.hospitals() {
        let site = sites
            .iter()
            .find(|site| site.name() == name)
            .unwrap_or(&usual);
        scorers.push((
            retry(PATIENCE, || site.with_further_columns()).await?,
            stays,
        ));
    }
    let judges: Vec<Judge> = scorers.iter().map(|(site, stays)| (site, *stays)).collect();
    let (version, risks) = ask(&judges).await?;
    let mut models = vec![Scored {
        name: "served".into(),
        risks,
    }];
    if args.retrain {
        let plan = retry(PATIENCE, || usual.model()).await?.serving.plan.into();
        let records = Records::read(target.folder(), &usual, plan).await?;
        models.push(Scored {
            name: "retrained".into(),
            risks: records.retrained(&judges)?,
        });
        models.push(Scored {
            name: "pooled".into(),
            risks: score(&*records.pooled()?, cohort.stays()),
        });
    }

    let evaluation = evaluate(
        &cohort,
        version.to_string(),
        &models,
        Settings {
            threshold,
            resamples,
        },
    );
    if args.json {
        println!("{}", serde_json::to_string(&evaluation)?);
    } else {
        println!("{evaluation}");
    }
    if let Some(path) = &args.html {
        std::fs::write(path, evaluation.html())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// A site, and the held-out stays that it scores.
type Judge<'a> = (&'a Client, &'a [Stay]);

/// The risks as a site would give them, which leaves impossible values out.
pub fn score(model: &dyn Model, stays: &[Stay]) -> Vec<f64> {
    let risks = stays.par_iter().flat_map_iter(|stay| {
        let mut rows = stay.rows.clone();
        screen(&mut rows);
        model.risks(&rows)
    });
    risks.collect()
}

/// The sites' risks for every row, all by one version.
pub async fn ask(judges: &[Judge<'_>]) -> Result<(Digest, Vec<f64>)> {
    let total = judges.iter().map(|(_, stays)| stays.len() as u64).sum();
    let bar = progress::bar("stays scored", Some(total));
    let (mut version, mut partial, mut risks) = (None, None, Vec::new());
    let requests = (judges.iter()).flat_map(|(site, stays)| {
        stays
            .chunks(STAYS_A_REQUEST)
            .map(move |stays| (site, stays))
    });
    for (site, stays) in requests {
        let answer = retry(PATIENCE, || site.predict_stays(stays)).await?;
        if answer
            .warnings
            .iter()
            .any(|warning| warning.code == STANDBY_WARNING)
        {
            let reason = format!(
                "{} answers from its standby, so the federation's model cannot be judged now",
                site.name()
            );
            return Err(Exit::TryAgain(reason).into());
        }
        if *version.get_or_insert(answer.model_version) != answer.model_version {
            return Err(Exit::TryAgain(
                "the model changed meanwhile; wait for loads and erasures to settle".into(),
            )
            .into());
        }
        let mut warnings = answer.warnings.into_iter();
        partial = partial.or(warnings.find(|warning| warning.code == "partial_model"));
        risks.extend(answer.risks);
        bar.inc(stays.len() as u64);
    }
    if let Some(warning) = partial {
        eprintln!("warning: {}", warning.detail);
    }
    Ok((version.context("there are no held-out records")?, risks))
}

/// A test federation's records, read from its sites' own files.
struct Records {
    spec: ModelSpec,
    /// Where the commands that start workers are.
    folder: Option<PathBuf>,
    learner: Arc<dyn Learner>,
    sites: Vec<Inspection>,
    names: Vec<String>,
}

impl Records {
    async fn read(folder: &Path, witness: &Client, plan: TrainingPlan) -> Result<Self> {
        let TrainingPlan {
            spec,
            layout,
            budget,
        } = plan;
        let sites = members_in(folder, witness).await?;
        let configs = sites
            .iter()
            .map(|site| SiteConfig::open(&folder.join(site.name())));
        let configs = configs.collect::<Result<Vec<_>, _>>()?;
        // One learner for all, so that they share its workers.
        let folder = configs.first().map(|config| config.folder.clone());
        let learner = tamsin_worker::learner(&spec, folder.as_deref())?;
        let budget = tamsin_learn::budget::in_force(&*learner, budget, configs.len());
        let mut in_service = Vec::new();
        for (site, config) in sites.iter().zip(&configs) {
            // A site sets its own layout aside while that has too many shards for the budget.
            let Shards { shards } = retry(PATIENCE, || site.get("/v1/shards")).await?;
            let own = config.layout;
            let own = own.filter(|own| own.shards as usize == shards.len());
            in_service.push((own.unwrap_or(layout), left_out_at(site, &spec).await?));
        }
        let inspect = |(config, (layout, left_out)): (&SiteConfig, (Layout, Vec<Pseudonym>))| {
            let plan = tamsin_unlearn::TrainingPlan {
                spec: spec.clone(),
                learner: Arc::clone(&learner),
                layout,
                budget,
            };
            let shards = plan.shards();
            Ok(
                Inspection::read(&tamsin_site::engine_settings(config), plan, &shards)?
                    .without(left_out),
            )
        };
        let names = sites.iter().map(|site| site.name().into()).collect();
        let sites = configs
            .par_iter()
            .zip(in_service)
            .map(inspect)
            .collect::<Result<_>>()?;
        Ok(Self {
            spec,
            folder,
            learner,
            sites,
            names,
        })
    }

    /// The risks that the sites would give after training from nothing.
    fn retrained(&self, judges: &[Judge]) -> Result<Vec<f64>> {
        let bar = progress::bar("records retrained", None);
        let contribute = |site: &Inspection| Ok(site.contribution(|rows| bar.inc(rows))?.parts);
        let contributions = self
            .sites
            .par_iter()
            .map(contribute)
            .collect::<Result<Vec<_>>>()?;
        let (mut combiner, mut risks) = (self.learner.combiner(), Vec::new());
        for (site, stays) in judges {
            let own = self.names.iter().position(|name| name == site.name());
            let model = combiner.combine(&Members::among(&contributions, own)).model;
            risks.extend(score(&*model.context("the sites have no records")?, stays));
        }
        Ok(risks)
    }

    fn pooled(&self) -> Result<Arc<dyn Model>> {
        // In order of pseudonym, which is as good as shuffled.
        let mut stays: Vec<_> = self.sites.iter().flat_map(Inspection::stays).collect();
        stays.sort_by_key(|(pseudonym, _)| *pseudonym);
        let stays: Vec<&[Row]> = stays.iter().map(|(_, rows)| rows.as_slice()).collect();
        let bar = progress::bar("records trained pooled", None);
        if self.spec.learner == ModelSpec::BASE_LEARNER {
            return Ok(tamsin_learn::ridge::pooled(&self.spec, &stays)?);
        }
        let mut alone = self.spec.clone();
        alone.base = None;
        let learner = tamsin_worker::learner(&alone, self.folder.as_deref())?;
        let members = match alone.learner.as_str() {
            "mlp" => train_pooled(&*learner, &stays, |rows| bar.inc(rows))?,
            _ => train_whole(&*learner, &stays)?,
        };
        let Some(base) = self.spec.base_spec() else {
            return Ok(members);
        };
        let rows = stays.iter().map(|stay| stay.len() as u64).sum();
        let blending = self.learner.blending();
        let share = blending.weight * blending.standing(rows);
        let base = tamsin_learn::ridge::pooled(&base, &stays)?;
        Ok(tamsin_learn::blend::mix(base, members, share))
    }
}

/// The sites of the hospitals that belong to the federation now, as `witness` knows them.
async fn members_in(folder: &Path, witness: &Client) -> Result<Vec<Client>> {
    let known = Client::sites(folder)
        .context("--retrain needs SITE to be the folder that `tamsin init` made")?;
    let network: Network = retry(PATIENCE, || witness.get("/v1/network")).await?;
    let members = network.sites.iter();
    let members = members.filter(|member| member.state != Presence::Removed);
    members
        .map(|member| {
            let site = known.iter().find(|site| site.name() == member.site);
            site.cloned().with_context(|| {
                format!(
                    "--retrain needs every hospital's records, and cluster.json does not list {}",
                    member.site
                )
            })
        })
        .collect()
}

/// The patients whose records a site still has but may not train on. They wait in drafts, or are erased
/// while a member that saw them serves.
async fn left_out_at(site: &Client, spec: &ModelSpec) -> Result<Vec<Pseudonym>> {
    let set_aside = retry(PATIENCE, || site.status()).await?.patients_set_aside;
    if set_aside == 0 && spec.serve_while_retraining_ms() == 0 {
        return Ok(Vec::new());
    }
    let challenge = Challenge {
        nonce: Default::default(),
        pause_loads: false,
    };
    let statement: Statement = retry(PATIENCE, || site.post("/v1/audit", &challenge)).await?;
    Ok([statement.annex.set_aside, statement.annex.reprieved].concat())
}
