//! `send-base` and `descriptor`, which need the side ledger only to check a name.

use serde_json::json;
use tovana_keys::Keys;
use tovana_protocol::Amount;
use tovana_protocol::base::OutputKey;
use tovana_spreadsheet::parse_amount;
use tovana_wallet::{Kind, Payee, Request, Terms};

use super::options::IdentityOptions;
use super::payment::pay_request;
use super::session::Session;
use crate::base_address::{format_base_address, parse_base_address};

#[derive(clap::Args)]
pub struct SendArguments {
    /// A base ledger address, bcrt1p…
    #[arg(value_parser = parse_base_address)]
    address: OutputKey,
    /// In minor units. The fee is paid on top.
    #[arg(required_unless_present = "all", value_parser = parse_amount)]
    amount: Option<Amount>,
    /// Send all base coins, less the fee.
    #[arg(long, conflicts_with = "amount")]
    all: bool,
    /// The base ledger fee [default: enough for the next block]
    #[arg(long, value_parser = parse_amount)]
    fee: Option<Amount>,
    #[command(flatten)]
    identity: IdentityOptions,
}

impl SendArguments {
    pub fn has_name(&self) -> bool {
        self.identity.idempotency_key.is_some()
    }
}

pub async fn send_coins(session: &Session, arguments: SendArguments) -> anyhow::Result<()> {
    let SendArguments { address, amount, all, fee, identity } = arguments;
    let rows = vec![Terms::new(Payee::Base(address), amount.unwrap_or_default())];
    let request =
        Request { fee, is_whole_balance: all, ..identity.build_request(Kind::BasePayment, rows) };
    pay_request(session, &session.open_engine().await?, request, false).await
}

pub fn show_descriptor(session: &Session) -> anyhow::Result<()> {
    let key_file = session.load_key_file()?;
    let keys = Keys::from_seed(session.unlock_seed(&key_file)?);
    let key = keys.get_descriptor_key().get_output_key();
    let (descriptor, address) = (keys.format_descriptor(), format_base_address(key));
    if key != key_file.get_receiving_key() {
        let text = format!(
            "No descriptor can express this wallet's base address. The descriptor spends what \
             `send-base`, `withdraw --to` and `exit --to` pay to {address}."
        );
        session.console.print_warning(text);
    }
    let value = json!({ "descriptor": descriptor, "base_address": address });
    session.console.print_result(&value, descriptor)
}
