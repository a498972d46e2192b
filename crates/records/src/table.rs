//! The one reader of delimited text. Records, lists, indexes and FHIR labels all get their rows from
//! it, and add only what their cells mean.
//!
//! `encoding_rs_io` decodes the bytes and `csv_core` undoes the quoting. That library forgives a
//! quotation mark that is never closed, which would hide the rows below it in one cell, so each
//! quoted cell is checked here.

use std::io::{self, Read};
use std::ops::Range;

use csv_core::ReadFieldResult;
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use crate::headings::plain;

/// No table that people edit is wider, and each cell of a row takes memory.
const ROW_BYTES_MAX: usize = 64 << 10;
const READ_BYTES: usize = 8 * ROW_BYTES_MAX;
/// Headings are looked for among this many lines.
const TITLE_LINES_MAX: usize = 20;

/// Why text cannot be cut into rows and cells.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Problem {
    #[error(
        "the file is not plain text, or is UTF-16 without a byte-order mark; save it as CSV in UTF-8"
    )]
    NotText,
    #[error(
        "a title or other text stands above the headings, which are on line {0}; the headings must \
         come first"
    )]
    Title(u64),
    #[error("a quotation mark is not closed")]
    OpenQuote,
    #[error("text follows a closing quotation mark")]
    TextAfterQuote,
    #[error(
        "a cell runs over several lines that may be rows of their own; remove its line breaks, or a \
         stray quotation mark"
    )]
    MayHideRows,
    #[error("a row may have 64 KiB at most; look for a quotation mark that is not closed")]
    TooLong,
    #[error("{found} cells stand under {expected} headings")]
    Ragged { found: usize, expected: usize },
    #[error("exactly one column must be headed {0}")]
    Heading(&'static str),
    #[error("a cell is not UTF-8; save the file as CSV in UTF-8")]
    NotUtf8,
    #[error(transparent)]
    Io(io::Error),
}

/// A [`Problem`] and where it is.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct Flaw {
    /// Counted from 1.
    pub line: u64,
    /// What is wrong there.
    pub problem: Problem,
}

impl Problem {
    fn at(self, line: u64) -> Flaw {
        Flaw {
            line,
            problem: self,
        }
    }
}

/// The cells of one row, without their quotation marks but with their spaces.
#[derive(Clone, Default)]
pub struct Cells {
    /// The line on which the row begins, counted from 1.
    pub line: u64,
    /// Whether a row of bare separators was passed over just before this one.
    pub follows_empty_row: bool,
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl Cells {
    /// Each cell is UTF-8, unless the file is in a legacy encoding.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.ranges.iter().map(|range| &self.bytes[range.clone()])
    }

    fn is_blank(&self) -> bool {
        let is_blank = |cell| str::from_utf8(cell).is_ok_and(|text| text.trim().is_empty());
        self.iter().all(is_blank)
    }
}

/// Reads rows from UTF-8, or from UTF-16 with a byte-order mark, in bounded memory.
pub struct Reader<R> {
    input: DecodeReaderBytes<R, Vec<u8>>,
    has_input_ended: bool,
    /// Decoded text, of which all before `start` has been read.
    text: Vec<u8>,
    start: usize,
    /// The line that `start` is on.
    line: u64,
    separator: u8,
    /// Made for the first quoted cell, with room for its content.
    unquoter: Option<(csv_core::Reader, Vec<u8>)>,
    cells: Cells,
}

impl<R: Read> Reader<R> {
    /// Takes whichever of the `separators` the line of headings has most of, or else the first.
    /// `are_headings` recognises that line. Text above it refuses the file, since it may be rows, or
    /// may say whose the rows are. Without such a line, the first line decides.
    pub fn open(
        input: R,
        separators: &[u8],
        are_headings: impl Fn(&[&str]) -> bool,
    ) -> Result<Self, Flaw> {
        let input = DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(input);
        let mut reader = Self {
            input,
            has_input_ended: false,
            text: Vec::new(),
            start: 0,
            line: 1,
            separator: separators[0],
            unquoter: None,
            cells: Cells::default(),
        };
        reader.fill()?;
        // Excel reads, and some programs write, a first line such as `sep=;`.
        let stated;
        let separators = match *reader.window() {
            [b's', b'e', b'p', b'=', separator, b'\r' | b'\n', ..]
                if separators.contains(&separator) =>
            {
                reader.skip_line();
                stated = [separator];
                &stated
            }
            _ => separators,
        };
        reader.separator = reader.choose_separator(separators, are_headings)?;
        Ok(reader)
    }

    /// What separates the cells.
    pub fn separator(&self) -> u8 {
        self.separator
    }

