//! The demonstration's chapters. Each says what it does, does it to real processes, and checks the
//! result.

use std::ffi::OsStr;
use std::slice;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tamsin_client::retry;
use tamsin_client::shapes::State;
use tamsin_launcher::{LocalFederation, PATIENCE, complete, erase, load_population};
use tamsin_protocol::{Digest, Pseudonym};
use tamsin_records::{PatientId, Stay};
use tamsin_synth::Population;

use super::{HOSPITALS, RECORDS};

const HELD_OUT: u32 = 500;
const STORM: u32 = 300;

pub(super) struct Story<'a> {
    pub cluster: &'a LocalFederation,
    pub population: &'a Arc<Population>,
    pub held_out: Vec<Stay>,
}

pub async fn tell(cluster: &LocalFederation, population: &Arc<Population>) -> Result<()> {
    let held_out = (0..HELD_OUT)
        .map(|number| population.held_out(number))
        .collect();
    let story = Story {
        cluster,
        population,
        held_out,
    };
    let started = Instant::now();
    story.train().await?;
    story.predict().await?;
    let id = story.erase_one().await?;
    story.verify(id).await?;
    story.storm().await?;
    story.outage().await?;
    story.audit().await?;
    println!(
        "\nAll of that took {:.1} s.",
        started.elapsed().as_secs_f64()
    );
    Ok(())
}

pub(super) fn chapter(title: &str) -> Instant {
    println!("\n{}", console::style(title).bold());
    Instant::now()
}

pub(super) fn short(version: Digest) -> String {
    version.to_string()[..12].into()
}

