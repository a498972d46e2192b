//! How much of the model stands behind a risk at this site.
//!
//! A version says what each hospital has in service. From that go the members that this site does
//! not serve, and then those that gave no probability for the hour in question.

use tamsin_protocol::Presence;
use tamsin_site_rules::Handover;

use crate::error::Error;
use crate::shortfall::{Seating, Shortfall};

/// What a site's model is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Makeup {
    BaseAlone,
    MembersOverBase,
    MembersAlone,
}

/// Over a base, a model that lacks no more than this share is not called partial. A few members of
/// hundreds are always being retrained, and a warning on every risk would be read by nobody.
const IMMATERIAL_SHARE: f64 = 0.05;

/// Unless a site sets `min_serving_share`, it refuses below this share of the base, or of the members
/// if there is no base.
pub(crate) const DEFAULT_MIN_SHARE: f64 = 0.05;

/// Unless a site sets `min_serving_share`, a new layout or model takes over only with this share of its
/// members. Nobody has scored those yet, so with fewer the site would refuse predictions.
pub(crate) const DEFAULT_MIN_TRAINED: f64 = 0.9;

/// How much of the model a site serves.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// The shards whose members it serves, and those that have no records to make one of.
    pub shards_serving: u32,
    /// The shards that it would serve, were none withdrawn or left out.
    pub shards_total: u32,
    /// Whether any member that it serves, of the base or over it, has learned from a septic hour.
    pub has_seen_sepsis: bool,
    /// The share of a hospital's base that is served, as a mean over those that have patients. Each
    /// counts alike, so none can change it much by what it claims. Nothing if there is no base.
    base_share: Option<f64>,
    /// The same for the members. Nothing if the model is a base alone.
    members_share: Option<f64>,
    /// Whether a hospital that contributes has slices out of service, as when an erasure has rolled
    /// a member back. Such a member still counts among `shards_serving`.
    lacks_slices: bool,
    /// Nothing if no hospital's members count.
    pub(crate) shortfall: Option<Shortfall>,
    min_share: Option<f64>,
    members: u32,
}

impl Extent {
    /// Of these hospitals, whose members the site would serve if all were well.
    pub(crate) fn new(
        hospitals: &[(Presence, Seating)],
        makeup: Makeup,
        min_share: Option<f64>,
    ) -> Self {
        let mut extent = Self {
            min_share,
            ..Self::default()
        };
        // A presence's own share is that of the base, if there is one.
        let (mut shares, mut shares_over_base) = (Vec::new(), Vec::new());
        for &(presence, seating) in hospitals {
            let kept = match (makeup, seating.served + seating.left_out) {
                (Makeup::MembersOverBase, _) => 1.0,
                (Makeup::BaseAlone, _) => f64::from(!seating.is_refused),
                (Makeup::MembersAlone, sent) => f64::from(seating.served) / f64::from(sent.max(1)),
            };
            let not_lost = 1.0 - seating.share_lost;
            shares.extend(presence.share_serving.map(|share| share * kept * not_lost));
            let sent_none = seating.served + seating.left_out == 0 && !seating.is_refused;
            let lacks_none = presence.share_serving.is_none()
                || presence.shards_total == 0
                || (presence.shards_serving == presence.shards_total && not_lost == 1.0);
            if sent_none && lacks_none && makeup != Makeup::BaseAlone {
                // The hospital has no records or does not contribute, so its shards are no part of the model.
                continue;
            }
            extent.lacks_slices |= (presence.share_serving).is_some_and(|it| it * not_lost < 1.0);
            let serving = match seating.is_refused {
                true => 0,
                false => presence.shards_serving.saturating_sub(seating.left_out),
            };
            if presence.share_serving.is_some() {
                let share = f64::from(serving) / f64::from(presence.shards_total.max(1));
                shares_over_base.push(share * not_lost);
            }
            extent.shards_serving = extent.shards_serving.saturating_add(serving);
            extent.shards_total = extent.shards_total.saturating_add(presence.shards_total);
            extent.members += seating.served;
        }
        let share = Some(mean(&shares).unwrap_or(0.0));
        (extent.base_share, extent.members_share) = match makeup {
            Makeup::BaseAlone => (share, None),
            Makeup::MembersOverBase => (share, mean(&shares_over_base)),
            Makeup::MembersAlone => (None, share),
        };
        extent
    }

    /// What stands behind a risk on which so many members abstained. It is refused if that is less
    /// than `min_serving_share`.
    pub fn without(mut self, abstentions: u32) -> Result<Self, Error> {
        self.shards_serving = self.shards_serving.saturating_sub(abstentions);
        let voting = 1.0 - f64::from(abstentions) / f64::from(self.members.max(1));
        self.members_share = self.members_share.map(|share| share * voting);
        let require = |share: Option<f64>, min_share: f64, part: &str| match share {
            Some(share) if share < min_share => Err(Error::unavailable(format!(
                "too little of the model is serving: {:.1}% of {part}",
                100.0 * share
            ))),
            _ => Ok(()),
        };
        let essential = self.base_share.or(self.members_share);
        let min_essential = match (self.min_share, self.base_share.and(self.members_share)) {
            (None, _) => DEFAULT_MIN_SHARE,
            (Some(min_share), None) => min_share,
            // A hospital that can do without the members still needs its base.
            (Some(min_share), Some(_)) => min_share.max(DEFAULT_MIN_SHARE),
        };
        require(essential, min_essential, "it")?;
        require(
            self.members_share,
            self.min_share.unwrap_or(0.0),
            "its members",
        )?;
        Ok(self)
    }

