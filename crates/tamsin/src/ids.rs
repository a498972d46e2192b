//! Patients' ids, from the command line and from a file.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tamsin_records::PatientId;

/// Those `given`, and then the lines of `file`, which is `-` for standard input.
pub fn read(given: &[String], file: Option<&Path>) -> Result<Vec<PatientId>> {
    let text = match file {
        None => String::new(),
        Some(file) if file == Path::new("-") => std::io::read_to_string(std::io::stdin())?,
        Some(file) => {
            fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?
        }
    };
    // Ids are compared byte for byte, so a spreadsheet's byte order mark would erase nobody and
    // call it complete.
    let lines = text
        .trim_start_matches('\u{feff}')
        .lines()
        .filter(|line| !line.is_empty());
    let ids = given
        .iter()
        .map(String::as_str)
        .chain(lines)
        .zip(1..)
        .map(|(id, number)| {
            PatientId::new(id)
                .with_context(|| format!("id number {number} is not 1 to 128 bytes long"))
        });
    let ids: Vec<_> = ids.collect::<Result<_>>()?;
    ensure!(!ids.is_empty(), "the file lists no patient");
    Ok(ids)
}
