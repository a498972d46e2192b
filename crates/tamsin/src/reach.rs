//! Whom a list of patients finds, in words.

use tamsin_client::shapes::ListReach;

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
