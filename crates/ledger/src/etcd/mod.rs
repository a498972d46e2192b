//! The ledger of several hubs. etcd decides each next entry and holds the recent ones; the hubs'
//! archives hold them all.
//!
//! An archive may be empty, old, or from a history that the other hubs have abandoned. So an entry
//! is handed out only once the hash chain has *verified* it: a tip at or after it was seen in etcd. That
//! chain lies in this hub's archive, or in that of the hub which is [sending it](direct) the entries.

mod absence;
mod catch_up;
mod client;
mod delay;
mod direct;
mod lag;
mod loan;
mod loss;
mod member;
mod owner;
mod pace;
mod parts;
mod quota;
mod roll;
mod store;
mod upkeep;
mod wire;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;

use crate::archive::{Archive, Role, Tip};
use crate::scrub::Scrub;
use crate::{
    Address, Conversation, Delays, Dialect, Error, External, Fingerprint, Integrity, Ledger,
    Member, OtherHub, Outcome, Page, Tls, WitnessFile, blocking, check_size, locked, majority,
};
use absence::Absence;
use client::Client;
use delay::Delay;
use loss::Losses;
use member::{Signals, Supervisor};
use owner::Guarded;
use roll::Roll;
use store::{Head, HubStatus, Store, Swap};

/// A pull ends with the first entry that takes it past this many bytes.
const PULL_BYTES: usize = 1 << 20;
/// A write waits for syncs that are under way, at etcd's leader and at a follower, and then for its own.
const SYNCS_PER_WRITE: u32 = 6;

pub(crate) struct Etcd {
    replica: Arc<Replica>,
    /// Upkeep, the watch on voters, the scrub, the lender, and the member's supervisor if there is one. Dropping the set
    /// stops them.
    workers: JoinSet<()>,
    /// See [`Ledger::take_calls`].
    calls: Mutex<Option<mpsc::Receiver<Conversation>>>,
}

/// One hub's copy of the log, and its way to etcd.
struct Replica {
    hub: u8,
    hubs: u8,
    store: Store,
    archive: Arc<Archive>,
    member: Option<Arc<Signals>>,
    losses: Losses,
    delay: Delay,
    scrub: Scrub,
    /// It is locked before `view`.
    roll: Mutex<Roll>,
    view: Mutex<View>,
    /// Begins the next round of upkeep early.
    hurry: Notify,
}

#[derive(Default)]
struct View {
    /// Whether the archive has reached a head that was not stale. Before that, only `vouched`
    /// entries are handed out.
    caught_up: bool,
    /// How many archived entries the hash chain has verified.
    verified: u64,
    vouched: Vouched,
    /// The most entries that have been handed out: the caller may have built on these.
    handed_out: u64,
    rewound: bool,
    /// The other federation that etcd was found to belong to.
    foreign_owner: Option<String>,
    absence: Absence,
    heartbeat: u64,
    /// The heartbeat of this hub's last claim to the lead, and when it first tried that.
    claiming: Option<(u64, Instant)>,
    /// See [`Ledger::report_behind`].
    is_reader_behind: bool,
    voting: u32,
    /// Until when this hub is among those that vote, unless it hears more.
    votes_until: Option<Instant>,
    /// Whether the last status that this hub made says that it does not vote.
    has_withdrawn: bool,
    /// Of the other voting hubs, the one that most sites reach.
    successor: Option<u8>,
    /// By hub, as last heard. They may be of any age.
    statuses: BTreeMap<u8, HubStatus>,
    /// This hub's last report of its sites, and when it was made.
    sites_linked: Option<(u32, Instant)>,
    sites_linked_elsewhere: u32,
    /// See [`Ledger::compare_delays`].
    is_resting: bool,
    rivals: Vec<OtherHub>,
}

/// How far the archive is known to lead to a head in etcd, by the word of a hub that has the rest.
#[derive(Clone, Copy, Default)]
struct Vouched {
    /// It is below `head_length`, so that a reader never takes itself for caught up on this word alone.
    length: u64,
    head_length: u64,
}

impl Vouched {
    fn up_to(tip: Tip, head: Tip) -> Self {
        Self {
            length: tip.length.min(head.length.saturating_sub(1)),
            head_length: head.length,
        }
    }
}

