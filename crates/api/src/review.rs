//! Whom a request would erase. What is shown, approved, counted, recorded and sent to the ledger all
//! comes from one [`Review`], so that a link which arrives in between cannot add anybody.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use tamsin_client::shapes::{IDS_MAX, LinkedIdentifier};
use tamsin_office::{List, Patients};
use tamsin_protocol::{
    Author, Digest, ErasureOrder, Identifier, InList, Position, Preview, Pseudonym, Tag,
};

use crate::app::App;
use crate::problem::Result;

/// The most identifiers that links may add to one request, counted for each id that it names.
pub const LINKED_MAX: usize = 500_000;

/// The id of a link's draft is this, and then the link's position.
const LINK_PREFIX: &str = "link-";

pub fn link_draft_id(position: Position) -> String {
    format!("{LINK_PREFIX}{position}")
}

/// Nothing for the id of a list's draft.
pub fn link_position(id: &str) -> Option<Position> {
    id.trim_start_matches(LINK_PREFIX).parse().ok()
}

/// The identifiers that were asked for, and those that links add to each.
#[derive(Default)]
pub struct Review {
    asked: Vec<Pseudonym>,
    /// For each of `asked`. Absent if the ledger is to follow whatever links it has.
    linked: Option<Vec<Vec<(Identifier, Author)>>>,
    /// The name of the list as a part of which they were previewed.
    list: Option<Tag>,
}

/// Who makes a request, and under which reference.
pub type Sender<'a> = (&'a str, Option<&'a str>);

impl Review {
    /// Asks the ledger whom erasing the identifiers of a `list` that has waited would erase now.
    pub async fn of_list(app: &App, list: &List) -> Result<Self> {
        let sender = (
            &*list.request.requested_by,
            list.request.reference.as_deref(),
        );
        Self::previewed(
            app,
            sender,
            usize::MAX,
            list.patients.asked().to_vec(),
            None,
        )
        .await
    }

    /// A list that is sent again, or in parts, is previewed as it was before its first step. Its parts
    /// have one sender, and were `shown` together.
    async fn previewed(
        app: &App,
        sender: Sender<'_>,
        linked_max: usize,
        asked: Vec<Pseudonym>,
        shown: Option<&[Pseudonym]>,
    ) -> Result<Self> {
        let common = fingerprint(shown.filter(|it| !it.is_empty()).unwrap_or(&asked));
        let name = app.site.tag_of(&format!("list {sender:?} {common}"));
        let previews = app.site.preview_in_list(name, linked_max, &asked).await?;
        Ok(Self {
            list: Some(name),
            ..Self::from_previews(asked, &previews)
        })
    }

    /// The same for approving the links' drafts in which they wait.
    pub async fn of_approval(app: &App, waiting: Vec<Pseudonym>) -> Result<Self> {
        let previews = app.site.preview_approvals(&waiting).await?;
        Ok(Self::from_previews(waiting, &previews))
    }

    pub fn from_previews(asked: Vec<Pseudonym>, previews: &[Preview]) -> Self {
        let linked = previews.iter().map(|preview| preview.linked.clone());
        let linked = Some(linked.collect());
        Self {
            asked,
            linked,
            list: None,
        }
    }

    /// The review of a request whose sender was `shown` these linked identifiers, or nothing. If
    /// nobody has looked and no limit applies, the ledger is not asked first, which saves a write.
    pub async fn of_request(
        app: &App,
        sender: Sender<'_>,
        asked: Vec<Pseudonym>,
        shown: Option<&[Pseudonym]>,
    ) -> Result<Self> {
        if shown.is_none() && !app.office.demands_approval() {
            return Ok(Self {
                asked,
                ..Self::default()
            });
        }
        Self::of_draft_request(app, sender, asked, shown).await
    }

    /// The same, but it always asks the ledger, since a draft must show whom links add to it.
    pub async fn of_draft_request(
        app: &App,
        sender: Sender<'_>,
        asked: Vec<Pseudonym>,
        shown: Option<&[Pseudonym]>,
    ) -> Result<Self> {
        let mut review = Self::previewed(app, sender, LINKED_MAX, asked, shown).await?;
        if let Some(shown) = shown {
            review.confine_to(shown);
        }
        Ok(review)
    }

