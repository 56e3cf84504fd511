//! Executes operations as system calls on a mount, and records them. It judges nothing.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use anyhow::Result;
use rustix::fs::{AtFlags, CWD, FlockOperation, Mode, OFlags, RenameFlags};
use rustix::io::Errno;

use crate::content::{Source, append_run, decode_content, generate_content};
use crate::history::{
    Action, Event, FileAction, HistoryWriter, NameAction, Outcome, RenameMode, SyncMode,
    SystemCall, WriteRequest, get_time,
};

/// The workload's directory in the filesystem's root.
pub const ROOT_NAME: &str = "fault-test";
const TRANSFER_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Debug)]
pub struct Mount {
    /// `CLIENT.INDEX`, unique across hosts.
    pub name: String,
    pub path: PathBuf,
}

/// An invoked operation and its system calls so far.
pub struct Invocation {
    id: u64,
    mount_path: PathBuf,
    calls: Vec<SystemCall>,
}

impl Invocation {
    fn record_call<T, E: Into<io::Error>>(
        &mut self,
        name: &str,
        call: impl FnOnce() -> Result<T, E>,
    ) -> io::Result<T> {
        let start_time = get_time();
        let result = call().map_err(Into::into);
        self.calls.push(SystemCall {
            name: name.to_owned(),
            start_time,
            end_time: get_time(),
            errno: result.as_ref().err().map(get_errno),
        });
        result
    }

    /// All paths are relative to this descriptor, so a detached mount cannot look like a lost file.
    fn open_root(&mut self) -> io::Result<OwnedFd> {
        let path = self.mount_path.join(ROOT_NAME);
        self.record_call("open_root", || {
            rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
        })
    }

    pub fn open_file(&mut self, path: &str, flags: OFlags) -> io::Result<File> {
        let root = self.open_root()?;
        let flags = flags | OFlags::CLOEXEC;
        self.record_call("open", || {
            rustix::fs::openat(root, path, flags, Mode::from(0o644)).map(File::from)
        })
    }

    fn close_file(&mut self, file: File) -> io::Result<()> {
        // SAFETY: `into_raw_fd` passes the only ownership of an open descriptor.
        self.record_call("close", || unsafe {
            rustix::io::try_close(file.into_raw_fd())
        })
    }

    pub fn get_inode(&mut self, file: &File) -> io::Result<u64> {
        Ok(self.record_call("fstat", || file.metadata())?.ino())
    }

    fn write_file(&mut self, path: &str, flags: OFlags, write: &WriteRequest) -> io::Result<()> {
        let mut file = self.open_file(path, flags | OFlags::WRONLY)?;
        let bytes = generate_content(write.content, write.offset_bytes, write.length_bytes);
        let offsets = (write.offset_bytes..).step_by(TRANSFER_BYTES);
        for (chunk, offset_bytes) in bytes.chunks(TRANSFER_BYTES).zip(offsets) {
            if flags.contains(OFlags::APPEND) {
                self.record_call("write", || file.write_all(chunk))?;
            } else {
                self.record_call("pwrite", || file.write_all_at(chunk, offset_bytes))?;
            }
        }
        match write.sync_mode {
            SyncMode::Fsync => self.record_call("fsync", || file.sync_all())?,
            SyncMode::Fdatasync => self.record_call("fdatasync", || file.sync_data())?,
            SyncMode::CloseOnly => {}
        }
        self.close_file(file)
    }

    /// Reads to the end of the file. A page that fails with `EIO` becomes an unreadable run.
    pub fn read_file(&mut self, file: File) -> io::Result<Outcome> {
        let mut runs = Vec::new();
        let mut buffer = vec![0; TRANSFER_BYTES];
        let mut offset_bytes = 0;
        loop {
            match self.record_call("pread", || file.read_at(&mut buffer, offset_bytes)) {
                Ok(0) => break,
                Ok(length_bytes) => {
                    decode_content(&buffer[..length_bytes], &mut runs);
                    offset_bytes += length_bytes as u64;
                }
                Err(error) if get_errno(&error) == Errno::IO.raw_os_error() => {
                    let size_bytes = self.record_call("fstat", || file.metadata())?.len();
                    if offset_bytes >= size_bytes {
                        return Err(error);
                    }
                    let length_bytes = (size_bytes - offset_bytes).min(PAGE_BYTES as u64);
                    append_run(&mut runs, Source::Unreadable, length_bytes);
                    offset_bytes += length_bytes;
                }
                Err(error) => return Err(error),
            }
        }
        self.close_file(file)?;
        Ok(Outcome::Data(runs))
    }

    fn add_to_counter(&mut self, path: &str, amount: u64) -> io::Result<u64> {
        let file = self.open_file(path, OFlags::RDWR | OFlags::CREATE)?;
        self.record_call("flock", || {
            rustix::fs::flock(&file, FlockOperation::LockExclusive)
        })?;
        let mut bytes = [0; 8];
        self.record_call("pread", || file.read_at(&mut bytes, 0))?;
        let value = u64::from_le_bytes(bytes);
        let bytes = value.wrapping_add(amount).to_le_bytes();
        self.record_call("pwrite", || file.write_all_at(&bytes, 0))?;
        self.record_call("flock", || rustix::fs::flock(&file, FlockOperation::Unlock))?;
        self.close_file(file)?;
        Ok(value)
    }

