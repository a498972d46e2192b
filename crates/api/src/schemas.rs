//! OpenAPI schemas of the bodies that have parsers of their own, and so no type to derive one from.

use tamsin_records::{MEASUREMENTS, PatientId};
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{
    AdditionalProperties, ArrayBuilder, ObjectBuilder, Schema, SchemaType, Type,
};
use utoipa::{PartialSchema, ToSchema};

/// Stands in the document for what [`tamsin_records::parse_question`] reads.
pub struct Question;

impl ToSchema for Question {}

impl PartialSchema for Question {
    fn schema() -> RefOr<Schema> {
        let number = |kind: SchemaType| ObjectBuilder::new().schema_type(kind);
        let mut hour = ObjectBuilder::new()
            .description(Some(
                "One hour. A measurement that is absent or null is missing, and one that is not a \
                 possible number is left out with a warning. An hour may also have the \
                 federation's further columns, which GET /v1/columns lists.",
            ))
            .property(
                "hour",
                number(Type::Integer.into())
                    .minimum(Some(0))
                    .maximum(Some(u32::MAX)),
            )
            .required("hour")
            .additional_properties(Some(AdditionalProperties::FreeForm(false)));
        for name in MEASUREMENTS {
            hour = hour.property(
                name,
                number(SchemaType::AnyValue).description(Some("A number, or null.")),
            );
        }
        for name in ["patient_id", "encounter_id", "SepsisLabel"] {
            hour = hour.property(
                name,
                number(SchemaType::AnyValue).description(Some("Ignored.")),
            );
        }
        let hours = ArrayBuilder::new()
            .items(hour)
            .min_items(Some(1))
            .description(Some("Oldest first."));
        ObjectBuilder::new()
            .description(Some("One stay so far."))
            .property("hours", hours)
            .required("hours")
            .property("explain", bool::schema())
            .examples([serde_json::json!({"hours": [
                {"hour": 1, "HR": 92.0, "Temp": 38.4},
                {"hour": 2, "HR": 104.0},
            ]})])
            .into()
    }
}

/// Stands in the document for what [`tamsin_records::parse`] reads.
pub struct Table;

impl ToSchema for Table {}

impl PartialSchema for Table {
    fn schema() -> RefOr<Schema> {
        let description = format!(
            "Records with the columns patient_id (1 to {} bytes, bare or as SYSTEM|VALUE), encounter_id, hour, SepsisLabel, and any of admission_date (YYYY-MM-DD), {} and the federation's further columns.",
            PatientId::BYTES_MAX,
            MEASUREMENTS.join(", ")
        );
        ObjectBuilder::new()
            .schema_type(Type::String)
            .description(Some(description))
            .examples(["patient_id,encounter_id,hour,HR,SepsisLabel\nMRN-0012345,1,1,92,0\n"])
            .into()
    }
}
