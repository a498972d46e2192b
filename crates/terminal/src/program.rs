//! How a program starts and ends.

use std::io::{IsTerminal, Write, stderr};
use std::process::ExitCode;

use clap::ValueEnum;
use tracing_subscriber::EnvFilter;

use crate::exit;

#[derive(clap::Args)]
#[allow(
    missing_docs,
    reason = "clap would show them as the program's own description"
)]
pub struct Logging {
    /// How to write logs to standard error. Set TAMSIN_LOG (for example to `debug`) to choose how
    /// much
    #[arg(
        long,
        global = true,
        env = "TAMSIN_LOG_FORMAT",
        default_value = "text",
        help_heading = "Logging"
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Prepares the process, does `command`, and reports how that ended.
pub fn run(logging: Logging, command: impl FnOnce() -> anyhow::Result<()>) -> ExitCode {
    start_logging(logging.log_format);
    abort_on_panic();
    forbid_core_dumps();
    match command() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let is_waiting = matches!(error.downcast_ref(), Some(exit::Exit::Waiting(_)));
            let prefix = if is_waiting { "" } else { "error: " };
            _ = writeln!(stderr(), "{prefix}{error:#}");
            exit::code(&error)
        }
    }
}

fn start_logging(format: LogFormat) {
    let filter = EnvFilter::try_from_env("TAMSIN_LOG")
        .unwrap_or_else(|_| EnvFilter::new("warn,tamsin=info"));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        // A line that cannot be written would be reported by `eprintln!`, which then panics.
        .log_internal_errors(false)
        .with_writer(stderr);
    match format {
        LogFormat::Text => logs.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}

/// A dump would put records and keys in a file that no erasure knows of.
///
/// A process that is not dumpable leaves none, but `exec` undoes that for the programs that it
/// starts. They inherit the other two settings: a limit of exactly one byte, which alone of all
/// limits also stops a dump that is piped to a collector, and a filter that leaves all memory out
/// of any dump that is made nonetheless.
fn forbid_core_dumps() {
    use rustix::process::{Resource, Rlimit, setrlimit};
    let one_byte = Rlimit {
        current: Some(1),
        maximum: Some(1),
    };
    // This fails if the operator's limit is zero.
    _ = setrlimit(Resource::Core, one_byte);
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{DumpableBehavior, set_dumpable_behavior};
        // The filter comes first, since only root can write it afterwards.
        _ = std::fs::write("/proc/self/coredump_filter", "0");
        _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
    }
}

/// A node that has broken one of its own rules stops; restarting is always safe. This is a hook,
/// and not `panic = "abort"`, so that a damaged Parquet file can cost its sender a refusal, and
/// a failing member its vote, and neither stops a hospital.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // `println!` panics when its reader has gone, as `head` does. Shells expect a quiet 128 +
        // SIGPIPE.
        if panic
            .payload_as_str()
            .is_some_and(|text| text.starts_with("failed printing to stdout: Broken pipe"))
        {
            std::process::exit(141);
        }
        if !tamsin_records::panic_is_contained() {
            report(panic);
            std::process::abort();
        }
    }));
}
