//! The copies of the trail, when one is lost, old or damaged.

use std::fs;
use std::path::PathBuf;

use tamsin_client::shapes::Timestamp;
use tamsin_protocol::trail::TrailItem;
use tamsin_protocol::{Pseudonym, SiteId, Tag};

use crate::replicas::{Replicas, Urgency};
use crate::{Action, Event, Office, Owner, Patients, Ruling, registry_event};

/// Starts on `disks`, adds an event for each of `names`, and gives the names that were there.
fn run(disks: &[PathBuf], names: &[&str]) -> Vec<String> {
    let mut found = Vec::new();
    let mut replicas = Replicas::open(disks, Owner::of(&[1; 32]), |_, event| {
        found.extend(event.who)
    });
    for name in names {
        replicas.push(Event::new(Action::SignedIn, name), Urgency::Awaited);
    }
    replicas.write().unwrap();
    found
}

fn two_disks() -> (tempfile::TempDir, [PathBuf; 2]) {
    let root = tempfile::tempdir().unwrap();
    let disks = ["data", "mirror"].map(|name| root.path().join(name));
    (root, disks)
}

#[test]
fn each_copy_gets_what_only_the_other_has() {
    let (_root, disks) = two_disks();
    run(&disks, &["ann"]);
    run(&disks[..1], &["bob"]);
    run(&disks[1..], &["cat"]);
    assert_eq!(run(&disks, &[]), ["ann", "bob", "cat"]);
    assert_eq!(run(&disks[1..], &[]), ["ann", "bob", "cat"]);
}

#[test]
fn a_changed_event_is_never_believed_and_the_mirror_mends_it() {
    let (_root, disks) = two_disks();
    run(&disks, &["ann", "bob", "cat"]);
    let file = disks[0].join("office/audit-trail.sqlite");
    let forger = rusqlite::Connection::open(file).unwrap();
    (forger.execute("UPDATE events SET json = replace(json, 'bob', 'eve')", [])).unwrap();
    drop(forger);
    assert_eq!(run(&disks[..1], &[]), ["ann", "cat"]);
    assert_eq!(run(&disks, &[]), ["ann", "bob", "cat"]);
}

#[test]
fn a_copy_that_is_no_database_is_replaced() {
    let (_root, disks) = two_disks();
    run(&disks, &["ann"]);
    for file in fs::read_dir(disks[0].join("office")).unwrap() {
        fs::write(file.unwrap().path(), [7; 4096]).unwrap();
    }
    assert_eq!(run(&disks, &["bob"]), ["ann"]);
    assert_eq!(run(&disks[..1], &[]), ["ann", "bob"]);
}

#[test]
fn one_disk_of_two_is_enough_and_none_is_a_failure() {
    let (_root, disks) = two_disks();
    fs::write(&disks[0], "not a folder").unwrap();
    run(&disks, &["ann"]);
    assert_eq!(run(&disks[1..], &[]), ["ann"]);
    let mut replicas = Replicas::open(&disks[..1], Owner::of(&[1; 32]), |_, _| {});
    replicas.push(Event::new(Action::SignedIn, "bob"), Urgency::Awaited);
    assert!(replicas.write().is_err() && replicas.trouble().is_some());
}

#[test]
fn the_rest_of_a_list_whose_first_part_waits_is_not_ruled_on_alone() {
    let folder = tempfile::tempdir().unwrap();
    let office = Office::open(&[folder.path().into()], Owner::of(&[1; 32]), None).unwrap();
    let part = vec![Pseudonym([1; 16])];
    let event = |action| registry_event(action, "ann", "opt-out");
    office.note(event(Action::RegistryListReceived));
    let joined = event(Action::RegistryJoined).about(part);
    let Ok(Ruling::Draft(id)) = office.rule("ann", None, Patients::of(&joined), true, None) else {
        panic!("no draft was made");
    };
    assert!(!office.is_drafted_in_part("opt-out"));
    office.note(joined.of_draft(&id));
    office.note(event(Action::RegistryListReceived));
    assert!(office.is_drafted_in_part("opt-out"));
    office.note(event(Action::RegistryListTaken));
    assert!(!office.is_drafted_in_part("opt-out"));
}

