//! When a patient's risk calls for an alert.

use serde::{Deserialize, Serialize};

use crate::event::Millis;

/// It is saved whole at each change, so that a restart neither repeats an alert nor loses one.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Alerting {
    /// Whether the risk has stayed at or above the threshold since the last alert.
    has_alerted: bool,
    /// No alert is raised before this, so a risk that hovers at the threshold raises few.
    quiet_until: Millis,
    /// Who asked for that quiet, if it does not merely follow an alert.
    snoozed_by: Option<String>,
    pub alerted_at: Option<Millis>,
    pub undelivered: Option<Undelivered>,
}

/// An alert that the receiver has not taken yet.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Undelivered {
    pub id: String,
    pub body: Vec<u8>,
}

impl Alerting {
    /// Takes note of a new risk, and says whether to alert now.
    pub fn observe(&mut self, is_high: bool, now: Millis, snooze: Millis) -> bool {
        self.has_alerted &= is_high;
        let is_due = is_high && !self.has_alerted && now >= self.quiet_until;
        if is_due {
            (self.has_alerted, self.alerted_at) = (true, Some(now));
            (self.quiet_until, self.snoozed_by) = (now + snooze, None);
        }
        is_due
    }

    /// Whether the `other` state is the one to keep when two stays are merged.
    pub fn yields_to(&self, other: &Self) -> bool {
        *self == Self::default() || self.undelivered.is_none() && other.undelivered.is_some()
    }

    /// Lets a new stay alert at once. An alert that waits is still sent.
    pub fn rearm(&mut self) {
        *self = Self {
            undelivered: self.undelivered.take(),
            ..Self::default()
        };
    }

    /// Raises no alert before `until`, and one then if the risk is high.
    pub fn snooze(&mut self, until: Millis, by: &str) {
        (self.has_alerted, self.quiet_until, self.snoozed_by) = (false, until, Some(by.into()));
    }

    /// Until when somebody has snoozed it, and who.
    pub fn snoozed(&self, now: Millis) -> Option<(Millis, &str)> {
        let by = self
            .snoozed_by
            .as_deref()
            .filter(|_| now < self.quiet_until)?;
        Some((self.quiet_until, by))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times at which it alerts, if the risk is high at each `#` and a snooze lasts 4.
    fn alerts(alerting: &mut Alerting, risks: &str) -> Vec<Millis> {
        let times = (0..).zip(risks.chars());
        times
            .filter(|&(now, risk)| alerting.observe(risk == '#', now, 4))
            .map(|(now, _)| now)
            .collect()
    }

    #[test]
    fn a_risk_that_stays_high_alerts_once() {
        assert_eq!(alerts(&mut Alerting::default(), "..##########"), [2]);
    }

    #[test]
    fn a_second_crossing_waits_for_the_quiet_to_end_and_is_not_lost() {
        assert_eq!(alerts(&mut Alerting::default(), "#.#......"), [0]);
        assert_eq!(alerts(&mut Alerting::default(), "#.#######"), [0, 4]);
    }

    #[test]
    fn a_snooze_ends_in_an_alert_if_the_risk_is_still_high() {
        let mut alerting = Alerting::default();
        assert_eq!(alerts(&mut alerting, "#"), [0]);
        alerting.snooze(7, "ann");
        assert_eq!(alerts(&mut alerting, "############"), [7]);
    }
}
