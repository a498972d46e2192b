//! Keeps the demonstration alive, for the console to have something to show.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use tamsin_client::shapes::State;
use tamsin_launcher::LocalFederation;
use tamsin_synth::{Dice, Population};
use tokio::time::{MissedTickBehavior, interval};

use crate::interrupt::interrupted;

const TICK: Duration = Duration::from_millis(50);
const TICKS_AN_ARRIVAL: u32 = 5;
const TICKS_AN_ERASURE: u32 = 20;
const TICKS_A_STORM: u32 = 600;

pub async fn serve(cluster: &LocalFederation, population: &Population) -> Result<()> {
    let (site, dir) = (cluster.site(1), cluster.dir());
    let token = std::fs::read_to_string(dir.join(site.name()).join("admin.token"))?;
    let patients: Vec<_> = (1000..1003)
        .map(|patient| population.id(patient).expose().to_owned())
        .collect();
    println!("\nIt is still running, with predictions, new patients and erasures. Ctrl-C ends it.");
    println!("  console   {}/console", site.url());
    println!(
        "            (your browser will warn, because the certificate is this federation's own)"
    );
    println!("  token     {}", token.trim());
    println!("  patients  {}, ...", patients.join(", "));
    println!("  try       tamsin status {}", dir.display());
    tokio::select! {
        () = bustle(cluster, population) => Ok(()),
        signalled = interrupted() => signalled,
    }
}

/// Erases only those whom it has admitted, so it can go on for ever. It ignores failures, because
/// the user is welcome to kill a hospital and see what happens.
async fn bustle(cluster: &LocalFederation, population: &Population) {
    let (mut dice, mut admitted, mut ticks) = (Dice::new(&[]), VecDeque::new(), interval(TICK));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for tick in 1..u32::MAX {
        ticks.tick().await;
        let (hospital, stay) = population.arrival(tick);
        let (site, office) = (
            &cluster.sites()[hospital],
            &cluster.sites()[dice.below(cluster.sites().len())],
        );
        _ = site.predict(&stay.rows).await;
        if tick % TICKS_AN_ARRIVAL == 0 {
            admitted.push_back(stay.patient.clone());
            _ = site.load_stays(&[stay]).await;
        }
        if tick % TICKS_AN_ERASURE == 0 {
            let count = if tick % TICKS_A_STORM == 0 {
                admitted.len()
            } else {
                1
            };
            _ = office
                .erase(&Vec::from_iter(admitted.drain(..count)), State::Accepted)
                .await;
        }
    }
}
