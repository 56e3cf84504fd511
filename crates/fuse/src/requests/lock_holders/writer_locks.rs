//! The set of exclusive locks of each process on which a file's writes depend.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use shinglefs_client::{ExclusiveLock, LockSet};

use crate::context::processes::Process;

struct Writer {
    /// The files that the process has written own it.
    locks: Weak<LockSet>,
    /// Whether the mount has another lock, which the process may have inherited.
    has_other_locks: bool,
}

#[derive(Default)]
pub struct WriterLocks {
    writers: BTreeMap<Process, Writer>,
    /// The sets with a lock of a closed handle. Only earlier writes depend on them.
    retired_sets: Vec<(Process, Weak<LockSet>)>,
    /// The number of `writers` after the last removal of the unused ones.
    retained_count: usize,
}

impl WriterLocks {
    /// Returns the set for a write of `process`, and whether the mount has other locks. For a new set, it reads
    /// `locks`: all exclusive locks of the mount, each with whether `process` is related to its holder.
    pub fn get_set<'a>(
        &mut self, process: &Process, locks: impl Iterator<Item = (&'a Arc<ExclusiveLock>, bool)>,
    ) -> (Arc<LockSet>, bool) {
        if let Some(writer) = self.writers.get(process)
            && let Some(set) = writer.locks.upgrade()
        {
            return (set, writer.has_other_locks);
        } else if self.writers.len() > 2 * self.retained_count {
            self.remove_unused_sets();
        }
        let (set, mut has_other_locks) = (Arc::new(LockSet::default()), false);
        for (lock, is_related) in locks.filter(|(lock, _)| !lock.is_released()) {
            match is_related {
                true => set.add_lock(lock),
                false => has_other_locks = true,
            }
        }
        let locks = Arc::downgrade(&set);
        self.writers.insert(
            process.clone(),
            Writer {
                locks,
                has_other_locks,
            },
        );
        (set, has_other_locks)
    }

    fn remove_unused_sets(&mut self) {
        self.writers
            .retain(|_, writer| writer.locks.strong_count() > 0);
        self.retired_sets.retain(|(_, set)| set.strong_count() > 0);
        self.retained_count = self.writers.len();
    }

    /// Makes the earlier and the later writes of each process that `is_related` depend on `lock`.
    pub fn add_lock(&mut self, lock: &Arc<ExclusiveLock>, is_related: impl Fn(&Process) -> bool) {
        self.remove_unused_sets();
        let add_lock = |process, set: &Weak<LockSet>| {
            let set = set.upgrade().filter(|_| is_related(process));
            set.map(|set| set.add_lock(lock)).is_some()
        };
        for (process, writer) in &mut self.writers {
            writer.has_other_locks |= !add_lock(process, &writer.locks);
        }
        for (process, set) in &self.retired_sets {
            add_lock(process, set);
        }
    }

    /// Makes no later write depend on `lock`, whose handle has been closed.
    pub fn remove_lock(&mut self, lock: &Arc<ExclusiveLock>) {
        let has_lock = |_: &Process, writer: &mut Writer| {
            (writer.locks.upgrade()).is_some_and(|set| set.has_lock(lock))
        };
        let writers = self.writers.extract_if(.., has_lock);
        (self.retired_sets).extend(writers.map(|(process, writer)| (process, writer.locks)));
    }
}
