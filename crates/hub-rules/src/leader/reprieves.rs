//! Tells the holders when their [reprieves](tamsin_protocol::Reprieve) begin and end.

use tamsin_protocol::{Millis, Reprieve, SiteId, ToSite};
use tamsin_state::State;

use super::LeaderState;
use crate::output::Output;

impl LeaderState {
    /// Tells `site` of the reprieves that the last entry gave it.
    pub(super) fn tell_new_reprieves(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
    ) {
        let newest = state
            .reprieves()
            .of(site)
            .rev()
            .map(|(reprieve, _)| reprieve);
        let is_new = |reprieve: &Reprieve| reprieve.log_index == state.last_index();
        let new = Vec::from_iter(newest.take_while(is_new));
        if !new.is_empty() {
            self.tell(state, outputs, site, ToSite::Reprieves(new));
        }
    }

    pub(super) fn tell_ended_reprieves(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
    ) {
        self.slots.end_reprieves_of_the_silent(state, now);
        for (&site, session) in &mut self.sessions {
            let through = self.slots.reprieves.ended_through(site, now);
            if session.is_welcomed() && through > session.told_reprieves_ended {
                session.told_reprieves_ended = through;
                // This needs no write, since it only ever makes the site serve less.
                outputs.push(Output::Send(
                    session.link,
                    ToSite::ReprievesEnded { through },
                ));
            }
        }
    }
}
