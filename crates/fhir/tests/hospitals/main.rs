//! Exports and prefetches in the shapes that hospitals' servers and download programs give them.

mod codes;
mod downloads;
mod faults;
mod histories;
mod meanings;
mod prefetches;
mod series;
mod stays;
mod support;
mod unreadable;
