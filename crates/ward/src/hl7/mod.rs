//! Reads HL7 v2 messages into events, and writes their acknowledgements. Nothing here does I/O.

pub mod ack;
pub mod fault;
pub mod message;
mod observation;
pub mod syntax;
mod time;
