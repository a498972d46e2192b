//! From a cell to an id, in the system that the cell or its row names.

use tamsin_records::PatientId;

use super::columns::{Source, is_plain_heading};
use super::names::{Names, is_hospital};
use super::value;

/// The system that `cell` has before its `|`, if any, and the value.
pub fn split(cell: &str) -> (Option<&str>, &str) {
    match cell.split_once('|') {
        Some((system, value)) => (Some(system), value),
        None => (None, cell),
    }
}

/// The id in `cell`, in the system that the cell itself or the `named` source gives.
pub fn read(
    cell: &str,
    named: Option<(&str, Source)>,
    names: &Names,
) -> Result<PatientId, &'static str> {
    let (written, value) = split(cell);
    if let Some(problem) = value::objection(value) {
        return Err(problem);
    } else if is_plain_heading(value) {
        return Err("a heading stands where an id should");
    } else if names.resembles(value) {
        return Err(
            "a hospital's or a system's name stands where an id should; give each row its \
             hospital in a column, or make a file for each",
        );
    }
    let named = named.map(|(name, source)| match names.is_uri(name) {
        true => (name, Source::Issuer),
        false => (name, source),
    });
    let system = match (written, named) {
        (None, None) => None,
        (Some(written), None | Some(("", _))) => Some(names.renaming(written).unwrap_or(written)),
        (None, Some((name, Source::Issuer))) => Some(names.system(name)?),
        (None, Some((name, Source::Place))) if names.renaming(name).is_none() => {
            Some(names.system_at(names.system(name)?)?)
        }
        (None, Some((name, _))) => Some(names.system_assigned(names.system(name)?)?),
        (Some(written), Some((name, source))) => {
            let (written, named) = (names.system(written)?, names.system(name)?);
            // A hospital's row may well give a national number.
            let is_only_place = source != Source::Issuer && is_hospital(named);
            if written != named && (is_hospital(written) || !is_only_place) {
                return Err("the id and its row name different hospitals or systems");
            }
            Some(written)
        }
    };
    let spelt = system.map_or_else(|| value.into(), |system| format!("{system}|{value}"));
    PatientId::new(spelt).ok_or("the id must have 1 to 128 bytes")
}

/// `id` with the spaces that its `cell` has around its value, if there are any.
pub fn padded(id: &PatientId, cell: &str) -> Option<PatientId> {
    let ((system, trimmed), (_, value)) = (id.split(), split(cell));
    match system {
        _ if value == trimmed => None,
        Some(system) => PatientId::new(format!("{system}|{value}")),
        None => PatientId::new(value),
    }
}
