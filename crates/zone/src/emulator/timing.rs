//! The HDD timing model and the virtual clock that applies it.

use std::time::Duration;

use tokio::time::Instant;

/// A command that arrives this soon after the previous one returned was waiting for it.
const MAX_DISPATCH_GAP: Duration = Duration::from_millis(1);
/// The most timer lateness that the next command recovers.
const MAX_LATENESS_CREDIT: Duration = Duration::from_millis(4);

/// The service times of a drive that executes one command at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TimingModel {
    /// In the first zone.
    pub transfer_bytes_per_second: f64,
    /// The rate in the last zone, as a fraction of that in the first. It is linear in between.
    pub last_zone_rate_fraction: f64,
    /// Cost of a transfer that does not start where the previous one ended.
    pub seek_time: Duration,
    /// Cost of a flush, finish or reset.
    pub command_time: Duration,
}

impl TimingModel {
    /// A 200 MB/s drive whose transfer rate is divided by `scale`.
    pub fn for_hard_disk(scale: u32) -> Self {
        Self {
            transfer_bytes_per_second: 200e6 / f64::from(scale.max(1)),
            last_zone_rate_fraction: 1.0,
            seek_time: Duration::from_millis(12),
            command_time: Duration::from_millis(4),
        }
    }

    /// A drive whose rate falls from 260 to 130 MB/s, divided by `scale`, and whose commands take
    /// one revolution at 7,200 rpm.
    pub fn for_shingled_disk(scale: u32) -> Self {
        Self {
            transfer_bytes_per_second: 260e6 / f64::from(scale.max(1)),
            last_zone_rate_fraction: 0.5,
            command_time: Duration::from_micros(8300),
            ..Self::for_hard_disk(scale)
        }
    }
}

/// What a command costs in the model.
#[derive(Clone, Copy)]
pub(super) enum Cost {
    Free,
    Command,
    /// `position_bytes` is relative to the start of the drive.
    Transfer {
        position_bytes: u64,
        length_bytes: u64,
        /// From 0 in the first zone to 1 in the last.
        zone_fraction: f64,
    },
}

/// Assigns each command an interval of virtual time.
///
/// Intervals never overlap and no command returns before its interval ends, so the drive is never
/// faster than the model. A timer fires up to 1 ms late; a command that was waiting for its
/// predecessor starts that much earlier in virtual time, so the lateness does not accumulate.
#[derive(Default)]
pub(super) struct VirtualClock {
    busy_until: Option<Instant>,
    last_return: Option<Instant>,
    head_position_bytes: Option<u64>,
}

impl VirtualClock {
    /// Returns the service time of a command that arrives at `now`, and when it completes.
    pub fn schedule_command(
        &mut self,
        model: &TimingModel,
        slowdown_factor: u32,
        cost: Cost,
        now: Instant,
    ) -> (Duration, Instant) {
        let service_time = slowdown_factor
            * match cost {
                Cost::Free => Duration::ZERO,
                Cost::Command => model.command_time,
                Cost::Transfer {
                    position_bytes,
                    length_bytes,
                    zone_fraction,
                } => {
                    let bytes_per_second = model.transfer_bytes_per_second
                        * (1.0 - zone_fraction * (1.0 - model.last_zone_rate_fraction));
                    let end_bytes = position_bytes.saturating_add(length_bytes);
                    let is_seek =
                        self.head_position_bytes.replace(end_bytes) != Some(position_bytes);
                    model.seek_time * u32::from(is_seek)
                        + Duration::from_secs_f64(length_bytes as f64 / bytes_per_second)
                }
            };
        let start = match (self.busy_until, self.last_return) {
            (Some(busy_until), Some(last_return)) if now - last_return < MAX_DISPATCH_GAP => {
                let lateness = (last_return - busy_until).min(MAX_LATENESS_CREDIT);
                busy_until.max(now - lateness)
            }
            (Some(busy_until), _) => busy_until.max(now),
            (None, _) => now,
        };
        self.busy_until = Some(start + service_time);
        (service_time, start + service_time)
    }

    pub fn record_return(&mut self, now: Instant) {
        self.last_return = Some(now);
    }
}
