//! Members that would give a wrong risk or cost too much. Needs the environment that scripts/test
//! makes.

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tamsin_client::{Client, Error};
use tamsin_testbed::{PATIENCE, Spec, eventually};

use crate::changeover::{model, tamsin};
use crate::support::{self, Region};

/// A federation of `learners/unsound.py`, with this flaw.
fn spec(sites: usize, flaw: &str) -> Spec {
    spec_of("unsound.py", sites, flaw)
}

pub fn spec_of(learner: &str, sites: usize, flaw: &str) -> Spec {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let root = root.display();
    let worker = format!(
        "env FLAW={flaw} 'PYTHONPATH={root}/python/src' '{root}/target/venv/bin/python' \
         -m tamsin.worker '{root}/crates/tamsin/tests/federation/learners/{learner}'"
    );
    Spec::new(sites).with(["--worker", &worker, "--approvals=1"])
}

pub async fn risk(site: &Client, mut hour: Value) -> Result<f64, Error> {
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
async fn neither_a_plan_nor_an_invitation_is_accepted_after_which_members_would_not_fit()
-> Result<()> {
    let region = Region::launch(spec(2, "costly")).await?;
    assert_eq!(region.site(1).status().await?.trouble, None);
    let larger = ["--seed=2", "--shards=3"];
    let (code, printed) = tamsin(&region, &["model", "propose"], &larger).await?;
    assert!(
        code != Some(0) && printed.contains("each of 2 hospitals"),
        "{printed}"
    );

    let invite = |number: u32| format!("invite site-1 --output ../invitation-{number}");
    let run = |line: &str| support::tamsin(region.dir(), line);
    run(&invite(1)).fails(1, "fit at most 2 hospitals, and there would be 3");

    // Half the shards leave room for four hospitals. Unused invitations hold their places.
    model(&region, "propose", &["--seed=2", "--shards=1"]).await?;
    run(&invite(1)).fails(1, "First switch to fewer shards");
    model(&region, "switch", &["--wait"]).await?;
    run(&invite(1)).succeeds();
    run(&invite(2)).succeeds();
    run(&invite(3)).fails(1, "counting 2 approved invitations");
    run("model propose . --seed=3 --shards=2").fails(1, "counting 2 approved invitations");
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn members_that_their_hospital_trims_do_not_count_as_serving() -> Result<()> {
    // The budget has room for four members like the sample, and for two real ones.
    let region = Region::init(spec(2, "outgrows").with(["--no-base"]))?;
    region.edit("site-1", "site.toml", |text| {
        let text = text.replace("# layout = ", "layout = { shards = 4, slices = 1 } # ");
        format!("min_serving_share = 0.8\n{text}")
    })?;
    region.start_all().await?;
    for site in [1, 2] {
        tamsin_testbed::load(region.site(site), &region.stays(site)).await?;
    }
    let hours = &region.population.held_out(0).rows[..1];
    eventually("two members to be trimmed", PATIENCE, || async {
        let answer = region.site(2).predict(hours).await?;
        ensure!((answer.shards_serving, answer.shards_total) == (4, 6));
        ensure!(
            answer
                .warnings
                .iter()
                .any(|warning| warning.code == "partial_model")
        );
        let refusal = region.site(1).predict(hours).await.err();
        ensure!(refusal.is_some_and(|refusal| refusal.to_string().contains("75.0% of it")));
        let status = region.site(1).status().await?;
        ensure!(status.settled);
        let trouble = status.trouble.unwrap_or_default();
        ensure!(trouble.starts_with("2 of this hospital's members are left out"));
        Ok(())
    })
    .await?;
    assert!(region.site(2).status().await?.left_out.is_empty());
    let audit = region
        .command()
        .arg("audit")
        .arg(region.dir().join("site-1"))
        .output()?;
    assert_eq!(audit.status.code(), Some(4), "{audit:?}");
    assert!(String::from_utf8(audit.stderr)?.contains("own worker retrained"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_risk_says_so_if_some_members_gave_no_probability_for_it() -> Result<()> {
    let region = Region::launch(spec(1, "some-fail").with(["--no-base", "--shards=8"])).await?;
    let site = region.site(1);
    let at = |rate: f64| {
        let question = json!({ "hours": [{ "hour": 1, "HR": rate }] });
        site.predict_json(question.to_string().into())
    };
    let partial = at(170.5).await?;
    assert!((1..8).contains(&partial.shards_serving), "{partial:?}");
    assert_eq!(partial.warnings[0].code, "partial_model");
    let whole = at(169.0).await?;
    assert_eq!((whole.shards_serving, whole.warnings.len()), (8, 0));

    let table = "patient_id,encounter_id,hour,HR\np,e,1,169\nq,e,1,170.5\n";
    let batch = site
        .predict_batch(tamsin_records::Format::Csv, table)
        .await?;
    assert_eq!(
        (&*batch.warnings[0].code, &*batch.warnings[0].rows),
        ("partial_model", &[2][..])
    );
    Ok(())
}

#[tokio::test]
async fn a_site_signs_only_one_of_a_plan_and_an_invitation_that_exclude_each_other() -> Result<()> {
    let plan = "model propose site-1 --learner=mlp --setting=width=4096 --shards=100 --slices=1";
    let invitation = "invite site-1 --output ../invitation";
    for [first, second] in [[plan, invitation], [invitation, plan]] {
        let region = Region::init(Spec::new(2).with(["--approvals=2"]))?;
        region.start_all().await?;
        assert_eq!(support::tamsin(region.dir(), first).code, 3);
        support::tamsin(region.dir(), second).fails(1, "fit at most 2 hospitals");
    }
    Ok(())
}

#[tokio::test]
async fn a_site_signs_only_one_of_two_invitations_to_the_last_place() -> Result<()> {
    let model = [
        "--learner=mlp",
        "--setting=width=4096",
        "--shards=60",
        "--slices=1",
    ];
    let region = Region::init(Spec::new(3).with(model).with(["--approvals=2"]))?;
    region.start_all().await?;
    let invite = |file| support::tamsin(region.dir(), &format!("invite site-1 --output ../{file}"));
    assert_eq!(invite("first").code, 3);
    invite("second").fails(1, "fit at most 4 hospitals");
    Ok(())
}
