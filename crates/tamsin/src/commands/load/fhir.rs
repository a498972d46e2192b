//! What a FHIR bulk export gives a site: stays, and links between each Patient's identifiers.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tamsin_client::shapes::{SystemDeclaration, Systems as KnownSystems};
use tamsin_client::{Client, retry};
use tamsin_fhir::{Export, Identity, Mapping, read_export};
use tamsin_protocol::systems::{NAMES_A_SITE_MAX, SHARED};
use tamsin_records::{PatientId, Stay};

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
    /// same with every export [default: that of bare ids]
    #[arg(long, value_name = "SYSTEM", requires = "fhir_labels")]
    fhir_id_system: Option<String>,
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

    /// Reads the export, sends its links, and returns its stays.
    ///
    /// The links go first, so that a person who was erased under any identifier is not stored.
    pub async fn import(
        &self,
        site: &Client,
        folder: &Path,
        paths: &[PathBuf],
        labels: &Path,
    ) -> Result<Vec<Stay>> {
        let mapping = match &self.fhir_mapping {
            Some(file) => Mapping::read(file, site.columns())?,
            None => Mapping::of_site(folder, site.columns())?,
        };
        let mut export = read_export(&ndjson_files(paths)?, labels, &mapping)?;
        report_what_is_skipped(&export)?;

        let known = retry(PATIENCE, || site.systems()).await?;
        let mut persons: Vec<Person> = export.identities.iter().map(|it| self.person(it)).collect();
        self.systems.apply(&mut persons);
        let mut systems = BTreeSet::new();
        if let Some(system) = &self.fhir_id_system {
            for Stay { patient, .. } in &mut export.stays {
                *patient = PatientId::new(format!("{system}|{}", patient.expose()))
                    .context("--fhir-id-system is too long")?;
            }
            systems.insert(system.clone());
        } else {
            check_bare_ids(&export.identities, &persons, &known)?;
        }
        let ids = persons.iter().flat_map(|person| &person.ids);
        systems.extend(ids.filter_map(|id| id.system.clone()));
        systems.retain(|system| !known.knows(system));

        let links = Links::new(persons)?;
        declare(site, &systems).await?;
        if links.len() > 0 {
            eprintln!("{}", links.account(&links.send(site, false).await?));
        }
        Ok(export.stays)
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
/// stranger's number, and the two would be erased as one. This refuses where the export shows that.
fn check_bare_ids(identities: &[Identity], persons: &[Person], known: &KnownSystems) -> Result<()> {
    let bare = &known.bare;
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
    let resource_ids: HashSet<&str> = identities.iter().map(|it| it.id.as_str()).collect();
    let advice = format!(
        "give Patient.id a system of its own with `--fhir-id-system URL`, such as the server's \
         address, or vouch for it with `--fhir-id-system {bare}`"
    );

    let mut is_doubtful = false;
    for (identity, person) in identities.iter().zip(persons) {
        let numbers: Vec<&Id> = person.ids.iter().filter(is_bare).collect();
        let is_own = |value: &String| *value == identity.id || identity.same_as.contains(value);
        let is_anothers = |id: &&Id| !is_own(&id.value) && resource_ids.contains(id.value.as_str());
        ensure!(
            !numbers.iter().any(is_anothers),
            "{}: this Patient's number is another's Patient.id; {advice}",
            person.place()
        );
        // Servers count from 1, so another hospital's server has the same ids.
        let is_counter = identity.id.bytes().all(|byte| byte.is_ascii_digit())
            && !identity.identifiers.is_empty()
            && identity
                .identifiers
                .iter()
                .all(|it| it.value != identity.id);
        ensure!(
            !is_counter || (numbers.is_empty() && bare != SHARED),
            "{}: Patient.id looks like the server's own counter, so it could be a stranger's number \
             in the system {bare}; {advice}",
            person.place()
        );
        is_doubtful |= is_counter;
    }
    if is_doubtful {
        eprintln!(
            "Taking each Patient.id as a number in the system {bare}. If you also load records under \
             other numbers there, {advice}."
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

fn ndjson_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let is_ndjson = |file: &PathBuf| file.extension().is_some_and(|ending| ending == "ndjson");
    let mut files = Vec::new();
    for path in paths {
        match path.read_dir() {
            Ok(entries) => files.extend(
                entries
                    .flatten()
                    .map(|entry| entry.path())
                    .filter(is_ndjson),
            ),
            Err(_) => files.push(path.clone()),
        }
    }
    ensure!(!files.is_empty(), "found no .ndjson file");
    files.sort();
    Ok(files)
}

fn report_what_is_skipped(export: &Export) -> Result<()> {
    if export.unlabelled_observations > 0 {
        eprintln!(
            "Skipping {} observations of encounters that have no label.",
            export.unlabelled_observations
        );
    }
    if !export.doubts.is_empty() {
        eprintln!("Not linking these identifiers, so erasing by one of them will find nobody:");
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
        ensure!(
            !export.stays.is_empty(),
            "every value was skipped; add your codes to fhir.toml, and name it with --fhir-mapping"
        );
    }
    Ok(())
}
