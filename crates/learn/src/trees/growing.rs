//! Grows one tree on the hours that were drawn for it.
//!
//! An hour is drawn in proportion to its gradient, so every drawn hour weighs the same, and a
//! histogram is two counts: of septic hours, and of others.

use std::ops::Range;

use super::Settings;
use super::counting::{Answers, Choice, Counts, Cuts, LANES, QUESTIONS};
use super::forest::{DEPTH_MAX, LEAVES_MAX, Question, Tree, score_of};
use super::hours::Class;
use super::offer::{KEPT_CUT, Offer};
use crate::features::Direction;

/// So many hours fit in the fastest cache.
const FETCHED_AT_ONCE: usize = 64;

/// The drawn hours of one label, and where they lie in the tree so far.
#[derive(Default)]
pub struct Sample {
    /// For each block, every hour's answers.
    answers: Vec<Vec<Answers>>,
    /// The hours' numbers, leaf by leaf.
    order: Vec<u16>,
    /// Each leaf's part of `order`.
    leaves: Vec<Range<usize>>,
    /// For each leaf, the counts of each block.
    counts: Vec<Counts>,
}

impl Sample {
    /// Starts again with one leaf that has the `drawn` hours.
    #[inline(always)]
    pub fn fill(&mut self, class: &Class, drawn: &[u32], cuts: &[Cuts]) {
        let blocks = cuts.len();
        self.answers.resize_with(blocks, Vec::new);
        self.answers.iter_mut().for_each(Vec::clear);
        let mut fetched = vec![[0; LANES]; FETCHED_AT_ONCE * blocks];
        for drawn in drawn.chunks(FETCHED_AT_ONCE) {
            // A loop that does nothing else waits for many hours' memory at the same time.
            for (place, &hour) in drawn.iter().enumerate() {
                let codes = &class.codes[hour as usize * blocks..][..blocks];
                for (block, codes) in codes.iter().enumerate() {
                    fetched[block * FETCHED_AT_ONCE + place] = *codes;
                }
            }
            let fetched = fetched.chunks(FETCHED_AT_ONCE);
            for ((answers, fetched), &cuts) in self.answers.iter_mut().zip(fetched).zip(cuts) {
                for codes in &fetched[..drawn.len()] {
                    answers.push(Answers::of(codes, &cuts));
                }
            }
        }
        self.order = (0..drawn.len() as u16).collect();
        self.leaves = vec![0..drawn.len(); 1];
        self.counts.clear();
        for answers in &self.answers {
            self.counts.push(Counts::of(answers, &self.order));
        }
    }

    /// Splits every leaf. Those who answer yes go to new leaves, which follow the old ones.
    #[inline(always)]
    fn split(&mut self, choice: Choice) {
        let answers = &self.answers[choice.input / LANES];
        let mut ayes = vec![0; self.order.len()];
        for leaf in 0..self.leaves.len() {
            let Range { start, end } = self.leaves[leaf];
            let (mut middle, mut yes) = (start, 0);
            for place in start..end {
                // A branch here would often be mispredicted.
                let hour = self.order[place];
                let is_yes = answers[usize::from(hour)].is_yes(choice);
                (self.order[middle], ayes[yes]) = (hour, hour);
                middle += usize::from(!is_yes);
                yes += usize::from(is_yes);
            }
            self.order[middle..end].copy_from_slice(&ayes[..yes]);
            self.leaves[leaf] = start..middle;
            self.leaves.push(middle..end);
        }
    }

    /// After a split, counts the smaller half of each old leaf. The other half has the rest.
    #[inline(always)]
    fn recount(&mut self) {
        let (old, blocks) = (self.leaves.len() / 2, self.answers.len());
        for leaf in 0..old {
            let [no, yes] = [leaf, leaf + old].map(|it| &self.order[self.leaves[it].clone()]);
            let is_yes_smaller = yes.len() < no.len();
            for (block, answers) in self.answers.iter().enumerate() {
                let mut half = Counts::of(answers, if is_yes_smaller { yes } else { no });
                let rest = &mut self.counts[leaf * blocks + block];
                std::iter::zip(&mut rest.0, &half.0).for_each(|(all, half)| *all -= half);
                if !is_yes_smaller {
                    std::mem::swap(rest, &mut half);
                }
                self.counts.push(half);
            }
        }
    }

    /// Takes back the first split, once it has been counted.
    #[inline(always)]
    fn rejoin(&mut self) {
        let (noes, ayes) = self.counts.split_at_mut(self.answers.len());
        for (all, ayes) in std::iter::zip(noes, ayes) {
            std::iter::zip(&mut all.0, &ayes.0).for_each(|(all, ayes)| *all += ayes);
        }
        self.counts.truncate(self.answers.len());
        self.leaves = vec![0..self.order.len(); 1];
    }
}

