//! Which labelled stays each Observation of an export is a part of.
//!
//! Laboratories file a result under the hospital admission, or under no Encounter. Such a result
//! joins a stay by its patient and its time, as it does on a card.

use crate::hospital::Filing;
use crate::labels::Labels;
use crate::server::{FiledUnder, Observed, Server};
use crate::stay::{Placement, StayPeriod};
use crate::subject::Judge;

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
            if let Some((stay, time)) = observed.stay().zip(observed.time)
                && let Some(period) = &mut periods[stay]
            {
                period.extend_to_own_observation(time);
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
                if server.hospital.filing(Some(id), own) == Filing::Unrelated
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

    /// Each labelled stay of the Observation's patient, with where the Observation lies in it.
    pub fn place(&self, observed: &'a Observed) -> impl Iterator<Item = (usize, Placement)> {
        let (patient, encounter) = match &observed.filed_under {
            // The whole export is refused if such an Observation's subject is somebody else.
            FiledUnder::Labelled(stay) => {
                let stay = &self.labels.stays[*stay];
                (Some(stay.patient.expose()), Some(stay.encounter.as_str()))
            }
            FiledUnder::Other(encounter) => (
                self.judge.patient_of(&observed.subject),
                encounter.as_deref(),
            ),
        };
        let stays = patient.map_or(&[][..], |patient| self.labels.stays_of(patient));
        stays.iter().filter_map(move |&stay| {
            let own = Some(self.labels.stays[stay].encounter.as_str());
            let filing = self.server.hospital.filing(encounter, own);
            Some((
                stay,
                self.periods[stay].as_ref()?.place(filing, observed.time),
            ))
        })
    }

    /// The stays that the Observation is a part of.
    pub fn stays_of(&self, observed: &'a Observed) -> impl Iterator<Item = usize> {
        let within = self
            .place(observed)
            .filter(|(_, placement)| *placement == Placement::Within);
        within.map(|(stay, _)| stay)
    }
}
