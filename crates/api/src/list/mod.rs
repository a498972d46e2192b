//! The one reader of files that name patients: lists to erase, and a master patient [`index`].
//!
//! A misread file erases a stranger or leaves a patient in place, so the reader never guesses.
//! It turns the file's `text` into cells, works out what the `columns` are for, looks up the `names`
//! of hospitals, and checks the `value` of each `id`. It reports every fault up to a limit, and no
//! report quotes an id.

mod columns;
mod id;
pub mod index;
mod names;
#[cfg(test)]
mod tests;
mod text;
mod value;

use std::borrow::Cow;

use columns::{Columns, Purpose};
pub use names::Names;
use tamsin_client::shapes::ListFault;
use tamsin_records::PatientId;

/// Bounds the memory that a body of very short lines can take.
const LINES_MAX: usize = 1_000_000;
/// No spreadsheet that people edit is wider, and each cell of a line takes memory.
const LINE_BYTES_MAX: usize = 64 << 10;

/// Bounds the reply. A list with more faults than this is not mended line by line.
pub(crate) const FAULTS_MAX: usize = 10_000;

#[derive(Default)]
pub(crate) struct Reading {
    /// Each with its line.
    pub ids: Vec<(u64, PatientId)>,
    /// Those of `ids` that had spaces around them, with the spaces. Earlier releases stored ids so.
    pub padded: Vec<(u64, PatientId)>,
    pub unused_columns: Vec<String>,
    pub faults: Vec<ListFault>,
}

/// Reads a file, leaving out the columns with the `ignored` headings.
pub(crate) fn read(bytes: &[u8], names: &Names, ignored: &[&str]) -> Reading {
    let mut reading = Reading::default();
    let whole = text::decode(bytes).and_then(|text| reading.take(&text, names, ignored));
    match whole {
        Err(problem) => reading.faults.push(ListFault::new(1, problem)),
        Ok(()) if reading.ids.is_empty() && reading.faults.is_empty() => {
            let fault = ListFault::new(1, "the list names no patient");
            reading.faults.push(fault);
        }
        Ok(()) => {}
    }
    reading
}

impl Reading {
    fn take(&mut self, text: &str, names: &Names, ignored: &[&str]) -> Result<(), &'static str> {
        let lines: Vec<_> = text::lines(text).take(LINES_MAX + 1).collect();
        if lines.len() > LINES_MAX || lines.iter().any(|(_, line)| line.len() > LINE_BYTES_MAX) {
            return Err("a list may have a million lines at most, of 64 KiB each");
        }
        let mut rows = text::rows(text).peekable();
        let is_heading = |cell: &Cow<str>| columns::is_heading(cell, names);
        let mut layout = None;
        if let Some((line, Ok(first))) = rows.peek() {
            let others = lines.iter().filter(|(number, _)| number > line);
            if first.iter().any(is_heading) {
                let columns = Columns::of(*line, first, names, ignored, &mut self.faults);
                let Some((id, source)) = self.id_and_source(&columns, names) else {
                    return Ok(());
                };
                self.unused_columns = columns.unused();
                layout = Some((columns, id, source));
                rows.next();
            } else if value::looks_like_heading(&first.join(","), others.map(|&(_, text)| text)) {
                let problem = "this may be a heading or an id; make the first line patient_id";
                self.faults.push(ListFault::new(*line, problem));
                rows.next();
            }
        }
        let mut titles = value::Titles::default();
        let column = layout.as_ref().map_or(0, |(_, id, _)| *id);
        let mut untrimmed = text::untrimmed_rows(text);
        while self.faults.len() <= FAULTS_MAX
            && let Some((line, cells)) = rows.next()
        {
            let below = rows
                .peek()
                .and_then(|(_, row)| row.as_ref().ok()?.get(column));
            let fault = |problem| ListFault::new(line, problem);
            let read = |cells: Vec<Cow<str>>| {
                let (cell, named) = match &layout {
                    Some((columns, id, source)) => {
                        columns.check(line, &cells, names)?;
                        let named = source.map(|index| columns.source(index, &cells));
                        (&*cells[*id], named)
                    }
                    None => (lone_cell(&cells).map_err(fault)?, None),
                };
                let id = id::read(cell, named, names).map_err(fault)?;
                let is_alone = cells.iter().filter(|cell| !cell.is_empty()).count() == 1;
                let is_label = below.is_some_and(|below| value::looks_like_label(cell, below));
                Ok((id, is_alone && (is_label || value::looks_like_words(cell))))
            };
            match cells.map_err(fault).and_then(read) {
                Ok((id, is_words)) => {
                    titles.see(line, is_words, &mut self.faults);
                    let row = untrimmed.find(|(number, _)| *number == line);
                    let padded = row.and_then(|(_, row)| id::padded(&id, row.ok()?.get(column)?));
                    self.padded.extend(padded.map(|padded| (line, padded)));
                    self.ids.push((line, id));
                }
                Err(fault) => self.faults.push(fault),
            }
        }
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
            self.faults.push(ListFault::new(columns.line, problem));
            return None;
        }
        columns.refuse_strays(&strays, &mut self.faults);
        columns.id_and_source(names, &mut self.faults)
    }
}

/// The cell of a list that has one id to a line, and no heading.
fn lone_cell<'a>(cells: &'a [Cow<str>]) -> Result<&'a str, &'static str> {
    let (id, others) = cells.split_first().expect("a line has at least one cell");
    if others.iter().any(|cell| !cell.is_empty()) || id.contains(char::is_whitespace) {
        return Err(
            "the line has several cells or words; give one id to a line, or begin with headings \
             such as hospital,patient_id",
        );
    }
    Ok(id)
}
