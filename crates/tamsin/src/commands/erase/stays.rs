//! `tamsin erase --stay` and `--stays`.

use anyhow::{Context, Result, bail, ensure};
use tamsin_client::shapes::{EraseStays, State, StayName, StaysPreview};
use tamsin_client::{Client, retry};

use super::{Args, Submitted, follow, submit, waits_for_approval};
use crate::ids::{contents, own_stays};
use crate::target::PATIENCE;

pub async fn run(args: &Args) -> Result<()> {
    let site = args.target.named_site("whose stays these are")?;
    let mut request = EraseStays {
        stays: names(args, &site).await.context("nothing was erased")?,
        reference: args.reference.clone(),
        draft_only: false,
    };
    if args.dry_run || (crate::prompt::is_interactive() && !args.yes) {
        let found = retry(PATIENCE, || site.preview_stays(&request)).await?;
        match (args.dry_run, args.json) {
            (true, true) => println!("{}", serde_json::to_string(&found)?),
            (true, false) => println!("{}", describe(&request.stays, &found)),
            (false, _) => crate::prompt::show(&describe(&request.stays, &found))?,
        }
        if args.dry_run {
            return Ok(());
        }
        crate::prompt::confirm("This cannot be undone. The patients' other stays remain.")?;
        request.draft_only = found.needs_approval;
    }
    match submit(0, || site.erase_stays(&request, State::Accepted)).await? {
        Submitted::Accepted(receipts) => follow(&site, &receipts, None, args).await,
        Submitted::Draft(draft) => Err(waits_for_approval(&[draft], request.stays.len(), args)),
    }
}

async fn names(args: &Args, site: &Client) -> Result<Vec<StayName>> {
    let name = |[patient_id, encounter_id]: [String; 2]| StayName {
        patient_id,
        encounter_id,
    };
    if let Some(path) = &args.stays {
        let bytes = contents(path).with_context(|| format!("cannot read {}", path.display()))?;
        let stays = own_stays(site, path, &bytes, &[], &args.list.ignored).await?;
        ensure!(!stays.is_empty(), "{} lists no stay", path.display());
        return Ok(stays
            .into_iter()
            .map(|stay| name([stay.patient, stay.encounter]))
            .collect());
    }
    let [patient] = &args.patients[..] else {
        bail!("--stay goes with exactly one patient; list the stays of several with --stays");
    };
    let encounters = args.stay.iter().cloned();
    Ok(encounters
        .map(|encounter| name([patient.clone(), encounter]))
        .collect())
}

fn describe(names: &[StayName], found: &StaysPreview) -> String {
    let mut lines = Vec::new();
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
        lines.push(format!("{patient}, stay {encounter}  {finding}"));
    }
    if found.needs_approval {
        lines.push("So many need a second person: the list would become a draft.".into());
    }
    lines.join("\n")
}
