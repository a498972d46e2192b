//! How messages are read and answered.

use proptest::prelude::*;

use super::*;

#[test]
fn equal_results_that_only_their_messages_date_are_all_kept_through_a_restart() {
    let rig = Rig::new();
    let result = pulse("A", "", "99", "F").replace("||||||20250301", "");
    for clock in ["0900", "1000", "1000"] {
        rig.send(result.replace("2300", clock).as_bytes());
    }
    rig.shows("A@1 2:HR=99 3:HR=99");
}

#[test]
fn values_are_read_in_the_forms_that_senders_use() {
    for (result, expected) in [
        ("NM|8867-4^^LN|| +072.0 |bpm", " 1:HR=72"),
        ("NM|P^Pulse^L^8867-4^^LN||72|x^/min", " 1:HR=72"),
        (
            "NM|147842^MDC_ECG_HEART_RATE^MDC|1.7|72|264864^MDC_DIM_BEAT_PER_MIN^MDC|||||R",
            " 1:HR=72",
        ),
        ("NM|8310-5||102.2|[degF]", " 1:Temp=39"),
        ("SN|2345-7^^LN||^182|mg/dL", " 1:Glucose=182"),
        ("SN|10839-9^^LN||<^0.01|ng/mL", " 1:TroponinI=0.01"),
        ("ST|10839-9^^LN||<0.01|ng/mL", " 1:TroponinI=0.01"),
        (
            "NM|6690-2^Leukocyty ó \\T\\ é^LN||9|10\\S\\3/µL",
            " 1:WBC=9",
        ),
        ("NM|8867-4^^LN||-999|/min", ""),
        ("NM|8867-4^^LN||\"\"|/min", ""),
        ("NM|8867-4^^LN||60~120|/min", ""),
        ("SN|8867-4^^LN||^60^-^120|/min", ""),
        ("NM|8867-4^^LN||72|/min|||||I", ""),
        ("NM|8867-4^^LN||72|/min|||||X", ""),
        ("NM|29463-7^Weight^LN||72|kg", ""),
    ] {
        let rig = Rig::new();
        rig.accept(&oru("A", "0830", &format!("OBX|1|{result}")));
        assert_eq!(rig.stays(), format!("A@1{expected}"), "{result}");
    }
}

#[test]
fn every_spelling_of_a_message_gives_the_same_stay() {
    let plain = oru(
        "A",
        "0930",
        "NTE|1||first line\nsecond line\rOBX|1|NM|8310-5^^LN||39|°C",
    );
    let header = |from, to| plain.replacen(from, to, 1).into_bytes();
    for message in [
        plain.replace('\r', "\n").into_bytes(),
        plain.replace('\r', "\r\n\r\n").into_bytes(),
        plain.replace('|', "!").replace('^', "*").into_bytes(),
        format!("\u{feff}\n{}", plain.trim_end()).into_bytes(),
        header("\\&|", "\\&#|"),
        header("202503012300", "20250301230000000+0100"),
        header("202503010930", "20250301033000.25-0500"),
        plain
            .replace("2300", "2300+0000")
            .replace("0930", "0830")
            .into_bytes(),
        plain
            .replace("2.5", "2.5||||||8859/1")
            .chars()
            .map(|letter| letter as u8)
            .collect(),
    ] {
        let rig = Rig::new();
        let reply = rig.send(&message);
        assert_eq!(rig.stays(), "A@1 2:Temp=39", "{reply:?}");
    }
}

#[test]
fn hours_are_counted_across_a_change_of_the_clocks() {
    let rig = Rig::open(TempDir::new().unwrap());
    let admission = adt("A01", "A", "V1", "ICU^^1", "0900+0200").replace("0301", "0330");
    rig.accept(&format!(
        "{}{}202503300100",
        admission.trim_end(),
        "|".repeat(25)
    ));
    rig.accept(&pulse("A", "0330", "72", "F").replace("0301", "0330"));
    rig.shows("A@1 2:HR=72");
}

