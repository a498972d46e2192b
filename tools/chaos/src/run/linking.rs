//! A master patient index at work: it links ids in time and too late, and takes back its mistakes,
//! while the privacy office erases one of them.
//!
//! Every story has patients of its own, and ends so that the clients know who must be gone.

use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use tamsin_client::Client;
use tamsin_testbed::Dice;
use tokio::time::{Instant, sleep};

use super::chart::Chart;
use super::clients::{Clients, RETRY_AFTER};
use super::ehr::Ehr;
use super::lock;
use crate::record::*;

/// It keeps the drafts, since no recovery leaves it out.
const HOME: Site = 1;

/// How long after a story we come back to its patients.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(3);

struct Story {
    clients: Arc<Clients>,
    dice: Dice,
    /// Each id, and the site that holds its records, if any does.
    cast: Vec<(Patient, Option<Site>)>,
}

/// Plays one story, chosen by `dice`.
pub(super) async fn play(clients: Arc<Clients>, _: Site, dice: Dice) {
    let mut story = Story {
        clients,
        dice,
        cast: Vec::new(),
    };
    let pair = [story.admit().await, story.admit().await];
    match story.dice.below(7) {
        0 => story.link_in_time(pair).await,
        1 => story.link_late(pair).await,
        2 => story.race_a_link(pair).await,
        kind @ (3 | 4) => story.link_only(pair, kind == 4).await,
        kind => story.withdraw(pair, kind == 6).await,
    }
    for _ in 0..2 {
        story.look().await;
        sleep(LOOK_AGAIN_AFTER.mul_f32(story.dice.unit())).await;
    }
}

impl Story {
    /// A new id of some hospital. Only those that take new records hold any under it.
    async fn admit(&mut self) -> Patient {
        let (clients, members) = (&self.clients, self.clients.members());
        let site = members[self.dice.below(members.len())];
        let (patient, stay) = clients.recorder.patients.admit(clients.next_number(), site);
        let ehr = Ehr::new(clients.clone(), site);
        let holder = ehr.admits_patients().then_some(site);
        if holder.is_some()
            && ehr
                .deliver(Delivery::Fresh(patient), from_ref(&stay))
                .await
                .is_some()
        {
            // It counts as erased until the story says otherwise.
            ehr.change_charts(|charts| charts.push(Chart::new(patient, stay, true)));
        }
        self.cast.push((patient, holder));
        patient
    }

    /// A chain of two links, of which any id is erased.
    async fn link_in_time(&mut self, [first, second]: [Patient; 2]) {
        let mut person = [first, second, self.admit().await];
        let [one, other, to_erase] = [self.fork(), self.fork(), self.fork()];
        tokio::join!(
            link(&self.clients, [first, second], one),
            link(&self.clients, [second, person[2]], other)
        );
        self.dice.shuffle(&mut person);
        erase(&self.clients, person[0], to_erase).await;
        self.follows(person[1]).await;
        self.follows(person[2]).await;
    }

    async fn link_late(&mut self, pair: [Patient; 2]) {
        let (to_erase, to_link) = (self.fork(), self.fork());
        erase(&self.clients, pair[0], to_erase).await;
        link(&self.clients, pair, to_link).await;
        self.follows(pair[1]).await;
    }

    async fn race_a_link(&mut self, pair: [Patient; 2]) {
        let (to_erase, to_link) = (self.fork(), self.fork());
        tokio::join!(
            erase(&self.clients, pair[0], to_erase),
            link(&self.clients, pair, to_link)
        );
        self.follows(pair[1]).await;
    }

    /// The link comes from a client that may not erase. If it is late, a second one follows. The first
    /// draft is approved while the second waits, and then the second, since it keeps the erasure open.
    async fn link_only(&mut self, pair: [Patient; 2], is_race: bool) {
        let Some(index) = self.clients.recorder.index.clone() else {
            return self.link_late(pair).await;
        };
        let (to_erase, to_link) = (self.fork(), self.fork());
        let (erasure, link) = (
            erase(&self.clients, pair[0], to_erase),
            link_only(&self.clients, &index, pair, to_link),
        );
        let ((), is_draft) = match is_race {
            true => tokio::join!(erasure, link),
            false => (erasure.await, link.await),
        };
        if !is_draft {
            return self.follows(pair[1]).await;
        }
        let (other, [to_link, to_erase]) = (self.admit().await, [self.fork(), self.fork()]);
        let is_second_draft = link_only(&self.clients, &index, [pair[0], other], to_link).await;
        self.clients.recorder.drafts(HOME).await;
        self.look().await;
        erase(&self.clients, pair[1], to_erase).await;
        // Only now, so that the first draft cannot be taken for a second one.
        if !is_second_draft {
            return self.follows(other).await;
        }
        self.clients.recorder.drafts(HOME).await;
        self.look().await;
        let to_erase = self.fork();
        erase(&self.clients, other, to_erase).await;
        self.leave_a_draft(&index, [pair[0], pair[1], other]).await;
    }

