//! The file that holds a node's log mark, and its substitute in a simulation.
//!
//! Invariants:
//! - Its directory is private, and no other user can occupy that directory's name in advance.
//! - It is in a tmpfs, so a write never blocks and a reboot erases it.
//! - A mark in the shared directory, where releases up to a4452cf6 kept all, is read until the first write.

use std::fs::{DirBuilder, File, Metadata};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fmt, io};

use parking_lot::Mutex;

const TMPFS_MAGIC: u64 = 0x0102_1994;
const DIRECTORY_NAME: &str = "shinglefs-log-marks";

/// Where a process may keep its marks.
struct Locations {
    /// Directories in which only this user or root creates names, best first.
    runtime_directories: Vec<PathBuf>,
    /// Used if there is none of those.
    shared_directory: PathBuf,
}

fn is_private_directory(metadata: &Metadata) -> bool {
    let uid = rustix::process::geteuid().as_raw();
    metadata.is_dir() && metadata.uid() == uid && metadata.mode() & 0o022 == 0
}

fn get_shared_prefix() -> String {
    format!("{DIRECTORY_NAME}-{}", rustix::process::geteuid().as_raw())
}

impl Locations {
    fn from_system() -> Self {
        let mut runtime_directories: Vec<PathBuf> = match rustix::process::geteuid().as_raw() {
            0 => vec!["/run".into()],
            uid => vec![
                Path::new("/run").join(DIRECTORY_NAME),
                format!("/run/user/{uid}").into(),
            ],
        };
        runtime_directories.retain(|path| {
            rustix::fs::statfs(path).is_ok_and(|filesystem| filesystem.f_type as u64 == TMPFS_MAGIC)
        });
        Self {
            runtime_directories,
            shared_directory: "/dev/shm".into(),
        }
    }

    fn create_directory(&self) -> io::Result<PathBuf> {
        for parent in &self.runtime_directories {
            if !(parent.metadata()).is_ok_and(|metadata| is_private_directory(&metadata)) {
                continue;
            }
            // systemd creates the directory itself for a unit with `User=`.
            let directory = match parent.ends_with(DIRECTORY_NAME) {
                true => parent.clone(),
                false => parent.join(DIRECTORY_NAME),
            };
            match (DirBuilder::new().recursive(true).mode(0o700)).create(&directory) {
                Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => continue,
                result => result.map_err(|error| add_path(&directory, error))?,
            }
            if !is_private_directory(&directory.symlink_metadata()?) {
                let reason = format!("other users can write to {}", directory.display());
                return Err(io::Error::other(reason));
            }
            return Ok(directory);
        }
        (self.create_shared_directory()).map_err(|error| add_path(&self.shared_directory, error))
    }

    /// Returns this user's directory in `shared_directory` that has no random suffix.
    fn get_former_directory(&self) -> PathBuf {
        self.shared_directory.join(get_shared_prefix())
    }

    /// Returns this user's oldest directory, after creating one if there is none. Its name has a random
    /// suffix if another user has taken the plain one.
    fn create_shared_directory(&self) -> io::Result<PathBuf> {
        let prefix = get_shared_prefix();
        let find_directory = || {
            let entries = self.shared_directory.read_dir()?.flatten();
            let directories = entries
                .filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
                .filter_map(|entry| {
                    let metadata = entry.metadata().ok().filter(is_private_directory)?;
                    Some((metadata.created().ok(), metadata.ino(), entry.path()))
                });
            io::Result::Ok(directories.min().map(|(.., path)| path))
        };
        drop((DirBuilder::new().mode(0o700)).create(self.get_former_directory()));
        if let Some(directory) = find_directory()? {
            return Ok(directory);
        }
        let created = (tempfile::Builder::new().prefix(&format!("{prefix}-")))
            .rand_bytes(16)
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir_in(&self.shared_directory)?;
        // Nodes that start together each create one, and all select the same.
        match find_directory()? {
            Some(directory) if directory != created.path() => Ok(directory),
            _ => Ok(created.keep()),
        }
    }
}

fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[derive(Debug)]
pub struct MarkFile {
    /// The file and its path, or why it cannot be opened.
    file: Result<(File, PathBuf), String>,
    /// Where an earlier process may have left its mark. That process may still run until this one
    /// has locked the drives, so the first write deletes the file.
    former_path: Mutex<Option<PathBuf>>,
    write_error: Mutex<Option<String>>,
}

impl MarkFile {
    /// Opens or creates the file `name`. A failure is reported by [`MarkStorage::find_error`].
    pub fn open(name: &str) -> Self {
        Self::open_in(&Locations::from_system(), name)
    }

    fn open_in(locations: &Locations, name: &str) -> Self {
        let open_file = || {
            let path = locations.create_directory()?.join(name);
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false);
            let file = options
                .open(&path)
                .map_err(|error| add_path(&path, error))?;
            Ok((file, path))
        };
        let file = open_file().map_err(|error: io::Error| error.to_string());
        let directory = locations.get_former_directory();
        let former_path = Some(directory.join(name)).filter(|former_path| {
            (directory.symlink_metadata()).is_ok_and(|metadata| is_private_directory(&metadata))
                && !file.as_ref().is_ok_and(|(_, path)| path == former_path)
        });
        Self {
            file,
            former_path: Mutex::new(former_path),
            write_error: Mutex::default(),
        }
    }
}

