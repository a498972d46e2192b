//! A set of tokens under one hash, from which both presence and absence can be proven.
//!
//! The commitment is a binary trie on the tokens' bits, cut short wherever one token or none is left.
//! A token has one possible path, so no root can prove it both present and absent.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::hash::{Hash, leaf_hash, node_hash};

type Token = [u8; 16];

/// Subtrees up to this size keep only their tokens and root. That trades hashing for memory, and has
/// no effect on the commitment.
const BUCKET_TOKENS: usize = 16;

/// The tokens that one site has enrolled. Clones share their memory, and cost nothing.
///
/// It is stored with its hashes, which are not checked on reading: read only what this node wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    site: u16,
    top: Arc<Node>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Node {
    hash: Hash,
    len: usize,
    below: Below,
}

#[derive(Debug, Serialize, Deserialize)]
enum Below {
    /// In order.
    Bucket(Box<[Token]>),
    Fork([Arc<Node>; 2]),
}

/// The path that a token takes through a roster, and what lies at its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterProof {
    /// The subtrees passed by, from the top down.
    pub path: Vec<Hash>,
    /// The blinded token at the end, if there is one.
    pub end: Option<Hash>,
}

impl Roster {
    /// The empty roster of `site`, whose root is [`Hash::EMPTY`].
    pub fn new(site: u16) -> Self {
        Self { site, top: Node::new(site, &[], 0) }
    }

    /// Whether the token is enrolled.
    pub fn contains(&self, token: &Token) -> bool {
        self.bucket(token, |_| ()).contains(token)
    }

    /// The tokens, in order.
    pub fn iter(&self) -> impl Iterator<Item = &Token> {
        let mut pending = vec![&*self.top];
        let buckets = std::iter::from_fn(move || {
            loop {
                match &pending.pop()?.below {
                    Below::Bucket(tokens) => return Some(tokens),
                    Below::Fork([zeros, ones]) => pending.extend([&**ones, &**zeros]),
                }
            }
        });
        buckets.flatten()
    }

    /// How many tokens.
    pub fn len(&self) -> usize {
        self.top.len
    }

    /// Whether there are no tokens.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The commitment. It depends on the set, not on the order of enrolment.
    pub fn root(&self) -> Hash {
        self.top.hash
    }

    /// The commitment that enrolling `tokens` would give.
    pub fn root_with(&self, tokens: &[Token]) -> Hash {
        let mut roster = self.clone();
        roster.extend(tokens);
        roster.root()
    }

    /// Enrols `tokens`, which may repeat or be enrolled already.
    pub fn extend(&mut self, tokens: &[Token]) {
        self.top = self.top.with(self.site, &ordered(tokens.to_vec()), 0);
    }

    /// Proves that the token is enrolled, or that it is not.
    pub fn prove(&self, token: &Token) -> RosterProof {
        let mut path = Vec::new();
        let mut rest = self.bucket(token, |passed| path.push(passed));
        while rest.len() > 1 {
            let depth = path.len();
            let (halves, side) = (split(rest, depth), bit(token, depth));
            path.push(subtree(self.site, halves[1 - side], depth + 1));
            rest = halves[side];
        }
        RosterProof { path, end: rest.first().map(|token| blind(self.site, token)) }
    }

    /// Finds the bucket where `token` belongs, and tells `pass` of each subtree passed by.
    fn bucket(&self, token: &Token, mut pass: impl FnMut(Hash)) -> &[Token] {
        let (mut node, mut depth) = (&self.top, 0);
        loop {
            match &node.below {
                Below::Bucket(tokens) => return tokens,
                Below::Fork(halves) => {
                    let side = bit(token, depth);
                    pass(halves[1 - side].hash);
                    (node, depth) = (&halves[side], depth + 1);
                }
            }
        }
    }
}

impl RosterProof {
    /// Whether the roster of `site` with this `root` has the token; `None` if the proof shows neither.
    pub fn verify(&self, site: u16, token: &Token, root: Hash) -> Option<bool> {
        if self.path.len() > 8 * size_of::<Token>() {
            return None;
        }
        let end = self.end.map_or(Hash::EMPTY, |blinded| leaf_hash(&blinded.0));
        let top = self.path.iter().enumerate().rfold(end, |hash, (depth, &passed)| {
            if bit(token, depth) == 0 { node_hash(hash, passed) } else { node_hash(passed, hash) }
        });
        (top == root).then(|| self.end == Some(blind(site, token)))
    }
}

