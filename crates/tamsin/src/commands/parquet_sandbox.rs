//! `tamsin parquet-sandbox`.

/// Decode a Parquet body within tight limits. A site runs this before it reads one itself
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {}

pub fn run(Args {}: Args) -> anyhow::Result<()> {
    Ok(tamsin_api::parquet_sandbox()?)
}
