//! Links between sites and hubs. Like TCP, each keeps its own order, outwaits a partition, and may
//! break with messages under way; its two ends learn of that at different times. On
//! [narrow](Scenario::narrow) ones, leases overtake by the rule of the production links.

use std::collections::BTreeMap;

use tamsin_hub_rules::LinkId;
use tamsin_node::wire::{Message, Overtaking};
use tamsin_protocol::{LogIndex, Millis, ToHub, ToSite};

use crate::env::{Env, Event, Node, Process};
use crate::{Scenario, hub, site};

/// How long the end of a broken link may take to notice.
const NOTICE_MS: Millis = 2_000;

#[derive(Clone, Copy)]
pub(crate) enum Way {
    ToHub,
    ToSite,
}

struct Link {
    site: Process,
    hub: Process,
    route: (usize, usize),
    /// When the last message each way arrives.
    busy_until: [Millis; 2],
    /// The same, among the messages that may overtake.
    leases_until: [Millis; 2],
    /// When the site hears of each low watermark, from a message in its turn.
    told: Vec<(LogIndex, Millis)>,
    /// Nothing more arrives, not even what was sent before.
    broken: bool,
    /// Nothing more can be sent.
    closed: bool,
}

/// What a narrow link needs to know of a message.
#[derive(Default)]
struct Cargo {
    may_be_long: bool,
    overtaking: Option<Overtaking>,
    watermark: Option<LogIndex>,
}

impl Cargo {
    fn of(message: &impl Message, may_be_long: bool) -> Self {
        Self {
            may_be_long,
            overtaking: message.overtaking(),
            watermark: message.watermark(),
        }
    }
}

impl Link {
    /// When a message arrives that could at `earliest`, and whose turn comes at `in_turn`.
    fn carry(&mut self, way: Way, cargo: &Cargo, earliest: Millis, in_turn: Millis) -> Millis {
        let allowed_at = match cargo.overtaking {
            None => None,
            Some(Overtaking::Always) => Some(0),
            Some(Overtaking::OnceTold(watermark)) => {
                let news = self.told.iter().find(|&&(told, _)| told >= watermark);
                news.map(|&(_, at)| at)
            }
        };
        let leases_until = &mut self.leases_until[way as usize];
        let arrival = allowed_at.map_or(in_turn, |at| at.max(earliest).max(*leases_until));
        if cargo.overtaking.is_some() {
            *leases_until = arrival;
        }
        if cargo.watermark > self.told.last().map(|&(told, _)| told) {
            self.told.extend(cargo.watermark.map(|it| (it, arrival)));
        }
        arrival
    }
}

pub(crate) struct Network {
    links: BTreeMap<LinkId, Link>,
    /// By site, hub and way.
    blocked_until: Vec<Vec<[Millis; 2]>>,
    /// When both ends of every broken link will know that it is.
    pub noticed_by: Millis,
}

impl Network {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            links: BTreeMap::new(),
            blocked_until: vec![vec![[0; 2]; scenario.hubs]; scenario.sites],
            noticed_by: 0,
        }
    }

    pub fn block(&mut self, site: usize, hub: usize, way: Way, until: Millis) {
        let blocked = &mut self.blocked_until[site][hub][way as usize];
        *blocked = until.max(*blocked);
    }

    pub fn is_clear(&self, site: usize, hub: usize, now: Millis) -> bool {
        self.blocked_until[site][hub]
            .iter()
            .all(|&until| until <= now)
    }

    /// The index of the site at one end of `link`.
    pub fn site_at(&self, link: LinkId) -> Option<usize> {
        self.links.get(&link).map(|link| link.route.0)
    }

    pub fn is_open(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|link| !link.closed)
    }

    pub fn carries(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|link| !link.broken)
    }
}

