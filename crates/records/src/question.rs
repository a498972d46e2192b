//! The body of one prediction: `{"hours": [{"hour": 1, "HR": 92.0}, ...]}`.
//!
//! Reading it costs more than the model does, so it goes straight into rows, with no tree and no
//! strings.

use crate::delimited::write_number;
use crate::json_cursor::Cursor;
use crate::{Column, Columns, Error, Fault, Labels, MEASUREMENT_COUNT, Row, STAY_HOURS_MAX};

/// A request for one stay's risk at its last hour.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Question {
    /// The stay so far: at least one row, in strictly increasing order of hour.
    pub hours: Vec<Row>,
    /// Whether the body has `"explain": true`.
    pub explain: bool,
}

/// Reads the body of a prediction.
pub fn parse_question(body: &[u8], columns: &Columns) -> Result<Question, Error> {
    // Checking the whole body at once is cheaper than checking each key.
    let text = str::from_utf8(body).map_err(|error| Error::Json {
        line: 1,
        character: error.valid_up_to(),
    })?;
    let (mut json, mut question) = (Cursor::new(text), Question::default());
    json.object(|json| {
        let field = json.key()?;
        json.colon()?;
        match &*field {
            "hours" => question.hours = read_hours(json, columns)?,
            "explain" => question.explain = json.value()?,
            _ => _ = json.skip()?,
        }
        Ok(())
    })?;
    json.end()?;
    if question.hours.is_empty() {
        return Err(Error::NoHours);
    }
    Ok(question)
}

fn read_hours(json: &mut Cursor, columns: &Columns) -> Result<Vec<Row>, Error> {
    let mut rows: Vec<Row> = Vec::with_capacity(24);
    let mut ids = [None; 2];
    json.list(|json| {
        let number = rows.len() as u64 + 1;
        let row = read_hour(json, columns, number, &mut ids)?;
        if rows.last().is_some_and(|last| last.hour >= row.hour) {
            return Err(Fault::OutOfOrder.at(number, Column::Hour));
        }
        if rows.len() == STAY_HOURS_MAX {
            return Err(Error::StayTooLong);
        }
        rows.push(row);
        Ok(())
    })?;
    Ok(rows)
}

/// `number` is the row's place in the list, counted from 1. `ids` has the patient's and the
/// encounter's, once a row has given them.
fn read_hour<'a>(
    json: &mut Cursor<'a>,
    columns: &Columns,
    number: u64,
    ids: &mut [Option<&'a str>; 2],
) -> Result<Row, Error> {
    const HOUR_BIT: u64 = 1 << MEASUREMENT_COUNT;
    let (mut row, mut seen) = (Row::empty(0), 0);
    json.object(|json| {
        let name = json.key()?;
        let Some(column) = columns.named(&name) else {
            return Err(Error::unknown_column(number, &name));
        };
        let bit = match column {
            Column::Measurement(index) | Column::Further(index, _) => 1 << index,
            Column::Hour => HOUR_BIT,
            // A client may pass whole records, if they are all of one stay.
            Column::Patient | Column::Encounter => {
                json.colon()?;
                let known = &mut ids[usize::from(column == Column::Encounter)];
                return match json.skip()?.trim_matches(['"', ' ']) {
                    "" | "null" => Ok(()),
                    id if *known.get_or_insert(id) == id => Ok(()),
                    _ => Err(Fault::SecondStay.at(number, column)),
                };
            }
            Column::Admitted | Column::Label => {
                json.colon()?;
                return json.skip().map(drop);
            }
        };
        if seen & bit != 0 {
            return Err(Fault::Repeated.at(number, column));
        }
        seen |= bit;
        json.colon()?;
        let stored = column.store(json.number()?, Labels::Optional, &mut row);
        stored.map_err(|fault| fault.at(number, column))
    })?;
    if seen & HOUR_BIT == 0 {
        return Err(Fault::Empty.at(number, Column::Hour));
    }
    Ok(row)
}

impl Columns {
    /// The body of a prediction for the last of `hours`.
    pub fn to_question(&self, hours: &[Row]) -> Vec<u8> {
        let mut json = b"{\"hours\":[".to_vec();
        for (index, row) in hours.iter().enumerate() {
            let comma = if index == 0 { "" } else { "," };
            json.extend(format!("{comma}{{\"hour\":{}", row.hour).bytes());
            let values = self.measurements().zip(self.values(row));
            for (column, &value) in values.filter(|(_, value)| !value.is_nan()) {
                json.extend(
                    [",\"", column.name(), "\":"]
                        .into_iter()
                        .flat_map(str::bytes),
                );
                write_number(&mut json, value);
            }
            json.push(b'}');
        }
        json.extend(b"]}");
        json
    }
}

/// [`Columns::to_question`] with the standard columns.
pub fn to_question(hours: &[Row]) -> Vec<u8> {
    Columns::default().to_question(hours)
}
