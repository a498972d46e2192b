//! What the server of `tamsin ward` shares with a site's.

pub use crate::admission::bearer;
pub use crate::console::{PAGE, SCRIPT, STYLE, page_routes};
pub use crate::metrics::Scrape;
pub use crate::problem::Refusal;
pub use crate::server::serve;
pub use crate::sign_in::{Portal, Register, SignIn, routes as sign_in_routes};
pub use crate::webhook::receiver::{NotTaken, Receiver};
