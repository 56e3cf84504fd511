//! Reads the system call for which a request was sent, because FUSE omits some of its arguments.
//!
//! The caller sleeps in that call until the reply, unless it has submitted asynchronous I/O. The call is
//! unknown then, and if the thread is outside the mount's pid namespace or the mount may not trace it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::task::Poll;

use parking_lot::Mutex;
use rustix::io::ReadWriteFlags;

use crate::caller::wait_for_grace_period;
use crate::convert::MIN_PAGE_BYTES;

/// Open `/proc` files, which threads share by their id. An open costs more than a read.
const SLOT_COUNT: usize = 64;
/// A request can arrive before its thread has gone to sleep.
const MAX_YIELD_COUNT: usize = 32;
const RWF_NOAPPEND: u64 = 0x20;
/// The kernel ends a `WRITE` after this many pages of the caller's memory.
const MAX_REQUEST_PAGE_COUNT: usize = 256;
/// The kernel transfers less than this in one call.
const MAX_CALL_BYTES: usize = 1 << 31;
const IO_VECTOR_BYTES: usize = size_of::<libc::iovec>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SystemCall {
    thread_id: u32,
    number: libc::c_long,
    arguments: [u64; 6],
}

/// The address and length of a buffer in the caller's memory.
pub type Buffer = (u64, usize);

impl SystemCall {
    fn parse(thread_id: u32, line: &str) -> Option<Self> {
        let mut fields = line.split(' ');
        let number = fields.next()?.parse().ok()?;
        let mut arguments = [0; 6];
        for argument in &mut arguments {
            *argument = u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok()?;
        }
        // A worker of `io_uring` shows the call during which its creator started it. It never runs
        // user code, so its program counter is 0.
        let program_counter = fields.nth(1)?.trim_end();
        let is_asynchronous = program_counter == "0x0"
            || matches!(number, libc::SYS_io_submit | libc::SYS_io_uring_enter);
        (!is_asynchronous).then_some(Self {
            thread_id,
            number,
            arguments,
        })
    }

    pub fn is_rename(&self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self.number == libc::SYS_rename {
            return true;
        }
        matches!(self.number, libc::SYS_renameat | libc::SYS_renameat2)
    }

    /// Returns whether the call appends, if its flags override the descriptor's `O_APPEND`.
    pub fn get_append_override(&self) -> Option<bool> {
        let (flags, append_flag) = (self.arguments[5], u64::from(ReadWriteFlags::APPEND.bits()));
        (self.number == libc::SYS_pwritev2 && flags & (append_flag | RWF_NOAPPEND) != 0)
            .then_some(flags & append_flag != 0)
    }

    pub fn is_write(&self) -> bool {
        self.is_vectored_write()
            || matches!(
                self.number,
                libc::SYS_write
                    | libc::SYS_pwrite64
                    | libc::SYS_sendfile
                    | libc::SYS_splice
                    | libc::SYS_copy_file_range
            )
    }

    fn is_vectored_write(&self) -> bool {
        matches!(
            self.number,
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2
        )
    }

    /// Whether a first `WRITE` of `request_bytes` may hold only a part of this call's bytes.
    pub fn may_exceed_request(&self, request_bytes: usize) -> bool {
        let count = self.arguments[2] as usize;
        match self.number {
            libc::SYS_write | libc::SYS_pwrite64 => count > request_bytes,
            _ => {
                self.is_vectored_write()
                    && request_bytes / MIN_PAGE_BYTES + 2 * count >= MAX_REQUEST_PAGE_COUNT
            }
        }
    }

    /// Returns the buffers of a write. It blocks.
    pub fn list_buffers(&self) -> io::Result<Vec<Buffer>> {
        let (address, count) = (self.arguments[1], self.arguments[2] as usize);
        if !self.is_vectored_write() {
            return Ok(vec![(address, count)]);
        }
        let vectors = self.read_buffers(&[(address, count * IO_VECTOR_BYTES)])?;
        let words = Vec::from_iter(
            vectors
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(usize::from_ne_bytes),
        );
        // Another thread may have changed the vectors since the kernel checked their sum.
        let to_buffer = |words: &[usize]| (words[0] as u64, words[1].min(MAX_CALL_BYTES));
        Ok(Vec::from_iter(words.chunks(2).map(to_buffer)))
    }

    /// Returns the concatenated content of `buffers`. It blocks.
    pub fn read_buffers(&self, buffers: &[Buffer]) -> io::Result<Vec<u8>> {
        let memory = File::open(format!("/proc/{}/mem", self.thread_id))?;
        let mut content = vec![0; buffers.iter().map(|buffer| buffer.1).sum()];
        let mut offset = 0;
        for &(address, length_bytes) in buffers {
            memory.read_exact_at(&mut content[offset..offset + length_bytes], address)?;
            offset += length_bytes;
        }
        Ok(content)
    }

