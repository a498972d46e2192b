//! Members that stay at home, and fail or overreach in the site's runtime. Needs the environment that
//! scripts/test makes.

use anyhow::Result;
use serde_json::json;
use tamsin_testbed::{Spec, Usage};

use crate::support::{Region, stays};
use crate::unsound::{risk, spec_of};

fn spec(flaw: &str) -> Spec {
    spec_of("unruly.py", 1, flaw)
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_member_that_panics_on_one_stay_leaves_that_risk_to_the_base() -> Result<()> {
    let region = Region::launch(spec("panics")).await?;
    let site = region.site(1);
    risk(site, json!({ "HR": 92 })).await?;
    assert!(site.status().await?.left_out.is_empty());

    let question = json!({ "hours": [{ "hour": 1, "HR": 200 }] }).to_string();
    assert_eq!(site.predict_json(question.into()).await?.shards_serving, 0);
    let table = "patient_id,encounter_id,hour,HR\nq,e,1,200\n";
    site.predict_batch(tamsin_records::Format::Csv, table)
        .await?;
    assert!(site.status().await?.left_out["site-1"].starts_with("shard 0: it gave no probability"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_member_that_panics_when_it_is_loaded_is_left_out_and_named() -> Result<()> {
    for flaw in ["panics-in-the-probe", "panics-on-loading"] {
        let region = Region::launch(spec(flaw)).await?;
        risk(region.site(1), json!({ "HR": 92 })).await?;
        let left_out = region.site(1).status().await?.left_out;
        assert_eq!(left_out["site-1"], "shard 0: the runtime failed on it");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn the_deepest_member_that_is_allowed_is_served() -> Result<()> {
    let region = Region::launch(spec("deep").with(["--no-base"])).await?;
    risk(region.site(1), json!({ "HR": 92 })).await?;
    assert!(region.site(1).status().await?.left_out.is_empty());
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn risks_of_0_and_1_do_not_vouch_for_an_export_but_very_low_ones_do() -> Result<()> {
    let left_out = async |flaw| -> Result<String> {
        let region = Region::launch(spec_of("saturated.py", 1, flaw)).await?;
        let mut left_out = region.site(1).status().await?.left_out;
        Ok(left_out.remove("site-1").unwrap_or_default())
    };
    let wrong = left_out("standardised").await?;
    assert!(wrong.contains("its export gives a risk of"), "{wrong}");
    let mute = left_out("always-zero").await?;
    assert!(mute.contains("its export cannot be checked"), "{mute}");
    // What LightGBM makes of a hospital that has no septic patient.
    let blind = left_out("none-septic").await?;
    assert!(blind.contains("no septic hour"), "{blind}");
    assert_eq!(left_out("very-low").await?, "");
    Ok(())
}

#[test]
#[ignore = "needs the Python environment that scripts/test makes"]
fn a_learner_that_cannot_be_served_as_trained_or_within_a_budget_is_refused() {
    for (flaw, saying) in [
        ("looks-ahead", "depends on later hours"),
        ("differs-late", "where the learner's own `predict` gives"),
        ("sized-by-the-patient", "has no fixed cost"),
        ("sized-by-a-count", "the size of a NonZero may depend"),
        ("too-deep", "operators one after another"),
    ] {
        let refusal = format!("{:#}", Region::init(spec(flaw)).err().expect(flaw));
        assert!(refusal.contains(saying), "{flaw}: {refusal}");
    }
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn predictions_and_batches_together_keep_to_the_memory_budget() -> Result<()> {
    // One run takes 48 MB.
    let region = Region::launch(spec("wide").with(["--memory-bytes=50000000"])).await?;
    let (site, mut table) = (region.site(1), stays(16));
    table.iter_mut().for_each(|stay| stay.rows.truncate(2));
    let single = || risk(site, json!({ "HR": 92 }));
    single().await?;
    let pid = region.pid("site-1").unwrap();
    let peak = || Usage::of_process(pid).unwrap().peak_bytes;
    let before = peak();
    let batch = || site.predict_stays(&table);
    tokio::try_join!(batch(), batch(), single(), single(), single())?;
    assert!(site.status().await?.left_out.is_empty());
    assert!(peak() < before + 48_000_000, "{before} became {}", peak());
    Ok(())
}
