//! Members, proposals and quotas, where they bear on other parts.

pub(crate) mod membership;
pub(crate) mod predecessors;
pub(crate) mod proposals;
pub(crate) mod reserves;
pub(crate) mod unenrolling;
