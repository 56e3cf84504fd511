//! The arguments of a write that its requests omit: `RWF_APPEND`, `RWF_NOAPPEND` and the total length.

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::callers::{Caller, SystemCall};

const RWF_APPEND: u64 = 0x10;
const RWF_NOAPPEND: u64 = 0x20;
/// The longest append that stays whole.
const MAX_RECORD_BYTES: usize = 64 << 20;
/// The kernel transfers less than this in one call.
const MAX_CALL_BYTES: usize = 1 << 31;
/// The kernel ends a direct request after this many pages of the caller's memory.
const MAX_REQUEST_PAGE_COUNT: usize = 256;
const MIN_PAGE_BYTES: usize = 4096;

/// Bounds the memory of the records that are copied but not buffered yet.
static RECORD_BUDGET: Semaphore = Semaphore::const_new(MAX_RECORD_BYTES);

/// A call that writes from its caller's memory.
#[derive(Clone, Copy)]
pub struct WriteCall {
    call: SystemCall,
    is_vectored: bool,
}

impl WriteCall {
    pub fn new(call: SystemCall) -> Option<Self> {
        let is_vectored = match call.number {
            libc::SYS_write | libc::SYS_pwrite64 => false,
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => true,
            _ => return None,
        };
        let write = Self { call, is_vectored };
        (write.get_append_override().is_none() || !call.caller.is_dumping_core()).then_some(write)
    }

    /// Returns whether the call appends, if its flags override the descriptor's `O_APPEND`.
    pub fn get_append_override(&self) -> Option<bool> {
        let flags = self.call.arguments[5] & (RWF_APPEND | RWF_NOAPPEND);
        (self.call.number == libc::SYS_pwritev2 && flags != 0).then_some(flags == RWF_APPEND)
    }

    /// Whether a direct request of `request_bytes` may be followed by another of this call.
    pub fn may_exceed_request(&self, request_bytes: usize) -> bool {
        let count = self.call.arguments[2] as usize;
        match self.is_vectored {
            true => {
                (request_bytes / MIN_PAGE_BYTES).saturating_add(count.saturating_mul(2))
                    >= MAX_REQUEST_PAGE_COUNT
            }
            false => count > request_bytes,
        }
    }

    /// Whether the call's bytes begin with `data`. After an asynchronous write, its thread can be in another.
    pub async fn has_prefix(self, data: &Bytes) -> bool {
        let buffers = self.list_buffers(data.len()).await.unwrap_or_default();
        self.read_memory(buffers)
            .await
            .is_some_and(|prefix| prefix == *data)
    }

    /// Returns all bytes of an append at `offset` if they begin with `data` and exceed it. Otherwise
    /// returns a bound on their number.
    async fn read_record(
        self, offset: u64, data: &Bytes,
    ) -> Result<(Bytes, SemaphorePermit<'static>), usize> {
        let buffers = self
            .list_buffers(MAX_CALL_BYTES)
            .await
            .ok_or(MAX_CALL_BYTES)?;
        let length_bytes: usize = buffers.iter().map(|[_, length_bytes]| length_bytes).sum();
        if !(data.len() + 1..=MAX_RECORD_BYTES).contains(&length_bytes)
            || self
                .call
                .caller
                .has_size_limit_below(offset + length_bytes as u64)
        {
            return Err(length_bytes);
        }
        let permit = RECORD_BUDGET.acquire_many(length_bytes as u32).await;
        let record = self
            .read_memory(buffers)
            .await
            .filter(|record| record.starts_with(data));
        Ok((
            record.ok_or(length_bytes)?.into(),
            permit.expect("the semaphore is never closed"),
        ))
    }

    /// Returns the addresses and lengths of the call's first `max_bytes`.
    async fn list_buffers(self, mut max_bytes: usize) -> Option<Vec<[usize; 2]>> {
        let [_, address, count, ..] = self.call.arguments.map(|argument| argument as usize);
        let mut buffers = vec![[address, count]];
        if self.is_vectored {
            let length_bytes = count.min(libc::UIO_MAXIOV as usize) * size_of::<libc::iovec>();
            let vectors = self.read_memory(vec![[address, length_bytes]]).await?;
            let words = Vec::from_iter(
                vectors
                    .as_chunks()
                    .0
                    .iter()
                    .copied()
                    .map(usize::from_ne_bytes),
            );
            buffers = words.as_chunks().0.to_vec();
        }
        for [_, length_bytes] in &mut buffers {
            *length_bytes = max_bytes.min(*length_bytes);
            max_bytes -= *length_bytes;
        }
        Some(buffers)
    }

    async fn read_memory(self, buffers: Vec<[usize; 2]>) -> Option<Vec<u8>> {
        let read = tokio::task::spawn_blocking(move || self.call.caller.read_memory(&buffers));
        read.await.ok()?
    }
}

/// The part of an append whose requests are still to come.
struct Remainder {
    caller: Caller,
    offset: u64,
    max_length_bytes: usize,
    /// Set if it has been buffered with the first request.
    data: Option<Bytes>,
}

/// Buffers the whole record of a handle's append with its first request, so that it commits at once.
#[derive(Default)]
pub struct WholeAppends(Mutex<Option<Remainder>>);

impl WholeAppends {
    pub fn has_buffered_remainder(&self) -> bool {
        self.0
            .lock()
            .as_ref()
            .is_some_and(|remainder| remainder.data.is_some())
    }

    /// Call it after a failed request, which is the last of its call.
    pub fn end_call(&self) {
        *self.0.lock() = None;
    }

    /// Returns the bytes to buffer for a request with `data`. Keep the permit until they are buffered.
    ///
    /// The inode's lock keeps other writes from coming between the requests of a call. So any other
    /// request than the expected one shows that the previous call has ended early.
    pub async fn select_data(
        &self, caller: Caller, call: Option<WriteCall>, offset: u64, data: Bytes,
    ) -> (Bytes, Option<SemaphorePermit<'static>>) {
        let request_bytes = data.len();
        let previous = self.0.lock().take().filter(|remainder| {
            (remainder.caller, remainder.offset) == (caller, offset)
                && (remainder.data.as_ref()).is_none_or(|expected| expected.starts_with(&data))
        });
        let (max_length_bytes, record, selection) = match (previous, call) {
            (
                Some(Remainder {
                    data: Some(rest), ..
                }),
                _,
            ) => (rest.len(), Some(rest), (Bytes::new(), None)),
            (Some(remainder), _) => (remainder.max_length_bytes, None, (data, None)),
            (None, None) => (MAX_CALL_BYTES, None, (data, None)),
            (None, Some(call)) => match call.read_record(offset, &data).await {
                Ok((record, permit)) => {
                    (record.len(), Some(record.clone()), (record, Some(permit)))
                }
                Err(length_bytes) => (length_bytes, None, (data, None)),
            },
        };
        *self.0.lock() = (max_length_bytes > request_bytes).then(|| Remainder {
            caller,
            offset: offset + request_bytes as u64,
            max_length_bytes: max_length_bytes - request_bytes,
            data: record.map(|record| record.slice(request_bytes..)),
        });
        selection
    }
}
