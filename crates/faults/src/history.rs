//! The history: one file of JSON lines per thread, in one directory.
//!
//! An invocation is written before its first system call, so an operation that never returns is
//! in the history too. Times are microseconds since 1970 on the recording host.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::content::{ContentId, Run};

pub type Time = i64;
const EXTENSION: &str = "jsonl";

/// Reads the wall clock once per process, so that a later step of it cannot reorder a history.
pub fn get_time() -> Time {
    static ORIGIN: LazyLock<(SystemTime, Instant)> =
        LazyLock::new(|| (SystemTime::now(), Instant::now()));
    let elapsed = (ORIGIN.0 + ORIGIN.1.elapsed()).duration_since(UNIX_EPOCH);
    elapsed.expect("the clock is after 1970").as_micros() as Time
}

/// The calls after a write and before `close`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SyncMode {
    Fsync,
    Fdatasync,
    CloseOnly,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteRequest {
    pub content: ContentId,
    pub offset_bytes: u64,
    pub length_bytes: u64,
    pub sync_mode: SyncMode,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FileAction {
    /// Writes `temporary_path` and renames it to the path.
    Replace {
        write: WriteRequest,
        temporary_path: String,
    },
    /// Opens with `O_CREAT | O_TRUNC` and writes.
    Rewrite(WriteRequest),
    Overwrite(WriteRequest),
    /// One `write` with `O_APPEND`.
    Append(WriteRequest),
    Remove,
    /// Opens the file and reads all of it.
    Read,
    /// Under `flock`, reads a counter and adds the given amount. Returns the previous value.
    AddToCounter(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NameAction {
    /// `open` with `O_EXCL`. Returns the inode number.
    Create,
    /// Returns the inode number.
    Open,
    Unlink,
    /// Links the open file that has this inode number to the path.
    Link(u64),
    Rename {
        target: String,
        mode: RenameMode,
    },
    MakeDirectory,
    RemoveDirectory,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    File(FileAction),
    /// Operations of different groups share no path.
    Name {
        group: String,
        action: NameAction,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Number(u64),
    Data(Vec<Run>),
    /// `ENOENT`
    NotFound,
    /// `EEXIST`
    Exists,
    /// `EINVAL` from `rename`: the target is below the source.
    Loop,
    /// Any other errno. The operation may take effect at any later time, unless it was refused.
    Failed(i32),
    /// The operation never returned, and may take effect at any later time.
    Pending,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SystemCall {
    pub name: String,
    pub start_time: Time,
    pub end_time: Time,
    pub errno: Option<i32>,
}

/// The errors that the documentation allows during an injected fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExemptionScope {
    /// The errors of a mount that died.
    Mount(String),
    /// `EIO` and `ESTALE` on a mount whose session expired.
    Session(String),
    /// `EIO` from `read`, while more than two columns are lost.
    Reads,
    /// `EIO` on a locked file, after an outage longer than the session timeout.
    Locks,
    /// `ENOSPC` in an operation that writes, while the cluster is full.
    Space,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exemption {
    pub scope: ExemptionScope,
    pub start_time: Time,
    pub end_time: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Invocation {
        id: u64,
        time: Time,
        mount: String,
        path: String,
        action: Action,
    },
    Completion {
        id: u64,
        time: Time,
        outcome: Outcome,
        calls: Vec<SystemCall>,
    },
    Exemption(Exemption),
}

pub struct HistoryWriter(File);

impl HistoryWriter {
    pub fn create(directory: &Path, name: &str) -> Result<Self> {
        let path = directory.join(format!("{name}.{EXTENSION}"));
        let file = fs::create_dir_all(directory).and_then(|()| File::create_new(&path));
        file.map(Self)
            .with_context(|| format!("cannot create {}", path.display()))
    }

    pub fn write_event(&self, event: &Event) -> Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        (&self.0).write_all(&line).context("cannot write a history")
    }
}

/// An invocation and its completion.
#[derive(Clone, Debug)]
pub struct Operation {
    pub mount: String,
    pub path: String,
    pub action: Action,
    pub outcome: Outcome,
    pub start_time: Time,
    /// Includes the clock skew bound. `Time::MAX` if the operation is pending.
    pub end_time: Time,
    pub calls: Vec<SystemCall>,
}

impl Operation {
    /// The recording process. All of its operations are timed by one clock.
    pub fn get_client(&self) -> &str {
        (self.mount.split_once('.')).map_or(&self.mount, |(client, _)| client)
    }

    /// Whether this operation certainly took effect before `other` was invoked.
    pub fn happens_before(&self, other: &Self, clock_skew: Time) -> bool {
        let deadline = self.get_effect_deadline();
        deadline < other.start_time
            || (deadline - clock_skew < other.start_time && self.get_client() == other.get_client())
    }

    pub fn has_unknown_outcome(&self) -> bool {
        matches!(self.outcome, Outcome::Failed(_) | Outcome::Pending)
    }

    /// Such an operation changes no name, and writes no byte after it has returned.
    pub fn is_refused(&self) -> bool {
        self.outcome == Outcome::Failed(Errno::NOSPC.raw_os_error())
    }

    /// The latest time at which the operation can take effect.
    pub fn get_effect_deadline(&self) -> Time {
        if self.has_unknown_outcome() && !self.is_refused() {
            Time::MAX
        } else {
            self.end_time
        }
    }
}

impl std::fmt::Display for Operation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let outcome = format!("{:?}", self.outcome);
        write!(
            formatter,
            "[{}..{}] mount {} {} {:?} -> {outcome:.400}",
            self.start_time, self.end_time, self.mount, self.path, self.action
        )
    }
}

#[derive(Debug, Default)]
pub struct History {
    /// Sorted by `start_time`.
    pub operations: Vec<Operation>,
    pub exemptions: Vec<Exemption>,
    /// The bound that is included in each `end_time`.
    pub clock_skew: Time,
}

pub fn list_history_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries =
        fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))?;
    let mut paths = Vec::new();
    for entry in entries {
        paths.push(entry?.path());
    }
    paths.retain(|path| path.extension().is_some_and(|name| name == EXTENSION));
    Ok(paths)
}

