//! The [`Vocabulary`] of each kind of event, and so whether the ledger may hold it yet.

use super::State;
use crate::{Event, Vocabulary};

impl Event {
    /// The first vocabulary that has this event. Every kind is listed, so that a new one must be placed.
    pub fn vocabulary(&self) -> Vocabulary {
        match self {
            Self::ReserveSpent { .. } | Self::QuotaSpent { .. } => Vocabulary::SECOND,
            Self::Remarks(remarks) => {
                let all = remarks.iter().map(|each| each.remark.vocabulary());
                all.max().unwrap_or(Vocabulary::FIRST)
            }
            Self::Starts(_)
            | Self::Unexplained { .. }
            | Self::UnexplainedNumbers { .. }
            | Self::Unsearched
            | Self::Saved { .. }
            | Self::HoldLastSteps(_)
            | Self::SpokenFor(_)
            | Self::CopyRoster { .. }
            | Self::RosterReturned { .. }
            | Self::Unenrol { .. }
            | Self::LinksToShow { .. } => Vocabulary::SECOND,
            Self::Genesis(_)
            | Self::Lead { .. }
            | Self::Join(_)
            | Self::Lapse(_)
            | Self::Enrol { .. }
            | Self::Confirm { .. }
            | Self::Erase { .. }
            | Self::Person(_)
            | Self::Link(_)
            | Self::ShowDrafts { .. }
            | Self::WereComplete(_)
            | Self::Describe { .. }
            | Self::Publish(_)
            | Self::Fence { .. }
            | Self::Attest { .. }
            | Self::Reconfigure { .. }
            | Self::Halt { .. }
            | Self::Reinstate(_)
            | Self::Doubt { .. }
            | Self::Vouch { .. }
            | Self::Excuse { .. }
            | Self::Resume
            | Self::Admit(_)
            | Self::Enact(_)
            | Self::MarkTrail { .. }
            | Self::Attribute(_)
            | Self::Survey
            | Self::Restored
            | Self::Surveyed { .. }
            | Self::Heard { .. }
            | Self::Endorse { .. }
            | Self::Assign(_)
            | Self::Judge(_)
            | Self::WereHeld(_)
            | Self::EarlierRemarks(_)
            | Self::Deposit { .. }
            | Self::UnknownLoss { .. }
            | Self::NoteRuns { .. }
            | Self::BeginSettingAside
            | Self::Keepers(_)
            | Self::HandedOver
            | Self::Absent(_)
            | Self::CompletionDetails(_)
            | Self::LeaseSettled { .. }
            | Self::Resign { .. }
            | Self::Accounts { .. }
            | Self::HoldFences
            | Self::ReleaseFences
            | Self::EarlierFenceHolds(_)
            | Self::RemovalsKept(_)
            | Self::Vocabulary(_) => Vocabulary::FIRST,
        }
    }
}

impl State {
    /// Whether the ledger says that every hub can read `event`.
    pub fn may_hold(&self, event: &Event) -> bool {
        event.vocabulary() <= self.vocabulary()
    }
}
