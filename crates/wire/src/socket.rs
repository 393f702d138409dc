//! The layer between TLS and the kernel: the last place at which a deadline can be checked.

use crate::now;
use sluice_protocol::Time;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) struct Socket {
    pub tcp: TcpStream,
    pub deadline: Option<Time>,
    /// Empty unless reading ahead.
    ahead: Vec<u8>,
    unread: Range<usize>,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Socket {
        Socket { tcp, deadline: None, ahead: Vec::new(), unread: 0..0 }
    }

    pub fn read_ahead(&mut self, bytes: usize) {
        self.ahead.resize(bytes.max(self.ahead.len()), 0);
    }

    fn in_time(&self) -> io::Result<()> {
        match self.deadline {
            Some(deadline) if now() >= deadline => Err(io::Error::new(ErrorKind::TimedOut, "time ran out")),
            _ => Ok(()),
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        if socket.unread.is_empty() {
            socket.in_time()?;
            if buffer.remaining() >= socket.ahead.len() {
                return Pin::new(&mut socket.tcp).poll_read(cx, buffer);
            }
            let mut ahead = ReadBuf::new(&mut socket.ahead);
            ready!(Pin::new(&mut socket.tcp).poll_read(cx, &mut ahead))?;
            socket.unread = 0..ahead.filled().len();
        }
        let count = socket.unread.len().min(buffer.remaining());
        buffer.put_slice(&socket.ahead[socket.unread.start..][..count]);
        socket.unread.start += count;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.in_time()?;
        Pin::new(&mut self.tcp).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.in_time()?;
        Pin::new(&mut self.tcp).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