    /// Leaves out the linked identifiers that are not in `shown`. Their links become drafts.
    pub fn confine_to(&mut self, shown: &[Pseudonym]) {
        let shown: HashSet<&Pseudonym> = shown.iter().chain(&self.asked).collect();
        for linked in self.linked.iter_mut().flatten() {
            linked.retain(|(identifier, _)| shown.contains(&identifier.pseudonym));
        }
    }

    /// The identifiers that only links bring in, each once, with the author of such a link.
    pub fn linked(&self) -> Vec<(Identifier, Author)> {
        let Some(linked) = &self.linked else {
            return Vec::new();
        };
        let mut seen: HashSet<Pseudonym> = self.asked.iter().copied().collect();
        let all = linked.iter().flatten().copied();
        all.filter(|(identifier, _)| seen.insert(identifier.pseudonym))
            .collect()
    }

    /// All the identifiers, as the audit trail keeps them.
    pub fn patients(&self) -> Patients {
        let linked = self.linked().into_iter();
        let linked = linked.map(|(identifier, _)| identifier.pseudonym);
        Patients::new(&self.asked, linked)
    }

    /// The same in parts, each of the identifiers whose asked ones have one `key`.
    pub fn patients_by<K: Ord>(&self, key: impl Fn(Pseudonym) -> K) -> BTreeMap<K, Patients> {
        let mut parts = BTreeMap::<K, Self>::new();
        for (index, &id) in self.asked.iter().enumerate() {
            let part = parts.entry(key(id)).or_default();
            part.asked.push(id);
            if let Some(linked) = &self.linked {
                part.linked
                    .get_or_insert_default()
                    .push(linked[index].clone());
            }
        }
        let parts = parts.into_iter();
        parts.map(|(key, part)| (key, part.patients())).collect()
    }

    /// What to send to the ledger.
    pub fn orders(&self, requester: Tag) -> Vec<ErasureOrder> {
        let order = |(index, &pseudonym): (usize, &Pseudonym)| {
            let linked = self.linked.as_ref().map(|linked| linked[index].iter());
            let reviewed = linked.map(|linked| linked.map(|(other, _)| other.pseudonym).collect());
            ErasureOrder {
                reviewed,
                requester,
                ..pseudonym.into()
            }
        };
        let mut orders = Vec::from_iter(self.asked.iter().enumerate().map(order));
        if let Some(name) = self.list {
            // A client sends a longer list in parts of the greatest length.
            InList::mark(&mut orders, name, self.asked.len() < IDS_MAX);
        }
        orders
    }
}

/// Names a set of identifiers, so that an approval can say which list it has seen.
pub fn fingerprint(pseudonyms: &[Pseudonym]) -> String {
    let sorted: BTreeSet<_> = pseudonyms.iter().map(|pseudonym| pseudonym.0).collect();
    let bytes: Vec<u8> = sorted.into_iter().flatten().collect();
    let digest = Digest::of("tamsin review 1", &[&bytes]).to_string();
    digest[..32].into()
}

/// Puts names to the keyed hashes by which the ledger knows identifier systems and authors.
pub struct Names {
    systems: tamsin_site::Names,
    /// Those who have sent links at this site.
    senders: tamsin_site::Names,
    app: App,
}

impl Names {
    pub fn new(app: &App) -> Self {
        Self {
            systems: app.site.system_names(),
            senders: app.site.tag_names(app.office.link_senders()),
            app: app.clone(),
        }
    }

    /// Nothing for another hospital's people, or if the audit trail has been lost.
    pub fn author(&self, author: Author) -> Option<String> {
        let name = self.senders.get(&author.name);
        name.filter(|_| self.app.site.is_this_hospital(author.site))
            .cloned()
    }

    pub fn describe(&self, &(identifier, author): &(Identifier, Author)) -> LinkedIdentifier {
        LinkedIdentifier {
            id: identifier.pseudonym,
            system: self.systems.get(&identifier.system).cloned(),
            linked_at_site: author.site.to_string(),
            linked_by: self.author(author),
            holders: None,
        }
    }
}
