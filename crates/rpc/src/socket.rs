//! The options of TCP sockets.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::net::TcpStream;

/// Linux's default of 200 ms is 1,000 round trips of a data center, and the calls of a checkpoint are
/// serial. See `journal/slow-links.md`. The kernel adds the round trip, and delays its acknowledgements
/// by less than this.
pub(crate) const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(10);
/// TCP's first timeout for a packet of its handshake, which the option does not change.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// `TCP_RTO_MIN_US` of Linux 6.15.
const RETRANSMISSION_OPTION: libc::c_int = 45;

/// Sends small frames at once, and lost ones again soon if the kernel can.
pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    let timeout_us = MIN_RETRANSMISSION_TIMEOUT.as_micros() as libc::c_int;
    // SAFETY: the descriptor is open, and the pointer and the length are those of `timeout_us`.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            RETRANSMISSION_OPTION,
            (&raw const timeout_us).cast(),
            size_of_val(&timeout_us) as libc::socklen_t,
        )
    };
    if result != 0 {
        let error = io::Error::last_os_error();
        tracing::debug!(%error, "the kernel keeps its own timeout for retransmissions");
    }
    socket.set_nodelay(true)
}
