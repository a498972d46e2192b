//! An approver judges the whole federation's candidate before it serves.

use std::sync::mpsc;

use anyhow::{Result, ensure};
use tamsin_client::retry;
use tamsin_client::shapes::CandidatePrediction;
use tamsin_node::SiteConfig;
use tamsin_records::{Stay, to_csv};
use tamsin_testbed::{PATIENCE, Spec, erase, eventually};

use crate::support::{Region, fenced, tamsin};

const CANDIDATES: [&str; 2] = ["--seed 7", "--learner mlp --shards 2 --slices 3"];

fn held_out(region: &Region) -> Vec<Stay> {
    (0..200).map(|it| region.population.held_out(it)).collect()
}

/// What site 2 gets, once the candidate lacks no other parts than these.
async fn trial(region: &Region, without: &[&str]) -> Result<CandidatePrediction> {
    let stays = held_out(region);
    eventually("every site to give its part", PATIENCE, || async {
        let trial = region.site(2).try_candidate(&stays).await?;
        ensure!(trial.without == without, "{:?}", trial.without);
        Ok(trial)
    })
    .await
}

#[tokio::test]
async fn the_candidate_that_is_scored_is_the_one_that_then_serves_and_has_forgotten_too()
-> Result<()> {
    for flags in CANDIDATES {
        let region = Region::launch(Spec::new(3)).await?;
        std::fs::write(region.scratch().join("own.csv"), to_csv(&held_out(&region)))?;
        let score = || tamsin(region.dir(), "model score site-2 --data ../own.csv --json");
        score().fails(1, "no candidate");
        region
            .decide(&format!("model propose site-1 {flags}"))
            .await?;
        let before = trial(&region, &[]).await?;

        // The hub still has site 3's sample, which saw the patient.
        let ids = erase(region.site(1), &region.held_by(&[3])[..1]).await?;
        fenced(region.site(1), ids[0]).await?;
        let after = trial(&region, &[]).await?;
        assert_ne!(after.risks, before.risks);

        let (findings, old) = (score().json(), region.settle().await?);
        let models = &findings["groups"][0]["models"];
        assert_eq!(
            [&models[0]["model"], &models[1]["model"]],
            ["served", "candidate"]
        );
        // Another seed need not change what `ridge` learns.
        assert!(models[0]["brier"] != models[1]["brier"] || !flags.contains("mlp"));
        assert_eq!(
            findings["candidate_version"],
            after.candidate_version.to_string()
        );

        region.decide("model switch site-1 --wait").await?;
        let switched = || async {
            ensure!(region.settle().await? != old);
            Ok(region.site(2).predict_stays(&held_out(&region)).await?)
        };
        let served = eventually("the new model", PATIENCE, switched).await?;
        assert_eq!(
            (served.model_version, served.risks),
            (after.candidate_version, after.risks)
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_holder_that_is_down_is_left_out_rather_than_scored_with_an_erased_patient() -> Result<()>
{
    let region = Region::launch(Spec::new(3)).await?;
    region.decide("model propose site-1 --seed 7").await?;
    trial(&region, &[]).await?;
    region.kill("site-3");
    erase(region.site(1), &region.held_by(&[3])[..1]).await?;
    let stays = held_out(&region);
    let trial = retry(PATIENCE, || region.site(2).try_candidate(&stays)).await?;
    assert_eq!(trial.without, ["site-3"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scoring_that_an_erasure_overtakes_yields_nothing() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    region.decide("model propose site-1 --seed 7").await?;
    trial(&region, &[]).await?;
    region.kill("site-2");
    let site = tamsin_site::Site::start(SiteConfig::open(&region.dir().join("site-2"))?)?;
    let is_whole = || async {
        ensure!(site.try_candidate(|_| ()).await?.without.is_empty());
        Ok(())
    };
    eventually("the site to score", PATIENCE, is_whole).await?;

    let ((begin, begun), (finish, finished)) = (tokio::sync::oneshot::channel(), mpsc::channel());
    let scoring = site.try_candidate(move |_| (begin.send(()), finished.recv()));
    let erasing = async {
        begun.await?;
        let ids = erase(region.site(1), &region.held_by(&[3])[..1]).await?;
        fenced(region.site(1), ids[0]).await?;
        anyhow::Ok(finish.send(())?)
    };
    let (scored, erased) = tokio::join!(scoring, erasing);
    erased?;
    assert!(scored.is_err_and(|error| error.to_string().contains("was erased")));
    Ok(())
}
