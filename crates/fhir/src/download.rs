//! The files of one downloaded export, and whether they are all that the server meant to send.
//!
//! Three things can say that they are not: the server's manifest, the server's OperationOutcomes,
//! and the log of the program that downloaded them. Those programs rename the files, so files are
//! counted by what they hold, and never looked for by name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use jiff::Timestamp;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use rayon::prelude::*;
use serde::Deserialize;

use crate::bulk::{ExportError, bad_line};
use crate::request::{Kind, Request};

/// The types of resource without which a stay may be wrong. A Bundle lists deletions, and an
/// OperationOutcome what the server could not export.
const NEEDED: [&str; 6] = [
    "Patient",
    "Encounter",
    "Location",
    "Observation",
    "Bundle",
    "OperationOutcome",
];

/// The lines that are parsed side by side end at either of these sizes.
const BATCH_LINES: usize = 8192;
const BATCH_BYTES: usize = 8 << 20;

/// Whether a file is named as an export's manifest is.
pub fn is_manifest(path: &Path) -> bool {
    let name = path
        .file_name()
        .unwrap_or_default()
        .to_string_lossy()
        .to_lowercase();
    name.contains("manifest") && name.ends_with(".json")
}

/// A file's text, unpacked if its name ends in `.gz`, and decoded as its byte-order mark says.
pub fn open_text(path: &Path) -> io::Result<impl BufRead + use<>> {
    let file = File::open(path)?;
    let is_packed = path
        .extension()
        .is_some_and(|ending| ending.eq_ignore_ascii_case("gz"));
    let bytes: Box<dyn Read> = match is_packed {
        true => Box::new(MultiGzDecoder::new(file)),
        false => Box::new(file),
    };
    let mut decoder = DecodeReaderBytesBuilder::new();
    Ok(BufReader::new(
        decoder.utf8_passthru(true).strip_bom(true).build(bytes),
    ))
}

/// The next lines with their numbers, up to a batch's size or the first that cannot be read.
fn next_batch(
    lines: impl Iterator<Item = (io::Result<String>, usize)>,
) -> Vec<(io::Result<String>, usize)> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for (text, line) in lines.take(BATCH_LINES) {
        bytes += text.as_ref().map_or(BATCH_BYTES, String::len);
        batch.push((text, line));
        if bytes >= BATCH_BYTES {
            break;
        }
    }
    batch
}

/// Files that were joined into one keep their byte-order marks, so any line may begin with one.
fn trimmed(line: &str) -> &str {
    line.trim_start_matches('\u{feff}').trim()
}

#[derive(Deserialize)]
struct Manifest {
    #[serde(rename = "transactionTime")]
    transaction_time: Option<String>,
    request: Option<String>,
    /// Some servers leave out an empty list.
    output: Option<Vec<Listed>>,
    deleted: Option<Vec<Listed>>,
    error: Option<Vec<Listed>>,
    /// The later name of `error`.
    outcome: Option<Vec<Listed>>,
    link: Option<Vec<Link>>,
}

#[derive(Deserialize)]
struct Listed {
    #[serde(rename = "type")]
    kind: Option<String>,
    url: String,
    count: Option<u64>,
}

/// The type of a file's resources, its URL, and their count.
type NamedFile<'a> = (Option<&'a str>, &'a str, Option<u64>);

#[derive(Deserialize)]
struct Link {
    relation: String,
}

/// A line of the log that SMART's bulk data clients write.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct LogEvent {
    event_id: String,
    event_detail: Option<LogDetail>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct LogDetail {
    export_url: Option<String>,
    /// What was asked for in the body of the request.
    request_parameters: Option<serde_json::Value>,
    transaction_time: Option<String>,
    file_url: Option<String>,
    resource_type: Option<String>,
    item_type: Option<String>,
    output_file_count: Option<usize>,
    resource_count: Option<u64>,
}

/// What one log says of the last export in it.
#[derive(Default)]
struct Log {
    transaction_time: Option<String>,
    request: Option<String>,
    files_listed: usize,
    begun: BTreeSet<String>,
    /// The files that were downloaded whole, and those that are not needed.
    settled: BTreeSet<String>,
    /// The type of each file's resources, by its URL.
    kinds: BTreeMap<String, String>,
    /// The count of resources in each file that was downloaded whole.
    counts: BTreeMap<String, Option<u64>>,
}

