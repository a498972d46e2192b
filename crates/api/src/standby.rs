//! Answers from the standby model, and what the status and the audit trail say of it. Every answer
//! from a standby is made here, so none can lack its warning.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tamsin_client::shapes::{
    BatchPrediction, Driver, Prediction, STANDBY_WARNING, StandbyOrigin, StandbyStatus, Warning,
};
use tamsin_learn::Model;
use tamsin_office::{Action, Event};
use tamsin_records::{Batch, Row};
use tamsin_site::standby::Origin;

use crate::app::App;
use crate::{pools, warnings};

const LOOK_EVERY: Duration = Duration::from_millis(250);

fn warning() -> Warning {
    Warning {
        code: STANDBY_WARNING.into(),
        detail:
            "The federation's model is not available, so this risk comes from a standby model. \
                 It was trained on other hospitals' records, and is less accurate."
                .into(),
        ..Warning::default()
    }
}

/// The standby's answer for one stay, if the site has a standby.
pub fn predict(
    app: &App,
    stay: &[Row],
    drivers: impl Fn(&dyn Model) -> Option<Vec<Driver>>,
) -> Option<Prediction> {
    let standby = app.site.standby()?;
    app.standby_answers.fetch_add(1, Ordering::Relaxed);
    Some(Prediction {
        risk: standby.model().risk(stay),
        model_version: standby.version(),
        shards_serving: 0,
        shards_total: app.site.shards_last_served().into(),
        drivers: drivers(standby.model()),
        warnings: vec![warning()],
    })
}

/// The same for a table. It also gives nothing once the request `is_abandoned`.
pub fn predict_batch(
    app: &App,
    batch: &Batch,
    is_abandoned: impl Fn() -> bool + Sync,
) -> Option<BatchPrediction> {
    let standby = app.site.standby()?;
    let by_stay = pools::map(&batch.stays, |stay| {
        (!is_abandoned()).then(|| standby.model().risks(&stay.rows))
    });
    let risks = batch.in_row_order(by_stay?);
    app.standby_answers.fetch_add(1, Ordering::Relaxed);
    Some(BatchPrediction {
        model_version: standby.version(),
        warnings: vec![warnings::at_every_row(risks.len(), warning())],
        risks,
    })
}

/// The standby's part of the status. `is_needed` says that the federation's model would be refused.
pub fn status(app: &App, is_needed: bool) -> Option<StandbyStatus> {
    let standby = app.site.sound_standby()?;
    Some(StandbyStatus {
        model_version: standby.version(),
        serving: is_needed && app.site.standby().is_some(),
        trained_on: shown(standby.origin()),
    })
}

pub fn shown(origin: Origin) -> StandbyOrigin {
    StandbyOrigin {
        records_digest: origin.records_digest,
        records: origin.records,
        stays: origin.stays,
        septic_stays: origin.septic_stays,
    }
}

/// Notes in the audit trail which standby the site has, and each period in which it answered.
pub async fn keep_trail(app: App) {
    let (mut noted, mut answers_noted, mut is_answering) = (Ok(None), 0, false);
    loop {
        let installed = app.site.installed_standby();
        let version = installed.map(|standby| standby.map(|standby| standby.version()));
        if version != noted {
            app.office.note(match &version {
                Ok(Some(version)) => {
                    Event::anonymous(Action::StandbyLoaded).detail(&version.to_string())
                }
                Ok(None) => Event::anonymous(Action::StandbyRemoved),
                Err(trouble) => {
                    tracing::error!(trouble, "the standby model cannot be used");
                    Event::anonymous(Action::StandbyDamaged)
                }
            });
            noted = version;
        }
        let answers = app.standby_answers.load(Ordering::Relaxed);
        if !is_answering && answers > answers_noted {
            tracing::warn!("predictions come from the standby model");
            app.office.note(Event::anonymous(Action::StandbyBegan));
            is_answering = true;
        }
        if is_answering && (app.site.predict(|_| ()).is_ok() || app.site.standby().is_none()) {
            let count = answers - answers_noted;
            tracing::info!(requests = count, "the standby model has stopped answering");
            app.office.note(Event {
                count,
                ..Event::anonymous(Action::StandbyEnded)
            });
            (answers_noted, is_answering) = (answers, false);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
