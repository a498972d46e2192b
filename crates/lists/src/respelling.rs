//! The ids that a list which matches nobody may have meant. They only explain, and are never erased.

use itertools::Itertools;
use tamsin_office::Mismatch;
use tamsin_records::PatientId;

const ZEROS_MAX: usize = 8;
/// Where ten and nine digits are commonly printed with a gap.
const GROUPINGS: [(usize, [usize; 2]); 2] = [(10, [3, 6]), (9, [3, 5])];

/// Each other spelling of `id`, and the same value in each of the other `systems`.
pub fn respellings(id: &PatientId, systems: &[&str]) -> Vec<(Mismatch, PatientId)> {
    let (system, value) = id.split();
    let is_gap = |c: char| c.is_whitespace() || "-./\u{2010}\u{2011}\u{2013}".contains(c);
    let mut values = vec![
        (Mismatch::Groups, value.replace(is_gap, "")),
        (Mismatch::Capitals, value.to_uppercase()),
        (Mismatch::Capitals, value.to_lowercase()),
    ];
    if value.bytes().all(|byte| byte.is_ascii_digit()) {
        values.push((Mismatch::AddedZeros, value.trim_start_matches('0').into()));
        let padded = (1..=ZEROS_MAX).map(|zeros| "0".repeat(zeros) + value);
        values.extend(padded.map(|padded| (Mismatch::LostZeros, padded)));
        let groupings = GROUPINGS
            .iter()
            .filter(|(digits, _)| *digits == value.len());
        for (&(_, [first, second]), gap) in groupings.cartesian_product([" ", "-"]) {
            let groups = [&value[..first], &value[first..second], &value[second..]];
            values.push((Mismatch::NoGroups, groups.join(gap)));
        }
    }
    let others = values.into_iter().filter(|(_, other)| other != value);
    let others = others.map(|(mismatch, other)| match system {
        Some(system) => (mismatch, format!("{system}|{other}")),
        None => (mismatch, other),
    });
    let elsewhere = systems
        .iter()
        .map(|&name| (Mismatch::System(name.into()), format!("{name}|{value}")));
    let all = others.chain(elsewhere);
    all.filter_map(|(mismatch, text)| Some((mismatch, PatientId::new(text)?)))
        .collect()
}
