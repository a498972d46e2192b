//! Turns a run of one Parquet column, of any physical type, into text, numbers or days.

use std::fmt::Display;

use num_bigint::BigInt;
use num_traits::{CheckedMul, Num, ToPrimitive, checked_pow};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::ColumnDescriptor;
use uuid::Uuid;

use crate::day::SECONDS_A_DAY;

/// What a column's values stand for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Meaning {
    Text,
    Uuid,
    Number,
    Unsigned,
    Half,
    Single,
    Decimal {
        scale: i32,
    },
    /// A date or a timestamp, counted from 1970.
    Time {
        units_a_day: i64,
    },
    /// Anything else, such as a time of day.
    Other,
}

impl Meaning {
    pub(super) fn of(column: &ColumnDescriptor) -> Self {
        use ConvertedType as C;
        match (
            column.physical_type(),
            column.converted_type(),
            column.logical_type_ref(),
        ) {
            (Type::BYTE_ARRAY, C::NONE | C::UTF8 | C::ENUM, _) => Self::Text,
            (_, C::DECIMAL, _) => Self::Decimal {
                scale: column.type_scale(),
            },
            (_, C::UINT_8 | C::UINT_16 | C::UINT_32 | C::UINT_64, _) => Self::Unsigned,
            (_, C::INT_8 | C::INT_16 | C::INT_32 | C::INT_64, _) => Self::Number,
            (_, _, Some(LogicalType::Uuid)) => Self::Uuid,
            (_, _, Some(LogicalType::Float16)) => Self::Half,
            (_, C::DATE, _) => Self::Time { units_a_day: 1 },
            (_, C::TIMESTAMP_MILLIS, _) => Self::timestamp(&TimeUnit::MILLIS),
            (_, C::TIMESTAMP_MICROS, _) => Self::timestamp(&TimeUnit::MICROS),
            (_, _, Some(LogicalType::Timestamp(timestamp))) => Self::timestamp(&timestamp.unit),
            (Type::INT96 | Type::FIXED_LEN_BYTE_ARRAY, ..) => Self::Other,
            (Type::FLOAT, ..) => Self::Single,
            (_, C::NONE, None) => Self::Number,
            _ => Self::Other,
        }
    }

    fn timestamp(unit: &TimeUnit) -> Self {
        let units_a_second = match unit {
            TimeUnit::MILLIS => 1_000,
            TimeUnit::MICROS => 1_000_000,
            TimeUnit::NANOS => 1_000_000_000,
        };
        let units_a_day = SECONDS_A_DAY * units_a_second;
        Self::Time { units_a_day }
    }
}

/// One value of any column.
pub(super) enum Cell {
    Null,
    Text(ByteArray),
    Number(f64),
    /// Whole days since 1970.
    Day(i64),
    Other,
}

/// Reads exactly `count` cells. In a column of ids, an integer or a UUID becomes its usual text.
pub(super) fn read(
    reader: &mut ColumnReader,
    meaning: Meaning,
    is_id: bool,
    count: usize,
) -> Result<Vec<Cell>> {
    let integer = |signed: i64, unsigned: u64| match meaning {
        Meaning::Number if is_id => digits(signed),
        Meaning::Unsigned if is_id => digits(unsigned),
        Meaning::Number => Cell::Number(signed as f64),
        Meaning::Unsigned => Cell::Number(unsigned as f64),
        Meaning::Decimal { scale } => decimal(i128::from(signed), scale, is_id),
        Meaning::Time { units_a_day } => Cell::Day(signed.div_euclid(units_a_day)),
        _ => Cell::Other,
    };
    let bytes = |value: ByteArray| match (meaning, value.data()) {
        (Meaning::Text, _) => Cell::Text(value),
        (Meaning::Uuid, bytes) if is_id => Uuid::from_slice(bytes).map_or(Cell::Other, digits),
        (Meaning::Half, &[low, high]) => Cell::Number(half::f16::from_le_bytes([low, high]).into()),
        (Meaning::Decimal { scale }, [first, rest @ ..]) if rest.len() < size_of::<i128>() => {
            let unscaled = rest.iter().fold(i128::from(*first as i8), |sum, &byte| {
                (sum << 8) | i128::from(byte)
            });
            decimal(unscaled, scale, is_id)
        }
        (Meaning::Decimal { scale }, wide @ [_, ..]) => {
            decimal(BigInt::from_signed_bytes_be(wide), scale, is_id)
        }
        _ => Cell::Other,
    };
    match reader {
        ColumnReader::BoolColumnReader(r) => read_as(r, count, |value| Cell::Number(value.into())),
        ColumnReader::Int32ColumnReader(r) => {
            read_as(r, count, |v| integer(v.into(), (v as u32).into()))
        }
        ColumnReader::Int64ColumnReader(r) => read_as(r, count, |v| integer(v, v as u64)),
        // Spark and Impala write their timestamps so.
        ColumnReader::Int96ColumnReader(r) => read_as(r, count, |time| {
            Cell::Day(time.to_seconds().div_euclid(SECONDS_A_DAY))
        }),
        ColumnReader::FloatColumnReader(r) => read_as(r, count, |value| Cell::Number(value.into())),
        ColumnReader::DoubleColumnReader(r) => read_as(r, count, Cell::Number),
        ColumnReader::ByteArrayColumnReader(r) => read_as(r, count, bytes),
        ColumnReader::FixedLenByteArrayColumnReader(r) => {
            read_as(r, count, |value| bytes(value.into()))
        }
    }
}

fn digits(id: impl Display) -> Cell {
    Cell::Text(id.to_string().into_bytes().into())
}

/// Databases keep whole numbers as decimals too, and unlike a float those have lost no digit.
fn decimal<N>(unscaled: N, scale: i32, is_id: bool) -> Cell
where
    N: Num + CheckedMul + ToPrimitive + From<u8> + Clone + Display,
{
    if let Ok(places) = u8::try_from(scale)
        && let Some(divisor) = checked_pow(N::from(10), places.into())
        && (unscaled.clone() % divisor.clone()).is_zero()
    {
        let whole = unscaled / divisor;
        return if is_id {
            digits(whole)
        } else {
            whole.to_f64().map_or(Cell::Other, Cell::Number)
        };
    }
    unscaled
        .to_f64()
        .map_or(Cell::Other, |it| Cell::Number(it / 10_f64.powi(scale)))
}

fn read_as<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    count: usize,
    convert: impl Fn(T::T) -> Cell,
) -> Result<Vec<Cell>> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    if reader
        .read_records(count, Some(&mut levels), None, &mut values)?
        .0
        != count
    {
        return Err(ParquetError::EOF(
            "a column is shorter than its row group".into(),
        ));
    }
    // A column that cannot be null has no levels.
    levels.resize(count, 1);
    let mut values = values.into_iter();
    Ok(levels
        .iter()
        .map(|&level| {
            if level == 0 {
                Cell::Null
            } else {
                values.next().map_or(Cell::Other, &convert)
            }
        })
        .collect())
}
