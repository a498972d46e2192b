//! Plays made-up stays to a ward as HL7 messages, for the demonstration and the benchmark.

use std::fmt::Write;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::Timestamp;
use tamsin_records::{MEASUREMENTS, Row, Stay};
use tokio::io::BufReader;
use tokio::net::TcpStream;

use crate::mllp;

const HOUR_MS: u64 = 3_600_000;
const YEAR_MS: f64 = 365.25 * 24.0 * HOUR_MS as f64;
const BEDS_A_UNIT: usize = 12;

/// The measurements that are sent, each with a LOINC code and the model's unit.
#[rustfmt::skip]
const CODES: [(&str, &str, &str); 14] = [
    ("HR", "8867-4", "/min"), ("O2Sat", "59408-5", "%"), ("Temp", "8310-5", "Cel"),
    ("SBP", "8480-6", "mm[Hg]"), ("MAP", "8478-0", "mm[Hg]"), ("DBP", "8462-4", "mm[Hg]"),
    ("Resp", "9279-1", "/min"), ("FiO2", "3150-0", "1"), ("BUN", "3094-0", "mg/dL"),
    ("Creatinine", "2160-0", "mg/dL"), ("Glucose", "2345-7", "mg/dL"), ("Lactate", "2524-7", "mmol/L"),
    ("WBC", "6690-2", "10*3/uL"), ("Platelets", "777-3", "10*3/uL"),
];

/// A connection to a ward's feed.
pub struct Sender(BufReader<TcpStream>);

impl Sender {
    /// Connects without TLS.
    pub async fn connect(address: SocketAddr) -> Result<Self> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    /// Sends a message, and fails unless the ward accepts all of it.
    pub async fn send(&mut self, message: &str) -> Result<()> {
        mllp::write(&mut self.0, message).await?;
        let reply = mllp::read(&mut self.0)
            .await?
            .context("the ward has hung up")?;
        let reply = String::from_utf8_lossy(&reply.bytes);
        ensure!(reply.contains("\rMSA|AA|"), "the ward answered {reply:?}");
        Ok(())
    }
}

/// A made-up stay in a bed.
pub struct Occupant {
    /// Counted from 0 across all units.
    pub bed: usize,
    /// It has at least one row.
    pub stay: Stay,
    /// When its first row's hour began.
    pub admitted: Timestamp,
}

impl Occupant {
    /// A patient who was admitted `hours` ago.
    pub fn new(bed: usize, stay: Stay, hours: usize) -> Self {
        let admitted = Timestamp(Timestamp::now().0 - hours as u64 * HOUR_MS);
        Self {
            bed,
            stay,
            admitted,
        }
    }

    /// Sends the admission, and a message for each of the first `hours` rows.
    pub async fn admit(&self, sender: &mut Sender, hours: usize) -> Result<()> {
        sender.send(&self.message("ADT^A01", self.admitted)).await?;
        for (hour, row) in (0..).zip(self.stay.rows.iter().take(hours)) {
            let time = Timestamp(self.admitted.0 + hour * HOUR_MS + HOUR_MS / 2);
            sender.send(&self.results(row, time)).await?;
        }
        Ok(())
    }

    /// A message of this type, such as `ADT^A03`, that names the patient and the visit.
    pub fn message(&self, kind: &str, time: Timestamp) -> String {
        let (id, first) = (self.stay.patient.expose(), &self.stay.rows[0]);
        let age = f64::from(value(first, "Age").unwrap_or(60.0).floor());
        let born = written(self.admitted.0 as i64 - ((age + 0.5) * YEAR_MS) as i64);
        let sex = if value(first, "Gender") == Some(1.0) {
            "M"
        } else {
            "F"
        };
        let (unit, bed) = (self.bed / BEDS_A_UNIT + 1, self.bed % BEDS_A_UNIT + 1);
        let [time, admitted] = [time, self.admitted].map(|time| written(time.0 as i64));
        format!(
            "MSH|^~\\&|SYNTHETIC||TAMSIN||{time}||{kind}|{time}|P|2.5.1\r\
             PID|1||{id}^^^^MR||||{}|{sex}\r\
             PV1|1|I|ICU {unit}^^{bed}{}{admitted}\r",
            &born[..8],
            "|".repeat(41),
        )
    }

    /// A message with the measurements of `row`, made at `time`.
    pub fn results(&self, row: &Row, time: Timestamp) -> String {
        let mut message = self.message("ORU^R01", time);
        _ = write!(message, "OBR|1||||||{}\r", written(time.0 as i64));
        for (name, code, unit) in CODES {
            if let Some(value) = value(row, name) {
                _ = write!(message, "OBX||NM|{code}^{name}^LN||{value}|{unit}|||||F\r");
            }
        }
        message
    }

    /// What a ward learns of `row` from these messages.
    pub fn as_sent(row: &Row) -> Row {
        let mut sent = Row::empty(row.hour);
        for (index, &name) in MEASUREMENTS.iter().enumerate() {
            if CODES.iter().any(|(coded, ..)| *coded == name) {
                sent.values[index] = row.values[index];
            } else if matches!(name, "Age" | "Gender") {
                sent.values[index] = row.values[index].floor();
            }
        }
        sent
    }
}

fn value(row: &Row, name: &str) -> Option<f32> {
    let index = MEASUREMENTS.iter().position(|known| *known == name)?;
    Some(row.values[index]).filter(|value| value.is_finite())
}

fn written(milliseconds: i64) -> String {
    let time = jiff::Timestamp::from_millisecond(milliseconds).unwrap_or_default();
    time.strftime("%Y%m%d%H%M%S%.3f+0000").to_string()
}
