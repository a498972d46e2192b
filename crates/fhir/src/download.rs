//! One downloaded export, and whether it is all that the server meant to send.
//!
//! A download is whole only if each of its requests has a manifest with all its pages, or a log that
//! shows every file arriving, and those account for exactly the files that are there.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use jiff::{SignedDuration, Timestamp};

use crate::bulk::{ExportError, bad_line};
use crate::inventory::{DELETIONS, Found, Listing, differences};
use crate::log::{Run, Verdict, begins_as_log, is_event, is_log, read_log};
use crate::manifest::{Page, is_manifest};
use crate::request::{Kind, Request};
use crate::stay::CLOCK_SKEW;
use crate::text::read_lines;
use crate::version::Version;

/// One request, and what its manifests and logs say of its answer.
struct Answer {
    request: Request,
    files: Listing,
    /// Each reason why the list of files, or their download, may not be whole.
    faults: Vec<String>,
}

/// What has been read of one export.
#[derive(Default)]
pub(crate) struct Download {
    files: Vec<PathBuf>,
    pages: Vec<Page>,
    runs: Vec<Run>,
    /// What a log in the folder above says of the pages. It may be that of a whole series.
    outer_runs: Vec<Run>,
    found: Vec<Found>,
    /// The first file with a resource that is tagged as only a part of itself.
    tagged_as_subset: Option<PathBuf>,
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
pub(crate) fn oldest_first(exports: &[Vec<PathBuf>]) -> Result<Vec<Download>, ExportError> {
    let (mut downloads, mut outer_logs) = (Vec::new(), HashMap::new());
    for files in exports {
        let mut download = Download::described_in(files)?;
        download.consult_outer_logs(&mut outer_logs)?;
        downloads.push((download.as_of(), download));
    }
    if downloads.iter().all(|(time, _)| time.is_some()) {
        downloads.sort_by_key(|(time, _)| *time);
    }
    let dated = Vec::from_iter(downloads.iter().filter(|(time, _)| time.is_some()));
    if let Some(pair) = dated.windows(2).find(|pair| pair[1].0 < pair[0].0) {
        let [newer, older] = [0, 1].map(|place| pair[place].1.requests().swap_remove(0).file);
        let reason = format!(
            "this export is older than that of {}, which is named before it, and another has no \
             manifest that dates it; name the exports oldest first",
            newer.display()
        );
        return Err(bad_line(&older, 1, reason));
    }
    Ok(downloads.into_iter().map(|(_, it)| it).collect())
}

impl Download {
    /// Reads only the manifests and logs among `files`.
    pub fn described_in(files: &[PathBuf]) -> Result<Self, ExportError> {
        let mut download = Self::default();
        for path in files {
            if is_manifest(path) {
                download.pages.push(Page::read(path)?);
                continue;
            } else if begins_as_log(path) {
                download.runs.extend(read_log(path)?);
            }
            download.files.extend((!is_log(path)).then(|| path.clone()));
        }
        // A further page need not quote the request again.
        (download.pages).sort_by_key(|page| page.request.url.is_none());
        Ok(download)
    }

    /// A client may keep its log above the folders of its pages or its nights. `logs` remembers each folder's.
    fn consult_outer_logs(
        &mut self,
        logs: &mut HashMap<PathBuf, Vec<Run>>,
    ) -> Result<(), ExportError> {
        for Page { request, .. } in self.pages.iter().filter(|it| it.request.taken.is_some()) {
            let folder = request.file.canonicalize().unwrap_or_default();
            let Some(above) = folder.ancestors().nth(2) else {
                continue;
            };
            if !logs.contains_key(above) {
                let paths = above.read_dir().into_iter().flatten().flatten();
                let paths = paths.map(|entry| entry.path()).filter(|path| {
                    path.extension().is_some_and(|it| it == "ndjson")
                        && path.is_file()
                        && is_log(path)
                });
                let runs: Result<Vec<_>, _> = paths.map(|path| read_log(&path)).collect();
                logs.insert(above.into(), runs?.concat());
            }
            let own = logs[above]
                .iter()
                .rfind(|run| run.request.is_quoted_by(request));
            self.outer_runs.extend(own.cloned());
        }
        Ok(())
    }

