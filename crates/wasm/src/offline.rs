//! The functions that need no network.

use serde_json::json;
use tovana_client::Network;
use tovana_keys::{Keys, format_mnemonic, parse_mnemonic};
use tovana_ledger::Rules;
use tovana_wallet::{Link, PaymentRequest, json};
use wasm_bindgen::prelude::*;

use crate::convert::convert_value;
use crate::error::{Error, Result};

#[wasm_bindgen(js_name = generateMnemonic)]
pub fn generate_mnemonic() -> String {
    format_mnemonic(&rand::random())
}

#[wasm_bindgen(js_name = normalizeMnemonic)]
pub fn normalize_mnemonic(mnemonic: &str) -> Result<String> {
    Ok(format_mnemonic(&parse_seed(mnemonic)?))
}

#[wasm_bindgen(js_name = deriveAddress)]
pub fn derive_address(mnemonic: &str) -> Result<String> {
    Ok(Keys::derive_identity(&parse_seed(mnemonic)?).get_address().to_string())
}

#[wasm_bindgen(js_name = describeNetwork)]
pub fn describe_network(text: &str) -> Result<JsValue> {
    let Network { genesis, currency, .. } = parse_network(text)?;
    let id = genesis.compute_network_id().to_string();
    let count = genesis.parameters.confirmations;
    let fees = Rules::from_genesis(&genesis).get_fees();
    Ok(convert_value(&json!({
        "id": id,
        "currency": currency,
        "confirmation_count": count,
        "max_cancellation_fee": fees.transfer_fee.saturating_add(fees.record_fee),
    })))
}

#[wasm_bindgen(js_name = parsePaymentRequest)]
pub fn parse_payment_request(text: &str) -> Result<JsValue> {
    Ok(convert_value(&json::describe_request(&text.parse::<PaymentRequest>()?)))
}

#[wasm_bindgen(js_name = parseLink)]
pub fn parse_link(text: &str) -> Result<JsValue> {
    let link: Link = text.parse()?;
    let (amount, address) = (link.get_amount(), link.get_address());
    Ok(convert_value(&json!({ "link": link.to_string(), "amount": amount, "address": address })))
}

#[wasm_bindgen(js_name = formatLinkUrl)]
pub fn format_link_url(link: &str, base_url: &str) -> Result<String> {
    Ok(link.parse::<Link>()?.format_url(base_url))
}

#[wasm_bindgen(js_name = renderQrSvg)]
pub fn render_qr_svg(text: &str) -> Result<String> {
    Ok(tovana_wallet::render_qr_svg(text)?)
}

pub fn parse_seed(mnemonic: &str) -> Result<[u8; 32]> {
    parse_mnemonic(mnemonic).map_err(|error| Error::from_argument("mnemonic", error))
}

/// `text` is `network.toml` as JSON.
pub fn parse_network(text: &str) -> Result<Network> {
    let network: Network = serde_json::from_slice(text.as_bytes())
        .map_err(|it| Error::from_argument("network", it))?;
    network.genesis.validate().map_err(|error| Error::from_argument("network", error))?;
    Ok(network)
}
