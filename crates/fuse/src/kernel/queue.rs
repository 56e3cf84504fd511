//! Reads the kernel's queue while no worker serves it. A request that has been read stays unanswered, and
//! returns to the queue with the next `FUSE_NOTIFY_RESEND`. An interrupt returns with its request.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

use fuser::{INodeNo, RequestId, WriteFlags};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

const FUSE_FORGET: u32 = 2;
const FUSE_SETATTR: u32 = 4;
const FUSE_READ: u32 = 15;
const FUSE_WRITE: u32 = 16;
const FUSE_INTERRUPT: u32 = 36;
const FUSE_BATCH_FORGET: u32 = 42;
const FATTR_SIZE: u32 = 1 << 3;
/// Of `fuse_in_header`.
const HEADER_WORD_COUNT: usize = 5;
/// The kernel fails a request that exceeds the buffer. Only a write's data can be larger than this.
const MAX_ARGUMENT_BYTES: usize = 128 << 10;

#[derive(Debug, PartialEq)]
pub enum QueuedMessage {
    /// It is not resent. Each node has the number of its forgotten lookups.
    Forget(Vec<(INodeNo, u64)>),
    Request(RequestId, INodeNo, RequestKind),
}

#[derive(Debug, PartialEq)]
pub enum RequestKind {
    WriteBack(Range<u64>),
    /// The kernel may keep the pages of this range locked until the reply.
    PageLock(Range<u64>),
    /// The kernel writes back no page of the file until the reply.
    Truncation,
    Other,
}

#[derive(Clone, Copy)]
pub struct QueueSettings {
    pub max_write_bytes: u32,
    pub can_resend: bool,
}

/// The device does not block while this exists.
pub struct QueueReader<'a> {
    device: BorrowedFd<'a>,
    old_flags: OFlags,
    buffer: Vec<u8>,
}

/// Returns the two `u32` of `word`.
fn split_word(word: u64) -> [u32; 2] {
    let bytes = word.to_ne_bytes();
    [0, 1].map(|index| u32::from_ne_bytes(bytes.as_chunks().0[index]))
}

impl<'a> QueueReader<'a> {
    pub fn new(device: BorrowedFd<'a>, settings: QueueSettings) -> io::Result<Self> {
        let old_flags = fcntl_getfl(device)?;
        fcntl_setfl(device, old_flags | OFlags::NONBLOCK)?;
        Ok(Self {
            device,
            old_flags,
            buffer: vec![0; settings.max_write_bytes as usize + MAX_ARGUMENT_BYTES],
        })
    }

