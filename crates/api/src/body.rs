//! Reads the body of an HTTP response from a server that is not trusted.

#[derive(Debug, thiserror::Error)]
pub enum BodyError {
    #[error(transparent)]
    Transport(#[from] reqwest::Error),
    #[error("the response exceeds the limit of {0} bytes")]
    TooLarge(usize),
}

/// Stops at the first chunk past `max_byte_count`.
pub async fn read_body(
    mut response: tovana_platform::http::Response,
    max_byte_count: usize,
) -> Result<Vec<u8>, BodyError> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_byte_count {
            return Err(BodyError::TooLarge(max_byte_count));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}
