//! What programs print around a column of ids: row numbers beside it, and a header or a trailer
//! record at its ends. Taken for ids, these would erase nobody, or a stranger.

use tamsin_client::shapes::ListFault;

use super::value::looks_like_words;

/// The letters with which batch files begin their first and last records.
const RECORD_MARKS: [&str; 18] = [
    "hdr",
    "head",
    "header",
    "trl",
    "tlr",
    "trlr",
    "trailer",
    "ftr",
    "footer",
    "eof",
    "end",
    "total",
    "count",
    "records",
    "recordcount",
    "rows",
    "rowcount",
    "lines",
];

const ROW_NUMBER: &str = "the line may be several cells with spaces between them, such as a row \
    number and an id; save the list as CSV, and if the ids have these spaces, end each line with a \
    comma or write them as SYSTEM|VALUE";
const RECORD: &str = "this may be a header, a trailer or a count of rows; remove it, or write it as \
    SYSTEM|VALUE if it is an id";

/// An id's own first group may be 1 or 2, so fewer lines that count up prove nothing.
const COUNTED_LINES_MIN: u64 = 3;

/// Looks at each cell of a list's column of ids, in order.
#[derive(Default)]
pub struct Margins {
    count: u64,
    /// How many lines have begun with their own number, counted from 0 and counted from 1.
    numbered: [u64; 2],
    first_groups: FirstGroups,
    /// The first line, if it is a bare number that stands apart from the second.
    first_number: Option<(u64, u64)>,
    third_last: String,
    before_last: String,
    last: String,
    last_line: u64,
}

impl Margins {
    /// Takes the next `cell`. If it `is_whole_line`, no separator shows where its id begins.
    pub fn see(&mut self, line: u64, cell: &str, is_whole_line: bool, faults: &mut Vec<ListFault>) {
        if let Some((first, rest)) = cell.split_once(char::is_whitespace)
            && is_whole_line
            && !first.contains('|')
        {
            let digits = first.trim_matches(|c: char| c.is_ascii_punctuation());
            let number = digits.parse::<u64>().ok();
            for (start, lines) in (0..).zip(&mut self.numbered) {
                *lines += u64::from(number == Some(start + self.count));
            }
            // A number that is written in groups has one space between them, and no short first
            // group before a single long one.
            let is_one_long_word =
                !rest.contains(char::is_whitespace) && rest.len() >= digits.len();
            let is_bullet = digits.is_empty();
            if cell.starts_with(['(', '[']) && cell.ends_with([')', ']']) {
                return faults.push(ListFault::new(line, RECORD));
            } else if cell.contains("  ") || is_bullet {
                return faults.push(ListFault::new(line, ROW_NUMBER));
            } else if number.is_some() && is_one_long_word {
                self.first_groups.see(line, first);
            }
        }
        if self.count == 1 && is_record(&self.last, cell, 0) {
            add_once(ListFault::new(self.last_line, RECORD), faults);
        }
        if self.count == 2 && are_two_records(&self.before_last, &self.last, cell) {
            add_once(ListFault::new(self.last_line, RECORD), faults);
        }
        if self.count == 1 {
            self.first_number =
                lone_number(&self.last, cell).map(|number| (self.last_line, number));
        }
        self.count += 1;
        std::mem::swap(&mut self.third_last, &mut self.before_last);
        std::mem::swap(&mut self.before_last, &mut self.last);
        cell.clone_into(&mut self.last);
        self.last_line = line;
    }

    /// Judges the end of the list.
    pub fn finish(self, faults: &mut Vec<ListFault>) {
        let (last, above) = (&self.last, &self.before_last);
        let is_phrase = last.contains(char::is_whitespace) || !above.contains(char::is_alphabetic);
        let is_remark = is_phrase && looks_like_words(last) && !looks_like_words(above);
        let is_trailer = is_record(last, above, self.count)
            || (self.count > 2 && are_two_records(last, above, &self.third_last));
        if let Some(line) = self.line_of_bare_count() {
            add_once(ListFault::new(line, RECORD), faults);
        }
        if let Some(line) = self.first_groups.line_of_row_number() {
            add_once(ListFault::new(line, ROW_NUMBER), faults);
        } else if self.count > 1 && (is_remark || is_trailer) {
            add_once(ListFault::new(self.last_line, RECORD), faults);
        } else if self.count >= COUNTED_LINES_MIN && self.numbered.contains(&self.count) {
            add_once(ListFault::new(self.last_line, ROW_NUMBER), faults);
        }
    }

    /// The first or last line, if it has only the count of the lines.
    fn line_of_bare_count(&self) -> Option<u64> {
        let last = lone_number(&self.last, &self.before_last).filter(|_| self.count > 1);
        let mut ends =
            (last.map(|number| (self.last_line, number)).into_iter()).chain(self.first_number);
        let (line, _) = ends.find(|&(_, number)| number > 0 && counts(number, self.count))?;
        Some(line)
    }
}

/// The numbers that stand before one longer word. They are row numbers, or ids' first groups as in
/// `1237 010180`. Those all have one width, and do not rise from each line to the next.
#[derive(Default)]
struct FirstGroups {
    first_line: Option<u64>,
    last: String,
    has_odd_width: bool,
    has_fallen: bool,
}

impl FirstGroups {
    const DIGITS_MIN: usize = 3;

