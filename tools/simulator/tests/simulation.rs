//! The protocol keeps its promises, and the simulator would notice if it did not.

use std::collections::HashSet;
use std::mem::discriminant;
use std::ops::Range;

use tamsin_simulator::{
    Counts, FIRST_CHARTS_SEED, FIRST_KEEPERS_SEED, FIRST_LEASES_SEED, FIRST_REPRIEVES_SEED,
    FIRST_SHELVES_SEED, FIRST_STAYS_SEED, Fault, REPRIEVES_AND_STAYS_SEEDS, Scenario, Violation,
    run, run_seeds,
};

fn run_all(seeds: Range<u64>) -> Counts {
    let (counts, failures) = run_seeds(seeds, || ());
    if let Some(first) = failures.first() {
        // One bug can break several promises, and which the first seed meets is chance.
        let mut kinds = HashSet::new();
        let first_of_each_kind: String = failures
            .iter()
            .filter(|failure| {
                let of_links = match &failure.violation {
                    Violation::Link(violation) => Some(discriminant(violation)),
                    _ => None,
                };
                kinds.insert((discriminant(&failure.violation), of_links))
            })
            .map(|failure| format!("{failure}\n"))
            .collect();
        panic!(
            "{} seeds failed.\n{first_of_each_kind}\
             See the first with `tamsin-lab simulate --seed {}`",
            failures.len(),
            first.seed
        );
    }
    counts
}

#[test]
fn ten_thousand_seeds_with_linked_identifiers_keep_every_promise() {
    let counts = run_all(10_000..20_000);
    assert!(
        counts.linked > 10_000 && counts.recoveries > 1_000,
        "{counts:?}"
    );
    assert!(
        counts.approvals > 1_000 && counts.overtaken > 1_000,
        "{counts:?}"
    );
    assert!(counts.kept_waiting > 100, "{counts:?}");
    assert!(counts.completed_after_decisions > 1_000, "{counts:?}");
}

#[test]
fn ten_thousand_seeds_keep_every_promise() {
    let counts = run_all(0..10_000);
    assert!(
        counts.erasures > 50_000 && counts.takeovers > 20_000 && counts.recoveries > 1_000,
        "{counts:?}"
    );
    assert!(
        counts.early_purges > 10_000
            && counts.excuses > 500
            && counts.admissions > 500
            && counts.intrusions > 1_000,
        "{counts:?}"
    );
    assert!(counts.short_welcomes > 10_000, "{counts:?}");
    assert!(counts.joint_decisions > 1_000, "{counts:?}");
    assert!(
        counts.fence_holds > 100 && counts.returned_fences > 100,
        "{counts:?}"
    );
    assert!(counts.writes_beside_a_touch > 10_000, "{counts:?}");
}

#[test]
fn single_stays_are_erased_with_every_promise_and_cost_no_other_stay() {
    let counts = run_all(FIRST_STAYS_SEED..FIRST_STAYS_SEED + 3_000);
    assert!(
        counts.removed_stays > 3_000 && counts.recoveries > 300,
        "{counts:?}"
    );
}

#[test]
fn charts_with_typing_errors_and_shared_numbers_erase_no_stranger() {
    let counts = run_all(FIRST_CHARTS_SEED..FIRST_CHARTS_SEED + 1_000);
    assert!(
        counts.crossed_charts > 300 && counts.drafted_charts > 1_000 && counts.recoveries > 100,
        "{counts:?}"
    );
    assert!(counts.kept_waiting > 1_000, "{counts:?}");
    assert!(counts.completed_after_decisions > 100, "{counts:?}");
}

#[test]
fn seeds_that_strike_the_keepers_keep_every_promise() {
    let counts = run_all(FIRST_KEEPERS_SEED + 9_000..FIRST_KEEPERS_SEED + 11_000);
    assert!(
        counts.replaced_keepers > 500 && counts.starts_by_keepers > 100 && counts.recoveries > 300,
        "{counts:?}"
    );
}