    /// The next row that has anything in it. After a flaw, reading goes on below it if it can.
    pub fn next_row(&mut self) -> Result<Option<&Cells>, Flaw> {
        self.cells.follows_empty_row = false;
        loop {
            self.fill()?;
            if self.window().is_empty() {
                return Ok(None);
            }
            self.cells.line = self.line;
            self.split_row()
                .map_err(|problem| problem.at(self.cells.line))?;
            if !self.cells.is_blank() {
                return Ok(Some(&self.cells));
            }
            self.cells.follows_empty_row |= self.cells.ranges.len() > 1;
        }
    }

    fn choose_separator(
        &self,
        separators: &[u8],
        are_headings: impl Fn(&[&str]) -> bool,
    ) -> Result<u8, Flaw> {
        let is_separator = |byte| separators.contains(&byte);
        let has_headings = |line| {
            let cells = split_outside_quotes(line, is_separator);
            let cells = Vec::from_iter(cells.map(|(_, cell)| String::from_utf8_lossy(cell)));
            are_headings(&Vec::from_iter(
                cells.iter().map(|cell| cell.trim().trim_matches('"')),
            ))
        };
        let is_filling =
            |&byte: &u8| byte.is_ascii_whitespace() || byte == b'"' || is_separator(byte);
        let mut lines = split_outside_quotes(self.window(), is_line_end)
            .filter(|(_, line)| !line.iter().all(is_filling))
            .take(TITLE_LINES_MAX);
        let (_, first) = lines.next().unwrap_or_default();
        if first.contains(&0) {
            return Err(Problem::NotText.at(1));
        } else if !has_headings(first)
            && let Some((offset, _)) = lines.find(|(_, line)| has_headings(line))
        {
            let line = self.line + count_line_ends(&self.window()[..offset]);
            return Err(Problem::Title(line).at(self.line));
        }
        let cells =
            |&&separator: &&u8| split_outside_quotes(first, move |byte| byte == separator).count();
        Ok(*separators
            .iter()
            .rev()
            .max_by_key(cells)
            .unwrap_or(&self.separator))
    }

    /// Reads on until the window has room for any row, or the input ends.
    fn fill(&mut self) -> Result<(), Flaw> {
        // One more byte shows whether a carriage return has a line feed after it.
        if self.has_input_ended || self.text.len() - self.start > ROW_BYTES_MAX + 1 {
            return Ok(());
        }
        self.text.drain(..std::mem::take(&mut self.start));
        let read = self
            .input
            .by_ref()
            .take(READ_BYTES as u64)
            .read_to_end(&mut self.text);
        self.has_input_ended = !matches!(read, Ok(READ_BYTES));
        read.map(drop)
            .map_err(|error| Problem::Io(error).at(self.line))
    }

    /// The unread text, up to one byte more than a row may have.
    fn window(&self) -> &[u8] {
        &self.text[self.window_range()]
    }

    fn window_range(&self) -> Range<usize> {
        self.start..self.text.len().min(self.start + ROW_BYTES_MAX + 1)
    }

    /// Moves to the beginning of the next line.
    fn skip_line(&mut self) {
        let rest = &self.text[self.start..];
        self.start += match rest.iter().position(|&byte| is_line_end(byte)) {
            Some(end) if rest[end..].starts_with(b"\r\n") => end + 2,
            Some(end) => end + 1,
            None => rest.len(),
        };
        self.line += 1;
    }

    /// Ends the reading, since the end of an overlong row is not known.
    fn give_up(&mut self) -> Problem {
        (self.start, self.has_input_ended) = (self.text.len(), true);
        Problem::TooLong
    }

    fn split_row(&mut self) -> Result<(), Problem> {
        self.cells.bytes.clear();
        self.cells.ranges.clear();
        let (window, separator) = (self.window_range(), self.separator);
        // Where the unfinished cell begins in the row's bytes.
        let mut begin = 0;
        let outcome = loop {
            let rest = &self.text[self.start..window.end];
            let length = memchr::memchr3(b'\n', b'\r', b'"', rest).unwrap_or(rest.len());
            let offset = self.cells.bytes.len();
            self.cells.bytes.extend_from_slice(&rest[..length]);
            for (at, &byte) in rest[..length].iter().enumerate() {
                if byte == separator {
                    self.cells.ranges.push(begin..offset + at);
                    begin = offset + at + 1;
                }
            }
            self.start += length;
            if self.start - window.start > ROW_BYTES_MAX {
                return Err(self.give_up());
            } else if rest.get(length) != Some(&b'"') {
                break Ok(());
            } else if self.cells.bytes[begin..]
                .iter()
                .rev()
                .any(|&byte| byte != b' ')
            {
                // Within a cell, as in 5'11", the mark is only a character.
                self.cells.bytes.push(b'"');
                self.start += 1;
            } else {
                self.cells.bytes.truncate(begin);
                if let Err(problem) = self.take_quoted_cell(window.end) {
                    break Err(problem);
                }
            }
        };
        self.cells.ranges.push(begin..self.cells.bytes.len());
        let has_several_lines = self.line > self.cells.line;
        self.skip_line();
        outcome?;
        // Two stray quotation marks in one column enclose at least a row's worth of separators.
        let may_hide_rows = |cell: &[u8]| {
            let separators = memchr::memchr_iter(separator, cell).count();
            count_line_ends(cell) > 0 && separators + 1 >= self.cells.ranges.len()
        };
        match has_several_lines && self.cells.iter().any(may_hide_rows) {
            true => Err(Problem::MayHideRows),
            false => Ok(()),
        }
    }

