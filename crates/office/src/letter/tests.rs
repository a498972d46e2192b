//! What the letter says for each outcome, and what it must not say.

use serde_json::{Value, json};

use super::*;

const NOT_FINISHED: &str = "The removal of your records is not finished yet\n";

/// The letter of 10 January about a complete erasure, once `changes` are made to its status.
fn letter(changes: Value, holders: &[&str], is_recovered: bool) -> Letter {
    let mut status = json!({
        "id": "0123456789abcdef0123456789abcdef", "state": "complete", "outcome": "erased",
        "waiting_for": [], "identifiers": 1, "reference": "DSR-42",
        "accepted_at": "2027-01-08T10:00:00Z", "due_at": "2027-01-11T10:00:00Z",
        "fenced_at": "2027-01-08T10:00:01Z", "purged_at": "2027-01-08T10:00:02Z",
        "completed_at": "2027-01-09T10:00:00Z",
    });
    for (field, value) in changes.as_object().unwrap() {
        status[field] = value.clone();
    }
    let names = [(1, "Northfield General"), (2, "St Mary's")];
    let facts = LetterFacts {
        erasure: &serde_json::from_value(status).unwrap(),
        holders: &Vec::from_iter(holders.iter().map(ToString::to_string)),
        is_recovered,
        sender: SiteId(1),
        names: &names
            .map(|(site, name)| (SiteId(site), name.parse().unwrap()))
            .into(),
        now: "2027-01-10T10:00:00Z".parse().unwrap(),
    };
    facts.letter()
}

#[track_caller]
fn check(changes: Value, holders: &[&str], said: &[&str], unsaid: &[&str]) {
    let text = letter(changes, holders, false).to_text();
    for words in said {
        assert!(text.contains(words), "{words:?} is not in:\n{text}");
    }
    for words in unsaid {
        assert!(!text.contains(words), "{words:?} is in:\n{text}");
    }
}

fn addenda(completed_at: Option<&str>) -> Value {
    json!([{
        "site": "site-2", "state": completed_at.map_or("accepted", |_| "complete"),
        "accepted_at": "2027-01-10T08:00:00Z", "due_at": "2027-01-13T08:00:00Z",
        "completed_at": completed_at,
    }])
}

#[test]
fn the_usual_letter_is_short_and_names_the_hospitals() {
    let holders = ["site-1", "site-2", "site-3"];
    let said = [
        "Your records have been removed",
        "From: Northfield General\nDate: 10 January 2027\nOur reference: DSR-42\n",
        "On 8 January 2027 a request",
        "By 9 January 2027, Northfield General, St Mary's and the hospital with the code site-3 had deleted",
    ];
    let jargon = ["site-1", "shard", "checkpoint", "ledger", "fenced", "hub"];
    check(json!({}), &holders, &said, &jargon);
    let text = letter(json!({}), &holders, false).to_text();
    assert!(text.split_whitespace().count() < 220, "{text}");
}

#[test]
fn a_request_that_found_nobody_claims_no_removal() {
    let said = ["We found no records to remove\n", "another number"];
    let unsaid = ["been removed", "had deleted"];
    check(json!({"outcome": "not_found"}), &[], &said, &unsaid);
    let unsure = json!({"outcome": "not_found", "unsure_sites": ["site-2"]});
    check(unsure, &[], &["St Mary's had lost some records"], &unsaid);
}

#[test]
fn one_stay_is_not_passed_off_as_the_whole_patient() {
    let said = ["One hospital stay has been removed", "your other stays"];
    let unsaid = ["Your records", "remove your records", "ever added"];
    check(json!({"is_stay": true}), &["site-1"], &said, &unsaid);
}

#[test]
fn an_open_request_is_told_only_as_far_as_it_has_come() {
    let mut open = json!({
        "state": "fenced", "outcome": null, "completed_at": null, "waiting_for": ["site-2"],
    });
    let said = [
        NOT_FINISHED,
        "deleted by 8 January",
        "waiting for St Mary's",
        "is due by 11 January",
    ];
    check(open.clone(), &[], &said, &["been removed", "been rebuilt"]);
    open["purged_at"] = Value::Null;
    check(
        open.clone(),
        &[],
        &[NOT_FINISHED, "made no use"],
        &["deleted"],
    );
    open["fenced_at"] = Value::Null;
    open["due_at"] = "2027-01-10T09:00:00Z".into();
    check(
        open,
        &[],
        &[NOT_FINISHED, "may still make use", "is late"],
        &["made no use"],
    );
}

#[test]
fn a_complete_request_is_not_finished_while_anything_of_the_person_remains() {
    for (changes, words) in [
        (json!({"drafts": ["link-0-1"]}), "have not been deleted"),
        (
            json!({"unfinished": ["0".repeat(32)]}),
            "still being removed",
        ),
        (
            json!({"addenda": addenda(None)}),
            "has not finished removing",
        ),
    ] {
        check(
            changes,
            &["site-1"],
            &[NOT_FINISHED, words],
            &["been removed"],
        );
    }
}

#[test]
fn a_hospital_that_turned_up_later_is_named_although_the_outcome_stays_not_found() {
    let late = json!({"outcome": "not_found", "addenda": addenda(Some("2027-01-10T09:00:00Z"))});
    let said = [
        "Your records have been removed",
        "St Mary's held records",
        "it had deleted them",
    ];
    check(late, &[], &said, &["no records to remove"]);
}

#[test]
fn no_hospital_is_said_to_have_deleted_unless_the_certificate_names_it() {
    check(
        json!({}),
        &[],
        &["under another patient number"],
        &["had deleted"],
    );
    let text = letter(json!({}), &[], true).to_text();
    assert!(text.contains("unable to name") && !text.contains("had deleted"));
}

#[test]
fn a_reference_stays_text_on_the_page() {
    let page = letter(json!({"reference": "<script>"}), &["site-1"], false).to_html("");
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>"));
}
