//! A node's folder, read and checked.

use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use ed25519_dalek::{SigningKey, VerifyingKey};
use rustls::ServerConfig;
use sha2::{Digest as _, Sha256};
use tamsin_ledger::{Backend, WitnessFile};
use tamsin_protocol::{Keep, Layout, ModelSpec, ReceiptKey, SiteId, TrainingPlan};

use crate::access::Gate;
use crate::checksums::Checksums;
use crate::error::require_match;
use crate::settings::{self, Approval, Oidc, Webhook};
use crate::{Error, PseudonymKey, Terms, Trust, files, keys, mounts, owner, tls};

/// Training shares the machine with predictions, so by default it takes only this many cores.
const DEFAULT_MAX_THREADS: usize = 4;

/// What a folder says its node is.
#[allow(clippy::large_enum_variant, reason = "a process reads one")]
pub enum Node {
    /// A hospital's node.
    Site(SiteConfig),
    /// One of the hubs.
    Hub(HubConfig),
}

impl Node {
    /// Reads and checks the settings and keys in `folder`. Writes nothing.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        if folder.join(files::SITE_SETTINGS).exists() {
            SiteConfig::read(folder).map(Self::Site)
        } else if folder.join(files::HUB_SETTINGS).exists() {
            HubConfig::read(folder).map(Self::Hub)
        } else {
            owner::require_no_restore(&folder.join(files::DATA))?;
            Err(Error::Refused(format!(
                "{} has no site.toml or hub.toml; name one node's folder, such as DIR/site-1 \
                 after `tamsin init DIR`",
                folder.display()
            )))
        }
    }

    /// As in `site-1` or `hub-2`.
    pub fn name(&self) -> String {
        match self {
            Self::Site(site) => site.id.to_string(),
            Self::Hub(hub) => format!("hub-{}", hub.index),
        }
    }

    /// Its public key.
    pub fn identity(&self) -> VerifyingKey {
        match self {
            Self::Site(site) => site.signing_key.verifying_key(),
            Self::Hub(hub) => hub.signing_key.verifying_key(),
        }
    }

    /// The federation's founding keys.
    pub fn trust(&self) -> &Trust {
        match self {
            Self::Site(site) => &site.trust,
            Self::Hub(hub) => &hub.trust,
        }
    }

    /// Its data folder, and its mirror if it has one.
    pub fn data_folders(&self) -> (&Path, Option<&Path>) {
        match self {
            Self::Site(site) => (&site.data_dir, site.mirror.as_deref()),
            Self::Hub(hub) => (&hub.data_dir, None),
        }
    }

    /// Refuses to go on if the disk of its data is not mounted. Writes nothing.
    pub fn check_disks(&self) -> Result<(), Error> {
        let (data_dir, _) = self.data_folders();
        mounts::check_data(data_dir.parent().unwrap_or(data_dir))
    }

    /// The same, and refuses data that is half restored, or that another node or a later release wrote.
    pub fn check_data(&self) -> Result<(), Error> {
        let (data_dir, _) = self.data_folders();
        self.check_disks()?;
        owner::check(data_dir, &self.identity())?;
        owner::require_no_restore(data_dir)
    }
}

/// The file in memory by which the node in `folder` tells a restart from a rollback of its disk.
/// Every way to spell that folder gives the same.
pub fn witness_path(folder: &Path) -> PathBuf {
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
    let name = hex::encode(&Sha256::digest(folder.as_os_str().as_bytes())[..16]);
    let user = rustix::process::geteuid().as_raw();
    format!("/dev/shm/tamsin-node-{user}-{name}").into()
}

