//! `tamsin model score`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::CandidatePrediction;
use tamsin_client::{Client, retry};
use tamsin_evaluation::{Scored, Settings, evaluate};
use tamsin_records::Stay;

use super::evaluate::ask;
use crate::exit::Exit;
use crate::held_out::read_cohort;
use crate::target::PATIENCE;

/// Each request gathers the candidate afresh, so they are large.
const STAYS_A_REQUEST: usize = 2_000;
const RESAMPLES: u32 = 400;

#[derive(clap::Args)]
pub struct ScoreArgs {
    /// Labelled records of patients who were never loaded. They go only to this hospital's site
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    data: Vec<PathBuf>,
    /// The risk at which an hour raises an alert
    #[arg(long, default_value_t = 0.03)]
    threshold: f64,
    /// Write a report with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

pub async fn run(site: &Client, args: &ScoreArgs, json: bool) -> Result<()> {
    let (threshold, resamples) = (args.threshold, RESAMPLES);
    ensure!(
        (0.0..=1.0).contains(&threshold),
        "the threshold is a risk, from 0 to 1"
    );
    let site = &retry(PATIENCE, || site.with_further_columns()).await?;
    let cohort = read_cohort(site, std::slice::from_ref(site), &args.data).await?;
    let candidate = ask_candidate(site, cohort.stays()).await?;
    let (version, served) = ask(&[(site, cohort.stays())]).await?;
    let models = [("served", served), ("candidate", candidate.risks)].map(|(name, risks)| Scored {
        name: name.into(),
        risks,
    });
    let settings = Settings {
        threshold,
        resamples,
    };
    let evaluation = evaluate(&cohort, version.to_string(), &models, settings);
    if json {
        let mut findings = serde_json::to_value(&evaluation)?;
        findings["candidate_version"] = candidate.candidate_version.to_string().into();
        findings["candidate_without"] = candidate.without.into();
        println!("{findings}");
    } else {
        println!("{evaluation}");
        if !candidate.without.is_empty() {
            let sites = candidate.without.join(", ");
            println!("The candidate lacks the parts of {sites}; see `tamsin model status`.");
        }
    }
    if let Some(path) = &args.html {
        std::fs::write(path, evaluation.html())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// A risk for every row, all by one state of the candidate.
async fn ask_candidate(site: &Client, stays: &[Stay]) -> Result<CandidatePrediction> {
    let mut all: Option<CandidatePrediction> = None;
    for stays in stays.chunks(STAYS_A_REQUEST) {
        let more = retry(PATIENCE, || site.try_candidate(stays)).await?;
        match &mut all {
            None => all = Some(more),
            Some(all) if all.candidate_version == more.candidate_version => {
                all.risks.extend(more.risks)
            }
            Some(_) => {
                let reason =
                    "the candidate changed meanwhile; wait for loads and erasures to settle";
                return Err(Exit::TryAgain(reason.into()).into());
            }
        }
    }
    all.context("there are no held-out records")
}
