//! Makes this hospital's model of a version's members.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_learn::blend::Bundle;
use tamsin_learn::ensemble::MemberStatus;
use tamsin_learn::{Combiner, Learner, Model, budget};
use tamsin_protocol::sealing::Members;
use tamsin_protocol::{Budget, Digest, Parts, SiteId, Version};

use crate::error::Error;
use crate::extent::{Extent, Makeup};
use crate::shortfall::{MeasuredLoss, Seating, Shortfall};

/// A hospital, this one or another, of which some members are not served. The rest are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftOut {
    /// Which one.
    pub site: SiteId,
    /// Which members, and what is wrong with them.
    pub reason: String,
}

/// How the members of one version fare at this site.
#[derive(Clone, Default)]
pub(crate) struct Verdicts {
    /// Hospitals whose members are all refused.
    refused: BTreeMap<SiteId, String>,
    members: Vec<(SiteId, MemberStatus)>,
    /// For each member that has yet to arrive, its hospital.
    missing: Vec<SiteId>,
    /// Whether another release would serve members that this one refuses.
    has_other_make: bool,
}

impl Verdicts {
    fn seatings(&self) -> BTreeMap<SiteId, Seating> {
        let mut seatings = BTreeMap::<SiteId, Seating>::new();
        for &site in self.refused.keys() {
            seatings.entry(site).or_default().is_refused = true;
        }
        for (site, member) in &self.members {
            let seating = seatings.entry(*site).or_default();
            match member.refusal {
                Some(_) => seating.left_out += 1,
                None => (seating.served, seating.vote) = (seating.served + 1, Some(member.vote)),
            }
            seating.without_sepsis += u32::from(matches!(
                member.refusal,
                Some(tamsin_learn::Error::TooLittleSepsis | tamsin_learn::Error::NoOpinion(_))
            ));
        }
        for &site in &self.missing {
            let seating = seatings.entry(site).or_default();
            seating.left_out += 1;
            seating.missing += 1;
        }
        seatings
    }

    /// The hospitals and digests of the members that are served.
    pub(crate) fn served(&self) -> Vec<(SiteId, Digest)> {
        let members = self.members.iter();
        let served = members.filter(|(_, member)| member.refusal.is_none());
        served.map(|(site, member)| (*site, member.part)).collect()
    }

    /// As of now: a member can also fail in a prediction.
    pub(crate) fn left_out(&self) -> Vec<LeftOut> {
        let mut reasons: BTreeMap<SiteId, Vec<String>> = BTreeMap::new();
        let members = self.members.iter();
        let members = members.filter_map(|(site, member)| Some((*site, member.complaint()?)));
        for (site, reason) in self.refused.clone().into_iter().chain(members) {
            reasons.entry(site).or_default().push(reason);
        }
        let summary = |(site, mut reasons): (SiteId, Vec<String>)| {
            if let more @ 1.. = reasons.len().saturating_sub(REASONS_MAX) {
                reasons.truncate(REASONS_MAX);
                reasons.push(format!("and {more} more"));
            }
            let reason = reasons.join("; ");
            LeftOut { site, reason }
        };
        reasons.into_iter().map(summary).collect()
    }
}

/// The status names at most this many members of one hospital.
const REASONS_MAX: usize = 8;

/// What a site needs of a training plan in order to serve a version of it.
#[derive(Clone)]
pub(crate) struct ServingPlan {
    pub(crate) learner: Arc<dyn Learner>,
    pub(crate) budget: Budget,
}

/// The version as it would be if no member were in service, under a name of its own.
pub(crate) fn without_members(version: &Version, members: &Members) -> (Version, Members) {
    let (mut version, mut members) = (version.clone(), members.clone());
    // A member that arrives later can still make its hospital unreadable, base and all.
    version.name = match members.unreadable.is_empty() {
        true => Version::name_of_base(version.name),
        false => Version::name_of_some(version.name, &("bases but", &members.unreadable)),
    };
    for presence in &mut version.presence {
        presence.shards_serving = 0;
    }
    for report in members.reports.values_mut() {
        report.slices_lacking = report.slices_due();
    }
    for (_, shared) in &mut members.others {
        *shared = Bundle::shared_base(shared).into();
    }
    if let Some(own) = &mut members.own {
        let bundle = Bundle {
            members: Parts::default(),
            ..Bundle::unpack(&own.parts).unwrap_or_default()
        };
        Arc::make_mut(own).parts = bundle.pack();
    }
    (version, members)
}