/// Parses the complete lines of `text`; a running or killed writer may leave a partial last line.
pub fn parse_events(text: &str) -> impl Iterator<Item = serde_json::Result<Event>> {
    (text.split_inclusive('\n'))
        .filter(|line| line.ends_with('\n'))
        .map(serde_json::from_str)
}

impl History {
    /// Loads every file of `directories`. No two clocks may differ by more than `clock_skew`.
    pub fn load(directories: &[PathBuf], clock_skew: Time) -> Result<Self> {
        let mut history = Self {
            clock_skew,
            ..Self::default()
        };
        for directory in directories {
            for path in list_history_files(directory)? {
                (history.load_file(&path))
                    .with_context(|| format!("cannot load {}", path.display()))?;
            }
        }
        (history.operations).sort_by_key(|operation| operation.start_time);
        Ok(history)
    }

    fn load_file(&mut self, path: &Path) -> Result<()> {
        let clock_skew = self.clock_skew;
        let mut pending = BTreeMap::new();
        for event in parse_events(&fs::read_to_string(path)?) {
            match event? {
                Event::Invocation {
                    id,
                    time,
                    mount,
                    path,
                    action,
                } => {
                    let operation = Operation {
                        mount,
                        path,
                        action,
                        outcome: Outcome::Pending,
                        start_time: time,
                        end_time: Time::MAX,
                        calls: Vec::new(),
                    };
                    pending.insert(id, operation);
                }
                Event::Completion {
                    id,
                    time,
                    outcome,
                    calls,
                } => {
                    let invocation = (pending.remove(&id))
                        .with_context(|| format!("completion {id} has no invocation"))?;
                    self.operations.push(Operation {
                        outcome,
                        end_time: time + clock_skew,
                        calls,
                        ..invocation
                    });
                }
                Event::Exemption(exemption) => self.exemptions.push(Exemption {
                    end_time: exemption.end_time.saturating_add(clock_skew),
                    ..exemption
                }),
            }
        }
        self.operations.extend(pending.into_values());
        Ok(())
    }
}
