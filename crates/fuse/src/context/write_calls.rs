//! The arguments of a write that its requests omit: `RWF_APPEND`, `RWF_NOAPPEND` and the total length.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;

use crate::context::callers::{Caller, SystemCall};
use crate::mount::capabilities::REQUEST_PAGE_COUNT;

const RWF_APPEND: u64 = 0x10;
const RWF_NOAPPEND: u64 = 0x20;
/// The longest append that commits at once.
pub const MAX_RECORD_BYTES: usize = 64 << 20;
/// The kernel transfers less than this in one call.
const MAX_CALL_BYTES: usize = 1 << 31;
const MIN_PAGE_BYTES: usize = 4096;

/// Bounds the memory of the records that are copied but not buffered yet.
static RECORD_BUDGET: Semaphore = Semaphore::const_new(MAX_RECORD_BYTES);

/// A write from its caller's memory.
#[derive(Clone, Copy)]
pub struct WriteCall {
    pub caller: Caller,
    /// Whether it appends, if its flags override the descriptor's `O_APPEND`.
    pub append_override: Option<bool>,
    pub is_asynchronous: bool,
    /// `None` if it is not known which of an `io_submit`'s appends this is.
    pub source: Option<WriteSource>,
}

/// `count` bytes or vectors at `address`.
#[derive(Clone, Copy, PartialEq)]
pub struct WriteSource {
    pub address: usize,
    pub count: usize,
    pub is_vectored: bool,
}

impl WriteSource {
    /// Whether it may have more than a request of `request_bytes`, which is limited to `page_count` pages.
    fn may_exceed(self, request_bytes: usize, page_count: usize) -> bool {
        match self.is_vectored {
            true => {
                (request_bytes / MIN_PAGE_BYTES).saturating_add(self.count.saturating_mul(2))
                    >= page_count
            }
            false => self.count > request_bytes,
        }
    }
}

pub fn to_append_override(flags: u64) -> Option<bool> {
    let flags = flags & (RWF_APPEND | RWF_NOAPPEND);
    (flags != 0).then_some(flags == RWF_APPEND)
}

impl WriteCall {
    /// Returns `None` unless `call` is a synchronous write.
    pub fn new(call: SystemCall) -> Option<Self> {
        let [_, address, count, .., flags] = call.arguments;
        let (is_vectored, append_override) = match call.number {
            libc::SYS_write | libc::SYS_pwrite64 => (false, None),
            libc::SYS_writev | libc::SYS_pwritev => (true, None),
            libc::SYS_pwritev2 => (true, to_append_override(flags)),
            _ => return None,
        };
        (append_override.is_none() || !call.caller.is_dumping_core()).then_some(Self {
            caller: call.caller,
            append_override,
            is_asynchronous: false,
            source: Some(WriteSource {
                address: address as usize,
                count: count as usize,
                is_vectored,
            }),
        })
    }

    /// Whether a direct request of `request_bytes` may be followed by another of this call.
    pub fn may_exceed_request(&self, request_bytes: usize) -> bool {
        (self.source).is_none_or(|source| source.may_exceed(request_bytes, *REQUEST_PAGE_COUNT))
    }

    /// Whether the call's bytes begin with `data`. After an asynchronous write, its thread can be in another.
    pub async fn has_prefix(self, data: &Bytes) -> bool {
        let indexes = 0..data.len();
        let read = spawn_blocking(move || self.read_bytes(indexes));
        matches!(read.await, Ok(Some(prefix)) if prefix == *data)
    }

    /// Returns the number of the call's bytes, or a bound on it.
    pub async fn count_bytes(self) -> u64 {
        let buffers = spawn_blocking(move || self.list_buffers(0..MAX_CALL_BYTES)).await;
        let sum_lengths =
            |buffers: Vec<[usize; 2]>| buffers.iter().map(|[_, length_bytes]| length_bytes).sum();
        buffers.ok().flatten().map_or(MAX_CALL_BYTES, sum_lengths) as u64
    }

    /// Returns those of the call's bytes that have `indexes`. It blocks.
    pub fn read_bytes(self, indexes: Range<usize>) -> Option<Vec<u8>> {
        self.caller.read_memory(&self.list_buffers(indexes)?)
    }

