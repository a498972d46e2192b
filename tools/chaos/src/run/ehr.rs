//! Each hospital's EHR: new stays, their next hours, corrections, and exports when the site has
//! lost records.

use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use tamsin_records::{Row, Stay};
use tamsin_testbed::Dice;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::chart::Chart;
use super::clients::{Clients, RETRY_AFTER};
use super::lock;
use super::recorder::NEWCOMERS_MAX;
use crate::record::*;

const STAYS_A_REQUEST: usize = 1000;
/// How many corrections an old export lacks.
const STALE_MAX: usize = 3;

/// Adds to `tasks` an EHR for every hospital, those that may yet join included.
pub(super) fn start_all(clients: &Arc<Clients>, tasks: &mut JoinSet<()>) {
    for site in 1..=clients.recorder.site_count() + NEWCOMERS_MAX {
        tasks.spawn(clients.until_given_up(Ehr::new(clients.clone(), site).run()));
    }
}

/// The only writer of a site's records, so that their last values are never in doubt.
pub(super) struct Ehr {
    clients: Arc<Clients>,
    site: Site,
    dice: Dice,
    /// The site has been silent or lacked records since it was last probed.
    is_in_doubt: bool,
    /// An old export was sent, and the site still lacks records.
    tried_old_export: bool,
}

impl Ehr {
    pub(super) fn new(clients: Arc<Clients>, site: Site) -> Self {
        Self {
            dice: clients.dice(6, site as u64),
            clients,
            site,
            is_in_doubt: false,
            tried_old_export: false,
        }
    }

    /// Even-numbered founders take new records, and so do newcomers. The others change by erasure
    /// alone, which lets the judge know exactly what each of their checkpoints should hold.
    pub(super) fn admits_patients(&self) -> bool {
        self.site.is_multiple_of(2) || self.site > self.clients.recorder.founders().len()
    }

    pub(super) async fn run(mut self) {
        while !self.clients.is_stopping() {
            sleep(Duration::from_secs_f32(self.dice.between(0.0, 0.5))).await;
            if self.site <= self.clients.recorder.site_count()
                && self.mend().await
                && self.admits_patients()
            {
                self.admit().await;
                self.feed(true).await;
            }
        }
    }

    /// Takes one step towards a site that has all its records, and holds it to its word when it
    /// says so. Returns whether it answered and lacked nothing.
    ///
    /// The first try is the careless one: the feed goes on, and an export from before the loss is
    /// sent. Only if the site still says that it lacks something does it get all that it confirmed,
    /// as the runbook says.
    pub(super) async fn mend(&mut self) -> bool {
        let status = self.clients.recorder.status(self.site).await;
        self.is_in_doubt |= status.as_ref().is_none_or(|status| status.records_missing);
        let Some(status) = status else { return false };
        if self.clients.is_removed(self.site) {
            return true;
        }
        if !status.records_missing {
            if status.serving && self.is_in_doubt {
                (self.is_in_doubt, self.tried_old_export) = (false, false);
                self.probe().await;
                self.change_charts(|charts| {
                    for chart in charts {
                        chart.exported = chart.stay.rows.len();
                    }
                });
            }
            return true;
        }
        self.feed(false).await;
        if lock(&self.clients.memory).awaiting_backup != Some(self.site) {
            self.tried_old_export = !self.tried_old_export;
            match self.tried_old_export {
                true => self.send_old_export().await,
                false => {
                    self.resend(self.charts().into_iter().map(|chart| chart.stay))
                        .await
                }
            }
        }
        false
    }

    /// No route reads records back, but a load says how many of its rows the site did not have.
    pub(super) async fn probe(&self) {
        let stays: Vec<_> = self
            .charts()
            .into_iter()
            .filter(|it| !it.is_erased)
            .map(|it| it.stay)
            .collect();
        for stays in stays.chunks(STAYS_A_REQUEST) {
            self.deliver(Delivery::Probe, stays).await;
        }
    }

    /// Loads a new patient, who may be corrected, repeated, or erased while the load is under way.
    async fn admit(&mut self) {
        let (clients, number) = (&self.clients, self.clients.next_number());
        let (patient, stay) = clients.recorder.patients.admit(number, self.site);
        let (is_corrected, is_erased) = (self.dice.chance(0.3), self.dice.chance(0.3));
        let mut eraser = Dice::new(&[self.dice.bits()]);
        let load = async {
            let fresh = Delivery::Fresh(patient);
            let tries = self.deliver(fresh, from_ref(&stay)).await?;
            let mut chart = Chart::new(patient, stay, is_erased);
            // A try that timed out could still land after a correction, and undo it.
            if tries == 1 && is_corrected {
                chart.correct();
                if self.deliver(fresh, from_ref(&chart.stay)).await.is_none() {
                    chart.drop_corrected_hours();
                }
            }
            Some(chart)
        };
        let erase = async {
            if is_erased {
                sleep(Duration::from_secs_f32(0.3 * eraser.unit().powi(3))).await;
                clients
                    .erase(clients.any_site(&mut eraser), &[patient], &mut eraser)
                    .await;
            }
        };
        let (confirmed, ()) = tokio::join!(load, erase);
        self.change_charts(|charts| charts.extend(confirmed));
        let charts = self.charts();
        if let Some(Chart { patient, stay, .. }) = charts.get(self.dice.below(charts.len()))
            && !stay.rows.is_empty()
        {
            clients
                .recorder
                .load(self.site, Delivery::Repeat(*patient), from_ref(stay))
                .await;
        }
    }

