//! Every small history of charts, corrections, links, merges, withdrawals, requests and decisions, judged by
//! who is really who.
//!
//! From each situation that fewer steps have led to, every possible step is taken on the leader's own rules.
//! Histories that leave the same [`Truth`] and the same drafts are continued only once. `TAMSIN_MORE_STEPS=1`
//! makes every history one step longer.

mod cut_lists;
mod ledger;
mod truth;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use itertools::Itertools;

use self::ledger::Ledger;
use self::truth::{ANNA, BOB, Chart, Id, Step, Truth, hospital};

/// The first history that shows each kind of wrong.
type Wrongs = BTreeMap<&'static str, String>;

/// What `step` has done wrong, which has led from the first ledger and truth to the second.
fn judge(
    (before, was): (&Ledger, &Truth),
    step: Step,
    (after, truth): (&Ledger, &Truth),
) -> Vec<(&'static str, Id)> {
    let mut wrongs = Vec::new();
    let taken = &truth.erased - &was.erased;
    let mut blame = |kind, ids: BTreeSet<Id>| wrongs.extend(ids.into_iter().map(|id| (kind, id)));
    match step {
        Step::Request(id) if !was.erased.contains(&id) => {
            let strangers = taken.iter().filter(|&&it| was.is_known_stranger(id, it));
            blame("a stranger is erased", strangers.copied().collect());
            blame("a plain request needs a person", &was.due(id) - &taken);
            let (shown, to_wait) = before.preview(id);
            blame("the preview shows other erasures", &shown ^ &taken);
            let aside = after.set_aside();
            let unannounced = &(&aside - &before.set_aside()) - &to_wait;
            blame("the preview hides a draft", unannounced);
            blame("the preview invents a draft", &to_wait - &aside);
        }
        Step::Decide { waiting, .. } => {
            blame("a decision erases more", &taken - &was.stated(waiting));
        }
        _ => blame("somebody is erased unasked", taken),
    }
    if matches!(step, Step::Repeat(_)) {
        blame("a repeat reopens", &after.set_aside() - &before.set_aside());
    }
    wrongs.extend(judge_what_is_left(before, (after, truth)));
    wrongs
}

/// What is wrong with the drafts and the completions in the second ledger, which has come of the first.
fn judge_what_is_left(
    before: &Ledger,
    (after, truth): (&Ledger, &Truth),
) -> Vec<(&'static str, Id)> {
    let mut wrongs = Vec::new();
    let mut blame = |kind, ids: BTreeSet<Id>| wrongs.extend(ids.into_iter().map(|id| (kind, id)));
    let (aside, finished) = (after.set_aside(), after.with_holders_done());
    for &erased in &truth.erased {
        let (left, named) = (truth.left_beside(erased), after.named_by(erased));
        blame("a chart is in no draft", &left - &(&named & &aside));
        if before.is_complete(erased) {
            continue;
        } else if finished.is_complete(erased) {
            let own = left.into_iter().filter(|&it| truth.keeps_open(erased, it));
            blame("an erasure completes too early", own.collect());
        } else if aside.is_empty() {
            blame("an erasure never completes", [erased].into());
        }
    }
    wrongs
}

/// What `step` leads to, unless it is refused.
fn take(ledger: &Ledger, truth: &Truth, step: Step) -> Option<(Ledger, Truth)> {
    let (mut ledger, mut truth) = (ledger.clone(), truth.clone());
    let is_taken = ledger.take(&truth, step);
    is_taken.then(|| truth.take(step, ledger.erased()))?;
    Some((ledger, truth))
}

/// All that could happen next.
fn steps_from(ledger: &Ledger, truth: &Truth) -> Vec<Step> {
    let decisions = ledger.drafts().into_iter();
    let decisions = decisions.map(|[erased, waiting]| Step::Decide { erased, waiting });
    truth.steps().into_iter().chain(decisions).collect()
}

/// Tries all histories of up to `steps` steps that begin with any of these `starts`.
fn explore(cast: &'static [Chart], starts: Vec<Vec<Step>>, steps: usize) {
    let more = std::env::var("TAMSIN_MORE_STEPS").map_or(0, |more| more.parse().unwrap());
    let begin = |history: Vec<Step>| {
        let first = (Ledger::holding(cast), Truth::of(cast));
        let (ledger, truth) = (history.iter()).fold(first, |(ledger, truth), &step| {
            take(&ledger, &truth, step).unwrap()
        });
        (ledger, truth, history)
    };
    let mut situations = starts.into_iter().map(begin).collect_vec();
    let (mut seen, mut wrongs, mut tried) = (HashSet::new(), Wrongs::new(), 0);
    for left in (0..steps + more).rev() {
        for (before, was, history) in std::mem::take(&mut situations) {
            for step in steps_from(&before, &was) {
                let Some((after, truth)) = take(&before, &was, step) else {
                    continue;
                };
                tried += 1;
                let history = [&history[..], &[step]].concat();
                let found = judge((&before, &was), step, (&after, &truth));
                for &(kind, id) in &found {
                    (wrongs.entry(kind)).or_insert_with(|| format!("{id} after {history:?}"));
                }
                if left > 0 && found.is_empty() && seen.insert((truth.clone(), after.drafts())) {
                    situations.push((after, truth, history));
                }
            }
        }
    }
    println!("{tried} steps from {} situations", seen.len());
    assert!(wrongs.is_empty(), "{wrongs:#?}");
}

/// Every way in which the charts of `cast` can have been sent, each with either number.
fn all_admissions(cast: &[Chart]) -> Vec<Vec<Step>> {
    let ways = |chart: &Chart| [ANNA, BOB].map(|number| Step::Send(chart.id, Some(number)));
    cast.iter().map(ways).multi_cartesian_product().collect()
}

const fn chart(id: Id, owner: Id, born: Option<u8>) -> Chart {
    assert!(hospital(id) > 0);
    Chart { id, owner, born }
}

const HERS: Chart = chart(10, ANNA, Some(50));
const HER_OTHER: Chart = chart(20, ANNA, Some(50));
const HIS: Chart = chart(30, BOB, Some(90));

#[test]
fn two_strangers() {
    explore(&[HERS, HIS], vec![vec![]], 5);
}

#[test]
fn two_strangers_after_their_admissions() {
    const CAST: &[Chart] = &[HERS, HIS];
    explore(CAST, all_admissions(CAST), 4);
}

#[test]
fn one_patient_at_two_hospitals() {
    explore(&[HERS, HER_OTHER], vec![vec![]], 5);
}

#[test]
fn two_strangers_of_one_hospital_that_states_no_dates() {
    const CAST: &[Chart] = &[chart(10, ANNA, None), chart(11, BOB, None)];
    explore(CAST, vec![vec![]], 5);
}

#[test]
fn twins() {
    const CAST: &[Chart] = &[HERS, chart(11, BOB, Some(50)), chart(30, BOB, Some(50))];
    explore(CAST, all_admissions(CAST), 3);
}

#[test]
fn a_duplicate_with_another_date_and_a_stranger() {
    const CAST: &[Chart] = &[HERS, chart(11, ANNA, Some(51)), HIS];
    explore(CAST, all_admissions(CAST), 3);
}

#[test]
fn a_chart_without_a_date_between_two_strangers() {
    const CAST: &[Chart] = &[HERS, chart(20, ANNA, None), HIS];
    explore(CAST, all_admissions(CAST), 3);
}

#[test]
fn two_patients_with_two_charts_each() {
    const CAST: &[Chart] = &[HERS, HER_OTHER, chart(21, BOB, Some(90)), HIS];
    explore(CAST, all_admissions(CAST), 2);
}
