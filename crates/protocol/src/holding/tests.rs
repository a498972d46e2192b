//! The rule, against a model that remembers every row that was ever acknowledged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::Digest;

/// A stay and an hour.
type Key = (u8, u32);
type Rows = BTreeMap<Key, u8>;

#[derive(Clone, Default)]
struct Disk {
    rows: Rows,
    notes: Option<(Holding, Corrections)>,
    /// Replaced by a load that got no reply, with that load's number. It may take effect at any
    /// time, but only once.
    overtaken: BTreeSet<(Key, u8, usize)>,
}

#[derive(Clone, Debug)]
enum Step {
    Load(Rows),
    /// Reaches the disk, and perhaps later the ledger.
    Write(Rows),
    /// The ledger takes one of those writes.
    Confirm(usize),
    Restart,
    Backup,
    Restore(usize),
    Wipe,
    Rot,
}

/// One patient at one site.
#[derive(Default)]
struct World {
    disk: Disk,
    backups: Vec<Disk>,
    run: u64,
    ledger: Holding,
    /// What the ledger had when the process began, which is the oldest news that a load can have.
    welcome: Holding,
    unconfirmed: Vec<Holding>,
    /// Of a frame that this process found damaged.
    remembered: Option<Holding>,
    /// The model: acknowledged rows, until a load replaces them on a disk that has them.
    due: BTreeSet<(Key, u8)>,
    /// Every hour that was ever acknowledged, whatever has replaced its value since.
    hours: BTreeSet<Key>,
    writes: usize,
    /// Of [`Disk::overtaken`], what an acknowledged load has put back. A backup that undoes that
    /// has lost a row.
    spent: BTreeSet<(Key, u8, usize)>,
}

fn hashes(rows: &Rows) -> Vec<RowHash> {
    let hash = |(&(stay, hour), &value): (&Key, &u8)| {
        let digest = Digest::of("test", &[&[stay, value], &hour.to_le_bytes()]);
        let hash = u128::from_le_bytes(*digest.0.first_chunk().unwrap());
        RowHash {
            stay: u128::from(stay) << 64,
            hour,
            hash,
        }
    };
    rows.iter().map(hash).collect()
}

fn stay(stay: u8, hours: impl IntoIterator<Item = u32>, value: u8) -> Rows {
    hours
        .into_iter()
        .map(|hour| ((stay, hour), value))
        .collect()
}

