//! The one check that tells an id from what programs and clerks write in its place. Tables, lists,
//! indexes, links and FHIR exports all use it.

use crate::{is_invisible, is_padding};

/// What programs write for a cell that has no value. Capitals do not count.
const NULL_MARKERS: [&str; 14] = [
    "NA", "NULL", "NaN", "\\N", ".", "N/A", "#N/A", "<NA>", "None", "(null)", "<null>", "[null]",
    "nil", "NaT",
];

/// What is put into a field of ids that may not stay empty, by its letters alone.
const WORDS_FOR_NOBODY: &str = "na nan nat nil none null inf infinity missing undefined unk \
    unknown pending tbd notavailable notapplicable notknown notprovided notrecorded unavailable \
    unassigned redacted masked withheld hivedefaultpartition";

const TOTALS: [&str; 5] = ["Total", "Total:", "Totals", "Grand Total", "Subtotal"];

/// No national or hospital number is longer than this, so a longer run of `x` masks nothing.
const MASKED_BYTES_MAX: usize = 20;

/// What programs put between a number's thousands.
const GROUP_MARKS: [char; 5] = [',', '\u{a0}', '\u{202f}', '\'', '’'];

/// What programs and word processors put around a text.
const QUOTATION_MARKS: [char; 14] = [
    '"', '\'', '`', '´', '‘', '’', '‚', '“', '”', '„', '«', '»', '‹', '›',
];

/// A 64-bit float keeps a number of this many digits whole.
const EXACT_DIGITS_MAX: usize = 15;

/// Why a value cannot be trusted to name one patient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", self.message())]
pub enum NotAnId {
    /// Such as `NULL`, `\N`, `NaN` or `UNKNOWN`.
    NullMarker,
    /// Such as `***-**-1234` or `XXXXX1234`, which strangers share.
    Masked,
    /// Such as `412345.0`, `3e+05` or `412,345`.
    Rewritten,
    /// Such as `#REF!` or `="0123"`.
    Formula,
    /// Such as `'0123`, which keeps a spreadsheet from dropping the zero, or `=0123`.
    Marked,
    /// Such as `"0123"`, which was quoted once too often, or `b'0123'` and `['0123']`, as Python prints
    /// bytes and lists.
    Quoted,
    /// It has digits such as `０`.
    FullWidth,
    /// It has a character that cannot be seen, or one that stands for bytes that were not decoded.
    Garbled,
    /// The word that begins a row of totals.
    Total,
    /// Such as `0`, `-1` or `999-99-9999`. Clerks write these for want of a number, but a numbering
    /// may also begin at zero. So a chart may have one as its own id, and nothing else may.
    Filler,
}

impl NotAnId {
    /// What is wrong with `value`, which is an id without its system.
    pub fn of(value: &str) -> Option<Self> {
        let value = value.trim();
        if is_word_for_nobody(value) {
            Some(Self::NullMarker)
        } else if TOTALS.iter().any(|word| word.eq_ignore_ascii_case(value)) {
            Some(Self::Total)
        } else if is_masked(value) {
            Some(Self::Masked)
        } else if is_rewritten(value) {
            Some(Self::Rewritten)
        } else if value.starts_with("=\"")
            || (value.starts_with('#') && value.ends_with(['!', '?']))
        {
            Some(Self::Formula)
        } else if value.starts_with(['=', '\'']) {
            Some(Self::Marked)
        } else if is_quoted(value) {
            Some(Self::Quoted)
        } else if value.contains(|c| ('０'..='９').contains(&c)) {
            Some(Self::FullWidth)
        } else if is_garbled(value) {
            Some(Self::Garbled)
        } else {
            is_filler(value).then_some(Self::Filler)
        }
    }

    /// The same for the id under which a chart's records are stored, which may be a
    /// [`Filler`](Self::Filler).
    pub fn of_chart(value: &str) -> Option<Self> {
        Self::of(value).filter(|&fault| fault != Self::Filler)
    }

