//! Has a site judge a load before it is sent any record to store.

use anyhow::{Result, bail};
use bytes::Bytes;
use tamsin_client::shapes::BODY_BYTES_MAX;
use tamsin_client::{Client, retry};
use tamsin_records::{Columns, CsvWriter, Format, PATIENT_RECORDS_MAX, Record, Row, Stay};
use tokio::runtime::Runtime;

use super::REQUEST_BYTES;
use super::patients::Patients;
use crate::target::PATIENCE;

const REQUEST_PATIENTS: usize = 10_000;
/// No line of a request is longer.
const LINE_BYTES_MAX: usize = 64 << 10;

type Sink<'a> = &'a mut dyn FnMut(Record) -> Result<()>;

/// Requests that a site only checks.
pub struct Rehearsal<'a> {
    site: &'a Client,
    columns: &'a Columns,
    runtime: &'a Runtime,
    body: CsvWriter<Vec<u8>>,
    rows_in_body: u64,
    /// How many rows the earlier requests of the present step had.
    rows_before: u64,
    /// Whether the site has answered as only one does that knows the check. An earlier release does not.
    is_understood: bool,
}

impl<'a> Rehearsal<'a> {
    pub fn new(site: &'a Client, columns: &'a Columns, runtime: &'a Runtime) -> Result<Self> {
        Ok(Self {
            site,
            columns,
            runtime,
            body: CsvWriter::new(Vec::new(), columns, false)?,
            rows_in_body: 0,
            rows_before: 0,
            is_understood: false,
        })
    }

    /// Fails if the site would refuse one of the `patients`, or one of the records that `read` hands out.
    pub fn run(mut self, patients: &Patients, read: impl FnOnce(Sink) -> Result<()>) -> Result<()> {
        for some in patients.all.chunks(REQUEST_PATIENTS) {
            for patient in some {
                self.add(patient.first_record())?;
            }
            self.send("patient")?;
        }
        if !self.is_understood {
            return Ok(());
        }
        // The status only spares work. A damaged standby still refuses stays, and shows only as trouble.
        let (records_stored, may_have_standby) = match self.runtime.block_on(self.site.status()) {
            Ok(status) if status.trouble.is_none() => (status.records, status.standby.is_some()),
            _ => (u64::MAX, true),
        };
        if may_have_standby {
            self.rows_before = 0;
            read(&mut |record| {
                self.send_beyond(REQUEST_BYTES, "record")?;
                self.add(record)
            })?;
            self.send("record")?;
        }
        self.show_hours(patients, records_stored)
    }

    /// As [`Self::run`], for the last version of each hour of whole `stays`.
    pub fn run_on_stays(self, stays: &[Stay]) -> Result<()> {
        let read = |sink: Sink| {
            for stay in stays {
                let hours = stay.rows.chunk_by(|a, b| a.hour == b.hour);
                for last in hours
                    .filter_map(<[Row]>::last)
                    .filter(|row| row.has_values())
                {
                    let stated = |value: f32| if value.is_finite() { value } else { f32::NAN };
                    sink(Record {
                        patient: stay.patient.expose(),
                        encounter: &stay.encounter,
                        admitted: None,
                        row: &Row {
                            values: last.values.map(stated),
                            ..*last
                        },
                    })?;
                }
            }
            Ok(())
        };
        let mut patients = Patients::default();
        read(&mut |record| {
            patients.note(record.patient, record);
            Ok(())
        })?;
        self.run(&patients, read)
    }

    /// Shows together, and without values, all hours of each patient whom they could take past the limit.
    fn show_hours(&mut self, patients: &Patients, records_stored: u64) -> Result<()> {
        self.rows_before = 0;
        let room = (PATIENT_RECORDS_MAX as u64).saturating_sub(records_stored);
        let mut patients = Vec::from_iter(&patients.all);
        patients.sort_by_key(|patient| &patient.identity);
        for spellings in patients.chunk_by(|a, b| a.identity == b.identity) {
            if spellings.iter().map(|patient| patient.rows).sum::<u64>() <= room {
                continue;
            }
            // These rows are short, so this many bytes take about as much of the site's memory as a load.
            self.send_beyond(REQUEST_BYTES / 2, "hour")?;
            for (encounter, hour) in spellings.iter().flat_map(|patient| patient.hours()) {
                self.send_beyond(BODY_BYTES_MAX - LINE_BYTES_MAX, "hour")?;
                self.add(Record {
                    patient: &spellings[0].id,
                    encounter,
                    admitted: None,
                    row: &Row {
                        label: Some(false),
                        ..Row::empty(hour)
                    },
                })?;
            }
        }
        self.send("hour")
    }

    fn add(&mut self, record: Record) -> Result<()> {
        self.rows_in_body += 1;
        Ok(self.body.write(Record {
            admitted: None,
            ..record
        })?)
    }

    fn send_beyond(&mut self, bytes: usize, noun: &str) -> Result<()> {
        match self.body.output().len() > bytes {
            true => self.send(noun),
            false => Ok(()),
        }
    }

    /// Fails if the site refuses a row, each of which stands for one `noun`, or finds a limit passed. Any
    /// other refusal is left for the load to meet, since a site of the previous release refuses the check itself.
    fn send(&mut self, noun: &str) -> Result<()> {
        if self.rows_in_body == 0 {
            return Ok(());
        }
        let next = CsvWriter::new(Vec::new(), self.columns, false)?;
        let body = Bytes::from(std::mem::replace(&mut self.body, next).finish()?);
        let check = || self.site.check_load(Format::Csv, body.clone());
        match self.runtime.block_on(retry(PATIENCE, check)) {
            Ok(is_understood) => self.is_understood = is_understood,
            Err(error) if error.is_transient() => return Err(error.into()),
            Err(error) => {
                let Some(problem) = error.problem() else {
                    return Err(error.into());
                };
                if let Some(row) = problem.row.or_else(|| leading_row(&problem.detail)) {
                    let (place, site) = (self.rows_before + row, self.site.name());
                    let whose = format!("{noun} {place} in the files for {site}");
                    bail!(problem.detail.replacen(&format!("row {row}"), &whose, 1));
                } else if problem.status == 413 && problem.kind != "about:blank" {
                    // A gateway's own limit says nothing of the load's requests.
                    return Err(error.into());
                }
            }
        }
        self.rows_before += std::mem::take(&mut self.rows_in_body);
        Ok(())
    }
}

/// The number in a refusal that begins like `row 7:`.
fn leading_row(detail: &str) -> Option<u64> {
    let (number, _) = detail.strip_prefix("row ")?.split_once(':')?;
    number.parse().ok()
}