impl World {
    fn after(steps: impl IntoIterator<Item = Step>) -> Self {
        let mut world = Self::default();
        steps.into_iter().for_each(|step| world.take(step));
        world
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Load(rows) => {
                let holding = self.write(&rows, self.ledger.clone(), false);
                self.confirm(holding);
                self.spent.extend(
                    self.disk
                        .overtaken
                        .iter()
                        .filter(|(key, old, _)| rows.get(key) == Some(old)),
                );
                self.hours.extend(rows.keys());
                self.due.extend(rows);
            }
            Step::Write(rows) => {
                let is_replaced =
                    |(key, old): &(Key, u8)| rows.get(key).is_some_and(|new| new != old);
                let replaced = self.disk.rows.clone().into_iter().filter(is_replaced);
                self.disk
                    .overtaken
                    .extend(replaced.map(|(key, old)| (key, old, self.writes)));
                self.writes += 1;
                let holding = self.write(&rows, self.welcome.clone(), false);
                self.unconfirmed.push(holding);
            }
            Step::Confirm(index) => {
                self.confirm(self.unconfirmed.get(index).cloned().unwrap_or_default())
            }
            Step::Restart => self.restart(self.disk.clone()),
            Step::Backup => self.backups.push(self.disk.clone()),
            Step::Restore(index) => {
                self.restart(self.backups.get(index).cloned().unwrap_or_default())
            }
            Step::Wipe => self.restart(Disk::default()),
            Step::Rot => {
                let notes = std::mem::take(&mut self.disk).notes;
                self.remembered = notes.map(|(holding, _)| holding).or(self.remembered.take());
            }
        }
        let is_held = |&(key, value): &(Key, u8)| {
            self.disk.rows.get(&key) == Some(&value)
                || self
                    .disk
                    .overtaken
                    .difference(&self.spent)
                    .any(|it| (it.0, it.1) == (key, value))
        };
        let is_whole = self.due.iter().all(is_held)
            && self.hours.iter().all(|it| self.disk.rows.contains_key(it));
        assert!(
            self.is_missing() || is_whole,
            "acknowledged rows are lost silently"
        );
    }

    fn write(&mut self, rows: &Rows, confirmed: Holding, write_off: bool) -> Holding {
        let before = hashes(&self.disk.rows);
        for (&key, &value) in rows {
            if let Some(old) = self
                .disk
                .rows
                .insert(key, value)
                .filter(|&old| old != value)
            {
                self.due.remove(&(key, old));
            }
        }
        let last = self.disk.notes.take().or(self
            .remembered
            .clone()
            .map(|holding| (holding, Corrections::default())));
        let (run, confirmed, after) = (self.run, Some(confirmed), hashes(&self.disk.rows));
        self.disk
            .notes
            .insert(
                Load {
                    run,
                    confirmed,
                    last,
                    before: &before,
                    after: &after,
                    write_off,
                    ..Load::default()
                }
                .holding(),
            )
            .0
            .clone()
    }

    fn confirm(&mut self, holding: Holding) {
        if holding.supersedes(&self.ledger) {
            self.ledger = holding.seal(&[7; 32]).open(&[7; 32]);
            assert_eq!(self.ledger, holding);
        }
    }

    fn restart(&mut self, disk: Disk) {
        (self.disk, self.run, self.remembered, self.unconfirmed) =
            (disk, self.run + 1, None, Vec::new());
        self.confirm(self.on_disk());
        self.welcome = self.ledger.clone();
    }

    fn on_disk(&self) -> Holding {
        self.disk
            .notes
            .as_ref()
            .map(|(holding, _)| holding.clone())
            .unwrap_or_default()
    }

    fn is_missing(&self) -> bool {
        self.on_disk().lacks(&self.ledger)
    }
}

fn rows(values: Range<u8>) -> impl Strategy<Value = Rows> {
    proptest::collection::btree_map((0..2_u8, 0..3_u32), values, 1..5)
}

fn harmless_step(values: Range<u8>) -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => rows(values.clone()).prop_map(Step::Load),
        2 => rows(values).prop_map(Step::Write),
        1 => (0..3_usize).prop_map(Step::Confirm),
        1 => Just(Step::Restart),
        2 => Just(Step::Backup),
    ]
}

fn loss() -> impl Strategy<Value = Step> {
    prop_oneof![3 => (0..3_usize).prop_map(Step::Restore), 1 => Just(Step::Wipe), 1 => Just(Step::Rot)]
}

fn any_steps() -> impl Strategy<Value = Vec<Step>> {
    vec(prop_oneof![3 => harmless_step(0..2), 1 => loss()], 0..30)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn no_loss_is_silent_and_an_operator_can_write_any_off(steps in any_steps()) {
        let mut world = World::after(steps);
        let holding = world.write(&Rows::new(), world.ledger.clone(), true);
        world.confirm(holding);
        prop_assert!(!world.is_missing());
    }

    #[test]
    fn a_disk_that_loses_nothing_is_never_doubted(steps in vec(harmless_step(0..3), 0..30)) {
        let mut world = World::default();
        for step in steps {
            world.take(step);
            prop_assert!(!world.is_missing());
        }
    }

    #[test]
    fn a_resend_in_any_pieces_makes_up_for_three_losses(
        eras in vec((vec(harmless_step(0..1), 0..6), loss()), 1..=LOSSES_MAX),
        resend in Just(Vec::from_iter(stay(0, 0..5, 0).into_iter().chain(stay(1, 0..3, 0)))).prop_shuffle(),
        piece in 1..8_usize,
    ) {
        let history = eras.into_iter().flat_map(|(steps, loss)| steps.into_iter().chain([loss]));
        let resend = resend.chunks(piece).map(|rows| Step::Load(rows.iter().copied().collect()));
        prop_assert!(!World::after(history.chain(resend)).is_missing());
    }
}

