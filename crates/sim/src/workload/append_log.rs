//! Files to which all clients append records.
//!
//! A record appears whole and at most once (I11), in its writer's order (I4), and always if it was
//! flushed or seen before the reader opened the file (P1, P3). It never appears late after `ENOSPC`.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use rand::Rng;
use shinglefs_client::{Access, File, WritePosition};
use shinglefs_protocol::{FileError, InodeId, Result};

use super::Application;
use crate::files::{generate_content, get_content_id, read_to_end, verify_credit};

const MAX_RECORD_BYTES: usize = 3000;

struct Record {
    length_bytes: usize,
    /// The record that the same handle wrote before.
    predecessor: Option<u64>,
}

#[derive(Default)]
struct LogState {
    records: BTreeMap<u64, Record>,
    durable_ids: BTreeSet<u64>,
    /// The records whose handle has been closed after `ENOSPC`.
    refused_ids: BTreeSet<u64>,
    /// Those of them that a later reader has not seen.
    dropped_ids: BTreeSet<u64>,
    /// The longest sequence of record ids that a reader has seen.
    observed_ids: Vec<u64>,
}

pub struct Log {
    inode: InodeId,
    state: Mutex<LogState>,
}

impl Log {
    pub fn new(inode: InodeId) -> Self {
        Self {
            inode,
            state: Mutex::default(),
        }
    }
}

impl Application {
    pub(super) async fn run_append_log(&mut self) -> Result<()> {
        let model = self.model.clone();
        let log = self.choose_item(&model.logs);
        if self.generator.random_bool(0.1) {
            return self.verify_log(log).await;
        }
        let file = self.client.open_file(log.inode, Access::ReadWrite).await?;
        let mut ids = Vec::new();
        let result = self.append_records(log, &file, &mut ids).await;
        let close_result = verify_credit(file.close().await);
        let (refusal, mut state) = (Err(FileError::NoSpace.into()), log.state.lock());
        let results = [&result, &close_result];
        if results.iter().all(|result| result.is_ok()) {
            state.durable_ids.extend(ids);
        } else if (results.iter()).all(|result| result.is_ok() || **result == refusal) {
            state.refused_ids.extend(ids);
        }
        result.and(close_result)
    }

    async fn append_records(&mut self, log: &Log, file: &File, ids: &mut Vec<u64>) -> Result<()> {
        for _ in 0..self.generator.random_range(1..=4) {
            let (id, length_bytes) = (self.generate_id(), self.generate_length(MAX_RECORD_BYTES));
            let record = Record {
                length_bytes,
                predecessor: ids.last().copied(),
            };
            log.state.lock().records.insert(id, record);
            ids.push(id);
            file.write(WritePosition::Append, &generate_content(id, length_bytes))
                .await?;
            if self.generator.random_bool(0.3) {
                verify_credit(file.flush().await)?;
                log.state.lock().durable_ids.extend(&*ids);
            }
        }
        Ok(())
    }

    pub(super) async fn verify_log(&mut self, log: &Log) -> Result<()> {
        let (inode, expected_ids) = (log.inode, log.state.lock().durable_ids.clone());
        let refused_ids = log.state.lock().refused_ids.clone();
        let file = self.client.open_file(inode, Access::ReadOnly).await?;
        let content = read_to_end(&file, 1 << 20).await?;
        let mut state = log.state.lock();
        let (mut remainder, mut ids, mut id_set) = (&content[..], Vec::new(), BTreeSet::new());
        while !remainder.is_empty() {
            let offset = content.len() - remainder.len();
            let id = get_content_id(remainder).unwrap_or_default();
            let parsed = state.records.get(&id).and_then(|record| {
                Some((
                    record,
                    remainder.strip_prefix(&generate_content(id, record.length_bytes)[..])?,
                ))
            });
            let (record, rest) = parsed
                .unwrap_or_else(|| panic!("P5: {inode} has no whole record at offset {offset}"));
            assert!(
                record.predecessor.is_none_or(|id| id_set.contains(&id)),
                "I4: {inode} has record {id} without its predecessor"
            );
            assert!(id_set.insert(id), "I11: {inode} has record {id} twice");
            ids.push(id);
            remainder = rest;
        }
        let missing_ids: Vec<_> = expected_ids.difference(&id_set).collect();
        assert!(
            missing_ids.is_empty(),
            "P1 or P3: {inode} lacks records {missing_ids:?}"
        );
        assert!(
            std::iter::zip(&ids, &state.observed_ids).all(|(id, earlier)| id == earlier),
            "P1: {inode} changed its records"
        );
        if ids.len() > state.observed_ids.len() {
            state.observed_ids = ids;
        }
        state.dropped_ids.extend(refused_ids.difference(&id_set));
        state.durable_ids.append(&mut id_set);
        let late_id = state.dropped_ids.intersection(&state.durable_ids).next();
        assert_eq!(late_id, None, "I4: {inode} got a record after its refusal");
        Ok(())
    }
}
