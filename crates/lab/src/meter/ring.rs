//! A ring of packet headers that the kernel fills and stamps (`PACKET_RX_RING`, version 2).

use libc::{c_int, socklen_t, tpacket2_hdr};
use nix::errno::Errno;
use nix::sys::socket::{AddressFamily, SockFlag, SockType, socket};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering};

/// Room for the kernel's header and for the longest Ethernet, IP and TCP headers.
const FRAME_BYTES: usize = 256;
const BLOCK_BYTES: usize = 1 << 16;

/// Lives as long as its process, and so is never unmapped.
pub struct Ring {
    socket: OwnedFd,
    frames: *mut u8,
    frame_count: usize,
    next: usize,
}

// SAFETY: the mapping belongs to the ring alone, and not to the thread that made it.
unsafe impl Send for Ring {}

impl Ring {
    /// It has room for so many packets, which must be a power of two.
    pub fn open(device: &str, frame_count: usize) -> io::Result<Ring> {
        let ring_bytes = frame_count * FRAME_BYTES;
        let socket = socket(AddressFamily::Packet, SockType::Raw, SockFlag::SOCK_CLOEXEC, None)?;
        let request = libc::tpacket_req {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: (ring_bytes / BLOCK_BYTES) as u32,
            tp_frame_size: FRAME_BYTES as u32,
            tp_frame_nr: frame_count as u32,
        };
        set_option(&socket, libc::PACKET_VERSION, &(libc::tpacket_versions::TPACKET_V2 as c_int))?;
        set_option(&socket, libc::PACKET_RX_RING, &request)?;

        let (fd, access) = (socket.as_raw_fd(), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: a new mapping, at an address of the kernel's choice.
        let frames = unsafe {
            libc::mmap(std::ptr::null_mut(), ring_bytes, access, libc::MAP_SHARED, fd, 0)
        };
        if frames == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let address = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            sll_protocol: (libc::ETH_P_ALL as u16).to_be(),
            sll_ifindex: nix::net::if_::if_nametoindex(device)? as c_int,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: 0,
            sll_addr: [0; 8],
        };
        // SAFETY: the address has the size that is claimed.
        Errno::result(unsafe {
            libc::bind(fd, (&raw const address).cast(), size_of_val(&address) as socklen_t)
        })?;
        Ok(Ring { socket, frames: frames.cast(), frame_count, next: 0 })
    }

    /// Gives `see` the time, the length and the first bytes of each waiting packet, in order.
    /// Returns how many packets found the ring full since the last call.
    pub fn drain(&mut self, mut see: impl FnMut(u64, u32, &[u8])) -> u64 {
        for _ in 0..self.frame_count {
            // SAFETY: the frame lies in the mapping and begins with an aligned status word. From
            // when that says `USER` until it is set back, the kernel leaves the frame alone, and
            // its header describes it.
            unsafe {
                let frame = self.frames.add(self.next * FRAME_BYTES);
                let status = AtomicU32::from_ptr(frame.cast());
                if status.load(Ordering::Acquire) & libc::TP_STATUS_USER == 0 {
                    break;
                }
                let header = frame.cast::<tpacket2_hdr>().read();
                let head = std::slice::from_raw_parts(
                    frame.add(header.tp_mac.into()),
                    header.tp_snaplen as usize,
                );
                see(
                    u64::from(header.tp_sec) * 1_000_000_000 + u64::from(header.tp_nsec),
                    header.tp_len,
                    head,
                );
                status.store(libc::TP_STATUS_KERNEL, Ordering::Release);
            }
            self.next = (self.next + 1) % self.frame_count;
        }
        // If the kernel will not say, assume the worst.
        let mut counts = libc::tpacket_stats { tp_packets: 0, tp_drops: u32::MAX };
        let (fd, mut size) = (self.socket.as_raw_fd(), size_of_val(&counts) as socklen_t);
        // SAFETY: `counts` has the size that is claimed.
        unsafe {
            libc::getsockopt(
                fd,
                libc::SOL_PACKET,
                libc::PACKET_STATISTICS,
                (&raw mut counts).cast(),
                &mut size,
            )
        };
        counts.tp_drops.into()
    }
}

fn set_option<T>(socket: &OwnedFd, name: c_int, value: &T) -> nix::Result<c_int> {
    let (pointer, size) = (std::ptr::from_ref(value).cast(), size_of::<T>() as socklen_t);
    // SAFETY: the kernel only reads the value, which has the size that is claimed.
    Errno::result(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_PACKET, name, pointer, size)
    })
}
