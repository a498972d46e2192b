//! The letter that tells a patient, in plain words, what has become of a request to erase them.
//!
//! Each sentence rests on one fact of the erasure, and claims nothing beyond it. So any mix of them is true.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use itertools::Itertools;
use maud::{DOCTYPE, PreEscaped, html};
use tamsin_client::shapes::{Addendum, Erasure, Outcome, Timestamp};
use tamsin_protocol::{HospitalName, SiteId};

/// A short letter names no more hospitals that a request waits for. A lost ledger can make that all of them.
const AWAITED_NAMED_MAX: usize = 5;

/// What a letter is written from.
pub struct LetterFacts<'a> {
    /// The erasure, as this site shows it.
    pub erasure: &'a Erasure,
    /// The holders that its certificate names, once it has one.
    pub holders: &'a [String],
    /// Whether that certificate says that the ledger lost entries, and so may have forgotten a holder.
    pub is_recovered: bool,
    /// The hospital that writes.
    pub sender: SiteId,
    /// What people call those hospitals that have a name.
    pub names: &'a BTreeMap<SiteId, HospitalName>,
    /// The letter's own date.
    pub now: Timestamp,
}

/// A letter, before it is laid out. It has no name or address, since a site keeps neither.
pub struct Letter {
    title: &'static str,
    particulars: Vec<(&'static str, String)>,
    paragraphs: Vec<String>,
    footnote: String,
}

impl Letter {
    /// As plain text, with a line for each paragraph, to put on a hospital's own paper.
    pub fn to_text(&self) -> String {
        let particulars = self.particulars.iter();
        let mut particulars = particulars.map(|(label, text)| format!("{label}: {text}"));
        let (particulars, body) = (particulars.join("\n"), self.paragraphs.join("\n\n"));
        format!(
            "{}\n\n{particulars}\n\n{body}\n\n{}\n",
            self.title, self.footnote
        )
    }

    /// As a page to print, which has this style sheet and needs no other file.
    pub fn to_html(&self, style: &'static str) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    title { (self.title) }
                    style { (PreEscaped(style)) }
                }
                body.letter {
                    header { h1 { (self.title) } }
                    dl {
                        dt { "To" } dd.blank {}
                        @for (label, text) in &self.particulars { dt { (label) } dd { (text) } }
                    }
                    @for paragraph in &self.paragraphs { p { (paragraph) } }
                    footer { (self.footnote) }
                }
            }
        };
        page.into_string()
    }
}

