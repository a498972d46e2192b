//! `tamsin standby`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use serde_json::json;
use tamsin_client::shapes::{IDS_MAX, Network, StandbyOverlap, StandbyRecords};
use tamsin_client::{Client, eventually, retry};
use tamsin_evaluation::{Scored, evaluate};
use tamsin_node::{IdScope, SiteConfig};
use tamsin_protocol::Digest;
use tamsin_records::{BatchBuilder, Census, Labels, Listing, PatientId, Schema, Stay, scan};
use tamsin_site::standby::{Standby, mark_of_stay};

use super::evaluate::{ask, score};
use super::score::ScoreArgs;
use crate::exit::Exit;
use crate::held_out::read_cohort;
use crate::progress;
use crate::target::{PATIENCE, Target};

/// Keep a model that answers when the federation's cannot
///
/// A site that cannot reach the hubs refuses predictions once its lease has ended, because it would
/// not hear of an erasure. A standby is trained on public records and has seen none of the
/// federation's patients, so it may answer then. It is less accurate, and each of its risks has the
/// warning `standby_model`.
///
/// The standby is a file in the site's folder, so SITE must be a folder. With a whole federation's
/// folder, install, show and remove apply to each of its sites.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tamsin standby install net/site-1 training_setA training_setB\n  tamsin standby show net/site-1"
)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Train a standby on public records, and install it in place of any other
    ///
    /// The site must be running and in reach of the hubs, which check that the federation has never
    /// had these patients. The records are not kept.
    Install {
        #[command(flatten)]
        target: Target,
        /// Labelled records from outside the federation: CSV, Parquet or .psv files, or folders of them
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
    /// Show which standby is installed. Exits with 4 if its file is damaged
    Show(Target),
    /// Judge the standby beside the federation's model, on this hospital's held-out patients
    Score {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        score: ScoreArgs,
    },
    /// Remove the standby, so that predictions are refused when the federation's model cannot answer
    Remove(Target),
}

/// A site whose folder is on this machine.
struct LocalSite {
    name: String,
    folder: PathBuf,
    client: Client,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let (Action::Install { target, .. }
    | Action::Show(target)
    | Action::Score { target, .. }
    | Action::Remove(target)) = &args.action;
    let sites = local_sites(target)?;
    match &args.action {
        Action::Install { files, .. } => install(&sites, files).await?,
        Action::Show(_) => {}
        Action::Score { score, .. } => return judge(&sites[0], score, args.json).await,
        Action::Remove(_) => {
            for site in &sites {
                Standby::remove(&site.folder)?;
            }
            try_join_all(sites.iter().map(|site| until_taken_up(site, None))).await?;
        }
    }
    show(&sites, args.json)
}

fn local_sites(target: &Target) -> Result<Vec<LocalSite>> {
    ensure!(
        target.folder().is_dir(),
        "SITE must be a site's or a federation's folder, since a standby is a file in it"
    );
    let local = |client: Client| {
        let folder = match target.is_federation() {
            true => target.folder().join(client.name()),
            false => target.folder().to_owned(),
        };
        Ok(LocalSite {
            name: SiteConfig::open(&folder)?.id.to_string(),
            folder,
            client,
        })
    };
    target.sites()?.into_iter().map(local).collect()
}

async fn install(sites: &[LocalSite], paths: &[PathBuf]) -> Result<()> {
    let stays = read_records(paths)?;
    let installed = train_and_install(sites, &stays).await;
    if installed.is_err() {
        for site in sites {
            if let Err(error) = remove_if_tainted(site, &stays).await {
                eprintln!(
                    "The present standby of {} could not be checked: {}",
                    site.name,
                    error.root_cause()
                );
            }
        }
    }
    installed
}

async fn train_and_install(sites: &[LocalSite], stays: &[Stay]) -> Result<()> {
    let mut standby = Standby::train(&Vec::from_iter(stays.iter().map(|stay| &stay.rows[..])))?;
    let mut census = Census::default();
    stays.iter().for_each(|stay| census.add_stay(&stay.rows));
    if let Some(finding) = census.findings().first() {
        bail!(
            "these records are implausible, so no standby was installed: {}",
            finding.detail
        );
    }
    let ids = try_join_all(sites.iter().map(|site| require_strangers(site, stays))).await?;
    for (site, ids) in sites.iter().zip(ids) {
        let patients = stays.iter().map(|stay| &stay.patient);
        standby.install(&SiteConfig::open(&site.folder)?, patients, &ids)?;
    }
    let version = Some(standby.version());
    try_join_all(sites.iter().map(|site| until_taken_up(site, version))).await?;
    // From now on the sites refuse these stays, but one may have been loaded since the first check.
    let checks = sites.iter().map(|site| require_strangers(site, stays));
    if let Err(error) = try_join_all(checks).await {
        for site in sites {
            Standby::remove(&site.folder)?;
        }
        return Err(error.context("the new standby was removed again, so there is none now"));
    }
    Ok(())
}

