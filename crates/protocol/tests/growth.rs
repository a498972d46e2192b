//! What a state keeps in memory of entries that erase nobody. The test measures its own process, so
//! it has a program to itself.
#![allow(clippy::unwrap_used, reason = "a test")]

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use tamsin_protocol::*;
use tamsin_transparency::{Shelf, Ticket, shelving_while_reading, verify_consistency};

const ENTRIES: LogIndex = 150_000;

struct Scratch(File);

impl Shelf for Scratch {
    fn put(&self, page: &[u8]) -> Option<Ticket> {
        let end = self.0.metadata().unwrap().len();
        let record = [&page.len().to_le_bytes()[..], page].concat();
        self.0.write_all_at(&record, end).ok().map(|()| end)
    }

    fn get(&self, ticket: Ticket) -> Vec<u8> {
        let mut length = [0; 8];
        self.0.read_exact_at(&mut length, ticket).unwrap();
        let mut page = vec![0; usize::from_le_bytes(length)];
        self.0.read_exact_at(&mut page, ticket + 8).unwrap();
        page
    }
}

fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let (_, rest) = status.split_once("RssAnon:").unwrap();
    1024 * rest
        .split_whitespace()
        .next()
        .unwrap()
        .parse::<u64>()
        .unwrap()
}

fn name(log_index: LogIndex) -> Digest {
    Digest::of("test", &[&log_index.to_le_bytes()])
}

/// Each entry is a version in which the only site has a new contribution.
fn grown(shelf: Option<&Arc<dyn Shelf>>) -> State {
    let spec = ModelSpec {
        learner: "any".into(),
        seed: 0,
        features: String::new(),
        settings: String::new(),
        base: None,
    };
    let (shards, slices) = (1, 1);
    let mut state = State::new(&Genesis {
        origin: "test".into(),
        sites: vec![SigningKey::from_bytes(&[1; 32]).verifying_key()],
        plan: TrainingPlan {
            spec,
            layout: Layout { shards, slices },
            budget: Budget::WHOLE,
        },
        lease_ms: 1,
        approvals: None,
    });
    for log_index in 1..=ENTRIES {
        let contribution = Some((name(log_index), &Manifest::default()));
        let publication = Publication {
            name: name(log_index),
            changes: vec![SlotChange::new(SiteId(1), Slot::default(), 0, contribution)],
        };
        state.apply(&Entry {
            time_ms: 10 * log_index,
            events: vec![Event::Publish(publication)],
        });
        shelf.inspect(|shelf| state.shelve(shelf));
    }
    state
}

#[test]
fn old_entries_take_hardly_any_memory_and_their_versions_and_proofs_are_still_to_be_had() {
    let shelf: Arc<dyn Shelf> = Arc::new(Scratch(tempfile::tempfile().unwrap()));
    let before = resident_bytes();
    let shelved = grown(Some(&shelf));
    let bytes_each = resident_bytes().saturating_sub(before) / ENTRIES;
    assert!(bytes_each < 60, "an entry takes {bytes_each} bytes");

    let whole = grown(None);
    let snapshot = postcard::to_stdvec(&shelved).unwrap();
    assert!(snapshot == postcard::to_stdvec(&whole).unwrap());
    let reread = shelving_while_reading(&shelf, || postcard::from_bytes(&snapshot).unwrap());
    let head = whole.head();
    for state in [shelved, reread] {
        assert_eq!(state.version(name(0)), None);
        for old in (1..=ENTRIES).step_by(127) {
            assert_eq!(state.version(name(old)), Some(vec![(SiteId(1), name(old))]));
            assert_eq!(state.time_ms(old), Some(10 * old));
            let (root, proof) = (
                whole.tree().root_at(old),
                state.tree().consistency(old, ENTRIES),
            );
            assert!(verify_consistency(old, root, head.size, head.root, &proof));
        }
    }
}
