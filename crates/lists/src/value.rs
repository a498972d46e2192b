//! Telling a patient's id from the other things that turn up in a column of ids.

use tamsin_client::shapes::ListFault;
use tamsin_records::{NotAnId, is_invisible, is_padded};

use super::text;

/// Why `value`, which is an id without its system, cannot be trusted to be one. [`NotAnId`] judges the id
/// itself, as at every door. The other objections are that the list may have been misread.
pub fn objection(value: &str) -> Option<&'static str> {
    Some(if value.is_empty() {
        "the id is empty"
    } else if value.contains([',', ';', '\t', '|', '"']) {
        "the id has a separator or a quotation mark in it, so it may be several cells"
    } else if text::is_garbled(value) {
        text::NOT_UTF8
    } else if value.contains(['\r', '\n']) {
        "the id runs over several lines; give each id a row of its own"
    } else if let Some(fault) = NotAnId::of(value) {
        fault.message()
    } else if value.contains(is_invisible) {
        NotAnId::Garbled.message()
    } else if is_padded(value) {
        "the id begins or ends with a space"
    } else if value.starts_with('#') {
        "the line may be a comment or a spreadsheet's error; give such an id on the command line"
    } else {
        return None;
    })
}

/// Whether the first of a column's cells reads like a title, such as `Patientennummer` or
/// `Column1`, where the `others` read like numbers.
pub fn looks_like_heading(first: &str, others: impl Iterator<Item = String>) -> bool {
    let digits = |cell: &str| cell.bytes().filter(u8::is_ascii_digit).count();
    let mut others = others.map(|cell| digits(&cell));
    match digits(first) {
        0 => others.any(|count| count > 0),
        1 => first.chars().count() > 3 && others.min().is_some_and(|count| count > 2),
        _ => false,
    }
}

/// Whether `cell` reads like words, such as `Riverside`, `Ward 3` or a system's URI, rather than
/// like a number.
pub fn looks_like_words(cell: &str) -> bool {
    let is_word = |word: &str| word.chars().count() > 3 && !word.contains(char::is_numeric);
    let is_uri = cell.starts_with("urn:") || cell.contains("://");
    !cell.contains('|')
        && (is_uri || !cell.contains(char::is_numeric) || cell.split_whitespace().any(is_word))
}

/// Whether `cell` begins with a word, as `Clinic-12` does, while the `next` cell has only digits.
/// Among ids of its own kind such a cell is an id. Hexadecimal letters do not make a word.
pub fn looks_like_label(cell: &str, next: &str) -> bool {
    let word = cell.split(|c: char| !c.is_alphabetic()).next();
    let is_word =
        |word: &str| word.chars().count() > 3 && !word.bytes().all(|b| b.is_ascii_hexdigit());
    !cell.contains('|') && word.is_some_and(is_word) && next.parse::<u128>().is_ok()
}

/// Whether an enterprise id reads like what strangers may share, such as `John Smith`, `UNMATCHED`
/// or `-1`. A long hexadecimal id may happen to have no digit.
pub fn looks_like_marker(cell: &str) -> bool {
    let is_hexadecimal = cell.len() >= 6 && cell.bytes().all(|byte| byte.is_ascii_hexdigit());
    cell.starts_with('-') || (looks_like_words(cell) && !is_hexadecimal)
}

/// Finds the lines of mere words that stand above numbers. Such a line may name a hospital in a way
/// that the federation does not know, and the numbers below would be read as another hospital's.
#[derive(Default)]
pub struct Titles {
    /// The lines of words since the last line of numbers.
    lines: Vec<u64>,
}

impl Titles {
    /// Takes the next line that has an id, and adds to `faults` the titles above it.
    pub fn see(&mut self, line: u64, is_words: bool, faults: &mut Vec<ListFault>) {
        let problem = "this may be a heading of the ids below it; remove it, or write each id as \
                       SYSTEM|VALUE";
        match is_words {
            true => self.lines.push(line),
            false => faults.extend(
                self.lines
                    .drain(..)
                    .map(|line| ListFault::new(line, problem)),
            ),
        }
    }
}
