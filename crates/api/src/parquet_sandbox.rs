//! Decodes a Parquet body in a sandbox process before the site itself does.
//!
//! A few bytes can make the Parquet library ask for gigabytes or recurse off its stack. Either ends
//! the process, and neither can be caught. Decoding is deterministic, so what the sandbox
//! survives within tight limits, the site survives too.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rustix::process::{Resource, Rlimit, setrlimit};
use tamsin_records::Columns;

use crate::problem::{Refusal, Result};

/// The hidden subcommand that runs [`parquet_sandbox`].
const SUBCOMMAND: &str = "parquet-sandbox";

const MEMORY_BYTES: u64 = 512 << 20;
const PROCESSOR_SECONDS: u64 = 60;
/// A quarter of what the site's own threads have.
const STACK_BYTES: usize = 512 << 10;

/// Whether `body` is safe to decode in this process. It may still be malformed.
pub(crate) fn check(body: &[u8], columns: &Columns) -> Result<()> {
    let try_parsing = || {
        let mut command = Command::new(this_program()?);
        let mut sandbox = command
            .arg(SUBCOMMAND)
            // It would otherwise stop at a further column, and let the rest pass untried.
            .args(columns.further())
            .stdin(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?;
        // Writing fails only if the sandbox has ended, and then its status tells.
        _ = sandbox.stdin.take().map(|mut input| input.write_all(body));
        sandbox.wait()
    };
    match try_parsing() {
        Ok(status) if status.success() => Ok(()),
        Ok(_) => Err(Refusal::Invalid(
            "the Parquet file is damaged, or takes too much memory to read; write it with \
             smaller pages"
                .into(),
        )),
        Err(error) => {
            tracing::warn!(%error, "cannot start a process to try a Parquet body");
            Err(Refusal::Overloaded)
        }
    }
}

/// On Linux this is the very code that is running, even after an upgrade has replaced the file.
fn this_program() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") {
        Ok("/proc/self/exe".into())
    } else {
        std::env::current_exe()
    }
}

/// The sandbox's side: limits this process for good, and decodes its standard input.
pub fn parquet_sandbox(columns: Columns) -> io::Result<()> {
    for (resource, most) in [
        (Resource::Data, MEMORY_BYTES),
        (Resource::Cpu, PROCESSOR_SECONDS),
    ] {
        // It fails if the operator's limit is lower already.
        _ = setrlimit(
            resource,
            Rlimit {
                current: Some(most),
                maximum: Some(most),
            },
        );
    }
    let mut body = Vec::new();
    io::stdin().read_to_end(&mut body)?;
    let decoder = std::thread::Builder::new().stack_size(STACK_BYTES);
    let decoding =
        decoder.spawn(move || tamsin_records::rehearse_parquet(body.into(), &columns))?;
    decoding
        .join()
        .map_err(|_| io::Error::other("the decoder panicked"))
}