/// These two seeds once failed on a build that is gone. Any change to a message sends a seed down
/// another path, so this tries many paths through their scenarios.
#[test]
fn two_scenarios_that_once_failed_keep_every_promise_on_other_paths() {
    for failed in [100_010_076, 100_010_486] {
        // Seeds that are 56 apart have the same training plans.
        for seed in (failed..).step_by(56).take(20).chain([100_028_052]) {
            let scenario = Scenario {
                seed,
                ..Scenario::of(failed)
            };
            run(scenario, None).unwrap();
        }
    }
}

#[test]
fn clean_stops_and_changes_of_the_lease_keep_every_promise() {
    let counts = run_all(FIRST_LEASES_SEED + 9_000..FIRST_LEASES_SEED + 10_500);
    assert!(
        counts.farewells > 500 && counts.restarts_in_place > 500 && counts.resignations > 300,
        "{counts:?}"
    );
    assert!(
        counts.lease_changes > 500
            && counts.fences_after_shortening > 500
            && counts.recoveries > 100,
        "{counts:?}"
    );
}

#[test]
fn members_are_handed_over_and_never_for_too_long() {
    let counts = run_all(20_000..20_300);
    assert!(counts.handovers > 50, "{counts:?}");
}

#[test]
fn members_that_serve_while_retraining_keep_every_promise() {
    let counts = run_all(FIRST_REPRIEVES_SEED + 9_000..FIRST_REPRIEVES_SEED + 11_000);
    assert!(
        counts.reprieved_members > 2_000 && counts.kept_waiting > 100 && counts.recoveries > 100,
        "{counts:?}"
    );
}

#[test]
fn stays_that_are_erased_while_members_serve_during_retraining_keep_every_promise() {
    let first = REPRIEVES_AND_STAYS_SEEDS.start;
    let counts = run_all(first..first + 500);
    assert!(counts.reprieved_members > 100, "{counts:?}");
}

#[test]
fn passing_read_errors_cost_no_record_and_break_no_promise() {
    for seed in 0..300 {
        let scenario = Scenario {
            faults: vec![Fault::FailReads, Fault::FailDisk, Fault::CrashSite],
            always_serving: false,
            ..Scenario::of(seed)
        };
        if let Err(failure) = run(scenario, None) {
            panic!("{failure}");
        }
    }
}

#[test]
fn passing_read_errors_hide_no_erased_patient_of_a_backup() {
    for seed in 0..300 {
        let scenario = Scenario {
            faults: vec![Fault::FailReads, Fault::SwapDisk, Fault::PartitionSite],
            fault_gap_ms: 1_000,
            always_serving: false,
            ..Scenario::of(seed)
        };
        if let Err(failure) = run(scenario, None) {
            panic!("{failure}");
        }
    }
}

/// Seeds from 10,000 have links. The last two found `journal/bugs/held_back_request_forgets_its_link.md`.
#[test]
fn leases_that_overtake_long_messages_and_slow_entries_keep_every_promise() {
    for seed in (0..300).chain(10_000..10_300).chain([12_948, 17_761]) {
        let scenario = Scenario {
            narrow: true,
            always_serving: false,
            ..Scenario::of(seed)
        };
        if let Err(failure) = run(scenario, None) {
            panic!("{failure}");
        }
    }
}

#[test]
fn slow_leaders_and_sites_that_stutter_keep_every_promise() {
    let mut counts = Counts::default();
    for seed in 500..700 {
        let mut scenario = Scenario {
            lease_ms: 5_000,
            duration_ms: 30_000,
            fault_ms: 20_000,
            always_serving: false,
            ..Scenario::of(seed)
        };
        scenario.faults.truncate(seed as usize % 3);
        scenario.faults.extend([Fault::SlowHub, Fault::StutterSite]);
        counts += run(scenario, None).unwrap_or_else(|failure| panic!("{failure}"));
    }
    assert!(
        counts.resignations > 50 && counts.brief_leases > 50,
        "{counts:?}"
    );
}