    /// Discards the interrupts, which precede all other messages. Returns `None` if the queue is then empty.
    pub fn read_message(&mut self) -> io::Result<Option<QueuedMessage>> {
        loop {
            let length_bytes = match rustix::io::read(self.device, &mut self.buffer[..]) {
                Err(Errno::AGAIN) => return Ok(None),
                // The request has ended while it was copied.
                Err(Errno::NOENT | Errno::INTR) => continue,
                result => result?,
            };
            let (words, _) = self.buffer[..length_bytes].as_chunks();
            let get_word = |index: usize| match words.get(index) {
                Some(word) => Ok(u64::from_ne_bytes(*word)),
                None => Err(io::Error::other(format!(
                    "a request of {length_bytes} bytes lacks word {index}"
                ))),
            };
            let get_argument = |index: usize| get_word(HEADER_WORD_COUNT + index);
            let ([_, opcode], node) = (split_word(get_word(0)?), INodeNo(get_word(2)?));
            let kind = match opcode {
                FUSE_INTERRUPT => continue,
                FUSE_FORGET => {
                    return Ok(Some(QueuedMessage::Forget(vec![(node, get_argument(0)?)])));
                }
                FUSE_BATCH_FORGET => {
                    let get_entry =
                        |index| Ok((INodeNo(get_argument(index)?), get_argument(index + 1)?));
                    let [count, _] = split_word(get_argument(0)?);
                    let entries = (0..count as usize).map(|index| get_entry(1 + 2 * index));
                    return Ok(Some(QueuedMessage::Forget(
                        entries.collect::<io::Result<_>>()?,
                    )));
                }
                FUSE_SETATTR if split_word(get_argument(0)?)[0] & FATTR_SIZE != 0 => {
                    RequestKind::Truncation
                }
                // Both flags that name a lock owner have one value. Only a direct request has it.
                FUSE_READ | FUSE_WRITE => {
                    let (offset, [size_bytes, flags]) =
                        (get_argument(1)?, split_word(get_argument(2)?));
                    let (end, flags) = (
                        offset + u64::from(size_bytes),
                        WriteFlags::from_bits_retain(flags),
                    );
                    if flags.contains(WriteFlags::FUSE_WRITE_LOCKOWNER) {
                        RequestKind::Other
                    } else if opcode == FUSE_READ {
                        RequestKind::PageLock(offset..end)
                    } else if flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
                        RequestKind::WriteBack(offset..end)
                    } else {
                        RequestKind::PageLock(end.saturating_sub(1)..end)
                    }
                }
                _ => RequestKind::Other,
            };
            return Ok(Some(QueuedMessage::Request(
                RequestId(get_word(1)?),
                node,
                kind,
            )));
        }
    }

    /// Answers the write `id` with success.
    pub fn acknowledge_write(&self, id: RequestId, length_bytes: u32) -> io::Result<()> {
        // `fuse_out_header` and `fuse_write_out`.
        let to_word = |first: u32| [first.to_ne_bytes(), [0; 4]].concat();
        let reply = [
            to_word(24),
            id.0.to_ne_bytes().into(),
            to_word(length_bytes),
        ];
        rustix::io::write(self.device, &reply.concat())?;
        Ok(())
    }
}

/// Answers the request `id`, which has been read from `device`, with `EIO`.
pub fn fail_request(device: BorrowedFd, id: RequestId) -> io::Result<()> {
    // `fuse_out_header`.
    let length_and_error = [16, -libc::EIO].map(i32::to_ne_bytes).concat();
    rustix::io::write(
        device,
        &[&length_and_error[..], &id.0.to_ne_bytes()].concat(),
    )?;
    Ok(())
}

impl AsRawFd for QueueReader<'_> {
    fn as_raw_fd(&self) -> RawFd {
        self.device.as_raw_fd()
    }
}

impl Drop for QueueReader<'_> {
    fn drop(&mut self) {
        fcntl_setfl(self.device, self.old_flags).expect("an open file accepts its former flags");
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::os::unix::net::UnixDatagram;

    use super::*;

    #[test]
    fn reader_discards_interrupts_and_takes_one_other_message() {
        let (kernel, device) = UnixDatagram::pair().unwrap();
        let join_halves = |halves: [u32; 2]| {
            u64::from_ne_bytes(halves.map(u32::to_ne_bytes).concat().try_into().unwrap())
        };
        let batch = [join_halves([2, 0]), 7, 1, 9, 3];
        for (opcode, arguments) in [
            (FUSE_INTERRUPT, &[2][..]),
            (FUSE_INTERRUPT, &[4]),
            (FUSE_WRITE, &[1, 4096, join_halves([10, 0])]),
            (FUSE_BATCH_FORGET, &batch),
        ] {
            let words = [&[join_halves([0, opcode]), 6, 7, 0, 0], arguments].concat();
            let bytes = Vec::from_iter(words.into_iter().flat_map(u64::to_ne_bytes));
            kernel.send(&bytes).unwrap();
        }
        let settings = QueueSettings {
            max_write_bytes: 4096,
            can_resend: true,
        };
        let mut reader = QueueReader::new(device.as_fd(), settings).unwrap();
        let kind = RequestKind::PageLock(4105..4106);
        let expected = [
            Some(QueuedMessage::Request(RequestId(6), INodeNo(7), kind)),
            Some(QueuedMessage::Forget(vec![
                (INodeNo(7), 1),
                (INodeNo(9), 3),
            ])),
            None,
        ];
        assert_eq!([(); 3].map(|()| reader.read_message().unwrap()), expected);
    }
}
