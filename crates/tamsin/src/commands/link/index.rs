//! The CSV export of a master patient index, as people to link. No error quotes a cell.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use tamsin_client::shapes::Systems;
use tamsin_fhir::is_placeholder;
use tamsin_records::headings::{SYSTEM, VALUE, delimiter, plain};

use crate::linking::{Id, Person};

/// What exports call the column of enterprise ids, in lower case and without punctuation.
const PERSON: [&str; 10] = [
    "enterpriseid",
    "eid",
    "empi",
    "empiid",
    "euid",
    "goldenid",
    "masterid",
    "mpiid",
    "person",
    "personid",
];

/// What a file holds.
#[derive(Default)]
pub struct Index {
    /// In the order of their first lines. Some may have fewer than two ids.
    pub persons: Vec<Person>,
    /// Cells such as `UNKNOWN`, which would make one person of all who have them.
    pub placeholders: u64,
    /// Whether the file says that its people are all different, by giving each an enterprise id.
    are_distinct: bool,
}

impl Index {
    /// Refuses an id that would join two people whom the index keeps apart, under whichever name of
    /// its system it is given.
    pub fn check_distinct(&self, known: &Systems) -> Result<()> {
        let mut first_lines = BTreeMap::new();
        for person in self.persons.iter().filter(|_| self.are_distinct) {
            for id in &person.ids {
                let identifier = (known.resolve(id.system.as_deref()), &id.value);
                let first = *first_lines.entry(identifier).or_insert(person.line);
                ensure!(
                    first == person.line,
                    "{}: this person and that of line {first} share an identifier; remove it, or \
                     give `--ignore-system` if families share those of its system",
                    person.place()
                );
            }
        }
        Ok(())
    }
}

enum Shape {
    /// A line for each identifier. These are the columns' indexes.
    Long {
        person: usize,
        system: usize,
        value: usize,
    },
    /// A line for each person, and a column for each system, besides any for the enterprise id.
    Wide {
        person: Option<usize>,
        systems: Vec<String>,
    },
    /// A line for each person, with ids as the API takes them, and no heading.
    Lists,
}

impl Shape {
    fn of(first: &StringRecord) -> Result<Self> {
        if first.iter().any(|cell| cell.contains('|')) {
            return Ok(Self::Lists);
        }
        let headings: Vec<String> = first.iter().map(plain).collect();
        let find = |names: &[&str]| -> Result<Option<usize>> {
            let is_named = |index: &usize| names.contains(&headings[*index].as_str());
            let mut found = (0..headings.len()).filter(is_named);
            match (found.next(), found.next()) {
                (Some(one), Some(other)) => bail!(
                    "columns {} and {} could each be the {}; rename one",
                    one + 1,
                    other + 1,
                    names[0]
                ),
                (one, _) => Ok(one),
            }
        };
        let person = find(&PERSON)?;
        let Some(system) = find(&SYSTEM)? else {
            let systems = first.iter().map(String::from).collect();
            return Ok(Self::Wide { person, systems });
        };
        let (person, value) = person
            .zip(find(&VALUE)?)
            .context("expected the columns enterprise_id,system,value")?;
        Ok(Self::Long {
            person,
            system,
            value,
        })
    }

    /// The enterprise id, if this shape groups lines by it, and the line's ids.
    fn read<'a>(&self, record: &'a StringRecord) -> Result<(Option<&'a str>, Vec<Id>)> {
        let id = |system: Option<&str>, value: &str| Id {
            system: system.map(String::from),
            value: value.into(),
        };
        Ok(match *self {
            Self::Long {
                person,
                system,
                value,
            } => {
                let (system, value) = (&record[system], &record[value]);
                ensure!(
                    !system.is_empty() || value.is_empty(),
                    "the system is empty"
                );
                (Some(&record[person]), vec![id(Some(system), value)])
            }
            Self::Wide {
                person,
                ref systems,
            } => {
                let columns = (0..systems.len()).filter(|&column| Some(column) != person);
                let ids = columns.map(|column| id(Some(&systems[column]), &record[column]));
                (person.map(|column| &record[column]), ids.collect())
            }
            Self::Lists => {
                let split = |cell: &str| match cell.split_once('|') {
                    Some((system, value)) => id(Some(system), value),
                    None => id(None, cell),
                };
                (None, record.iter().map(split).collect())
            }
        })
    }
}

