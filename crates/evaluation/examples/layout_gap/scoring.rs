//! Scores each hospital's members as its site would, to be compared with what they truly add.

use anyhow::Result;
use tamsin_learn::Learner;
use tamsin_learn::blend::Blending;
use tamsin_learn::worth::{self, Hospital, Lineup, Scores, Trial};
use tamsin_records::Stay;

use crate::WEIGHTS;

/// A site cuts its patients into ranges, so which of so many equal ones has the stay at this place.
pub fn cell_of(place: usize, stays: &[Stay], cells: usize) -> usize {
    place * cells / stays.len()
}

pub fn is_held_out(place: usize) -> bool {
    worth::is_held_out(place, place as u64)
}

/// A hospital whose members are all out, with the score that they had.
pub fn hospital(
    learner: &dyn Learner,
    stays: &[Stay],
    base: &[Vec<u8>],
    members: &[Vec<u8>],
) -> Result<Hospital> {
    fn all_but(states: &[Vec<u8>], shard: Option<usize>) -> impl Iterator<Item = (u32, &[u8])> {
        let others = (0..).zip(states.iter().map(Vec::as_slice));
        others.filter(move |&(other, _)| Some(other as usize) != shard)
    }
    let unseen = (0..stays.len()).filter(|&place| members.len() > 1 || is_held_out(place));
    let unseen = Vec::from_iter(unseen.take(worth::PATIENTS_SCORED_MAX));
    let shards = |place| {
        let member = (members.len() > 1).then(|| cell_of(place, stays, members.len()));
        (cell_of(place, stays, base.len()), member)
    };
    let mut trial = Trial::new(learner, unseen.len());
    for group in unseen.chunk_by(|&a, &b| shards(a) == shards(b)) {
        let (of_base, member) = shards(group[0]);
        trial.judge_by(
            learner,
            all_but(base, Some(of_base)),
            all_but(members, member),
        )?;
        group
            .iter()
            .for_each(|&place| trial.add(&[&stays[place].rows]));
    }
    let records = stays.iter().map(|stay| stay.rows.len() as u64).sum();
    Ok(Hospital {
        is_own: false,
        records,
        members: members.len() as u32,
        lacking: 1.0,
        stalled: 0.0,
        score: Some(trial.score(records)),
    })
}

/// Prints the measured gain at each weight, and the upper end of its interval. `cost` is the time that
/// scoring took, as a share of the training's.
pub fn report(name: &str, hospitals: &[Hospital], cost: f64) {
    let worth = |blending| Lineup::of(hospitals, hospitals.len(), blending, true).worth();
    let worths = WEIGHTS.map(|weight| worth(Blending::SHARED.chosen(weight)));
    let measured = worths.map(|it| format!("{:+.2}", it.measured.unwrap_or(f64::NAN)));
    let at_most = worths.map(|it| format!("{:+.2}", it.at_most));
    println!("{:16} {}", format!("{name} scored"), measured.join(" "));
    let usual = Blending {
        heeds_scores: true,
        ..Blending::MLP
    };
    let share_at = |site: usize| {
        let voters =
            (hospitals.iter().enumerate()).map(|(at, it)| (at == site, it.records, it.score));
        let auto = worth::weighed(usual, &Scores::of(voters, hospitals.len()));
        let shares = hospitals.iter().map(|it| auto.settled_share(it.records));
        format!("{:.3}", shares.sum::<f64>() / hospitals.len() as f64)
    };
    let mut shares = Vec::from_iter((0..hospitals.len()).map(share_at));
    shares.dedup();
    let share = shares.join(" ");
    let storm = worth(usual).lacking;
    println!(
        "{:16} share {share}, and a storm may cost {storm:.2}",
        format!("{name} auto")
    );
    let (name, at_most) = (format!("{name} at most"), at_most.join(" "));
    println!("{name:16} {at_most} scoring adds {:.0}%", 100.0 * cost);
}
