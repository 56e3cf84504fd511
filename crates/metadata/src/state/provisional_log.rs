//! Chooses the rules of each command, and keeps the commands whose effect is provisional; see `rules`.

use std::sync::Arc;

use bytes::Bytes;
use imbl::Vector;
use shinglefs_protocol::codec;

use super::ShardState;
use super::command::Command;
use super::rules::RulesVersion;

/// The provisional commands, and the state before them. A snapshot stores these, not their result.
#[derive(Clone)]
pub struct ProvisionalLog {
    pub base_state: Arc<ShardState>,
    pub encoded_commands: Vector<Bytes>,
}

impl ShardState {
    /// Returns the rules by which a command of `version` is applied. From [`RulesVersion::V7`] on they
    /// never decrease, although a new leader may not know of the last activation yet.
    pub(super) fn activate_rules(&mut self, version: RulesVersion) -> RulesVersion {
        if version < RulesVersion::V7 {
            return version;
        }
        let version = version.max(self.active_rules.unwrap_or(version));
        self.active_rules = Some(version);
        version
    }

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

#[cfg(test)]
mod tests {
    use shinglefs_protocol::{GroupId, ShardId};
    use shinglefs_replication::StateMachine;

    use super::*;

    #[test]
    fn command_of_a_leader_with_an_old_map_does_not_lower_the_rules() {
        let mut state = ShardState::new(GroupId::Shard(ShardId::ROOT));
        let versions = [6, 7, 8, 7].map(|number| state.activate_rules(RulesVersion(number)).0);
        assert_eq!(versions, [6, 7, 8, 8]);
    }
}
