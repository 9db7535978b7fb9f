//! Converts results to JavaScript values, with names in camel case and without loss of precision.

use js_sys::{Array, Object, Reflect};
use serde_json::Value;
use wasm_bindgen::JsValue;

/// An integer is a `bigint`, unless the name of its field ends with one of these.
const NUMBER_SUFFIXES: [&str; 7] = ["_count", "_ms", "decimals", "era", "height", "index", "tip"];

pub fn convert_value(value: &Value) -> JsValue {
    convert_field("", value)
}

fn convert_field(name: &str, value: &Value) -> JsValue {
    match value {
        Value::Null => JsValue::NULL,
        // `tovana wallet verify` reads a receipt as JSON text.
        _ if name == "receipt" => value.to_string().into(),
        Value::Bool(flag) => (*flag).into(),
        Value::String(text) => text.into(),
        Value::Number(number) => match number.as_u64() {
            Some(integer) if !NUMBER_SUFFIXES.iter().any(|it| name.ends_with(it)) => integer.into(),
            _ => number.as_f64().into(),
        },
        Value::Array(items) => Array::from_iter(items.iter().map(convert_value)).into(),
        Value::Object(fields) => {
            let object = Object::new();
            for (name, value) in fields {
                Reflect::set(&object, &format_camel_case(name).into(), &convert_field(name, value))
                    .expect("a new object accepts every field");
            }
            object.into()
        }
    }
}

fn format_camel_case(name: &str) -> String {
    let mut words = name.split('_');
    let mut text = words.next().unwrap_or_default().to_owned();
    for (first, rest) in words.filter_map(|word| word.split_at_checked(1)) {
        text += &first.to_ascii_uppercase();
        text += rest;
    }
    text
}
