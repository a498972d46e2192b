//! Three nights of a made-up server, fetched by every kind of client, with a fault at every step.
//!
//! The judge knows only what the server held. A series that passes for whole must give exactly that.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use serde_json::{Value, json};
use tamsin_fhir::{LabelsFile, Mapping, Naming, exports_among, read_export};

use crate::support::*;

static MAPPING: LazyLock<Mapping> = LazyLock::new(Mapping::default);

/// What the server holds of the stay after each night.
const TRUTH: [&str; 3] = [
    "1: HR=80 Gender=0; 2: HR=190 Gender=0; 3: HR=82 Gender=0; 4: HR=83 Gender=0",
    "1: HR=80 Gender=1; 3: HR=92 Gender=1; 4: HR=83 Gender=1; 5: HR=84 Gender=1",
    "1: HR=80 Gender=1; 3: HR=92 Gender=1; 4: HR=93 Gender=1; 5: HR=84 Gender=1; 6: HR=85 Gender=1",
];

/// The files of a night's export, of which none can be spared.
fn files_of(night: usize) -> Vec<Vec<Value>> {
    let result = |hour: u8, rate| {
        with(
            pulse(f64::from(hour) - 0.5, rate),
            json!({"id": hour.to_string()}),
        )
    };
    let person = |gender| vec![with(patient(), json!({"gender": gender}))];
    let deletion = json!({"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": "Observation/2"}}]});
    match night {
        0 => vec![
            person("female"),
            vec![encounter(json!({}))],
            vec![result(1, 80.0), result(2, 190.0)],
            vec![result(3, 82.0), result(4, 83.0)],
        ],
        1 => vec![
            person("male"),
            vec![result(3, 92.0)],
            vec![result(5, 84.0)],
            vec![deletion],
        ],
        _ => vec![vec![result(4, 93.0)], vec![result(6, 85.0)]],
    }
}

#[derive(Clone, Copy, Debug)]
struct Client {
    saves_manifests: bool,
    keeps_log: bool,
    /// The server states counts, and the client logs them.
    has_counts: bool,
    /// The answer comes in pages of one or two files, each in a folder of its own.
    is_paged: bool,
    /// Only the log has the parameters.
    posts: bool,
    /// Results are asked for first, and then all else, into the same folder and log.
    asks_twice: bool,
}

/// What a client does next: it appends these bytes to the file of this name.
type Step = (String, Vec<u8>);

impl Client {
    fn all() -> impl Iterator<Item = Self> {
        let clients = (0..64).map(|bits: u8| Self {
            saves_manifests: bits & 1 != 0,
            keeps_log: bits & 2 != 0,
            has_counts: bits & 4 != 0,
            is_paged: bits & 8 != 0,
            posts: bits & 16 != 0,
            asks_twice: bits & 32 != 0,
        });
        clients.filter(|it| {
            (it.keeps_log || (it.saves_manifests && !it.posts))
                && !(it.asks_twice && (it.is_paged || !it.keeps_log))
        })
    }

    fn steps(self, night: usize) -> Vec<Step> {
        let files = files_of(night);
        if !self.asks_twice {
            return self.fetch(night, 0, "Patient,Encounter,Observation", &files);
        }
        let (people, results): (Vec<_>, Vec<_>) = files.into_iter().partition(|it| {
            it[0]["resourceType"] == "Patient" || it[0]["resourceType"] == "Encounter"
        });
        [
            self.fetch(night, 0, "Observation", &results),
            self.fetch(night, 1, "Patient,Encounter", &people),
        ]
        .concat()
    }