/// The version as it would be if it had only those of its hospitals that are `kept`.
pub(crate) fn among_hospitals(
    version: &Version,
    members: &Members,
    kept: &BTreeSet<SiteId>,
    own: SiteId,
) -> (Version, Members) {
    let (mut version, mut members) = (version.clone(), members.clone());
    for presence in &mut version.presence {
        if !kept.contains(&presence.site) {
            presence.shards_serving = 0;
            presence.share_serving = presence.share_serving.and(Some(0.0));
        }
    }
    members
        .contributions
        .retain(|(site, _)| kept.contains(site));
    members.own.take_if(|_| !kept.contains(&own));
    members.others.retain(|(site, _)| kept.contains(site));
    members.missing.retain(|(site, _)| kept.contains(site));
    members.reports.retain(|site, _| kept.contains(site));
    members.unreadable.retain(|site| kept.contains(site));
    (version, members)
}

pub(crate) fn hospitals_in(members: &Members) -> BTreeSet<SiteId> {
    members
        .contributions
        .iter()
        .map(|&(site, _)| site)
        .collect()
}

pub(crate) struct Combining {
    pub(crate) site: SiteId,
    min_share: Option<f64>,
    pub(crate) measured_loss: MeasuredLoss,
    /// With the name of its model spec.
    combiner: Option<(Digest, Box<dyn Combiner>)>,
    verdicts: Verdicts,
}

impl Combining {
    pub(crate) fn new(site: SiteId, min_share: Option<f64>) -> Self {
        Self {
            site,
            min_share,
            measured_loss: MeasuredLoss::default(),
            combiner: None,
            verdicts: Verdicts::default(),
        }
    }

    /// One for the same site, that has combined nothing.
    pub(crate) fn another(&self) -> Self {
        Self {
            measured_loss: self.measured_loss.clone(),
            ..Self::new(self.site, self.min_share)
        }
    }

    /// One that serves only members which this one has loaded, if it has combined an ensemble.
    pub(crate) fn loaded_only(&self) -> Option<Self> {
        let (spec, combiner) = self.combiner.as_ref()?;
        Some(Self {
            combiner: Some((*spec, combiner.loaded_only()?)),
            ..self.another()
        })
    }

    pub(crate) fn loaded_combiner(&self) -> Option<Box<dyn Combiner>> {
        self.combiner.as_ref()?.1.loaded_only()
    }

    pub(crate) fn has_combined(&self, spec: Digest) -> bool {
        (self.combiner.as_ref()).is_some_and(|(combined, _)| *combined == spec)
    }

    /// A site without a version hears of no erasure, so it may keep nothing that was learned.
    pub(crate) fn forget(&mut self) {
        (self.combiner, self.verdicts) = Default::default();
    }

    /// Of the last version.
    pub(crate) fn verdicts(&self) -> &Verdicts {
        &self.verdicts
    }

    /// The name under which the last version is served. Before an upgrade this site may have served
    /// that version with members that it refuses since, unless it has members of this site's own.
    pub(crate) fn served_name(&self, name: Digest, members: &Members) -> Digest {
        let served = self.verdicts.served();
        if !self.verdicts.has_other_make || served.iter().any(|&(site, _)| site == self.site) {
            return members.served_name(name);
        }
        let subset = ("one make", served, &members.missing, &members.unreadable);
        Version::name_of_some(name, &subset)
    }

