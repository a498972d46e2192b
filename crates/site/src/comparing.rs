//! Has the engine compare records from different histories, until that succeeds.

use std::sync::Arc;
use std::time::Duration;

use tamsin_protocol::{Holding, Pseudonym};
use tamsin_unlearn::Engine;
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::JoinHandle;

use crate::input::Input;
use crate::site_disk::SiteDisk;

/// How long a disk that has failed is left alone.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// The task ends with the first try, since no purge may wait for a failing disk.
pub(crate) fn begin(
    engine: Arc<Engine>,
    inputs: UnboundedSender<Input>,
    patients: Vec<(Pseudonym, Option<Holding>)>,
) -> JoinHandle<()> {
    crate::work::spawn_blocking(move || {
        let ids = Vec::from_iter(patients.iter().map(|&(patient, _)| patient));
        let (outcome, retries) = (engine.compare(patients), inputs.clone());
        _ = inputs.send(Input::With(Box::new(move |rules| match outcome {
            Ok(holdings) => rules.compared(&holdings),
            Err(error) => {
                tracing::error!(%error, "cannot compare the records yet");
                let disk = SiteDisk { engine };
                let again = rules.comparison_failed(&ids, &disk);
                tokio::spawn(async move {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    drop(begin(disk.engine, retries, again));
                });
            }
        })));
    })
}
