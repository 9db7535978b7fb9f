//! The explorer page and the OpenAPI document. The page reads only the public API.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;
use tovana_api::server::Json;
use tovana_api::{build_openapi_document, route};

const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's path, media type and text.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../explorer/index.html")),
    ("/explorer/style.css", "text/css; charset=utf-8", include_str!("../explorer/style.css")),
    ("/explorer/main.js", JAVASCRIPT, include_str!("../explorer/main.js")),
    ("/explorer/dom.js", JAVASCRIPT, include_str!("../explorer/dom.js")),
    ("/explorer/overview.js", JAVASCRIPT, include_str!("../explorer/overview.js")),
    ("/explorer/claims.js", JAVASCRIPT, include_str!("../explorer/claims.js")),
    ("/explorer/members.js", JAVASCRIPT, include_str!("../explorer/members.js")),
    ("/explorer/api.js", JAVASCRIPT, include_str!("../explorer/api.js")),
    ("/explorer/disputes.js", JAVASCRIPT, include_str!("../explorer/disputes.js")),
    ("/explorer/connection.js", JAVASCRIPT, include_str!("../explorer/connection.js")),
    ("/explorer/transactions.js", JAVASCRIPT, include_str!("../explorer/transactions.js")),
    ("/explorer/search.js", JAVASCRIPT, include_str!("../explorer/search.js")),
];

pub(crate) fn build_routes() -> Router {
    let mut router =
        Router::new().route(route::OPENAPI_PATH, get(async || Json(build_openapi_document())));
    for &(path, media_type, text) in FILES {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ];
        router = router.route(path, get((headers, text)));
    }
    router
}
