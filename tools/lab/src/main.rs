//! The `tamsin-lab` command line: the tools that put Tamsin to the test, and that no hospital needs
//! to install.

mod bench;
mod chaos;
mod history;
mod program;
mod simulate;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tamsin_terminal::{Logging, exit, interrupt, progress};

#[derive(Parser)]
#[command(version, about, after_help = exit::HELP, max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: Logging,
}

#[derive(Subcommand)]
enum Command {
    Bench(bench::Args),
    Chaos(chaos::Args),
    History(history::Args),
    Simulate(simulate::Args),
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    tamsin_terminal::run(cli.logging, || match cli.command {
        Command::Bench(args) => bench::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::History(args) => history::run(args),
        Command::Simulate(args) => simulate::run(args),
    })
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;
    use tamsin_terminal::reference::describe;

    const PREFACE: &str = "# The lab's commands\n\nThis page is each command's `--help`. A test \
        keeps it so; `UPDATE_EXPECT=1 cargo test --bin tamsin-lab` rewrites it.\n\
        `cargo build --release` makes `tamsin-lab` beside [`tamsin`](commands.md).\n";

    #[test]
    fn the_reference_is_the_help() {
        let mut page = PREFACE.to_owned();
        describe(crate::Cli::command(), "tamsin-lab", &mut page);
        expect_test::expect_file!["../../../docs/reference/lab.md"].assert_eq(&page);
    }
}
