//! The bearer token that every admin request needs, unless it only reads.

use std::path::Path;

use anyhow::Context as _;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;
use tovana_storage::{FileAccess, write_file_atomically};

pub(super) const TOKEN_FILE_NAME: &str = "admin.token";
pub(super) const TOKEN_DIRECTORY_PATH: &str = "/token-directory";

/// Replaces the token file, so that a token that leaked ends with the next start.
pub(super) fn create_token(data_directory: &Path) -> String {
    let (token, path) =
        (hex::encode(rand::random::<[u8; 32]>()), data_directory.join(TOKEN_FILE_NAME));
    // A full disk must not keep the node from guarding.
    if let Err(error) =
        write_file_atomically(&path, FileAccess::OwnerOnly, |file| writeln!(file, "{token}"))
    {
        tracing::error!(%error, "cannot write {}; admin commands need a restart", path.display());
    }
    token
}

pub(super) fn read_token(path: &Path) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| {
        format!("cannot read {}; run this as the node's user, or pass --token-file", path.display())
    })?;
    Ok(text.trim().to_owned())
}

pub(super) async fn require_token(
    State(token): State<String>,
    request: Request,
    next: Next,
) -> Response {
    let header = request.headers().get(AUTHORIZATION);
    let offered = header.and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if request.method().is_safe() || offered.unwrap_or_default().ct_eq(token.as_bytes()).into() {
        return next.run(request).await;
    }
    let reason = format!("this needs the bearer token in the data directory's {TOKEN_FILE_NAME}");
    (StatusCode::UNAUTHORIZED, reason).into_response()
}
