//! Names the rows of the user's files that a site's replies speak of, since the site counts by request.

use std::path::{Path, PathBuf};

use tamsin_client::shapes::RecordsReply;

const PLACES_SHOWN: usize = 20;

/// Records are numbered from 0, through all the files that go to one site.
#[derive(Default)]
pub struct Remarks {
    /// Each file, and the number of its first record.
    files: Vec<(PathBuf, u64)>,
    records_read: u64,
    /// How many records the earlier requests had.
    records_sent: u64,
    /// The number of the first record of each stay of which the site left something out.
    left_out: Vec<u64>,
    /// The same for each stay that the site also has under another patient.
    duplicated: Vec<u64>,
    /// The same for each stay that it has refused, because another patient has that encounter.
    under_another_patient: Vec<u64>,
    /// Whether a correction was left out only because it states no time.
    needs_as_of: bool,
}

impl Remarks {
    pub fn begin_file(&mut self, file: &Path) {
        self.files.push((file.to_owned(), self.records_read));
    }

    pub fn count_record(&mut self) {
        self.records_read += 1;
    }

    /// Takes the reply to the request that had all the records which were counted since the last.
    pub fn end_request(&mut self, reply: &RecordsReply) {
        let number = |row: &u64| self.records_sent + row.saturating_sub(1);
        let refused = &reply.under_another_patient;
        let left_out = reply.stays_left_out.iter();
        let outdated = left_out.filter(|row| refused.binary_search(row).is_err());
        self.left_out.extend(outdated.map(number));
        self.under_another_patient
            .extend(refused.iter().map(number));
        self.duplicated
            .extend(reply.stays_duplicated.iter().map(number));
        self.needs_as_of |= !reply.stays_needing_as_of.is_empty();
        self.records_sent = self.records_read;
    }

    pub fn has_duplicates(&self) -> bool {
        !self.duplicated.is_empty() || !self.under_another_patient.is_empty()
    }

    pub fn needs_as_of(&self) -> bool {
        self.needs_as_of
    }

    /// What to tell the user.
    pub fn messages(&self) -> Vec<String> {
        let left_out = format!(
            "Records or dates of admission of {} stays were NOT stored, because the site has ones \
             that may be newer: a load with a time has sent them, or another load has removed or \
             corrected them. If yours are newer, load them again with --as-of and the time at which \
             they were extracted.",
            self.left_out.len()
        );
        let duplicated = describe_duplicates(self.duplicated.len());
        let refused = format!(
            "{} stays were NOT stored, because ANOTHER PATIENT HAS THEIR ENCOUNTER ID. If a stay has \
             moved to its right patient, have the old copy erased with `tamsin erase SITE \
             WRONG-PATIENT --stay ID`, and load it again. If two patients may share an id, take \
             unique_encounter_ids out of site.toml.",
            self.under_another_patient.len()
        );
        let kinds = [
            (left_out, &self.left_out),
            (duplicated, &self.duplicated),
            (refused, &self.under_another_patient),
        ];
        let found = kinds.into_iter().filter(|(_, stays)| !stays.is_empty());
        found
            .map(|(text, stays)| text + &self.places(stays))
            .collect()
    }

    fn places(&self, stays: &[u64]) -> String {
        let mut text = " The stays begin at:".to_owned();
        for &record in stays.iter().take(PLACES_SHOWN) {
            if let Some((file, first)) = self.files.iter().rfind(|(_, first)| *first <= record) {
                text += &format!("\n  {}, row {}", file.display(), record - first + 1);
            }
        }
        if stays.len() > PLACES_SHOWN {
            text += "\n  and others";
        }
        text
    }
}

/// Says that so many stays have come under two patients.
pub fn describe_duplicates(count: usize) -> String {
    format!(
        "{count} stays are ALSO STORED UNDER ANOTHER PATIENT, with the same encounter id. Erasing one \
         patient leaves the other's copy. Remove the wrong one: see \"One stay under two patients\" in \
         the reference on records."
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_counted_by_file_although_requests_span_files() {
        let mut remarks = Remarks::default();
        remarks.begin_file(Path::new("a.csv"));
        (0..3).for_each(|_| remarks.count_record());
        remarks.end_request(&RecordsReply::default());
        assert!(remarks.messages().is_empty());
        remarks.count_record();
        remarks.begin_file(Path::new("b.csv"));
        (0..2).for_each(|_| remarks.count_record());
        remarks.end_request(&RecordsReply {
            stays_left_out: vec![1, 3],
            ..RecordsReply::default()
        });
        let message = remarks.messages().concat();
        assert!(
            message.ends_with("\n  a.csv, row 4\n  b.csv, row 2"),
            "{message}"
        );
    }
}
