//! The `tamsin` command line. Each subcommand lives in a module of its own.

mod commands;
mod dates;
mod held_out;
mod ids;
mod linking;
mod prompt;
mod reach;
mod target;

use std::process::ExitCode;

use clap::Parser;
use tamsin_terminal::{Logging, exit, interrupt, progress};

#[derive(Parser)]
#[command(version = tamsin_node::release::description())]
#[command(about, after_help = exit::HELP, max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: Logging,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    tamsin_terminal::run(cli.logging, || cli.command.run())
}
