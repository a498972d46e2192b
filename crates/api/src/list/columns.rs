//! What each column of a list is for. A column is used, is known to be harmless, or is one that the
//! caller has said to ignore. Any other refuses the list.

use std::borrow::Cow;

use tamsin_client::shapes::ListFault;
use tamsin_records::PatientId;
use tamsin_records::headings::{SYSTEM, VALUE, plain};

use super::names::{Names, is_hospital};
use super::value;

/// Plain headings of ids, besides [`VALUE`].
const MORE_VALUES: &str = "patientids patientidentifier patientnumber patientno hospitalnumber \
    hospitalno medicalrecordnumber";
/// Plain headings of where an id is from, besides [`SYSTEM`].
const MORE_PLACES: &str = "hospital hospitalname hospitalcode facilityname facilitycode sitename \
    sitecode";
/// Those of [`SYSTEM`] that say who gave the number, and cannot mean where a patient was treated.
const ISSUERS: &str = "system assigningauthority";
/// Plain headings of what cannot say whose number an id is. Free text, such as notes, can.
const HARMLESS: &str = "name surname lastname familyname forename firstname givenname fullname \
    patientname dob dateofbirth birthdate age sex gender date requestdate reference row erasureid \
    outcome";

fn is_among(words: &str, heading: &str) -> bool {
    words.split(' ').any(|word| word == heading)
}

fn is_id_heading(cell: &str) -> bool {
    let heading = plain(cell);
    VALUE.contains(&heading.as_str()) || is_among(MORE_VALUES, &heading)
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Id,
    /// Ids of the system or hospital that the heading names.
    IdOfHeading,
    Issuer,
    Place,
    Harmless,
    /// A column without a heading, which is harmless while it is empty.
    Blank,
    Ignored,
    Unknown,
}

impl Purpose {
    fn of(cell: &str, names: &Names) -> Self {
        let heading = plain(cell);
        if is_id_heading(cell) {
            Self::Id
        } else if is_among(ISSUERS, &heading) {
            Self::Issuer
        } else if SYSTEM.contains(&heading.as_str()) || is_among(MORE_PLACES, &heading) {
            Self::Place
        } else if is_among(HARMLESS, &heading) {
            Self::Harmless
        } else if cell.is_empty() {
            Self::Blank
        } else if names.knows(cell) {
            Self::IdOfHeading
        } else {
            Self::Unknown
        }
    }
}

/// Whether `cell` is a heading that the reader understands.
pub fn is_heading(cell: &str, names: &Names) -> bool {
    !matches!(Purpose::of(cell, names), Purpose::Blank | Purpose::Unknown)
}

pub struct Columns {
    columns: Vec<(String, Purpose)>,
    id: usize,
    system: Option<usize>,
}

impl Columns {
    /// Reads the headings on `line`, and adds what is wrong with them to `faults`. The rows can be
    /// checked as long as it is clear which column has the ids.
    pub fn of(
        (line, headings): (u64, &[Cow<str>]),
        names: &Names,
        ignored: &[String],
        faults: &mut Vec<ListFault>,
    ) -> Option<Self> {
        let column = |(index, cell): (usize, &Cow<str>)| {
            // A first line may be a patient's row, and so may have an id that must not be quoted.
            let may_be_id = cell.matches(char::is_numeric).count() > 2 && !names.knows(cell);
            let label = match cell.is_empty() || may_be_id {
                true => format!("column {}", index + 1),
                false => cell.to_string(),
            };
            match ignored.contains(&plain(&label)) || ignored.contains(&plain(cell)) {
                true => (label, Purpose::Ignored),
                false => (label, Purpose::of(cell, names)),
            }
        };
        let columns: Vec<_> = headings.iter().enumerate().map(column).collect();
        let find = |purposes: &[Purpose]| -> Vec<usize> {
            let has_purpose = |&index: &usize| purposes.contains(&columns[index].1);
            (0..columns.len()).filter(has_purpose).collect()
        };
        let ids = find(&[Purpose::Id, Purpose::IdOfHeading]);
        // A hospital's name beside unknown cells is a patient's row in a file without headings.
        let is_row = find(&[Purpose::Id]).is_empty() && !find(&[Purpose::Unknown]).is_empty();
        if ids.is_empty() || is_row {
            let problem = "no column is headed patient_id; head the ids so, and their hospitals \
                           `hospital`";
            faults.push(ListFault::new(line, problem));
            return None;
        }
        let mut blame = |indexes: &[usize], problem: &str| {
            let labels = indexes.iter().map(|&index| &columns[index].0);
            faults.extend(labels.map(|label| ListFault::of_column(line, label, problem)));
        };
        let systems = find(&[Purpose::Issuer, Purpose::Place, Purpose::IdOfHeading]);
        let unknown = find(&[Purpose::Unknown]);
        blame(
            &unknown,
            "is not understood, and might say whose number an id is",
        );
        if ids.len() > 1 {
            blame(&ids, "is one of several that could have the ids");
            return None;
        } else if systems.len() > 1 {
            blame(
                &systems,
                "is one of several that could say whose number an id is",
            );
            return None;
        }
        Some(Self {
            id: ids[0],
            system: systems.first().copied(),
            columns,
        })
    }

