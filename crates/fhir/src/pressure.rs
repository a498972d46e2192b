//! Telling the blood pressure from the other pressures that intensive care measures.
//!
//! Profiles give a pressure in the lungs or the heart the general codes of a systolic, diastolic or
//! mean pressure too. Only the panel's code, the body site or the words then say what it is.

use tamsin_records::Column;

use crate::resources::{Concept, LOINC, SNOMED};

const COLUMNS: [&str; 3] = ["SBP", "MAP", "DBP"];

const ARTERIAL_GASES: [&str; 3] = ["PaCO2", "SaO2", "O2Sat"];
const VENOUS_WORDS: [&str; 6] = ["venous", "vein", "vbg", "svo", "scvo", "pvco"];

/// Panels of the pulmonary artery, wedge, central venous, right atrial and left atrial pressures.
const OTHER_PANELS: [&str; 5] = ["76284-9", "75994-4", "60985-9", "60996-6", "60988-3"];
/// The pulmonary artery and trunk, the two ventricles and the two atria.
const OTHER_SITES: [&str; 6] = [
    "81040000", "45341000", "53085002", "87878005", "73829009", "82471001",
];
/// How words for such places begin.
const OTHER_STEMS: [&str; 7] = [
    "pulmon",
    "ventri",
    "atrial",
    "atrium",
    "venous",
    "wedge",
    "intracranial",
];
/// What monitors and flowsheets call those pressures.
#[rustfmt::skip]
const OTHER_ABBREVIATIONS: [&str; 16] = [
    "pap", "mpap", "spap", "dpap", "papm", "paps", "papd", "pasp", "padp", "pcwp", "pawp", "paop", "cvp",
    "rvsp", "lvedp", "icp",
];
/// "PA" is the pulmonary artery only before an English word. In Romance languages it is the arterial pressure.
const WORDS_AFTER_PA: [&str; 4] = ["systolic", "diastolic", "mean", "pressure"];

/// Whether `column` is a blood pressure, and a value's `code` or one of the concepts `around` it puts it
/// outside the arteries of the body.
pub(crate) fn is_other_pressure<'a>(
    column: Column,
    code: &Concept,
    mut around: impl Iterator<Item = &'a Concept>,
) -> bool {
    let says_arterial = |text: &str| {
        words(&text.to_lowercase()).any(|word| matches!(word, "arterial" | "art" | "abp" | "nibp"))
    };
    // A panel's name may list all its pressures, so an abbreviation there counts only if no name is arterial.
    COLUMNS.contains(&column.name())
        && (names_other_place(code, true)
            || around.any(|concept| {
                names_other_place(
                    concept,
                    !code.texts().chain(concept.texts()).any(says_arterial),
                )
            }))
}

/// Whether `column` is a gas of arterial blood, and one of the `concepts` says that the blood is venous.
pub(crate) fn is_venous_gas<'a>(
    column: Column,
    concepts: impl Iterator<Item = &'a Concept>,
) -> bool {
    let is_venous =
        |text: &str| words(&text.to_lowercase()).any(|word| VENOUS_WORDS.contains(&word));
    ARTERIAL_GASES.contains(&column.name()) && concepts.flat_map(Concept::texts).any(is_venous)
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphabetic())
        .filter(|word| !word.is_empty())
}

fn names_other_place(concept: &Concept, do_abbreviations_count: bool) -> bool {
    let has_such_word = |text: &str| {
        let text = text.to_lowercase();
        let mut previous = "";
        words(&text).any(|word| {
            let is_abbreviation = (std::mem::replace(&mut previous, word) == "pa"
                && WORDS_AFTER_PA.contains(&word))
                || OTHER_ABBREVIATIONS.contains(&word);
            (is_abbreviation && do_abbreviations_count)
                || OTHER_STEMS.iter().any(|stem| word.starts_with(stem))
        })
    };
    concept
        .codes_in(LOINC)
        .any(|code| OTHER_PANELS.contains(&code))
        || concept
            .codes_in(SNOMED)
            .any(|code| OTHER_SITES.contains(&code))
        || concept.texts().any(has_such_word)
}
