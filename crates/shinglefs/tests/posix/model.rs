//! Applies seeded random operations to the mounts and to a local directory, and compares every
//! result. `POSIX_SEEDS=FIRST..END` selects other seeds.
//!
//! Operations come in runs on one mount. Between runs the test does only what `docs/reference/semantics.md`
//! requires for open handles: `fsync` on the previous mount and a lock on the next.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{CWD, FallocateFlags, Mode, OFlags, RenameFlags, XattrFlags};
use rustix::io::Errno;

use crate::fixture::{MOUNT_COUNT, Workspace, generate_bytes, read_all, run_threads};

const OPERATION_COUNT: usize = 500;
const HANDLES_PER_MOUNT: usize = 3;
const MAX_OFFSET: u64 = 150_000;

#[derive(Debug)]
enum Operation {
    CreateDirectory(PathBuf),
    RemoveDirectory(PathBuf),
    Unlink(PathBuf),
    Rename(PathBuf, PathBuf, RenameFlags),
    Link(PathBuf, PathBuf),
    Symlink(&'static str, PathBuf),
    SetMode(PathBuf, u32),
    SetXattr(PathBuf, u8, XattrFlags),
    RemoveXattr(PathBuf),
    Describe(PathBuf),
    WriteFile(PathBuf, u64),
    /// Opens a file at a handle index, and closes the previous one.
    Open(usize, PathBuf, OFlags),
    UseHandle(usize, HandleOperation),
}

#[derive(Debug)]
enum HandleOperation {
    /// Appends if the handle has `O_APPEND`.
    Write {
        offset: u64,
        length_bytes: u64,
    },
    Truncate {
        size_bytes: u64,
    },
    PunchHole {
        offset: u64,
        length_bytes: u64,
    },
    Allocate {
        offset: u64,
        length_bytes: u64,
    },
    Read,
}

fn generate_path(rng: &mut ChaCha8Rng) -> PathBuf {
    let mut path = PathBuf::from(*["a", "b"].choose(rng).unwrap());
    for _ in 0..*[1, 1, 1, 1, 2, 2, 3].choose(rng).unwrap() {
        path.push(["x", "y", "z"].choose(rng).unwrap());
    }
    path
}

fn generate_operation(rng: &mut ChaCha8Rng) -> Operation {
    let (path, other_path) = (generate_path(rng), generate_path(rng));
    let index = rng.random_range(0..HANDLES_PER_MOUNT);
    let offset = rng.random_range(0..MAX_OFFSET);
    let length_bytes = 1 + (rng.random_range(0..MAX_OFFSET) >> rng.random_range(0..12));
    let use_handle = |operation| Operation::UseHandle(index, operation);
    match rng.random_range(0..100) {
        0..3 => Operation::CreateDirectory(path),
        3..6 => Operation::RemoveDirectory(path),
        6..12 => Operation::Unlink(path),
        12..22 => {
            let flags = [
                RenameFlags::empty(),
                RenameFlags::NOREPLACE,
                RenameFlags::EXCHANGE,
            ];
            Operation::Rename(path, other_path, flags[rng.random_range(0..5) % 3])
        }
        22..27 => Operation::Link(path, other_path),
        27..29 => Operation::Symlink(["x", "y", "z/x"].choose(rng).unwrap(), path),
        29..31 => Operation::SetMode(path, 0o700 | rng.random_range(0..0o100)),
        31..34 => {
            let flags = [XattrFlags::empty(), XattrFlags::CREATE, XattrFlags::REPLACE];
            Operation::SetXattr(path, rng.random(), *flags.choose(rng).unwrap())
        }
        34..35 => Operation::RemoveXattr(path),
        35..47 => Operation::Describe(path),
        47..52 => Operation::WriteFile(path, length_bytes),
        52..66 => {
            let create = OFlags::RDWR | OFlags::CREATE;
            let flags = [
                OFlags::RDONLY,
                OFlags::RDWR,
                create,
                create | OFlags::EXCL,
                create | OFlags::TRUNC,
                create | OFlags::APPEND,
            ];
            Operation::Open(index, path, *flags.choose(rng).unwrap())
        }
        66..81 => use_handle(HandleOperation::Write {
            offset,
            length_bytes,
        }),
        81..84 => use_handle(HandleOperation::Truncate { size_bytes: offset }),
        84..86 => use_handle(HandleOperation::PunchHole {
            offset,
            length_bytes,
        }),
        86..88 => use_handle(HandleOperation::Allocate {
            offset,
            length_bytes,
        }),
        _ => use_handle(HandleOperation::Read),
    }
}

/// What an operation returned. Mutations return the default.
#[derive(Default, PartialEq)]
struct Observation {
    description: String,
    content: Vec<u8>,
}

/// Leaves out times, inode numbers, and the sizes and link counts of directories.
fn describe_path(path: &Path) -> io::Result<Observation> {
    let metadata = fs::symlink_metadata(path)?;
    let mut value = [0];
    let xattr = rustix::fs::lgetxattr(path, "user.key", &mut value).map(|_| value);
    let mut description = format!("mode={:o} xattr={xattr:?} ", metadata.mode());
    let mut content = Vec::new();
    if metadata.is_dir() {
        let entries = fs::read_dir(path)?
            .map(|entry| entry.and_then(|e| Ok((e.file_name(), e.file_type()?.is_dir()))));
        description += &format!("{:?}", entries.collect::<io::Result<BTreeMap<_, _>>>()?);
    } else {
        let target = fs::read_link(path).ok();
        description += &format!("{:?}", (metadata.len(), metadata.nlink(), &target));
        if target.is_none() {
            content = fs::read(path)?;
        }
    }
    Ok(Observation {
        description,
        content,
    })
}

/// One mount, or the local directory with the handles that correspond to that mount's.
struct View {
    root: PathBuf,
    handles: BTreeMap<usize, File>,
}

impl View {
    fn apply_operation(&mut self, operation: &Operation, seed: u64) -> io::Result<Observation> {
        let resolve = |path| self.root.join(path);
        match operation {
            Operation::CreateDirectory(path) => fs::create_dir(resolve(path))?,
            Operation::RemoveDirectory(path) => fs::remove_dir(resolve(path))?,
            Operation::Unlink(path) => fs::remove_file(resolve(path))?,
            Operation::Rename(source, target, flags) => {
                rustix::fs::renameat_with(CWD, resolve(source), CWD, resolve(target), *flags)?
            }
            Operation::Link(source, target) => fs::hard_link(resolve(source), resolve(target))?,
            Operation::Symlink(target, path) => symlink(target, resolve(path))?,
            Operation::SetMode(path, mode) => {
                fs::set_permissions(resolve(path), Permissions::from_mode(*mode))?
            }
            Operation::SetXattr(path, value, flags) => {
                rustix::fs::setxattr(resolve(path), "user.key", &[*value], *flags)?
            }
            Operation::RemoveXattr(path) => rustix::fs::removexattr(resolve(path), "user.key")?,
            Operation::Describe(path) => return describe_path(&resolve(path)),
            Operation::WriteFile(path, length_bytes) => File::create(resolve(path))?
                .write_all(&generate_bytes(seed, *length_bytes as usize))?,
            Operation::Open(index, path, flags) => {
                let file = File::from(rustix::fs::open(resolve(path), *flags, Mode::RWXU)?);
                if file.metadata()?.is_file() {
                    self.handles.insert(*index, file);
                }
            }
            Operation::UseHandle(index, operation) => {
                let file = self.handles.get(index).ok_or(Errno::BADF)?;
                return apply_handle_operation(file, operation, seed);
            }
        }
        Ok(Observation::default())
    }
}

fn apply_handle_operation(
    file: &File,
    operation: &HandleOperation,
    seed: u64,
) -> io::Result<Observation> {
    match *operation {
        HandleOperation::Write {
            offset,
            length_bytes,
        } => file.write_all_at(&generate_bytes(seed, length_bytes as usize), offset)?,
        HandleOperation::Truncate { size_bytes } => file.set_len(size_bytes)?,
        HandleOperation::PunchHole {
            offset,
            length_bytes,
        } => {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            rustix::fs::fallocate(file, flags, offset, length_bytes)?
        }
        HandleOperation::Allocate {
            offset,
            length_bytes,
        } => rustix::fs::fallocate(file, FallocateFlags::empty(), offset, length_bytes)?,
        HandleOperation::Read => {
            let (content, metadata) = (read_all(file)?, file.metadata()?);
            let description = format!("{:?}", (metadata.len(), metadata.nlink()));
            return Ok(Observation {
                description,
                content,
            });
        }
    }
    Ok(Observation::default())
}

/// Applies `operation` to a mount and its local counterpart, and describes the common result.
fn compare_operation(views: &mut [View; 2], operation: &Operation, seed: u64) -> Result<String> {
    let [actual, expected] = views.each_mut().map(|view| {
        (view.apply_operation(operation, seed)).unwrap_or_else(|error| Observation {
            description: error.to_string(),
            content: Vec::new(),
        })
    });
    let mut byte_pairs = actual.content.iter().zip(&expected.content);
    ensure!(
        actual == expected,
        "{operation:?} returned {:?} and {} bytes, expected {:?} and {} bytes; \
         first different byte: {:?}",
        actual.description,
        actual.content.len(),
        expected.description,
        expected.content.len(),
        byte_pairs.position(|(a, b)| a != b)
    );
    Ok(actual.description)
}

fn compare_tree(views: &mut [View; 2], path: &Path) -> Result<()> {
    compare_operation(views, &Operation::Describe(path.into()), 0)?;
    let local_path = views[1].root.join(path);
    if fs::symlink_metadata(&local_path)?.is_dir() {
        for entry in fs::read_dir(local_path)? {
            compare_tree(views, &path.join(entry?.file_name()))?;
        }
    }
    Ok(())
}

fn run_sequence(workspace: &Workspace, seed: u64, history: &mut Vec<String>) -> Result<()> {
    let local_directory = tempfile::tempdir()?;
    let mut views: [[View; 2]; MOUNT_COUNT] = std::array::from_fn(|mount| {
        let roots = [
            workspace.get_path(mount, seed.to_string()),
            local_directory.path().into(),
        ];
        roots.map(|root| View {
            root,
            handles: BTreeMap::new(),
        })
    });
    // A new directory is normally on its parent's shard, and these parents are on different ones.
    for name in ["a", "b"] {
        let [mounted_root, local_root] = views[0].each_ref().map(|view| &view.root);
        let source = workspace.get_path(0, format!("{name}/{seed}"));
        for path in [&source, mounted_root, &local_root.join(name)] {
            fs::create_dir_all(path)?;
        }
        fs::rename(source, mounted_root.join(name))?;
    }
    let (mut rng, mut mount) = (ChaCha8Rng::seed_from_u64(seed), 0);
    for _ in 0..OPERATION_COUNT {
        if rng.random_ratio(1, 6) {
            (views[mount][0].handles.values()).try_for_each(File::sync_data)?;
            mount = rng.random_range(0..MOUNT_COUNT);
            for file in views[mount][0].handles.values() {
                file.lock_shared()?;
                file.unlock()?;
            }
        }
        let operation = generate_operation(&mut rng);
        let result = compare_operation(&mut views[mount], &operation, rng.random())
            .with_context(|| format!("mount {mount}"))?;
        history.push(format!("mount {mount}: {operation:?} {result}"));
    }
    views[mount][0].handles.clear();
    for views in &mut views {
        compare_tree(views, Path::new("a"))?;
        compare_tree(views, Path::new("b"))?;
    }
    Ok(())
}

pub fn random_operations_match_local_filesystem(workspace: &Workspace) -> Result<()> {
    let seeds = std::env::var("POSIX_SEEDS").unwrap_or("0..12".into());
    let (first, end) = (seeds.split_once(".."))
        .with_context(|| format!("POSIX_SEEDS is {seeds:?}, expected FIRST..END"))?;
    let seeds: Vec<u64> = (first.parse()?..end.parse()?).collect();
    // Sequences mostly wait for directory leases, so many run at once.
    for seeds in seeds.chunks(24) {
        run_threads(seeds.len(), |index| {
            let mut history = Vec::new();
            run_sequence(workspace, seeds[index], &mut history).with_context(|| {
                format!(
                    "seed {} failed after:\n{}",
                    seeds[index],
                    history.join("\n")
                )
            })
        })?;
    }
    Ok(())
}
