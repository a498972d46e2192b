//! `tamsin erase --stay` and `--stays`.

use std::fs::File;

use anyhow::{Context, Result, bail, ensure};
use tamsin_client::retry;
use tamsin_client::shapes::{EraseStays, State, StayName, StaysPreview};
use tamsin_records::table::read_columns;

use super::{Args, follow, waits_for_approval};
use crate::target::PATIENCE;

pub async fn run(args: &Args) -> Result<()> {
    let site = args.target.named_site("whose stays these are")?;
    let request = EraseStays {
        stays: names(args).context("nothing was erased")?,
        reference: args.reference.clone(),
    };
    if args.dry_run || (crate::prompt::is_interactive() && !args.yes) {
        let found = retry(PATIENCE, || site.preview_stays(&request)).await?;
        match args.dry_run && args.json {
            true => println!("{}", serde_json::to_string(&found)?),
            false => print(&request.stays, &found),
        }
        if args.dry_run {
            return Ok(());
        }
        crate::prompt::confirm("This cannot be undone. The patients' other stays remain.")?;
    }
    let receipts = match retry(PATIENCE, || site.erase_stays(&request, State::Accepted)).await {
        Ok(receipts) => receipts,
        Err(error) => match error.draft() {
            Some(draft) => {
                return Err(waits_for_approval(
                    &[draft.to_owned()],
                    request.stays.len(),
                    args,
                ));
            }
            None => return Err(error.into()),
        },
    };
    let ids = Vec::from_iter(receipts.iter().map(|receipt| receipt.id));
    follow(&site, &ids, args).await
}

fn names(args: &Args) -> Result<Vec<StayName>> {
    let name = |[patient_id, encounter_id]: [String; 2]| StayName {
        patient_id,
        encounter_id,
    };
    if let Some(path) = &args.stays {
        let read = || {
            anyhow::Ok(read_columns(
                File::open(path)?,
                ["patient_id", "encounter_id"],
            )?)
        };
        let rows = read().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(!rows.is_empty(), "{} lists no stay", path.display());
        return Ok(rows.into_iter().map(|(_, cells)| name(cells)).collect());
    }
    let [patient] = &args.patients[..] else {
        bail!("--stay goes with exactly one patient; list the stays of several with --stays");
    };
    let encounters = args.stay.iter().cloned();
    Ok(encounters
        .map(|encounter| name([patient.clone(), encounter]))
        .collect())
}

fn print(names: &[StayName], found: &StaysPreview) {
    for (name, stay) in names.iter().zip(&found.stays) {
        let finding = match &stay.admission_date {
            _ if stay.already_requested => "already requested".into(),
            Some(date) => format!("found (records: {}, admitted on {date})", stay.records),
            None => format!("found (records: {})", stay.records),
        };
        let (patient, encounter) = (
            name.patient_id.escape_debug(),
            name.encounter_id.escape_debug(),
        );
        println!("{patient}, stay {encounter}  {finding}");
    }
    if found.needs_approval {
        println!("So many need a second person: the list would become a draft.");
    }
}
