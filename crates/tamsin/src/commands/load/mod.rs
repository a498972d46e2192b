//! `tamsin load`.

mod charts;
mod earlier_links;
mod exports;
mod fhir;
mod ids;
mod overview;
mod patients;
mod rehearsal;
mod remarks;
mod stays;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use rayon::prelude::*;
use tamsin_client::shapes::{
    BODY_BYTES_MAX, LoadReply, StaysOptions, Systems as KnownSystems, Timestamp,
};
use tamsin_client::{Client, retry};
use tamsin_protocol::SiteId;
use tamsin_protocol::systems::SHARED;
use tamsin_records::{Columns, CsvWriter, Format, Labels, Listing, Record, check_files, scan};
use tokio::runtime::Runtime;

use self::ids::{IdRules, fix_forms};
use self::patients::Patients;
use self::rehearsal::Rehearsal;
use self::remarks::Remarks;
use crate::exit::Exit;
use crate::progress;
use crate::target::{PATIENCE, Target};

/// A request ends with the first patient who takes it past this size.
const REQUEST_BYTES: usize = 8 << 20;
/// What `tamsin synth` writes beside the hospitals' files.
const NOBODYS_RECORDS: [&str; 3] = ["held-out.csv", "held-out.parquet", "links.csv"];
const UNFINISHED: &str = "the load is unfinished; it is safe to run again";

/// Send records to a hospital's site: CSV, Parquet, PhysioNet .psv or a FHIR bulk export
///
/// Everything is checked before anything is sent, so bad input changes nothing. Loading again is
/// harmless. Given a whole federation, each file or folder named site-1, site-2, ... goes to the
/// site of that name, and the command exits with 4 if a file is left over. A FHIR Patient's
/// numbers and merges are sent first, as its chart, which erases nobody; with an admin's token,
/// their systems are declared if they are new. The command exits with 4 if a chart opens a draft,
/// or if one of its links stays withdrawn. It also does if a stay has come under two patients, or if
/// a correction is left out because it needs --as-of.
///
/// It first shows what it has read: records, septic stays, and what is missing or out of range. It
/// refuses a large load whose labels or units are grossly implausible.
///
/// FHIR exports must add up to whole stays, so name the full export and then every increment since,
/// oldest first. A stay is replaced only by exports that are provably newer. Any other is left as it
/// was, and the command fails.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin load net/site-1 icu.parquet training_setA/
  tamsin load net records/
  tamsin load net/site-1 export/ increment/ --fhir-labels labels.csv --fhir-id-system https://ehr.example/fhir")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Files, or folders of them, of any size
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// The time as of which the source knew these records, such as 2026-03-01T02:00:00Z. They then
    /// replace nothing that is newer, and nothing older replaces them. With FHIR it is the time of
    /// the labels, and of an export that has no manifest
    #[arg(long, value_name = "TIME")]
    as_of: Option<Timestamp>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    overview: overview::Args,
    #[command(flatten)]
    fhir: fhir::Args,
}

