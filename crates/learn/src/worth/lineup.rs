//! The members that a site should serve, and whether it may answer with those that it has.

use tamsin_protocol::Score;

use super::gains::{ERRORS_TO_THE_END, Gains, MANY_HOSPITALS, Purpose};
use super::weight::{Scores, has_found, proves_a_point, weighed};
use super::{POINTS_ALLOWED, mean};
use crate::blend::Blending;
use crate::consensus;

/// A site can do without this share of members that can matter.
pub const SHARE_LACKING_MAX: f64 = 0.1;

/// With no more of the log-odds than this, the strongest members that we have seen add half a point.
const NEGLIGIBLE_SHARE: f64 = 0.005;

/// The members that are left must keep this part of the share, which they lose if their scores earn less.
const SHARE_KEPT_MIN: f64 = 0.6;

/// Or else this share, at which members bring nearly all their gain.
const AMPLE_SHARE: f64 = 0.25;

/// What members count for in a report if nobody has measured them. It is about the most that we have seen any add.
const UNMEASURED_POINTS: f64 = 10.0;

/// Exactly a tenth of the members may be lacking, however the sum of their shares is rounded.
const ROUNDING: f64 = 1e-9;

/// One hospital's members, as a site sees them.
#[derive(Clone, Copy, Debug)]
pub struct Hospital {
    /// Whether it is the site's own.
    pub is_own: bool,
    /// How many records it should have.
    pub records: u64,
    /// The part of their vote that its members keep, by the sepsis that it has seen. It is above zero.
    pub vote: f64,
    /// How many members it should have.
    pub members: u32,
    /// The share of them that the site lacks, from 0 to 1.
    pub lacking: f64,
    /// The part of that share which is trained, but has stopped arriving.
    pub stalled: f64,
    /// Its last score.
    pub score: Option<Score>,
}

impl Hospital {
    fn is_finder(&self) -> bool {
        self.score.is_some_and(has_found)
    }
}

/// What the hospitals' scores say that the members are worth to one site.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Worth {
    /// What all of them add to the base. Nothing if the scores show too little.
    pub measured: Option<f64>,
    /// The upper end of that interval, with the unmeasured members counted in.
    pub at_most: f64,
    /// The part of that which falls to the members that the site lacks.
    pub lacking: f64,
    /// The share that it lacks, by their records.
    pub share_lacking: f64,
}

/// The reachable hospitals' members at one site.
pub struct Lineup {
    /// Each with how much it counts in the vote.
    hospitals: Vec<(f64, Hospital)>,
    /// How many hospitals the version has, with members or without.
    in_version: usize,
    blending: Blending,
    has_base: bool,
    /// The rule, and the members' share of the log-odds, if none were lacking.
    whole: (Blending, f64),
    /// What all the scores say together.
    gains: Option<Gains>,
}

impl Lineup {
    /// By these hospitals' word. `blending` is the learner's, and `has_base` says whether the members
    /// are served over one. Without a base nothing is measured.
    pub fn of(
        hospitals: &[Hospital],
        in_version: usize,
        blending: Blending,
        has_base: bool,
    ) -> Self {
        let scores = hospitals.iter().filter_map(|it| it.score);
        let mut this = Self {
            hospitals: std::iter::zip(weights(hospitals), hospitals.iter().copied()).collect(),
            in_version,
            blending,
            has_base,
            whole: (blending, 0.0),
            gains: Gains::pooled(scores, Purpose::Report).filter(|_| has_base),
        };
        this.whole = this.rule_and_share(|_| 1.0);
        this
    }

    /// Whether the site may answer with the members that it has.
    pub fn allows_answers(&self) -> bool {
        self.allows_answers_whatever_the_scores() || self.is_vouched_for()
    }

    /// The same at a site that has measured a loss which the scores miss.
    pub fn allows_answers_whatever_the_scores(&self) -> bool {
        self.lacks_few() || !self.can_matter()
    }