    /// The same for an encounter's id. That may be in disguise, since a stay which is stored or erased under
    /// such an id would come back under the plain one.
    pub fn of_encounter(value: &str) -> Option<Self> {
        let disguises = [Self::Marked, Self::Quoted, Self::FullWidth, Self::Garbled];
        Self::of_chart(value).filter(|fault| !disguises.contains(fault))
    }

    /// The cause in words, which never quote the value.
    pub const fn message(self) -> &'static str {
        match self {
            Self::NullMarker | Self::Filler => "the id is a placeholder for one that is not known",
            Self::Masked => "the id is masked; export the whole number",
            Self::Rewritten => {
                "a spreadsheet has rewritten the id as a number, or another program has; export the \
                 column as text"
            }
            Self::Total => "this is a row of totals; remove it",
            Self::Formula => "the id is a spreadsheet's formula or error",
            Self::Marked => "the id begins with a spreadsheet's mark; export it without that",
            Self::Quoted => {
                "the id has quotation marks or brackets of its own; export it without them"
            }
            Self::FullWidth => "the id has full-width digits; type them as 0 to 9",
            Self::Garbled => "the id has a character that is invisible, or was not decoded",
        }
    }

    /// Whether the source has no number to give, so that a reader of optional numbers may skip the
    /// value. Any other fault has damaged a real number, which must be exported again.
    pub fn is_placeholder(self) -> bool {
        matches!(self, Self::NullMarker | Self::Masked | Self::Filler)
    }
}

/// Whether `value` is written for want of a number, such as `UNKNOWN`, `\N`, `XXX-XX-1234` or
/// `999-99-9999`.
pub fn is_placeholder(value: &str) -> bool {
    NotAnId::of(value).is_some_and(NotAnId::is_placeholder)
}

/// Whether `cell` is how some program writes that a value is missing.
pub fn is_null_marker(cell: &str) -> bool {
    let mut markers = NULL_MARKERS.iter();
    markers.any(|marker| marker.eq_ignore_ascii_case(cell))
}

/// The ways in which programs rewrite the number `value` without losing a digit of it. A number with leading
/// zeros has none, since what is left without those may be another patient's.
pub fn rewritten_numbers(value: &str) -> Vec<String> {
    if !is_digits(value) || value.starts_with('0') || value.len() > EXACT_DIGITS_MAX {
        return Vec::new();
    }
    let fractions = [".0", ".00", ".0000", ".000000", ",0", ",00"];
    let mut all = Vec::from(fractions.map(|fraction| format!("{value}{fraction}")));
    for mark in GROUP_MARKS {
        let mut grouped = value.to_owned();
        for place in (1..=value.len()).rev().step_by(3).skip(1) {
            grouped.insert(place, mark);
        }
        all.push(grouped);
    }
    // As R and Java write a float. A spreadsheet's `1.23E+11` is rounded, and so may be a stranger's.
    let ((first, rest), power) = (value.split_at(1), value.len() - 1);
    all.extend(match rest.trim_end_matches('0') {
        "" => [format!("{first}e+{power:02}"), format!("{first}.0E{power}")],
        rest => [
            format!("{first}.{rest}e+{power:02}"),
            format!("{first}.{rest}E{power}"),
        ],
    });
    let is_exact = |other: &String| !other.contains("e+") || other.len() < value.len();
    all.retain(|other| is_rewritten(other) && is_exact(other));
    all
}

/// The number that has `value` among its [`rewritten_numbers`], if any.
pub fn number_rewritten_as(value: &str) -> Option<String> {
    let whole = value.chars().take_while(char::is_ascii_digit).collect();
    let ungrouped = value.replace(GROUP_MARKS, "");
    let float = value.parse::<f64>().map(|number| format!("{number:.0}"));
    let mut numbers = [whole, ungrouped].into_iter().chain(float);
    numbers.find(|number| rewritten_numbers(number).iter().any(|other| other == value))
}

fn is_word_for_nobody(value: &str) -> bool {
    if value.bytes().any(|byte| byte.is_ascii_digit()) {
        return false;
    }
    let letters = value.replace(|c: char| !c.is_alphanumeric(), "");
    let mut words = WORDS_FOR_NOBODY.split(' ');
    is_null_marker(value)
        || value.chars().all(|c| matches!(c, '-' | '–' | '—' | '?'))
        || words.any(|word| word.eq_ignore_ascii_case(&letters))
}

