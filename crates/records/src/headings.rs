//! Comparing the headings and names that people write in files.

/// `text` in lower case, without spaces or punctuation.
pub fn plain(text: &str) -> String {
    text.to_lowercase()
        .replace(|c: char| !c.is_alphanumeric(), "")
}
