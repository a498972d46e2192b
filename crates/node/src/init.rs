//! Founding a federation: a folder for each node.

mod templates;

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ed25519_dalek::SigningKey;
use tamsin_protocol::governance::WORKABLE_LEASE_MS;
use tamsin_protocol::{Budget, HospitalName, Keep, Layout, ModelSpec, SiteId, TrainingPlan};

use crate::access::{self, Role};
use crate::checksums::Checksums;
use crate::error::require;
use crate::files::{self, NewFolder};
use crate::settings;
use crate::tls::authority::Authority;
use crate::{Directory, Error, Host, IdScope, Listing, NodeRole, PseudonymKey, Terms, Trust, keys};

/// HTTPS comes first. A hub has links, etcd clients and etcd peers on the other three.
const PORTS_PER_NODE: u16 = 4;

/// It is long enough that predictions outlast an outage of 20 s, and short enough that an erasure is
/// fenced within a client's longest wait of 30 s while a site is cut off.
/// `journal/decisions/how-long-a-lease.md` measures both.
pub const LEASE_DEFAULT: Duration = Duration::from_secs(27);

/// The federation that [`init`] is to found.
#[derive(Clone, Debug)]
pub struct InitOptions {
    /// How many hospitals.
    pub sites: u16,
    /// How many hubs: 1, 3 or 5.
    pub hubs: u8,
    /// Every site's layout, until it chooses another.
    pub layout: Layout,
    /// What each hospital's members may cost.
    pub budget: Budget,
    /// Which checkpoints the sites keep; none leaves that to the learner.
    pub checkpoints: Option<Keep>,
    /// What to learn. The caller has checked it.
    pub spec: ModelSpec,
    /// Whom a bare patient id names.
    pub ids: IdScope,
    /// The further columns that records have. The caller has checked them.
    pub columns: Vec<String>,
    /// How long a lease lasts.
    pub lease: Duration,
    /// How many hospitals must agree to a change, unless it is a majority.
    pub approvals: Option<NonZeroU16>,
    /// The first site's port. Each node, sites before hubs, takes the next four.
    pub base_port: u16,
    /// The nodes that are not on 127.0.0.1, by name.
    pub hosts: Vec<(String, Host)>,
    /// What people call the hospitals.
    pub names: Vec<(SiteId, HospitalName)>,
    /// The client URLs of an etcd cluster to keep the ledger in; if none, the hubs keep it
    /// themselves.
    pub etcd: Vec<String>,
    /// A federation whose pseudonym key and sites' secrets to use, so that the same records give
    /// the same model.
    pub twin_of: Option<PathBuf>,
    /// Derives those keys from this text instead, so that a test's patients always have the same places.
    /// Whoever knows it can undo every pseudonym.
    pub test_keys: Option<String>,
    /// See [`Terms::twin_systems`].
    pub twin_systems: BTreeMap<String, String>,
}

impl InitOptions {
    /// One hub and `sites` sites on this machine, with the usual lease and ports.
    pub fn new(sites: u16, spec: ModelSpec, layout: Layout) -> Self {
        let (hosts, etcd, lease) = (Vec::new(), Vec::new(), LEASE_DEFAULT);
        Self {
            sites,
            hubs: 1,
            layout,
            budget: Budget::WHOLE,
            checkpoints: None,
            spec,
            ids: IdScope::Shared,
            columns: Vec::new(),
            lease,
            approvals: None,
            base_port: 7100,
            hosts,
            names: Vec::new(),
            etcd,
            twin_of: None,
            test_keys: None,
            twin_systems: BTreeMap::new(),
        }
    }

    /// A key on which the model depends.
    fn model_key(&self, site: &NewNode, file: &str) -> Result<[u8; 32], Error> {
        match (&self.twin_of, &self.test_keys) {
            (Some(dir), _) => keys::read(&dir.join(&site.name).join(file)),
            (None, Some(seed)) => {
                Ok(*blake3::hash(format!("{seed}/{}/{file}", site.name).as_bytes()).as_bytes())
            }
            (None, None) => Ok(keys::random()),
        }
    }