/// What an attempt to extend the archive from etcd came to.
enum Pulled {
    /// The archive is as long as the member's log, or at least longer than it was.
    Progress,
    /// etcd no longer has the next entry, or not undamaged.
    Trimmed,
    /// etcd's next entry does not follow from the archive's last.
    Diverged,
}

impl Etcd {
    pub(crate) async fn with_member(
        dir: PathBuf,
        member: Member,
        dialect: Option<Dialect>,
        witness: Option<WitnessFile>,
    ) -> Result<Self, Error> {
        let losses = Losses::new(&dir, dialect);
        let (hub, hubs, pem) = (member.hub, member.members.len() as u8, member.tls.read()?);
        let client = Client::new(member.members.iter().map(Address::client_url), Some(&pem))?;
        let archive = open_archive(dir.clone(), hub, hubs, witness).await?;
        let supervisor =
            Supervisor::new(dir.clone(), member, &pem, client.clone(), archive.clone()).await?;
        let mut ledger = Self::start(
            (hub, hubs),
            dir,
            (client, None),
            archive,
            losses,
            Some(supervisor.signals()),
        );
        ledger.workers.spawn(supervisor.run());
        Ok(ledger)
    }

    pub(crate) async fn external(
        dir: PathBuf,
        external: External,
        dialect: Option<Dialect>,
        witness: Option<WitnessFile>,
    ) -> Result<Self, Error> {
        let losses = Losses::new(&dir, dialect);
        let External {
            hub,
            hubs,
            endpoints,
            tls,
            federation,
        } = external;
        let client = Client::new(endpoints, tls.as_ref().map(Tls::read).transpose()?.as_ref())?;
        Ok(Self::start(
            (hub, hubs),
            dir.clone(),
            (client, Some(&federation)),
            open_archive(dir, hub, hubs, witness).await?,
            losses,
            None,
        ))
    }

    fn start(
        (hub, hubs): (u8, u8),
        dir: PathBuf,
        (client, federation): (Client, Option<&str>),
        archive: Arc<Archive>,
        losses: Losses,
        member: Option<Arc<Signals>>,
    ) -> Self {
        let mut workers = JoinSet::new();
        let members = if member.is_some() { hubs.into() } else { 0 };
        let delay = Delay::measure(dir, &client, usize::from(hub - 1), members, &mut workers);
        let parts_max = match member {
            Some(_) => parts::MEMBER_PARTS_MAX,
            None => parts::EXTERNAL_PARTS_MAX,
        };
        let store = Store::new(Guarded::new(client, federation), parts_max);
        let replica = Arc::new(Replica {
            hub,
            hubs,
            store,
            archive,
            member,
            losses,
            delay,
            scrub: Scrub::default(),
            roll: Mutex::default(),
            view: Mutex::default(),
            hurry: Notify::new(),
        });
        workers.spawn(upkeep::run(replica.clone()));
        workers.spawn(roll::watch(replica.clone()));
        workers.spawn(loan::lend(replica.clone()));
        let (other_matters, calls) = mpsc::channel(hubs.into());
        if let Some(member) = replica.member.clone() {
            workers.spawn(direct::tell_of_slow_syncs(replica.clone(), member.clone()));
            workers.spawn(absence::watch_members(replica.clone()));
            workers.spawn(direct::answer_calls(replica.clone(), member, other_matters));
        }
        let scrubbed = replica.clone();
        workers.spawn(async move {
            scrubbed
                .scrub
                .run(scrubbed.archive.clone(), &*scrubbed)
                .await
        });
        let calls = Mutex::new(Some(calls));
        Self {
            replica,
            workers,
            calls,
        }
    }
}

async fn open_archive(
    dir: PathBuf,
    hub: u8,
    hubs: u8,
    witness: Option<WitnessFile>,
) -> Result<Arc<Archive>, Error> {
    if !(1..=hubs).contains(&hub) {
        return Err(Error::Settings(format!(
            "the ledger's settings name hub {hub}, but there are {hubs} hubs"
        )));
    }
    blocking(move || {
        Archive::open(&dir, Role::Replica)?
            .witnessed(witness)
            .map(Arc::new)
    })
    .await
}

#[async_trait]
impl Ledger for Etcd {
    async fn append(&self, log_index: u64, entry: Bytes) -> Result<Outcome, Error> {
        self.replica.append(log_index, entry, None).await
    }

