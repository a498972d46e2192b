use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use tamsin_protocol::holding::Load;

use super::StayRefusal::{Blind, Outdated};
use super::*;

const STAY: u128 = 1;
const NOW_MS: u64 = 100;
const NONE: f32 = f32::NAN;

/// Rows of an hour and a pulse, which are septic from `onset` on.
fn labelled(cells: &[(u32, f32)], onset: Option<u32>) -> Vec<Row> {
    let row = |&(hour, pulse): &(u32, f32)| {
        let mut row = Row::empty(hour);
        row.values[0] = pulse;
        row.label = Some(onset.is_some_and(|first| hour >= first));
        row
    };
    cells.iter().map(row).collect()
}

fn rows(cells: &[(u32, f32)]) -> Vec<Row> {
    labelled(cells, None)
}

fn at(time_ms: impl Into<Option<u64>>) -> AsOf {
    let time_ms = time_ms.into();
    AsOf {
        values_ms: time_ms,
        labels_ms: time_ms,
        received_ms: NOW_MS,
    }
}

/// Loads a table, and says how many rows were stored and how many left out.
fn table(chart: &mut Chart, sent: &[Row], as_of: AsOf) -> (u64, u64) {
    let taken = chart.take_rows(STAY, sent, as_of);
    (taken.rows_changed, taken.rows_left_out)
}

fn whole(chart: &mut Chart, sent: &[Row], as_of: AsOf) -> Option<StayRefusal> {
    chart.take_stay(STAY, sent, as_of, false).err()
}

fn replace(chart: &mut Chart, sent: &[Row], as_of: AsOf) -> Option<StayRefusal> {
    chart.take_stay(STAY, sent, as_of, true).err()
}

#[test]
fn only_a_later_table_revives_a_removed_stay_even_if_the_removal_came_first() {
    let stay = rows(&[(1, 80.0), (2, 81.0), (3, 82.0)]);
    for hours_loaded in [0, 2] {
        for removal in [NONE, Row::WITHDRAWN] {
            let chart = &mut Chart::default();
            table(chart, &stay[..hours_loaded], at(None));
            let remove = if removal.is_nan() { replace } else { whole };
            assert_eq!(
                remove(chart, &rows(&[(1, removal), (2, removal)]), at(None)),
                None
            );
            for time_ms in [None, Some(NOW_MS - 1), Some(NOW_MS)] {
                assert_eq!(table(chart, &stay, at(time_ms)), (0, 3));
                assert!(whole(chart, &stay, at(time_ms)).is_some());
                assert!(whole(chart, &stay[2..], at(time_ms)).is_some());
            }
            assert_eq!(table(chart, &stay, at(NOW_MS + 1)), (3, 0));
        }
    }
}

#[test]
fn a_table_without_a_time_corrects_all_but_what_a_whole_stay_has_revised() {
    let chart = &mut Chart::default();
    table(chart, &rows(&[(1, 80.0), (2, 250.0), (3, 9.0)]), at(None));
    replace(chart, &rows(&[(1, 80.0), (2, 85.0)]), at(None));
    let next_night = rows(&[(1, 81.0), (2, 250.0), (3, 9.0), (4, 90.0)]);
    assert_eq!(table(chart, &next_night, at(None)), (2, 2));
    assert_eq!(chart.stay(STAY), rows(&[(1, 81.0), (2, 85.0), (4, 90.0)]));
}

#[test]
fn a_correction_without_a_time_is_newer_than_every_table_from_before_it_arrived() {
    let chart = &mut Chart::default();
    table(chart, &rows(&[(1, 250.0)]), at(None));
    assert_eq!(table(chart, &rows(&[(1, 80.0)]), at(None)), (1, 0));
    assert_eq!(table(chart, &rows(&[(1, 250.0)]), at(10)), (0, 1));
}

#[test]
fn what_a_dated_table_has_replaced_does_not_return_without_a_time() {
    let old = labelled(&[(1, 180.0), (2, 81.0), (3, NONE)], Some(2));
    let new = rows(&[(1, 80.0), (2, 81.0), (3, 82.0)]);
    for is_corrected_first in [false, true] {
        let chart = &mut Chart::default();
        table(chart, &old, at(None));
        if is_corrected_first {
            for undated in [&new, &old, &new] {
                assert_eq!(table(chart, undated, at(None)), (3, 0));
            }
        }
        table(chart, &new, at(NOW_MS));
        assert_eq!(table(chart, &old, at(None)), (0, 3));
        assert_eq!(table(chart, &rows(&[(2, 85.0)]), at(None)), (0, 1));
        assert_eq!(table(chart, &old, at(NOW_MS + 1)), (3, 0));
    }
}

