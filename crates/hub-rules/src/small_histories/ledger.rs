//! A ledger that takes each step as a leader would, and that can be copied cheaply.

use std::collections::BTreeSet;

use ed25519_dalek::SigningKey;
use itertools::Itertools;
use tamsin_protocol::*;
use tamsin_state::State;

use super::truth::{Chart, Id, Step, Truth, hospital};
use crate::entry_builder::EntryBuilder;
use crate::quota::Quotas;

const SITES: [SiteId; 3] = [SiteId(1), SiteId(2), SiteId(3)];

fn pseudonym(id: Id) -> Pseudonym {
    Pseudonym([100 + id; 16])
}

fn id_of(pseudonym: Pseudonym) -> Id {
    pseudonym.0[0] - 100
}

fn identifier(id: Id) -> Identifier {
    Identifier {
        pseudonym: pseudonym(id),
        system: Tag([hospital(id); 6]),
    }
}

fn assertion(truth: &Truth, chart: Id, number: Option<Id>, merged: Option<Id>) -> LinkAction {
    let asserted = |id, relation| {
        let date = truth.born(chart).map(|born| Tag([id, born, 0, 0, 0, 0]));
        Asserted {
            identifier: identifier(id),
            relation,
            traits: Traits([None, date, date, date, None]),
            names_person: true,
            is_local: hospital(id) > 0,
        }
    };
    let number = number.map(|number| asserted(number, Relation::Number));
    let merged = merged.map(|other| asserted(other, Relation::Merged));
    LinkAction::Assert(vec![Assertion {
        chart: asserted(chart, Relation::Own),
        others: number.into_iter().chain(merged).collect(),
        updated_s: None,
    }])
}

fn quotas() -> Quotas {
    Quotas::new(Allowance {
        daily_bytes: 64 << 20,
        reserve_bytes: 0,
    })
}

#[derive(Clone)]
pub struct Ledger(State);

impl Ledger {
    /// Three hospitals have the records of these charts.
    pub fn holding(cast: &[Chart]) -> Self {
        let key = |site: SiteId| SigningKey::from_bytes(&[site.0 as u8; 32]).verifying_key();
        let genesis = Genesis {
            origin: "test".into(),
            sites: SITES.map(key).into(),
            plan: TrainingPlan {
                spec: ModelSpec {
                    learner: "any".into(),
                    seed: 0,
                    features: String::new(),
                    settings: String::new(),
                    base: None,
                },
                layout: Layout {
                    shards: 1,
                    slices: 1,
                },
                budget: Budget::WHOLE,
            },
            lease_ms: 5_000,
            approvals: None,
        };
        let mut ledger = Self(State::new(&genesis));
        let unheard = Vec::new();
        let mut events = vec![Event::Genesis(genesis), Event::Survey];
        events.extend(Vocabulary::FIRST.later().map(Event::Vocabulary));
        events.extend([Event::BeginSettingAside, Event::Surveyed { unheard }]);
        events.extend(SITES.map(|site| Event::Vouch { site }));
        ledger.write(events);
        for chart in cast {
            let (site, id) = (SiteId(hospital(chart.id).into()), pseudonym(chart.id));
            let root = ledger.0.member(site).unwrap().roster.root_with(&[id.0]);
            let signature = [0; 64].into();
            ledger.write(vec![Event::Enrol {
                site,
                pseudonyms: vec![id],
                commitment: Commitment { root, signature },
            }]);
        }
        ledger
    }

    fn write(&mut self, events: Vec<Event>) {
        let time_ms = self.0.last_index();
        self.0.apply(&Entry { time_ms, events });
    }

