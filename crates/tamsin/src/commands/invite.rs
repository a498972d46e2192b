//! `tamsin invite`.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tamsin_client::retry;
use tamsin_client::shapes::InvitationRequest;
use tamsin_node::InvitationFile;
use tamsin_protocol::HospitalName;

use crate::target::{PATIENCE, Target};

/// Invite one hospital to join the running federation
///
/// Send it the file by a channel that you trust. Whoever has the file can join, once, with
/// `tamsin join`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Where to write the invitation
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The name under which the hospital joins, unless it chooses another
    #[arg(long)]
    name: Option<HospitalName>,
    /// How long it can be used, at most 30 days
    #[arg(long, default_value = "72h", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Args {
        target,
        output,
        name,
        valid_for,
        json,
    }: Args,
) -> Result<()> {
    let (site, request) = (
        target.site().await?,
        InvitationRequest {
            valid_for_seconds: valid_for.as_secs(),
        },
    );
    let file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(&output);
    let file = file.with_context(|| format!("cannot create {}", output.display()))?;
    let issued = retry(PATIENCE, || {
        site.post::<InvitationFile>("/v1/invitations", &request)
    })
    .await;
    let mut invitation = issued.inspect_err(|_| _ = fs::remove_file(&output))?;
    invitation.name = name;
    serde_json::to_writer_pretty(file, &invitation)?;

    let (output, expires_at) = (
        output.display(),
        humantime::format_rfc3339_seconds(invitation.expires_at),
    );
    if json {
        let (file, expires_at) = (output.to_string(), expires_at.to_string());
        println!(
            "{}",
            serde_json::json!({"file": file, "issued_by": invitation.issued_by, "expires_at": expires_at})
        );
    } else {
        println!(
            "Wrote {output}, good for one hospital until {expires_at}. Keep it secret until it is used."
        );
        println!("There, run `tamsin join DIR --invitation {output}`.");
    }
    Ok(())
}
