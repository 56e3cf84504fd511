//! How much of the write buffer is usable, by the number of writers.

use shinglefs_client::{Access, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, describe_inode};
use shinglefs_sim::{Cluster, ClusterOptions};

const WRITE_BYTES: usize = 32 << 10;

#[test]
fn whole_budget_is_usable_by_any_number_of_files() {
    let mut options = ClusterOptions::default();
    options.client.write_buffer_bytes = 100 * WRITE_BYTES + WRITE_BYTES / 2;
    Cluster::start(1, options).run_on_client(0, async |client| {
        let create_file = async || {
            let new_inode = describe_inode(&create_path(InodeId::ROOT, ""));
            (client.create_file(new_inode, Access::ReadWrite).await).unwrap()
        };
        let (mut files, data) = (Vec::new(), vec![1; WRITE_BYTES]);
        for file_count in [100, 8] {
            files.truncate(file_count);
            while files.len() < file_count {
                files.push(create_file().await);
            }
            let writes = std::iter::from_fn(|| files[0].try_write(WritePosition::Append, &data));
            assert_eq!(writes.take_while(Result::is_ok).count(), 100);
            files[0].flush().await.unwrap();
        }
    });
}