    /// Returns all bytes of an append at `offset` if they begin with `data` and exceed it. Otherwise
    /// returns a bound on their number.
    async fn read_record(
        self, offset: u64, data: &Bytes,
    ) -> Result<(Bytes, SemaphorePermit<'static>), usize> {
        let buffers = spawn_blocking(move || self.list_buffers(0..MAX_CALL_BYTES)).await;
        let buffers = buffers.ok().flatten().ok_or(MAX_CALL_BYTES)?;
        let length_bytes: usize = buffers.iter().map(|[_, length_bytes]| length_bytes).sum();
        if !(data.len() + 1..=MAX_RECORD_BYTES).contains(&length_bytes)
            || self
                .caller
                .may_have_size_limit_below(offset + length_bytes as u64)
        {
            return Err(length_bytes);
        }
        let permit = RECORD_BUDGET.acquire_many(length_bytes as u32).await;
        let record = spawn_blocking(move || self.caller.read_memory(&buffers)).await;
        let record = record
            .ok()
            .flatten()
            .filter(|record| record.starts_with(data));
        Ok((
            record.ok_or(length_bytes)?.into(),
            permit.expect("the semaphore is never closed"),
        ))
    }

    /// Returns the addresses and lengths of the same bytes as [`Self::read_bytes`]. It blocks.
    fn list_buffers(self, mut indexes: Range<usize>) -> Option<Vec<[usize; 2]>> {
        let WriteSource {
            address,
            count,
            is_vectored,
        } = self.source?;
        let mut buffers = vec![[address, count]];
        if is_vectored {
            let length_bytes = count.min(libc::UIO_MAXIOV as usize) * size_of::<libc::iovec>();
            let vectors = self.caller.read_memory(&[[address, length_bytes]])?;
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
        for [address, length_bytes] in &mut buffers {
            let [start, end] = [indexes.start, indexes.end].map(|index| index.min(*length_bytes));
            (*address, *length_bytes) = (address.wrapping_add(start), end - start);
            indexes = indexes.start - start..indexes.end - end;
        }
        Some(buffers)
    }
}

/// The part of an append whose requests are still to come.
struct Remainder {
    caller: Caller,
    source: Option<WriteSource>,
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

    /// Whether the latest append has further requests, which are buffered separately.
    pub fn has_unbuffered_remainder(&self) -> bool {
        (self.0.lock().as_ref()).is_some_and(|remainder| remainder.data.is_none())
    }

    /// Whether the latest append of `caller` has a further request at `offset`.
    pub fn expects_request(&self, caller: Caller, offset: u64) -> bool {
        self.0.lock().as_ref().is_some_and(|remainder| {
            let length_bytes = remainder.data.as_ref().map_or(1, Bytes::len) as u64;
            remainder.caller == caller
                && (remainder.offset..remainder.offset + length_bytes).contains(&offset)
        })
    }

    /// Replaces the copy of the latest append's further requests, if they are buffered with its first.
    pub fn replace_remainder(&self, data: Bytes) {
        if let Some(Remainder {
            data: Some(rest), ..
        }) = &mut *self.0.lock()
        {
            *rest = data;
        }
    }

    /// Call it after a failed request, which is the last of its call.
    pub fn end_call(&self) {
        *self.0.lock() = None;
    }

    /// Does the same if the thread of the latest append `has_ended_call`, and returns whether it has.
    pub fn end_call_if(&self, has_ended_call: impl FnOnce(Caller) -> bool) -> bool {
        (self
            .0
            .lock()
            .take_if(|remainder| has_ended_call(remainder.caller)))
        .is_some()
    }

    /// Returns the bytes to buffer for a request with `data`. Keep the permit until they are buffered.
    ///
    /// The inode's lock keeps other writes from coming between the requests of a call. So any other
    /// request than the expected one shows that the previous call has ended early.
    pub async fn select_data(
        &self, caller: Caller, call: Option<WriteCall>, offset: u64, data: Bytes,
    ) -> (Bytes, Option<SemaphorePermit<'static>>) {
        let (request_bytes, source) = (data.len(), call.and_then(|call| call.source));
        let previous = self.0.lock().take().filter(|remainder| {
            // The buffer can change during the call.
            let is_same_call = source.is_some() && source == remainder.source;
            let is_expected = |rest: &Bytes| {
                is_same_call && request_bytes <= rest.len() || rest.starts_with(&data)
            };
            (remainder.caller, remainder.offset) == (caller, offset)
                && remainder.data.as_ref().is_none_or(is_expected)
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
            source,
            offset: offset + request_bytes as u64,
            max_length_bytes: max_length_bytes - request_bytes,
            data: record.map(|record| record.slice(request_bytes..)),
        });
        selection
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_vectors_may_exceed_request_of_few_pages() {
        let source = WriteSource {
            address: 0x1000,
            count: 17,
            is_vectored: true,
        };
        let actual = [16, 256].map(|page_count| source.may_exceed(16, page_count));
        assert_eq!(actual, [true, false]);
    }
}
