//! Links a running replica process to the guard that has replaced its own with `exec`.
//!
//! The socket is in Linux's abstract namespace, so it needs no disk. Any local process can reach
//! that, so each side checks the other's pid.

use std::io;

use rustix::process::Pid;
use tokio::net::{UnixListener, UnixStream};

/// Returns a listener and its name.
pub(crate) fn bind_socket() -> io::Result<(UnixListener, String)> {
    let name = format!("tovana-replica-{:032x}", rand::random::<u128>());
    Ok((UnixListener::bind(format!("\0{name}"))?, name))
}

/// Returns the next connection of the process `pid`, and closes those of others.
pub(crate) async fn accept_from(listener: &UnixListener, pid: Pid) -> io::Result<UnixStream> {
    loop {
        let (stream, _) = listener.accept().await?;
        if has_peer(&stream, pid) {
            return Ok(stream);
        }
    }
}

/// Fails unless the process `pid` listens on the socket `name`.
pub(super) async fn connect_to(name: &str, pid: Pid) -> io::Result<UnixStream> {
    let stream = UnixStream::connect(format!("\0{name}")).await?;
    match has_peer(&stream, pid) {
        true => Ok(stream),
        false => Err(io::Error::other(format!("socket {name} does not belong to process {pid}"))),
    }
}

fn has_peer(stream: &UnixStream, pid: Pid) -> bool {
    stream.peer_cred().is_ok_and(|it| it.pid() == Some(pid.as_raw_nonzero().get()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{getpid, getppid};
    use tokio::io::AsyncReadExt as _;

    use super::*;

    #[tokio::test]
    async fn each_side_refuses_another_pid() {
        let ((listener, name), other_pid) = (bind_socket().unwrap(), getppid().unwrap());
        let mut stream = connect_to(&name, getpid()).await.unwrap();
        tokio::select! {
            _ = accept_from(&listener, other_pid) => panic!("another process was accepted"),
            result = stream.read_u8() => assert!(result.is_err()),
        }
        assert!(connect_to(&name, other_pid).await.is_err());
        accept_from(&listener, getpid()).await.unwrap();
    }
}
