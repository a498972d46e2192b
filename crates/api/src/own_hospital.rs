//! A data feed's token speaks for its own hospital.
//!
//! Whether a load is suppressed must depend on other hospitals' links, so no filter on the replies
//! could keep their patients from such a token. What it sends is checked instead.

use tamsin_node::access::{Caller, Role};
use tamsin_records::PatientId;

use crate::app::App;
use crate::problem::{Refusal, Result};

/// Whether `caller` may speak only of its own hospital's ids and of shared numbers.
pub fn is_limited(caller: &Caller) -> bool {
    !caller.may(Role::Erase) && !caller.may(Role::Index)
}

/// Refuses if a limited `caller` has named another hospital's id. `row_of` gives the row, counted
/// from 1, of each place in `ids`.
pub async fn require_own_ids(
    app: &App,
    caller: &Caller,
    ids: &[PatientId],
    row_of: impl Fn(usize) -> u64,
) -> Result<()> {
    if !is_limited(caller) {
        return Ok(());
    }
    let Some(place) = app.site.first_id_of_another_hospital(ids).await? else {
        return Ok(());
    };
    Err(Refusal::AnotherHospitalsId { row: row_of(place) })
}
