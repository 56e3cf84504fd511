//! The versions of the rules by which commands are applied; see `docs/format.md`.
//!
//! Invariant: a command has the effect that it had in the release that logged it. The one exception
//! is a log of 8881a29 that 2004859 has continued. That release applied the whole log by its own
//! rules, and its commands refer to the resulting inode ids. So the effect of the commands of
//! [`RulesVersion::V1`] is provisional until the first command of another version follows them.

use std::sync::Arc;

use bytes::Bytes;
use imbl::Vector;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::codec;

use super::{Command, ShardState};

/// A change to the effect of an existing command needs a version that no release has logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RulesVersion {
    /// Release 8881a29.
    V1,
    /// Release 2004859.
    V2,
    /// Release 15e23cc.
    V3,
    /// Release 5349e9c.
    V4,
    /// Release c6e99a02.
    V5,
    /// Release a4452cf6.
    V6,
    /// The current version.
    #[default]
    V7,
}

impl Command {
    pub(super) fn get_rules_version(&self) -> RulesVersion {
        match (self.rules_version, self.max_removed_extent_count) {
            (Some(version), _) => version,
            (None, Some(_)) => RulesVersion::V2,
            (None, None) => RulesVersion::V1,
        }
    }
}

/// The provisional commands, and the state before them. A snapshot stores these, not their result.
#[derive(Clone)]
pub struct ProvisionalLog {
    pub base_state: Arc<ShardState>,
    pub encoded_commands: Vector<Bytes>,
}

impl ShardState {
    /// Call it before `command` is applied.
    pub(super) fn update_provisional_log(&mut self, command: &Command) {
        match (command.get_rules_version(), self.provisional_log.take()) {
            (RulesVersion::V1, log) => {
                let mut log = log.unwrap_or_else(|| ProvisionalLog {
                    base_state: Arc::new(self.clone()),
                    encoded_commands: Vector::new(),
                });
                let encoded = codec::encode(command).into_boxed_slice();
                log.encoded_commands.push_back(encoded.into());
                self.provisional_log = Some(log);
            }
            (RulesVersion::V2, Some(log)) => {
                *self = Arc::unwrap_or_clone(log.base_state);
                for encoded in log.encoded_commands {
                    let command = codec::decode(&encoded).expect("this process encoded it");
                    let _ = self.apply_command(RulesVersion::V2, command);
                }
            }
            _ => {}
        }
    }
}
