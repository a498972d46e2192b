//! Lending this hub's database to a hub that is [copying](super::copying) it.

pub(super) mod digest;
pub(super) mod exchange;
pub(super) mod files;
mod lender;

pub(super) use lender::Lender;
