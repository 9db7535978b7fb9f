//! QR codes of payment requests and payment links.

use qrcode::QrCode;
use qrcode::render::{svg, unicode};

use crate::Error;

/// Returns an SVG document, black on white.
pub fn render_qr_svg(text: &str) -> Result<String, Error> {
    Ok(encode_text(text)?.render::<svg::Color>().build())
}

/// Returns lines of block characters, in which the ink is the light part, as on a dark terminal.
pub fn render_qr_text(text: &str) -> Result<String, Error> {
    let (light, dark) = (unicode::Dense1x2::Dark, unicode::Dense1x2::Light);
    Ok(encode_text(text)?.render().light_color(light).dark_color(dark).build())
}

fn encode_text(text: &str) -> Result<QrCode, Error> {
    QrCode::new(text).map_err(|error| {
        Error::InvalidRequest(format!("no QR code holds a text of {} bytes: {error}", text.len()))
    })
}
