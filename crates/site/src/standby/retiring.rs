//! Removes a standby for good once one of its patients turns out to be the federation's, or its
//! hospital is removed. No erasure can reach a standby, and `data/` may not outlast it.

use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;
use tokio::time::sleep;

use super::{LOOK_EVERY, Standby};
use crate::Site;
use crate::work::spawn_blocking;

/// The pause after asking the ledger about a standby's patients, so that a large one costs the hubs little.
/// There is none while the standby is silent for want of that answer.
const PAUSE_PER_PATIENT: Duration = Duration::from_millis(1);
/// With an id in each hospital's numbering, a standby can have millions.
const PATIENTS_AT_ONCE: usize = 50_000;
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// Asks the ledger about the standby's patients whenever it has grown, for ever.
pub(crate) async fn follow_ledger(site: Site) {
    let mut cleared = None;
    loop {
        sleep(LOOK_EVERY).await;
        let is_removed = site.standby.is_removed.load(Ordering::SeqCst);
        let Some(standby) = site
            .standby
            .known()
            .filter(|it| !is_removed && !site.standby.is_barred(it))
        else {
            continue;
        };
        // An erasure of a patient whom nobody holds changes no model.
        let head = site
            .with_rules(|rules| rules.head().map(|it| it.head))
            .await;
        let present = Some((standby.version(), head.ok().flatten()));
        if cleared == present {
            continue;
        }
        match has_known_patient(&site, &standby).await {
            Some(true) => {
                site.retire_standby(&standby, "one of its patients is the federation's")
                    .await
            }
            Some(false) => {
                site.standby.clear(&site.config.folder);
                cleared = present;
            }
            None => {}
        }
    }
}

/// Whether some hospital holds or has erased a patient of `standby`. Nothing if it was replaced meanwhile.
async fn has_known_patient(site: &Site, standby: &Arc<Standby>) -> Option<bool> {
    let (its_site, its_standby) = (site.clone(), Arc::clone(standby));
    let at_newcomers = spawn_blocking(move || pseudonyms_at_newcomers(&its_site, &its_standby));
    let at_newcomers = at_newcomers.await.ok()?;
    let at_installation = standby.pseudonyms().chunks(PATIENTS_AT_ONCE);
    let is_urgent = site.standby.is_unchecked(standby);
    for patients in at_installation.chain(at_newcomers.chunks(PATIENTS_AT_ONCE)) {
        let persons = loop {
            let answer = site.preview(patients).await;
            (site.standby.known()).filter(|now| now.version() == standby.version())?;
            match answer {
                Ok((persons, _)) => break persons,
                Err(_) if is_urgent => sleep(LOOK_EVERY).await,
                Err(_) => sleep(RETRY_AFTER).await,
            }
        };
        if persons
            .iter()
            .any(|person| person.holders > 0 || person.erased)
        {
            return Some(true);
        }
        if !is_urgent {
            sleep(PAUSE_PER_PATIENT * patients.len() as u32).await;
        }
    }
    Some(false)
}

/// The pseudonyms of its patients in the hospitals' numberings, but for those that it was installed with.
fn pseudonyms_at_newcomers(site: &Site, standby: &Standby) -> Vec<Pseudonym> {
    let ids = standby.bare_ids().and_then(|ids| ids.open(&site.config));
    let is_new = |pseudonym: &Pseudonym| standby.pseudonyms().binary_search(pseudonym).is_err();
    let mut pseudonyms = Vec::new();
    for system in site.known_systems().numberings() {
        let all = ids.iter().flatten().map(|id| site.pseudonym(system, id));
        pseudonyms.extend(all.filter(is_new));
    }
    pseudonyms
}

impl Site {
    /// A standby of d5d8d780 knows its patients only by their ids, which are gone by the time that the
    /// ledger is asked for an erasure. So they are recognised when a call names them. So are any standby's
    /// patients in the numbering of a newcomer.
    pub(crate) fn note_patients_of_standby(&self, ids: &[PatientId], pseudonyms: &[Pseudonym]) {
        let Some(standby) = self.standby.known() else {
            return;
        };
        let systems = self.known_systems();
        let is_in_a_numbering = |id| matches!(systems.owner(id), Some((_, Some(_))));
        let lacks_all = standby.pseudonyms().is_empty();
        if !lacks_all && standby.bare_ids().is_none() {
            return;
        }
        let mut named = self
            .standby
            .named
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        for (id, &pseudonym) in ids.iter().zip(pseudonyms) {
            if standby.has_seen_patient(&self.config, id) && (lacks_all || is_in_a_numbering(id)) {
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
        if let Some(standby) = self.standby.known()
            && self.has_any_of(&standby, patients)
        {
            self.retire_standby(&standby, "one of its patients is being erased")
                .await;
        }
    }

    pub(super) async fn retire_standby_if_removed(&self) {
        if let Some(standby) = self.standby.known()
            && !self.standby.is_barred(&standby)
            && self.standby.is_removed.load(Ordering::SeqCst)
        {
            self.retire_standby(&standby, "this hospital was removed")
                .await;
        }
    }

    async fn retire_standby(&self, standby: &Standby, reason: &'static str) {
        tracing::error!(reason, "removing the standby model");
        let (site, version) = (self.clone(), standby.version());
        let retire = move || {
            if Standby::remove(&site.config.folder).is_err() {
                site.standby.barred.store(Some(Arc::new((version, reason))));
            }
            site.standby.read(&site.config.folder);
        };
        _ = spawn_blocking(retire).await;
    }
}
