//! Axum extractors whose rejections are [`ApiError`]s, so that every error has one format.

use axum::Router;
use axum::extract::rejection::{BytesRejection, JsonRejection, PathRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{ApiError, CUSTODY_HEADER, CustodyRequest, ErrorCode, MAX_REQUEST_BYTES};

pub type ApiResult<T> = Result<Json<T>, ApiError>;

pub struct Json<T>(pub T);
pub struct Path<T>(pub T);
pub struct Query<T>(pub T);

/// Limits the bodies of routes that set no limit of their own, and answers unknown routes.
pub fn finish_router(router: Router) -> Router {
    let refuse_request = async |method: Method, uri: Uri| {
        ApiError::new(
            ErrorCode::NotFound,
            format_args!("there is no route {method} {:.200}", uri.path()),
        )
    };
    router
        .fallback(refuse_request)
        .method_not_allowed_fallback(refuse_request)
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.code.get_http_status()).unwrap_or_default();
        (status, axum::Json(self)).into_response()
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        Ok(Self(axum::Json::from_request(request, state).await?.0))
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        Ok(Self(axum::extract::Path::from_request_parts(parts, state).await?.0))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        Ok(Self(axum::extract::Query::from_request_parts(parts, state).await?.0))
    }
}

impl<S: Send + Sync> axum::extract::OptionalFromRequestParts<S> for CustodyRequest {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Option<Self>, ApiError> {
        let value = parts.headers.get(CUSTODY_HEADER);
        let request = value.map(|value| String::from_utf8_lossy(value.as_bytes()).parse());
        request.transpose().map_err(|reason| {
            let message = format_args!("header {CUSTODY_HEADER} is malformed: {reason}");
            ApiError::new(ErrorCode::MalformedRequest, message)
        })
    }
}

macro_rules! convert_rejections {
    ($($rejection:ty),+) => {$(
        impl From<$rejection> for ApiError {
            fn from(rejection: $rejection) -> Self {
                let code = match rejection.status() {
                    StatusCode::PAYLOAD_TOO_LARGE => ErrorCode::RequestTooLarge,
                    _ => ErrorCode::MalformedRequest,
                };
                Self::new(code, rejection.body_text())
            }
        }
    )+};
}

convert_rejections!(BytesRejection, JsonRejection, PathRejection, QueryRejection);
