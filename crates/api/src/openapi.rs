//! The OpenAPI 3.1 document, generated from the [route table](super::route) and its types.

use schemars::generate::SchemaSettings;
use schemars::transform::RecursiveTransform;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Map, Value, json};
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Digest, OperationId, Receipt};

use super::route::{self, Method, Route, Visitor};
use super::{ApiError, CUSTODY_HEADER, ReceiptWithCustody};

const JSON_TYPE: &str = "application/json";

/// Returns the schema of the path parameter with a name.
type DescribeParameter = fn(&mut SchemaGenerator, &str) -> Schema;

/// Builds the document of the routes that it visits.
pub struct DocumentBuilder {
    generator: SchemaGenerator,
    paths: Value,
    error: Schema,
    describe_parameter: DescribeParameter,
}

pub fn build_openapi_document() -> Value {
    let mut builder = DocumentBuilder::new::<ApiError>(|generator, name| match name {
        "address" => generator.subschema_for::<Address>(),
        "key" => generator.subschema_for::<Digest>(),
        "id" => generator.subschema_for::<OperationId>(),
        _ if name.ends_with("txid") => generator.subschema_for::<Txid>(),
        _ => generator.subschema_for::<u64>(),
    });
    route::visit_routes(&mut builder);
    builder.add_batch_route();
    builder.build_document("Tovana node API", "Served by every operator and watcher.")
}

/// Rewrites the string constants of a union as one `enum`. Documented variants become separate
/// members, of which some generated clients accept only the first.
fn merge_constants(schema: &mut Schema) {
    for keyword in ["oneOf", "anyOf"] {
        let Some(Value::Array(members)) = schema.get_mut(keyword) else { continue };
        let (mut values, mut descriptions) = (Vec::new(), Vec::new());
        members.retain(|member| {
            match (&member["const"], &member["enum"], member["description"].as_str()) {
                (value @ Value::String(name), _, description) => {
                    descriptions.extend(description.map(|text| format!("`{name}`: {text}")));
                    values.push(value.clone());
                }
                (_, Value::Array(names), _) if member["type"] == "string" => {
                    values.extend(names.iter().cloned());
                }
                _ => return true,
            }
            false
        });
        if values.is_empty() {
            continue;
        }
        if members.is_empty() {
            schema.remove(keyword);
            schema.insert("type".into(), "string".into());
            schema.insert("enum".into(), values.into());
        } else {
            members.insert(0, json!({ "type": "string", "enum": values }));
        }
        let summary = schema.get("description").and_then(Value::as_str).map(str::to_owned);
        let description = Vec::from_iter(summary.into_iter().chain(descriptions)).join("\n\n");
        schema.insert("description".into(), description.into());
    }
}

fn describe_custody_header() -> Value {
    let description = "Adds the custody beside each receipt, as `x-with-custody` describes. The \
        value is the comma-separated addresses of the live cosigning watchers, or `operators`.";
    let schema = json!({ "type": "string" });
    json!({ "name": CUSTODY_HEADER, "in": "header", "description": description, "schema": schema })
}

impl Visitor for DocumentBuilder {
    fn visit_route<Request: JsonSchema, Response: JsonSchema>(
        &mut self,
        route: &Route<Request, Response>,
    ) {
        let response = self.generator.subschema_for::<Response>();
        let (media_type, mut media) = match route.method {
            Method::Get | Method::Post | Method::Put => (JSON_TYPE, json!({ "schema": response })),
            Method::Subscribe => ("text/event-stream", json!({ "x-event-data": response })),
        };
        // A union in `schema` would change the types of generated clients that send no such header.
        let returns_receipt = Response::schema_id() == Receipt::schema_id();
        if returns_receipt {
            media["x-with-custody"] = self.generator.subschema_for::<ReceiptWithCustody>().into();
        }
        let content = json!({ media_type: media });
        let mut operation =
            self.describe_operation(&route.name.to_lowercase(), route.description.trim(), &content);
        let mut parameters = self.list_path_parameters(route.path);
        parameters.extend(returns_receipt.then(describe_custody_header));
        let method = match route.method {
            Method::Get | Method::Subscribe => "get",
            Method::Post => "post",
            Method::Put => "put",
        };
        if method == "get" {
            parameters.extend(self.list_query_parameters::<Request>());
        } else if Request::schema_id() != <()>::schema_id() {
            let schema = self.generator.subschema_for::<Request>();
            operation["requestBody"] =
                json!({ "required": true, "content": { JSON_TYPE: { "schema": schema } } });
        }
        operation["parameters"] = parameters.into();
        self.paths[route.path][method] = operation;
    }
}

impl DocumentBuilder {
    /// `Error` is the body of every response whose status is not 200.
    pub fn new<Error: JsonSchema>(describe_parameter: DescribeParameter) -> Self {
        let settings = SchemaSettings::draft2020_12()
            .with(|settings| settings.definitions_path = "/components/schemas".into())
            .with_transform(RecursiveTransform(merge_constants));
        let mut generator = settings.into_generator();
        let error = generator.subschema_for::<Error>();
        Self { generator, paths: Value::Object(Map::new()), error, describe_parameter }
    }

    pub fn build_document(mut self, title: &str, description: &str) -> Value {
        let description = format!("{description} Amounts are 64-bit integers in minor units.");
        json!({
            "openapi": "3.1.0",
            "info": { "title": title, "version": env!("CARGO_PKG_VERSION"), "description": description },
            "paths": self.paths,
            "components": { "schemas": self.generator.take_definitions(true) },
        })
    }

    fn add_batch_route(&mut self) {
        let description =
            "Submits up to 4,096 Borsh-encoded operations, and streams their results.";
        let content = json!({ "application/octet-stream": {} });
        let mut operation = self.describe_operation("submit_batch", description, &content);
        operation["requestBody"] = json!({ "required": true, "content": content });
        operation["parameters"] = json!([describe_custody_header()]);
        self.paths[route::SUBMIT_BATCH_PATH]["post"] = operation;
    }

    fn describe_operation(&self, name: &str, description: &str, content: &Value) -> Value {
        json!({
            "operationId": name,
            "description": description,
            "responses": {
                "200": { "description": "Success", "content": content },
                "default": { "description": "Error", "content": { JSON_TYPE: { "schema": self.error } } },
            },
        })
    }

    fn list_path_parameters(&mut self, path: &str) -> Vec<Value> {
        let names =
            path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        let describe_parameter = |name: &str| {
            let schema = (self.describe_parameter)(&mut self.generator, name);
            json!({ "name": name, "in": "path", "required": true, "schema": schema })
        };
        names.map(describe_parameter).collect()
    }

    fn list_query_parameters<Query: JsonSchema>(&mut self) -> Vec<Value> {
        let query = Query::json_schema(&mut self.generator);
        let properties = query.get("properties").and_then(Value::as_object).into_iter().flatten();
        properties
            .map(|(name, schema)| json!({ "name": name, "in": "query", "schema": schema }))
            .collect()
    }
}
