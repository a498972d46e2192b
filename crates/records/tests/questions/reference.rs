//! What the body of a prediction means, said with `serde_json` alone. The product's parser is several
//! times as fast, and must agree with this one on every input.

use std::cell::{Cell, RefCell};
use std::fmt;

use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use tamsin_records::{
    Column, Columns, Error, Fault, MEASUREMENT_COUNT, Question, Row, STAY_HOURS_MAX,
};

/// Reads the body of a prediction.
pub fn parse_question(body: &[u8], columns: &Columns) -> Result<Question, Error> {
    // Checking the whole body at once is cheaper than checking each key.
    let text = str::from_utf8(body).map_err(|error| Error::Json {
        line: 1,
        character: error.valid_up_to(),
    })?;
    let blame = Blame::default();
    let mut json = serde_json::Deserializer::from_str(text);
    match json
        .deserialize_map(Body(&blame, columns))
        .and_then(|question| json.end().map(|()| question))
    {
        Ok(question) if question.hours.is_empty() => Err(Error::NoHours),
        Ok(question) => Ok(question),
        Err(error) => Err(blame.0.take().unwrap_or(Error::Json {
            line: error.line(),
            character: error.column(),
        })),
    }
}

/// Carries our error past serde, whose own errors quote the input.
#[derive(Default)]
struct Blame(Cell<Option<Error>>);

impl Blame {
    #[cold]
    fn on<E: de::Error>(&self, error: Error) -> E {
        self.0.set(Some(error));
        E::custom("refused")
    }
}

/// Lets a visitor be its own seed.
macro_rules! seed {
    ($visitor:ident, $deserialize:ident) => {
        impl<'de> DeserializeSeed<'de> for $visitor<'_> {
            type Value = <Self as Visitor<'de>>::Value;

            #[inline]
            fn deserialize<D: Deserializer<'de>>(
                self,
                deserializer: D,
            ) -> Result<Self::Value, D::Error> {
                deserializer.$deserialize(self)
            }
        }
    };
}

seed!(Hours, deserialize_seq);
seed!(Hour, deserialize_map);
seed!(Key, deserialize_str);

struct Body<'a>(&'a Blame, &'a Columns);

#[derive(serde::Deserialize)]
#[serde(field_identifier, rename_all = "lowercase")]
enum Field {
    Hours,
    Explain,
    #[serde(other)]
    Other,
}

impl<'de> Visitor<'de> for Body<'_> {
    type Value = Question;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Question, A::Error> {
        let mut question = Question::default();
        while let Some(field) = map.next_key()? {
            match field {
                Field::Hours => question.hours = map.next_value_seed(Hours(self.0, self.1))?,
                Field::Explain => question.explain = map.next_value()?,
                Field::Other => _ = map.next_value::<IgnoredAny>()?,
            }
        }
        Ok(question)
    }
}

struct Hours<'a>(&'a Blame, &'a Columns);

impl<'de> Visitor<'de> for Hours<'_> {
    type Value = Vec<Row>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list of hours")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<Row>, A::Error> {
        let mut rows: Vec<Row> = Vec::with_capacity(24);
        let ids = RefCell::default();
        while let Some(row) = list.next_element_seed(Hour {
            blame: self.0,
            columns: self.1,
            ids: &ids,
            number: rows.len() as u64 + 1,
        })? {
            if rows.last().is_some_and(|last| last.hour >= row.hour) {
                return Err(self
                    .0
                    .on(at(Fault::OutOfOrder, rows.len() as u64 + 1, Column::Hour)));
            }
            if rows.len() == STAY_HOURS_MAX {
                return Err(self.0.on(Error::StayTooLong));
            }
            rows.push(row);
        }
        Ok(rows)
    }
}

#[derive(Clone, Copy)]
struct Hour<'a> {
    blame: &'a Blame,
    columns: &'a Columns,
    ids: &'a RefCell<[Option<String>; 2]>,
    number: u64,
}

impl<'de> Visitor<'de> for Hour<'_> {
    type Value = Row;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an hour")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Row, A::Error> {
        const HOUR_BIT: u64 = 1 << MEASUREMENT_COUNT;
        let refuse = |fault: Fault, column| self.blame.on(at(fault, self.number, column));
        let mut row = Row::empty(0);
        let mut seen = 0;
        while let Some(column) = map.next_key_seed(Key(self))? {
            let bit = match column {
                Column::Measurement(index) | Column::Further(index, _) => 1 << index,
                Column::Hour => HOUR_BIT,
                // A client may pass whole records, if they are all of one stay.
                Column::Patient | Column::Encounter => {
                    let id = map
                        .next_value::<&RawValue>()?
                        .get()
                        .trim_matches(['"', ' ']);
                    let known =
                        &mut self.ids.borrow_mut()[usize::from(column == Column::Encounter)];
                    if !["", "null"].contains(&id) && known.get_or_insert(id.into()) != id {
                        return Err(refuse(Fault::SecondStay, column));
                    }
                    continue;
                }
                Column::Admitted | Column::Label => {
                    map.next_value::<IgnoredAny>()?;
                    continue;
                }
            };
            if seen & bit != 0 {
                return Err(refuse(Fault::Repeated, column));
            }
            seen |= bit;
            // As raw text, because serde would give up the whole body at a value such as 1e999.
            let cell = match map.next_value::<&RawValue>()?.get() {
                "null" => Some(f64::NAN),
                text => text.parse().ok(),
            };
            match (column.index(), cell) {
                (Some(_), Some(number)) if number.is_nan() => {}
                (Some(index), Some(number)) if number.is_finite() => {
                    row.values[index] = (number as f32).clamp(f32::MIN, f32::MAX) + 0.0;
                }
                (Some(index), _) => row.values[index] = Row::UNREADABLE,
                (None, Some(hour)) if f64::from(hour as u32) == hour => row.hour = hour as u32,
                (None, Some(_)) => return Err(refuse(Fault::NotHour, column)),
                (None, None) => return Err(refuse(Fault::NotNumber, column)),
            }
        }
        if seen & HOUR_BIT == 0 {
            Err(refuse(Fault::Empty, Column::Hour))
        } else {
            Ok(row)
        }
    }
}

struct Key<'a>(Hour<'a>);

impl Visitor<'_> for Key<'_> {
    type Value = Column;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a column's name")
    }

    #[inline]
    fn visit_str<E: de::Error>(self, name: &str) -> Result<Column, E> {
        let column = self.0.columns.named(name);
        column.ok_or_else(|| self.0.blame.on(unknown_column(self.0.number, name)))
    }
}

fn at(fault: Fault, row: u64, column: Column) -> Error {
    Error::Cell { row, column, fault }
}

fn unknown_column(row: u64, name: &str) -> Error {
    let is_word = name.contains(char::is_alphabetic) && name.matches(char::is_numeric).count() <= 2;
    let name = match is_word {
        true => name.chars().take(64).collect(),
        false => "(a name that looks like data)".into(),
    };
    Error::UnknownColumn { row, name }
}