    async fn claim(&self, log_index: u64, entry: Bytes, heartbeat: u64) -> Result<Outcome, Error> {
        self.replica.hold_back_claim(heartbeat)?;
        self.replica.append(log_index, entry, Some(heartbeat)).await
    }

    async fn touch(&self, length: u64) -> Result<Outcome, Error> {
        self.replica.write(length, None, None).await
    }

    async fn read(&self, from: u64) -> Result<Page, Error> {
        let replica = &self.replica;
        let (last, length) = match replica.vouched_for(from) {
            Some(vouched) => (vouched.length, vouched.head_length),
            None => {
                if from > replica.verified()? && !matches!(replica.pull().await?, Pulled::Progress)
                {
                    return Err(catching_up());
                }
                replica.verified().map(|length| (length, length))?
            }
        };
        let heartbeat = replica.view().heartbeat;
        let entries = replica
            .on_disk(move |archive| archive.page(from, last))
            .await?;
        Ok(Page {
            entries,
            length,
            heartbeat,
        })
    }

    fn archived(&self, log_index: u64) -> Result<Bytes, Error> {
        self.replica.if_verified(log_index, Archive::entry)
    }

    fn fingerprint(&self, length: u64) -> Result<Fingerprint, Error> {
        Ok(self.replica.if_verified(length, Archive::tip_at)?.link)
    }

    fn voting(&self) -> u32 {
        self.replica.view().voting
    }

    fn is_voting(&self) -> bool {
        let view = self.replica.view();
        !view.has_withdrawn && view.votes_until.is_some_and(|until| Instant::now() < until)
    }

    fn orders_writes(&self) -> Option<bool> {
        Some(self.replica.member.as_ref()?.leads())
    }

    async fn hand_over(&self) -> Option<u8> {
        let successor = self.replica.view().successor;
        match &self.replica.member {
            Some(member) => member.hand_over(successor).await,
            None => successor,
        }
    }

    async fn give_way_to(&self, successor: u8) {
        if let Some(member) = &self.replica.member {
            member.hand_over(Some(successor)).await;
        }
    }

    fn compare_delays(&self, is_resting: bool) -> Option<Delays> {
        let own_ms = self.replica.delay.get()?.start().as_millis() as u64;
        let mut view = self.replica.view();
        view.is_resting = is_resting;
        let mut others = view.rivals.clone();
        // Slow disks hold up the very statuses that would show them.
        let member = self.replica.member.as_ref();
        others.retain(|other| member.is_none_or(|it| !it.slow_syncs.is_slow(other.hub)));
        Some(Delays { own_ms, others })
    }

    fn take_warning(&self) -> bool {
        let (replica, member) = (&self.replica, self.replica.member.as_ref());
        let was_absent = match replica.asks_after_absence() {
            true => replica.view().absence.take_unexplained(),
            false => replica.hubs > 1 && replica.view().absence.take(),
        };
        member.is_some_and(|member| member.is_warned.swap(false, Ordering::SeqCst)) || was_absent
    }

    fn is_shared(&self, length: u64) -> bool {
        let replica = &self.replica;
        replica.member.is_none() || replica.holders(length).len() >= majority(replica.hubs.into())
    }

    fn hurry(&self) {
        self.replica.hurry.notify_one();
    }

    // A lost entry was written by one of `leaders`, whose archive had it before anybody else knew.
    // Or it follows a lost claim to the lead, which a majority had. On an external etcd one hub can
    // lead alone, so all must vouch.
    fn is_vouched_for(&self, log_index: u64, leaders: &[u8]) -> bool {
        let (mut intact, hubs) = (self.replica.holders(log_index), self.replica.hubs.into());
        intact.retain(|_, status| status.is_intact());
        let needed = match self.replica.member {
            Some(_) => majority(hubs),
            None => hubs,
        };
        intact.len() >= needed && leaders.iter().all(|hub| intact.contains_key(hub))
    }

    fn trust(&self) {
        // Held throughout, so that no cut can come in between.
        let view = self.replica.view();
        if view.caught_up && !view.rewound {
            self.replica.archive.witness.trust();
        }
    }

    fn report_behind(&self, is_behind: bool) {
        self.replica.view().is_reader_behind = is_behind;
    }

    fn report_sites_linked(&self, sites: u32) {
        self.replica.view().sites_linked = Some((sites, Instant::now()));
    }