#[test]
fn a_table_without_a_time_changes_no_hour_that_a_dated_one_has_sent() {
    let (sent, others) = (
        rows(&[(1, 80.0), (2, NONE), (3, 82.0)]),
        labelled(&[(1, 180.0), (2, 81.0), (3, 82.0), (4, 83.0)], Some(3)),
    );
    for times in [&[Some(10)][..], &[None, Some(10)], &[Some(10), None]] {
        let chart = &mut Chart::default();
        for &time_ms in times {
            table(chart, &sent, at(time_ms));
        }
        let taken = chart.take_rows(STAY, &others, at(None));
        assert_eq!((taken.rows_changed, taken.rows_left_out), (1, 3));
        assert!(taken.needs_time);
        assert_eq!(table(chart, &rows(&[(4, 84.0)]), at(None)), (1, 0));
        assert_eq!(table(chart, &others[..3], at(11)), (3, 0));
    }
}

#[test]
fn an_older_stay_is_refused_even_on_the_senders_word_unless_it_changes_nothing() {
    let chart = &mut Chart::default();
    let stay = rows(&[(1, 80.0), (2, 81.0)]);
    whole(chart, &stay, at(20));
    for older in [
        rows(&[(1, 70.0), (2, 81.0)]),
        rows(&[(1, 80.0)]),
        rows(&[(1, NONE)]),
    ] {
        assert_eq!(replace(chart, &older, at(10)), Some(Outdated));
    }
    assert_eq!(whole(chart, &stay, at(10)), None);
    assert_eq!(table(chart, &rows(&[(3, 82.0)]), at(15)), (0, 1));
}

#[test]
fn a_later_time_does_not_make_a_part_of_a_stay_whole() {
    let chart = &mut Chart::default();
    whole(chart, &rows(&[(1, 80.0)]), at(10));
    assert_eq!(whole(chart, &rows(&[(2, 81.0)]), at(20)), Some(Blind));
}

#[test]
fn labels_that_were_replaced_come_back_only_with_a_later_time_or_the_senders_word() {
    let stay = |onset| labelled(&[(1, 80.0), (2, 81.0), (3, 82.0)], onset);
    let undated_labels = |time_ms: u64| AsOf {
        labels_ms: None,
        ..at(time_ms)
    };
    let chart = &mut Chart::default();
    for onset in [None, Some(2), Some(3)] {
        assert_eq!(whole(chart, &stay(onset), undated_labels(20)), None);
    }
    for onset in [None, Some(2)] {
        for as_of in [at(None), at(NOW_MS - 1), undated_labels(NOW_MS + 1)] {
            assert_eq!(whole(chart, &stay(onset), as_of), Some(Outdated));
        }
        assert_eq!(table(chart, &stay(onset), at(None)), (0, 1));
    }
    assert_eq!(
        whole(chart, &stay(Some(1)), undated_labels(10)),
        Some(Outdated)
    );
    assert_eq!(whole(chart, &stay(Some(2)), at(NOW_MS + 1)), None);
    assert_eq!(replace(chart, &stay(None), at(None)), Some(Blind));

    let undated = &mut Chart::default();
    for onset in [None, Some(2)] {
        assert_eq!(whole(undated, &stay(onset), at(None)), None);
    }
    assert_eq!(whole(undated, &stay(None), at(None)), Some(Outdated));
    assert_eq!(replace(undated, &stay(None), at(None)), None);
    assert_eq!(undated.stay(STAY), stay(None));
}

/// A table or a whole stay, as its time, whether it is whole, and its rows.
type Sending = (u64, bool, Vec<Row>);

fn sendings() -> impl Strategy<Value = Vec<Sending>> {
    let stay = (
        btree_map(1..5_u32, 1..4_u8, 1..5),
        proptest::option::of(1..5_u32),
    );
    (any::<bool>(), vec(stay, 1..6)).prop_map(|(is_whole, stays)| {
        let mut sendings = Vec::new();
        for ((cells, onset), time_ms) in stays.into_iter().zip(1..) {
            let pulse = |value: u8| {
                if is_whole && value == 1 {
                    NONE
                } else {
                    value.into()
                }
            };
            let cells = Vec::from_iter(cells.into_iter().map(|(hour, value)| (hour, pulse(value))));
            sendings.push((time_ms, is_whole, labelled(&cells, onset)));
        }
        sendings
    })
}

fn records_after(sendings: &[Sending]) -> Vec<u8> {
    let chart = &mut Chart::default();
    for (time_ms, is_whole, sent) in sendings {
        match is_whole {
            true => _ = replace(chart, sent, at(*time_ms)),
            false => _ = table(chart, sent, at(*time_ms)),
        }
        let saved = postcard::to_stdvec(&chart.history).unwrap();
        chart.history = postcard::from_bytes(&saved).unwrap();
    }
    chart.encode()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn loads_that_state_their_times_give_the_same_records_in_any_order(
        (in_order, shuffled) in sendings().prop_flat_map(|sent| (Just(sent.clone()), Just(sent).prop_shuffle())),
    ) {
        prop_assert_eq!(records_after(&shuffled), records_after(&in_order));
    }
}

