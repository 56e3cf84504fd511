//! The kinds of faults, and what each does to the cluster.

use std::num::NonZeroU32;
use std::sync::atomic::Ordering;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use shinglefs_protocol::cluster::{AdminAction, NodeMode};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, NodeId, ZoneId};
use shinglefs_zone::{Fault, ZonedDevice};

use super::{EXEMPTION_MS, Injector};
use crate::crash_points::{CLEANING_STEPS, OTHER_STEPS, TRANSACTION_STEPS};
use crate::kinds::FaultKind;
use crate::platform::observer::CrashTrigger;
use crate::profile::choose_value;

/// Longer silences of a client are extended beyond its sessions, unless their kind is `ClientSilence`.
const MAX_HARMLESS_SILENCE_MS: u64 = 8000;
const HEAD_COUNT: NonZeroU32 = NonZeroU32::new(18).unwrap();

impl Injector {
    fn crash_host(&mut self, index: usize) {
        if self.generator.random_bool(0.7) {
            self.cluster.cut_power(index);
        } else {
            self.cluster.kill_process(index);
        }
    }

    pub(super) fn inject_fault(&mut self, kind: FaultKind, leaders: &[usize]) {
        let node_count = self.cluster.options.node_count;
        let victim = choose_value(&mut self.generator, &self.victims);
        let any_host = self
            .generator
            .random_range(0..self.cluster.get_admin_index());
        let max_duration_ms = choose_value(
            &mut self.generator,
            &[500, 500, 3000, 3000, 8000, 8000, 20_000, 50_000],
        );
        let duration_ms = self.generator.random_range(1..max_duration_ms);
        tracing::info!(?kind, victim, any_host, duration_ms, "injecting a fault");
        self.cluster
            .observer
            .count_event(&format!("fault {kind:?}"));
        let is_victim_present = !self.return_times_ms.contains_key(&victim);
        let (hosts, network) = (&self.cluster.hosts, &self.cluster.network);
        match kind {
            FaultKind::NodeCrash
            | FaultKind::NodePause
            | FaultKind::Partition
            | FaultKind::LeaderLink
            | FaultKind::ClientLink
            | FaultKind::BlockedPorts
            | FaultKind::PacketSizeLimit
                if !is_victim_present => {}
            FaultKind::NodeCrash => {
                self.crash_host(victim);
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::NodePause => {
                self.cluster.set_paused(victim, true);
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::Partition => {
                let mut probabilities = [0.0, 0.4, 1.0];
                probabilities.shuffle(&mut self.generator);
                let is_symmetric = self.generator.random_bool(0.3);
                for (index, peer) in hosts.iter().enumerate() {
                    // A client that cannot reach a leader for long loses its session.
                    if index == victim
                        || (index >= node_count && duration_ms > MAX_HARMLESS_SILENCE_MS)
                    {
                        continue;
                    }
                    if is_symmetric || self.generator.random_bool(probabilities[0]) {
                        network.partition_one_way(&hosts[victim].name, &peer.name);
                    }
                    if is_symmetric || self.generator.random_bool(probabilities[1]) {
                        network.partition_one_way(&peer.name, &hosts[victim].name);
                    }
                }
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::LeaderLink | FaultKind::ClientLink => {
                let peers = match kind {
                    FaultKind::LeaderLink => {
                        Vec::from_iter(leaders.iter().copied().filter(|node| *node != victim))
                    }
                    _ => Vec::from_iter(node_count..self.cluster.get_admin_index()),
                };
                let Some(&peer) = peers.choose(&mut self.generator) else {
                    return;
                };
                let mut names = [&hosts[victim].name, &hosts[peer].name];
                names.shuffle(&mut self.generator);
                let is_symmetric = self.generator.random();
                tracing::info!(?names, is_symmetric, "breaking a link");
                match is_symmetric {
                    true => network.partition_hosts(names[0], names[1]),
                    false => network.partition_one_way(names[0], names[1]),
                }
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::BlockedPorts => {
                network.block_ports(&hosts[victim].name);
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::PacketSizeLimit => {
                network.limit_packet_size(&hosts[victim].name, 1500);
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::CrashAtDriveCommand => {
                let drives = &hosts[any_host % node_count].drives;
                let drive = &drives[self.generator.random_range(0..drives.len())];
                drive.pending_faults.lock().command_count_until_crash =
                    Some(self.generator.random_range(0..20));
            }
            FaultKind::CrashAtRequest => {
                let observer = &self.cluster.observer;
                let mut events = [TRANSACTION_STEPS, CLEANING_STEPS, OTHER_STEPS].concat();
                events.retain(|event| observer.get_event_count(event) > 0);
                let max_delay_ms = choose_value(&mut self.generator, &[0, 5, 20, 80]);
                let delay_ms = self.generator.random_range(0..=max_delay_ms);
                // No step may have occurred yet.
                let event = events.choose(&mut self.generator);
                observer.set_crash_trigger(event.map(|&event| CrashTrigger { event, delay_ms }));
            }
            FaultKind::LeaderCrash => {
                let leader = choose_value(&mut self.generator, leaders);
                self.crash_host(leader);
            }
            FaultKind::ClusterCrash => {
                let host_count = if self.generator.random() {
                    node_count
                } else {
                    self.cluster.get_admin_index()
                };
                (0..host_count).for_each(|index| self.cluster.cut_power(index));
            }
            FaultKind::Drain => self.start_admin_task(AdminAction::SetNodeMode(
                NodeId(victim as u32),
                NodeMode::Draining,
            )),
            FaultKind::AddShard => self.start_admin_task(AdminAction::SetShardCount(
                self.cluster.options.shard_count + 1,
            )),
            FaultKind::ConnectionReset => network.reset_connections(&hosts[any_host].name),
            FaultKind::ClockStep => {
                let offset_ms = self.generator.random_range(-100_000_000..100_000_000);
                hosts[any_host]
                    .wall_clock_offset_ms
                    .store(offset_ms, Ordering::Relaxed);
            }
            FaultKind::ClientCrash
            | FaultKind::ClientPause
            | FaultKind::ClientIsolation
            | FaultKind::SlowClientLink
            | FaultKind::ClientSilence => self.inject_client_fault(kind, duration_ms),
            FaultKind::OldDrives | FaultKind::EmptyDrives => {
                self.revert_drives(victim, kind == FaultKind::OldDrives)
            }
            _ => self.inject_drive_fault(kind, victim, duration_ms),
        }
    }

    fn inject_client_fault(&mut self, mut kind: FaultKind, mut duration_ms: u64) {
        let index = self
            .generator
            .random_range(self.cluster.options.node_count..self.cluster.get_admin_index());
        let is_exempt = self
            .exemption_end_times_ms
            .get(&index)
            .is_some_and(|time_ms| *time_ms > self.get_time_ms());
        if is_exempt || self.return_times_ms.contains_key(&index) {
            return;
        }
        // Most faults hit a client whose stripe has reached only some of its columns.
        let append_count = self.cluster.observer.get_event_count("AppendBlocks");
        for _ in 0..choose_value(&mut self.generator, &[0, 1000, 1000]) {
            if self.cluster.observer.get_event_count("AppendBlocks") == append_count {
                self.run_for(1);
            }
        }
        if kind == FaultKind::ClientCrash {
            return self.crash_host(index);
        }
        if kind == FaultKind::SlowClientLink {
            let rate = choose_value(&mut self.generator, &[50_000, 200_000, 1_000_000]);
            let (network, host) = (&self.cluster.network, &self.cluster.hosts[index].name);
            tracing::info!(host, rate, "limiting a client's link");
            network.set_host_rate(host, NonZeroU32::new(rate).expect("the rate is positive"));
            return self.schedule_return(index, duration_ms);
        }
        if kind == FaultKind::ClientSilence {
            kind = choose_value(
                &mut self.generator,
                &[FaultKind::ClientPause, FaultKind::ClientIsolation],
            );
            duration_ms = self.generator.random_range(MAX_HARMLESS_SILENCE_MS..27_000);
        } else if duration_ms > MAX_HARMLESS_SILENCE_MS {
            duration_ms = 28_000 + duration_ms % 10_000;
            let end_ms = self.get_time_ms() + duration_ms + EXEMPTION_MS;
            (self.model.conditions.lock().expiry_end_times_ms).insert(index, end_ms);
        }
        match kind {
            FaultKind::ClientPause => self.cluster.set_paused(index, true),
            _ => self
                .cluster
                .network
                .isolate_host(&self.cluster.hosts[index].name),
        }
        tracing::info!(
            host = self.cluster.hosts[index].name,
            duration_ms,
            "silencing a client"
        );
        self.schedule_return(index, duration_ms);
    }

    /// Restarts the node with some of its drives old or empty.
    fn revert_drives(&mut self, node: usize, is_old: bool) {
        self.cluster.cut_power(node);
        let is_whole_node: bool = self.generator.random();
        for drive_index in 0..self.cluster.hosts[node].drives.len() {
            if !is_whole_node && self.generator.random() {
                continue;
            }
            self.replace_drive(node, drive_index);
            if is_old {
                tracing::info!(node, drive_index, "restoring an old drive");
                let (drive, snapshot) = &self.snapshots[&node][drive_index];
                drive.restore_snapshot(snapshot);
                drive.clear_faults();
                self.cluster.hosts[node].drives[drive_index] = drive.clone();
            }
        }
    }

    fn inject_drive_fault(&mut self, kind: FaultKind, node: usize, duration_ms: u64) {
        let drive_index = self
            .generator
            .random_range(0..self.cluster.hosts[node].drives.len());
        tracing::info!(node, drive_index, "damaging a drive");
        let drive = self.cluster.hosts[node].drives[drive_index].clone();
        let geometry = drive.emulator.geometry();
        let block_count = (geometry.zone_size_bytes / BLOCK_SIZE_BYTES as u64) as u32;
        let generator = &mut self.generator;
        let mut choose_block = || -> (ZoneId, u32, u32) {
            let block_limit = choose_value(generator, &[2, 4, block_count]);
            (
                ZoneId(generator.random_range(1..geometry.zone_count)),
                generator.random_range(0..block_limit),
                generator.random(),
            )
        };
        let (zone, block, variant) = choose_block();
        match kind {
            FaultKind::DriveStall => {
                drive.pending_faults.lock().stall_end_ms =
                    self.cluster.observer.get_time_ms() + duration_ms;
                return;
            }
            FaultKind::DeadDrive => {
                match variant % 4 {
                    0 => drive.inject_fault(Fault::DeadDrive),
                    1 => drive.inject_fault(Fault::DeadMedium),
                    2 => drive.inject_fault(Fault::FailedWrites),
                    _ => drive.set_attached(false),
                }
                self.dead_drives.insert((node, drive_index));
                // No probe finds that only writes fail, and those columns stay readable.
                if drive_index > 0 && variant % 4 != 2 {
                    self.unreadable_drives.insert((node, drive_index));
                }
            }
            FaultKind::DeadZone if drive_index > 0 && variant % 3 == 0 => {
                drive.inject_fault(Fault::DeadHead {
                    head: zone.0 % HEAD_COUNT,
                    head_count: HEAD_COUNT,
                })
            }
            FaultKind::DeadZone if block % 2 == 0 => drive.inject_fault(Fault::DeadZone { zone }),
            FaultKind::DeadZone => drive.inject_fault(Fault::ReadOnlyZone { zone }),
            FaultKind::MisdirectedWrite => {
                drive.pending_faults.lock().next_write_fault = Some(match variant % 2 {
                    0 => Fault::MisdirectedWrite { zone, block },
                    _ => Fault::LostFlush,
                })
            }
            _ => {
                for _ in 0..40 {
                    let (zone, block, bit) = choose_block();
                    if kind == FaultKind::BitFlip && drive_index > 0 && block > 0 && bit % 3 == 0 {
                        drive.flip_bit_under_crc(
                            zone,
                            block,
                            bit % (8 * BLOCK_PAYLOAD_BYTES as u32),
                        );
                        continue;
                    }
                    drive.damage_written_block(
                        zone,
                        block,
                        (kind == FaultKind::BitFlip).then_some(bit),
                    );
                }
            }
        }
        let needs_restart = !self.model.profile.is_repair_unaided
            || (kind == FaultKind::DeadDrive && variant % 4 == 3);
        if drive_index == 0 && needs_restart {
            self.damaged_nodes.insert(node);
        }
    }
}