#[derive(Default)]
struct Found {
    resources: u64,
    files: usize,
    /// The number of the last file that had one.
    last_file: usize,
}

/// What has been read of one export.
#[derive(Default)]
pub(crate) struct Download {
    manifests: Vec<(PathBuf, Manifest)>,
    logs: BTreeMap<PathBuf, Log>,
    files_read: usize,
    /// The first file with a resource that is tagged as only a part of itself.
    tagged_as_subset: Option<PathBuf>,
    found: BTreeMap<&'static str, Found>,
    /// For each file with OperationOutcomes that report a loss, their lines.
    losses: BTreeMap<PathBuf, Vec<usize>>,
}

/// What a line of an export held.
pub(crate) struct Taken {
    /// The type of the resource, if Tamsin reads that type.
    pub kind: Option<&'static str>,
    pub reports_loss: bool,
    pub is_subset: bool,
}

/// The `exports` in the order of their manifests' times. If some have no time, the order given must
/// agree with the times that there are.
pub(crate) fn oldest_first(exports: &[Vec<PathBuf>]) -> Result<Vec<&[PathBuf]>, ExportError> {
    let mut dated = Vec::new();
    for files in exports {
        let download = Download::described_in(files)?;
        if let Some((time, first)) = download.as_of().zip(download.requests().first()) {
            dated.push((time, first.file.clone(), files.as_slice()));
        }
    }
    if dated.len() == exports.len() {
        dated.sort_by_key(|(time, ..)| *time);
        return Ok(dated.into_iter().map(|(.., files)| files).collect());
    }
    if let Some(pair) = dated.windows(2).find(|pair| pair[1].0 < pair[0].0) {
        let reason = format!(
            "this export is older than that of {}, which is named before it, and another has no \
             manifest that dates it; name the exports oldest first",
            pair[0].1.display()
        );
        return Err(bad_line(&pair[1].1, 1, reason));
    }
    Ok(exports.iter().map(Vec::as_slice).collect())
}

/// Whether a file has the events of a download's log, and no resources.
pub fn is_log(path: &Path) -> bool {
    let is_event =
        |line: String| trimmed(&line).is_empty() || serde_json::from_str::<LogEvent>(&line).is_ok();
    begins_as_log(path)
        && open_text(path).is_ok_and(|text| text.lines().all(|line| line.is_ok_and(is_event)))
}

/// A file that cannot be read is left for the reader of resources to report.
fn begins_as_log(path: &Path) -> bool {
    let first = open_text(path)
        .ok()
        .and_then(|text| text.lines().next()?.ok());
    first.is_some_and(|line| serde_json::from_str::<LogEvent>(&line).is_ok())
}

impl Download {
    /// Reads only the manifests and logs among `files`.
    pub fn described_in(files: &[PathBuf]) -> Result<Self, ExportError> {
        let mut download = Self::default();
        for path in files.iter().filter(|path| is_manifest(path)) {
            download.read_manifest(path)?;
        }
        for path in files.iter().filter(|path| begins_as_log(path)) {
            let text = open_text(path).map_err(|error| ExportError::Read(path.into(), error))?;
            let log = download.logs.entry(path.into()).or_default();
            let events = text
                .lines()
                .map_while(|line| serde_json::from_str(&line.ok()?).ok());
            events.for_each(|event| log.take(event));
        }
        Ok(download)
    }

    fn read_manifest(&mut self, path: &Path) -> Result<(), ExportError> {
        let text = open_text(path).map_err(|error| ExportError::Read(path.into(), error))?;
        let refusal = |line: usize, fault: String| {
            let reason = format!("not the manifest of a bulk export ({fault}); download it again");
            bad_line(path, line.max(1), reason)
        };
        let manifest: Manifest = serde_json::from_reader(text)
            .map_err(|error| refusal(error.line(), error.to_string()))?;
        if manifest.output.is_none() && manifest.transaction_time.is_none() {
            return Err(refusal(
                1,
                "it has no `output` and no `transactionTime`".into(),
            ));
        }
        self.manifests.push((path.into(), manifest));
        Ok(())
    }

