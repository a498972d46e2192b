//! Finds the records that earlier releases stored under an id with outer spaces, or under a number that
//! a program had rewritten.
//!
//! Only keyed hashes of ids are kept, so such records can be found only by trying each spelling of
//! an id that somebody names. A federation that never stored any sets `padded_id_width` to 0, and
//! `rewritten_ids` to false.

use std::collections::{BTreeMap, HashSet};

use tamsin_protocol::{Answer, Identifier, Pseudonym, Query};
use tamsin_records::{
    NotAnId, PatientId, is_padding, number_rewritten_as, paddings, rewritten_numbers,
};
use tamsin_site_rules::ClientRequest;
use tokio::task::coop::consume_budget;

use crate::identifiers::is_known;
use crate::{Error, Site};

/// The spellings of this many ids fit in one question to the hub.
const IDS_AT_ONCE: usize = 100;
/// The rewritings of this many numbers take as much room as one id's paddings.
const NUMBERS_AN_ID: usize = 20;
/// All requests together ask about this many ids at a time, which bounds their memory.
pub(crate) const IDS_IN_FLIGHT: usize = 4 * IDS_AT_ONCE;

impl Site {
    /// Refuses while the ledger may lack spellings that a hospital holds. An erasure or a link would
    /// miss those for good, since no id is kept with which to look again.
    pub async fn ensure_spellings_are_known(&self) -> Result<(), Error> {
        if self.config.padded_id_width == 0 {
            return Ok(());
        }
        match self.ask(Query::LostSpellings).await? {
            Answer::LostSpellings(sites) => match sites.first() {
                None => Ok(()),
                Some(site) => Err(Error::unavailable(format!(
                    "the ledger has lost which patients {site} holds, so ids that it stored with \
                     outer spaces would be missed; try again once it has run `tamsin recover`. If it \
                     never loaded such ids, set `padded_id_width = 0` in this site's site.toml"
                ))),
            },
            other => Err(other.into()),
        }
    }

    /// A link from each of `ids` to each other spelling of it that the ledger knows. They are pairs,
    /// because a longer list is skipped whole once any of its links has been withdrawn.
    ///
    /// A rewritten number counts only `with_numbers`, and if it is not erased itself. Operators
    /// were told to erase such ids as written and load the real ones, which a link would erase too.
    pub async fn other_spellings(
        &self,
        ids: &[PatientId],
        with_numbers: bool,
    ) -> Result<Vec<Vec<Identifier>>, Error> {
        let width = usize::from(self.config.padded_id_width);
        let mut links: Vec<Vec<Identifier>> = Vec::new();
        let seeks_numbers = with_numbers && self.config.rewritten_ids;
        if width == 0 && !seeks_numbers {
            return Ok(links);
        }
        let share = if width == 0 { NUMBERS_AN_ID } else { 1 };
        let (systems, mut found) = (self.known_systems(), HashSet::new());
        for some in ids.chunks(IDS_AT_ONCE * share) {
            let turns = some.len().div_ceil(share) as u32;
            let _turn = self.spelling_turns.acquire_many(turns).await;
            let (mut owners, mut guesses) = (Vec::new(), Vec::new());
            let slips = self.rows_with_slips(some).await?;
            let meant = (0..some.len()).filter(|row| !slips.contains(row));
            for (id, _) in meant.filter_map(|row| systems.check(&some[row]).ok()) {
                let own = Identifier {
                    pseudonym: self.pseudonym(id.system, id.value),
                    system: self.config.pseudonym_key.tag(id.system),
                };
                let padded = spellings(id.value, width).into_iter().map(|it| (it, true));
                let rewritten = seeks_numbers.then(|| rewritten_numbers(id.value));
                let rewritten = rewritten.into_iter().flatten().map(|it| (it, false));
                for (spelling, is_padded) in padded.chain(rewritten) {
                    owners.push((own, is_padded));
                    guesses.push(self.pseudonym(id.system, &spelling));
                    // This runs on the threads that serve predictions.
                    consume_budget().await;
                }
            }
            if guesses.is_empty() {
                continue;
            }
            let (persons, _) = self.preview(&guesses).await?;
            for (((own, is_padded), pseudonym), person) in
                owners.into_iter().zip(guesses).zip(persons)
            {
                let other = Identifier { pseudonym, ..own };
                let counts = is_known(&person) && (is_padded || !person.erased);
                if counts && found.insert([own.pseudonym, pseudonym]) {
                    links.push(vec![own, other]);
                }
            }
        }
        Ok(links)
    }