/// The stays in all the files. One that is spread over several files, or named twice, counts once.
fn read_records(paths: &[PathBuf]) -> Result<Vec<Stay>> {
    let name = |path: &Path| path.display().to_string();
    let mut files = BTreeSet::new();
    for path in paths {
        let listed = Listing::of(path).with_context(|| name(path))?.files;
        ensure!(!listed.is_empty(), "{} has no files of records", name(path));
        files.extend(listed);
    }
    let schema = Schema::from(Labels::Required);
    let mut batch = BatchBuilder::new(&schema, None);
    let bar = progress::bar("files read", Some(files.len() as u64));
    for file in &files {
        scan(file, &schema, |record| batch.push(record)).with_context(|| name(file))?;
        bar.inc(1);
    }
    bar.finish_and_clear();
    Ok(batch.finish()?.stays)
}

/// Removes the installed standby if it has seen one of these patients, and the federation has had that one.
async fn remove_if_tainted(site: &LocalSite, stays: &[Stay]) -> Result<()> {
    let spare = |_| Standby::read_spare(&site.folder);
    let Some(installed) = Standby::read(&site.folder).unwrap_or_else(spare) else {
        return Ok(());
    };
    let config = SiteConfig::open(&site.folder)?;
    let mut seen = Vec::from_iter(stays);
    seen.retain(|stay| installed.has_seen_patient(&config, &stay.patient));
    if seen.is_empty() {
        return Ok(());
    }
    // The site refuses to look up an id of an unknown system, which no hospital can have had.
    let systems = retry(PATIENCE, || site.client.systems()).await?;
    seen.retain(|stay| {
        stay.patient
            .split()
            .0
            .is_none_or(|name| systems.knows(name))
    });
    if overlap(site, &seen).await?.patients > 0 {
        Standby::remove(&site.folder)?;
        until_taken_up(site, None).await?;
        eprintln!(
            "The standby of {} was removed, because one of its patients is the federation's.",
            site.name
        );
    }
    Ok(())
}

/// Fails if the federation has had any of these patients, or the site holds any of these stays.
async fn require_strangers(
    site: &LocalSite,
    stays: &[Stay],
) -> Result<Vec<tamsin_protocol::Pseudonym>> {
    let StandbyOverlap {
        ids,
        patients,
        stays,
    } = overlap(site, &Vec::from_iter(stays)).await?;
    let site = &site.name;
    ensure!(
        patients == 0 && stays == 0,
        "these are the federation's own records: it holds or has erased {patients} of the \
         patients, and {site} holds {stays} of the stays. No erasure can reach a standby, so \
         none was installed. Train it on public records that no hospital has loaded. If their \
         ids only look like a hospital's own, give them a prefix"
    );
    Ok(ids)
}

async fn overlap(site: &LocalSite, stays: &[&Stay]) -> Result<StandbyOverlap> {
    let unchecked = || {
        format!(
            "no standby was installed, because {} could not check that these patients are not \
             the federation's. It must be running, and in reach of the hubs",
            site.name
        )
    };
    let systems = other_numberings(site).await.with_context(unchecked)?;
    let (mut patients, mut held, mut pseudonyms) = (0, 0, Vec::new());
    let requests = stays.chunks(IDS_MAX).flat_map(|some| {
        let ids = BTreeSet::from_iter(some.iter().map(|stay| stay.patient.expose()));
        let as_given = StandbyRecords {
            patient_ids: ids.iter().copied().map(String::from).collect(),
            marks: some
                .iter()
                .filter_map(|stay| mark_of_stay(&stay.rows))
                .map(u64::cast_signed)
                .collect(),
        };
        let elsewhere = systems.iter().map(move |system| in_system(system, &ids));
        let elsewhere = elsewhere.filter(|records| !records.patient_ids.is_empty());
        [as_given].into_iter().chain(elsewhere)
    });
    for records in requests {
        let checked = retry(PATIENCE, || site.client.post("/v1/standby/check", &records)).await;
        let overlap: StandbyOverlap = match checked {
            Err(refusal) if refusal.status() == Some(422) => {
                return Err(refusal).context("no standby was installed");
            }
            checked => checked.with_context(unchecked)?,
        };
        patients += overlap.patients;
        held += overlap.stays;
        pseudonyms.extend(overlap.ids);
    }
    Ok(StandbyOverlap {
        ids: pseudonyms,
        patients,
        stays: held,
    })
}