/// A site's settings and keys.
#[derive(Clone)]
pub struct SiteConfig {
    /// Which site this is.
    pub id: SiteId,
    /// Its folder, as an absolute path.
    pub folder: PathBuf,
    /// The only place, besides `mirror`, where it may write. It may not exist yet.
    pub data_dir: PathBuf,
    /// A second folder for its records, on another disk.
    pub mirror: Option<PathBuf>,
    /// Its identity, for links and signatures.
    pub signing_key: SigningKey,
    /// The federation's founding keys.
    pub trust: Trust,
    /// Turns patient ids into pseudonyms.
    pub pseudonym_key: PseudonymKey,
    /// Known to this site alone; keys its digests and noise.
    pub secret: [u8; 32],
    /// The secrets of the hospitals that this one succeeds, by which it knows the stays that they erased.
    pub former_secrets: Vec<[u8; 32]>,
    /// The predecessors, such as `site-7`, for whose erased stays the operator answers instead.
    pub lost_former_secrets: Vec<String>,
    /// The predecessors whose records the operator has destroyed, so that a stay needs no alias there.
    pub emptied_predecessors: Vec<String>,
    /// Whether the hospital never gives two patients the same encounter id.
    pub unique_encounter_ids: bool,
    /// Each hub's `host:port`, in the order of [`Trust::hubs`].
    pub hubs: Vec<String>,
    /// How long it may serve after asking for a lease.
    pub lease: Duration,
    /// It refuses predictions when a smaller share of the base, or of the members, is serving.
    pub min_serving_share: Option<f64>,
    /// Up to this width, it looks for records that earlier releases stored under an id that was filled
    /// with spaces. With 0 it looks for no spelling of an id but the one that it is given.
    pub padded_id_width: u8,
    /// Whether erasures look for records that earlier releases stored under a number such as `412345.0`.
    pub rewritten_ids: bool,
    /// Whether it shares its members with the other hospitals.
    pub contribute: bool,
    /// How it divides its patients, if not as the federation does.
    pub layout: Option<Layout>,
    /// Which checkpoints it keeps; none leaves that to the learner.
    pub checkpoints: Option<Keep>,
    /// How many threads train.
    pub threads: usize,
    /// Where it listens for clients.
    pub listen: SocketAddr,
    /// Where clients find it.
    pub url: String,
    /// For its clients.
    pub tls: Arc<ServerConfig>,
    /// Says who bears an access token.
    pub access: Arc<Gate>,
    /// Where people sign in to its console, if not only with access tokens.
    pub oidc: Option<Oidc>,
    /// Where it reports erasures, if anywhere.
    pub webhook: Option<Webhook>,
    /// When an erasure needs a second person, if ever.
    pub approval: Option<Approval>,
}

impl SiteConfig {
    /// Like [`Node::open`], for a folder that has to be a site's.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        match Node::open(folder)? {
            Node::Site(site) => Ok(site),
            Node::Hub(_) => Err(Error::Refused(format!(
                "{} is a hub's folder; name a site's",
                folder.display()
            ))),
        }
    }

    /// Refuses data that another node wrote, and a disk that is not mounted. Marks the rest as
    /// this site's. Call it before writing any.
    pub fn claim_data(&self) -> Result<(), Error> {
        let (name, identity) = (self.id.to_string(), self.signing_key.verifying_key());
        mounts::require_mounted(&self.folder, self.mirror.as_deref())?;
        let mut folders = [&self.data_dir].into_iter().chain(&self.mirror);
        folders.try_for_each(|folder| owner::claim(folder, &name, &identity))
    }

    /// The layout that the settings file asks for now. Unlike the rest, it may change while the
    /// site runs.
    pub fn read_layout(&self) -> Result<Option<Layout>, Error> {
        Ok(read_site_settings(&self.folder, &self.trust)?
            .training
            .layout)
    }

    /// The PEM file of the authority that this site's clients trust.
    pub fn ca_file(&self) -> PathBuf {
        self.folder.join(files::CA)
    }

    /// The file with the first admin token.
    pub fn admin_token_file(&self) -> PathBuf {
        self.folder.join(files::ADMIN_TOKEN)
    }

    fn read(folder: &Path) -> Result<Self, Error> {
        let (folder, signing_key, trust) = identity(folder)?;
        let settings = read_site_settings(&folder, &trust)?;
        let id = SiteId(settings.site.get());
        let pseudonym_key = PseudonymKey(keys::read(&folder.join(files::PSEUDONYM_KEY))?);
        let pinned = [
            files::IDENTITY_KEY,
            files::PSEUDONYM_KEY,
            files::SITE_SECRET,
        ]
        .into_iter();
        let pinned = pinned.chain(https_files(&settings.https));
        let first_name = Checksums::verify(
            &folder,
            &trust,
            (files::SITE_SETTINGS, &id.to_string()),
            pinned,
        )?;

        let founded = |name, matches| require_match(matches, &folder.join(name), files::TRUST);
        // A site that joined later is in the ledger, not in the file, and the hubs check its key.
        let founder = trust.sites.get(usize::from(id.0) - 1);
        founded(
            files::IDENTITY_KEY,
            founder.is_none_or(|key| *key == signing_key.verifying_key()),
        )?;
        founded(
            files::PSEUDONYM_KEY,
            trust.has_pseudonym_key(pseudonym_key.check_value()),
        )?;
        founded(files::SITE_SETTINGS, settings.lease == trust.terms.lease)?;

        let default_threads = || {
            available_parallelism()
                .map_or(1, usize::from)
                .min(DEFAULT_MAX_THREADS)
        };
        Ok(Self {
            id,
            data_dir: folder.join(files::DATA),
            mirror: settings.mirror.as_ref().map(|mirror| folder.join(mirror)),
            trust,
            pseudonym_key,
            secret: keys::read(&folder.join(files::SITE_SECRET))?,
            former_secrets: keys::read_all(&folder.join(files::FORMER_SECRETS))?,
            lost_former_secrets: settings.lost_former_secrets,
            emptied_predecessors: settings.emptied_predecessors,
            unique_encounter_ids: settings.unique_encounter_ids,
            lease: settings.lease,
            min_serving_share: settings.min_serving_share,
            padded_id_width: settings.padded_id_width,
            rewritten_ids: settings.rewritten_ids,
            contribute: settings.contribute.unwrap_or(true),
            layout: settings.training.layout,
            checkpoints: settings.training.checkpoints,
            threads: settings
                .training
                .threads
                .map_or_else(default_threads, |threads| threads.get().into()),
            listen: settings.https.listen,
            url: settings.https.host.url(settings.https.listen.port()),
            tls: tls::server_config(&folder, &first_name, &settings.https)?,
            access: Arc::new(Gate::open(&folder, signing_key.verifying_key())?),
            signing_key,
            hubs: settings.hubs,
            oidc: settings.oidc,
            webhook: settings.webhook,
            approval: settings.approval,
            folder,
        })
    }
}

