//! The first block of a data zone, which names the column in it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{AllocationId, ClusterId, DriveId, Error, Result, SegmentId, ZoneId};
use shinglefs_zone::record::{RecordError, decode_record, encode_record};
use shinglefs_zone::{DriveLabel, ZONE_HEADER_MAGIC};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneHeader {
    pub segment: SegmentId,
    pub column: u8,
    pub allocation: AllocationId,
}

/// The header with its own location, which exposes a misdirected write.
#[derive(Serialize, Deserialize)]
struct HeaderRecord {
    cluster: ClusterId,
    drive: DriveId,
    zone: ZoneId,
    header: ZoneHeader,
}

impl ZoneHeader {
    pub fn encode_block(self, label: DriveLabel, zone: ZoneId) -> Bytes {
        let record = HeaderRecord {
            cluster: label.cluster,
            drive: label.drive,
            zone,
            header: self,
        };
        encode_record(ZONE_HEADER_MAGIC, &record)
    }

    /// Returns `None` if `block` is no header of this zone. A newer format is an error, so that
    /// its zone is never taken for garbage.
    pub(crate) fn decode_block(
        label: DriveLabel,
        zone: ZoneId,
        block: &[u8],
    ) -> Result<Option<Self>> {
        match decode_record::<HeaderRecord>(ZONE_HEADER_MAGIC, block) {
            Ok(record) => {
                let location = (record.cluster, record.drive, record.zone);
                Ok((location == (label.cluster, label.drive, zone)).then_some(record.header))
            }
            Err(RecordError::WrongMagic | RecordError::Corrupt) => Ok(None),
            Err(error @ RecordError::UnknownVersion { .. }) => Err(Error::ZoneFailed {
                drive: label.drive,
                zone,
                reason: format!("zone header: {error}"),
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_schema::Schema;
    use shinglefs_zone::DeviceGeometry;

    use super::*;

    #[test]
    fn stored_types_match_the_format() {
        Schema::default()
            .add_root::<DriveLabel>("drive label")
            .add_root::<HeaderRecord>("zone header")
            .add_root::<DeviceGeometry>("emulator header")
            .assert_unchanged("drive");
    }
}
