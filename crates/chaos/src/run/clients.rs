//! The load: clinicians who ask for predictions, privacy offices that erase and watch, and each hospital's EHR.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tamsin_client::shapes::State;
use tamsin_protocol::Token;
use tamsin_records::Stay;
use tamsin_testbed::Dice;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::patients::QUESTIONS;
use super::recorder::Recorder;
use super::{Settings, lock};
use crate::record::*;

/// For each kind of request and each site, so that a frozen site holds up no other.
const IN_FLIGHT_MAX: usize = 128;
const IDS_A_POLL: usize = 2000;
const STAYS_A_REQUEST: usize = 1000;
const RETRY_AFTER: Duration = Duration::from_millis(100);
pub(super) const STORM_EVERY: Duration = Duration::from_secs(5);

/// What the clients remember between them.
#[derive(Default)]
pub(super) struct Memory {
    /// Enrolled patients whom we may yet erase.
    pub victims: Vec<Patient>,
    /// Acknowledged erasures, repeats included.
    pub erased: Vec<(Patient, Token)>,
    /// Those not yet seen complete.
    pub open: BTreeSet<Token>,
    /// Each confirmed arrival's site, and the stay as last confirmed.
    pub arrivals: Vec<(Site, Patient, Stay)>,
}

pub(super) struct Clients {
    pub recorder: Recorder,
    pub memory: Mutex<Memory>,
    /// Start nothing new, and finish what was begun.
    pub stopping: AtomicBool,
    settings: Settings,
    /// Numbers arrivals and strangers.
    newcomers: AtomicU32,
}

/// Even-numbered sites take new records. The others change by erasure alone, which lets the judge know exactly
/// what each of their checkpoints should hold.
fn admits_patients(site: Site) -> bool {
    site.is_multiple_of(2)
}

impl Clients {
    pub(super) fn new(recorder: Recorder, settings: Settings, victims: Vec<Patient>) -> Arc<Self> {
        let memory = Mutex::new(Memory { victims, ..Memory::default() });
        Arc::new(Self { recorder, memory, settings, stopping: false.into(), newcomers: 0.into() })
    }

