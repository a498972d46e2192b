//! The one reader of files that name patients: lists to erase, tables of [`stays`], and a master
//! patient [`index`].
//!
//! A misread file erases a stranger or leaves a patient in place, so the reader never guesses.
//! It turns the file's `text` into cells, works out what the `columns` are for, looks up the `names`
//! of hospitals, and checks the `value` of each `id`. It reports every fault up to a limit, and no
//! report quotes an id.

mod columns;
mod id;
pub mod index;
mod margins;
mod names;
pub mod respelling;
pub mod stays;
#[cfg(test)]
mod tests;
mod text;
mod value;

use std::collections::HashSet;

use columns::{Columns, Purpose};
pub use names::Names;
use tamsin_client::shapes::ListFault;
use tamsin_records::PatientId;
use text::Row;

/// Bounds the memory that a body of very short lines can take.
const LINES_MAX: usize = 1_000_000;

/// Bounds the reply. A list with more faults than this is not mended line by line.
pub const FAULTS_MAX: usize = 10_000;

/// What a list was found to hold.
#[derive(Default)]
pub struct Reading {
    /// Each with its line.
    pub ids: Vec<(u64, PatientId)>,
    /// Those of `ids` that had spaces around them, with the spaces. Earlier releases stored ids so.
    pub padded: Vec<(u64, PatientId)>,
    /// The headings of the columns that were not used.
    pub unused_columns: Vec<String>,
    /// What is wrong with it, up to [`FAULTS_MAX`] faults.
    pub faults: Vec<ListFault>,
    id_count: usize,
    is_too_long: bool,
}

/// One line of a list that names a patient.
pub struct Listed {
    /// The number of the line.
    pub line: u64,
    /// The id that it names.
    pub id: PatientId,
    /// The id with the spaces that it had around it, if it had any.
    pub padded: Option<PatientId>,
}

/// Reads a file, leaving out the columns with the `ignored` headings.
pub fn read(bytes: &[u8], names: &Names, ignored: &[&str]) -> Reading {
    let (mut ids, mut padded) = (Vec::new(), Vec::new());
    let reading = read_each(bytes, names, ignored, LINES_MAX, &mut |listed| {
        padded.extend(listed.padded.map(|id| (listed.line, id)));
        ids.push((listed.line, listed.id));
        Ok(())
    });
    match reading.is_too_long {
        true => reading,
        false => Reading {
            ids,
            padded,
            ..reading
        },
    }
}

/// Takes one patient of a list, or says what is wrong with the id.
type Visitor<'a> = &'a mut dyn FnMut(Listed) -> Result<(), String>;

/// Like [`read`], but keeps no id, and shows each to `visit`. `lines_max` is a number of whole millions.
pub fn read_each(
    bytes: &[u8],
    names: &Names,
    ignored: &[&str],
    lines_max: usize,
    visit: Visitor,
) -> Reading {
    let mut reading = Reading::default();
    match reading.take(bytes, names, ignored, lines_max, visit) {
        Err(fault) => reading.faults.push(fault),
        Ok(()) if reading.id_count == 0 && reading.faults.is_empty() => {
            let fault = ListFault::new(1, "the list names no patient");
            reading.faults.push(fault);
        }
        Ok(()) => {}
    }
    reading
}

