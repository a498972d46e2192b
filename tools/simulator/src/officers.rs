//! Clients that link identifiers, and privacy officers who read something and act on it later.

use tamsin_protocol::{
    ErasureOrder, Identifier, LinkAction, LinkChange, Millis, PatientLink, Preview, Pseudonym,
    Query, Tag, WaitingLink,
};
use tamsin_site_rules::ClientRequest;

use crate::Patients;
use crate::env::{Env, Event, Node};
use crate::site::Input;

/// The longest that an officer thinks before acting on what was shown.
const THINKING_MS: Millis = 4_000;

/// Most lists are of near numbers or were sent before, so that changes meet on the same links.
pub(crate) fn draw_request(env: &mut Env) -> ClientRequest {
    let (dice, patients) = (&mut env.dice, env.scenario.patients);
    let first = dice.within(0..=patients - 1);
    let others = (0..dice.pick(&[1, 1, 2])).map(|_| (first + dice.within(1..=3)) % patients);
    let mut person = Patients(others.fold(1 << first, |set, number| set | 1 << number));
    if !env.linked_lists.is_empty() && dice.one_in(2) {
        person = dice.pick(&env.linked_lists);
    }
    let action: fn(_) -> _ = match dice.within(0..=15) {
        0..=2 => return ClientRequest::Query(Query::Drafts(None)),
        3 | 4 => {
            let some = person.pseudonyms().take(dice.pick(&[1, 1, 2]));
            return ClientRequest::Query(Query::Preview(some.collect()));
        }
        5 | 6 => LinkAction::Restore,
        7..=9 => LinkAction::Withdraw,
        _ => LinkAction::Add,
    };
    env.linked_lists.push(person);
    let system = Tag::default();
    let identifier = |pseudonym| Identifier { pseudonym, system };
    change(action(vec![person.pseudonyms().map(identifier).collect()]))
}

/// One officer opens a draft to approve it, another cancels it, or both do.
pub(crate) fn decide_a_draft(env: &mut Env, links: &[WaitingLink]) {
    if links.is_empty() {
        return;
    }
    let position = env.dice.pick(links).link.position;
    let mut draft = links.to_vec();
    draft.retain(|waiting| waiting.link.position == position);
    let (approves, cancels) = env.dice.pick(&[(true, false), (false, true), (true, true)]);
    if cancels {
        let query = ClientRequest::Query(Query::LinksOfDraft(position));
        later(env, Input::Submit(query));
    }
    if approves {
        later(env, Input::OpenDraft(draft));
    }
}

pub(crate) fn cancel(env: &mut Env, links: Vec<PatientLink>) {
    if !links.is_empty() {
        decide(env, change(LinkAction::Cancel(links)));
    }
}

/// Asks to erase what the previews showed, on condition that the `draft`, if any, still waits.
pub(crate) fn confirm(
    env: &mut Env,
    asked: &[Pseudonym],
    previews: &[Preview],
    draft: &[WaitingLink],
) {
    let order = |(&pseudonym, preview): (&Pseudonym, &Preview)| {
        let shown = preview.linked.iter().map(|(other, _)| other.pseudonym);
        let waiting = draft
            .iter()
            .find(|each| each.waiting().pseudonym == pseudonym);
        ErasureOrder {
            occasion: Default::default(),
            pseudonym,
            reviewed: Some(shown.collect()),
            approves: waiting.map(|waiting| Box::new(waiting.link)),
            requester: Tag::default(),
        }
    };
    let orders = asked.iter().zip(previews).map(order).collect();
    decide(env, ClientRequest::Erase(orders));
}

/// An officer who has heard no answer sends the same decision again, perhaps at another hospital.
fn decide(env: &mut Env, decision: ClientRequest) {
    for _ in 0..env.dice.pick(&[1, 1, 2]) {
        later(env, Input::Submit(decision.clone()));
    }
}

fn change(action: LinkAction) -> ClientRequest {
    let author = Tag::default();
    ClientRequest::Link(LinkChange::new(author, action))
}

/// At any site, unless the clients have gone home by then. The last decisions need no thought.
fn later(env: &mut Env, input: Input) {
    let site = env.dice.index(env.scenario.sites);
    let time = env.now + env.dice.span(THINKING_MS);
    let Some(process) = env.process(Node::Site(site)) else {
        return;
    };
    if env.is_deciding_all {
        env.at(env.now, Event::Site(process, input));
    } else if time < env.scenario.duration_ms {
        env.at(time, Event::Site(process, input));
    }
}
