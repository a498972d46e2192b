//! The standby model, which answers whenever the federation's model would be refused.
//!
//! A model that learned from the federation's patients needs a lease, because one of them may have
//! been erased. A standby learned from none of them, so it needs no hub. Two checks keep it so: none
//! is installed from records that the federation has had, and a site loads no stay and no patient
//! that its standby was trained on.

mod bare_ids;
mod marks;
mod model;
mod retiring;
mod witness;

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use arc_swap::{ArcSwap, ArcSwapOption};
use tamsin_ledger::{has_copied_stamp, is_stamped_current, revoke_stamp, stamp_as_current};
use tamsin_node::Stamp;
use tamsin_protocol::{Digest, Pseudonym};
use tamsin_records::{Batch, Row, Stay};

pub use self::marks::mark_of_stay;
use self::model::{MODEL_FILE, STAMP_FOLDER};
pub use self::model::{Origin, Standby, StandbyError};
use crate::work::spawn_blocking;
use crate::{Error, Site};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A file that seems unchanged is read again this often, so that rot is found before a restart needs it.
const READ_EVERY: Duration = Duration::from_secs(600);

/// Lies beside the standby's file from a start on a copied folder until that standby is checked.
const UNCHECKED_MARK: &str = "standby-unchecked";

/// Returns whether the standby in `folder` may be one that the site has removed since. Call it before the
/// start takes the stamp from the data folder.
pub(crate) fn note_if_copied(folder: &Path, data_dir: &Path) -> bool {
    let may_exist = |name| tamsin_files::exists(&folder.join(name)).unwrap_or(true);
    let stamped = folder.join(STAMP_FOLDER);
    // Earlier releases left no stamp there, so the data may vouch for a folder that has none.
    let has_run = tamsin_files::exists(&data_dir.join(crate::log_format::FOLDER)).unwrap_or(false);
    let is_own = is_stamped_current(&stamped) || (has_run && !has_copied_stamp(&stamped));
    let is_copy = (!is_own || has_copied_stamp(data_dir)) && may_exist(MODEL_FILE);
    if is_copy {
        mark_as_unchecked(folder);
    }
    is_copy || may_exist(UNCHECKED_MARK)
}

fn mark_as_unchecked(folder: &Path) {
    if let Err(error) = tamsin_files::mark(&folder.join(UNCHECKED_MARK)) {
        tracing::warn!(%error, "cannot note that the standby model is unchecked");
    }
}

/// Has every earlier copy of the site's folder show that it is one, even if it is written over this.
fn stamp(folder: &Path, has_standby: bool) {
    let folder = folder.join(STAMP_FOLDER);
    _ = std::fs::create_dir(&folder);
    let stamped = match has_standby {
        true => stamp_as_current(&folder),
        false => revoke_stamp(&folder),
    };
    if let Err(error) = stamped {
        tracing::warn!(%error, "cannot stamp the standby model, so a copy of it may go unnoticed");
    }
}

/// What a running site knows of its standby.
pub(crate) struct Post {
    /// The file as it was last read, or what is wrong with it.
    installed: ArcSwap<Result<Option<Arc<Standby>>, String>>,
    /// The file as it was last read without fault, or else its spare. This is empty while both have been
    /// damaged ever since the site started.
    last_sound: ArcSwapOption<Option<Arc<Standby>>>,
    /// A standby that may not answer and whose file could not be removed, with the reason.
    barred: ArcSwapOption<(Digest, &'static str)>,
    /// A standby that was found in a copy of the site's folder, until the ledger has shown that none of its
    /// patients has been erased since.
    unchecked: ArcSwapOption<Digest>,
    /// The pseudonyms that a standby lacks and under which calls have named its patients, with its version.
    named: std::sync::Mutex<HashSet<(Digest, Pseudonym)>>,
    /// Held from reading the file to storing it, so that no older reading replaces a newer one.
    reading: std::sync::Mutex<()>,
    /// How many shards the federation's model had when it last served here, and 1 before it has.
    shards_total: AtomicU32,
    /// The driver sets this when the site hears that its hospital was removed.
    pub(crate) is_removed: AtomicBool,
}

impl Post {
    pub(crate) fn new(folder: &Path, is_removed: bool, is_copy: bool) -> Self {
        let post = Self {
            installed: ArcSwap::from_pointee(Ok(None)),
            last_sound: ArcSwapOption::empty(),
            barred: ArcSwapOption::empty(),
            unchecked: ArcSwapOption::empty(),
            named: Default::default(),
            reading: Default::default(),
            shards_total: AtomicU32::new(1),
            is_removed: is_removed.into(),
        };
        if is_copy {
            // One that cannot be read yet is marked once it can.
            post.unchecked.store(Some(Arc::default()));
        }
        post.read(folder);
        post
    }