/// What stands only around an id is padding, which has rules of its own.
fn is_garbled(value: &str) -> bool {
    let inner = value.trim_matches(is_padding);
    inner.contains(|c: char| !c.is_ascii_graphic() && (is_invisible(c) || leaves_no_trace(c)))
}

/// Soft hyphens, joiners, fillers, selectors, tags, and what stands for bytes that were not decoded. These
/// are no padding, since a stored stay is known by its id without that.
fn leaves_no_trace(c: char) -> bool {
    matches!(
        c,
        '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{180e}' | '\u{200c}' | '\u{200d}'
    ) || matches!(c, '\u{115f}' | '\u{1160}' | '\u{3164}' | '\u{ffa0}')
        || matches!(c, '\u{fe00}'..='\u{fe0f}' | '\u{e0000}'..='\u{e0fff}')
        || c == char::REPLACEMENT_CHARACTER
}

/// Braces alone are no disguise, since some databases write every UUID so. Nor is a check digit in brackets.
fn is_quoted(value: &str) -> bool {
    let has_marks = |text: &str| {
        let without_prefix = text.strip_prefix(['b', 'u']).unwrap_or_default();
        text.starts_with(QUOTATION_MARKS)
            || (without_prefix.starts_with(QUOTATION_MARKS) && text.ends_with(QUOTATION_MARKS))
    };
    let is_in = |(open, close): (char, char)| {
        let Some((name, inner)) = value.strip_suffix(close).and_then(|it| it.split_once(open))
        else {
            return false;
        };
        let is_bare =
            name.is_empty() && open != '{' && !inner.trim_end_matches(close).contains([close, ' ']);
        is_bare
            || has_marks(inner.trim_start_matches(['[', '(', '{']))
            || name.starts_with("np.")
            || name == "Decimal"
    };
    has_marks(value) || [('[', ']'), ('(', ')'), ('{', '}')].into_iter().any(is_in)
}