pub fn run(args: Args) -> Result<()> {
    let sites = args.target.sites()?;
    let runtime = Runtime::new()?;
    let informed =
        |site: &Client| runtime.block_on(retry(PATIENCE, || site.with_further_columns()));
    if let Some(labels) = args.fhir.labels()? {
        ensure!(
            sites.len() == 1,
            "an export belongs to one hospital; name its folder, such as DIR/site-1"
        );
        let site = informed(&sites[0])?;
        let import = args.fhir.import(
            &site,
            args.target.folder(),
            &args.paths,
            labels,
            &args.overview,
            args.as_of,
        );
        let (export, settled) = runtime.block_on(import).context("no record was loaded")?;
        Rehearsal::new(&site, site.columns(), &runtime)?
            .run_on_stays(&export.stays)
            .context("no record was loaded")?;
        let options = StaysOptions {
            // The export was judged as a whole.
            accept_implausible: true,
            replace: args.fhir.fhir_replace,
            as_of: args.as_of,
            values_as_of: None,
        };
        let upload = stays::upload(&site, export, options);
        let (total, refused) = runtime.block_on(upload).context(UNFINISHED)?;
        report(total, args.json)?;
        refused.ensure_none(labels)?;
        return settled.context("the records were loaded");
    }

    exports::refuse_unlabelled(&args.paths)?;
    let names = Vec::from_iter(sites.iter().map(Client::name));
    let (shares, unowned) = share_out(&args.paths, &names, args.target.is_federation())?;
    // Every site has the same columns and systems, and this one has to be up anyway.
    let first = shares.iter().take_while(|files| files.is_empty()).count();
    let site = informed(&sites[first])?;
    let columns = site.columns();
    for name in tamsin_records::unused_partitions(shares.iter().flatten(), columns) {
        eprintln!("Not using {name}= in the folders' names, since records have no such column.");
    }
    let known = runtime.block_on(retry(PATIENCE, || site.systems()));
    let known = known.context("nothing was loaded")?;
    let check_all = |known: &KnownSystems| {
        let (rules, bar) = (IdRules::new(known), progress::bar("records checked", None));
        let check = |(place, files): (usize, &Vec<PathBuf>)| {
            let bare = match place == first || known.bare == SHARED {
                true => &known.bare,
                false => names[place],
            };
            let mut patients = Patients::default();
            let identify = |record: Record| rules.identify(record.patient, bare);
            let note = |identity: &str, record: Record| patients.note(identity, record);
            check_files(files, columns, identify, note, |rows| bar.inc(rows))
                .map(|census| ((names[place], census), patients))
                .map_err(|(file, error)| anyhow!("{}: {error}", file.display()))
        };
        let parts: Result<(Vec<_>, Vec<_>)> = shares.par_iter().enumerate().map(check).collect();
        bar.finish_and_clear();
        anyhow::Ok((
            parts.context("nothing was loaded")?,
            rules.used(),
            rules.into_named(),
        ))
    };
    let ((parts, patients), used, named) = check_all(&known)?;
    args.overview
        .examine(&parts, columns)
        .context("nothing was loaded")?;
    if !named.is_empty() {
        // The site refuses this if the token may not name one of these systems.
        let allowed = runtime.block_on(retry(PATIENCE, || site.use_systems(named.clone())));
        allowed
            .map_err(|error| match &error {
                tamsin_client::Error::Refused { problem, .. } if problem.row.is_some() => {
                    let row = format!("row {}", problem.row.unwrap_or_default());
                    anyhow!(problem.detail.replacen(&row, "a record", 1))
                }
                _ => error.into(),
            })
            .context("nothing was loaded")?;
    }
    for system in used {
        // A feed's token may use a hospital's system only at that hospital.
        let owner = sites
            .iter()
            .find(|site| site.name() == system)
            .unwrap_or(&site);
        let changed = runtime.block_on(fix_forms(owner, &known, &[system].into()));
        if let Some(known) = changed.context("nothing was loaded")? {
            check_all(&known)?;
        }
    }
    let check = |((site, files), patients): ((_, &Vec<PathBuf>), Patients)| {
        let schema = columns.schema(Labels::Required);
        Rehearsal::new(site, columns, &runtime)?.run(&patients, |sink| {
            files
                .iter()
                .try_for_each(|file| scan(file, &schema, &mut *sink))
        })
    };
    sites
        .par_iter()
        .zip(&shares)
        .zip(patients)
        .try_for_each(check)
        .context("nothing was loaded")?;
    let rows = parts.iter().map(|(_, census)| census.rows).sum();
    let bar = progress::bar("records loaded", Some(rows));
    let upload = |(site, files): (&Client, &Vec<PathBuf>)| {
        let mut upload = Upload::new(site, columns, &runtime, &bar, args.as_of)?;
        for file in files {
            upload.remarks.begin_file(file);
            scan(file, &columns.schema(Labels::Required), |record| {
                upload.push(record)
            })?;
        }
        upload.finish()
    };
    let loads = sites
        .par_iter()
        .zip(&shares)
        .with_max_len(1)
        .map(upload)
        .collect::<Result<Vec<_>>>();
    bar.finish_and_clear();

    let (loads, remarks): (Vec<_>, Vec<Remarks>) = loads.context(UNFINISHED)?.into_iter().unzip();
    report(loads.into_iter().fold(LoadReply::default(), add), args.json)?;
    ensure!(
        unowned == 0,
        Exit::NeedsAttention(format!(
            "{unowned} files were NOT loaded, since they are not named after a site in this folder; \
             load each into its site, as with `tamsin load DIR/site-1 FILE`"
        ))
    );
    ensure!(
        !remarks.iter().any(Remarks::has_duplicates),
        Exit::NeedsAttention(
            "the load has finished, but some stays have come under two patients".into()
        )
    );
    ensure!(
        !remarks.iter().any(Remarks::needs_as_of),
        Exit::NeedsAttention(
            "the load has finished, but some corrections were left out; load them again with --as-of"
                .into()
        )
    );
    Ok(())
}

