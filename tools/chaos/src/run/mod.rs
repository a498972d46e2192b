//! One run: fill a federation, break it under load, heal it, and write down all that clients saw.

mod chart;
mod clients;
mod ehr;
mod faults;
mod final_checks;
mod lineage;
mod linking;
mod patients;
mod python;
mod recorder;
mod standby;
mod telltale;

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Result, ensure};
use tamsin_client::retry;
use tamsin_client::shapes::IDS_MAX;
use tamsin_protocol::Digest;
use tamsin_testbed::synth::{self, Population};
use tamsin_testbed::{Cluster, Dice, PATIENCE, Spec, load_population, settle};

use self::clients::{Clients, STORM_EVERY};
pub use self::faults::Fault;
use self::faults::Operator;
use self::lineage::Tracer;
use self::patients::Patients;
pub use self::python::Python;
use self::recorder::Recorder;
use crate::record::{Arrangement, Census, Event, Models, Patient, Sites, Span, Telltale};

/// About how long a fault takes, with the calm after it.
const LEASES_A_FAULT: u32 = 4;

/// How hard to press.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The records. Its seed also decides the requests and the faults.
    pub population: synth::Settings,
    /// How long load and faults go on, or longer if some kind of fault has not had its turn.
    pub duration: Duration,
    /// Across all sites. More than zero.
    pub predictions_a_second: u32,
    /// Single erasures, across all sites. More than zero.
    pub erasures_a_second: u32,
    /// How many erasures are sent at once, every five seconds.
    pub storm: usize,
    /// How long the federation may take to settle, at the start and after the faults.
    pub patience: Duration,
    /// Whether every other founder gets a standby model. Only for a federation on this machine.
    pub standby: bool,
}

