//! Measures one site's engine alone, on a real disk, without hubs or a network.
//!
//! `cargo run --release -p tamsin-unlearn --example one_site -- ridge:head:4x64 mlp:every-slice:20x50`

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tamsin_protocol::{Digest, Layout, Pseudonym, SiteId};
use tamsin_synth::{self as synth, Population};
use tamsin_unlearn::{Engine, Keep, Patient, Report, Settings, TrainingPlan};

/// A fortieth of 12M records, and of a storm of 5,000 patients who are at 1.3 hospitals each.
const RECORDS: u64 = 300_000;
const STORM_PATIENTS: usize = 163;
const SINGLE_ERASURES: usize = 60;
const THREADS: usize = 4;

fn main() -> Result<()> {
    println!(
        "| learner, checkpoints, layout | load | training | on disk \
         | one erasure: contributed, purged (p50 / worst) \
         | storm: purged | rows trained | processor time | back after a kill |\n\
         |---|---|---|---|---|---|---|---|---|"
    );
    std::env::args().skip(1).try_for_each(|case| measure(&case))
}

fn measure(case: &str) -> Result<()> {
    let [learner, keep, shards, slices] = case.split([':', 'x']).collect::<Vec<_>>()[..] else {
        bail!("expected a case such as ridge:head:4x64");
    };
    let spec = tamsin_learn::default_spec(learner, 1)?;
    let layout = Layout {
        shards: shards.parse()?,
        slices: slices.parse()?,
    };
    let plan = TrainingPlan {
        learner: tamsin_learn::learner(&spec)?,
        spec,
        layout,
        budget: tamsin_protocol::Budget::WHOLE,
    };
    let checkpoints = Some(if keep == "head" {
        Keep::Head
    } else {
        Keep::EverySlice
    });
    let folder = tempfile::tempdir()?;
    let dir = folder.path().to_owned();
    let settings = Settings {
        contribute: true,
        members_needed: 1.0,
        sound_members_needed: Default::default(),
        dir,
        mirror: None,
        site: SiteId(1),
        secret: [1; 32],
        former_secrets: Vec::new(),
        threads: THREADS,
        checkpoints,
    };
    let mut site = Site::open(&settings)?;

    let patients = patients();
    let pseudonyms: Vec<Pseudonym> = patients.iter().map(|patient| patient.pseudonym).collect();
    let began = Instant::now();
    site.engine.load(patients)?;
    let load = began.elapsed();
    let training = site.start(&plan);
    wait_until(|| site.engine.status().idle);
    let megabytes = site.engine.status().checkpoint_bytes as f64 / 1e6;

    let (singles, rest) = pseudonyms.split_at(SINGLE_ERASURES);
    let (mut contributed, mut purged): (Vec<_>, Vec<_>) = singles
        .chunks(1)
        .map(|one| site.erase(one))
        .collect::<Result<_>>()?;
    contributed.sort_unstable();
    purged.sort_unstable();

    let (rows, processor) = (site.engine.status().rows_trained, processor_time());
    let (_, storm) = site.erase(&rest[..STORM_PATIENTS])?;
    let (rows, processor) = (
        site.engine.status().rows_trained - rows,
        processor_time() - processor,
    );

    // The worst moment: a head has been deleted for an erasure, and its replacement is not yet
    // written.
    site.engine
        .erase(u64::MAX, rest[STORM_PATIENTS..][..1].to_vec());
    while !matches!(site.reports.recv()?, Report::Retrained(_)) {}
    drop(site);
    let began = Instant::now();
    Site::open(&settings)?.start(&plan);

    let (middle, last) = (SINGLE_ERASURES / 2, SINGLE_ERASURES - 1);
    println!(
        "| {case} | {load:.0?} | {training:.1?} | {megabytes:.1} MB | {:.1?} / {:.0?}, \
         {:.1?} / {:.0?} | {storm:.0?} | {:.3} F | {processor:.0?} | {:.0?} |",
        contributed[middle],
        contributed[last],
        purged[middle],
        purged[last],
        rows as f64 / RECORDS as f64,
        began.elapsed(),
    );
    Ok(())
}

/// In no order of pseudonym.
fn patients() -> Vec<Patient> {
    let mut patients = BTreeMap::new();
    for stay in Population::new(synth::Settings::new(1, RECORDS)).stays_at(0) {
        let hash = Digest::of("example token", &[stay.patient.expose().as_bytes()]);
        let pseudonym = Pseudonym(std::array::from_fn(|index| hash.0[index]));
        let patient = Patient {
            pseudonym,
            stays: Vec::new(),
            barred: Default::default(),
            series: None,
            confirmed: None,
        };
        patients
            .entry(stay.patient.clone())
            .or_insert(patient)
            .stays
            .push(stay);
    }
    patients.into_values().collect()
}

fn processor_time() -> Duration {
    Duration::try_from(rustix::time::clock_gettime(
        rustix::time::ClockId::ProcessCPUTime,
    ))
    .unwrap_or_default()
}

struct Site {
    engine: Engine,
    reports: mpsc::Receiver<Report>,
    batch: u64,
}

impl Site {
    fn open(settings: &Settings) -> Result<Self> {
        let (sender, reports) = mpsc::channel();
        Ok(Self {
            engine: Engine::open(settings.clone(), move |report| drop(sender.send(report)))?,
            reports,
            batch: 1,
        })
    }

    /// How long it takes until all the records are trained.
    fn start(&mut self, plan: &TrainingPlan) -> Duration {
        let began = Instant::now();
        self.engine.follow(plan.clone(), None);
        self.engine.erase(self.batch, Vec::new());
        let is_trained = || {
            let status = self.engine.status();
            status.shards.iter().map(|shard| shard.rows).sum::<u64>() == status.records
        };
        wait_until(is_trained);
        began.elapsed()
    }

    /// How long it takes until the first contribution without these patients, and until they are
    /// all purged.
    fn erase(&mut self, pseudonyms: &[Pseudonym]) -> Result<(Duration, Duration)> {
        wait_until(|| self.engine.status().idle);
        self.batch += 1;
        let (began, mut contributed, mut purged) = (Instant::now(), None, 0);
        self.engine.erase(self.batch, pseudonyms.to_vec());
        while purged < pseudonyms.len() {
            match self.reports.recv()? {
                Report::Contribution { batch, .. } if batch == self.batch => {
                    _ = contributed.get_or_insert(began.elapsed())
                }
                Report::Contribution { .. }
                | Report::Purged(_)
                | Report::StaysToRemove(_)
                | Report::Damaged(_) => {}
                Report::Retrained(purges) => {
                    purged += purges
                        .iter()
                        .map(|purge| purge.pseudonyms.len())
                        .sum::<usize>()
                }
            }
        }
        let purged = began.elapsed();
        self.engine.attested(pseudonyms);
        Ok((
            contributed.context("a purge came before its contribution")?,
            purged,
        ))
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        std::thread::sleep(Duration::from_millis(2));
    }
}
