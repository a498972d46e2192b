//! `tamsin approve`.

use anyhow::{Result, bail};
use tamsin_client::retry;
use tamsin_protocol::Digest;

use super::proposals;
use crate::target::{PATIENCE, Target};

/// Add this hospital's agreement to a proposal. This cannot be taken back
///
/// Read it first, with `tamsin proposals show`. The last approval that is needed carries the change
/// out.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The proposal's id
    id: Digest,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { target, id, json }: Args) -> Result<()> {
    let [site] = &target.sites()?[..] else {
        bail!("each hospital approves for itself; name one site's folder, such as DIR/site-2");
    };
    let proposal = retry(PATIENCE, || site.approve(id)).await?;
    proposals::print(&proposal, json)
}