impl Reading {
    fn take(
        &mut self,
        bytes: &[u8],
        names: &Names,
        ignored: &[&str],
        lines_max: usize,
        visit: Visitor,
    ) -> Result<(), ListFault> {
        // If a list begins with an id, a heading further down is a stray, and no sign of a title.
        let first = text::rows(bytes, |_| true)?.next().and_then(Result::ok);
        let begins_with_id = first.is_some_and(|row| {
            lone_cell(&row.cells).is_ok_and(|cell| !value::looks_like_words(cell))
        });
        let ignored_cells = HashSet::<&str>::from_iter(ignored.iter().copied());
        let begins_list = |cells: &[&str]| {
            let has = |purpose| cells.iter().any(|cell| Purpose::of(cell, names) == purpose);
            let has_unused = has(Purpose::Harmless)
                || cells
                    .iter()
                    .any(|cell| !cell.is_empty() && ignored_cells.contains(cell));
            begins_with_id || has(Purpose::Id) || (has(Purpose::IdOfHeading) && has_unused)
        };
        let mut rows = text::rows(bytes, begins_list)?.peekable();
        let mut layout = None;
        if let Some(Ok(Row {
            line, cells: first, ..
        })) = rows.peek()
        {
            let others = text::rows(bytes, begins_list)?
                .skip(1)
                .take(LINES_MAX)
                .flatten();
            if first.iter().any(|cell| columns::is_heading(cell, names)) {
                let columns = Columns::of(*line, first, names, ignored, &mut self.faults);
                let Some((id, source)) = self.id_and_source(&columns, names) else {
                    return Ok(());
                };
                self.unused_columns = columns.unused();
                layout = Some((columns, id, source));
                rows.next();
            } else if first.iter().any(|cell| text::is_garbled(cell)) {
                return Err(ListFault::new(*line, text::NOT_UTF8));
            } else if value::looks_like_heading(
                &first.join(","),
                others.map(|row| row.cells.join(",")),
            ) {
                let problem = "this may be a heading or an id; make the first line patient_id";
                self.faults.push(ListFault::new(*line, problem));
                rows.next();
            }
        }
        let mut titles = value::Titles::default();
        let mut margins = margins::Margins::default();
        let column = layout.as_ref().map_or(0, |(_, id, _)| *id);
        while self.faults.len() <= FAULTS_MAX
            && let Some(row) = rows.next()
        {
            let Row {
                line,
                cells,
                padded,
            } = match row {
                Ok(row) => row,
                Err(fault) => {
                    self.faults.push(fault);
                    continue;
                }
            };
            if self.id_count == lines_max {
                *self = Self::default();
                self.is_too_long = true;
                let problem = match lines_max / 1_000_000 {
                    1 => "a list may have a million lines at most".into(),
                    millions => format!("a list may have {millions} million lines at most"),
                };
                return Err(ListFault::new(1, &problem));
            }
            let below = rows
                .peek()
                .and_then(|row| row.as_ref().ok()?.cells.get(column));
            let fault = |problem| ListFault::new(line, problem);
            let read = |cells: &[String]| {
                let (cell, named) = match &layout {
                    Some((columns, id, source)) => {
                        columns.check(line, cells, names)?;
                        let named = source.map(|index| columns.source(index, cells));
                        (&*cells[*id], named)
                    }
                    None => (lone_cell(cells).map_err(fault)?, None),
                };
                let id = id::read(cell, named, names).map_err(fault)?;
                let is_alone = cells.iter().filter(|cell| !cell.is_empty()).count() == 1;
                let is_label = below.is_some_and(|below| value::looks_like_label(cell, below));
                Ok((id, is_alone && (is_label || value::looks_like_words(cell))))
            };
            match read(&cells) {
                Ok((id, is_words)) => {
                    titles.see(line, is_words, &mut self.faults);
                    margins.see(line, &cells[column], cells.len() == 1, &mut self.faults);
                    let cell = padded.iter().find(|(index, _)| *index == column);
                    let padded = cell.and_then(|(_, cell)| id::padded(&id, cell));
                    self.id_count += 1;
                    if let Err(problem) = visit(Listed { line, id, padded }) {
                        self.faults.push(ListFault::new(line, &problem));
                    }
                }
                Err(fault) => self.faults.push(fault),
            }
        }
        margins.finish(&mut self.faults);
        self.faults.sort_by_key(|fault| fault.line);
        Ok(())
    }

    fn id_and_source(
        &mut self,
        columns: &Columns,
        names: &Names,
    ) -> Option<(usize, Option<usize>)> {
        let strays = [Purpose::Unknown, Purpose::Person];
        let has = |purposes: &[Purpose]| !columns.find(purposes).is_empty();
        // A hospital's name beside unknown cells is a patient's row in a file without headings.
        if !has(&[Purpose::Id]) && (has(&strays) || !has(&[Purpose::IdOfHeading])) {
            let problem = "no column is headed patient_id; head the ids so, and their hospitals \
                           `hospital`";
            let is_garbled = columns
                .all
                .iter()
                .any(|column| text::is_garbled(&column.heading));
            let problem = if is_garbled { text::NOT_UTF8 } else { problem };
            self.faults.push(ListFault::new(columns.line, problem));
            return None;
        }
        columns.refuse_strays(&strays, &mut self.faults);
        columns.id_and_source(names, &mut self.faults)
    }
}

/// The cell of a list that has one id to a line, and no heading.
fn lone_cell(cells: &[String]) -> Result<&str, &'static str> {
    let (id, others) = cells.split_first().expect("a line has at least one cell");
    if others.iter().any(|cell| !cell.is_empty()) || id.contains(char::is_whitespace) {
        return Err(
            "the line has several cells or words; give one id to a line, or begin with headings \
             such as hospital,patient_id",
        );
    }
    Ok(id)
}
