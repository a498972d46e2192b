//! The usual spellings of a unit, reduced to one.

/// Each part of a unit, with the other ways in which laboratories and monitors write it.
#[rustfmt::skip]
const SYNONYMS: [(&str, &[&str]); 15] = [
    ("", &["1", "#", "beat", "beats", "h.b.", "br", "breath", "breaths", "insp", "resp", "cell", "cells", "count", "counts"]),
    ("min", &["minute", "mins", "min."]),
    ("s", &["sec", "secs", "sec.", "second", "seconds"]),
    ("%", &["percent", "pct"]),
    ("cel", &["c", "°c", "ºc", "℃", "degc", "deg.c", "degreesc", "celsius", "degreecelsius", "degreescelsius"]),
    ("degf", &["f", "°f", "ºf", "℉", "deg.f", "degreesf", "fahrenheit", "degreefahrenheit", "degreesfahrenheit"]),
    ("mmhg", &["torr"]),
    ("u", &["iu", "unit", "units", "intunit", "intunits"]),
    ("ul", &["mcl", "mm3", "mm^3", "mm*3", "mm³", "cumm", "cmm", "microl"]),
    ("l", &["liter", "litre"]),
    ("umol", &["mcmol", "micromol"]),
    ("ug", &["mcg"]),
    ("10*3", &["10^3", "10e3", "10³", "10(3)", "10**3", "1000", "k", "th", "thou", "thous", "thousand"]),
    ("10*9", &["10^9", "10e9", "10⁹", "10(9)", "10**9", "giga"]),
    ("/min", &["bpm", "min-1"]),
];

/// A text that is the same for two spellings of one unit. It ignores case, so it tells units apart
/// only among those of one measurement: `G/L` counts cells, and `g/L` weighs haemoglobin.
///
/// An annotation in braces is kept as a word, since one such as `{K}/uL` may hide a factor.
pub(crate) fn plain_spelling(unit: &str) -> String {
    let is_kept = |c: &char| !c.is_whitespace() && !"[]{}".contains(*c);
    let lower_case = unit.to_lowercase().replace(['\u{b5}', '\u{3bc}'], "u");
    let compact = String::from_iter(lower_case.chars().filter(is_kept));
    match compact.split_once('/') {
        Some((amount, per)) => format!("{}/{}", plain_part(amount), plain_part(per)),
        // The unit 1 says that a value is a fraction, which a missing unit does not.
        None if plain_part(&compact).is_empty() => compact,
        None => plain_part(&compact).into(),
    }
}

fn plain_part(part: &str) -> &str {
    let factor = part.strip_prefix(['x', '×', '*']);
    let part = factor.filter(|rest| rest.starts_with("10")).unwrap_or(part);
    let known = SYNONYMS.iter().find(|(_, others)| others.contains(&part));
    known.map_or(part, |(plain, _)| plain)
}