impl LetterFacts<'_> {
    /// Writes the letter.
    pub fn letter(&self) -> Letter {
        let erasure = self.erasure;
        let sender = self.name_of(&self.sender.to_string());
        let mut particulars = vec![("From", sender.clone()), ("Date", self.now.day_in_words())];
        let later = erasure.later_requests.iter();
        let later = later.filter_map(|request| request.reference.as_ref());
        let references = erasure.reference.iter().chain(later).unique().join(", ");
        particulars.extend((!references.is_empty()).then_some(("Our reference", references)));

        let mut paragraphs = vec![format!(
            "Our hospital shares a computer model with other hospitals. It learns from patients' \
             records to warn staff of sepsis. On {} a request was entered to remove {} from it.",
            erasure.accepted_at.day_in_words(),
            match erasure.is_stay {
                true => "the records of one of your hospital stays",
                false => "your records",
            }
        )];
        paragraphs.push(match erasure.completed_at {
            Some(completed_at) => self.result(&completed_at.day_in_words()),
            None => self.progress(),
        });
        paragraphs.extend(erasure.addenda.iter().map(|late| self.addendum(late)));
        paragraphs.extend(self.reservations());
        paragraphs.push(self.future().into());
        paragraphs.push(format!(
            "This concerns only the copies that were kept for the model. Your medical record and \
             the hospitals' backups are not changed, and staff can still use the model in your care. \
             If you have a question or a complaint, please contact the privacy office of {sender}."
        ));
        Letter {
            title: self.title(),
            particulars,
            paragraphs,
            footnote: format!(
                "Request number {}. Dates are in universal time (UTC). Once a request is finished, \
                 the privacy office can give you a certificate that an expert can check.",
                erasure.id
            ),
        }
    }

    fn title(&self) -> &'static str {
        let erasure = self.erasure;
        let is_finished = erasure.completed_at.is_some()
            && erasure.drafts.is_empty()
            && erasure.unfinished.is_empty()
            && erasure
                .addenda
                .iter()
                .all(|late| late.completed_at.is_some());
        if !is_finished {
            "The removal of your records is not finished yet"
        } else if erasure.outcome == Some(Outcome::NotFound) && erasure.addenda.is_empty() {
            "We found no records to remove"
        } else if erasure.is_stay {
            "One hospital stay has been removed from the sepsis model"
        } else {
            "Your records have been removed from the sepsis model"
        }
    }

    /// The records that the request itself reaches, which may be none.
    fn records(&self) -> &'static str {
        match self.erasure.is_stay {
            true => "records of that stay",
            false if self.erasure.identifiers > 1 => {
                "records under the patient numbers in this request"
            }
            false => "records under the patient number in this request",
        }
    }

    fn result(&self, day: &str) -> String {
        let records = self.records();
        if self.erasure.outcome == Some(Outcome::NotFound) {
            format!(
                "We found no {records} when it was closed on {day}, so nothing was deleted then. If \
                 you were treated under another number, please tell us."
            )
        } else if !self.holders.is_empty() {
            format!(
                "By {day}, {} had deleted the {records}, and the model had been rebuilt as if it had \
                 never seen them.",
                self.names_of(self.holders)
            )
        } else if self.is_recovered {
            format!("Records of yours were found, and this request was closed on {day}.")
        } else {
            format!(
                "This request was closed on {day}. Your records were found under another patient \
                 number, whose removal has a letter of its own."
            )
        }
    }

    fn progress(&self) -> String {
        let (erasure, records) = (self.erasure, self.records());
        let mut text = match erasure.fenced_at {
            Some(fenced_at) => format!(
                "Since {}, the model's warnings have made no use of any {records}.",
                fenced_at.day_in_words()
            ),
            None => format!("The model may still make use of {records}."),
        };
        if let Some(purged_at) = erasure.purged_at {
            text += &format!(
                " Any that were found had been deleted by {}, and the model has yet to be rebuilt.",
                purged_at.day_in_words()
            );
        }
        match erasure.waiting_for.len() {
            0 => {}
            1..=AWAITED_NAMED_MAX => {
                text += &format!(
                    " We are waiting for {}.",
                    self.names_of(&erasure.waiting_for)
                );
            }
            many => text += &format!(" We are waiting for {many} hospitals."),
        }
        let due = erasure.due_at.day_in_words();
        match self.now < erasure.due_at {
            true => format!("{text} The work is due by {due}."),
            false => format!("{text} The work was due by {due}, and is late."),
        }
    }

    fn addendum(&self, addendum: &Addendum) -> String {
        let progress = match addendum.completed_at {
            Some(completed_at) => format!(
                "By {} it had deleted them, and the model had been rebuilt without them.",
                completed_at.day_in_words()
            ),
            None => format!(
                "It has not finished removing them from the model. The deadline for that is {}.",
                addendum.due_at.day_in_words()
            ),
        };
        format!(
            "Later, on {}, it turned out that {} held records that this request covers. {progress}",
            addendum.accepted_at.day_in_words(),
            self.name_of(&addendum.site)
        )
    }

    fn reservations(&self) -> Vec<String> {
        let (erasure, mut paragraphs) = (self.erasure, Vec::new());
        if !erasure.drafts.is_empty() {
            paragraphs.push(
                "Another patient number may also be yours. Any records under it have not been deleted, \
                 because a member of staff must first check that it is yours."
                    .into(),
            );
        }
        if !erasure.unfinished.is_empty() {
            paragraphs.push(
                "You also have another patient number. Any records under it are still being removed."
                    .into(),
            );
        }
        if self.is_recovered {
            paragraphs.push(
                "A computer failure destroyed some of our notes on this request, so we may be unable \
                 to name a hospital that once held records of yours."
                    .into(),
            );
        }
        if !erasure.unsure_sites.is_empty() {
            paragraphs.push(format!(
                "At that time {} had lost some records, and could not say whether yours were among \
                 them. If yours come back from a backup, they will be removed then.",
                self.names_of(&erasure.unsure_sites)
            ));
        }
        paragraphs
    }

    fn future(&self) -> &'static str {
        match self.erasure.is_stay {
            true => {
                "We keep a note of this request, so that the stay is not added again under your \
                 patient number. This request does not affect your other stays."
            }
            false => {
                "We keep a note of this request, with the patient number in coded form, so that no \
                 records under it are ever added to the model."
            }
        }
    }

    fn name_of(&self, code: &str) -> String {
        let name = code.parse().ok().and_then(|site| self.names.get(&site));
        name.map_or_else(
            || format!("the hospital with the code {code}"),
            ToString::to_string,
        )
    }

    /// Such as "A, B and C".
    fn names_of(&self, codes: &[String]) -> String {
        let mut names = Vec::from_iter(codes.iter().map(|code| self.name_of(code)));
        let last = names.pop().unwrap_or_default();
        match names.is_empty() {
            true => last,
            false => format!("{} and {last}", names.join(", ")),
        }
    }
}
