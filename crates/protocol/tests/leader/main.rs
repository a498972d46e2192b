//! The leading hub's rules, one short script each.
#![allow(clippy::unwrap_used, reason = "a test")]

mod approvals;
mod causes;
mod charts;
mod completions;
mod copies;
mod doubts;
mod drafts;
mod earlier_release;
mod erasure;
mod grants;
mod held_back;
mod histories;
mod keepers;
mod large_persons;
mod limited;
mod limits;
mod links;
mod lists;
mod lookups;
mod losses;
mod lost_links;
mod lying_hub;
mod pace;
mod purges;
mod reach;
mod real_site;
mod recovery;
mod relay;
mod script;
mod set_aside;
mod taking_back;