    /// Reads one file. `parse` is given each resource's text and the number of its line, on any
    /// thread. `take` is given each result with that text, in the order of the lines.
    pub fn read<T: Send>(
        &mut self,
        path: &Path,
        parse: impl Fn(&str, usize) -> T + Sync,
        mut take: impl FnMut(T, &str) -> Result<Taken, String>,
    ) -> Result<(), ExportError> {
        if is_manifest(path) {
            return self.read_manifest(path);
        }
        let unreadable = |error| ExportError::Read(path.into(), error);
        let text = open_text(path).map_err(unreadable)?;
        self.files_read += 1;
        let mut lines = text.lines().zip(1..);
        let parse_line = |(text, line): (io::Result<String>, usize)| match text {
            Ok(text) if trimmed(&text).is_empty() => None,
            Ok(text) => Some(Ok((parse(trimmed(&text), line), text, line))),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                let reason = "not UTF-8 text; save the file as UTF-8, or, if it is packed with \
                              gzip, end its name in .ndjson.gz";
                Some(Err(bad_line(path, line, reason)))
            }
            Err(error) => Some(Err(unreadable(error))),
        };
        let (mut unparsed, mut parsed) = (next_batch(&mut lines), Vec::new());
        // While other threads parse one batch, this one takes the batch before and reads the next.
        while !(unparsed.is_empty() && parsed.is_empty()) {
            let earlier: Vec<Result<(T, String, usize), ExportError>> = std::mem::take(&mut parsed);
            unparsed = rayon::in_place_scope(|scope| {
                scope.spawn(|_| parsed.par_extend(unparsed.into_par_iter().filter_map(parse_line)));
                for outcome in earlier {
                    let (resource, text, line) = outcome?;
                    let text = trimmed(&text);
                    self.note(take(resource, text), text, path, line)?;
                }
                Ok(next_batch(&mut lines))
            })?;
        }
        Ok(())
    }

    /// Counts a line that was taken. A line that was not must be an event of a log.
    fn note(
        &mut self,
        taken: Result<Taken, String>,
        text: &str,
        path: &Path,
        line: usize,
    ) -> Result<(), ExportError> {
        match taken {
            Ok(taken) => self.count(&taken, path, line),
            Err(reason) => {
                let event = serde_json::from_str(text).map_err(|_| bad_line(path, line, reason))?;
                self.logs.entry(path.into()).or_default().take(event);
            }
        }
        Ok(())
    }

    fn count(&mut self, taken: &Taken, path: &Path, line: usize) {
        if let Some(kind) = taken.kind {
            let found = self.found.entry(kind).or_default();
            found.resources += 1;
            found.files += usize::from(found.last_file != self.files_read);
            found.last_file = self.files_read;
        }
        if taken.is_subset {
            self.tagged_as_subset.get_or_insert_with(|| path.into());
        }
        if taken.reports_loss {
            self.losses.entry(path.into()).or_default().push(line);
        }
    }

    /// What each manifest and each log says was asked.
    fn quoted(&self) -> impl Iterator<Item = Request> {
        let manifests = self.manifests.iter();
        let manifests = manifests.map(|(path, it)| (path, &it.request, &it.transaction_time));
        let logs = (self.logs.iter()).map(|(path, it)| (path, &it.request, &it.transaction_time));
        manifests.chain(logs).map(|(file, url, taken)| Request {
            file: file.clone(),
            url: url.clone(),
            taken: taken.as_ref().and_then(|time| time.parse().ok()),
        })
    }

    /// The requests that made the export, oldest first.
    ///
    /// Logs count by themselves only where no manifest is. But only a log has the parameters of a POST.
    pub fn requests(&self) -> Vec<Request> {
        let mut requests = Vec::from_iter(self.quoted());
        let logs = match self.manifests.len() {
            0 => Vec::new(),
            count => requests.split_off(count),
        };
        for request in requests.iter_mut().filter(|it| it.is_bare()) {
            let is_about_it = |log: &&Request| log.taken.is_none() || log.taken == request.taken;
            if let Some(log) = logs.iter().filter(is_about_it).find(|it| it.url.is_some()) {
                (request.file, request.url) = (log.file.clone(), log.url.clone());
            }
        }
        // A further page need not quote the request again.
        requests.sort_by_key(|it| (it.taken, it.url.is_none(), it.url.clone()));
        requests.dedup_by(|next, it| {
            next.taken == it.taken && (next.url.is_none() || next.url == it.url)
        });
        requests
    }

    /// The requests that brought results or their deletions, or are increments which show that there were none.
    pub fn requests_for_results(&self) -> Vec<Request> {
        let has = |kind| self.found.contains_key(kind);
        let (mut asking, mut others): (Vec<_>, Vec<_>) =
            (self.requests().into_iter()).partition(|it| it.asks_for(Kind::Observation));
        if !has("Observation") && !has("Bundle") {
            asking.retain(|request| request.since().is_some());
        } else if asking.is_empty() && (has("Observation") || others.is_empty()) {
            asking.push(others.pop().unwrap_or_default());
        }
        asking
    }

    /// The first file that shows that the server has left fields out of the resources.
    pub fn subsetted(&self) -> Option<PathBuf> {
        let asked = (self.quoted()).find(|it| it.parameter("_elements").next().is_some());
        (asked.map(|request| request.file)).or(self.tagged_as_subset.clone())
    }

    /// The time up to which the manifests or logs say that the export has every change.
    pub fn as_of(&self) -> Option<Timestamp> {
        self.requests().iter().filter_map(Request::as_of).min()
    }

    /// Each sign that the export is not whole.
    pub fn gaps(&self) -> Vec<String> {
        let mut gaps = self.gaps_by_manifest();
        let manifests = self.manifests.iter();
        let logs = self.logs.iter().filter(|_| self.manifests.is_empty());
        let times = (manifests.map(|(path, it)| (path, &it.transaction_time)))
            .chain(logs.map(|(path, it)| (path, &it.transaction_time)));
        for (path, time) in times {
            if time
                .as_ref()
                .is_some_and(|it| it.parse::<Timestamp>().is_err())
            {
                gaps.push(format!(
                    "{}: transactionTime is not a time with its zone, so the export may be outdated",
                    path.display()
                ));
            }
        }
        gaps.extend(self.subsetted().map(|path| {
            format!(
                "{} shows that fields were left out of the resources (_elements or SUBSETTED), such \
                 as a Patient's numbers or merges",
                path.display()
            )
        }));
        for Request { file: path, .. } in self.quoted().filter(Request::cuts_by_time) {
            gaps.push(format!(
                "{} says that _typeFilter chose Observations by their time",
                path.display()
            ));
        }
        for (path, lines) in &self.losses {
            gaps.push(format!(
                "{}, line {}: the server reports that it left something out (in {} OperationOutcomes)",
                path.display(),
                lines[0],
                lines.len()
            ));
        }
        let data_files = self.files_read - self.logs.len();
        for (path, log) in &self.logs {
            if self.manifests.is_empty() {
                gaps.extend(self.gaps_in_files(path, log.files()));
            }
            if let lacking @ 1.. = log.files_lacking(data_files) {
                gaps.push(format!(
                    "{} says that {lacking} files were not downloaded whole",
                    path.display()
                ));
            }
        }
        gaps
    }

    /// Compares what was found with the `files` that the manifest or log at `path` lists.
    fn gaps_in_files<'a>(
        &self,
        path: &Path,
        files: impl Iterator<Item = NamedFile<'a>>,
    ) -> Vec<String> {
        let (path, mut gaps) = (path.display(), Vec::new());
        let mut listed = BTreeMap::<Option<&str>, BTreeMap<&str, Option<u64>>>::new();
        for (kind, url, count) in files.filter(|(.., count)| *count != Some(0)) {
            listed.entry(kind).or_default().insert(url, count);
        }
        // An export that is ordered by patient has files of no one type.
        if let Some(mixed) = listed.get(&None).map(BTreeMap::len)
            && mixed > self.files_read - self.logs.len()
        {
            gaps.push(format!("{path} lists {mixed} files, and fewer are there"));
        }
        for kind in NEEDED {
            let Some(files) = listed.get(&Some(kind)) else {
                continue;
            };
            let nothing = Found::default();
            let found = self.found.get(kind).unwrap_or(&nothing);
            let counts = files.values().flatten().copied();
            let counted = counts.fold(0, u64::saturating_add);
            // Files may have been joined, which only exact counts can show.
            let is_exact = files.values().all(Option::is_some) && counted == found.resources;
            if found.files < files.len() && !is_exact {
                gaps.push(format!(
                    "{path} lists {} files of the type {kind}, and the export has {}",
                    files.len(),
                    found.files
                ));
            } else if found.resources < counted {
                gaps.push(format!(
                    "{path} lists {counted} resources of the type {kind}, and the export has {}",
                    found.resources
                ));
            }
        }
        gaps
    }

    /// Several manifests are the pages of one, or are of several requests that make up one export.
    fn gaps_by_manifest(&self) -> Vec<String> {
        let Some((path, _)) = self.manifests.first() else {
            return Vec::new();
        };
        let files = self
            .manifests
            .iter()
            .flat_map(|(_, manifest)| manifest.files());
        let files = files.map(|(kind, file)| (kind, file.url.as_str(), file.count));
        let mut gaps = self.gaps_in_files(path, files);
        let manifests = || self.manifests.iter().map(|(_, manifest)| manifest);
        for (path, page) in self.manifests.iter().filter(|(_, it)| it.has_next_page()) {
            if !manifests().any(|other| other.answers_as(page) && !other.has_next_page()) {
                gaps.push(format!(
                    "{} links to a further page, which is not there",
                    path.display()
                ));
            }
        }
        gaps
    }
}

