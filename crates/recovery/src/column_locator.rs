//! Corrects the segment table of an old state by the zone headers, before the shard starts from it.
//!
//! A running shard resets every zone that its table does not name, and repairs only the columns that
//! it knows to be missing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::try_join_all;
use shinglefs_metadata::state::SnapshotChunk;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::loss::count_blocks;
use shinglefs_protocol::worker::{ColumnReference, FindPlaceholders};
use shinglefs_protocol::{Address, DriveId, Request, Result, SegmentId, ShardId};
use shinglefs_rpc::RpcClient;

use crate::Survey;
use crate::messages::{DRIVE_SCAN_TIMEOUT, ListShardZones};
use crate::retry::run_with_retries;

pub(crate) struct ColumnLocator {
    rpc: RpcClient,
    /// The node of each drive whose headers were read.
    addresses: BTreeMap<DriveId, Address>,
    /// The zones whose headers name each column of the shard.
    zones: BTreeMap<(SegmentId, u8), Vec<ColumnLocation>>,
}

impl ColumnLocator {
    pub async fn scan_drives(survey: &Survey, shard: ShardId) -> Result<Self> {
        let mut locator = Self {
            rpc: survey.rpc.clone(),
            addresses: BTreeMap::new(),
            zones: BTreeMap::new(),
        };
        let mut requests = BTreeMap::new();
        for (inspection, scan) in survey.nodes.values() {
            for &drive in &scan.drives {
                locator.addresses.insert(drive, inspection.address.clone());
                requests.insert(drive, ListShardZones { shard, drive });
            }
        }
        for (&drive, headers) in requests.keys().zip(locator.call_drives(&requests).await?) {
            for (zone, header) in headers {
                let zones = locator
                    .zones
                    .entry((header.segment, header.column))
                    .or_default();
                zones.push(ColumnLocation {
                    drive,
                    zone,
                    allocation: header.allocation,
                });
            }
        }
        Ok(locator)
    }

    async fn call_drives<R: Request>(
        &self,
        requests: &BTreeMap<DriveId, R>,
    ) -> Result<Vec<R::Response>> {
        let mut calls = Vec::new();
        for (drive, request) in requests {
            let address = &self.addresses[drive];
            calls.push(run_with_retries(move || {
                self.rpc.call(address, request, DRIVE_SCAN_TIMEOUT)
            }));
        }
        try_join_all(calls).await
    }

    /// Returns `None` if the column is still in its zone, or else the zones to which it may have moved.
    fn list_candidates(&self, reference: ColumnReference) -> Option<Vec<ColumnReference>> {
        let zones = self.zones.get(&(reference.segment, reference.column));
        let zones = zones.map_or(&[][..], Vec::as_slice);
        // The header is written with the first append.
        let is_missing =
            reference.committed_block_count > 0 && !zones.contains(&reference.location);
        let candidates = zones.iter().map(|&location| ColumnReference {
            location,
            ..reference
        });
        is_missing.then(|| candidates.collect())
    }

    /// Returns the placeholders of each candidate. Omits the destinations of moves that were interrupted.
    async fn select_complete_columns(
        &self,
        candidates: Vec<ColumnReference>,
    ) -> Result<BTreeMap<ColumnReference, Vec<Range<u32>>>> {
        let mut requests = BTreeMap::<DriveId, Vec<_>>::new();
        for candidate in candidates {
            let drive_requests = requests.entry(candidate.location.drive).or_default();
            drive_requests.push(FindPlaceholders(candidate));
        }
        let scans = requests.into_iter().map(|(drive, requests)| async move {
            let (address, mut columns) = (&self.addresses[&drive], Vec::new());
            for request in requests {
                let call = || self.rpc.call(address, &request, DRIVE_SCAN_TIMEOUT);
                let placeholders = run_with_retries(call).await?;
                columns.extend(placeholders.map(|blocks| (request.0, blocks)));
            }
            Result::<_>::Ok(columns)
        });
        Ok(try_join_all(scans).await?.into_iter().flatten().collect())
    }

    /// Returns the snapshot chunk with the present zone of each moved column, and with a damage mark on
    /// each column that has left its zone and is in no other.
    pub async fn correct_chunk(&self, chunk: &[u8]) -> Result<Vec<u8>> {
        let mut chunk = SnapshotChunk::decode(chunk)?;
        let mut candidates = Vec::new();
        for segment in chunk.list_segments_mut() {
            candidates.extend(
                segment
                    .list_columns()
                    .filter_map(|column| self.list_candidates(column))
                    .flatten(),
            );
        }
        let complete_columns = self.select_complete_columns(candidates).await?;
        for segment in chunk.list_segments_mut() {
            for reference in Vec::from_iter(segment.list_columns()) {
                let Some(candidates) = self.list_candidates(reference) else {
                    continue;
                };
                let best = (candidates.iter())
                    .filter_map(|candidate| {
                        Some((candidate.location, complete_columns.get(candidate)?))
                    })
                    .min_by_key(|(location, blocks)| {
                        (count_blocks(blocks), Reverse(location.allocation))
                    });
                let is_drive_absent = !self.addresses.contains_key(&reference.location.drive);
                if let Some((location, blocks)) = best {
                    let column = reference.column;
                    let loss =
                        segment.compute_adopted_loss(column, blocks.clone(), is_drive_absent);
                    segment
                        .loss
                        .get_or_insert_default()
                        .columns
                        .insert(column, loss);
                    segment.layout.columns[usize::from(column)] = location;
                } else if !is_drive_absent {
                    segment.damaged_columns |= 1 << reference.column;
                }
            }
        }
        Ok(chunk.encode())
    }
}