    /// Once the erasures of `person` are seen complete, links a further id, whose draft nobody decides.
    async fn leave_a_draft(&mut self, index: &Client, person: [Patient; 3]) {
        let is_complete = || {
            let memory = lock(&self.clients.memory);
            let is_seen_complete = |patient: &Patient| {
                let mut own = memory.erased.iter().filter(|it| it.patient == *patient);
                own.next_back()
                    .is_some_and(|it| !memory.open.contains(&it.id))
            };
            person.iter().all(is_seen_complete)
        };
        let deadline = Instant::now() + LOOK_AGAIN_AFTER;
        while !is_complete() {
            if Instant::now() > deadline {
                return;
            }
            sleep(RETRY_AFTER).await;
        }
        let (late, dice) = (self.admit().await, self.fork());
        if !link_only(&self.clients, index, [person[0], late], dice).await {
            return self.follows(late).await;
        }
        self.stays(late);
        lock(&self.clients.memory).set_aside.push(late);
        self.clients.recorder.drafts(HOME).await;
    }

    async fn withdraw(&mut self, pair: [Patient; 2], is_race: bool) {
        let [to_link, to_withdraw, to_erase] = [self.fork(), self.fork(), self.fork()];
        let clients = &self.clients;
        // A try that got no answer could still land after the withdrawal, and link them again.
        let tries = link(clients, pair, to_link).await;
        if tries > 1 {
            erase(clients, pair[0], to_erase).await;
            return self.follows(pair[1]).await;
        }
        let (withdrawal, erasure) = (
            withdraw(clients, pair, to_withdraw),
            erase(clients, pair[0], to_erase),
        );
        let (is_withdrawn, ()) = match is_race {
            true => tokio::join!(withdrawal, erasure),
            false => (withdrawal.await, erasure.await),
        };
        match is_withdrawn {
            Some(true) => self.stays(pair[1]),
            Some(false) => self.follows(pair[1]).await,
            // Only asking puts the end beyond doubt.
            None => {
                let dice = self.fork();
                erase(&self.clients, pair[1], dice).await;
            }
        }
    }

    /// The patient must be erased through a link. Asking for them would hide a lost link, but is
    /// the only way to learn their id, so we ask for few.
    async fn follows(&mut self, patient: Patient) {
        lock(&self.clients.memory).followers.push(patient);
        if self.dice.chance(0.3) {
            self.look().await;
            let dice = self.fork();
            erase(&self.clients, patient, dice).await;
        }
    }

    /// From now on, the EHR holds the site to the patient's records.
    fn stays(&self, patient: Patient) {
        let memory = &mut lock(&self.clients.memory);
        let charts = memory.charts.values_mut().flatten();
        for chart in charts.filter(|chart| chart.patient == patient) {
            chart.is_erased = false;
        }
    }

    /// Asks each holder whether it holds its patient, and whether it takes their records.
    async fn look(&self) {
        let recorder = &self.clients.recorder;
        for &(patient, holder) in &self.cast {
            let Some(site) = holder else { continue };
            recorder.placements(site, &[patient]).await;
            let charts = Ehr::new(self.clients.clone(), site).charts();
            for chart in charts.iter().filter(|chart| chart.patient == patient) {
                let stay = from_ref(&chart.stay);
                recorder.load(site, Delivery::Repeat(patient), stay).await;
            }
        }
    }

    fn fork(&mut self) -> Dice {
        Dice::new(&[self.dice.bits()])
    }
}

/// So that either side may win a race.
async fn hesitate(dice: &mut Dice) {
    sleep(Duration::from_secs_f32(0.05 * dice.unit().powi(3))).await;
}

async fn erase(clients: &Clients, patient: Patient, mut dice: Dice) {
    hesitate(&mut dice).await;
    let site = clients.any_site(&mut dice);
    clients.erase(site, &[patient], &mut dice).await;
}

/// Tries one site after another until one confirms, and says after how many tries.
async fn link(clients: &Clients, pair: [Patient; 2], mut dice: Dice) -> u32 {
    hesitate(&mut dice).await;
    let mut tries = 1;
    loop {
        let site = clients.any_site(&mut dice);
        if clients.recorder.link(site, pair).await {
            return tries;
        }
        tries += 1;
        sleep(RETRY_AFTER).await;
    }
}

/// Tries until the site confirms, and says whether it made a draft.
async fn link_only(clients: &Clients, index: &Client, pair: [Patient; 2], mut dice: Dice) -> bool {
    hesitate(&mut dice).await;
    loop {
        match clients.recorder.link_only(index, pair).await {
            Some(is_draft) => return is_draft,
            None => sleep(RETRY_AFTER).await,
        }
    }
}

/// Whether the link was withdrawn. `None` if it is too late, but an earlier try may have landed.
async fn withdraw(clients: &Clients, pair: [Patient; 2], mut dice: Dice) -> Option<bool> {
    hesitate(&mut dice).await;
    let mut is_first_try = true;
    loop {
        let site = clients.any_site(&mut dice);
        match clients.recorder.withdraw(site, pair).await {
            Ok(()) => return Some(true),
            Err(error) if error.status() == Some(409) => return is_first_try.then_some(false),
            Err(_) => is_first_try = false,
        }
        sleep(RETRY_AFTER).await;
    }
}
