//! Transfers, deposits and withdrawals of one account.

use pyo3::prelude::*;
use serde_json::{from_str, json, to_string};
use tokio::sync::Mutex;
use tovana_client::{
    self as sdk, IdempotencyKey, PaymentLabel, PayrollEntry, PendingDeposit, WithdrawalRow,
};
use tovana_keys::{
    Keys, ToBitcoin as _, format_base_address, format_mnemonic, parse_base_address, parse_mnemonic,
    parse_recipient,
};
use tovana_protocol::{Amount, DepositPurpose};

use crate::client::Client;
use crate::error::{Error, Result};
use crate::runtime::{run_task, run_task_with_progress};
use crate::withdrawal::{self, WithdrawalPlan};

/// The payee, the amount and the reference.
type Row = (String, u64, String);

#[pyclass(frozen, module = "tovana._native")]
pub struct Wallet {
    /// Serves the calls that select no nonce, so that their long waits block no payment.
    shared: sdk::Wallet,
    /// Tracks the account's next nonce.
    signer: Mutex<sdk::Wallet>,
    client: Client,
}

#[pyfunction]
pub fn generate_mnemonic() -> String {
    format_mnemonic(&rand::random())
}

#[pyfunction]
pub fn check_idempotency_key(key: &str) -> Result<()> {
    Ok(IdempotencyKey::from_text(key).map(drop)?)
}

#[pymethods]
impl Wallet {
    /// `list_deposits` returns the unfinished deposits, whose inputs nothing else may spend.
    #[new]
    fn restore(client: &Client, mnemonic: &str, list_deposits: Py<PyAny>) -> Result<Self> {
        let seed = parse_mnemonic(mnemonic).map_err(|it| Error::from_argument("mnemonic", it))?;
        let list_reserved = move || {
            // `Python::attach` would crash a daemon thread that outlives the interpreter.
            let deposits = Python::try_attach(|py| list_deposits.call0(py)?.extract(py));
            let deposits: Vec<String> = deposits.ok_or(std::io::ErrorKind::Interrupted)??;
            let mut reserved = Vec::new();
            for deposit in &deposits {
                let inputs = from_str::<PendingDeposit>(deposit)?.terms.inputs;
                reserved.extend(inputs.iter().map(|input| input.to_bitcoin()));
            }
            Ok(reserved)
        };
        let shared = sdk::Wallet::new(client.sdk.clone(), Keys::from_seed(seed))
            .with_descriptor_key()
            .with_reserved_coins(list_reserved);
        Ok(Self { signer: shared.clone().into(), shared, client: client.clone() })
    }

    fn get_address(&self) -> String {
        self.shared.get_address().to_string()
    }

    fn get_base_address(&self) -> String {
        format_base_address(self.shared.get_base_key().get_output_key())
    }

    /// Returns the confirmed amount and the unconfirmed one.
    fn read_base_balance(&self, py: Python) -> Result<(u64, u64)> {
        let balance = run_task(py, async || Ok(self.shared.read_base_balance().await?))?;
        Ok((balance.confirmed.0, balance.unconfirmed.0))
    }

    fn advance_nonce(&self, py: Python, nonce: u64) -> Result<()> {
        run_task(py, async || {
            self.signer.lock().await.advance_nonce(nonce);
            Ok(())
        })
    }

    fn check_new_key(&self, py: Python, key: &str) -> Result<()> {
        run_task(py, async || {
            Ok(self.client.sdk.check_key_text(self.shared.get_address(), key).await?)
        })
    }

    /// Returns the unsigned payroll entries of `rows`.
    fn build_entries(&self, py: Python, rows: Vec<Row>) -> Result<String> {
        let build_entry = |(index, (recipient, amount, reference)): (usize, Row)| {
            let recipient = parse_recipient(&recipient)
                .map_err(|it| Error::from_argument(&format!("recipient at index {index}"), it))?;
            Ok(PayrollEntry { reference, ..PayrollEntry::new(recipient, Amount(amount)) })
        };
        let entries = rows.into_iter().enumerate().map(build_entry);
        py.detach(|| Ok(to_string(&entries.collect::<Result<Vec<_>>>()?)?))
    }

    fn pay_keyed_payroll(&self, py: Python, entries: &str, key: &str) -> Result<String> {
        run_task(py, async || {
            let (key, mut entries) =
                (IdempotencyKey::from_text(key)?, from_str::<Vec<_>>(entries)?);
            self.signer.lock().await.pay_keyed_payroll(key, &mut entries, |_| {}).await?;
            Ok(to_string(&entries)?)
        })
    }

    fn pay_payroll(&self, py: Python, entries: &str, save: Py<PyAny>) -> Result<String> {
        let save_entries = |entries: &[PayrollEntry]| {
            let text = to_string(entries)?;
            Ok(Python::attach(|py| save.call1(py, (text,)).map(drop))?)
        };
        run_task(py, async || {
            let mut entries: Vec<_> = from_str(entries)?;
            self.signer.lock().await.pay_payroll(&mut entries, save_entries).await?;
            Ok(to_string(&entries)?)
        })
    }

