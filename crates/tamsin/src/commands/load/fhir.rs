//! What a FHIR bulk export gives a site: stays, and links between each Patient's identifiers.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tamsin_client::shapes::{SystemDeclaration, Systems as KnownSystems};
use tamsin_client::{Client, retry};
use tamsin_fhir::{Export, Identity, Mapping, Skip, read_export};
use tamsin_protocol::systems::{NAMES_A_SITE_MAX, SHARED};
use tamsin_records::{PatientId, Row, Stay};

use super::dropped_ids::{DroppedIds, dropped_links, links_to_withdraw, withdraw};
use super::exports::list_exports;
use crate::linking::{Id, Links, Person, Systems};
use crate::target::PATIENCE;

#[derive(clap::Args)]
#[command(next_help_heading = "FHIR")]
#[group(id = "fhir")]
pub struct Args {
    /// Read FHIR NDJSON, labelled by this CSV file of patient_id,encounter_id,sepsis_onset
    #[arg(long, value_name = "FILE")]
    fhir_labels: Option<PathBuf>,
    /// Your own LOINC codes and units [default: the site folder's fhir.toml, or else those that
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
    #[arg(long, requires = "fhir_labels")]
    pub fhir_replace: bool,
    /// What to do about the link to an identifier that a Patient has lost, now shares with another,
    /// or had until it was deleted [default: refuse to load]
    #[arg(long, value_name = "CHOICE", requires = "fhir_labels")]
    fhir_dropped_ids: Option<DroppedIds>,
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

    /// Reads the export, and sends its links.
    ///
    /// The links go first, so that a person who was erased under any identifier is not stored.
    pub async fn import(
        &self,
        site: &Client,
        folder: &Path,
        paths: &[PathBuf],
        labels: &Path,
    ) -> Result<Export> {
        let mapping = match &self.fhir_mapping {
            Some(file) => Mapping::read(file, site.columns())?,
            None => Mapping::of_site(folder, site.columns())?,
        };
        let mut export = read_export(&list_exports(paths, labels)?, labels, &mapping)?;
        report_what_is_skipped(&export);
        ensure_usable(&export)?;
        if let (true, Some(line)) = (self.fhir_replace, export.unobserved_lines.first()) {
            bail!(
                "{}, line {line}: --fhir-replace would empty this stay, for which the export has \
                 neither a usable Observation nor a retraction ({} such stays in all); mend the \
                 export, or take those lines out",
                labels.display(),
                export.unobserved_lines.len()
            );
        }

        let known = retry(PATIENCE, || site.systems()).await?;
        let mut persons: Vec<Person> = export.identities.iter().map(|it| self.person(it)).collect();
        self.systems.apply(&mut persons);
        let mut dropped = Vec::new();
        for (identity, person) in export.identities.iter().zip(&persons) {
            let mut formers = Vec::from_iter(identity.dropped.iter().map(|old| self.person(old)));
            self.systems.apply(&mut formers);
            dropped.extend(dropped_links(person, &formers));
        }
        let dropped = links_to_withdraw(dropped, self.fhir_dropped_ids)?;
        let mut systems = BTreeSet::new();
        if let Some(system) = &self.fhir_id_system {
            for Stay { patient, .. } in &mut export.stays {
                *patient = PatientId::new(format!("{system}|{}", patient.expose()))
                    .context("--fhir-id-system is too long")?;
            }
            systems.insert(system.clone());
        } else {
            check_bare_ids(&export, &persons, &known)?;
        }
        let ids = persons
            .iter()
            .chain(&dropped)
            .flat_map(|person| &person.ids);
        systems.extend(ids.filter_map(|id| id.system.clone()));
        systems.retain(|system| !known.knows(system));

        let links = Links::new(persons)?;
        declare(site, &systems).await?;
        withdraw(site, dropped).await?;
        if links.len() > 0 {
            eprintln!("{}", links.account(&links.send(site, false).await?));
        }
        Ok(export)
    }

