//! `tamsin restore`.

use std::path::PathBuf;

use anyhow::Context;
use tamsin_backup::{LedgerOutcome, Plan, Request, Restored};

/// Restore one stopped node from its backups
///
/// It first checks that the backups are this node's, match their checksums and have a format that this
/// release reads, that the node is stopped, and that its disk is mounted and has room. If it is cut
/// short, run it again: the node does not start until it has finished.
///
/// It deletes nothing. A site gets the backups' trails and records beside any that it still has, and
/// purges whoever was erased since before it serves. A hub's ledger is moved aside, unless it already
/// has every entry of the backup. Keys and settings are put back only if the node cannot start without
/// them, and replace no file, so move a damaged one away first.
///
/// From a folder of backups it takes a hub's fullest ledger, and each of a site's backups that no later
/// one contains.
/// Backups that were made with the shell commands of earlier releases are read too.
#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, such as /var/lib/tamsin/site-1
    node: PathBuf,
    /// The folder that keeps the backups, or the very backups to restore
    #[arg(required = true)]
    backups: Vec<PathBuf>,
    /// Restore a site's trail, but none of its records
    #[arg(long)]
    no_records: bool,
    /// Only check, and list the backups that would be restored
    #[arg(long)]
    dry_run: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let request = Request {
        with_records: !args.no_records,
        is_dry_run: args.dry_run,
    };
    let plan = Plan::new(&args.node, &args.backups, request).context("nothing was changed")?;
    let verb = if args.dry_run {
        "Would restore"
    } else {
        "Restoring"
    };
    for backup in plan.backups() {
        println!("{verb} {}.", backup.display());
    }
    if !args.dry_run {
        let restored = tamsin_backup::restore(plan);
        let restored =
            restored.context("the restore is not finished; mend this, and run it again")?;
        print_next_steps(&args.node.display().to_string(), &restored);
    }
    Ok(())
}

fn print_next_steps(folder: &str, restored: &Restored) {
    match &restored.ledger {
        Some(LedgerOutcome::Kept) => println!(
            "The hub's own ledger has every entry of the backup, so it was left as it is. If it is \
             damaged, move {folder}/data/ledger away and restore again."
        ),
        Some(LedgerOutcome::Replaced(Some(aside))) => println!(
            "The ledger that the hub had is now in {}. Delete that once all is well.",
            aside.display()
        ),
        _ => {}
    }
    let mut steps = Vec::new();
    if restored.has_keys {
        steps.push(format!(
            "See that the node's user owns its folder: chown -R tamsin: {folder}/"
        ));
    }
    if restored.has_keys && restored.is_site {
        steps.push(format!(
            "Revoke again any token that was revoked since: tamsin token list {folder}"
        ));
    }
    steps.push(format!(
        "Start the node, with systemctl or with: tamsin run {folder}"
    ));
    if restored.is_site {
        steps.push(format!(
            "Read its status, which says if records are missing: tamsin status {folder}\n     \
             If some are, send them again, or restore an older -data.tar as well."
        ));
        steps.push(format!(
            "If the status says that the ledger was rolled back: tamsin recover {folder}"
        ));
        if restored.lacks_standby {
            steps.push(format!(
                "No restore puts a standby model back, since one of its patients may have been erased. If \
                 the site is to have one: tamsin standby install {folder} RECORDS"
            ));
        }
        if restored.is_from_earlier_release {
            let step = "An earlier release made these backups. If the hubs were restored too, an officer \
                        may have to confirm what `tamsin recover` lists, and then send links and charts again.";
            steps.push(step.into());
        }
    } else if matches!(restored.ledger, Some(LedgerOutcome::Replaced(_))) {
        let step =
            "Unless another hub still has the ledger, have each hospital run: tamsin recover SITE";
        steps.push(step.into());
    }
    println!("The restore is finished. Next:");
    for (number, step) in (1..).zip(steps) {
        println!("  {number}. {step}");
    }
}
