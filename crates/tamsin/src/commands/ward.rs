//! `tamsin ward`.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::tz::TimeZone;
use tamsin_api::serving::Receiver;
use tamsin_client::Client;
use tamsin_fhir::Mapping;
use tamsin_node::{SiteConfig, Webhook};
use tamsin_records::Columns;
use tamsin_ward::{IpNet, Settings, Silence};

use crate::interrupt::interrupted;

/// Follow the hospital's HL7 v2 feed, show each bed's risk, and alert
///
/// Runs beside a site, and asks it for predictions as any client does. It keeps only the stays in
/// progress, and nothing that it receives is trained on. It may be stopped or killed at any moment,
/// since a message is acknowledged only once it is saved. The page needs the role ward.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin ward DIR/site-1
  tamsin ward DIR/site-1 --listen 0.0.0.0:2575 --sender 10.1.4.20 --page 0.0.0.0:2576")]
pub struct Args {
    /// The site's folder, whose certificate, tokens, identity provider and fhir.toml the ward uses too
    site: PathBuf,
    /// The folder for the stays in progress [default: SITE.ward, beside the site's]
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// A file with a token that has the roles predict and load [default: the admin token in the site's folder]
    #[arg(long, value_name = "FILE", env = "TAMSIN_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Where to serve the page, over HTTPS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:2576")]
    page: SocketAddr,
    /// Where browsers find the page, if people sign in [default: the site's host, with the page's port]
    #[arg(long, value_name = "URL")]
    page_url: Option<String>,
    /// How long a stay is kept after its discharge, which can be cancelled until then
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = up_to_a_week)]
    keep: Duration,
    /// Where to listen for MLLP. Any address but loopback needs --sender or --sender-ca
    #[arg(
        long,
        value_name = "ADDRESS",
        default_value = "127.0.0.1:2575",
        help_heading = "Feed"
    )]
    listen: SocketAddr,
    /// Take connections only from these addresses or networks, such as 10.1.4.0/24
    #[arg(long = "sender", value_name = "ADDRESS,..", value_delimiter = ',', value_parser = network, help_heading = "Feed")]
    senders: Vec<IpNet>,
    /// Take only TLS connections, from senders with a certificate of an authority in this file
    #[arg(long, value_name = "PEM", help_heading = "Feed")]
    sender_ca: Option<PathBuf>,
    /// Raise an alarm if no result arrives for this long
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = up_to_a_week, help_heading = "Feed")]
    silence: Duration,
    /// Also raise one if this application, as MSH-3 names it, is silent for so long, as in MONITORS=2m
    #[arg(long = "expect", value_name = "NAME=DURATION", value_parser = expectation, help_heading = "Feed")]
    expected: Vec<Silence>,
    /// The zone of times that state none, such as Europe/London [default: this machine's]
    #[arg(long, value_name = "ZONE", value_parser = TimeZone::get, help_heading = "Feed")]
    time_zone: Option<TimeZone>,
    /// Where to post each risk that reaches the site's alert_threshold, and each alarm
    #[arg(
        long,
        value_name = "URL",
        requires = "webhook_secret",
        help_heading = "Alerts"
    )]
    webhook: Option<String>,
    /// A file with the key that signs alerts, as `openssl rand -base64 32` prints one
    #[arg(
        long,
        value_name = "FILE",
        requires = "webhook",
        help_heading = "Alerts"
    )]
    webhook_secret: Option<PathBuf>,
    /// The authorities that may certify the webhook's receiver [default: the system's]
    #[arg(
        long,
        value_name = "PEM",
        requires = "webhook",
        help_heading = "Alerts"
    )]
    webhook_ca: Option<PathBuf>,
    /// How long a stay raises no further alert after one, or after somebody snoozes it
    #[arg(long, value_name = "DURATION", default_value = "4h", value_parser = up_to_a_week, help_heading = "Alerts")]
    snooze: Duration,
}

fn network(text: &str) -> Result<IpNet> {
    Ok(text
        .parse::<IpAddr>()
        .map(IpNet::from)
        .or_else(|_| text.parse())?)
}

fn expectation(text: &str) -> Result<Silence> {
    let (sender, limit) = text
        .rsplit_once('=')
        .context("write it as in MONITORS=2m")?;
    Ok(Silence {
        sender: Some(sender.into()),
        limit: up_to_a_week(limit)?,
    })
}

fn up_to_a_week(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(
        duration <= Duration::from_hours(7 * 24),
        "it may be at most 7d"
    );
    Ok(duration)
}

pub fn run(args: Args) -> Result<()> {
    let settings = settings(args)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .max_blocking_threads(16)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(async {
        tokio::select! {
            failure = tamsin_ward::serve(settings) => failure,
            signalled = interrupted() => signalled,
        }
    });
    // All that was acknowledged is on disk, so nothing has to be waited for.
    std::mem::forget(runtime);
    outcome
}

fn settings(args: Args) -> Result<Settings> {
    let site = SiteConfig::open(&args.site)?;
    let columns = Columns::with_further(&site.trust.terms.columns)?;
    let token_file = args.token_file.unwrap_or_else(|| site.admin_token_file());
    let client = Client::new(&site.url, &site.ca_file())?.with_token_file(&token_file)?;
    let webhook = args.webhook.zip(args.webhook_secret);
    let webhook = webhook.map(|(url, secret)| {
        let (ca, at_risk_after) = (args.webhook_ca, Duration::ZERO);
        Receiver::new(
            &Webhook {
                url,
                secret,
                ca,
                at_risk_after,
            },
            "".as_ref(),
        )
    });
    let host = site
        .url
        .rsplit_once(':')
        .map_or(&*site.url, |(host, _)| host);
    let page_url = args
        .page_url
        .unwrap_or(format!("{host}:{}", args.page.port()));
    let mut silences = args.expected;
    silences.push(Silence {
        sender: None,
        limit: args.silence,
    });
    Ok(Settings {
        data: args
            .data
            .unwrap_or_else(|| site.folder.with_added_extension("ward")),
        listen: args.listen,
        senders: args.senders,
        sender_ca: args.sender_ca,
        page: args.page,
        page_url,
        silences,
        mapping: Mapping::of_site(&site.folder, &columns)?,
        site: client.with_columns(columns),
        config: site,
        zone: args
            .time_zone
            .map_or_else(TimeZone::try_system, Ok)
            .context("this machine's time zone is unknown; pass --time-zone")?,
        webhook: webhook.transpose()?,
        snooze: args.snooze,
        keep: args.keep,
    })
}
