//! Payment requests: `tovana:ADDRESS?id=…&amount=5000&network=…&reference=rent`.
//!
//! The `id` and the address select the payer's idempotency key, so an account pays a request once,
//! on any device. The ledger shows that key, by which the payee finds the payment.

use std::collections::HashSet;
use std::fmt;
use std::str::FromStr;

use hex::FromHex;
use serde::Serialize;
use tovana_client::api::{HistoryQuery, MAX_PAGE_ENTRIES};
use tovana_client::{Client, ClientError, IdempotencyKey};
use tovana_keys::parse_recipient;
use tovana_protocol::{Action, Address, Amount, NetworkId, Operation, OperationId, Salt};

use crate::identifier::REQUEST_PREFIX;
use crate::{Error, Kind, Payee, Request, Subject, Terms};

const SCHEME: &str = "tovana";
/// A request with the longest reference, all of it percent-encoded, has under 1,000 bytes.
const MAX_URI_BYTES: usize = 2_048;
/// As in BIP 21, an unknown parameter is ignored unless its name starts with this.
const REQUIRED_PREFIX: &str = "req-";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentRequest {
    pub recipient: Address,
    /// Without it, the payer chooses the amount.
    pub amount: Option<Amount>,
    /// The public reference of the transfer. It is the payee's text, so display it as text.
    pub reference: String,
    /// Without it, the request is an address that may be paid any number of times.
    pub id: Option<Salt>,
    /// The first bytes of the network's identifier.
    pub network: Option<[u8; 4]>,
}

/// A transfer that pays a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RequestPayment {
    pub sender: Address,
    pub amount: Amount,
    pub operation_id: OperationId,
}

impl PaymentRequest {
    /// Returns a request with a random `id`. It needs no network and no store.
    pub fn generate(
        network_id: &NetworkId,
        recipient: Address,
        amount: Option<Amount>,
        reference: String,
    ) -> Result<Self, Error> {
        let (id, network) = (Some(Salt(rand::random())), Some(network_id.get_prefix()));
        Self { recipient, amount, reference, id, network }.check_fields()
    }

    /// Returns the transfer that pays it. `amount` is required if the request has none.
    pub fn build_request(
        &self,
        network_id: &NetworkId,
        amount: Option<Amount>,
    ) -> Result<Request, Error> {
        self.check_network(network_id)?;
        let amount = match (self.amount, amount) {
            (Some(requested), Some(given)) if requested != given => {
                let message =
                    format!("amount is {given}, and the payment request is for {requested}");
                return Err(Error::InvalidRequest(message));
            }
            (requested, given) => requested.or(given).ok_or_else(|| {
                Error::InvalidRequest("the payment request has no amount; pass one".to_owned())
            })?,
        };
        let terms = Terms {
            payee: Payee::Account(self.recipient),
            amount,
            reference: self.reference.clone(),
        };
        Ok(Request { key: self.format_key(), ..Request::new(Kind::Transfer, vec![terms]) })
    }

    /// Returns the newest transfer that pays it in full, and verifies that transfer's receipt. An
    /// unpaid request takes a read of the recipient's whole history.
    pub async fn find_payment(&self, client: &Client) -> Result<Option<RequestPayment>, Error> {
        self.check_network(client.get_network_id())?;
        let key = self.format_key().ok_or_else(|| {
            Error::InvalidRequest(
                "the payment request has no id, so no payment names it".to_owned(),
            )
        })?;
        let key = IdempotencyKey::from_text(&key)?;
        let mut query = HistoryQuery { before: None, limit: Some(MAX_PAGE_ENTRIES) };
        loop {
            let page = client.list_history(self.recipient, &query).await?;
            for entry in &page.entries {
                if let Some(payment) = self.match_operation(key, &entry.operation) {
                    let receipt = client.get_receipt(payment.operation_id).await?;
                    return Ok(receipt.map(|_| payment));
                }
            }
            query.before = page.next_before;
            if query.before.is_none() {
                return Ok(None);
            }
        }
    }

