//! What people call a hospital.

use std::collections::BTreeMap;

use tamsin_client::shapes::hospital_label;
use tamsin_protocol::{HospitalName, SiteId};

/// A hospital's name and code.
pub fn label(site: SiteId, hospitals: &BTreeMap<SiteId, HospitalName>) -> String {
    let name = hospitals.get(&site).map(ToString::to_string);
    hospital_label(&site.to_string(), name.as_ref())
}
