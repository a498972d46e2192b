//! What a hospital would lose if it served its own base with only some of the others'.

use anyhow::Result;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_learn::Members;
use tamsin_protocol::Part;
use tamsin_protocol::packing::pack;

use crate::Figures;
use crate::world::{Lab, Risks, World, mean};

/// This many hospitals of each kind are judged, from the smallest to the largest.
const JUDGED: usize = 6;

/// How many quarters of the hospitals serve, whether those are the most alike, and the figures' names.
const SUBSETS: [(usize, bool, [&str; 2]); 5] = [
    (1, false, ["a quarter: mean loss", "a quarter: worst loss"]),
    (2, false, ["half: mean loss", "half: worst loss"]),
    (
        3,
        false,
        ["three quarters: mean loss", "three quarters: worst loss"],
    ),
    (
        1,
        true,
        [
            "the most alike quarter: mean loss",
            "the most alike quarter: worst loss",
        ],
    ),
    (
        2,
        true,
        [
            "the most alike half: mean loss",
            "the most alike half: worst loss",
        ],
    ),
];

/// Each judged hospital gets subsets of its own. Losses are points of AUROC against the whole version
/// at the same hospital.
pub fn measure(lab: &Lab, world: &World) -> Result<Figures> {
    let members = lab.members(world, 0)?;
    let mut random = ChaCha8Rng::seed_from_u64(world.seed);
    let (kinds, mut losses) = (world.held_out.len(), vec![Vec::new(); SUBSETS.len()]);
    for (kind, stays) in world.held_out.iter().enumerate() {
        let auroc =
            |members: &Members| anyhow::Ok(Risks::new(&*lab.combine(members)?, stays).auroc());
        let step = kinds * (members.len() / kinds).div_ceil(JUDGED);
        for place in (kind..members.len()).step_by(step) {
            let whole = auroc(&Members::among(&members, Some(place)))?;
            for (&(quarters, is_alike, _), losses) in SUBSETS.iter().zip(&mut losses) {
                let mut some = Members::among(&members, Some(place));
                some.others.sort_by_cached_key(|other| match is_alike {
                    true => unlikeness(lab, &members[place].home, other).to_bits(),
                    false => random.next_u64(),
                });
                some.others.truncate(quarters * members.len() / 4);
                losses.push(whole - auroc(&some)?);
            }
        }
    }
    let figures = SUBSETS
        .iter()
        .zip(losses)
        .flat_map(|((.., names), losses)| {
            let worst = losses.iter().copied().fold(f64::MIN, f64::max);
            names.iter().copied().zip([mean(losses), worst])
        });
    let packed = members
        .iter()
        .map(|it| pack(it.shared[0].bytes()).len() as f64);
    Ok(figures
        .chain([("bytes of a base, compressed", mean(packed))])
        .collect())
}

/// How differently two hospitals chart. It is never negative, so its bits sort as it does.
fn unlikeness(lab: &Lab, one: &[Part], other: &[Part]) -> f64 {
    let [one, other] = [one, other].map(|parts| {
        let member = lab.inspector.member(parts);
        member.expect("every hospital has records").habits
    });
    one.iter().zip(other).map(|(a, b)| (a - b) * (a - b)).sum()
}
