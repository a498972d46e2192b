//! What a server notes in the `meta` of any resource.

use jiff::Timestamp;
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::resources::{Coding, is_among};

#[derive(Clone, PartialEq, Deserialize)]
#[serde(from = "Written")]
pub(crate) struct Meta {
    last_updated: Option<String>,
    /// The server says that it has left parts of the resource out.
    pub is_subset: bool,
    /// A field, an extension or a tag says that the resource is deleted.
    pub is_deleted: bool,
    /// The name of one that speaks of deletion in a form that is not read.
    pub doubtful_mark: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Written {
    last_updated: Option<String>,
    tag: Option<Vec<Coding>>,
    security: Option<Vec<Coding>>,
    #[serde(flatten)]
    others: Map<String, Value>,
}

impl Written {
    /// The name and the value of each field, extension and tag that speaks of deletion.
    fn marks(&self) -> impl Iterator<Item = (&str, String)> {
        let fields = self.others.iter();
        let fields = fields.map(|(name, value)| (name.as_str(), Some(value)));
        let extensions = self.others.get("extension").and_then(Value::as_array);
        let extensions = extensions.into_iter().flatten().filter_map(|extension| {
            let mut fields = extension.as_object()?.iter();
            let value = fields.find(|(name, _)| name.starts_with("value"));
            Some((extension["url"].as_str()?, value.map(|(_, value)| value)))
        });
        let plain = |value: &Value| value.as_str().map_or_else(|| value.to_string(), Into::into);
        let valued = (fields.chain(extensions))
            .filter(|(name, _)| speaks_of_deletion(name))
            .map(move |(name, value)| (name, value.map(plain).unwrap_or_default()));
        let tags = self.tag.iter().flatten().filter_map(|tag| {
            let code = tag.code.as_deref()?;
            let is_named_by_system = is_among(Some(code), &["true"]);
            let name = tag.system.as_deref().filter(|_| is_named_by_system);
            let name = name.unwrap_or(code);
            speaks_of_deletion(name).then(|| (name, code.to_owned()))
        });
        valued.chain(tags)
    }
}

fn speaks_of_deletion(name: &str) -> bool {
    let mut parts = name.as_bytes().windows(5);
    parts.any(|part| part.eq_ignore_ascii_case(b"delet"))
}

impl From<Written> for Meta {
    fn from(written: Written) -> Self {
        let (mut is_deleted, mut doubtful_mark) = (false, None);
        for (name, value) in written.marks() {
            match value.to_lowercase().as_str() {
                "true" | "deleted" | "soft-deleted" | "hard-deleted" => is_deleted = true,
                "false" | "null" => {}
                _ => doubtful_mark = Some(name.into()),
            }
        }
        let mut labels = written.tag.iter().chain(&written.security).flatten();
        let is_subset = labels
            .any(|label| is_among(label.code.as_deref(), &["SUBSETTED", "REDACTED", "MASKED"]));
        Self {
            last_updated: written.last_updated,
            is_subset,
            is_deleted,
            doubtful_mark,
        }
    }
}

impl Meta {
    /// When the server last changed the resource.
    pub fn updated(&self) -> Option<Timestamp> {
        self.last_updated.as_ref()?.parse().ok()
    }

    /// The same, as it was written.
    pub fn updated_text(&self) -> Option<&str> {
        self.last_updated.as_deref()
    }
}
