//! Which load's date of admission a stay has. A limit on age erases a stay for its date, so an old load
//! or an old copy must no more undo the correction of a date than that of a value.
//!
//! [`DateNotes::yields_to`] is the one rule, for loads and for copies from other histories alike.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_records::Day;

use crate::chart::Chart;
use crate::intake::StayRefusal;
use crate::keys::Secret;
use crate::times::{AsOf, is_later, may_replace};

/// A date of admission, and what its load said about itself.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SentDate {
    pub day: Day,
    pub as_of: AsOf,
    /// Whether it came with the whole stay.
    pub is_whole: bool,
    /// Whether the sender vouched that the stay is up to date.
    pub is_vouched_for: bool,
}

impl SentDate {
    /// Whether more speaks for it than a table without a time.
    pub fn is_stated(self) -> bool {
        self.is_whole || self.as_of.values_ms.is_some()
    }
}

/// What is known of the age of a stay's date, and of the dates that it had before.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DateNotes {
    /// The latest time as of which a load has stated this date, or vouched for it.
    pub stated_ms: Option<u64>,
    /// As of when the date was last corrected. Without a stated time, that is the correction's arrival.
    corrected_ms: Option<u64>,
    /// When the site was first sent this date, or zero if that is not known. It can only raise an alarm.
    received_ms: u64,
    replaced: BTreeSet<Day>,
    /// How often the date has changed, as far as the site knows.
    changes: u32,
}

/// Another date than the stored one, and what speaks for it.
struct Claim {
    day: Day,
    stated_ms: Option<u64>,
    /// How often its source has changed the date, if the stored date is among those that it replaced.
    changes: Option<u32>,
}

impl DateNotes {
    /// The notes of a format that kept only the dates which whole stays had replaced. The time counts as
    /// stated, so that no table without one changes the date.
    pub fn of_earlier_format((time_ms, replaced): (u64, BTreeSet<Day>)) -> Self {
        Self {
            stated_ms: Some(time_ms),
            corrected_ms: Some(time_ms),
            received_ms: time_ms,
            replaced,
            changes: 0,
        }
    }

    /// The notes of a date that was never corrected, and that a load stated as of `time_ms`.
    pub fn stated_at(time_ms: u64) -> Self {
        Self {
            stated_ms: Some(time_ms),
            ..Self::default()
        }
    }

    /// The latest time as of which the date is known to be right.
    pub fn known_ms(&self) -> Option<u64> {
        self.stated_ms.max(self.corrected_ms)
    }

    /// Whether `claim` may take the place of the date that these notes describe.
    fn yields_to(&self, claim: &Claim) -> bool {
        let returns = self.replaced.contains(&claim.day) && claim.changes <= Some(self.changes);
        let may_be_uncorrected =
            self.stated_ms.is_some() && claim.stated_ms.is_none() && claim.changes.is_none();
        may_replace(
            claim.stated_ms,
            self.known_ms(),
            returns || may_be_uncorrected,
        )
    }

    /// These notes' date, `own`, as a claim against another copy's.
    fn claim(&self, own: Day, against: Day) -> Claim {
        Claim {
            day: own,
            stated_ms: self.stated_ms,
            changes: self.replaced.contains(&against).then_some(self.changes),
        }
    }
}

/// The stay under which the check for lost records files the date of the stay `encounter`, and the
/// other way round. Every hour of the real stay may have a row.
pub fn date_key(encounter: u128) -> u128 {
    !encounter
}

impl Chart {
    pub(crate) fn date_notes(&self, encounter: u128) -> DateNotes {
        let notes = self.history.date_notes.get(&encounter);
        notes.cloned().unwrap_or_default()
    }

    /// Refuses a date that may be older than the stored one. `shown` has every date that the sender has
    /// had for the stay, oldest first, if it says so.
    pub(crate) fn judge_date(
        &self,
        encounter: u128,
        sent: SentDate,
        shown: &[Day],
    ) -> Result<(), StayRefusal> {
        let stored = self.history.admitted.get(&encounter);
        let Some(&stored) = stored.filter(|&&stored| stored != sent.day) else {
            return Ok(());
        };
        let (notes, stated_ms) = (self.date_notes(encounter), sent.as_of.values_ms);
        let claim = Claim {
            day: sent.day,
            stated_ms,
            changes: shown.contains(&stored).then(|| shown.len() as u32 - 1),
        };
        if self.has_later_date(encounter, sent) {
            Err(StayRefusal::Outdated)
        } else if sent.is_vouched_for {
            Ok(())
        } else if !shown.is_empty() && claim.changes.is_none() && stated_ms.is_none() {
            Err(StayRefusal::Blind)
        } else if notes.yields_to(&claim) {
            Ok(())
        } else {
            Err(StayRefusal::Outdated)
        }
    }

