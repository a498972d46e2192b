//! From patients' ids, as clients spell them, to pseudonyms. There is no other way to one.
//!
//! A declaration never changes, so what the site has once heard of a system stays true, and an id
//! in a system that it knows costs no round trip.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use tamsin_protocol::systems::{Declaration, Meaning, is_built_in};
use tamsin_protocol::{ConfigChange, Identifier, Preview, Pseudonym, Tag};
use tamsin_records::{NotAnId, PatientId};
use tokio::task::coop::consume_budget;

use crate::systems::{Refusal, Systems, form};
use crate::{Error, Site};

/// Names, by the tags that stand for them in the ledger.
pub type Names = HashMap<Tag, String>;

/// A list of ids that the site has found nothing wrong with.
#[derive(Default)]
struct Identified {
    pseudonyms: Vec<Pseudonym>,
    /// The built-in systems among them whose form is still open.
    undeclared: BTreeSet<String>,
}

fn not_an_id(id: &PatientId) -> Option<NotAnId> {
    NotAnId::of_chart(id.split().1)
}

/// Whether the ledger has an identifier as held, linked or erased.
pub(crate) fn is_known(person: &Preview) -> bool {
    person.holders > 0 || person.identifiers > 1 || person.erased
}

impl Site {
    /// The pseudonyms of `ids`, in order, for a request that will be remembered: a load, an erasure
    /// or a link. A system that it is the first to use can have no form declared afterwards.
    pub async fn identify(&self, ids: &[PatientId]) -> Result<Vec<Pseudonym>, Error> {
        let identified = self.check_or_catch_up(ids).await?;
        self.note_patients_of_standby(ids, &identified.pseudonyms);
        if let Some(&row) = self.rows_with_slips(ids).await?.first() {
            let refusal = not_an_id(&ids[row]).map_or(Refusal::Padded, Refusal::NotAnId);
            return Err(Refused(row, refusal).into());
        }
        if identified.undeclared.is_empty() {
            return Ok(identified.pseudonyms);
        }
        for name in &identified.undeclared {
            self.declare_by_use(name).await?;
        }
        let identified = self.check(ids).await?;
        match identified.undeclared.first() {
            None => Ok(identified.pseudonyms),
            Some(name) => Err(Error::unavailable(format!(
                "the ledger has yet to take note of the system {name}"
            ))),
        }
    }

