//! A doubtful risk says so, in the same way on every route.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};
use tamsin_client::shapes::{Prediction, WARNING_ROWS_MAX, Warning};
use tamsin_client::{Client, retry};
use tamsin_records::Format;
use tamsin_testbed::{PATIENCE, Spec};

use crate::support::{Region, SMALL_LAYOUT, stays, tamsin};

async fn predict(site: &Client, hours: Value) -> Result<Prediction> {
    let body = json!({"hours": hours}).to_string();
    Ok(retry(PATIENCE, || site.predict_json(body.clone().into())).await?)
}

fn named(warning: &Warning) -> (&str, Option<&str>, &[u64]) {
    (&warning.code, warning.column.as_deref(), &warning.rows)
}

#[tokio::test]
async fn a_bad_value_is_left_out_and_named_and_the_stay_keeps_its_risk() -> Result<()> {
    let region = Region::launch(Spec::new(1).with(SMALL_LAYOUT)).await?;
    let site = region.site(1);
    let clean = json!([{"hour": 1, "HR": 118}, {"hour": 2, "Resp": 28}]);
    let clean = predict(site, clean).await?;
    assert_eq!(clean.warnings, []);

    let dirty =
        json!([{"hour": 1, "HR": 118, "Temp": "secret"}, {"hour": 2, "HR": -57, "Resp": 28}]);
    let single = predict(site, dirty).await?;
    assert_eq!(single.risk.to_bits(), clean.risk.to_bits());
    assert_eq!(
        Vec::from_iter(single.warnings.iter().map(|warning| &warning.detail)),
        [
            "HR was left out, because it is not between 0 and 400 (hour 2).",
            "Temp was left out, because it is not a finite number (hour 1).",
        ]
    );

    let table = "patient_id,encounter_id,hour,HR,Temp,Resp,Age,SepsisLabel\n\
                 a,1,2,-57,,28,,0\n\
                 infant,1,1,140,,,0.08,0\n\
                 a,1,1,118,secret,,,0\n\
                 late,1,40,90,,,,0\n\
                 blank,1,1,inf,,,70,0\n";
    let batch = retry(PATIENCE, || site.predict_batch(Format::Csv, table)).await?;
    assert_eq!(batch.risks[0].to_bits(), clean.risk.to_bits());
    assert_eq!(
        Vec::from_iter(batch.warnings.iter().map(named)),
        [
            ("no_measurements", None, &[5][..]),
            ("outside_population", None, &[2]),
            ("missing_history", None, &[4]),
            ("impossible_value", Some("HR"), &[1]),
            ("unreadable_value", Some("HR"), &[5]),
            ("unreadable_value", Some("Temp"), &[1, 3]),
        ]
    );
    let refusal = site.load(Format::Csv, table).await.unwrap_err();
    assert_eq!(refusal.status(), Some(422));

    // The command prints each stay's rows together, in order of hour.
    fs::write(region.scratch().join("ward.csv"), table)?;
    tamsin(region.dir(), "predict site-1 ../ward.csv")
        .fails(0, "warning: row 1-2: Temp was left out");
    let question = json!({"hours": [{"hour": 1, "HR": "secret", "Resp": 28}]});
    fs::write(region.scratch().join("stay.JSON"), question.to_string())?;
    let printed = tamsin(region.dir(), "predict site-1 ../stay.JSON").succeeds();
    assert!(printed.contains("warning  HR was left out"), "{printed}");

    let ordinary = site.predict_stays(&stays(200)).await?;
    assert_eq!(ordinary.warnings, []);

    let rows = (1..=3000).map(|hour| format!("a,1,{hour},-5,20\n"));
    let long = format!(
        "patient_id,encounter_id,hour,HR,Resp\n{}",
        String::from_iter(rows)
    );
    let warnings = site.predict_batch(Format::Csv, long).await?.warnings;
    let sizes = warnings
        .iter()
        .map(|warning| (warning.rows.len(), warning.row_count));
    assert_eq!(Vec::from_iter(sizes), [(WARNING_ROWS_MAX, Some(3000))]);
    Ok(())
}
