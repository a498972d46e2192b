//! The routes about identifier systems.

use crate::client::Client;
use crate::error::Error;
use crate::shapes::{SystemDeclaration, Systems};

impl Client {
    /// Every identifier system that an id may name.
    pub async fn systems(&self) -> Result<Systems, Error> {
        self.get("/v1/systems").await
    }

    /// Declares an identifier system, or the form of its ids, for good.
    pub async fn declare(&self, declaration: &SystemDeclaration) -> Result<Systems, Error> {
        self.post("/v1/systems", declaration).await
    }
}