/// The federation under test.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    /// A running, empty one on this machine, the faults to inject, and its learner if that is the
    /// telltale.
    Local(&'a Cluster, &'a [Fault], Option<&'a Python>),
    /// The folder that `tamsin init` made for a running, empty one, which something else breaks and
    /// heals.
    Remote(&'a Path),
}

impl<'a> Subject<'a> {
    /// The folder with its `cluster.json`.
    fn dir(self) -> &'a Path {
        match self {
            Self::Local(cluster, ..) => cluster.dir(),
            Self::Remote(dir) => dir,
        }
    }

    fn python(self) -> Option<&'a Python> {
        match self {
            Self::Local(.., python) => python,
            Self::Remote(_) => None,
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Writes a record to `path`. The twin is founded at the end, by `program` and as `spec` says the
/// subject was.
pub async fn run(
    subject: Subject<'_>,
    (program, spec): (&Path, Spec),
    settings: Settings,
    path: &Path,
    say: impl Fn(&str),
) -> Result<()> {
    let population = Arc::new(Population::new(settings.population));
    let python = subject.python();
    let patients = Patients::new(population.clone(), python.is_some());
    let mut recorder = Recorder::create(path, subject.dir(), patients)?;
    if let Subject::Local(cluster, ..) = subject {
        recorder.authorise_index(cluster.dir())?;
    }
    let sites = recorder.founders();
    ensure!(
        sites.len() == settings.population.hospitals,
        "the federation has {} sites; say so with --sites",
        sites.len()
    );

    say("Loading the records.");
    match python {
        Some(_) => load_marked(&recorder).await?,
        None => load_population(sites, &population, |_| {}).await?,
    }
    settle(sites, settings.patience).await?;
    if let (true, Subject::Local(cluster, ..)) = (settings.standby, subject) {
        standby::install(cluster, &recorder).await?;
    }
    let expected = match subject {
        Subject::Local(cluster, faults, _) => settings
            .duration
            .max(cluster.spec().lease * LEASES_A_FAULT * faults.len() as u32),
        Subject::Remote(_) => settings.duration,
    };
    let victims = take_census(&recorder, settings, expected).await?;
    let model = retry(PATIENCE, || sites[0].model()).await?;
    let founding = founding_arrangement(model.serving.spec, sites.len());
    recorder.write(&Event::Change(Span(0, 0), founding.clone()));
    if let Some(python) = python {
        for site in 1..=sites.len() {
            final_checks::probe_all(&recorder, site, &victims).await;
        }
        recorder.write(&Event::Telltale(Telltale {
            members: python.members,
            settled_until: recorder.now(),
        }));
    }

    say("Under load.");
    let clients = Clients::new(recorder, settings, victims);
    let mut tasks = clients.start();
    ehr::start_all(&clients, &mut tasks);
    let mut seed = model.serving.plan.seed;
    match subject {
        Subject::Local(cluster, faults, _) if !faults.is_empty() => {
            let mut operator = Operator::new(cluster, python, &clients, settings, founding, &say);
            if let Err(error) = cluster.watching(operator.inject_all(faults)).await {
                // Whatever the judge found after this would only be its consequences.
                clients.recorder.write(&Event::Stuck(format!("{error:#}")));
                clients.stop(tasks, Duration::ZERO).await;
                return clients.recorder.flush();
            }
            seed = operator.serving_seed.unwrap_or(seed);
        }
        _ => tokio::time::sleep(settings.duration).await,
    }

    say("Waiting for the federation to recover.");
    clients.stop(tasks, settings.patience).await;
    // Whether it did is for the judge to say.
    if let Err(error) = final_checks::recover(&clients, settings.patience).await {
        say(&format!("{error:#}"));
    }
    clients
        .recorder
        .write(&Event::Healed(clients.recorder.now()));
    final_checks::question(&clients).await;
    // A new tracer asks for everything again, to show that the answers have outlived the faults.
    Tracer::default().catch_up(&clients).await;
    if settings.standby {
        standby::trace(&clients.recorder).await;
    }

    say("Training the twin.");
    if let Subject::Local(cluster, ..) = subject {
        cluster.kill_all();
    }
    let twin = init_twin(
        subject,
        (program, spec),
        clients.recorder.site_count(),
        seed,
    )?;
    clients
        .recorder
        .write(&final_checks::train_twin(&clients, &twin, settings.patience).await?);
    clients.recorder.flush()
}

/// As `load_population`, with each watched patient's marker in their stays.
async fn load_marked(recorder: &Recorder) -> Result<()> {
    let (sites, patients) = (recorder.founders(), &recorder.patients);
    for (site, number) in sites.iter().zip(1..) {
        final_checks::load_all(site, patients.enrolled_at(number)).await?;
    }
    for links in Vec::from_iter(patients.population.links()).chunks(IDS_MAX / 10) {
        retry(PATIENCE, || sites[0].link(links)).await?;
    }
    Ok(())
}

fn founding_arrangement(serving: Digest, sites: usize) -> Arrangement {
    Arrangement {
        models: Models {
            serving,
            candidate: None,
        },
        sites: Sites {
            members: (1..=sites).collect(),
            removed: Vec::new(),
        },
    }
}

/// An empty federation with the subject's keys, so that the same records give the same model.
fn init_twin(
    subject: Subject<'_>,
    (program, spec): (&Path, Spec),
    sites: usize,
    seed: u64,
) -> Result<Cluster> {
    let flags = [
        format!("--twin-of={}", subject.dir().display()),
        format!("--seed={seed}"),
    ];
    let spec = Spec {
        sites,
        hubs: 1,
        ..spec
    };
    Cluster::init(program, spec.with(flags))
}

/// Chooses whom the run may erase, at most half of all patients, and records where each is kept.
async fn take_census(
    recorder: &Recorder,
    settings: Settings,
    duration: Duration,
) -> Result<Vec<Patient>> {
    let population = &recorder.patients.population;
    let a_second =
        f64::from(settings.erasures_a_second) + settings.storm as f64 / STORM_EVERY.as_secs_f64();
    let mut victims: Vec<_> = (0..population.patients()).collect();
    Dice::new(&[settings.population.seed]).shuffle(&mut victims);
    let wanted = a_second * (duration + 4 * STORM_EVERY).as_secs_f64();
    victims.truncate((victims.len() / 2).min(wanted as usize));

    let mut held = vec![Vec::new(); recorder.founders().len()];
    for &victim in &victims {
        population
            .hospitals_of(victim)
            .iter()
            .for_each(|&at| held[at].push(Patient::Enrolled(victim)));
    }
    for (hospital, (site, held)) in recorder.founders().iter().zip(held).enumerate() {
        let mut placed = Vec::new();
        for patients in held.chunks(IDS_MAX) {
            let ids = recorder.patients.ids_at(hospital + 1, patients);
            for (&patient, places) in patients
                .iter()
                .zip(retry(PATIENCE, || site.placements(&ids)).await?)
            {
                ensure!(
                    !places.is_empty(),
                    "{} lacks {patient:?}; was the federation empty?",
                    site.name()
                );
                placed.extend(places.into_iter().map(|place| (patient, place)));
            }
        }
        let patients = population.patients_at(hospital).count() as u64;
        recorder.write(&Event::Census(Census {
            site: hospital + 1,
            patients,
            placed,
        }));
    }
    Ok(victims.into_iter().map(Patient::Enrolled).collect())
}
