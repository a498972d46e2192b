//! The `tamsin` command line. Each subcommand lives in a module of its own.

mod commands;
mod exit;

use std::io::{IsTerminal, stderr};
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use tracing_subscriber::EnvFilter;

#[derive(Parser)]
#[command(version, about, after_help = exit::HELP, max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    /// How to write logs to standard error. Set TAMSIN_LOG (for example to `debug`) to choose how much
    #[arg(long, global = true, env = "TAMSIN_LOG_FORMAT", default_value = "text", help_heading = "Logging")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    start_logging(cli.log_format);
    match cli.command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            exit::code(&error)
        }
    }
}

fn start_logging(format: LogFormat) {
    let filter = EnvFilter::try_from_env("TAMSIN_LOG").unwrap_or_else(|_| EnvFilter::new("warn,tamsin=info"));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    match format {
        LogFormat::Text => logs.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}
