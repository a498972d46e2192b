//! How much of the model stands behind a risk at this site.
//!
//! A version says what each hospital has in service. From that go the members that this site does
//! not serve, and then those that gave no probability for the hour in question.

use tamsin_protocol::Presence;

use crate::error::Error;

/// What became of one hospital's members at this site.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Seating {
    /// Whether all that it sent is refused.
    pub(crate) is_refused: bool,
    pub(crate) served: u32,
    pub(crate) left_out: u32,
}

/// What a site's model is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Makeup {
    BaseAlone,
    MembersOverBase,
    MembersAlone,
}

/// How much of the model a site serves.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// The shards whose members it serves, and those that have no records to make one of.
    pub shards_serving: u32,
    /// The shards that it would serve, were none withdrawn or left out.
    pub shards_total: u32,
    /// The share of a hospital's slices that is served, as a mean over those that have patients.
    /// Each counts alike, so none can change it much by what it claims. A base counts alone.
    share: f64,
    /// Whether a hospital that contributes has slices out of service, as when an erasure has rolled
    /// a member back. Such a member still counts among `shards_serving`.
    lacks_slices: bool,
    min_share: f64,
    members: u32,
    has_base: bool,
}

impl Extent {
    /// Of these hospitals, whose members the site would serve if all were well.
    pub(crate) fn new(hospitals: &[(Presence, Seating)], makeup: Makeup, min_share: f64) -> Self {
        let mut extent = Self {
            min_share,
            has_base: makeup != Makeup::MembersAlone,
            ..Self::default()
        };
        let mut shares = Vec::new();
        for &(presence, seating) in hospitals {
            let kept = match (makeup, seating.served + seating.left_out) {
                (Makeup::MembersOverBase, _) => 1.0,
                (Makeup::BaseAlone, _) => f64::from(!seating.is_refused),
                (Makeup::MembersAlone, sent) => f64::from(seating.served) / f64::from(sent.max(1)),
            };
            shares.extend(presence.share_serving.map(|share| share * kept));
            let sent_none = seating.served + seating.left_out == 0 && !seating.is_refused;
            let is_trained = presence.share_serving.is_some() && presence.shards_serving > 0;
            if sent_none && is_trained && makeup != Makeup::BaseAlone {
                // The hospital does not contribute, so its shards are no part of the model.
                continue;
            }
            extent.lacks_slices |= presence.share_serving.is_some_and(|share| share < 1.0);
            let serving = presence.shards_serving.saturating_sub(seating.left_out);
            if !seating.is_refused {
                extent.shards_serving = extent.shards_serving.saturating_add(serving);
            }
            extent.shards_total = extent.shards_total.saturating_add(presence.shards_total);
            extent.members += seating.served;
        }
        extent.share = shares.iter().sum::<f64>() / shares.len().max(1) as f64;
        extent
    }

    /// What stands behind a risk on which so many members abstained. It is refused if that is less
    /// than `min_serving_share`.
    pub fn without(mut self, abstentions: u32) -> Result<Self, Error> {
        self.shards_serving = self.shards_serving.saturating_sub(abstentions);
        if !self.has_base {
            self.share *= 1.0 - f64::from(abstentions) / f64::from(self.members.max(1));
        }
        if self.share < self.min_share {
            return Err(Error::unavailable(format!(
                "too little of the model is serving: {:.1}% of it",
                100.0 * self.share
            )));
        }
        Ok(self)
    }

    /// Whether members or slices of them are missing, and no base stands in for them.
    pub fn is_partial(self) -> bool {
        !self.has_base && (self.lacks_slices || self.shards_serving < self.shards_total)
    }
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
            },
        )
    }

    #[test]
    fn a_member_that_is_rolled_back_makes_a_model_without_a_base_partial() {
        let mut hospitals = [hospital(10, 0), hospital(10, 0)];
        assert!(!Extent::new(&hospitals, Makeup::MembersAlone, 0.0).is_partial());
        hospitals[1].0.share_serving = Some(73.0 / 80.0);
        let alone = Extent::new(&hospitals, Makeup::MembersAlone, 0.0);
        assert_eq!((alone.shards_serving, alone.is_partial()), (20, true));
        assert!(!Extent::new(&hospitals, Makeup::MembersOverBase, 0.0).is_partial());
    }

    #[test]
    fn members_that_are_refused_left_out_or_abstain_do_not_count_as_serving() {
        let hospitals = [hospital(10, 0), hospital(2, 8), hospital(0, 0)];
        let alone = Extent::new(&hospitals, Makeup::MembersAlone, 0.35);
        let served = alone.without(1).unwrap();
        assert_eq!((served.shards_serving, served.shards_total), (11, 30));
        assert!(served.is_partial());
        let refusal = alone.without(3).unwrap_err().to_string();
        assert!(refusal.contains("30.0% of it"), "{refusal}");

        let over_base = Extent::new(&hospitals, Makeup::MembersOverBase, 0.35);
        let served = over_base.without(12).unwrap();
        assert_eq!((served.shards_serving, served.is_partial()), (0, false));
    }
}