    /// Whether low scores could allow an answer without members that can matter.
    pub fn rests_on_scores(&self) -> bool {
        self.blending.trusts_scores && self.has_base && self.can_matter() && !self.are_proven()
    }

    /// The members' share of the log-odds if none were lacking.
    pub fn whole_share(&self) -> f64 {
        self.whole.1
    }

    /// Whether the model spec [trusts scores](Blending::trusts_scores), and those put the members at under a point.
    fn is_vouched_for(&self) -> bool {
        let is_unscored = |it: &Hospital| match self.blending.shared {
            true => it.score.is_none(),
            false => it.score.and_then(Gains::alone).is_none(),
        };
        let unscored = self
            .served()
            .map(|(w, it)| (w, it.lacking * f64::from(is_unscored(it))));
        self.rests_on_scores()
            && mean(unscored) <= SHARE_LACKING_MAX
            && self.worth().lacking <= POINTS_ALLOWED
    }

    /// Whether the members could change the site's AUROC by over a point. At a slight weight they are taken
    /// not to, so that a slow learner stops nothing, unless the scores prove otherwise.
    fn can_matter(&self) -> bool {
        let (rule, share) = self.whole;
        let is_slight = share <= NEGLIGIBLE_SHARE || rule.weight <= Blending::UNPROVEN.weight;
        !self.has_base || !is_slight || self.are_proven() || self.may_yet_be_proven()
    }

    /// Whether the members that an erasure takes out should serve until their successors are ready. That
    /// refuses nothing, so it takes no proof: a suspicion will do, and so will a weight that could be earned.
    pub fn is_worth_a_handover(&self) -> bool {
        let (_, share) = self.whole;
        let may_gain = |it: &Gains| it.upper_end(share, self.blending.shared) > POINTS_ALLOWED;
        let is_suspected = self.blending.heeds_scores || self.gains.as_ref().is_some_and(may_gain);
        self.can_matter()
            || self.served().any(|(_, it)| it.is_finder())
            || (share > NEGLIGIBLE_SHARE && is_suspected)
    }

    /// The report.
    pub fn worth(&self) -> Worth {
        let (_, share) = self.whole;
        let share_lacking = mean(self.served().map(|(w, it)| (w, it.lacking)));
        let at_most = self.gains.as_ref().map_or(UNMEASURED_POINTS, |gains| {
            let unmeasured = mean(self.served().map(|(w, it)| (w, it.score.is_none().into())));
            let measured = gains.upper_end(share, self.blending.shared);
            // Members that stay at home may have found what only this hospital's patients show.
            let at_home = self.served().filter(|_| !self.blending.shared);
            let own = at_home.filter_map(|(_, it)| Some(Gains::alone(it.score?)?.lower_end(share)));
            let of_all = (1.0 - unmeasured) * measured + unmeasured * UNMEASURED_POINTS;
            own.fold(of_all, f64::max)
        });
        Worth {
            measured: self.gains.as_ref().map(|gains| gains.estimate(share)),
            at_most,
            lacking: at_most.max(0.0) * share_lacking,
            share_lacking,
        }
    }

    /// Other hospitals' members that stay at home are not served here, though their scores tell.
    fn served(&self) -> impl Iterator<Item = (f64, &Hospital)> {
        let all = self.hospitals.iter().map(|(weight, it)| (*weight, it));
        all.filter(|(_, it)| self.blending.shared || it.is_own)
    }

    /// As the blend would work them out, if it had the part `kept` of each hospital's members.
    fn rule_and_share(&self, kept: fn(&Hospital) -> f64) -> (Blending, f64) {
        let voters = self.served().filter(|(_, it)| kept(it) > 0.0);
        // Only the score of a single shard is in a checkpoint, and so chooses the weight.
        let voters =
            voters.map(|(_, it)| (it.is_own, it.records, it.score.filter(|_| it.members == 1)));
        let rule = weighed(self.blending, &Scores::of(voters, self.in_version));
        let standing = |it: &Hospital| rule.standing(it.records / u64::from(it.members.max(1)));
        let standing = mean(self.served().map(|(_, it)| (1.0, standing(it) * kept(it))));
        (rule, (rule.weight * standing).min(rule.share_max))
    }

