//! What one message says of one patient. These types are stored with postcard, which is positional,
//! so only append variants. None can be printed, since they hold ids and measurements.

use serde::{Deserialize, Serialize};

/// Milliseconds since 1970, or a length of time in milliseconds.
pub type Millis = i64;

pub const MINUTE: Millis = 60_000;
pub const HOUR: Millis = 60 * MINUTE;

/// How far a sender's clock may be ahead of this machine's, or of another sender's.
pub const CLOCK_SKEW: Millis = 5 * MINUTE;

pub fn now() -> Millis {
    jiff::Timestamp::now().as_millisecond()
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Event {
    /// The same for a message that is sent again.
    pub digest: [u8; 12],
    /// When it arrived.
    pub heard: Millis,
    /// When its sender wrote it.
    pub sent: Millis,
    /// Whether it comes from the system that registers patients, whose word on them counts most.
    pub is_adt: bool,
    pub person: Person,
    /// The ids that a merge has replaced by those of `person`.
    pub retired: Vec<Identifier>,
    pub setting: Setting,
    pub movement: Option<Movement>,
    pub readings: Vec<Reading>,
    pub omissions: Vec<Omission>,
}

/// The visit and the bed that a message names, whatever else it says of them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Setting {
    /// PV1-19, which may be empty.
    pub visit: String,
    /// PV1-3, if it has a room or a bed.
    pub bed: Option<Place>,
}

impl Event {
    pub fn has_results(&self) -> bool {
        !self.readings.is_empty() || !self.omissions.is_empty()
    }

    /// The time of its newest result.
    pub fn measured(&self) -> Option<Millis> {
        let readings = self.readings.iter().map(|reading| reading.time);
        let omissions = self.omissions.iter().map(|omission| omission.time);
        readings.chain(omissions).max()
    }

    /// Keeps one version of each result, which is the last. But a blank beside a value, such as a
    /// monitor's alarm limits under the same code, takes nothing back.
    pub fn add_reading(&mut self, reading: Reading) {
        match self
            .readings
            .iter_mut()
            .find(|known| known.key() == reading.key())
        {
            Some(_) if reading.status == Status::Blank => {}
            Some(known) if known.status == Status::Deleted => {
                *known = Reading {
                    status: reading.status.max(Status::Corrected),
                    ..reading
                };
            }
            Some(known) => *known = reading,
            None => self.readings.push(reading),
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Person {
    /// The one to show comes first. A monitor's message may have none.
    pub ids: Vec<Identifier>,
    pub name: Option<String>,
    /// As FHIR writes a date.
    pub born: Option<String>,
    /// As FHIR writes it.
    pub gender: Option<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identifier {
    pub value: String,
    /// Who assigned it. It may be empty, as may `kind`.
    pub authority: String,
    pub kind: String,
    /// Whether a sender knows the patient by it. Other ids, such as an insurer's number, may be
    /// shared by a family or be a placeholder.
    pub is_record_number: bool,
}

impl Identifier {
    pub fn is_same(&self, other: &Self) -> bool {
        self.value == other.value && agree(&self.authority, &other.authority)
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub unit: String,
    pub room: String,
    pub bed: String,
    pub facility: String,
}

impl Place {
    /// Whether it is more than a unit.
    pub fn is_bed(&self) -> bool {
        !self.bed.is_empty() || !self.room.is_empty()
    }

    /// The same for every name of one bed.
    pub fn without_facility(&self) -> Self {
        Self {
            facility: String::new(),
            ..self.clone()
        }
    }

    /// Monitors often leave out the facility.
    pub fn is_same_bed(&self, other: &Self) -> bool {
        (&self.unit, &self.room, &self.bed) == (&other.unit, &other.room, &other.bed)
            && agree(&self.facility, &other.facility)
    }
}

/// Whether two optional parts of a name are equal, or one of them was left out.
pub fn agree(one: &str, other: &str) -> bool {
    one == other || one.is_empty() || other.is_empty()
}

/// What a message says of a visit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Movement {
    pub kind: Kind,
    /// The visit's number, which may be empty.
    pub visit: String,
    pub at: Millis,
    pub admitted: Option<Millis>,
    pub place: Option<Place>,
    pub prior_place: Option<Place>,
    /// Whether it shows that the patient has a bed, so that it may begin a stay.
    pub is_inpatient: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Admit,
    Transfer,
    Discharge,
    Update,
    CancelAdmit,
    CancelTransfer,
    CancelDischarge,
    /// The visit had this number until now.
    Renumber(String),
    /// A result says where its patient is.
    Mention,
}

/// One version of one result.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub column: u8,
    pub time: Millis,
    /// A hash of its code and sub-id, which tells two results of one time and column apart.
    pub source: u32,
    /// In the model's unit. It is 0 unless the status [has a value](Status::has_value).
    pub value: f32,
    pub status: Status,
}

/// What the versions of one result share.
pub type ReadingKey = (u8, Millis, u32);

impl Reading {
    pub fn key(&self) -> ReadingKey {
        (self.column, self.time, self.source)
    }
}

/// Among those with a value, a later variant is never replaced by an earlier one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Status {
    Preliminary,
    Final,
    Corrected,
    /// There is no reading. It takes back an earlier value, but monitors mostly send it without one.
    Blank,
    Deleted,
}

impl Status {
    pub fn has_value(self) -> bool {
        self <= Self::Corrected
    }
}

/// A result that the model needs, and that could not be read without guessing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Omission {
    pub column: u8,
    pub time: Millis,
    pub reason: String,
}
