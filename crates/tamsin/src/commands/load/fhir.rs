//! What a FHIR bulk export gives a site: stays, and links between each Patient's identifiers.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tamsin_client::shapes::{SystemDeclaration, Systems as KnownSystems, Timestamp};
use tamsin_client::{Client, retry};
use tamsin_fhir::{
    Doubt, Export, Fault, LabelsFile, Mapping, Naming, Skip, is_common_uri, is_same_address,
    read_export_as_of,
};
use tamsin_protocol::systems::{SHARED, UNCONFIRMED_A_SITE_MAX};
use tamsin_records::{PatientId, Stay};

use super::charts::Assertions;
use super::earlier_links;
use super::exports::{ensure_whole, list_exports};
use super::ids::fix_forms;
use super::overview;
use crate::exit::Exit;
use crate::ids::own_stays;
use crate::linking::Systems;
use crate::target::PATIENCE;

const FAULTS_SHOWN: usize = 20;

#[derive(clap::Args)]
#[command(next_help_heading = "FHIR")]
#[group(id = "fhir")]
pub struct Args {
    /// Read FHIR NDJSON, labelled by this CSV file of patient_id,encounter_id,sepsis_onset
    #[arg(long, value_name = "FILE")]
    fhir_labels: Option<PathBuf>,
    /// A further column of the labels that says nothing of whose a stay is
    #[arg(
        long = "ignore-column",
        value_name = "HEADING",
        requires = "fhir_labels"
    )]
    ignored_columns: Vec<String>,
    /// Your own codes and units [default: the site folder's fhir.toml, or else those that
    /// ship]
    #[arg(long, value_name = "FILE", requires = "fhir_labels")]
    fhir_mapping: Option<PathBuf>,
    /// The identifier system that each Patient.id is in, such as the server's address. Give the
    /// same with every export. It is required where bare ids are shared, or a Patient.id is all
    /// digits [default: this hospital's own]
    #[arg(long, value_name = "SYSTEM", requires = "fhir_labels")]
    fhir_id_system: Option<String>,
    /// Vouch that the export is the newest and has the whole of each labelled stay, so that it may
    /// change or remove any stored value of those stays. Never pass this with an increment alone
    // Off by default. It lets a load correct values whose exports are no longer at hand;
    // that gain was not measured. It is off because an increment, or an older export, would then
    // remove good values. Turn it on for one load of a full, fresh export. See
    // journal/decisions/whole-stays-from-fhir.md.
    #[arg(long, requires = "fhir_labels")]
    pub fhir_replace: bool,
    /// Load although the manifest, the server's errors or the download's log say that an export is
    /// not whole [default: refuse to load]
    // Off by default. It lets an export be loaded whose errors are about other patients or other
    // data; that gain was not measured. It is off because a stay that lacks results would be trained
    // on as a whole one. Turn it on once you have read the errors. See
    // journal/decisions/is-an-export-whole.md.
    #[arg(long, requires = "fhir_labels")]
    fhir_partial: bool,
    /// Load although merges or identifiers are in doubt. They are listed and not linked, so send the
    /// right links with `tamsin link` [default: refuse to load]
    // Off by default. It lets an export be loaded before it is mended; that gain was not measured.
    // It is off because an erasure misses the ids that were left unlinked. Turn it on if somebody
    // will send the listed links by hand. See journal/decisions/who-a-fhir-patient-is.md.
    #[arg(long, requires = "fhir_labels")]
    fhir_leave_unlinked: bool,
    #[command(flatten)]
    systems: Systems,
}

impl Args {
    /// The file of labels, if the input is FHIR.
    pub fn labels(&self) -> Result<Option<&Path>> {
        ensure!(
            self.fhir_labels.is_some() || self.systems.is_empty(),
            "--system and --ignore-system are for a FHIR export, which needs --fhir-labels"
        );
        Ok(self.fhir_labels.as_deref())
    }