    fn sites_linked_elsewhere(&self) -> u32 {
        self.replica.view().sites_linked_elsewhere
    }

    async fn call_others(&self) -> Vec<Conversation> {
        match &self.replica.member {
            Some(member) => direct::call_others(&self.replica, member).await,
            None => Vec::new(),
        }
    }

    fn take_calls(&self) -> Option<mpsc::Receiver<Conversation>> {
        locked(&self.calls).take()
    }

    fn integrity(&self) -> Integrity {
        self.replica.scrub.integrity()
    }
}

impl Replica {
    /// The hubs whose archives agree with this one, up to `length` at least. A status from before a
    /// rollback cannot, if the entry at `length` came after it.
    fn holders(&self, length: u64) -> BTreeMap<u8, HubStatus> {
        let mut statuses = self.view().statuses.clone();
        statuses.retain(|_, status| status.tip.length >= length && self.archive.passes(status.tip));
        statuses
    }

    /// A hub whose disk is slow may itself be what holds up the leader's write. So it waits as long as such a
    /// write can take, and claims the lead only if the `heartbeat` is still the same.
    fn hold_back_claim(&self, heartbeat: u64) -> Result<(), Error> {
        let mut view = self.view();
        view.claiming.take_if(|(earlier, _)| *earlier != heartbeat);
        let (_, since) = *view.claiming.get_or_insert((heartbeat, Instant::now()));
        match self.delay.latest_slow_sync() {
            Some(sync) if self.member.is_some() && since.elapsed() < SYNCS_PER_WRITE * sync => {
                Err(Error::Unavailable(
                    "this hub's disk is slow, so it is slow to take the lead".into(),
                ))
            }
            _ => Ok(()),
        }
    }

    /// Whether the other hubs' witnesses may explain an [absence] away.
    fn asks_after_absence(&self) -> bool {
        self.member.is_some() && self.hubs == 3
    }

    async fn append(
        &self,
        log_index: u64,
        entry: Bytes,
        heartbeat: Option<u64>,
    ) -> Result<Outcome, Error> {
        check_size(&entry)?;
        let Some(length) = log_index.checked_sub(1) else {
            return Ok(Outcome::Overtaken);
        };
        self.write(length, Some(entry), heartbeat).await
    }

    /// Appends `entry`, or with none just touches, if the log has `length` entries, and if it has any
    /// `heartbeat` that is given.
    async fn write(
        &self,
        length: u64,
        entry: Option<Bytes>,
        heartbeat: Option<u64>,
    ) -> Result<Outcome, Error> {
        if self.asks_after_absence() && self.view().absence.is_open() {
            return Err(catching_up());
        }
        if length > self.verified()? {
            self.pull().await?;
        }
        // If the archive is too short to give that tip, a made-up one is compared instead. The swap
        // then cannot succeed, but its reply has the true head.
        let from = self.verified_tip(length).await?.unwrap_or(Tip {
            length,
            link: [0xff; 32],
        });
        let to = entry.as_ref().map_or(from, |entry| from.after(entry));
        let (began_at, asked_at) = (absence::now(), Instant::now());
        let head = match self.store.swap(from, to, entry.clone(), heartbeat).await? {
            Swap::Done(head) => {
                self.view().absence.level(began_at);
                self.wrote(from, head, entry).await?;
                if let Some(member) = &self.member {
                    member.note_write(asked_at, head.heartbeat as i64);
                }
                return Ok(Outcome::Written);
            }
            Swap::Refused(head) => head.ok_or_else(catching_up)?,
        };
        let was_touched = head.tip == from && heartbeat.is_some();
        if was_touched || head.tip.length < length || (entry.is_none() && head.tip.length > length)
        {
            return Ok(Outcome::Overtaken);
        }
        // The winner may be an earlier attempt at this very write. Only the entry itself can tell.
        self.pull().await?;
        match (entry, head.tip.length > length && self.verified()? > length) {
            (Some(entry), true) => {
                let same = self
                    .on_disk(move |archive| archive.holds(length + 1, &entry))
                    .await?;
                Ok(if same {
                    Outcome::Written
                } else {
                    Outcome::Overtaken
                })
            }
            _ => Err(catching_up()),
        }
    }

