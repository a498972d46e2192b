//! Whatever could be one of the model's measurements is used, or is named as left out.

use serde_json::json;
use tamsin_fhir::{Caveat, DEFAULT_MAPPING, Mapping, Skip};
use tamsin_records::Columns;

use crate::support::*;

#[test]
fn ordinary_codes_and_spellings_of_units_give_the_models_value() {
    #[rustfmt::skip]
    let cases: [(&str, f64, &[&str], &str); 19] = [
        ("2518-9", 6.5, &["mmol/L", "MMOL/L", "mmol/l"], "Lactate=6.5"),
        ("8331-1", 39.5, &["Cel", "°C", "degC", "Deg. C", "C"], "Temp=39.5"),
        ("8333-7", 102.2, &["[degF]", "°F", "DegF"], "Temp=39"),
        ("38483-4", 3.9, &["mg/dL", "mg/dl"], "Creatinine=3.9"),
        ("14682-9", 100.0, &["umol/L", "\u{b5}mol/L", "\u{3bc}mol/l", "mcmol/L"], "Creatinine=1.1312"),
        ("6298-4", 4.4, &["mEq/L"], "Potassium=4.4"),
        ("2028-9", 24.0, &["mmol/L"], "HCO3=24"),
        ("3091-6", 60.0, &["mg/dL"], "BUN=27.99"),
        ("26464-8", 13.0, &["K/mm3", "K/uL", "x10^3/uL", "x10E9/L", "10(3)/mcL", "{K}/uL", "G/L"], "WBC=13"),
        ("6690-2", 13000.0, &["{cells}/uL", "/mm3"], "WBC=13"),
        ("8889-8", 80.0, &["bpm", "beats/minute", "1/min", "{Beats}/min"], "HR=80"),
        ("9279-1", 18.0, &["insp/min", "br/min", "breaths/min"], "Resp=18"),
        ("76536-2", 65.0, &["mm[Hg]", "mmHg", "mm Hg"], "MAP=65"),
        ("30239-8", 40.0, &["IU/L", "Units/L"], "AST=40"),
        ("3173-2", 30.0, &["sec", "Seconds"], "PTT=30"),
        ("2744-1", 7.3, &["", "pH", "units"], "pH=7.3"),
        ("19994-3", 40.0, &["%"], "FiO2=0.4"),
        ("urn:oid:2.16.840.1.113883.6.1|8867-4", 80.0, &["/min"], "HR=80"),
        ("https://loinc.org|8867-4", 80.0, &["/min"], "HR=80"),
    ];
    for (code, value, units, expected) in cases {
        for unit in units {
            check(
                &encounter(json!({})),
                &[reading(0.5, code, value, unit)],
                &format!("1: {expected}"),
            );
        }
    }
}

#[test]
fn every_shipped_code_has_its_check_digit() {
    let texts = [DEFAULT_MAPPING, include_str!("../../related-codes.toml")];
    let quoted = texts.iter().flat_map(|text| text.split('"'));
    let codes = quoted.filter_map(|text| {
        let (number, check) = text.split_once('-')?;
        Some(number.parse::<u32>().ok()? * 10 + check.parse::<u32>().ok()?)
    });
    let codes = Vec::from_iter(codes);
    assert!(codes.len() > 1000);
    for code in codes {
        let weighted = (0..8).map(|place| code / 10_u32.pow(place) % 10 * (1 + place % 2));
        assert_eq!(
            weighted.map(|part| part / 10 + part % 10).sum::<u32>() % 10,
            0,
            "{code}"
        );
    }
}

#[test]
fn a_code_that_may_be_a_measurement_is_named_with_it_even_under_an_older_mapping() {
    let older = edited("\"8331-1\",", "");
    let others = [
        pulse(0.5, 80.0),
        reading(0.5, "8331-1", 39.5, "Cel"),
        reading(0.5, "11557-6", 60.0, "mm[Hg]"),
        reading(0.5, "29463-7", 70.0, "kg"),
    ];
    let (card, export) = check_with(&older, &encounter(json!({})), &others, "1: HR=80");
    assert_eq!(
        json!(card.suspected),
        json!({"PaCO2": "11557-6", "Temp": "8331-1"})
    );
    let listed = Vec::from_iter(export.skipped_codes.into_keys());
    assert_eq!(
        listed,
        [
            "11557-6, which may be PaCO2",
            "29463-7",
            "8331-1, which may be Temp"
        ]
    );
}

