//! What is on the disk, and for how long.

use super::*;

#[test]
fn a_stay_is_overwritten_and_removed_once_its_discharge_is_old_enough() {
    let rig = Rig::new();
    let blocks = fs::File::open(&rig.files()[0]).unwrap();
    rig.forget_after(48 * HOUR);
    rig.accept(&adt("A03", "A", "V1", "ICU^^1", "0900"));
    rig.forget_after(HOUR / 2);
    assert_eq!(rig.files().len(), 1);
    rig.forget_after(HOUR);
    assert!(rig.files().is_empty());
    assert_eq!(
        std::io::read_to_string(blocks).unwrap().trim_matches('\0'),
        ""
    );
}

#[test]
fn an_earlier_stay_is_forgotten_while_the_patient_is_back() {
    let rig = Rig::new();
    rig.accept(&adt("A02", "A", "V1", "ICU^^old-bed", "0805"));
    rig.accept(&pulse("A", "0810", "71.234", "F"));
    rig.accept(&adt("A03", "A", "V1", "ICU^^old-bed", "0900"));
    rig.accept(&adt("A01", "A", "V2", "ICU^^2", "0930"));
    rig.accept(&pulse("A", "0940", "80", "F"));
    let traces = || {
        let bytes = fs::read(&rig.files()[0]).unwrap();
        [&b"old-bed"[..], &71.234_f32.to_le_bytes()]
            .map(|trace| bytes.windows(trace.len()).any(|window| window == trace))
    };
    assert_eq!(traces(), [true; 2]);
    rig.forget_after(HOUR);
    assert_eq!(traces(), [false; 2]);
    rig.shows("A@2 1:HR=80");
}

#[test]
fn a_torn_record_is_dropped_and_a_rotten_one_is_shown() {
    let rig = Rig::new();
    let path = rig.files().remove(0);
    rig.accept(&pulse("A", "0810", "70", "F"));
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 9]).unwrap();
    let rig = rig.restart();
    rig.accept(&pulse("A", "0810", "70", "F"));
    rig.accept(&pulse("A", "0910", "80", "F"));
    let rig = rig.shows("A@1 1:HR=70 2:HR=80");
    assert_eq!(rig.warnings(), "");

    let mut rotten = fs::read(&path).unwrap();
    rotten[bytes.len() - 9] ^= 0x40;
    fs::write(&path, rotten).unwrap();
    assert!(
        rig.restart()
            .shows("A@1 2:HR=80")
            .warnings()
            .contains("damaged")
    );
}

#[test]
fn a_message_that_cannot_be_saved_is_to_be_sent_again() {
    let rig = Rig::new();
    let path = rig.files().remove(0);
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(
        rig.send(pulse("A", "0810", "70", "F"))
            .contains("\rMSA|AR|")
    );
    assert_eq!(rig.stays(), "A@1");
    assert!(rig.ward.with(|state| state.watch.is_blind(now())));
}

/// Takes the patient of this id off the disk.
fn erase(rig: &Rig, id: &str) {
    rig.ward.with(|State { census, .. }| {
        let mut patients = census.patients().iter();
        let found = patients.find(|(_, it)| it.registration.person.ids[0].value == id);
        census.evacuate(*found.unwrap().0).unwrap();
    });
    rig.forget_after(0);
}

#[test]
fn an_erased_patient_leaves_the_disk_for_good_and_is_still_followed() {
    let rig = Rig::new();
    let blocks = fs::File::open(&rig.files()[0]).unwrap();
    erase(&rig, "A");
    assert_eq!(
        std::io::read_to_string(blocks).unwrap().trim_matches('\0'),
        ""
    );
    rig.accept(&pulse("A", "0810", "70", "F"));
    rig.accept(&adt("A01", "B", "V2", "ICU^^2", "0900"));
    rig.accept(&merge("B", "A"));
    let rig = rig.shows("B@2 1:HR=70");
    let sizes = rig
        .files()
        .into_iter()
        .map(|path| path.metadata().unwrap().len());
    assert_eq!(Vec::from_iter(sizes), [0]);

    let memory = tamsin_node::witness_path(rig.folder.path()).with_extension("ward");
    assert!(memory.exists());
    rig.accept(&adt("A03", "B", "V2", "ICU^^2", "1400"));
    rig.forget_after(HOUR);
    assert!(rig.files().is_empty() && !memory.exists());
}

#[test]
fn the_page_says_that_a_reboot_has_taken_an_erased_patients_stay() {
    let rig = Rig::new();
    erase(&rig, "A");
    fs::remove_dir_all(tamsin_node::witness_path(rig.folder.path()).with_extension("ward"))
        .unwrap();
    let rig = rig.restart();
    let board = rig
        .ward
        .with(|state| board(state, &Selection::default(), now()));
    assert!(
        board.beds[0]
            .no_risk_because
            .as_ref()
            .unwrap()
            .contains("reboot")
    );
    rig.forget_after(24 * HOUR);
    assert!(rig.files().is_empty());
}

#[test]
fn a_folder_that_was_copied_or_long_unused_is_doubted() {
    for age in [HOUR / 60, 2 * HOUR] {
        let rig = Rig::new().restart();
        assert_eq!(rig.warnings(), "");
        fs::write(rig.folder.path().join("pulse"), (now() - age).to_le_bytes()).unwrap();
        assert!(rig.restart().restart().warnings().contains("is a copy"));
    }
}
