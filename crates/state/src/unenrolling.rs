//! Taking the patients of a refused load off a roster again.

use tamsin_protocol::{Commitment, LogIndex, Pseudonym, SiteId};

use super::State;

impl State {
    /// Applies an [`Event::Unenrol`](tamsin_protocol::Event::Unenrol).
    pub(super) fn unenrol(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        pseudonyms: &[Pseudonym],
        commitment: Commitment,
    ) {
        let removed = Vec::from_iter(pseudonyms.iter().map(|pseudonym| pseudonym.0));
        let member = self.member_mut(site);
        member.roster.remove(&removed);
        member.commitment = Some(commitment);
        for &pseudonym in pseudonyms {
            self.erasures.unenrol(site, pseudonym);
            self.reconsider_unenrolled(log_index, site, pseudonym);
        }
    }
}
