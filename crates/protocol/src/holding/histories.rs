//! Random histories of one patient, in which the disk and the ledger each go back to any earlier
//! copy of themselves, also to one from a history that was since abandoned.

use std::collections::{BTreeMap, BTreeSet};

use super::{Corrections, Holding, Load, RowHash};
use crate::Digest;

const HISTORIES: u64 = 50_000;
const STEPS: usize = 30;
const SECRET: [u8; 32] = [7; 32];

#[derive(Clone, Default)]
struct Disk {
    /// A value for each hour.
    rows: BTreeMap<u32, u8>,
    notes: Option<(Holding, Corrections)>,
}

#[derive(Clone, Default)]
struct Ledger {
    holding: Holding,
    /// Every hour that was acknowledged in this ledger's history.
    hours: BTreeSet<u32>,
}

impl Disk {
    fn hashes(&self) -> Vec<RowHash> {
        let hash = |(&hour, &value): (&u32, &u8)| {
            let digest = Digest::of("test", &[&[value], &hour.to_le_bytes()]);
            RowHash {
                stay: 1 << 64,
                hour,
                hash: u128::from_le_bytes(*digest.0.first_chunk().unwrap()),
            }
        };
        self.rows.iter().map(hash).collect()
    }

    fn holding(&self) -> Holding {
        self.notes.clone().unwrap_or_default().0
    }
}

/// What happened at any step of a history.
#[derive(Default)]
struct Seen {
    silent_loss: bool,
    alarm: bool,
}

fn play(seed: u64, disk_goes_back: bool) -> Seen {
    let mut dice = blake3::Hasher::new()
        .update(&seed.to_le_bytes())
        .finalize_xof();
    let mut below = |bound: usize| {
        let mut bytes = [0; 4];
        dice.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % bound
    };
    let (mut disk, mut ledger, mut run) = (Disk::default(), Ledger::default(), 1);
    let (mut disks, mut ledgers) = (vec![disk.clone()], vec![ledger.clone()]);
    let mut seen = Seen::default();
    for _ in 0..STEPS {
        match below(10) {
            0..=3 => {
                let (before, hour) = (disk.hashes(), below(8) as u32);
                disk.rows.insert(hour, below(2) as u8);
                let load = Load {
                    run,
                    confirmed: Some(ledger.holding.clone()),
                    last: disk.notes.take(),
                    before: &before,
                    after: &disk.hashes(),
                    ..Load::default()
                };
                disk.notes = Some(load.holding());
                ledger.hours.insert(hour);
            }
            4 => run += 1,
            5 => disks.push(disk.clone()),
            6 => ledgers.push(ledger.clone()),
            7 | 8 => {
                if disk_goes_back {
                    disk = disks[below(disks.len())].clone();
                }
                run += 1;
            }
            _ => {
                ledger = ledgers[below(ledgers.len())].clone();
                // The site may have stayed up meanwhile.
                run += below(2) as u64;
            }
        }
        let held = disk.holding();
        if held.supersedes(&ledger.holding) {
            ledger.holding = held.seal(&SECRET).open(&SECRET);
        }
        let is_alarmed = held.lacks(&ledger.holding);
        let has_lost = ledger
            .hours
            .iter()
            .any(|hour| !disk.rows.contains_key(hour));
        seen.silent_loss |= has_lost && !is_alarmed;
        seen.alarm |= is_alarmed;
    }
    seen
}

#[test]
fn no_loss_is_silent_whatever_copies_the_disk_and_the_ledger_go_back_to() {
    let silent = (0..HISTORIES).find(|&seed| play(seed, true).silent_loss);
    assert_eq!(silent, None);
}

#[test]
fn a_disk_that_never_goes_back_is_not_doubted_whatever_the_ledger_goes_back_to() {
    let alarmed = (0..HISTORIES).find(|&seed| play(seed, false).alarm);
    assert_eq!(alarmed, None);
}