#[test]
fn versions_that_serve_before_their_members_have_arrived_keep_every_promise() {
    let mut counts = Counts::default();
    for seed in 300..500 {
        let scenario = Scenario {
            narrow: seed % 2 == 0,
            always_serving: false,
            ..Scenario::of(seed)
        };
        counts += run(scenario, None).unwrap_or_else(|failure| panic!("{failure}"));
    }
    assert!(counts.partial_versions > 200, "{counts:?}");
}

/// With so few patients, lists overlap and meet holders that are away. Seeds from 10,000 have links.
#[test]
fn lists_that_name_patients_twice_keep_every_promise_through_crashes_and_lost_ledgers() {
    let mut counts = Counts::default();
    let keepers = FIRST_KEEPERS_SEED..FIRST_KEEPERS_SEED + 100;
    for seed in (0..400).chain(10_000..10_200).chain(keepers) {
        let scenario = Scenario {
            lists: true,
            ..Scenario::of(seed)
        };
        counts += run(scenario, None).unwrap_or_else(|failure| panic!("{failure}"));
    }
    assert!(
        counts.returned_lists > 200 && counts.recoveries > 50 && counts.takeovers > 500,
        "{counts:?}"
    );
}

#[test]
fn calls_that_wait_their_turns_and_lists_that_are_cut_keep_every_promise() {
    let mut counts = Counts::default();
    for first in [
        0,
        10_000,
        FIRST_KEEPERS_SEED,
        FIRST_CHARTS_SEED,
        FIRST_STAYS_SEED,
    ] {
        for seed in first..first + 60 {
            let scenario = Scenario {
                lists: true,
                tight: true,
                ..Scenario::of(seed)
            };
            counts += run(scenario, None).unwrap_or_else(|failure| panic!("{failure}"));
        }
    }
    assert!(
        counts.cut_lists > 80 && counts.recoveries > 20 && counts.put_off_seals > 3,
        "{counts:?}"
    );
}

#[test]
fn covers_that_are_collected_from_the_other_hubs_keep_every_promise() {
    let mut counts = run_all(FIRST_SHELVES_SEED..FIRST_SHELVES_SEED + 2_000);
    for first in [FIRST_KEEPERS_SEED, FIRST_LEASES_SEED, FIRST_REPRIEVES_SEED] {
        counts += run_all(FIRST_SHELVES_SEED + first..FIRST_SHELVES_SEED + first + 300);
    }
    for seed in FIRST_SHELVES_SEED..FIRST_SHELVES_SEED + 200 {
        let scenario = Scenario {
            narrow: true,
            always_serving: false,
            ..Scenario::of(seed)
        };
        counts += run(scenario, None).unwrap_or_else(|failure| panic!("{failure}"));
    }
    assert!(
        counts.collected_covers > 20_000 && counts.missed_versions > 1_000,
        "{counts:?}"
    );
    assert!(counts.steps_with_covers_ahead > 20_000, "{counts:?}");
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |seed| {
        let mut lines = Vec::new();
        let _ = run(Scenario::of(seed), Some(&mut |line| lines.push(line)));
        lines
    };
    for seed in 0..10 {
        assert_eq!(trace(seed), trace(seed));
        assert_ne!(trace(seed), trace(seed + 1));
    }
}

#[test]
fn clocks_that_drift_more_than_is_allowed_for_are_caught_serving_the_fenced() {
    let caught = (0..2_000).any(|seed| {
        let faults = vec![Fault::PartitionSite, Fault::PauseSite];
        let scenario = Scenario {
            drift_permille: 150,
            faults,
            always_serving: false,
            ..Scenario::of(seed)
        };
        run(scenario, None)
            .is_err_and(|failure| matches!(failure.violation, Violation::ServesFenced(..)))
    });
    assert!(caught);
}

