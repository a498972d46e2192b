//! The job itself: taking some patients out of a head, and putting others in.

use std::sync::Arc;

use tamsin_learn::Stop;
use tamsin_protocol::Pseudonym;
use tamsin_records::Row;
use tamsin_store::{Chart, Frame, Summary};

use crate::checkpoint::Checkpoint;
use crate::checkpoint::label::Patients;
use crate::error::Error;
use crate::placement::Placement;
use crate::resources::Resources;
use crate::training_plan::{Ancestry, Content, TrainingPlan};

/// An erasure of very many patients is decoded this many at a time.
const DECODED_AT_ONCE: usize = 512;

#[derive(Clone)]
pub(super) struct Head {
    pub checkpoint: Checkpoint,
    /// What it has of each slice.
    pub contents: Vec<Content>,
}

/// One patient's part in a job: what the head has of them, and what it should have.
#[derive(Clone)]
pub(super) struct Edit {
    pub pseudonym: Pseudonym,
    pub old: Option<Frame>,
    pub new: Option<Summary>,
}

/// What a head has of each slice once `edits` are applied.
pub(super) fn contents_after(
    head: Option<&Head>,
    edits: &[Edit],
    plan: &TrainingPlan,
) -> Vec<Content> {
    let nothing = || vec![Content::default(); plan.layout.slices as usize];
    let mut contents = head.map_or_else(nothing, |head| head.contents.clone());
    for Edit {
        pseudonym,
        old,
        new,
    } in edits
    {
        let content = &mut contents[Placement::of(*pseudonym, plan.layout).slice as usize];
        old.iter().for_each(|old| content.subtract(&old.summary));
        new.iter().for_each(|new| content.add(new));
    }
    contents
}

/// The head with `edits` applied. Stays that a correction left alone are not fed to the learner.
pub(super) fn update(
    resources: &Resources,
    plan: &TrainingPlan,
    shard: u32,
    head: Option<Head>,
    edits: &[Edit],
    stop: &Stop,
) -> Result<Checkpoint, Error> {
    let learner = plan
        .learner
        .reversible()
        .expect("only reversible learners can subtract");
    let contents = contents_after(head.as_ref(), edits, plan);
    let without_stays = head
        .as_ref()
        .map(|head| head.checkpoint.label.without_stays.clone());
    let mut without_stays = without_stays.unwrap_or_default();
    let (mut state, mut seen) = match head {
        Some(Head { checkpoint, .. }) => (
            Arc::unwrap_or_clone(checkpoint.state()?),
            checkpoint.label.seen.clone(),
        ),
        None => (plan.start(resources.site, shard)?, Patients::new()),
    };
    for edits in edits.chunks(DECODED_AT_ONCE) {
        stop.check()?;
        let _turn = resources.turn_to_decode(edits.iter().flat_map(|edit| {
            let new_bytes = edit
                .new
                .as_ref()
                .map(|_| resources.frame_bytes(edit.pseudonym));
            edit.old.iter().map(Frame::length_bytes).chain(new_bytes)
        }));
        let mut charts = Vec::new();
        for Edit {
            pseudonym,
            old,
            new,
        } in edits
        {
            let read = |wanted: &Summary| {
                let frame = resources.store.read(*pseudonym)?;
                frame
                    .filter(|frame| frame.summary.fingerprint == wanted.fingerprint)
                    .ok_or(Error::RecordsGone)
            };
            let new = new.as_ref().map(read).transpose()?;
            if let Some(frame) = new.as_ref().filter(|frame| frame.summary.rows > 0) {
                seen.insert(*pseudonym);
                without_stays.extend(resources.store.erased_stays_not_in(frame));
            } else {
                seen.remove(pseudonym);
                for stay in resources.store.erased_stays_of(*pseudonym) {
                    without_stays.remove(&stay);
                }
            }
            charts.push(
                [old, &new].map(|frame| frame.as_ref().map_or_else(Chart::default, Frame::chart)),
            );
        }
        let removed: Vec<&[Row]> = charts
            .iter()
            .flat_map(|[old, new]| old.stays_not_in(new))
            .collect();
        let added: Vec<&[Row]> = charts
            .iter()
            .flat_map(|[old, new]| new.stays_not_in(old))
            .collect();
        resources.count_trained(
            removed
                .iter()
                .chain(&added)
                .map(|stay| stay.len() as u64)
                .sum(),
        );
        state = learner.update(state, &removed, &added)?;
    }
    let ancestry = contents
        .iter()
        .fold(plan.origin(resources.site, shard), Ancestry::then);
    Ok(resources
        .checkpoint_store
        .make(plan, shard, ancestry, seen, without_stays, state))
}
