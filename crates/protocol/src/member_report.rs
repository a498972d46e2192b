//! What a hospital states, with each offer, about the members that its contribution lacks.

use serde::{Deserialize, Serialize};

/// How many members a hospital should have, and why any are lacking.
///
/// It depends on the hospital's history, so it is no part of any name or of the ledger. It decides only
/// whether a site refuses predictions, and never what a risk is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberReport {
    /// Its shards, but for those whose members are trimmed for the budget. It is zero if the members
    /// would be shared and the hospital does not contribute.
    pub members_due: u32,
    /// How many slices a whole member has.
    pub slices: u32,
    /// The slices of those members that are out of service because a patient or a stay was taken out.
    pub slices_retraining: u32,
    /// Those that are out for any other reason, such as a first training or a lost checkpoint.
    pub slices_untrained: u32,
    /// The shards whose members are the first since such a retraining.
    pub retrained: Vec<u32>,
}

impl MemberReport {
    /// The slices of all the members that are due.
    pub fn slices_due(&self) -> u32 {
        self.members_due * self.slices
    }

    /// Whether an honest site could state it.
    pub(crate) fn is_possible(&self) -> bool {
        self.slices > 0
            && self.members_due.checked_mul(self.slices).is_some()
            && self.slices_retraining.saturating_add(self.slices_untrained) <= self.slices_due()
            && self.retrained.len() <= self.members_due as usize
    }
}
