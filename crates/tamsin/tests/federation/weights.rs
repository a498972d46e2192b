//! The hospitals choose the members' weight, by their own scores, and that trains nothing.

use anyhow::{Result, ensure};
use tamsin_records::{Stay, to_csv};
use tamsin_testbed::{PATIENCE, Spec, eventually};

use crate::support::{Region, SMALL_LAYOUT, checkpoints, tamsin};

fn held_out(region: &Region) -> Vec<Stay> {
    let stays = (0..600).map(|number| region.population.held_out(number));
    stays.collect()
}

async fn launch(flags: &str) -> Result<Region> {
    let flags = flags.split(' ').chain(["--learner=mlp"]);
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT).with(flags)).await?;
    std::fs::write(region.scratch().join("own.csv"), to_csv(&held_out(&region)))?;
    Ok(region)
}

async fn switch(region: &Region, flags: &str) -> Result<()> {
    let old = region.settle().await?;
    region
        .decide(&format!("model propose site-1 {flags}"))
        .await?;
    region.decide("model switch site-1 --wait").await?;
    eventually("another version", PATIENCE, || async {
        ensure!(region.settle().await? != old);
        Ok(())
    })
    .await
}

async fn until_ready(region: &Region) -> Result<()> {
    eventually("the candidate to be ready", PATIENCE, || async {
        ensure!(region.site(1).model().await?.waiting_for.is_empty());
        Ok(())
    })
    .await
}

fn log_odds(bits: u64) -> f64 {
    let risk = f64::from_bits(bits);
    (risk / (1.0 - risk)).ln()
}

#[tokio::test]
async fn another_weight_trains_nothing_and_erasures_stay_exact() -> Result<()> {
    let region = launch("--weight=0.5").await?;
    let site = region.site(1);
    let (founded, half) = (region.settle().await?, region.answers(site).await?);
    let (trained, files) = (
        site.status().await?.rows_trained,
        checkpoints(&region, "site-1"),
    );

    switch(&region, "--weight 1").await?;
    let members = region.answers(site).await?;
    switch(&region, "--weight 0").await?;
    let base = region.answers(site).await?;
    assert_ne!(members, base);
    for row in 0..half.len() {
        let midway = (log_odds(base[row]) + log_odds(members[row])) / 2.0;
        assert!((log_odds(half[row]) - midway).abs() < 1e-9);
    }
    switch(&region, "--weight auto").await?;
    assert!(![&base, &half, &members].contains(&&region.answers(site).await?));
    switch(&region, "--weight 0.50").await?;
    assert_eq!(region.settle().await?, founded);
    assert_eq!(site.status().await?.rows_trained, trained);
    assert!(checkpoints(&region, "site-1") == files);

    switch(&region, "--weight 0").await?;
    region.kill("site-1");
    region.start("site-1")?;
    region.settle().await?;
    assert_eq!(site.status().await?.rows_trained, 0);
    tamsin(region.dir(), "audit site-1").succeeds();

    // The erasure comes while the two weights share their checkpoints.
    region.decide("model propose site-1 --weight 0.5").await?;
    let erased = &region.held_by(&[1])[..1];
    region.forget(erased).await?;
    switch(&region, "--weight 0.5").await?;
    let twin = region.twin_without(erased).await?;
    assert_eq!(twin.settle().await?, region.settle().await?);
    assert_eq!(
        region.answers(twin.site(1)).await?,
        region.answers(site).await?
    );

    switch(&region, "--weight 0").await?;
    let unweighted = region.answers(site).await?;
    switch(&region, "--learner ridge").await?;
    assert_eq!(region.answers(site).await?, unweighted);
    tamsin(region.dir(), "model propose site-1 --weight 0.5").fails(1, "no members over a base");
    Ok(())
}

#[tokio::test]
async fn a_score_weighs_the_members_and_a_switch_to_a_worse_model_says_so() -> Result<()> {
    // These members learn next to nothing.
    let region = launch("--weight=0 --setting=learning_rate=1e-7").await?;
    let run = |line: &str| tamsin(region.dir(), line);
    let score = |site: &str| run(&format!("model score {site} --data ../own.csv --json")).json();
    let served = score("site-1");
    let auroc = |place: usize| served["weights"][place]["auroc"]["value"].as_f64().unwrap();
    assert_eq!(served["groups"][0]["models"][0]["auroc"]["value"], auroc(0));
    assert!(auroc(5) < auroc(0), "the members are worse than the base");
    let gain = &served["weights"][5]["gain_over_base"];
    assert!((gain["value"].as_f64().unwrap() - (auroc(5) - auroc(0))).abs() < 1e-12);
    assert!(gain["interval"][0].as_f64() < gain["value"].as_f64());
    assert!(gain["interval"][1].as_f64() > gain["value"].as_f64());
    let suggested =
        (0..6).find(|&place| served["weights"][place]["weight"] == served["suggested_weight"]);
    assert!(auroc(suggested.unwrap()) >= auroc(0));

    region.decide("model propose site-1 --weight 1").await?;
    until_ready(&region).await?;
    assert_eq!(score("site-1")["weights"], served["weights"]);
    run("model switch site-1").fails(3, "scored worse");
    run("audit site-1").succeeds();
    assert!(
        !run("proposals list site-2")
            .succeeds()
            .contains("scored worse")
    );
    score("site-2");
    run("proposals list site-2").fails(0, "scored worse");

    region.decide("model propose site-1 --weight 0.1").await?;
    run("model switch site-1 --wait").fails(3, "has not scored");
    Ok(())
}

#[tokio::test]
async fn a_candidate_shows_how_far_it_is_trained() -> Result<()> {
    let region = Region::launch(Spec::new(1)).await?;
    let slow = "model propose site-1 --learner mlp --shards 1 --slices 50 --setting epochs=1000";
    region.decide(slow).await?;
    eventually("some of the candidate to be trained", PATIENCE, || async {
        let waiting_for = region.site(1).model().await?.waiting_for;
        let percent = waiting_for.first().and_then(|site| site.percent_trained);
        ensure!(matches!(percent, Some(1..100)), "{waiting_for:?}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_trained_candidate_takes_another_weight_without_training_again() -> Result<()> {
    let region = Region::launch(Spec::new(1)).await?;
    region
        .decide("model propose site-1 --learner mlp --shards 2 --slices 3")
        .await?;
    until_ready(&region).await?;
    let trained = region.site(1).status().await?.rows_trained;
    tamsin(region.dir(), "model propose site-1 --weight 0.25 --seed 9")
        .fails(1, "another candidate");
    switch(&region, "--weight 0.25").await?;
    tamsin(region.dir(), "model status site-1").fails(0, "mlp over the base at a weight of 0.25");
    assert_eq!(region.site(1).status().await?.rows_trained, trained);
    Ok(())
}