/// A table or a vouched stay, as whether it is whole, whether it states its time, and its rows.
fn current_loads() -> impl Strategy<Value = Vec<(bool, bool, Vec<Row>)>> {
    let cells = btree_map(1..4_u32, 1..4_u8, 1..4);
    let onset = proptest::option::of(1..4_u32);
    let load =
        (any::<[bool; 2]>(), cells, onset).prop_map(|([is_whole, is_dated], cells, onset)| {
            let pulse = |value: u8| match is_whole && value == 1 {
                true => NONE,
                false => value.into(),
            };
            let cells = Vec::from_iter(cells.into_iter().map(|(hour, value)| (hour, pulse(value))));
            (is_whole, is_dated, labelled(&cells, onset))
        });
    vec(load, 2..6)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40_000))]

    #[test]
    fn loads_that_both_would_take_give_the_same_records_whether_or_not_the_mirror_was_away(
        loads in current_loads(),
        (in_backup, lost) in (0..3_usize, 1..3_usize),
    ) {
        let [mut unharmed, mut mirror, mut restored] = <[Chart; 3]>::default();
        let mut are_all_taken = true;
        for (number, (is_whole, is_dated, sent)) in loads.iter().enumerate() {
            let received_ms = 10 * (number as u64 + 1);
            let as_of = AsOf { received_ms, ..at(is_dated.then_some(received_ms - 1)) };
            let takes = |chart: &mut Chart| match is_whole {
                true => replace(chart, sent, as_of).is_none(),
                false => table(chart, sent, as_of).1 == 0,
            };
            let is_taken = takes(&mut unharmed);
            if number < in_backup {
                takes(&mut restored);
            }
            if number < in_backup + lost {
                takes(&mut mirror);
            } else {
                let no_loads = crate::SinceLoss::new(Default::default());
                restored.history.since_loss.get_or_insert(no_loads);
                are_all_taken &= takes(&mut restored) && is_taken;
            }
        }
        if let Some(since) = restored.history.since_loss.take() && are_all_taken {
            restored.restore_from(&mut mirror, &since);
            prop_assert_eq!(restored.stay(STAY), unharmed.stay(STAY));
        }
    }
}

/// Whether the first hour is disputed once the run 1 has sent it, and the run 2 another value by an earlier
/// clock. If the first `follows_loss`, it cannot name all its ancestors.
fn is_disputed(runs_since_boot: &[u64], follows_loss: bool) -> bool {
    let history = |run, pulse, received_ms, confirmed| {
        let (mut chart, as_of) = (
            Chart::default(),
            AsOf {
                received_ms,
                ..at(None)
            },
        );
        table(&mut chart, &rows(&[(1, pulse)]), as_of);
        let after = &chart.hashes(&crate::Secret([0; 32]));
        let (holding, _) = Load {
            run,
            after,
            confirmed,
            has_hours_new_to_run: true,
            ..Load::default()
        }
        .holding();
        chart.sign(holding.stamp(), run, as_of);
        (chart, holding)
    };
    let lost = [3, 4].into_iter().fold(None, |confirmed, run| {
        let (_, holding) = history(run, 250.0, NOW_MS, confirmed);
        Some(holding.seal(&[0; 32]).open(&[0; 32]))
    });
    let (mut first, confirmed) = history(1, 250.0, NOW_MS, lost.filter(|_| follows_loss));
    let (second, holding) = history(2, 85.0, NOW_MS - 1, None);
    let runs = crate::RunsSinceBoot(runs_since_boot.into());
    let disputed = first.adopt_newer_hours(&confirmed, &second, &holding, &runs);
    !disputed.is_empty()
}

#[test]
fn a_correction_from_a_history_whose_clock_went_back_is_not_dropped_in_silence() {
    for runs in [&[][..], &[2], &[1, 2]] {
        assert!(is_disputed(runs, false), "after {runs:?}");
    }
    assert!(is_disputed(&[1, 2], true));
}

#[test]
fn an_hour_that_the_machine_knows_to_be_the_later_is_not_disputed() {
    assert!(!is_disputed(&[1], false) && !is_disputed(&[2, 1], false));
}

#[test]
fn a_clock_that_went_back_drops_no_correction_after_a_lost_disk_and_a_reboot() {
    assert!(is_disputed(&[], true));
    assert!(!is_disputed(&[1], true));
}
