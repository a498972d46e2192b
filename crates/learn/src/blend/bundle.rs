//! How one contribution carries both the base and the members.
//!
//! The shared parts are a header, then the base's, then the members'. Those that stay at home are
//! the base's and then the members'. The header says how many parts the base has in each list, and how
//! many shards the hospital has. It then gives its member's score if that has one, and the hospital's scarcity of
//! sepsis if it has any. Members keep their own parts, so dropping one sends no other again.
//!
//! A hospital that does not contribute keeps the header at home too, as its first part there. The
//! others then count none of its shards.

use tamsin_protocol::{Part, Parts, Score};

use super::Scarcity;
use crate::Error;
use crate::ensemble::read_member;

/// One hospital's share in a blended model.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bundle {
    /// What the base's tally gave.
    pub base: Parts,
    /// What the members' tally gave: an [`Member`](crate::ensemble::Member) for each shard.
    pub members: Parts,
    /// How many members there would be if every shard were in service.
    pub shards: u32,
    /// What the members' tally gave as their score. It goes when they do.
    pub score: Option<Score>,
    /// Nothing if the base has seen enough sepsis.
    pub scarcity: Option<Scarcity>,
}

impl Bundle {
    /// The parts of the contribution. A hospital that has nothing to say has none.
    pub fn pack(self) -> Parts {
        let Self { base, members, .. } = self;
        if base == Parts::default() && members == Parts::default() {
            return Parts::default();
        }
        let count = |parts: &[Part]| u8::try_from(parts.len()).expect("a base has few parts");
        let counts = [count(&base.shared), count(&base.home)];
        let score = self.score.map(Score::to_bytes).unwrap_or_default();
        let mut header = [&counts[..], &self.shards.to_le_bytes(), &score].concat();
        header.extend(self.scarcity.into_iter().flat_map(Scarcity::to_bytes));
        let header = Part::new(header);
        let mut parts = Parts {
            shared: [base.shared, members.shared].concat(),
            home: [base.home, members.home].concat(),
        };
        match parts.shared.is_empty() {
            true => parts.home.insert(0, header),
            false => parts.shared.insert(0, header),
        }
        parts
    }

    /// As if the hospital had never had this shard.
    pub fn without_shard(mut self, shard: u32) -> Self {
        let is_other = |part: &Part| read_member(part).is_ok_and(|it| it.shard != shard);
        self.members.shared.retain(is_other);
        self.members.home.retain(is_other);
        self.shards = self.shards.saturating_sub(1);
        self
    }

    /// The shared parts of a contribution, less the members'. Parts that are no bundle stay as they
    /// are, to be refused when they are combined.
    pub fn shared_base(shared: &[Part]) -> &[Part] {
        let members = View::of(shared).ok().flatten().map(|view| view.members);
        &shared[..shared.len() - members.map_or(0, <[Part]>::len)]
    }

    /// What was packed, unless that was nothing.
    pub fn unpack(parts: &Parts) -> Option<Self> {
        let (headed, home) = match parts.shared.is_empty() {
            true => parts.home.split_at_checked(1)?,
            false => (&parts.shared[..], &parts.home[..]),
        };
        let view = View::of(headed).ok()??;
        let (base_home, members_home) = home.split_at_checked(view.base_home)?;
        let parts = |shared: &[Part], home: &[Part]| Parts {
            shared: shared.to_vec(),
            home: home.to_vec(),
        };
        Some(Self {
            base: parts(view.base, base_home),
            members: parts(view.members, members_home),
            shards: view.shards,
            score: view.score,
            scarcity: view.scarcity,
        })
    }
}

/// What another hospital gets of a [`Bundle`].
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub base: &'a [Part],
    pub members: &'a [Part],
    pub shards: u32,
    pub score: Option<Score>,
    pub scarcity: Option<Scarcity>,
    base_home: usize,
}

impl<'a> View<'a> {
    /// Nothing for a hospital that has nothing to say.
    pub fn of(shared: &'a [Part]) -> Result<Option<Self>, Error> {
        let Some((header, rest)) = shared.split_first() else {
            return Ok(None);
        };
        let malformed = || Error::Malformed("contribution: its header does not fit it".into());
        let &[base_shared, base_home, a, b, c, d, ref rest_of_header @ ..] = &header.bytes()[..]
        else {
            return Err(malformed());
        };
        // A scarcity is too short to pass for a score.
        let (score, after_score) = match Score::take_from(rest_of_header) {
            Some((score, after_score)) => (Some(score), after_score),
            None => (None, rest_of_header),
        };
        let scarcity = match after_score.try_into() {
            Ok(bytes) => Some(Scarcity::from_bytes(bytes)),
            Err(_) if after_score.is_empty() => None,
            Err(_) => return Err(malformed()),
        };
        let (base, members) = (rest.split_at_checked(base_shared.into())).ok_or_else(malformed)?;
        Ok(Some(Self {
            base,
            members,
            shards: u32::from_le_bytes([a, b, c, d]),
            score,
            scarcity,
            base_home: base_home.into(),
        }))
    }
}