    /// The tasks end once [`Self::stopping`] is set and all that they began is acknowledged.
    pub(super) fn start(self: &Arc<Self>) -> JoinSet<()> {
        let Settings { predictions_a_second, erasures_a_second, .. } = self.settings;
        let sites = self.recorder.sites().len() as f64;
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().stream(0, predictions_a_second.into(), Self::predict));
        // Slow enough that its requests to a frozen site are still being sent after an erasure is fenced.
        tasks.spawn(self.clone().stream(1, 8.0 * sites, Self::predict));
        tasks.spawn(self.clone().stream(2, erasures_a_second.into(), Self::erase_one));
        tasks.spawn(self.clone().stream(3, STORM_EVERY.as_secs_f64().recip(), Self::storm));
        tasks.spawn(self.clone().stream(4, 25.0, Self::poll));
        tasks.spawn(self.clone().stream(5, 30.0, Self::revisit));
        for site in 1..=self.recorder.sites().len() {
            tasks.spawn(self.clone().ehr(site));
        }
        tasks
    }

    fn dice(&self, purpose: u64, number: u64) -> Dice {
        Dice::new(&[self.settings.population.seed, purpose, number])
    }

    fn any_site(&self, dice: &mut Dice) -> Site {
        1 + dice.below(self.recorder.sites().len())
    }

    fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    /// Starts `act` at random sites at a steady rate, whether or not earlier ones have ended.
    async fn stream<F>(self: Arc<Self>, purpose: u64, a_second: f64, act: fn(Arc<Self>, Site, Dice) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let room: Vec<_> =
            self.recorder.sites().iter().map(|_| Arc::new(Semaphore::new(IN_FLIGHT_MAX))).collect();
        let (began, mut running) = (Instant::now(), JoinSet::new());
        for number in (0..).take_while(|_| !self.is_stopping()) {
            sleep_until(began + Duration::from_secs_f64(number as f64 / a_second)).await;
            let mut dice = self.dice(purpose, number);
            let site = self.any_site(&mut dice);
            if let Ok(permit) = room[site - 1].clone().try_acquire_owned() {
                let action = act(self.clone(), site, dice);
                running.spawn(async move {
                    action.await;
                    drop(permit);
                });
            }
            while running.try_join_next().is_some() {}
        }
        running.join_all().await;
    }

    async fn predict(self: Arc<Self>, site: Site, mut dice: Dice) {
        self.recorder.predict(site, dice.below(QUESTIONS), dice.chance(0.05)).await;
    }

    fn take_victims(&self, count: usize) -> Vec<Patient> {
        let victims = &mut lock(&self.memory).victims;
        victims.split_off(victims.len().saturating_sub(count))
    }

    /// One who was erased lately, as often as one from any time.
    fn any_erased(&self, dice: &mut Dice) -> Option<(Patient, Token)> {
        let erased = &lock(&self.memory).erased;
        let among = if dice.chance(0.5) { erased.len().min(20) } else { erased.len() };
        erased.iter().rev().nth(dice.below(among)).copied()
    }

    async fn erase_one(self: Arc<Self>, site: Site, mut dice: Dice) {
        let patients = match dice.below(20) {
            0 => vec![Patient::Stranger(self.newcomers.fetch_add(1, Ordering::Relaxed))],
            1 | 2 => self.any_erased(&mut dice).iter().map(|erased| erased.0).collect(),
            _ => self.take_victims(1),
        };
        self.erase(site, &patients, &mut dice).await;
    }

    /// Two hospitals send overlapping lists at once.
    async fn storm(self: Arc<Self>, site: Site, mut dice: Dice) {
        let patients = self.take_victims(self.settings.storm);
        let (other, mut other_dice) = (self.any_site(&mut dice), Dice::new(&[dice.bits()]));
        let overlap = &patients[..patients.len() / 4];
        tokio::join!(self.erase(site, &patients, &mut dice), self.erase(other, overlap, &mut other_dice));
    }

    /// Tries one site after another until one acknowledges.
    async fn erase(&self, mut site: Site, patients: &[Patient], dice: &mut Dice) {
        let wait = [State::Accepted, State::Accepted, State::Fenced, State::Complete][dice.below(4)];
        while !patients.is_empty() {
            if let Some(receipts) = self.recorder.erase(site, patients, wait).await {
                let mut memory = lock(&self.memory);
                memory.erased.extend(patients.iter().zip(&receipts).map(|(&patient, it)| (patient, it.id)));
                memory.open.extend(receipts.iter().map(|receipt| receipt.id));
                return;
            }
            sleep(RETRY_AFTER).await;
            site = self.any_site(dice);
        }
    }

    /// The sooner we learn that an erasure is fenced, the more predictions are held to it.
    pub(super) async fn poll(self: Arc<Self>, site: Site, mut dice: Dice) {
        let mut ids: Vec<_> = lock(&self.memory).open.iter().copied().collect();
        dice.shuffle(&mut ids);
        ids.truncate(IDS_A_POLL);
        let states = self.recorder.lookup(site, &ids).await.unwrap_or_default();
        let mut memory = lock(&self.memory);
        for (id, _) in ids.iter().zip(states).filter(|(_, state)| *state == Some(State::Complete)) {
            memory.open.remove(id);
        }
    }

    /// Comes back to an acknowledged erasure in one of the ways that could show it undone.
    async fn revisit(self: Arc<Self>, site: Site, mut dice: Dice) {
        let Some((patient, id)) = self.any_erased(&mut dice) else { return };
        match dice.below(4) {
            0 => _ = self.recorder.lookup(site, &[id]).await,
            1 => self.recorder.certificate(site, id).await,
            2 => {
                let stay = self.recorder.patients.new_stay(patient);
                self.recorder.load(site, Delivery::Erased(patient), &[stay]).await;
            }
            _ => {
                let others = (0..50).filter_map(|_| self.any_erased(&mut dice));
                let patients: Vec<_> = others.map(|(patient, _)| patient).collect();
                self.recorder.placements(site, &patients).await;
            }
        }
    }

    /// The only writer of a site's records, so that their last values are never in doubt.
    async fn ehr(self: Arc<Self>, site: Site) {
        let mut dice = self.dice(6, site as u64);
        while !self.is_stopping() {
            sleep(Duration::from_secs_f32(dice.between(0.0, 0.5))).await;
            if self.resend_if_asked(site).await && admits_patients(site) {
                self.admit(site, &mut dice).await;
            }
        }
    }

    /// Loads a new patient, who may be corrected, repeated, or erased while the load is under way.
    async fn admit(&self, site: Site, dice: &mut Dice) {
        let number = self.newcomers.fetch_add(1, Ordering::Relaxed);
        let (patient, mut stay) =
            (Patient::Arrival(number), self.recorder.patients.population.arrival(number).1);
        let (corrected, erased, mut eraser) = (dice.chance(0.3), dice.chance(0.3), Dice::new(&[dice.bits()]));
        let load = async {
            // A try that timed out could still land after a correction, and undo it.
            if self.deliver(site, Delivery::Fresh(patient), std::slice::from_ref(&stay)).await == 1
                && corrected
            {
                stay.rows.iter_mut().step_by(2).for_each(|row| row.values[0] = 140.0);
                self.deliver(site, Delivery::Fresh(patient), std::slice::from_ref(&stay)).await;
            }
        };
        let erase = async {
            if erased {
                sleep(Duration::from_secs_f32(0.3 * eraser.unit().powi(3))).await;
                self.erase(self.any_site(&mut eraser), &[patient], &mut eraser).await;
            }
        };
        tokio::join!(load, erase);
        lock(&self.memory).arrivals.push((site, patient, stay));
        let here = self.arrivals_at(site);
        let (patient, stay) = &here[dice.below(here.len())];
        self.recorder.load(site, Delivery::Repeat(*patient), std::slice::from_ref(stay)).await;
    }

    pub(super) fn arrivals_at(&self, site: Site) -> Vec<(Patient, Stay)> {
        let arrivals = &lock(&self.memory).arrivals;
        arrivals.iter().filter(|it| it.0 == site).map(|(_, patient, stay)| (*patient, stay.clone())).collect()
    }

    /// Sends until confirmed, and says how many tries that took.
    async fn deliver(&self, site: Site, delivery: Delivery, stays: &[Stay]) -> u32 {
        let mut tries = 1;
        while self.recorder.load(site, delivery, stays).await.is_none() {
            tries += 1;
            sleep(RETRY_AFTER).await;
        }
        tries
    }

    /// As the runbook says: everything again, erased patients too, and only if the site says that it lacks
    /// something. Returns whether the site answered and lacked nothing.
    pub(super) async fn resend_if_asked(&self, site: Site) -> bool {
        let Some(status) = self.recorder.status(site).await else { return false };
        if status.records_missing {
            let arrivals = self.arrivals_at(site).into_iter().map(|(_, stay)| stay);
            let mut stays = arrivals.chain(self.recorder.patients.population.stays_at(site - 1)).peekable();
            while stays.peek().is_some() {
                let batch: Vec<_> = stays.by_ref().take(STAYS_A_REQUEST).collect();
                self.deliver(site, Delivery::Resend, &batch).await;
            }
        }
        !status.records_missing
    }
}
