//! Whether the files of a download are exactly those that its manifests or logs list.
//!
//! Download programs rename the files, so files are matched by what they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::Deserialize;

pub(crate) const DELETIONS: &str = "Bundle";
pub(crate) const OUTCOMES: &str = "OperationOutcome";
/// The types of resource that stays are made of.
const OUTPUT: [&str; 4] = ["Patient", "Encounter", "Location", "Observation"];

/// What a manifest or a log says of one file.
#[derive(Clone, Deserialize)]
pub(crate) struct Listed {
    /// An export that is ordered by patient has files of no one type.
    #[serde(rename = "type")]
    pub kind: Option<String>,
    pub count: Option<u64>,
}

/// The files of the answer to one request, by their URLs.
pub(crate) type Listing = BTreeMap<String, Listed>;

impl Listed {
    /// Whether a stay may be wrong without it.
    pub fn is_needed(&self) -> bool {
        (self.kind.as_deref()).is_none_or(|kind| OUTPUT.contains(&kind) || !is_output(kind))
    }
}

fn is_output(kind: &str) -> bool {
    kind != DELETIONS && kind != OUTCOMES
}

/// Some lines of one file.
#[derive(Clone, Copy, Default)]
struct Tally {
    count: u64,
    /// The hash of the first resource that Tamsin reads, which a copy has even if it was cut short.
    first: Option<u64>,
    /// The sum of the hashes of all.
    sum: u64,
}

/// What one file holds.
pub(crate) struct Found {
    path: PathBuf,
    /// By type, and under `None` all but deletions and outcomes.
    tallies: BTreeMap<Option<&'static str>, Tally>,
}

impl Found {
    pub fn new(path: &Path) -> Self {
        Self {
            path: path.into(),
            tallies: BTreeMap::new(),
        }
    }

    /// Counts a resource by the hash of its line, and by its type if Tamsin reads that.
    pub fn add(&mut self, kind: Option<&'static str>, digest: u64) {
        let untyped = kind.is_none_or(is_output).then_some(None);
        for key in kind.map(Some).into_iter().chain(untyped) {
            let tally = self.tallies.entry(key).or_default();
            tally.count += 1;
            tally.first = tally.first.or(kind.map(|_| digest));
            tally.sum = tally.sum.wrapping_add(digest);
        }
    }

    pub fn has(&self, kind: &'static str) -> bool {
        self.tallies.contains_key(&Some(kind))
    }

    /// Whether it is empty, and its name shows that it may be the listed file of this `kind` at `url`.
    fn is_empty_copy(&self, kind: Option<&str>, url: &str) -> bool {
        let names = self
            .path
            .iter()
            .rev()
            .map(|it| it.to_string_lossy().to_lowercase());
        let names = Vec::from_iter(names.take(2));
        let (name, with_folder) = (&names[0], names.concat());
        let remote = url
            .split('?')
            .next()
            .and_then(|path| path.rsplit('/').next());
        self.tallies.is_empty()
            && (remote
                .is_some_and(|it| it.to_lowercase().split('.').next() == name.split('.').next())
                || match kind {
                    Some(DELETIONS) => with_folder.contains("delet") || name.contains("bundle"),
                    Some(OUTCOMES) => with_folder.contains("error") || name.contains("outcome"),
                    Some(kind) => name.contains(&kind.to_lowercase()),
                    None => !["error", "outcome", "delet", "log"]
                        .iter()
                        .any(|it| with_folder.contains(it)),
                })
    }
}

