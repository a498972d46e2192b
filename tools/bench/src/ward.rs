//! Measures `tamsin ward`: its memory, and how long a result takes to reach the page.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tamsin_client::shapes::Timestamp;
use tamsin_client::{Client, eventually};
use tamsin_records::Row;
use tamsin_testbed::synth::{self, Population, cumulative};
use tamsin_testbed::{Cluster, Dice, PATIENCE, complete, erase, load_population};
use tamsin_ward::shapes::Board;
use tamsin_ward::synthetic::{Occupant, Sender};
use tokio::time::sleep;

/// The pause of the ward's page between two requests.
const PAGE_PAUSE: Duration = Duration::from_millis(400);
const TRAINING_RECORDS: u64 = 100_000;
const HEART_RATE: usize = 0;

/// The load.
pub struct Load {
    /// How many stays are in progress.
    pub beds: usize,
    /// How long each has lasted.
    pub hours: usize,
    /// In all. Every tenth bed sends ten times as many as each other one.
    pub messages_a_second: u64,
    /// Each waits for an acknowledgement before it sends the next message.
    pub connections: usize,
    /// For how long results are sent.
    pub duration: Duration,
    /// How many patients are erased meanwhile, one after another. Every hundredth is in a bed.
    pub storm: u32,
}

/// What has been sent for one bed since its history.
#[derive(Default)]
struct Sent {
    /// The times of the results that the page has not shown yet.
    unseen: VecDeque<Timestamp>,
    newest: Option<Row>,
}

struct Bed {
    occupant: Occupant,
    sent: Mutex<Sent>,
}

impl Bed {
    /// A synthetic stay is repeated until it has `hours` rows, and one more for the present hour.
    fn new(population: &Population, number: usize, hours: usize) -> Self {
        let mut stay = population.held_out(number as u32);
        let repeated = (1..).zip(stay.rows.iter().cycle()).take(hours + 1);
        stay.rows = repeated
            .map(|(hour, row)| Occupant::as_sent(&Row { hour, ..*row }))
            .collect();
        Self {
            occupant: Occupant::new(number, stay, hours),
            sent: Mutex::default(),
        }
    }

