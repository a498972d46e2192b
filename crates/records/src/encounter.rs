//! An encounter's id, and the other ways in which an export may have written it.
//!
//! A site keeps only keyed hashes of ids, so it finds another spelling by trying each usual one. An id
//! that is written in any other way is erased together with its [plain form](Encounter::plain).

use std::collections::BTreeSet;

use crate::is_padding;

/// An id with fewer digits, after any leading zeros, may only count the patient's own stays.
const DIGITS_MIN: usize = 3;
/// The widest column of fixed width that is tried.
const WIDTH_MAX: usize = 255;
/// The most digits to which an export is taken to fill a number with zeros.
const ZERO_FILLED_MAX: usize = 20;
/// Each further letter would double the hashes that a load makes for a patient with an erased stay.
const MIXED_LETTERS_MAX: usize = 8;
/// The hashes for words that are run together grow only with the square of their letters.
const WORDS_LETTERS_MAX: usize = 24;
/// What a split line, a pasted cell or the start of a file leaves beside an id.
const STRAYS: [char; 6] = ['\t', '\r', '\n', '\u{a0}', '\u{200b}', '\u{feff}'];

/// What names one of a patient's stays. Spaces and invisible characters around it do not count.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Encounter<'a>(&'a str);

impl<'a> Encounter<'a> {
    /// The encounter that a cell with this text names.
    pub fn of(text: &'a str) -> Self {
        Self(text.trim_matches(is_padding))
    }

    /// The id without its padding.
    pub fn as_str(self) -> &'a str {
        self.0
    }

    /// Whether two charts that both have this id are unlikely to mean different stays by it.
    pub fn is_distinctive(self) -> bool {
        let digits = self.0.bytes().filter(u8::is_ascii_digit);
        digits.skip_while(|&digit| digit == b'0').count() >= DIGITS_MIN
    }

    /// Whether it is a date with the year first, and perhaps a time of day or a short count.
    pub fn is_date(self) -> bool {
        let digits = String::from_iter(self.0.chars().filter(char::is_ascii_digit));
        let date = digits
            .get(..8)
            .and_then(|it| it.parse::<jiff::civil::Date>().ok());
        date.is_some_and(|date| (1971..2300).contains(&date.year()))
            && (digits.len() <= 10 || self.0.contains(':'))
    }

    /// The id with each padding under which an earlier release may have stored it.
    pub fn paddings(self) -> impl Iterator<Item = String> {
        paddings(self.0, WIDTH_MAX)
    }

    /// A distinctive id as it is, with no capital, one or only capitals, and with any leading zeros.
    pub fn usual_spellings(self) -> BTreeSet<String> {
        if !self.is_distinctive() {
            return BTreeSet::new();
        }
        let mut all = BTreeSet::from(usual_cases(self.0));
        all.extend([self.0.into(), self.0.to_uppercase(), self.0.to_lowercase()]);
        all.extend(Vec::from_iter(all.iter().flat_map(|id| zero_fillings(id))));
        all
    }

    /// What programs make of a distinctive id by changing its capitals or its leading zeros. Those
    /// name other stays, but an erased stay must not come back as one of them.
    pub fn rewritings(self) -> Vec<String> {
        if !self.is_distinctive() {
            return Vec::new();
        }
        let mut all = self.usual_spellings();
        all.extend(joined_words(self.0));
        all.extend(mixed_cases(self.0));
        all.into_iter().collect()
    }

    /// What a distinctive id has in common with all that differ from it only in capitals and leading zeros.
    pub fn plain(self) -> Option<String> {
        let folded = self.is_distinctive().then(|| folded(self.0))?;
        zero_fillings(&folded).next()
    }

    /// Whether this is among the [rewritings](Self::rewritings) of every id that has its plain form.
    pub fn is_usual(self) -> bool {
        usual_cases(self.0).iter().any(|id| id == self.0)
            && zero_fillings(self.0).any(|id| id == self.0)
    }
}

/// `id` in small letters. The way through capitals makes `ß` and `ss` alike, and the Turkish `İ` and `i`.
fn folded(id: &str) -> String {
    let small = id.to_lowercase().to_uppercase().to_lowercase();
    small.replace("i\u{307}", "i")
}

/// `id` with no capital, with only its first letter as one, and all in capitals.
fn usual_cases(id: &str) -> [String; 3] {
    let small = folded(id);
    let first = small.matches(char::is_alphabetic).next().unwrap_or("");
    let capitalised = small.replacen(first, &first.to_uppercase(), 1);
    let capitals = small.to_uppercase();
    [small, capitalised, capitals]
}

/// `id` with each count of zeros before its longest number.
fn zero_fillings(id: &str) -> impl Iterator<Item = String> {
    let numbers = id.split(|c: char| !c.is_ascii_digit());
    let longest = numbers.max_by_key(|number| number.trim_start_matches('0').len());
    let longest = longest.unwrap_or(id);
    let (before, after) = id.rsplit_once(longest).unwrap_or_default();
    let number = longest.trim_start_matches('0');
    let widths = number.len()..=ZERO_FILLED_MAX.max(number.len());
    widths.map(move |width| format!("{before}{number:0>width$}{after}"))
}

