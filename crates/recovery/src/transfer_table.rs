//! The state of transfers between two of their requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::{Error, Result};
use tokio_util::task::AbortOnDropHandle;

use crate::create_refusal;
use crate::messages::Cursor;

const MAX_TRANSFER_COUNT: usize = 64;
/// A restore waits for the slowest of five drives to write a snapshot of several GB.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// Each state has the task that drops it after [`IDLE_TIMEOUT`].
type States<T> = Mutex<BTreeMap<Cursor, (T, AbortOnDropHandle<()>)>>;

pub(crate) struct TransferTable<T> {
    environment: Environment,
    states: Arc<States<T>>,
}

impl<T: Send + 'static> TransferTable<T> {
    pub fn new(environment: &Environment) -> Self {
        Self {
            environment: environment.clone(),
            states: Arc::default(),
        }
    }

    pub fn insert_state(&self, state: T) -> Result<Cursor> {
        let mut states = self.states.lock();
        if states.len() >= MAX_TRANSFER_COUNT {
            let reason =
                format!("the node has its limit of {MAX_TRANSFER_COUNT} metadata transfers");
            return Err(Error::Unavailable { reason });
        }
        let (cursor, table) = (
            Cursor(self.environment.generate_u64()),
            Arc::downgrade(&self.states),
        );
        let expiry = tokio::spawn(async move {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            drop(
                table
                    .upgrade()
                    .and_then(|states| states.lock().remove(&cursor)),
            );
        });
        states.insert(cursor, (state, AbortOnDropHandle::new(expiry)));
        Ok(cursor)
    }

    pub fn take_state(&self, cursor: Cursor) -> Result<T> {
        let (state, _) = (self.states.lock().remove(&cursor)).ok_or_else(|| {
            create_refusal(format!("the metadata transfer at {cursor:?} has ended"))
        })?;
        Ok(state)
    }
}
