//! Asks the ledger whom a list finds. [`Reach`] decides what follows from that.

use std::collections::{BTreeSet, HashSet};

use tamsin_client::shapes::{IDS_MAX, ListReach};
use tamsin_lists::respelling::respellings;
use tamsin_office::{Action, Clues, Event, Reach};
use tamsin_protocol::{Answer, Preview, Pseudonym, Query, SiteId};
use tamsin_records::PatientId;

use crate::app::App;
use crate::hospitals::label;
use crate::problem::Result;

/// This many ids of a list that matches nobody are tried under other spellings, and in so many other systems.
pub const SAMPLE_IDS: usize = 1_000;
const SYSTEMS_TRIED_MAX: usize = 16;

/// Each person may have 64 identifiers, so this bounds the memory that a count takes.
const PERSONS_AT_ONCE: usize = 10_000;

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
        let sample = &ids[..ids.len().min(SAMPLE_IDS)];
        shown.trouble = Some(reach.trouble(&clues(app, who, sample).await?));
    }
    Ok(shown)
}

async fn clues(app: &App, who: &str, sample: &[PatientId]) -> Result<Clues> {
    let mut clues = Clues::new();
    // What one id matches under another spelling may well be a stranger.
    if sample.len() < 2 {
        return Ok(clues);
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
    let tried = sample.iter().flat_map(|id| respellings(id, &common));
    let possible = tried.filter(|(_, id)| systems.objection(id).is_none());
    let (mismatches, ids): (Vec<_>, Vec<_>) = possible.unzip();
    let pseudonyms = app.site.identify_for_lookup(&ids).await?;
    let (persons, _) = app.site.preview(&pseudonyms).await?;
    let mut found = Vec::new();
    for ((mismatch, id), person) in mismatches.into_iter().zip(pseudonyms).zip(persons) {
        if person.was_held {
            *clues.entry(mismatch).or_default() += 1;
            found.push(id);
        }
    }
    if !found.is_empty() {
        let event = Event::new(Action::LookedUp, who).about(found);
        app.office
            .note(event.detail("other spellings of a list that matched nobody"));
    }
    Ok(clues)
}