    async fn declare_by_use(&self, system: &str) -> Result<(), Error> {
        match self
            .reconfigure(ConfigChange::Declare(Declaration::by_use(system)))
            .await
        {
            // If another form came first, the hub has told of it ahead of its refusal.
            Ok(()) | Err(Error::Invalid(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Fixes the forms of the systems of `ids` as their first use would, whatever their values are.
    pub async fn fix_forms(&self, ids: &[PatientId]) -> Result<(), Error> {
        let systems = self.systems().await?;
        let mut names = BTreeSet::new();
        for (row, id) in ids.iter().enumerate() {
            names.insert(
                systems
                    .key(id)
                    .0
                    .ok_or(Refused(row, Refusal::UnknownSystem))?,
            );
        }
        for name in names.into_iter().filter(|name| is_built_in(name)) {
            self.declare_by_use(name).await?;
        }
        Ok(())
    }

    /// Earlier releases stored ids with outer spaces, or such as `412345.0`, and those must stay
    /// erasable. Any other such id is a slip, whose erasure would find nobody while its patient is
    /// held.
    pub(crate) async fn rows_with_slips(&self, ids: &[PatientId]) -> Result<Vec<usize>, Error> {
        let is_odd = |id: &PatientId| id.is_padded() || not_an_id(id).is_some();
        let rows = Vec::from_iter((0..ids.len()).filter(|&row| is_odd(&ids[row])));
        let odd = Vec::from_iter(rows.iter().map(|&row| ids[row].clone()));
        let are_known = self.are_known(&self.check(&odd).await?.pseudonyms).await?;
        let new = rows
            .into_iter()
            .zip(are_known)
            .filter(|(_, is_known)| !is_known);
        Ok(new.map(|(row, _)| row).collect())
    }

    /// Whether the ledger has each of these as held, linked or erased.
    pub async fn are_known(&self, pseudonyms: &[Pseudonym]) -> Result<Vec<bool>, Error> {
        let (persons, _) = self.preview(pseudonyms).await?;
        Ok(persons.iter().map(is_known).collect())
    }

    /// The pseudonyms of `ids` for a question, which leaves nothing in the ledger.
    pub async fn identify_for_lookup(&self, ids: &[PatientId]) -> Result<Vec<Pseudonym>, Error> {
        Ok(self.check_or_catch_up(ids).await?.pseudonyms)
    }

    /// The place of the first of `ids` by which another hospital numbers its own patients.
    pub async fn first_id_of_another_hospital(
        &self,
        ids: &[PatientId],
    ) -> Result<Option<usize>, Error> {
        let mut named = HashSet::new();
        let firsts = (0..ids.len()).filter(|&place| named.insert(ids[place].split().0));
        let (firsts, mut systems) = (Vec::from_iter(firsts), self.known_systems());
        if firsts
            .iter()
            .any(|&place| systems.owner(&ids[place]).is_none())
        {
            // Another hospital may have declared that system a moment ago.
            systems = self.systems().await?;
        }
        let is_anothers = |&place: &usize| systems.is_of_another_hospital(&ids[place]);
        Ok(firsts.into_iter().find(is_anothers))
    }

    /// Call it before this hospital's charts or records name `ids`. A system that another hospital has declared is
    /// nobody's own from then on, or a number in it would pass for that hospital's word on its own patient.
    pub async fn note_use(&self, ids: impl IntoIterator<Item = &PatientId>) -> Result<(), Error> {
        let (systems, mut named) = (self.known_systems(), HashSet::new());
        let mut foreign = BTreeSet::new();
        for id in ids {
            if named.insert(id.split().0) && systems.is_of_another_hospital(id) {
                foreign.extend(systems.key(id).0.filter(|name| !is_built_in(name)));
            }
        }
        for name in foreign {
            let (name, meaning) = (name.into(), Meaning::Shared(Tag::default()));
            match self.declare(Declaration { name, meaning }).await {
                // It has become shared in another way meanwhile.
                Ok(()) | Err(Error::Invalid(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The `pseudonyms` of `ids`, each with its system, which a link keeps.
    pub fn with_systems(&self, ids: &[PatientId], pseudonyms: Vec<Pseudonym>) -> Vec<Identifier> {
        let systems = self.known_systems();
        let identifier = |(pseudonym, id)| {
            let (system, _) = systems.key(id);
            let system = self.config.pseudonym_key.tag(system.unwrap_or_default());
            Identifier { pseudonym, system }
        };
        pseudonyms.into_iter().zip(ids).map(identifier).collect()
    }

    /// Finds the tag of each of `names`.
    pub fn tag_names(&self, names: impl IntoIterator<Item = String>) -> Names {
        let tagged = |name: String| (self.config.pseudonym_key.tag(&name), name);
        names.into_iter().map(tagged).collect()
    }

    /// The names of the identifier systems that this site knows.
    pub fn system_names(&self) -> Names {
        let systems = self.known_systems();
        let tagged =
            |(system, label): (&str, &str)| (self.config.pseudonym_key.tag(system), label.into());
        systems.labels().map(tagged).collect()
    }

    /// The identifier systems, as this site has last heard of them.
    pub fn known_systems(&self) -> Arc<Systems> {
        self.systems.load_full()
    }

    /// The identifier systems, as of some moment during the call.
    pub async fn systems(&self) -> Result<Arc<Systems>, Error> {
        // The hub tells of a new configuration before it answers any later question.
        self.status_list(&[], None).await?;
        Ok(self.known_systems())
    }

    /// Puts a declaration in the ledger. The same one again changes nothing.
    pub async fn declare(&self, mut declaration: Declaration) -> Result<(), Error> {
        let system = match &mut declaration.meaning {
            Meaning::System(form) => {
                form::validate(form).map_err(Error::Invalid)?;
                &mut declaration.name
            }
            Meaning::SameAs(system) => system,
            Meaning::Unconfirmed(tag) | Meaning::Shared(tag) => {
                *tag = self.config.pseudonym_key.tag(&declaration.name);
                &mut declaration.name
            }
        };
        let systems = self.systems().await?;
        if systems.rules_out(system) {
            return Err(Error::Invalid(
                "this federation was founded with `--ids local`, and has no system `shared`".into(),
            ));
        }
        *system = systems
            .permanent_name(system)
            .map_err(|refusal| Error::Invalid(refusal.to_string()))?;
        self.reconfigure(ConfigChange::Declare(declaration)).await
    }

    /// A system that is unknown here may have been declared elsewhere a moment ago.
    async fn check_or_catch_up(&self, ids: &[PatientId]) -> Result<Identified, Error> {
        match self.check(ids).await {
            Err(Refused(_, Refusal::UnknownSystem)) => {
                self.systems().await?;
                Ok(self.check(ids).await?)
            }
            checked => Ok(checked?),
        }
    }

    async fn check(&self, ids: &[PatientId]) -> Result<Identified, Refused> {
        let (systems, mut identified) = (self.known_systems(), Identified::default());
        for (row, id) in ids.iter().enumerate() {
            let (identifier, is_declared) = systems.check(id).map_err(|why| Refused(row, why))?;
            if !is_declared && !identified.undeclared.contains(identifier.system) {
                identified.undeclared.insert(identifier.system.into());
            }
            let pseudonym = self.pseudonym(identifier.system, identifier.value);
            identified.pseudonyms.push(pseudonym);
            // This runs on the threads that serve predictions.
            consume_budget().await;
        }
        Ok(identified)
    }

    /// The pseudonym of one id of a long list, or else why it is refused. This asks no hub.
    pub fn identify_listed(&self, systems: &Systems, id: &PatientId) -> Result<Pseudonym, String> {
        let (identifier, _) = systems.check(id).map_err(|refusal| refusal.to_string())?;
        Ok(self.pseudonym(identifier.system, identifier.value))
    }

    /// `system` is the permanent name.
    pub(crate) fn pseudonym(&self, system: &str, value: &str) -> Pseudonym {
        let in_original = self.config.trust.terms.twin_systems.get(system);
        let system = in_original.map_or(system, String::as_str);
        self.config.pseudonym_key.pseudonym(system, value)
    }
}

impl Systems {
    /// Why `id` would be refused, in words that do not quote it.
    pub fn objection(&self, id: &PatientId) -> Option<String> {
        self.check(id).err().map(|refusal| refusal.to_string())
    }
}

/// The first row whose id is refused.
struct Refused(usize, Refusal);

impl From<Refused> for Error {
    fn from(Refused(row, refusal): Refused) -> Self {
        Self::Identifier {
            row,
            rule: refusal.to_string(),
        }
    }
}
