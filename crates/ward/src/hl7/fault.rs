//! What is wrong with a message, and where. No text here quotes an id or a value.

use std::fmt;

/// The codes of HL7's table 0357.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Sequence = 100,
    Missing = 101,
    DataType = 102,
    NotInTable = 103,
    UnknownKey = 204,
    DuplicateKey = 205,
    /// The message may be sound, and should be sent again.
    Internal = 207,
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub code: Code,
    /// A segment's name, its number among those of that name, and the field.
    pub location: Option<(String, usize, usize)>,
    pub reason: String,
}

impl Fault {
    pub fn of_message(code: Code, reason: impl Into<String>) -> Self {
        Self {
            code,
            location: None,
            reason: reason.into(),
        }
    }

    /// A fault in the first segment of this name.
    pub fn in_field(segment: &str, field: usize, code: Code, reason: &str) -> Self {
        Self {
            code,
            location: Some((segment.into(), 1, field)),
            reason: reason.into(),
        }
    }
}

impl From<std::io::Error> for Fault {
    fn from(error: std::io::Error) -> Self {
        let reason = format!("the ward cannot save the message ({error}); send it again");
        Self::of_message(Code::Internal, reason)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.location {
            Some((segment, _, field)) => write!(f, "{segment}-{field}: {}", self.reason),
            None => f.write_str(&self.reason),
        }
    }
}
