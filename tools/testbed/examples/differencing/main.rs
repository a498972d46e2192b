//! Measures what the change in a contribution, or in the served model, gives away about an erased
//! patient.
//!
//! docs/differencing.md explains the attacks and has the results.

mod attack;
mod moments;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Parser;
use tamsin_learn::{DEFAULT_LEARNER, Learner, default_spec};
use tamsin_records::{Labels, Row, read_file};

use self::attack::Scene;

/// Attack erasures by differencing, as a curious hub and as another hospital
#[derive(Parser)]
struct Args {
    /// Labelled records: the whole federation's
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// How many of their stays the attacked site holds
    #[arg(long, default_value_t = 750)]
    site_stays: usize,
    /// How many patients each attack has to choose from
    #[arg(long, default_value_t = 100)]
    line_up: usize,
    /// The learner's `noise` settings to try
    #[arg(long, value_delimiter = ',', default_value = "0,1,10")]
    noise: Vec<f64>,
    /// How many noisy copies from before and from after the attacker can average
    #[arg(long, value_delimiter = ',', default_value = "1,25")]
    copies: Vec<usize>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut stays = Vec::new();
    for path in &args.records {
        stays.extend(read_file(path, Labels::Required)?.stays);
    }
    let stays: Vec<&[Row]> = stays.iter().map(|stay| &stay.rows[..]).collect();
    let spare = 25 * args.line_up;
    ensure!(
        stays.len() > spare + args.site_stays,
        "there are too few stays for this site and line-up"
    );
    let (spare, held) = stays.split_at(spare);
    let (site, others) = held.split_at(args.site_stays);

    println!(
        "| noise | erased | copies | hub picks | hub rebuilds | hospital picks | hospital rebuilds |"
    );
    println!("|---|---|---|---|---|---|---|");
    for noise in args.noise {
        let scene = Scene::new(learner(noise)?, site, others)?;
        for (name, line_up) in line_ups(spare, args.line_up) {
            for copies in args
                .copies
                .iter()
                .filter(|copies| noise > 0.0 || **copies == 1)
            {
                let [hub, hospital] = scene.attack(&line_up, *copies)?.map(|success| {
                    format!("{:.0}% | {:.2}", 100.0 * success.picked, success.rebuilt)
                });
                println!("| {noise} | {name} | {copies} | {hub} | {hospital} |");
            }
        }
    }
    Ok(())
}

/// The default learner, but for its noise.
fn learner(noise: f64) -> Result<Arc<dyn Learner>> {
    let mut spec = default_spec(DEFAULT_LEARNER, 0)?;
    let mut settings: toml::Table = spec.settings.parse()?;
    settings.insert("noise".into(), noise.into());
    spec.settings = settings.to_string();
    Ok(tamsin_learn::learner(&spec)?)
}

/// Patients with one record or a whole stay, never septic or ending septic.
fn line_ups<'a>(stays: &[&'a [Row]], size: usize) -> [(&'static str, Vec<&'a [Row]>); 4] {
    let line_up = |septic, cut: fn(&[Row]) -> &[Row]| {
        let alike = stays
            .iter()
            .filter(|stay| stay[stay.len() - 1].label == Some(septic));
        alike.take(size).map(|stay| cut(stay)).collect()
    };
    // The fullest hour, since one with nothing measured has nothing to give away.
    let fullest: fn(&[Row]) -> &[Row] = |stay| {
        let like_last = stay
            .chunks(1)
            .filter(|hour| hour[0].label == stay[stay.len() - 1].label);
        like_last
            .min_by_key(|hour| hour[0].values.iter().filter(|value| value.is_nan()).count())
            .unwrap_or(stay)
    };
    [
        ("one record", line_up(false, fullest)),
        ("one septic record", line_up(true, fullest)),
        ("whole stay", line_up(false, |stay| stay)),
        ("whole septic stay", line_up(true, |stay| stay)),
    ]
}

#[cfg(test)]
mod tests {
    use tamsin_testbed::synth::{Population, Settings};

    use super::*;

    #[test]
    fn the_default_noise_hides_a_record_that_is_otherwise_given_away() {
        let population = Population::new(Settings::new(1, 1000));
        let stays: Vec<_> = (0..1100)
            .map(|number| population.held_out(number).rows)
            .collect();
        let stays: Vec<&[Row]> = stays.iter().map(Vec::as_slice).collect();
        let [(_, line_up), ..] = line_ups(&stays[..50], 12);
        let attack =
            |learner| Scene::new(learner, &stays[50..800], &stays[800..])?.attack(&line_up, 1);

        let [hub, hospital] = attack(learner(0.0).unwrap()).unwrap();
        assert!(
            hub.picked == 1.0 && hub.rebuilt > 0.8 && hospital.picked > 0.5,
            "{hub:?} {hospital:?}"
        );
        let shipped = tamsin_learn::learner(&default_spec(DEFAULT_LEARNER, 0).unwrap()).unwrap();
        for success in attack(shipped).unwrap() {
            assert!(success.picked < 0.5 && success.rebuilt < 0.4, "{success:?}");
        }
    }
}
