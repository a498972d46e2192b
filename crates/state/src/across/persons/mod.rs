//! What links mean for erasures: drafts, previews, and the charts that are set aside.

pub(crate) mod approvals;
pub(crate) mod draft_dates;
pub(crate) mod drafts;
pub(crate) mod feed_links;
pub(crate) mod held_back;
pub(crate) mod matches;
pub(crate) mod outlooks;
pub(crate) mod previews;
pub(crate) mod retractions;
pub(crate) mod returned_drafts;
pub(crate) mod set_aside;
