//! Patients whose records are kept while they add nothing to the model.

use std::sync::atomic::Ordering;

use super::rig::both_ways;
use super::stepped::Stepped;
use super::toy::pseudonym;

#[test]
fn a_patient_who_is_set_aside_is_kept_and_unlearned_until_taken_back() {
    both_ways(2, 3, |setup| {
        let mut site = Stepped::holding(&setup, 0..30);
        site.set_aside([0], true);
        site.load([0], 1);
        site.settle();
        assert!(site.scheduler.holding(pseudonym(0)).is_some());
        assert_eq!(site.contribution, Some(setup.twin_of(1..30).contribution));

        site.set_aside([0], false);
        site.settle();
        let corrected = (0..30).map(|person| (person, u32::from(person == 0)));
        assert_eq!(site.contribution, Some(setup.twin(corrected).contribution));
    });
}

#[test]
fn a_patient_who_is_set_aside_costs_no_training_when_loaded_restarted_or_erased() {
    both_ways(2, 3, |setup| {
        let mut site = Stepped::holding(&setup, 0..30);
        site.set_aside([0], true);
        site.settle();
        site.restart(None);
        site.set_aside([30], true);
        site.load([30], 0);
        site.settle();
        site.erase([0]);
        site.audit();
        assert!(site.purged.contains(&0));
        assert!(!site.purges[&0].retirements.is_empty());
        let rows_trained = &site.scheduler.resources.rows_trained;
        assert_eq!(rows_trained.load(Ordering::Relaxed), 0);
    });
}

/// Each change comes while the jobs of the earlier ones are anywhere on their way.
#[test]
fn any_order_of_setting_aside_loading_erasing_and_restarting_is_exact() {
    both_ways(1, 3, |setup| {
        for seed in 0..300_u32 {
            let mut site = Stepped::holding(&setup, 0..5);
            let dice = tamsin_protocol::Digest::of("test", &[&seed.to_le_bytes()]).0;
            for throw in dice {
                let person = u32::from(throw / 16) % 6;
                match throw % 16 {
                    0..=3 => site.set_aside([person], true),
                    4..=6 => site.set_aside([person], false),
                    7 | 8 => _ = site.load([person], u32::from(throw / 128)),
                    9 => site.erase([person]),
                    10 if person == 0 => site.restart(None),
                    _ if site.jobs.is_empty() => _ = site.wait(),
                    _ => site.advance(person as usize % site.jobs.len()),
                }
            }
            site.audit();
        }
    });
}