fn read_site_settings(folder: &Path, trust: &Trust) -> Result<settings::Site, Error> {
    let path = folder.join(files::SITE_SETTINGS);
    let settings: settings::Site = files::read_toml(&path)?;
    settings
        .check(trust.hubs.len())
        .map_err(|problem| Error::invalid(&path, problem))?;
    Ok(settings)
}

/// A hub's settings and keys.
#[derive(Clone)]
pub struct HubConfig {
    /// Which hub this is, from 1.
    pub index: u8,
    /// Where it keeps the ledger and its database. It may not exist yet.
    pub data_dir: PathBuf,
    /// Where, in memory, it notes how far that disk has come.
    pub witness: WitnessFile,
    /// Its identity, for links and signatures.
    pub signing_key: SigningKey,
    /// The federation's founding keys.
    pub trust: Trust,
    /// Where it listens for links from sites.
    pub listen: SocketAddr,
    /// How long the leases last.
    pub lease: Duration,
    /// The same at every hub.
    pub receipt_key: ReceiptKey,
    /// How much one site may add to the ledger.
    pub allowance: tamsin_protocol::Allowance,
    /// What the operator has chosen about losses of the ledger.
    pub precautions: tamsin_protocol::Precautions,
    /// From how many bytes, to all sites together, the other hubs carry a version's covers, if the
    /// operator has chosen that.
    pub list_covers_from_bytes: Option<usize>,
    /// What the federation learns until the ledger says otherwise.
    pub plan: TrainingPlan,
    /// Where it keeps the ledger.
    pub ledger: tamsin_ledger::Settings,
    /// Where it serves metrics and health, over HTTPS.
    pub https_listen: SocketAddr,
    /// For those routes.
    pub tls: Arc<ServerConfig>,
}

impl HubConfig {
    /// Like [`SiteConfig::claim_data`].
    pub fn claim_data(&self) -> Result<(), Error> {
        let folder = self.data_dir.parent().unwrap_or(&self.data_dir);
        mounts::require_mounted(folder, None)?;
        owner::claim(
            &self.data_dir,
            &format!("hub-{}", self.index),
            &self.signing_key.verifying_key(),
        )
    }