    fn rename_path(&mut self, source: &str, target: &str, mode: RenameMode) -> io::Result<()> {
        let root = self.open_root()?;
        let flags = match mode {
            RenameMode::Replace => RenameFlags::empty(),
            RenameMode::NoReplace => RenameFlags::NOREPLACE,
            RenameMode::Exchange => RenameFlags::EXCHANGE,
        };
        self.record_call("rename", || {
            rustix::fs::renameat_with(&root, source, &root, target, flags)
        })
    }

    fn unlink_path(&mut self, path: &str, flags: AtFlags) -> io::Result<()> {
        let root = self.open_root()?;
        self.record_call("unlink", || rustix::fs::unlinkat(root, path, flags))
    }

    pub fn link_file(&mut self, file: &File, path: &str) -> io::Result<()> {
        let root = self.open_root()?;
        let source = format!("/proc/self/fd/{}", file.as_raw_fd());
        self.record_call("link", || {
            rustix::fs::linkat(CWD, source, root, path, AtFlags::SYMLINK_FOLLOW)
        })
    }

    fn execute_file_action(&mut self, path: &str, action: &FileAction) -> io::Result<Outcome> {
        match action {
            FileAction::Replace {
                write,
                temporary_path,
            } => {
                self.write_file(temporary_path, OFlags::CREATE | OFlags::EXCL, write)?;
                self.rename_path(temporary_path, path, RenameMode::Replace)?;
            }
            FileAction::Rewrite(write) => {
                self.write_file(path, OFlags::CREATE | OFlags::TRUNC, write)?;
            }
            FileAction::Overwrite(write) => self.write_file(path, OFlags::empty(), write)?,
            FileAction::Append(write) => {
                self.write_file(path, OFlags::CREATE | OFlags::APPEND, write)?;
            }
            FileAction::Remove => self.unlink_path(path, AtFlags::empty())?,
            FileAction::Read => {
                let file = self.open_file(path, OFlags::RDONLY)?;
                return self.read_file(file);
            }
            FileAction::AddToCounter(amount) => {
                return self.add_to_counter(path, *amount).map(Outcome::Number);
            }
        }
        Ok(Outcome::Done)
    }

    fn execute_name_action(&mut self, path: &str, action: &NameAction) -> io::Result<Outcome> {
        match action {
            NameAction::Create | NameAction::Open => {
                let flags = match action {
                    NameAction::Create => OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL,
                    _ => OFlags::RDONLY,
                };
                let file = self.open_file(path, flags)?;
                let inode = self.get_inode(&file)?;
                self.close_file(file)?;
                return Ok(Outcome::Number(inode));
            }
            NameAction::Unlink => self.unlink_path(path, AtFlags::empty())?,
            NameAction::RemoveDirectory => self.unlink_path(path, AtFlags::REMOVEDIR)?,
            NameAction::Rename { target, mode } => self.rename_path(path, target, *mode)?,
            NameAction::MakeDirectory => {
                let root = self.open_root()?;
                self.record_call("mkdir", || {
                    rustix::fs::mkdirat(root, path, Mode::from(0o755))
                })?;
            }
            NameAction::Link(_) => unreachable!("a link needs an open file; use link_file"),
        }
        Ok(Outcome::Done)
    }

    /// An errno is an answer only if it comes from a call that resolves the operation's path.
    fn classify_error(&self, error: &io::Error) -> Outcome {
        let name = self.calls.last().map_or("", |call| &call.name);
        let resolves_path = ["open", "unlink", "link", "mkdir", "rename"].contains(&name);
        match Errno::from_raw_os_error(get_errno(error)) {
            Errno::NOENT if resolves_path => Outcome::NotFound,
            Errno::EXIST if resolves_path => Outcome::Exists,
            Errno::INVAL if name == "rename" => Outcome::Loop,
            errno => Outcome::Failed(errno.raw_os_error()),
        }
    }
}

/// Reports a write that makes no progress, which has no errno, as `EIO`.
fn get_errno(error: &io::Error) -> i32 {
    error.raw_os_error().unwrap_or(Errno::IO.raw_os_error())
}

pub struct Recorder {
    writer: HistoryWriter,
    next_id: u64,
}

impl Recorder {
    pub fn new(writer: HistoryWriter) -> Self {
        Self { writer, next_id: 0 }
    }

    pub fn begin_operation(
        &mut self,
        mount: &Mount,
        path: &str,
        action: Action,
    ) -> Result<Invocation> {
        self.next_id += 1;
        self.writer.write_event(&Event::Invocation {
            id: self.next_id,
            time: get_time(),
            mount: mount.name.clone(),
            path: path.to_owned(),
            action,
        })?;
        Ok(Invocation {
            id: self.next_id,
            mount_path: mount.path.clone(),
            calls: Vec::new(),
        })
    }

    pub fn finish_operation(
        &self,
        invocation: Invocation,
        result: io::Result<Outcome>,
    ) -> Result<Outcome> {
        let outcome = result.unwrap_or_else(|error| invocation.classify_error(&error));
        self.writer.write_event(&Event::Completion {
            id: invocation.id,
            time: get_time(),
            outcome: outcome.clone(),
            calls: invocation.calls,
        })?;
        Ok(outcome)
    }

    /// Returns an error only if the history cannot be written.
    pub fn run_operation(&mut self, mount: &Mount, path: &str, action: Action) -> Result<Outcome> {
        let mut invocation = self.begin_operation(mount, path, action.clone())?;
        let result = match &action {
            Action::File(action) => invocation.execute_file_action(path, action),
            Action::Name { action, .. } => invocation.execute_name_action(path, action),
        };
        self.finish_operation(invocation, result)
    }
}
