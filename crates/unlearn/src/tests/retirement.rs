//! Whatever happens, and in whatever order, an erasure names the checkpoints that saw the patient
//! and no others, and the site ends with what training from nothing gives.

use std::sync::atomic::Ordering;

use proptest::prelude::*;
use tamsin_learn::blend;
use tamsin_protocol::Digest;

use super::rig::Setup;
use super::stepped::Stepped;
use super::toy::Person;
use crate::{Keep, TrainingPlan};

#[derive(Clone, Debug)]
enum Event {
    /// New records, a correction, or the same again.
    Load(Vec<Person>, u32),
    Erase(Vec<Person>),
    /// So many stages of training or purging.
    Work(Vec<prop::sample::Index>),
    Wait,
    Settle,
    Follow(usize, Option<usize>),
    Rot(prop::sample::Index),
    /// Whether the learner fails from now on, and whether the base's does.
    Break(bool, bool),
    /// Whether the disk is full from now on.
    Fill(bool),
    Kill,
    LosePower(u64),
    Backup,
    Restore,
}

fn history() -> impl Strategy<Value = Vec<Event>> {
    prop::collection::vec(event(), 1..50)
}

fn event() -> impl Strategy<Value = Event> {
    let people = |most| prop::collection::vec(0..24u32, 1..most);
    prop_oneof![
        6 => (people(8), 0..3u32).prop_map(|(people, revision)| Event::Load(people, revision)),
        4 => people(4).prop_map(Event::Erase),
        8 => prop::collection::vec(any::<prop::sample::Index>(), 1..8).prop_map(Event::Work),
        2 => Just(Event::Wait),
        2 => Just(Event::Settle),
        2 => (0..PLANS, prop::option::of(0..PLANS))
            .prop_map(|(serving, candidate)| Event::Follow(serving, candidate)),
        1 => any::<prop::sample::Index>().prop_map(Event::Rot),
        1 => any::<(bool, bool)>().prop_map(|(members, base)| Event::Break(members, base)),
        1 => any::<bool>().prop_map(Event::Fill),
        1 => Just(Event::Kill),
        1 => any::<u64>().prop_map(Event::LosePower),
        1 => Just(Event::Backup),
        1 => Just(Event::Restore),
    ]
}

const PLANS: usize = 3;

/// The site's training plan, the same in another layout, and another model spec.
fn without_a_base(site: &Stepped) -> [TrainingPlan; PLANS] {
    let Setup { plan, toy, .. } = &site.setup;
    let mut other_spec = plan.clone();
    other_spec.spec.seed += 1;
    [plan.clone(), toy.plan(1, 4), other_spec]
}

/// Members in two layouts over one base, and that base alone.
fn over_a_base(site: &Stepped) -> [TrainingPlan; PLANS] {
    let [first, second, _] = without_a_base(site).map(|mut plan| {
        plan.spec.base = Some(String::new());
        plan.learner = blend::over(site.base.clone(), plan.learner);
        plan
    });
    let base = first.base().unwrap();
    [first, second, base]
}

fn break_learners(site: &Stepped, members: bool, base: bool) {
    site.setup.toy.broken.store(members, Ordering::SeqCst);
    site.base.broken.store(base, Ordering::SeqCst);
}

fn mend(site: &Stepped) {
    break_learners(site, false, false);
    site.disk.set_free_bytes(None);
}

fn play(setup: &Setup, plans: fn(&Stepped) -> [TrainingPlan; PLANS], events: Vec<Event>) {
    let mut site = Stepped::new(setup);
    let plans = plans(&site);
    site.follow(plans[0].clone(), None);
    let has_rot = events.iter().any(|event| matches!(event, Event::Rot(_)));
    let mut backup = site.disk.after_kill();
    for event in events {
        match event {
            Event::Load(mut people, revision) => {
                people.dedup();
                site.load(people, revision);
            }
            Event::Erase(people) => site.erase(people),
            Event::Work(picks) => {
                for pick in picks {
                    if !site.jobs.is_empty() {
                        site.advance(pick.index(site.jobs.len()));
                    }
                }
            }
            Event::Wait => _ = site.wait(),
            Event::Settle => {
                mend(&site);
                site.settle();
            }
            Event::Break(members, base) => break_learners(&site, members, base),
            Event::Follow(serving, candidate) => {
                site.follow(
                    plans[serving].clone(),
                    candidate.map(|candidate| plans[candidate].clone()),
                );
            }
            Event::Rot(pick) => site.disk.paths("/data/records").iter().for_each(|path| {
                site.disk.tamper(path, |bytes| {
                    // In a frame's header: elsewhere it could turn one patient's mark into
                    // another's.
                    let frames = Vec::from_iter(
                        (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"TRF")),
                    );
                    if !frames.is_empty() {
                        bytes[pick.get(&frames) + 9] ^= 1;
                    }
                });
            }),
            Event::Fill(is_full) => site.disk.set_free_bytes(is_full.then_some(0)),
            Event::Kill => site.restart(None),
            Event::LosePower(seed) => site.restart(Some(site.disk.after_power_loss(seed))),
            Event::Backup => backup = site.disk.after_kill(),
            Event::Restore => site.restart(Some(backup.after_kill())),
        }
    }
    mend(&site);
    site.settle();
    // Records that have rotted unnoticed are still in the model, and an audit cannot read them.
    if has_rot {
        site.restart(None);
    }
    site.audit();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1_000, ..ProptestConfig::default() })]

    #[test]
    fn a_replayed_erasure_retires_exactly_what_saw_the_patient(events in history()) {
        play(&Setup::replayed(2, 3), without_a_base, events);
    }

    #[test]
    fn a_subtracted_erasure_retires_exactly_what_saw_the_patient(events in history()) {
        play(&Setup::subtracted(2, 3), without_a_base, events);
    }

    #[test]
    fn so_does_one_that_could_subtract_and_keeps_every_slice(events in history()) {
        play(&Setup::subtracted(2, 3).keeping(Keep::EverySlice), without_a_base, events);
    }

    #[test]
    fn and_one_from_members_over_a_base(events in history(), every_slice: bool) {
        let keep = if every_slice { Keep::EverySlice } else { Keep::Head };
        play(&Setup::replayed(2, 3).keeping(keep), over_a_base, events);
    }
}