    /// Refuses while it lacks members that can matter, unless the site has set `min_serving_share`.
    pub(crate) fn require_members(self) -> Result<(), Error> {
        let shortfall = self.shortfall.filter(|_| self.min_share.is_none());
        shortfall.map_or(Ok(()), Shortfall::require_slight)
    }

    /// A site that can do without the members still hands over those that it shares with the others.
    pub(crate) fn handover(self) -> Handover {
        let Some(shortfall) = self.shortfall else {
            return Handover::default();
        };
        let is_needed = (self.min_share).map_or(shortfall.is_worth_a_handover, |it| it > 0.0);
        Handover {
            of_own_members: is_needed || (shortfall.are_shared && shortfall.is_worth_a_handover),
            awaits_others: is_needed,
        }
    }

    /// Whether enough of the model is missing that a risk must say so. Without a base, any is.
    pub fn is_partial(self) -> bool {
        let is_depleted = |share: f64| share < 1.0 - IMMATERIAL_SHARE;
        match self.base_share {
            Some(base) => is_depleted(base) || self.members_share.is_some_and(is_depleted),
            None => self.lacks_slices || self.shards_serving < self.shards_total,
        }
    }
}

fn mean(shares: &[f64]) -> Option<f64> {
    (!shares.is_empty()).then(|| shares.iter().sum::<f64>() / shares.len() as f64)
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::SiteId;

    use super::*;

    /// A hospital that has all its ten shards in the version.
    fn hospital(served: u32, left_out: u32) -> (Presence, Seating) {
        let presence = Presence {
            site: SiteId(1),
            shards_serving: 10,
            shards_total: 10,
            share_serving: Some(1.0),
        };
        let is_refused = served + left_out == 0;
        (
            presence,
            Seating {
                is_refused,
                served,
                left_out,
                ..Seating::default()
            },
        )
    }

    #[test]
    fn a_member_that_is_rolled_back_makes_a_model_without_a_base_partial() {
        let mut hospitals = [hospital(10, 0), hospital(10, 0)];
        assert!(!Extent::new(&hospitals, Makeup::MembersAlone, None).is_partial());
        hospitals[1].0.share_serving = Some(73.0 / 80.0);
        let alone = Extent::new(&hospitals, Makeup::MembersAlone, None);
        assert_eq!((alone.shards_serving, alone.is_partial()), (20, true));
        // Over a base that share is the base's, and the mean over hospitals is above 95%.
        assert!(!Extent::new(&hospitals, Makeup::MembersOverBase, None).is_partial());
    }

    #[test]
    fn members_that_are_refused_left_out_or_abstain_do_not_count_as_serving() {
        let hospitals = [hospital(10, 0), hospital(2, 8), hospital(0, 0)];
        let alone = Extent::new(&hospitals, Makeup::MembersAlone, Some(0.35));
        let served = alone.without(1).unwrap();
        assert_eq!((served.shards_serving, served.shards_total), (11, 30));
        assert!(served.is_partial());
        let refusal = alone.without(3).unwrap_err().to_string();
        assert!(refusal.contains("30.0% of it"), "{refusal}");

        let over_base = Extent::new(&hospitals, Makeup::MembersOverBase, None);
        let served = over_base.without(12).unwrap();
        assert_eq!((served.shards_serving, served.is_partial()), (0, true));
        let over_base = Extent::new(&hospitals, Makeup::MembersOverBase, Some(0.35));
        assert!(over_base.without(1).is_ok());
        let refusal = over_base.without(3).unwrap_err().to_string();
        assert!(refusal.contains("30.0% of its members"), "{refusal}");
    }

    #[test]
    fn over_a_base_one_hospital_in_forty_is_no_material_part_and_three_are() {
        for makeup in [Makeup::BaseAlone, Makeup::MembersOverBase] {
            let is_partial_without = |away: usize| {
                let mut hospitals = [hospital(10, 0); 40];
                for (presence, seating) in &mut hospitals[..away] {
                    (presence.shards_serving, presence.share_serving) = (0, Some(0.0));
                    *seating = Seating::default();
                }
                Extent::new(&hospitals, makeup, None).is_partial()
            };
            assert_eq!([1, 3].map(is_partial_without), [false, true]);
        }
    }

    #[test]
    fn an_empty_shard_does_not_hide_that_all_of_a_hospitals_members_are_away() {
        let (mut presence, _) = hospital(10, 0);
        presence.shards_serving = 1;
        let hospitals = [hospital(10, 0), (presence, Seating::default())];
        assert!(Extent::new(&hospitals, Makeup::MembersOverBase, None).is_partial());
    }
}
