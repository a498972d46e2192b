//! Turns FHIR R4 resources into hourly records.
//!
//! Predictions ([`ChartedStay`]) and the training data ([`read_export`]) go through the same code, so a
//! model is served the inputs that it was trained on.

mod bulk;
mod chart;
mod error;
mod identity;
mod mapping;
mod naming;
mod prefetch;
mod resources;
mod server;
mod subject;
mod version;

pub use bulk::{Export, ExportError, Skip, Skipped, read_export};
pub use chart::Chart;
pub use error::ChartError;
pub use identity::{Doubt, Doubts, Fault, Identity};
pub use mapping::{DEFAULT_MAPPING, Mapping, MappingError};
pub use naming::{Identifier, Naming, is_common_uri};
pub use prefetch::{Caveat, ChartedStay, Prefetched};
pub use resources::{Bundle, Encounter, Observation, Patient, Resource};
