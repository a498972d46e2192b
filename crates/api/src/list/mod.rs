//! The one reader of lists of patients, for the console and the command line.
//!
//! A misread list erases a stranger or leaves a patient in place, so the reader never guesses.
//! It turns the file's `text` into cells, works out what the `columns` are for, looks up the `names`
//! of hospitals, and checks each `value`. It reports every fault, and no report quotes an id.

mod columns;
mod names;
#[cfg(test)]
mod tests;
mod text;
mod value;

use columns::Columns;
pub use names::Names;
use tamsin_client::shapes::ListFault;
use tamsin_records::PatientId;
use tamsin_records::headings::{delimiter, plain};

/// Bounds the memory that a body of very short lines can take.
const LINES_MAX: usize = 1_000_000;
/// No spreadsheet that people edit is wider, and each cell of a line takes memory.
const LINE_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Reading {
    /// Each with its line.
    pub ids: Vec<(u64, PatientId)>,
    pub unused_columns: Vec<String>,
    pub faults: Vec<ListFault>,
}

/// Reads a file, leaving out the columns with the `ignored` headings.
pub fn read(bytes: &[u8], names: &Names, ignored: &[&str]) -> Reading {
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
        let Some(&(mut first)) = lines.first() else {
            return Ok(());
        };
        let (delimiter, mut lines) = (char::from(delimiter(first.1)), &lines[..]);
        // Excel reads, and some programs write, a first line such as `sep=;`.
        if first.1.trim().strip_suffix(delimiter) == Some("sep=") && lines.len() > 1 {
            (first, lines) = (lines[1], &lines[1..]);
        }
        let first_cells = text::cells(first.1, delimiter).unwrap_or_default();
        let mut columns = None;
        if first_cells
            .iter()
            .any(|cell| columns::is_heading(cell, names))
        {
            let ignored = ignored.iter().map(|heading| plain(heading));
            let ignored: Vec<_> = ignored.filter(|heading| !heading.is_empty()).collect();
            let headings = (first.0, &first_cells[..]);
            let Some(found) = Columns::of(headings, names, &ignored, &mut self.faults) else {
                return Ok(());
            };
            (self.unused_columns, lines) = (found.unused(), &lines[1..]);
            columns = Some(found);
        } else if value::looks_like_heading(first.1, lines[1..].iter().map(|&(_, line)| line)) {
            let problem = "this may be a heading or an id; make the first line patient_id";
            self.faults.push(ListFault::new(first.0, problem));
            lines = &lines[1..];
        }
        for &(line, text) in lines {
            let fault = |problem| ListFault::new(line, problem);
            let id = match (text::cells(text, delimiter), &columns) {
                (Err(problem), _) => Err(fault(problem)),
                (Ok(cells), _) if cells.iter().all(|cell| cell.is_empty()) => continue,
                (Ok(cells), Some(columns)) => columns.read(line, &cells, names),
                (Ok(cells), None) => columns::lone_id(&cells, names).map_err(fault),
            };
            match id {
                Ok(id) => self.ids.push((line, id)),
                Err(fault) => self.faults.push(fault),
            }
        }
        Ok(())
    }
}
