//! Whole-engine tests, on a disk that can fail and lose power.
//!
//! Every patient's records carry a mark, which the toy learner copies into its checkpoints and
//! contributions. The [`rig::Rig`] looks for marks whenever the engine reports, so every test also
//! checks that contributions are clean and that nothing is purged early.

mod base;
mod changeover;
mod churn;
mod cluster;
mod damage;
mod disk_work;
mod exactness;
mod faults;
mod forecast;
mod handover;
mod member_reports;
mod mirror;
mod purge;
mod records;
mod replay;
mod reprieves;
mod restart;
mod retirement;
mod rig;
mod scoring;
mod set_aside;
mod stays;
mod stepped;
mod toy;
mod unblocked;
mod unmounted;
mod unreadable;
