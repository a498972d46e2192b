//! A list that is cut into steps anywhere reaches whom it reaches whole, and whom its preview named. A lost
//! ledger changes nothing of that.
//!
//! The histories are drawn, since lists need more charts and more steps than can all be tried.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::Finding;

use super::ledger::Ledger;
use super::truth::{ANNA, BOB, Chart, Id, Step, Truth};
use super::{HER_OTHER, HERS, HIS, Wrongs, chart, judge_what_is_left, steps_from, take};

/// The same draws in every run.
struct Dice(blake3::OutputReader);

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        let mut bytes = [0; 4];
        self.0.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % limit
    }

    fn take<T>(&mut self, all: &mut Vec<T>) -> T {
        all.swap_remove(self.below(all.len()))
    }
}

#[derive(Clone)]
struct Situation {
    ledger: Ledger,
    truth: Truth,
    history: Vec<String>,
}

impl Situation {
    fn take(&mut self, step: Step) {
        if let Some((ledger, truth)) = take(&self.ledger, &self.truth, step) {
            (self.ledger, self.truth) = (ledger, truth);
            self.history.push(format!("{step:?}"));
        }
    }

    /// A decision if one is drawn and any is due, since few other steps lead to one.
    fn take_any(&mut self, dice: &mut Dice, may_ask: bool) {
        let mut steps = steps_from(&self.ledger, &self.truth);
        let is_decision = |step: &Step| matches!(step, Step::Decide { .. });
        if dice.below(2) == 0 && steps.iter().any(is_decision) {
            steps.retain(is_decision);
        }
        steps.retain(|step| may_ask || !matches!(step, Step::Request(_) | Step::Repeat(_)));
        self.take(dice.take(&mut steps));
    }

    /// Most charts have their own patient's number, and the others have a stranger's, as with a placeholder.
    fn drawn(cast: &'static [Chart], dice: &mut Dice) -> Self {
        let mut situation = Self {
            ledger: Ledger::holding(cast),
            truth: Truth::of(cast),
            history: Vec::new(),
        };
        for Chart { id, owner, .. } in cast {
            let numbers = [Some(*owner), Some(*owner), Some(ANNA + BOB - owner), None];
            situation.take(Step::Send(*id, numbers[dice.below(numbers.len())]));
        }
        let may_ask = dice.below(2) == 0;
        (0..dice.below(8)).for_each(|_| situation.take_any(dice, may_ask));
        situation
    }

