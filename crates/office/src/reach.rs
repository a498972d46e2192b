//! When a list of patients is in doubt: it matches nobody, or it would erase much of a hospital.
//!
//! The first is what a file with lost zeros does, and the second what a list of those who did *not* opt
//! out does. Both look like any other list until somebody counts whom they find.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tamsin_client::shapes::{FEW_PATIENTS, HospitalShare, ListReach, is_large_share};
use tamsin_protocol::{Preview, SiteId};

use crate::Reviewed;

/// Another hospital is named only for this many, since its name would show where a few were treated.
const NAMED_MIN: u64 = 10;
/// A share may grow by so many percentage points between its review and its list, as patients are loaded.
const PERCENT_SLACK: u64 = 5;

/// Whom a list finds. A list that goes in parts has one of these for all of them.
#[derive(Debug, Default)]
pub struct Reach {
    ids: u64,
    held: u64,
    known: u64,
    /// Whether any of the list's ids that are not new is or was held.
    has_earlier_match: bool,
    erased: BTreeMap<SiteId, u64>,
    patients: BTreeMap<SiteId, u64>,
    /// The hospitals whose rosters the ledger may have lost.
    uncounted: BTreeSet<SiteId>,
}

/// Why a list may match nobody, each with how many of its ids are held once that is put right.
pub type Clues = BTreeMap<Mismatch, usize>;

/// A way in which a list's ids can differ from those that the hospitals have loaded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mismatch {
    /// `943 476 5919` for `9434765919`.
    Groups,
    /// The reverse.
    NoGroups,
    /// `12345` for `0012345`.
    LostZeros,
    /// The reverse.
    AddedZeros,
    /// `mrn-1` for `MRN-1`, or the reverse.
    Capitals,
    /// The ids are in this identifier system, which the file does not say.
    System(String),
}

impl Mismatch {
    fn cause(&self) -> String {
        match self {
            Self::Groups => "its ids are written in groups, with spaces, dots or hyphens that the hospitals' ids lack".into(),
            Self::NoGroups => "its ids lack the spaces or hyphens between the groups of the hospitals' ids".into(),
            Self::LostZeros => "its ids have lost their leading zeros, as in a spreadsheet".into(),
            Self::AddedZeros => "its ids have leading zeros that the hospitals' ids lack".into(),
            Self::Capitals => "its ids have other capitals than the hospitals' ids".into(),
            Self::System(name) => format!("its ids are numbers of the system {name}, and it lacks the heading `{name}` that says so"),
        }
    }
}

/// What to say of a list that matches somebody, if `clues` show that others of its ids are misspelt.
/// One match under another spelling may well be a stranger.
pub fn trouble_of_part(clues: &Clues) -> Option<String> {
    let (mismatch, found) = likeliest(clues).filter(|&(_, found)| found > 1)?;
    Some(format!(
        "at least {found} ids of the list match nobody as they are written, but match patients who are \
         NOT erased once they are put right. The likely cause is that some of {}",
        mismatch.cause()
    ))
}

fn likeliest(clues: &Clues) -> Option<(&Mismatch, usize)> {
    let clues = clues.iter().map(|(mismatch, &found)| (mismatch, found));
    clues.min_by_key(|&(_, found)| Reverse(found))
}

impl Reach {
    /// Counts one of the list's new ids, and says whether erasing it would remove a patient.
    pub fn add_id(&mut self, person: &Preview) -> bool {
        let is_held = !person.erased && person.holders > 0;
        self.ids += 1;
        self.held += u64::from(is_held);
        self.known += u64::from(!is_held && person.was_held);
        is_held
    }

    /// Counts one chart that the list would erase at `site`.
    pub fn add_chart(&mut self, site: SiteId) {
        *self.erased.entry(site).or_default() += 1;
    }

    /// Says how many patients a hospital has, or that the ledger may have lost its roster.
    pub fn set_patients(&mut self, site: SiteId, patients: u64, may_be_lost: bool) {
        self.patients.insert(site, patients);
        self.uncounted.extend(may_be_lost.then_some(site));
    }

    /// Notes that an id which was on the registry's last list too is or was held.
    pub fn add_earlier_match(&mut self) {
        self.has_earlier_match = true;
    }

    /// Whether any of the list's new ids is or was held.
    pub fn has_new_match(&self) -> bool {
        self.held + self.known > 0
    }

    /// Whether no id that has been counted is or was held.
    pub fn is_unmatched(&self) -> bool {
        !self.has_new_match() && !self.has_earlier_match
    }

    /// What to say of a list that [is unmatched](Self::is_unmatched).
    pub fn trouble(&self, clues: &Clues) -> String {
        let cause = match likeliest(clues) {
            Some((mismatch, _)) => format!("The likely cause is that {}", mismatch.cause()),
            None if !self.uncounted.is_empty() => {
                "The likely cause is a hospital whose patients are not known just now".into()
            }
            None if self.patients.values().all(|&patients| patients == 0) => {
                "The likely cause is that no hospital has any patient yet".into()
            }
            None => "The likely causes are lost leading zeros, digits that are written in groups, and a \
                     missing heading that says whose numbers they are"
                .into(),
        };
        format!(
            "no hospital holds, or has held, any id of the list, so it erases nobody's records. {cause}"
        )
    }

