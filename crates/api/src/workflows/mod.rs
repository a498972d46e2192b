//! What a site does behind its routes, or beside them. Nothing here declares a route or calls one.

pub mod due_stays;
pub mod follower;
pub mod gate;
pub mod returned_stays;
pub mod room;
