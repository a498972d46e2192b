//! Reads one OBX segment, with the codes and units of the mapping that FHIR uses.

use tamsin_fhir::{ChartError, Mapping, Rule, names_other_pressure};
use tamsin_records::Column;

use super::fault::{Code, Fault};
use super::syntax::Segment;
use super::time::{Clock, date};
use crate::event::{CLOCK_SKEW, Event, Millis, Omission, Reading, Status};

/// What monitors send when a sensor is off.
const NO_READING: f64 = -999.0;

/// The codes in OBR-4 that stand for FHIR's category `vital-signs`: LOINC's panels, and SNOMED's
/// "vital signs" and "monitoring of patient".
const VITAL_SIGNS: [&str; 5] = ["8716-3", "85353-1", "34565-2", "46680005", "182777000"];

/// An OBX, and what it is read with.
pub struct Observation<'a> {
    pub result: Segment<'a>,
    /// The OBR that it follows.
    pub order: Segment<'a>,
    pub clock: &'a Clock,
    pub mapping: &'a Mapping,
}

/// What a result holds.
enum Value {
    Number(f32),
    /// Nothing yet, so an earlier version stands.
    Pending,
    NoReading,
    /// HL7 allows it and the model cannot use it, as with "haemolysed" or a range.
    Unusable(ChartError),
}

