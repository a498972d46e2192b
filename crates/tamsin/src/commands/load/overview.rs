//! Looks at a load as a whole before any of it is sent.

use anyhow::{Result, bail};
use tamsin_records::{Census, Columns};

#[derive(clap::Args)]
#[group(id = "overview")]
pub struct Args {
    /// Load although the records as a whole are grossly implausible, as with labels that are all 0 or
    /// temperatures in Fahrenheit [default: refuse to load]
    // Off by default. It lets through an honest load that is lopsided, such as a correction of the
    // septic stays alone. It is off because one hospital's wrong labels move the risks at all the
    // others. Turn it on for one load that you have checked. See journal/decisions/a-load-as-a-whole.md.
    #[arg(long)]
    accept_implausible: bool,
}

impl Args {
    /// Shows what is about to be sent, and refuses if any site's part of it is implausible.
    pub fn examine(&self, parts: &[(&str, Census)], columns: &Columns) -> Result<()> {
        let (mut total, mut findings) = (Census::default(), String::new());
        for (site, census) in parts {
            total.add(census);
            for finding in census.findings() {
                findings += &match parts.len() {
                    1 => format!("\n  {}", finding.detail),
                    _ => format!("\n  {site}: {}", finding.detail),
                };
            }
        }
        eprint!("{}", describe(&total, columns));
        if findings.is_empty() {
            return Ok(());
        }
        if !self.accept_implausible {
            bail!(
                "these records are implausible as a whole, and would move the risks at every \
                 hospital:{findings}\nMend the export. If the records are right as they are, pass \
                 --accept-implausible"
            );
        }
        eprintln!("Loading these records although they are implausible:{findings}");
        Ok(())
    }
}

fn describe(census: &Census, columns: &Columns) -> String {
    let Census {
        rows,
        stays,
        septic_stays,
        unmeasured_stays,
        ..
    } = *census;
    if stays == 0 {
        return "Read no records.\n".into();
    }
    let percent = |part: u64| 100.0 * part as f64 / stays as f64;
    let mut text = format!(
        "Read {rows} records of {stays} stays, of which {septic_stays} are septic ({:.1}%).\n",
        percent(septic_stays)
    );
    let (mut absent, mut sparse, mut impossible) = (Vec::new(), Vec::new(), Vec::new());
    for (column, counts) in columns.measurements().zip(&census.columns) {
        if counts.stays == 0 {
            absent.push(column.to_string());
        } else if 2 * counts.stays < stays {
            sparse.push(format!(
                "{column} {}%",
                percent(stays - counts.stays).floor()
            ));
        }
        if counts.impossible > 0 {
            impossible.push(format!(
                "{column} {} of {}",
                counts.impossible, counts.values
            ));
        }
    }
    if unmeasured_stays > 0 {
        text += &format!("  Stays with no measurement: {unmeasured_stays}\n");
    }
    for (title, items) in [
        ("Missing from every stay", absent),
        ("Missing from most stays", sparse),
        ("Values out of range", impossible),
    ] {
        if !items.is_empty() {
            text += &format!("  {title}: {}\n", items.join(", "));
        }
    }
    text
}
