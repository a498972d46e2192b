//! Comparing the headings and names that people write in files.

use icu_normalizer::ComposingNormalizerBorrowed;

/// What pandas, polars, R, Spark, DuckDB and SAS call the row numbers that they put before a table's
/// columns, by its letters alone. Most write no heading at all.
const ROW_NUMBERS: [&str; 12] = [
    "", "unnamed", "index", "level", "rownr", "x", "rowname", "rownames", "rowid", "c", "column",
    "obs",
];

/// `text` in lower case, without spaces or punctuation, and with each accent joined to its letter.
/// The mark for a byte that could not be decoded stays, since it may stand for a letter.
pub fn plain(text: &str) -> String {
    let composed = ComposingNormalizerBorrowed::new_nfc().normalize(text);
    let is_dropped = |c: char| !c.is_alphanumeric() && c != char::REPLACEMENT_CHARACTER;
    composed.to_lowercase().replace(is_dropped, "")
}

/// Whether a column that stands before all others under this heading, such as `Unnamed: 0` or
/// `...1`, only numbers the rows.
pub fn is_of_row_numbers(heading: &str) -> bool {
    let heading = plain(heading);
    let letters = heading.trim_end_matches(['0', '1']);
    heading.len() - letters.len() <= 2 && ROW_NUMBERS.contains(&letters)
}
