//! An erasure's last steps, its addenda, and what is reported of it.

pub(crate) mod addenda;
pub(crate) mod aliases;
pub(crate) mod further_holders;
pub(crate) mod last_steps;
pub(crate) mod reports;
pub(crate) mod trail;
