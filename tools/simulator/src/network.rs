//! Links between sites and hubs. Like TCP, each keeps its own order, outwaits a partition, and may
//! break with messages under way; its two ends learn of that at different times.

use std::collections::BTreeMap;

use tamsin_protocol::hub::LinkId;
use tamsin_protocol::{Millis, ToHub, ToSite};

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
    /// Nothing more arrives, not even what was sent before.
    broken: bool,
    /// Nothing more can be sent.
    closed: bool,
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
                broken: false,
                closed: false,
            },
        );
        self.transmit(id, Way::ToHub, |hub| {
            Event::Hub(hub, hub::Input::Connect(id, route.0))
        });
        Some(id)
    }

    pub fn send_to_hub(&mut self, link: LinkId, message: ToHub) {
        self.transmit(link, Way::ToHub, |hub| {
            Event::Hub(hub, hub::Input::Message(link, message))
        });
    }

    pub fn send_to_site(&mut self, link: LinkId, message: ToSite) {
        self.transmit(link, Way::ToSite, |site| {
            Event::Site(site, site::Input::Message(link, message))
        });
    }

    /// Ends a link in good order: what was sent still arrives.
    pub fn close(&mut self, id: LinkId) {
        self.transmit(id, Way::ToHub, |hub| {
            Event::Hub(hub, hub::Input::Closed(id))
        });
        self.transmit(id, Way::ToSite, |site| {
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
            self.network.noticed_by = self.now + NOTICE_MS;
            let noticed = connected.max(self.now + self.dice.span(NOTICE_MS));
            self.at(noticed, Event::Hub(hub, hub::Input::Closed(id)));
            self.soon(NOTICE_MS, Event::Site(site, site::Input::Closed(id)));
        }
    }

    fn transmit(&mut self, id: LinkId, way: Way, event: impl FnOnce(Process) -> Event) {
        let Some(link) = self.network.links.get_mut(&id).filter(|link| !link.closed) else {
            return;
        };
        let clear_at =
            self.network.blocked_until[link.route.0][link.route.1][way as usize].max(self.now);
        let arrival = &mut link.busy_until[way as usize];
        *arrival = (clear_at + self.dice.span(self.scenario.latency_ms)).max(*arrival);
        let (arrival, to) = (*arrival, [link.hub, link.site][way as usize]);
        self.at(arrival, event(to));
    }
}
