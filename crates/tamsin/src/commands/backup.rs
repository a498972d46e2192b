//! `tamsin backup`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use tamsin_backup::{Options, Progress};
use tokio::signal::unix::{SignalKind, signal};

/// Back up one node, whether it is running or not
///
/// The node goes on serving, loading and erasing meanwhile. Each backup is a file in the folder that
/// you name, with a checksum beside it, and replaces no earlier one:
///
/// NODE-TIME-keys.tar has the node's secret keys, settings and tokens.
///
/// NODE-TIME-trail.tar has a site's audit trail and its memory of the ledger. It has no records and no
/// patient ids. Nothing can recompute it, so keep it for as long as you must account for erasures.
///
/// NODE-TIME-data.tar has a hub's ledger, or a site's records and its trail. A site's HOLDS PATIENTS'
/// RECORDS, which no later erasure reaches and no certificate covers. Keep it only briefly.
///
/// It checks what it has copied, and takes from the mirror whatever is sound only there. If a backup may
/// still lack something, it is kept, no earlier one is deleted, and the command fails.
#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, such as /var/lib/tamsin/site-1
    node: PathBuf,
    /// The folder that keeps the backups, best on another disk or machine
    backups: PathBuf,
    /// Make no backup that holds records
    #[arg(long)]
    no_records: bool,
    /// Afterwards, delete all but the newest COUNT backups of each kind. One without records stays
    /// for as long as it has anything that the later ones lack
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);
    // An unfinished backup has patients' records, so it must be removed before the process ends.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_io()
        .build()?;
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let mut signals = runtime.block_on(async { signal(kind) })?;
        runtime.spawn(async move {
            signals.recv().await;
            IS_INTERRUPTED.store(true, Ordering::Relaxed);
        });
    }
    let options = Options {
        with_records: !args.no_records,
        keep: args.keep,
        is_interrupted: &IS_INTERRUPTED,
    };
    let report = |progress: Progress| match progress {
        Progress::Made { path, has_records } => {
            let remark = match has_records {
                true => ", which holds patients' records: keep it only briefly",
                false => "",
            };
            println!("Wrote {}{remark}.", path.display());
        }
        Progress::Deleted(path) => println!("Deleted {}.", path.display()),
        Progress::Noticed(finding) => eprintln!("warning: {finding}"),
    };
    Ok(tamsin_backup::back_up(
        &args.node,
        &args.backups,
        &options,
        report,
    )?)
}
