//! Links that an earlier release made by taking an export's name for a system at its word.
//!
//! Each hospital means its own numbers by a name such as `MRN`, so those links may lead to a stranger.
//! The ledger cannot tell them from right ones, and only the export shows where to look.

use anyhow::{Result, ensure};
use tamsin_client::shapes::{Forecast, Systems as KnownSystems};
use tamsin_client::{Client, retry};
use tamsin_fhir::{Identity, Naming};
use tamsin_records::PatientId;

use super::charts::{listed, place, spelt};
use super::ids::IdRules;
use crate::exit::Exit;
use crate::target::PATIENCE;

/// So many people, each with 64 identifiers, fit in one preview.
const PREVIEWED_AT_ONCE: usize = 2_000;

/// The place and the system of each misread id that an erasure of its Patient would still take.
pub async fn find(
    site: &Client,
    identities: &[Identity],
    naming: &Naming,
    known: &KnownSystems,
) -> Result<Vec<String>> {
    let (rules, mut suspects) = (IdRules::new(known), Vec::new());
    let checked = |system, value| {
        let id = spelt(system, value, naming);
        rules
            .identify(&id, &known.bare)
            .ok()
            .and(PatientId::new(id))
    };
    for identity in identities {
        for id in &identity.misread {
            let is_own = id.system == naming.id_system() && id.value == identity.id;
            if !is_own
                && !identity.identifiers.contains(id)
                && !identity.same_as.contains(id)
                && let Some(own) = checked(naming.id_system(), &identity.id)
                && let Some(misread) = checked(&id.system, &id.value)
            {
                suspects.push((identity, &id.system, [own, misread]));
            }
        }
    }
    let mut places = Vec::new();
    for some in suspects.chunks(PREVIEWED_AT_ONCE) {
        let ends = Vec::from_iter(some.iter().flat_map(|(.., ends)| ends.clone()));
        let preview = match retry(PATIENCE, || site.preview(&ends)).await {
            Err(error) if error.status() == Some(403) => {
                eprintln!(
                    "This token may not see whether an earlier release linked these Patients to \
                     strangers. Load the export once with a token that may also erase."
                );
                break;
            }
            preview => preview?,
        };
        for ((identity, system, _), [own, other]) in some.iter().zip(preview.patients.as_chunks().0)
        {
            let is_linked = own.linked.iter().any(|linked| linked.id == other.id);
            if is_linked && own.forecast != Forecast::AlreadyRequested {
                places.push(format!("{}: {}", place(identity), system.escape_debug()));
            }
        }
    }
    Ok(places)
}

/// Fails with code 4 if [`find`] has found any.
pub fn require_none(places: &[String]) -> Result<()> {
    ensure!(
        places.is_empty(),
        Exit::NeedsAttention(format!(
            "an earlier release linked {} identifiers under a system that is now read otherwise, so they \
             may be strangers'. Withdraw each one's links to its Patient's other ids with \
             `tamsin link --withdraw`:{}",
            places.len(),
            listed(places)
        ))
    );
    Ok(())
}
