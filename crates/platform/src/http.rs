//! Sends a request, and reads its response in chunks.

#[cfg(not(target_family = "wasm"))]
pub use reqwest::Response;

#[cfg(target_family = "wasm")]
pub use self::web::Response;

/// Returns once the response's headers have arrived.
pub async fn send_request(request: reqwest::RequestBuilder) -> reqwest::Result<Response> {
    #[cfg(not(target_family = "wasm"))]
    return request.send().await;
    #[cfg(target_family = "wasm")]
    return send_wrapper::SendWrapper::new(request.send()).await.map(Response::new);
}

#[cfg(target_family = "wasm")]
mod web {
    use bytes::Bytes;
    use futures::stream::BoxStream;
    use futures::{StreamExt as _, TryStreamExt as _};
    use reqwest::StatusCode;
    use reqwest::header::HeaderMap;
    use send_wrapper::SendWrapper;

    /// The part of the native `reqwest::Response` that clients use.
    pub struct Response {
        status: StatusCode,
        headers: HeaderMap,
        chunks: BoxStream<'static, reqwest::Result<Bytes>>,
    }

    impl Response {
        pub(super) fn new(response: reqwest::Response) -> Self {
            let (status, headers) = (response.status(), response.headers().clone());
            Self { status, headers, chunks: SendWrapper::new(response.bytes_stream()).boxed() }
        }

        pub fn status(&self) -> StatusCode {
            self.status
        }

        pub fn headers(&self) -> &HeaderMap {
            &self.headers
        }

        /// Returns `None` at the end of the body.
        pub async fn chunk(&mut self) -> reqwest::Result<Option<Bytes>> {
            self.chunks.try_next().await
        }
    }
}
