//! Removes a standby for good once one of its patients turns out to be the federation's, or its
//! hospital is removed, or it could miss a newcomer's patients.
//! No erasure can reach a standby, and `data/` may not outlast it.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;
use tokio::time::sleep;

use super::{LOOK_EVERY, Standby, StandbyError};
use crate::Site;
use crate::work::spawn_blocking;

/// The pause after asking the ledger about a standby's patients, so that a large one costs the hubs little.
const PAUSE_PER_PATIENT: Duration = Duration::from_millis(1);
/// With an id in each hospital's numbering, a standby can have millions.
const PATIENTS_AT_ONCE: usize = 50_000;
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Asks the ledger about the standby's patients whenever the model has changed, for ever.
pub(crate) async fn follow_ledger(site: Site) {
    let mut cleared = None;
    loop {
        sleep(LOOK_EVERY).await;
        let (Some(standby), Some(installed)) = (site.standby(), site.serving.installed()) else {
            continue;
        };
        let present = Some((standby.version(), installed.log_index));
        if cleared == present {
            continue;
        }
        match has_known_patient(&site, &standby).await {
            Some(true) => {
                site.retire_standby(&standby, "one of its patients is the federation's")
                    .await
            }
            Some(false) => cleared = present,
            None => {}
        }
    }
}

/// Whether some hospital holds or has erased a patient of `standby`. Nothing if it was replaced meanwhile.
async fn has_known_patient(site: &Site, standby: &Standby) -> Option<bool> {
    for patients in standby.pseudonyms().chunks(PATIENTS_AT_ONCE) {
        let persons = loop {
            let answer = site.preview(patients).await;
            site.standby()
                .filter(|now| now.version() == standby.version())?;
            match answer {
                Ok((persons, _)) => break persons,
                Err(_) => sleep(RETRY_AFTER).await,
            }
        };
        if persons
            .iter()
            .any(|person| person.holders > 0 || person.erased)
        {
            return Some(true);
        }
        sleep(PAUSE_PER_PATIENT * patients.len() as u32).await;
    }
    Some(false)
}

impl Site {
    /// A standby of d5d8d780 knows its patients only by their ids, which are gone by the time that the
    /// ledger is asked for an erasure. So they are recognised when a call names them.
    pub(crate) fn note_patients_of_standby(&self, ids: &[PatientId], pseudonyms: &[Pseudonym]) {
        let Some(standby) = self
            .standby()
            .filter(|standby| standby.pseudonyms().is_empty())
        else {
            return;
        };
        let mut named = self
            .standby
            .named
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        for (id, &pseudonym) in ids.iter().zip(pseudonyms) {
            if standby.has_seen_patient(&self.config, id) {
                named.insert((standby.version(), pseudonym));
            }
        }
    }

    fn has_any_of(&self, standby: &Standby, patients: &[Pseudonym]) -> bool {
        let named = self
            .standby
            .named
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        patients.iter().any(|patient| {
            standby.pseudonyms().binary_search(patient).is_ok()
                || named.contains(&(standby.version(), *patient))
        })
    }

    /// Call this just before the ledger is asked for the erasure of these patients.
    pub(crate) async fn retire_standby_of(&self, patients: &[Pseudonym]) {
        if let Some(standby) = self.standby()
            && self.has_any_of(&standby, patients)
        {
            self.retire_standby(&standby, "one of its patients is being erased")
                .await;
        }
    }

    pub(super) async fn retire_standby_if_removed(&self) {
        if let Ok(Some(standby)) = self.installed_standby()
            && self.standby.is_removed.load(Ordering::SeqCst)
        {
            self.retire_standby(&standby, "this hospital was removed")
                .await;
        }
    }

    /// The site keeps no id, so it cannot ask the ledger about the standby's patients in a new numbering.
    pub(super) async fn retire_standby_if_unchecked(&self) {
        if let Some(standby) = self.standby()
            && let Some(numberings) = standby.numberings()
            && !self.known_systems().are_all_hospitals_among(numberings)
        {
            let reason = "a hospital with its own patient numbers has joined";
            self.dispose_of_standby(&standby, reason, Standby::lapse)
                .await;
        }
    }

    async fn retire_standby(&self, standby: &Standby, reason: &'static str) {
        self.dispose_of_standby(standby, reason, Standby::remove)
            .await;
    }

    async fn dispose_of_standby(
        &self,
        standby: &Standby,
        reason: &'static str,
        dispose: fn(&Path) -> Result<(), StandbyError>,
    ) {
        tracing::error!(reason, "removing the standby model");
        let (site, version) = (self.clone(), standby.version());
        let retire = move || {
            if dispose(&site.config.folder).is_err() {
                site.standby.barred.store(Some(Arc::new((version, reason))));
            }
            site.standby.read(&site.config.folder);
        };
        _ = spawn_blocking(retire).await;
    }
}
