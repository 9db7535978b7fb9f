//! Withdrawals whose nonce the caller selects, because the load sends the same account's transfers.
//!
//! They have no key, as those of released wallets. The wallet engine submits, follows and posts them.

use tovana_client::{ClientError, Wallet, WithdrawalProgress};
use tovana_keys::BaseKey;
use tovana_protocol::base::OutputKey;
use tovana_protocol::{
    Action, Amount, Operation, OperationId, Payment, PaymentIdentity, PaymentKind, Salt, Signature,
    Withdrawal,
};
use tovana_wallet::legacy::{SignedWithdrawal, import_withdrawals};
use tovana_wallet::{ClientTransport, Engine, Error, Event, MemoryStore, Outcome, Store as _};

/// Checks the balance, waits 6 blocks for a new connector, and signs it. Nothing is sent yet.
pub async fn sign_withdrawal(
    wallet: &mut Wallet,
    destination: OutputKey,
    amount: Amount,
    fee: Amount,
) -> Result<SignedWithdrawal, ClientError> {
    let key = generate_connector_key(wallet);
    sign_with_connector(wallet, key, destination, amount, fee).await
}

pub(super) fn generate_connector_key(wallet: &Wallet) -> BaseKey {
    BaseKey::from_secret(&wallet.get_keys().derive_secret("connector", &rand::random::<[u8; 32]>()))
}

/// Like [`sign_withdrawal`], for the connector under `key`, which may be a spare.
pub(super) async fn sign_with_connector(
    wallet: &mut Wallet,
    key: BaseKey,
    destination: OutputKey,
    amount: Amount,
    fee: Amount,
) -> Result<SignedWithdrawal, ClientError> {
    let (account, required) = (wallet.refresh_account().await?, amount.saturating_add(fee));
    let client = wallet.get_client();
    // One node's proof may be a few seconds old.
    if account.balance < required {
        let balance = client.get_agreed_account(account.address).await?.balance;
        (balance >= required)
            .then_some(())
            .ok_or(ClientError::InsufficientBalance { balance, required })?;
    }
    let connector = wallet.wait_for_connector(key.get_output_key(), amount.max(fee)).await?;
    let signed_height = client.get_base_tip().await?;
    let connector_deadline =
        signed_height.add_blocks(2 * client.get_parameters().inclusion_timeout);
    let connector_signature = Signature([0; 64]);
    let mut withdrawal =
        Withdrawal { destination, amount, fee, connector, connector_deadline, connector_signature };
    let sighash = withdrawal.compute_sighash().ok_or(ClientError::InvalidAmount(amount))?;
    withdrawal.connector_signature = key.sign_sighash(sighash);
    let (is_forced, is_watch_only, label, lock) = Default::default();
    Ok(SignedWithdrawal {
        nonce: account.nonce,
        withdrawal,
        signed_height,
        is_forced,
        is_watch_only,
        label,
        lock,
    })
}

/// Returns the identifier of the operation that [`follow_withdrawal`] sends first.
pub fn compute_operation_id(wallet: &Wallet, signed: &SignedWithdrawal) -> OperationId {
    let withdrawal = Box::new(signed.withdrawal.clone());
    let action = match get_identity(wallet) {
        Some(identity) => {
            let kind = PaymentKind::Withdraw(withdrawal);
            Action::Pay(Payment { identity, reference: String::new(), kind }.into())
        }
        None => Action::Withdraw(withdrawal),
    };
    Operation::from(wallet.sign_action(signed.nonce, action)).compute_id()
}

/// Submits `signed`, forces the exit if needed, and waits without limit for the final Payout.
pub async fn follow_withdrawal(
    wallet: &Wallet,
    signed: SignedWithdrawal,
    on_progress: impl FnMut(WithdrawalProgress) + Send,
) -> Result<Outcome, Error> {
    let (store, mut record) =
        (MemoryStore::default(), import_withdrawals("legacy-load".to_owned(), vec![signed]));
    record.rows[0].identity = get_identity(wallet);
    store.save_record(&record).await?;
    let engine =
        Engine::new(store, ClientTransport::new(wallet.clone()), wallet.get_keys().clone());
    let on_progress = parking_lot::Mutex::new(on_progress);
    let report_progress = |event| {
        if let Event::Withdrawal { progress, .. } = event {
            on_progress.lock()(progress);
        }
    };
    Ok(engine.resume(&record.id, Default::default(), &report_progress).await?.outcome)
}

/// From era 2 on it is a `Pay`, because a used nonce would cancel a `Withdraw`.
fn get_identity(wallet: &Wallet) -> Option<PaymentIdentity> {
    wallet.get_client().has_payment_identities().then_some(PaymentIdentity::Salt(Salt([0; 16])))
}
