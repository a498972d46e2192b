//! The hospital's limit on the age of its stays. Like all that the office knows, it follows from the
//! audit trail, and so outlives a disk in the same way.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::num::NonZeroU8;

use tamsin_client::shapes::{Action, Event, RetentionBatch, RetentionLimit};
use tamsin_protocol::{Digest, Pseudonym};

use crate::replicas::Urgency;
use crate::{List, Office, lock};

const BATCH_PREFIX: &str = "retention-";
/// The detail of a start after which the trail may be an old copy. Trails keep it, so it must not change.
const RESTORED: &str = "on a folder that may have been emptied or restored";

/// The detail of a limit whose preview promised a second person. Trails keep it, so it must not change.
const AWAITS_APPROVAL: &str = "no stay leaves before a second person has approved a batch";

/// The event by which `who` sets the limit, after a preview that said whether it `needs_approval`.
pub fn limit_event(who: &str, years: NonZeroU8, needs_approval: bool) -> Event {
    Event {
        count: years.get().into(),
        detail: needs_approval.then(|| AWAITS_APPROVAL.into()),
        ..Event::new(Action::RetentionLimitSet, who)
    }
}

/// The case reference of a batch of these stays.
pub fn batch_reference(today: &str, stays: &[Pseudonym]) -> String {
    format!("{BATCH_PREFIX}{today}{}", batch_suffix(stays))
}

/// Trails keep this, so it must be the same in every release.
fn batch_suffix(stays: &[Pseudonym]) -> String {
    let sorted = Vec::from_iter(BTreeSet::from_iter(stays.iter().map(|stay| stay.0)));
    let digest = Digest::of("tamsin review 1", &[sorted.as_flattened()]);
    format!("-{}", &digest.to_string()[..8])
}

/// A batch has only stays, and its reference has their digest. Any other case may have a similar name.
pub fn is_batch(reference: Option<&str>, ids: &[Pseudonym]) -> bool {
    reference.is_some_and(|reference| {
        reference.starts_with(BATCH_PREFIX)
            && ids.iter().all(|id| id.is_stay())
            && reference.ends_with(&batch_suffix(ids))
    })
}

impl List {
    /// Whether the limit on age has made this list.
    pub fn is_batch(&self) -> bool {
        is_batch(self.request.reference.as_deref(), self.patients.asked())
    }
}

#[derive(Default)]
pub(crate) struct LimitInForce {
    pub limit: Option<RetentionLimit>,
    is_set_since_start: bool,
    /// Whether anybody has ever set or lifted a limit here.
    is_decided: bool,
    /// Whether the trail has lost events since a limit was last set or lifted.
    may_be_lost: bool,
    /// Whether the trail has an event from after a check, and was not restored since. If not, it may have
    /// been emptied or gone back.
    has_history: bool,
    /// The ids of the batches' drafts.
    drafts: HashSet<String>,
    /// Those of them that the site has withdrawn.
    withdrawn: HashSet<String>,
    /// The stays to which each person has given an earlier date of admission.
    backdated_by: HashMap<String, HashSet<Pseudonym>>,
}

impl LimitInForce {
    pub fn apply(&mut self, event: &Event) {
        let is_of_batch = event
            .draft
            .as_ref()
            .is_some_and(|id| self.drafts.contains(id));
        self.may_be_lost |=
            event.action == Action::Unwitnessed && !self.has_history && !self.is_set_since_start;
        self.has_history |= !event.precedes_check;
        self.is_decided |= matches!(
            event.action,
            Action::RetentionLimitSet | Action::RetentionLimitLifted
        );
        match (event.action, &event.who) {
            // An erasure cannot be undone, so a limit that may have been lifted must not go on erasing.
            (Action::Gap, _) => {
                self.suspend();
                self.may_be_lost = true;
            }
            (Action::Unwitnessed, _) if !self.is_set_since_start => self.suspend(),
            (Action::DraftCancelled, _) if is_of_batch => self.suspend(),
            (Action::DraftApproved, _) if is_of_batch => {
                if let Some(limit) = &mut self.limit {
                    limit.awaits_approval = false;
                }
            }
            (Action::DraftOpened, _) if is_batch(event.reference.as_deref(), &event.pseudonyms) => {
                self.drafts.extend(event.draft.clone());
                self.withdrawn.retain(|id| event.draft.as_ref() != Some(id));
            }
            (Action::BatchWithdrawn, _) => self.withdrawn.extend(event.draft.clone()),
            (Action::StaysBackdated, Some(who)) => {
                let stays = self.backdated_by.entry(who.clone()).or_default();
                stays.extend(&event.pseudonyms);
            }
            (Action::Started, _) => {
                self.is_set_since_start = false;
                self.has_history &= event.detail.as_deref() != Some(RESTORED);
            }
            (Action::RetentionLimitLifted, _) => (self.limit, self.may_be_lost) = (None, false),
            (Action::RetentionLimitSet, _) => {
                (self.limit, self.is_set_since_start) = (limit_in(event), true);
                self.may_be_lost = false;
            }
            _ => {}
        }
    }

    pub fn suspend(&mut self) {
        if let Some(limit) = &mut self.limit {
            limit.is_suspended = true;
        }
    }
}

