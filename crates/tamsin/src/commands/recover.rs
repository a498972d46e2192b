//! `tamsin recover`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::Recovery;
use tamsin_client::{Client, Method, retry};
use tamsin_protocol::SiteId;
use tamsin_testbed::eventually;

use crate::exit::Exit;
use crate::target::{PATIENCE, Target};

/// Rebuild a ledger that was rolled back or lost, from what the sites hold
///
/// Sites stop serving when the hubs show them a history other than the one that they have checked. If you know
/// why, for example because every hub was restored from a backup, run this: each site puts back its patients
/// and every erasure request that it acknowledged. If you do not know why, a hub may have been tampered with.
///
/// Name the federation's folder to do all sites at once, or have each hospital name its own site.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Go on without these sites. Requests that only they remember are lost until they return
    #[arg(long, value_name = "SITE,..", value_delimiter = ',')]
    without: Vec<SiteId>,
    /// How long to wait for the ledger to be whole again
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    wait: Duration,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let recovery = Recovery { without: args.without.iter().map(SiteId::to_string).collect() };
    let mut sites = args.target.sites()?;
    sites.retain(|site| !recovery.without.iter().any(|excused| excused == site.name()));
    for site in &sites {
        retry(PATIENCE, || site.send(site.request(Method::POST, "/v1/recovery").json(&recovery)))
            .await
            .with_context(|| format!("cannot reach {}; start it, or go on --without it", site.name()))?;
    }
    for site in &sites {
        eventually(site.name(), args.wait, || is_recovered(site))
            .await
            .context(Exit::TryAgain("the recovery still waits for a site or for the hubs".into()))?;
    }
    println!("The ledger is whole, and has every request that the sites remember.");
    Ok(())
}

async fn is_recovered(site: &Client) -> Result<()> {
    // A halted ledger answers no question.
    match site.get::<serde_json::Value>("/v1/network").await {
        Err(tamsin_client::Error::Refused { problem, .. }) if problem.kind.ends_with(":removed") => {}
        answered => _ = answered?,
    }
    ensure!(site.status().await?.leader.is_some(), "it is not in session with a hub");
    Ok(())
}
