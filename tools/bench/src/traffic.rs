//! Predictions, offered on a fixed schedule, from threads and connections that nothing else uses.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::future::join_all;
use tamsin_client::Client;
use tamsin_client::shapes::Prediction;
use tamsin_records::to_question;
use tamsin_testbed::Dice;
use tamsin_testbed::synth::Population;
use tamsin_testbed::synth::cumulative;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

const HISTORY_HOURS: usize = 24;

/// Few enough that each is asked many times of each version, so that the answers can be compared.
const QUESTIONS: usize = 256;

/// A prediction with no answer this long after it was due has failed. This also bounds those in
/// flight.
const TIMEOUT: Duration = Duration::from_secs(10);

const BURST_FACTOR: u32 = 10;
const BURST_MS_EACH_SECOND: u32 = 250;

/// Bodies of predictions, each with a day of one stay.
pub(super) struct Questions(pub Vec<Bytes>);

impl Questions {
    pub(super) fn new(population: &Population) -> Self {
        let stays = (0..)
            .map(|number| population.held_out(number))
            .filter(|stay| stay.rows.len() >= HISTORY_HOURS);
        let bodies =
            stays.map(|stay| to_question(&stay.rows[stay.rows.len() - HISTORY_HOURS..]).into());
        Self(bodies.take(QUESTIONS).collect())
    }
}

/// One prediction.
pub(super) struct Sample {
    /// Which site was asked.
    pub site: usize,
    pub question: usize,
    pub due: Instant,
    /// When the generator got to it; any delay until then is the generator's own.
    pub begun: Instant,
    /// When it had a connection to go out on.
    pub sent: Instant,
    pub ended: Instant,
    pub answer: Answer,
}

pub(super) enum Answer {
    Given(Prediction),
    Refused,
    Failed,
}

impl Sample {
    pub(super) fn prediction(&self) -> Option<&Prediction> {
        match &self.answer {
            Answer::Given(prediction) => Some(prediction),
            Answer::Refused | Answer::Failed => None,
        }
    }
}

/// A site, and a bound on our connections to it. Without one, a stall would set off a flood of
/// handshakes.
struct ConnectionPool {
    number: usize,
    site: Client,
    connections: Semaphore,
}

impl ConnectionPool {
    async fn ask(self: Arc<Self>, question: usize, body: Bytes, due: Instant) -> Sample {
        let begun = Instant::now();
        let mut sent = begun;
        let call = async {
            let _connection = self.connections.acquire().await;
            sent = Instant::now();
            self.site.predict_json(body).await
        };
        let answer = match tokio::time::timeout_at((due + TIMEOUT).into(), call).await {
            Ok(Ok(prediction)) => Answer::Given(prediction),
            Ok(Err(error)) if error.status() == Some(503) => Answer::Refused,
            Ok(Err(_)) | Err(_) => Answer::Failed,
        };
        Sample {
            site: self.number,
            question,
            due,
            begun,
            sent,
            ended: Instant::now(),
            answer,
        }
    }
}

#[derive(Default)]
struct Controls {
    bursting: AtomicBool,
    stopped: AtomicBool,
}

/// Predictions that flow until this is stopped or dropped.
pub(super) struct Traffic {
    controls: Arc<Controls>,
    pacer: Option<JoinHandle<Result<Vec<Sample>>>>,
}

impl Traffic {
    /// Starts `rate` predictions a second at the sites of these indices. By Zipf's law, the second
    /// gets half as many as the first, the third a third, and so on. Returns once the connections
    /// are open.
    pub(super) async fn start(
        dir: &Path,
        sites: &[usize],
        questions: Arc<Questions>,
        rate: u32,
    ) -> Result<Self> {
        let (clients, controls) = (Client::sites(dir)?, Arc::<Controls>::default());
        let weights: Vec<f32> = (1..=sites.len()).map(|rank| 1.0 / rank as f32).collect();
        let pool = |(&site, weight): (&usize, &f32)| {
            let connections = Semaphore::new(4 + (60.0 * weight) as usize);
            Arc::new(ConnectionPool {
                number: site,
                site: clients[site].clone(),
                connections,
            })
        };
        let pools = sites.iter().zip(&weights).map(pool).collect();
        let pacer = Pacer {
            pools,
            odds: cumulative(weights),
            questions,
            rate,
            controls: controls.clone(),
        };
        let (opened, open) = tokio::sync::oneshot::channel();
        let pacer = thread::spawn(move || {
            let threads = thread::available_parallelism()?.get().div_ceil(4);
            let runtime = Builder::new_multi_thread()
                .worker_threads(threads)
                .enable_all()
                .build()?;
            runtime.block_on(pacer.connect());
            _ = opened.send(());
            pacer.run(&runtime)
        });
        _ = open.await;
        Ok(Self {
            controls,
            pacer: Some(pacer),
        })
    }

    /// From now on, each second begins with a burst.
    pub(super) fn burst(&self) {
        self.controls.bursting.store(true, Ordering::Relaxed);
    }

    /// Waits for those in flight, and returns all in order of schedule.
    pub(super) async fn stop(mut self) -> Result<Vec<Sample>> {
        let pacer = self.pacer.take().expect("taken only here");
        drop(self);
        tokio::task::spawn_blocking(|| pacer.join())
            .await?
            .map_err(|_| anyhow!("the generator panicked"))?
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.controls.stopped.store(true, Ordering::Relaxed);
    }
}

struct Pacer {
    pools: Vec<Arc<ConnectionPool>>,
    odds: Vec<f32>,
    questions: Arc<Questions>,
    rate: u32,
    controls: Arc<Controls>,
}

impl Pacer {
    async fn connect(&self) {
        for pools in self.pools.chunks(16) {
            let each = pools.iter().flat_map(|pool| {
                (0..pool.connections.available_permits()).map(|_| pool.site.status())
            });
            join_all(each).await;
        }
    }

    /// Runs on a thread of its own, because tokio's timers are only good to a millisecond.
    fn run(self, runtime: &Runtime) -> Result<Vec<Sample>> {
        let (mut dice, mut due, mut bursting_since) = (Dice::new(&[]), Instant::now(), None);
        let (finished, samples) = std::sync::mpsc::channel();
        while self.rate > 0 && !self.controls.stopped.load(Ordering::Relaxed) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let (pool, question) = (
                self.pools[dice.weighted(&self.odds)].clone(),
                dice.below(self.questions.0.len()),
            );
            let (asked, finished) = (
                pool.ask(question, self.questions.0[question].clone(), due),
                finished.clone(),
            );
            runtime.spawn(async move { _ = finished.send(asked.await) });

            let in_burst = self.controls.bursting.load(Ordering::Relaxed)
                && (due - *bursting_since.get_or_insert(due)).subsec_millis()
                    < BURST_MS_EACH_SECOND;
            let rate = f64::from(self.rate) * f64::from(if in_burst { BURST_FACTOR } else { 1 });
            // Exponential gaps: clinicians do not take turns.
            due += Duration::from_secs_f64(-f64::from(1.0 - dice.unit()).ln() / rate);
        }
        drop(finished);
        let mut samples: Vec<Sample> = samples.into_iter().collect();
        samples.sort_by_key(|sample| sample.due);
        Ok(samples)
    }
}