    /// Reads the resources of export `number`. `parse` is given each one's text and version, on any
    /// thread. `take` is given each result with that text, in the order of the lines.
    pub fn read<T: Send>(
        &mut self,
        number: usize,
        parse: impl Fn(&str, Version) -> T + Sync,
        mut take: impl FnMut(T, &str) -> Result<Taken, String>,
    ) -> Result<(), ExportError> {
        for path in std::mem::take(&mut self.files) {
            let (shared, mut found) = (Arc::<Path>::from(path.as_path()), Found::new(&path));
            let mut has_events = false;
            let parse = |text: &str, line| {
                let version = Version::new(&shared, line, number, text);
                (version.text, parse(text, version))
            };
            read_lines(&path, parse, |(digest, resource), text, line| {
                match take(resource, text) {
                    Ok(taken) => {
                        found.add(taken.kind, digest);
                        if taken.is_subset {
                            self.tagged_as_subset.get_or_insert_with(|| path.clone());
                        }
                        if taken.reports_loss {
                            self.losses.entry(path.clone()).or_default().push(line);
                        }
                    }
                    Err(_) if is_event(text) => has_events = true,
                    Err(reason) => return Err(bad_line(&path, line, reason)),
                }
                Ok(())
            })?;
            // The log was joined with the resources.
            if has_events && !begins_as_log(&path) {
                self.runs.extend(read_log(&path)?);
            }
            self.found.push(found);
        }
        Ok(())
    }

    /// The answers that the manifests describe, each from all its pages.
    fn answers_by_manifests(&self) -> Vec<Answer> {
        let mut paged = Vec::<Vec<&Page>>::new();
        for page in &self.pages {
            let Request { url, time, .. } = &page.request;
            let continues = |pages: &&mut Vec<&Page>| {
                let first = &pages[0].request;
                (url.is_none() || *url == first.url) && (time.is_none() || *time == first.time)
            };
            let candidates = paged.iter_mut().filter(continues);
            match candidates.min_by_key(|pages| pages.iter().any(|it| it.is_last)) {
                Some(pages) => pages.push(page),
                None => paged.push(vec![page]),
            }
        }
        let answer = |pages: Vec<&Page>| {
            let is_whole = pages.iter().any(|it| it.is_first) && pages.iter().any(|it| it.is_last);
            let path = pages[0].request.file.display();
            let fault = format!("{path} links to a further page, which is not there");
            Answer {
                request: pages[0].request.clone(),
                files: pages.iter().flat_map(|page| page.files.clone()).collect(),
                faults: Vec::from_iter((!is_whole).then_some(fault)),
            }
        };
        paged.into_iter().map(answer).collect()
    }

    /// The answers that make up the export, oldest first.
    fn answers(&self) -> Vec<Answer> {
        let mut answers = self.answers_by_manifests();
        let manifests = answers.len();
        let mut unlogged = Vec::from_iter(self.pages.iter().map(|page| &page.request));
        unlogged.retain(|page| !self.runs.iter().any(|run| run.request.is_quoted_by(page)));
        // A download into the same folder takes the place of those that asked for no more.
        let is_current = |&(place, run): &(usize, &Run)| {
            let runs = self.runs.iter().map(|it| &it.request).enumerate();
            let runs = runs.map(|(other, request)| (request, other > place));
            let mut rivals = runs.chain(unlogged.iter().map(|&request| (request, false)));
            !rivals.any(|(rival, is_logged_later)| {
                let times = rival.taken.zip(run.request.taken).filter(|(a, b)| a != b);
                times.map_or(is_logged_later, |(its, own)| its > own) && rival.covers(&run.request)
            })
        };
        let own = self.runs.iter().enumerate().filter(is_current);
        for run in own.map(|(_, run)| run).chain(&self.outer_runs) {
            let (verdict, log) = (run.verdict(), run.request.file.display());
            let fault = format!("{log} does not show that its download was finished");
            let is_only_asked = self.runs.len() == 1 && run.request.time.is_none();
            let described = answers[..manifests]
                .iter_mut()
                .find(|Answer { request, .. }| {
                    run.request.is_quoted_by(request)
                        || (is_only_asked && request.covers(&run.request))
                });
            let Some(answer) = described else {
                answers.push(Answer {
                    request: run.request.clone(),
                    files: run.files.clone(),
                    faults: Vec::from_iter((verdict != Verdict::Whole).then_some(fault)),
                });
                continue;
            };
            if verdict == Verdict::Failed {
                answer.faults.push(fault);
            } else if run.total > Some(answer.files.len()) {
                (answer.faults).push(format!("{log} tells of a further page, which is not there"));
            }
            // Only a log has the parameters of a POST.
            if answer.request.is_bare() && run.request.url.is_some() {
                answer.request.url.clone_from(&run.request.url);
                answer.request.file.clone_from(&run.request.file);
                answer.request.is_quoted_whole = run.request.is_quoted_whole;
            }
        }
        answers.sort_by_key(|it| it.request.taken);
        answers
    }