    /// Reads the export, and tells the site which numbers its Patients carry.
    ///
    /// That goes first, so that a person who was erased under any identifier is not stored. The second
    /// result fails if something needs a person's attention once the records are loaded.
    pub async fn import(
        &self,
        site: &Client,
        folder: &Path,
        paths: &[PathBuf],
        labels: &Path,
        overview: &overview::Args,
        as_of: Option<Timestamp>,
    ) -> Result<(Export, Result<()>)> {
        let mapping = match &self.fhir_mapping {
            Some(file) => Mapping::read(file, site.columns())?,
            None => Mapping::of_site(folder, site.columns())?,
        };
        let known = retry(PATIENCE, || site.systems()).await?;
        let naming = self.naming(&known)?;
        let table = LabelsFile::read(labels)?;
        own_stays(
            site,
            labels,
            &table.text,
            &["sepsis_onset"],
            &self.ignored_columns,
        )
        .await?;
        let exports = list_exports(paths, labels)?;
        let assumed_ms = as_of.map(|time| time.0);
        let mut export = read_export_as_of(&exports, &table, &mapping, &naming, assumed_ms)?;
        report_what_is_skipped(&export);
        ensure_whole(&export, self.fhir_partial, self.fhir_replace)?;
        ensure_usable(&export)?;
        for (stay, line) in std::iter::zip(&export.stays, &export.label_lines) {
            (stay.require_within_limits())
                .with_context(|| format!("{}, line {line}", labels.display()))?;
        }
        let census = tamsin_records::Census::of_whole_stays(&export.stays);
        overview.examine(&[(site.name(), census)], site.columns())?;
        if let (true, Some(line)) = (self.fhir_replace, export.unobserved_lines.first()) {
            bail!(
                "{}, line {line}: --fhir-replace would empty this stay, for which the export has \
                 neither a usable Observation nor a retraction ({} such stays in all); mend the \
                 export, or take those lines out",
                labels.display(),
                export.unobserved_lines.len()
            );
        }

        let mut systems = BTreeSet::new();
        if let Some(system) = &self.fhir_id_system {
            for Stay { patient, .. } in &mut export.stays {
                *patient = PatientId::new(format!("{system}|{}", patient.expose()))
                    .context("--fhir-id-system is too long")?;
            }
            systems.insert(system.clone());
        } else {
            check_bare_ids(&export, &naming)?;
        }
        self.settle(&export.faults)?;
        let charts = Assertions::new(&export, as_of, &naming, &known)?;
        systems.extend(charts.systems());
        let charts = match fix_forms(site, &known, &systems).await? {
            Some(known) => Assertions::new(&export, as_of, &naming, &known)?,
            None => charts,
        };
        systems.retain(|system| !known.knows(system));
        declare(site, &systems).await?;
        self.confirm_systems(site).await?;
        let settled = charts.send(site).await?;
        // Only now is all that still joins a Patient to a misread id a link.
        let misread = earlier_links::find(site, &export.identities, &naming, &known).await?;
        let settled = match self.fhir_replace {
            true => settled,
            false => require_placed_deletions(&export).and(settled),
        };
        Ok((export, settled.and(earlier_links::require_none(&misread))))
    }

    /// With `--system URI=URI`, or a plain name such as `national` for a URI, the operator has said that
    /// a number in that system is the same person wherever it is used.
    async fn confirm_systems(&self, site: &Client) -> Result<()> {
        let renamed = self.systems.renamed.iter();
        let personal = renamed.filter(|(theirs, ours)| theirs == ours || !ours.contains(':'));
        let personal = BTreeSet::from_iter(personal.map(|(_, ours)| ours));
        if personal.is_empty() {
            return Ok(());
        }
        for mut system in retry(PATIENCE, || site.systems()).await?.declared {
            if std::mem::take(&mut system.joins_nobody) && personal.contains(&system.name) {
                let name = &system.name;
                retry(PATIENCE, || site.declare(&system)).await.with_context(|| {
                    format!("cannot declare that {name} names a person; have an admin run `tamsin systems declare SITE {name}`")
                })?;
                eprintln!("Declared that a number in {name} names one person.");
            }
        }
        Ok(())
    }