    /// Whether the stay or its date is known as of a later time than `sent` states.
    pub(crate) fn has_later_date(&self, encounter: u128, sent: SentDate) -> bool {
        let known_ms = self.date_notes(encounter).known_ms();
        is_later(
            known_ms.max(self.times(encounter).latest()),
            sent.as_of.values_ms,
        )
    }

    /// Gives a stored stay a date that has been [judged](Self::judge_date).
    pub(crate) fn take_date(&mut self, encounter: u128, sent: SentDate, shown: &[Day]) {
        if self.stay(encounter).is_empty() {
            // A removed stay keeps its date, so a lost one is not whole without it. A returning copy's date wins.
            if self.history.since_loss.is_some() && self.is_removed(encounter) {
                self.history.admitted.entry(encounter).or_insert(sent.day);
            }
            return;
        }
        let mut notes = self.date_notes(encounter);
        let arrival_ms = self.times(encounter).of_arrival(sent.as_of.received_ms);
        let vouched_ms = sent.is_vouched_for.then_some(arrival_ms);
        let stated_ms = sent.as_of.values_ms.or(vouched_ms);
        let stored = self.history.admitted.insert(encounter, sent.day);
        if stored != Some(sent.day) {
            // A date that overrules a stated one was itself stated later, so it inherits that guard.
            notes.stated_ms.take_if(|_| !self.is_overruled);
            notes.received_ms = sent.as_of.received_ms;
        }
        let former = stored.filter(|&day| day != sent.day);
        let changes_shown = shown.len().saturating_sub(1) as u32;
        let changes = changes_shown.max(notes.changes.saturating_add(former.is_some().into()));
        if changes > notes.changes {
            notes.corrected_ms = notes.corrected_ms.max(stated_ms.or(Some(arrival_ms)));
        }
        (notes.changes, notes.stated_ms) = (changes, notes.stated_ms.max(stated_ms));
        notes.replaced.extend(former.iter().chain(shown));
        // A load as of an earlier time may only repeat the mistake of an old table.
        // So may a replacement without a time that is sent again, ahead of a lost load that had one.
        let may_be_resent = sent.as_of.values_ms.is_none() && self.history.forgotten_ms.is_some();
        let is_current = stated_ms.is_some() && stated_ms >= notes.corrected_ms && !may_be_resent;
        self.set_date_notes(encounter, sent.day, notes);
        let is_resent = self.history.unordered_dates.contains_key(&encounter);
        if is_current || former.is_some_and(|former| shown.contains(&former)) {
            self.history.unordered_dates.remove(&encounter);
        } else if stored != Some(sent.day) && (is_resent || self.history.since_loss.is_some()) {
            let days = self.history.unordered_dates.entry(encounter);
            days.or_insert_with(|| Vec::from_iter(stored))
                .push(sent.day);
        }
        self.history
            .disputes
            .note_sent((date_key(encounter), 0), stated_ms);
        if let Some(since) = &mut self.history.since_loss {
            let last = since.dated.entry(encounter).or_insert(sent);
            if last.day != sent.day || sent.is_stated() {
                *last = sent;
            }
        }
    }

    /// The changes of dates and rows that may have displaced the confirmed one, each as the XOR of both hashes.
    pub fn doubtful_corrections(&self, secret: &Secret) -> Vec<u128> {
        let mut terms = Vec::from_iter(self.history.unordered_rows.values().flatten().copied());
        for (&stay, days) in &self.history.unordered_dates {
            let hash = |day| secret.admission(stay, day).hash;
            terms.extend(days.windows(2).map(|pair| hash(pair[0]) ^ hash(pair[1])));
        }
        terms
    }