    /// The requests that made the export, oldest first.
    pub fn requests(&self) -> Vec<Request> {
        self.answers().into_iter().map(|it| it.request).collect()
    }

    /// Whether it has any resource of this type.
    pub fn has(&self, kind: &'static str) -> bool {
        self.found.iter().any(|file| file.has(kind))
    }

    /// The requests that brought resources of this `kind`, or are increments which show that none changed.
    pub fn requests_for(&self, kind: Kind) -> Vec<Request> {
        let (mut asking, mut others): (Vec<_>, Vec<_>) =
            (self.requests().into_iter()).partition(|it| it.asks_for(kind));
        if !self.has(kind.name()) && !self.has(DELETIONS) {
            asking.retain(|request| request.since().is_some());
        } else if asking.is_empty() && (self.has(kind.name()) || others.is_empty()) {
            asking.push(others.pop().unwrap_or_default());
        }
        asking
    }

    /// The first file that shows that the server has left fields out of the resources.
    pub fn subsetted(&self) -> Option<PathBuf> {
        let mut requests = self.requests().into_iter();
        let asked = requests.find(|it| it.parameter("_elements").next().is_some());
        (asked.map(|request| request.file)).or(self.tagged_as_subset.clone())
    }

    /// The time up to which the manifests or logs say that the export has every change.
    pub fn as_of(&self) -> Option<Timestamp> {
        self.requests().iter().filter_map(Request::as_of).min()
    }

    /// The time after which none of its results can have been taken. It allows for a wrong time zone.
    pub fn horizon(&self) -> Timestamp {
        let taken = self.requests().iter().filter_map(|it| it.taken).max();
        let taken = taken.and_then(|it| it.checked_add(SignedDuration::from_hours(24)).ok());
        taken
            .into_iter()
            .fold(Timestamp::now() + CLOCK_SKEW, Ord::min)
    }

    /// What the manifests and logs show to be wrong, without a look at the resources.
    pub fn faults(&self) -> Vec<String> {
        let faults = |mut answer: Answer| {
            answer.faults.dedup();
            answer.faults.extend(answer.request.fault());
            answer.faults
        };
        self.answers().into_iter().flat_map(faults).collect()
    }

    /// Each reason why the export, which has been read, is not proved whole. One that has neither a
    /// manifest nor a log is taken on trust.
    pub fn gaps(&self) -> Vec<String> {
        let (answers, mut gaps) = (self.answers(), self.faults());
        if let Some(first) = answers.first() {
            let listings = Vec::from_iter(answers.iter().map(|it| &it.files));
            let can_list_deletions = self.pages.iter().all(|it| it.can_list_deletions);
            let differences = differences(&listings, &self.found, can_list_deletions);
            let list = self.pages.first().map_or(&first.request, |it| &it.request);
            gaps.extend((differences.iter()).map(|it| format!("{} {it}", list.file.display())));
        }
        gaps.extend(self.subsetted().map(|path| {
            format!(
                "{} shows that fields were left out of the resources (_elements or SUBSETTED), such \
                 as a Patient's numbers or merges",
                path.display()
            )
        }));
        for (path, lines) in &self.losses {
            gaps.push(format!(
                "{}, line {}: the server reports that it left something out (in {} OperationOutcomes)",
                path.display(),
                lines[0],
                lines.len()
            ));
        }
        gaps
    }
}