#[test]
fn a_bad_message_names_its_field_and_costs_nothing_else() {
    let rig = Rig::new();
    rig.blame("hello", "MSH-2");
    rig.blame(&adt("A01", "", "V2", "ICU^^2", "0800"), "PID-3");
    rig.blame(&adt("A01", "UNKNOWN", "V2", "ICU^^2", "0800"), "PID-3");
    rig.blame(&pulse("A", "2561", "72", "F"), "OBR-7");
    rig.blame(&pulse("A", "0830+01", "72", "F"), "OBR-7");
    rig.blame(
        &pulse("A", "0830", "72", "F").replace("2025", "2995"),
        "future",
    );
    rig.blame(&pulse("A", "", "72", "F"), "OBX-14");
    rig.blame(&pulse("A", "0830", "7,2", "F"), "OBX-5");
    rig.blame(&pulse("A", "0830", "NaN", "F"), "OBX-5");
    rig.blame(&pulse("A", "0830", "72", "F").repeat(2), "second MSH");
    rig.blame(
        &oru(
            "A",
            "0830",
            "OBX|1|NM|2524-7^^LN||4|mmol/L\rOBX|2|NM|8310-5^^LN||39|furlong",
        ),
        "OBX^2^6",
    );
    rig.accept(&adt("A01", "B", "V2", "ICU^^2", "0800").replace("|P|", "|T|"));
    assert!(
        rig.shows("A@1 1:Lactate=4")
            .warnings()
            .contains("Temp came in the unit")
    );
}

#[test]
fn results_are_corrected_and_deleted_and_repeats_change_nothing() {
    let steps = [
        (pulse("A", "0810", "70", "F"), "A@1 1:HR=70"),
        (pulse("A", "0820", "80", "F"), "A@1 1:HR=80"),
        (pulse("A", "0820", "85", "C"), "A@1 1:HR=85"),
        (pulse("A", "0820", "79", "P"), "A@1 1:HR=85"),
        (pulse("A", "0820", "", "D"), "A@1 1:HR=70"),
        (pulse("A", "0820", "90", "F"), "A@1 1:HR=90"),
        (pulse("A", "0820", "\"\"", "C"), "A@1 1:HR=70"),
        (
            adt("A02", "A", "V1", "ICU^^2", "0900") + "OBX|1|NM|8867-4^^LN||99|/min",
            "A@2 1:HR=70 2:HR=99",
        ),
        (pulse("A", "0900", "99", "W"), "A@2 1:HR=70"),
        (adt("A12", "A", "V1", "ICU^^1", "0910"), "A@1 1:HR=70"),
        (adt("A03", "A", "V0", "CLINIC", "0915"), "A@1 1:HR=70"),
        (
            adt("A03", "A", "", "CLINIC", "0915").replace("|I|", "|O|"),
            "A@1 1:HR=70",
        ),
        (adt("A03", "A", "V1", "ICU^^1", "0920"), ""),
        (pulse("A", "0815", "75", "F") + "PV1||I|ICU^^1", ""),
        (adt("A13", "A", "V1", "ICU^^3", "0930"), "A@3 1:HR=75"),
        (adt("A11", "A", "V1", "", "0940"), ""),
    ];
    let mut rig = Rig::new();
    for (step, (message, expected)) in steps.iter().enumerate() {
        rig.accept(message);
        for (earlier, _) in &steps[..step] {
            rig.accept(&earlier.replace("202503012300", "202503012359"));
            assert_eq!(rig.stays(), *expected, "step {step}, then {earlier:?}");
        }
        rig = rig.shows(expected);
    }
}

