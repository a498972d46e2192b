//! Holds the forecast against a whole engine, with its threads, a real disk and the real clock. The
//! base is `ridge`; the members' learner sleeps for as long as a three-day model would train, with
//! an hour scaled down to the given number of milliseconds.
//!
//! `cargo run --release -p tamsin-unlearn --example check_forecast -- 400`

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tamsin_learn::{Combiner, Error, Learner, Run, Seed, Stop, Tally, blend, ensemble};
use tamsin_protocol::{Digest, Layout, Pseudonym, SiteId};
use tamsin_records::Row;
use tamsin_synth::{self as synth, Population};
use tamsin_unlearn::{Engine, Patient, Placement, Report, Scenario, Settings, TrainingPlan};

const PATIENTS: u32 = 20_000;

fn main() -> Result<()> {
    let milliseconds = std::env::args().nth(1).context("how long is an hour?")?;
    let hour = Duration::from_millis(milliseconds.parse()?);
    println!("| shards x slices | cores | median wait | longest | serving | longest purge |");
    println!("|---|---|---|---|---|---|");
    for (shards, slices, cores) in [(100, 4, 1), (20, 10, 4), (20, 10, 16)] {
        let scenario = Scenario {
            hospitals: 1,
            layout: Layout { shards, slices },
            cores,
            requests_a_day: 65.0,
            days: 3.0,
            storm_requests: 162,
            ..Scenario::CONSORTIUM
        };
        let (forecast, real) = (scenario.forecast(), run(scenario, hour)?);
        println!(
            "| {shards} x {slices} | {cores} | {:.1} / {:.1} h | {:.1} / {:.1} h | {:.0} / {:.0}% \
             | {:.0?} |",
            forecast.median_wait_hours,
            real.waits_hours[real.waits_hours.len() / 2],
            forecast.longest_wait_hours,
            real.waits_hours[real.waits_hours.len() - 1],
            100.0 * forecast.mean_serving,
            100.0 * (1.0 - real.unserved_hours / (24.0 * scenario.days)),
            real.longest_purge,
        );
    }
    Ok(())
}

#[derive(Default)]
struct Measured {
    waits_hours: Vec<f64>,
    unserved_hours: f64,
    longest_purge: Duration,
}

fn run(scenario: Scenario, hour: Duration) -> Result<Measured> {
    let (folder, (sender, reports)) = (tempfile::tempdir()?, mpsc::channel());
    let settings = Settings {
        dir: folder.path().to_owned(),
        mirror: None,
        site: SiteId(1),
        secret: [1; 32],
        former_secrets: Vec::new(),
        threads: scenario.cores as usize,
        checkpoints: None,
        contribute: true,
        members_needed: 1.0,
        sound_members_needed: Default::default(),
    };
    let engine = Engine::open(settings, move |report| {
        _ = sender.send((Instant::now(), report))
    })?;
    let requests = load(&engine, scenario)?;
    let mut spec = tamsin_learn::default_spec("mlp", 1)?;
    let base = tamsin_learn::default_spec("ridge", 1)?;
    spec.base = Some(base.settings.clone());
    let sleeper = Sleeper(hour.mul_f64(scenario.training_hours(0)));
    let plan = TrainingPlan {
        learner: blend::over(tamsin_learn::learner(&base)?, Arc::new(sleeper)),
        spec,
        layout: scenario.layout,
        budget: tamsin_protocol::Budget::WHOLE,
    };
    engine.follow(plan, None);
    engine.erase(1, Vec::new());
    let settle = || {
        while !engine.status().idle {
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    settle();
    reports.try_iter().for_each(drop);

    let (began, mut asked) = (Instant::now(), HashMap::new());
    for (batch, (at_hour, pseudonym)) in (2..).zip(requests) {
        std::thread::sleep(hour.mul_f64(at_hour).saturating_sub(began.elapsed()));
        asked.insert(pseudonym, Instant::now());
        engine.erase(batch, vec![pseudonym]);
    }
    let (mut measured, mut serving, mut since) = (Measured::default(), 1.0, 0.0);
    while measured.waits_hours.len() < asked.len() {
        let (time, report) = reports.recv()?;
        let now = ((time - began).div_duration_f64(hour)).min(24.0 * scenario.days);
        measured.unserved_hours += (1.0 - serving) * (now - since);
        since = now;
        match report {
            Report::Contribution { contribution, .. } => {
                let heads = &contribution.manifest.shards;
                serving =
                    heads.iter().filter(|it| it.slices > 0).count() as f64 / heads.len() as f64;
            }
            Report::Purged(purges) => {
                let waits = purges
                    .iter()
                    .flat_map(|it| &it.pseudonyms)
                    .map(|it| time - asked[it]);
                measured.longest_purge = waits.fold(measured.longest_purge, Duration::max);
            }
            Report::Retrained(purges) => {
                let waits = purges
                    .iter()
                    .flat_map(|it| &it.pseudonyms)
                    .map(|it| time - asked[it]);
                (measured.waits_hours).extend(waits.map(|wait| wait.div_duration_f64(hour)));
            }
            Report::StaysToRemove(_) | Report::Damaged(_) => {}
        }
    }
    measured.waits_hours.sort_by(f64::total_cmp);
    Ok(measured)
}

/// Loads a patient for each request, and one more into each slice. Returns when to erase whom.
fn load(engine: &Engine, scenario: Scenario) -> Result<Vec<(f64, Pseudonym)>> {
    let mut unused = BTreeMap::<Placement, Vec<Pseudonym>>::new();
    for number in 0..PATIENTS {
        let digest = Digest::of("example", &[&number.to_le_bytes()]);
        let pseudonym = Pseudonym(digest.0[..16].try_into()?);
        let at = Placement::of(pseudonym, scenario.layout);
        unused.entry(at).or_default().push(pseudonym);
    }
    let mut requests = Vec::new();
    for request in scenario.requests() {
        let pseudonym = unused.get_mut(&request.at).and_then(Vec::pop);
        requests.push((request.hour, pseudonym.context("too few patients")?));
    }
    let population = Population::new(synth::Settings::new(1, 1000));
    let staying = unused.values().filter_map(|them| them.first());
    let all = staying.chain(requests.iter().map(|(_, pseudonym)| pseudonym));
    let patients = all.zip(0..).map(|(&pseudonym, number)| Patient {
        pseudonym,
        stays: vec![population.held_out(number)],
        barred: Default::default(),
        series: None,
        confirmed: None,
    });
    engine.load(patients.collect())?;
    Ok(requests)
}

/// Takes this long over a slice, and learns nothing.
#[derive(Clone, Copy)]
struct Sleeper(Duration);

impl Learner for Sleeper {
    fn identity(&self) -> Digest {
        Digest([0; 32])
    }

    fn start(&self, seed: Seed) -> Result<Vec<u8>, Error> {
        Ok(seed.to_vec())
    }

    fn run(&self, _slices: u32) -> Box<dyn Run> {
        Box::new(*self)
    }

    fn tally(&self) -> Box<dyn Tally> {
        ensemble::tally(ensemble::Make::default(), |checkpoint| {
            Ok((1, true, checkpoint.to_vec()))
        })
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        unreachable!("engines do not serve")
    }
}

impl Run for Sleeper {
    fn read(&mut self, _stays: Vec<Vec<Row>>) {}

    fn train(&mut self, _checkpoint: Vec<u8>, seed: Seed, _stop: &Stop) -> Result<Vec<u8>, Error> {
        std::thread::sleep(self.0);
        Ok(seed.to_vec())
    }
}
