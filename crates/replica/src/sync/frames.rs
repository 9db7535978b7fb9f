//! Responses that do not end. A frame is a Borsh list of bytes, and an empty one is a keepalive.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use axum::body::Body;
use borsh::BorshSerialize;
use bytes::BytesMut;
use futures::{Stream, TryStreamExt as _};
use tokio::sync::watch;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use tokio_util::io::StreamReader;
use tovana_protocol::encode;

use crate::runtime;

pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The pause before a subscriber opens a stream again.
pub const RECONNECT_DELAY: Duration = Duration::from_millis(250);

/// Streams what `select` returns for the current value, and for each change. A slow subscriber
/// skips values, so it needs no queue.
pub fn stream_latest<T: Send + Sync + 'static, Frame: BorshSerialize + 'static>(
    mut values: watch::Receiver<T>,
    select: fn(&T) -> Option<Frame>,
) -> Body {
    values.mark_changed();
    Body::from_stream(futures::stream::unfold(values, move |mut values| async move {
        let frame = match runtime::timeout(KEEPALIVE_INTERVAL, values.changed()).await {
            Ok(result) => result.ok().map(|()| select(&values.borrow_and_update()))?,
            Err(_) => None,
        };
        let bytes = frame.map(|frame| encode(&frame)).unwrap_or_default();
        Some((Ok::<_, Infallible>(encode(&bytes)), values))
    }))
}

/// Returns the frames of `response`, without its keepalives.
pub fn read_frames(
    response: reqwest::Response,
    max_frame_bytes: usize,
) -> impl Stream<Item = io::Result<BytesMut>> {
    let body = StreamReader::new(response.bytes_stream().map_err(io::Error::other));
    let codec = LengthDelimitedCodec::builder()
        .little_endian()
        .max_frame_length(max_frame_bytes)
        .new_codec();
    FramedRead::new(body, codec).try_filter_map(async |frame| {
        // A peer that sends without a pause must not starve the other streams of this task.
        tokio::task::coop::consume_budget().await;
        Ok(Some(frame).filter(|frame| !frame.is_empty()))
    })
}