    /// The standby as it was last read without fault. It goes on answering while its file is damaged.
    fn known(&self) -> Option<Arc<Standby>> {
        self.last_sound.load_full()?.as_ref().clone()
    }

    fn is_barred(&self, standby: &Standby) -> bool {
        (self.barred.load().as_deref()).is_some_and(|(version, _)| *version == standby.version())
    }

    fn is_unchecked(&self, standby: &Standby) -> bool {
        self.unchecked.load().as_deref() == Some(&standby.version())
    }

    /// The ledger has none of the patients of the standby in `folder`.
    fn clear(&self, folder: &Path) {
        if self.unchecked.swap(None).is_some() {
            // A mark that stays only costs another check.
            _ = tamsin_files::remove(&folder.join(UNCHECKED_MARK));
        }
    }

    fn take_up(&self, folder: &Path, standby: Option<Arc<Standby>>) {
        let version = standby.as_deref().map(Standby::version);
        if version != self.known().as_deref().map(Standby::version) {
            let is_first = self.last_sound.load().is_none();
            let has_gone_back = witness::replace(folder, version) && is_first;
            if has_gone_back {
                mark_as_unchecked(folder);
            }
            if has_gone_back || (is_first && self.unchecked.load().is_some()) {
                self.unchecked.store(version.map(Arc::new));
            }
            stamp(folder, standby.is_some());
        }
        self.last_sound.store(Some(Arc::new(standby)));
    }

    fn read(&self, folder: &Path) {
        let _turn = self.reading.lock();
        let read = Standby::read(folder).map(|standby| standby.map(Arc::new));
        match &read {
            Ok(standby) => {
                if let Err(error) = Standby::keep_spare(folder, standby.as_deref()) {
                    tracing::warn!(%error, "cannot keep a second copy of the standby model");
                }
                self.take_up(folder, standby.clone());
            }
            Err(_) if self.last_sound.load().is_some() => {}
            Err(_) => {
                if let Some(spare) = Standby::read_spare(folder) {
                    self.take_up(folder, Some(Arc::new(spare)));
                }
            }
        }
        let read = read.map_err(|error| {
            let outlook = match self.known() {
                Some(_) => "the standby rests on its second copy",
                None => "no standby would answer",
            };
            format!("{error}, so {outlook}; run `tamsin standby install` again")
        });
        let read = read.and_then(|standby| match (&standby, self.barred.load().as_deref()) {
            (Some(standby), Some((version, reason))) if standby.version() == *version => Err(
                format!("no standby would answer, because {reason}; run `tamsin standby remove`"),
            ),
            _ => Ok(standby),
        });
        self.installed.store(Arc::new(read));
    }
}

/// Follows the standby's file, so that installing, replacing and removing it need no restart.
pub(crate) async fn watch(site: Site) {
    tokio::spawn(retiring::follow_ledger(site.clone()));
    let (mut stamp_read, mut read_at) = (None, Instant::now());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        site.retire_standby_if_removed().await;
        if let Ok(served) = site.predict(|_| ()) {
            let total = served.extent.shards_total.max(1);
            site.standby.shards_total.store(total, Ordering::Relaxed);
        }
        let site = site.clone();
        let looking = spawn_blocking(move || {
            let stamp = Some(Stamp::of(&site.config.folder.join(MODEL_FILE)));
            let is_sound = site.installed_standby().is_ok();
            if stamp == stamp_read && is_sound && read_at.elapsed() < READ_EVERY {
                return (stamp, read_at);
            }
            site.standby.read(&site.config.folder);
            (stamp, Instant::now())
        });
        let Ok(looked) = looking.await else { return };
        (stamp_read, read_at) = looked;
    }
}

impl Site {
    /// The standby that the hospital has installed, if any, or what is wrong with its file.
    pub fn installed_standby(&self) -> Result<Option<Arc<Standby>>, String> {
        self.standby.installed.load().as_ref().clone()
    }

