//! Reads a registry's whole list. Its ids stay in memory, and only those that are needed are kept.

use std::collections::HashSet;
use std::fmt::Write;

use axum::extract::Request;
use itertools::Itertools;
use tamsin_client::shapes::{IDS_MAX, ListDifference, ListFault, REGISTRY_LIST_BYTES_MAX};
use tamsin_lists::Listed;
use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;

use crate::app::App;
use crate::extract::{Upload, pass};
use crate::problem::{Refusal, Result};
use crate::routes::lists;
use crate::{pools, reach, reference};

const LINES_MAX: usize = 8_000_000;
/// The most memory that a list was found to take beside its text, which is when every id is new and padded.
const MEMORY_A_LINE: usize = 170;
const MEMORY_A_BYTE: usize = 2;
const FAULTS_SHOWN: usize = 20;
/// No list counts as a wrong file for lacking this many patients of the last one, or fewer.
pub const FEW_DEPARTURES: usize = 10;

pub async fn upload(request: Request) -> Result<Upload> {
    let (pass, headers) = (
        pass(request.extensions())?.clone(),
        request.headers().clone(),
    );
    let upload = Upload::read_up_to(REGISTRY_LIST_BYTES_MAX, request, lists::WEIGHT).await;
    let upload = upload.map_err(|refusal| match refusal {
        Refusal::TooLarge => Refusal::TooMuch(format!(
            "a registry's list may have at most {} MiB; leave out the columns that are not needed",
            REGISTRY_LIST_BYTES_MAX >> 20
        )),
        other => other,
    })?;
    let lines = upload.count_lines().await?.min(LINES_MAX);
    let bytes = MEMORY_A_LINE * lines + MEMORY_A_BYTE * upload.byte_count();
    pass.lane.require_memory(&pass.room, bytes).await?;
    pass.confirm(&headers).and(Ok(upload))
}

/// Shows every patient of a list to `visit`, which gathers what it needs in `gathered`. Returns that
/// and the headings of the unused columns, or refuses the list if it has any fault.
pub async fn gather<T: Send + 'static>(
    app: &App,
    upload: Upload,
    ignore: String,
    mut gathered: T,
    visit: impl Fn(&mut T, Pseudonym, Listed) + Send + 'static,
) -> Result<(T, Vec<String>)> {
    let systems = app.site.systems().await?;
    let (names, site) = (lists::names(app, &systems).await?, app.site.clone());
    let read = move |bytes: &[u8]| {
        let ignored = Vec::from_iter(ignore.split(','));
        let reading = tamsin_lists::read_each(bytes, &names, &ignored, LINES_MAX, &mut |listed| {
            let pseudonym = site.identify_listed(&systems, &listed.id)?;
            visit(&mut gathered, pseudonym, listed);
            Ok(())
        });
        match reading.faults.is_empty() {
            true => Ok((gathered, reading.unused_columns)),
            false => Err(refusal(&reading.faults)),
        }
    };
    let parsed = upload.parse(|bytes| pools::behind_predictions(|| read(bytes)));
    Ok(parsed.await?.0)
}

fn refusal(faults: &[ListFault]) -> Refusal {
    let mut text = "the list is refused, and nothing was changed".to_owned();
    for fault in faults.iter().take(FAULTS_SHOWN) {
        _ = write!(text, ". At {fault}");
    }
    if faults.len() > FAULTS_SHOWN {
        text += ". It has further faults";
    }
    if faults.iter().any(|fault| fault.column.is_some()) {
        text += ". If a column says nothing of whose number an id is, name it as one to ignore";
    }
    Refusal::Invalid(text)
}

/// As many of a list's new patients as one request takes.
#[derive(Default)]
pub struct Newcomers {
    pub ids: Vec<PatientId>,
    pub pseudonyms: Vec<Pseudonym>,
    /// Those of `ids` that had spaces around them, with their lines and with the spaces.
    pub padded: Vec<(u64, PatientId)>,
    /// The linked identifiers that the sender was shown, if they looked.
    pub reviewed: Option<Vec<Pseudonym>>,
}

impl Newcomers {
    /// Their ids, and those with spaces around them that a hospital holds.
    pub async fn ids_to_erase(&self, app: &App) -> Result<Vec<PatientId>> {
        let padded = lists::known_among(app, &self.padded, &app.site.known_systems()).await?;
        let padded = padded.into_iter().map(|(_, id)| id);
        Ok(self.ids.iter().cloned().chain(padded).collect())
    }
}

