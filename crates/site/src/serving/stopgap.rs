//! While a version's members are slow to load, its base is made ready as a *stopgap*, which serves
//! only if the older version has lost its lease. Without a base, the stopgap is those of its members
//! that the older version has too.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use tamsin_node::lease_clock;
use tamsin_protocol::{Digest, Millis, Version};

use super::answering::Serving;
use super::leased::{Delivery, Leased};
use crate::combining::{Combining, Verdicts, hospitals_in, without_members};

/// A stopgap is made once versions have waited this long for their members. One that is no longer
/// needed is let go within that time too.
pub(super) const STOPGAP_AFTER_MS: Millis = 500;

/// Follows the deliveries beside the installer, and keeps a stopgap for as long as that is behind.
pub(super) fn keep_stopgap(
    serving: &Serving,
    blank: &Combining,
    queue: &mpsc::Receiver<Option<Delivery>>,
) {
    let is_installed = |delivery: &Delivery| {
        let current = serving.current.load();
        (current.as_ref()).is_some_and(|current| Arc::ptr_eq(&current.lease, &delivery.lease))
    };
    let (mut awaited, mut since, mut is_covered) = (None::<Delivery>, 0, false);
    loop {
        let news = match queue.recv_timeout(Duration::from_millis(STOPGAP_AFTER_MS)) {
            Ok(first) => Some(queue.try_iter().fold(first, |_, later| later)),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        awaited.take_if(|delivery| is_installed(delivery));
        if let Some(newest) = news {
            if awaited.is_none() {
                since = lease_clock::now();
            }
            (awaited, is_covered) = (newest, false);
        }
        match &awaited {
            Some(_) if is_covered => {}
            Some(delivery) if lease_clock::now() >= since + STOPGAP_AFTER_MS => {
                serving.stopgap.store(delivery.stopgap(serving, blank));
                is_covered = true;
            }
            _ => serving.stopgap.store(None),
        }
    }
}

impl Delivery {
    /// Nothing if its learner has no base, and no members of that learner are loaded.
    fn stopgap(&self, serving: &Serving, blank: &Combining) -> Option<Arc<Leased>> {
        let plan = self.plan.as_ref()?;
        let (model, version) = if plan.learner.base().is_some() {
            let (version, members) = without_members(&self.version, &self.members);
            (
                blank.another().model(&version, &members, Some(plan)),
                version,
            )
        } else {
            let mut combining = serving.loaded_only(self.version.spec)?;
            let model = combining.model(&self.version, &self.members, Some(plan));
            let mut version = self.version.clone();
            version.name = Version::name_of_some(version.name, &combining.verdicts().served());
            (model, version)
        };
        Some(Arc::new(Leased {
            model,
            verdicts: Verdicts::default(),
            loaded: None,
            version,
            hospitals: hospitals_in(&self.members),
            source: None,
            lacks_members: true,
            lease: Arc::clone(&self.lease),
        }))
    }
}

impl Serving {
    fn loaded_only(&self, spec: Digest) -> Option<Combining> {
        let current = self.current.load_full()?;
        let loaded = current.loaded.as_ref()?.lock().ok()?.loaded_only()?;
        loaded.has_combined(spec).then_some(loaded)
    }
}
