//! Unicode normalization. In WebAssembly the host does it, which saves a phone the download of the tables.

#[derive(Clone, Copy)]
pub(crate) enum Form {
    Nfc,
    Nfd,
    Nfkd,
}

#[cfg(not(target_family = "wasm"))]
pub(crate) fn normalize_text(text: &str, form: Form) -> String {
    use unicode_normalization::UnicodeNormalization as _;

    match form {
        Form::Nfc => text.nfc().collect(),
        Form::Nfd => text.nfd().collect(),
        Form::Nfkd => text.nfkd().collect(),
    }
}

#[cfg(target_family = "wasm")]
pub(crate) fn normalize_text(text: &str, form: Form) -> String {
    let name = match form {
        Form::Nfc => "NFC",
        Form::Nfd => "NFD",
        Form::Nfkd => "NFKD",
    };
    js_sys::JsString::from(text).normalize(name).into()
}
