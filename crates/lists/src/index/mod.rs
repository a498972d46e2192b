//! The export of a master patient index, as people to link.
//!
//! Cells, headings, names and values are read as in a list to erase. An index differs in that it
//! groups ids into people, and skips the cells that are empty or placeholders.

mod shape;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};

use shape::{Entry, Shape};
use tamsin_client::shapes::ListFault;
use tamsin_protocol::PERSON_IDENTIFIERS_MAX;
use tamsin_records::{NotAnId, is_placeholder};

use super::columns::{Columns, is_heading};
use super::{Names, id, text, value};

/// What the caller knows that the file does not say.
pub struct Options<'a> {
    /// The system that a bare id is in.
    pub bare: &'a str,
    /// The headings of columns that say nothing of whose number an id is.
    pub ignored_columns: Vec<&'a str>,
    /// The file's names for the systems whose ids are left out.
    pub ignored_systems: Vec<&'a str>,
    /// Whether several people may have one id, as they may in links to withdraw.
    pub may_overlap: bool,
    /// The rule of a system's form that a value breaks, if any.
    pub broken_rule: &'a dyn Fn(&str, &str) -> Option<String>,
}

/// A system, under the name that people know it by, and a value.
pub type Identifier = (String, String);

/// One person of an index.
pub struct Person {
    /// The first line that names the person.
    pub line: u64,
    /// Each with the first line that has it. There may be fewer than two.
    pub ids: BTreeMap<Identifier, u64>,
}

/// What a file holds.
#[derive(Default)]
pub struct Index {
    /// In the order of their first lines.
    pub persons: Vec<Person>,
    /// How many cells were such as `UNKNOWN`, which would make one person of all who have them.
    pub placeholders: u64,
    /// Whether any id was taken to be in [`Options::bare`] because nothing named its system.
    pub has_bare_id: bool,
    /// The headings of the columns that played no part.
    pub unused_columns: Vec<String>,
}

/// Reads a file, or gives all its faults in order of line.
pub fn read(bytes: &[u8], names: &Names, options: &Options) -> Result<Index, Vec<ListFault>> {
    // A row may name one hospital, so it takes two headings to make a line of them.
    let begins_index = |cells: &[&str]| {
        cells.iter().any(|cell| cell.contains('|'))
            || cells.iter().filter(|cell| is_heading(cell, names)).count() > 1
    };
    let rows = text::rows(bytes, begins_index).map_err(|fault| vec![fault])?;
    let mut rows = rows.peekable();
    let mut reader = Reader {
        names,
        options,
        index: Index::default(),
        by_enterprise_id: HashMap::new(),
        titles: value::Titles::default(),
        faults: Vec::new(),
    };
    let shape = match rows.peek() {
        None => return Err(vec![ListFault::new(1, "the file is empty")]),
        Some(Err(fault)) => return Err(vec![fault.clone()]),
        Some(Ok(first)) if first.cells.iter().any(|cell| cell.contains('|')) => None,
        Some(Ok(first)) => {
            let columns = Columns::of(
                first.line,
                &first.cells,
                names,
                &options.ignored_columns,
                &mut reader.faults,
            );
            let ignored = &options.ignored_systems;
            let Some(shape) = Shape::of(columns, names, ignored, &mut reader.faults) else {
                return Err(reader.faults);
            };
            reader.index.unused_columns = shape.columns.unused();
            rows.next();
            Some(shape)
        }
    };
    for row in rows {
        if let Err(fault) = row.and_then(|row| reader.take(row.line, &row.cells, shape.as_ref())) {
            reader.faults.push(fault);
        }
    }
    reader.check_persons();
    reader.faults.sort_by_key(|fault| fault.line);
    reader.faults.dedup();
    match reader.faults.is_empty() {
        true => Ok(reader.index),
        false => Err(reader.faults),
    }
}

struct Reader<'a> {
    names: &'a Names,
    options: &'a Options<'a>,
    index: Index,
    /// The place of each enterprise id's person in the index.
    by_enterprise_id: HashMap<String, usize>,
    titles: value::Titles,
    faults: Vec<ListFault>,
}

