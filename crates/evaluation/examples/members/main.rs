//! Measures the default learner's members without running a federation: how accurate and steady
//! their consensus is, what they give away, and what a crafted one can do.
//!
//! docs/differencing.md and docs/model-card.md have the results.

mod accuracy;
mod crafted;
mod leak;
mod subsets;
#[cfg(test)]
mod tests;
mod world;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use tamsin_learn::{DEFAULT_LEARNER, default_spec, suited_to};
use tamsin_protocol::ModelSpec;

use self::world::{Lab, Records, spread};

/// Measure and attack the members that hospitals share
#[derive(Parser)]
struct Args {
    what: What,
    /// Labelled records, a file for each kind of hospital. Without any, 12M synthetic ones are used
    records: Vec<PathBuf>,
    /// The sizes of federation to try
    #[arg(long, value_delimiter = ',', default_value = "4,12,40")]
    hospitals: Vec<usize>,
    /// How many times larger the largest hospital of a kind is than the smallest
    #[arg(long, default_value_t = 1.0)]
    skew: f64,
    /// Each divides the patients and draws the noise anew
    #[arg(long, value_delimiter = ',', default_value = "1,2,3,4,5,6")]
    seeds: Vec<u64>,
    /// For `leak`: the sizes of the attacked site, in stays
    #[arg(long, value_delimiter = ',', default_value = "7500,570")]
    site_stays: Vec<usize>,
    /// For `leak`: how many versions from before the erasure, and from after, can be averaged
    #[arg(long, value_delimiter = ',', default_value = "1,25")]
    versions: Vec<usize>,
    /// A features file to use in place of the shipped one
    #[arg(long)]
    features: Option<PathBuf>,
    /// Changes one of the learner's settings, as in `noise=3`
    #[arg(long)]
    setting: Vec<String>,
}

#[derive(Clone, Copy, ValueEnum)]
enum What {
    Accuracy,
    Crafted,
    Leak,
    Subsets,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let records = Records::read(&args.records)?;
    for &hospitals in &args.hospitals {
        let mut spec = spec(hospitals, &args.setting)?;
        if let Some(path) = &args.features {
            spec.features = std::fs::read_to_string(path)?;
        }
        let lab = Lab::new(spec)?;
        let worlds = (args.seeds.iter()).map(|seed| records.deal(hospitals, args.skew, *seed));
        println!("{hospitals} hospitals: mean (least to most)");
        match args.what {
            What::Accuracy => print(worlds.map(|world| accuracy::measure(&lab, &world)))?,
            What::Crafted => print(worlds.map(|world| crafted::measure(&lab, &world)))?,
            What::Subsets => print(worlds.map(|world| subsets::measure(&lab, &world)))?,
            What::Leak => leak::report(&args, &lab, &records)?,
        }
    }
    Ok(())
}

/// The default learner for this many hospitals, but for these settings.
fn spec(hospitals: usize, changes: &[impl AsRef<str>]) -> Result<ModelSpec> {
    let mut spec = suited_to(hospitals, default_spec(DEFAULT_LEARNER, 0)?);
    let mut settings: toml::Table = spec.settings.parse()?;
    for change in changes {
        settings.extend(change.as_ref().parse::<toml::Table>()?);
    }
    spec.settings = settings.to_string();
    Ok(spec)
}

/// Named figures, always in the same order.
type Figures = Vec<(&'static str, f64)>;

fn print(runs: impl Iterator<Item = Result<Figures>>) -> Result<()> {
    let runs = runs.collect::<Result<Vec<_>>>()?;
    for (number, (name, _)) in runs[0].iter().enumerate() {
        println!(
            "  {name:48}{}",
            spread(runs.iter().map(|run| run[number].1))
        );
    }
    Ok(())
}