#[test]
fn a_shard_that_was_partly_retrained_since_the_patient_came_retires_only_that_part() {
    let setup = Setup::replayed(1, 4);
    let mut site = Stepped::holding(&setup, (0..4).map(|slice| setup.people_in(0, slice)[0]));
    let newcomer = setup.people_in(0, 1)[1];
    site.load([newcomer], 0);
    let before = site.scheduler.chain(0);
    site.run_until(|site| site.scheduler.chain(0) != before);
    site.erase([newcomer]);
    site.settle();
    let retired = &site.purges[&newcomer].retirements[0].retired;
    assert!(
        retired
            .iter()
            .all(|head| before.iter().all(|entry| entry.digest != head.checkpoint))
    );
    assert_eq!(retired[0].slices, 2);
}

/// A site that holds four people starts again, after `damage` to each of its checkpoints' files.
/// Also returns one of the people, and the checkpoint that the site had contributed.
fn restarted_after(setup: &Setup, damage: impl Fn(&mut Vec<u8>)) -> (Stepped, Person, Digest) {
    let people = Vec::from_iter((0..4).map(|slice| setup.people_in(0, slice)[0]));
    let mut site = Stepped::holding(setup, people.clone());
    let head = site.scheduler.chain(0).last().unwrap().digest;
    for path in site.disk.paths("/data/checkpoints") {
        site.disk.tamper(&path, &damage);
    }
    site.restart(None);
    (site, people[0], head)
}

fn retires(site: &Stepped, person: Person, checkpoint: Digest) -> bool {
    let retirements = site.purges[&person].retirements.iter();
    let mut retired = retirements.flat_map(|retirement| &retirement.retired);
    retired.any(|old| old.checkpoint == checkpoint)
}

#[test]
fn a_checkpoint_whose_label_was_damaged_before_a_restart_is_named() {
    for setup in [Setup::replayed(1, 4), Setup::subtracted(1, 4)] {
        // In the length, the check and the label, at either end of the file.
        for offset in [0_isize, 10, 50, -1, -10, -50] {
            let (mut site, person, head) = restarted_after(&setup, |bytes| {
                let at = offset.rem_euclid(bytes.len() as isize) as usize;
                bytes[at] ^= 1;
            });
            site.erase([person]);
            site.audit();
            assert!(retires(&site, person, head), "byte {offset}");
        }
    }
}

fn damage_both_labels(file: &mut [u8]) {
    let last = file.len() - 1;
    file[10] ^= 1;
    file[last - 10] ^= 1;
}

#[test]
fn a_checkpoint_that_has_lost_both_labels_is_gone_at_the_start_and_named_if_it_was_contributed() {
    for setup in [Setup::replayed(1, 4), Setup::subtracted(1, 4)] {
        let (mut site, person, head) = restarted_after(&setup, |file| damage_both_labels(file));
        assert!(site.disk.paths("/data/checkpoints").is_empty());
        site.erase([person]);
        site.audit();
        assert!(retires(&site, person, head));
    }
}

#[test]
fn a_contributed_checkpoint_is_named_throughout_the_replay_that_its_damage_causes() {
    let damage_state = |file: &mut Vec<u8>| {
        let label_bytes = u32::from_le_bytes(*file.first_chunk().unwrap()) as usize;
        file[size_of::<u32>() + label_bytes] ^= 1;
    };
    for restarts_again in [false, true] {
        let (mut site, person, head) = restarted_after(&Setup::replayed(1, 4), damage_state);
        let is_in_a_file = |site: &Stepped| {
            let paths = site.disk.paths("/data/checkpoints");
            let mut names = paths.iter().map(|path| path.to_string_lossy());
            names.any(|name| name.contains(&head.to_string()))
        };
        site.run_until(|site| !is_in_a_file(site));
        if restarts_again {
            site.restart(None);
        }
        site.erase([person]);
        site.audit();
        assert!(retires(&site, person, head));
    }
}

#[test]
fn damage_to_the_saved_label_of_a_contributed_checkpoint_is_mended_at_the_start() {
    let one_end: fn(&mut [u8]) = |file| file[10] ^= 1;
    for damage in [one_end, damage_both_labels] {
        let (mut site, person, head) = restarted_after(&Setup::replayed(1, 4), |_| ());
        for folder in ["/data/contributed", "/data/checkpoints"] {
            site.settle();
            assert_eq!(site.disk.paths("/data/contributed").len(), 1);
            for path in site.disk.paths(folder) {
                site.disk.tamper(&path, |file| damage(file));
            }
            site.restart(None);
        }
        site.erase([person]);
        site.audit();
        assert!(retires(&site, person, head));
    }
}
