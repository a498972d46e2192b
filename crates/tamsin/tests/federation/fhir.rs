//! Who a FHIR export's Patients are, once they are loaded.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};
use tamsin_client::retry;
use tamsin_node::access::{self, Role};
use tamsin_records::PatientId;
use tamsin_testbed::{Cluster, PATIENCE, Spec};

use crate::links::{drafts_awaited_by, forget, forget_but_for_drafts, holds};
use crate::support::{Ran, tamsin};

const MRN: &str = "http://one.example/mrn";
const NATIONAL: &str = "urn:oid:2.999.1";

async fn hospitals(ids: &str) -> Result<Cluster> {
    Cluster::launch(crate::TAMSIN, Spec::new(2).with([format!("--ids={ids}")])).await
}

fn patient(id: &str, identifiers: &[(&str, &str)]) -> Value {
    let identifiers = identifiers
        .iter()
        .map(|(system, value)| json!({"system": system, "value": value}));
    json!({"resourceType": "Patient", "id": id, "identifier": Vec::from_iter(identifiers)})
}

/// The same with a date of birth, without which a number leads only to a draft.
fn born_patient(id: &str, identifiers: &[(&str, &str)]) -> Value {
    let mut patient = patient(id, identifiers);
    patient["birthDate"] = json!("1950-03-04");
    patient
}

/// Loads one record of each Patient. `arguments` start with the site.
fn import(cluster: &Cluster, arguments: &str, patients: &[Value]) -> Ran {
    let mut export: String = patients.iter().map(|it| format!("{it}\n")).collect();
    let mut labels = "patient_id,encounter_id,sepsis_onset\n".to_owned();
    let mut ids = Vec::from_iter(
        patients
            .iter()
            .map(|patient| patient["id"].as_str().unwrap()),
    );
    ids.dedup();
    for id in ids {
        let time = "2026-03-01T08:00:00Z";
        let subject = json!({"reference": format!("Patient/{id}")});
        let encounter = json!({"resourceType": "Encounter", "id": id, "subject": subject, "period": {"start": time}});
        let observation = json!({
            "resourceType": "Observation", "effectiveDateTime": time,
            "encounter": {"reference": format!("Encounter/{id}")},
            "code": {"coding": [{"system": "http://loinc.org", "code": "8867-4"}]},
            "valueQuantity": {"value": 80, "unit": "/min"},
        });
        export += &format!("{encounter}\n{observation}\n");
        labels += &format!("{id},{id},\n");
    }
    fs::write(cluster.scratch().join("export.ndjson"), export).unwrap();
    fs::write(cluster.scratch().join("labels.csv"), labels).unwrap();
    let line = format!("load {arguments} ../export.ndjson --fhir-labels ../labels.csv --json");
    tamsin(cluster.dir(), &line)
}

