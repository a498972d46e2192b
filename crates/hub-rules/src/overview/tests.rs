//! Pages, counts and feeds of erasures.

use ed25519_dalek::{Signature, SigningKey};
use tamsin_protocol::{
    Commitment, Coverage, Digest, Entry, ErasureRequest, Event, Genesis, Layout, Manifest,
    ModelSpec, ShardHead, TrainingPlan,
};
use tamsin_transparency::Hash;

use super::*;

const HOUR_MS: Millis = 3_600_000;
const NOW_MS: u64 = 100 * HOUR_MS;
const AWAY: SiteId = SiteId(2);

/// Patient `n` is the `n`th of `requests`, which says in which hour it was accepted and who holds
/// the patient.
fn state(requests: &[(u64, &[u16])]) -> State {
    let spec = ModelSpec {
        learner: String::new(),
        seed: 0,
        features: String::new(),
        settings: String::new(),
        base: None,
    };
    let mut state = State::new(&Genesis {
        origin: "test".into(),
        sites: vec![SigningKey::from_bytes(&[1; 32]).verifying_key(); 2],
        plan: TrainingPlan {
            spec,
            layout: Layout {
                shards: 1,
                slices: 1,
            },
            budget: tamsin_protocol::Budget::WHOLE,
        },
        lease_ms: 5000,
        approvals: None,
    });
    state.apply(&Entry {
        time_ms: 0,
        events: [1, 2]
            .map(|site| Event::Vouch { site: SiteId(site) })
            .into(),
    });
    let commitment = Commitment {
        root: Hash::EMPTY,
        signature: Signature::from_bytes(&[0; 64]),
    };
    for (&(hour, holders), patient) in requests.iter().zip(0..) {
        let (pseudonym, accepted_ms) = (Pseudonym([patient; 16]), hour * HOUR_MS);
        let enrol = holders.iter().map(|&site| Event::Enrol {
            site: SiteId(site),
            pseudonyms: vec![pseudonym],
            commitment,
        });
        let erase = Event::Erase {
            site: SiteId(1),
            requests: vec![ErasureRequest::new(pseudonym, accepted_ms)],
            restored: false,
        };
        state.apply(&Entry {
            time_ms: accepted_ms + 10 * u64::from(patient),
            events: enrol.chain([erase]).collect(),
        });
    }
    state
}

fn mixed() -> State {
    state(&[
        (1, &[]),
        (2, &[1]),
        (28, &[2]),
        (29, &[1]),
        (40, &[1, 2]),
        (60, &[]),
        (70, &[1]),
        (99, &[2]),
    ])
}

fn overview(state: &State) -> Overview<'_> {
    Overview::new(state, NOW_MS, |site| if site == AWAY { 5000 } else { 4999 })
}

fn patients(statuses: Vec<ErasureStatus>) -> Vec<u8> {
    statuses
        .iter()
        .map(|status| status.pseudonym.0[0])
        .collect()
}

#[test]
fn every_page_is_a_window_on_overdue_then_blocked_then_open_then_complete() {
    let (state, whole) = (mixed(), [1, 2, 4, 7, 3, 6, 5, 0]);
    for offset in 0..10 {
        for limit in 0..10 {
            let (page, total) = overview(&state).page(offset as u64, limit as u32);
            assert_eq!(
                (patients(page), total),
                (whole.into_iter().skip(offset).take(limit).collect(), 8)
            );
        }
    }
    assert_eq!(overview(&state).page(u64::MAX, u32::MAX).0, []);
}

#[test]
fn the_network_counts_what_waits_and_for_whom() {
    let Network {
        backlog,
        blocked,
        sites,
        waits,
        ..
    } = overview(&mixed()).network();
    assert_eq!(
        (backlog.open, backlog.overdue, backlog.complete, blocked),
        (6, 2, 2, 3)
    );
    assert_eq!(
        sites
            .iter()
            .map(|site| (site.away, site.owed))
            .collect::<Vec<_>>(),
        [(false, 4), (true, 3)]
    );
    let busy = waits.iter().filter(|period| period.completed > 0);
    assert_eq!(
        busy.map(|period| (period.from_ms / HOUR_MS, period.longest_ms))
            .collect::<Vec<_>>(),
        [(0, 0), (60, 50)]
    );
}

#[test]
fn a_feed_gives_each_erasure_once() {
    let state = mixed();
    for (feed, expected) in [
        (Feed::Complete, vec![0, 5]),
        (Feed::OpenFor(48 * HOUR_MS), vec![1, 2, 3, 4]),
    ] {
        let (mut seen, mut bookmark) = (Vec::new(), None);
        while let (statuses, reached @ Some(_)) = overview(&state).feed(feed, bookmark, 1) {
            seen.extend(patients(statuses));
            bookmark = reached;
        }
        assert_eq!(seen, expected);
    }
}

#[test]
fn a_bookmark_from_another_history_skips_nothing() {
    let (_, bookmark) = overview(&mixed()).feed(Feed::Complete, None, 10);
    let other = state(&[(1, &[]), (2, &[]), (3, &[])]);
    assert_eq!(
        patients(overview(&other).feed(Feed::Complete, bookmark, 10).0),
        [0, 1, 2]
    );
}

#[test]
fn shards_that_all_roll_back_are_not_taken_for_whole() {
    let manifest = |lengths: [u32; 3]| Manifest {
        spec: Digest::default(),
        shards: lengths
            .map(|slices| ShardHead {
                slices,
                checkpoint: Digest::default(),
            })
            .into(),
        slices: 4,
        ..Manifest::default()
    };
    let whole = Coverage::of(&manifest([4, 4, 4]));
    let rolled_back = Coverage::of(&manifest([3, 3, 0]));
    assert_eq!((whole.whole_shards, whole.partial_shards), (3, 0));
    assert_eq!(
        (rolled_back.whole_shards, rolled_back.partial_shards),
        (0, 2)
    );
    assert_eq!((whole.share(), rolled_back.share()), (1.0, 0.5));
}