    fn read(folder: &Path) -> Result<Self, Error> {
        let (folder, signing_key, trust) = identity(folder)?;
        let path = folder.join(files::HUB_SETTINGS);
        let settings: settings::Hub = files::read_toml(&path)?;
        settings
            .check(trust.hubs.len())
            .map_err(|problem| Error::invalid(&path, problem))?;
        let index = settings.hub.get();
        let name = format!("hub-{index}");
        let pinned = https_files(&settings.https).chain(etcd_files(&settings.ledger));
        Checksums::verify(
            &folder,
            &trust,
            (files::HUB_SETTINGS, &name),
            pinned.chain([files::IDENTITY_KEY, files::RECEIPT_KEY]),
        )?;

        let layout = settings.layout();
        let spec = ModelSpec {
            learner: settings.founding.learner,
            seed: settings.founding.seed,
            features: files::read(&folder.join(files::FEATURES))?,
            settings: files::read(&folder.join(files::LEARNER_SETTINGS))?,
            base: settings.founding.base,
        };
        let plan = TrainingPlan {
            spec,
            layout,
            budget: settings.founding.budget,
        };
        let mut own = Terms::new(
            trust.terms.pseudonym_key,
            trust.terms.ids,
            trust.terms.columns.clone(),
            settings.lease,
            trust.terms.approvals,
            &plan,
        );
        own.twin_systems.clone_from(&trust.terms.twin_systems);
        let founded = |name, matches| require_match(matches, &folder.join(name), files::TRUST);
        let listed = trust.hubs.get(usize::from(index) - 1);
        founded(
            files::IDENTITY_KEY,
            listed == Some(&signing_key.verifying_key()),
        )?;
        founded(files::FEATURES, own.features == trust.terms.features)?;
        founded(
            files::LEARNER_SETTINGS,
            own.learner_settings == trust.terms.learner_settings,
        )?;
        founded(files::HUB_SETTINGS, own == trust.terms)?;

        Ok(Self {
            index,
            data_dir: folder.join(files::DATA),
            witness: WitnessFile {
                path: witness_path(&folder),
                owner: signing_key.verifying_key().to_bytes(),
            },
            signing_key,
            ledger: ledger(&folder, settings.ledger, &trust.origin),
            trust,
            listen: settings.listen,
            lease: settings.lease,
            receipt_key: ReceiptKey(keys::read(&folder.join(files::RECEIPT_KEY))?),
            allowance: crate::settings::allowance(
                settings.site_quota_mib,
                settings.site_reserve_mib,
            ),
            precautions: tamsin_protocol::Precautions {
                waits_for_all_sites: settings.wait_for_all_sites,
                fail_together: settings.fail_together,
                may_have_run_before: true,
                last_place: tamsin_protocol::LastPlace::Unknown,
            },
            list_covers_from_bytes: (settings.list_covers_from_kib).map(|kib| (kib as usize) << 10),
            plan,
            https_listen: settings.https.listen,
            tls: tls::server_config(&folder, &name, &settings.https)?,
        })
    }
}

fn ledger(folder: &Path, mut backend: Backend, federation: &str) -> tamsin_ledger::Settings {
    let tls = match &mut backend {
        Backend::Embedded => None,
        Backend::Member(member) => Some(&mut member.tls),
        Backend::External(external) => {
            external.federation = federation.into();
            external.tls.as_mut()
        }
    };
    for path in tls
        .into_iter()
        .flat_map(|tls| [&mut tls.ca, &mut tls.certificate, &mut tls.key])
    {
        *path = folder.join(&path);
    }
    tamsin_ledger::Settings {
        dir: folder.join(files::DATA).join("ledger"),
        backend,
    }
}

/// The certificates and keys of a node's HTTPS, unless its hospital supplies its own.
fn https_files(https: &settings::Https) -> impl Iterator<Item = &'static str> {
    [files::CA, files::ISSUER, files::ISSUER_KEY]
        .into_iter()
        .filter(|_| https.own_certificate.is_none())
}

/// Those that `init` made for a hub's etcd member, as far as the settings still name them.
fn etcd_files(backend: &Backend) -> Vec<&'static str> {
    let Backend::Member(member) = backend else {
        return Vec::new();
    };
    let named = [&member.tls.ca, &member.tls.certificate, &member.tls.key].map(PathBuf::as_path);
    let made = [files::ETCD_CA, files::ETCD_CERTIFICATE, files::ETCD_KEY];
    made.into_iter()
        .filter(|name| named.contains(&Path::new(name)))
        .collect()
}

fn identity(folder: &Path) -> Result<(PathBuf, SigningKey, Trust), Error> {
    let folder = std::path::absolute(folder).map_err(Error::file(folder))?;
    let signing_key = SigningKey::from_bytes(&keys::read(&folder.join(files::IDENTITY_KEY))?);
    let trust = Trust::read(&folder.join(files::TRUST))?;
    Ok((folder, signing_key, trust))
}