#[tokio::test]
async fn erasing_by_an_identifier_erases_the_patient_at_every_hospital() -> Result<()> {
    let cluster = hospitals("local").await?;
    let linked = |id, kind| {
        let link = json!({"type": kind, "other": {"reference": "Patient/a"}});
        json!({"resourceType": "Patient", "id": id, "link": [link]})
    };
    let first = [
        born_patient("a", &[(MRN, "100234"), (NATIONAL, "943")]),
        born_patient("b", &[(MRN, "100235"), (NATIONAL, "0000")]),
        linked("merged", "replaced-by"),
        linked("mother", "seealso"),
    ];
    import(&cluster, "site-1", &first).succeeds();
    let second = [
        born_patient("a", &[(NATIONAL, "0000")]),
        born_patient("z", &[(NATIONAL, "943")]),
    ];
    let vouched = format!("site-2 --system {NATIONAL}={NATIONAL}");
    import(&cluster, &vouched, &second).succeeds();

    let at_first = ["a", "b", "merged", "mother"];
    forget(&cluster, &format!("{MRN}|100234")).await?;
    assert_eq!(
        holds(cluster.site(1), &at_first).await?,
        [false, true, false, true]
    );
    forget(&cluster, "b").await?;
    assert_eq!(
        holds(cluster.site(1), &at_first).await?,
        [false, false, false, true]
    );
    assert_eq!(holds(cluster.site(2), &["a", "z"]).await?, [true, false]);

    // A chart that comes after the erasure waits for an officer, even if it is merged with an erased one.
    let new = born_patient("new", &[(NATIONAL, "943")]);
    import(&cluster, &vouched, std::slice::from_ref(&new)).fails(4, "1 wait as drafts");
    let merged = linking(new, "replaces", json!({"reference": "Patient/z"}));
    import(&cluster, &vouched, &[merged]).fails(4, "wait as drafts");
    assert_eq!(holds(cluster.site(2), &["new"]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn an_integrator_is_told_what_to_do_about_an_undeclared_system() -> Result<()> {
    let cluster = hospitals("local").await?;
    let token = access::create(&cluster.dir().join("site-1"), "ehr", &[Role::Load], None)?;
    fs::write(cluster.scratch().join("ehr.token"), token)?;
    let export = [patient("a", &[(MRN, "100234"), (NATIONAL, "943")])];
    let integrator = "site-1 --token-file ../ehr.token";
    import(&cluster, integrator, &export).fails(1, "--ignore-system");
    assert_eq!(holds(cluster.site(1), &["a"]).await?, [false]);

    let advised = format!("{integrator} --system {MRN}=site-1 --ignore-system {NATIONAL}");
    assert_eq!(import(&cluster, &advised, &export).json()["stored"], 1);
    forget(&cluster, "100234").await?;
    assert_eq!(holds(cluster.site(1), &["a"]).await?, [false]);
    Ok(())
}

#[tokio::test]
async fn a_servers_own_ids_are_not_taken_for_a_strangers_number() -> Result<()> {
    let cluster = hospitals("shared").await?;
    for site in ["site-1", "site-2"] {
        // Whatever the id looks like, and whether or not the Patient has identifiers.
        for id in ["1", "pat-1"] {
            import(&cluster, site, &[patient(id, &[])]).fails(1, "--fhir-id-system");
        }
        let export = [patient("1", &[(NATIONAL, site)])];
        import(&cluster, site, &export).fails(1, "--fhir-id-system");
        let advised = format!(
            "{site} --fhir-id-system https://{site}.example/fhir --system {NATIONAL}={NATIONAL}"
        );
        import(&cluster, &advised, &export).succeeds();
    }
    forget(&cluster, &format!("{NATIONAL}|site-1")).await?;
    for (site, is_held) in cluster.sites().iter().zip([false, true]) {
        let id = format!("https://{}.example/fhir|1", site.name());
        assert_eq!(holds(site, &[&id]).await?, [is_held]);
    }
    Ok(())
}

#[tokio::test]
async fn nor_for_a_number_of_the_same_hospital() -> Result<()> {
    let cluster = hospitals("local").await?;
    let swapped = [patient("a", &[("site-1", "b")]), patient("b", &[])];
    import(&cluster, "site-1", &swapped).fails(1, "line 1: this Patient's number is another's");
    let counted = [patient("7", &[])];
    import(&cluster, "site-1", &counted).fails(1, "all digits");
    assert_eq!(holds(cluster.site(1), &["7"]).await?, [false]);
    import(&cluster, "site-1 --fhir-id-system site-1", &counted).succeeds();
    assert_eq!(holds(cluster.site(1), &["7"]).await?, [true]);
    Ok(())
}

const SERVER: &str = "https://one.example/fhir";
const OF_SERVER: &str = "site-1 --fhir-id-system https://one.example/fhir";

fn linking(mut patient: Value, kind: &str, other: Value) -> Value {
    patient["link"] = json!([{"type": kind, "other": other}]);
    patient
}

/// Whether site 1 holds each of these Patients of [`SERVER`].
async fn holds_patients<const N: usize>(cluster: &Cluster, ids: [&str; N]) -> Result<Vec<bool>> {
    let ids = ids.map(|id| format!("{SERVER}|{id}"));
    holds(cluster.site(1), &ids.each_ref().map(String::as_str)).await
}

#[tokio::test]
async fn a_merge_from_another_server_joins_nobody_here() -> Result<()> {
    let cluster = hospitals("local").await?;
    let former = "https://former.example/fhir";
    import(
        &cluster,
        &format!("site-1 --fhir-id-system {former}"),
        &[patient("7", &[])],
    )
    .succeeds();
    let replaces = |id, server| {
        let other = json!({"reference": format!("{server}/Patient/7")});
        linking(patient(id, &[]), "replaces", other)
    };
    let export = [
        patient("7", &[]),
        replaces("moved", former),
        replaces("merged", SERVER),
    ];
    import(&cluster, OF_SERVER, &export).fails(1, "line 2: a link that may lead to another server");
    assert_eq!(cluster.site(1).status().await?.patients, 1);

    import(
        &cluster,
        &format!("{OF_SERVER} --system {former}={former}"),
        &export,
    )
    .succeeds();
    forget(&cluster, &format!("{SERVER}|moved")).await?;
    assert_eq!(
        holds(cluster.site(1), &[&format!("{former}|7")]).await?,
        [false]
    );
    assert_eq!(
        holds_patients(&cluster, ["7", "merged"]).await?,
        [true, true]
    );
    forget(&cluster, &format!("{SERVER}|merged")).await?;
    assert_eq!(holds_patients(&cluster, ["7"]).await?, [false]);
    Ok(())
}

#[tokio::test]
async fn a_number_is_shared_under_whichever_name_of_its_system() -> Result<()> {
    let cluster = hospitals("local").await?;
    tamsin(cluster.dir(), &format!("systems declare site-1 {NATIONAL}")).succeeds();
    tamsin(
        cluster.dir(),
        &format!("systems declare site-1 urn:alias --same-as {NATIONAL}"),
    )
    .succeeds();
    let family = [
        patient("mother", &[(NATIONAL, "943"), (MRN, "100")]),
        patient("child", &[("urn:alias", "943")]),
        patient("twin", &[("urn:renamed", "100")]),
    ];
    import(
        &cluster,
        &format!("{OF_SERVER} --system urn:renamed={MRN}"),
        &family,
    )
    .succeeds();
    forget_but_for_drafts(&cluster, &format!("{SERVER}|mother")).await?;
    assert_eq!(
        holds_patients(&cluster, ["child", "twin"]).await?,
        [true, true]
    );
    Ok(())
}

#[tokio::test]
async fn a_number_that_is_anothers_id_joins_nobody_whatever_the_flags() -> Result<()> {
    let cluster = hospitals("local").await?;
    let family = [
        patient("B-1", &[(MRN, "B-1")]),
        patient("B-2", &[(MRN, "B-1")]),
        patient("B-3", &[(MRN, "B-4")]),
        patient("B-4", &[]),
    ];
    let flags = format!("site-1 --fhir-id-system site-1 --system {MRN}=site-1");
    import(&cluster, &flags, &family).fails(1, "line 3: this Patient's number is another's");
    import(&cluster, &format!("{flags} --fhir-leave-unlinked"), &family).fails(0, "line 2: ");
    forget(&cluster, "B-1").await?;
    forget(&cluster, "B-4").await?;
    assert_eq!(holds(cluster.site(1), &["B-2", "B-3"]).await?, [true, true]);
    Ok(())
}

#[tokio::test]
async fn a_system_that_is_no_uri_must_be_mapped_even_if_it_is_declared() -> Result<()> {
    let cluster = hospitals("local").await?;
    tamsin(cluster.dir(), "systems declare site-1 MRN").succeeds();
    let export = [patient("p", &[("MRN", "100234")])];
    for site in ["site-1", "site-2"] {
        import(&cluster, site, &export).fails(1, "--system NAME=site-1");
        import(&cluster, &format!("{site} --system MRN={site}"), &export).succeeds();
    }
    forget(&cluster, "100234").await?;
    assert_eq!(holds(cluster.site(1), &["p"]).await?, [false]);
    assert_eq!(holds(cluster.site(2), &["p"]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn no_flag_parts_a_patients_records_from_her_links() -> Result<()> {
    let cluster = hospitals("local").await?;
    let export = [patient("B-1", &[(MRN, "B-1"), (NATIONAL, "943")])];
    let renamed = format!("site-1 --fhir-id-system {MRN} --system {MRN}=site-1");
    import(&cluster, &renamed, &export).fails(1, "pass `--fhir-id-system site-1`");
    let ignored = format!("site-1 --fhir-id-system {MRN} --ignore-system {MRN}");
    import(&cluster, &ignored, &export).succeeds();
    forget(&cluster, &format!("{NATIONAL}|943")).await?;
    assert_eq!(cluster.site(1).status().await?.patients, 0);
    Ok(())
}

#[tokio::test]
async fn a_merge_is_followed_in_any_form_that_is_read_and_otherwise_refused() -> Result<()> {
    let cluster = hospitals("local").await?;
    let uuid = "5f1c9a0e-7d42-4b6e-9c11-0a3e8d2b7f64";
    let retired = |id, reference: &str| {
        linking(
            patient(id, &[]),
            "replaced-by",
            json!({"reference": reference}),
        )
    };
    for unread in [
        "urn:uuid:0",
        "#contained",
        "Patient?name=Smith",
        "Patient/null",
    ] {
        import(&cluster, OF_SERVER, &[retired("a", unread)]).fails(1, "export.ndjson, line 1: ");
    }
    let export = [
        patient(uuid, &[(MRN, "2")]),
        retired("a", &format!("urn:uuid:{uuid}")),
        retired("b", &format!("Patient?identifier={MRN}|2")),
    ];
    import(&cluster, OF_SERVER, &export).succeeds();
    forget(&cluster, &format!("{MRN}|2")).await?;
    assert_eq!(cluster.site(1).status().await?.patients, 0);
    Ok(())
}

#[tokio::test]
async fn a_merge_by_identifier_is_linked_unless_strangers_carry_it() -> Result<()> {
    let cluster = hospitals("local").await?;
    let other = json!({"identifier": {"system": MRN, "value": "2"}});
    let export = [
        linking(patient("old", &[(MRN, "1")]), "replaced-by", other),
        patient("new", &[(MRN, "2")]),
        patient("stranger", &[(MRN, "2")]),
    ];
    import(&cluster, OF_SERVER, &export[..2]).succeeds();
    forget(&cluster, &format!("{MRN}|2")).await?;
    assert_eq!(cluster.site(1).status().await?.patients, 0);

    let cluster = hospitals("local").await?;
    import(&cluster, OF_SERVER, &export).succeeds();
    assert_eq!(
        drafts_awaited_by(&cluster, &format!("{MRN}|1"))
            .await?
            .len(),
        2
    );
    assert_eq!(
        holds_patients(&cluster, ["old", "new", "stranger"]).await?,
        [false, true, true]
    );
    Ok(())
}

#[tokio::test]
async fn an_export_with_an_id_that_a_site_would_refuse_or_misread_leaves_nothing() -> Result<()> {
    let cluster = hospitals("local").await?;
    tamsin(
        cluster.dir(),
        &format!("systems declare site-1 {NATIONAL} --pad-to 4"),
    )
    .succeeds();
    let systems = cluster.site(1).systems().await?;
    for (wrong, fault) in [
        (
            patient("b", &[(NATIONAL, "2")]),
            "line 2: an id of the system",
        ),
        (patient("site-2|b", &[]), "without `|`"),
    ] {
        import(&cluster, "site-1", &[patient("a", &[(MRN, "1")]), wrong]).fails(1, fault);
    }
    assert_eq!(cluster.site(1).systems().await?, systems);
    Ok(())
}

#[tokio::test]
async fn an_address_that_any_hospital_may_have_is_no_system_unless_vouched_for() -> Result<()> {
    let cluster = hospitals("local").await?;
    let (local, export) = ("http://localhost:8080/fhir", [patient("7", &[])]);
    let flags = format!("site-1 --fhir-id-system {local}");
    import(&cluster, &flags, &export).fails(1, "another hospital's server may have");
    import(
        &cluster,
        &format!("{flags} --system {local}={local}"),
        &export,
    )
    .succeeds();
    Ok(())
}

const VENDOR: &str = "http://vendor.example/mrn";

#[tokio::test]
async fn two_hospitals_that_keep_a_vendors_uri_for_their_own_numbers_share_no_patient() -> Result<()>
{
    let cluster = hospitals("local").await?;
    let declare = |line: String| tamsin(cluster.dir(), &format!("systems declare {line}"));
    declare("site-1 urn:vendor --same-as site-1".into()).succeeds();
    let export = [patient("p", &[(VENDOR, "5"), ("urn:vendor", "6")])];
    import(&cluster, "site-1", &export).succeeds();

    // To declare the same name again does not say that the numbers are the same people's.
    declare(format!("site-2 {VENDOR}")).succeeds();
    let own = [VENDOR, "urn:vendor"].map(|uri| format!("site-2 --system {uri}=site-2"));
    for partly in &own {
        import(&cluster, partly, &export).fails(1, "a system that another hospital has declared");
    }
    let as_server = format!("site-2 --fhir-id-system {VENDOR}");
    import(&cluster, &as_server, &[patient("5", &[])]).fails(1, "another hospital's server");
    let wholly = format!("{} --system urn:vendor=site-2", own[0]);
    import(&cluster, &wholly, &export).succeeds();
    forget(&cluster, "p").await?;
    assert_eq!(holds(cluster.site(1), &["p"]).await?, [false]);
    assert_eq!(holds(cluster.site(2), &["p"]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn a_uri_that_is_declared_for_a_common_number_links_every_hospitals_patients() -> Result<()> {
    let cluster = hospitals("local").await?;
    for declaration in ["national".into(), format!("{NATIONAL} --same-as national")] {
        tamsin(
            cluster.dir(),
            &format!("systems declare site-1 {declaration}"),
        )
        .succeeds();
    }
    for site in ["site-1", "site-2"] {
        import(&cluster, site, &[born_patient("p", &[(NATIONAL, "943")])]).succeeds();
    }
    forget(&cluster, "p").await?;
    assert_eq!(holds(cluster.site(2), &["p"]).await?, [false]);
    Ok(())
}

fn row(ids: &[&str]) -> Vec<PatientId> {
    Vec::from_iter(ids.iter().map(|&id| PatientId::new(id.to_owned()).unwrap()))
}

/// Two hospitals whose strangers `p` were joined through the name `MRN`, as by an earlier release.
async fn joined_by_an_earlier_release() -> Result<(Cluster, [Value; 1])> {
    let cluster = hospitals("local").await?;
    let export = [patient("p", &[("MRN", "5")])];
    for site in ["site-1", "site-2"] {
        import(&cluster, &format!("{site} --system MRN=MRN"), &export).succeeds();
    }
    let links = [row(&["p", "MRN|5"])];
    for site in cluster.sites() {
        retry(PATIENCE, || site.link(&links)).await?;
    }
    Ok((cluster, export))
}

#[tokio::test]
async fn an_import_finds_the_wrong_links_that_an_earlier_release_made_of_it() -> Result<()> {
    let (cluster, export) = joined_by_an_earlier_release().await?;
    let mapped = "site-2 --system MRN=site-2";
    for _ in ["once", "again"] {
        import(&cluster, mapped, &export).fails(4, "line 1: MRN");
    }
    let wrong = [row(&["p", "MRN|5"])];
    retry(PATIENCE, || cluster.site(2).withdraw_links(&wrong)).await?;
    import(&cluster, mapped, &export).succeeds();
    forget(&cluster, "p").await?;
    assert_eq!(holds(cluster.site(2), &["p"]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn a_load_with_the_right_flags_replaces_a_merge_that_was_misread() -> Result<()> {
    let cluster = hospitals("local").await?;
    let former = "https://former.example/fhir";
    let other = json!({"reference": format!("{former}/Patient/7")});
    let export = [
        patient("7", &[]),
        linking(patient("moved", &[]), "replaces", other),
    ];
    let reading = |ours| format!("{OF_SERVER} --system {former}={ours}");
    import(&cluster, &reading(SERVER), &export).succeeds();
    import(&cluster, &reading(former), &export).succeeds();
    forget_but_for_drafts(&cluster, &format!("{SERVER}|moved")).await?;
    assert_eq!(holds_patients(&cluster, ["7"]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn a_load_with_the_right_flags_replaces_the_numbers_that_were_misread() -> Result<()> {
    let cluster = hospitals("local").await?;
    let strangers = [patient("p", &[("MRN", "A")]), patient("q", &[("MRN", "B")])];
    import(&cluster, "site-1 --system MRN=MRN", &strangers).succeeds();
    let number = json!({"identifier": {"system": "MRN", "value": "A"}});
    let mut export = vec![
        linking(patient("p", &[]), "replaces", number),
        patient("q", &[("MRN", "B")]),
    ];
    import(&cluster, "site-2 --system MRN=MRN", &export).succeeds();

    let mut renumbered = patient("q", &[("MRN", "C")]);
    export[1]["meta"] = json!({"lastUpdated": "2026-03-02T00:00:00Z"});
    renumbered["meta"] = json!({"lastUpdated": "2026-03-03T00:00:00Z"});
    export.push(renumbered);
    let mending = "site-2 --system MRN=site-2";
    import(&cluster, mending, &export).succeeds();
    forget_but_for_drafts(&cluster, "p").await?;
    forget_but_for_drafts(&cluster, "q").await?;
    assert_eq!(holds(cluster.site(2), &["p", "q"]).await?, [true, true]);
    Ok(())
}

#[tokio::test]
async fn replacing_them_parts_the_two_strangers_whose_numbers_one_patient_had() -> Result<()> {
    let cluster = hospitals("local").await?;
    let strangers = [
        patient("p", &[(VENDOR, "A")]),
        patient("q", &[(VENDOR, "B")]),
    ];
    import(&cluster, "site-1", &strangers).succeeds();
    let export = [patient("r", &[(VENDOR, "A"), (VENDOR, "B")])];
    let reading = |ours| format!("site-2 --system {VENDOR}={ours}");
    import(&cluster, &reading(VENDOR), &export).succeeds();
    import(&cluster, &reading("site-2"), &export).succeeds();
    forget_but_for_drafts(&cluster, "p").await?;
    assert_eq!(holds(cluster.site(1), &["p", "q"]).await?, [false, true]);
    Ok(())
}

#[tokio::test]
async fn a_right_link_is_not_taken_for_an_earlier_releases_mistake() -> Result<()> {
    let cluster = hospitals("local").await?;
    let former = "https://former.example/fhir";
    let chart = |server, id| json!({"reference": format!("{server}/Patient/{id}")});
    let numbered = |id| {
        let mut patient = patient(id, &[(NATIONAL, "943")]);
        (patient["gender"], patient["birthDate"]) = (json!("female"), json!("1950-01-01"));
        patient
    };
    let export = [
        linking(numbered("moved"), "replaces", chart(former, "duplicate")),
        numbered("duplicate"),
        linking(patient("a", &[]), "seealso", chart(SERVER, "b")),
        patient("b", &[]),
    ];
    let flags = format!("{OF_SERVER} --system {former}={former}");
    import(&cluster, &flags, &export).succeeds();
    let charts = ["a", "b"].map(|id| PatientId::new(format!("{SERVER}|{id}")).unwrap());
    let by_hand = [charts.to_vec()];
    retry(PATIENCE, || cluster.site(1).link(&by_hand)).await?;
    import(&cluster, &flags, &export).succeeds();
    Ok(())
}

/// Erases `id`, and returns how many drafts its status names.
async fn drafts_after(cluster: &Cluster, id: &str) -> Result<usize> {
    let erasure = forget(cluster, id).await?;
    Ok(cluster.site(1).erasure(erasure).await?.drafts.len())
}

fn born(mut patient: Value, date: &str) -> Value {
    patient["birthDate"] = json!(date);
    patient
}

#[tokio::test]
async fn two_loads_that_share_record_numbers_leave_a_draft() -> Result<()> {
    let cluster = hospitals("local").await?;
    let flags = format!("site-1 --system {MRN}=site-1");
    for id in ["a", "b"] {
        import(
            &cluster,
            &flags,
            &[patient(id, &[(MRN, "M-7"), (MRN, "M-8")])],
        )
        .succeeds();
    }
    assert_eq!(drafts_awaited_by(&cluster, "a").await?.len(), 1);
    assert_eq!(holds(cluster.site(1), &["a", "b"]).await?, [false, true]);
    Ok(())
}

#[tokio::test]
async fn an_index_reaches_a_chart_by_its_number_even_if_that_is_padded() -> Result<()> {
    let cluster = hospitals("local").await?;
    let index = [row(&["M-7", "N-7"])];
    retry(PATIENCE, || cluster.site(1).link(&index)).await?;
    let flags = format!("site-1 --system {MRN}=site-1");
    import(&cluster, &flags, &[patient("p", &[(MRN, "   N-7")])]).succeeds();
    assert_eq!(drafts_after(&cluster, "M-7").await?, 0);
    assert_eq!(holds(cluster.site(1), &["p"]).await?, [false]);
    Ok(())
}

#[tokio::test]
async fn a_system_joins_matching_charts_once_it_is_declared_to_name_a_person() -> Result<()> {
    let cluster = hospitals("local").await?;
    let declare = |words: &str| tamsin(cluster.dir(), &format!("systems declare {words}"));
    declare("site-1 national --joins-nobody").succeeds();
    declare(&format!("site-1 {NATIONAL} --same-as national")).succeeds();
    let ids = ["early", "year", "other"];
    for (site, dates) in [
        ("site-1", ["1950-03-04"; 3]),
        ("site-2", ["1950-03-04", "1950", "1950-03-05"]),
    ] {
        let export = std::iter::zip(ids, dates)
            .map(|(id, date)| born(patient(id, &[(NATIONAL, &format!("N-{id}"))]), date));
        import(&cluster, site, &Vec::from_iter(export)).succeeds();
    }
    assert_eq!(drafts_awaited_by(&cluster, "early").await?.len(), 1);
    declare("site-2 national").succeeds();
    assert_eq!(drafts_after(&cluster, "year").await?, 0);
    assert_eq!(drafts_after(&cluster, "other").await?, 1);
    assert_eq!(holds(cluster.site(2), &ids).await?, [true, false, true]);

    let stranger = born(patient("late", &[(NATIONAL, "N-year")]), "1990-01-01");
    import(&cluster, "site-2", &[stranger]).fails(4, "1 wait as drafts");
    assert_eq!(holds(cluster.site(2), &["late"]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn no_form_can_be_declared_once_a_load_has_announced_its_systems() -> Result<()> {
    let cluster = hospitals("local").await?;
    let site = cluster.site(1);
    tamsin(cluster.dir(), "systems declare site-2 site-2 --pad-to 4").succeeds();
    let names = vec!["site-1".to_owned(), "site-2".to_owned()];
    let fixed = retry(PATIENCE, || site.use_systems(names.clone())).await?;
    let widths = Vec::from_iter(fixed.declared.iter().map(|system| system.pad_to));
    assert_eq!(widths, [None, Some(4)]);
    tamsin(cluster.dir(), "systems declare site-1 site-1 --pad-to 4").fails(1, "never changes");
    Ok(())
}
