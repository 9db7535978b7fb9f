//! Marks the first and the last row of a payroll, so that a device without the file can tell a
//! single transfer, a partly paid payroll and a finished one apart.
//!
//! A transfer has no free field, so the mark is a signature whose first byte is zero. The wallet
//! signs with new entropy until the signature has the mark, or lacks it. Other programs' signatures
//! have it once in 256 times. A false first mark only makes a lookup answer `open`, and a payroll
//! counts as finished only with both marks.

use tovana_protocol::{Action, SignedAction};

use crate::call::Call;
use crate::{Error, Signer, Store, Transport};

impl<S: Store, T: Transport, G: Signer> Call<'_, S, T, G> {
    /// Signs an action that has a key, as a new operation.
    pub(crate) async fn sign_keyed(
        &self,
        nonce: u64,
        action: Action,
    ) -> Result<SignedAction, Error> {
        let is_boundary = self.progress.lock().boundary_rows.contains(&action);
        loop {
            let signed =
                self.sign_action(nonce, action.clone(), self.transport.generate_entropy()).await?;
            if !self.engine.signer.is_local() || self.is_boundary(&signed) == is_boundary {
                return Ok(signed);
            }
        }
    }

    pub(crate) fn is_boundary(&self, signed: &SignedAction) -> bool {
        self.engine.signer.is_local() && signed.signature.0[0] == 0
    }
}