    /// Call this before erasing `pseudonyms` for which an earlier release may have taken the request. No
    /// id is left with which to search, so the ledger must name the hospitals that may have rewritings.
    pub async fn note_unsearched(&self, pseudonyms: &[Pseudonym]) -> Result<(), Error> {
        if !self.config.rewritten_ids || pseudonyms.iter().all(|id| id.is_stay()) {
            return Ok(());
        }
        self.done(ClientRequest::NoteUnsearched).await
    }

    /// Those of these patients who are erased, and may still be stored under a rewritten number.
    pub async fn erased_numbers(
        &self,
        patients: &BTreeMap<Pseudonym, PatientId>,
    ) -> Result<Vec<PatientId>, Error> {
        let is_number = |id: &PatientId| id.split().1.bytes().all(|byte| byte.is_ascii_digit());
        let numbers = patients
            .iter()
            .filter(|(_, id)| self.config.rewritten_ids && is_number(id));
        let (pseudonyms, ids): (Vec<Pseudonym>, Vec<_>) = numbers.unzip();
        let (persons, _) = self.preview(&pseudonyms).await?;
        let erased = std::iter::zip(ids, persons).filter(|(_, person)| person.erased);
        Ok(erased.map(|(id, _)| PatientId::clone(id)).collect())
    }

    /// Refuses a rewritten number whose erasure would take the real one along, unless `ids` names that too.
    /// Its sender may only mean to clear away the records that were stored wrongly. Returns the real numbers
    /// that are not named, and that a later link must not bring in either.
    pub async fn ensure_real_numbers_are_meant(
        &self,
        ids: &[PatientId],
    ) -> Result<Vec<Pseudonym>, Error> {
        let systems = self.known_systems();
        let (mut rewritten, mut real) = (Vec::new(), Vec::new());
        for (row, id) in ids.iter().enumerate() {
            if NotAnId::of(id.split().1) == Some(NotAnId::Rewritten)
                && let Ok((id, _)) = systems.check(id)
                && let Some(number) = number_rewritten_as(id.value)
            {
                rewritten.push(self.pseudonym(id.system, id.value));
                real.push((row, self.pseudonym(id.system, &number)));
            }
            consume_budget().await;
        }
        if rewritten.is_empty() {
            return Ok(Vec::new());
        }
        let named = HashSet::<_>::from_iter(self.identify_for_lookup(ids).await?);
        let (persons, _) = self.preview(&rewritten).await?;
        let mut unmeant = Vec::new();
        for ((row, number), person) in real.into_iter().zip(persons) {
            if person.erased || named.contains(&number) {
                continue;
            }
            let mut linked = person.linked.iter().map(|(other, _)| other.pseudonym);
            if linked.any(|other| other == number) {
                let rule = "this rewritten number is linked to the real one; to erase the patient, name \
                            the real number, and to erase only the records under this one, withdraw \
                            that link first";
                let rule = rule.into();
                return Err(Error::Identifier { row, rule });
            }
            unmeant.push(number);
        }
        Ok(unmeant)
    }
}

/// The other ways in which an export may have spelt `value`: bare, or padded to at most `width`.
fn spellings(value: &str, width: usize) -> Vec<String> {
    if width == 0 {
        return Vec::new();
    }
    let bare = value.trim_matches(is_padding);
    let all = paddings(bare, width).chain([bare.to_owned()]);
    all.filter(|spelling| spelling != value).collect()
}