    fn fetch(self, night: usize, request: usize, types: &str, files: &[Vec<Value>]) -> Vec<Step> {
        let time_of = |night: usize| at(24.0 * night as f64 + 24.0 + request as f64 / 60.0);
        let (time, since) = (time_of(night), night.checked_sub(1).map(time_of));
        let url = match self.posts {
            true => "Group/icu/$export".into(),
            false => format!(
                "Group/icu/$export?_type={types}&_since={}",
                since.as_deref().unwrap_or_default()
            ),
        };
        let event = |name: &str, detail| {
            let event = json!({"exportId": time, "eventId": name, "eventDetail": detail});
            ("log.ndjson".to_owned(), ndjson(&[event]))
        };
        let parameters = json!({"_type": types, "_since": since});
        let mut steps = vec![event(
            "kickoff",
            json!({"exportUrl": url, "requestParameters": parameters}),
        )];
        let pages = match self.is_paged {
            true => Vec::from_iter(files.chunks(files.len() / 2)),
            false => vec![files],
        };
        for (page, listed) in pages.iter().enumerate() {
            let folder = if self.is_paged {
                format!("{page}/")
            } else {
                String::new()
            };
            let entries = Vec::from_iter(listed.iter().enumerate().map(|(place, file)| {
                let count = self.has_counts.then_some(file.len());
                json!({"type": file[0]["resourceType"], "url": format!("{request}.{page}.{place}"), "count": count})
            }));
            steps.push(event(
                "status_page_complete",
                json!({"transactionTime": time, "outputFileCount": listed.len()}),
            ));
            let (deleted, output): (Vec<_>, Vec<_>) =
                entries.iter().partition(|it| it["type"] == "Bundle");
            let link =
                Vec::from_iter((page + 1 < pages.len()).then(|| json!({"relation": "next"})));
            let manifest = json!({"transactionTime": time, "request": url, "output": output, "deleted": deleted, "link": link});
            steps.extend(self.saves_manifests.then(|| {
                (
                    format!("{folder}manifest-{request}.json"),
                    ndjson(&[manifest]),
                )
            }));
            for (entry, file) in entries.iter().zip(*listed) {
                let (url, kind) = (&entry["url"], &entry["type"]);
                steps.push(event(
                    "download_request",
                    json!({"fileUrl": url, "resourceType": kind}),
                ));
                let name = format!("{folder}{}.ndjson", url.as_str().expect("it is text"));
                // With a manifest alone and no counts, nothing shows that a file was cut at a line's end.
                let lines = if self.has_counts || self.keeps_log {
                    1
                } else {
                    file.len()
                };
                steps.extend(
                    file.chunks(lines)
                        .map(|lines| (name.clone(), ndjson(lines))),
                );
                steps.push(event(
                    "download_complete",
                    json!({"fileUrl": url, "resourceCount": entry["count"]}),
                ));
            }
        }
        steps.push(event(
            "manifest_complete",
            json!({"transactionTime": time, "totalOutputFileCount": files.len()}),
        ));
        steps.push(event("export_complete", json!({})));
        steps.retain(|(name, _)| self.keeps_log || name != "log.ndjson");
        steps
    }
}

/// Carries out a night's `steps` in a new `folder`, and names the files.
fn carry_out(steps: &[Step], folder: &Path) -> Vec<PathBuf> {
    let mut files = BTreeMap::<PathBuf, Vec<u8>>::new();
    for (name, bytes) in steps {
        files.entry(folder.join(name)).or_default().extend(bytes);
    }
    _ = fs::remove_dir_all(folder);
    for (path, bytes) in &files {
        let made = fs::create_dir_all(path.parent().unwrap_or(folder));
        made.and_then(|()| fs::write(path, bytes))
            .expect("the folder is writable");
    }
    files.into_keys().collect()
}

/// The folder of each night, and the files that `client` has left there.
fn download(client: Client, top: &Path) -> (Vec<PathBuf>, Vec<Vec<PathBuf>>) {
    let night = |night| {
        let folder = top.join(format!("night-{night}"));
        let files = carry_out(&client.steps(night), &folder);
        (folder, files)
    };
    (0..TRUTH.len()).map(night).unzip()
}

/// The stay, if the files of these nights pass for a whole series.
fn load_nights(nights: &[Vec<PathBuf>]) -> Result<String, String> {
    let labels = LabelsFile {
        path: "labels.csv".into(),
        text: LABELS.into(),
    };
    let export = exports_among(nights.concat())
        .and_then(|exports| read_export(&exports, &labels, &MAPPING, &Naming::default()));
    let mut export = export.map_err(|error| error.to_string())?;
    let stay = export.stays.remove(0);
    let hours = hours(&stay.rows);
    let kept = Vec::from_iter(hours.split("; ").filter(|hour| !hour.contains("withdrawn")));
    match export.gaps.is_empty() {
        true => Ok(kept.join("; ")),
        false => Err(export.gaps.join("\n")),
    }
}

