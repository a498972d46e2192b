//! Weighs a hospital's own member and the others', and seats them in its model.

use std::sync::Arc;

use super::Form;
use super::member::Member;
use super::model::{SEATS, Scorer};
use crate::{Combined, Combiner, Members, consensus};

/// A member counts half if its habits differ from this hospital's by this much, as a root mean
/// square of terms. Two samples of one hospital differ by less than half of it.
const HALF_ALIKE: f64 = 0.12;

/// Keeps nothing between versions: reading 400 members takes less time than an erasure's solve.
pub(super) struct Weigher(pub Arc<Form>);

impl Combiner for Weigher {
    fn combine(&mut self, members: &Members) -> Combined {
        let form = &self.0;
        // A hospital without records has no member, and goes by the others' sizes alone.
        let own = members
            .own
            .and_then(|own| Member::read(form, &own.home).ok());
        let (mut others, mut refused) = (Vec::new(), Vec::new());
        for (index, parts) in members.others.iter().enumerate() {
            match Member::read(form, parts) {
                Ok(member) => others.push(member),
                Err(_) if parts.is_empty() => {}
                Err(error) => refused.push((index, error)),
            }
        }
        let weight = |member: &Member| {
            member.records as f64 * own.as_ref().map_or(1.0, |own| likeness(own, member))
        };
        let mut weights: Vec<f64> = others.iter().map(weight).collect();
        consensus::cap(own.as_ref().map(weight), &mut weights);

        // The hospital has a seat to itself. Others share seats if there are too many of them.
        let mut seats = vec![Vec::new(); others.len().min(SEATS - 1)];
        for (number, weighted) in weights.into_iter().zip(&others).enumerate() {
            seats[number % (SEATS - 1)].push(weighted);
        }
        seats.extend(own.iter().map(|own| vec![(weight(own), own)]));
        let model = || Arc::new(Scorer::new(Arc::clone(form), &seats)) as _;
        Combined {
            model: (!seats.is_empty()).then(model),
            refused,
            members: Vec::new(),
            has_seen_sepsis: own
                .iter()
                .chain(&others)
                .any(|member| member.has_seen_sepsis),
        }
    }
}

/// From 1, for hospitals that measure the same things as often, down towards 0.
fn likeness(a: &Member, b: &Member) -> f64 {
    let gaps = a
        .habits
        .iter()
        .zip(&b.habits)
        .map(|(a, b)| (a - b) * (a - b));
    let mean_square = gaps.sum::<f64>() / a.habits.len().max(1) as f64;
    1.0 / (1.0 + mean_square / (HALF_ALIKE * HALF_ALIKE))
}