    fn naming(&self, known: &KnownSystems) -> Result<Naming> {
        // A name that two histories gave two meanings stays as it is, and is refused where it is used.
        let aliases = known
            .declared
            .iter()
            .filter(|declared| !is_ambiguous(&declared.name, known));
        let aliases =
            aliases.filter_map(|alias| Some((alias.name.clone(), alias.same_as.clone()?)));
        let naming = Naming {
            bare: known.bare.clone(),
            given_id_system: self.fhir_id_system.clone(),
            aliases: aliases.collect(),
            foreign: known.foreign.iter().cloned().collect(),
            renamed: self.systems.renamed.iter().cloned().collect(),
            ignored: self.systems.ignored.iter().cloned().collect(),
        };
        if let Some(system) = &self.fhir_id_system {
            let mut names = known.declared.iter().map(|declared| &declared.name);
            let twin =
                names.find(|name| is_same_address(name, system) && !known.foreign.contains(name));
            if let Some(twin) = twin.filter(|_| !known.knows(system)) {
                bail!(
                    "--fhir-id-system is another spelling of {twin}, and would store each stay again \
                     under a second patient; pass `--fhir-id-system {twin}`"
                );
            }
            match naming.renamed.get(system) {
                Some(ours) => ensure!(
                    naming.meaning(ours) == naming.id_system(),
                    "--fhir-id-system would store the records in {system}, which --system says is \
                     {ours}; pass `--fhir-id-system {ours}`"
                ),
                None => ensure!(
                    !is_common_uri(system) && !naming.foreign.contains(system),
                    "another hospital's server may have the address {system} too, and its Patients \
                     would be erased with yours; give --fhir-id-system a URI under your own domain. \
                     If your records are stored under this one already, and each id in it is the \
                     same person wherever it is used, pass `--system {system}={system}`"
                ),
            }
        }
        Ok(naming)
    }

    /// Refuses an export with `faults`, unless the operator has taken them on.
    fn settle(&self, faults: &[Fault]) -> Result<()> {
        let describe = |fault: &Fault| {
            let (path, line) = (fault.path.display(), fault.line);
            let text = format!("\n  {path}, line {line}: {}", fault.doubt);
            match fault.system.as_str() {
                "" => text,
                system => format!("{text} ({system})"),
            }
        };
        if faults.is_empty() {
            return Ok(());
        } else if self.fhir_leave_unlinked {
            let all = String::from_iter(faults.iter().map(describe));
            eprintln!("NOT linking these, so send the right links with `tamsin link`:{all}");
            return Ok(());
        }
        let advice = BTreeSet::from_iter(faults.iter().filter_map(|fault| advice(fault.doubt)));
        bail!(
            "{} merges or identifiers are in doubt:{}\n{}Mend the export, or pass \
             --fhir-leave-unlinked and send the right links with `tamsin link`",
            faults.len(),
            String::from_iter(faults.iter().take(FAULTS_SHOWN).map(describe)),
            String::from_iter(advice)
        )
    }
}

/// A site keeps no Observation's id, so only the export that has a deleted one can say which value it was.
fn require_placed_deletions(export: &Export) -> Result<()> {
    let count = export.unplaced_deletions;
    ensure!(
        count == 0,
        Exit::NeedsAttention(format!(
            "{count} deleted Observations were NOT removed, since none of these exports has them; \
             name the full export and every increment since"
        ))
    );
    Ok(())
}

fn advice(doubt: Doubt) -> Option<&'static str> {
    Some(match doubt {
        Doubt::OtherServer => {
            "Pass `--system ADDRESS=SYSTEM` with the --fhir-id-system under which the Patients of \
             that address are loaded. For another server that is not this export's, since the same \
             id there is a stranger's.\n"
        }
        Doubt::LocalSystem => {
            "Say whose numbers they are, as with `--system NAME=site-1` if they are that hospital's, \
             or leave them out with `--ignore-system NAME`.\n"
        }
        Doubt::ForeignSystem => {
            "If a number in that system is the same person at both hospitals, as a national number \
             is, pass `--system URI=URI`. If these are your own numbers under a vendor's URI, name \
             your hospital, as with `--system URI=site-2`.\n"
        }
        Doubt::AnothersId => {
            "Unless each Patient.id is that patient's record number, give it a system of its own \
             with `--fhir-id-system URL`.\n"
        }
        _ => return None,
    })
}

pub fn is_ambiguous(name: &str, known: &KnownSystems) -> bool {
    let declarations = known
        .declared
        .iter()
        .filter(|declared| declared.name == name);
    BTreeSet::from_iter(declarations.map(|declared| &declared.same_as)).len() > 1
}

