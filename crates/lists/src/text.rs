//! A file's rows as text, through the reader that tables of records use too.

use tamsin_client::shapes::ListFault;
use tamsin_records::NotAnId;
use tamsin_records::table::{Flaw, Problem, Reader};

/// Said of any cell that matters and has bytes of a legacy encoding.
pub const NOT_UTF8: &str = "a name or an id on this line is not UTF-8, and may be Windows-1252; \
    save the file as “CSV UTF-8”";

/// A row that is not empty.
pub struct Row {
    pub line: u64,
    /// Without their outer spaces. Bytes of a legacy encoding, as in a surname, become U+FFFD.
    pub cells: Vec<String>,
    /// Each cell that had outer spaces, with them and with its index.
    pub padded: Vec<(usize, String)>,
}

/// The rows of a file, whose line of headings, if it has one, is known by `are_headings`.
pub fn rows(
    bytes: &[u8],
    are_headings: impl Fn(&[&str]) -> bool,
) -> Result<impl Iterator<Item = Result<Row, ListFault>>, ListFault> {
    rows_between(b",;\t", bytes, are_headings)
}

/// The same for a file that may have any of these `separators`.
pub fn rows_between(
    separators: &'static [u8],
    bytes: &[u8],
    are_headings: impl Fn(&[&str]) -> bool,
) -> Result<impl Iterator<Item = Result<Row, ListFault>>, ListFault> {
    let mut reader = Reader::open(bytes, separators, are_headings).map_err(fault)?;
    Ok(std::iter::from_fn(move || {
        let found = reader.next_row().map_err(fault).transpose()?;
        Some(found.and_then(|found| {
            let (mut cells, mut padded) = (Vec::new(), Vec::new());
            for (index, cell) in found.iter().map(String::from_utf8_lossy).enumerate() {
                cells.push(cell.trim().to_owned());
                if cell != cells[index] {
                    padded.push((index, cell.into_owned()));
                }
            }
            let line = found.line;
            match NotAnId::of(&cells[0]) {
                Some(total @ NotAnId::Total) => Err(ListFault::new(line, total.message())),
                _ => Ok(Row {
                    line,
                    cells,
                    padded,
                }),
            }
        }))
    }))
}

/// Whether `cell` had bytes that are not UTF-8.
pub fn is_garbled(cell: &str) -> bool {
    cell.contains(char::REPLACEMENT_CHARACTER)
}

fn fault(Flaw { line, problem }: Flaw) -> ListFault {
    let advice = match problem {
        Problem::Title(_) => {
            ", and if that text says whose numbers these are, a column must say so"
        }
        _ => "",
    };
    ListFault::new(line, &format!("{problem}{advice}"))
}