impl Observation<'_> {
    /// Adds the result to `event`, or else why it was left out. Returns its code as a mapping would
    /// list it, if the mapping does not.
    pub fn add_to(&self, event: &mut Event) -> Result<Option<String>, Fault> {
        let name = self.result.parts(3);
        let mut codes = vec![(name.get(3), name.get(1)), (name.get(6), name.get(4))];
        if name.get(3).is_empty() {
            codes.push(("LN", name.get(1)));
        }
        let is_vital = event.is_adt
            || event.person.ids.is_empty()
            || VITAL_SIGNS.contains(&self.order.text(4).as_str());
        let category = if is_vital {
            "vital-signs"
        } else {
            "laboratory"
        };
        let rule_for = |codes: &[(&str, &str)]| {
            self.mapping
                .rule_for(codes.iter().copied(), |wanted| wanted == category)
        };
        let mut omit = |column, time, reason| {
            event.omissions.push(Omission {
                column: index(column),
                time,
                reason,
            })
        };
        let Some(rule) = rule_for(&codes) else {
            if codes.iter().any(|&code| self.mapping.lists(code)) {
                return Ok(None);
            }
            if let Some((column, code)) = codes
                .iter()
                .find_map(|&code| Some((Mapping::may_be(code)?, code.1)))
            {
                let reason =
                    format!("the code {code} may be {column}, and fhir.toml does not list it");
                omit(column, self.clock.written(), reason);
            }
            return Ok(Some(format!("{}|{}", name.get(3), name.get(1))));
        };
        let panel = self.order.parts(4);
        let names = format!("{} {}", name.get(2), name.get(5));
        if names_other_pressure(rule.column, &names, panel.get(2)) {
            let reason = format!(
                "a pressure with a code of {} is named as another",
                rule.column
            );
            omit(rule.column, self.clock.written(), reason);
            return Ok(None);
        }
        let read = || {
            let Some(status) = self.status()? else {
                return Ok(None);
            };
            match self.value(rule, status)? {
                Value::Pending => Ok(None),
                value => Ok(Some((status, value, self.time(status)?))),
            }
        };
        let note = |fault: &Fault| omit(rule.column, self.clock.written(), fault.to_string());
        let Some((status, value, time)) = read().inspect_err(note)? else {
            return Ok(None);
        };
        if let Value::Unusable(error) = &value {
            omit(rule.column, time, error.to_string());
        }
        let (status, value) = match value {
            Value::Number(value) => (status, value),
            _ => (status.max(Status::Blank), 0.0),
        };
        // A correction may give its codes in another order, so the source is the one that is mapped.
        let mapped = codes.iter().filter(|&&code| rule_for(&[code]).is_some());
        let code = mapped.map(|(_, code)| *code).min().unwrap_or_default();
        let hash = blake3::hash(format!("{code}|{}", self.result.raw(4)).as_bytes());
        let source = u32::from_le_bytes(std::array::from_fn(|byte| hash.as_bytes()[byte]));
        event.add_reading(Reading {
            column: index(rule.column),
            time,
            source,
            value,
            status,
        });
        Ok(None)
    }

    /// By HL7's table 0085. `None` if no result has been made yet.
    fn status(&self) -> Result<Option<Status>, Fault> {
        Ok(Some(
            match self.result.text(11).to_ascii_uppercase().as_str() {
                "I" | "N" | "O" => return Ok(None),
                "P" | "R" | "S" => Status::Preliminary,
                "" | "F" | "U" | "V" | "B" => Status::Final,
                "C" | "A" => Status::Corrected,
                "X" => Status::Blank,
                "D" | "W" => Status::Deleted,
                _ => {
                    return Err(self.result.fault(
                        11,
                        Code::NotInTable,
                        "the result's status is not in HL7's table 0085",
                    ));
                }
            },
        ))
    }

    fn time(&self, status: Status) -> Result<Millis, Fault> {
        let own_day = date(&self.result, 14);
        for (segment, field) in [(&self.result, 14), (&self.order, 7)] {
            // An order's time says nothing of a result that is dated another day.
            let is_that_day = own_day.is_none() || own_day == date(segment, field);
            if let Some(time) = self.clock.instant(segment, field)?.filter(|_| is_that_day) {
                return self.unless_future(time, segment, field);
            }
        }
        // A monitor's message is written as it measures. That is not so for a result that has a
        // date, or for one that changes an earlier result.
        let is_dated = own_day.is_some() || date(&self.order, 7).is_some();
        if is_dated || matches!(status, Status::Corrected | Status::Deleted) {
            return Err(self.result.fault(
                14,
                Code::Missing,
                "the result has no time of day, here or in OBR-7",
            ));
        }
        self.unless_future(self.clock.sent, &Segment::absent("MSH"), 7)
    }

    fn unless_future(
        &self,
        time: Millis,
        segment: &Segment,
        field: usize,
    ) -> Result<Millis, Fault> {
        if time > self.clock.now + CLOCK_SKEW {
            let reason = "the result is dated in the future; check the sender's clock and the ward's --time-zone";
            return Err(segment.fault(field, Code::DataType, reason));
        }
        Ok(time)
    }

    fn value(&self, rule: &Rule, status: Status) -> Result<Value, Fault> {
        match self.result.raw(5) {
            _ if !status.has_value() => return Ok(Value::NoReading),
            "" if status != Status::Corrected => return Ok(Value::Pending),
            "" | "\"\"" => return Ok(Value::NoReading),
            _ => {}
        }
        let unusable = Ok(Value::Unusable(ChartError::NotQuantity(rule.column)));
        let repeats = self.result.repeats(5);
        let [parts] = &repeats[..] else {
            return unusable;
        };
        // With a comparator, as in "<0.01", the number is the assay's limit, and FHIR's is used too.
        let plain = parts.get(1).trim_start_matches(['<', '>', '=', ' ']);
        let text = match (plain, parts.get(2), parts.get(3), parts.get(4)) {
            (text, "", "", "") | ("", text, "", "") => text,
            _ => return unusable,
        };
        let is_whole = !self
            .result
            .raw(5)
            .contains(self.result.separators.subcomponent);
        match text.parse::<f64>() {
            Ok(NO_READING) => Ok(Value::NoReading),
            Ok(number) if number.is_finite() && is_whole => self.convert(rule, number),
            _ if self.result.text(2) == "NM" => {
                let reason = format!("a value of {} is not a number such as 37.5", rule.column);
                Err(self.result.fault(5, Code::DataType, reason))
            }
            _ => unusable,
        }
    }

    /// OBX-6 may have a unit's code and its text, and both again in another system.
    fn convert(&self, rule: &Rule, number: f64) -> Result<Value, Fault> {
        let unit = self.result.parts(6);
        let names = [1, 2, 4, 5].map(|component| unit.get(component));
        let attempts = names
            .iter()
            .filter(|name| !name.is_empty())
            .map(|name| rule.convert(number, name));
        let best = attempts.min_by_key(|attempt| matches!(attempt, Err(ChartError::Unit { .. })));
        match best.unwrap_or_else(|| rule.convert(number, "")) {
            Ok(value) => Ok(Value::Number(value)),
            Err(error @ ChartError::SkippedUnit(_)) => Ok(Value::Unusable(error)),
            Err(error @ ChartError::TooLarge(_)) => {
                Err(self.result.fault(5, Code::DataType, error.to_string()))
            }
            Err(error) => Err(self.result.fault(6, Code::NotInTable, error.to_string())),
        }
    }
}

fn index(column: Column) -> u8 {
    column.index().expect("a mapping names only measurements") as u8
}