    /// Each hospital that loses anybody, with how many of how many, the largest share first.
    fn shares(&self) -> Vec<(SiteId, u64, u64)> {
        let share = |(&site, &erased): (&SiteId, &u64)| {
            let patients = self.patients.get(&site).copied().unwrap_or_default();
            (site, erased, patients.max(erased))
        };
        let mut shares = Vec::from_iter(self.erased.iter().map(share));
        shares.sort_by_key(|&(_, erased, patients)| Reverse(1_000_000 * erased / patients));
        shares
    }

    /// The large shares, in percent. A hospital whose roster may be lost could lose everybody.
    pub fn large_percents(&self) -> BTreeMap<SiteId, u64> {
        let shares = self.shares().into_iter();
        let large = shares.filter(|&(_, erased, patients)| is_large_share(erased, patients));
        let large = large.map(|(site, erased, patients)| (site, 100 * erased / patients));
        let uncounted = self.uncounted.iter().filter(|_| self.ids > FEW_PATIENTS);
        large.chain(uncounted.map(|&site| (site, 100))).collect()
    }

    /// Why a registry's list must wait in drafts, if it has a large share that its `review` did not show.
    pub fn reason_to_wait(
        &self,
        review: Option<&Reviewed>,
        label: impl Fn(SiteId) -> String,
    ) -> Option<String> {
        let was_shown = |site, percent| {
            let shown = review.and_then(|review| review.large_percents.get(&site));
            shown.is_some_and(|shown| percent <= shown + PERCENT_SLACK)
        };
        let mut large = self.large_percents().into_iter();
        let (site, _) = large.find(|&(site, percent)| !was_shown(site, percent))?;
        let hospital = label(site);
        if self.uncounted.contains(&site) {
            return Some(format!(
                "the list could erase most patients of {hospital}, whose patients are not known just now"
            ));
        }
        let (_, erased, patients) = self.shares().into_iter().find(|share| share.0 == site)?;
        let share = HospitalShare {
            hospital,
            erased,
            patients,
        };
        Some(format!(
            "the list would erase {share}, and nobody has reviewed that"
        ))
    }

    /// As the hospital `own` may see it, without any trouble.
    pub fn shown(&self, own: SiteId, label: impl Fn(SiteId) -> String) -> ListReach {
        let is_named = |&(site, erased, _): &(SiteId, u64, u64)| site == own || erased >= NAMED_MIN;
        let (named, others): (Vec<_>, Vec<_>) = self.shares().into_iter().partition(is_named);
        let share = |(site, erased, patients)| HospitalShare {
            hospital: label(site),
            erased,
            patients,
        };
        let percents = others
            .iter()
            .map(|(_, erased, patients)| (100 * erased).div_ceil(*patients));
        ListReach {
            held: self.held,
            known: self.known,
            shares: named.into_iter().map(share).collect(),
            other_percent_max: percents.max().unwrap_or_default(),
            is_large: !self.large_percents().is_empty(),
            trouble: None,
            is_partly_unmatched: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: SiteId = SiteId(1);
    const OTHER: SiteId = SiteId(2);

    fn taking(erased: u64, patients: u64) -> Reach {
        let mut reach = Reach::default();
        (0..erased).for_each(|_| reach.add_chart(OTHER));
        reach.set_patients(OWN, 1_000_000, false);
        reach.set_patients(OTHER, patients, false);
        reach
    }

    fn review_of(reach: &Reach) -> Reviewed {
        Reviewed {
            large_percents: reach.large_percents(),
            ..Reviewed::default()
        }
    }

    fn waits(reach: &Reach, review: Option<&Reviewed>) -> bool {
        reach
            .reason_to_wait(review, |site| site.to_string())
            .is_some()
    }

    #[test]
    fn a_list_waits_only_if_it_takes_over_500_and_over_a_quarter_of_one_hospital() {
        let cases = [(500, 500), (501, 2_004), (501, 2_003), (501, 501)];
        let verdicts = cases.map(|(erased, patients)| waits(&taking(erased, patients), None));
        assert_eq!(verdicts, [false, false, true, true]);
    }

    #[test]
    fn a_review_counts_only_if_it_showed_about_that_share() {
        let now = taking(950, 1_000);
        let earlier = [(950, 1_000), (940, 1_000), (950, 3_000), (400, 400)];
        let verdicts =
            earlier.map(|(erased, of)| waits(&now, Some(&review_of(&taking(erased, of)))));
        assert_eq!(verdicts, [false, false, true, true]);
    }

    #[test]
    fn a_long_list_waits_while_a_roster_may_be_lost() {
        for (ids, expected) in [(500, false), (501, true)] {
            let mut reach = Reach {
                ids,
                ..Reach::default()
            };
            reach.set_patients(OTHER, 0, true);
            assert_eq!(waits(&reach, None), expected);
            assert!(!waits(&reach, Some(&review_of(&reach))));
        }
    }

    #[test]
    fn another_hospital_is_not_named_for_a_few_patients() {
        let shown = |erased| taking(erased, 300).shown(OWN, |site| site.to_string());
        assert_eq!(
            shown(9).share_lines(),
            ["That is at most 3% of any hospital's patients."]
        );
        assert_eq!(
            shown(10).share_lines(),
            ["That is 10 of the 300 patients of site-2, or 3%."]
        );
    }
}
