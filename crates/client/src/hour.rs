//! One hour of a stay as a JSON object. Every prediction reads dozens, so nothing here allocates.

use std::fmt;

use serde::de::{self, MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tamsin_records::{MEASUREMENT_COUNT, MEASUREMENTS, Row};
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{AdditionalProperties, ObjectBuilder, Schema, SchemaType, Type};

/// `{"hour": 1, "HR": 92.0}`. A measurement that is absent or null is missing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hour(pub Row);

impl Serialize for Hour {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        object.serialize_entry("hour", &self.0.hour)?;
        for (name, value) in MEASUREMENTS.iter().zip(self.0.values).filter(|(_, value)| !value.is_nan()) {
            object.serialize_entry(name, &value)?;
        }
        object.end()
    }
}

impl<'de> Deserialize<'de> for Hour {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(HourVisitor)
    }
}

struct HourVisitor;

impl<'de> Visitor<'de> for HourVisitor {
    type Value = Hour;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with `hour` and measurements")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Hour, A::Error> {
        let mut hour = None;
        let mut values = [f32::NAN; MEASUREMENT_COUNT];
        while let Some(column) = object.next_key()? {
            match column {
                Column::Hour => hour = Some(whole_hour(object.next_value()?)?),
                Column::Measurement(index) => {
                    values[index] = object.next_value::<Option<f32>>()?.unwrap_or(f32::NAN);
                    if values[index].is_infinite() {
                        return Err(de::Error::custom("a measurement must fit a 32-bit float"));
                    }
                }
                Column::Unused => _ = object.next_value::<de::IgnoredAny>()?,
            }
        }
        Ok(Hour(Row { hour: hour.ok_or_else(|| de::Error::missing_field("hour"))?, values, label: None }))
    }
}

/// Data frames often turn a column of integers into floats, so `3.0` is as good as `3`.
fn whole_hour<E: de::Error>(number: f64) -> Result<u32, E> {
    let hour = number as u32;
    (f64::from(hour) == number)
        .then_some(hour)
        .ok_or_else(|| E::custom("`hour` must be a whole number from 0"))
}

/// The columns of a record that a prediction has no use for.
const UNUSED: [&str; 3] = ["patient_id", "encounter_id", "SepsisLabel"];

enum Column {
    Hour,
    Measurement(usize),
    Unused,
}

impl<'de> Deserialize<'de> for Column {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_identifier(ColumnVisitor)
    }
}

struct ColumnVisitor;

impl Visitor<'_> for ColumnVisitor {
    type Value = Column;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a column's name")
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<Column, E> {
        match MEASUREMENTS.iter().position(|known| *known == name) {
            Some(index) => Ok(Column::Measurement(index)),
            None if name == "hour" => Ok(Column::Hour),
            None if UNUSED.contains(&name) => Ok(Column::Unused),
            None => Err(E::custom("unknown column")),
        }
    }
}

impl utoipa::ToSchema for Hour {}

impl utoipa::PartialSchema for Hour {
    fn schema() -> RefOr<Schema> {
        let hour = ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(0)).maximum(Some(u32::MAX));
        let measurement = ObjectBuilder::new()
            .schema_type(SchemaType::from_iter([Type::Number, Type::Null]))
            .minimum(Some(f32::MIN))
            .maximum(Some(f32::MAX))
            .build();
        let unused =
            ObjectBuilder::new().schema_type(SchemaType::AnyValue).description(Some("Ignored.")).build();
        let mut object = ObjectBuilder::new()
            .description(Some("One hour of a stay. A measurement that is absent or null is missing."))
            .property("hour", hour)
            .required("hour")
            .additional_properties(Some(AdditionalProperties::FreeForm(false)));
        for name in MEASUREMENTS {
            object = object.property(name, measurement.clone());
        }
        for name in UNUSED {
            object = object.property(name, unused.clone());
        }
        object.into()
    }
}