#[test]
fn a_repeat_does_not_stand_in_for_a_lost_request_that_the_ledger_shows_only_after_a_restart() {
    let (patient, site) = (Pseudonym([1; 16]), SiteId(1));
    let at = |ms, event: Event| Event {
        at: Timestamp(ms),
        ..event
    };
    for loss in [Action::Gap, Action::Unwitnessed] {
        let folder = tempfile::tempdir().unwrap();
        let disks = [folder.path().into()];
        let mut replicas = Replicas::open(&disks, Owner::of(&[1; 32]), |_, _| {});
        let started = Event {
            precedes_check: true,
            ..Event::anonymous(Action::Started)
        };
        let found = Event {
            since: Some(Timestamp(1_000)),
            ..Event::anonymous(loss)
        };
        let repeat = Event::new(Action::ErasureRequested, "ann").about(vec![patient]);
        for event in [
            at(1_000, started.clone()),
            at(3_000, started),
            at(3_100, found),
            at(4_000, repeat),
        ] {
            replicas.push(event, Urgency::Awaited);
        }
        replicas.write().unwrap();
        drop(replicas);
        let office = Office::open(&disks, Owner::of(&[1; 32]), None).unwrap();
        let lines = |accepted_ms| {
            let item = TrailItem {
                pseudonym: patient,
                asked_at: site,
                accepted_ms,
                is_held: false,
                is_asked: true,
                erased_with: None,
                requester: None,
            };
            let lines = office.lines_for(site, &[item], 0, |_| String::new(), |_| Tag::default());
            Vec::from_iter(lines.iter().map(|line| line.action))
        };
        // No answer may take the repeat for the cause while that line is still to come.
        let is_repeat = |accepted| office.may_be_repeat(patient, accepted, Timestamp(4_000));
        assert!(is_repeat(Timestamp(2_000)) && !is_repeat(Timestamp(4_001)));
        assert_eq!(lines(2_000), [Action::RequestRecovered]);
        assert_eq!(lines(4_001), []);
    }
}

fn office_in(folder: &tempfile::TempDir) -> Office {
    Office::open(&[folder.path().into()], Owner::of(&[1; 32]), None).unwrap()
}

fn numbered(numbers: std::ops::Range<u32>) -> Vec<Pseudonym> {
    Vec::from_iter(numbers.map(|number| Pseudonym(crate::taken::name_of(&number.to_le_bytes()))))
}

fn ask(office: &Office, who: &str, case: &str, ids: &[Pseudonym]) {
    let ruling = office.request(who, Some(case.into()), Patients::new(ids, []));
    assert_eq!(ruling.unwrap(), Ruling::Proceed);
}

#[test]
fn a_case_has_each_patient_once_and_in_order_however_often_its_lists_are_sent() {
    let folder = tempfile::tempdir().unwrap();
    let office = office_in(&folder);
    for (case, numbers) in [("Nightly", 0..70), ("other", 200..300), ("nightly", 50..90)] {
        ask(&office, "job", case, &numbered(numbers.clone()));
        ask(&office, "job", case, &numbered(numbers));
    }
    assert_eq!(office.case("NIGHTLY"), numbered(0..90));
}

#[test]
fn a_long_list_is_attributed_alike_whenever_and_whether_it_is_indexed() {
    let lists = [
        ("ann", 0..3_000),
        ("ann", 1_000..4_000),
        ("bob", 2_000..5_000),
    ];
    for late_by in 0..=lists.len() {
        let folder = tempfile::tempdir().unwrap();
        let (office, mut work) = (office_in(&folder), std::collections::VecDeque::new());
        for (who, numbers) in lists.clone() {
            ask(&office, who, "case", &numbered(numbers));
            work.push_back(
                office
                    .indexing()
                    .expect("the request has left the index to others"),
            );
            if work.len() > late_by {
                work.pop_front().unwrap()();
            }
        }
        assert_eq!(office.indexing().is_none(), late_by == 0);
        for (number, id) in numbered(0..5_001).into_iter().enumerate() {
            let askers = office.requests(id).into_iter().map(|it| it.requested_by);
            let truth = [("ann", 0..4_000), ("bob", 2_000..5_000)].into_iter();
            let truth = truth.filter(|(_, asked)| asked.contains(&number));
            assert!(askers.eq(truth.map(|(who, _)| who)), "of patient {number}");
        }
    }
}

#[test]
fn a_request_stays_the_cause_once_a_fast_clock_is_put_right() {
    let (patient, accepted) = (Pseudonym([1; 16]), Timestamp::now());
    let asked = Timestamp(accepted.0 + 600_000);
    let folder = tempfile::tempdir().unwrap();
    let open = || Office::open(&[folder.path().into()], Owner::of(&[1; 32]), None).unwrap();
    let lines = |office: &Office, lead_ms| {
        let item = TrailItem {
            pseudonym: patient,
            asked_at: SiteId(1),
            accepted_ms: accepted.0 - 1,
            is_held: false,
            is_asked: true,
            erased_with: None,
            requester: None,
        };
        let label = |_| String::new();
        office.lines_for(SiteId(1), &[item], lead_ms, label, |_| Tag::default())
    };
    let mut replicas = Replicas::open(&[folder.path().into()], Owner::of(&[1; 32]), |_, _| {});
    let request = Event::new(Action::ErasureRequested, "ann").about(vec![patient]);
    let request = Event {
        at: asked,
        ..request
    };
    replicas.push(request, Urgency::Awaited);
    replicas.write().unwrap();
    drop(replicas);
    let office = open();
    office.note(Event::anonymous(Action::Started));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build();
    runtime.unwrap().block_on(office.sync()).unwrap();
    assert!(lines(&office, 0).is_empty());
    assert!(!office.may_be_repeat(patient, Timestamp(accepted.0 - 1), asked));
}
