//! `tamsin audit`.

mod auditor;
mod deadline;
mod retraining;
mod survey;

use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tamsin_client::Client;
use tamsin_learn::Error::UnlikeHardware;
use tamsin_node::SiteConfig;
use tamsin_proof::{Certificate, Signed};
use tamsin_worker::{Custody, Launch};

use self::auditor::{Auditor, Choice};
use crate::exit::Exit;

/// Retrain a running site's shards from nothing, and compare every bit with the ledger
///
/// Run it on the site's machine. It reads the site's files and retrains in its own process, so the
/// site has no say in the outcome. Predictions go on meanwhile, and loads wait while the files are
/// read. Erasures are fenced and purged as usual, and are complete once the audit has let go of the
/// records that it had read by then.
///
/// If the learner is written in Python, bring your own copy of it with --worker. Without that, the
/// site's own worker retrains the members, on half of its Ray cluster if it has one, and the report
/// lists them as taken on trust.
///
/// Exits with 0 only if every bit agrees and no erased patient is present, with 3 if the site was
/// too busy to tell or an audit of every shard had to skip a check, and with 4 if the members were
/// taken on trust or the audit has no hardware of the kind that the site trained on.
#[derive(clap::Args)]
pub struct Args {
    /// The site's folder, such as DIR/site-1
    site: PathBuf,
    /// Retrain only this many shards, drawn at random
    #[arg(long, value_name = "SHARDS", conflicts_with = "certificate")]
    sample: Option<NonZeroUsize>,
    /// Retrain only the shards of this certificate's patient, and look for the checkpoints that it
    /// says were deleted
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// Starts your own copy of the federation's Python learner, such as "python -m tamsin.worker
    /// my_learner.py". It must have the fingerprint that the model spec pins
    #[arg(long, value_name = "COMMAND", value_parser = super::learner::launch)]
    worker: Option<Launch>,
    /// Where to write the signed report [default: a new file in the site's data/audits]
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// How long to keep trying while the site's records change faster than they can be compared
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = humantime::parse_duration)]
    patience: Duration,
    /// A file with a token that has the audit role [default: the admin token in the site's folder]
    #[arg(long, value_name = "FILE", env = "TAMSIN_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(worker_threads = 1)]
pub async fn run(args: Args) -> Result<()> {
    let config = SiteConfig::open(&args.site)?;
    for folder in [&args.site, &config.data_dir] {
        refuse_root_in_anothers(folder)?;
    }
    let token_file = args.token_file.unwrap_or_else(|| config.admin_token_file());
    let site = Client::new(&config.url, &config.ca_file())?.with_token_file(&token_file)?;
    let choice = match (args.certificate, args.sample) {
        (Some(file), _) => of_certificate(&file, &config)
            .with_context(|| format!("cannot use {}", file.display()))?,
        (None, Some(shards)) => Choice::Sample(shards.get()),
        (None, None) => Choice::All,
    };
    let custody = Arc::new(Custody::default());
    deadline::enforce(Arc::clone(&custody)).context("cannot set a timer for the audit")?;
    let report = Auditor {
        custody,
        config: &config,
        site,
        choice,
        worker: args.worker,
        patience: args.patience,
    }
    .audit()
    .await
    .map_err(|error| without_verdict(error, args.json))?;
    let report = Signed::new(report, &config.trust.origin, config.id, &config.signing_key);
    let explanation = report
        .verify(&config.trust)
        .context("the audit's own report is not valid")?;

    let file = args.report.map_or_else(|| new_report_file(&config), Ok)?;
    save(&file, &report.to_json()).with_context(|| format!("cannot write {}", file.display()))?;
    if args.json {
        let is_verdict = !explanation.favourable || explanation.shortfall().is_none();
        let passed = is_verdict.then_some(explanation.favourable);
        println!(
            "{}",
            json!({"passed": passed, "report": file, "explanation": explanation})
        );
    } else {
        println!("{explanation}\n\nThe signed report is {}.", file.display());
    }
    ensure!(explanation.favourable, "{} failed its audit", config.id);
    ensure!(
        !explanation.checks_skipped,
        Exit::TryAgain("the audit could not make every check, so it is not a pass".into())
    );
    match explanation.shortfall() {
        Some(reason) => Err(Exit::NeedsAttention(reason).into()),
        None => Ok(()),
    }
}

/// An audit writes in the site's folder and runs the worker that is named there. As root, it would
/// lend its rights to the folder's owner, and leave things that the site cannot clear away.
fn refuse_root_in_anothers(folder: &Path) -> Result<()> {
    let owner = fs::metadata(folder).map_or(0, |metadata| metadata.uid());
    ensure!(
        owner == 0 || !rustix::process::geteuid().is_root(),
        "{} is not root's, so audit it as its owner: sudo -u '#{owner}' tamsin audit ...",
        folder.display()
    );
    Ok(())
}

/// Unlike hardware gives other bits through nobody's fault, so the site has neither passed nor
/// failed, and no report is signed. So it is if the audit's own retraining keeps failing.
fn without_verdict(error: anyhow::Error, json: bool) -> anyhow::Error {
    let of_engine = error.downcast_ref().and_then(|error| match error {
        tamsin_unlearn::Error::Learner(error) => Some(error),
        _ => None,
    });
    if let Some(failure @ tamsin_learn::Error::Training(_)) = of_engine {
        return Exit::NeedsAttention(format!("no verdict, because the audit's own {failure}"))
            .into();
    }
    let Some(unlike @ UnlikeHardware(why)) = of_engine.or(error.downcast_ref()) else {
        return error;
    };
    if json {
        println!("{}", json!({"passed": null, "unlike_hardware": why}));
    }
    Exit::NeedsAttention(format!("no verdict, because of {unlike}")).into()
}

fn of_certificate(file: &Path, config: &SiteConfig) -> Result<Choice> {
    let certificate = Signed::<Certificate>::parse(&fs::read(file)?)?;
    certificate.verify(&config.trust)?;
    let evidence = certificate.content.evidence;
    let mut own = evidence.holdings();
    own.retain(|holding| holding.site == config.id);
    let identifiers = match own.is_empty() {
        // It should have none of them, so any of their shards could show otherwise.
        true => evidence.named_identifiers(),
        false => own.iter().map(|holding| holding.identifier).collect(),
    };
    let retired = (own.iter().filter_map(|holding| holding.proof))
        .flat_map(|holder| holder.all_retirements())
        .flat_map(|retirement| retirement.retired);
    Ok(Choice::Erasure {
        id: evidence.id,
        identifiers: (!evidence.may_omit_holdings()).then_some(identifiers),
        retired: retired.map(|head| head.checkpoint).collect(),
    })
}

/// A report can take days to make again, so it is on the disk before the command says where it is.
fn save(path: &Path, report: &str) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(report.as_bytes())?;
    // A pipe or a terminal cannot be synced.
    if !file.metadata()?.is_file() {
        return Ok(());
    }
    file.sync_all()?;
    tamsin_files::sync_name(path)
}

fn new_report_file(config: &SiteConfig) -> Result<PathBuf> {
    let folder = config.data_dir.join("audits");
    let made = fs::create_dir_all(&folder).and_then(|()| tamsin_files::sync_name(&folder));
    made.with_context(|| {
        format!(
            "cannot make {}; name a file with --report",
            folder.display()
        )
    })?;
    let time = humantime::format_rfc3339_millis(SystemTime::now())
        .to_string()
        .replace(':', "");
    Ok(folder.join(format!("{time}.json")))
}
