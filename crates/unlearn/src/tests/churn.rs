//! Loads, corrections, erasures and collection, all racing each other.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use super::rig::{Rig, both_ways};
use super::toy::{Person, pseudonym};

#[test]
fn racing_work_ends_exact_and_never_keeps_too_many_checkpoints() {
    both_ways(5, 4, |setup| {
        let rig = Rig::holding(&setup, 0..400);
        let whole_lineage = rig.engine.status().checkpoints as usize;
        let mut revisions = BTreeMap::new();
        let erased = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                for person in (0..600).step_by(3) {
                    rig.erase(&[person]);
                    rig.purge_of(person.saturating_sub(30));
                }
                erased.store(true, Ordering::SeqCst);
            });
            for step in (0u32..).take_while(|&step| step < 600 || !erased.load(Ordering::SeqCst)) {
                let person: Person = step * 7 % 600;
                let revision = revisions
                    .entry(person)
                    .and_modify(|revision| *revision += 1)
                    .or_insert(1);
                rig.load([person], *revision).unwrap();
            }
        });
        assert_eq!(
            rig.settle(),
            setup.twin(revisions.into_iter().filter(|(person, _)| person % 3 != 0))
        );
        assert!(5 * rig.disk.state().most_checkpoints <= 6 * whole_lineage);
    });
}

#[test]
fn disk_use_stays_level_through_thousands_of_erasures() {
    both_ways(3, 3, |setup| {
        let rig = Rig::holding(&setup, 0..1000);
        let at_first = rig.disk.used_bytes();
        for first in (0..5000).step_by(250) {
            let people = Vec::from_iter(first..first + 250);
            rig.load(first + 1000..first + 1250, 0).unwrap();
            rig.erase(&people);
            people.iter().for_each(|&person| drop(rig.purge_of(person)));
            rig.engine
                .attested(&Vec::from_iter(people.into_iter().map(pseudonym)));
        }
        assert_eq!(rig.settle(), setup.twin_of(5000..6000));
        let at_last = rig.disk.used_bytes();
        assert!(
            2 * at_last < 3 * at_first,
            "grew from {at_first} to {at_last} bytes"
        );
    });
}
