//! A site's roster as the ledger has it, set against what its disk has.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_transparency::{Hash, Roster};

use super::Disk;
use crate::{Holding, Listing, Seal, SiteId, Token};

/// Built afresh from each welcome, because the disk may have been swapped since the last.
pub(super) struct Holdings {
    secret: [u8; 32],
    roster: Roster,
    /// Tokens that the ledger has told this site are erased.
    erased: BTreeSet<Token>,
    /// Duties whose attestation is not in the ledger yet.
    owed: BTreeSet<Token>,
    /// Those of them whose attestation is on its way.
    attesting: BTreeSet<Token>,
    confirmed: BTreeMap<Token, Holding>,
    /// Patients of whom the disk may have less than was confirmed. Only the disk can clear one, because
    /// news of loads and of damage arrives in any order.
    doubted: BTreeSet<Token>,
}

/// What a welcome leaves to be done.
#[derive(Default)]
pub(super) struct Arrears {
    /// Duties, and erased patients that came back with an old disk.
    pub(super) to_erase: Vec<Token>,
    /// Patients long gone, of whom the disk need keep no note.
    pub(super) attested: Vec<Token>,
    /// Loads that reached the disk but not the ledger.
    pub(super) unconfirmed: Vec<(Token, Holding)>,
}

impl Holdings {
    pub(super) fn reconcile(
        site: SiteId,
        secret: [u8; 32],
        listings: &[(Token, Listing)],
        disk: Vec<(Token, Holding)>,
    ) -> (Self, Arrears) {
        let mut disk: BTreeMap<Token, Holding> = disk.into_iter().collect();
        let mut roster = Roster::new(site.0);
        roster.extend(&listings.iter().map(|(token, _)| token.0).collect::<Vec<_>>());
        let (erased, owed, attesting, confirmed, doubted) = Default::default();
        let mut this = Self { secret, roster, erased, owed, attesting, confirmed, doubted };
        let mut arrears = Arrears::default();
        for &(token, listing) in listings {
            let held = disk.remove(&token);
            if let Listing::Held(seal) = listing {
                let confirmed = seal.map(|seal| seal.open(&secret));
                this.confirmed.extend(confirmed.map(|confirmed| (token, confirmed)));
                if this.lacks(token, held) {
                    this.doubted.insert(token);
                }
                arrears.unconfirmed.extend(held.map(|held| (token, held)));
                continue;
            }
            this.erased.insert(token);
            this.owed.extend((listing == Listing::Owed).then_some(token));
            let list = if listing == Listing::Owed || held.is_some() {
                &mut arrears.to_erase
            } else {
                &mut arrears.attested
            };
            list.push(token);
        }
        (this, arrears)
    }

    /// Whether the ledger has told this site nothing about `token`.
    pub(super) fn is_unknown(&self, token: Token) -> bool {
        !self.roster.contains(&token.0) && !self.erased.contains(&token)
    }

    pub(super) fn root(&self) -> Hash {
        self.roster.root()
    }

    pub(super) fn root_with(&self, tokens: &[Token]) -> Hash {
        self.roster.root_with(&tokens.iter().map(|token| token.0).collect::<Vec<_>>())
    }

    pub(super) fn enrol(&mut self, tokens: &[Token]) {
        self.roster.extend(&tokens.iter().map(|token| token.0).collect::<Vec<_>>());
    }

    /// The ledger would not enrol `tokens`, because they are erased.
    pub(super) fn refuse(&mut self, tokens: &[Token]) {
        self.erased.extend(tokens);
    }

    /// Those of `tokens` whose records may be written, each with what was last confirmed.
    pub(super) fn enrolled(&self, tokens: &[Token]) -> Vec<(Token, Option<Holding>)> {
        let allowed =
            tokens.iter().filter(|token| self.roster.contains(&token.0) && !self.erased.contains(token));
        allowed.map(|&token| (token, self.confirmed.get(&token).copied())).collect()
    }

    /// Notes what the disk now holds, and returns the part that is news to the ledger.
    pub(super) fn confirm(&mut self, holdings: &[(Token, Holding)]) -> Vec<(Token, Seal)> {
        let mut seals = Vec::new();
        for &(token, holding) in holdings.iter().filter(|(token, _)| !self.erased.contains(token)) {
            let confirmed = self.confirmed.get(&token).copied().unwrap_or_default();
            self.doubted.insert(token);
            if holding.supersedes(&confirmed) {
                self.confirmed.insert(token, holding);
                seals.push((token, holding.seal(&self.secret)));
            }
        }
        seals
    }

    pub(super) fn owe(&mut self, token: Token) {
        self.erased.insert(token);
        self.owed.insert(token);
        self.confirmed.remove(&token);
    }

    pub(super) fn is_owed(&self, token: Token) -> bool {
        self.owed.contains(&token)
    }

    /// Returns whether this session has yet to attest for `token`. The hub takes a second time for a lie.
    pub(super) fn attest(&mut self, token: Token) -> bool {
        self.attesting.insert(token)
    }

    pub(super) fn discharge(&mut self, token: Token) {
        self.owed.remove(&token);
        self.attesting.remove(&token);
    }

    pub(super) fn owes_nothing(&self) -> bool {
        self.owed.is_empty()
    }

    pub(super) fn doubt(&mut self, tokens: Vec<Token>) {
        self.doubted.extend(tokens);
    }

    /// Clears doubts up to the first that is founded, so that asking often costs little.
    pub(super) fn lacks_records(&mut self, disk: &dyn Disk) -> bool {
        while let Some(&token) = self.doubted.first() {
            if self.lacks(token, disk.holding(token)) {
                return true;
            }
            self.doubted.pop_first();
        }
        false
    }

    /// Every patient of whom the disk, which has `held`, lacks something.
    pub(super) fn missing(&self, held: impl Fn(Token) -> Option<Holding>) -> BTreeSet<Token> {
        self.doubted.iter().copied().filter(|&token| self.lacks(token, held(token))).collect()
    }

    /// The same patients, each with what was confirmed.
    pub(super) fn losses(&self, disk: &dyn Disk) -> Vec<(Token, Seal)> {
        let missing = self.missing(|token| disk.holding(token));
        missing.into_iter().map(|token| (token, self.confirmed[&token].seal(&self.secret))).collect()
    }

    fn lacks(&self, token: Token, held: Option<Holding>) -> bool {
        self.confirmed.get(&token).is_some_and(|confirmed| held.unwrap_or_default().lacks(confirmed))
    }
}