/// A Patient.id is only the server's name for a resource. Taken as a bare id, it could be a
/// stranger's number, and the two would be erased as one. So it never becomes a shared id unless
/// the operator says so, nor one of this hospital's numbers if a counter could have made it.
fn check_bare_ids(export: &Export, naming: &Naming) -> Result<()> {
    let bare = &naming.bare;
    let advice = format!(
        "give Patient.id a system of its own with `--fhir-id-system URL`, such as the server's \
         address, or pass `--fhir-id-system {bare}` if it is the patient's number in that system"
    );
    ensure!(
        bare != SHARED,
        "a bare id is one person at every hospital here, and another hospital's server may have \
         the same Patient.id for somebody else; {advice}"
    );
    let labelled = export.stays.iter().map(|stay| stay.patient.expose());
    let own = export
        .identities
        .iter()
        .map(|identity| identity.id.as_str());
    let linked = export
        .identities
        .iter()
        .flat_map(|identity| &identity.same_as);
    let linked = linked.filter(|id| id.system == naming.id_system());
    let mut resource_ids = labelled
        .chain(own)
        .chain(linked.map(|id| id.value.as_str()));
    ensure!(
        !resource_ids.any(|id| id.bytes().all(|byte| byte.is_ascii_digit())),
        "a Patient.id is all digits, so it may be the server's own counter and a stranger's record \
         number; {advice}"
    );
    Ok(())
}

/// Only an admin may declare. Anyone else is told what to ask for, since an identifier that was
/// dropped would later erase nobody.
async fn declare(site: &Client, systems: &BTreeSet<String>) -> Result<()> {
    let advice = "have an admin run `tamsin systems declare SITE SYSTEM`, with `--joins-nobody` unless \
                  each number in it is one person's, or give \
                  `--system SYSTEM=KNOWN` or `--ignore-system SYSTEM`";
    let all = || format!("{systems:?}");
    ensure!(
        systems.len() <= UNCONFIRMED_A_SITE_MAX,
        "the export has more new identifier systems than a hospital may declare, {}; {advice}",
        all()
    );
    for name in systems {
        let declaration = SystemDeclaration {
            name: name.clone(),
            joins_nobody: true,
            ..SystemDeclaration::default()
        };
        match retry(PATIENCE, || site.declare(&declaration)).await {
            Ok(known) if known.foreign.contains(name) => bail!(
                "another hospital has just declared the identifier system {name}, and may mean \
                 other numbers by it; run this again to be told what to do"
            ),
            Ok(_) => eprintln!("Declared the identifier system {name}."),
            Err(error) if error.is_transient() => return Err(error.into()),
            Err(error) => bail!(
                "cannot declare the identifier systems {} ({error}); {advice}",
                all()
            ),
        }
    }
    if !systems.is_empty() {
        eprintln!(
            "A number in a new system finds its own chart, but joins no two charts. If each number in \
             one is one person's at every hospital, run `tamsin systems declare SITE SYSTEM`."
        );
    }
    Ok(())
}

fn report_what_is_skipped(export: &Export) {
    if let count @ 1.. = export.presumed_intensive {
        eprintln!(
            "For {count} stays, the Encounter's start is taken for admission to intensive care."
        );
    }
    if !export.skipped.is_empty() {
        eprintln!("Skipping:");
        for (reason, count) in &export.skipped {
            eprintln!("{count:>10}  {reason}");
        }
    }
    if !export.doubts.is_empty() {
        eprintln!(
            "Not linking these identifiers, so erasing by one of them finds nobody, unless it was linked before:"
        );
        for ((doubt, system), count) in &export.doubts {
            eprintln!("{count:>10}  {system} ({doubt})");
        }
    }
    if !export.skipped_codes.is_empty() {
        eprintln!("Skipping values whose code is not in the mapping, or that are not numbers:");
        let mut skipped = Vec::from_iter(&export.skipped_codes);
        skipped.sort_by_key(|(_, count)| Reverse(*count));
        for (code, count) in skipped {
            eprintln!("{count:>10}  {code}");
        }
    }
}

/// Stays without values would empty the stored ones, so an export that gives no value is refused.
/// One that has neither labels nor Observations only brings links.
fn ensure_usable(export: &Export) -> Result<()> {
    let has_had_values = export.provenance.iter().any(|it| !it.states.is_empty());
    let is_only_links =
        export.stays.is_empty() && !export.skipped.contains_key(&Skip::UnlabelledObservation);
    ensure!(
        is_only_links || has_had_values,
        "no Observation was usable, so nothing was loaded or removed. Each must name a labelled \
         encounter as Encounter/ID. If every value was skipped for its code, add your codes to \
         fhir.toml, and name it with --fhir-mapping. If this is an increment, name the full export \
         first"
    );
    Ok(())
}