    fn entry(&self) -> EntryBuilder<'_> {
        let mut entry = EntryBuilder::new(&self.0, ReceiptKey([1; 32]), 0, self.0.last_index());
        entry.may_be_resumed = false;
        entry
    }

    /// The orders of a list, as its site sends them. If it `is_reviewed`, they have what a preview shows now.
    pub fn orders(&self, list: &[Id], is_reviewed: bool) -> Vec<ErasureOrder> {
        let order = |&id: &Id| {
            let shown = self.preview(id).0.into_iter().filter(|&it| it != id);
            ErasureOrder {
                reviewed: is_reviewed.then(|| shown.map(pseudonym).collect()),
                ..pseudonym(id).into()
            }
        };
        let mut orders = Vec::from_iter(list.iter().map(order));
        InList::join(&mut orders);
        orders
    }

    /// Whom a preview of `orders` shows, which may be the rest of a list or its repeat.
    pub fn preview_in_list(&self, orders: &[ErasureOrder]) -> BTreeSet<Id> {
        let steps = self.entry().earlier_steps(SITES[0], orders);
        let asked = Vec::from_iter(orders.iter().map(|order| order.pseudonym));
        let previews = self.0.previews_in_list(steps, &asked).into_iter();
        let linked = previews.flat_map(|it| it.linked).map(|it| it.0.pseudonym);
        linked.chain(asked).map(id_of).collect()
    }

    /// Those whose erasures have this outcome, once the holders are done.
    pub fn ending_as(&self, finding: Finding) -> BTreeSet<Id> {
        let done = self.with_holders_done();
        let outcome = |id| done.0.status(pseudonym(id))?.outcome;
        let erased = self.erased().into_iter();
        erased.filter(|&id| outcome(id) == Some(finding)).collect()
    }

    /// One step takes the first `count` of these `orders`. Each has a new leader, which remembers nothing.
    pub fn take_first(&mut self, orders: &[ErasureOrder], count: usize) {
        let mut entry = self.entry();
        entry.erase(None, SITES[0], orders.split_at(count)).unwrap();
        let events = entry.events;
        self.write(events);
        self.resolve();
    }

    /// Returns false if the step is refused, or says nothing that the ledger takes.
    pub fn take(&mut self, truth: &Truth, step: Step) -> bool {
        let (mut entry, quotas) = (self.entry(), &mut quotas());
        let mut change = |feed: Option<Id>, action| {
            let change = LinkChange {
                is_limited: feed.is_some(),
                local_systems: feed.iter().map(|&chart| identifier(chart).system).collect(),
                ..LinkChange::new(Tag::default(), action)
            };
            let site = SiteId(feed.map_or(1, hospital).into());
            let reply = entry.change_links(quotas, site, &change);
            reply.is_ok_and(|reply| reply.withdrawn.is_empty())
        };
        let list = |one, other| vec![vec![identifier(one), identifier(other)]];
        let is_taken = match step {
            Step::Send(chart, number) => {
                let merged = truth.merged.iter().find(|ends| ends[1] == chart);
                let action = assertion(truth, chart, number, merged.map(|ends| ends[0]));
                change(Some(chart), action)
            }
            Step::Merge(chart, other) => {
                let number = truth.on_chart.get(&chart).copied().flatten();
                change(Some(chart), assertion(truth, chart, number, Some(other)))
            }
            Step::Feed(chart, number) => change(Some(chart), LinkAction::Add(list(chart, number))),
            Step::Index(one, other) => change(None, LinkAction::Add(list(one, other))),
            Step::Withdraw(one, other) => change(None, LinkAction::Withdraw(list(one, other))),
            Step::Request(id) | Step::Repeat(id) => {
                let order = ErasureOrder {
                    occasion: Occasion {
                        is_repeat: matches!(step, Step::Repeat(_)),
                        ..Occasion::default()
                    },
                    ..pseudonym(id).into()
                };
                entry.erase(Some(quotas), SITES[0], (&[order], &[])).is_ok()
            }
            Step::Decide { erased, waiting } => {
                let mut all = self.0.waiting_links(SITES[0]).into_iter();
                let ends = tamsin_state::ends(pseudonym(erased), pseudonym(waiting));
                let link = all.find(|each| each.link.ends == ends).unwrap().link;
                let order = ErasureOrder {
                    approves: Some(Box::new(link)),
                    ..pseudonym(waiting).into()
                };
                let cancellation = LinkAction::Cancel(self.0.links_of_draft(link.position));
                match truth.is_wanted(erased, waiting) {
                    true => entry.erase(Some(quotas), SITES[0], (&[order], &[])).is_ok(),
                    false => change(None, cancellation),
                }
            }
        };
        let events = entry.events;
        self.write(events);
        is_taken
    }

    /// What the keepers' copies make of a ledger that has lost all but the rosters of `cast`.
    pub fn recovered(&self, cast: &[Chart]) -> Self {
        let (mut subjects, mut reach) = (Vec::new(), Reach::default());
        while reach != self.0.reach() {
            let page = self.0.page_after(reach, self.0.reach());
            subjects.extend(page.0);
            reach = page.1;
        }
        let mut ledger = Self::holding(cast);
        ledger.write(vec![Event::Halt { epoch: 1 }]);
        let (key, membership) = (self.entry().receipt_key, self.0.governance().membership());
        let issue = |it: Subject| key.issue(it, it.sender_key(membership));
        let receipts = subjects.into_iter().map(issue).sorted_by_key(Receipt::turn);
        for (_, receipts) in &receipts.chunk_by(Receipt::turn) {
            let mut entry = ledger.entry();
            entry.restore(SITES[0], receipts.collect()).unwrap();
            let events = entry.events;
            ledger.write(events);
        }
        ledger.write(SITES.map(|site| Event::Vouch { site }).into());
        ledger.write(vec![Event::Resume]);
        ledger.resolve();
        ledger
    }

    /// Follows the links of the erasures that lack a person, as the leader does with its next entries.
    fn resolve(&mut self) {
        while self.0.erasures().has_unresolved() {
            let mut entry = self.entry();
            entry.resolve_persons(&mut Default::default());
            let events = entry.events;
            self.write(events);
        }
    }

    /// The erased identifiers that the erasure of `id` counts as its person.
    pub fn person_of(&self, id: Id) -> BTreeSet<Id> {
        let members = self.0.erasures().members(pseudonym(id));
        members.map(|(member, _)| id_of(member)).collect()
    }

    pub fn erased(&self) -> BTreeSet<Id> {
        let all = self.0.erasures().all().iter();
        all.map(|(pseudonym, _)| id_of(pseudonym)).collect()
    }

    pub fn set_aside(&self) -> BTreeSet<Id> {
        let all = SITES.into_iter().flat_map(|site| self.0.set_aside_at(site));
        all.map(id_of).collect()
    }

    /// The erased and the waiting end of each draft.
    pub fn drafts(&self) -> BTreeSet<[Id; 2]> {
        let all = self.0.waiting_links(SITES[0]).into_iter();
        all.map(|each| [each.erased, each.waiting().pseudonym].map(id_of))
            .collect()
    }

    /// All that is in the drafts which the status of `erased` names.
    pub fn named_by(&self, erased: Id) -> BTreeSet<Id> {
        let drafts = self.0.status(pseudonym(erased)).unwrap().drafts;
        let links = drafts.into_iter().flat_map(|id| self.0.draft(id));
        let waiting = Vec::from_iter(links.map(|each| each.waiting().pseudonym));
        let previews = self.0.previews_of_approvals(&waiting).into_iter();
        let linked = previews.flat_map(|it| it.linked).map(|it| it.0.pseudonym);
        linked.chain(waiting).map(id_of).collect()
    }

    /// What a preview says that a request for `id` would erase, and what would wait.
    pub fn preview(&self, id: Id) -> (BTreeSet<Id>, BTreeSet<Id>) {
        let preview = self.0.previews(&[pseudonym(id)]).remove(0);
        let linked = preview.linked.iter().map(|it| id_of(it.0.pseudonym));
        let waiting = preview.waiting.iter().copied().map(id_of).collect();
        (linked.chain([id]).collect(), waiting)
    }

    /// The ledger once every hospital has done all that it owes, and no old version is served.
    pub fn with_holders_done(&self) -> Self {
        let (mut done, state) = (self.clone(), &self.0);
        if state.erasures().all().is_empty() {
            return done;
        }
        let clean = |site| {
            let slot = state.member(site).unwrap().slot;
            SlotChange::new(site, slot, state.last_index(), None)
        };
        let mut events = vec![
            Event::Publish(Publication {
                name: Digest([0; 32]),
                changes: SITES.map(clean).into(),
            }),
            Event::Fence {
                watermark: state.last_index() + 1,
                departures: Vec::new(),
            },
        ];
        for site in SITES {
            let is_owed = |&id: &Pseudonym| SiteId(hospital(id_of(id)).into()) == site;
            let erased = self.erased().into_iter().map(pseudonym);
            let purges = vec![Attested {
                pseudonyms: erased.filter(is_owed).collect(),
                work: Work::Listed(Vec::new()),
            }];
            if !purges[0].pseudonyms.is_empty() {
                let attestation = Attestation {
                    claim: Claim::Retrained,
                    head: state.head(),
                    root: Attestation::tree(&purges).root(),
                    purges,
                    signature: [0; 64].into(),
                };
                events.push(Event::Attest { site, attestation });
            }
        }
        done.write(events);
        done
    }

    pub fn is_complete(&self, erased: Id) -> bool {
        (self.0.status(pseudonym(erased))).is_some_and(|status| status.stage == Stage::Complete)
    }
}
