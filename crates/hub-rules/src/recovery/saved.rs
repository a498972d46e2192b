//! Which answers must wait for the keepers, and which they have saved already.

use std::collections::BTreeMap;

use tamsin_protocol::{Answer, CallId, Pseudonym, Query, Reply, Wanted};
use tamsin_state::State;

use super::keeping::Keeping;

/// A lookup of more erasures than this waits for the ledger's latest step, whichever it names.
pub(super) const NAMED_MAX: usize = 200;
/// A question that is refused is never answered, so the oldest are forgotten beyond this many.
const QUESTIONS_MAX: usize = 1_024;

/// The erasures that one site's open questions name.
#[derive(Default)]
pub(crate) struct Questions(BTreeMap<CallId, Vec<Pseudonym>>);

impl Questions {
    pub(crate) fn note(&mut self, call: CallId, query: &Query) {
        let named = match query {
            Query::Erasures { pseudonyms, .. } if pseudonyms.len() <= NAMED_MAX => {
                pseudonyms.clone()
            }
            &Query::Proof(Wanted::Certificate(pseudonym)) => vec![pseudonym],
            _ => return,
        };
        self.0.insert(call, named);
        if self.0.len() > QUESTIONS_MAX {
            self.0.pop_first();
        }
    }

    /// If `reply` may tell of a step that no quorum has saved, returns any erasures that its question has named.
    pub(crate) fn must_wait(
        &mut self,
        state: &State,
        keeping: &Keeping,
        call: CallId,
        reply: &Reply,
    ) -> Option<Vec<Pseudonym>> {
        let is_saved = |&erasure: &Pseudonym| {
            let kept = keeping.kept;
            state.has_ended_within(erasure, kept.size, kept.reach)
        };
        let named = self.0.remove(&call);
        let are_saved = named.as_ref().is_some_and(|it| it.iter().all(is_saved));
        (tells_of_steps(reply) && !are_saved).then(|| named.unwrap_or_default())
    }
}

/// Every kind is listed, so that a new one must be placed.
fn tells_of_steps(reply: &Reply) -> bool {
    let Reply::Answer(answer) = reply else {
        return false;
    };
    match answer {
        Answer::Erasures(_)
        | Answer::Page(..)
        | Answer::Feed(..)
        | Answer::Received(_)
        | Answer::Proof(_)
        | Answer::Drafts(_) => true,
        Answer::Trail(page) => !page.items.is_empty(),
        // These count an erasure as complete only once that is saved.
        Answer::Backlog(_) | Answer::Network(_) => false,
        // A request begins with these, and must be acted on even if the keepers are down.
        Answer::Preview(..)
        | Answer::LinksOfDraft(_)
        | Answer::Holders(_)
        | Answer::Grounds(_)
        | Answer::Namesakes(_)
        | Answer::Withdrawn(_)
        | Answer::ChartAuthors(_)
        | Answer::FormerErasers(_)
        | Answer::FormerHolders(_)
        | Answer::Unclaimed(_)
        | Answer::LostSpellings(_) => false,
        // A lookup follows, and gives what the client is told.
        Answer::Within(_) => false,
        Answer::Version(_)
        | Answer::Contribution(_)
        | Answer::Changeover(_)
        | Answer::Proposals(_)
        | Answer::Sample(_)
        | Answer::Whether(_)
        | Answer::Keepers(_)
        | Answer::Deposited(_)
        | Answer::Deposits(_)
        | Answer::DamagedDeposit(_)
        | Answer::NotComplete
        | Answer::NotFound
        | Answer::Runs(_) => false,
    }
}
