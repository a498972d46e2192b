//! A hub's word that it accepted a request, which any hub can check after the ledger is lost.
//!
//! A removed hospital may hold the last copy of a request, and may not erase anyone on its own say.
//! A signature would let it prove the request too, but a storm needs tens of thousands at once, and
//! only hubs ever check them.

use serde::{Deserialize, Serialize};

use crate::ErasureRequest;

/// A request as a site keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// What was accepted.
    pub request: ErasureRequest,
    tag: [u8; 12],
}

/// The key that all hubs share, and no site has.
#[derive(Clone, Copy)]
pub struct ReceiptKey(pub [u8; 32]);

impl ReceiptKey {
    /// The receipt for `request`.
    pub fn issue(&self, request: ErasureRequest) -> Receipt {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        let mut tag = [0; 12];
        hasher
            .update(&request.pseudonym.0)
            .update(&request.accepted_ms.to_le_bytes())
            .finalize_xof()
            .fill(&mut tag);
        Receipt { request, tag }
    }

    pub(crate) fn issue_all(
        &self,
        requests: impl IntoIterator<Item = ErasureRequest>,
    ) -> Vec<Receipt> {
        requests
            .into_iter()
            .map(|request| self.issue(request))
            .collect()
    }

    /// The request, if a hub accepted it.
    pub(crate) fn redeem(&self, receipt: Receipt) -> Option<ErasureRequest> {
        let differences = self
            .issue(receipt.request)
            .tag
            .into_iter()
            .zip(receipt.tag)
            .fold(0, |all, (a, b)| all | (a ^ b));
        (differences == 0).then_some(receipt.request)
    }
}