/// `id` with each of its first letters in either case. Its other letters are as they came, or all small.
/// Only the erasures of earlier releases need this, since they came without a plain form.
fn mixed_cases(id: &str) -> Vec<String> {
    let mut pieces = id.split_inclusive(|c: char| c.is_lowercase() || c.is_uppercase());
    let mut choices = Vec::new();
    for piece in pieces.by_ref().take(MIXED_LETTERS_MAX) {
        choices.push(BTreeSet::from([piece.to_lowercase(), piece.to_uppercase()]));
    }
    let rest = String::from_iter(pieces);
    choices.push(BTreeSet::from([rest.to_lowercase(), rest]));
    choices.iter().fold(vec![String::new()], |starts, ends| {
        let ended = |end| starts.iter().map(move |start| format!("{start}{end}"));
        ends.iter().flat_map(ended).collect()
    })
}

/// A longer `id` as words that may be run together, such as `InpatientStay` or `adult-careICU`: with one
/// or two further capitals, or one run of them. This too is only for the erasures of earlier releases.
fn joined_words(id: &str) -> Vec<String> {
    let small = id.to_lowercase();
    let pieces = Vec::from_iter(small.split_inclusive(char::is_lowercase));
    let letters = small
        .matches(char::is_lowercase)
        .count()
        .min(WORDS_LETTERS_MAX);
    if letters <= MIXED_LETTERS_MAX {
        return Vec::new();
    }
    // A mask has a bit for each piece whose letter is a capital.
    let begins_word = |&place: &usize| pieces[place].chars().count() > 1;
    let initials = (0..letters)
        .filter(begins_word)
        .fold(1, |mask, place| mask | 1 << place);
    let mut masks = BTreeSet::<u32>::new();
    for last in 0..letters {
        for first in 0..=last {
            for further in [1 << first | 1 << last, (2 << last) - (1 << first)] {
                masks.extend([further, further | 1, further | initials]);
            }
        }
    }
    let capitals = Vec::from_iter(pieces.iter().map(|piece| piece.to_uppercase()));
    let spell = |mask: u32| {
        let piece = |place: usize| match place < letters && mask >> place & 1 == 1 {
            true => capitals[place].as_str(),
            false => pieces[place],
        };
        String::from_iter((0..pieces.len()).map(piece))
    };
    masks.into_iter().map(spell).collect()
}

/// The ways in which an export may have padded `bare`: filled with spaces on either side to any width
/// up to `width`, between a few spaces, or with one stray character.
pub fn paddings(bare: &str, width: usize) -> impl Iterator<Item = String> {
    let spaced = move |(before, after)| [&" ".repeat(before), bare, &" ".repeat(after)].concat();
    let room = width.saturating_sub(bare.len());
    let filled = (1..=room).flat_map(|count| [(0, count), (count, 0)]);
    let between = [(1, 1), (1, 2), (2, 1), (2, 2)];
    let with_stray = move |stray| [format!("{stray}{bare}"), format!("{bare}{stray}")];
    let strays = STRAYS.into_iter().flat_map(with_stray);
    filled.chain(between).map(spaced).chain(strays)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_that_were_run_together_are_found_from_either_case() {
        for erased in [
            "InpatientStay-7781",
            "adultIntensiveCare123",
            "AdultICUStay_123",
            "Inpatient-Care-SubUnit-123",
        ] {
            for sent in [erased.to_uppercase(), erased.to_lowercase()] {
                assert!(
                    Encounter::of(&sent).rewritings().contains(&erased.into()),
                    "{erased}"
                );
            }
        }
    }

    #[test]
    fn every_spelling_leads_to_the_plain_form_and_to_each_usual_spelling() {
        let long = format!("v{:030}", 123);
        for spellings in [
            ["Göt-1001", "GÖT-01001", "gÖt-1001"],
            ["Straße-123", "STRASSE-123", "STRAẞE-0123"],
            ["İzmir-123", "İZMİR-123", "IZMIR-123"],
            ["Οδός-123", "ΟΔΌΣ-123", "οδόσ-0123"],
            [
                "InpatientStay-0123",
                "INPATIENTSTAY-123",
                "inpatientstay-123",
            ],
            ["V123", "v0123", &long],
        ] {
            let ids = spellings.map(Encounter::of);
            for (erased, sent) in ids.into_iter().flat_map(|id| ids.map(|other| (id, other))) {
                assert_eq!(erased.plain().unwrap(), sent.plain().unwrap());
                let is_tried = sent.rewritings().iter().any(|id| id == erased.0);
                assert!(is_tried || !erased.is_usual(), "{} as {}", erased.0, sent.0);
            }
        }
        assert!(Encounter::of("Enc-007781").is_usual());
        assert!(
            Encounter::of("GÖT-123")
                .rewritings()
                .contains(&"gÖt-123".into())
        );
    }
}
