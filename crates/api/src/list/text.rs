//! From a file's bytes to lines, and from a line to cells.
//!
//! The `csv` crate is not used, because it forgives a quotation mark that is never closed: the rows
//! that follow would become part of one cell, and their patients would be left out unnoticed.

use std::borrow::Cow;

/// The file as text. Bytes of a legacy encoding, as in a surname, become U+FFFD, which no id may
/// have.
pub fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, &'static str> {
    let utf16 = |bytes: &[u8], unit: fn([u8; 2]) -> u16| {
        let (pairs, _) = bytes.as_chunks();
        let units: Vec<u16> = pairs.iter().copied().map(unit).collect();
        Cow::Owned(String::from_utf16_lossy(&units))
    };
    let text = match bytes {
        [0xff, 0xfe, rest @ ..] => utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => String::from_utf8_lossy(rest),
    };
    if text.contains('\0') {
        return Err("the file is not plain text; save it as CSV");
    }
    Ok(text)
}

/// The cells of one line, or why it has none.
pub type Cells<'a> = Result<Vec<Cow<'a, str>>, &'static str>;

/// The rows that are not empty, each with the number of its line.
pub fn rows(text: &str) -> impl Iterator<Item = (u64, Cells<'_>)> {
    rows_with(text, str::trim)
}

/// The same rows, with the spaces that are around each cell without quotation marks.
pub fn untrimmed_rows(text: &str) -> impl Iterator<Item = (u64, Cells<'_>)> {
    rows_with(text, |cell| cell)
}

fn rows_with(text: &str, trim: fn(&str) -> &str) -> impl Iterator<Item = (u64, Cells<'_>)> {
    let mut lines = lines(text).peekable();
    let delimiter = delimiter(lines.peek().map_or("", |&(_, line)| line));
    // Excel reads, and some programs write, a first line such as `sep=;`.
    lines.next_if(|(_, line)| line.trim_end_matches(' ').strip_suffix(delimiter) == Some("sep="));
    let is_empty = |cells: &Vec<Cow<str>>| cells.iter().all(|cell| cell.is_empty());
    lines
        .map(move |(number, line)| (number, cells(line, delimiter, trim)))
        .filter(move |(_, cells)| !cells.as_ref().is_ok_and(is_empty))
}

/// The separator that `line` has most of. Spreadsheets write commas, semicolons or tabs, by country
/// and habit.
fn delimiter(line: &str) -> char {
    let count = |delimiter: &char| line.matches(*delimiter).count();
    ['\t', ';', ',']
        .into_iter()
        .max_by_key(count)
        .unwrap_or(',')
}

/// The lines that have anything but spaces and separators, each with its number.
pub fn lines(text: &str) -> impl Iterator<Item = (u64, &str)> {
    let lines = text.lines().flat_map(|line| line.split('\r'));
    let is_filling = |c: char| c.is_whitespace() || c == ',' || c == ';';
    (1..)
        .zip(lines)
        .filter(move |(_, line)| !line.chars().all(is_filling))
}

/// The cells of a line, without their quotation marks and the spaces outside those. A cell that
/// has none goes through `trim`.
fn cells(line: &str, delimiter: char, trim: fn(&str) -> &str) -> Cells<'_> {
    let is_padding = |c: char| c.is_whitespace() && c != delimiter;
    let (mut cells, mut rest) = (Vec::new(), line);
    loop {
        let (cell, after) = match rest.trim_start_matches(is_padding).strip_prefix('"') {
            Some(quoted) => unquote(quoted)?,
            None => {
                let (bare, after) = rest.split_at(rest.find(delimiter).unwrap_or(rest.len()));
                (trim(bare).into(), after)
            }
        };
        cells.push(cell);
        let after = after.trim_start_matches(is_padding);
        match after.strip_prefix(delimiter) {
            Some(next) => rest = next,
            None if after.is_empty() => return Ok(cells),
            None => return Err("text follows a closing quotation mark"),
        }
    }
}

/// The cell that ends at the first lone quotation mark of `text`, and what follows that mark.
fn unquote(text: &str) -> Result<(Cow<'_, str>, &str), &'static str> {
    let mut searched = 0;
    loop {
        let mark = text[searched..].find('"');
        let mark = searched + mark.ok_or("a quotation mark is not closed on this line")?;
        match &text[mark + 1..] {
            after if after.starts_with('"') => searched = mark + 2,
            after => return Ok((text[..mark].replace("\"\"", "\"").into(), after)),
        }
    }
}
