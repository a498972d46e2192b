//! The log that SMART's bulk data clients write, and whether it proves that a download was finished.

use std::collections::BTreeSet;
use std::io::BufRead;
use std::path::Path;

use serde::Deserialize;
use serde_json::Value;

use crate::bulk::ExportError;
use crate::inventory::{DELETIONS, Listed, Listing, OUTCOMES};
use crate::request::{Request, with_parameters};
use crate::text::{open_text, trimmed};

/// What a log proves of one download.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// The server listed its files to the end, and each that is needed has arrived.
    Whole,
    Failed,
    /// The log tells neither of a file nor of an error.
    Unknown,
}

/// One download in a log, with any later attempts to finish it.
#[derive(Clone, Default)]
pub(crate) struct Run {
    pub request: Request,
    /// The files that it asked for.
    pub files: Listing,
    /// How many files all the server's pages list, if the log says.
    pub total: Option<usize>,
    export_id: Option<Value>,
    arrived: BTreeSet<String>,
    /// How many files the pages so far list, if it has had any.
    paged: Option<usize>,
    has_last_page: bool,
    has_ended: bool,
    has_error: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Event {
    export_id: Option<Value>,
    event_id: String,
    event_detail: Option<Detail>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Detail {
    export_url: Option<String>,
    /// What was asked for in the body of the request.
    request_parameters: Option<Value>,
    error_code: Option<Value>,
    transaction_time: Option<String>,
    file_url: Option<String>,
    resource_type: Option<String>,
    item_type: Option<String>,
    resource_count: Option<u64>,
    #[serde(alias = "totalOutputFileCount")]
    output_file_count: Option<usize>,
    #[serde(alias = "totalDeletedFileCount")]
    deleted_file_count: Option<usize>,
    #[serde(alias = "totalErrorFileCount")]
    error_file_count: Option<usize>,
}

fn event(line: &str) -> Option<Event> {
    serde_json::from_str(trimmed(line)).ok()
}

pub(crate) fn is_event(line: &str) -> bool {
    event(line).is_some()
}

/// Whether a file has the events of a download's log, and no resources.
pub fn is_log(path: &Path) -> bool {
    let belongs = |line: String| trimmed(&line).is_empty() || is_event(&line);
    begins_as_log(path)
        && open_text(path).is_ok_and(|text| text.lines().all(|line| line.is_ok_and(belongs)))
}

/// A file that cannot be read is left for the reader of resources to report.
pub(crate) fn begins_as_log(path: &Path) -> bool {
    let first = open_text(path).map(|text| text.lines().next());
    matches!(first, Ok(Some(Ok(line))) if is_event(&line))
}

/// The downloads in a log, in the order in which they began.
pub(crate) fn read_log(path: &Path) -> Result<Vec<Run>, ExportError> {
    let text = open_text(path).map_err(|error| ExportError::Read(path.into(), error))?;
    let mut runs = Vec::<Run>::new();
    for event in text
        .lines()
        .map_while(Result::ok)
        .filter_map(|it| event(&it))
    {
        let detail = event.event_detail.unwrap_or_default();
        // A client that resumes a download gives it a new id, and does not ask for it again.
        let own = runs
            .iter()
            .rposition(|run| run.export_id == event.export_id);
        let resumed = || match &detail.transaction_time {
            Some(time) => (runs.iter()).rposition(|run| run.request.time.as_ref() == Some(time)),
            None => None,
        };
        let unfinished = || {
            runs.len()
                .checked_sub(1)
                .filter(|&last| runs[last].verdict() != Verdict::Whole)
        };
        let place = own.or_else(resumed).or_else(unfinished).filter(|&place| {
            let times = runs[place]
                .request
                .time
                .as_ref()
                .zip(detail.transaction_time.as_ref());
            event.event_id != "kickoff" && times.is_none_or(|(known, time)| known == time)
        });
        let place = place.unwrap_or_else(|| {
            runs.push(Run::default());
            runs.len() - 1
        });
        runs[place].export_id = event.export_id;
        runs[place].take(path, &event.event_id, detail);
    }
    // A line that names no request, no time, no file and no error is about no export.
    runs.retain(|run| {
        let Request { url, time, .. } = &run.request;
        url.is_some() || time.is_some() || run.verdict() != Verdict::Unknown
    });
    Ok(runs)
}

impl Run {
    pub fn verdict(&self) -> Verdict {
        let listed = self.total.or(self.paged);
        let is_listed = match listed {
            Some(listed) => self.has_last_page && self.files.len() >= listed,
            None => self.has_ended && !self.has_error,
        };
        let is_there = |(url, file): (_, &Listed)| self.arrived.contains(url) || !file.is_needed();
        if is_listed && self.files.iter().all(is_there) {
            Verdict::Whole
        } else if self.has_error || listed.is_some() || !self.files.is_empty() {
            Verdict::Failed
        } else {
            Verdict::Unknown
        }
    }

    fn take(&mut self, path: &Path, name: &str, detail: Detail) {
        let others = [detail.deleted_file_count, detail.error_file_count];
        let count = (detail.output_file_count).map(|output| {
            others
                .into_iter()
                .flatten()
                .fold(output, usize::saturating_add)
        });
        let Request {
            url,
            time,
            is_quoted_whole,
            ..
        } = std::mem::take(&mut self.request);
        let is_quoted_whole = is_quoted_whole || detail.request_parameters.is_some();
        let asked = (detail.export_url).map(|url| with_parameters(url, detail.request_parameters));
        self.request = Request {
            is_quoted_whole,
            ..Request::new(path, url.or(asked), time.or(detail.transaction_time))
        };
        self.has_error |=
            detail.error_code.is_some() || (name.ends_with("_error") && name != "download_error");
        match name {
            "status_page_complete" => {
                self.paged = Some(self.paged.unwrap_or(0).saturating_add(count.unwrap_or(0)));
                self.has_last_page = false;
            }
            "status_complete" | "manifest_complete" => {
                (self.total, self.has_last_page) = (count.or(self.total), true);
            }
            "status_error" => self.has_last_page = false,
            "export_complete" => self.has_ended = true,
            _ => {}
        }
        let kind = match detail.item_type.as_deref() {
            Some("attachment") => return,
            Some("deleted") => Some(DELETIONS.into()),
            Some("error") => Some(OUTCOMES.into()),
            _ => detail.resource_type,
        };
        match (name, detail.file_url) {
            ("download_request", Some(url)) => {
                self.arrived.remove(&url);
                self.files.insert(url, Listed { kind, count: None });
            }
            // The end of an attachment does not say that it is one.
            ("download_complete", Some(url)) if self.files.contains_key(&url) || kind.is_some() => {
                let file = self.files.entry(url.clone());
                file.or_insert(Listed { kind, count: None }).count = detail.resource_count;
                self.arrived.insert(url);
            }
            ("download_error", Some(url)) => {
                self.arrived.remove(&url);
                self.has_error = true;
            }
            _ => {}
        }
    }
}