/// `samples` are the hours without sepsis and the septic ones, each in one leaf. It also says whether
/// the tree begins with one of the offer's openings.
#[inline(always)]
pub fn grow(samples: &mut [Sample; 2], offer: &Offer, settings: &Settings) -> (Tree, bool) {
    let mut next = best_choice(samples, offer, settings).map(|(choice, _)| choice);
    let mut took_an_opening = false;
    if let Some(greedy) = next.filter(|_| settings.depth > 1 && !offer.openings.is_empty()) {
        next = Some(look_ahead(samples, offer, settings, greedy));
        took_an_opening = next != Some(greedy);
    }
    let (mut questions, mut levels) = ([Question::IDLE; DEPTH_MAX], Vec::new());
    while let Some(choice @ Choice { input, cut }) = next.take() {
        questions[levels.len()] = Question {
            input: input as u16,
            cut: offer.cuts[input / LANES][cut][input % LANES],
        };
        levels.push(offer.directions[input]);
        for sample in &mut *samples {
            sample.split(choice);
        }
        if levels.len() < settings.depth {
            for sample in &mut *samples {
                sample.recount();
            }
            next = best_choice(samples, offer, settings).map(|(choice, _)| choice);
        }
    }
    let leaves = leaves(samples, &levels, settings);
    (Tree { questions, leaves }, took_an_opening)
}

/// Of the `greedy` first question and the openings, the one that gains most together with a second.
#[inline(always)]
fn look_ahead(
    samples: &mut [Sample; 2],
    offer: &Offer,
    settings: &Settings,
    greedy: Choice,
) -> Choice {
    let openings = (offer.openings.iter()).map(|&input| Choice {
        input,
        cut: KEPT_CUT,
    });
    let (mut best, mut best_gain) = (greedy, 0.0);
    for first in [greedy].into_iter().chain(openings) {
        for sample in &mut *samples {
            sample.split(first);
            sample.recount();
        }
        let gain = best_choice(samples, offer, settings).map_or(0.0, |(_, gain)| gain);
        if gain > best_gain {
            (best, best_gain) = (first, gain);
        }
        for sample in &mut *samples {
            sample.rejoin();
        }
    }
    best
}

/// The question that tells the labels apart best, and its gain over all leaves. Each sum adds the same
/// numbers in the same order however wide the vectors are, and the first of equals wins.
#[inline(always)]
fn best_choice(samples: &[Sample; 2], offer: &Offer, settings: &Settings) -> Option<(Choice, f32)> {
    let ([others, septic], blocks) = (samples, offer.cuts.len());
    let (mut best, mut best_gain, smoothing) = (None, -1.0, settings.smoothing);
    for block in 0..blocks {
        let mut gains = [0.0_f32; QUESTIONS];
        for leaf in 0..others.leaves.len() {
            let [all_others, all_septic] = [others, septic].map(|it| it.leaves[leaf].len() as f32);
            let (lead, hours) = (all_septic - all_others, all_septic + all_others);
            let [others, septic] = [others, septic].map(|it| &it.counts[leaf * blocks + block].0);
            for place in 0..QUESTIONS {
                let [others, septic] = [others[place], septic[place]].map(f32::from);
                let (yes_lead, yes) = (septic - others, septic + others + 2.0 * smoothing);
                let (no_lead, no) = (lead - yes_lead, hours + 4.0 * smoothing - yes);
                gains[place] += (yes_lead * yes_lead * no + no_lead * no_lead * yes) / (yes * no);
            }
        }
        for (place, gain) in gains.into_iter().enumerate() {
            let choice = Choice::at(block, place);
            let direction = || offer.directions.get(choice.input);
            if gain > best_gain && direction().is_some_and(|&it| it != Direction::Level) {
                (best, best_gain) = (Some((choice, gain)), gain);
            }
        }
    }
    best
}

/// Each leaf moves the odds towards the ratio of its drawn hours, as far as the directions allow.
fn leaves(samples: &[Sample; 2], levels: &[Direction], settings: &Settings) -> [i16; LEAVES_MAX] {
    let count = 1 << levels.len();
    let smoothed = |it: &Sample, leaf: usize| it.leaves[leaf].len() as f32 + settings.smoothing;
    let hours = (0..count).map(|leaf| samples.each_ref().map(|it| f64::from(smoothed(it, leaf))));
    let mut hours = Vec::from_iter(hours);
    // Pairs of leaves whose second must not have the lower score.
    let ordered = levels.iter().enumerate().flat_map(|(level, &direction)| {
        let noes = (0..count).filter(move |leaf| leaf >> level & 1 == 0);
        noes.filter_map(move |no| match direction {
            Direction::NeverFalls => Some((no, no | 1 << level)),
            Direction::NeverRises => Some((no | 1 << level, no)),
            Direction::Free | Direction::Level => None,
        })
    });
    let odds = |[others, septic]: [f64; 2]| septic / others;
    for (low, high) in ordered.clone() {
        if odds(hours[low]) > odds(hours[high]) {
            let pooled = [0, 1].map(|label| (hours[low][label] + hours[high][label]) / 2.0);
            (hours[low], hours[high]) = (pooled, pooled);
        }
    }
    let mut leaves = [0; LEAVES_MAX];
    for (leaf, hours) in std::iter::zip(&mut leaves, hours) {
        *leaf = libm::round(f64::from(settings.learning_rate) * score_of(odds(hours))) as i16;
    }
    // Pooling for one question can undo another's order. A maximum cannot.
    for (low, high) in ordered {
        leaves[high] = leaves[high].max(leaves[low]);
    }
    leaves
}
