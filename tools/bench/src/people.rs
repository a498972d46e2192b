//! Whether an erasure reached every id of its patients, and nobody else.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tamsin_client::Client;
use tamsin_client::shapes::LoadReply;
use tamsin_testbed::synth::Population;

use super::census::{Held, placements};
use super::promises::{Promise, Violations};

const STAYS_A_REQUEST: usize = 10_000;
const HOSPITALS_AT_ONCE: usize = 64;

/// One hospital's patients.
struct Ward<'a> {
    population: &'a Population,
    hospital: usize,
    site: &'a Client,
}

/// Asks each hospital, by its own ids, about the `erased` and about those who are `left`.
pub(super) async fn check(
    (sites, population): (&[Client], &Population),
    erased: &[Held],
    left: &[Held],
    violations: &Violations,
) -> Result<()> {
    let namesakes = namesakes(population, erased, left);
    let [erased, left] = [erased, left].map(|all| by_hospital(all, sites.len()));
    let check_hospital = async |(hospital, site): (usize, &Client)| {
        let ward = Ward {
            population,
            hospital,
            site,
        };
        let (erased, left) = (&erased[hospital], &left[hospital]);
        for is_held in ward.holds(erased).await? {
            violations.unless(!is_held, Promise::CompleteMeansGone);
        }
        for loaded in ward.send_again(erased).await? {
            violations.unless(
                loaded.stored + loaded.unchanged == 0,
                Promise::ErasedMeansSuppressed,
            );
        }
        for is_held in ward.holds(left).await? {
            violations.unless(is_held, Promise::NoStrangerErased);
        }
        let strangers = namesakes.range((hospital, 0)..(hospital + 1, 0));
        let strangers: Vec<_> = strangers.map(|&(_, patient)| patient).collect();
        for loaded in ward.send_again(&strangers).await? {
            violations.unless(
                loaded.stored + loaded.suppressed == 0,
                Promise::NoStrangerErased,
            );
        }
        Ok(())
    };
    stream::iter(sites.iter().enumerate())
        .map(check_hospital)
        .buffer_unordered(HOSPITALS_AT_ONCE)
        .try_collect()
        .await
}

fn by_hospital(all: &[Held], hospitals: usize) -> Vec<Vec<u32>> {
    let mut patients = vec![Vec::new(); hospitals];
    for held in all {
        for places in held.places.chunk_by(|a, b| a.0 == b.0) {
            patients[places[0].0].push(held.patient);
        }
    }
    patients
}

/// For each erased id, a stranger who has the same number elsewhere, by hospital.
fn namesakes(population: &Population, erased: &[Held], left: &[Held]) -> BTreeSet<(usize, u32)> {
    let left: HashSet<_> = left.iter().map(|held| held.patient).collect();
    let ids = erased
        .iter()
        .flat_map(|held| held.places.iter().map(|&(at, _)| (at, held.patient)));
    ids.filter_map(|(hospital, patient)| {
        let mut namesakes = population.namesakes(hospital, patient);
        namesakes.find(|(_, stranger)| left.contains(stranger))
    })
    .collect()
}

impl Ward<'_> {
    async fn holds(&self, patients: &[u32]) -> Result<Vec<bool>> {
        let id = |&patient| self.population.id_at(self.hospital, patient);
        let ids: Vec<_> = patients.iter().filter_map(id).collect();
        let places = placements(self.site, &ids).await?;
        Ok(places.iter().map(|places| !places.is_empty()).collect())
    }

    /// Sends each patient's first record as it was loaded, which must change nothing.
    async fn send_again(&self, patients: &[u32]) -> Result<Vec<LoadReply>> {
        let first_record = |&patient| {
            let mut stay = self.population.stays_of(self.hospital, patient).next()?;
            stay.rows.truncate(1);
            Some(stay)
        };
        let mut replies = Vec::new();
        for patients in patients.chunks(STAYS_A_REQUEST) {
            let stays: Vec<_> = patients.iter().filter_map(first_record).collect();
            replies.push(tamsin_testbed::load(self.site, &stays).await?);
        }
        Ok(replies)
    }
}
