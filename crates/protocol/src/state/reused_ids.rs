//! The erased ids that a hospital may since have given to somebody else.
//!
//! A link or a merge of such an id is true of the new patient, who has asked for nothing. Only a date of
//! birth that the ledger had before the erasure can show that a chart is still the erased patient's.

use itertools::iproduct;

use super::{Carrier, Graph, State};
use crate::Relation::Former;
use crate::{Pseudonym, Traits};

impl State {
    /// Whether a chart under the erased `id` states what the erased patient's is not known to have stated.
    pub(super) fn has_doubtful_chart(&self, graph: &Graph, id: Pseudonym) -> bool {
        graph.said_of(id, id).iter().any(Carrier::is_disputed)
    }

    /// Whether the charts give any sign that the erased `id` now names another patient.
    pub(super) fn may_be_reused(&self, graph: &Graph, id: Pseudonym) -> bool {
        let mut kept = self.kept_carriers(graph, id).into_iter();
        let erased = self.erased_carriers(graph, id).into_iter();
        let mut named = erased.filter(|carrier| carrier.chart == id || carrier.evidence.is_local);
        kept.any(|carrier| carrier.evidence.is_local)
            || named.any(|carrier| self.has_doubtful_chart(graph, carrier.chart))
    }

    /// Whether any of these `traits`, which are hashed with the erased `id`, have its patient's date of birth.
    pub(crate) fn has_birth_of_erased(
        &self,
        graph: &Graph,
        id: Pseudonym,
        traits: impl IntoIterator<Item = Traits>,
    ) -> bool {
        let mut witnesses = self.erased_carriers(graph, id);
        witnesses.retain(|known| !known.is(Former) && !self.has_doubtful_chart(graph, known.chart));
        iproduct!(traits, &witnesses).any(|(new, known)| known.evidence.traits.agree_on_birth(new))
    }
}
