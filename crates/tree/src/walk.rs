//! Visits the directories of a tree concurrently, one page of entries at a time.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use shinglefs_protocol::batch::ListedEntry;
use shinglefs_protocol::file::FileKind;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::directory::{Cursor, Directory};
use crate::{Progress, count_fitting_tasks, run_blocking};

const MAX_CONCURRENT_DIRECTORY_COUNT: usize = 128;
/// Chains of directories up to this length fit in the limit of descriptors.
const EXPECTED_DEPTH: u64 = 16;

/// A command's state for one directory. Its methods other than `visit_page` may block.
pub trait Visitor: Send + Sync + Sized + 'static {
    /// [`Self::visit_page`] receives at least this many entries, unless they are the last.
    const MIN_PAGE_ENTRY_COUNT: usize = 1;

    fn directory(&self) -> &Directory;

    /// Precedes the visits of the subdirectories among `entries`. Returns whether all succeeded.
    fn visit_page(self: Arc<Self>, entries: Vec<ListedEntry>) -> impl Future<Output = bool> + Send;

    fn enter_child(&self, name: &Bytes, child: Directory) -> Result<Self>;

    /// Follows the visits of a page's subdirectories, of which it receives each name and result.
    fn finish_children(&self, results: Vec<(Bytes, Result<bool>)>) -> bool;

    /// Follows the visits of all entries.
    fn leave_directory(&self) -> Result<()> {
        Ok(())
    }
}

/// Returns whether every entry succeeded. An error concerns the directory itself, and is not reported yet.
pub async fn walk_tree(root: impl Visitor) -> Result<bool> {
    // A copy has the source, its stream and the destination, for each directory in a permit's chain.
    let permit_count = MAX_CONCURRENT_DIRECTORY_COUNT.min(count_fitting_tasks(3 * EXPECTED_DEPTH));
    let permits = Arc::new(Semaphore::new(permit_count));
    visit_directory(Arc::new(root), permits).await
}

/// For [`Visitor::finish_children`].
pub fn report_children(
    parent: &Directory,
    results: Vec<(Bytes, Result<bool>)>,
    progress: &dyn Progress,
    verb: &str,
) -> bool {
    let mut is_complete = true;
    for (name, result) in results {
        let result = result.with_context(|| format!("cannot {verb} {:?}", parent.get_path(&name)));
        is_complete &= result
            .map_err(|error| progress.add_failure(error))
            .unwrap_or(false);
    }
    is_complete
}

fn visit_directory<V: Visitor>(
    visitor: Arc<V>,
    permits: Arc<Semaphore>,
) -> BoxFuture<'static, Result<bool>> {
    let visit = async move {
        let (mut cursor, mut is_complete) = (Cursor::Start, true);
        while !matches!(cursor, Cursor::End) {
            let (lister, page);
            lister = visitor.clone();
            (page, cursor) = run_blocking(move || {
                let directory = lister.directory();
                (
                    directory.list_entries(&mut cursor, V::MIN_PAGE_ENTRY_COUNT),
                    cursor,
                )
            })
            .await;
            let entries = page?;
            let subdirectories = entries
                .iter()
                .filter(|entry| entry.kind == FileKind::Directory);
            let names = Vec::from_iter(subdirectories.map(|entry| entry.name.clone()));
            let page_visit = visitor.clone().visit_page(entries).await;
            is_complete &= page_visit & visit_children(&visitor, names, &permits).await;
        }
        run_blocking(move || visitor.leave_directory()).await?;
        Ok(is_complete)
    };
    visit.boxed()
}

async fn visit_children<V: Visitor>(
    visitor: &Arc<V>,
    names: Vec<Bytes>,
    permits: &Arc<Semaphore>,
) -> bool {
    if names.is_empty() {
        return true;
    }
    // One child always runs on this directory's own permit, so waiting parents cannot hold all permits.
    let (own_permit, mut tasks) = (Arc::new(Semaphore::new(1)), JoinSet::new());
    for name in names {
        let permit = tokio::select! {
            biased;
            permit = own_permit.clone().acquire_owned() => permit,
            permit = permits.clone().acquire_owned() => permit,
        };
        let (parent, permits, child_name) = (visitor.clone(), permits.clone(), name.clone());
        tasks.spawn(async move {
            let _permit = permit;
            let enter_child = move || {
                parent.enter_child(&child_name, parent.directory().open_child(&child_name)?)
            };
            let visit = async {
                visit_directory(Arc::new(run_blocking(enter_child).await?), permits).await
            };
            (name, visit.await)
        });
    }
    let (results, visitor) = (tasks.join_all().await, visitor.clone());
    run_blocking(move || visitor.finish_children(results)).await
}

/// Omits the directories.
pub fn list_file_names(entries: Vec<ListedEntry>) -> Vec<Bytes> {
    let files = entries
        .into_iter()
        .filter(|entry| entry.kind != FileKind::Directory);
    files.map(|entry| entry.name).collect()
}
