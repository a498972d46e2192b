//! A message's segments and fields.
//!
//! `hl7-parser` reads the header, the fields and their escapes. It is not given whole messages,
//! because it stops without an error at a blank line, and builds a tree of every waveform's samples.

use std::borrow::Cow;
use std::collections::HashMap;

use encoding_rs::{Encoding, UTF_8};
use hl7_parser::message::Separators;
use hl7_parser::parser::{parse_field_with_separators, parse_msh};

use super::fault::{Code, Fault};

/// No field that the ward uses is nearly this long, so the rest of one is not parsed.
const FIELD_BYTES_MAX: usize = 2048;
const SEGMENTS_MAX: usize = 10_000;

/// The text of a message, in the character set that MSH-18 names, or else in UTF-8.
pub fn decode(bytes: &[u8]) -> Cow<'_, str> {
    let start = String::from_utf8_lossy(&bytes[..bytes.len().min(FIELD_BYTES_MAX)]);
    let name = header(&start)
        .map(|header| header.text(18))
        .unwrap_or_default();
    let encoding = Encoding::for_label(name.replace("8859/", "iso-8859-").as_bytes());
    encoding.unwrap_or(UTF_8).decode(bytes).0
}

#[derive(Clone, Copy)]
pub struct Segment<'a> {
    pub name: &'a str,
    /// Which of the message's segments of this name it is, from 1.
    number: usize,
    pub line: &'a str,
    pub separators: Separators,
}

/// One repetition of a field: the first subcomponent of each component, without escapes or padding.
#[derive(Default)]
pub struct Parts(Vec<String>);

impl Parts {
    /// Components count from 1. One that is absent or is HL7's null, `""`, is empty.
    pub fn get(&self, component: usize) -> &str {
        let part = self.0.get(component - 1).filter(|part| *part != "\"\"");
        part.map_or("", String::as_str)
    }
}

impl<'a> Segment<'a> {
    /// Stands for a segment that the message lacks, and has only empty fields.
    pub fn absent(name: &'a str) -> Self {
        Self {
            name,
            number: 1,
            line: "",
            separators: Separators::default(),
        }
    }

    /// The first of `segments` with this name.
    pub fn first(segments: &[Self], name: &'a str) -> Self {
        let found = segments.iter().find(|segment| segment.name == name);
        found.copied().unwrap_or(Self::absent(name))
    }

    /// A field as it was written.
    pub fn raw(&self, field: usize) -> &'a str {
        // The separator after a header's name counts as its first field.
        let index = field - usize::from(self.name == "MSH");
        let text = self
            .line
            .split(self.separators.field)
            .nth(index)
            .unwrap_or_default();
        text[..text.floor_char_boundary(FIELD_BYTES_MAX)].trim()
    }

    pub fn repeats(&self, field: usize) -> Vec<Parts> {
        let parsed = parse_field_with_separators(self.raw(field), self.separators);
        let repeats = parsed.iter().flat_map(|field| &field.repeats);
        let parts = repeats.map(|repeat| {
            let texts = repeat.components.iter().map(|component| {
                // An authority may have only its second subcomponent, the universal id.
                let mut texts = component.subcomponents.iter().map(|part| part.value.trim());
                self.unescape(texts.find(|text| !text.is_empty()).unwrap_or_default())
            });
            Parts(texts.collect())
        });
        parts.collect()
    }

    /// A field's first repetition.
    pub fn parts(&self, field: usize) -> Parts {
        self.repeats(field).into_iter().next().unwrap_or_default()
    }

    /// A field's first component.
    pub fn text(&self, field: usize) -> String {
        self.parts(field).get(1).into()
    }

    /// The library counts characters as bytes, and would panic at an escape that follows a letter
    /// outside ASCII. So each piece that it gets ends at such a letter.
    fn unescape(&self, text: &str) -> String {
        // It would also drop all that follows an escape character without a partner.
        if text.matches(self.separators.escape).count() < 2 {
            return text.into();
        }
        let pieces = text.split_inclusive(|letter: char| !letter.is_ascii());
        pieces
            .map(|piece| self.separators.decode(piece).to_string())
            .collect()
    }

    pub fn fault(&self, field: usize, code: Code, reason: impl Into<String>) -> Fault {
        Fault {
            code,
            location: Some((self.name.into(), self.number, field)),
            reason: reason.into(),
        }
    }
}

fn without_lead_in(text: &str) -> &str {
    text.trim_start_matches(|letter: char| letter.is_whitespace() || letter == '\u{feff}')
}

/// The MSH segment, which is all that an acknowledgement needs.
pub fn header(text: &str) -> Result<Segment<'_>, Fault> {
    let line = without_lead_in(text)
        .split(['\r', '\n'])
        .next()
        .unwrap_or_default();
    let start = line.get(.."MSH|^~\\&".len());
    let start = start.filter(|start| {
        start
            .bytes()
            .skip(3)
            .all(|byte| byte.is_ascii_punctuation())
    });
    match start.map(parse_msh) {
        Some(Ok((separators, _))) => Ok(Segment {
            line,
            separators,
            ..Segment::absent("MSH")
        }),
        _ => Err(Fault::in_field(
            "MSH",
            2,
            Code::Sequence,
            "a message must begin with MSH and its five separators",
        )),
    }
}

/// Every segment, the header first.
///
/// Some senders end segments with a line feed, and others have line feeds in their text. So a line
/// feed ends a segment only if the start of another follows it.
pub fn segments(text: &str) -> Result<Vec<Segment<'_>>, Fault> {
    let separators = header(text)?.separators;
    let begins_segment = |text: &str| {
        let is_name = |name: &str| {
            name.bytes()
                .all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9'))
        };
        text.split_at_checked(3).is_some_and(|(name, rest)| {
            is_name(name) && (rest.is_empty() || rest.starts_with([separators.field, '\n']))
        })
    };
    let (mut segments, mut counts) = (Vec::new(), HashMap::new());
    for mut rest in without_lead_in(text).split('\r').map(str::trim) {
        while !rest.is_empty() {
            let mut line_feeds = rest.match_indices('\n').map(|(index, _)| index);
            let end = line_feeds
                .find(|index| begins_segment(rest[index + 1..].trim_start_matches([' ', '\t'])));
            let (line, after) = rest.split_at(end.unwrap_or(rest.len()));
            rest = after.trim_start();
            let refusal = |reason: &str| {
                let reason = format!("segment {} {reason}", segments.len() + 1);
                Err(Fault::of_message(Code::Sequence, reason))
            };
            if !begins_segment(line) {
                return refusal("does not begin with a segment's name");
            } else if line.starts_with("MSH") && !segments.is_empty() {
                return refusal("is a second MSH; send each message in an MLLP frame of its own");
            } else if segments.len() == SEGMENTS_MAX {
                return refusal("is one more than a message may have");
            }
            let name = &line[..3];
            let number = *counts
                .entry(name)
                .and_modify(|count| *count += 1)
                .or_insert(1);
            segments.push(Segment {
                name,
                number,
                line: line.trim_end(),
                separators,
            });
        }
    }
    Ok(segments)
}
