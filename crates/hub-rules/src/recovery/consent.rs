//! Keeps a halt from ending before some operator has consented to the recovery.
//!
//! A site whose disk has a lost head waits for its own operator. But every member's disk may have gone back
//! with the ledger, so that only a witness or a removed hospital shows the loss. Therefore no member is
//! welcomed in a halt until the operator of any one of them has consented.
//!
//! A site that has nothing against the ledger but its added logs was given those by an operator, who has
//! thereby asked for this very recovery. That counts as consent.

use tamsin_protocol::{Hello, SiteId};
use tamsin_state::State;

#[derive(Default)]
pub(crate) struct Consent {
    is_given: bool,
}

impl Consent {
    /// Whether `site` cannot be welcomed yet.
    pub(crate) fn is_awaited_by(&self, state: &State, site: SiteId) -> bool {
        state.is_halted() && state.belongs(site) && !self.is_given
    }

    pub(crate) fn hear(&mut self, state: &State, hello: &Hello) {
        if !self.is_awaited_by(state, hello.incarnation.site) {
            return;
        }
        // Either of these shows that an earlier leader has heard the consent.
        let was_welcomed = hello
            .head
            .is_some_and(|signed| signed.head.epoch == state.epoch());
        let members = state.governance().membership().present();
        let has_begun = state.awaited().count() < members.count();
        let mut own_heads = hello.head.iter().chain(&hello.witnessed);
        let was_restored_too = own_heads.all(|signed| state.contains(&signed.head))
            && state.may_lack_some_of(&hello.added);
        self.is_given |= hello.recovering || was_welcomed || has_begun || was_restored_too;
    }
}