proptest! {
    #[test]
    fn long_stays_with_gaps_are_recognised_although_they_went_on(
        stays in vec((1..300_u32, 0..40_u32, 1..4_usize), 1..4),
    ) {
        let export = |more: bool| -> Rows {
            let hours = |&(lost, later, gap): &(u32, u32, usize)| (1..=lost + u32::from(more) * later).step_by(gap);
            stays.iter().zip(0..).flat_map(|(shape, number)| stay(number, hours(shape), 0)).collect()
        };
        let mut world = World::after([Step::Load(export(false)), Step::Wipe, Step::Load(stay(9, 0..50, 0))]);
        prop_assert!(world.is_missing());
        world.take(Step::Load(export(true)));
        prop_assert!(!world.is_missing());
    }
}

#[test]
fn a_live_feed_through_any_number_of_wipes_is_made_up_for_by_one_export() {
    let days =
        (0..10).flat_map(|day| [Step::Load(stay(0, 24 * day..24 * (day + 1), 0)), Step::Wipe]);
    let mut world = World::after(days);
    world.take(Step::Load(stay(0, (0..250).filter(|&hour| hour != 100), 0)));
    assert!(world.is_missing());
    world.take(Step::Load(stay(0, [100], 0)));
    assert!(!world.is_missing());
}

#[test]
fn rows_that_a_restored_site_still_has_may_be_corrected_before_the_rest_is_back() {
    let (early, late) = (
        Step::Load(stay(0, 0..100, 0)),
        Step::Load(stay(0, 100..200, 0)),
    );
    let mut world = World::after([early, Step::Backup, late.clone(), Step::Restore(0)]);
    for correction in [stay(0, 3..9, 1), stay(0, 200..210, 0), stay(0, [5, 205], 2)] {
        world.take(Step::Load(correction));
        assert!(world.is_missing());
    }
    world.take(late);
    assert!(!world.is_missing());
}

#[test]
fn a_write_that_the_ledger_never_took_does_not_pass_for_one_that_it_did() {
    let [first, second, third] = [0, 1, 2].map(|hour| stay(0, [hour], 0));
    let ahead = [Step::Write(first), Step::Write(second), Step::Backup];
    assert!(
        World::after(
            ahead
                .into_iter()
                .chain([Step::Wipe, Step::Load(third), Step::Restore(0)])
        )
        .is_missing()
    );
}

#[test]
fn a_seal_has_one_size_however_long_the_stay() {
    for hours in [1, 5000] {
        let seal = World::after([Step::Load(stay(0, 0..hours, 0))])
            .ledger
            .seal(&[7; 32]);
        assert_eq!(postcard::to_stdvec(&seal).unwrap().len(), 51);
    }
}

/// Whether a loss is still reported after a full resend that also has the `late` hours.
fn is_missing_after_resend(hours: u32, late: impl IntoIterator<Item = u32>) -> bool {
    let lost = stay(0, (1..=hours).filter(|hour| hour % 12 != 0), 0);
    let mut export = lost.clone();
    export.extend(stay(0, late, 0));
    World::after([Step::Load(lost), Step::Wipe, Step::Load(export)]).is_missing()
}

#[test]
fn long_stays_are_recognised_although_late_rows_have_filled_some_gaps() {
    assert!(!is_missing_after_resend(120, [24]));
    assert!(!is_missing_after_resend(120, [24, 60, 108, 121, 122]));
    assert!(!is_missing_after_resend(2000, [1200]));
}

#[test]
fn late_rows_do_not_pass_for_a_lost_one() {
    let lost = stay(0, (1..=120).filter(|hour| hour % 12 != 0), 0);
    let mut export = stay(0, 1..=120, 0);
    export.remove(&(0, 50));
    assert!(World::after([Step::Load(lost), Step::Wipe, Step::Load(export)]).is_missing());
}

/// A known issue: see `journal/bugs/records_missing_never_clears.md`.
#[test]
#[should_panic(expected = "every row is back")]
fn a_long_stay_is_recognised_although_late_rows_have_filled_all_gaps() {
    let late = (12..=600).step_by(12);
    assert!(!is_missing_after_resend(600, late), "every row is back");
}
