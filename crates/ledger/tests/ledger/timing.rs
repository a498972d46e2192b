//! Measurements, not checks:
//! `cargo test --release -p tamsin-ledger timing -- --ignored --nocapture`.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::hubs::{Hubs, large_entry, until};

const ROUNDS: usize = 9;

/// Appends one entry of 2 kB, and says how long that took.
async fn timed(hubs: &Hubs, hub: usize, length: &mut usize) -> Duration {
    let start = Instant::now();
    hubs.append(hub, *length, &[large_entry(2_000)]).await;
    *length += 1;
    start.elapsed()
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100];
    println!(
        "{what}: p50 {:.1?}, p99 {:.1?}, longest {:.1?} of {}",
        at(50),
        at(99),
        at(100),
        times.len()
    );
}

/// The writing hub's member, which leads etcd by then, is killed or frozen, and the next hub
/// writes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn appends_and_the_stall_when_the_leader_is_lost() {
    let (mut hubs, mut length) = (Hubs::with_members(3).await, 0);
    let (mut appends, mut stalls) = (Vec::new(), Vec::new());
    for round in 0..ROUNDS {
        let (writer, start) = (round % 3, Instant::now());
        while start.elapsed() < Duration::from_secs(6) {
            let took = timed(&hubs, writer, &mut length).await;
            appends.extend((start.elapsed() > Duration::from_secs(4)).then_some(took));
        }
        if round % 2 == 0 {
            hubs.signal_member(writer, Signal::STOP);
        } else {
            hubs.stop(writer).await;
        }
        let next = (writer + 1) % 3;
        stalls.push(timed(&hubs, next, &mut length).await);
        hubs.stop(writer).await;
        until("the loss is noticed", async || {
            (hubs.get(next).voting() == 2).then_some(())
        })
        .await;
        hubs.start_all().await;
    }
    report("append", appends);
    report("stall", stalls);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn appends_at_a_lone_hub() {
    let (hubs, mut length, mut appends) = (Hubs::embedded().await, 0, Vec::new());
    while length < 2_000 {
        appends.push(timed(&hubs, 0, &mut length).await);
    }
    report("append", appends);
}
