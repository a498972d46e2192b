//! Turns FHIR R4 resources into hourly records.
//!
//! Predictions ([`ChartedStay`]) and the training data ([`read_export`]) go through the same code, so a
//! model is served the inputs that it was trained on.

mod bulk;
mod chart;
mod download;
mod encounter;
mod error;
mod folders;
mod hospital;
mod identity;
mod inventory;
mod labels;
mod line;
mod log;
mod malformed;
mod manifest;
mod mapping;
mod meta;
mod moment;
mod naming;
mod observation;
mod origin;
mod outcome;
mod past;
mod prefetch;
mod pressure;
mod reach;
mod request;
mod resources;
mod series;
mod server;
mod skip;
mod sorting;
mod standing;
mod stay;
mod subject;
mod text;
mod units;
mod version;
mod visits;

pub use bulk::{Export, ExportError, read_export, read_export_as_of};
pub use chart::Chart;
pub use encounter::{Encounter, Location};
pub use error::ChartError;
pub use folders::{
    begins_with_unused_type, dates_export, describes_export, ensure_one_export, exports_among,
};
pub use identity::{Doubt, Doubts, Fault, Identity};
pub use labels::LabelsFile;
pub use log::is_log;
pub use manifest::is_manifest;
pub use mapping::{DEFAULT_MAPPING, Mapping, MappingError, Rule};
pub use naming::{Identifier, Naming, is_common_uri};
pub use observation::Observation;
pub use origin::is_same_address;
pub use outcome::Outcome;
pub use prefetch::{Caveat, ChartedStay, OBSERVATIONS_ASKED, Prefetched};
pub use resources::{Bundle, Patient, Resource};
pub use skip::{Skip, Skipped};
pub use text::open_text;
