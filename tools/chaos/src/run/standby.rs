//! Installs a standby model at every other founder, so that a run has sites of both kinds.

use anyhow::{Context, Result};
use tamsin_records::{PatientId, to_csv};
use tamsin_testbed::Cluster;
use tamsin_testbed::synth::{Population, Settings};

use super::recorder::Recorder;
use crate::record::{Event, Site};

const RECORDS: u64 = 40_000;

/// The sites that get one.
fn sites(recorder: &Recorder) -> impl Iterator<Item = Site> {
    (1..=recorder.founders().len()).step_by(2)
}

/// Trains it on synthetic patients whom no hospital has.
pub(super) async fn install(cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let strangers = Population::new(Settings {
        seed: !recorder.patients.population.settings().seed,
        ..Settings::new(1, RECORDS)
    });
    let mut stays = Vec::from_iter(strangers.stays_at(0));
    for (number, stay) in stays.iter_mut().enumerate() {
        stay.patient = PatientId::new(format!("public-{number}")).expect("under 128 bytes");
    }
    std::fs::write(cluster.scratch().join("public.csv"), to_csv(&stays))?;
    for site in sites(recorder) {
        let command = format!("standby install site-{site} ../public.csv");
        cluster.operate(&command).await?;
        let standby = recorder.site(site).status().await?.standby;
        let standby = standby.context("the site has no standby")?;
        recorder.write(&Event::Standby(site, standby.model_version));
    }
    Ok(())
}

/// Asks each of those sites what its standby is made of.
pub(super) async fn trace(recorder: &Recorder) {
    for site in sites(recorder) {
        if let Some(standby) = recorder
            .status(site)
            .await
            .and_then(|status| status.standby)
        {
            recorder.version(site, standby.model_version).await;
        }
    }
}