    /// Archives this hub's own write.
    async fn wrote(&self, from: Tip, head: Head, entry: Option<Bytes>) -> Result<(), Error> {
        if let Some(entry) = entry {
            self.extend(from, vec![entry]).await?;
        }
        self.verify(head.tip).await?;
        self.view().heartbeat = head.heartbeat;
        Ok(())
    }

    /// Extends the archive with some of what a member has beyond it.
    async fn pull(&self) -> Result<Pulled, Error> {
        let from = self.archive.tip();
        let (head, recent) = self.store.recent(from.length + 1).await?;
        let head = head.ok_or_else(catching_up)?;
        self.view().heartbeat = head.heartbeat;
        let (mut tip, mut entries, mut bytes) = (from, Vec::new(), 0);
        if head.tip.length > from.length
            && recent
                .first()
                .is_none_or(|(to, _)| to.length != from.length + 1)
        {
            return Ok(Pulled::Trimmed);
        }
        for (to, payload) in recent {
            if to.length != tip.length + 1 {
                break;
            }
            let entry = self.store.unwrap(payload).await?;
            if tip.after(&entry) != to {
                return Ok(Pulled::Diverged);
            }
            tip = to;
            bytes += entry.len();
            entries.push(entry);
            if bytes > PULL_BYTES {
                break;
            }
        }
        if tip != from {
            self.extend(from, entries).await?;
            self.verify(tip).await?;
        }
        Ok(Pulled::Progress)
    }

    /// Archives the entries that follow `tip`, but for any that another task archived first.
    async fn extend(&self, mut tip: Tip, entries: Vec<Bytes>) -> Result<(), Error> {
        self.on_disk(move |archive| {
            for entry in entries {
                archive.append(tip, &entry)?;
                tip = tip.after(&entry);
            }
            Ok(())
        })
        .await
    }

    /// Says whether the archive passes through `tip`, which etcd vouches for, and if so notes it.
    async fn verify(&self, tip: Tip) -> Result<bool, Error> {
        let matches =
            tip.length <= self.archive.tip().length && self.tip_at(tip.length).await? == tip;
        if matches {
            let mut view = self.view();
            view.verified = view.verified.max(tip.length);
        }
        Ok(matches)
    }

    /// How many entries may be handed out.
    fn verified(&self) -> Result<u64, Error> {
        let mut view = self.view();
        if let Some(owner) = view.foreign_owner.clone() {
            return Err(Error::Foreign { owner });
        }
        match (view.rewound, view.caught_up) {
            (true, _) => Err(Error::Rewound),
            (_, false) => Err(catching_up()),
            _ => {
                view.handed_out = view.handed_out.max(view.verified);
                Ok(view.verified)
            }
        }
    }

    /// What may be handed out beyond that, if it reaches `log_index`.
    fn vouched_for(&self, log_index: u64) -> Option<Vouched> {
        let mut view = self.view();
        let (vouched, verified) = (view.vouched, if view.caught_up { view.verified } else { 0 });
        if view.rewound || vouched.length < log_index || vouched.length <= verified {
            return None;
        }
        view.handed_out = view.handed_out.max(vouched.length);
        Some(vouched)
    }

    fn if_verified<T>(
        &self,
        log_index: u64,
        read: fn(&Archive, u64) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if self.vouched_for(log_index).is_none() && log_index > self.verified()? {
            return Err(Error::NotArchived { log_index });
        }
        self.note_damage(read(&self.archive, log_index))
    }

    async fn verified_tip(&self, length: u64) -> Result<Option<Tip>, Error> {
        if length > self.verified()? {
            Ok(None)
        } else {
            self.tip_at(length).await.map(Some)
        }
    }

    async fn tip_at(&self, length: u64) -> Result<Tip, Error> {
        match self.archive.tip() {
            tip if tip.length == length => Ok(tip),
            _ => self.on_disk(move |archive| archive.tip_at(length)).await,
        }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Archive) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let archive = self.archive.clone();
        self.note_damage(blocking(move || work(&archive)).await)
    }

    fn note_damage<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        if let Err(Error::Damaged { .. }) = result {
            self.scrub.hurry();
        }
        result
    }

    fn view(&self) -> MutexGuard<'_, View> {
        locked(&self.view)
    }
}

fn catching_up() -> Error {
    Error::Unavailable("this hub is catching up with the others".into())
}
