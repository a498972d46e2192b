//! What the exports of registries and patient indexes call their columns.

/// The [`plain`] headings of a column that says whose number an id is.
pub const SYSTEM: [&str; 7] = [
    "system",
    "assigningauthority",
    "domain",
    "facility",
    "site",
    "source",
    "sourcesystem",
];

/// The [`plain`] headings of a column of ids.
pub const VALUE: [&str; 6] = ["value", "id", "identifier", "localid", "mrn", "patientid"];

/// `text` in lower case, without spaces or punctuation.
pub fn plain(text: &str) -> String {
    text.to_lowercase()
        .replace(|c: char| !c.is_alphanumeric(), "")
}

/// The separator that the first line of `text` has most of. Spreadsheets write commas, semicolons
/// or tabs, by country and habit.
pub fn delimiter(text: &str) -> u8 {
    let first_line = text.lines().next().unwrap_or_default();
    let count = |delimiter: &u8| first_line.matches(char::from(*delimiter)).count();
    b"\t;,".iter().copied().max_by_key(count).unwrap_or(b',')
}
