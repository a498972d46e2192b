//! Members that would give a wrong risk or cost too much. Needs the environment that scripts/test
//! makes.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tamsin_client::{Client, Error};
use tamsin_testbed::{PATIENCE, Spec, eventually};

use crate::changeover::tamsin;
use crate::support::Region;

/// A federation of `learners/unsound.py`, with this flaw.
fn spec(sites: usize, flaw: &str) -> Spec {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let root = root.display();
    let worker = format!(
        "env FLAW={flaw} 'PYTHONPATH={root}/python/src' '{root}/target/venv/bin/python' \
         -m tamsin.worker '{root}/crates/tamsin/tests/federation/learners/unsound.py'"
    );
    Spec::new(sites).with(["--worker", &worker, "--approvals=1"])
}

async fn risk(site: &Client, mut hour: Value) -> Result<f64, Error> {
    hour["hour"] = 1.into();
    let question = json!({ "hours": [hour] }).to_string();
    Ok(site.predict_json(question.into()).await?.risk)
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn an_export_that_differs_is_named_and_holds_up_neither_the_base_nor_an_erasure() -> Result<()>
{
    let region = Region::launch(spec(2, "differs")).await?;
    region.forget(&region.first(1)).await?;
    region.settle().await?;
    let left_out = region.site(2).status().await?.left_out;
    for owner in ["site-1", "site-2"] {
        let reason = &left_out[owner];
        assert!(
            reason.contains("shard 1: its export gives a risk of"),
            "{reason}"
        );
    }
    let status = region.command().arg("status").arg(region.dir()).output()?;
    let printed = String::from_utf8(status.stdout)?;
    assert!(
        printed.contains("site-2 leaves out members of site-1: shard 0"),
        "{printed}"
    );

    let question = json!({ "hours": [{ "hour": 1, "HR": 130 }], "explain": true }).to_string();
    let drivers = region
        .site(2)
        .predict_json(question.into())
        .await?
        .drivers
        .unwrap();
    assert!(
        drivers
            .iter()
            .all(|driver| driver.measurement != "other patterns")
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn no_risk_is_made_up_for_a_stay_on_which_the_members_fail() -> Result<()> {
    let region = Region::launch(spec(1, "fails").with(["--no-base"])).await?;
    let site = region.site(1);
    risk(site, json!({ "HR": 169 })).await?;
    assert!(site.status().await?.left_out.is_empty());

    let refusal = risk(site, json!({ "HR": 170.5 }))
        .await
        .unwrap_err()
        .to_string();
    assert!(
        refusal.contains("no member of the model gives a probability"),
        "{refusal}"
    );
    assert!(site.status().await?.left_out["site-1"].starts_with("shard 0: it gave no probability"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_shared_member_never_sees_an_input_that_has_a_direction() -> Result<()> {
    let region = Region::launch(spec(1, "none").with(["--no-base"])).await?;
    let at = |lactate: u32| risk(region.site(1), json!({ "Lactate": lactate }));
    assert_eq!(at(2).await?, at(8).await?);
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn each_hospital_keeps_fewer_members_when_another_joins_a_full_federation() -> Result<()> {
    let region = Region::launch(spec(2, "costly")).await?;
    assert_eq!(region.site(1).status().await?.trouble, None);
    let larger = ["--seed=2", "--shards=3"];
    let (code, printed) = tamsin(&region, &["model", "propose"], &larger).await?;
    assert!(
        code != Some(0) && printed.contains("each of 2 hospitals"),
        "{printed}"
    );

    region.admit("site-1").await?;
    eventually("a member to make room", PATIENCE, || async {
        let trouble = region.site(1).status().await?.trouble.unwrap_or_default();
        ensure!(
            trouble.starts_with("1 of this hospital's members are left out"),
            "{trouble}"
        );
        Ok(())
    })
    .await?;
    let slots = region.site(2).version(region.settle().await?).await?.sites;
    assert_eq!(slots.len(), 2);
    assert!(region.site(2).status().await?.left_out.is_empty());
    let audit = region
        .command()
        .arg("audit")
        .arg(region.dir().join("site-1"))
        .output()?;
    assert!(audit.status.success(), "{audit:?}");
    Ok(())
}