fn limit_in(event: &Event) -> Option<RetentionLimit> {
    Some(RetentionLimit {
        years: NonZeroU8::new(event.count.try_into().ok()?)?,
        set_by: event.who.clone()?,
        set_at: event.at,
        is_suspended: false,
        awaits_approval: event.detail.as_deref() == Some(AWAITS_APPROVAL),
    })
}

impl Office {
    /// Notes that the site has started, and whether its folder `was_restored`.
    pub fn note_start(&self, was_restored: bool) {
        // A first start is on an empty folder too.
        let is_news = was_restored && lock(&self.register).retention.has_history;
        self.note(Event {
            detail: is_news.then(|| RESTORED.into()),
            ..Event::anonymous(Action::Started)
        });
    }

    /// The limit, if one is set.
    pub fn retention_limit(&self) -> Option<RetentionLimit> {
        lock(&self.register).retention.limit.clone()
    }

    /// Whether a limit may have been set in events that the trail has lost.
    pub fn may_have_lost_limit(&self) -> bool {
        lock(&self.register).retention.may_be_lost
    }

    /// Whether anybody has ever set or lifted a limit at this site.
    pub fn has_decided_on_limit(&self) -> bool {
        lock(&self.register).retention.is_decided
    }

    /// Whether `who` has given any of these stays an earlier date, and so is an author of their batch.
    pub fn has_backdated(&self, who: &str, stays: &[Pseudonym]) -> bool {
        let register = lock(&self.register);
        let backdated = register.retention.backdated_by.get(who);
        backdated.is_some_and(|backdated| stays.iter().any(|stay| backdated.contains(stay)))
    }

    /// Whether the draft `id` is a batch that the site has [withdrawn](Self::withdraw_batch).
    pub fn is_withdrawn_batch(&self, id: &str) -> bool {
        lock(&self.register).retention.withdrawn.contains(id)
    }

    /// Closes a batch's draft, because not all of its stays are due any more.
    pub fn withdraw_batch(&self, id: &str) {
        let mut register = lock(&self.register);
        if let Some(list) = register.lists.get(id).filter(|list| list.is_open()) {
            let event = Event {
                count: list.patients.all().len() as u64,
                reference: list.request.reference.clone(),
                ..Event::anonymous(Action::BatchWithdrawn).of_draft(id)
            };
            self.append(&mut register, event, Urgency::Awaited);
        }
    }

    /// The stays of the batch that was requested under this reference.
    pub fn batch(&self, reference: &str) -> Option<Vec<Pseudonym>> {
        let taken = lock(&self.register).taken.clone();
        let named = taken
            .all()
            .filter(|(_, request)| request.reference.as_deref() == Some(reference));
        let mut lists = named.map(|(number, _)| taken.named(number));
        lists.find(|stays| is_batch(Some(reference), stays))
    }

    /// The batches that have been requested under any limit, newest first.
    pub fn batches(&self) -> Vec<RetentionBatch> {
        let taken = lock(&self.register).taken.clone();
        // A batch that got no answer is requested again under the same reference.
        let mut listed = HashSet::new();
        let batches = taken.all().rev().filter_map(|(number, request)| {
            let reference = request
                .reference
                .filter(|reference| reference.starts_with(BATCH_PREFIX))?;
            let stays = taken.named(number);
            let is_new = is_batch(Some(&reference), &stays) && listed.insert(reference.clone());
            is_new.then_some(RetentionBatch {
                reference,
                requested_at: request.requested_at,
                stays: stays.len() as u64,
            })
        });
        batches.collect()
    }
}

#[cfg(test)]
mod tests {
    use Action::*;

    use super::*;

    /// Whether the limit is suspended after these events, if there is one.
    fn is_suspended_after(actions: &[Action]) -> Option<bool> {
        let mut in_force = LimitInForce::default();
        for &action in actions {
            in_force.apply(&Event::new(action, "officer"));
        }
        in_force.limit.map(|limit| limit.is_suspended)
    }

    #[test]
    fn a_limit_may_be_lost_if_a_recovery_finds_a_trail_that_was_never_checked() {
        for precedes_check in [true, false] {
            let mut in_force = LimitInForce::default();
            in_force.apply(&Event {
                precedes_check,
                ..Event::anonymous(Started)
            });
            in_force.apply(&Event::anonymous(Unwitnessed));
            assert_eq!(in_force.may_be_lost, precedes_check);
        }
    }

    #[test]
    fn a_limit_whose_lifting_may_have_been_lost_waits_to_be_set_again() {
        assert_eq!(
            is_suspended_after(&[RetentionLimitSet, Started, DraftCancelled]),
            Some(false)
        );
        assert_eq!(
            is_suspended_after(&[RetentionLimitSet, RetentionLimitLifted, Gap]),
            None
        );
        assert_eq!(
            is_suspended_after(&[RetentionLimitSet, Started, Gap]),
            Some(true)
        );
        assert_eq!(
            is_suspended_after(&[RetentionLimitSet, Started, Unwitnessed]),
            Some(true)
        );
        assert_eq!(
            is_suspended_after(&[Started, RetentionLimitSet, Unwitnessed]),
            Some(false)
        );
        assert_eq!(
            is_suspended_after(&[RetentionLimitSet, Gap, RetentionLimitSet]),
            Some(false)
        );
    }
}