/// The systems in which other hospitals would store a bare id, unless all share one.
async fn other_numberings(site: &LocalSite) -> Result<Vec<String>> {
    if SiteConfig::open(&site.folder)?.trust.terms.ids == IdScope::Shared {
        return Ok(Vec::new());
    }
    let network: Network = retry(PATIENCE, || site.client.get("/v1/network")).await?;
    let names = network.sites.into_iter().map(|hospital| hospital.site);
    Ok(names.filter(|name| *name != site.name).collect())
}

/// The bare ones among `ids`, as the hospital with that system would hold them.
fn in_system(system: &str, ids: &BTreeSet<&str>) -> StandbyRecords {
    let bare = ids.iter().filter(|id| !id.contains('|'));
    let named = bare.map(|id| format!("{system}|{id}"));
    StandbyRecords {
        patient_ids: named
            .filter(|id| PatientId::new(id.clone()).is_some())
            .collect(),
        marks: Vec::new(),
    }
}

/// Waits until the site has this standby, or none. A site that is not running reads the file when it starts.
async fn until_taken_up(site: &LocalSite, version: Option<Digest>) -> Result<()> {
    let what = format!("{} to read its standby's file", site.name);
    eventually(&what, PATIENCE, || async {
        match site.client.with_timeout(PATIENCE).status().await {
            Err(tamsin_client::Error::Unreachable { .. }) => {}
            status => ensure!(
                status?.standby.map(|standby| standby.model_version) == version,
                "it may be running from another folder than {}; run this command on its machine",
                site.folder.display()
            ),
        }
        Ok(())
    })
    .await
}

fn show(sites: &[LocalSite], json: bool) -> Result<()> {
    let (mut entries, mut is_damaged) = (Vec::new(), false);
    for LocalSite { name, folder, .. } in sites {
        let (line, entry) = match Standby::read(folder) {
            Ok(Some(standby)) => {
                let (version, origin) = (standby.version(), standby.origin());
                let line = format!(
                    "standby {version}, trained on {} stays ({} septic) with {} records",
                    origin.stays, origin.septic_stays, origin.records
                );
                let standby = json!({"model_version": version, "trained_on": origin});
                (line, json!({"site": name, "standby": standby}))
            }
            Ok(None) => ("no standby".into(), json!({"site": name, "standby": null})),
            Err(error) => {
                is_damaged = true;
                let entry = json!({"site": name, "standby": null, "trouble": error.to_string()});
                (error.to_string(), entry)
            }
        };
        match json {
            true => entries.push(entry),
            false => println!("{name}  {line}"),
        }
    }
    if json {
        println!("{}", json!({"sites": entries}));
    }
    let advice = "a standby cannot be used; run `tamsin standby install` again";
    ensure!(!is_damaged, Exit::NeedsAttention(advice.into()));
    Ok(())
}

async fn judge(site: &LocalSite, args: &ScoreArgs, json: bool) -> Result<()> {
    let settings = args.settings()?;
    let standby = Standby::read(&site.folder)?;
    let standby = standby.context("there is no standby; see `tamsin standby install`")?;
    let client = &retry(PATIENCE, || site.client.with_further_columns()).await?;
    let cohort = read_cohort(client, std::slice::from_ref(client), &args.data).await?;
    let (version, served) = ask(&[(client, cohort.stays())]).await?;
    let risks = [
        ("served", served),
        ("standby", score(standby.model(), cohort.stays())),
    ];
    let models = risks.map(|(name, risks)| Scored {
        name: name.into(),
        risks,
    });
    let evaluation = evaluate(&cohort, version.to_string(), &models, settings);
    match json {
        true => println!("{}", serde_json::to_string(&evaluation)?),
        false => println!("{evaluation}"),
    }
    args.write_html(&evaluation)
}
