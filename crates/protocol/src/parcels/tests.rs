//! Fetchers that share one narrow line, and peers that lack or spoil parcels.

use super::fetcher::WrongPiece;
use super::*;
use crate::Millis;

const ROUND_TRIP_MS: Millis = 40;

fn parcels(count: u32, bytes: usize) -> Parcels {
    let parcel = |number: u32| {
        let sealed = Bytes::from(number.to_le_bytes().repeat(bytes / 4));
        (Parcel::of(SiteId(1), &sealed), sealed)
    };
    (0..count).map(parcel).collect()
}

fn wanting(parcels: &Parcels) -> Fetcher {
    let mut fetcher = Fetcher::default();
    fetcher.want(parcels.keys().copied());
    fetcher
}

/// So many sites fetch all of `held` through one line. Returns the share of the time that the line
/// was busy, and for each millisecond how long another message would have queued, in order of length.
fn share_a_line(sites: usize, held: &Parcels, bytes_a_ms: f64) -> (f64, Vec<f64>) {
    let mut sites = Vec::from_iter((0..sites).map(|_| (wanting(held), None)));
    let (mut missing, mut now) = (sites.len() * held.len(), 0);
    let (mut free_at, mut busy_ms, mut queues_ms) = (0.0_f64, 0.0, Vec::new());
    while missing > 0 {
        for (fetcher, answer) in &mut sites {
            if let Some((_, pieces)) = answer.take_if(|(due, _): &mut (_, Vec<_>)| *due <= now) {
                missing -= fetcher.receive(now, &pieces).unwrap().len();
            }
            if let Some(fetch) = fetcher.next(now) {
                let pieces = fetch.answer(|parcel| held.get(parcel));
                let bytes: usize = pieces.iter().map(|piece| piece.bytes.len()).sum();
                busy_ms += bytes as f64 / bytes_a_ms;
                free_at = free_at.max(now as f64) + bytes as f64 / bytes_a_ms;
                *answer = Some((free_at as Millis + ROUND_TRIP_MS, pieces));
            }
        }
        queues_ms.push((free_at - now as f64).max(0.0));
        now += 1;
    }
    queues_ms.sort_by(f64::total_cmp);
    (busy_ms / now as f64, queues_ms)
}

#[test]
fn members_use_much_of_a_line_and_keep_its_queue_short() {
    for (sites, mbit_a_second, held, busy_share_min) in [
        (40, 50.0, parcels(200, 5_000), 0.9),
        (40, 50.0, parcels(1, 1 << 20), 0.9),
        (400, 50.0, parcels(40, 5_000), 0.9),
        (1, 1.0, parcels(1, 1 << 20), 0.3),
    ] {
        let (busy_share, queues_ms) = share_a_line(sites, &held, mbit_a_second * 125.0);
        let queue_ms = queues_ms[queues_ms.len() * 2 / 3];
        assert!(
            busy_share > busy_share_min && queue_ms < 70.0,
            "with {sites} sites the line is busy for {busy_share}, and its queue is {queue_ms} ms"
        );
    }
}

#[test]
fn parcels_that_the_peer_lacks_hold_up_no_others() {
    let all = parcels(100, 20_000);
    let held: Parcels = all.clone().into_iter().step_by(10).collect();
    let (mut fetcher, mut arrived) = (wanting(&all), Parcels::new());
    for now in 0..1_000 {
        if let Some(fetch) = fetcher.next(now) {
            let pieces = fetch.answer(|parcel| held.get(parcel));
            arrived.extend(fetcher.receive(now, &pieces).unwrap());
        }
    }
    assert!(arrived == held);
}

#[test]
fn other_bytes_than_those_asked_for_are_refused_and_fetched_again() {
    let held = parcels(1, 100);
    let piece = |place, bytes: Vec<u8>| Piece {
        place,
        bytes: bytes.into(),
    };
    let mut fetcher = wanting(&held);
    assert_eq!(
        fetcher.receive(0, &[]),
        Err(WrongPiece),
        "nothing was asked"
    );
    fetcher.next(0).unwrap();
    fetcher.receive(0, &[]).unwrap();
    for wrong in [
        piece(0, vec![1; 100]),
        piece(0, vec![0; 101]),
        piece(1, vec![0; 100]),
    ] {
        fetcher.next(1).unwrap();
        assert_eq!(fetcher.receive(0, &[wrong]), Err(WrongPiece));
    }
    let pieces = fetcher.next(0).unwrap().answer(|parcel| held.get(parcel));
    assert_eq!(fetcher.receive(0, &pieces), Ok(held));
}

#[test]
fn a_greedy_fetch_gets_a_bounded_answer() {
    let held = parcels(1, 1 << 20);
    let parcel = *held.keys().next().unwrap();
    let fetch = Fetch {
        wanted: [(parcel, usize::MAX), (parcel, 0)].repeat(1_000),
        bytes: usize::MAX,
    };
    let pieces = fetch.answer(|parcel| held.get(parcel));
    let bytes: usize = pieces.iter().map(|piece| piece.bytes.len()).sum();
    assert_eq!(bytes, FETCH_BYTES_MAX);
}