    /// Sends only the next hours of one stay.
    async fn feed(&mut self, is_exported: bool) {
        let charts = self.charts();
        let index = self.dice.below(charts.len());
        let Some(mut chart) = charts
            .into_iter()
            .nth(index)
            .filter(|chart| !chart.is_erased)
        else {
            return;
        };
        let Some(last) = chart.stay.rows.last() else {
            return;
        };
        let hours = 1..=1 + self.dice.below(4) as u32;
        let next = Stay {
            rows: hours
                .map(|later| Row {
                    hour: last.hour + later,
                    ..*last
                })
                .collect(),
            ..chart.stay.clone()
        };
        let fresh = Delivery::Fresh(chart.patient);
        if self.deliver(fresh, from_ref(&next)).await.is_none() {
            return;
        }
        chart.stay.rows.extend(next.rows);
        if is_exported {
            chart.exported = chart.stay.rows.len();
        }
        self.change_charts(|charts| charts[index] = chart);
    }

    /// Everything from before the loss, and half of the time without the latest corrections.
    async fn send_old_export(&mut self) {
        let (mut stale_left, mut stays) = (
            if self.dice.chance(0.5) { STALE_MAX } else { 0 },
            Vec::new(),
        );
        for (index, chart) in self.charts().into_iter().enumerate().rev() {
            let Chart {
                patient,
                stay,
                uncorrected,
                exported,
                is_erased,
            } = chart;
            let mut old = Stay {
                rows: stay.rows[..exported].to_vec(),
                ..stay.clone()
            };
            let Some(uncorrected) = uncorrected.filter(|_| stale_left > 0 && !is_erased) else {
                stays.push(old);
                continue;
            };
            stale_left -= 1;
            old.rows[..uncorrected.len()].clone_from_slice(&uncorrected);
            let loaded = self
                .clients
                .recorder
                .load(self.site, Delivery::Resend, from_ref(&old))
                .await;
            // If the site still had the correction, this rightly undid it. Then it is ours to make
            // again.
            if loaded.is_none_or(|loaded| loaded.stored > 0 && loaded.unchanged > 0)
                && self
                    .deliver(Delivery::Fresh(patient), from_ref(&stay))
                    .await
                    .is_none()
            {
                self.change_charts(|charts| charts[index].drop_corrected_hours());
            }
        }
        self.resend(stays).await;
    }

    /// These stays, and all that the hospital had at the start, erased patients too.
    async fn resend(&self, stays: impl IntoIterator<Item = Stay, IntoIter: Send>) {
        let mut stays = stays
            .into_iter()
            .chain(self.clients.recorder.patients.enrolled_at(self.site))
            .peekable();
        while stays.peek().is_some() {
            let batch: Vec<_> = stays.by_ref().take(STAYS_A_REQUEST).collect();
            self.deliver(Delivery::Resend, &batch).await;
        }
    }

    /// Sends until the site confirms, and says how many tries that took. Returns `None` if it has
    /// given up, which it does only once the hospital is being removed.
    pub(super) async fn deliver(&self, delivery: Delivery, stays: &[Stay]) -> Option<u32> {
        let (recorder, mut tries) = (&self.clients.recorder, 1);
        while recorder.load(self.site, delivery, stays).await.is_none() {
            if self.clients.is_removed(self.site) {
                if let Delivery::Fresh(patient) = delivery {
                    lock(&self.clients.memory).given_up.push(patient);
                }
                return None;
            }
            tries += 1;
            sleep(RETRY_AFTER).await;
        }
        Some(tries)
    }

    pub(super) fn change_charts(&self, change: impl FnOnce(&mut Vec<Chart>)) {
        change(
            lock(&self.clients.memory)
                .charts
                .entry(self.site)
                .or_default(),
        );
    }

    pub(super) fn charts(&self) -> Vec<Chart> {
        lock(&self.clients.memory)
            .charts
            .get(&self.site)
            .cloned()
            .unwrap_or_default()
    }
}
