//! `tamsin recover`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tamsin_client::shapes::{Network, Presence, Recovery};
use tamsin_client::{Client, Method, eventually, retry};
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
    /// Go on without these sites. Requests that only they remember are lost until they return
    #[arg(long, value_name = "SITE,..", value_delimiter = ',')]
    without: Vec<SiteId>,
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
    };
    let mut sites = args.target.sites()?;
    sites.retain(|site| {
        !recovery
            .without
            .iter()
            .any(|excused| excused == site.name())
    });
    let consents = sites.iter().map(|site| async {
        retry(PATIENCE, || {
            site.send(site.request(Method::POST, "/v1/recovery").json(&recovery))
        })
        .await
        .with_context(|| {
            format!(
                "cannot reach {}; start it, or go on --without it",
                site.name()
            )
        })
    });
    let (mut reached, mut unreached) = (Vec::new(), Vec::new());
    for (site, consent) in sites.iter().zip(join_all(consents).await) {
        match consent {
            Ok(_) => reached.push(site),
            Err(error) => unreached.push((site, error)),
        }
    }
    // A removed hospital need not take part, but only a recovered ledger can say which those are.
    let mut waited = Ok(());
    for site in reached {
        match eventually(site.name(), args.wait, || removed_once_recovered(site)).await {
            Ok(removed) => {
                unreached.retain(|(site, _)| !removed.iter().any(|name| name == site.name()))
            }
            Err(error) => {
                waited = Err(error);
                break;
            }
        }
    }
    if let Some((_, error)) = unreached.into_iter().next() {
        return Err(error);
    }
    waited.context(Exit::TryAgain(
        "the recovery still waits for a site or for the hubs".into(),
    ))?;
    println!("The ledger is whole, and has every request that the sites remember.");
    Ok(())
}

/// The hospitals that have been removed, as far as `site` may know. It fails until `site` has
/// recovered.
async fn removed_once_recovered(site: &Client) -> Result<Vec<String>> {
    // A halted ledger answers no question.
    let sites = match site.get::<Network>("/v1/network").await {
        Err(tamsin_client::Error::Refused { problem, .. })
            if problem.kind.ends_with(":removed") =>
        {
            Vec::new()
        }
        answered => answered?.sites,
    };
    ensure!(
        site.status().await?.leader.is_some(),
        "it is not in session with a hub"
    );
    Ok(sites
        .into_iter()
        .filter(|site| site.state == Presence::Removed)
        .map(|site| site.site)
        .collect())
}
