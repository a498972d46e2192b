//! Who a FHIR export's Patients are, once they are loaded.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};
use tamsin_node::access::{self, Role};
use tamsin_testbed::{Cluster, Spec};

use crate::links::{forget, holds};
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

/// Loads one record of each Patient. `arguments` start with the site.
fn import(cluster: &Cluster, arguments: &str, patients: &[Value]) -> Ran {
    let mut export: String = patients.iter().map(|it| format!("{it}\n")).collect();
    let mut labels = "patient_id,encounter_id,sepsis_onset\n".to_owned();
    for id in patients
        .iter()
        .map(|patient| patient["id"].as_str().unwrap())
    {
        let time = "2026-03-01T08:00:00Z";
        let encounter = json!({"resourceType": "Encounter", "id": id, "period": {"start": time}});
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
        patient("a", &[(MRN, "100234"), (NATIONAL, "943")]),
        patient("b", &[(MRN, "100235"), (NATIONAL, "0000")]),
        linked("merged", "replaced-by"),
        linked("mother", "seealso"),
    ];
    import(&cluster, "site-1", &first).succeeds();
    let second = [
        patient("a", &[(NATIONAL, "0000")]),
        patient("z", &[(NATIONAL, "943")]),
    ];
    import(&cluster, "site-2", &second).succeeds();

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

    let returning = import(&cluster, "site-2", &[patient("new", &[(NATIONAL, "943")])]);
    assert_eq!(
        returning.json(),
        json!({"stored": 0, "unchanged": 0, "suppressed": 1})
    );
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
        let advised = format!("{site} --fhir-id-system https://{site}.example/fhir");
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
