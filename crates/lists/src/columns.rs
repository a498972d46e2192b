//! What each column of a list is for. A column is used, is known to be harmless, or is one that the
//! caller has said to ignore. Any other refuses the list.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tamsin_client::shapes::ListFault;
use tamsin_records::headings::{is_of_row_numbers, plain};
use tamsin_records::table::Problem;

use super::names::Names;
use super::text;

/// Plain headings of ids.
const VALUES: &str = "value id identifier localid mrn patientid patientids patientidentifier \
    patientnumber patientno hospitalnumber hospitalno medicalrecordnumber";
/// Plain headings of who gave a number.
const ISSUERS: &str = "system assigningauthority";
/// Plain headings of where an id is from, which may only be where the patient was treated.
const PLACES: &str = "domain facility site source sourcesystem hospital hospitalname hospitalcode \
    facilityname facilitycode sitename sitecode";
/// Plain headings of the enterprise ids that group the lines of an index.
const PERSONS: &str = "enterpriseid eid empi empiid euid goldenid masterid mpiid person personid";
/// Plain headings of what cannot say whose number an id is. Free text, such as notes, can.
const HARMLESS: &str = "name surname lastname familyname forename firstname givenname fullname \
    patientname dob dateofbirth birthdate age sex gender date requestdate reference row erasureid \
    outcome admissiondate dischargedate";

/// A longer heading is neither understood nor quoted, since each row's faults may repeat it.
const HEADING_BYTES_MAX: usize = 256;

fn is_among(words: &str, heading: &str) -> bool {
    words.split(' ').any(|word| word == heading)
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Id,
    /// Ids of the system or hospital that the heading names.
    IdOfHeading,
    Issuer,
    Place,
    /// Enterprise ids, which only an index uses.
    Person,
    /// Something else that the reader needs, such as the encounters of a table of stays.
    Required,
    Harmless,
    /// A column without a heading, which is harmless while it is empty.
    Blank,
    /// A data frame's index, which is harmless while it has only numbers.
    RowNumbers,
    Ignored,
    Unknown,
}

