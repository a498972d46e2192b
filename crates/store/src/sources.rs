//! The exports and the onset that a stay came from, as its site remembers them.
//!
//! Every hash here is keyed with the site's secret, so none lets anybody test a guess at a value.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tamsin_records::{Provenance, Reach, Statement, digest_of_values};

use crate::chart::Chart;
use crate::intake::onset;
use crate::keys::Secret;

/// How a series of exports stands to what is stored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Age {
    /// It ends before something that is stored.
    Older,
    /// Some export has no time, so nothing shows which is the newer.
    Unknown,
    /// It is provably at least as new.
    Current,
}

/// The exports of the series that a stay was last loaded from.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sources {
    /// What they said of the stay, in order.
    statements: Vec<Statement>,
    /// The time of the latest export of each [scope](Reach::scope), if it had one.
    latest_ms: BTreeMap<u64, Option<u64>>,
    /// The values and the date that they gave the stay. A table may have changed those since.
    outcome: u64,
    /// Set once the sender has vouched for a series that does not continue the one before.
    fresh_start: Option<FreshStart>,
    /// The statements of former series that would bring back something that was replaced.
    retired: BTreeSet<u64>,
}

/// Exports from before a fresh start may have resources that the server has since dropped in silence.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct FreshStart {
    /// The time of its first export, if all had a time.
    first_ms: Option<u64>,
}

/// What a series says of one stay, with its hashes keyed.
pub(crate) struct Offer<'a> {
    pub provenance: &'a Provenance,
    statements: Vec<Statement>,
}

impl<'a> Offer<'a> {
    pub fn new(secret: &Secret, encounter: u128, provenance: &'a Provenance) -> Self {
        let keyed = |statement: &Statement| Statement {
            digest: keyed(secret, "statement", encounter, statement.digest.into()),
            ..*statement
        };
        Self {
            provenance,
            statements: provenance.statements.iter().map(keyed).collect(),
        }
    }

    /// The time up to which it lacks no change of any scope.
    pub fn whole_ms(&self) -> Option<u64> {
        let reaches = self.provenance.reaches.iter();
        reaches.map(|reach| reach.whole_ms).min()?
    }

    /// Compares its `time` for a scope with the stored one. For a scope that it lacks, its earliest counts.
    fn age_in(&self, scope: u64, stored_ms: Option<u64>, time: fn(&Reach) -> Option<u64>) -> Age {
        let reaches = &self.provenance.reaches;
        let sent_ms = match reaches.iter().find(|reach| reach.scope == scope) {
            Some(reach) => time(reach),
            None => reaches.iter().map(time).min().flatten(),
        };
        match sent_ms.zip(stored_ms) {
            Some((sent_ms, stored_ms)) if sent_ms < stored_ms => Age::Older,
            Some(_) => Age::Current,
            None => Age::Unknown,
        }
    }
}

impl Sources {
    /// The stored statements that `offer` lacks, or has in another order.
    fn missing_from(&self, offer: &Offer) -> Vec<Statement> {
        let mut places = BTreeMap::<u64, Vec<usize>>::new();
        for (place, statement) in offer.statements.iter().enumerate() {
            places.entry(statement.digest).or_default().push(place);
        }
        let mut next = 0;
        let is_missing = |stored: &Statement| {
            let places = places.get(&stored.digest).map_or(&[][..], Vec::as_slice);
            let found = places.get(places.partition_point(|&place| place < next));
            next = found.map_or(next, |place| place + 1);
            found.is_none()
        };
        self.statements.iter().copied().filter(is_missing).collect()
    }

    /// Whether `offer` has all that these exports said, and nothing that a fresh start has left behind.
    /// This is a fast-forward, as in Git.
    pub fn is_continued_by(&self, offer: &Offer) -> bool {
        let begins_alike = std::iter::zip(&self.statements, &offer.statements)
            .all(|(stored, sent)| stored.digest == sent.digest);
        let is_ordered_by_time = self
            .fresh_start
            .is_none_or(|start| start.first_ms.is_some());
        self.missing_from(offer).is_empty()
            && (begins_alike || is_ordered_by_time)
            && !self.is_outlived(offer)
    }

    /// Whether `offer` has an export that a fresh start has left behind.
    pub fn is_outlived(&self, offer: &Offer) -> bool {
        match offer.provenance.first_ms {
            Some(first_ms) if self.fresh_start.is_none_or(|it| it.first_ms.is_some()) => {
                Some(first_ms) < self.fresh_start.and_then(|start| start.first_ms)
            }
            _ => (offer.statements.iter()).any(|sent| self.retired.contains(&sent.digest)),
        }
    }

    /// Whether `offer` lacks a correction or a retraction that these exports had.
    pub fn has_revision_unknown_to(&self, offer: &Offer) -> bool {
        self.missing_from(offer).iter().any(|stored| stored.revises)
    }