    /// A recovery repeats what was decided, and decides nothing anew. Persons that include `earlier` erasures are
    /// left to [the test of an open bug](a_recovery_keeps_two_orders_together_that_only_an_earlier_erasure_joins).
    fn changes_by_a_recovery(
        &self,
        cast: &[Chart],
        earlier: &BTreeSet<Id>,
    ) -> [(&'static str, BTreeSet<Id>); 3] {
        let (was, is) = (&self.ledger, &self.ledger.recovered(cast));
        let kept = (&was.erased() & &is.erased()).into_iter();
        let parted = kept.filter(|&id| {
            let person = was.person_of(id);
            person.is_disjoint(earlier) && !person.is_subset(&is.person_of(id))
        });
        [
            ("a recovery erases others", &was.erased() ^ &is.erased()),
            (
                "a recovery leaves other drafts",
                &was.set_aside() ^ &is.set_aside(),
            ),
            ("a recovery parts a person", parted.collect()),
        ]
    }

    /// Sends `list` with a cut after each of `ends`. After each step but the last, `between` may
    /// act, and says whether the reply was lost with its leader, so that the site sends that step again.
    fn send(
        &mut self,
        (list, is_reviewed): (&[Id], bool),
        ends: &[usize],
        mut between: impl FnMut(&mut Self) -> bool,
    ) {
        let (orders, mut start) = (self.ledger.orders(list, is_reviewed), 0);
        for &end in ends.iter().chain([&list.len()]) {
            self.ledger.take_first(&orders[start..], end - start);
            self.history.push(format!("{:?}", &list[start..end]));
            let mut erased = self.truth.erased.clone();
            for &id in &list[start..end] {
                // The truth notes for whose sake each is erased.
                let news = self.ledger.erased().into_iter();
                erased.extend(news.filter(|&it| self.truth.owner(it) == self.truth.owner(id)));
                self.truth.take(Step::Request(id), erased.clone());
            }
            (self.truth).take(Step::Request(list[start]), self.ledger.erased());
            if end == list.len() || !between(self) {
                start = end;
            }
        }
    }
}

fn explore(cast: &'static [Chart], histories: usize) {
    let more = std::env::var("TAMSIN_MORE_STEPS").map_or(0, |more| more.parse().unwrap());
    let (mut dice, mut wrongs) = (Dice(blake3::Hasher::new().finalize_xof()), Wrongs::new());
    for _ in 0..histories * 10_usize.pow(more) {
        let before = Situation::drawn(cast, &mut dice);
        let mut ids = Vec::from_iter(cast.iter().map(|chart| chart.id).chain([ANNA, BOB]));
        let list = Vec::from_iter((0..2 + dice.below(3)).map(|_| dice.take(&mut ids)));
        let request = (&list[..], dice.below(2) == 0);
        let shown = list.iter().flat_map(|&id| before.ledger.preview(id).0);
        let shown = BTreeSet::from_iter(shown.chain(before.ledger.erased()));
        let mut whole = before.clone();
        whole.send(request, &[], |_| false);
        let mut blame = |kind, after: &Situation, ids: BTreeSet<Id>| {
            let told = || format!("{ids:?} after {:?}, {request:?}", after.history);
            (!ids.is_empty()).then(|| _ = wrongs.entry(kind).or_insert_with(told));
        };
        blame(
            "the whole list differs from its preview",
            &whole,
            &whole.ledger.erased() ^ &shown,
        );
        let mut decided = whole.clone();
        (0..dice.below(3)).for_each(|_| decided.take_any(&mut dice, false));
        for (kind, ids) in decided.changes_by_a_recovery(cast, &before.ledger.erased()) {
            blame(kind, &decided, ids);
        }
        let left_wrong = |after: &Situation| {
            let found = judge_what_is_left(&before.ledger, (&after.ledger, &after.truth));
            BTreeSet::from_iter(found.into_iter().map(|(_, id)| id))
        };
        for ends in (1..list.len()).powerset().skip(1) {
            let mut cut = before.clone();
            cut.send(request, &ends, |_| dice.below(4) == 0);
            let (ledger, uncut) = (&cut.ledger, &whole.ledger);
            blame(
                "a cut erases others",
                &cut,
                &ledger.erased() ^ &uncut.erased(),
            );
            blame(
                "a cut leaves other drafts",
                &cut,
                &ledger.set_aside() ^ &uncut.set_aside(),
            );
            blame(
                "a cut forgets a chart",
                &cut,
                &left_wrong(&cut) - &left_wrong(&whole),
            );

            for (one, other) in [(ledger, uncut), (uncut, ledger)] {
                let differing =
                    &one.ending_as(Finding::NotFound) & &other.ending_as(Finding::Erased);
                blame("a cut changes an outcome", &cut, differing);
            }
            for (kind, ids) in cut.changes_by_a_recovery(cast, &before.ledger.erased()) {
                blame(kind, &cut, ids);
            }

            // Others send charts and links, and decide drafts, between the steps.
            let (mut cut, mut seen, mut by_others) = (before.clone(), Vec::new(), BTreeSet::new());
            cut.send(request, &ends, |cut| {
                let erased = cut.ledger.erased();
                cut.take_any(&mut dice, false);
                by_others.extend(&cut.ledger.erased() - &erased);
                seen.push((cut.truth.clone(), cut.ledger.erased()));
                false
            });
            let taken = &cut.ledger.erased() - &by_others;
            // The list is sent again after any of its steps, and once more has happened.
            let (mut again, orders) = (before.clone(), before.ledger.orders(&list, false));
            again.ledger.take_first(&orders, ends[0]);
            if dice.below(2) == 0 {
                again.ledger.take_first(&orders, list.len());
            }
            again
                .truth
                .take(Step::Request(list[0]), again.ledger.erased());
            (0..2).for_each(|_| again.take_any(&mut dice, false));
            let previewed = &again.ledger.preview_in_list(&orders) | &again.ledger.erased();
            again.ledger.take_first(&orders, list.len());
            let differing = &previewed ^ &again.ledger.erased();
            blame("a repeat differs from its preview", &again, differing);
            let is_stranger =
                |truth: &Truth, id| list.iter().all(|&it| truth.is_known_stranger(it, id));
            let first = (before.truth.clone(), before.ledger.erased());
            let strangers = taken.iter().copied().filter(|&id| {
                // This is what had been said when its step began.
                let mut earlier = [&first].into_iter().chain(&seen);
                let last = earlier.rfind(|(_, erased)| !erased.contains(&id));
                last.is_some_and(|(truth, _)| is_stranger(truth, id))
            });
            blame("a stranger is erased", &cut, strangers.collect());
            if request.1 {
                blame(
                    "somebody is erased who was not shown",
                    &cut,
                    &taken - &shown,
                );
            }
        }
    }
    assert!(wrongs.is_empty(), "{wrongs:#?}");
}

#[test]
fn lists_of_two_patients_with_two_charts_each() {
    const CAST: &[Chart] = &[HERS, HER_OTHER, chart(21, BOB, Some(90)), HIS];
    explore(CAST, 600);
}

#[test]
fn lists_of_one_patient_at_three_hospitals_and_a_stranger() {
    const CAST: &[Chart] = &[
        HERS,
        chart(11, ANNA, None),
        HER_OTHER,
        chart(31, ANNA, Some(50)),
        HIS,
    ];
    explore(CAST, 600);
}

#[test]
fn lists_of_twins() {
    const CAST: &[Chart] = &[
        HERS,
        HER_OTHER,
        chart(11, BOB, Some(50)),
        chart(30, BOB, Some(50)),
    ];
    explore(CAST, 600);
}

/// See the known issues.
#[test]
#[should_panic(expected = "a recovery parts a person")]
fn a_recovery_keeps_two_orders_together_that_only_an_earlier_erasure_joins() {
    const CAST: &[Chart] = &[HERS, HER_OTHER];
    let mut situation = Situation {
        ledger: Ledger::holding(CAST),
        truth: Truth::of(CAST),
        history: Vec::new(),
    };
    let decision = Step::Decide {
        erased: 20,
        waiting: 10,
    };
    let charts = [
        Step::Send(20, Some(BOB)),
        Step::Request(20),
        Step::Send(10, Some(BOB)),
    ];
    for step in charts.into_iter().chain([decision, Step::Feed(20, ANNA)]) {
        situation.take(step);
    }
    situation.send((&[ANNA, BOB], false), &[], |_| false);
    for (kind, ids) in situation.changes_by_a_recovery(CAST, &BTreeSet::new()) {
        assert!(ids.is_empty(), "{kind}");
    }
}
