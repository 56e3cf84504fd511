//! Runs the tasks that use one path in the order of the source.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::sync::oneshot;

/// Resolves when a task has ended, to whether its path then holds what the source says.
pub(crate) type Completion = Shared<BoxFuture<'static, bool>>;

#[derive(Default)]
pub(crate) struct PathOrder {
    /// The last task of each path, until it has succeeded.
    completions: HashMap<PathBuf, Completion>,
}

impl PathOrder {
    pub fn get_completion(&self, path: &Path) -> Completion {
        let completion = self.completions.get(path).cloned();
        completion.unwrap_or_else(|| std::future::ready(true).boxed().shared())
    }

    /// Returns the previous task's completion and the new task's sender. Dropping it means failure.
    pub fn add_task(&mut self, path: &Path) -> (Completion, oneshot::Sender<bool>) {
        let (predecessor, (sender, receiver)) = (self.get_completion(path), oneshot::channel());
        let completion = receiver.map(|result| result == Ok(true));
        self.completions
            .insert(path.to_owned(), completion.boxed().shared());
        (predecessor, sender)
    }

    pub fn remove_if_succeeded(&mut self, path: &Path) {
        if tokio::task::unconstrained(self.get_completion(path)).now_or_never() == Some(true) {
            self.completions.remove(path);
        }
    }
}