#[test]
fn a_corrected_value_is_no_reason_for_doubt_beside_the_plain_one() {
    for (hour, doubts) in [(0.5, 0), (1.5, 1)] {
        let others = [
            reading(0.5, "17861-6", 8.0, "mg/dL"),
            reading(hour, "46099-8", 9.0, "mg/dL"),
        ];
        let (card, _) = check(&encounter(json!({})), &others, "1: Calcium=8");
        assert_eq!(card.suspected.len(), doubts);
    }
}

#[test]
fn a_local_code_can_be_mapped_or_ignored_as_a_load_lists_it() {
    let stay = encounter(json!({}));
    for code in [
        "urn:flowsheet|31007",
        "urn:flowsheet|Fréquence card.",
        "|HR",
    ] {
        let others = [pulse(0.5, 80.0), reading(1.5, code, 88.0, "bpm")];
        let (card, export) = check(&stay, &others, "1: HR=80");
        assert_eq!(card.caveats, [Caveat::Unrecognised].into());
        assert_eq!(Vec::from_iter(export.skipped_codes.into_keys()), [code]);

        let mapped = edited(
            "column = \"HR\"",
            &format!("column = \"HR\"\ncodes = [\"{code}\"]"),
        );
        check_with(&mapped, &stay, &others, "1: HR=80; 2: HR=88");
        let ignoring = mapping_with(&format!("ignore = [\"{code}\"]"));
        assert_eq!(
            check_with(&ignoring, &stay, &others, "1: HR=80").0.caveats,
            [].into()
        );
    }
}

#[test]
fn a_loinc_code_that_says_only_vital_signs_does_not_hide_a_local_one() {
    let mut local = reading(1.5, "8716-3", 60.0, "mm[Hg]");
    let codings = local["code"]["coding"].as_array_mut().unwrap();
    codings.push(json!({"system": "urn:flowsheet", "code": "301360"}));
    let (card, export) = check(
        &encounter(json!({})),
        &[pulse(0.5, 80.0), local],
        "1: HR=80",
    );
    assert_eq!(card.caveats, [Caveat::Unrecognised].into());
    assert_eq!(
        Vec::from_iter(export.skipped_codes.into_keys()),
        ["urn:flowsheet|301360"]
    );
}

#[test]
fn every_unknown_unit_is_quoted_as_it_was_sent() {
    let units = ["10*3/mL", "\u{b5}g/24h", "10*3/mL", "[a](//b)<\u{1b}"];
    let others = units.map(|unit| reading(0.5, "6690-2", 9.0, unit));
    let error = load(&Mapping::default(), &encounter(json!({})), &others)
        .err()
        .unwrap();
    let quoted = Vec::from_iter(error.split('"').skip(1).step_by(2));
    assert_eq!(quoted, ["10*3/mL", "\u{b5}g/24h", "[a] (//b)??"]);
}

#[test]
fn a_value_without_a_unit_or_in_a_skipped_one_is_named_as_left_out() {
    let mapping = edited("\"{beats}/min\" = 1", "Hz = \"skip\"");
    let others = [
        pulse(0.5, 80.0),
        reading(0.5, "3150-0", 40.0, ""),
        reading(0.7, "8867-4", 2.0, "Hz"),
    ];
    let (card, export) = check_with(&mapping, &encounter(json!({})), &others, "1: HR=80");
    let reasons = card
        .unreadable
        .values()
        .map(|error| (Skip::Unreadable(error.to_string()), 1));
    assert_eq!(export.skipped, reasons.collect());
    assert_eq!(export.skipped.len(), 2);
}

#[test]
fn a_spelling_that_fits_two_of_a_hospitals_units_is_not_guessed() {
    let mapping = edited("\"ukat/L\" = 60", "\"mU/L\" = 0.001, \"MU/L\" = 1e6");
    let rule = mapping
        .rule_for([("LN", "1920-8")].into_iter(), |_| false)
        .unwrap();
    assert_eq!(rule.convert(2.0, "MU/L"), Ok(2e6));
    assert!(rule.convert(2.0, "mu/l").is_err());
}

#[test]
fn a_misspelt_setting_is_refused() {
    let text = DEFAULT_MAPPING.replace("format = 1", "format = 1\nintensive-care = []");
    let error = Mapping::parse(&text, &Columns::default()).err().unwrap();
    assert!(error.to_string().contains("`intensive_care`"), "{error}");
}
