//! `tamsin synth`.

use std::fs::File;
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use rayon::prelude::*;
use tamsin_records::{Columns, CsvWriter, ParquetWriter, Record, Stay};
use tamsin_synth::{Ids, Population};
use tamsin_terminal::flags::PopulationArgs;

use crate::progress;

/// Make synthetic intensive-care records, one file for each hospital
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tamsin synth records --sites 40 --records 12M --held-out 10000"
)]
pub struct Args {
    /// A new or empty folder for site-1.parquet, site-2.parquet, ... and, with --linked, the master
    /// patient index in links.csv
    out: PathBuf,
    #[command(flatten)]
    population: PopulationArgs,
    /// Also write this many patients that no hospital has, to held-out.parquet
    #[arg(long, default_value_t = 0, value_name = "PATIENTS")]
    held_out: u32,
    /// The files' format
    #[arg(long, default_value = "parquet")]
    format: Format,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Parquet,
    Csv,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let out = args.out.display();
    std::fs::create_dir_all(&args.out).with_context(|| format!("cannot create {out}"))?;
    ensure!(
        args.out.read_dir()?.next().is_none(),
        "{out} is not empty; name a new folder"
    );

    let settings = args.population.settings();
    let population = Population::new(settings);
    let bar = progress::bar("records", Some(settings.records));
    let save = |name: &str, stays: &mut dyn Iterator<Item = Stay>| {
        write(&args.out.join(name), args.format, stays)
            .with_context(|| format!("cannot write {name} in {out}"))
    };
    (0..settings.hospitals)
        .into_par_iter()
        .with_max_len(1)
        .try_for_each(|hospital| {
            let mut stays = population
                .stays_at(hospital)
                .inspect(|stay| bar.inc(stay.rows.len() as u64));
            save(&format!("site-{}", hospital + 1), &mut stays)
        })?;
    if args.held_out > 0 {
        save(
            "held-out",
            &mut (0..args.held_out).map(|number| population.held_out(number)),
        )?;
    }
    if settings.ids == Ids::Local {
        File::create(args.out.join("links.csv"))
            .and_then(|file| population.write_index(BufWriter::new(file)))
            .with_context(|| format!("cannot write links.csv in {out}"))?;
    }
    bar.finish_and_clear();

    let (sites, records, patients) = (settings.hospitals, settings.records, population.patients());
    if args.json {
        println!(
            "{}",
            serde_json::json!({ "sites": sites, "records": records, "patients": patients })
        );
    } else {
        println!("Wrote {records} records of {patients} patients at {sites} hospitals to {out}.");
    }
    Ok(())
}

fn write(stem: &Path, format: Format, stays: impl Iterator<Item = Stay>) -> io::Result<()> {
    let create = |extension| File::create(stem.with_extension(extension)).map(BufWriter::new);
    match format {
        Format::Csv => {
            let mut writer = CsvWriter::new(create("csv")?, &Columns::default(), false)?;
            each_record(stays, |record| writer.write(record))?;
            writer.finish().map(drop)
        }
        Format::Parquet => {
            let mut writer = ParquetWriter::new(create("parquet")?)?;
            each_record(stays, |record| writer.write(record))?;
            writer.finish().map(drop)
        }
    }
}

fn each_record(
    mut stays: impl Iterator<Item = Stay>,
    mut write: impl FnMut(Record) -> io::Result<()>,
) -> io::Result<()> {
    stays.try_for_each(|stay| stay.records().try_for_each(&mut write))
}