impl Env<'_> {
    pub fn dial(&mut self, site: usize, hub: usize) -> Option<LinkId> {
        let route = (site, hub);
        let (site, hub) = (
            self.process(Node::Site(site))?,
            self.process(Node::Hub(hub))?,
        );
        if !self.network.is_clear(route.0, route.1, self.now) {
            return None;
        }
        let id = self.serial();
        self.network.links.insert(
            id,
            Link {
                site,
                hub,
                route,
                busy_until: [0; 2],
                leases_until: [0; 2],
                told: Vec::new(),
                broken: false,
                closed: false,
            },
        );
        self.transmit(id, Way::ToHub, Cargo::default(), |hub| {
            Event::Hub(hub, hub::Input::Connect(id, route.0))
        });
        Some(id)
    }

    pub fn send_to_hub(&mut self, link: LinkId, message: ToHub) {
        let may_be_long = matches!(message, ToHub::Offer { .. } | ToHub::Pieces(_));
        let cargo = Cargo::of(&message, may_be_long);
        self.transmit(link, Way::ToHub, cargo, |hub| {
            Event::Hub(hub, hub::Input::Message(link, message))
        });
    }

    pub fn send_to_site(&mut self, link: LinkId, message: ToSite) {
        let may_be_long = matches!(
            message,
            ToSite::Welcome(_) | ToSite::Version { .. } | ToSite::Pieces(_) | ToSite::Covers(_)
        );
        let cargo = Cargo::of(&message, may_be_long);
        self.transmit(link, Way::ToSite, cargo, |site| {
            Event::Site(site, site::Input::Message(link, message))
        });
    }

    /// Ends a link in good order: what was sent still arrives.
    pub fn close(&mut self, id: LinkId) {
        self.transmit(id, Way::ToHub, Cargo::default(), |hub| {
            Event::Hub(hub, hub::Input::Closed(id))
        });
        self.transmit(id, Way::ToSite, Cargo::default(), |site| {
            Event::Site(site, site::Input::Closed(id))
        });
        if let Some(link) = self.network.links.get_mut(&id) {
            link.closed = true;
        }
    }

    /// Breaks the links of `node`, or closes them as its kernel would after a crash.
    pub fn sever(&mut self, node: Node, abruptly: bool) {
        let of_node =
            |link: &Link| !link.closed && (link.site.node == node || link.hub.node == node);
        let ids: Vec<LinkId> = self
            .network
            .links
            .iter()
            .filter(|(_, link)| of_node(link))
            .map(|(&id, _)| id)
            .collect();
        for id in ids {
            let Some(link) = self.network.links.get_mut(&id).filter(|_| abruptly) else {
                self.close(id);
                continue;
            };
            (link.broken, link.closed) = (true, true);
            let (hub, site, connected) =
                (link.hub, link.site, link.busy_until[Way::ToHub as usize]);
            self.network.noticed_by = self.network.noticed_by.max(self.now + NOTICE_MS);
            let noticed = connected.max(self.now + self.dice.span(NOTICE_MS));
            self.at(noticed, Event::Hub(hub, hub::Input::Closed(id)));
            self.soon(NOTICE_MS, Event::Site(site, site::Input::Closed(id)));
        }
    }

    /// How long a message or an entry that may be long takes for its length.
    pub fn length_ms(&mut self, longest: Millis) -> Millis {
        let is_narrow = self.scenario.narrow && self.now < self.scenario.duration_ms;
        match is_narrow && self.dice.one_in(4) {
            true => self.dice.span(longest),
            false => 0,
        }
    }

    fn transmit(
        &mut self,
        id: LinkId,
        way: Way,
        cargo: Cargo,
        event: impl FnOnce(Process) -> Event,
    ) {
        let length_ms = match cargo.may_be_long {
            true => self.length_ms(3 * self.scenario.lease_ms),
            false => 0,
        };
        let Some(link) = self.network.links.get_mut(&id).filter(|link| !link.closed) else {
            return;
        };
        let clear_at =
            self.network.blocked_until[link.route.0][link.route.1][way as usize].max(self.now);
        let earliest = clear_at + self.dice.span(self.scenario.latency_ms);
        let in_turn = earliest.max(link.busy_until[way as usize]) + length_ms;
        link.busy_until[way as usize] = in_turn;
        let arrival = match self.scenario.narrow {
            true => link.carry(way, &cargo, earliest, in_turn),
            false => in_turn,
        };
        if length_ms > 0 {
            // The end of a link waits behind its messages.
            self.network.noticed_by = self.network.noticed_by.max(in_turn);
        }
        let to = [link.hub, link.site][way as usize];
        self.at(arrival, event(to));
    }
}