    pub(crate) fn model(
        &mut self,
        version: &Version,
        members: &Members,
        plan: Option<&ServingPlan>,
    ) -> Result<(Arc<dyn Model>, Extent), Error> {
        self.combiner.take_if(|(spec, _)| *spec != version.spec);
        let ServingPlan { learner, budget } =
            plan.ok_or_else(|| Error::unavailable("this site cannot build the version's learner"))?;
        let (_, combiner) =
            (self.combiner).get_or_insert_with(|| (version.spec, learner.combiner()));
        // The version's own count of hospitals, so that a version always means one function.
        let hospitals = members.others.len() + usize::from(members.own.is_some());
        let budget = budget::in_force(&**learner, *budget, hospitals);
        let combined = combiner.combine(&tamsin_learn::Members {
            own: members.own.as_ref().map(|own| &own.parts),
            others: members.others.iter().map(|(_, parts)| &parts[..]).collect(),
            budget,
        });
        let site_at = |place: usize| members.others[place].0;
        let unreadable = members.unreadable.iter();
        let unreadable =
            unreadable.map(|&site| (site, "they do not open, or are not as named".into()));
        let refused = combined.refused.iter();
        let refused = refused.map(|(place, error)| (site_at(*place), error.to_string()));
        let with_site = |member: MemberStatus| (member.hospital.map_or(self.site, site_at), member);
        self.note(Verdicts {
            refused: unreadable.chain(refused).collect(),
            members: combined.members.into_iter().map(with_site).collect(),
            has_other_make: (combined.refused.iter())
                .any(|(_, error)| matches!(error, tamsin_learn::Error::OtherMake)),
            missing: members.missing.iter().map(|&(site, _)| site).collect(),
        });

        let model = combined.model.ok_or_else(|| {
            Error::unavailable(if !members.missing.is_empty() {
                "there is no model yet, because its members are still on their way to this site"
            } else if self.verdicts.left_out().is_empty() {
                "there is no model yet, because no trained records are in service"
            } else {
                "there is no model, because its members are left out; the site's status says why"
            })
        })?;
        let mut extent = self.extent(version, members, &**learner).without(0)?;
        extent.has_seen_sepsis = combined.has_seen_sepsis;
        Ok((model, extent))
    }

    fn extent(&self, version: &Version, members: &Members, learner: &dyn Learner) -> Extent {
        let makeup = match learner.base() {
            // Members that have no weight are not missed.
            Some(_) if learner.blending().weight == 0.0 => Makeup::BaseAlone,
            Some(_) => Makeup::MembersOverBase,
            None if self.verdicts.members.is_empty() => Makeup::BaseAlone,
            None => Makeup::MembersAlone,
        };
        // Other hospitals' members that stay at home are no part of this site's model.
        let has_members_of = |site| site == self.site || learner.blending().shared;
        let (mut hospitals, mut seatings) = (Vec::new(), self.verdicts.seatings());
        for mut presence in version.presence.iter().copied() {
            if !has_members_of(presence.site) {
                (presence.shards_serving, presence.shards_total) = (0, 0);
                presence
                    .share_serving
                    .take_if(|_| makeup == Makeup::MembersAlone);
            }
            let mut seating = seatings.remove(&presence.site).unwrap_or_default();
            let report = members.reports.get(&presence.site);
            // A site judges its own members before a switch, and can have no say in the others'.
            seating.without_sepsis *= u32::from(presence.site != self.site);
            seating.share_lost = report.map_or(0.0, |report| 1.0 - report.share_kept());
            hospitals.push((presence, seating));
        }
        let mut extent = Extent::new(&hospitals, makeup, self.min_share);
        if makeup != Makeup::BaseAlone {
            let is_loss = self.measured_loss.spec() == Some(version.spec);
            extent.shortfall = Shortfall::of(self.site, &hospitals, members, learner, is_loss);
        }
        extent
    }

    fn note(&mut self, verdicts: Verdicts) {
        let before = std::mem::replace(&mut self.verdicts, verdicts).left_out();
        for LeftOut { site, reason } in self.verdicts.left_out() {
            if before.iter().all(|known| known.site != site) {
                tracing::warn!(%site, reason, "serving without a hospital's members");
            }
        }
    }
}
