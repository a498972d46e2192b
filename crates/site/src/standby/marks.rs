//! Recognises a patient by their id, and a stay by its values, whatever ids and hours it is given.
//!
//! A stay's *mark* is a hash of its fullest hour. Any table that has that hour has the mark, so a
//! stay is also recognised when it is sent an hour at a time.

use tamsin_node::SiteConfig;
use tamsin_protocol::Digest;
use tamsin_records::{MEASUREMENTS, PatientId, Row};

/// Two patients' hours can agree by chance on a few vital signs, but not on this many values.
const VALUES_MIN: usize = 12;

/// The mark of a patient at this site. It is keyed, so that nobody can try ids against it. It leaves
/// out the id's system, since a table and a FHIR export may name one number with and without that.
pub(super) fn mark_of_patient(site: &SiteConfig, patient: &PatientId) -> u64 {
    let (_, number) = patient.split();
    let hash = Digest::of(
        "tamsin standby patient 1",
        &[&site.secret, number.as_bytes()],
    );
    u64::from_le_bytes(*hash.0.first_chunk().expect("a digest has 32 bytes"))
}

/// The mark of a stay, unless none of its hours has enough values to tell it from others.
pub fn mark_of_stay(rows: &[Row]) -> Option<u64> {
    mark_of_row(rows.iter().max_by_key(|row| values(row).count())?)
}

/// The mark that a stay would have if this were its fullest hour.
pub(super) fn mark_of_row(row: &Row) -> Option<u64> {
    if values(row).count() < VALUES_MIN {
        return None;
    }
    let mut hasher = blake3::Hasher::new();
    for (column, value) in values(row) {
        // Adding zero turns -0 into 0, as many programs do when they save a table.
        hasher
            .update(&[column])
            .update(&(value + 0.0).to_le_bytes());
    }
    let hash = hasher.finalize();
    hash.as_bytes()
        .first_chunk()
        .copied()
        .map(u64::from_le_bytes)
}

/// The standard measurements that the row has, each with the number of its column.
fn values(row: &Row) -> impl Iterator<Item = (u8, f32)> {
    let standard = row.values[..MEASUREMENTS.len()].iter().copied();
    (0..).zip(standard).filter(|(_, value)| value.is_finite())
}
