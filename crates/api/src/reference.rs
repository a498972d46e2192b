//! The rules for a case reference. It is kept for good and shown in many places, some of them
//! terminals.

use tamsin_client::shapes::REFERENCE_CHARS_MAX;
use tamsin_records::{Day, PatientId, is_invisible};

use crate::problem::{Refusal, Result};

/// An id of this length is refused wherever it stands in a reference.
const TELLING_ID_BYTES: usize = 6;
/// One of this length is refused unless it is only a part of a longer number.
const SHORT_ID_BYTES: usize = 5;
/// So is a number down to this length, in a request for a few patients. A longer list is likely to have such an
/// id by chance, as 2027 in `DSR-2027-42`, and one or two digits are in nearly any reference.
const SHORTEST_ID_BYTES: usize = 3;
const FEW_IDS: usize = 10;

/// The reference without the spaces around it.
pub fn check(reference: &str, ids: &[PatientId]) -> Result<String> {
    check_against(reference, ids, ids.len() <= FEW_IDS)
}

/// The same for one id of a registry's list.
pub fn check_in_long_list(reference: &str, id: &PatientId) -> Result<String> {
    check_against(reference, std::slice::from_ref(id), false)
}

fn check_against(reference: &str, ids: &[PatientId], are_few: bool) -> Result<String> {
    let refuse = |rule: &str| Err(Refusal::Invalid(format!("the reference must {rule}")));
    let reference = reference.trim();
    if !(1..=REFERENCE_CHARS_MAX).contains(&reference.chars().count()) {
        return refuse(&format!("have 1 to {REFERENCE_CHARS_MAX} characters"));
    }
    if reference.chars().any(is_invisible) {
        return refuse("be one line of visible characters");
    }
    let lowercase = reference.to_ascii_lowercase();
    let is_quoted = |id: &PatientId| {
        let value = id.expose().rsplit('|').next().unwrap_or_default();
        let value = value.to_ascii_lowercase();
        let is_digit = |c: char| c.is_ascii_digit();
        let stands_out = |(start, _)| {
            let (before, after) = (&lowercase[..start], &lowercase[start + value.len()..]);
            !before.ends_with(is_digit) && !after.starts_with(is_digit)
        };
        match value.len() {
            TELLING_ID_BYTES.. if is_only_in_dates(&lowercase, &value) => false,
            TELLING_ID_BYTES.. => lowercase.contains(&value),
            SHORT_ID_BYTES => lowercase.match_indices(&value).any(stands_out),
            SHORTEST_ID_BYTES..
                if are_few && value.contains(is_digit) && !is_year_of_case(&lowercase, &value) =>
            {
                lowercase.match_indices(&value).any(stands_out)
            }
            _ => lowercase == value,
        }
    };
    if ids.iter().any(is_quoted) {
        return refuse(
            "not hold a patient's id, because it is kept for good; if that is only by chance, write the case's number in another way",
        );
    }
    Ok(reference.into())
}

/// Whether `id` could be the year in a `reference` that has another number too.
fn is_year_of_case(reference: &str, id: &str) -> bool {
    let mut numbers = reference.split(|c: char| !c.is_ascii_digit());
    id.parse().is_ok_and(|year| (2000..2100).contains(&year))
        && numbers.any(|number| !number.is_empty() && number != id)
}

/// Whether `id` is in `reference` only as a part of a date such as 20270108. A long list of six-digit
/// ids is likely to have such a part.
fn is_only_in_dates(reference: &str, id: &str) -> bool {
    const DATE_DIGITS: usize = 8;
    if id.len() >= DATE_DIGITS || !reference.contains(id) {
        return false;
    }
    let numbers = reference.split(|c: char| !c.is_ascii_digit());
    let mut holding = numbers.filter(|number| number.contains(id)).peekable();
    let is_date =
        |number: &str| number.len() == DATE_DIGITS && Day::read(number.as_bytes()).is_ok();
    holding.peek().is_some() && holding.all(is_date)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_id_is_refused_unless_the_list_is_long_enough_to_have_it_by_chance() {
        let ids = Vec::from_iter((4711..4731).filter_map(|id| PatientId::new(id.to_string())));
        for quoting in ["MRN 4711", "mrn4711", "DSR-42 (4711)"] {
            assert!(check(quoting, &ids[..1]).is_err(), "{quoting}");
        }
        assert!(check("DSR-04711", &ids[..1]).is_ok());
        assert!(check("DSR-4711", &ids).is_ok());
    }

    #[test]
    fn a_part_of_a_date_is_no_quoted_id() {
        let ids = [PatientId::new("240108").unwrap()];
        assert!(check("opt-out-20240108", &ids).is_ok());
        for quoting in ["MRN00240108", "20240108 for 240108", "92401089"] {
            assert!(check(quoting, &ids).is_err(), "{quoting}");
        }
    }
}
