//! Tables with a row for each of one hospital's stays: those to erase, and the labels of a FHIR export.
//!
//! Hospitals number their own encounters, so another hospital's row may fit a stranger's stay here.
//! The columns are judged like those of any list, and a row of another hospital refuses the table.

use tamsin_client::shapes::ListFault;
use tamsin_records::headings::plain;
use tamsin_records::table::Problem;

use super::columns::{Columns, Purpose};
use super::text::{self, Row};
use super::{FAULTS_MAX, Names, id};

const PATIENT: &str = "patient_id";
const ENCOUNTER: &str = "encounter_id";

/// How to read a table of stays.
pub struct Options<'a> {
    /// The code of the hospital whose stays they must be, such as `site-2`.
    pub hospital: &'a str,
    /// The headings of further columns that the table must have.
    pub required_columns: &'a [&'static str],
    /// The headings of columns that say nothing of whose a stay is.
    pub ignored_columns: &'a [&'a str],
}

/// One row of the table.
pub struct ListedStay {
    /// With its system, if the row names its hospital.
    pub patient: String,
    /// Without outer spaces.
    pub encounter: String,
}

/// A table in which nothing is in doubt.
pub struct Table {
    /// In the file's order.
    pub stays: Vec<ListedStay>,
    /// The headings of the columns that were not used.
    pub unused_columns: Vec<String>,
}

/// Reads a file, or gives its faults.
pub fn read(bytes: &[u8], names: &Names, options: &Options) -> Result<Table, Vec<ListFault>> {
    let are_headings = |cells: &[&str]| cells.iter().any(|cell| plain(cell) == plain(PATIENT));
    let mut rows =
        text::rows_between(b",;\t|", bytes, are_headings).map_err(|fault| vec![fault])?;
    let first = rows.next().transpose().map_err(|fault| vec![fault])?;
    let (line, headings) = first.map_or((1, Vec::new()), |row| (row.line, row.cells));
    let mut faults = Vec::new();
    let mut columns = Columns::of(line, &headings, names, options.ignored_columns, &mut faults);
    claim(&mut columns, PATIENT, Purpose::Id)?;
    let encounter = claim(&mut columns, ENCOUNTER, Purpose::Required)?;
    for heading in options.required_columns {
        claim(&mut columns, heading, Purpose::Required)?;
    }
    columns.refuse_strays(&[Purpose::Unknown, Purpose::Person], &mut faults);
    let Some((patient, source)) = columns.id_and_source(names, &mut faults) else {
        return Err(faults);
    };
    let read_row = |Row { line, cells, .. }| {
        columns.check(line, &cells, names)?;
        let fault = |problem| ListFault::new(line, problem);
        let (mut patient, encounter) = (cells[patient].clone(), cells[encounter].clone());
        if text::is_garbled(&patient) || text::is_garbled(&encounter) {
            return Err(fault(text::NOT_UTF8));
        }
        if let Some(named) = source.map(|index| columns.source(index, &cells)) {
            if Ok(names.system(named.0).map_err(fault)?) != names.meaning(options.hospital) {
                return Err(fault(
                    "this row names another hospital or system; give each hospital only its own stays",
                ));
            }
            patient = id::read(&patient, Some(named), names)
                .map_err(fault)?
                .expose()
                .into();
        }
        Ok(ListedStay { patient, encounter })
    };
    let mut stays = Vec::new();
    while faults.len() < FAULTS_MAX
        && let Some(row) = rows.next()
    {
        match row.and_then(read_row) {
            Ok(stay) => stays.push(stay),
            Err(fault) => faults.push(fault),
        }
    }
    let unused_columns = columns.unused();
    match faults.is_empty() {
        true => Ok(Table {
            stays,
            unused_columns,
        }),
        false => Err(faults),
    }
}

/// Gives the one column with this `heading` its `purpose`, and returns its index.
fn claim(
    columns: &mut Columns,
    heading: &'static str,
    purpose: Purpose,
) -> Result<usize, Vec<ListFault>> {
    let fits = |&index: &usize| plain(&columns.all[index].written) == plain(heading);
    let [index] = Vec::from_iter((0..columns.all.len()).filter(fits))[..] else {
        let problem = Problem::Heading(heading).to_string();
        return Err(vec![ListFault::new(columns.line, &problem)]);
    };
    columns.all[index].purpose = purpose;
    Ok(index)
}
