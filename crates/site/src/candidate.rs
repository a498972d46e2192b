//! Scoring the federation's candidate: every hospital's part of it, combined as this hospital would
//! serve it. Nothing is kept from one scoring to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tamsin_learn::{Learner, Members, Model, budget};
use tamsin_protocol::sealing::{Sampling, Stamp};
use tamsin_protocol::{Answer, Contribution, Digest, Part, Query, SiteId, version_name};
use tokio::time::{Instant, sleep};

use crate::work::spawn_blocking;
use crate::{Error, Site};

/// Sites hear once a second that their samples are wanted. One that is slower is left out.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL_EVERY: Duration = Duration::from_millis(250);

/// The candidate's answer.
pub struct Trial<T> {
    /// What was asked of it.
    pub value: T,
    /// The name that a version of these contributions would have.
    pub version: Digest,
    /// The hospitals whose parts did not come, or of which members were left out.
    pub without: Vec<SiteId>,
}

/// Another hospital's sample, opened.
struct Opened {
    stamp: Stamp,
    name: Digest,
    members: Arc<[Part]>,
}

impl Site {
    /// Runs `ask` on the candidate, on a thread of its own. It yields nothing if the erasure of any
    /// patient in the candidate has been accepted by the time that `ask` is done.
    pub async fn try_candidate<T: Send + 'static>(
        &self,
        ask: impl FnOnce(&dyn Model) -> T + Send + 'static,
    ) -> Result<Trial<T>, Error> {
        let turn = Arc::clone(&self.scoring).lock_owned().await;
        // The round trip brings the newest decisions.
        self.whether(Sampling::AreClean(Vec::new())).await?;
        let plan = self.plans().await?.candidate;
        let plan = plan.ok_or_else(|| Error::Invalid("there is no candidate".into()))?;
        let candidate = plan.spec.name();
        self.own_sample().await?;
        let (others, mut without) = self.fetch_samples(candidate).await?;
        let (stamp, learner, own) = self.own_sample().await?;

        let site = self.config.id;
        let mut stamps = vec![(site, stamp)];
        stamps.extend(others.iter().map(|(&site, it)| (site, it.stamp)));
        let mut names = BTreeMap::from([(site, own.manifest.name(site))]);
        names.extend(others.iter().map(|(&site, it)| (site, it.name)));
        let score = move || {
            // The scoring goes on even if its caller has hung up.
            let _turn = turn;
            let combined = learner.combiner().combine(&Members {
                own: Some(&own.parts),
                others: others.values().map(|it| &it.members[..]).collect(),
                budget: budget::in_force(&*learner, plan.budget, 1 + others.len()),
            });
            let value = combined.model.map(|model| ask(&*model));
            let failed = combined
                .members
                .iter()
                .filter(|member| member.complaint().is_some());
            let refused = combined.refused.iter().map(|&(place, _)| Some(place));
            let places = refused.chain(failed.map(|member| member.hospital));
            let site_at = |place| others.keys().nth(place).copied();
            let sites = places.map(|place| place.and_then(site_at).unwrap_or(site));
            (value, BTreeSet::from_iter(sites))
        };
        let (value, refused) = spawn_blocking(score).await.map_err(|_| Error::stopping())?;
        if !self.whether(Sampling::AreClean(stamps)).await? {
            let reason = "a patient was erased from the candidate meanwhile, or it was dropped";
            return Err(Error::unavailable(reason));
        }
        without.extend(refused);
        Ok(Trial {
            value: value.ok_or_else(|| {
                Error::unavailable("the candidate has seen no records, or its members are left out")
            })?,
            version: version_name(candidate, names.into_values()),
            without,
        })
    }

    /// The other members' samples, and those whose did not come. They are fetched one at a time, so
    /// that a lease never waits behind more than one.
    async fn fetch_samples(
        &self,
        candidate: Digest,
    ) -> Result<(BTreeMap<SiteId, Opened>, Vec<SiteId>), Error> {
        let present = |rules: &mut tamsin_site_rules::Site| rules.membership().present().collect();
        let mut lacking: Vec<SiteId> = self.with_rules(present).await?;
        lacking.retain(|&site| site != self.config.id);
        let (mut opened, mut deadline) = (BTreeMap::new(), None);
        loop {
            let is_last_round = deadline.is_some_and(|deadline| Instant::now() >= deadline);
            for &site in &lacking {
                let sample = self.fetch_sample(site, candidate).await?;
                opened.extend(sample.map(|sample| (site, sample)));
            }
            lacking.retain(|site| !opened.contains_key(site));
            if lacking.is_empty() || is_last_round {
                return Ok((opened, lacking));
            }
            deadline.get_or_insert(Instant::now() + PATIENCE);
            sleep(POLL_EVERY).await;
        }
    }

    async fn fetch_sample(&self, site: SiteId, candidate: Digest) -> Result<Option<Opened>, Error> {
        let sample = match self.ask(Query::Sampling(Sampling::Fetch(site))).await? {
            Answer::Sample(Some(sample)) if sample.stamp.candidate == candidate => sample,
            Answer::Sample(_) => return Ok(None),
            other => return Err(other.into()),
        };
        let stamp = sample.stamp;
        let opened = self.with_rules(move |rules| rules.open_sample(site, *sample));
        Ok((opened.await?).map(|(name, members)| Opened {
            stamp,
            name,
            members,
        }))
    }

    /// Sends the hub this site's sample, if another hospital waits for it.
    pub(crate) async fn give_sample_if_wanted(&self) -> Result<(), Error> {
        if self.whether(Sampling::IsWanted).await? {
            let (stamp, _, contribution) = self.own_sample().await?;
            let sample = self.with_rules(move |rules| rules.seal_sample(stamp, &contribution));
            let sample = Box::new(sample.await?);
            if sample.fits() {
                self.whether(Sampling::Give(sample)).await?;
            }
        }
        Ok(())
    }

    async fn own_sample(&self) -> Result<(Stamp, Arc<dyn Learner>, Contribution), Error> {
        // The stamp comes first: the engine has by then been told of every erasure that it covers.
        let stamp = self.with_rules(|rules| rules.stamp()).await?;
        let engine = Arc::clone(&self.engine);
        let made = spawn_blocking(move || engine.candidate()).await;
        match (stamp, made.map_err(|_| Error::stopping())?) {
            (Some(stamp), Some((learner, made))) if made.manifest.spec == stamp.candidate => {
                Ok((stamp, learner, made))
            }
            _ => Err(Error::unavailable(
                "this site is still training the candidate",
            )),
        }
    }

    async fn whether(&self, sampling: Sampling) -> Result<bool, Error> {
        match self.ask(Query::Sampling(sampling)).await? {
            Answer::Whether(is_so) => Ok(is_so),
            other => Err(other.into()),
        }
    }
}
