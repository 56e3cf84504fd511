//! Makes another release from an executable, without a second build.
//!
//! It differs only in its range of versions. Its rules have the same effects, but their version is in
//! each command and snapshot, which the original then cannot decode.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use shinglefs_protocol::version::VersionRange;

const VERSION_MARKER: &[u8] = b"shinglefs protocol versions\0";

fn encode_tag(versions: VersionRange) -> Vec<u8> {
    let [min, max] = [versions.min, versions.max].map(u16::to_ne_bytes);
    [VERSION_MARKER, &min, &max].concat()
}

/// Replaces the file at `path`, as a package does, by a copy of this release's `binary` with `versions`.
pub fn install_release(binary: &Path, versions: VersionRange, path: &Path) -> Result<()> {
    let (mut content, tag) = (fs::read(binary)?, encode_tag(VersionRange::get_supported()));
    let offset = (content.windows(tag.len()).position(|window| window == tag))
        .with_context(|| format!("{} lacks this release's versions", binary.display()))?;
    content[offset..][..tag.len()].copy_from_slice(&encode_tag(versions));
    let content_path = path.with_extension("content");
    fs::write(&content_path, content)?;
    // A file that this process has written fails with ETXTBSY while another thread's child inherits it.
    let status = Command::new("install")
        .arg(&content_path)
        .arg(path)
        .status()?;
    ensure!(
        status.success(),
        "cannot install {}: {status}",
        path.display()
    );
    Ok(fs::remove_file(content_path)?)
}
