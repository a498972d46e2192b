//! `tamsin predict`.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tamsin_client::shapes::Warning;
use tamsin_client::{Client, retry};
use tamsin_protocol::Digest;
use tamsin_records::{Encounter, Labels, Stay, parse_question, read_file};

use crate::progress;
use crate::target::{PATIENCE, Target};

const STAYS_A_REQUEST: usize = 500;

/// Ask a site for the risk of sepsis
///
/// Given JSON for one stay, prints the risk at its last hour. Given records (CSV, Parquet or .psv),
/// prints a table with a risk for each hour of each stay. A site stores nothing of either.
/// Warnings follow one stay's risk. For a table they go to standard error, and name its rows as
/// they were printed.
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  echo '{"hours": [{"hour": 1, "HR": 118, "Temp": 39.1}]}' | tamsin predict net/site-1 --explain
  tamsin predict net/site-1 ward.csv > risks.csv"#)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A .json file, or records [default: JSON on standard input]
    file: Option<PathBuf>,
    /// List the measurements that drove one stay's risk
    #[arg(long)]
    explain: bool,
    /// Print JSON; for records, one object a line
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let site = args.target.any_site().await?;
    if args.target.sites()?.len() > 1 {
        // Members that stay at home give each hospital its own risks under one version.
        eprintln!(
            "Asking {}. Another hospital's risks can differ.",
            site.name()
        );
    }
    let site = retry(PATIENCE, || site.with_further_columns()).await?;
    let body = match &args.file {
        None => io::read_to_string(io::stdin())?.into_bytes(),
        Some(file)
            if file
                .extension()
                .is_some_and(|ending| ending.eq_ignore_ascii_case("json")) =>
        {
            std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?
        }
        Some(file) => {
            ensure!(!args.explain, "--explain is for one stay; give it as JSON");
            return table(&site, file, args.json).await;
        }
    };
    let question = parse_question(&body, site.columns())?;
    let prediction = match args.explain || question.explain {
        true => site.explain(&question.hours).await?,
        false => site.predict(&question.hours).await?,
    };
    if args.json {
        println!("{}", serde_json::to_string(&prediction)?);
        return Ok(());
    }
    println!("risk     {:.2}%", 100.0 * prediction.risk);
    println!("version  {}", prediction.model_version);
    println!(
        "shards   {} of {} serving",
        prediction.shards_serving, prediction.shards_total
    );
    for driver in prediction.drivers.unwrap_or_default() {
        println!("  {:+.2}  {}", driver.effect, driver.measurement);
    }
    for warning in prediction.warnings {
        println!("warning  {}", warning.detail);
    }
    Ok(())
}

#[derive(Serialize)]
struct Line<'a> {
    patient_id: &'a str,
    encounter_id: &'a str,
    hour: u32,
    risk: f64,
    model_version: Digest,
}

/// Parts `stays` into requests. Those that may be one stay under two spellings of its patient's id go
/// together, since only the site can join them.
fn in_requests(stays: Vec<Stay>) -> Vec<Vec<Stay>> {
    let (mut requests, mut numbers) = (Vec::<Vec<Stay>>::new(), HashMap::new());
    for stay in stays {
        let encounter = Encounter::of(&stay.encounter).as_str().to_owned();
        let name = (stay.patient.split().1.to_owned(), encounter);
        let next = numbers.len() / STAYS_A_REQUEST;
        let number = *numbers.entry(name).or_insert(next);
        requests.resize_with(requests.len().max(number + 1), Vec::new);
        requests[number].push(stay);
    }
    requests
}

async fn table(site: &Client, file: &Path, json: bool) -> Result<()> {
    let batch = read_file(file, site.columns().schema(Labels::Optional))
        .with_context(|| file.display().to_string())?;
    let bar = progress::bar("stays", Some(batch.stays.len() as u64));
    let mut table = csv::Writer::from_writer(io::stdout());
    let mut rows_printed = 0;
    for stays in &in_requests(batch.stays) {
        let answer = retry(PATIENCE, || site.predict_stays(stays)).await?;
        for (record, &risk) in stays
            .iter()
            .flat_map(|stay| stay.records())
            .zip(&answer.risks)
        {
            let (patient_id, encounter_id, hour) =
                (record.patient, record.encounter, record.row.hour);
            let line = Line {
                patient_id,
                encounter_id,
                hour,
                risk,
                model_version: answer.model_version,
            };
            match json {
                true => writeln!(io::stdout(), "{}", serde_json::to_string(&line)?)?,
                false => table.serialize(line)?,
            }
        }
        for warning in &answer.warnings {
            bar.suspend(|| eprintln!("{}", describe(warning, rows_printed)));
        }
        rows_printed += answer.risks.len() as u64;
        bar.inc(stays.len() as u64);
    }
    bar.finish_and_clear();
    Ok(table.flush()?)
}

/// A warning about a request that came after `rows_before` rows of the printed table.
fn describe(warning: &Warning, rows_before: u64) -> String {
    let span = |run: &[u64]| match run {
        [first, .., last] => format!("{}-{}", rows_before + first, rows_before + last),
        _ => (rows_before + run[0]).to_string(),
    };
    let runs = warning.rows.chunk_by(|a, b| a + 1 == *b);
    let mut rows = Vec::from_iter(runs.map(span)).join(", ");
    let listed = warning.rows.len() as u64;
    if let Some(count) = warning.row_count.filter(|&count| count > listed) {
        rows += &format!(" and {} more", count - listed);
    }
    format!("warning: row {rows}: {}", warning.detail)
}
