//! `tamsin remove`.

use anyhow::{Result, ensure};
use tamsin_client::shapes::{Network, RosterState};
use tamsin_client::{retry, retry_change};
use tamsin_protocol::SiteId;

use super::proposals::made;
use crate::target::{PATIENCE, Target};

/// Remove a hospital from the federation. This cannot be undone
///
/// Its contribution is withdrawn, and it serves no more predictions. It still owes the erasure of
/// every patient whom it holds: such requests stay open, with that reason, until its site runs and
/// attests them.
///
/// Short of enough hospitals' approval, this prints a proposal's id and exits with 3.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tamsin remove net/site-1 site-7 --yes")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The hospital to remove, such as site-7
    hospital: SiteId,
    /// Confirm
    #[arg(long)]
    yes: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Args {
        target,
        hospital,
        yes,
        json,
    }: Args,
) -> Result<()> {
    let site = target.first_site()?;
    let trouble = site.status().await.ok().and_then(|status| status.trouble);
    let sites = if trouble.is_some_and(|trouble| trouble.contains("`tamsin remove`")) {
        eprintln!(
            "A recovery waits for hospitals that may have the only copies of acknowledged erasure \
             requests. Once they are removed, those patients are served again until their sites run."
        );
        Vec::new()
    } else {
        let network = retry(PATIENCE, || site.get::<Network>("/v1/network")).await;
        network.map_or(Vec::new(), |network| network.sites)
    };
    let leaving = sites.iter().find(|it| it.site == hospital.to_string());
    match leaving.map(|it| it.roster) {
        Some(RosterState::Unconfirmed) => eprintln!(
            "{hospital} has not been heard since the hubs started, so its roster is unconfirmed. \
             Remove it only if no hub's disk was rolled back: erasures will stop waiting for it."
        ),
        Some(RosterState::Unknown) => eprintln!(
            "The roster of {hospital} is unknown. Even once it is removed, no erasure completes \
             until it has given that back, unless it has never started or is written off with \
             `tamsin recover --write-off`. Certificates then name it as unsure."
        ),
        Some(RosterState::Known) | None => {}
    }
    ensure!(
        yes,
        "this removes {hospital} for good; add --yes if you mean it"
    );
    made(
        retry_change(PATIENCE, || site.remove(hospital)).await?,
        json,
    )?;
    if json {
        println!("{}", serde_json::json!({"removed": hospital.to_string()}));
    } else {
        println!(
            "Removed {hospital}. Erasures of its patients complete only while its site keeps running."
        );
    }
    Ok(())
}
