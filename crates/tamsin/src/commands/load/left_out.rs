//! Names the rows of the user's files that a site left out, since the site counts by request.

use std::path::{Path, PathBuf};

const PLACES_SHOWN: usize = 20;

/// Records are numbered from 0, through all the files that go to one site.
#[derive(Default)]
pub struct LeftOut {
    /// Each file, and the number of its first record.
    files: Vec<(PathBuf, u64)>,
    records_read: u64,
    /// How many records the earlier requests had.
    records_sent: u64,
    /// The number of the first record of each stay of which the site left something out.
    stays: Vec<u64>,
}

impl LeftOut {
    pub fn begin_file(&mut self, file: &Path) {
        self.files.push((file.to_owned(), self.records_read));
    }

    pub fn count_record(&mut self) {
        self.records_read += 1;
    }

    /// Takes the reply to the request that had all the records which were counted since the last.
    pub fn end_request(&mut self, first_rows: &[u64]) {
        let number = |row: &u64| self.records_sent + row.saturating_sub(1);
        self.stays.extend(first_rows.iter().map(number));
        self.records_sent = self.records_read;
    }

    /// What to tell the user, if anything was left out.
    pub fn message(&self) -> Option<String> {
        if self.stays.is_empty() {
            return None;
        }
        let mut message = format!(
            "Records of {} stays were NOT stored, because the site has newer ones, or a load of \
             whole stays has removed or corrected them. If yours are newer, give their time with \
             --as-of. The stays begin at:",
            self.stays.len()
        );
        for &record in self.stays.iter().take(PLACES_SHOWN) {
            let (file, first) = self.files.iter().rfind(|(_, first)| *first <= record)?;
            message += &format!("\n  {}, row {}", file.display(), record - first + 1);
        }
        if self.stays.len() > PLACES_SHOWN {
            message += "\n  and others";
        }
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_counted_by_file_although_requests_span_files() {
        let mut left_out = LeftOut::default();
        left_out.begin_file(Path::new("a.csv"));
        (0..3).for_each(|_| left_out.count_record());
        left_out.end_request(&[]);
        assert_eq!(left_out.message(), None);
        left_out.count_record();
        left_out.begin_file(Path::new("b.csv"));
        (0..2).for_each(|_| left_out.count_record());
        left_out.end_request(&[1, 3]);
        let message = left_out.message().unwrap();
        assert!(
            message.ends_with("\n  a.csv, row 4\n  b.csv, row 2"),
            "{message}"
        );
    }
}
