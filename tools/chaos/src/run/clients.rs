//! The load: clinicians who ask for predictions, and privacy offices that erase and watch.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tamsin_client::shapes::State;
use tamsin_protocol::Pseudonym;
use tamsin_testbed::Dice;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::chart::Chart;
use super::patients::QUESTIONS;
use super::recorder::{NEWCOMERS_MAX, Recorder};
use super::{Settings, linking, lock};
use crate::record::*;

/// For each kind of request and each site, so that a frozen site holds up no other.
const IN_FLIGHT_MAX: usize = 128;
const IDS_A_POLL: usize = 2000;
const PROBED_A_POOL: usize = 10;
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(100);
pub(super) const STORM_EVERY: Duration = Duration::from_secs(5);

/// An erasure that was acknowledged.
#[derive(Clone, Copy)]
pub(super) struct Erased {
    pub patient: Patient,
    pub id: Pseudonym,
}

/// What the clients remember between them.
#[derive(Default)]
pub(super) struct Memory {
    /// Patients whose drafts nobody will decide. Their records stay, and are in no model.
    pub set_aside: Vec<Patient>,
    /// Enrolled patients whom we may yet erase.
    pub victims: Vec<Patient>,
    /// Acknowledged erasures, repeats included.
    pub erased: Vec<Erased>,
    /// Ids that must be erased because they are linked to one of those.
    pub followers: Vec<Patient>,
    /// Those not yet seen complete.
    pub open: BTreeSet<Pseudonym>,
    /// The stays that each site has confirmed since the run began.
    pub charts: HashMap<Site, Vec<Chart>>,
    /// Patients of whom an EHR gave up a delivery. They may have no chart.
    pub given_up: Vec<Patient>,
    /// The sites whose removal has begun.
    pub removed: Vec<Site>,
    /// The site whose lost records nobody sends again yet, because its backup is being fetched.
    pub awaiting_backup: Option<Site>,
}

impl Memory {
    /// Everyone who must be gone in the end.
    pub(super) fn must_be_gone(&self) -> Vec<Patient> {
        let asked = self.erased.iter().map(|erased| erased.patient);
        asked.chain(self.followers.iter().copied()).collect()
    }
}

pub(super) struct Clients {
    pub recorder: Recorder,
    pub memory: Mutex<Memory>,
    /// Start nothing new, and finish what was begun.
    stopping: AtomicBool,
    /// Give up what was begun, too.
    given_up: watch::Sender<bool>,
    settings: Settings,
    /// Numbers arrivals and strangers.
    numbered: AtomicU32,
}

impl Clients {
    pub(super) fn new(recorder: Recorder, settings: Settings, victims: Vec<Patient>) -> Arc<Self> {
        let memory = Mutex::new(Memory {
            victims,
            ..Memory::default()
        });
        Arc::new(Self {
            recorder,
            memory,
            settings,
            stopping: false.into(),
            given_up: watch::Sender::new(false),
            numbered: 0.into(),
        })
    }

    /// The tasks go on until they are [stopped](Self::stop).
    pub(super) fn start(self: &Arc<Self>) -> JoinSet<()> {
        let Settings {
            predictions_a_second,
            erasures_a_second,
            ..
        } = self.settings;
        let sites = self.recorder.site_count() as f64;
        let mut tasks = JoinSet::new();
        tasks.spawn(
            self.clone()
                .stream(0, predictions_a_second.into(), Self::predict),
        );
        // Slow enough that its requests to a frozen site are still being sent after an erasure is
        // fenced.
        tasks.spawn(self.clone().stream(1, 8.0 * sites, Self::predict));
        tasks.spawn(
            self.clone()
                .stream(2, erasures_a_second.into(), Self::erase_one),
        );
        tasks.spawn(
            self.clone()
                .stream(3, STORM_EVERY.as_secs_f64().recip(), Self::storm),
        );
        tasks.spawn(self.clone().stream(4, 25.0, Self::poll));
        tasks.spawn(self.clone().stream(5, 30.0, Self::revisit));
        tasks.spawn(self.clone().stream(8, 15.0, Self::oversee));
        tasks.spawn(self.clone().stream(9, 5.0, linking::play));
        tasks.spawn(self.clone().stream(10, 10.0, Self::ask_outcome));
        if self.recorder.patients.are_marked {
            tasks.spawn(self.clone().stream(11, 8.0 * sites, Self::probe));
        }
        tasks
    }

