//! Patients' ids, from the command line and from a file. The site reads the file, as it does for
//! the console.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tamsin_client::shapes::{ListFault, Systems};
use tamsin_client::{Client, retry};
use tamsin_lists::{Names, stays};
use tamsin_records::PatientId;

use crate::target::{PATIENCE, Target};

/// The flags that name a list of patients.
#[derive(clap::Args)]
pub struct ListFile {
    /// A file with one id a line, or a CSV file with the columns patient_id and perhaps hospital,
    /// or - for standard input. This keeps ids out of your shell's history
    #[arg(long, group = "table")]
    file: Option<PathBuf>,
    /// A column of the file that says nothing of whose number an id is
    #[arg(long = "ignore-column", value_name = "HEADING", requires = "table")]
    pub ignored: Vec<String>,
}

impl ListFile {
    pub fn is_given(&self) -> bool {
        self.file.is_some()
    }

    /// Those `given`, exactly as they are spelt, and then the patients of the file as `site` reads it.
    /// A bare id is refused unless `target` says whose it is.
    pub async fn read(
        &self,
        given: &[String],
        target: &Target,
        site: &Client,
    ) -> Result<Vec<PatientId>> {
        let mut ids = given.to_vec();
        target.check_bare_ids(given.iter().any(|id| !id.contains('|')))?;
        if let Some(file) = &self.file {
            let bytes =
                contents(file).with_context(|| format!("cannot read {}", file.display()))?;
            let list = retry(PATIENCE, || site.read_list(bytes.clone(), &self.ignored)).await?;
            if !list.faults.is_empty() {
                bail!("{} is refused:{}", file.display(), account(&list.faults));
            }
            target.check_bare_ids(list.has_bare_id)?;
            if !list.unused_columns.is_empty() {
                eprintln!("Columns not used: {}.", list.unused_columns.join(", "));
            }
            if let Some(first) = list.repeated_lines.first() {
                let count = list.repeated_lines.len();
                eprintln!(
                    "Lines left out because they repeat an earlier id: {count}, from line {first}."
                );
            }
            ids.extend(list.patients.into_iter().map(|patient| patient.patient_id));
        }
        let checked = ids.into_iter().zip(1..).map(|(id, number)| {
            PatientId::new(id)
                .with_context(|| format!("id number {number} is not 1 to 128 bytes long"))
        });
        checked.collect()
    }
}

/// What a file may call the `known` systems, and the `hospitals`, which are names by their codes.
pub fn names(known: &Systems, hospitals: BTreeMap<String, String>) -> Names {
    let built_in = known
        .undeclared
        .iter()
        .map(|name| (name.as_str(), name.as_str()));
    let declared = known.declared.iter().map(|declared| {
        let system = declared.same_as.as_ref().unwrap_or(&declared.name);
        (declared.name.as_str(), system.as_str())
    });
    Names::new(
        built_in.chain(declared),
        known.undeclared.clone(),
        hospitals,
    )
}

/// The stays in the `bytes` of `file`, which is refused unless all are those of the hospital at `site`.
pub async fn own_stays(
    site: &Client,
    file: &Path,
    bytes: &[u8],
    required_columns: &[&'static str],
    ignored_columns: &[String],
) -> Result<Vec<stays::ListedStay>> {
    let known = retry(PATIENCE, || site.systems()).await?;
    let status = retry(PATIENCE, || site.status()).await?;
    let options = stays::Options {
        hospital: &status.site,
        required_columns,
        ignored_columns: &Vec::from_iter(ignored_columns.iter().map(String::as_str)),
    };
    let table = match stays::read(bytes, &names(&known, status.names), &options) {
        Ok(table) => table,
        Err(faults) => bail!("{} is refused:{}", file.display(), account(&faults)),
    };
    if !table.unused_columns.is_empty() {
        eprintln!("Columns not used: {}.", table.unused_columns.join(", "));
    }
    Ok(table.stays)
}

/// The bytes of a file, or of standard input if its name is `-`.
pub fn contents(file: &Path) -> io::Result<Vec<u8>> {
    if file != Path::new("-") {
        return fs::read(file);
    }
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Each fault on a line of its own.
pub fn account(faults: &[ListFault]) -> String {
    let mut text = String::new();
    for fault in faults {
        _ = write!(text, "\n  {fault}");
    }
    if faults.iter().any(|fault| fault.column.is_some()) {
        text +=
            "\nIf a column says nothing of whose number an id is, pass --ignore-column HEADING.";
    }
    text
}
