//! Tells a site which numbers the Patients of a FHIR export carry, and its answers in the export's lines.

use std::collections::BTreeSet;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use tamsin_client::shapes::{Chart, Charts, IDS_MAX, Systems as KnownSystems, Timestamp};
use tamsin_client::{Client, retry_change};
use tamsin_fhir::{Export, Identifier, Identity, Naming};
use tamsin_protocol::PERSON_IDENTIFIERS_MAX;
use tamsin_records::PatientId;
use tamsin_site::Checker;

use super::fhir::is_ambiguous;
use crate::exit::Exit;
use crate::linking::{blame, forms};
use crate::target::PATIENCE;

/// However many ids each has, this many charts fit in one request.
const REQUEST_CHARTS: usize = IDS_MAX / PERSON_IDENTIFIERS_MAX;

const PLACES_SHOWN: usize = 20;

/// The file and the line of a Patient, for a message.
pub fn place(identity: &Identity) -> String {
    format!("{}, line {}", identity.path.display(), identity.line)
}

/// The first few of `places`, each on a line of its own.
pub fn listed(places: &[String]) -> String {
    String::from_iter(
        places
            .iter()
            .take(PLACES_SHOWN)
            .flat_map(|place| ["\n  ", place]),
    )
}

/// An id as a site takes it. One in the system of `Patient.id` is spelt as the records are.
pub fn spelt(system: &str, value: &str, naming: &Naming) -> String {
    match &naming.given_id_system {
        _ if system != naming.id_system() => format!("{system}|{value}"),
        Some(given) => format!("{given}|{value}"),
        None if value.contains('|') => format!("{system}|{value}"),
        None => value.into(),
    }
}

fn has_numbers(chart: &Chart) -> bool {
    !chart.numbers.is_empty() || !chart.merged.is_empty()
}

/// The charts of an export, ready to send.
pub struct Assertions<'a> {
    identities: Vec<&'a Identity>,
    /// One for each of `identities`.
    charts: Vec<Chart>,
    systems: BTreeSet<&'a str>,
}