    fn match_operation(
        &self,
        key: IdempotencyKey,
        operation: &Operation,
    ) -> Option<RequestPayment> {
        let Operation::Signed(signed) = operation else { return None };
        let Action::Pay(payment) = &signed.action else { return None };
        let (recipient, amount) = signed.action.get_transfer()?;
        let is_match = payment.identity.get_chain_link()?.0 == key.0
            && recipient == self.recipient
            && Subject::from_action(signed.sender, &signed.action)
                .is_some_and(|it| !it.is_cancellation)
            && Some(amount) >= self.amount;
        let (sender, operation_id) = (signed.sender, operation.compute_id());
        is_match.then_some(RequestPayment { sender, amount, operation_id })
    }

    /// The key has the recipient, so that another payee who copies the `id` blocks no payment.
    pub(crate) fn format_key(&self) -> Option<String> {
        self.id.map(|id| format!("{REQUEST_PREFIX}{id}-{}", self.recipient))
    }

    fn check_network(&self, network_id: &NetworkId) -> Result<(), Error> {
        self.network.map_or(Ok(()), |prefix| check_network("payment request", prefix, network_id))
    }

    fn check_fields(self) -> Result<Self, Error> {
        if self.amount == Some(Amount::ZERO) {
            return Err(ClientError::InvalidAmount(Amount::ZERO).into());
        }
        crate::request::check_reference(&self.reference)?;
        Ok(self)
    }

    fn set_parameter(&mut self, name: &str, value: &str) -> Result<(), &'static str> {
        match name {
            "amount" => {
                let amount = value.parse().ok().filter(|_| !value.starts_with('+'));
                self.amount = Some(Amount(amount.ok_or("a whole number of minor units")?));
            }
            "reference" if value.contains(char::REPLACEMENT_CHARACTER) => return Err("UTF-8"),
            "reference" => self.reference = value.to_owned(),
            "id" => self.id = Some(value.parse().or(Err("32 hex digits"))?),
            "network" => self.network = Some(FromHex::from_hex(value).or(Err("8 hex digits"))?),
            _ if name.starts_with(REQUIRED_PREFIX) => {
                return Err("no such parameter, which only a later wallet supports");
            }
            _ => {}
        }
        Ok(())
    }
}

/// Fails unless `prefix`, which the `subject` has, is that of the wallet's network.
pub(crate) fn check_network(
    subject: &str,
    prefix: [u8; 4],
    network_id: &NetworkId,
) -> Result<(), Error> {
    let [given, expected] = [prefix, network_id.get_prefix()].map(hex::encode);
    let message = format!("the {subject} is for network {given}, and this wallet uses {expected}");
    (given == expected).then_some(()).ok_or(Error::InvalidRequest(message))
}

impl FromStr for PaymentRequest {
    type Err = Error;

    /// Accepts an address without the scheme too.
    fn from_str(text: &str) -> Result<Self, Error> {
        let build_error =
            |reason| Error::InvalidRequest(format!("the payment request has {reason}"));
        if text.len() > MAX_URI_BYTES {
            return Err(build_error(format!("{} bytes; the limit is {MAX_URI_BYTES}", text.len())));
        }
        let text = text.trim();
        if text.contains('#') {
            let reason = "a fragment (#); if it is a payment link, collect it instead";
            return Err(build_error(reason.to_owned()));
        }
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let (scheme, address) = path.split_once(':').unwrap_or((SCHEME, path));
        if !scheme.eq_ignore_ascii_case(SCHEME) {
            return Err(build_error(format!("the scheme {scheme:?}; expected {SCHEME:?}")));
        }
        let recipient = parse_recipient(address).map_err(ClientError::from)?;
        let (amount, reference, id, network) = Default::default();
        let (mut request, mut names) =
            (Self { recipient, amount, reference, id, network }, HashSet::new());
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            let name = name.to_ascii_lowercase();
            let result = match names.insert(name.clone()) {
                true => request.set_parameter(&name, &value),
                false => Err("that parameter only once"),
            };
            result.map_err(|it| build_error(format!("{name:?} = {value:?}; expected {it}")))?;
        }
        request.check_fields()
    }
}

impl fmt::Display for PaymentRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The `id` is first, so that a truncated request cannot lose it and keep its amount.
        let parameters = [
            ("id", self.id.map(|it| it.to_string())),
            ("amount", self.amount.map(|it| it.to_string())),
            ("network", self.network.map(hex::encode)),
            ("reference", Some(self.reference.clone()).filter(|it| !it.is_empty())),
        ];
        let pairs = parameters.into_iter().filter_map(|(name, value)| Some((name, value?)));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
        let separator = if query.is_empty() { "" } else { "?" };
        write!(formatter, "{SCHEME}:{}{separator}{query}", self.recipient)
    }
}

