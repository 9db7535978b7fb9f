//! An operator that neither orders one account's actions nor pays any withdrawal.

use tovana_protocol::{Address, Operation};
use tovana_replica::Interceptor;

pub(super) struct Censor(pub Address);

impl Interceptor for Censor {
    fn admits(&self, operation: &Operation) -> bool {
        !matches!(operation, Operation::Signed(signed) if signed.sender == self.0)
    }
}