    /// A series that continues this one has all that is stored, so it need only not end earlier. Any other
    /// must be whole up to the time of each stored export.
    pub fn age_of(&self, offer: &Offer) -> Age {
        let age_by = |time: fn(&Reach) -> Option<u64>| {
            let stored = self.latest_ms.iter();
            let ages = stored.map(|(&scope, &stored_ms)| offer.age_in(scope, stored_ms, time));
            ages.min().unwrap_or(Age::Unknown)
        };
        match self.is_continued_by(offer) {
            true if age_by(|reach| reach.latest_ms) == Age::Older => Age::Older,
            true => Age::Current,
            false => age_by(|reach| reach.whole_ms),
        }
    }

    /// Takes the place of `former` once the stay has become what `offer` says, which gives `outcome`.
    pub fn after(former: Self, offer: &Offer, outcome: u64, is_fresh_start: bool) -> Self {
        let missing = former.missing_from(offer).into_iter();
        let mut retired = former.retired;
        let replaced = missing.filter(|stored| stored.revises || is_fresh_start);
        retired.extend(replaced.map(|stored| stored.digest));
        for statement in &offer.statements {
            retired.remove(&statement.digest);
        }
        // A time that the offer does not reach is kept, so that older exports stay out.
        let mut latest_ms = former.latest_ms;
        latest_ms.retain(|&scope, stored_ms| {
            let age = offer.age_in(scope, *stored_ms, |reach| reach.latest_ms);
            stored_ms.is_some() && age != Age::Current
        });
        for reach in &offer.provenance.reaches {
            latest_ms.entry(reach.scope).or_insert(reach.latest_ms);
        }
        let first_ms = offer.provenance.first_ms;
        Self {
            statements: offer.statements.clone(),
            latest_ms,
            outcome,
            fresh_start: (is_fresh_start.then_some(FreshStart { first_ms })).or(former.fresh_start),
            retired,
        }
    }

    /// Notes that the stay was as it is at the times of `offer`, which changes nothing.
    pub fn confirm(&mut self, offer: &Offer) {
        for reach in &offer.provenance.reaches {
            if let Some(Some(stored_ms)) = self.latest_ms.get_mut(&reach.scope) {
                *stored_ms = reach.whole_ms.unwrap_or(0).max(*stored_ms);
            }
        }
    }

    /// Whether the stay is still as these exports left it.
    pub fn describes(&self, outcome: u64) -> bool {
        self.outcome == outcome
    }

    /// Whether its last export is later than that of `other`, or is as late and ends a longer series.
    fn follows(&self, other: &Self) -> bool {
        let order = |it: &Self| (it.latest_ms.values().max().copied(), it.statements.len());
        order(self) > order(other)
    }
}

/// The instants of a stay's onset, or of its having none. Its hour moves with the start of the stay.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Onsets {
    pub current: u64,
    /// The first septic hour that it gave the stay. A table may have changed the labels since.
    pub hour: Option<u32>,
    /// Labels that state no time can show by these alone that they are old.
    pub replaced: BTreeSet<u64>,
}

impl Onsets {
    pub fn hash(secret: &Secret, encounter: u128, onset_ms: Option<i64>) -> u64 {
        keyed(
            secret,
            "onset",
            encounter,
            onset_ms.map_or(i128::MAX, i128::from),
        )
    }
}

impl Chart {
    /// A hash of a stay's values and its date.
    pub(crate) fn outcome(&self, secret: &Secret, encounter: u128) -> u64 {
        let day = self.history.admitted.get(&encounter);
        let day = day.map_or(-1, |day| i128::from(day.number()));
        let values = i128::from(digest_of_values(self.stay(encounter)));
        keyed(secret, "outcome", encounter, day << u64::BITS | values)
    }

    /// The instant of a stay's onset, unless that is not where its labels came from.
    pub(crate) fn current_onset(&self, encounter: u128) -> Option<u64> {
        let onsets = self.history.onsets.get(&encounter)?;
        (onsets.hour == onset(self.stay(encounter))).then_some(onsets.current)
    }

    /// Once the rows of `other` are joined to this chart, keeps for each stay the sources that gave its rows.
    /// If both did or neither, it keeps the later ones.
    pub fn join_sources(&mut self, other: &Self, secret: &Secret) {
        for (&encounter, theirs) in &other.history.sources {
            let outcome = self.outcome(secret, encounter);
            let own = self.history.sources.entry(encounter);
            let own = own.or_insert_with(|| theirs.clone());
            let fits = [&*own, theirs].map(|sources| sources.describes(outcome));
            if fits == [false, true] || (fits[0] == fits[1] && theirs.follows(own)) {
                *own = theirs.clone();
            }
        }
        for (&encounter, theirs) in &other.history.onsets {
            let hour = onset(self.stay(encounter));
            let own = self.history.onsets.entry(encounter);
            let own = own.or_insert_with(|| theirs.clone());
            let is_replaced =
                theirs.replaced.contains(&own.current) && !own.replaced.contains(&theirs.current);
            if theirs.hour == hour && (own.hour != hour || is_replaced) {
                (own.current, own.hour) = (theirs.current, hour);
            }
            own.replaced.extend(&theirs.replaced);
            own.replaced.remove(&own.current);
        }
    }
}

fn keyed(secret: &Secret, purpose: &str, encounter: u128, value: i128) -> u64 {
    secret.short_hash(purpose, &[&encounter.to_le_bytes(), &value.to_le_bytes()]) as u64
}
