//! Leases, fences and reprieves, where they bear on other parts.

pub(crate) mod lease;
pub(crate) mod lost_leases;
pub(crate) mod old_hubs;
pub(crate) mod reprieving;
pub(crate) mod samples;
pub(crate) mod starts;