fn report(total: LoadReply, json: bool) -> Result<()> {
    if json {
        println!("{}", serde_json::to_string(&total)?);
    } else {
        let LoadReply {
            stored,
            unchanged,
            suppressed,
            left_out,
        } = total;
        println!(
            "{stored} records stored, {unchanged} unchanged, {suppressed} suppressed because the patient or the stay was erased."
        );
        if left_out > 0 {
            println!(
                "{left_out} records left out because they were removed, may be outdated or are another patient's."
            );
        }
    }
    Ok(())
}

fn rows_in(reply: LoadReply) -> u64 {
    reply.stored + reply.unchanged + reply.suppressed + reply.left_out
}

fn add(a: LoadReply, b: LoadReply) -> LoadReply {
    LoadReply {
        stored: a.stored + b.stored,
        unchanged: a.unchanged + b.unchanged,
        suppressed: a.suppressed + b.suppressed,
        left_out: a.left_out + b.left_out,
    }
}

/// The files for each of the `sites`, which are a whole federation's or the one that was named, and
/// how many files are left over.
fn share_out(
    paths: &[PathBuf],
    sites: &[&str],
    is_federation: bool,
) -> Result<(Vec<Vec<PathBuf>>, usize)> {
    let (mut shares, mut unowned) = (vec![Vec::new(); sites.len()], 0);
    // For each hospital that files are named after, the first of them.
    let mut named = BTreeMap::new();
    for path in paths {
        let Listing { files, others } =
            Listing::of(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            !files.is_empty(),
            "{} has no .csv, .tsv, .parquet or .psv file; FHIR needs --fhir-labels",
            path.display()
        );
        for other in others {
            eprintln!("Not reading {}.", other.display());
        }
        for file in files {
            let within = file.ancestors().take_while(|part| part.starts_with(path));
            let mut stems = within.filter_map(tamsin_records::stem);
            let is_nobodys = NOBODYS_RECORDS.iter().any(|name| file.ends_with(name));
            let hospital = stems.find(|stem| stem.parse::<SiteId>().is_ok());
            if let Some(name) = hospital.or(is_nobodys.then_some("nobody")) {
                named.entry(name.to_owned()).or_insert_with(|| file.clone());
            }
            let owner = match hospital.filter(|_| is_federation) {
                Some(name) => sites.iter().position(|site| *site == name),
                None if is_federation && is_nobodys => None,
                None => (sites.len() == 1).then_some(0),
            };
            match owner {
                Some(site) => shares[site].push(file),
                None => {
                    unowned += usize::from(!is_nobodys);
                    let file = file.display();
                    eprintln!("Skipping {file}, which is not named after a site in this folder.");
                }
            }
        }
    }
    // Files that are all named after one other hospital may be a predecessor's.
    if let (false, [one, other, ..]) = (is_federation, &Vec::from_iter(named.values())[..]) {
        bail!(
            "nothing was loaded: by their names, {} and {} are not one hospital's records, and \
             erasures would miss another hospital's patients here. Name only this site's files, or \
             rename them",
            one.display(),
            other.display()
        );
    }
    ensure!(
        shares.iter().any(|files| !files.is_empty()),
        "say whose records these are: name a site, such as DIR/site-1"
    );
    Ok((shares, unowned))
}

