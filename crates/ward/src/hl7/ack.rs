//! Acknowledgements, in HL7's original mode.

use super::fault::{Code, Fault};
use super::syntax::Segment;

const FAULTS_SHOWN: usize = 10;

/// What became of a message.
pub enum Outcome {
    /// It is on disk, but for the results with these faults.
    Saved(Vec<Fault>),
    /// It is sound, and of no use to the ward for this reason.
    Ignored(&'static str),
    Refused(Fault),
}

impl Outcome {
    pub fn faults(&self) -> &[Fault] {
        match self {
            Self::Saved(faults) => faults,
            Self::Ignored(_) => &[],
            Self::Refused(fault) => std::slice::from_ref(fault),
        }
    }
}

/// The reply to the message with this `header`, written with the sender's own separators.
pub fn acknowledge(header: &Segment, outcome: &Outcome) -> String {
    let (code, remark) = match (outcome, outcome.faults().first()) {
        (Outcome::Ignored(reason), _) => ("AA", format!("ignored: {reason}")),
        (_, None) => ("AA", String::new()),
        (Outcome::Saved(_), Some(fault)) => ("AE", format!("{fault}; the rest was saved")),
        (_, Some(fault)) if fault.code == Code::Internal => ("AR", fault.to_string()),
        (_, Some(fault)) => ("AE", fault.to_string()),
    };
    let separators = header.separators;
    let escaped = |text: &str| separators.encode(text).to_string();
    let components = |parts: &[&str]| parts.join(&separators.component.to_string());
    let segment = |fields: &[&str]| fields.join(&separators.field.to_string()) + "\r";
    let stated_or = |field, default| {
        Some(header.raw(field))
            .filter(|text| !text.is_empty())
            .unwrap_or(default)
    };
    let now = jiff::Timestamp::now();
    let mut reply = segment(&[
        &format!("MSH{separators}"),
        stated_or(5, "TAMSIN"),
        header.raw(6),
        header.raw(3),
        header.raw(4),
        &now.strftime("%Y%m%d%H%M%S+0000").to_string(),
        "",
        &components(&["ACK", &escaped(header.parts(9).get(2)), "ACK"]),
        &now.as_nanosecond().to_string(),
        stated_or(11, "P"),
        stated_or(12, "2.5.1"),
    ]);
    reply += &segment(&["MSA", code, header.raw(10), &escaped(&remark)]);
    for fault in outcome.faults().iter().take(FAULTS_SHOWN) {
        let location = fault.location.as_ref().map(|(name, number, field)| {
            components(&[name, &number.to_string(), &field.to_string()])
        });
        let code = components(&[&(fault.code as u16).to_string(), "", "HL70357"]);
        let text = escaped(&fault.to_string());
        reply += &segment(&[
            "ERR",
            "",
            &location.unwrap_or_default(),
            &code,
            "E",
            "",
            "",
            "",
            &text,
        ]);
    }
    reply
}