impl<'a> Assertions<'a> {
    /// Refuses what the site would refuse only after it had taken the charts before it. A chart
    /// without a time has that of `as_of`, if the last export has it.
    pub fn new(
        export: &'a Export,
        as_of: Option<Timestamp>,
        naming: &'a Naming,
        known: &KnownSystems,
    ) -> Result<Self> {
        let (identities, forms) = (&export.identities, forms(known));
        let names = known.declared.iter().map(|declared| declared.name.as_str());
        let ambiguous = Vec::from_iter(names.filter(|name| is_ambiguous(name, known)));
        let mut systems = BTreeSet::new();
        let mut spell = |system: &'a str, value: &str| {
            ensure!(
                !ambiguous.contains(&system),
                "the name {system} was given two meanings while the ledger was lost; say which \
                 with `--system {system}=OURS`"
            );
            let forms = forms.get(system).map_or(&[][..], Vec::as_slice);
            if let Some(rule) = Checker::broken_rules(forms, value) {
                bail!("an id of the system {system} must {rule}");
            }
            let id = spelt(system, value, naming);
            ensure!(PatientId::new(id.clone()).is_some(), "an id is too long");
            systems.insert(system);
            Ok(id)
        };
        let mut chart = |identity: &'a Identity| {
            let id = spell(naming.id_system(), &identity.id)?;
            let mut spell = |id: &'a Identifier| spell(&id.system, &id.value);
            let count = 1 + identity.same_as.len() + identity.identifiers.len();
            ensure!(
                count <= PERSON_IDENTIFIERS_MAX,
                "{count} identifiers are too many for one person"
            );
            let updated = identity.updated.map(SystemTime::from);
            // The flag may be meant for the labels alone, beside an export that is much older.
            let assumed = as_of.filter(|_| export.last_patients.contains(&identity.id));
            Ok(Chart {
                id,
                numbers: identity
                    .identifiers
                    .iter()
                    .map(&mut spell)
                    .collect::<Result<_>>()?,
                merged: identity
                    .same_as
                    .iter()
                    .map(&mut spell)
                    .collect::<Result<_>>()?,
                // Nothing can lie under a former number that no site would take.
                former: identity
                    .former
                    .iter()
                    .flat_map(spell)
                    .take(PERSON_IDENTIFIERS_MAX - count)
                    .collect(),
                birth_date: identity.birth_date.clone(),
                sex: identity.sex.clone(),
                birth_order: identity.birth_order,
                updated_at: updated.map(Timestamp::from).or(assumed),
                is_time_assumed: as_of.is_some() && updated.is_none(),
            })
        };
        let charts = identities
            .iter()
            .map(|identity| chart(identity).with_context(|| place(identity)));
        let charts: Vec<Chart> = charts.collect::<Result<_>>()?;
        Ok(Self {
            identities: identities.iter().collect(),
            charts,
            systems,
        })
    }

    /// The systems that their ids are in.
    pub fn systems(&self) -> impl Iterator<Item = String> {
        self.systems.iter().map(|&system| system.into())
    }

    /// Returns once all are durable. The inner result fails with code 4 if a person must look at some.
    pub async fn send(self, site: &Client) -> Result<Result<()>> {
        let is_undated = |chart: &&Chart| {
            chart.is_time_assumed && chart.updated_at.is_none() && has_numbers(chart)
        };
        if let count @ 1.. = self.charts.iter().filter(is_undated).count() {
            eprintln!(
                "--as-of does not date {count} Patients, since the last export lacks them, and each file \
                 that you name is an export. If the files are one export, name their folder."
            );
        }
        let mut drafts = BTreeSet::new();
        let (mut withdrawn, mut crowded, mut still_linked) = (Vec::new(), Vec::new(), Vec::new());
        for (charts, identities) in self
            .charts
            .chunks(REQUEST_CHARTS)
            .zip(self.identities.chunks(REQUEST_CHARTS))
        {
            let place_of = |row: u64| {
                identities
                    .get((row as usize).checked_sub(1)?)
                    .copied()
                    .map(place)
            };
            let request = Charts {
                charts: charts.to_vec(),
            };
            let reply = retry_change(PATIENCE, || site.assert_charts(&request)).await;
            let reply = reply.map_err(|error| blame(error, place_of))?;
            drafts.extend(reply.drafts);
            withdrawn.extend(reply.withdrawn.into_iter().filter_map(place_of));
            crowded.extend(reply.crowded.into_iter().filter_map(place_of));
            still_linked.extend(reply.still_linked.into_iter().filter_map(place_of));
        }
        if let count @ 1.. = self.charts.iter().filter(|it| has_numbers(it)).count() {
            eprintln!("Linked the identifiers of {count} people.");
        }
        let report = |places: &[String], what: &str| {
            if !places.is_empty() {
                eprintln!("{} Patients {what}:{}", places.len(), listed(places));
            }
        };
        report(
            &crowded,
            "have a number that too many of this hospital's charts carry, so it is taken for a \
             placeholder, and erasing by it only leaves drafts for them",
        );
        report(
            &still_linked,
            "have lost a number to which a link still joins them, from your patient index or from an \
             earlier release. If the number was a mistake, withdraw that link with `tamsin link --withdraw`",
        );
        report(
            &withdrawn,
            "have a number or a merge that is NOT linked, because it was withdrawn. If that was a \
             mistake, send the two ids with `tamsin link --restore`",
        );
        for id in &drafts {
            eprintln!(
                "A chart that shares a number with an erased person is the draft {id}, which awaits the privacy office."
            );
        }
        Ok(match (drafts.len(), withdrawn.len()) {
            (0, 0) => Ok(()),
            (drafts, withdrawn) => Err(Exit::NeedsAttention(format!(
                "not all links are in force: {drafts} wait as drafts for the privacy office, and \
                 {withdrawn} Patients have a number or a merge that was withdrawn"
            ))
            .into()),
        })
    }
}
