//! `request`: the payee's side of a payment request, which needs no passphrase. `send` pays one.

use serde_json::json;
use tovana_protocol::Amount;
use tovana_spreadsheet::parse_amount;
use tovana_wallet::json::describe_request;
use tovana_wallet::{PaymentRequest, RequestPayment};

use super::error::PaymentState;
use super::qr_code::{QrFileOption, format_for_terminal};
use super::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a `tovana:` URI and its QR code, which `send` pays once.
    Create {
        /// In minor units [default: the payer chooses]
        #[arg(value_parser = parse_amount)]
        amount: Option<Amount>,
        /// Public text of the payment, such as an invoice number: up to 256 bytes.
        #[arg(long, value_name = "TEXT")]
        reference: Option<String>,
        #[command(flatten)]
        qr_file: QrFileOption,
    },
    /// Show whether a request is paid, and by whom.
    Lookup {
        #[arg(value_name = "URI")]
        request: PaymentRequest,
    },
}

pub async fn run_command(session: &Session, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create { amount, reference, qr_file } => {
            let (network_id, address) = (
                session.load_network()?.genesis.compute_network_id(),
                session.load_key_file()?.address,
            );
            let request = PaymentRequest::generate(
                &network_id,
                address,
                amount,
                reference.unwrap_or_default(),
            )?;
            let uri = request.to_string();
            qr_file.write_code(&uri)?;
            session
                .console
                .print_result(&describe_request(&request), format_for_terminal(&uri)? + &uri)
        }
        Command::Lookup { request } => {
            let payment = request.find_payment(&session.connect().await?).await?;
            let (state, text) = match payment {
                Some(RequestPayment { sender, amount, operation_id }) => (
                    PaymentState::Paid,
                    format!(
                        "{sender} has paid {amount} for the request.\nId            {operation_id}"
                    ),
                ),
                None => (PaymentState::Open, "The request has not been paid.".to_owned()),
            };
            session.console.print_result(&json!({ "state": state, "payment": payment }), text)
        }
    }
}
