//! Takes each hospital's [`Bundle`] apart, has the two learners combine their halves, and mixes those.

use std::collections::HashSet;
use std::sync::Arc;

use tamsin_protocol::{Budget, Digest, Part, Score};

use super::bundle::View;
use super::model::Mix;
use super::scarcity::{self, Credit};
use super::{Blending, Bundle};
use crate::ensemble::{MemberStatus, read_member};
use crate::worth::{self, Scores};
use crate::{Combined, Combiner, Error, Members};

type NewCombiner = Arc<dyn Fn() -> Box<dyn Combiner> + Send + Sync>;

pub(super) struct Blender {
    new_base: NewCombiner,
    base: Box<dyn Combiner>,
    members: Box<dyn Combiner>,
    blending: Blending,
}

/// A hospital whose members have a standing at this site.
struct Seat {
    is_own: bool,
    /// The records of each of its members that is served.
    served: Vec<u64>,
    shards: u32,
    score: Option<Score>,
    credit: Credit,
}

impl Seat {
    fn records(&self) -> u64 {
        self.served.iter().sum()
    }

    /// The mean over its shards.
    fn standing(&self, blending: Blending) -> f64 {
        let sum: f64 = self.served.iter().map(|&it| blending.standing(it)).sum();
        (sum / f64::from(self.shards.max(1))).min(1.0) * self.credit.standing
    }
}

fn share(blending: Blending, seats: &[Seat]) -> f64 {
    let mut standings = Vec::from_iter(seats.iter().map(|seat| seat.standing(blending)));
    // The sum then rounds alike at every hospital, whichever is its own.
    standings.sort_by(f64::total_cmp);
    let sum: f64 = standings.iter().sum();
    (blending.weight * sum / standings.len().max(1) as f64).min(blending.share_max)
}

impl Blender {
    pub fn new(new_base: NewCombiner, members: Box<dyn Combiner>, blending: Blending) -> Self {
        Self {
            base: new_base(),
            new_base,
            members,
            blending,
        }
    }

    /// The credit of this hospital, and then of each other. One that is not in the version has none.
    fn credits(&self, own: Option<&Bundle>, others: &[Option<View>]) -> Vec<Option<Credit>> {
        let others = others.iter().map(|it| it.map(|it| it.scarcity));
        let all = Vec::from_iter([own.map(|it| it.scarcity)].into_iter().chain(others));
        let present = Vec::from_iter(all.iter().copied().flatten());
        let mut credits = Credit::of_all(&present, self.blending.shared).into_iter();
        let credit = |it: &Option<_>| it.and_then(|_| credits.next());
        all.iter().map(credit).collect()
    }

    /// The rule by the scores of these seats, in a version of so many hospitals.
    fn weighed(&self, seats: &[Seat], hospitals: usize) -> Blending {
        let voters = seats.iter().filter(|seat| !seat.served.is_empty());
        let voters = voters.map(|seat| (seat.is_own, seat.records(), seat.score));
        worth::weighed(self.blending, &Scores::of(voters, hospitals))
    }
}

impl Combiner for Blender {
    fn combine(&mut self, all: &Members) -> Combined {
        let own = all.own.and_then(Bundle::unpack);
        let mut refused = Vec::new();
        let mut others: Vec<Option<View>> = (all.others.iter().enumerate())
            .map(|(place, shared)| {
                View::of(shared).unwrap_or_else(|error| {
                    refused.push((place, error));
                    None
                })
            })
            .collect();

        let base = self.base.combine(&Members {
            own: own.as_ref().map(|own| &own.base),
            others: (others.iter().map(|it| it.map_or(&[][..], |it| it.base))).collect(),
            // A base is one part of a fixed size, and is never refused for what members cost.
            budget: Budget::WHOLE,
        });
        leave_out(&mut others, &base.refused);
        let credits = self.credits(own.as_ref(), &others);
        if !self.blending.shared {
            others.clear();
        }
        let members = Members {
            own: own.as_ref().map(|own| &own.members),
            others: (others.iter().map(|it| it.map_or(&[][..], |it| it.members))).collect(),
            budget: all.budget,
        };
        let votes = Vec::from_iter(credits.iter().map(|it| it.map_or(1.0, Credit::vote)));
        let members = (self.members).combine_with_votes(&members, &votes, base.has_seen_sepsis);
        leave_out(&mut others, &members.refused);

        let unserved = members.members.iter().filter(|it| it.refusal.is_some());
        let unserved: HashSet<Digest> = unserved.map(|member| member.part).collect();
        let served = |shared: &[Part], home: &[Part]| {
            let served = (shared.iter().chain(home)).filter(|it| !unserved.contains(&it.digest()));
            Vec::from_iter(served.filter_map(|part| Some(read_member(part).ok()?.rows)))
        };
        let own = own.as_ref().zip(credits[0]).map(|(own, credit)| Seat {
            is_own: true,
            served: served(&own.members.shared, &own.members.home),
            shards: own.shards,
            score: own.score,
            credit,
        });
        let others = std::iter::zip(&others, &credits[1..]).filter_map(|(other, credit)| {
            other.zip(*credit).map(|(other, credit)| Seat {
                is_own: false,
                served: served(other.members, &[]),
                shards: other.shards,
                score: other.score,
                credit,
            })
        });
        let seats = own.into_iter().chain(others);
        let seats = Vec::from_iter(seats.filter(|seat| seat.credit.standing > 0.0));
        let share_now = share(self.weighed(&seats, 1 + all.others.len()), &seats);

        refused.extend(base.refused.into_iter().chain(members.refused));
        refused.sort_by_key(|&(place, _)| place);
        refused.dedup_by_key(|&mut (place, _)| place);
        // The model of a hospital whose members have no standing is its base, at any weight.
        let lacks_standing = |it: &MemberStatus| matches!(it.refusal, Some(Error::TooLittleSepsis));
        let stand_in = (base.model.clone()).filter(|_| members.members.iter().any(lacks_standing));
        let model = base.model.map(|base| match members.model.or(stand_in) {
            Some(members) => Arc::new(Mix {
                base,
                members,
                share: share_now,
                share_at_most: share(self.blending.chosen(1.0), &seats),
                correction: scarcity::correction(seats.iter().map(|it| (it.records(), it.credit))),
            }),
            None => base,
        });
        Combined {
            model,
            refused,
            members: members.members,
            has_seen_sepsis: (share_now < 1.0 && base.has_seen_sepsis)
                || (share_now > 0.0 && members.has_seen_sepsis),
        }
    }

    fn loaded_only(&self) -> Option<Box<dyn Combiner>> {
        let (new_base, members) = (Arc::clone(&self.new_base), self.members.loaded_only()?);
        Some(Box::new(Self::new(new_base, members, self.blending)))
    }
}

fn leave_out(others: &mut [Option<View>], refused: &[(usize, Error)]) {
    for (place, _) in refused {
        if let Some(other) = others.get_mut(*place) {
            *other = None;
        }
    }
}
