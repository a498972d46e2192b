//! Asks the ledger whom a list finds. [`Reach`] decides what follows from that.

use std::collections::{BTreeSet, HashSet};

use tamsin_client::shapes::{IDS_MAX, ListReach, Registry};
use tamsin_lists::respelling::respellings;
use tamsin_office::{Action, Clues, Event, List, Mismatch, Reach};
use tamsin_protocol::{Answer, Preview, Pseudonym, Query, SiteId};
use tamsin_records::PatientId;

use crate::app::App;
use crate::hospitals::label;
use crate::problem::Result;

/// This many ids of a list that matches nobody are tried under other spellings, and in so many other systems.
pub const SAMPLE_IDS: usize = 1_000;
const SYSTEMS_TRIED_MAX: usize = 16;

/// Each person may have 64 identifiers, so this bounds the memory that a count takes.
pub const PERSONS_AT_ONCE: usize = 10_000;

/// Counts a list, a part at a time.
#[derive(Default)]
pub struct Counter {
    reach: Reach,
    /// Two ids of a list may lead to one chart.
    counted: HashSet<Pseudonym>,
}

impl Counter {
    /// Adds the identifiers that were `asked` for, of which `persons` are the previews.
    pub async fn add(&mut self, app: &App, asked: &[Pseudonym], persons: &[Preview]) -> Result<()> {
        let mut charts = Vec::new();
        for (&id, person) in asked.iter().zip(persons) {
            if self.reach.add_id(person) {
                charts.push(id);
                // These would leave the model too.
                charts.extend(&person.waiting);
                charts.extend(person.linked.iter().map(|(other, _)| other.pseudonym));
            }
        }
        charts.retain(|&id| self.counted.insert(id));
        for some in charts.chunks(IDS_MAX) {
            match app.site.ask(Query::Holders(some.to_vec())).await? {
                Answer::Holders(holders) => {
                    let sites = holders.into_iter().flatten();
                    sites.for_each(|site| self.reach.add_chart(site));
                }
                other => return Err(other.into()),
            }
        }
        Ok(())
    }

    /// Adds `ids`. Unless they `were_reviewed`, which links them to their old spellings, it looks for those too.
    pub async fn add_ids(
        &mut self,
        app: &App,
        ids: &[PatientId],
        were_reviewed: bool,
    ) -> Result<()> {
        let mut asked = app.site.identify_for_lookup(ids).await?;
        if !were_reviewed {
            let spellings = app.site.other_spellings(ids, true).await?;
            asked.extend(spellings.iter().map(|pair| pair[1].pseudonym));
        }
        for some in asked.chunks(PERSONS_AT_ONCE) {
            let (persons, _) = app.site.preview(some).await?;
            self.add(app, some, &persons).await?;
        }
        Ok(())
    }

    /// Sets the counts against the hospitals' sizes.
    pub async fn finish(self, app: &App) -> Result<Reach> {
        let Self { mut reach, .. } = self;
        let hospitals = match app.site.ask(Query::Network).await? {
            Answer::Network(network) => network.sites,
            other => return Err(other.into()),
        };
        // Until a ledger has been lost, an unknown roster is that of a hospital which has yet to load anybody.
        let head = app.site.with_rules(|rules| rules.head()).await?;
        let was_recovered = head.is_none_or(|signed| signed.head.epoch > 0);
        for each in hospitals {
            let may_be_lost = was_recovered && !each.roster_known && !each.unheard;
            reach.set_patients(each.site, each.patients, may_be_lost);
        }
        Ok(reach)
    }
}

/// The reach of a list that has only one part.
pub async fn of(app: &App, asked: &[Pseudonym], persons: &[Preview]) -> Result<Reach> {
    let mut counter = Counter::default();
    counter.add(app, asked, persons).await?;
    counter.finish(app).await
}

/// What gives each hospital's name and code.
pub async fn labels(app: &App) -> Result<impl Fn(SiteId) -> String + use<>> {
    let hospitals = app.site.names().await?;
    Ok(move |site| label(site, &hospitals))
}

