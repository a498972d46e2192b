//! What only a CDS Hooks call has: the server's address, and its notices in a search's result.

use serde_json::{Value, json};
use tamsin_fhir::{Caveat, ChartedStay, Mapping, Prefetched};

use crate::support::*;

const OURS: &str = "https://ehr.example/fhir";
const OTHER: &str = "https://other.example/fhir";

/// The caveats of a card, or `None` if there is no risk. Each pulse has the address of its subject
/// and that of its `fullUrl`, either of which may be empty.
fn caveats(
    mapping: &Mapping,
    server: Option<&str>,
    pulses: &[(&str, &str)],
) -> Option<Vec<Caveat>> {
    let entries = pulses.iter().map(|(subject, entry)| {
        let subject = to(format!("{subject}/Patient/p").trim_start_matches('/'));
        let resource = with(pulse(0.5, 80.0), json!({"subject": subject}));
        json!({"resource": resource, "fullUrl": format!("{entry}/Observation/1")})
    });
    let bundle = json!({"resourceType": "Bundle", "entry": Vec::from_iter(entries)});
    let call = Prefetched {
        server,
        ..call(&encounter(json!({})), bundle)
    };
    match ChartedStay::read(mapping, call) {
        Ok(card) => Some(Vec::from_iter(card.caveats)),
        Err(reason) => {
            assert!(reason.contains("another server's"), "{reason}");
            None
        }
    }
}

#[test]
fn another_servers_patient_is_not_taken_for_this_ones() {
    let (shipped, aliased) = (
        Mapping::default(),
        mapping_with(&format!("server_addresses = [\"{OTHER}\"]")),
    );
    for server in [None, Some(OURS), Some("https://EHR.example:443/fhir/")] {
        for own in [("", ""), ("", OURS), (OURS, OURS)] {
            assert_eq!(caveats(&shipped, server, &[own]), Some(vec![]));
            assert_eq!(caveats(&shipped, server, &[own, (OTHER, own.1)]), None);
        }
        assert_eq!(caveats(&shipped, server, &[("", OURS), ("", OTHER)]), None);
        assert_eq!(caveats(&shipped, server, &[(OTHER, "")]), None);
        assert_eq!(caveats(&aliased, server, &[(OTHER, "")]), Some(vec![]));
    }
    assert_eq!(caveats(&shipped, Some(OURS), &[(OURS, "")]), Some(vec![]));
    assert_eq!(caveats(&shipped, Some(OURS), &[(OTHER, OTHER)]), None);
    // This is what a server behind a gateway sends.
    assert_eq!(
        caveats(&shipped, Some(OURS), &[("", OTHER)]),
        Some(vec![Caveat::Unattributed])
    );
    assert_eq!(caveats(&aliased, Some(OURS), &[("", OTHER)]), Some(vec![]));
}

#[test]
fn an_operation_outcome_is_a_loss_unless_it_is_known_to_be_harmless() {
    let issue = |severity, code| json!({"severity": severity, "code": code});
    let epic = |kind, code, diagnostics| {
        let coding = json!({"system": "urn:oid:1.2.840.114350.1.13.0.1.7.2.657369", "code": code});
        with(
            issue("warning", kind),
            json!({"details": {"coding": [coding]}, "diagnostics": diagnostics}),
        )
    };
    let notice = epic("processing", "4119", "");
    let withheld = |diagnostics| epic("suppressed", "59204", diagnostics);
    let cases: [(&[Value], bool); 12] = [
        (&[issue("warning", "not-supported")], false),
        (
            &[notice.clone(), issue("information", "informational")],
            false,
        ),
        (&[epic("processing", "4101", "")], false),
        (
            &[withheld(
                "Client not authorized for Observation - SmartData Elements",
            )],
            false,
        ),
        (
            &[withheld(
                "Client not authorized for Observation - Outside Record Vital Signs",
            )],
            false,
        ),
        (
            &[
                notice,
                withheld("Client not authorized for Observation - Labs"),
            ],
            true,
        ),
        (&[withheld("")], true),
        (&[issue("warning", "processing")], true),
        (&[issue("information", "incomplete")], true),
        (&[issue("error", "informational")], true),
        (&[json!("unreadable")], true),
        (&[], true),
    ];
    for (issues, is_loss) in cases {
        let outcome = json!({"resourceType": "OperationOutcome", "issue": issues});
        let (card, export) = check(
            &encounter(json!({})),
            &[pulse(0.5, 80.0), outcome],
            "1: HR=80",
        );
        assert_eq!(
            card.caveats.contains(&Caveat::Incomplete),
            is_loss,
            "{issues:?}"
        );
        assert_eq!(export.gaps.len(), usize::from(is_loss), "{issues:?}");
    }
}

#[test]
fn a_panel_that_only_lists_its_members_is_no_reason_for_doubt() {
    let changes = json!({"valueQuantity": null, "hasMember": [to("Observation/1")]});
    let panel = with(reading(0.5, "urn:lab|CBC", 0.0, ""), changes);
    let (card, export) = check(
        &encounter(json!({})),
        &[pulse(0.5, 80.0), panel],
        "1: HR=80",
    );
    assert!(card.caveats.is_empty() && export.skipped_codes.is_empty());
}

#[test]
fn a_search_that_stopped_at_its_count_is_doubted_unless_it_shows_that_it_is_whole() {
    let is_doubted = |count: usize, oldest: f64, total: Option<usize>| {
        let mut pulses = Vec::from_iter((1..count).map(|n| pulse(6.0 - n as f64 / 1000.0, 80.0)));
        pulses.push(pulse(oldest, 80.0));
        let sent = with(bundle(&pulses), json!({"total": total}));
        let card = ChartedStay::read(&Mapping::default(), call(&encounter(json!({})), sent));
        card.unwrap().caveats.contains(&Caveat::CutShort)
    };
    let asked = tamsin_fhir::OBSERVATIONS_ASKED;
    assert!(is_doubted(asked, 4.0, None));
    assert!(!is_doubted(asked - 1, 4.0, None) && !is_doubted(asked, 4.0, Some(asked)));
    assert!(!is_doubted(asked, -30.0, None));
}

#[test]
fn a_sex_or_an_age_is_read_or_warned_of() {
    for (changes, caveat, expected) in [
        (json!({"gender": "Male"}), None, "1: HR=80 Gender=1"),
        (json!({"gender": "unknown"}), None, "1: HR=80"),
        (
            json!({"gender": "M"}),
            Some(Caveat::UnreadableSex),
            "1: HR=80",
        ),
        (
            json!({"birthDate": "1900-01-01"}),
            Some(Caveat::UnknownAge),
            "1: HR=80",
        ),
        (
            json!({"birthDate": "2060-01-01"}),
            Some(Caveat::UnknownAge),
            "1: HR=80",
        ),
    ] {
        let call = Prefetched {
            patient: serde_json::from_value(with(patient(), changes)).ok(),
            ..call(&encounter(json!({})), bundle(&[pulse(0.5, 80.0)]))
        };
        let card = ChartedStay::read(&Mapping::default(), call).unwrap();
        assert_eq!(
            (hours(&card.rows).as_str(), card.caveats),
            (expected, caveat.into_iter().collect())
        );
    }
}
