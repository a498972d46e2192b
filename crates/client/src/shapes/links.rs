//! Links, which say that several identifiers are one person.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Receipt;

/// People, each by all the ids that they are known by.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"links": [["100234", "site-2|B-77120"]]})))]
pub struct Links {
    /// Each list is one person, and has 2 to 64 different ids. A request takes 50,000 ids in all.
    pub links: Vec<Vec<String>>,
}

/// What came of the links that were not simply made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkReply {
    /// The requests that links to erased people opened, since the caller may erase.
    pub erasures: Vec<Receipt>,
    /// The ids of the drafts in which other such links wait. Nothing in a draft is erased or
    /// suppressed until the privacy office approves it.
    pub drafts: Vec<String>,
    /// The rows, counted from 1, that were NOT linked, because a link between two of their ids has
    /// been withdrawn. Send them with `?restore=true` to overrule that.
    pub withdrawn: Vec<u64>,
}

/// What is left after links were withdrawn.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WithdrawReply {
    /// The rows, counted from 1, whose ids are still one person through other links.
    pub still_linked: Vec<u64>,
}

/// What some links would do, if they were sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkCheck {
    /// The rows, counted from 1, that would join their first id to another one of its system, since
    /// a later id of the row is linked to that one.
    pub anothers: Vec<u64>,
}