/// Reads `text`, which came from `path`.
pub fn parse(path: &Path, text: &str) -> Result<Index> {
    let path: Arc<Path> = path.into();
    let text = text.trim_start_matches('\u{feff}');
    let mut records = ReaderBuilder::new()
        .delimiter(delimiter(text))
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_reader(text.as_bytes())
        .into_records()
        .collect::<Result<Vec<_>, _>>()?
        .into_iter()
        .peekable();
    let first = records
        .peek()
        .with_context(|| format!("{} is empty", path.display()))?;
    let shape = Shape::of(first).with_context(|| format!("{}, line 1", path.display()))?;
    let heading = records.next_if(|_| !matches!(shape, Shape::Lists));

    let (mut index, mut by_enterprise_id) = (Index::default(), BTreeMap::new());
    for record in records {
        let line = line_of(&record, text);
        let place = || format!("{}, line {line}", path.display());
        // A stray comma would move an id into another system.
        let (cells, columns) = (record.len(), heading.as_ref().unwrap_or(&record).len());
        ensure!(
            cells == columns,
            "{}: {cells} cells under {columns} headings",
            place()
        );
        let (enterprise_id, mut ids) = shape.read(&record).with_context(place)?;
        ensure!(
            !enterprise_id.is_some_and(is_placeholder),
            "{}: the enterprise id is empty or a placeholder",
            place()
        );
        ids.retain(|id| !id.value.is_empty());
        index.placeholders += ids.extract_if(.., |id| is_placeholder(&id.value)).count() as u64;

        let next = index.persons.len();
        let at = enterprise_id.map_or(next, |id| {
            *by_enterprise_id.entry(id.to_owned()).or_insert(next)
        });
        if at == next {
            let path = Arc::clone(&path);
            index.persons.push(Person { path, line, ids });
        } else {
            index.persons[at].ids.extend(ids);
        }
    }
    index.are_distinct = !by_enterprise_id.is_empty();
    Ok(index)
}

/// The reader's own position lies before any blank lines, and in the middle of a CRLF.
fn line_of(record: &StringRecord, text: &str) -> usize {
    let position = record.position().expect("the reader sets it");
    let rest = text.as_bytes()[position.byte() as usize..].iter();
    let skipped = rest.take_while(|byte| b"\r\n".contains(byte));
    position.line() as usize + skipped.filter(|&&byte| byte == b'\n').count()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each person's first line and ids, or the error.
    #[track_caller]
    fn check(text: &str, expected: &[&str]) {
        let describe = |Person { line, ids, .. }: &Person| {
            let ids: Vec<_> = ids.iter().map(Id::spelt).collect();
            format!("{line}: {}", ids.join(" "))
        };
        let found = match parse(Path::new("mpi.csv"), text) {
            Ok(index) => index.persons.iter().map(describe).collect(),
            Err(error) => vec![format!("{error:#}")],
        };
        assert_eq!(found, expected);
    }

    #[test]
    fn a_line_for_each_identifier() {
        check(
            "\u{feff}Last Name;MRN;Facility;EMPI ID\r\nA;1;site-1;E1\r\nB; 2 ;site-1;E2\r\n\
             \"A;\";B-7;site-2;E1\r\nB;UNKNOWN;site-2;E2\r\n",
            &["2: site-1|1 site-2|B-7", "3: site-1|2"],
        );
    }

    #[test]
    fn a_line_for_each_person() {
        check(
            "enterprise_id\tsite-1\tsite-2\tnhs\nE1\t1\t\t943\nE2\t2\tB-7\t000\n",
            &["2: site-1|1 nhs|943", "3: site-1|2 site-2|B-7"],
        );
        check(
            "1,site-2|B-7\n2,site-2|B-8,nhs|943\n",
            &["1: 1 site-2|B-7", "2: 2 site-2|B-8 nhs|943"],
        );
    }

    #[test]
    fn what_could_join_strangers_is_refused() {
        let long = |rest| format!("eid,system,value\nE1,site-1,1\n{rest}\n");
        check(
            &long(",site-1,2"),
            &["mpi.csv, line 3: the enterprise id is empty or a placeholder"],
        );
        check(&long("E2,,2"), &["mpi.csv, line 3: the system is empty"]);
        check(
            &long("E2,site-1,2,3"),
            &["mpi.csv, line 3: 4 cells under 3 headings"],
        );
        check(
            "system,value\n",
            &["mpi.csv, line 1: expected the columns enterprise_id,system,value"],
        );
        check(
            "eid,id,system,mrn\n",
            &["mpi.csv, line 1: columns 2 and 4 could each be the value; rename one"],
        );
    }
}
