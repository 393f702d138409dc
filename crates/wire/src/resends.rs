//! How much of what a connection sends has to be sent again, by the kernel's count.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

/// Counts of a connection's TCP segments that carried data.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Segments {
    /// All of them.
    pub sent: u32,
    /// Those that repeated earlier ones.
    pub resent: u32,
}

impl Segments {
    /// Those that came after an `earlier` count.
    pub fn since(self, earlier: Segments) -> Segments {
        let (sent, resent) =
            (self.sent.wrapping_sub(earlier.sent), self.resent.wrapping_sub(earlier.resent));
        Segments { sent, resent }
    }
}

/// Reads those counts. It keeps the connection open, so it must be dropped together with that.
pub struct SegmentCounter(OwnedFd);

impl SegmentCounter {
    /// One for this connection.
    pub fn of(socket: impl AsFd) -> io::Result<SegmentCounter> {
        socket.as_fd().try_clone_to_owned().map(SegmentCounter)
    }

    /// The counts so far, or zeros if the kernel keeps none.
    pub fn read(&self) -> Segments {
        // The places of `tcpi_total_retrans` and `tcpi_data_segs_out` in a `struct tcp_info`.
        const RESENT: usize = 25;
        const SENT: usize = 39;
        let mut info = [0u32; SENT + 1];
        let mut length = size_of_val(&info) as libc::socklen_t;
        let (socket, numbers) = (self.0.as_raw_fd(), info.as_mut_ptr().cast());
        // SAFETY: the socket is open, the kernel writes at most `length` bytes, and the numbers may have any bits.
        unsafe {
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, numbers, &mut length)
        };
        Segments { sent: info[SENT], resent: info[RESENT] }
    }
}

#[cfg(test)]
#[test]
fn each_write_that_is_answered_is_a_segment() {
    use std::io::{Read, Write};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut near = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut far, counter) = (listener.accept().unwrap().0, SegmentCounter::of(&near).unwrap());
    for _ in 0..5 {
        near.write_all(b"?").and_then(|()| far.read_exact(&mut [0])).unwrap();
        far.write_all(b"!").and_then(|()| near.read_exact(&mut [0])).unwrap();
    }
    let Segments { sent, resent } = counter.read();
    assert_eq!(sent - resent, 5);
}
