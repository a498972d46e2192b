//! Keeps of a text only what this program itself could have said.
//!
//! A list of what to hide would miss something. So a word stays only if it is one of three in a row
//! that the program's own file has too, and no id, name, path or secret can be in that file.

use std::io;

use serde_json::Value;

const PHRASE_WORDS: usize = 3;
const HIDDEN: &str = "…";
/// Linux has no error of a higher number.
const ERRNO_MAX: i32 = 133;

/// All the text in the program, and the operating system's words for its errors.
pub struct OwnWords(String);

impl OwnWords {
    pub fn of_this_program() -> io::Result<Self> {
        Ok(Self::of(&std::fs::read(std::env::current_exe()?)?))
    }

    fn of(program: &[u8]) -> Self {
        let runs = program.split(|byte| !(b' '..=b'~').contains(byte));
        let texts = runs.filter(|run| run.len() > 8 && run.contains(&b' '));
        let errors = (1..=ERRNO_MAX).map(|code| io::Error::from_raw_os_error(code).to_string());
        let texts = texts.map(|run| String::from_utf8_lossy(run).into_owned());
        Self(Vec::from_iter(texts.chain(errors)).join("\n"))
    }

    pub fn keep(&self, text: &str) -> String {
        let words = Vec::from_iter(text.split_whitespace());
        let mut kept = vec![HIDDEN; words.len()];
        for (start, phrase) in words.windows(PHRASE_WORDS).enumerate() {
            let joined = phrase.join(" ");
            // A short number could be found by chance.
            if !joined.contains(|c: char| c.is_ascii_digit())
                && self
                    .0
                    .contains(joined.trim_end_matches([':', ';', ',', '.']))
            {
                kept[start..][..PHRASE_WORDS].copy_from_slice(phrase);
            }
        }
        kept.dedup_by(|a, b| *a == HIDDEN && *b == HIDDEN);
        kept.join(" ")
    }

    /// Does the same to every text in `value`. Keys, numbers and truth values stay.
    pub fn keep_in(&self, value: &mut Value) {
        match value {
            Value::String(text) => *text = self.keep(text),
            Value::Array(values) => values.iter_mut().for_each(|each| self.keep_in(each)),
            Value::Object(fields) => fields.values_mut().for_each(|each| self.keep_in(each)),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_programs_phrases_and_the_systems_errors_are_kept() {
        let own = OwnWords::of(b"\0\x01the learner has failed\0cannot write to \0in row 7 of it");
        for (text, kept) in [
            (
                "the learner has failed: Ann Smith has HR 131",
                "the learner has failed: …",
            ),
            (
                "cannot write to /srv/ann: No space left on device",
                "cannot write to … No space left on device",
            ),
            ("in row 7 of it", "…"),
            ("failed", "…"),
        ] {
            assert_eq!(own.keep(text), kept);
        }
    }
}
