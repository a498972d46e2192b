//! Every request is also a list, whose id follows from its line in the trail. So the id lasts as long
//! as the trail does, and nothing about a list's progress is stored.

use std::fmt;
use std::str::FromStr;

use tamsin_client::shapes::{Action, Event, ListReach, Request};
use tamsin_protocol::Pseudonym;
use tamsin_tables::{Map, Scratch};

use crate::taken::{KEPT_LARGE_ROWS, Name, Number, name_of};
use crate::{List, ListStage, Office, Patients, lock};

/// Names who asked, under which reference, for which erasures in which order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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
    /// Whom it found when it was requested or approved, or when it became the draft that waits.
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

    fn reach(&self, ListId(id): ListId) -> Option<ListReach> {
        let json = self.reaches.get(id)?;
        Some(serde_json::from_str(&json).expect("this process wrote it"))
    }

    /// Takes in an `event` about a list of `sender`. It has made the request with this `number`, or else a draft.
    pub(crate) fn add(&mut self, sender: &str, event: &Event, number: Option<Number>) {
        let patients = Patients::of(event);
        let ListId(id) = ListId::of(sender, event.reference.as_deref(), patients.asked());
        let is_requested = self.requests.find(id).is_some();
        match (number, &event.draft) {
            (Some(number), _) if !is_requested => self.requests.insert(id, number),
            (None, Some(draft)) => self.drafts.insert(id, draft.clone()),
            _ => {}
        }
        // A count stands once the list is requested, since it would find nobody after that. Until then
        // each replaces the last, which may be that of a cancelled draft.
        match &event.reach {
            Some(_) if is_requested && self.reaches.find(id).is_some() => {}
            Some(reach) => {
                let json = serde_json::to_string(reach).expect("it is plain data");
                self.reaches.insert(id, json);
            }
            None if is_requested || event.action == Action::DraftApproved => {}
            None => self.reaches.remove(id),
        }
    }
}

/// Lists as their senders follow them.
impl Office {
    /// Whom this list found when it was last counted, as its sender was shown that.
    pub fn reach_of(&self, list: &List) -> Option<ListReach> {
        let (request, asked) = (&list.request, list.patients.asked());
        let id = ListId::of(&request.requested_by, request.reference.as_deref(), asked);
        lock(&self.register).sent_lists.reach(id)
    }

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
        Some(SentList {
            request,
            patients,
            draft: waiting.map(|(draft, _)| draft),
            reach: sent.reach(id),
        })
    }
}