    /// Gives them `patience` to have all that they began acknowledged. On return, the record has
    /// every request.
    pub(super) async fn stop(&self, tasks: JoinSet<()>, patience: Duration) {
        self.stopping.store(true, Ordering::Relaxed);
        let mut ended = pin!(tasks.join_all());
        if timeout(patience, &mut ended).await.is_err() {
            self.given_up.send_replace(true);
            ended.await;
        }
    }

    pub(super) fn until_given_up<F: Future<Output = ()>>(
        &self,
        work: F,
    ) -> impl Future<Output = ()> + use<F> {
        let mut given_up = self.given_up.subscribe();
        async move {
            tokio::select! {
                () = work => {}
                _ = given_up.wait_for(|&given_up| given_up) => {}
            }
        }
    }

    pub(super) fn dice(&self, purpose: u64, number: u64) -> Dice {
        Dice::new(&[self.settings.population.seed, purpose, number])
    }

    pub(super) fn any_site(&self, dice: &mut Dice) -> Site {
        1 + dice.below(self.recorder.site_count())
    }

    /// The sites that have not been removed.
    pub(super) fn members(&self) -> Vec<Site> {
        (1..=self.recorder.site_count())
            .filter(|&site| !self.is_removed(site))
            .collect()
    }

    pub(super) fn is_removed(&self, site: Site) -> bool {
        lock(&self.memory).removed.contains(&site)
    }

