//! The record of an export, against which the next one finds the changes without a clock.
//!
//! It is a sequence of NUL-terminated records: [`HEADER`] with the cluster's id; `VERSION PATH` for each
//! entry, in the order of `Path`; and [`TRAILER`].

use std::ffi::OsStr;
use std::io::{BufRead, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use shinglefs_protocol::ClusterId;
use shinglefs_protocol::file::Attributes;
use twox_hash::XxHash3_64;

const HEADER: &str = "shinglefs-manifest-1";
const TRAILER: &[u8] = b"end";

/// Merges an export's entries with the previous manifest. Every call may block.
pub struct Manifests {
    previous: Option<Box<dyn BufRead>>,
    /// The next path of `previous`, and its version.
    previous_entry: Option<(PathBuf, Vec<u8>)>,
    next: Box<dyn Write>,
    removals: Box<dyn Write>,
    removed_count: u64,
}

fn read_record(reader: &mut dyn BufRead) -> Result<Vec<u8>> {
    let mut record = Vec::new();
    reader.read_until(0, &mut record)?;
    ensure!(
        record.pop() == Some(0),
        "the previous manifest is incomplete"
    );
    Ok(record)
}

fn write_record(writer: &mut dyn Write, parts: &[&[u8]]) -> Result<()> {
    (writer
        .write_all(&parts.concat())
        .and_then(|()| writer.write_all(&[0])))
    .context("cannot write the manifest or the list of removals")
}

impl Manifests {
    /// `removals` receives each path that only `previous` has, with a NUL.
    pub fn new(
        cluster: ClusterId,
        mut previous: Option<Box<dyn BufRead>>,
        mut next: Box<dyn Write>,
        removals: Box<dyn Write>,
    ) -> Result<Self> {
        let header = format!("{HEADER} {cluster}");
        if let Some(reader) = &mut previous {
            let is_valid = read_record(reader).is_ok_and(|record| record == header.as_bytes());
            ensure!(
                is_valid,
                "the previous manifest is not one of an export from {cluster}"
            );
        }
        write_record(&mut next, &[header.as_bytes()])?;
        let mut manifests = Self {
            previous,
            previous_entry: None,
            next,
            removals,
            removed_count: 0,
        };
        manifests.advance_previous()?;
        Ok(manifests)
    }

    pub(super) fn is_incremental(&self) -> bool {
        self.previous.is_some()
    }

    /// Returns the entry that it passes.
    fn advance_previous(&mut self) -> Result<Option<(PathBuf, Vec<u8>)>> {
        let record = self
            .previous
            .as_mut()
            .map(|reader| read_record(reader))
            .transpose()?;
        let mut entry = None;
        if let Some(record) = record.filter(|record| record != TRAILER) {
            let index = record.iter().position(|&byte| byte == b' ');
            let (version, path) =
                record.split_at(index.context("the previous manifest is damaged")?);
            entry = Some((OsStr::from_bytes(&path[1..]).into(), version.to_vec()));
        }
        Ok(std::mem::replace(&mut self.previous_entry, entry))
    }

    fn record_removals(&mut self, end_path: Option<&Path>) -> Result<()> {
        while let Some((path, _)) = &self.previous_entry
            && end_path.is_none_or(|end_path| path < end_path)
        {
            write_record(&mut self.removals, &[path.as_os_str().as_bytes()])?;
            self.removed_count += 1;
            self.advance_previous()?;
        }
        Ok(())
    }

    /// Returns whether the previous manifest has `path` in this version.
    ///
    /// A directory's `dumpdir` is part of its version, because its `attributes` are older than that.
    /// The versions of 7321e86e lack this field, so none matches: their archives may have omitted any file.
    pub(super) fn record_entry(
        &mut self,
        path: &Path,
        attributes: &Attributes,
        dumpdir: Option<&[u8]>,
    ) -> Result<bool> {
        let change_time_ns = attributes.change_time.to_nanoseconds();
        let version = format!(
            "{:x}.{change_time_ns:x}.{:x}.{:x}",
            attributes.inode.0,
            attributes.data_version,
            dumpdir.map_or(0, XxHash3_64::oneshot)
        );
        write_record(
            &mut self.next,
            &[version.as_bytes(), b" ", path.as_os_str().as_bytes()],
        )?;
        self.record_removals(Some(path))?;
        let is_listed = self
            .previous_entry
            .as_ref()
            .is_some_and(|entry| entry.0 == path);
        Ok(is_listed
            && self
                .advance_previous()?
                .is_some_and(|entry| entry.1 == version.as_bytes()))
    }

    /// Returns the number of removed paths.
    pub(super) fn finish_records(&mut self) -> Result<u64> {
        self.record_removals(None)?;
        write_record(&mut self.next, &[TRAILER])?;
        self.next
            .flush()
            .and(self.removals.flush())
            .context("cannot write the manifest or the list of removals")?;
        Ok(self.removed_count)
    }
}