    fn check(&self) -> Result<(), Error> {
        require(self.sites >= 1, "a federation needs at least one site")?;
        require(
            [1, 3, 5].contains(&self.hubs),
            "a federation has 1, 3 or 5 hubs",
        )?;
        let ports = u32::from(PORTS_PER_NODE) * (u32::from(self.sites) + u32::from(self.hubs));
        require(
            self.base_port >= 1 && u32::from(self.base_port) + ports <= 1 << 16,
            format_args!(
                "the nodes need {ports} ports between 1 and 65535; choose another base port"
            ),
        )?;
        if !self.etcd.is_empty() {
            settings::check_endpoints(&self.etcd)?;
        }
        settings::check_lease(self.lease)?;
        require(
            self.lease >= Duration::from_millis(WORKABLE_LEASE_MS),
            "a lease under 500ms would run out before it is renewed",
        )?;
        settings::check_layout(self.layout)
    }

    fn names(&self) -> Result<BTreeMap<SiteId, HospitalName>, Error> {
        let mut names = BTreeMap::new();
        for (site, name) in &self.names {
            let sites = self.sites;
            require(
                (1..=sites).contains(&site.0),
                format_args!("there is no {site} to name; there are site-1 to site-{sites}"),
            )?;
            let taken = names.values().any(|other| other == name);
            require(!taken, format_args!("two hospitals are named {name}"))?;
            let repeated = names.insert(*site, name.clone()).is_some();
            require(!repeated, format_args!("{site} is given two names"))?;
        }
        Ok(names)
    }

    /// The sites, then the hubs.
    fn nodes(&self) -> Result<Vec<NewNode>, Error> {
        let sites = (1..=self.sites).map(|number| ("site", number));
        let nodes = sites.chain((1..=self.hubs.into()).map(|number| ("hub", number)));
        let node = |((kind, number), index): ((&str, u16), u16)| {
            NewNode::new(
                kind,
                number,
                Host::LOOPBACK,
                self.base_port + PORTS_PER_NODE * index,
            )
        };
        let mut nodes: Vec<NewNode> = nodes.zip(0..).map(node).collect();
        for (index, (name, host)) in self.hosts.iter().enumerate() {
            let repeated = self.hosts[..index]
                .iter()
                .any(|(earlier, _)| earlier == name);
            require(!repeated, format_args!("{name} is given two hosts"))?;
            let Some(node) = nodes.iter_mut().find(|node| node.name == *name) else {
                let (sites, hubs) = (self.sites, self.hubs);
                let refusal = format!(
                    "no node is named {name:?}; there are site-1 to site-{sites} and hub-1 to \
                     hub-{hubs}"
                );
                return Err(Error::Refused(refusal));
            };
            node.host = host.clone();
        }
        let hosts: Vec<Host> = nodes.iter().map(|node| node.host.clone()).collect();
        for node in &mut nodes {
            node.has_node_below = hosts.iter().any(|other| other.is_below(&node.host));
        }
        Ok(nodes)
    }
}

/// A new node: who it is and where it will be.
pub(crate) struct NewNode {
    pub name: String,
    pub number: u16,
    pub host: Host,
    pub port: u16,
    pub identity: SigningKey,
    /// Whether the host of another node is a subdomain of this one's.
    pub has_node_below: bool,
}

impl NewNode {
    pub fn new(kind: &str, number: u16, host: Host, port: u16) -> Self {
        let identity = SigningKey::from_bytes(&keys::random());
        Self {
            name: format!("{kind}-{number}"),
            number,
            host,
            port,
            identity,
            has_node_below: false,
        }
    }

    pub fn listing(&self, role: NodeRole) -> Listing {
        let token_file =
            (role == NodeRole::Site).then(|| Path::new(&self.name).join(files::ADMIN_TOKEN));
        Listing {
            name: self.name.clone(),
            role,
            url: self.host.url(self.port),
            token_file,
        }
    }

    /// The files that every node has.
    fn common_files(&self, trust: &Trust, root: &Authority) -> Result<NewFolder, Error> {
        let issuer = root.delegate(&self.name, &self.host, self.has_node_below)?;
        let mut new_folder = NewFolder::default();
        new_folder.public(files::TRUST, trust.to_json());
        new_folder.private(files::IDENTITY_KEY, keys::encode(self.identity.as_bytes()));
        new_folder.public(files::CA, &root.certificate);
        new_folder.public(files::ISSUER, issuer.certificate);
        new_folder.private(files::ISSUER_KEY, issuer.key);
        Ok(new_folder)
    }
}

/// What every site of a federation starts with.
pub(crate) struct SiteTemplate {
    pub trust: Trust,
    pub pseudonym_key: PseudonymKey,
    pub hubs: Vec<String>,
    pub checkpoints: Option<Keep>,
    pub padded_id_width: u8,
    pub rewritten_ids: bool,
}