    /// For an arrival or a stranger.
    pub(super) fn next_number(&self) -> u32 {
        self.numbered.fetch_add(1, Ordering::Relaxed)
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    /// Starts `act` at random sites at a steady rate, whether or not earlier ones have ended.
    async fn stream<F>(
        self: Arc<Self>,
        purpose: u64,
        a_second: f64,
        act: fn(Arc<Self>, Site, Dice) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let sites = 0..self.recorder.site_count() + NEWCOMERS_MAX;
        let room: Vec<_> = sites
            .map(|_| Arc::new(Semaphore::new(IN_FLIGHT_MAX)))
            .collect();
        let (began, mut running) = (Instant::now(), JoinSet::new());
        for number in (0..).take_while(|_| !self.is_stopping()) {
            sleep_until(began + Duration::from_secs_f64(number as f64 / a_second)).await;
            let mut dice = self.dice(purpose, number);
            let site = self.any_site(&mut dice);
            if let Ok(permit) = room[site - 1].clone().try_acquire_owned() {
                let action = self.until_given_up(act(self.clone(), site, dice));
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
        self.recorder
            .predict(site, dice.below(QUESTIONS), dice.chance(0.05))
            .await;
    }

    /// Asks the members about the latest erasures, about earlier ones, and about patients who are
    /// still held.
    async fn probe(self: Arc<Self>, site: Site, mut dice: Dice) {
        let patients: Vec<Patient> = {
            let memory = lock(&self.memory);
            let latest_first = memory.erased.iter().rev();
            let erased: Vec<_> = latest_first.map(|erased| erased.patient).collect();
            let pools = [
                &erased[..erased.len().min(200)],
                &erased,
                &memory.followers,
                &memory.victims,
            ];
            let mut patients = erased[..erased.len().min(2 * PROBED_A_POOL)].to_vec();
            for pool in pools {
                patients
                    .extend((0..PROBED_A_POOL).filter_map(|_| pool.get(dice.below(pool.len()))));
            }
            patients
        };
        self.recorder.probe(site, &patients).await;
    }

    fn take_victims(&self, count: usize) -> Vec<Patient> {
        let victims = &mut lock(&self.memory).victims;
        victims.split_off(victims.len().saturating_sub(count))
    }

    /// One who was erased lately, as often as one from any time.
    fn any_erased(&self, dice: &mut Dice) -> Option<Erased> {
        let erased = &lock(&self.memory).erased;
        let among = if dice.chance(0.5) {
            erased.len().min(20)
        } else {
            erased.len()
        };
        erased.iter().rev().nth(dice.below(among)).copied()
    }

    async fn erase_one(self: Arc<Self>, site: Site, mut dice: Dice) {
        let patients = match dice.below(20) {
            0 => vec![Patient::Stranger(self.next_number())],
            1 | 2 => self
                .any_erased(&mut dice)
                .iter()
                .map(|erased| erased.patient)
                .collect(),
            _ => self.take_victims(1),
        };
        self.erase(site, &patients, &mut dice).await;
    }

    /// Two hospitals send overlapping lists at once.
    async fn storm(self: Arc<Self>, site: Site, mut dice: Dice) {
        let patients = self.take_victims(self.settings.storm);
        let (other, mut other_dice) = (self.any_site(&mut dice), Dice::new(&[dice.bits()]));
        let overlap = &patients[..patients.len() / 4];
        tokio::join!(
            self.erase(site, &patients, &mut dice),
            self.erase(other, overlap, &mut other_dice)
        );
    }

    pub(super) async fn erase(&self, site: Site, patients: &[Patient], dice: &mut Dice) {
        self.recorder.until_writable().await;
        let wait = [
            State::Accepted,
            State::Accepted,
            State::Fenced,
            State::Complete,
        ][dice.below(4)];
        self.erase_waiting_for(wait, site, patients, dice).await;
    }

    /// Tries one site after another until one acknowledges.
    pub(super) async fn erase_waiting_for(
        &self,
        wait: State,
        mut site: Site,
        patients: &[Patient],
        dice: &mut Dice,
    ) -> Vec<Pseudonym> {
        while !patients.is_empty() {
            if let Some(receipts) = self.recorder.erase(site, patients, wait).await {
                let mut memory = lock(&self.memory);
                let ids: Vec<_> = receipts.iter().map(|receipt| receipt.id).collect();
                memory.erased.extend(
                    patients
                        .iter()
                        .zip(&ids)
                        .map(|(&patient, &id)| Erased { patient, id }),
                );
                memory.open.extend(&ids);
                return ids;
            }
            sleep(RETRY_AFTER).await;
            site = self.any_site(dice);
        }
        Vec::new()
    }

    /// The sooner we learn that an erasure is fenced, the more predictions are held to it.
    pub(super) async fn poll(self: Arc<Self>, site: Site, mut dice: Dice) {
        let mut ids: Vec<_> = lock(&self.memory).open.iter().copied().collect();
        dice.shuffle(&mut ids);
        ids.truncate(IDS_A_POLL);
        let states = self.recorder.lookup(site, &ids).await.unwrap_or_default();
        let mut memory = lock(&self.memory);
        for (id, _) in ids
            .iter()
            .zip(states)
            .filter(|(_, state)| *state == Some(State::Complete))
        {
            memory.open.remove(id);
        }
    }

    /// Comes back to an acknowledged erasure in one of the ways that could show it undone.
    async fn revisit(self: Arc<Self>, site: Site, mut dice: Dice) {
        let Some(Erased { patient, id }) = self.any_erased(&mut dice) else {
            return;
        };
        match dice.below(4) {
            0 => _ = self.recorder.lookup(site, &[id]).await,
            1 => self.recorder.certificate(site, id).await,
            2 => {
                let stay = self.recorder.patients.new_stay(site, patient);
                self.recorder
                    .load(site, Delivery::Erased(patient), &[stay])
                    .await;
            }
            _ => {
                let others = (0..50).filter_map(|_| self.any_erased(&mut dice));
                let patients: Vec<_> = others.map(|erased| erased.patient).collect();
                self.recorder.placements(site, &patients).await;
            }
        }
    }

    async fn ask_outcome(self: Arc<Self>, site: Site, mut dice: Dice) {
        if let Some(erased) = self.any_erased(&mut dice) {
            self.recorder.outcome(site, erased.id).await;
        }
    }

    /// Asks what is in force, and whom an open erasure waits for.
    async fn oversee(self: Arc<Self>, site: Site, mut dice: Dice) {
        match (dice.below(3), self.any_erased(&mut dice)) {
            (0, Some(erased)) => self.recorder.waiting_for(site, erased.id).await,
            (1, _) => _ = self.recorder.models(site).await,
            _ => _ = self.recorder.sites(site).await,
        }
    }
}
