//! Repeats the steps of a recovery that can start again from their beginning.

use std::time::Duration;

use shinglefs_protocol::{Error, Result};

const MAX_ATTEMPT_COUNT: u32 = 5;
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Whether `error` proves that a source is unreadable. No other error may discard one.
pub(crate) fn is_damage(error: &Error) -> bool {
    matches!(
        error,
        Error::DamagedMetadata { .. } | Error::ZoneFailed { .. }
    )
}

/// Retries after every error but damage, because a node's restart also invalidates its cursors.
pub(crate) async fn run_with_retries<T, F: Future<Output = Result<T>>>(
    run_attempt: impl Fn() -> F,
) -> Result<T> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        match run_attempt().await {
            Err(error) if !is_damage(&error) => tracing::debug!(%error, "retrying"),
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    run_attempt().await
}