impl Manifest {
    /// Each file that it lists, after the type of the resources in it.
    fn files(&self) -> impl Iterator<Item = (Option<&str>, &Listed)> {
        let output = self
            .output
            .iter()
            .flatten()
            .map(|file| (file.kind.as_deref(), file));
        let deleted = self
            .deleted
            .iter()
            .flatten()
            .map(|file| (Some("Bundle"), file));
        let outcomes = self.error.iter().chain(&self.outcome).flatten();
        output
            .chain(deleted)
            .chain(outcomes.map(|file| (Some("OperationOutcome"), file)))
    }

    /// Whether both may be pages of the answer to one request.
    fn answers_as(&self, other: &Self) -> bool {
        let agree = |own: &Option<String>, its: &Option<String>| own.is_none() || own == its;
        agree(&self.request, &other.request)
            && agree(&self.transaction_time, &other.transaction_time)
    }

    fn has_next_page(&self) -> bool {
        self.link
            .iter()
            .flatten()
            .any(|link| link.relation == "next")
    }
}

impl LogDetail {
    /// The request as one URL, with the parameters that were sent in its body.
    fn request(&self) -> Option<String> {
        let mut url = self.export_url.clone()?;
        let parameters = self
            .request_parameters
            .iter()
            .filter_map(|it| it.as_object());
        for (name, value) in parameters.flatten() {
            let values = value
                .as_array()
                .map_or(std::slice::from_ref(value), Vec::as_slice);
            for value in values
                .iter()
                .filter_map(|it| it.as_str())
                .filter(|it| !it.is_empty())
            {
                let separator = if url.contains('?') { '&' } else { '?' };
                url += &format!(
                    "{separator}{name}={}",
                    utf8_percent_encode(value, NON_ALPHANUMERIC)
                );
            }
        }
        Some(url)
    }
}

