//! Raises alerts, and delivers them to the hospital's webhook.
//!
//! An alert is saved in its patient's file before it is sent, and is sent until the receiver takes
//! it or the stay ends. So it may arrive twice, under one `webhook-id`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tamsin_api::serving::{NotTaken, Receiver};
use tokio::task::JoinSet;

use crate::alerting::Undelivered;
use crate::board::{bed, shown};
use crate::event::now;
use crate::files::{Key, Unsynced};
use crate::shapes::{Alert, Bed, Level, Trouble};
use crate::state::{State, Ward};

const DELIVERIES_AT_ONCE: usize = 16;
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(15);

/// Compares a stay's new score with the threshold. A risk that is unknown neither raises an alert,
/// nor counts as having fallen.
pub fn review(ward: &Ward, state: &mut State, key: Key) -> io::Result<Option<Unsynced>> {
    let now = now();
    let bed = state
        .census
        .present(key)
        .map(|patient| bed(state, key, patient, now));
    let Some(bed) = bed.filter(|bed| bed.level != Level::Unknown) else {
        return Ok(None);
    };
    let alert_threshold = state.scores.threshold;
    state.census.change_alerting(key, |alerting| {
        let is_due = alerting.observe(bed.level == Level::High, now, ward.snooze);
        state.alerts += u64::from(is_due);
        if is_due && ward.has_webhook {
            let id = format!("{}-{now}", bed.id);
            let bed = Bed {
                name: None,
                alerted_at: Some(shown(now)),
                ..bed
            };
            let alert = Alert {
                timestamp: shown(now),
                alert_threshold,
                bed,
            };
            let body = serde_json::to_vec(&alert).expect("these shapes have only strings as keys");
            alerting.undelivered = Some(Undelivered { id, body });
        }
    })
}

/// Delivers for ever. An alert that the receiver refuses holds up no other.
pub async fn deliver(ward: Arc<Ward>, receiver: Arc<Receiver>) {
    let mut pause = PAUSE_MIN;
    loop {
        let waiting =
            ward.with(|state| {
                let present = state
                    .census
                    .patients()
                    .iter()
                    .filter(|(_, patient)| patient.is_present());
                Vec::from_iter(present.filter_map(|(key, patient)| {
                    Some((*key, patient.alerting.undelivered.clone()?))
                }))
            });
        let mut failure = None;
        for alerts in waiting.chunks(DELIVERIES_AT_ONCE) {
            let sending = alerts
                .iter()
                .cloned()
                .map(|(key, alert)| send(ward.clone(), receiver.clone(), key, alert));
            let outcomes = JoinSet::from_iter(sending).join_all().await;
            failure = failure.or(outcomes.into_iter().find_map(Result::err));
        }
        ward.with(|state| {
            state
                .watch
                .note(Trouble::AlertsWaiting, failure.is_some(), now())
        });
        pause = match failure {
            Some(error) => {
                tracing::warn!(%error, "an alert was not taken, and will be sent again");
                PAUSE_MAX.min(2 * pause)
            }
            None => PAUSE_MIN,
        };
        _ = tokio::time::timeout(pause, ward.alert_raised.notified()).await;
    }
}

/// A site gives up on a receiver that is gone. A ward never does.
pub async fn post(receiver: &Receiver, id: &str, body: Vec<u8>) -> Result<(), String> {
    receiver.post(id, body).await.map_err(|error| match error {
        NotTaken::Gone => "the receiver answered 410 Gone; check --webhook".into(),
        error => error.to_string(),
    })
}

async fn send(
    ward: Arc<Ward>,
    receiver: Arc<Receiver>,
    key: Key,
    alert: Undelivered,
) -> Result<(), String> {
    post(&receiver, &alert.id, alert.body).await?;
    // This is not synced, since losing it only repeats the alert.
    _ = ward.with(|state| {
        state.census.change_alerting(key, |alerting| {
            _ = alerting
                .undelivered
                .take_if(|waiting| waiting.id == alert.id)
        })
    });
    Ok(())
}
