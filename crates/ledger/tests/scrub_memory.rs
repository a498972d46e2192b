//! How much memory the scrub takes. The test measures its own process, so it has a program to
//! itself.
#![allow(clippy::unwrap_used, reason = "a test")]

use std::time::Duration;

use tamsin_ledger::{Backend, Settings};

const ENTRY_BYTES: usize = 64 << 10;
const ENTRIES: u64 = 192;

fn peak_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let (_, rest) = status.split_once("VmHWM:").unwrap();
    let kilobytes = rest.split_whitespace().next().unwrap();
    1024 * kilobytes.parse::<u64>().unwrap()
}

#[tokio::test]
async fn the_scrub_never_has_a_whole_segment_in_memory() {
    let dir = tempfile::tempdir().unwrap();
    let settings = Settings {
        dir: dir.path().into(),
        backend: Backend::Embedded,
    };
    let ledger = tamsin_ledger::open(settings).await.unwrap();
    let entry = bytes::Bytes::from(vec![7; ENTRY_BYTES]);
    ledger.append(1, entry.clone()).await.unwrap();
    let before = peak_bytes();
    for log_index in 2..=ENTRIES {
        ledger.append(log_index, entry.clone()).await.unwrap();
    }

    // The pass that is under way may have begun before the last entry.
    let passes = ledger.integrity().passes;
    while ledger.integrity().passes < passes + 2 {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let grown = peak_bytes() - before;
    assert!(
        grown < ENTRIES * ENTRY_BYTES as u64 / 2,
        "the process grew by {grown} bytes"
    );
}
