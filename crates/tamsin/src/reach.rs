//! Whom a list of patients finds, in words.

use anyhow::Result;
use tamsin_client::shapes::{ChosenDraft, ListReach};
use tamsin_client::{Client, retry};

use crate::target::PATIENCE;

/// How many of `count` ids, which `noun` names, are held, and each hospital's share.
pub fn summary(reach: &ListReach, count: u64, noun: &str) -> String {
    let mut text = format!("Held by a hospital: {} of the {count} {noun}.", reach.held);
    if reach.known > 0 {
        text += &format!(
            " Erased already, or on a chart that is in doubt: {} more.",
            reach.known
        );
    }
    std::iter::once(text)
        .chain(reach.share_lines())
        .collect::<Vec<_>>()
        .join("\n")
}

/// What somebody must not miss before they send the list.
pub fn warning(reach: &ListReach) -> Option<String> {
    let large = "WARNING: this list may erase over a quarter of a hospital's patients. Check that it names \
                 those who have opted out, and not those who have not.";
    let unmatched = reach
        .trouble
        .as_ref()
        .map(|trouble| format!("TROUBLE: {trouble}."));
    unmatched.or(reach.is_large.then(|| large.into()))
}

/// Why a command that has sent the list needs a person, if it matched nobody.
pub fn trouble(reach: &ListReach) -> Option<String> {
    let advice = "Mend the list and send it again, or pass --allow-unmatched if its ids are right";
    reach
        .trouble
        .as_ref()
        .map(|trouble| format!("{trouble}. {advice}"))
}

/// The same for the first of these drafts that is such a list. It must be asked before they are approved.
pub async fn trouble_of_drafts(site: &Client, chosen: &[ChosenDraft]) -> Result<Option<String>> {
    for ChosenDraft { id, .. } in chosen.iter().filter(|it| !it.id.starts_with("link-")) {
        let draft = match retry(PATIENCE, || site.draft(id)).await {
            // It is decided already, which the approval will report.
            Err(error) if error.status() == Some(404) => continue,
            draft => draft?,
        };
        let reach = draft.reach.filter(|_| draft.named > 1);
        if let Some(trouble) = reach.as_ref().and_then(trouble) {
            return Ok(Some(format!("draft {id} was approved, but {trouble}")));
        }
    }
    Ok(None)
}
