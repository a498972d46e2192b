//! Has a site judge every patient of a load before it is sent any record to store.

use std::collections::HashMap;

use anyhow::{Result, bail};
use bytes::Bytes;
use tamsin_client::{Client, Error, retry};
use tamsin_records::{Columns, CsvWriter, Format, Record, Row};

use crate::target::PATIENCE;

const REQUEST_PATIENTS: usize = 10_000;

/// Each patient's first record, with the patient's place in the files.
#[derive(Default)]
pub struct Patients(HashMap<String, (usize, String, Row)>);

impl Patients {
    pub fn note(&mut self, record: Record) {
        if !self.0.contains_key(record.patient) {
            let first = (
                self.0.len() + 1,
                record.encounter.into(),
                record.row.to_owned(),
            );
            self.0.insert(record.patient.into(), first);
        }
    }

    /// Fails if `site` would refuse one of the ids. Any other refusal is left for the load to meet, since
    /// a site of the previous release refuses the check itself.
    pub async fn check(&self, site: &Client, columns: &Columns) -> Result<()> {
        for some in Vec::from_iter(&self.0).chunks(REQUEST_PATIENTS) {
            let mut body = CsvWriter::new(Vec::new(), columns, false)?;
            for (patient, (_, encounter, row)) in some {
                body.write(Record {
                    patient,
                    encounter,
                    admitted: None,
                    row,
                })?;
            }
            let body = Bytes::from(body.finish()?);
            match retry(PATIENCE, || site.check_load(Format::Csv, body.clone())).await {
                Err(error) if error.is_transient() => return Err(error.into()),
                Err(Error::Refused { problem, .. }) => {
                    let refused = std::iter::zip(1.., some).find(|(row, _)| {
                        problem.row == Some(*row)
                            || problem.detail.starts_with(&format!("row {row}:"))
                    });
                    if let Some((row, (_, (place, ..)))) = refused {
                        let whose = format!("patient {place} in the files for {}", site.name());
                        bail!(problem.detail.replacen(&format!("row {row}"), &whose, 1));
                    }
                }
                other => other?,
            }
        }
        Ok(())
    }
}
