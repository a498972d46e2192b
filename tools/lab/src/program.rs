//! Finding the `tamsin` program that the nodes are to run.

use std::path::{self, PathBuf};

use anyhow::{Result, ensure};

#[derive(clap::Args)]
pub struct Program {
    /// The program to put to the test, such as an older build [default: the `tamsin` beside this
    /// one]
    #[arg(long, value_name = "FILE")]
    tamsin: Option<PathBuf>,
}

impl Program {
    /// The path is absolute, because some of its commands are run from the federation's folder.
    pub fn find(&self) -> Result<PathBuf> {
        let program = match &self.tamsin {
            Some(named) => path::absolute(named)?,
            None => std::env::current_exe()?.with_file_name("tamsin"),
        };
        ensure!(
            program.is_file(),
            "there is no {}; build it, or name one with --tamsin",
            program.display()
        );
        Ok(program)
    }
}
