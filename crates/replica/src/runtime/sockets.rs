//! TCP connections between operators.
//!
//! The consensus library's own sockets limit the time of a whole message, which cuts a slow link that
//! carries a large block. These limit only the time without progress.

use std::io;
use std::net::SocketAddr;

use bytes::{Buf as _, BufMut as _};
use commonware_runtime::{Error, IoBufs};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::{CONNECT_TIMEOUT, SILENCE_TIMEOUT};

const READ_BUFFER_BYTES: usize = 64 * 1024;

pub struct Listener(TcpListener);

/// `None` once a call has failed or was cancelled, which may have left a partial message.
pub struct Sink(Option<OwnedWriteHalf>);

/// `None` as for [`Sink`].
pub struct Stream(Option<BufReader<OwnedReadHalf>>);

pub async fn bind(address: SocketAddr) -> Result<Listener, Error> {
    TcpListener::bind(address).await.map(Listener).map_err(|_| Error::BindFailed)
}

pub async fn dial(address: SocketAddr) -> Result<(Sink, Stream), Error> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await;
    socket.map_err(|_| Error::Timeout)?.map(split_socket).map_err(|_| Error::ConnectionFailed)
}

/// An option fails only on a socket that the peer has reset, which its first use reports.
fn split_socket(socket: TcpStream) -> (Sink, Stream) {
    socket.set_nodelay(true).ok();
    socket.set_zero_linger().ok();
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(super::ACKNOWLEDGMENT_TIMEOUT)).ok();
    let (reader, writer) = socket.into_split();
    (Sink(Some(writer)), Stream(Some(BufReader::with_capacity(READ_BUFFER_BYTES, reader))))
}

/// Returns `failure` unless `transfer` moves at least one byte.
async fn require_progress(
    transfer: impl Future<Output = io::Result<usize>>,
    failure: Error,
) -> Result<(), Error> {
    match timeout(SILENCE_TIMEOUT, transfer).await {
        Ok(Ok(1..)) => Ok(()),
        Ok(_) => Err(failure),
        Err(_) => Err(Error::Timeout),
    }
}

impl commonware_runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        let (socket, address) = self.0.accept().await.map_err(|_| Error::Closed)?;
        let (sink, stream) = split_socket(socket);
        Ok((address, sink, stream))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl commonware_runtime::Sink for Sink {
    async fn send(&mut self, message: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let (mut writer, mut message) = (self.0.take().ok_or(Error::Closed)?, message.into());
        while message.has_remaining() {
            require_progress(writer.write_buf(&mut message), Error::SendFailed).await?;
        }
        self.0 = Some(writer);
        Ok(())
    }
}

impl commonware_runtime::Stream for Stream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut reader = self.0.take().ok_or(Error::Closed)?;
        let mut message = Vec::with_capacity(length).limit(length);
        while message.has_remaining_mut() {
            require_progress(reader.read_buf(&mut message), Error::RecvFailed).await?;
        }
        self.0 = Some(reader);
        Ok(message.into_inner().into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        let buffered = self.0.as_ref().map_or(&[][..], BufReader::buffer);
        &buffered[..max_length.min(buffered.len())]
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Listener as _, Sink as _, Stream as _};

    use super::*;

    #[tokio::test]
    async fn messages_arrive_whole_until_the_peer_closes() {
        let mut listener = bind(([127, 0, 0, 1], 0).into()).await.unwrap();
        let (mut sink, _stream) = dial(listener.local_addr().unwrap()).await.unwrap();
        let (_, _sink, mut stream) = listener.accept().await.unwrap();
        sink.send(vec![1, 2, 3, 4]).await.unwrap();
        assert_eq!(stream.recv(3).await.unwrap().coalesce().as_ref(), [1, 2, 3]);
        assert_eq!(stream.peek(9), [4]);
        drop(sink);
        assert!(matches!(stream.recv(2).await, Err(Error::RecvFailed)));
        assert!(matches!(stream.recv(1).await, Err(Error::Closed)));
    }
}
