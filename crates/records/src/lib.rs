//! Hourly patient records and the formats they arrive in.

mod record;

pub use record::{MEASUREMENT_COUNT, MEASUREMENTS, PatientId, Row, Stay};