#[cfg(test)]
mod tests {
    use tovana_keys::Keys;

    use super::*;

    const NETWORK_ID: NetworkId = NetworkId([2; 32]);

    fn generate_request(amount: Option<u64>, reference: &str) -> PaymentRequest {
        let recipient = Keys::from_seed([1; 32]).get_address();
        PaymentRequest::generate(&NETWORK_ID, recipient, amount.map(Amount), reference.to_owned())
            .unwrap()
    }

    #[test]
    fn cancellation_of_its_key_does_not_pay_a_request() {
        let (keys, network_id) = (tovana_keys::Keys::from_seed([1; 32]), NetworkId([0; 32]));
        let request =
            PaymentRequest::generate(&network_id, keys.get_address(), None, String::new()).unwrap();
        let key = IdempotencyKey::from_text(&request.format_key().unwrap()).unwrap();
        let marker =
            crate::chain::build_marker(keys.get_address(), key, tovana_protocol::Digest::ZERO);
        let signed = tovana_protocol::SignedAction::sign(&network_id, &keys.identity, 0, marker);
        assert!(request.match_operation(key, &signed.into()).is_none());
    }

    #[test]
    fn request_survives_its_text_and_a_qr_code_holds_it() {
        for reference in ["", "rent & más #3 +1 100%", "amount=1\r\n", &"é".repeat(128)] {
            for request in [None, Some(u64::MAX)].map(|it| generate_request(it, reference)) {
                let uri = request.to_string();
                assert_eq!(format!(" {uri}\r\n").parse::<PaymentRequest>().unwrap(), request);
                assert!(crate::render_qr_svg(&uri).unwrap().contains("<svg"));
            }
        }
    }

    #[test]
    fn address_in_any_case_is_a_request_without_a_key() {
        let address = generate_request(None, "").recipient;
        for text in [format!("{address}"), format!("tovana:{address}?label=Ana").to_uppercase()] {
            let request: PaymentRequest = text.parse().unwrap();
            assert_eq!(request.to_string(), format!("tovana:{address}"));
            assert_eq!(request.build_request(&NETWORK_ID, Some(Amount(1))).unwrap().key, None);
        }
    }

    #[test]
    fn invalid_request_names_its_fault() {
        let address = generate_request(None, "").recipient;
        let cases = [
            ("amount=1.5", "\"1.5\"; expected a whole number"),
            ("amount=-1", "expected a whole number"),
            ("amount=18446744073709551616", "expected a whole number"),
            ("amount=0", "amount 0 is out of range"),
            ("amount=1&AMOUNT=2", "only once"),
            ("id=12", "32 hex digits"),
            ("network=zz", "8 hex digits"),
            ("reference=%E9", "UTF-8"),
            (&format!("reference={}", "a".repeat(257)), "257 bytes"),
            (&"a".repeat(3_000), "the limit is 2048"),
            ("req-expiry=1", "later wallet"),
            ("amount=1#tovlink1", "payment link"),
        ];
        for (query, expected) in cases {
            let error = format!("tovana:{address}?{query}").parse::<PaymentRequest>().unwrap_err();
            assert!(error.to_string().contains(expected), "{query}: {error}");
        }
        assert!(format!("bitcoin:{address}").parse::<PaymentRequest>().is_err());
    }

    #[test]
    fn payment_needs_the_amount_and_the_network_of_the_request() {
        let (fixed, open) = (generate_request(Some(5), ""), generate_request(None, ""));
        assert!(fixed.build_request(&NETWORK_ID, Some(Amount(6))).is_err());
        assert!(fixed.build_request(&NetworkId([3; 32]), None).is_err());
        assert!(open.build_request(&NETWORK_ID, None).is_err());
        let [fixed, open] = [(fixed, None), (open, Some(Amount(5)))]
            .map(|(request, amount)| request.build_request(&NETWORK_ID, amount).unwrap());
        assert!(fixed.rows == open.rows && fixed.key != open.key);
    }
}
