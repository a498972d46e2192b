//! Reads a line about links, charts, loads or the federation as [deeds](Deed).
//!
//! Such a line has too little to do its call again. It shows that the ledger has lost something, and which
//! charts and links may no longer be what the ledger says.

use tamsin_client::shapes::{Action, Event};
use tamsin_protocol::PERSON_IDENTIFIERS_MAX;
use tamsin_protocol::trail_check::{Change, Deed, Mention, TrailLine};

fn change_in(action: Action) -> Option<Change> {
    match action {
        Action::Linked | Action::LinksRestored => Some(Change::Links),
        Action::StaysReplaced | Action::StaysBackdated => Some(Change::Records),
        Action::Proposed | Action::ProposalApproved | Action::SystemDeclared => {
            Some(Change::Federation)
        }
        _ => None,
    }
}

/// Whether only the ledger's marks of the trail may show that it has had such a line's call.
pub(crate) fn may_change_ledger(action: Action) -> bool {
    use Action::{DraftApproved, DraftCancelled, ErasureRequested, Unlinked, WithdrawalConfirmed};
    let is_decision = matches!(action, ErasureRequested | DraftApproved | DraftCancelled);
    is_decision || matches!(action, Unlinked | WithdrawalConfirmed) || change_in(action).is_some()
}

/// Whether the ledger's links can show that it has had such a call, even if it has not counted the line.
pub(crate) fn leaves_words(action: Action) -> bool {
    action == Action::Unlinked || change_in(action) == Some(Change::Links)
}

/// Whether `event` is an early release's withdrawal that may have had several lists.
pub(crate) fn has_unknown_lists(event: &Event) -> bool {
    event.action == Action::Unlinked && event.link_call.is_none() && event.pseudonyms.len() >= 4
}

/// The deeds of `event`, in parts that may be checked apart.
pub(crate) fn deeds_in(event: &Event) -> Vec<Vec<Deed>> {
    let mentions = || (0..event.pseudonyms.len()).map(|place| mention(event, place));
    match (change_in(event.action), &event.link_call) {
        (Some(Change::Links), None) => vec![mentions().map(Deed::Statement).collect()],
        (Some(Change::Links), Some(call)) if call.has_charts => {
            vec![call.charts(&event.pseudonyms).map(Deed::Chart).collect()]
        }
        (Some(change), _) => vec![vec![Deed::Change(change)]],
        (None, _) if has_unknown_lists(event) => {
            // The parts overlap, so that each list lies whole in one of them.
            let all = Vec::from_iter(mentions().map(Deed::Parting));
            let starts = (0..all.len()).step_by(TrailLine::DEEDS_MAX - PERSON_IDENTIFIERS_MAX);
            let part = |start| all[start..all.len().min(start + TrailLine::DEEDS_MAX)].to_vec();
            starts.map(part).collect()
        }
        (None, _) => Vec::new(),
    }
}

fn mention(event: &Event, place: usize) -> Mention {
    let ids = &event.pseudonyms;
    Mention {
        pseudonym: ids[place],
        beside: [
            ids[place.saturating_sub(1)],
            ids[(place + 1).min(ids.len() - 1)],
        ],
        is_only_list: ids.len() < 4,
    }
}