impl Log {
    /// How many files did not arrive whole, given that so many `data_files` are there.
    fn files_lacking(&self, data_files: usize) -> usize {
        let unfinished = self.begun.difference(&self.settled).count();
        let arrived = self.settled.len().max(data_files);
        unfinished.max(self.files_listed.saturating_sub(arrived))
    }

    /// The files that were downloaded whole, and whose type is known.
    fn files(&self) -> impl Iterator<Item = NamedFile<'_>> {
        self.counts.iter().filter_map(|(url, &count)| {
            Some((Some(self.kinds.get(url)?.as_str()), url.as_str(), count))
        })
    }

    fn take(&mut self, event: LogEvent) {
        let detail = event.event_detail.unwrap_or_default();
        let is_needed = detail.item_type.as_deref() != Some("attachment")
            && detail
                .resource_type
                .as_ref()
                .is_none_or(|kind| NEEDED.contains(&kind.as_str()));
        if detail.transaction_time.is_some() {
            self.transaction_time.clone_from(&detail.transaction_time);
        }
        if let Some(url) = &detail.file_url {
            let kind = match detail.item_type.as_deref() {
                Some("deleted") => Some("Bundle".into()),
                _ => detail.resource_type.clone().filter(|_| is_needed),
            };
            self.kinds.extend(kind.map(|kind| (url.clone(), kind)));
            if event.event_id == "download_complete" {
                self.counts.insert(url.clone(), detail.resource_count);
            }
        }
        match event.event_id.as_str() {
            "kickoff" => {
                *self = Self {
                    request: detail.request(),
                    ..Self::default()
                }
            }
            "download_request" | "download_error" if is_needed => {
                self.begun.extend(detail.file_url)
            }
            "download_request" | "download_complete" => self.settled.extend(detail.file_url),
            _ => self.files_listed = self.files_listed.max(detail.output_file_count.unwrap_or(0)),
        }
    }
}
