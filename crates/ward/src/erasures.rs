//! Asks the site who is erased, and takes them off the disk. See journal/decisions/erasure-at-the-bedside.md.

use std::sync::Arc;
use std::time::Duration;

use tamsin_client::Client;
use tamsin_client::shapes::{ErasedInpatients, IDS_MAX, Inpatients};
use tamsin_records::PatientId;
use tokio::time::sleep;

use crate::event::now;
use crate::files::Key;
use crate::registration::Registration;
use crate::shapes::Trouble;
use crate::state::{State, Ward, blocking};

const PERIOD: Duration = Duration::from_secs(5);

/// Goes on for ever.
pub async fn follow(ward: Arc<Ward>, site: Client) {
    loop {
        let outcome = look(&ward, &site).await;
        ward.with(|state| {
            state
                .watch
                .note(Trouble::ErasuresUnchecked, outcome.is_err(), now())
        });
        if let Err(error) = outcome {
            tracing::warn!(%error, "cannot take erased patients off the disk, and will try again");
        }
        sleep(PERIOD).await;
    }
}

async fn look(ward: &Arc<Ward>, site: &Client) -> anyhow::Result<()> {
    for names in ward.with(names_on_disk).chunks(IDS_MAX) {
        let (patient_ids, encounter_ids) = names.iter().map(|(_, name)| name.clone()).unzip();
        let question = Inpatients {
            patient_ids,
            encounter_ids,
        };
        let ErasedInpatients { erased } = site.post("/v1/bedside/lookup", &question).await?;
        for (&(key, _), _) in names.iter().zip(erased).filter(|(_, is_erased)| *is_erased) {
            let ward = ward.clone();
            blocking(move || ward.with(|state| state.census.evacuate(key))).await?;
        }
    }
    Ok(())
}

fn names_on_disk(State { census, .. }: &mut State) -> Vec<(Key, (String, String))> {
    let patients = census.patients().iter();
    let on_disk = patients.filter(|(key, _)| census.folder().is_on_disk(**key));
    on_disk
        .flat_map(|(&key, patient)| names(&patient.registration).map(move |name| (key, name)))
        .collect()
}

/// Every id and visit number under which a load may have stored the patient. A stranger's erasure that
/// matches one only moves a file into memory, so this errs on that side.
fn names(registration: &Registration) -> impl Iterator<Item = (String, String)> {
    let visits = registration.visits.0.iter();
    let mut numbers = Vec::from_iter(visits.flat_map(|visit| visit.numbers()).cloned());
    if numbers.is_empty() {
        numbers.push(String::new());
    }
    let ids = registration.person.ids.iter().chain(&registration.retired);
    let spellings = ids.flat_map(|id| {
        let in_system =
            (!id.authority.is_empty()).then(|| format!("{}|{}", id.authority, id.value));
        in_system.into_iter().chain([id.value.clone()])
    });
    spellings
        .filter(|id| PatientId::new(id.as_str()).is_some())
        .flat_map(move |id| numbers.clone().into_iter().map(move |it| (id.clone(), it)))
}
