//! `tamsin evaluate`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tamsin_client::shapes::MAX_IDS;
use tamsin_client::{Client, retry};
use tamsin_evaluation::{Cohort, Scored, Settings, evaluate, train_pooled};
use tamsin_learn::Model;
use tamsin_lineage::Course;
use tamsin_node::SiteConfig;
use tamsin_protocol::{Digest, Token};
use tamsin_records::{Labels, Row, Stay, read_file};

use crate::exit::Exit;
use crate::progress;
use crate::target::{PATIENCE, Target};

const STAYS_A_REQUEST: usize = 200;

/// Judge the served model on patients that it was not trained on
///
/// Reports AUROC, AUPRC, calibration, and the 2019 PhysioNet challenge's utility and the alert rate at a
/// threshold, with intervals from resampling patients. The HTML and the JSON also have them by hospital, sex and age.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tamsin evaluate net records/held-out.parquet --compare records --html report.html"
)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Labelled records: a file or folder for each hospital, which the report calls by its name
    #[arg(required = true)]
    held_out: Vec<PathBuf>,
    /// The risk at which an hour raises an alert
    #[arg(long, default_value_t = 0.03)]
    threshold: f64,
    /// How many times to resample the patients
    #[arg(long, value_name = "N", default_value_t = 400, value_parser = clap::value_parser!(u32).range(40..=100_000))]
    resamples: u32,
    /// Compare with the same federation retrained from nothing, and with the same learner on all records pooled
    ///
    /// FOLDER has what was loaded, as site-1.parquet, site-2.csv, site-3/ and so on; erased patients are left
    /// out. This is for test federations: SITE must be the folder of all the nodes, since it needs their keys.
    #[arg(long, value_name = "FOLDER")]
    compare: Option<PathBuf>,
    /// Write a report with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print all the findings as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let Args { target, threshold, resamples, .. } = args;
    ensure!((0.0..=1.0).contains(&threshold), "the threshold is a risk, from 0 to 1");
    let mut cohort = Cohort::default();
    for path in &args.held_out {
        cohort.add(path.file_stem().unwrap_or(path.as_os_str()).to_string_lossy().into(), read(path)?);
    }
    let site = target.site().await?;
    let (version, risks) = ask(&site, cohort.stays()).await?;
    let mut models = vec![Scored { name: "served".into(), risks }];
    if let Some(records) = &args.compare {
        let course = retry(PATIENCE, || site.model()).await?.serving.course.into();
        let hospitals = hospitals(&target, records, course).await?;
        for (name, model) in [("retrained", retrained(&hospitals)?), ("pooled", pooled(&hospitals)?)] {
            let risks = cohort.stays().par_iter().flat_map_iter(|stay| model.risks(&stay.rows)).collect();
            models.push(Scored { name: name.into(), risks });
        }
    }

    let evaluation = evaluate(&cohort, version.to_string(), &models, Settings { threshold, resamples });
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

fn read(path: &Path) -> Result<Vec<Stay>> {
    Ok(read_file(path, Labels::Required).with_context(|| path.display().to_string())?.stays)
}

/// The site's risk for every row, all by one version.
async fn ask(site: &Client, stays: &[Stay]) -> Result<(Digest, Vec<f64>)> {
    let bar = progress::bar("stays scored", Some(stays.len() as u64));
    let (mut version, mut risks) = (None, Vec::new());
    for stays in stays.chunks(STAYS_A_REQUEST) {
        let answer = retry(PATIENCE, || site.predict_stays(stays)).await?;
        if *version.get_or_insert(answer.model_version) != answer.model_version {
            return Err(Exit::TryAgain(
                "the model changed meanwhile; wait for loads and erasures to settle".into(),
            )
            .into());
        }
        risks.extend(answer.risks);
        bar.inc(stays.len() as u64);
    }
    Ok((version.context("there are no held-out records")?, risks))
}

/// A site, and the stays that it holds.
struct Hospital {
    config: SiteConfig,
    course: Course,
    stays: Vec<(Token, Stay)>,
}

async fn hospitals(
    target: &Target,
    records: &Path,
    course: tamsin_protocol::Course,
) -> Result<Vec<Hospital>> {
    let federation = Some(target.folder())
        .filter(|folder| folder.join("cluster.json").exists())
        .context("--compare needs SITE to be the folder that `tamsin init` made")?;
    let entries = std::fs::read_dir(records).with_context(|| format!("cannot read {}", records.display()))?;
    let paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    // One learner for all, so that they share its workers.
    let (sites, mut hospitals) = (target.sites()?, Vec::new());
    let learner = tamsin_worker::learner(&course.recipe, Some(&federation.join(sites[0].name())))?;
    for site in &sites {
        let config = SiteConfig::open(&federation.join(site.name()))?;
        let mut stays = Vec::new();
        for path in paths.iter().filter(|path| path.file_stem().is_some_and(|stem| stem == site.name())) {
            stays.extend(still_held(site, read(path)?).await?);
        }
        let stays: Vec<_> =
            stays.into_iter().map(|stay| (config.token_key.token(&stay.patient), stay)).collect();
        let (found, held) = (rows(&stays), site.status().await?.records);
        ensure!(
            found == held,
            "{} holds {held} records, but {} has {found} of them",
            site.name(),
            records.display()
        );
        let layout = config.layout.unwrap_or(course.layout);
        hospitals.push(Hospital {
            config,
            stays,
            course: Course { recipe: course.recipe.clone(), learner: learner.clone(), layout },
        });
    }
    Ok(hospitals)
}

async fn still_held(site: &Client, stays: Vec<Stay>) -> Result<impl Iterator<Item = Stay>> {
    let mut placements = Vec::new();
    for stays in stays.chunks(MAX_IDS) {
        let patients: Vec<_> = stays.iter().map(|stay| stay.patient.clone()).collect();
        placements.extend(retry(PATIENCE, || site.placements(&patients)).await?);
    }
    Ok(stays.into_iter().zip(placements).filter(|(_, places)| !places.is_empty()).map(|(stay, _)| stay))
}

fn rows(stays: &[(Token, Stay)]) -> u64 {
    stays.iter().map(|(_, stay)| stay.rows.len() as u64).sum()
}

fn retrained(hospitals: &[Hospital]) -> Result<Arc<dyn Model>> {
    let bar = progress::bar("records retrained", Some(hospitals.iter().map(|it| rows(&it.stays)).sum()));
    let contribute = |Hospital { config, course, stays }: &Hospital| {
        let stays = stays.iter().map(|(token, stay)| (*token, stay));
        Ok(Arc::new(course.retrain(config.id, config.secret, stays, |rows| bar.inc(rows))?))
    };
    let contributions = hospitals.par_iter().map(contribute).collect::<Result<Vec<_>>>()?;
    let learner = &hospitals[0].course.learner;
    Ok(learner.model(&learner.merger().merge(&contributions)?)?)
}

fn pooled(hospitals: &[Hospital]) -> Result<Arc<dyn Model>> {
    // In order of token, which is as good as shuffled.
    let mut stays: Vec<_> = hospitals.iter().flat_map(|hospital| &hospital.stays).collect();
    stays.sort_by_key(|(token, _)| *token);
    let stays: Vec<&[Row]> = stays.into_iter().map(|(_, stay)| stay.rows.as_slice()).collect();
    let Course { recipe, learner, .. } = &hospitals[0].course;
    let bar = progress::bar("records trained pooled", None);
    Ok(match recipe.learner.as_str() {
        "curvature" => tamsin_learn::curvature::pooled(recipe, &stays)?,
        _ => train_pooled(&**learner, &stays, |rows| bar.inc(rows))?,
    })
}
