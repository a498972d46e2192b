//! A successor can name its predecessors' stays only with their secrets. It needs that to keep out the
//! stays that they erased, and to have them erase those that it erases.

use std::collections::BTreeSet;

use tamsin_protocol::{Answer, CALL_PATIENTS_MAX, Pseudonym, Query, Seal, SiteId};
use tamsin_unlearn::{Aliases, Secret};

use crate::{Error, Site};

/// A predecessor that may hold some of the patients whose stays are about to be erased.
pub(crate) struct FormerHolder {
    pub site: SiteId,
    /// The name of its secret.
    pub secret: u64,
    pub patients: BTreeSet<Pseudonym>,
}

impl FormerHolder {
    pub fn may_hold(&self, stay: Pseudonym) -> bool {
        self.patients.range(stay.patient_range()).next().is_some()
    }
}

/// Stays that cannot be erased at a predecessor, and why not.
pub(crate) type Obstacle = (Vec<Pseudonym>, Error);

const NOT_SENT: &str = "this site has lost its records, or stored them before it could use that \
                        site's key; have that stay sent again";

/// The refusal of a stay whose alias at `site` is unknown. The `lack` says why, and what mends it.
fn no_alias(site: SiteId, lack: &str) -> Error {
    Error::unavailable(format!(
        "no stay was erased, because one might remain at {site}: {lack}, or else empty the data/ of \
         {site}, add \"{site}\" to emptied_predecessors in this site's site.toml, and restart this site"
    ))
}

impl Site {
    async fn predecessors(&self) -> Result<Vec<SiteId>, Error> {
        let own = self.config.id;
        self.with_rules(move |rules| Vec::from_iter(rules.governance().predecessors_of(own)))
            .await
    }

    /// Whether this site has succeeded another.
    pub fn is_successor(&self) -> bool {
        let (systems, own) = (self.known_systems(), self.config.id);
        (1..own.0).any(|earlier| systems.is_same_hospital(SiteId(earlier), own))
    }

    /// Refuses while this site lacks the secret of a predecessor that has erased single stays, unless its
    /// operator has declared that secret lost.
    pub(crate) async fn ensure_former_secrets(&self) -> Result<(), Error> {
        let predecessors = self.predecessors().await?;
        if predecessors.is_empty() {
            return Ok(());
        }
        let (needed, has_seals) = match self.ask(Query::FormerErasers).await {
            Ok(Answer::FormerErasers(needed)) => (needed, true),
            // A hub of the previous release cannot say whose the erased stays are.
            Err(Error::NotFound) => {
                let all = predecessors.into_iter().map(|site| (site, None));
                (Vec::from_iter(all), false)
            }
            other => return Err(other?.into()),
        };
        let mut unclaimed = self.former_secrets();
        for (site, seal) in needed {
            let fits = |secret: &&[u8; 32]| seal.map_or(!has_seals, |seal| seal.is_by(secret));
            if let Some(secret) = unclaimed.iter().copied().find(fits) {
                unclaimed.remove(secret);
            } else {
                let is_unchecked = seal.is_none() && !unclaimed.is_empty();
                self.ensure_declared_lost(site, is_unchecked, "this site takes no records")?;
            }
        }
        Ok(())
    }

    /// Those of the `patients` whom a predecessor may hold, or may have held until it was emptied. A stay's id
    /// stands for its patient.
    pub(crate) async fn held_by_predecessors(
        &self,
        patients: BTreeSet<Pseudonym>,
    ) -> Result<BTreeSet<Pseudonym>, Error> {
        let mut held = BTreeSet::new();
        if patients.is_empty() || self.predecessors().await?.is_empty() {
            return Ok(held);
        }
        for some in Vec::from_iter(patients).chunks(CALL_PATIENTS_MAX) {
            match self.ask(Query::FormerHolders(some.to_vec())).await? {
                Answer::FormerHolders(all) => held.extend(all.into_iter().flat_map(|it| it.2)),
                other => return Err(other.into()),
            }
        }
        Ok(held)
    }

    /// Takes out of `stays` those whose erasure would be refused for a predecessor's sake, and says why.
    pub async fn hold_back_stays(
        &self,
        stays: &mut Vec<Pseudonym>,
    ) -> Result<Option<Error>, Error> {
        if self.predecessors().await?.is_empty() {
            return Ok(None);
        }
        let aliases = self.aliases(stays.clone()).await?;
        let (_, obstacles) = self.former_holders(&aliases).await?;
        let held_up = BTreeSet::from_iter(obstacles.iter().flat_map(|(stays, _)| stays).copied());
        stays.retain(|stay| !held_up.contains(stay));
        Ok(obstacles.into_iter().next().map(|(_, reason)| reason))
    }

