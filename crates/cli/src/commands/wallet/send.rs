//! `send`.

use anyhow::{Context as _, ensure};
use clap::error::ErrorKind;
use tovana_keys::parse_recipient;
use tovana_protocol::{Amount, NetworkId};
use tovana_spreadsheet::parse_amount;
use tovana_wallet::{Kind, Payee, PaymentRequest, Request};

use super::error::explain_refusal;
use super::options::{FileOptions, IdentityOptions, ReferenceOption};
use super::payment::pay_request;
use super::session::Session;

#[derive(clap::Args)]
pub struct Arguments {
    /// A side ledger address, tov1…, or a payment request, tovana:…
    #[arg(required_unless_present = "file", conflicts_with = "file")]
    recipient: Option<PaymentRequest>,
    /// In minor units. The fee is debited on top.
    #[arg(value_parser = parse_amount)]
    amount: Option<Amount>,
    /// Send the whole balance, less the fee.
    #[arg(long, conflicts_with = "amount")]
    all: bool,
    #[command(flatten)]
    file: FileOptions,
    #[command(flatten)]
    identity: IdentityOptions,
    #[command(flatten)]
    reference: ReferenceOption,
    /// Make every check, show what would be paid, and send nothing.
    #[arg(long)]
    dry_run: bool,
}

impl Arguments {
    /// Whether it works in every era.
    pub fn is_plain_transfer(&self) -> bool {
        let has_label =
            self.identity.idempotency_key.is_some() || self.reference.reference.is_some();
        let is_address = |it: &PaymentRequest| it.id.is_none() && it.reference.is_empty();
        self.recipient.as_ref().is_some_and(is_address) && !has_label
    }
}

pub async fn send_transfers(session: &Session, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { recipient, amount, all, file, identity, reference, dry_run } = arguments;
    session.load_key_file()?;
    let parse_payee = |text: &str| Ok(Payee::Account(parse_recipient(text)?));
    let rows = file.read_payments(
        &session.get_client()?,
        (&identity, &reference),
        "recipient",
        parse_payee,
    )?;
    let request = match rows {
        Some(rows) => Request { is_file: true, ..identity.build_request(Kind::Transfer, rows) },
        None => {
            let payee = recipient.context("expected RECIPIENT or --file")?;
            let network_id = *session.get_client()?.get_network_id();
            build_single(&network_id, &payee, (amount, all), &identity, reference)?
        }
    };
    pay_request(session, &session.open_connected_engine().await?, request, dry_run).await
}

/// An option may add to what `payee` requests, and never changes it.
fn build_single(
    network_id: &NetworkId,
    payee: &PaymentRequest,
    (amount, is_whole_balance): (Option<Amount>, bool),
    identity: &IdentityOptions,
    ReferenceOption { reference }: ReferenceOption,
) -> anyhow::Result<Request> {
    if amount.or(payee.amount).is_none() && !is_whole_balance {
        let message = "<AMOUNT> or --all is required, unless a payment request has the amount\n";
        clap::Error::raw(ErrorKind::MissingRequiredArgument, message).exit();
    }
    let conflicts = [
        ("--all", "amount", is_whole_balance && payee.amount.is_some()),
        ("--reference", "reference", reference.is_some() && !payee.reference.is_empty()),
        ("--name", "id", identity.idempotency_key.is_some() && payee.id.is_some()),
        ("--new", "id", identity.new && payee.id.is_some()),
    ];
    for (option, parameter, is_conflict) in conflicts {
        ensure!(
            !is_conflict,
            "nothing was sent: {option} conflicts with the payment request's {parameter}"
        );
    }
    let amount = amount.or(is_whole_balance.then_some(Amount::ZERO));
    let Request { mut rows, key, .. } =
        payee.build_request(network_id, amount).map_err(explain_refusal)?;
    rows[0].reference.extend(reference);
    let request = identity.build_request(Kind::Transfer, rows);
    Ok(Request { is_whole_balance, key: key.or(request.key.clone()), ..request })
}
