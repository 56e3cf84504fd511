//! The parts of a file that are no holes, in chunks.

use std::ops::Range;

use bytes::Bytes;
use shinglefs_client::{File, SeekTarget};
use shinglefs_protocol::{Error, FileError, Result};

use crate::entry::CHUNK_BYTES;

pub(crate) struct Chunk {
    pub offset: u64,
    pub data: Bytes,
}

impl Chunk {
    pub fn read_next(
        reader: &mut impl std::io::Read,
        (offset, length_bytes): (u64, usize),
    ) -> std::io::Result<Self> {
        let mut data = vec![0; length_bytes];
        reader.read_exact(&mut data)?;
        let data = data.into();
        Ok(Self { offset, data })
    }

    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.data.len() as u64
    }

    pub fn is_zero(&self) -> bool {
        self.data.iter().all(|&byte| byte == 0)
    }
}

pub(crate) async fn list_data_ranges(file: &File) -> Result<Vec<Range<u64>>> {
    let mut ranges = Vec::<Range<u64>>::new();
    loop {
        let find_range = async {
            let offset = ranges.last().map_or(0, |range| range.end);
            let start = file.seek(offset, SeekTarget::Data).await?;
            Ok(start..file.seek(start, SeekTarget::Hole).await?)
        };
        match find_range.await {
            Err(Error::File(FileError::OffsetBeyondEnd)) => return Ok(ranges),
            result => ranges.push(result?),
        }
    }
}

/// Returns the offset and the length of each chunk. None crosses a multiple of [`CHUNK_BYTES`].
pub(crate) fn split_chunks(
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> impl Iterator<Item = (u64, usize)> {
    ranges.into_iter().flat_map(|mut range| {
        std::iter::from_fn(move || {
            let offset = range.start;
            range.start += (CHUNK_BYTES - offset % CHUNK_BYTES).min(range.end - offset);
            (offset < range.end).then(|| (offset, (range.start - offset) as usize))
        })
    })
}
