//! What servers of the API share: the connection loop, and Axum extractors whose rejections are
//! [`ApiError`]s, so that every error has one format.

use std::convert::Infallible;

use axum::Router;
use axum::extract::rejection::{BytesRejection, JsonRejection, PathRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::serve::Listener;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::{ApiError, ErrorCode, MAX_REQUEST_BYTES};

/// After an outage, thousands of requests may wait for an earlier nonce. If they took every stream,
/// the request with that nonce would queue behind them until their timeout.
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;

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

/// Serves HTTP/1.1 and cleartext HTTP/2. Dropping the future closes every connection.
pub async fn serve_router(mut listener: TcpListener, router: Router) -> Infallible {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new());
    // Clients cancel a request once another node has answered. By default, 20 cancellations that a
    // busy server has not read yet would close the connection, with all its other requests.
    builder
        .http2()
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize);
    let mut connections = JoinSet::new();
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        // Nagle's algorithm would hold back small frames of a receipt stream.
        let _ = stream.set_nodelay(true);
        let (builder, service) = (builder.clone(), TowerToHyperService::new(router.clone()));
        connections
            .spawn(async move { builder.serve_connection(TokioIo::new(stream), service).await });
        while connections.try_join_next().is_some() {}
    }
}