    /// The same, but from a sound copy if its file is damaged.
    pub fn sound_standby(&self) -> Option<Arc<Standby>> {
        (self.standby.known()).filter(|standby| !self.standby.is_barred(standby))
    }

    /// The standby that answers if the federation's model does not. A removed hospital's site serves
    /// no client, so it has none.
    pub fn standby(&self) -> Option<Arc<Standby>> {
        let standby = self.sound_standby()?;
        let is_removed = self.standby.is_removed.load(Ordering::SeqCst);
        (!is_removed && !self.standby.is_unchecked(&standby)).then_some(standby)
    }

    /// Why the installed standby does not answer yet, if the site's folder is a copy.
    pub fn standby_trouble(&self) -> Option<String> {
        let standby = self.sound_standby()?;
        self.standby.is_unchecked(&standby).then(|| {
            "this site's folder was copied or restored, so its standby model answers only once a hub \
             has shown that none of its patients was erased"
                .into()
        })
    }

    /// The `shards_total` of a standby's risk. It is never 0, so that no client takes 0 shards
    /// serving for the whole model.
    pub fn shards_last_served(&self) -> u32 {
        self.standby.shards_total.load(Ordering::Relaxed)
    }

    /// What the standby of this version was trained on, if it was ever installed here.
    pub async fn standby_origin(&self, version: Digest) -> Result<Option<Origin>, Error> {
        if let Some(standby) = self.sound_standby()
            && standby.version() == version
        {
            return Ok(Some(standby.origin()));
        }
        let config = Arc::clone(&self.config);
        let history = spawn_blocking(move || Standby::history(&config.folder)).await;
        match history.map_err(|_| Error::stopping())? {
            Ok(history) => Ok(history.get(&version).copied()),
            Err(error) => Err(Error::unavailable(error.to_string())),
        }
    }

    /// How many of these patients some hospital holds, or somebody has asked to erase.
    pub async fn count_known_patients(&self, patients: &[Pseudonym]) -> Result<u64, Error> {
        let (persons, unknown_sites) = self.preview(patients).await?;
        if let Some(site) = unknown_sites.first() {
            return Err(Error::unavailable(format!(
                "the ledger does not know whom {site} holds, so it cannot tell that these patients \
                 are not the federation's"
            )));
        }
        let known = persons
            .iter()
            .filter(|person| person.holders > 0 || person.erased);
        Ok(known.count() as u64)
    }

    /// How many stays at this site have one of these [marks](mark_of_stay). It reads all the records.
    pub async fn count_marked_stays(&self, wanted: HashSet<u64>) -> Result<u64, Error> {
        self.ensure_caught_up().await?;
        if wanted.is_empty() {
            return Ok(0);
        }
        let engine = Arc::clone(&self.engine);
        let is_marked = move |rows: &[Row]| {
            let mut marks = rows.iter().filter_map(marks::mark_of_row);
            marks.any(|mark| wanted.contains(&mark))
        };
        let counted = spawn_blocking(move || engine.count_stays(is_marked)).await;
        Ok(counted.map_err(|_| Error::stopping())??)
    }

    /// Refuses a load with a stay or a patient that the standby was trained on. No erasure would reach
    /// the standby. While the site cannot tell who those are, it refuses every load.
    pub(crate) fn refuse_stays_of_standby(&self, batch: &Batch) -> Result<(), Error> {
        let Some(last_sound) = self.standby.last_sound.load_full() else {
            return Err(Error::unavailable(format!(
                "{MODEL_FILE} is damaged, so this site cannot tell whether its standby model was \
                 trained on these patients. Nothing was stored; run `tamsin standby install` again, \
                 or `tamsin standby remove`"
            )));
        };
        let Some(standby) = last_sound.as_ref() else {
            return Ok(());
        };
        let is_known = |stay: &Stay| {
            standby.has_seen_patient(&self.config, &stay.patient) || standby.has_seen(&stay.rows)
        };
        match batch.stays.iter().position(is_known) {
            Some(stay) => Err(Error::Invalid(format!(
                "row {}: this site's standby model was trained on that stay, or on a patient with that \
                 id. No erasure could reach the standby, so nothing was stored; run \
                 `tamsin standby remove` first",
                batch.first_rows()[stay]
            ))),
            None => Ok(()),
        }
    }
}