impl MarkStorage for MarkFile {
    fn read_mark(&self) -> Vec<u8> {
        let read_file = |(file, _): &(File, _)| {
            let mut bytes = vec![0; file.metadata().ok()?.len() as usize];
            file.read_exact_at(&mut bytes, 0).ok().map(|()| bytes)
        };
        let bytes = self.file.as_ref().ok().and_then(read_file);
        (bytes.filter(|bytes| !bytes.is_empty()))
            .or_else(|| std::fs::read(self.former_path.lock().as_ref()?).ok())
            .unwrap_or_default()
    }

    fn write_mark(&self, bytes: &[u8]) {
        if let Some(path) = self.former_path.lock().take() {
            drop(std::fs::remove_file(path));
        }
        let Ok((file, path)) = &self.file else { return };
        let result = file.write_all_at(bytes, 0);
        // A full filesystem must not leave the previous mark in place.
        let length = result.as_ref().map_or(0, |()| bytes.len());
        let error = result.and(file.set_len(length as u64)).err();
        *self.write_error.lock() = error.map(|error| add_path(path, error).to_string());
    }

    fn find_error(&self) -> Option<String> {
        match &self.file {
            Ok(_) => self.write_error.lock().clone(),
            Err(reason) => Some(reason.clone()),
        }
    }
}

/// Memory that outlives the process. It must never return to an earlier content, but may be erased.
pub trait MarkStorage: fmt::Debug + Send + Sync {
    fn read_mark(&self) -> Vec<u8>;
    fn write_mark(&self, bytes: &[u8]);

    /// Returns why the last mark was not written.
    fn find_error(&self) -> Option<String> {
        None
    }
}

/// The memory of a simulated host.
#[derive(Debug, Default)]
pub struct MarkBuffer(Mutex<Vec<u8>>);

impl MarkStorage for MarkBuffer {
    fn read_mark(&self) -> Vec<u8> {
        self.0.lock().clone()
    }

    fn write_mark(&self, bytes: &[u8]) {
        bytes.clone_into(&mut self.0.lock());
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{create_dir, set_permissions};

    use super::*;

    fn create_locations(parent: &Path, has_runtime_directory: bool) -> Locations {
        Locations {
            runtime_directories: Vec::from_iter(has_runtime_directory.then(|| parent.into())),
            shared_directory: parent.into(),
        }
    }

    fn open_file(locations: &Locations) -> MarkFile {
        MarkFile::open_in(locations, "node")
    }

    fn create_public_directory(path: PathBuf) {
        create_dir(&path).unwrap();
        set_permissions(path, PermissionsExt::from_mode(0o777)).unwrap();
    }

    #[test]
    fn last_mark_survives_a_restart() {
        for has_runtime_directory in [true, false] {
            let parent = tempfile::tempdir().unwrap();
            let locations = create_locations(parent.path(), has_runtime_directory);
            let file = open_file(&locations);
            file.write_mark(b"a longer mark");
            file.write_mark(b"last");
            assert_eq!(file.find_error(), None);
            assert_eq!(open_file(&locations).read_mark(), b"last");
        }
    }

    #[test]
    fn occupied_name_in_the_shared_directory_does_not_disable_the_mark() {
        let parent = tempfile::tempdir().unwrap();
        let name = format!("{DIRECTORY_NAME}-{}", rustix::process::geteuid().as_raw());
        create_public_directory(parent.path().join(&name));
        let locations = create_locations(parent.path(), false);
        open_file(&locations).write_mark(b"mark");
        assert_eq!(open_file(&locations).read_mark(), b"mark");
        assert_eq!(parent.path().join(name).read_dir().unwrap().count(), 0);
    }

    #[test]
    fn mark_moves_from_the_shared_directory_with_the_first_write() {
        let parent = tempfile::tempdir().unwrap();
        let [former, current] = [false, true].map(|value| create_locations(parent.path(), value));
        let former_file = open_file(&former);
        former_file.write_mark(b"first");
        assert_eq!(open_file(&current).read_mark(), b"first");
        former_file.write_mark(b"second");
        let file = open_file(&current);
        assert_eq!(file.read_mark(), b"second");
        file.write_mark(b"");
        assert_eq!(open_file(&current).read_mark(), b"");
    }

    #[test]
    fn mark_in_a_public_shared_directory_is_ignored() {
        let parent = tempfile::tempdir().unwrap();
        let locations = create_locations(parent.path(), true);
        create_public_directory(locations.get_former_directory());
        std::fs::write(locations.get_former_directory().join("node"), b"mark").unwrap();
        assert_eq!(open_file(&locations).read_mark(), b"");
    }

    #[test]
    fn public_runtime_directory_is_reported() {
        let parent = tempfile::tempdir().unwrap();
        create_public_directory(parent.path().join(DIRECTORY_NAME));
        let file = open_file(&create_locations(parent.path(), true));
        file.write_mark(b"mark");
        assert!(file.find_error().unwrap().contains("other users can write"));
        assert_eq!(file.read_mark(), b"");
    }
}
