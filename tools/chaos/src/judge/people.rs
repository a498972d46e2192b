//! Which ids clients have said to be one person, and from when that can be relied on.

use std::collections::HashMap;

use crate::record::*;

/// All that clients sent and heard about one pair of ids.
#[derive(Debug, Default)]
pub(super) struct Link {
    /// Each try, and the site that confirmed it, if one did.
    tries: Vec<(Span, Option<Site>)>,
    /// When each confirmed withdrawal was sent.
    withdrawals: Vec<Micros>,
    /// A withdrawal got neither 200 nor 409, so it may have been carried out.
    is_in_doubt: bool,
    /// It came too late from a client that may not erase, so it erases nobody by itself.
    is_draft: bool,
}

impl Link {
    /// The site said that neither end was erased, and no try can have linked them again. So no
    /// erasure crosses this link, whenever it was asked for.
    fn is_withdrawn(&self) -> bool {
        let is_last = |&sent: &Micros| {
            let mut tries = self.tries.iter();
            tries.all(|(span, site)| site.is_some() && span.1 < sent)
        };
        self.withdrawals.iter().any(is_last)
    }

    fn first_try(&self) -> Micros {
        let sent = self.tries.iter().map(|(span, _)| span.0);
        sent.min().unwrap_or(NEVER)
    }

    /// From when an erasure may cross it.
    pub(super) fn possible_since(&self) -> Micros {
        match self.is_withdrawn() || self.is_draft {
            true => NEVER,
            false => self.first_try(),
        }
    }

    /// When and where it was confirmed, unless it may have been withdrawn.
    pub(super) fn confirmations(&self) -> impl Iterator<Item = (Span, Site)> {
        let stands = self.withdrawals.is_empty() && !self.is_in_doubt && !self.is_draft;
        let tries = self.tries.iter().filter(move |_| stands);
        tries.filter_map(|&(span, site)| Some((span, site?)))
    }
}

/// The links of a record.
#[derive(Default)]
pub(super) struct People {
    links: HashMap<[Patient; 2], Link>,
    neighbours: HashMap<Patient, Vec<Patient>>,
}

impl People {
    pub(super) fn learn(&mut self, site: Site, span: Span, exchange: &Exchange) {
        match exchange {
            Exchange::Link(pair, reply) => {
                let confirmed = matches!(reply, Reply::Ok(())).then_some(site);
                self.link_mut(*pair).tries.push((span, confirmed));
            }
            Exchange::LinkOnly(pair, reply) => {
                let (link, confirmed) = (self.link_mut(*pair), matches!(reply, Reply::Ok(_)));
                link.tries.push((span, confirmed.then_some(site)));
                link.is_draft |= matches!(reply, Reply::Ok(true));
            }
            Exchange::Withdraw(pair, reply) => match (self.link_mut(*pair), reply) {
                (link, Reply::Ok(())) => link.withdrawals.push(span.0),
                (_, Reply::Refused(409, _)) => {}
                (link, _) => link.is_in_doubt = true,
            },
            _ => {}
        }
    }

    fn link_mut(&mut self, [one, other]: [Patient; 2]) -> &mut Link {
        self.links.entry(ordered(one, other)).or_insert_with(|| {
            self.neighbours.entry(one).or_default().push(other);
            self.neighbours.entry(other).or_default().push(one);
            Link::default()
        })
    }

    /// When a client first tried to link these.
    pub(super) fn first_try(&self, [one, other]: [Patient; 2]) -> Micros {
        self.links[&ordered(one, other)].first_try()
    }

    /// Whether any link names the patient.
    pub(super) fn knows(&self, patient: Patient) -> bool {
        self.neighbours.contains_key(&patient)
    }

    /// The patient, first, and all who can be reached over links that are `crossed`.
    pub(super) fn reach(&self, patient: Patient, crossed: impl Fn(&Link) -> bool) -> Vec<Patient> {
        let (mut found, mut next) = (vec![patient], 0);
        while let Some(&from) = found.get(next) {
            for &to in self.neighbours.get(&from).into_iter().flatten() {
                if !found.contains(&to) && crossed(&self.links[&ordered(from, to)]) {
                    found.push(to);
                }
            }
            next += 1;
        }
        found
    }

    /// All who may ever have been one person with the patient.
    pub(super) fn possible(&self, patient: Patient) -> Vec<Patient> {
        self.reach(patient, |link| {
            link.is_draft || link.possible_since() < NEVER
        })
    }

    /// Whether a link of the patient was confirmed to be a draft.
    pub(super) fn has_draft(&self, patient: Patient) -> bool {
        self.reach(patient, |link| link.is_draft).len() > 1
    }

    /// From when each patient may have been erased, given when each was `asked` for.
    pub(super) fn spread(&self, asked: &HashMap<Patient, Micros>) -> HashMap<Patient, Micros> {
        let (mut since, mut changed) = (asked.clone(), Vec::from_iter(asked.keys().copied()));
        while let Some(from) = changed.pop() {
            for &to in self.neighbours.get(&from).into_iter().flatten() {
                let crossed = since[&from].max(self.links[&ordered(from, to)].possible_since());
                if crossed < since.get(&to).copied().unwrap_or(NEVER) {
                    since.insert(to, crossed);
                    changed.push(to);
                }
            }
        }
        since
    }
}

fn ordered(one: Patient, other: Patient) -> [Patient; 2] {
    [one.min(other), one.max(other)]
}