/// Each way in which the files that were `found` differ from the `listings`, as the rest of a sentence
/// whose subject is the manifest or log.
pub(crate) fn differences(
    listings: &[&Listing],
    found: &[Found],
    can_list_deletions: bool,
) -> Vec<String> {
    let all = || listings.iter().copied().flatten();
    let output = match all().any(|(_, file)| file.kind.is_none()) {
        true => vec![None],
        false => OUTPUT.map(Some).to_vec(),
    };
    let kinds = output.into_iter().chain([Some(DELETIONS), Some(OUTCOMES)]);
    let difference = |kind: Option<&'static str>| {
        let is_of_kind = |file: &Listed| match kind {
            Some(_) => file.kind.as_deref() == kind,
            None => file.kind.as_deref().is_none_or(is_output),
        };
        let listed = all().filter(|(_, file)| is_of_kind(file) && file.count != Some(0));
        let listed = Vec::from_iter(listed.map(|(url, file)| (url.as_str(), file.count)));
        // Several requests may bring the same Patients, and a server may repeat its notices.
        let copies_max = match kind {
            Some(OUTCOMES) => usize::MAX,
            Some("Observation") | None => 1,
            Some(_) => listings
                .iter()
                .filter(|it| it.values().any(is_of_kind))
                .count(),
        };
        let allows_more =
            kind == Some(OUTCOMES) || (kind == Some(DELETIONS) && !can_list_deletions);
        compare(kind, &listed, found, copies_max.max(1), allows_more)
    };
    kinds.filter_map(difference).collect()
}

/// Compares the URLs and counts that are `listed` for one type with the files that have that type.
fn compare(
    kind: Option<&'static str>,
    listed: &[(&str, Option<u64>)],
    found: &[Found],
    copies_max: usize,
    allows_more: bool,
) -> Option<String> {
    let what = kind.map_or(String::new(), |kind| format!(" of the type {kind}"));
    let (mut beginnings, mut contents) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
    // A copy stands for no listed file. It is harmless if it has the same lines as its original.
    let (mut originals, mut strays) = (Vec::new(), Vec::new());
    let mut files = Vec::from_iter(
        found
            .iter()
            .filter_map(|it| Some((it, *it.tallies.get(&kind)?))),
    );
    files.sort_by_key(|(_, tally)| std::cmp::Reverse(tally.count));
    for (file, tally) in files {
        let is_new = contents.insert(tally.sum);
        let copies = beginnings
            .entry(tally.first.unwrap_or(tally.sum))
            .or_default();
        *copies += 1;
        if *copies <= copies_max && (is_new || copies_max > 1) {
            originals.push((file, tally.count, is_new));
        } else if is_new {
            strays.push(file);
        }
    }
    let (file_count, resources) = (
        originals.len(),
        originals.iter().map(|it| it.1).sum::<u64>(),
    );
    let stated = (listed.iter().filter_map(|it| it.1)).fold(0, u64::saturating_add);
    let (mut unmatched, mut uncounted) = (Vec::new(), Vec::new());
    for &(url, count) in listed {
        match originals.iter().position(|it| Some(it.1) == count) {
            Some(place) => _ = originals.remove(place),
            None if count.is_some() => unmatched.push(url),
            None => uncounted.push(url),
        }
    }
    // Files may have been joined or split, which only exact counts can show.
    let is_regrouped = uncounted.is_empty() && stated == resources && file_count != listed.len();
    if is_regrouped || (allows_more && uncounted.is_empty() && resources > stated) {
        (unmatched, originals) = (Vec::new(), Vec::new());
    }
    // The query of a URL may be a credential.
    let shown = |url: &str| url.split('?').next().unwrap_or_default().to_owned();
    if let Some(url) = unmatched.first() {
        return Some(format!(
            "lists {stated} resources{what}, and the export has {resources}; no file has as many as {}",
            shown(url)
        ));
    }
    let is_empty_copy = |file: &&Found| uncounted.iter().any(|url| file.is_empty_copy(kind, url));
    let present = originals.len() + found.iter().filter(is_empty_copy).count();
    if present < uncounted.len() {
        let lacking = uncounted.len() - present;
        return Some(format!(
            "lists {} files{what}, and the export has {}, not counting copies; look for {}",
            listed.len(),
            listed.len() - lacking,
            shown(uncounted[uncounted.len() - 1])
        ));
    }
    originals.retain(|it| it.2);
    // The oldest is the likeliest to be left from an earlier download.
    originals
        .sort_by_cached_key(|(file, ..)| file.path.metadata().and_then(|it| it.modified()).ok());
    let surplus = originals.len().saturating_sub(uncounted.len());
    let stray = strays
        .first()
        .or(originals[..surplus].first().map(|it| &it.0));
    stray.filter(|_| !allows_more).map(|file| {
        format!(
            "lists {} files{what}, and the export has more, so one such as {} is not from this \
             download; download each export into an empty folder",
            listed.len(),
            file.path.display()
        )
    })
}