    /// Appends the content of the cell that opens at `start`, and moves to the cell's end.
    fn take_quoted_cell(&mut self, limit: usize) -> Result<(), Problem> {
        let (unquoter, content) = self.unquoter.get_or_insert_with(|| {
            let unquoter = csv_core::ReaderBuilder::new()
                .delimiter(self.separator)
                .build();
            (unquoter, vec![0; ROW_BYTES_MAX + 1])
        });
        unquoter.reset();
        let rest = &self.text[self.start..limit];
        let (result, read, written) = unquoter.read_field(rest, content);
        let has_terminator = matches!(result, ReadFieldResult::Field { .. });
        let cell = &rest[..read - usize::from(has_terminator)];
        let spaces = cell.len() - cell.trim_ascii_end().len();
        let (quoted, content) = (cell.trim_ascii_end(), &content[..written - spaces]);
        // A well-formed cell is its content with each quotation mark doubled, between two more.
        let marks = content.iter().filter(|&&byte| byte == b'"').count();
        if !quoted.ends_with(b"\"") || quoted.len() != content.len() + marks + 2 {
            let is_closed_on_its_line = count_line_ends(cell) == 0 && cell[1..].contains(&b'"');
            return Err(match is_closed_on_its_line {
                true => Problem::TextAfterQuote,
                false => Problem::OpenQuote,
            });
        }
        self.cells.bytes.extend_from_slice(content);
        self.line += count_line_ends(content);
        self.start += cell.len();
        Ok(())
    }
}

/// Reads a small table whole. For each row it gives the line, and the cells under the `headings`
/// without their outer spaces. Other columns are passed over.
pub fn read_columns<const N: usize>(
    input: impl Read,
    headings: [&'static str; N],
) -> Result<Vec<(u64, [String; N])>, Flaw> {
    let is_headed = |cell: &str, heading: &str| plain(cell) == plain(heading);
    let are_headings = |cells: &[&str]| cells.iter().any(|cell| is_headed(cell, headings[0]));
    let mut reader = Reader::open(input, b",;\t|", are_headings)?;
    let first = reader.next_row()?.cloned().unwrap_or_default();
    let names = Vec::from_iter(first.iter().map(String::from_utf8_lossy));
    let mut places = Vec::new();
    for heading in headings {
        let mut fitting = (0..names.len()).filter(|&at| is_headed(&names[at], heading));
        match (fitting.next(), fitting.next()) {
            (Some(place), None) => places.push(place),
            _ => return Err(Problem::Heading(heading).at(first.line.max(1))),
        }
    }
    let mut rows = Vec::new();
    while let Some(row) = reader.next_row()? {
        let cells = Vec::from_iter(row.iter());
        let (found, expected) = (cells.len(), names.len());
        if found != expected {
            return Err(Problem::Ragged { found, expected }.at(row.line));
        }
        let mut texts = [const { String::new() }; N];
        for (text, &place) in texts.iter_mut().zip(&places) {
            let cell = str::from_utf8(cells[place]).map_err(|_| Problem::NotUtf8.at(row.line))?;
            text.push_str(cell.trim());
        }
        rows.push((row.line, texts));
    }
    Ok(rows)
}

fn is_line_end(byte: u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

fn count_line_ends(text: &[u8]) -> u64 {
    let ends = memchr::memchr2_iter(b'\r', b'\n', text);
    ends.filter(|&at| !text[at..].starts_with(b"\r\n")).count() as u64
}

/// A rough cut, for use before the separator is known. Each part comes with its offset.
fn split_outside_quotes(
    text: &[u8],
    is_boundary: impl Fn(u8) -> bool,
) -> impl Iterator<Item = (usize, &[u8])> {
    let mut is_quoted = false;
    let parts = text.split(move |&byte| {
        is_quoted ^= byte == b'"';
        !is_quoted && is_boundary(byte)
    });
    parts.scan(0, |next, part| {
        let offset = std::mem::replace(next, *next + part.len() + 1);
        Some((offset, part))
    })
}
