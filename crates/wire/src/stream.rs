//! A connection, with or without TLS.

use crate::Certificate;
use crate::tls::explain;
use crate::validity::Revocations;
use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// A connection that [`Security`](crate::Security) has let through. Dropping it sends no further
/// payload.
pub struct Stream(pub(crate) Transport);

pub(crate) enum Transport {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>, Option<Peer>),
}

/// The credential that the other end showed.
pub(crate) struct Peer {
    pub certificate: Certificate,
    pub revocations: Arc<Revocations>,
}

impl Stream {
    /// Fails once the other end's credential has expired or been revoked.
    fn check_peer(&self) -> io::Result<()> {
        let Transport::Tls(_, Some(peer)) = &self.0 else { return Ok(()) };
        let verdict = peer.revocations.check(&peer.certificate);
        verdict.map_err(|problem| explain(io::Error::other(rustls::Error::from(problem))))
    }

    /// The certificate that the other end has proved to hold, if any.
    pub fn certificate(&self) -> Option<&Certificate> {
        let Transport::Tls(_, Some(peer)) = &self.0 else { return None };
        Some(&peer.certificate)
    }

    /// The socket, for its addresses and options.
    pub fn tcp(&self) -> &TcpStream {
        match &self.0 {
            Transport::Plain(socket) => socket,
            Transport::Tls(tls, _) => tls.get_ref().0,
        }
    }

    pub(crate) fn into_socket(self) -> TcpStream {
        match self.0 {
            Transport::Plain(socket) => socket,
            Transport::Tls(tls, _) => match *tls {
                TlsStream::Client(tls) => tls.into_inner().0,
                TlsStream::Server(tls) => tls.into_inner().0,
            },
        }
    }

    fn socket(&mut self) -> &mut TcpStream {
        match &mut self.0 {
            Transport::Plain(socket) => socket,
            Transport::Tls(tls, _) => tls.get_mut().0,
        }
    }

    /// Has the current runtime watch the socket, in place of the one that made it.
    pub(crate) fn move_to_current_runtime(&mut self) -> io::Result<()> {
        let tcp = self.socket();
        *tcp = TcpStream::from_std(tcp.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    fn writer(self: Pin<&mut Self>) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        match &mut self.get_mut().0 {
            Transport::Plain(socket) => Pin::new(socket),
            Transport::Tls(tls, _) => Pin::new(&mut **tls),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.check_peer()?;
        match &mut self.get_mut().0 {
            Transport::Plain(socket) => Pin::new(socket).poll_read(cx, buffer),
            Transport::Tls(tls, _) => Pin::new(tls).poll_read(cx, buffer).map_err(explain),
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.check_peer()?;
        self.writer().poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.writer().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.writer().poll_shutdown(cx)
    }
}