    /// The predecessors that may hold the stays with these `aliases` too. A secret that is lacking is an
    /// obstacle, unless the operator has declared it lost. So is an alias that is lacking or may be another
    /// predecessor's, unless the operator has emptied that predecessor.
    pub(crate) async fn former_holders(
        &self,
        aliases: &Aliases,
    ) -> Result<(Vec<FormerHolder>, Vec<Obstacle>), Error> {
        let (mut holders, mut obstacles) = (Vec::new(), Vec::new());
        let predecessors = self.predecessors().await?;
        if predecessors.is_empty() {
            return Ok((holders, obstacles));
        }
        let needs_alias = |site| !self.is_emptied(site);
        let stays_of = |patients: &[Pseudonym]| {
            let of_each = patients
                .iter()
                .flat_map(|it| aliases.range(it.patient_and_stays()));
            Vec::from_iter(of_each.map(|(&stay, _)| stay))
        };
        let mut stays = Vec::from_iter(aliases.keys().copied());
        let stored = self.engine.patients_of_stays(&stays);
        for some in Vec::from_iter(stored.iter().copied()).chunks(CALL_PATIENTS_MAX) {
            let mut all = match self.ask(Query::FormerHolders(some.to_vec())).await {
                Ok(Answer::FormerHolders(all)) => all,
                Err(Error::NotFound) => {
                    let reason = Error::unavailable(
                        "no stay was erased, because the leading hub cannot pass that on to this \
                         hospital's old site; upgrade the hubs, and ask again",
                    );
                    obstacles.push((stays_of(some), reason));
                    continue;
                }
                other => return Err(other?.into()),
            };
            let seals: Vec<Seal> = all.iter().filter_map(|&(_, seal, _)| seal).collect();
            all.retain(|(site, seal, held)| {
                !held.is_empty() && (seal.is_some() || !self.is_emptied(*site))
            });
            let unsealed = all.iter().filter(|(_, seal, _)| seal.is_none()).count();
            for (site, seal, patients) in all {
                let mut secrets = self.former_secrets();
                secrets.retain(|secret| match seal {
                    Some(seal) => seal.is_by(secret),
                    None => !seals.iter().any(|other| other.is_by(secret)),
                });
                if (seal.is_none() || secrets.is_empty())
                    && let Err(reason) =
                        self.ensure_declared_lost(site, !secrets.is_empty(), "no stay was erased")
                {
                    obstacles.push((stays_of(&patients), reason));
                    continue;
                }
                // An alias has one holder, so it cannot be given to each predecessor whose it may be.
                if seal.is_none() && unsealed > 1 && !secrets.is_empty() {
                    if needs_alias(site) {
                        let lack = "the ledger cannot tell which key in former-secrets/ is that site's; \
                                    start that site, and let it reach a hub";
                        obstacles.push((stays_of(&patients), no_alias(site, lack)));
                    }
                    continue;
                }
                for secret in secrets.into_iter().map(|&secret| Secret(secret).name()) {
                    let mut lacking = stays_of(&patients);
                    lacking.retain(|stay| aliases[stay].iter().all(|it| it.secret != secret));
                    if needs_alias(site) && !lacking.is_empty() {
                        obstacles.push((lacking, no_alias(site, NOT_SENT)));
                    }
                    let patients = patients.iter().copied().collect();
                    holders.push(FormerHolder {
                        site,
                        secret,
                        patients,
                    });
                }
            }
        }
        // Without a frame the patient is unknown, so any predecessor may hold the stay.
        stays.retain(|stay| stored.range(stay.patient_range()).next().is_none());
        if let Some(site) = predecessors.into_iter().find(|&site| needs_alias(site))
            && !self.are_all_erased(&stays).await?
        {
            obstacles.push((stays, no_alias(site, NOT_SENT)));
        }
        Ok((holders, obstacles))
    }

    /// Whether the ledger has an erasure of each of these `stays`, or of its patient.
    async fn are_all_erased(&self, stays: &[Pseudonym]) -> Result<bool, Error> {
        for of_one in stays.chunk_by(|a, b| a.patient_range() == b.patient_range()) {
            let erased = self.erasures_within(of_one[0].patient_range()).await?;
            let is_erased = |stay| erased.iter().any(|id| id == stay || !id.is_stay());
            if !of_one.iter().all(is_erased) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn is_emptied(&self, site: SiteId) -> bool {
        self.config.emptied_predecessors.contains(&site.to_string())
    }

    fn former_secrets(&self) -> BTreeSet<&[u8; 32]> {
        let all = self.config.former_secrets.iter();
        all.filter(|&&secret| secret != self.config.secret)
            .collect()
    }

    /// Refuses, with this `consequence`, unless the operator answers for the secret of `site`. If the site
    /// has a key that may be the one, that `is_unchecked`.
    fn ensure_declared_lost(
        &self,
        site: SiteId,
        is_unchecked: bool,
        consequence: &str,
    ) -> Result<(), Error> {
        if self.config.lost_former_secrets.contains(&site.to_string()) {
            return Ok(());
        }
        Err(Error::unavailable(match is_unchecked {
            true => format!(
                "{consequence}, because the ledger has nothing left by which to check that \
                 former-secrets/ has the secret.key of {site}; make sure of that yourself, add \
                 \"{site}\" to lost_former_secrets in site.toml, and restart it"
            ),
            false => format!(
                "{consequence}, because this site cannot recognise the single stays of {site}; copy \
                 the secret.key of {site} into this site's folder former-secrets/ and restart it, or \
                 see \"Invite a successor\" in the guide to hospitals if that key is lost"
            ),
        }))
    }
}
