//! The `tamsin` command line. Each subcommand lives in a module of its own.

use clap::Parser;

#[derive(Parser)]
#[command(version, about)]
struct Cli {}

fn main() {
    Cli::parse();
}
