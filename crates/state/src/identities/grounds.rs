//! Why an identifier waits in a draft, so that an officer can decide it.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::{
    CARRIERS_MAX, Grounds, LinkState, PatientLink, Pseudonym, Relation, Tie, Traits,
};

use super::neighbours::Stated;
use super::stated::{Identities, PAIRS_AN_ANSWER};
use crate::State;

impl State {
    /// Why the second identifier of each pair waits in a draft of the first. If that takes much work, the answer has
    /// only the first pairs.
    pub fn grounds(&self, pairs: &[[Pseudonym; 2]]) -> Vec<Grounds> {
        let identities = self.lasting_identities();
        let grounds = |&[erased, waiting]: &[Pseudonym; 2]| {
            (identities.pairs_read() < PAIRS_AN_ANSWER).then(|| identities.grounds(erased, waiting))
        };
        pairs.iter().map_while(grounds).collect()
    }
}

impl Identities<'_> {
    fn grounds(&self, erased: Pseudonym, waiting: Pseudonym) -> Grounds {
        let (patient, person) = (self.erased_person(erased), self.person(waiting));
        let (tie, words) = self.tie(erased, waiting);
        let request = self.state.erasures.get(erased).map(|it| it.position);
        let is_later = |word: &PatientLink| request.is_some_and(|it| !word.position.precedes(it));
        let (ours, theirs) = (
            Stated::of(&self.graph, &patient.ids),
            Stated::of(&self.graph, &person.ids),
        );
        let differ = |places: &[usize]| {
            let only = |all: Traits| {
                Traits(std::array::from_fn(|at| {
                    all.0[at].filter(|_| places.contains(&at))
                }))
            };
            ours.any(&theirs, |one, other| only(one).contradict(only(other)))
        };
        let number = match tie {
            Tie::Number(_) | Tie::FormerNumber(_) => {
                words.first().map(|it| it.other_end(waiting).pseudonym)
            }
            _ => None,
        };
        let carriers = number
            .into_iter()
            .flat_map(|number| self.graph.neighbours(number));
        let others = carriers
            .filter(|chart| !person.ids.contains(chart))
            .take(CARRIERS_MAX);
        let others = others.filter(|&chart| number.is_some_and(|it| self.carries(chart, it)));
        let others = BTreeSet::from_iter(others);
        let hospitals = |ids: &BTreeSet<Pseudonym>| {
            let charts = ids.iter().filter(|&&id| Some(id) != number);
            BTreeSet::from_iter(charts.flat_map(|&id| self.holders(id)))
        };
        Grounds {
            tie,
            came_late: words.iter().any(is_later),
            differences: [differ(&[0]), differ(&[1, 2, 3]), differ(&[4])],
            agrees: ours.agrees_with(&theirs),
            is_second_chart: number.is_some()
                && !hospitals(&person.ids).is_disjoint(&hospitals(&(&others | &patient.ids))),
            is_contested: Stated::of(&self.graph, &(&others - &patient.ids)).contradicts(&theirs),
        }
    }

    /// What connects the two, and the words that say so, that of `waiting` first.
    fn tie(&self, erased: Pseudonym, waiting: Pseudonym) -> (Tie, Vec<PatientLink>) {
        let pair = self.pair(erased, waiting);
        let across = |number, words: Vec<PatientLink>| {
            let is_lost = |word: &PatientLink| {
                let said = self.graph.said_of(word.other_end(number).pseudonym, number);
                !said.is_empty() && said.iter().all(|it| it.is(Relation::Former))
            };
            let system = words[0].identifier(number).system;
            match words.iter().any(is_lost) {
                true => (Tie::FormerNumber(system), words),
                false => (Tie::Number(system), words),
            }
        };
        let has = |chart, number| !self.graph.said_of(chart, number).is_empty();
        match pair
            .lists()
            .find(|word| word.state != LinkState::Questioned)
        {
            Some(word) if pair.is_merged() => return (Tie::Merge, vec![word]),
            Some(word) if has(waiting, erased) => return across(erased, vec![word]),
            Some(word) if pair.has_link() => return (Tie::Link, vec![word]),
            Some(word) => return (Tie::OnChart(word.identifier(waiting).system), vec![word]),
            None => {}
        }
        let numbers = self
            .graph
            .numbers_of(waiting)
            .chain(self.graph.neighbours(waiting));
        let ties = numbers
            .unique()
            .filter(|&number| number != waiting)
            .filter_map(|number| {
                let mut words = vec![self.word_on(waiting, number)?];
                if number != erased {
                    words.push(self.word_on(erased, number)?);
                }
                Some(across(number, words))
            });
        let strongest = ties.min_by_key(|(tie, _)| matches!(tie, Tie::FormerNumber(_)));
        strongest.unwrap_or((Tie::Earlier, Vec::new()))
    }
}
