//! `tamsin parquet-sandbox`.

/// Decode a Parquet body within tight limits. A site runs this before it reads one itself
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// The federation's further columns
    further: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let columns = tamsin_records::Columns::with_further(&args.further)?;
    Ok(tamsin_api::parquet_sandbox(columns)?)
}