/// A list, set against the registry's last one.
pub struct Comparison {
    pub difference: ListDifference,
    pub joined: Vec<Newcomers>,
    pub left: HashSet<Pseudonym>,
    /// The first of its ids, new or not.
    pub sample: Vec<(Pseudonym, PatientId)>,
    /// Its ids that showed the last list's trouble, and an even sample of its new ones.
    pub doubtful: Vec<(Pseudonym, PatientId)>,
}

#[derive(Default)]
struct Gathered {
    listed: HashSet<Pseudonym>,
    joined: Vec<Newcomers>,
    sample: Vec<(Pseudonym, PatientId)>,
    suspects: HashSet<Pseudonym>,
    doubtful: Vec<(Pseudonym, PatientId)>,
    /// Why a text that would be kept for good is refused.
    quotation: Option<Refusal>,
}

impl Gathered {
    fn add(&mut self, pseudonym: Pseudonym, listed: Listed, was_listed: bool) {
        let is_repeat = !self.listed.insert(pseudonym);
        if !is_repeat && self.sample.len() < reach::SAMPLE_IDS {
            self.sample.push((pseudonym, listed.id.clone()));
        }
        if was_listed && !is_repeat && self.suspects.contains(&pseudonym) {
            self.doubtful.push((pseudonym, listed.id.clone()));
        }
        if was_listed || (is_repeat && listed.padded.is_none()) {
            return;
        }
        let is_full = |some: &Newcomers| some.ids.len() + some.padded.len() >= IDS_MAX;
        if self.joined.last().is_none_or(is_full) {
            self.joined.push(Newcomers::default());
        }
        let newcomers = self.joined.last_mut().expect("one was just added");
        let padded = listed.padded.map(|id| (listed.line, id));
        newcomers.padded.extend(padded);
        if !is_repeat {
            newcomers.ids.push(listed.id);
            newcomers.pseudonyms.push(pseudonym);
        }
    }
}

/// Refuses a list that has an id which is quoted in a text that is `kept_for_good`.
pub async fn compare(
    app: &App,
    upload: Upload,
    ignore: String,
    kept_for_good: Vec<String>,
    last_list: std::sync::Arc<HashSet<Pseudonym>>,
    suspects: HashSet<Pseudonym>,
) -> Result<Comparison> {
    let known = last_list.clone();
    let visit = move |gathered: &mut Gathered, pseudonym, listed: Listed| {
        let check = |text: &String| reference::check_in_long_list(text, &listed.id).err();
        if gathered.quotation.is_none() {
            gathered.quotation = kept_for_good.iter().find_map(check);
        }
        gathered.add(pseudonym, listed, known.contains(&pseudonym));
    };
    let gathered = Gathered {
        suspects,
        ..Gathered::default()
    };
    let (mut gathered, unused_columns) = gather(app, upload, ignore, gathered, visit).await?;
    if let Some(refusal) = gathered.quotation {
        return Err(refusal);
    }
    let known_systems = app.site.known_systems();
    let conclude = move || {
        let new_ids = gathered.joined.iter().flat_map(|some| &some.ids);
        let systems = new_ids.counts_by(|id| known_systems.owner(id).unwrap_or_default().0);
        let joined: usize = gathered.joined.iter().map(|some| some.ids.len()).sum();
        let new = (gathered.joined.iter()).flat_map(|some| some.pseudonyms.iter().zip(&some.ids));
        let sample = new.step_by(joined.div_ceil(reach::SAMPLE_IDS).max(1));
        (gathered.doubtful).extend(sample.map(|(&pseudonym, id)| (pseudonym, id.clone())));
        let left_count = last_list.len() - (gathered.listed.len() - joined);
        let left = last_list.difference(&gathered.listed).take(left_count);
        Comparison {
            difference: ListDifference {
                listed: gathered.listed.len() as u64,
                joined: joined as u64,
                left: left_count as u64,
                needs_replace: left_count > FEW_DEPARTURES.max(last_list.len() / 2),
                systems: systems
                    .into_iter()
                    .map(|(name, count)| (name.into(), count as u64))
                    .collect(),
                unused_columns,
                ..ListDifference::default()
            },
            left: left.copied().collect(),
            joined: gathered.joined,
            sample: gathered.sample,
            doubtful: gathered.doubtful,
        }
    };
    Ok(pools::bulk(conclude).await)
}
