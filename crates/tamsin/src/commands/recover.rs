//! `tamsin recover`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tamsin_client::shapes::{Network, Presence, Recovery, RosterState, SiteOverview};
use tamsin_client::{Client, Method, eventually, retry_change};
use tamsin_protocol::{Digest, SiteId};

use crate::exit::Exit;
use crate::target::{PATIENCE, Target};

/// Rebuild a ledger that was rolled back or lost, from what the sites hold
///
/// Sites stop serving when the hubs show them a history other than the one that they have checked.
/// If you know why, for example because every hub was restored from a backup, run this: each site
/// puts back its patients and every erasure request that it acknowledged. If you do not know why, a
/// hub may have been tampered with.
///
/// Name the federation's folder to do all sites at once, or have each hospital name its own site.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Go on without these sites. If they may have the only copy of a request, nothing is answered
    /// until they return or are removed
    #[arg(long, value_name = "SITE,..", value_delimiter = ',')]
    without: Vec<SiteId>,
    /// State that no hub's or site's disk was emptied, restored or rolled back, so that hubs which wait
    /// after a power cut go on. If that is untrue, erased patients may be served again
    #[arg(long, conflicts_with_all = ["without", "accept"])]
    nothing_restored: bool,
    /// Accept the decisions that this site contests, by the fingerprint in its status. First ask
    /// the other hospitals whether they made them
    #[arg(long, value_name = "FINGERPRINT")]
    accept: Option<Digest>,
    /// How long to wait for the ledger to be whole again
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    wait: Duration,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let recovery = Recovery {
        without: args.without.iter().map(SiteId::to_string).collect(),
        accept: args.accept,
        nothing_restored: args.nothing_restored,
    };
    let mut sites = args.target.sites()?;
    sites.retain(|site| {
        !recovery
            .without
            .iter()
            .any(|excused| excused == site.name())
    });
    let consents = sites.iter().map(|site| consent(site, &recovery));
    let (mut reached, mut unreached) = (Vec::new(), Vec::new());
    for (site, consent) in sites.iter().zip(join_all(consents).await) {
        match consent {
            Ok(()) => reached.push(site),
            Err(error) => unreached.push((site, error)),
        }
    }
    // One hospital's word is enough, and it is given because others are down.
    if args.nothing_restored && !reached.is_empty() {
        unreached.clear();
    }
    // A removed hospital need not take part, but only a recovered ledger can say which those are.
    let (mut waited, mut overviews) = (Ok(()), None);
    for site in reached {
        match eventually(site.name(), args.wait, || sites_once_recovered(site)).await {
            Ok(sites) => overviews = sites.or(overviews),
            Err(error) => {
                waited = Err(error);
                break;
            }
        }
    }
    let removed = (overviews.iter().flatten()).filter(|it| it.state == Presence::Removed);
    unreached.retain(|(site, _)| !removed.clone().any(|it| it.site == site.name()));
    if let Some((_, error)) = unreached.into_iter().next() {
        return Err(error);
    }
    waited.context(Exit::TryAgain(
        "the recovery still waits for a site or for the hubs".into(),
    ))?;
    let verdict = overviews.as_deref().map(verdict);
    println!(
        "{}",
        verdict
            .as_deref()
            .unwrap_or("This hospital has done its part.")
    );
    Ok(())
}

async fn consent(site: &Client, recovery: &Recovery) -> Result<()> {
    let name = site.name();
    let unreachable = || format!("cannot reach {name}; start it, or go on --without it");
    // Release d5d8d780 ignores that word. Its status is known by a field that it lacks.
    if recovery.nothing_restored {
        let status = retry_change(PATIENCE, || site.get::<serde_json::Value>("/v1/status"));
        let status = status.await.with_context(unreachable)?;
        ensure!(
            status.get("patients_unexplained").is_some(),
            "{name} runs an earlier release, which would take --nothing-restored for consent to a \
             recovery; upgrade it, or run this at an upgraded site"
        );
    }
    let send = || site.send(site.request(Method::POST, "/v1/recovery").json(recovery));
    let sent = retry_change(PATIENCE, send).await;
    sent.map(drop).with_context(unreachable)
}

/// Another hospital may have left a site out, so this goes by the ledger and not by the arguments.
fn verdict(sites: &[SiteOverview]) -> String {
    let lacking = sites.iter().filter(|it| it.roster != RosterState::Known);
    let lacking: Vec<&str> = lacking.map(|it| it.site.as_str()).collect();
    if lacking.is_empty() {
        return "The ledger is whole, and has every request that the sites remember.".into();
    }
    format!(
        "The ledger goes on without {}. No new erasure completes until each has been started, and \
         has run `tamsin recover` if its status asks for that.",
        lacking.join(", ")
    )
}

/// Every site, unless `site` has been removed and may not ask. It fails until `site` has recovered.
async fn sites_once_recovered(site: &Client) -> Result<Option<Vec<SiteOverview>>> {
    // A halted ledger answers no question.
    let sites = match site.get::<Network>("/v1/network").await {
        Err(tamsin_client::Error::Refused { problem, .. })
            if problem.kind.ends_with(":removed") =>
        {
            None
        }
        answered => Some(answered?.sites),
    };
    ensure!(
        site.status().await?.leader.is_some(),
        "it is not in session with a hub"
    );
    Ok(sites)
}