fn is_data((name, _): &Step) -> bool {
    name.ends_with(".ndjson") && name != "log.ndjson"
}

/// Each way in which the `steps` of a night may go wrong. `stale` is a file of an earlier download.
fn faults(steps: &[Step], stale: &[u8]) -> Vec<(String, Vec<Step>)> {
    let error = (
        "log.ndjson".to_owned(),
        ndjson(&[json!({"eventId": "client_error"})]),
    );
    let has_log = steps.iter().any(|step| step.0 == error.0);
    let mut faults = Vec::new();
    for stop in 1..steps.len() {
        faults.push((format!("killed after step {stop}"), steps[..stop].to_vec()));
        if has_log {
            let failed = [&steps[..stop], std::slice::from_ref(&error)].concat();
            faults.push((format!("failed after step {stop}"), failed.clone()));
            // The next request goes on in the same log.
            let next = steps[stop..]
                .iter()
                .skip_while(|step| !String::from_utf8_lossy(&step.1).contains("kickoff"));
            faults.push((
                format!("went on after step {stop}"),
                failed.into_iter().chain(next.cloned()).collect(),
            ));
        }
    }
    for (lost, _) in steps.iter().filter(|step| is_data(step)) {
        let rest = Vec::from_iter(steps.iter().filter(|step| step.0 != *lost).cloned());
        for (name, _) in rest.iter().filter(|step| is_data(step)) {
            let copy = rest.iter().filter(|step| step.0 == *name);
            let copy = Vec::from_iter(
                copy.map(|step| (lost.replace(".ndjson", " (1).ndjson"), step.1.clone())),
            );
            for lines in 1..=copy.len() {
                faults.push((
                    format!("{lost} lost, {name} copied"),
                    [&rest, &copy[..lines]].concat(),
                ));
            }
        }
        faults.push((format!("{lost} lost"), rest));
        let left = (lost.replace(".ndjson", ".old.ndjson"), stale.to_vec());
        faults.push((
            format!("a stale file beside {lost}"),
            [steps, &[left]].concat(),
        ));
    }
    faults
}

#[test]
fn every_honest_download_loads_even_with_a_doubled_file() {
    for client in Client::all() {
        let top = tempfile::tempdir().unwrap();
        let (folders, mut nights) = download(client, top.path());
        for (night, truth) in TRUTH.iter().enumerate() {
            assert_eq!(
                load_nights(&nights[..=night]).as_deref(),
                Ok(*truth),
                "{client:?}"
            );
        }
        let mut steps = client.steps(2);
        let (name, bytes) = steps.iter().find(|step| is_data(step)).unwrap().clone();
        steps.push((name.replace(".ndjson", " (1).ndjson"), bytes));
        nights[2] = carry_out(&steps, &folders[2]);
        assert_eq!(load_nights(&nights).as_deref(), Ok(TRUTH[2]), "{client:?}");
    }
}

#[test]
fn no_failed_download_passes_for_what_the_server_held() {
    let stale = ndjson(&[with(pulse(0.9, 250.0), json!({"id": "deleted-long-ago"}))]);
    let (mut tried, mut wrong) = (0, Vec::new());
    // The files are so small that handing them between threads would take most of the time.
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .build()
        .unwrap();
    for client in Client::all() {
        for night in 0..TRUTH.len() {
            let top = tempfile::tempdir().unwrap();
            let (folders, mut nights) = download(client, top.path());
            let mut faults = faults(&client.steps(night), &stale);
            faults.extend((night + 1 < TRUTH.len()).then(|| ("never ran".into(), Vec::new())));
            for (fault, steps) in faults {
                nights[night] = carry_out(&steps, &folders[night]);
                tried += 1;
                if pool
                    .install(|| load_nights(&nights))
                    .is_ok_and(|stay| stay != TRUTH[2])
                {
                    wrong.push(format!("{client:?}, night {night}: {fault}"));
                }
            }
        }
    }
    let some = &wrong[..wrong.len().min(20)];
    assert!(
        tried > 1000 && wrong.is_empty(),
        "{} of {tried}: {some:#?}",
        wrong.len()
    );
}