#[test]
fn hours_count_from_intensive_care_through_a_short_absence() {
    let rig = Rig::open(TempDir::new().unwrap());
    rig.accept(&pulse("A", "0810", "70", "F"));
    rig.accept(&adt("A01", "A", "V1", "4 West^^1", "0800"));
    rig.accept(&pulse("A", "1040", "80", "F"));
    assert!(rig.warnings().contains("made for intensive care"));
    let rig = rig.shows("A@1 1:HR=70 3:HR=80");
    rig.accept(&adt("A02", "A", "V1", "MICU^^2", "1030"));
    rig.accept(&adt("A02", "A", "V1", "THEATRE^^3", "1100"));
    rig.accept(&adt("A02", "A", "V1", "SICU^^4", "1300"));
    assert_eq!(rig.shows("A@4 1:HR=80").warnings(), "");
}

#[test]
fn alarm_limits_under_the_same_code_do_not_take_a_value_back() {
    let rig = Rig::new();
    rig.accept(&(pulse("A", "0810", "70", "F") + "OBX|2|NM|8867-4^^LN||60~120|/min"));
    assert_eq!(rig.shows("A@1 1:HR=70").warnings(), "");
}

#[tokio::test]
async fn frames_are_found_however_the_stream_is_cut() {
    let long = "x".repeat(MESSAGE_BYTES_MAX + 1);
    let stream =
        format!("\n\x0babandoned\x0bone\x1c\r\x0b{long}\x1c\r\0\x0bthree\x1c\x0bunfinished");
    let mut stream = tokio::io::BufReader::with_capacity(7, stream.as_bytes());
    let mut frames = Vec::new();
    while let Some(frame) = mllp::read(&mut stream).await.unwrap() {
        frames.push((frame.bytes.len(), frame.is_whole));
    }
    assert_eq!(frames, [(3, true), (MESSAGE_BYTES_MAX, false), (5, true)]);
}

#[test]
fn a_pressure_of_the_lungs_is_not_the_blood_pressure() {
    let rig = Rig::new();
    rig.accept(&oru(
        "A",
        "0830",
        "OBX|1|NM|8480-6^PA systolic^LN||25|mm[Hg]",
    ));
    assert!(rig.shows("A@1").warnings().contains("named as another"));
}

#[test]
fn a_repeat_of_a_bad_result_does_not_bring_its_warning_back() {
    let rig = Rig::new();
    let bad = pulse("A", "0830", "7,2", "F").replace("2300", "0831");
    rig.blame(&bad, "OBX-5");
    assert!(rig.warnings().contains("OBX-5"));
    rig.accept(&pulse("A", "0840", "72", "F"));
    rig.blame(&bad, "OBX-5");
    assert_eq!(rig.warnings(), "");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn each_hour_shows_its_last_result_that_stands(steps in prop::collection::vec((0..6_usize, 0..3_u32), 1..30)) {
        let rig = Rig::new();
        let (mut seen, mut values) = (std::collections::HashSet::new(), [0; 6]);
        let mut expected = String::new();
        // The value 0 stands for a deletion, and an equal step is a repeated message.
        for (slot, value) in steps {
            let clock = format!("0{}{}0", 8 + slot / 3, slot % 3);
            rig.accept(&pulse("A", &clock, &value.to_string(), if value == 0 { "D" } else { "F" }));
            if seen.insert((slot, value)) {
                values[slot] = value;
            }
            expected = "A@1".into();
            for (hour, values) in (1..).zip(values.chunks(3)) {
                expected.extend(values.iter().rfind(|&&value| value > 0).map(|value| format!(" {hour}:HR={value}")));
            }
            prop_assert_eq!(&rig.stays(), &expected);
        }
        rig.shows(&expected);
    }

    #[test]
    fn any_mangled_message_is_answered(edits in prop::collection::vec((any::<prop::sample::Index>(), "[|^~\\\\&\r\né9A+\" -]{0,3}"), 1..20)) {
        let rig = Rig::new();
        let mut message = (adt("A02", "A", "V1", "ICU^^2", "0900") + "OBX|1|NM|8867-4^^LN||99|/min").into_bytes();
        for (index, text) in edits {
            let at = index.index(message.len());
            message.splice(at..=at, text.bytes());
            prop_assert!(rig.send(&message).contains("\rMSA"));
        }
        let stays = rig.stays();
        rig.shows(&stays);
    }
}
