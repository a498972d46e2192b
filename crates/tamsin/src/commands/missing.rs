//! `tamsin missing`.

use anyhow::{Result, ensure};
use tamsin_client::shapes::IDS_MAX;
use tamsin_client::{Client, retry, retry_change};
use tamsin_records::PatientId;

use crate::ids::ListFile;
use crate::target::{PATIENCE, Target};

/// Say which patients' records a site has lost, so that they can be sent again
///
/// A site keeps no ids, so give it all that the source has. It prints those of whom it lacks a row
/// or a correction, one a line.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin missing net/site-1 --file everyone.txt > resend.txt
  tamsin missing net/site-1 MRN-0012345 --write-off
  tamsin missing net/site-1 --file everyone.txt --leave-out-others")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The patients' ids
    #[arg(required_unless_present_any = ["file", "write_off_all"])]
    patients: Vec<String>,
    #[command(flatten)]
    list: ListFile,
    /// Give up what is missing of these patients, because the source has deleted or changed it
    #[arg(long)]
    write_off: bool,
    /// Give up what is missing of anyone
    #[arg(long, conflicts_with_all = ["patients", "file", "write_off"])]
    write_off_all: bool,
    /// The file has everyone whom the hospital knows. Take out of the model whoever an early release
    /// stored under any other id, since no erasure may reach them. Their records are kept
    #[arg(long, requires = "file", conflicts_with_all = ["write_off", "write_off_all"])]
    leave_out_others: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let site = args.target.site().await?;
    let patients = match args.write_off_all {
        true => None,
        false => Some(args.list.read(&args.patients, &args.target, &site).await?),
    };
    let mut written_off = 0;
    match patients {
        Some(patients) if args.leave_out_others => return leave_out_others(&site, &patients).await,
        Some(patients) if !args.write_off => return list(&site, &patients).await,
        Some(patients) => {
            for some in patients.chunks(IDS_MAX) {
                written_off += retry_change(PATIENCE, || site.write_off(Some(some))).await?;
            }
        }
        None => written_off = retry_change(PATIENCE, || site.write_off(None)).await?,
    }
    println!("Wrote off the missing records of {written_off} patients.");
    Ok(())
}

async fn leave_out_others(site: &Client, patients: &[PatientId]) -> Result<()> {
    let mut held = 0;
    for some in patients.chunks(IDS_MAX) {
        held += retry(PATIENCE, || site.name_known(some, false)).await?.held;
    }
    ensure!(
        held > 0,
        "nobody was left out, because {} holds none of these patients; check that the file has the \
         ids under which their records were loaded",
        site.name()
    );
    let others = retry_change(PATIENCE, || site.name_known(&[], true)).await?;
    println!(
        "{} holds {held} of these patients. {} others, whom no id explains, are out of the model \
         until a load or this command names them.",
        site.name(),
        others.left_out
    );
    Ok(())
}

async fn list(site: &Client, patients: &[PatientId]) -> Result<()> {
    let (mut listed, mut total, mut may_lack_anyone) = (0, 0, false);
    for some in patients.chunks(IDS_MAX) {
        let reply = retry(PATIENCE, || site.missing(some)).await?;
        for (patient, _) in some
            .iter()
            .zip(reply.missing)
            .filter(|(_, missing)| *missing)
        {
            println!("{}", patient.expose());
            listed += 1;
        }
        (total, may_lack_anyone) = (reply.patients_missing, reply.may_lack_anyone);
    }
    if may_lack_anyone {
        eprintln!(
            "{} lost its records together with the ledger, and cannot tell whose they were. Load \
             everything again, and then run this with --write-off-all.",
            site.name()
        );
        return Ok(());
    }
    eprintln!(
        "{} lacks records of {total} patients, of whom {listed} are listed.",
        site.name()
    );
    Ok(())
}
