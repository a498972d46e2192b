//! Steps through JSON of a known shape.
//!
//! The cursor itself reads only punctuation, keys without escapes and short decimals, which are
//! nearly all of a prediction's body. It hands every other token to `serde_json`, and places each
//! mistake where `serde_json` would. `tests/questions` compares the two.

use std::borrow::Cow;

use serde::de::{Deserialize, Deserializer as _, IgnoredAny};
use serde_json::de::StrRead;
use serde_json::value::RawValue;

use crate::Error;

/// An `f64` holds each of these exactly, and so it does any whole number of up to 15 digits. One
/// division therefore gives the correctly rounded value of a decimal of that length.
const POWERS_OF_TEN: [f64; 16] = [
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15,
];

/// A place in a JSON text.
pub(crate) struct Cursor<'a> {
    text: &'a str,
    offset: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, offset: 0 }
    }

    /// Reads an object. `member` is called for each member, and reads its [key](Self::key), its
    /// [colon](Self::colon) and its value.
    #[inline(always)]
    pub fn object(
        &mut self,
        member: impl FnMut(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if !self.take(b'{') {
            let refused = self.rest().deserialize_map(IgnoredAny);
            return refused.map(drop).map_err(|error| self.locate(&error));
        }
        self.items(b'}', member)
    }

    /// Reads a list. `item` is called to read each item.
    #[inline(always)]
    pub fn list(&mut self, item: impl FnMut(&mut Self) -> Result<(), Error>) -> Result<(), Error> {
        if !self.take(b'[') {
            let refused = self.rest().deserialize_seq(IgnoredAny);
            return refused.map(drop).map_err(|error| self.locate(&error));
        }
        self.items(b']', item)
    }

    #[inline(always)]
    fn items(
        &mut self,
        closing: u8,
        mut item: impl FnMut(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.take(closing) {
            return Ok(());
        }
        loop {
            item(self)?;
            if !self.take(b',') {
                return self.require(closing);
            }
        }
    }

    #[inline(always)]
    pub fn key(&mut self) -> Result<Cow<'a, str>, Error> {
        if self.peek() != Some(b'"') {
            return Err(self.unexpected());
        }
        let inside = &self.text[self.offset + 1..];
        let is_special = |byte: u8| byte == b'"' || byte == b'\\' || byte < b' ';
        match inside.bytes().position(is_special) {
            Some(length) if inside.as_bytes()[length] == b'"' => {
                self.offset += length + 2;
                Ok(inside[..length].into())
            }
            _ => self.value::<String>().map(Cow::from),
        }
    }

    #[inline(always)]
    pub fn colon(&mut self) -> Result<(), Error> {
        self.require(b':')
    }

    /// Reads any value, and gives its number: NaN for `null`, an infinity for a number such as
    /// 1e999, and `None` for a value of another type.
    #[inline(always)]
    pub fn number(&mut self) -> Result<Option<f64>, Error> {
        self.peek();
        if let Some((number, length)) = short_decimal(&self.text.as_bytes()[self.offset..]) {
            self.offset += length;
            return Ok(Some(number));
        }
        Ok(match self.skip()? {
            "null" => Some(f64::NAN),
            text => text.parse().ok(),
        })
    }

    /// Reads a value of the given type.
    pub fn value<T: Deserialize<'a>>(&mut self) -> Result<T, Error> {
        let value = T::deserialize(&mut self.rest()).map_err(|error| self.locate(&error))?;
        self.skip().and(Ok(value))
    }

    /// Passes over any value, and gives its text.
    pub fn skip(&mut self) -> Result<&'a str, Error> {
        self.peek();
        let value = <&RawValue>::deserialize(&mut self.rest());
        let text = value.map_err(|error| self.locate(&error))?.get();
        self.offset += text.len();
        Ok(text)
    }

    /// Refuses anything but white space from here on.
    pub fn end(mut self) -> Result<(), Error> {
        match self.peek() {
            None => Ok(()),
            Some(_) => Err(self.unexpected()),
        }
    }

    /// Passes over white space, and gives the byte that follows.
    #[inline(always)]
    fn peek(&mut self) -> Option<u8> {
        loop {
            match *self.text.as_bytes().get(self.offset)? {
                b' ' | b'\n' | b'\t' | b'\r' => self.offset += 1,
                byte => return Some(byte),
            }
        }
    }

    #[inline(always)]
    fn take(&mut self, mark: u8) -> bool {
        let is_next =
            self.text.as_bytes().get(self.offset) == Some(&mark) || self.peek() == Some(mark);
        self.offset += usize::from(is_next);
        is_next
    }

    #[inline(always)]
    fn require(&mut self, mark: u8) -> Result<(), Error> {
        match self.take(mark) {
            true => Ok(()),
            false => Err(self.unexpected()),
        }
    }

    fn rest(&self) -> serde_json::Deserializer<StrRead<'a>> {
        serde_json::Deserializer::from_str(&self.text[self.offset..])
    }

    /// The refusal of the next byte, or of the text's end.
    #[cold]
    fn unexpected(&self) -> Error {
        let (line, character) = self.position(self.text.len().min(self.offset + 1));
        Error::Json { line, character }
    }

    /// Places a mistake that was found in the [rest](Self::rest) within the whole text. The
    /// library's own message is dropped, because it quotes the input.
    #[cold]
    fn locate(&self, error: &serde_json::Error) -> Error {
        let (line, character) = self.position(self.offset);
        let later_lines = error.line().saturating_sub(1);
        Error::Json {
            line: line + later_lines,
            character: error.column() + if later_lines == 0 { character } else { 0 },
        }
    }

    /// The line in which the first `length` bytes end, and how many of them are in that line.
    fn position(&self, length: usize) -> (usize, usize) {
        let mut lines = self.text.as_bytes()[..length].rsplit(|&byte| byte == b'\n');
        let character = lines.next().map_or(0, <[u8]>::len);
        (1 + lines.count(), character)
    }
}

/// The value and the length of the number that `bytes` begin with, if it is valid JSON and has at
/// most 15 digits and no exponent.
#[inline(always)]
fn short_decimal(bytes: &[u8]) -> Option<(f64, usize)> {
    let is_negative = bytes.first() == Some(&b'-');
    let (start, mut digits) = (usize::from(is_negative), 0_i64);
    let mut read_digits = |mut end: usize| {
        while let Some(digit @ b'0'..=b'9') = bytes.get(end) {
            digits = digits.wrapping_mul(10).wrapping_add((digit - b'0').into());
            end += 1;
        }
        end
    };
    let point = read_digits(start);
    let (whole_digits, mut decimals, mut end) = (point - start, 0, point);
    if whole_digits == 0 || (whole_digits > 1 && bytes[start] == b'0') {
        return None;
    }
    if bytes.get(point) == Some(&b'.') {
        end = read_digits(point + 1);
        decimals = end - point - 1;
        if decimals == 0 {
            return None;
        }
    }
    if whole_digits + decimals >= POWERS_OF_TEN.len() || matches!(bytes.get(end), Some(b'e' | b'E'))
    {
        return None;
    }
    let size = digits as f64 / POWERS_OF_TEN[decimals];
    Some((if is_negative { -size } else { size }, end))
}