/// Cuts a stream of records into requests to one site.
struct Upload<'a> {
    site: &'a Client,
    columns: &'a Columns,
    runtime: &'a Runtime,
    bar: &'a ProgressBar,
    body: CsvWriter<Vec<u8>>,
    /// Whether any record so far has had a date of admission.
    has_dates: bool,
    last_patient: String,
    as_of: Option<Timestamp>,
    total: LoadReply,
    remarks: Remarks,
}

impl<'a> Upload<'a> {
    fn new(
        site: &'a Client,
        columns: &'a Columns,
        runtime: &'a Runtime,
        bar: &'a ProgressBar,
        as_of: Option<Timestamp>,
    ) -> Result<Self> {
        let body = CsvWriter::new(Vec::new(), columns, false)?;
        Ok(Self {
            site,
            columns,
            runtime,
            bar,
            body,
            has_dates: false,
            last_patient: String::new(),
            as_of,
            total: LoadReply::default(),
            remarks: Remarks::default(),
        })
    }

    fn push(&mut self, record: Record) -> Result<()> {
        if record.admitted.is_some() && !std::mem::replace(&mut self.has_dates, true) {
            match self.last_patient.is_empty() {
                true => _ = self.take_body()?,
                false => self.send()?,
            }
        }
        // A patient's records travel together if they can, so that the site trains on them once.
        let same_patient = record.patient == self.last_patient;
        if self.body.output().len()
            > if same_patient {
                BODY_BYTES_MAX / 2
            } else {
                REQUEST_BYTES
            }
        {
            self.send()?;
        }
        if !same_patient {
            record.patient.clone_into(&mut self.last_patient);
        }
        self.remarks.count_record();
        Ok(self.body.write(record)?)
    }

    /// Returns the request so far, and begins the next.
    fn take_body(&mut self) -> Result<Bytes> {
        let next = CsvWriter::new(Vec::new(), self.columns, self.has_dates)?;
        Ok(std::mem::replace(&mut self.body, next).finish()?.into())
    }

    fn send(&mut self) -> Result<()> {
        let body = self.take_body()?;
        let loaded = self.runtime.block_on(retry(PATIENCE, || {
            self.site.load_as_of(Format::Csv, body.clone(), self.as_of)
        }));
        // The site counts rows from the start of the request, which the user never sees.
        let sent = rows_in(self.total);
        let loaded = match loaded {
            Err(error) if sent > 0 && error.status() == Some(422) => {
                bail!(
                    "{error} (its row 1 is record {}; those before are loaded)",
                    sent + 1
                )
            }
            other => other?,
        };
        self.bar.inc(rows_in(loaded.counts));
        self.total = add(self.total, loaded.counts);
        self.remarks.end_request(&loaded);
        Ok(())
    }

    fn finish(mut self) -> Result<(LoadReply, Remarks)> {
        if !self.last_patient.is_empty() {
            self.send()?;
        }
        for message in self.remarks.messages() {
            self.bar.suspend(|| eprintln!("{message}"));
        }
        Ok((self.total, self.remarks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_federations_only_site_is_not_sent_the_files_of_another() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let files = ["icu.csv", "site-1.csv", "site-2.csv.gz"].map(|name| folder.path().join(name));
        for file in &files {
            std::fs::write(file, "")?;
        }
        assert_eq!(
            share_out(&files, &["site-1"], true)?,
            (vec![files[..2].to_vec()], 1)
        );
        assert!(share_out(&files, &["site-1"], false).is_err());
        assert_eq!(
            share_out(&files[..2], &["site-3"], false)?,
            (vec![files[..2].to_vec()], 0)
        );
        Ok(())
    }
}
