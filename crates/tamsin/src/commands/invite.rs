//! `tamsin invite`.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use tamsin_client::shapes::{Decision, InvitationRequest};
use tamsin_client::{Client, retry, retry_change};
use tamsin_node::InvitationFile;
use tamsin_protocol::{HospitalName, SiteId};

use super::proposals::made;
use crate::target::{PATIENCE, Target};

/// Invite one hospital to join the running federation
///
/// Send it the file by a channel that you trust. Whoever has the file can join, once, with
/// `tamsin join`.
///
/// Short of enough hospitals' approval, this prints a proposal's id and exits with 3. The file is
/// written all the same, and works once they have approved. Run the command again to see whether
/// they have.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Where to write the invitation
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The name that approvers see, and under which the hospital joins unless it chooses another
    #[arg(long)]
    name: Option<HospitalName>,
    /// The removed hospital that this one is, under new keys or a new owner. Its patients keep their
    /// ids and links, and those who were erased stay out
    #[arg(long, value_name = "SITE")]
    succeeds: Option<SiteId>,
    /// It succeeds no removed hospital. With `--ids local`, give this or --succeeds once a hospital
    /// has been removed
    #[arg(long, conflicts_with = "succeeds")]
    new: bool,
    /// How long there is to approve it and use it, at most 30 days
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
        succeeds,
        new,
        valid_for,
        json,
    }: Args,
) -> Result<()> {
    let site = target.first_site()?;
    let request = InvitationRequest {
        name,
        succeeds: succeeds.map(|removed| removed.to_string()),
        new,
        valid_for_seconds: valid_for.as_secs(),
    };
    let is_same =
        |file: &InvitationFile| file.name == request.name && file.succeeds == request.succeeds;
    let invitation = match InvitationFile::read(&output) {
        Ok(earlier) if is_same(&earlier) && earlier.expires_at > SystemTime::now() => earlier,
        _ => issue(&site, &request, &output).await?,
    };
    let id = invitation.proposal.context("the file names no proposal")?;
    let proposal = retry(PATIENCE, || site.proposal(id)).await;
    let proposal = proposal.with_context(|| format!("the invitation in {}", output.display()))?;
    if let Some(site) = &proposal.joined_as {
        bail!(
            "{site} has joined with {}; name another file",
            output.display()
        );
    }
    ensure!(
        !proposal.lapsed,
        "the invitation in {} has lapsed, because a hospital has been removed or succeeded since; \
         name another file",
        output.display()
    );
    ensure!(
        !(new && proposal.lapses_at_removal),
        "the invitation in {} was made without --new; name another file",
        output.display()
    );
    if !proposal.decided {
        if !json {
            eprintln!(
                "Wrote {}, which works once it is approved.",
                output.display()
            );
        }
        return made(Decision::Pending(proposal.into()), json);
    }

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

async fn issue(
    site: &Client,
    request: &InvitationRequest,
    output: &Path,
) -> Result<InvitationFile> {
    let file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(output);
    let file = file.with_context(|| format!("cannot create {}", output.display()))?;
    let issued = retry_change(PATIENCE, || site.post("/v1/invitations", request)).await;
    let invitation = issued.inspect_err(|_| _ = fs::remove_file(output))?;
    serde_json::to_writer_pretty(&file, &invitation)?;
    // The ledger now holds a place for this invitation, and its secret is nowhere else.
    let synced = (file.sync_all()).and_then(|()| tamsin_files::sync_name(output));
    synced.with_context(|| format!("cannot write {}", output.display()))?;
    Ok(invitation)
}
