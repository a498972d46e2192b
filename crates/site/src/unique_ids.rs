//! Keeps one stay from being stored under two patients, if the hospital has declared its encounter ids unique.

use std::collections::BTreeSet;
use std::iter::zip;
use std::sync::Arc;

use tamsin_protocol::Pseudonym;
use tamsin_records::Stay;

use crate::work::read_records;
use crate::{Error, Site};

/// The stays of a load whose encounter another patient has. Each is named by its place in the load.
#[derive(Default)]
pub(crate) struct SecondCopies {
    /// Those that must not be stored.
    pub refused: BTreeSet<usize>,
    /// Those that the site has, or may have lost, under both patients.
    pub stored: BTreeSet<usize>,
    /// The id of each stay of either kind, with that of a stored copy.
    pub pairs: Vec<[Pseudonym; 2]>,
}

impl Site {
    /// The caller must hold the turn of whole stays until it has stored the others.
    pub(crate) async fn second_copies(
        &self,
        patients: &[Pseudonym],
        stays: &[Stay],
        is_kept_out: &[bool],
        are_whole: bool,
    ) -> Result<SecondCopies, Error> {
        let mut found = SecondCopies::default();
        if !self.config.unique_encounter_ids {
            return Ok(found);
        }
        let stores_rows = |stay: &Stay| !are_whole || stay.records_that_count() > 0;
        let sent = zip(patients, stays).enumerate();
        let sent = sent.filter(|&(place, (_, it))| !is_kept_out[place] && stores_rows(it));
        let sent = sent.map(|(place, (&patient, stay))| (place, patient, stay.encounter.clone()));
        let (engine, sent) = (Arc::clone(&self.engine), Vec::from_iter(sent));
        let clashes = read_records(move || engine.clashes(&sent)).await??;
        if clashes.is_empty() {
            return Ok(found);
        }

        let mut concerned = BTreeSet::from_iter(clashes.iter().map(|it| patients[it.place]));
        concerned.extend(clashes.iter().flat_map(|it| &it.others));
        let erasures = self.lookup(concerned.iter().copied().collect()).await?;
        let erased = zip(concerned, erasures).filter(|(_, erasure)| erasure.is_some());
        let erased = BTreeSet::from_iter(erased.map(|(patient, _)| patient));
        let missing = self.missing().await?;
        for clash in clashes {
            let patient = patients[clash.place];
            if erased.contains(&patient) || clash.others.is_subset(&erased) {
                continue;
            }
            // A lost copy must be able to come back, or its alarm would never end.
            match clash.is_stored || missing.contains(&patient) {
                true => found.stored.insert(clash.place),
                false => found.refused.insert(clash.place),
            };
            let pairs = clash.copies.iter().map(|&copy| [clash.id, copy]);
            found.pairs.extend(pairs);
        }
        Ok(found)
    }
}