    /// Whether the scores prove over a point at the share that the members have. Among many hospitals, one
    /// other's score proves nothing.
    fn are_proven(&self) -> bool {
        let (_, share) = self.whole;
        let gain = |it: &Hospital| Some(Gains::alone(it.score?)?.estimate(share));
        let provers =
            (self.served()).filter(|(_, it)| it.is_finder() && gain(it) > Some(POINTS_ALLOWED));
        let words: usize = provers.map(|(_, it)| 1 + usize::from(it.is_own)).sum();
        words > usize::from(self.in_version >= MANY_HOSPITALS)
            || (self.gains.as_ref())
                .is_some_and(|it| proves_a_point(it, (share, ERRORS_TO_THE_END)))
    }

    /// Whether the members that are out, and that have no score, could earn a weight once they are back.
    fn may_yet_be_proven(&self) -> bool {
        let is_unknown = |it: &Hospital| it.members == 1 && it.score.is_none() && it.lacking > 0.0;
        let unknown = Vec::from_iter(self.served().filter(|(_, it)| is_unknown(it)));
        let finders = self.served().filter(|(_, it)| it.is_finder()).count();
        let is_enough = self.in_version < 3
            || unknown.len() + finders >= 2
            || unknown.iter().any(|(_, it)| it.is_own);
        self.blending.heeds_scores && !unknown.is_empty() && is_enough
    }

    /// Whether the members that are left give nearly the risks of all.
    fn lacks_few(&self) -> bool {
        let total: f64 = self.served().map(|(weight, _)| weight).sum();
        // A hospital whose members do not get through is almost unreachable, and must not stop the others on
        // a mere suspicion. That holds for one hospital, and for no more than half of the members.
        let stalled = self.served().filter(|(_, it)| !it.is_finder());
        let stalled = stalled.map(|(weight, it)| weight * it.stalled / total);
        let excused = stalled.filter(|&it| it <= 0.5).fold(0.0, f64::max);
        let lacking = mean(self.served().map(|(w, it)| (w, it.lacking)));
        if lacking == 0.0 || lacking - excused > SHARE_LACKING_MAX + ROUNDING {
            return lacking == 0.0;
        }
        // Members that have found a pattern bring their gain only while they carry the vote.
        let finders = Vec::from_iter(self.served().filter(|(_, it)| it.is_finder()));
        let found: f64 = finders.iter().map(|(w, _)| w / total).sum();
        let lost: f64 = finders.iter().map(|(w, it)| w * it.lacking / total).sum();
        let loses_the_vote = found >= 0.5 && found - lost < 0.5 * (1.0 - lacking);
        let (_, share_now) = self.rule_and_share(|it| 1.0 - it.lacking + it.stalled);
        lost <= SHARE_LACKING_MAX * found + ROUNDING
            && !loses_the_vote
            && share_now + ROUNDING >= AMPLE_SHARE.min(SHARE_KEPT_MIN * self.whole.1)
    }
}

/// How much each hospital counts: as in the members' vote, where no other can claim to be too large.
fn weights(hospitals: &[Hospital]) -> Vec<f64> {
    let records = |it: &Hospital| it.records as f64 * it.vote;
    let mut others = Vec::from_iter(hospitals.iter().filter(|it| !it.is_own).map(records));
    consensus::cap(
        hospitals.iter().find(|it| it.is_own).map(records),
        &mut others,
    );
    let mut others = others.into_iter();
    let weight = |it: &Hospital| (!it.is_own).then(|| others.next()).flatten();
    let capped = Vec::from_iter(hospitals.iter().map(weight));
    let or_own = |(capped, it): (Option<f64>, _)| capped.unwrap_or(records(it));
    std::iter::zip(capped, hospitals).map(or_own).collect()
}
