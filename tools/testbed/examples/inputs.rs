//! Writes the learners' inputs for each record of a file to standard output, for other learners to
//! use.
//!
//! The first line has their names. Then come little-endian 32-bit floats, record by record in the
//! file's order.

use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result};
use tamsin_learn::features::{DEFAULT_FEATURES, Features};
use tamsin_records::{Labels, read_file};

fn main() -> Result<()> {
    let path = PathBuf::from(
        std::env::args_os()
            .nth(1)
            .context("usage: inputs RECORDS")?,
    );
    let features = Features::parse(DEFAULT_FEATURES)?;
    let mut hours = Vec::new();
    let batch = read_file(&path, Labels::Optional)?;
    let order = batch.in_row_order(batch.stays.iter().map(|stay| {
        let first = hours.len();
        features.each(&stay.rows, |_, inputs| hours.push(inputs.to_vec()));
        (first..hours.len()).collect()
    }));
    let mut out = BufWriter::new(stdout().lock());
    writeln!(out, "{}", features.names().collect::<Vec<_>>().join(","))?;
    for input in order.into_iter().flat_map(|hour| &hours[hour]) {
        out.write_all(&input.to_le_bytes())?;
    }
    Ok(out.flush()?)
}
