//! What each hospital shares, and what it makes of the others' members.

use anyhow::Result;
use tamsin_records::to_csv;
use tamsin_testbed::{Cluster, Spec, load};

use crate::support::{Region, stays, tamsin};

#[tokio::test]
async fn a_small_hospital_is_told_so_and_can_serve_without_contributing() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let (first, second) = (region.site(1), region.site(2));
    let status = second.status().await?;
    assert!(status.too_small_to_hide && status.contributing);
    let told = tamsin(region.dir(), "status .").succeeds();
    assert!(told.contains("other hospitals: site-1, site-2."), "{told}");
    assert!(region.log("site-2").contains("too small to hide"));
    let together = [region.answers(first).await?, region.answers(second).await?];

    region.kill("site-2");
    region.edit("site-2", "site.toml", |text| {
        format!("contribute = false\n{text}")
    })?;
    region.start("site-2")?;
    region.settle().await?;
    let status = second.status().await?;
    assert!(!status.too_small_to_hide && !status.contributing);
    let apart = [region.answers(first).await?, region.answers(second).await?];
    assert!(apart[0] != together[0] && apart[1] == together[1]);

    // Its patients now reach its own model alone, and are erased from that as exactly.
    region.forget(&region.held_by(&[2])).await?;
    region.settle().await?;
    assert_eq!(region.answers(first).await?, apart[0]);
    assert_ne!(region.answers(second).await?, apart[1]);
    tamsin(region.dir(), "audit site-2").succeeds();
    Ok(())
}

#[tokio::test]
async fn evaluate_has_each_hospital_score_the_records_that_are_named_after_it() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    for name in ["site-1.csv", "site-2.csv", "north.csv"] {
        std::fs::write(region.dir().join(name), to_csv(&stays(100)))?;
    }
    let line = "evaluate . site-1.csv site-2.csv north.csv --retrain --resamples=40 --json";
    let findings = tamsin(region.dir(), line).json();
    let brier = |group: usize, model: usize| &findings["groups"][group]["models"][model]["brier"];
    assert!(brier(1, 0) != brier(2, 0) && brier(1, 0) == brier(3, 0));
    assert!((1..=3).all(|group| brier(group, 0) == brier(group, 1)));
    Ok(())
}

#[tokio::test]
async fn evaluate_leaves_out_an_impossible_value_for_every_model() -> Result<()> {
    let region = Region::launch(Spec::new(1)).await?;
    let mut held_out = stays(100);
    let temperature = region.site(1).columns().named("Temp").unwrap();
    for row in held_out
        .iter_mut()
        .step_by(3)
        .flat_map(|stay| &mut stay.rows)
    {
        row.values[temperature.index().unwrap()] = 98.6;
    }
    std::fs::write(region.dir().join("ward.csv"), to_csv(&held_out))?;
    let line = "evaluate . ward.csv --retrain --resamples=40 --json";
    let models = &tamsin(region.dir(), line).json()["groups"][0]["models"];
    assert_eq!(models[0]["brier"], models[1]["brier"]);
    Ok(())
}

#[tokio::test]
async fn evaluate_counts_one_number_at_two_hospitals_as_two_patients_where_ids_are_local()
-> Result<()> {
    for (ids, patients) in [("--ids=local", 100), ("--ids=shared", 50)] {
        let cluster = Cluster::launch(crate::TAMSIN, Spec::new(1).with([ids])).await?;
        load(cluster.site(1), &stays(50)).await?;
        cluster.settle().await?;
        for name in ["site-1.csv", "north.csv"] {
            std::fs::write(cluster.dir().join(name), to_csv(&stays(50)))?;
        }
        let line = "evaluate . site-1.csv north.csv --resamples=40 --json";
        let findings = tamsin(cluster.dir(), line).json();
        assert_eq!(findings["groups"][0]["patients"], patients, "{ids}");
    }
    Ok(())
}

#[tokio::test]
async fn evaluate_leaves_out_the_patients_that_any_site_trained_on() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let all = stays(130);
    let (held_out, trained_on) = all.split_at(100);
    load(region.site(2), trained_on).await?;
    region.settle().await?;
    let evaluate = |stays, flags: &str| {
        std::fs::write(region.dir().join("ward.csv"), to_csv(stays)).unwrap();
        tamsin(
            region.dir(),
            &format!("evaluate . ward.csv --resamples=40{flags}"),
        )
    };

    let mixed = evaluate(&all[..], " --json").json();
    assert_eq!(
        mixed["groups"],
        evaluate(held_out, " --json").json()["groups"]
    );
    assert_eq!(mixed["overlap"]["patients"], 30);
    assert!(
        evaluate(&all[..], "")
            .succeeds()
            .contains("30 further patients were left out")
    );
    assert!(
        evaluate(trained_on, "")
            .succeeds()
            .contains("trained on ALL")
    );
    Ok(())
}
