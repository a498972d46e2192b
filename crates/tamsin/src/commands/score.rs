//! `tamsin model score`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::{CandidateScore, Model, WeightEnds};
use tamsin_client::{Client, retry};
use tamsin_evaluation::{Evaluation, Measure, Scored, Settings, evaluate, weigh};
use tamsin_protocol::Digest;
use tamsin_records::Stay;

use super::evaluate::ask;
use crate::exit::Exit;
use crate::held_out::read_cohort;
use crate::target::PATIENCE;

/// Each request gathers the candidate afresh, so they are large.
const STAYS_A_REQUEST: usize = 2_000;
/// Members such as large forests take many minutes over that many stays.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3600);
const RESAMPLES: u32 = 400;

#[derive(clap::Args)]
pub struct ScoreArgs {
    /// Labelled records of patients who were never loaded. They go only to this hospital's site
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    pub data: Vec<PathBuf>,
    /// The risk at which an hour raises an alert
    #[arg(long, default_value_t = 0.03)]
    threshold: f64,
    /// Write a report with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

impl ScoreArgs {
    pub fn settings(&self) -> Result<Settings> {
        ensure!(
            (0.0..=1.0).contains(&self.threshold),
            "the threshold is a risk, from 0 to 1"
        );
        Ok(Settings {
            threshold: self.threshold,
            resamples: RESAMPLES,
        })
    }

    /// Writes the report with plots, if one was asked for.
    pub fn write_html(&self, evaluation: &Evaluation) -> Result<()> {
        let Some(path) = &self.html else {
            return Ok(());
        };
        std::fs::write(path, evaluation.html())
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The candidate's answers.
struct Trial {
    version: Digest,
    without: Vec<String>,
    risks: Vec<f64>,
}

pub async fn run(site: &Client, model: &Model, args: &ScoreArgs, json: bool) -> Result<()> {
    let settings = args.settings()?;
    ensure!(
        model.candidate.is_some() || model.serving.plan.base.is_some(),
        "there is no candidate, and the model that serves has no members to weigh; see `tamsin model propose`"
    );
    let site = &retry(PATIENCE, || site.with_further_columns()).await?;
    let cohort = read_cohort(site, std::slice::from_ref(site), &args.data).await?;
    let (trial, ends) = match model.candidate {
        Some(_) => {
            let (trial, ends) = ask_candidate(site, cohort.stays()).await?;
            (Some(trial), ends)
        }
        None => (None, ask_weights(site, cohort.stays()).await?),
    };
    let (version, served) = ask(&[(site, cohort.stays())]).await?;
    let mut models = vec![Scored {
        name: "served".into(),
        risks: served,
    }];
    models.extend(trial.as_ref().map(|trial| Scored {
        name: "candidate".into(),
        risks: trial.risks.clone(),
    }));
    let mut evaluation = evaluate(&cohort, version.to_string(), &models, settings);
    evaluation.weighing = ends.and_then(|ends| weigh(&cohort, &ends.base, &ends.members, settings));
    if json {
        let mut findings = serde_json::to_value(&evaluation)?;
        if let Some(trial) = trial {
            findings["candidate_version"] = trial.version.to_string().into();
            findings["candidate_without"] = trial.without.into();
        }
        println!("{findings}");
    } else {
        print(&evaluation, trial.as_ref());
    }
    if let Some(score) = score_of(model, &evaluation) {
        let noted = retry(PATIENCE, || {
            site.post::<CandidateScore>("/v1/model/candidate/score", &score)
        });
        noted
            .await
            .context("the site could not keep the score, so a switch would not mention it")?;
    }
    args.write_html(&evaluation)
}

fn print(evaluation: &Evaluation, trial: Option<&Trial>) {
    println!("{evaluation}");
    if let Some(weighing) = &evaluation.weighing {
        let whose = trial.map_or("the served model's", |_| "the candidate's");
        println!(
            "To give {whose} members that weight, run `tamsin model propose SITE --weight {}`. It trains nothing.",
            weighing.suggested_weight
        );
    }
    if let Some(trial) = trial.filter(|trial| !trial.without.is_empty()) {
        let sites = trial.without.join(", ");
        println!("The candidate lacks the parts of {sites}; see `tamsin model status`.");
    }
}

/// Nothing without a candidate, or without the patients that an AUROC needs.
fn score_of(model: &Model, evaluation: &Evaluation) -> Option<CandidateScore> {
    let [served, candidate] = &evaluation.groups[0].models[..] else {
        return None;
    };
    Some(CandidateScore {
        serving: model.serving.spec,
        candidate: model.candidate.as_ref()?.spec,
        serving_auroc: served.estimates.get(&Measure::Auroc)?.value,
        candidate_auroc: candidate.estimates.get(&Measure::Auroc)?.value,
        interval: candidate.gain_over_first(Measure::Auroc)?.interval,
    })
}

/// A risk for every row, all by one state of the candidate.
async fn ask_candidate(site: &Client, stays: &[Stay]) -> Result<(Trial, Option<WeightEnds>)> {
    let site = site.with_timeout(REQUEST_TIMEOUT);
    let (mut trial, mut ends) = (None, Vec::new());
    for stays in stays.chunks(STAYS_A_REQUEST) {
        let more = retry(PATIENCE, || site.try_candidate(stays)).await?;
        let all = trial.get_or_insert(Trial {
            version: more.candidate_version,
            without: more.without,
            risks: Vec::new(),
        });
        ensure!(
            all.version == more.candidate_version,
            changed("the candidate")
        );
        all.risks.extend(more.risks);
        ends.push(more.weight_ends);
    }
    Ok((
        trial.context("there are no held-out records")?,
        joined(ends),
    ))
}

/// The served model's risks at the weights 0 and 1, all by one version.
async fn ask_weights(site: &Client, stays: &[Stay]) -> Result<Option<WeightEnds>> {
    let (mut version, mut ends) = (None, Vec::new());
    for stays in stays.chunks(super::evaluate::STAYS_A_REQUEST) {
        let more = retry(PATIENCE, || site.try_weights(stays)).await?;
        let first = *version.get_or_insert(more.model_version);
        ensure!(first == more.model_version, changed("the model"));
        let reason = "no member is in service yet, so there is nothing to weigh";
        ensure!(more.weight_ends.is_some(), Exit::TryAgain(reason.into()));
        ends.push(more.weight_ends);
    }
    Ok(joined(ends))
}

fn changed(what: &str) -> Exit {
    Exit::TryAgain(format!(
        "{what} changed meanwhile; wait for loads and erasures to settle"
    ))
}

fn joined(parts: Vec<Option<WeightEnds>>) -> Option<WeightEnds> {
    let mut all = WeightEnds::default();
    for part in parts {
        let WeightEnds { base, members } = part?;
        all.base.extend(base);
        all.members.extend(members);
    }
    Some(all)
}
