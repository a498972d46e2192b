//! Puts the next version together, once each slot has been judged.

use tamsin_protocol::{Digest, Event, LogIndex, SiteId, SlotChange};
use tamsin_state::{Member, State};

use crate::relay::{Offer, Place, Relay};

/// A version on its way to the ledger.
pub(super) struct Next {
    pub(super) is_being_written: bool,
    pub(super) ends_round: bool,
    pub(super) changes: Vec<SlotChange>,
    pub(super) relay: Relay,
    /// The manifests that are not in the ledger yet.
    pub(super) descriptions: Vec<Event>,
    /// The slots that will have [taken in](Offer::taken_in) more than they are clean of, and how much.
    pub(super) taken_in: Vec<(SiteId, LogIndex)>,
}

/// One site's part in the next version: its offer, if that is included, and the log index that its
/// slot is then clean through.
pub(super) type Choice<'a> = (SiteId, &'a Member, Option<&'a Offer>, LogIndex);

/// Whether a recovery has left `site` out. Before the first, a roster that is unknown is that of a
/// founder which has never started.
fn has_lost_roster(state: &State, site: SiteId) -> bool {
    !state.knows_roster(site) && !state.erasures().is_unheard(site) && state.epoch() > 0
}

/// The version that `choices` make, and the sites left out of it.
pub(super) fn assemble(
    state: &State,
    spec: Digest,
    choices: Vec<Choice>,
    taken_in: Vec<(SiteId, LogIndex)>,
) -> (Next, Vec<SiteId>) {
    let (mut changes, mut descriptions, mut slots, mut excluded) = (vec![], vec![], vec![], vec![]);
    for (site, member, offer, clean_through) in choices {
        let contribution = offer.map(|offer| (offer.name, &offer.manifest));
        let change = SlotChange::new(site, member.slot, clean_through, contribution);
        slots.extend((!member.removed).then_some(Place {
            site,
            slot: change.slot,
            offer,
            has_patients: !member.roster.is_empty() || has_lost_roster(state, site),
        }));
        excluded.extend(offer.is_none().then_some(site));
        if change.slot != member.slot {
            changes.push(change);
            let manifest = contribution.map(|(_, manifest)| manifest.clone());
            descriptions.extend(manifest.map(|manifest| Event::Describe { site, manifest }));
        }
    }
    let next = Next {
        is_being_written: false,
        ends_round: false,
        changes,
        relay: Relay::new(spec, &slots),
        descriptions,
        taken_in,
    };
    (next, excluded)
}
