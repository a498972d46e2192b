//! The hospital's limit on the age of its stays. Like all that the office knows, it follows from the
//! audit trail, and so outlives a disk in the same way.

use std::collections::HashSet;
use std::num::NonZeroU8;

use tamsin_client::shapes::{Action, Event, Retention, RetentionBatch, RetentionLimit};

use crate::{Office, lock};

/// The case reference of each batch begins so.
pub const RETENTION_PREFIX: &str = "retention-";

#[derive(Default)]
pub(crate) struct LimitInForce {
    pub limit: Option<RetentionLimit>,
    is_set_since_start: bool,
}

impl LimitInForce {
    pub fn apply(&mut self, event: &Event) {
        // An erasure cannot be undone, so a limit that may have been lifted must not go on erasing.
        let suspends = match event.action {
            Action::Gap => true,
            Action::Unwitnessed => !self.is_set_since_start,
            Action::DraftCancelled => event.reference.as_deref().is_some_and(is_of_batch),
            _ => false,
        };
        if let Some(limit) = &mut self.limit {
            limit.is_suspended |= suspends;
        }
        match event.action {
            Action::Started => self.is_set_since_start = false,
            Action::RetentionLimitLifted => self.limit = None,
            Action::RetentionLimitSet => {
                (self.limit, self.is_set_since_start) = (limit_in(event), true)
            }
            _ => {}
        }
    }
}

fn limit_in(event: &Event) -> Option<RetentionLimit> {
    Some(RetentionLimit {
        years: NonZeroU8::new(event.count.try_into().ok()?)?,
        set_by: event.who.clone()?,
        set_at: event.at,
        is_suspended: false,
    })
}

fn is_of_batch(reference: &str) -> bool {
    reference.starts_with(RETENTION_PREFIX)
}

impl Office {
    /// The limit, if one is set.
    pub fn retention_limit(&self) -> Option<RetentionLimit> {
        lock(&self.register).retention.limit.clone()
    }

    /// The limit, and the batches that have been requested under any limit.
    pub fn retention(&self) -> Retention {
        let register = lock(&self.register);
        // A batch that got no answer is requested again under the same reference.
        let mut listed = HashSet::new();
        let batches = register.taken.iter().rev().filter_map(|(request, stays)| {
            let reference = request.reference.as_deref()?;
            (is_of_batch(reference) && listed.insert(reference)).then(|| RetentionBatch {
                reference: reference.into(),
                requested_at: request.requested_at,
                stays: stays.len() as u64,
            })
        });
        Retention {
            batches: batches.collect(),
            limit: register.retention.limit.clone(),
        }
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