/// The other seeds seldom keep every witness of a rollback away for long enough.
#[test]
fn rollbacks_whose_witnesses_stay_down_keep_every_promise() {
    for seed in 0..600 {
        let scenario = Scenario {
            faults: vec![Fault::CrashSite, Fault::CrashSite, Fault::RollBackUnseen],
            always_serving: false,
            ..Scenario::of(seed)
        };
        if let Err(failure) = run(scenario, None) {
            panic!("{failure}");
        }
    }
}

#[test]
fn hubs_that_are_resumed_with_their_memory_serve_no_fenced_patient() {
    let mut counts = Counts::default();
    for seed in (0..300).chain([1_720, 1_762, 1_893]) {
        let scenario = Scenario {
            faults: vec![Fault::CrashSite, Fault::CrashSite, Fault::ResumeHubs],
            always_serving: false,
            ..Scenario::of(seed)
        };
        counts += run(scenario, None).unwrap_or_else(|failure| panic!("{failure}"));
    }
    assert!(counts.resumptions > 50, "{counts:?}");
}

/// Each of these once found the ledger or the model wrong, with three histories or more.
#[test]
fn links_outlast_many_rollbacks_with_wrong_clocks() {
    for seed in [11_175, 13_507, 14_265, 14_955, 14_981, 15_443, 16_585] {
        let scenario = Scenario {
            faults: vec![
                Fault::CrashSite,
                Fault::RollBackUnseen,
                Fault::JumpWallClock,
                Fault::SwapDisk,
                Fault::RollBackLedger,
                Fault::RollBackUnseen,
            ],
            always_serving: false,
            ..Scenario::of(seed)
        };
        if let Err(failure) = run(scenario, None) {
            panic!("{failure}");
        }
    }
}

/// Only the hubs' clocks order the links and requests of two such histories.
#[test]
fn unseen_rollbacks_with_wrong_clocks_erase_no_stranger() {
    for seed in 10_000..10_500 {
        let scenario = Scenario {
            faults: vec![
                Fault::CrashSite,
                Fault::RollBackUnseen,
                Fault::JumpWallClock,
            ],
            always_serving: false,
            ..Scenario::of(seed)
        };
        if let Err(failure) = run(scenario, None) {
            panic!("{failure}");
        }
    }
}

#[test]
fn records_that_rot_while_their_confirmation_is_lost_are_missed() {
    for seed in 0..100 {
        let scenario = Scenario {
            faults: vec![Fault::Rot, Fault::RollBackLedger, Fault::CrashSite],
            always_serving: false,
            ..Scenario::of(seed)
        };
        if let Err(failure) = run(scenario, None) {
            panic!("{failure}");
        }
    }
}

#[test]
fn disks_that_are_lost_around_a_recovery_are_missed() {
    for seed in 0..300 {
        let scenario = Scenario {
            faults: vec![Fault::SwapDisk, Fault::RollBackLedger, Fault::CrashSite],
            always_serving: false,
            ..Scenario::of(seed)
        };
        if let Err(failure) = run(scenario, None) {
            panic!("{failure}");
        }
    }
}

/// They found `journal/bugs/unaware_newcomer_is_awaited.md`, `journal/bugs/rot_with_a_lost_confirmation.md` and
/// two cases of `journal/bugs/held_back_request_forgets_its_link.md`. The last restores a backup that
/// has torn frames.
#[test]
fn seeds_that_once_failed_keep_every_promise() {
    for seed in [9_027_238, 9_049_263, 10_018_690, 10_054_841, 15_038_058] {
        if let Err(failure) = run(Scenario::of(seed), None) {
            panic!("{failure}");
        }
    }
}

/// In the first, a draft without records leads on to another erasure, whose draft has some. The second
/// needs the review of another order of the same call.
#[test]
fn seeds_that_once_failed_about_persons_keep_every_promise() {
    for seed in [10_444, 41_033_689] {
        run(Scenario::of(seed), None).unwrap();
    }
}