    /// Gives a stay this date if a whole stay has removed it.
    pub fn redate_removed(&mut self, encounter: u128, day: Day) {
        if self.is_removed(encounter) {
            self.history.admitted.insert(encounter, day);
        }
    }

    /// Gives the date of a stay to its `copy` under another spelling.
    pub fn share_date(&mut self, encounter: u128, copy: u128) {
        if let Some(&day) = self.history.admitted.get(&encounter)
            && !self.stay(copy).is_empty()
        {
            self.history.admitted.insert(copy, day);
            self.set_date_notes(copy, day, self.date_notes(encounter));
        }
    }

    fn set_date_notes(&mut self, encounter: u128, day: Day, mut notes: DateNotes) {
        notes.replaced.remove(&day);
        if notes != DateNotes::default() {
            self.history.date_notes.insert(encounter, notes);
        }
    }

    /// Whether this chart would take the date that `other` has for a stay, had a load brought it. Both
    /// must have one.
    fn would_take_date_of(&self, other: &Self, encounter: u128) -> bool {
        let [own, theirs] = [self, other].map(|chart| chart.history.admitted[&encounter]);
        let claim = other.date_notes(encounter).claim(theirs, own);
        self.date_notes(encounter).yields_to(&claim)
    }

    /// Takes the dates of `other` that this chart lacks, and those that `other_wins` where they differ.
    /// Either way, no date that one of the two has replaced is forgotten.
    fn join_dates(&mut self, other: &Self, mut other_wins: impl FnMut(&Self, u128) -> bool) {
        for (&encounter, &theirs) in &other.history.admitted {
            let own = self.history.admitted.get(&encounter).copied();
            let kept = own.filter(|&own| own == theirs || !other_wins(self, encounter));
            let (mut notes, mut rest) = (self.date_notes(encounter), other.date_notes(encounter));
            if kept.is_none() {
                std::mem::swap(&mut notes, &mut rest);
                notes.replaced.extend(own);
            } else if own == Some(theirs) {
                notes.stated_ms = notes.stated_ms.max(rest.stated_ms);
            }
            notes.corrected_ms = notes.corrected_ms.max(rest.corrected_ms);
            notes.changes = notes.changes.max(rest.changes);
            notes.replaced.extend(rest.replaced);
            let day = kept.unwrap_or(theirs);
            self.history.admitted.insert(encounter, day);
            self.set_date_notes(encounter, day, notes);
        }
    }

    /// Takes the dates of `missed`, except where it would have taken one that `was_sent` since its loss.
    pub(crate) fn restore_dates(&mut self, missed: &Self, was_sent: impl Fn(u128) -> bool) {
        self.join_dates(missed, |own, encounter| {
            !was_sent(encounter) || !missed.would_take_date_of(own, encounter)
        });
    }

    /// Takes each date of `rival` that is newer than this chart's. Returns the stays in which the
    /// rival's may be newer although nothing proves it. Those are left as they are.
    ///
    /// A rival that `may_be_old` proves nothing, since this chart may have replaced its dates and lost
    /// the notes of that. Its date is dropped in silence only if more than a clock shows that it `is_earlier`.
    pub fn adopt_newer_dates(
        &mut self,
        rival: &Self,
        may_be_old: bool,
        is_earlier: bool,
    ) -> BTreeSet<u128> {
        let mut disputed = BTreeSet::new();
        self.join_dates(rival, |own, encounter| {
            let own_yields = own.would_take_date_of(rival, encounter);
            let rival_yields = rival.would_take_date_of(own, encounter);
            let [own_ms, rival_ms] = [own, rival].map(|it| it.date_notes(encounter).received_ms);
            // A date without a time may be the later correction, unless the rival has replaced it since.
            let was_replaced =
                (rival.date_notes(encounter).replaced).contains(&own.history.admitted[&encounter]);
            let is_older = (rival_yields && !own_yields)
                || (may_be_old && is_earlier && !was_replaced && rival_ms <= own_ms);
            let is_comparable = (was_replaced && own_ms <= rival_ms)
                || own.date_notes(encounter).stated_ms.is_some();
            let is_newer = own_yields && !rival_yields && !may_be_old && is_comparable;
            disputed.extend((!is_older && !is_newer).then_some(encounter));
            is_newer
        });
        disputed
    }
}