    fn certify_deposit(
        &self,
        py: Python,
        key: &str,
        amount: u64,
        fee: Option<u64>,
        max_fee: Option<u64>,
    ) -> Result<String> {
        run_task(py, async || {
            let (client, amount) = (&self.client.sdk, Amount(amount));
            let (address, key) = (self.shared.get_address(), IdempotencyKey::from_text(key)?);
            if client.has_payment_identities()
                && let Some(record) = client.read_payment_record(address, key).await?
            {
                return Err(sdk::ClientError::KeyReused { nonce: record.nonce }.into());
            }
            let reserved = self.shared.list_reserved_coins()?;
            self.shared.check_deposit_amount(amount)?;
            let fee = client.select_fee(fee.map(Amount), client.quote_base_fee(), amount).await?;
            let max_fee = max_fee.map(Amount);
            if let Some(max_fee) = max_fee.filter(|&max_fee| max_fee < fee) {
                let reason = format_args!("{max_fee} is below the base ledger fee of {fee}");
                return Err(Error::from_argument("max_fee", reason));
            }
            let (funder, merge) =
                self.shared.select_funding(amount.saturating_add(fee), fee, &reserved).await?;
            if let Some(merge) = merge {
                client.broadcast_transaction(&merge).await?;
            }
            let coins = funder.list_free_coins(&reserved).await?;
            let deposit = funder.certify_deposit(amount, fee, DepositPurpose::Balance, &coins);
            Ok(to_string(&PendingDeposit { max_fee, ..deposit.await? })?)
        })
    }

    /// Returns the txid of the credited deposit.
    fn complete_deposit(
        &self,
        py: Python,
        deposit: &str,
        max_fee: Option<u64>,
        on_progress: Py<PyAny>,
    ) -> Result<String> {
        let mut deposit: PendingDeposit = from_str(deposit)?;
        deposit.max_fee = max_fee.map(Amount).or(deposit.max_fee);
        let vault = deposit.list_vaults().next();
        let vault = vault.ok_or(Error::new("internal", "the stored deposit has no vault"))?;
        run_task_with_progress(py, Some(&on_progress), async |progress| {
            self.shared.complete_deposit(&deposit, |it| progress.send_event(json!(it))).await?;
            Ok(vault.outpoint.txid.to_string())
        })
    }

    /// Derives the rows' keys as `tovana wallet withdraw` does.
    fn plan_withdrawals(
        &self,
        py: Python,
        rows: Vec<Row>,
        key: &str,
        fee: Option<u64>,
    ) -> Result<WithdrawalPlan> {
        let key = IdempotencyKey::from_text(key)?;
        let key = self.client.sdk.has_payment_identities().then_some(key);
        let build_row = |(index, (text, amount, reference)): (usize, Row)| {
            let destination = parse_base_address(&text).map_err(|error| {
                Error::from_argument(&format!("destination {text:.100?} at index {index}"), error)
            })?;
            let label = PaymentLabel { reference, key: None };
            Ok(WithdrawalRow { destination, amount: Amount(amount), label })
        };
        let rows = rows.into_iter().enumerate().map(build_row).collect::<Result<Vec<_>>>()?;
        run_task(py, async || {
            WithdrawalPlan::prepare(&self.shared, key, rows, fee.map(Amount)).await
        })
    }

    fn sign_withdrawals(&self, py: Python, plan: &mut WithdrawalPlan) -> Result<String> {
        run_task(py, async || {
            Ok(to_string(&plan.sign_parts(&mut *self.signer.lock().await).await?)?)
        })
    }

    /// Returns the account's next nonce.
    fn submit_withdrawals(&self, py: Python, parts: &str) -> Result<u64> {
        run_task(py, async || {
            let parts: Vec<_> = from_str(parts)?;
            let mut signer = self.signer.lock().await;
            withdrawal::submit_parts(&mut signer, &parts).await;
            Ok(signer.get_next_nonce().await?)
        })
    }

    fn renew_withdrawals(&self, py: Python, parts: &str) -> Result<String> {
        run_task(py, async || {
            let mut parts: Vec<_> = from_str(parts)?;
            withdrawal::renew_parts(&self.shared, &mut parts).await;
            Ok(to_string(&parts)?)
        })
    }

    fn complete_withdrawals(
        &self,
        py: Python,
        key: &str,
        parts: &str,
        is_resumed: bool,
        on_progress: Py<PyAny>,
    ) -> Result<String> {
        run_task_with_progress(py, Some(&on_progress), async |progress| {
            let mut parts: Vec<_> = from_str(parts)?;
            let key = IdempotencyKey::from_text(key)?;
            withdrawal::complete_parts(&self.shared, key, &mut parts, is_resumed, progress).await?;
            Ok(to_string(&parts)?)
        })
    }
}