    fn person(&self, identity: &Identity) -> Person {
        let resources = [&identity.id].into_iter().chain(&identity.same_as);
        let resources = resources.map(|id| Id {
            system: self.fhir_id_system.clone(),
            value: id.clone(),
        });
        let identifiers = identity.identifiers.iter().map(|identifier| Id {
            system: Some(identifier.system.clone()),
            value: identifier.value.clone(),
        });
        Person {
            path: identity.path.clone(),
            line: identity.line,
            ids: resources.chain(identifiers).collect(),
        }
    }
}

/// A Patient.id is only the server's name for a resource. Taken as a bare id, it could be a
/// stranger's number, and the two would be erased as one. So it never becomes a shared id unless
/// the operator says so, nor one of this hospital's numbers if a counter could have made it.
fn check_bare_ids(export: &Export, persons: &[Person], known: &KnownSystems) -> Result<()> {
    let (bare, identities) = (&known.bare, &export.identities);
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
    let linked = identities
        .iter()
        .flat_map(|identity| identity.same_as.iter().chain([&identity.id]));
    let resource_ids: HashSet<&str> = labelled.chain(linked.map(String::as_str)).collect();
    ensure!(
        !resource_ids
            .iter()
            .any(|id| id.bytes().all(|byte| byte.is_ascii_digit())),
        "a Patient.id is all digits, so it may be the server's own counter and a stranger's record \
         number; {advice}"
    );

    let mut aliases = HashSet::from([bare]);
    let declared = known.declared.iter();
    aliases.extend(
        declared
            .filter(|it| it.same_as.as_ref() == Some(bare))
            .map(|it| &it.name),
    );
    let is_bare = |id: &&Id| {
        id.system
            .as_ref()
            .is_some_and(|system| aliases.contains(system))
    };
    for (identity, person) in identities.iter().zip(persons) {
        let numbers: Vec<&Id> = person.ids.iter().filter(is_bare).collect();
        let is_own = |value: &String| *value == identity.id || identity.same_as.contains(value);
        let is_anothers = |id: &&Id| !is_own(&id.value) && resource_ids.contains(id.value.as_str());
        ensure!(
            !numbers.iter().any(is_anothers),
            "{}: this Patient's number is another's Patient.id; {advice}",
            person.place()
        );
    }
    Ok(())
}

/// Only an admin may declare. Anyone else is told what to ask for, since an identifier that was
/// dropped would later erase nobody.
async fn declare(site: &Client, systems: &BTreeSet<String>) -> Result<()> {
    let advice = "have an admin run `tamsin systems declare SITE SYSTEM`, or give \
                  `--system SYSTEM=KNOWN` or `--ignore-system SYSTEM`";
    let all = || format!("{systems:?}");
    ensure!(
        systems.len() <= NAMES_A_SITE_MAX,
        "the export has more new identifier systems than a hospital may declare, {}; {advice}",
        all()
    );
    for name in systems {
        let declaration = SystemDeclaration {
            name: name.clone(),
            ..SystemDeclaration::default()
        };
        match retry(PATIENCE, || site.declare(&declaration)).await {
            Ok(_) => eprintln!("Declared the identifier system {name}."),
            Err(error) if error.is_transient() => return Err(error.into()),
            Err(error) => bail!(
                "cannot declare the identifier systems {} ({error}); {advice}",
                all()
            ),
        }
    }
    Ok(())
}

fn report_what_is_skipped(export: &Export) {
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
    let mut rows = export.stays.iter().flat_map(|stay| &stay.rows);
    let is_only_links =
        export.stays.is_empty() && !export.skipped.contains_key(&Skip::UnlabelledObservation);
    ensure!(
        is_only_links || rows.any(Row::has_values),
        "no Observation was usable, so nothing was loaded or removed. Each must name a labelled \
         encounter as Encounter/ID. If every value was skipped for its code, add your codes to \
         fhir.toml, and name it with --fhir-mapping. If this is an increment, name the full export \
         first"
    );
    Ok(())
}
