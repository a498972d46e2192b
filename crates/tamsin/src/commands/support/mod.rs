//! `tamsin support`.

mod own_words;

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::{Map, Value, json};
use tamsin_client::Client;
use tamsin_client::shapes::Timestamp;
use tamsin_node::{HUB_SETTINGS, Node, SITE_SETTINGS, release};

use own_words::OwnWords;

const TIMEOUT: Duration = Duration::from_secs(15);
const LOG_LINES_MAX: usize = 1000;
/// The fields of a log's line that say why. Others say who or which.
const CAUSES: [&str; 4] = ["message", "error", "cause", "reason"];

/// Gather what is needed to look into a node's trouble, with no id, record or secret
///
/// Prints one JSON document with the release, the machine, the settings, the sizes of the data
/// folders, the status, the metrics and the log's last 1,000 warnings and errors. Of all text it
/// keeps only phrases that this program itself has, so every name, path and address becomes "…".
/// It changes nothing, and also works if the node is down or does not start.
#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, such as DIR/site-1
    node: PathBuf,
    /// The node's log in the JSON format, or - for `journalctl -u tamsin@NODE -o cat |`
    #[arg(long, value_name = "FILE")]
    log: Option<PathBuf>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { node, log }: Args) -> Result<()> {
    let mut settings = [SITE_SETTINGS, HUB_SETTINGS].into_iter();
    let Some(settings) = settings.find(|name| node.join(name).exists()) else {
        bail!("{} is not a node's folder", node.display());
    };
    let own = OwnWords::of_this_program().context("cannot read this program's own file")?;
    let failed = |error: anyhow::Error| json!({ "failed": own.keep(&format!("{error:#}")) });
    let client = client_of(&node);
    let (status, metrics) = match &client {
        Ok(client) if settings == SITE_SETTINGS => (
            status(client, &own).await.unwrap_or_else(failed),
            metrics(client).await.unwrap_or_else(failed),
        ),
        Ok(client) => (Value::Null, metrics(client).await.unwrap_or_else(failed)),
        Err(_) => (Value::Null, Value::Null),
    };
    let log = log.map(|path| {
        read_log(&path, &own).with_context(|| format!("cannot read {}", path.display()))
    });
    let bundle = json!({
        "made_at": Timestamp::now(),
        "release": release::description(),
        "machine": machine(),
        "folder": client.err().map(failed),
        settings: read_settings(&node.join(settings), &own).unwrap_or_else(failed),
        "data_bytes": folder_sizes(&node.join("data")),
        "status": status,
        "metrics": metrics,
        "log": log.transpose()?,
    });
    println!("{bundle:#}");
    Ok(())
}

fn client_of(folder: &Path) -> Result<Client> {
    let client = match Node::open(folder)? {
        Node::Site(site) => {
            Client::new(&site.url, &site.ca_file())?.with_token_file(&site.admin_token_file())?
        }
        Node::Hub(hub) => {
            let url = format!("https://localhost:{}", hub.https_listen.port());
            Client::new(&url, &folder.join("ca.pem"))?
        }
    };
    Ok(client.with_timeout(TIMEOUT))
}

async fn status(client: &Client, own: &OwnWords) -> Result<Value> {
    let mut status = client.status().await?;
    // These are figures about the records' values. The metrics say whether there are any.
    status.implausible_records = None;
    let mut status = serde_json::to_value(status)?;
    own.keep_in(&mut status);
    Ok(status)
}

/// All but those of drift, which are about patients, however coarsely.
async fn metrics(client: &Client) -> Result<Value> {
    let text = String::from_utf8(client.get_bytes("/metrics").await?.into())?;
    let samples = text.lines().filter(|line| line.starts_with("tamsin_"));
    let samples = samples.filter(|line| !line.starts_with("tamsin_sampled_"));
    Ok(Value::from_iter(samples))
}

fn read_settings(path: &Path, own: &OwnWords) -> Result<Value> {
    let mut settings: Value = toml::from_str(&fs::read_to_string(path)?)?;
    // The keys of this table are the hospital's groups.
    if let Some(roles) = settings.pointer_mut("/oidc/roles") {
        *roles = "…".into();
    }
    keep_durations(&mut settings, own);
    Ok(settings)
}

fn keep_durations(value: &mut Value, own: &OwnWords) {
    match value {
        Value::Object(table) => (table.values_mut()).for_each(|each| keep_durations(each, own)),
        Value::String(text) if humantime::parse_duration(text).is_ok() => {}
        other => own.keep_in(other),
    }
}

/// Lines in another form are passed over, since nothing in them can be told from the rest.
fn read_log(path: &Path, own: &OwnWords) -> io::Result<Vec<Value>> {
    let source: Box<dyn BufRead> = match path == Path::new("-") {
        true => Box::new(io::stdin().lock()),
        false => Box::new(BufReader::new(File::open(path)?)),
    };
    let mut last = VecDeque::new();
    for line in source.split(b'\n') {
        let line: Value = serde_json::from_slice(&line?).unwrap_or_default();
        if line["level"] == "WARN" || line["level"] == "ERROR" {
            last.push_back(line);
            last.drain(..last.len().saturating_sub(LOG_LINES_MAX));
        }
    }
    let shown = |line: Value| {
        let time = line["timestamp"].as_str();
        let time = time.filter(|time| humantime::parse_rfc3339(time).is_ok());
        let fields = line.get("fields").unwrap_or(&line);
        let causes = CAUSES
            .iter()
            .filter_map(|&name| Some((name.to_owned(), own.keep(fields[name].as_str()?).into())));
        let mut shown = Map::from_iter(causes);
        shown.insert("timestamp".into(), time.into());
        shown.insert("level".into(), line["level"].clone());
        Value::Object(shown)
    };
    Ok(last.into_iter().map(shown).collect())
}

fn machine() -> Value {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let field = |path, name| {
        let text = read(path);
        let value = text.lines().find_map(|line| line.strip_prefix(name));
        value.map(|value| value.trim_matches([' ', '"']).to_owned())
    };
    json!({
        "system": field("/etc/os-release", "PRETTY_NAME="),
        "kernel": read("/proc/sys/kernel/osrelease").trim(),
        "architecture": std::env::consts::ARCH,
        "cores": std::thread::available_parallelism().ok(),
        "load": read("/proc/loadavg").trim(),
        "memory": field("/proc/meminfo", "MemTotal:"),
        "memory_available": field("/proc/meminfo", "MemAvailable:"),
    })
}

/// Only the folders directly under `data/` are named, and only those with a plain word for a name.
fn folder_sizes(data: &Path) -> BTreeMap<String, u64> {
    let mut sizes = BTreeMap::new();
    for entry in fs::read_dir(data).into_iter().flatten().flatten() {
        let is_folder = entry.file_type().is_ok_and(|kind| kind.is_dir());
        let is_plain = |name: &String| name.bytes().all(|byte| byte.is_ascii_lowercase());
        let name = entry.file_name().into_string().ok();
        let name = name.filter(|name| is_folder && is_plain(name));
        *sizes.entry(name.unwrap_or("…".into())).or_default() += bytes_in(&entry);
    }
    sizes
}

fn bytes_in(entry: &fs::DirEntry) -> u64 {
    match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => {
            let entries = fs::read_dir(entry.path()).into_iter().flatten().flatten();
            entries.map(|entry| bytes_in(&entry)).sum()
        }
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    }
}
