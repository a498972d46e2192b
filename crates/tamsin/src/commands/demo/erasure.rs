//! The demonstration's main chapter: one erasure, as the hospitals themselves tell it.

use std::slice;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tamsin_client::Client;
use tamsin_client::shapes::{Chain, Erasure, Placement, Prediction, State};
use tamsin_launcher::{complete, load};
use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;

use super::story::{Story, chapter, short};

/// A patient in this slice has some checkpoints before them to keep, and more after to replay.
const TELLING_SLICE: u32 = 3;
const PREDICTION_GAP: Duration = Duration::from_millis(5);

/// What a bedside saw during the erasure.
#[derive(Default)]
struct Bedside {
    answers: Vec<Prediction>,
    refused: usize,
}

impl Story<'_> {
    pub(super) async fn erase_one(&self) -> Result<Pseudonym> {
        chapter("3. A patient asks to be erased");
        let (patient, holders, at) = self.choose().await?;
        let sites = self.cluster.sites();
        let names = Vec::from_iter(holders.iter().map(|&holder| sites[holder].name()));
        println!(
            "   They were seen at {}, and ask at site-1, which never saw them.",
            names.join(", ")
        );
        let holder = &sites[holders[0]];
        let path = format!("/v1/shards/{}", at.shard);
        let before: Chain = holder.get(&path).await?;

        let mut bedside = Bedside::default();
        let erasing = async {
            let id = self.reach(&patient, State::Accepted).await?;
            anyhow::Ok(complete(self.cluster.site(1), &[id]).await?.remove(0))
        };
        let erasure = tokio::select! {
            biased;
            () = self.watch(holder, &mut bedside) => unreachable!("it watches for ever"),
            erasure = erasing => erasure?,
        };
        print_times(&erasure)?;
        print_replay(holder, at, &before, &holder.get(&path).await?)?;
        bedside.print(holder);

        let stays = self.population.stays_at(holders[0]);
        let stays = Vec::from_iter(stays.filter(|stay| stay.patient == patient));
        let resent = load(holder, &stays).await?;
        ensure!(
            resent.stored == 0 && resent.suppressed > 0,
            "the erased patient's records were taken back"
        );
        println!(
            "   All serve version {}. The patient's {} records were sent again, and kept out.",
            short(self.settle().await?),
            resent.suppressed
        );
        Ok(erasure.id)
    }

    /// A patient of three hospitals other than the first, those hospitals, and their place there.
    async fn choose(&self) -> Result<(PatientId, Vec<usize>, Placement)> {
        let mut candidates = Vec::new();
        let travellers = self.travellers(|holders| holders.len() == 3 && !holders.contains(&0));
        for (patient, holders) in travellers.take(30) {
            let holder = &self.cluster.sites()[holders[0]];
            let places = holder.placements(slice::from_ref(&patient)).await?;
            let at = places.into_iter().flatten().next();
            candidates.extend(at.map(|at| (patient, holders, at)));
        }
        (candidates.into_iter())
            .min_by_key(|(_, _, at)| at.slice.abs_diff(TELLING_SLICE))
            .context("no patient travels so")
    }

    /// Asks for one prediction after another, and never tries again.
    async fn watch(&self, site: &Client, bedside: &mut Bedside) {
        loop {
            match site.predict(&self.held_out[0].rows).await {
                Ok(answer) => bedside.answers.push(answer),
                Err(_) => bedside.refused += 1,
            }
            tokio::time::sleep(PREDICTION_GAP).await;
        }
    }
}

fn print_times(erasure: &Erasure) -> Result<()> {
    for (time, stage, meaning) in [
        (
            Some(erasure.accepted_at),
            "accepted",
            "the request now survives any crash",
        ),
        (
            erasure.fenced_at,
            "fenced",
            "no prediction anywhere owes them anything",
        ),
        (
            erasure.purged_at,
            "purged",
            "their records and checkpoints are off every disk",
        ),
        (
            erasure.completed_at,
            "complete",
            "every network that saw them is retrained",
        ),
    ] {
        let time = time.with_context(|| format!("it is complete, but was never {stage}"))?;
        let after_ms = time.0.saturating_sub(erasure.accepted_at.0);
        println!("   {after_ms:>5} ms  {stage:<9} {meaning}");
    }
    Ok(())
}

/// Compares a shard's checkpoints before and after, by their digests.
fn print_replay(site: &Client, at: Placement, before: &Chain, after: &Chain) -> Result<()> {
    let pairs = std::iter::zip(&before.checkpoints, &after.checkpoints);
    let is_kept = Vec::from_iter(pairs.map(|(old, new)| old == new));
    let kept = at.slice as usize;
    ensure!(
        is_kept.len() == before.checkpoints.len()
            && (is_kept.iter().enumerate()).all(|(slice, &is_kept)| is_kept == (slice < kept)),
        "the replay did not begin at the patient's slice"
    );
    let replayed = is_kept.len() - kept;
    println!(
        "   At {} they were subtracted from shard {} of the base, which replays nothing.",
        site.name(),
        at.base_shard.context("there is no base")?
    );
    println!(
        "   Its network {} had seen them in slice {}, and replayed from its last clean checkpoint:",
        at.shard, at.slice
    );
    println!(
        "     [{}{}]  {kept} checkpoints were kept, and {replayed} made anew",
        "=".repeat(kept),
        ">".repeat(replayed)
    );
    Ok(())
}

impl Bedside {
    fn print(&self, site: &Client) {
        let refused = match self.refused {
            0 => "none".into(),
            count => count.to_string(),
        };
        println!(
            "   Meanwhile {} answered {} predictions, and refused {refused}.",
            site.name(),
            self.answers.len()
        );
        // A replay that ends within moments is not worth a version without its network.
        let fewest = self.answers.iter().min_by_key(|it| it.shards_serving);
        if let Some(answer) = fewest.filter(|it| it.shards_serving < it.shards_total) {
            println!(
                "   The tainted networks were dropped: version {} had the bases and {} of {}.",
                short(answer.model_version),
                answer.shards_serving,
                answer.shards_total
            );
        }
    }
}
