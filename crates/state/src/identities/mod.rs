//! Who is one person: what is stated, and one hop over a number.

mod grounds;
mod namesakes;
pub(crate) mod neighbours;
mod numbers;
pub(crate) mod reach;
pub(crate) mod rivals;
pub(crate) mod stated;
