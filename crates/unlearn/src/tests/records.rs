//! What a load stores and says.

use std::fs;
use std::ops::Range;

use tamsin_protocol::Holding;
use tamsin_records::{Row, Stay};

use super::rig::{Rig, Setup};
use super::toy::{patient, pseudonym, rows};
use crate::{Engine, Error, Patient, Placement};

#[test]
fn rows_are_counted_as_stored_unchanged_or_suppressed() {
    let setup = Setup::subtracted(2, 3);
    let rig = Rig::holding(&setup, []);
    let load = |people: &[u32], revision| {
        let loaded = rig.load(people.iter().copied(), revision).unwrap();
        (
            loaded.stored,
            loaded.unchanged,
            loaded.suppressed,
            loaded.holdings.len(),
        )
    };
    assert_eq!(load(&[1, 2], 0), (rows(1) + rows(2), 0, 0, 2));
    let held = rig.engine.holdings();
    assert_eq!(load(&[1, 2], 0), (0, rows(1) + rows(2), 0, 2));
    assert_eq!(rig.engine.holdings(), held);
    assert_eq!(load(&[1], 1), (2, rows(1) - 1, 0, 1));

    rig.erase(&[2, 3]);
    assert_eq!(load(&[2, 3], 0), (0, 0, rows(2) + rows(3), 0));
    rig.settle();
    let placed = vec![crate::Whereabouts {
        placement: Placement::of(pseudonym(1), setup.plan.layout),
        base_shard: None,
    }];
    assert_eq!(
        rig.engine.placements(&[pseudonym(1), pseudonym(2)]),
        [placed, vec![]]
    );
    assert_eq!(rig.people_on_disk(), [1].into());
}

#[test]
fn a_holding_lacks_what_was_confirmed_until_it_is_all_back() {
    let setup = Setup::subtracted(1, 1);
    let send = |rig: &Rig, revision, stays: &[usize], confirmed| -> Holding {
        let all = patient(2, revision);
        let stays = stays.iter().map(|&stay| all.stays[stay].clone()).collect();
        rig.engine
            .load(vec![Patient {
                stays,
                confirmed,
                ..all
            }])
            .unwrap()
            .holdings
            .remove(0)
            .1
    };
    let rig = Rig::holding(&setup, []);
    let first = send(&rig, 0, &[0, 1, 2], None);
    let backup = rig.disk.after_kill();
    let confirmed = send(&rig, 1, &[0], Some(first.clone()));
    assert!(!confirmed.lacks(&first) && first.lacks(&confirmed));

    let restored = Rig::on(&setup, backup, &[]);
    assert!(send(&restored, 0, &[1], Some(confirmed.clone())).lacks(&confirmed));
    assert!(!send(&restored, 1, &[0], Some(confirmed.clone())).lacks(&confirmed));

    let emptied = Rig::holding(&setup, []);
    assert!(send(&emptied, 2, &[0], Some(confirmed.clone())).lacks(&confirmed));
    assert!(
        send(&emptied, 2, &[0, 1, 2], Some(confirmed.clone())).lacks(&confirmed),
        "one value is not the lost one"
    );
    assert!(!send(&emptied, 1, &[0], Some(confirmed.clone())).lacks(&confirmed));
}

#[test]
fn later_records_of_a_patient_do_not_pass_for_those_that_were_lost() {
    let setup = Setup::subtracted(1, 1);
    let send = |rig: &Rig, stays: &[(&str, Range<u32>)], confirmed| -> Holding {
        let all = patient(2, 0);
        let stay = |(encounter, hours): &(&str, Range<u32>)| Stay {
            encounter: encounter.to_string(),
            admitted: None,
            rows: hours.clone().map(Row::empty).collect(),
            ..all.stays[0].clone()
        };
        let stays = stays.iter().map(stay).collect();
        rig.engine
            .load(vec![Patient {
                stays,
                confirmed,
                ..all
            }])
            .unwrap()
            .holdings
            .remove(0)
            .1
    };
    let confirmed = send(
        &Rig::holding(&setup, []),
        &[("first", 0..3), ("second", 0..2)],
        None,
    );

    let emptied = Rig::holding(&setup, []);
    for later in [("second", 2..9), ("second", 0..9), ("third", 0..9)] {
        assert!(send(&emptied, &[later], Some(confirmed.clone())).lacks(&confirmed));
    }
    assert!(
        !send(
            &emptied,
            &[("first", 0..3), ("second", 0..12)],
            Some(confirmed.clone())
        )
        .lacks(&confirmed)
    );
}

#[test]
fn real_files_hold_no_id_and_admit_only_their_own_site() {
    let folder = tempfile::tempdir().unwrap();
    let settings = Setup::subtracted(1, 1)
        .with(|settings| settings.dir = folder.path().join("data"))
        .settings;
    let engine = Engine::open(settings.clone(), |_| ()).unwrap();
    engine.load(vec![patient(5, 0)]).unwrap();
    assert!(matches!(
        Engine::open(settings.clone(), |_| ()),
        Err(Error::Store(tamsin_store::Error::Locked(_)))
    ));
    let holdings = engine.holdings();
    drop(engine);

    let segment = fs::read_dir(settings.dir.join("records"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let text = String::from_utf8_lossy(&fs::read(segment).unwrap()).into_owned();
    assert!(!text.contains("patient") && !text.contains("encounter"));

    let stranger = crate::Settings {
        secret: [1; 32],
        former_secrets: Vec::new(),
        ..settings.clone()
    };
    assert!(matches!(
        Engine::open(stranger, |_| ()),
        Err(Error::Store(tamsin_store::Error::Foreign(_)))
    ));
    assert_eq!(Engine::open(settings, |_| ()).unwrap().holdings(), holdings);
}

#[test]
fn a_load_that_threads_share_stores_and_trains_what_one_thread_does() {
    let [alone, shared] = [1, 3].map(|threads| {
        let setup = Setup::subtracted(2, 1).with(|settings| settings.threads = threads);
        let rig = Rig::holding(&setup, 0..2_500);
        let corrected = rig.load(1_000..4_000, 1).unwrap();
        let patients = Vec::from_iter(corrected.holdings.iter().map(|&(patient, _)| patient));
        assert!(patients.len() == 3_000 && patients.is_sorted());
        (corrected.stored, corrected.unchanged, rig.settle())
    });
    assert_eq!(alone, shared);
}
