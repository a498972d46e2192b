//! Who has sent a registry's list, and on which terms.

use tamsin_office::Reviewed;

use crate::app::App;

/// One list that is being taken.
pub struct Taking {
    pub app: App,
    pub registry: String,
    pub who: String,
    pub reference: String,
    /// What the sender was shown, if they looked.
    pub review: Option<Reviewed>,
    pub allows_unmatched: bool,
}
