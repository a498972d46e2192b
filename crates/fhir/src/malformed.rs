//! Why a line of an export is no resource. The parser's own message may quote a patient's data.

use serde_json::error::Category;
use serde_json::{Error, Value, json};

use crate::resources::Resource;

/// The cause of the `error` that parsing `line` gave.
pub(crate) fn malformed(error: &Error, line: &str) -> String {
    let cause = match error.classify() {
        Category::Eof => {
            "the line ends in the middle of it; either the download broke off, or the \
                          file is not NDJSON, which has each resource on one line"
                .into()
        }
        Category::Syntax => format!(
            "the line is not one JSON object from its column {} on; NDJSON has each resource on a \
             line of its own, with no comma after it, no comments and no NaN",
            error.column()
        ),
        Category::Data | Category::Io => {
            wrong_shape(&serde_json::from_str(line).unwrap_or_default())
        }
    };
    format!("not a well-formed FHIR resource, since {cause}")
}

fn wrong_shape(resource: &Value) -> String {
    let Some(fields) = resource.as_object() else {
        return "the line is not a JSON object; give each resource a line of its own".into();
    };
    let Some(kind) = resource["resourceType"].as_str() else {
        return "it has no resourceType".into();
    };
    // Only a field that Tamsin reads can fail, so its name is safe to show.
    let fails_alone = |(name, value): &(&String, &Value)| {
        let mut alone = json!({"resourceType": kind, "code": {}});
        alone[name] = Value::clone(value);
        serde_json::from_value::<Resource>(alone).is_err()
    };
    match fields.iter().find(fails_alone) {
        Some((name, _)) => format!("its `{name}` has a null or a value of the wrong type"),
        None if kind == "Observation" && !fields.contains_key("code") => "it has no `code`".into(),
        None => "a field is repeated or has a value of the wrong type".into(),
    }
}
