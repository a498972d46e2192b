//! The Observations that a later full export lacks, although no export deletes them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::labels::Labels;
use crate::moment::Moment;
use crate::series::Coverage;
use crate::server::Server;
use crate::sorting::Sorting;

/// The export that was read last, whose request has no `_since`.
pub(crate) struct FullExport<'a> {
    pub number: usize,
    /// Its manifest or log, and the request that is quoted there.
    pub request: (&'a Path, &'a str),
    /// How many Observations the exports before it have.
    pub known: usize,
}

/// What one such export lacks.
pub(crate) struct Vanished {
    export: usize,
    shown_by: PathBuf,
    /// Indexes into the server's Observations.
    observations: BTreeSet<usize>,
}

impl FullExport<'_> {
    /// A manifest need not quote a `_since` that was sent in the request's body. So an export is taken for an
    /// increment, and lacks nothing, if it lacks more than it repeats, or quotes no parameter and lacks the oldest result.
    pub fn lacks<'a>(
        &self,
        server: &'a Server,
        labels: &Labels,
        sorting: &Sorting<'a>,
        coverage: &Coverage,
    ) -> Vanished {
        // Each has the index of a stay, and that of an Observation.
        let (mut repeated, mut lacking) = (Vec::new(), Vec::new());
        for index in server.identified(self.known) {
            let observed = &server.observations[index];
            let places = sorting.stays_of(observed).map(|stay| (stay, index));
            if observed.version.export == self.number {
                repeated.extend(places);
            } else if coverage.repeats(self.number, observed.version.export) {
                lacking.extend(places);
            }
        }
        let stays = BTreeSet::from_iter(repeated.iter().map(|&(stay, _)| stay));
        let (mut lacking, mut of_whole_stays): (Vec<_>, Vec<_>) = lacking
            .into_iter()
            .partition(|(stay, _)| stays.contains(stay));
        // A patient may have left the Group that is exported.
        of_whole_stays.retain(|&(stay, _)| {
            let patient = server.patients.get(labels.stays[stay].patient.expose());
            patient.is_some_and(|patient| patient.version.export == self.number)
        });
        let age = |&(_, index): &(usize, usize)| {
            let observed = &server.observations[index];
            let updated = observed.version.updated.map(Moment::from);
            updated.or(observed.time).map(|time| time.order())
        };
        let oldest = |places: &[(usize, usize)]| places.iter().filter_map(age).min();
        let (shown_by, request) = self.request;
        let has_parameters = request.contains('?');
        if lacking.len() > repeated.len()
            || (!has_parameters && oldest(&lacking) < oldest(&repeated))
        {
            lacking.clear();
        } else if has_parameters && lacking.len() + of_whole_stays.len() <= repeated.len() {
            lacking.extend(of_whole_stays);
        }
        Vanished {
            export: self.number,
            shown_by: shown_by.into(),
            observations: lacking.into_iter().map(|(_, index)| index).collect(),
        }
    }
}

impl Vanished {
    /// Once the whole series is read, describes those that no later export has deleted or brought again.
    pub fn gap<'a>(&self, server: &'a Server, sorting: &Sorting<'a>) -> Option<String> {
        let remains = |&&index: &&usize| {
            let observed = &server.observations[index];
            observed.version.export < self.export && sorting.stays_of(observed).next().is_some()
        };
        let count = self.observations.iter().filter(remains).count();
        (count > 0).then(|| {
            format!(
                "{} is of a full export that lacks {count} Observations of an earlier one, so their \
                 deletions are missing. If it is in truth an increment, add its _since to the request \
                 in that file. Only if it is not, leave the earlier exports out, and pass \
                 --fhir-replace once if you have loaded them",
                self.shown_by.display()
            )
        })
    }
}
