//! What one line of an export says by itself. That is most of the work of reading an export, and
//! needs no other line, so many lines are read side by side.

use crate::chart::Readings;
use crate::labels::Labels;
use crate::malformed::malformed;
use crate::mapping::Mapping;
use crate::observation::Observation;
use crate::resources::{Resource, Target};
use crate::server::{FiledUnder, Observed};
use crate::subject::Subject;
use crate::version::{SoftDeletion, Version};

/// One version of one resource.
#[allow(
    clippy::large_enum_variant,
    reason = "nearly all lines are Observations"
)]
pub(crate) enum Line {
    /// With the Observation's id.
    Observation(Option<String>, Observed),
    Other(Box<Resource>, Version),
    Deleted(SoftDeletion, Version),
}

impl Line {
    /// Reads a line, or says why it is no resource.
    pub fn parse(
        text: &str,
        version: Version,
        mapping: &Mapping,
        labels: &Labels,
    ) -> Result<Self, String> {
        if let Some(deletion) = SoftDeletion::read(text)? {
            return Ok(Self::Deleted(deletion, version));
        }
        Ok(
            match serde_json::from_str(text).map_err(|error| malformed(&error, text))? {
                Resource::Observation(observation) => {
                    let observed = observe(&observation, version, mapping, labels);
                    Self::Observation(observation.id, observed)
                }
                other => Self::Other(Box::new(other), version),
            },
        )
    }
}

fn observe(
    observation: &Observation,
    mut version: Version,
    mapping: &Mapping,
    labels: &Labels,
) -> Observed {
    version.updated = observation.updated();
    version.is_withdrawn = observation.is_withdrawn();
    version.is_subset = observation.is_subset();
    let encounter = observation.encounter();
    let (filed_under, subject) = match encounter.as_ref().and_then(|it| labels.index_of(it.id()?)) {
        Some(stay) if version.is_withdrawn => (FiledUnder::Labelled(stay), Subject::Unstated),
        Some(stay) => {
            let labelled = labels.stays[stay].patient.expose();
            (
                FiledUnder::Labelled(stay),
                Subject::of(&observation.subject, labelled),
            )
        }
        None => {
            if let Some(Target::Resource { id, .. } | Target::Uuid(id)) =
                observation.subject.target()
                && labels.stays_of(id).is_empty()
            {
                return Observed::unread(version);
            }
            let subject = Subject::stated(&observation.subject);
            (FiledUnder::Other(encounter), subject)
        }
    };
    let readings = (!version.is_withdrawn).then(|| Readings::of(mapping, observation));
    Observed {
        version,
        filed_under,
        subject,
        time: observation.time(),
        readings: readings.unwrap_or_default(),
    }
}