impl Purpose {
    pub fn of(cell: &str, names: &Names) -> Self {
        let heading = plain(cell);
        if cell.len() > HEADING_BYTES_MAX {
            Self::Unknown
        } else if is_among(VALUES, &heading) {
            Self::Id
        } else if is_among(ISSUERS, &heading) {
            Self::Issuer
        } else if is_among(PLACES, &heading) {
            Self::Place
        } else if is_among(PERSONS, &heading) {
            Self::Person
        } else if is_among(HARMLESS, &heading) {
            Self::Harmless
        } else if cell.is_empty() {
            Self::Blank
        } else if names.knows(cell) || names.in_any_case(cell).is_some() {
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

/// Whether `cell` is a heading that needs no hospital's or system's name to be understood.
pub fn is_plain_heading(cell: &str) -> bool {
    let heading = plain(cell);
    [VALUES, ISSUERS, PLACES, PERSONS, HARMLESS]
        .iter()
        .any(|words| is_among(words, &heading))
}

/// What a name beside an id says of it.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// Who gave the number.
    Issuer,
    /// Who gave the number, or only where the patient was treated.
    Place,
    /// The system that an index's heading assigns to the whole column.
    Assigned,
}

pub struct Column {
    /// As the file has it.
    pub written: String,
    /// The same, but a system's name has the capitals that it was declared with.
    pub heading: String,
    /// What faults call the column: its heading, its number if the heading cannot be quoted, or
    /// both if another heading is alike.
    pub label: String,
    pub purpose: Purpose,
}

pub struct Columns {
    /// The line of the headings.
    pub line: u64,
    pub all: Vec<Column>,
}

impl Columns {
    /// Reads the `headings` on `line`, and leaves out the `ignored` ones. A name to ignore that
    /// fits several columns is a fault, since the caller may need one of them.
    pub fn of(
        line: u64,
        headings: &[String],
        names: &Names,
        ignored: &[&str],
        faults: &mut Vec<ListFault>,
    ) -> Self {
        let mut counts: HashMap<String, usize> = HashMap::new();
        for heading in headings {
            *counts.entry(plain(heading)).or_default() += 1;
        }
        let column = |(number, cell): (usize, &String)| {
            // A first line may be a patient's row, and so may have an id that must not be quoted.
            let may_be_id = cell.matches(char::is_numeric).count() > 2 && !names.knows(cell);
            let label = if plain(cell).is_empty() || may_be_id || cell.len() > HEADING_BYTES_MAX {
                format!("column {number}")
            } else if counts[&plain(cell)] > 1 {
                format!("{cell} (column {number})")
            } else {
                cell.to_string()
            };
            let purpose = Purpose::of(cell, names);
            let is_respelt = purpose == Purpose::IdOfHeading && !names.knows(cell);
            let declared = names.in_any_case(cell).filter(|_| is_respelt);
            Column {
                written: cell.clone(),
                heading: declared.unwrap_or(cell).clone(),
                label,
                purpose,
            }
        };
        let mut all: Vec<_> = (1..).zip(headings).map(column).collect();
        let numbers_rows = |column: &&mut Column| {
            matches!(column.purpose, Purpose::Blank | Purpose::Unknown)
                && is_of_row_numbers(&column.heading)
        };
        for column in all.iter_mut().take_while(numbers_rows) {
            column.purpose = Purpose::RowNumbers;
        }
        let mut fitting: BTreeMap<String, BTreeSet<usize>> = ignored
            .iter()
            .map(|name| (plain(name), BTreeSet::new()))
            .collect();
        fitting.remove("");
        for (index, column) in all.iter().enumerate() {
            for name in [&column.heading, &column.label] {
                if let Some(indexes) = fitting.get_mut(&plain(name)) {
                    indexes.insert(index);
                }
            }
        }
        let problem = "is one of several that fit a name to ignore; give the name as quoted here";
        for indexes in fitting.values() {
            for &index in indexes {
                match indexes.len() {
                    1 => all[index].purpose = Purpose::Ignored,
                    _ => faults.push(ListFault::of_column(line, &all[index].label, problem)),
                }
            }
        }
        Self { line, all }
    }

    /// The indexes of the columns that have any of these purposes.
    pub fn find(&self, purposes: &[Purpose]) -> Vec<usize> {
        let has_purpose = |&index: &usize| purposes.contains(&self.all[index].purpose);
        (0..self.all.len()).filter(has_purpose).collect()
    }

    /// Adds a fault for each column that has any of these purposes.
    pub fn refuse(&self, purposes: &[Purpose], problem: &str, faults: &mut Vec<ListFault>) {
        for index in self.find(purposes) {
            let Column { label, heading, .. } = &self.all[index];
            let problem = match text::is_garbled(heading) {
                true => "has a heading that is not UTF-8; save the file as “CSV UTF-8”",
                false => problem,
            };
            faults.push(ListFault::of_column(self.line, label, problem));
        }
    }

    /// Refuses the columns that have these purposes, for which the file's shape has no use.
    pub fn refuse_strays(&self, purposes: &[Purpose], faults: &mut Vec<ListFault>) {
        let problem = "is not understood, and might say whose number an id is";
        self.refuse(purposes, problem, faults);
    }

    /// For a file with one id to a row, which has a column of ids: that column, and any that says
    /// whose numbers they are. The rows can be checked only if both are clear.
    pub fn id_and_source(
        &self,
        names: &Names,
        faults: &mut Vec<ListFault>,
    ) -> Option<(usize, Option<usize>)> {
        let ids = [Purpose::Id, Purpose::IdOfHeading];
        let sources = [Purpose::Issuer, Purpose::Place, Purpose::IdOfHeading];
        // A heading such as `MRN` may mean a system of that name, unless each row gives the issuer.
        let is_in_doubt = |column: &Column| {
            let heading = &column.heading;
            let is_system =
                names.knows(heading) || (names.resembles(heading) && heading != "patient_id");
            column.purpose == Purpose::Id && is_system && self.find(&[Purpose::Issuer]).is_empty()
        };
        match (&self.find(&ids)[..], &self.find(&sources)[..]) {
            (&[id], _) if is_in_doubt(&self.all[id]) => {
                let problem = "may mean the system of that name, or any ids; head it patient_id, \
                               and say whose numbers they are in a column `system`";
                self.refuse(&ids, problem, faults);
            }
            (&[id], &[]) => return Some((id, None)),
            (&[id], &[source]) => return Some((id, Some(source))),
            ([_], _) => {
                let problem = "is one of several that could say whose number an id is";
                self.refuse(&sources, problem, faults);
            }
            _ => self.refuse(&ids, "is one of several that could have the ids", faults),
        }
        None
    }

    /// The headings of the columns that were not used.
    pub fn unused(&self) -> Vec<String> {
        let unused = self
            .find(&[Purpose::Harmless, Purpose::RowNumbers, Purpose::Ignored])
            .into_iter();
        unused.map(|index| self.all[index].label.clone()).collect()
    }

    /// Refuses a row whose cells do not fit the headings.
    pub fn check(&self, line: u64, cells: &[String], names: &Names) -> Result<(), ListFault> {
        if cells.len() != self.all.len() {
            let (found, expected) = (cells.len(), self.all.len());
            let problem = Problem::Ragged { found, expected }.to_string();
            return Err(ListFault::new(line, &problem));
        }
        for (Column { label, purpose, .. }, cell) in self.all.iter().zip(cells) {
            let problem = match purpose {
                Purpose::Blank if !cell.is_empty() => "has a value, but no heading",
                Purpose::RowNumbers if !cell.bytes().all(|byte| byte.is_ascii_digit()) => {
                    "has a value that is no row number, but no heading that says what it is"
                }
                Purpose::Harmless if names.resembles(cell) => "names a hospital or a system",
                _ => continue,
            };
            return Err(ListFault::of_column(line, label, problem));
        }
        Ok(())
    }

    /// What the column at `index` says of whose number a row's id is.
    pub fn source<'a>(&'a self, index: usize, cells: &'a [String]) -> (&'a str, Source) {
        match &self.all[index] {
            column if column.purpose == Purpose::IdOfHeading => (&column.heading, Source::Place),
            column if column.purpose == Purpose::Issuer => (cells[index].trim(), Source::Issuer),
            _ => (cells[index].trim(), Source::Place),
        }
    }
}