    /// The headings of the columns that were not used.
    pub fn unused(&self) -> Vec<String> {
        let is_unused = |purpose| matches!(purpose, Purpose::Harmless | Purpose::Ignored);
        let unused = self.columns.iter().filter(|column| is_unused(column.1));
        unused.map(|(label, _)| label.clone()).collect()
    }

    /// The id on one row.
    pub fn read(
        &self,
        line: u64,
        cells: &[Cow<str>],
        names: &Names,
    ) -> Result<PatientId, ListFault> {
        let fault = |problem: &str| ListFault::new(line, problem);
        if cells.len() != self.columns.len() {
            let (cells, headings) = (cells.len(), self.columns.len());
            return Err(fault(&format!(
                "{cells} cells stand under {headings} headings"
            )));
        }
        for ((label, purpose), cell) in self.columns.iter().zip(cells) {
            let problem = match purpose {
                Purpose::Blank if !cell.is_empty() => "has a value, but no heading",
                Purpose::Harmless if names.knows(cell) => "names a hospital or a system",
                _ => continue,
            };
            return Err(ListFault::of_column(line, label, problem));
        }
        let named = self.system.map(|index| match &self.columns[index] {
            (heading, Purpose::IdOfHeading) => (heading.as_str(), Purpose::Place),
            (_, purpose) => (cells[index].trim(), *purpose),
        });
        identifier(&cells[self.id], named, names).map_err(fault)
    }
}

/// The id in a list that has one to a line, and no heading.
pub fn lone_id(cells: &[Cow<str>], names: &Names) -> Result<PatientId, &'static str> {
    let (id, others) = cells.split_first().expect("a line has at least one cell");
    if others.iter().any(|cell| !cell.is_empty()) || id.contains(char::is_whitespace) {
        return Err(
            "the line has several cells or words; give one id to a line, or begin with headings \
             such as hospital,patient_id",
        );
    }
    identifier(id, None, names)
}

/// The id in `cell`, in the system that the cell itself or the row's `named` place or issuer gives.
fn identifier(
    cell: &str,
    named: Option<(&str, Purpose)>,
    names: &Names,
) -> Result<PatientId, &'static str> {
    let (written, value) = match cell.split_once('|') {
        Some((system, value)) => (Some(system), value),
        None => (None, cell),
    };
    if let Some(problem) = value::objection(value) {
        return Err(problem);
    } else if is_id_heading(value) {
        return Err("a heading stands where an id should");
    }
    let spelt = match (written, named) {
        (_, None) | (Some(_), Some(("", _))) => cell.to_owned(),
        (None, Some((name, Purpose::Issuer))) => format!("{}|{value}", names.system(name)?),
        (None, Some((name, _))) => format!("{}|{value}", names.system_at(names.system(name)?)?),
        (Some(written), Some((name, purpose))) => {
            let (written, named) = (names.system(written)?, names.system(name)?);
            // A hospital's row may well give a national number.
            let is_only_place = purpose == Purpose::Place && is_hospital(named);
            if written != named && (is_hospital(written) || !is_only_place) {
                return Err("the id and its row name different hospitals or systems");
            }
            format!("{written}|{value}")
        }
    };
    PatientId::new(spelt).ok_or("the id must have 1 to 128 bytes")
}