    fn see(&mut self, line: u64, group: &str) {
        let is_digits = group.bytes().all(|byte| byte.is_ascii_digit());
        self.has_odd_width |= !is_digits || group.len() < Self::DIGITS_MIN;
        if self.first_line.is_some() {
            self.has_odd_width |= group.len() != self.last.len();
            self.has_fallen |= group <= self.last.as_str();
        }
        self.first_line.get_or_insert(line);
        group.clone_into(&mut self.last);
    }

    fn line_of_row_number(&self) -> Option<u64> {
        self.first_line
            .filter(|_| self.has_odd_width || !self.has_fallen)
    }
}

/// The bare number in `cell`, unless its `neighbour` is so near that both are of one run of ids.
fn lone_number(cell: &str, neighbour: &str) -> Option<u64> {
    const NEAR: u64 = 20;
    let is_near = |number: &u64| {
        neighbour
            .parse()
            .is_ok_and(|other| number.abs_diff(other) <= NEAR)
    };
    cell.parse().ok().filter(|number| !is_near(number))
}

/// A record may count a list's `lines` with or without the header and the trailer.
fn counts(number: u64, lines: u64) -> bool {
    (lines.saturating_sub(2)..=lines).contains(&number)
}

/// Whether `cell` reads as a header or a trailer record, while its `neighbour` does not begin like it.
fn is_record(cell: &str, neighbour: &str, lines: u64) -> bool {
    let ((mark, rest), (other_mark, other_rest)) = (split_mark(cell), split_mark(neighbour));
    if cell.contains('|') || mark == other_mark {
        return false;
    }
    let digits = rest.trim_start_matches(|c: char| !c.is_alphanumeric());
    let number = digits.parse::<u64>().ok();
    let is_count = number.is_some_and(|count| counts(count, lines));
    match mark.as_str() {
        _ if rest.contains('=') && number.is_some() && !neighbour.contains('=') => true,
        "h" => number.is_some() && is_date(digits),
        "t" => is_count && digits.len() > 1,
        word if RECORD_MARKS.contains(&word) => {
            // `END4821` below `ABC1234` is an id, since its number is no count, date or filler, and
            // its letters may be a clinic's. No other mark is likely to be.
            let is_alike = (mark.len(), rest.len()) == (other_mark.len(), other_rest.len());
            let is_filler = digits.starts_with('0') || digits.bytes().all(|digit| digit == b'9');
            let is_short_number = number.is_some() && digits.len() < "YYMMDD".len();
            !(word == "end" && is_alike && is_short_number) || is_count || is_filler
        }
        _ => false,
    }
}

/// Whether the cell at one end of a list and the `inner` one beside it are the records of a file and of its
/// batch, unlike the `next`. Two ids in a row may well begin with `H`, `T` or `END`.
fn are_two_records(outer: &str, inner: &str, next: &str) -> bool {
    let (mark, _) = split_mark(outer);
    let is_mark = mark != "end" && RECORD_MARKS.contains(&mark.as_str());
    is_mark && mark == split_mark(inner).0 && is_record(outer, next, 0) && is_record(inner, next, 0)
}

/// The letters with which `cell` begins, in lower case, and what follows them.
fn split_mark(cell: &str) -> (String, &str) {
    let rest = cell.trim_start_matches(char::is_alphabetic);
    (cell[..cell.len() - rest.len()].to_lowercase(), rest)
}

/// Whether `digits` are a date of this century as YYYYMMDD, perhaps with a time of day.
fn is_date(digits: &str) -> bool {
    [8, 12, 14].contains(&digits.len())
        && digits.starts_with("20")
        && ("01"..="12").contains(&&digits[4..6])
        && ("01"..="31").contains(&&digits[6..8])
}

fn add_once(fault: ListFault, faults: &mut Vec<ListFault>) {
    if faults.iter().all(|known| known.line != fault.line) {
        faults.push(fault);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_refused(lines: &[&str]) -> bool {
        let (mut margins, mut faults) = (Margins::default(), Vec::new());
        for (line, cell) in (1..).zip(lines) {
            margins.see(line, cell, true, &mut faults);
        }
        margins.finish(&mut faults);
        !faults.is_empty()
    }

    #[test]
    fn a_bare_count_of_rows_is_no_patient() {
        assert!(is_refused(&["0100234", "0100567", "0100890", "0000003"]));
        assert!(is_refused(&["3", "0100234", "0100567", "0100890"]));
        assert!(is_refused(&["2", "0100234", "0100567", "2"]));
        assert!(is_refused(&["0100234", "1"]));
        assert!(!is_refused(&["0100234", "0100567", "0100890", "0000009"]));
        assert!(is_refused(&["0100234", "17", "0100890", "3"]));
        assert!(is_refused(&["A-1001", "site-2|1002", "2"]));
        assert!(!is_refused(&["1", "2", "3"]) && !is_refused(&["1"]));
    }

    #[test]
    fn ids_in_two_groups_are_told_from_row_numbers() {
        assert!(!is_refused(&["1237 010180", "4410 150362", "2051 301299"]));
        assert!(!is_refused(&["1237 010180", "1237 150362"]));
        assert!(is_refused(&["117 010180", "245 150362", "246 301299"]));
        assert!(is_refused(&["1237 010180", "441 150362"]));
        assert!(is_refused(&["17 010180", "12 150362"]));
    }
}
