//! Where the sites say that each patient is. Only patients who are really held are ever erased.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use tamsin_client::shapes::{IDS_MAX, Placement};
use tamsin_client::{Client, retry};
use tamsin_records::PatientId;
use tamsin_testbed::synth::Population;
use tamsin_testbed::{Dice, PATIENCE};

/// A patient, and everywhere that they are held.
#[derive(Clone)]
pub(super) struct Held {
    /// Their number in the population.
    pub patient: u32,
    /// The one id by which they are erased.
    pub id: PatientId,
    /// Each with the index of its site.
    pub places: Vec<(usize, Placement)>,
}

impl Held {
    /// How many hospitals hold them.
    pub(super) fn holders(&self) -> usize {
        self.places.chunk_by(|a, b| a.0 == b.0).count()
    }

    pub(super) fn is_at(&self, site: usize) -> bool {
        self.places.iter().any(|&(at, _)| at == site)
    }
}

/// The patients who have not been picked yet, in random order.
pub(super) struct Census {
    patients: Vec<Held>,
    shards: usize,
}

/// Where `site` keeps each of any number of patients.
pub(super) async fn placements(site: &Client, ids: &[PatientId]) -> Result<Vec<Vec<Placement>>> {
    let mut placements = Vec::new();
    for some in ids.chunks(IDS_MAX) {
        placements.extend(retry(PATIENCE, || site.placements(some)).await?);
    }
    Ok(placements)
}

impl Census {
    pub(super) async fn take(sites: &[Client], population: &Population) -> Result<Self> {
        let ask = async |(index, site)| {
            let ids: Vec<_> = population
                .patients_at(index)
                .filter_map(|patient| population.id_at(index, patient))
                .collect();
            placements(site, &ids).await
        };
        let answers = try_join_all(sites.iter().enumerate().map(ask)).await?;
        let unplaced = |patient| Held {
            patient,
            id: population.id(patient),
            places: Vec::new(),
        };
        let mut patients: Vec<_> = (0..population.patients()).map(unplaced).collect();
        for (site, answer) in answers.into_iter().enumerate() {
            for (patient, places) in population.patients_at(site).zip(answer) {
                patients[patient as usize]
                    .places
                    .extend(places.into_iter().map(|place| (site, place)));
            }
        }
        // An earlier run against the same federation has erased some.
        patients.retain(|patient| !patient.places.is_empty());
        Dice::new(&[population.settings().seed]).shuffle(&mut patients);
        Ok(Self {
            shards: by_shard(&patients).len(),
            patients,
        })
    }

    /// How many shards held anyone when the census was taken.
    pub(super) fn shards(&self) -> usize {
        self.shards
    }

    /// Those who have not been picked.
    pub(super) fn left(&self) -> &[Held] {
        &self.patients
    }

    /// Picks patients at random.
    pub(super) fn evenly(&mut self, count: usize) -> Result<Vec<Held>> {
        let left = self.patients.len();
        ensure!(
            count < left,
            "cannot erase {count} of the {left} patients left; ask for fewer or load more"
        );
        Ok(self.patients.split_off(left - count))
    }

    /// Picks patients from the fewest shards that leaves each of them half of its patients.
    pub(super) fn concentrated(&mut self, count: usize) -> Result<Vec<Held>> {
        let half = |members: Vec<usize>| {
            // Someone who is also held elsewhere would bring in another shard.
            let only_here = members
                .iter()
                .copied()
                .filter(|&index| self.patients[index].places.len() == 1);
            only_here.take(members.len() / 2).collect::<Vec<_>>()
        };
        let mut halves: Vec<_> = by_shard(&self.patients).into_values().map(half).collect();
        halves.sort_by_key(|half| std::cmp::Reverse(half.len()));
        let mut picked: Vec<_> = halves.into_iter().flatten().take(count).collect();
        ensure!(
            picked.len() == count,
            "cannot erase {count} patients and leave every shard half; ask for fewer"
        );
        picked.sort_unstable();
        Ok(picked
            .into_iter()
            .rev()
            .map(|index| self.patients.swap_remove(index))
            .collect())
    }
}

/// Indices into `patients`, by site and shard.
pub(super) fn by_shard(patients: &[Held]) -> BTreeMap<(usize, u32), Vec<usize>> {
    let mut shards = BTreeMap::<_, Vec<_>>::new();
    for (index, patient) in patients.iter().enumerate() {
        for &(site, place) in &patient.places {
            shards.entry((site, place.shard)).or_default().push(index);
        }
    }
    shards
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_concentrated_storm_takes_half_of_the_fewest_shards() {
        let held = |shard| Held {
            patient: 0,
            id: PatientId::new("p").unwrap(),
            places: vec![(
                0,
                Placement {
                    shard,
                    slice: 0,
                    base_shard: None,
                },
            )],
        };
        let patients = [(0, 4), (1, 10), (2, 8)]
            .into_iter()
            .flat_map(|(shard, size)| vec![held(shard); size]);
        let mut census = Census {
            patients: patients.collect(),
            shards: 3,
        };
        let sizes = |patients: &[Held]| {
            Vec::from_iter(
                by_shard(patients)
                    .into_iter()
                    .map(|(at, all)| (at.1, all.len())),
            )
        };
        assert_eq!(sizes(&census.concentrated(7).unwrap()), [(1, 5), (2, 2)]);
        assert_eq!(sizes(&census.patients), [(0, 4), (1, 5), (2, 6)]);
        assert!(census.concentrated(8).is_err());
    }
}