    /// Whether the buffers of a write begin with `prefix`. It blocks.
    pub fn has_prefix(&self, prefix: &[u8]) -> io::Result<bool> {
        let (mut buffers, mut remaining_bytes) = (self.list_buffers()?, prefix.len());
        for (_, length_bytes) in &mut buffers {
            *length_bytes = remaining_bytes.min(*length_bytes);
            remaining_bytes -= *length_bytes;
        }
        Ok(self.read_buffers(&buffers)? == prefix)
    }

    /// Returns the `RLIMIT_FSIZE` of the caller, at which the kernel shortens a write. It blocks.
    pub fn read_file_size_limit(&self) -> io::Result<u64> {
        let mut limits = String::new();
        File::open(format!("/proc/{}/limits", self.thread_id))?.read_to_string(&mut limits)?;
        let line = (limits.lines()).find_map(|line| line.strip_prefix("Max file size"));
        let limit_bytes = line.and_then(|line| line.split_whitespace().next()?.parse().ok());
        Ok(limit_bytes.unwrap_or(u64::MAX))
    }
}

pub struct SystemCalls([Mutex<Option<(u32, File)>>; SLOT_COUNT]);

impl Default for SystemCalls {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl SystemCalls {
    /// Returns the call of the thread `thread_id`, which waits for a reply, if it can be known.
    pub async fn read_call(&self, thread_id: u32) -> Option<SystemCall> {
        if let Poll::Ready(call) = self.poll_call(thread_id) {
            return call;
        }
        wait_for_grace_period(vec![thread_id]).await;
        match self.poll_call(thread_id) {
            Poll::Ready(call) => call,
            // It polls for the completion of asynchronous I/O.
            Poll::Pending => None,
        }
    }

    /// Does the same, but is pending if the thread waits for a CPU.
    pub fn poll_call(&self, thread_id: u32) -> Poll<Option<SystemCall>> {
        if thread_id == 0 {
            return Poll::Ready(None);
        }
        let mut buffer = [0; 256];
        for _ in 0..MAX_YIELD_COUNT {
            let length_bytes = self.read_line(thread_id, &mut buffer).unwrap_or(0);
            let line = str::from_utf8(&buffer[..length_bytes]).unwrap_or_default();
            if line != "running\n" {
                return Poll::Ready(SystemCall::parse(thread_id, line));
            }
            std::thread::yield_now();
        }
        Poll::Pending
    }

    fn read_line(&self, thread_id: u32, buffer: &mut [u8]) -> io::Result<usize> {
        let mut slot = self.0[thread_id as usize % SLOT_COUNT].lock();
        // The read fails if the file belongs to an earlier thread with this id.
        if let Some((_, file)) = slot.as_ref().filter(|slot| slot.0 == thread_id)
            && let Ok(length_bytes) = file.read_at(buffer, 0)
        {
            return Ok(length_bytes);
        }
        let file = File::open(format!("/proc/{thread_id}/syscall"))?;
        slot.insert((thread_id, file)).1.read_at(buffer, 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_flags_of_pwritev2_override_append_mode() {
        let get_override = |number, flags: &str| {
            let line = format!("{number} 0x3 0x7f00 0x1 0x0 0x0 {flags} 0x7ffc 0x7f28\n");
            SystemCall::parse(1, &line).unwrap().get_append_override()
        };
        assert_eq!(get_override(libc::SYS_pwritev2, "0x12"), Some(true));
        assert_eq!(get_override(libc::SYS_pwritev2, "0x20"), Some(false));
        assert_eq!(get_override(libc::SYS_pwritev2, "0x2"), None);
        assert_eq!(get_override(libc::SYS_write, "0x10"), None);
        assert_eq!(SystemCall::parse(1, "-1 0x7ffc 0x7f28\n"), None);
    }

    #[test]
    fn call_of_io_uring_worker_is_unknown() {
        let line = "1 0x4 0x564553a3b080 0x2000 0x7f28bdaa44f0 0x0 0x0 0x0 0x0\n";
        assert_eq!(SystemCall::parse(1, line), None);
    }

    #[test]
    fn sum_of_vector_lengths_does_not_overflow() {
        let vectors = [[4096, usize::MAX], [4096, 2 << 20]];
        let call = SystemCall {
            thread_id: std::process::id(),
            number: libc::SYS_writev,
            arguments: [
                3,
                std::hint::black_box(&vectors).as_ptr() as u64,
                2,
                0,
                0,
                0,
            ],
        };
        let expected = [(4096, MAX_CALL_BYTES), (4096, 2 << 20)];
        assert_eq!(call.list_buffers().unwrap(), expected);
    }
}
