//! The erasure rules, as state machines without I/O or clocks.
//!
//! The ledger is a log of [`Entry`]s, and [`State`] is what they add up to. A [`hub::Hub`] decides what
//! to write next; a [`site::Site`] decides what a hospital may train and serve. Both take messages and
//! the time as arguments, and hand back things to send and to save, so the daemons and the simulator
//! run the very same rules.

mod admission;
mod configuration;
mod entry;
pub mod holding;
pub mod hub;
mod message;
mod model;
mod names;
pub mod overview;
mod query;
mod receipt;
pub mod site;
mod state;
mod statement;

pub use admission::{Admission, Admitted, Application, Denial, Invitation, Ticket};
pub use configuration::{Configuration, Removal, Revision, SignedConfiguration};
pub use entry::{
    Charter, Decree, Departure, Entry, Event, Fact, Header, Lessee, Publication, Request, SeatChange,
    UnreadableEntry, encoded_bytes,
};
pub use holding::{Holding, Seal};
pub use message::{Call, CallId, Hello, Listing, Reply, ToHub, ToSite, Version, Welcome};
pub use model::{
    Contribution, Course, Courses, Keep, Layout, Manifest, Part, Purge, Recipe, Retirement, ShardHead,
};
pub use names::{Digest, MalformedName, MalformedSite, Millis, Position, SiteId, Token};
pub use query::{Answer, Changeover, ErasureStatus, Progress, Query, Stage, Wanted};
pub use receipt::{Receipt, ReceiptKey};
pub use state::{Erasure, Erasures, Member, Seat, State};
pub use statement::{Attestation, Attested, Commitment, Presence, SignedHead, Signer, Work};
