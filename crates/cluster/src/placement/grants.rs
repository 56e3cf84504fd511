//! Counts recent placements as load, because the drives' reports lag behind their writers.

use std::time::Duration;

use shinglefs_protocol::DriveId;
use shinglefs_protocol::segment::Stream;
use tokio::time::Instant;

use super::Placer;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum WriterKind {
    /// A writer of `Stream::Bulk`, which keeps its drives busy.
    Bulk,
    Light,
}

impl WriterKind {
    pub fn from_stream(stream: Stream) -> Self {
        match stream {
            Stream::Bulk(_) => Self::Bulk,
            _ => Self::Light,
        }
    }

    /// Returns how long a grant counts. A bulk writer at full speed fills its segment sooner.
    fn get_grant_lifetime(self) -> Duration {
        match self {
            Self::Bulk => Duration::from_secs(2),
            Self::Light => Duration::from_secs(1),
        }
    }
}

pub(super) struct Grant {
    pub time: Instant,
    drives: Vec<DriveId>,
    kind: WriterKind,
}

impl Placer {
    /// Records a grant of one empty zone on each drive, and returns the drives' ids.
    pub(super) fn grant_zones(
        &mut self,
        indexes: &[usize],
        kind: WriterKind,
        now: Instant,
    ) -> Vec<DriveId> {
        let mut ids = Vec::with_capacity(indexes.len());
        for &index in indexes {
            let drive = &mut self.drives[index];
            // Only a report removes pending zones, and without one they would accumulate.
            if drive.report.is_some() {
                drive.pending_zones.push_back(now);
            }
            ids.push(drive.id);
        }
        self.record_grant(ids.clone(), kind, now);
        ids
    }

    pub(super) fn record_grant(&mut self, drives: Vec<DriveId>, kind: WriterKind, time: Instant) {
        self.add_grant_count(&drives, kind, 1);
        self.grants.push(Grant { time, drives, kind });
    }

    pub(super) fn find_grant(&self, drives: &[DriveId]) -> Option<&Grant> {
        // Most pooled segments have no grant, and a burst asks about each of them many times.
        let drive = &self.drives[self.find_drive_index(*drives.first()?)?];
        if drive.grant_counts == [0, 0] {
            return None;
        }
        self.grants.iter().rfind(|grant| grant.drives == drives)
    }

    /// Ends the grants of the segment on `drives`, whose writer is done with it.
    pub(super) fn end_grants(&mut self, drives: &[DriveId]) {
        self.remove_grants(|grant| grant.drives == drives);
    }

    pub(super) fn expire_grants(&mut self, now: Instant) {
        self.remove_grants(|grant| now >= grant.time + grant.kind.get_grant_lifetime());
    }

    fn remove_grants(&mut self, is_removed: impl Fn(&Grant) -> bool) {
        let removed = self.grants.extract_if(.., |grant| is_removed(grant));
        for grant in removed.collect::<Vec<_>>() {
            self.add_grant_count(&grant.drives, grant.kind, -1);
        }
    }

    fn add_grant_count(&mut self, drives: &[DriveId], kind: WriterKind, change: i16) {
        for &drive in drives {
            if let Some(index) = self.find_drive_index(drive) {
                let count = &mut self.drives[index].grant_counts[kind as usize];
                *count = count.saturating_add_signed(change);
            }
        }
    }
}