impl SiteTemplate {
    pub fn site(
        &self,
        node: &NewNode,
        secret: [u8; 32],
        root: &Authority,
    ) -> Result<NewFolder, Error> {
        let mut new_folder = node.common_files(&self.trust, root)?;
        new_folder.public(files::SITE_SETTINGS, templates::site(node, self));
        new_folder.private(files::PSEUDONYM_KEY, keys::encode(&self.pseudonym_key.0));
        new_folder.private(files::SITE_SECRET, keys::encode(&secret));
        let mut list = access::List::new(&node.identity.verifying_key());
        new_folder.private(files::ADMIN_TOKEN, list.add("admin", &[Role::Admin], None)?);
        new_folder.private(files::ACCESS, list.text());
        Checksums::add_to(&mut new_folder, &self.trust, &node.name);
        Ok(new_folder)
    }

    /// Adds the files for clients and auditors, which lie beside the nodes' folders, and forgets
    /// the root.
    pub fn publish(
        self,
        new_folder: &mut NewFolder,
        root: Authority,
        nodes: Vec<Listing>,
    ) -> Directory {
        let directory = Directory {
            ca: files::CA.into(),
            nodes,
        };
        new_folder.public(files::CA, root.certificate);
        new_folder.public(files::TRUST, self.trust.to_json());
        new_folder.public(files::DIRECTORY, directory.to_json());
        directory
    }
}

/// Makes a folder for each node in `dir`, which must be missing or empty. On failure nothing is
/// left behind.
pub fn init(dir: &Path, options: &InitOptions) -> Result<Directory, Error> {
    options.check()?;
    let nodes = options.nodes()?;
    let (sites, hubs) = nodes.split_at(options.sites.into());
    let public_keys = |nodes: &[NewNode]| {
        nodes
            .iter()
            .map(|node| node.identity.verifying_key())
            .collect()
    };
    let pseudonym_key = PseudonymKey(options.model_key(&sites[0], files::PSEUDONYM_KEY)?);
    let mut terms = Terms::new(
        pseudonym_key.check_value(),
        options.ids,
        options.columns.clone(),
        options.lease,
        options.approvals,
        &TrainingPlan {
            spec: options.spec.clone(),
            layout: options.layout,
            budget: options.budget,
        },
    );
    terms.twin_systems.clone_from(&options.twin_systems);
    let template = SiteTemplate {
        trust: Trust::new(
            public_keys(hubs),
            public_keys(sites),
            options.names()?,
            terms,
        ),
        pseudonym_key,
        hubs: hubs
            .iter()
            .map(|hub| hub.host.with_port(hub.port + 1))
            .collect(),
        checkpoints: options.checkpoints,
        padded_id_width: 0,
        rewritten_ids: false,
    };
    // etcd admits whatever its authority signed, so that authority is not the one that sites have
    // issuers from.
    let (root, etcd_root) = (
        Authority::root("Tamsin root")?,
        Authority::root("Tamsin etcd root")?,
    );

    let mut new_folder = NewFolder::default();
    for site in sites {
        new_folder.nest(
            &site.name,
            template.site(site, options.model_key(site, files::SITE_SECRET)?, &root)?,
        );
    }
    let receipt_key = keys::encode(&keys::random());
    for hub in hubs {
        let mut folder = hub.common_files(&template.trust, &root)?;
        folder.public(files::HUB_SETTINGS, templates::hub(hub, hubs, options));
        folder.private(files::RECEIPT_KEY, &receipt_key);
        folder.public(files::FEATURES, &options.spec.features);
        folder.public(files::LEARNER_SETTINGS, &options.spec.settings);
        if options.hubs > 1 && options.etcd.is_empty() {
            let member = etcd_root.member(&hub.host)?;
            folder.public(files::ETCD_CA, &etcd_root.certificate);
            folder.public(files::ETCD_CERTIFICATE, member.certificate);
            folder.private(files::ETCD_KEY, member.key);
        }
        Checksums::add_to(&mut folder, &template.trust, &hub.name);
        crate::permit::add_to(&mut folder);
        new_folder.nest(&hub.name, folder);
    }

    let nodes = sites.iter().map(|site| site.listing(NodeRole::Site));
    let nodes = nodes
        .chain(hubs.iter().map(|hub| hub.listing(NodeRole::Hub)))
        .collect();
    let directory = template.publish(&mut new_folder, root, nodes);
    new_folder.write(dir)?;
    Ok(directory)
}
