//! Who is one person: what is stated, and one hop over a number.

pub(crate) mod neighbours;
pub(crate) mod numbers;
pub(crate) mod stated;
