//! Every request is also a list, whose id follows from its line in the trail. So the id lasts as long
//! as the trail does, and nothing about a list's progress is stored.

use std::fmt;
use std::str::FromStr;

use tamsin_client::shapes::{Event, ListReach, Request};
use tamsin_protocol::Pseudonym;
use tamsin_tables::{Map, Scratch};

use crate::taken::{KEPT_LARGE_ROWS, Name, Number, name_of};
use crate::{ListStage, Office, Patients, lock};

/// Names who asked, under which reference, for which erasures in which order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListId(Name);

impl ListId {
    /// That of the list which `who` has sent.
    pub fn of(who: &str, reference: Option<&str>, asked: &[Pseudonym]) -> Self {
        let sender = postcard::to_stdvec(&(who, reference)).expect("they are plain data");
        let ids = Vec::from_iter(asked.iter().map(|id| id.0));
        Self(name_of(&[&sender, ids.as_flattened()].concat()))
    }
}

impl fmt::Display for ListId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "list-{}", Pseudonym(self.0))
    }
}

impl FromStr for ListId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let name: Pseudonym = text
            .strip_prefix("list-")
            .ok_or(())?
            .parse()
            .map_err(drop)?;
        Ok(Self(name.0))
    }
}

/// A list that this site has taken.
pub struct SentList {
    /// Who sent it, under which reference, and who approved it.
    pub request: Request,
    /// Its rows are those that were [asked for](Patients::asked).
    pub patients: Patients,
    /// The draft as which it waits for a second person.
    pub draft: Option<String>,
    /// Whom it found when it was first counted.
    pub reach: Option<ListReach>,
}

#[derive(Default)]
pub(crate) struct SentLists {
    /// The first request that each list made.
    requests: Map<Name, Number>,
    /// The last draft that each became.
    drafts: Map<Name, String>,
    /// As JSON, since a table's encoding cannot leave a field out.
    reaches: Map<Name, String>,
}

impl SentLists {
    pub(crate) fn on(scratch: &Scratch) -> Self {
        Self {
            requests: Map::on(scratch, KEPT_LARGE_ROWS),
            drafts: Map::on(scratch, KEPT_LARGE_ROWS),
            reaches: Map::on(scratch, KEPT_LARGE_ROWS),
        }
    }

    /// Takes in an `event` about a list of `sender`. It has made the request with this `number`, or else a draft.
    pub(crate) fn add(&mut self, sender: &str, event: &Event, number: Option<Number>) {
        let patients = Patients::of(event);
        let ListId(id) = ListId::of(sender, event.reference.as_deref(), patients.asked());
        match (number, &event.draft) {
            (Some(number), _) if self.requests.find(id).is_none() => {
                self.requests.insert(id, number);
            }
            (None, Some(draft)) => self.drafts.insert(id, draft.clone()),
            _ => {}
        }
        if let Some(reach) = &event.reach
            && self.reaches.find(id).is_none()
        {
            let json = serde_json::to_string(reach).expect("it is plain data");
            self.reaches.insert(id, json);
        }
    }
}

/// Lists as their senders follow them.
impl Office {
    /// Nothing if it is unknown here, or was only ever a draft that has been cancelled.
    pub fn sent_list(&self, id: ListId) -> Option<SentList> {
        let register = lock(&self.register);
        let sent = &register.sent_lists;
        let waiting = sent.drafts.get(id.0).and_then(|draft| {
            let list = register.lists.get(&draft)?;
            let is_waiting = matches!(list.stage, ListStage::Waiting | ListStage::InDoubt);
            is_waiting.then_some((draft, list))
        });
        let (request, patients) = match (sent.requests.get(id.0), &waiting) {
            (Some(number), _) => (
                register.taken.request(number),
                register.taken.patients(number),
            ),
            (None, Some((_, list))) => (list.request.clone(), list.patients.clone()),
            (None, None) => return None,
        };
        let reach = sent.reaches.get(id.0);
        Some(SentList {
            request,
            patients,
            draft: waiting.map(|(draft, _)| draft),
            reach: reach.map(|json| serde_json::from_str(&json).expect("this process wrote it")),
        })
    }
}