impl Story<'_> {
    async fn train(&self) -> Result<()> {
        let started = chapter("1. Hospitals train one model, and no record leaves any of them");
        self.cluster.start_stopped()?;
        self.cluster.ready_among(self.cluster.sites()).await?;
        println!("   Started {HOSPITALS} hospitals and a hub, each its own process.");
        load_population(self.cluster.sites(), self.population, |_| ()).await?;
        let version = short(self.settle().await?);
        let (records, patients) = (
            HumanCount(RECORDS),
            HumanCount(self.population.patients().into()),
        );
        println!(
            "   Loaded and trained on {records} hourly records of {patients} synthetic patients in {:.1?}.",
            started.elapsed()
        );
        println!("   The model is a linear base, with a network over it for each shard.");
        println!(
            "   All serve version {version}. AUROC on patients it never saw: {:.3}.",
            self.auroc().await?
        );
        Ok(())
    }

    async fn predict(&self) -> Result<()> {
        chapter("2. Any hospital answers at the bedside");
        let mut answers = Vec::new();
        for stay in self
            .held_out
            .iter()
            .filter(|stay| stay.rows.iter().any(|row| row.label == Some(true)))
            .take(8)
        {
            answers.push(retry(PATIENCE, || self.cluster.site(1).explain(&stay.rows)).await?);
        }
        let sickest = answers
            .into_iter()
            .max_by(|a, b| a.risk.total_cmp(&b.risk))
            .context("nobody is septic")?;
        let drivers: Vec<_> = sickest
            .drivers
            .iter()
            .flatten()
            .take(3)
            .map(|driver| driver.measurement.as_str())
            .collect();
        println!(
            "   A patient's risk of sepsis is {:.0}%, driven by {}.",
            100.0 * sickest.risk,
            drivers.join(", ")
        );
        Ok(())
    }

    async fn verify(&self, id: Pseudonym) -> Result<()> {
        chapter("4. Anyone can check the certificate, offline: tamsin verify");
        let (file, trust) = (
            self.cluster.scratch().join("certificate.json"),
            self.cluster.dir().join("trust.json"),
        );
        std::fs::write(
            &file,
            retry(PATIENCE, || self.cluster.site(1).certificate(id)).await?,
        )?;
        self.show(&[
            "verify".as_ref(),
            file.as_ref(),
            "--trust".as_ref(),
            trust.as_ref(),
        ])
    }

    async fn storm(&self) -> Result<()> {
        let started = chapter("5. A registry sends a storm of requests");
        let patients: Vec<_> = (1..=STORM)
            .map(|back| self.population.id(self.population.patients() - back))
            .collect();
        complete(
            self.cluster.site(2),
            &erase(self.cluster.site(2), &patients).await?,
        )
        .await?;
        println!(
            "   {STORM} erasures were complete after {:.0?}.",
            started.elapsed()
        );
        self.settle().await?;
        println!("   AUROC is now {:.3}.", self.auroc().await?);
        Ok(())
    }

    async fn outage(&self) -> Result<()> {
        chapter("6. A hospital is down when one of its patients asks");
        let (site, away) = (self.cluster.site(1), self.cluster.site(HOSPITALS).name());
        let (patient, _) = (self
            .travellers(|holders| holders == [0, HOSPITALS - 1])
            .next())
        .context("no patient travels so")?;
        self.cluster.kill(away);
        println!("   Killed {away}.");
        let id = self.reach(&patient, State::Fenced).await?;
        let erasure = site.erasure(id).await?;
        ensure!(
            erasure.state == State::Fenced,
            "it is {} while a holder is down",
            erasure.state
        );
        println!(
            "   The erasure is fenced but not complete: it waits for {}.",
            erasure.waiting_for.join(", ")
        );
        let answer = retry(PATIENCE, || site.predict(&self.held_out[0].rows)).await?;
        println!(
            "   Predictions go on, from the bases and {} of {} networks.",
            answer.shards_serving, answer.shards_total
        );
        self.cluster.start(away)?;
        complete(site, &[id]).await?;
        println!("   Started {away} again. It caught up, and the erasure is complete.");
        self.settle().await.map(drop)
    }

    async fn audit(&self) -> Result<()> {
        chapter("7. Erasure is exact: retraining from nothing gives the same bits: tamsin audit");
        self.show(&[
            "audit".as_ref(),
            self.cluster
                .dir()
                .join(self.cluster.site(HOSPITALS).name())
                .as_ref(),
        ])
    }

    pub(super) async fn settle(&self) -> Result<Digest> {
        self.cluster.settle_among(self.cluster.sites()).await
    }

    /// The patients whose hospitals are as `wanted`, and those hospitals.
    pub(super) fn travellers(
        &self,
        wanted: impl Fn(&[usize]) -> bool,
    ) -> impl Iterator<Item = (PatientId, Vec<usize>)> {
        (0..self.population.patients() - STORM)
            .map(|patient| {
                (
                    self.population.id(patient),
                    self.population.hospitals_of(patient),
                )
            })
            .filter(move |(_, holders)| wanted(holders))
    }

    pub(super) async fn reach(&self, patient: &PatientId, state: State) -> Result<Pseudonym> {
        let receipts = retry(PATIENCE, || {
            self.cluster.site(1).erase(slice::from_ref(patient), state)
        })
        .await?;
        let receipt = receipts.first().filter(|receipt| receipt.state >= state);
        Ok(receipt
            .with_context(|| format!("the erasure was not {state} in time"))?
            .id)
    }

    async fn auroc(&self) -> Result<f64> {
        let risks = retry(PATIENCE, || {
            self.cluster.site(1).predict_stays(&self.held_out)
        })
        .await?
        .risks;
        let labels = self
            .held_out
            .iter()
            .flat_map(|stay| &stay.rows)
            .map(|row| row.label == Some(true));
        Ok(tamsin_learn::metrics::areas(risks.into_iter().zip(labels))
            .context("nobody is septic")?
            .auroc)
    }

    /// Runs another of our commands, which must succeed, and shows what it prints.
    fn show(&self, arguments: &[&OsStr]) -> Result<()> {
        let output = self.cluster.command().args(arguments).output()?;
        String::from_utf8_lossy(&output.stdout)
            .lines()
            .for_each(|line| println!("   {line}"));
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(())
    }
}
