//! Whether a registry's list matches the hospitals' patients as it is written.

use std::collections::HashSet;

use tamsin_client::shapes::{IDS_MAX, ListReach};
use tamsin_office::{Mismatch, Reach, trouble_of_part};
use tamsin_protocol::Pseudonym;

use super::reading::{Comparison, FEW_DEPARTURES};
use super::sending::Taking;
use crate::app::App;
use crate::problem::Result;
use crate::reach::{self, Respelling};

/// Whom a list's new patients find, with any trouble of the whole list.
pub struct Matching {
    /// It has the trouble even if the sender has allowed that, since an approver must see it too.
    pub reach: ListReach,
    /// Some ids that show the trouble. It lasts while the registry's list has any of them.
    pub suspects: Vec<Pseudonym>,
}

impl Matching {
    pub async fn of(taking: &Taking, list: &Comparison, reach: &mut Reach) -> Result<Self> {
        let (app, who) = (&taking.app, &taking.who);
        let last_list = app.office.registry_list(&taking.registry);
        let last_list = last_list.unwrap_or_default();
        let stayed = last_list.difference(&list.left).copied();
        if reach.is_unmatched() && count_held(app, stayed, 1).await? > 0 {
            reach.add_earlier_match();
        }
        let (pseudonyms, ids): (Vec<_>, Vec<_>) = list.sample.iter().cloned().unzip();
        let mut shown = reach::shown(app, who, reach, &ids).await?;
        if shown.trouble.is_some() {
            let (reach, suspects) = (shown, pseudonyms);
            return Ok(Self { reach, suspects });
        }

        // Unknown ids are ordinary, so only those count that lead to a patient under another spelling.
        let (pseudonyms, ids): (Vec<_>, Vec<_>) = list.doubtful.iter().cloned().unzip();
        let (persons, _) = app.site.preview(&pseudonyms).await?;
        let unknown = pseudonyms.into_iter().zip(ids).zip(persons);
        let unknown = unknown.filter_map(|(id, person)| (!person.was_held).then_some(id));
        let (pseudonyms, ids): (Vec<_>, Vec<_>) = unknown.unzip();
        let mut matches = reach::respell(app, &ids).await?;
        matches.retain(
            |Respelling {
                 mismatch, person, ..
             }| {
                // A list whose new ids match in part lacks no heading.
                let is_possible =
                    !(matches!(mismatch, Mismatch::System(_)) && reach.has_new_match());
                is_possible && !person.erased && person.holders > 0
            },
        );
        // A patient whom the list also has under the right spelling is not missed.
        let mut missed = HashSet::<_>::from_iter(matches.iter().map(|each| each.pseudonym));
        missed.retain(|id| !last_list.contains(id) || list.left.contains(id));
        if !missed.is_empty() {
            let joined = list.joined.iter().flat_map(|some| &some.pseudonyms);
            joined.for_each(|id| _ = missed.remove(id));
        }
        matches.retain(|each| missed.contains(&each.pseudonym));
        shown.trouble = trouble_of_part(&reach::clues(app, who, &matches));
        shown.is_partly_unmatched = shown.trouble.is_some();
        Ok(Self {
            reach: shown,
            suspects: matches.iter().map(|each| pseudonyms[each.place]).collect(),
        })
    }

    /// The reach as the sender is shown it.
    pub fn shown(&self, taking: &Taking) -> ListReach {
        let mut shown = self.reach.clone();
        if taking.allows_unmatched {
            (shown.trouble, shown.is_partly_unmatched) = (None, false);
        }
        shown
    }
}

/// Whether a list lacks most of the last one only because it mends ids that matched nobody.
pub async fn is_mended(taking: &Taking, list: &Comparison) -> Result<bool> {
    let (app, left) = (&taking.app, list.left.iter().copied());
    Ok(app.office.suspects(&taking.registry).is_some()
        && count_held(app, left, FEW_DEPARTURES + 1).await? <= FEW_DEPARTURES)
}

/// How many of `ids` a hospital holds or has held. It may stop counting once it has `enough`.
async fn count_held(
    app: &App,
    mut ids: impl Iterator<Item = Pseudonym>,
    enough: usize,
) -> Result<usize> {
    let mut held = 0;
    while held < enough {
        let some = Vec::from_iter(ids.by_ref().take(IDS_MAX));
        if some.is_empty() {
            break;
        }
        let (persons, _) = app.site.preview(&some).await?;
        held += persons.iter().filter(|person| person.was_held).count();
    }
    Ok(held)
}
