//! Which labelled stay each Observation of an export is a part of.
//!
//! Laboratories file a result under the hospital admission, or under no Encounter. Such a result
//! joins a stay by its patient and its time, as it does on a card.

use std::cmp::Reverse;
use std::collections::HashMap;

use crate::chart::Chart;
use crate::labels::Labels;
use crate::moment::Moment;
use crate::server::{FiledUnder, Observed, Server};
use crate::stay::{Placement, StayPeriod};
use crate::subject::Judge;
use crate::visits::Filing;

pub(crate) struct Sorting<'a> {
    server: &'a Server<'a>,
    labels: &'a Labels,
    judge: Judge<'a>,
    /// By index into the labels. `None` if the Encounter is withdrawn.
    pub periods: Vec<Option<StayPeriod>>,
}

impl<'a> Sorting<'a> {
    pub fn new(server: &'a Server<'a>, labels: &'a Labels, judge: Judge<'a>) -> Self {
        let period_of = |stay| match server.admissions.get(&stay) {
            Some(admission) if admission.version.is_withdrawn => None,
            Some(admission) => Some(StayPeriod::first(&admission.encounter, &server.hospital)),
            None => Some(StayPeriod::default()),
        };
        let mut periods = Vec::from_iter((0..labels.stays.len()).map(period_of));
        for observed in server
            .observations
            .iter()
            .filter(|observed| !observed.version.is_withdrawn)
        {
            for (stay, filing) in filings(server, labels, &judge, observed) {
                if let (Filing::Own, Some(time), Some(period)) =
                    (filing, observed.time, &mut periods[stay])
                    && !observed.is_postdated(server, period)
                {
                    period.extend_to_own_observation(time);
                }
            }
        }
        // Labels play no part here, or taking an erased stay out of them would hand its results to
        // the stay before it.
        for (id, known) in &server.visits {
            let patient = match labels.index_of(id) {
                Some(stay) => Some(labels.stays[stay].patient.expose()),
                None => judge.patient_of(&known.subject),
            };
            for &stay in patient.map_or(&[][..], |patient| labels.stays_of(patient)) {
                let own = Some(labels.stays[stay].encounter.as_str());
                if server.hospital.visits.filing_of(id, own) == Filing::Unrelated
                    && let Some(period) = &mut periods[stay]
                {
                    let retracted = known.retraction.as_ref().and_then(|it| it.updated);
                    period.yield_to(known.visit, retracted.map(Into::into));
                }
            }
        }
        Self {
            server,
            labels,
            judge,
            periods,
        }
    }

    /// Each labelled stay of the Observation's patient, with its filing and its place there.
    fn placements(
        &self,
        observed: &'a Observed,
    ) -> impl Iterator<Item = (usize, Filing, Placement)> {
        let filings = filings(self.server, self.labels, &self.judge, observed);
        filings.filter_map(|(stay, filing)| {
            let period = self.periods[stay].as_ref()?;
            let placement = match period.place(filing, observed.time) {
                Placement::Within if observed.is_postdated(self.server, period) => {
                    Placement::Postdated
                }
                placement => placement,
            };
            Some((stay, filing, placement))
        })
    }

    /// Where the Observation lies in the nearest labelled stay of its patient.
    pub fn place(&self, observed: &'a Observed) -> Option<Placement> {
        self.placements(observed)
            .map(|(.., placement)| placement)
            .min()
    }

    /// The one stay that the Observation is a part of. If it lies in several, that is the one which it
    /// names, or else the last to begin.
    pub fn stay_of(&self, observed: &'a Observed) -> Option<usize> {
        let within = self
            .placements(observed)
            .filter(|it| it.2 == Placement::Within);
        let nearest = within.min_by_key(|&(stay, filing, _)| {
            let start = self.periods[stay].as_ref().and_then(|it| it.start);
            (
                filing,
                Reverse(start.map(Moment::order)),
                &self.labels.stays[stay].encounter,
            )
        });
        nearest.map(|(stay, ..)| stay)
    }

    /// For each stay, the ids of the Encounters that would have some of its results if they were labelled,
    /// because it is a part of them or they of it.
    pub fn overlapping(&self) -> Vec<Vec<String>> {
        let (server, mut found) = (self.server, vec![Vec::new(); self.periods.len()]);
        for (id, known) in &server.visits {
            let labelled = self.labels.index_of(id);
            let admission = labelled.and_then(|stay| server.admissions.get(&stay));
            let Some(encounter) = admission
                .map(|it| &it.encounter)
                .or(server.unlabelled.get(id))
            else {
                continue;
            };
            let patient = match labelled {
                Some(stay) => Some(self.labels.stays[stay].patient.expose()),
                None => self.judge.patient_of(&known.subject),
            };
            for &stay in patient.map_or(&[][..], |patient| self.labels.stays_of(patient)) {
                let own = Some(self.labels.stays[stay].encounter.as_str());
                if server.hospital.visits.filing_of(id, own) == Filing::Around
                    && let Some(period) = &self.periods[stay]
                    && period.overlaps(&StayPeriod::first(encounter, &server.hospital))
                {
                    found[stay].push(id.clone());
                }
            }
        }
        found
    }

    /// The sum of [`Chart::disputes`] over the stays.
    pub fn disputes(&self) -> usize {
        let in_force = || {
            self.server
                .observations
                .iter()
                .filter(|it| !it.version.is_withdrawn)
        };
        let odd = in_force().filter(|it| it.readings.has_odd_time());
        let stays = odd.filter_map(|observed| self.stay_of(observed));
        let mut charts: HashMap<_, _> = stays.map(|stay| (stay, Chart::default())).collect();
        if charts.is_empty() {
            return 0;
        }
        for observed in in_force() {
            if let Some(stay) = self.stay_of(observed) {
                charts
                    .entry(stay)
                    .and_modify(|chart| chart.extend(&observed.readings));
            }
        }
        charts.values_mut().for_each(Chart::drop_voided);
        charts.values_mut().map(Chart::disputes).sum()
    }
}

/// Each labelled stay of the Observation's patient, with how the Observation's Encounter stands to it.
fn filings<'a>(
    server: &'a Server,
    labels: &'a Labels,
    judge: &Judge<'a>,
    observed: &'a Observed,
) -> impl Iterator<Item = (usize, Filing)> + use<'a> {
    let patient = match observed.filed_under {
        // The whole export is refused if such an Observation's subject is somebody else.
        FiledUnder::Labelled(stay) => Some(labels.stays[stay].patient.expose()),
        FiledUnder::Other(_) => judge.patient_of(&observed.subject),
    };
    let stays = patient.map_or(&[][..], |patient| labels.stays_of(patient));
    let (visits, id_of) = (&server.hospital.visits, |stay: usize| {
        labels.stays[stay].encounter.as_str()
    });
    stays.iter().map(move |&stay| {
        let filing = match &observed.filed_under {
            FiledUnder::Labelled(named) => visits.filing_of(id_of(*named), Some(id_of(stay))),
            FiledUnder::Other(named) => visits.filing(named.as_ref(), Some(id_of(stay))),
        };
        (stay, filing)
    })
}
