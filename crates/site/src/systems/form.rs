//! Whether a value has the form of its system.

use std::sync::OnceLock;

use regex_lite::{Regex, RegexBuilder};
use tamsin_protocol::systems::{Case, Form};
use tamsin_records::PatientId;

/// Another hospital chose the pattern. Matching takes time in proportion to this and the value.
const COMPILED_BYTES_MAX: usize = 64 << 10;

/// A form, ready for use.
pub struct Checker {
    form: Form,
    /// Compiled when first needed: the driver must not wait for every hospital's pattern.
    pattern: OnceLock<Option<Regex>>,
}

impl Checker {
    /// Compiles nothing yet.
    pub fn new(form: Form) -> Self {
        Self {
            form,
            pattern: OnceLock::new(),
        }
    }

    /// The rules that `value` breaks, if it has none of a system's `forms`. Patients may be held
    /// under any of the forms, and each must stay erasable.
    pub fn broken_rules(forms: &[Self], value: &str) -> Option<String> {
        let broken = forms.iter().map(|form| form.broken_rule(value));
        let rules = broken.collect::<Option<Vec<_>>>()?;
        (!rules.is_empty()).then(|| rules.join(", or "))
    }

    /// The rule that `value` breaks, worded to follow "an id must".
    fn broken_rule(&self, value: &str) -> Option<String> {
        let matches = |pattern| {
            let compiled = self.pattern.get_or_init(|| compile(pattern).ok());
            compiled.as_ref().is_some_and(|regex| regex.is_match(value))
        };
        let form = &self.form;
        Some(match (form.case, form.pad_to, &form.pattern) {
            (Some(Case::Upper), ..) if value.contains(char::is_lowercase) => {
                "be in upper case".into()
            }
            (Some(Case::Lower), ..) if value.contains(char::is_uppercase) => {
                "be in lower case".into()
            }
            (_, Some(width), _) if !is_padded(value, width.into()) => match width {
                1 => "have no leading zero".into(),
                _ => format!("be padded with zeros to {width} characters, and no further"),
            },
            (.., Some(pattern)) if !matches(pattern) => format!("match the pattern {pattern}"),
            _ => return None,
        })
    }
}

fn is_padded(value: &str, width: usize) -> bool {
    let length = value.chars().count();
    length == width || (length > width && !value.starts_with('0'))
}

/// Refuses a form that is plainly a mistake, since it could never be mended.
pub(crate) fn validate(form: &Form) -> Result<(), String> {
    let is_possible = |width: u8| (1..=PatientId::BYTES_MAX).contains(&width.into());
    if !form.pad_to.is_none_or(is_possible) {
        return Err("ids are padded to a width from 1 to 128".into());
    }
    match form.pattern.as_deref() {
        Some("") => Err("no id matches an empty pattern".into()),
        Some(pattern) => compile(pattern)
            .map(drop)
            .map_err(|error| format!("the pattern is not usable: {error}")),
        None => Ok(()),
    }
}

fn compile(pattern: &str) -> Result<Regex, regex_lite::Error> {
    let build = |pattern: &str| {
        RegexBuilder::new(pattern)
            .size_limit(COMPILED_BYTES_MAX)
            .build()
    };
    // Alone first, or `a)|(b` would escape from the anchors.
    build(pattern)?;
    build(&format!(r"\A(?:{pattern})\z"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn check(form: Form, good: &[&str], bad: &[&str]) {
        assert_eq!(validate(&form), Ok(()));
        let checker = Checker::new(form);
        for value in good {
            assert_eq!(checker.broken_rule(value), None, "{value}");
        }
        for value in bad {
            assert!(checker.broken_rule(value).is_some(), "{value}");
        }
    }

    fn pattern(pattern: &str) -> Form {
        Form {
            pattern: Some(pattern.into()),
            ..Form::default()
        }
    }

    #[test]
    fn a_form_leaves_one_spelling_of_each_value() {
        let form = |case, pad_to| Form {
            case,
            pad_to,
            pattern: None,
        };
        check(form(None, None), &["p16", "P016", " "], &[]);
        check(form(Some(Case::Lower), None), &["p16"], &["P16", "É1"]);
        check(form(Some(Case::Upper), None), &["P16"], &["p16"]);
        check(form(None, Some(3)), &["016", "1600"], &["16", "0016"]);
        check(form(None, Some(1)), &["0", "16"], &["00", "016"]);
    }

    #[test]
    fn a_pattern_covers_the_whole_value() {
        let bad = ["xp1", "p1 ", "p1\n", "q1x", "p\u{661}"];
        check(pattern(r"p\d|q\d"), &["p1", "q1"], &bad);
        check(pattern("(a*)*b"), &["aab"], &[&"a".repeat(128)]);
        for unusable in ["", "a)|(b", "(", "(a{1000}){1000}"] {
            assert!(validate(&pattern(unusable)).is_err(), "{unusable}");
        }
    }
}
