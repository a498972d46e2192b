//! The one way in for a verifier.

use tamsin_founding::Trust;

use crate::audit::Report;
use crate::document::format_of;
use crate::{Certificate, Content, Explanation, Invalid, Signed};

/// Checks a file of any kind that a site signs.
pub fn verify(json: &[u8], trust: &Trust) -> Result<Explanation, Invalid> {
    if format_of(json)? == Report::FORMAT {
        Signed::<Report>::parse(json)?.verify(trust)
    } else {
        Signed::<Certificate>::parse(json)?.verify(trust)
    }
}