    fn sent(&self) -> MutexGuard<'_, Sent> {
        self.sent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Runs the load against a new ward of a running federation. Fails if any bed's risk is not the
/// site's for the same hours, before or after the ward is killed.
pub async fn measure(cluster: &Cluster, load: &Load) -> Result<Value> {
    ensure!(
        load.connections <= load.beds,
        "there must be a bed for each connection"
    );
    let population = Arc::new(Population::new(synth::Settings::new(1, TRAINING_RECORDS)));
    ensure!(
        load.storm <= population.patients() / 2,
        "a storm may erase at most {} patients",
        population.patients() / 2
    );
    load_population(cluster.sites(), &population, |_| {}).await?;
    cluster.settle_among(cluster.sites()).await?;
    let ward = cluster.start_ward().await?;
    let beds =
        Vec::from_iter((0..load.beds).map(|number| Bed::new(&population, number, load.hours)));
    let by_id = HashMap::from_iter(
        beds.iter()
            .map(|bed| (bed.occupant.stay.patient.expose(), bed)),
    );

    let began = Instant::now();
    let feeds = try_join_all((0..load.connections).map(async |connection| {
        let own = Vec::from_iter(beds.iter().skip(connection).step_by(load.connections));
        let mut sender = Sender::connect(ward.feed).await?;
        for bed in &own {
            bed.occupant.admit(&mut sender, load.hours).await?;
        }
        anyhow::Ok((sender, own))
    }))
    .await?;
    let backlog_a_second = (load.beds * (load.hours + 1)) as f64 / began.elapsed().as_secs_f64();
    check_risks(cluster, &scored(&ward.page).await?, &by_id).await?;

    let (start, began) = (Timestamp::now(), Instant::now());
    let total = load.messages_a_second * load.duration.as_millis() as u64 / 1000;
    let sending = async {
        let feeds = (0..).zip(feeds).map(|(first, (sender, own))| {
            let numbers = (first..total).step_by(load.connections);
            send(
                sender,
                own,
                numbers.map(|number| Timestamp(start.0 + number * 1000 / load.messages_a_second)),
            )
        });
        anyhow::Ok((try_join_all(feeds).await?.concat(), began.elapsed()))
    };
    let ((acknowledged, elapsed), shown, ()) = tokio::try_join!(
        sending,
        watch(&ward.page, &by_id, total),
        storm(cluster, &population, &beds, load)
    )?;
    follow_version(
        &ward.page,
        cluster.settle_among(cluster.sites()).await?.to_string(),
    )
    .await?;
    check_risks(cluster, &scored(&ward.page).await?, &by_id).await?;
    let peak_megabytes = peak_memory_megabytes(cluster)?;

    cluster.kill("ward");
    let began = Instant::now();
    let ward = cluster.start_ward().await?;
    let board = scored(&ward.page).await?;
    let restart = began.elapsed();
    check_risks(cluster, &board, &by_id).await?;
    Ok(json!({
        "beds": load.beds,
        "erased": load.storm,
        "messages": total,
        "messages_a_second": (total as f64 / elapsed.as_secs_f64()).round(),
        "backlog_messages_a_second": backlog_a_second.round(),
        "acknowledged_ms": percentiles(acknowledged),
        "on_page_ms": percentiles(shown),
        "peak_memory_mb": peak_megabytes.max(peak_memory_megabytes(cluster)?),
        "restart_until_scored_ms": restart.as_millis(),
    }))
}

/// Sends a result at each of `times`, and returns how long after it each was acknowledged. A result
/// bears the time at which it was due, so a ward that holds the sender up is charged for that.
async fn send(
    mut sender: Sender,
    beds: Vec<&Bed>,
    times: impl Iterator<Item = Timestamp>,
) -> Result<Vec<u64>> {
    let weights = cumulative((0..beds.len()).map(|index| if index % 10 == 0 { 10.0 } else { 1.0 }));
    let (mut dice, mut waits) = (Dice::new(&[beds[0].occupant.bed as u64]), Vec::new());
    for time in times {
        sleep(Duration::from_millis(
            time.0.saturating_sub(Timestamp::now().0),
        ))
        .await;
        let bed = beds[dice.weighted(&weights)];
        let mut row = *bed.occupant.stay.rows.last().context("a stay has no row")?;
        row.values[HEART_RATE] = dice.between(50.0, 150.0).round();
        bed.sent().unseen.push_back(time);
        bed.sent().newest = Some(row);
        sender.send(&bed.occupant.results(&row, time)).await?;
        waits.push(Timestamp::now().0.saturating_sub(time.0));
    }
    Ok(waits)
}

/// Erases patients at an even pace for as long as results are sent.
async fn storm(
    cluster: &Cluster,
    population: &Population,
    beds: &[Bed],
    load: &Load,
) -> Result<()> {
    let (began, mut ids) = (tokio::time::Instant::now(), Vec::new());
    for number in 0..load.storm {
        tokio::time::sleep_until(began + load.duration * number / load.storm).await;
        let patient = match number % 100 {
            0 => beds[number as usize / 100 % beds.len()]
                .occupant
                .stay
                .patient
                .clone(),
            _ => population.id(number),
        };
        ids.extend(erase(cluster.site(1), &[patient]).await?);
    }
    complete(cluster.site(1), &ids).await.map(drop)
}

/// Waits until every bed has been scored by this version, which a quiet one is within a minute.
async fn follow_version(page: &Client, version: String) -> Result<()> {
    let patience = PATIENCE + Duration::from_secs(60);
    eventually("every bed to follow the model", patience, || async {
        sleep(PAGE_PAUSE).await;
        let board: Board = page.get("/v1/beds").await?;
        let mut versions = board.beds.iter().map(|bed| bed.model_version.as_ref());
        ensure!(versions.all(|its| its == Some(&version)), "some have not");
        Ok(())
    })
    .await
}

/// Asks as often as the page does, but for every bed. Returns how long each result took to be a part
/// of a risk that was shown.
async fn watch(page: &Client, beds: &HashMap<&str, &Bed>, total: u64) -> Result<Vec<u64>> {
    let (mut waits, mut progressed) = (Vec::new(), Instant::now());
    while (waits.len() as u64) < total {
        sleep(PAGE_PAUSE).await;
        let board: Board = page.get("/v1/beds").await?;
        let now = Timestamp::now();
        for shown in board.beds.iter().filter(|shown| shown.risk.is_some()) {
            let mut sent = beds[shown.patient_id.as_str()].sent();
            while let Some(time) = sent
                .unseen
                .pop_front_if(|time| Some(*time) <= shown.data_as_of)
            {
                waits.push(now.0.saturating_sub(time.0));
                progressed = Instant::now();
            }
        }
        ensure!(
            progressed.elapsed() < PATIENCE,
            "some results never reached the page"
        );
    }
    Ok(waits)
}

/// The board, once every bed has a risk and two looks in a row agree.
async fn scored(page: &Client) -> Result<Board> {
    eventually("every bed to be scored", PATIENCE, || async {
        let first: Board = page.get("/v1/beds").await?;
        ensure!(first.unknown == 0, "{} are not", first.unknown);
        sleep(PAGE_PAUSE).await;
        let second: Board = page.get("/v1/beds").await?;
        let risks = |board: &Board| Vec::from_iter(board.beds.iter().map(|bed| bed.risk));
        ensure!(risks(&first) == risks(&second), "risks are still changing");
        Ok(second)
    })
    .await
}

async fn check_risks(cluster: &Cluster, board: &Board, beds: &HashMap<&str, &Bed>) -> Result<()> {
    ensure!(
        board.beds.len() == beds.len(),
        "the page has {} beds",
        board.beds.len()
    );
    for shown in &board.beds {
        let bed = beds[shown.patient_id.as_str()];
        let mut rows = bed.occupant.stay.rows.clone();
        rows.pop();
        rows.extend(bed.sent().newest);
        rows.retain(Row::is_measured);
        let expected = tamsin_client::retry(PATIENCE, || cluster.site(1).predict(&rows))
            .await?
            .risk;
        ensure!(
            shown.risk == Some(expected),
            "bed {} shows {:?}, and the site gives {expected}",
            bed.occupant.bed,
            shown.risk
        );
    }
    Ok(())
}

fn peak_memory_megabytes(cluster: &Cluster) -> Result<u64> {
    let process = cluster.pid("ward").context("the ward is not running")?;
    let status = std::fs::read_to_string(format!("/proc/{process}/status"))?;
    let mut words = status
        .split_whitespace()
        .skip_while(|word| *word != "VmHWM:");
    let kibibytes: u64 = words.nth(1).context("the ward has ended")?.parse()?;
    Ok(kibibytes * 1024 / 1_000_000)
}

fn percentiles(mut waits: Vec<u64>) -> Value {
    waits.sort_unstable();
    let at = |percent: usize| waits.get(waits.len() * percent / 100);
    json!({"p50": at(50), "p99": at(99), "max": waits.last()})
}
