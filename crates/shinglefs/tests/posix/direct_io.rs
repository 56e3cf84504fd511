//! The mount setting `direct_io`.

use std::fs::{self, File};

use anyhow::Result;
use memmap2::{Mmap, MmapOptions};
use procfs::KernelVersion;

use crate::fixture::{Workspace, assert_same_bytes, generate_bytes, read_all};

pub fn reads_bypass_page_cache_and_mappings_work(workspace: &Workspace) -> Result<()> {
    let expected = generate_bytes(1, 100_000);
    fs::write(workspace.get_path(0, "a/file"), &expected)?;
    let mount = workspace.start_mount(toml::toml! { direct_io = true })?;
    let file = File::open(mount.path.join(workspace.name).join("a/file"))?;
    let mut page_state = 0;
    // SAFETY: the file does not change any more, and `page_state` has space for one page.
    unsafe {
        let mapping = MmapOptions::new().map_copy_read_only(&file)?;
        assert_same_bytes(&read_all(&file)?, &expected);
        assert_eq!(libc::mincore(mapping.as_ptr() as _, 1, &mut page_state), 0);
    }
    let is_supported = KernelVersion::current()? >= KernelVersion::new(6, 7, 0);
    assert!(
        !is_supported || page_state & 1 == 0,
        "a read cached its page"
    );
    // SAFETY: the file does not change any more.
    assert_same_bytes(&unsafe { Mmap::map(&file)? }, &expected);
    Ok(())
}
