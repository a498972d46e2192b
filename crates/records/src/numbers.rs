//! Numbers as programs write them in text: with a decimal point or comma, as `TRUE`, or as `NA`.

use crate::column::has_line_end;
use crate::{Column, Error, Fault, Row, Schema, is_null_marker};

/// How [`Row::WITHDRAWN`] is written.
pub(crate) const WITHDRAWN: &[u8] = b"withdrawn";

/// Reads the numbers of one file.
///
/// `1,250` and `1.250` may each be a fraction or over a thousand. Both are read as fractions, and
/// [`finish`](Self::finish) refuses the file unless the rest of it bears that out.
#[derive(Default)]
pub(crate) struct Numbers {
    point: Mark,
    comma: Mark,
}

/// How a file has used a point or a comma.
#[derive(Default)]
struct Mark {
    /// Whether it has stood where it cannot set off thousands, as in `37,5`.
    is_decimal: bool,
    /// The first row and column in which it may set off thousands.
    doubt: Option<(u64, Column)>,
}

impl Mark {
    fn see(&mut self, mark: char, text: &str, place: (u64, Column)) {
        let Some((whole, fraction)) = text.trim_start_matches(['-', '+']).split_once(mark) else {
            return;
        };
        let may_be_thousands = (1..=3).contains(&whole.len())
            && !whole.starts_with('0')
            && fraction.len() == 3
            && fraction.bytes().all(|byte| byte.is_ascii_digit());
        match may_be_thousands {
            true => _ = self.doubt.get_or_insert(place),
            false => self.is_decimal = true,
        }
    }
}

impl Numbers {
    /// Checks a `cell` of the row with this `number`, and puts it in `row`.
    #[inline]
    pub fn store(
        &mut self,
        cell: &[u8],
        number: u64,
        column: Column,
        schema: &Schema,
        row: &mut Row,
    ) -> Result<(), Fault> {
        if cell.is_empty() {
            return column.store(Some(f64::NAN), schema.labels, row);
        }
        if let Ok(text) = str::from_utf8(cell.trim_ascii())
            && let Ok(value) = text.parse()
        {
            if !self.point.is_decimal {
                self.point.see('.', text, (number, column));
            }
            return column.store(Some(value), schema.labels, row);
        }
        self.store_unusual(cell, number, column, schema, row)
    }

    fn store_unusual(
        &mut self,
        cell: &[u8],
        number: u64,
        column: Column,
        schema: &Schema,
        row: &mut Row,
    ) -> Result<(), Fault> {
        if let Some(index) = column
            .index()
            .filter(|_| schema.whole_stays && cell == WITHDRAWN)
        {
            row.values[index] = Row::WITHDRAWN;
            return Ok(());
        } else if has_line_end(cell) {
            return Err(Fault::LineEnd);
        }
        let text = String::from_utf8_lossy(cell);
        let text = text.trim();
        let value = if text.is_empty() || is_null_marker(text) {
            Some(f64::NAN)
        } else if let Some(truth) = truth(text, column) {
            Some(truth.into())
        } else {
            let text = text.replace('−', "-");
            let value = text.replace(',', ".").parse().ok();
            if value.is_some() {
                self.comma.see(',', &text, (number, column));
                self.point.see('.', &text, (number, column));
            }
            value
        };
        column
            .store(value, schema.labels, row)
            .map_err(|fault| match fault {
                Fault::NotNumber if text.starts_with('#') => Fault::SpreadsheetError,
                Fault::NotNumber if text.contains(char::is_numeric) => Fault::NotPlainNumber,
                other => other,
            })
    }

    /// Refuses a number that may have been misread. Where no other number shows the decimal mark, a
    /// file with semicolons is taken to have commas, and any other to have points.
    pub fn finish(self, separator: u8) -> Result<(), Error> {
        let Self { point, comma } = self;
        let has_semicolons = separator == b';';
        let is_point_clear = point.is_decimal || !(comma.is_decimal || has_semicolons);
        let is_comma_clear = !point.is_decimal && (comma.is_decimal || has_semicolons);
        let point_doubt = point.doubt.filter(|_| !is_point_clear);
        match point_doubt.or(comma.doubt.filter(|_| !is_comma_clear)) {
            Some((row, column)) => Err(Fault::MayBeThousands.at(row, column)),
            None => Ok(()),
        }
    }
}

/// Reads `TRUE`, or PostgreSQL's `t`, in a column that can be a yes or a no.
fn truth(text: &str, column: Column) -> Option<bool> {
    let spellings: &[_] = match (column, column.name()) {
        (Column::Label | Column::Further(..), _) | (_, "Unit1" | "Unit2") => {
            &[("true", true), ("false", false), ("t", true), ("f", false)]
        }
        // Here `F` would be a sex.
        (_, "Gender") => &[("true", true), ("false", false)],
        _ => &[],
    };
    let found = spellings
        .iter()
        .find(|(word, _)| word.eq_ignore_ascii_case(text));
    found.map(|&(_, truth)| truth)
}