/// `reach` as `who` is shown it. If it is unmatched, the first of the list's `ids` help to say why.
pub async fn shown(app: &App, who: &str, reach: &Reach, ids: &[PatientId]) -> Result<ListReach> {
    let mut shown = reach.shown(app.site.config().id, labels(app).await?);
    if reach.is_unmatched() {
        let mut matches = respell(app, &ids[..ids.len().min(SAMPLE_IDS)]).await?;
        matches.retain(|each| each.person.was_held);
        shown.trouble = Some(reach.trouble(&clues(app, who, &matches)));
    }
    Ok(shown)
}

/// Whom the `list` of the draft `id` finds now, with the trouble that its sender was shown.
pub async fn of_draft(app: &App, id: &str, list: &List) -> Result<ListReach> {
    let asked = list.patients.asked();
    let reach = of(app, asked, &app.site.preview(asked).await?.0).await?;
    let mut shown = reach.shown(app.site.config().id, labels(app).await?);
    let sent = app.office.reach_of(list).unwrap_or_default();
    // Patients may have been loaded since it matched nobody.
    let still_stands = reach.is_unmatched() || sent.held + sent.known > 0;
    // A registry's draft may have only some of its list, of which the rest may well match.
    let is_part =
        |it: &Registry| it.drafts.iter().any(|own| own == id) && it.listed > asked.len() as u64;
    if sent.trouble.is_some() && still_stands {
        (shown.trouble, shown.is_partly_unmatched) = (sent.trouble, sent.is_partly_unmatched);
    } else if reach.is_unmatched() && !app.office.registries().iter().any(is_part) {
        shown.trouble = Some(reach.trouble(&Clues::new()));
    }
    Ok(shown)
}

/// The same for a list that is being approved, if its sender had it counted. That may be days ago.
pub async fn counted_again(app: &App, id: &str, list: &List) -> Result<Option<ListReach>> {
    match app.office.reach_of(list) {
        Some(_) => of_draft(app, id, list).await.map(Some),
        None => Ok(None),
    }
}

/// Another spelling of an id of a list, and whom that finds.
pub struct Respelling {
    /// The place of the id among those that were tried.
    pub place: usize,
    pub mismatch: Mismatch,
    pub pseudonym: Pseudonym,
    pub person: Preview,
}

/// Every other spelling of each id of the `sample`.
pub async fn respell(app: &App, sample: &[PatientId]) -> Result<Vec<Respelling>> {
    // What one id matches under another spelling may well be a stranger.
    if sample.len() < 2 {
        return Ok(Vec::new());
    }
    // So may the same number at another hospital.
    let systems = app.site.known_systems();
    let is_common = |name: &&str| {
        let id = PatientId::new(format!("{name}|1"));
        id.is_some_and(|id| {
            systems
                .owner(&id)
                .is_some_and(|(_, hospital)| hospital.is_none())
        })
    };
    let common = BTreeSet::from_iter(
        systems
            .meanings()
            .map(|(_, system)| system)
            .filter(is_common),
    );
    let common = Vec::from_iter(common.into_iter().take(SYSTEMS_TRIED_MAX));
    let (mut sources, mut ids) = (Vec::new(), Vec::new());
    for (place, id) in sample.iter().enumerate() {
        for (mismatch, other) in respellings(id, &common) {
            if systems.objection(&other).is_none() {
                sources.push((place, mismatch));
                ids.push(other);
            }
        }
    }
    let pseudonyms = app.site.identify_for_lookup(&ids).await?;
    let (persons, _) = app.site.preview(&pseudonyms).await?;
    let tried = sources.into_iter().zip(pseudonyms).zip(persons);
    let respelling = |(((place, mismatch), pseudonym), person)| Respelling {
        place,
        mismatch,
        pseudonym,
        person,
    };
    Ok(tried.map(respelling).collect())
}

/// Counts these `matches`. They tell `who` that somebody is held, so the audit trail notes them.
pub fn clues(app: &App, who: &str, matches: &[Respelling]) -> Clues {
    let mut clues = Clues::new();
    for each in matches {
        *clues.entry(each.mismatch.clone()).or_default() += 1;
    }
    if !matches.is_empty() {
        let found = matches.iter().map(|each| each.pseudonym).collect();
        let event = Event::new(Action::LookedUp, who).about(found);
        app.office
            .note(event.detail("other spellings of a list that matched nobody"));
    }
    clues
}