impl Reader<'_> {
    /// Adds one row's ids to their person.
    fn take(
        &mut self,
        line: u64,
        cells: &[String],
        shape: Option<&Shape>,
    ) -> Result<(), ListFault> {
        let entries = match shape {
            Some(shape) => {
                shape.columns.check(line, cells, self.names)?;
                shape.entries(cells)
            }
            None => cells.iter().map(|cell| (&**cell, None)).collect(),
        };
        let mut ids = Vec::new();
        for entry in entries {
            match self.identifier(entry) {
                Ok(identifier) => ids.extend(identifier),
                Err(problem) => self.faults.push(ListFault::new(line, &problem)),
            }
        }
        let is_whole_person = !shape.is_some_and(Shape::has_source_column);
        if !ids.is_empty() && is_whole_person {
            let is_words = cells.iter().all(|cell| value::looks_like_words(cell));
            self.titles.see(line, is_words, &mut self.faults);
        }
        let (next, mut place) = (self.index.persons.len(), self.index.persons.len());
        if let Some(column) = shape.and_then(|shape| shape.person) {
            let is_marker =
                !is_whole_person && !ids.is_empty() && value::looks_like_marker(&cells[column]);
            let marker = is_marker.then_some(
                "the id may be a name, or a mark that strangers share; give each person a number, \
                 or remove the line",
            );
            if let Some(problem) = value::objection(&cells[column]).or(marker) {
                let problem = format!("in the column of enterprise ids, {problem}");
                return Err(ListFault::new(line, &problem));
            }
            let enterprise_id = cells[column].to_string();
            place = *self.by_enterprise_id.entry(enterprise_id).or_insert(next);
        }
        if place == next {
            let ids = BTreeMap::new();
            self.index.persons.push(Person { line, ids });
        } else if is_whole_person {
            let first = &self.index.persons[place];
            if !ids.iter().all(|id| first.ids.contains_key(id)) {
                let problem = format!(
                    "this person and that of line {} share an enterprise id; if they are \
                     strangers, give `--ignore-column` for its column, and otherwise write a line \
                     for each identifier",
                    first.line
                );
                return Err(ListFault::new(line, &problem));
            }
        }
        for id in ids {
            self.index.persons[place].ids.entry(id).or_insert(line);
        }
        Ok(())
    }

    /// The identifier in a cell, unless the cell is to be skipped.
    fn identifier(&mut self, (cell, named): Entry) -> Result<Option<Identifier>, String> {
        let (written, value) = id::split(cell);
        let mut systems = written.into_iter().chain(named.map(|(name, _)| name));
        if value.is_empty() || systems.any(|name| self.options.ignored_systems.contains(&name)) {
            return Ok(None);
        } else if let Some(name) = written
            && self.options.may_overlap
            && NotAnId::of(value).is_some()
        {
            // Earlier releases linked some such values, and those links can be withdrawn.
            return Ok(Some((self.names.system(name)?.into(), value.into())));
        } else if is_placeholder(value) {
            self.index.placeholders += 1;
            return Ok(None);
        }
        let id = id::read(cell, named, self.names)?;
        let (name, value) = id.split();
        self.index.has_bare_id |= name.is_none();
        let system = self.names.meaning(name.unwrap_or(self.options.bare))?;
        match (self.options.broken_rule)(system, value) {
            Some(rule) => Err(format!("an id of the system {system} must {rule}")),
            None => Ok(Some((system.into(), value.into()))),
        }
    }

    /// Refuses an identifier that would join two people whom the index keeps apart, and a person
    /// with more identifiers than a site accepts.
    fn check_persons(&mut self) {
        let mut owners: HashMap<&Identifier, &Person> = HashMap::new();
        for person in &self.index.persons {
            if person.ids.len() > PERSON_IDENTIFIERS_MAX {
                let count = person.ids.len();
                let problem = format!("{count} identifiers are too many for one person");
                self.faults.push(ListFault::new(person.line, &problem));
            }
            for (id, &line) in &person.ids {
                let owner = *owners.entry(id).or_insert(person);
                // A line that repeats another's ids exactly joins nobody.
                let is_same = owner.line == person.line
                    || (self.by_enterprise_id.is_empty() && owner.ids.keys().eq(person.ids.keys()));
                if !is_same && !self.options.may_overlap {
                    let problem = format!(
                        "this person and that of line {} share an identifier; remove it, make one \
                         person of them, or give `--ignore-system` if families share those of its \
                         system",
                        owner.line
                    );
                    self.faults.push(ListFault::new(line, &problem));
                }
            }
        }
    }
}