fn is_masked(value: &str) -> bool {
    let is_part_of_number = |byte: u8| byte.is_ascii_digit() || b"xX-./ ".contains(&byte);
    let is_crossed_out = value.len() <= MASKED_BYTES_MAX
        && value.bytes().all(is_part_of_number)
        && value.matches(['x', 'X']).count() >= 4;
    is_crossed_out || value.matches(['*', '•', '●']).count() >= 3 || value.contains("###")
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// `12E45` may be hexadecimal, and some countries write their numbers as `12.345.678` or `123.000`,
/// so those are ids.
fn is_rewritten(value: &str) -> bool {
    let value = value.strip_prefix('-').unwrap_or(value);
    let (whole, rest) = value.split_at(value.bytes().take_while(u8::is_ascii_digit).count());
    if whole.is_empty() || rest.is_empty() {
        return false;
    }
    if let Some((fraction, power)) = rest.split_once(['e', 'E']) {
        let has_fraction = fraction.strip_prefix(['.', ',']).is_some_and(is_digits);
        return match power.strip_prefix('+') {
            Some(power) => is_digits(power) && (has_fraction || fraction.is_empty()),
            None => is_digits(power) && has_fraction,
        };
    }
    let is_grouped_by = |mark: char| {
        let is_group = |group: &str| group.len() == 3 && is_digits(group);
        let groups = rest.strip_prefix(mark);
        whole.len() <= 3 && groups.is_some_and(|groups| groups.split(mark).all(is_group))
    };
    let is_zeros = |digits: &str| !digits.is_empty() && digits.bytes().all(|byte| byte == b'0');
    let has_zero_fraction = rest.strip_prefix(['.', ',']).is_some_and(is_zeros);
    GROUP_MARKS.into_iter().any(is_grouped_by) || (has_zero_fraction && !is_grouped_by('.'))
}

fn is_filler(value: &str) -> bool {
    let characters = || {
        let is_significant = |c: &char| !c.is_ascii_punctuation() && !c.is_whitespace();
        value.chars().filter(is_significant)
    };
    let has_only = |digit| characters().all(|c| c == digit);
    // A short run of nines may be somebody's real number.
    let is_nines = has_only('9') && (value.starts_with('-') || characters().count() >= 8);
    has_only('0') || is_nines || value == "-1"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rewriting_leads_back_to_its_number() {
        for number in ["7", "412000", "412345", "100000000", "987654321012345"] {
            for other in rewritten_numbers(number) {
                assert_eq!(number_rewritten_as(&other).as_deref(), Some(number));
            }
        }
        assert_eq!(number_rewritten_as("1.23E+11"), None);
    }

    #[track_caller]
    fn check(values: &str, expected: Option<NotAnId>) {
        for value in values.split(' ') {
            assert_eq!(NotAnId::of(value), expected, "{value}");
        }
    }

    #[test]
    fn what_programs_write_in_place_of_an_id_is_none() {
        check(
            r"\N NaN nan NULL (null) <NA> N/A #N/A n.a. None NaT -Inf . - ? UNKNOWN [REDACTED]",
            Some(NotAnId::NullMarker),
        );
        check(
            "***-**-1234 XXX-XX-1234 xxxxx1234 943XXXXXXX ••••1234 ######## AB****12",
            Some(NotAnId::Masked),
        );
        check(
            "412345.0 412345,00 412345.000000 3e+05 1.23E+11 1,23E+11 1.2345678E7 1,234,567 12\u{a0}345",
            Some(NotAnId::Rewritten),
        );
        check(r#"#REF! #NAME? ="0123""#, Some(NotAnId::Formula));
        check("=0123 '0123", Some(NotAnId::Marked));
        check(r#""0123" b'0123'"#, Some(NotAnId::Quoted));
        check(
            r#"“0123” ‘0123’ ’0123 „0123“ «0123» `0123` u'0123' ['0123'] ["0123"] [0123] (0123) ('0123',) {'0123'} c("0123") np.int64(123) [['0123']]"#,
            Some(NotAnId::Quoted),
        );
        check(
            "01\u{ad}23 0123\u{ad} \u{200d}0123 01\u{200c}23 0123\u{fe0f}",
            Some(NotAnId::Garbled),
        );
        check("０１２ A１", Some(NotAnId::FullWidth));
        check("01\u{200b}23 M\u{fffd}1", Some(NotAnId::Garbled));
        check("0 000-00-0000 999-99-9999 -1 -99", Some(NotAnId::Filler));
    }

    #[test]
    fn brackets_of_any_depth_are_judged() {
        let nested = |open: &str, close: &str| open.repeat(500_000) + "1" + &close.repeat(500_000);
        assert_eq!(NotAnId::of(&nested("[", "]")), Some(NotAnId::Quoted));
        assert_eq!(NotAnId::of(&nested("{", "}")), None);
    }

    #[test]
    fn only_a_rewriting_that_keeps_every_digit_leads_to_a_number() {
        let has = |value, other: &str| rewritten_numbers(value).contains(&other.into());
        assert!(
            has("412345", "412345.0") && has("412345", "412,345") && has("1234567", "1,234,567")
        );
        assert!(has("300000", "3e+05") && has("12345678", "1.2345678E7"));
        assert!(!has("123", "123") && !has("123000000000", "1.23E+11"));
        for value in ["0412345", "A412345", "1234567890123456", ""] {
            assert!(rewritten_numbers(value).is_empty());
        }
    }

    #[test]
    fn honest_ids_pass() {
        check(
            "412345 0012 999 12E45 3e05 p000000 NA-1 NULL7 N Nancy X1234567X XXX123 756.1234.5678.00 \
             12.345.678 123.000 2024.0001 1.2.840.0 010190+123A RSSXXX80A01H501X #4711 患者 🙂 \
             550e8400-e29b-41d4-a716-446655440000 {550e8400-e29b-41d4-a716-446655440000} A123456(7) \
             (A)123(4) O'Brien-12 b'12",
            None,
        );
        check(&"x".repeat(128), None);
        assert_eq!(NotAnId::of_chart("0"), None);
    }
}
