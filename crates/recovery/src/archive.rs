//! One group's state as a self-checking byte stream: the content of an export file and of a copy.
//!
//! It is a sequence of frames, each a big-endian `u32` length and a [`Record`].

use std::hash::Hasher;

use bytes::{BufMut, Bytes, BytesMut};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::{ClusterId, Error, GroupId, Result, codec};
use shinglefs_replication::LogPosition;
use shinglefs_rpc::MAX_PAYLOAD_BYTES;
use tokio_util::codec::{Decoder, LengthDelimitedCodec};
use twox_hash::XxHash3_64;

pub(crate) type ByteStream = BoxStream<'static, Result<Bytes>>;

/// Of two headers of one group, the greater is the more recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveHeader {
    pub cluster: ClusterId,
    pub group: GroupId,
    pub position: LogPosition,
    pub time: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Header(ArchiveHeader),
    /// A chunk of the group's snapshot.
    Chunk(Bytes),
    /// The XXH3-64 of the records before it.
    End(u64),
}

/// Returns one buffer for each frame.
pub(crate) fn encode_archive(
    header: ArchiveHeader,
    chunks: impl Iterator<Item = Vec<u8>> + Send + 'static,
) -> ByteStream {
    let mut hasher = XxHash3_64::new();
    let records = std::iter::once(Record::Header(header))
        .chain(chunks.map(|chunk| Record::Chunk(chunk.into())));
    let frames = records.map(Some).chain([None]).map(move |record| {
        let encoded = codec::encode(&record.unwrap_or_else(|| Record::End(hasher.finish())));
        hasher.write(&encoded);
        let mut frame = BytesMut::new();
        frame.put_u32(encoded.len() as u32);
        frame.put_slice(&encoded);
        Ok(frame.freeze())
    });
    stream::iter(frames).boxed()
}

fn create_damage_error(cause: impl std::fmt::Display) -> Error {
    let reason = cause.to_string();
    Error::DamagedMetadata { reason }
}

pub(crate) struct ArchiveReader {
    bytes: ByteStream,
    buffer: BytesMut,
    decoder: LengthDelimitedCodec,
    hasher: XxHash3_64,
}

impl ArchiveReader {
    pub async fn open(bytes: ByteStream) -> Result<(ArchiveHeader, Self)> {
        let mut reader = Self {
            bytes,
            buffer: BytesMut::new(),
            decoder: LengthDelimitedCodec::builder()
                .max_frame_length(MAX_PAYLOAD_BYTES)
                .new_codec(),
            hasher: XxHash3_64::new(),
        };
        match reader.read_record().await? {
            Record::Header(header) => Ok((header, reader)),
            _ => Err(create_damage_error("it has no header")),
        }
    }

    /// Returns `None` after the last chunk. Only then are the header and the chunks verified.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let expected_hash = self.hasher.finish();
        match self.read_record().await? {
            Record::Chunk(chunk) => Ok(Some(chunk)),
            Record::End(hash) if hash == expected_hash => {
                // The sender keeps the transfer until it has reported the end.
                self.bytes.try_next().await.map(|_| None)
            }
            _ => Err(create_damage_error("its hash does not match")),
        }
    }

    async fn read_record(&mut self) -> Result<Record> {
        loop {
            if let Some(frame) = self
                .decoder
                .decode(&mut self.buffer)
                .map_err(create_damage_error)?
            {
                self.hasher.write(&frame);
                return codec::decode(&frame)
                    .map_err(|_| create_damage_error("a record is undecodable"));
            }
            let bytes = self.bytes.try_next().await?;
            self.buffer
                .put(bytes.ok_or_else(|| create_damage_error("it ends early"))?);
        }
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_schema::Schema;

    use super::*;

    #[test]
    fn stored_types_match_the_format() {
        Schema::default()
            .add_root::<Record>("record")
            .add_root::<crate::copy_store::PartDescriptor>("first block of a copy's zone")
            .assert_unchanged("archive");
    }

    async fn read_chunks(bytes: Vec<u8>) -> Result<Vec<Bytes>> {
        let bytes = stream::iter(bytes).map(|byte| Ok(vec![byte].into()));
        let (_, mut reader) = ArchiveReader::open(bytes.boxed()).await?;
        let mut chunks = Vec::new();
        while let Some(chunk) = reader.read_chunk().await? {
            chunks.push(chunk);
        }
        Ok(chunks)
    }

    #[tokio::test]
    async fn every_truncation_and_changed_byte_is_detected() {
        let header = ArchiveHeader {
            cluster: ClusterId(1),
            group: GroupId::ClusterMap,
            position: LogPosition::default(),
            time: Timestamp::default(),
        };
        let chunks = [vec![1; 40], vec![2; 3]];
        let frames: Vec<_> = encode_archive(header, chunks.clone().into_iter())
            .try_collect()
            .await
            .unwrap();
        let bytes = frames.concat();
        assert_eq!(read_chunks(bytes.clone()).await.unwrap(), chunks);
        for index in 0..bytes.len() {
            assert!(read_chunks(bytes[..index].to_vec()).await.is_err());
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(read_chunks(changed).await.is_err(), "index={index}");
        }
    }
}