impl Node {
    fn new(site: u16, tokens: &[Token], depth: usize) -> Arc<Self> {
        if tokens.len() > BUCKET_TOKENS {
            return Self::fork(split(tokens, depth).map(|half| Self::new(site, half, depth + 1)));
        }
        let hash = subtree(site, tokens, depth);
        Arc::new(Self { hash, len: tokens.len(), below: Below::Bucket(tokens.into()) })
    }

    fn fork(halves: [Arc<Self>; 2]) -> Arc<Self> {
        let [zeros, ones] = &halves;
        let (hash, len) = (node_hash(zeros.hash, ones.hash), zeros.len + ones.len);
        Arc::new(Self { hash, len, below: Below::Fork(halves) })
    }

    /// Copies only the paths that the ordered tokens `added` take.
    fn with(self: &Arc<Self>, site: u16, added: &[Token], depth: usize) -> Arc<Self> {
        match &self.below {
            _ if added.is_empty() => Arc::clone(self),
            Below::Bucket(tokens) => Self::new(site, &ordered([tokens, added].concat()), depth),
            Below::Fork(halves) => {
                let added = split(added, depth);
                Self::fork([0, 1].map(|side| halves[side].with(site, added[side], depth + 1)))
            }
        }
    }
}

/// Hides a token, differently at each site, so that proofs cannot link a patient across hospitals.
fn blind(site: u16, token: &Token) -> Hash {
    Hash::of(&[b"tamsin roster 1", &site.to_be_bytes(), token])
}

fn subtree(site: u16, tokens: &[Token], depth: usize) -> Hash {
    match tokens {
        [] => Hash::EMPTY,
        [token] => leaf_hash(&blind(site, token).0),
        _ => {
            let [zeros, ones] = split(tokens, depth).map(|half| subtree(site, half, depth + 1));
            node_hash(zeros, ones)
        }
    }
}

fn bit(token: &Token, depth: usize) -> usize {
    usize::from(token[depth / 8] >> (7 - depth % 8) & 1)
}

/// Divides ordered tokens, which agree on all bits before `depth`, by that bit.
fn split(tokens: &[Token], depth: usize) -> [&[Token]; 2] {
    tokens.split_at(tokens.partition_point(|token| bit(token, depth) == 0)).into()
}

fn ordered(mut tokens: Vec<Token>) -> Vec<Token> {
    tokens.sort_unstable();
    tokens.dedup();
    tokens
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Half are spread like real tokens; half share all but their last bits.
    fn tokens(count: u128) -> Vec<Token> {
        let spread = |number: u128| number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        (0..count)
            .map(|number| if number % 2 == 0 { spread(number) } else { number / 2 + 1 }.to_be_bytes())
            .collect()
    }

    #[test]
    fn the_root_depends_on_the_set_alone() {
        let (tokens, mut roster) = (tokens(300), Roster::new(7));
        let expected = roster.root_with(&tokens);
        for batch in tokens.rchunks(7) {
            roster.extend(batch);
            roster.extend(&batch[..1]);
        }
        assert_eq!((roster.root(), roster.len()), (expected, 300));
        assert_eq!(expected, subtree(7, &ordered(tokens.clone()), 0));
        assert_eq!(roster.iter().copied().collect::<Vec<_>>(), ordered(tokens));
        let stored: Roster = postcard::from_bytes(&postcard::to_stdvec(&roster).unwrap()).unwrap();
        assert_eq!(stored.root(), expected);
    }

    #[test]
    fn presence_and_absence_are_both_proven() {
        let tokens = tokens(200);
        for enrolled in [0, 1, 2, 17, 150] {
            let mut roster = Roster::new(7);
            roster.extend(&tokens[..enrolled]);
            for (index, token) in tokens.iter().enumerate() {
                assert_eq!(roster.contains(token), index < enrolled);
                assert_eq!(roster.prove(token).verify(7, token, roster.root()), Some(index < enrolled));
            }
        }
    }

    #[test]
    fn an_enrolled_token_cannot_be_shown_absent() {
        let (tokens, mut roster) = (tokens(60), Roster::new(7));
        roster.extend(&tokens[..40]);
        for token in &tokens[..40] {
            for other in &tokens {
                assert_ne!(roster.prove(other).verify(7, token, roster.root()), Some(false));
            }
            // Stopping early, and passing the subtree off as somebody else's leaf.
            let forged = RosterProof { path: Vec::new(), end: Some(roster.root()) };
            assert_eq!(forged.verify(7, token, roster.root()), None);
        }
    }
}
