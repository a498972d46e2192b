//! The work that goes on in the background: scoring stays, forgetting them, and telling of alarms.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tamsin_api::serving::Receiver;
use tamsin_client::Client;
use tokio::time::{sleep, timeout};

use crate::alerts;
use crate::board::shown;
use crate::event::{Millis, now};
use crate::files::Key;
use crate::score::{NoAnswer, Question};
use crate::scores::Score;
use crate::shapes::{Alarm, AlarmNotice, Trouble};
use crate::state::{State, Ward, blocking};

const PERIOD: Duration = Duration::from_secs(1);

/// Scores one stay after another, for ever.
pub async fn score(ward: Arc<Ward>, site: Client) {
    loop {
        let Some((key, question)) = ward.with(next_question) else {
            _ = timeout(PERIOD, ward.stay_changed.notified()).await;
            continue;
        };
        let answer = question.ask(&site).await;
        if !matches!(answer, Err(NoAnswer::Stay(_))) {
            ward.with(|state| state.watch.note(Trouble::SiteDown, answer.is_err(), now()));
        }
        let answer = answer.map_err(|(NoAnswer::Stay(reason) | NoAnswer::Site(reason))| reason);
        let score = Score {
            answer,
            data_as_of: question.data_as_of,
            start: question.start,
        };
        let alerting = ward.with(|state| {
            state.scores.finish(key, Some(score), Instant::now());
            alerts::review(&ward, state, key)
        });
        if let Some(file) = alerting.transpose() {
            if let Err(error) = blocking(|| file?.sync()).await {
                tracing::error!(%error, "cannot save an alert, so a restart may raise it again");
            }
            ward.alert_raised.notify_one();
        }
    }
}

fn next_question(state: &mut State) -> Option<(Key, Question)> {
    let now = Instant::now();
    loop {
        let key = state.scores.begin(now)?;
        if let Some(patient) = state.census.present(key) {
            let past = state
                .scores
                .get(key, now)
                .and_then(|score| score.answer.as_ref().ok()?.past.clone());
            return Some((key, Question::of(patient, past)));
        }
        state.scores.finish(key, None, now);
    }
}

/// Forgets each stay `keep` after its end, for ever.
pub async fn forget(ward: Arc<Ward>, keep: Millis) {
    loop {
        let ward = ward.clone();
        blocking(move || {
            // Without it, the next start only warns of more than it need.
            _ = ward.with(|state| state.census.folder().beat());
            for key in ward.with(|state| Vec::from_iter(state.census.patients().keys().copied())) {
                if let Err(error) = ward.with(|state| state.census.forget_if_due(key, now(), keep)) {
                    tracing::error!(%error, "cannot forget a stay that has ended, and will try again");
                }
                for file in ward.with(|state| std::mem::take(&mut state.census.unlinked)) {
                    if let Err(error) = file.overwrite() {
                        tracing::warn!(%error, "a stay's file is deleted, but could not be overwritten");
                    }
                }
            }
        })
        .await;
        sleep(PERIOD).await;
    }
}

/// Logs each alarm's beginning and end, and posts them until the `receiver` has taken them.
pub async fn announce(ward: Arc<Ward>, receiver: Option<Arc<Receiver>>) {
    let mut announced: BTreeMap<Trouble, Alarm> = BTreeMap::new();
    loop {
        let alarms = ward.with(|state| state.watch.alarms(now()));
        for code in Trouble::ALL {
            let raised = alarms.iter().find(|alarm| alarm.code == code);
            let (kind, alarm) = match (raised, announced.get(&code)) {
                (Some(alarm), None) => ("ward.alarm", alarm),
                (None, Some(alarm)) => ("ward.alarm_ended", alarm),
                _ => continue,
            };
            tracing::warn!(%code, detail = alarm.detail, "{kind}");
            if let Some(receiver) = &receiver {
                let notice = AlarmNotice {
                    kind,
                    timestamp: shown(now()),
                    alarm,
                };
                let body = serde_json::to_vec(&notice).expect("it has only strings as keys");
                let id = format!("{kind}-{code}-{}", alarm.since.0).replace('.', "-");
                if let Err(error) = alerts::post(receiver, &id, body).await {
                    tracing::warn!(%error, "an alarm was not taken, and will be sent again");
                    continue;
                }
            }
            match raised {
                Some(alarm) => announced.insert(code, alarm.clone()),
                None => announced.remove(&code),
            };
        }
        sleep(PERIOD).await;
    }
}
