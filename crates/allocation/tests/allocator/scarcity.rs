//! Who gets the segments that a cleaner frees at a fixed rate.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::grant::{AdmitStripe, BurstSize, GrantEvent, GrantId, GrantStripe};
use shinglefs_protocol::share::Requester;
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{SessionId, ShardId};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::model::Pending;
use super::*;

const SEED_COUNT: u64 = 8;
const STRIPES_PER_SEGMENT: u64 = 32;
const REQUESTS_PER_MOUNT: usize = 4;
const TICKS_PER_SECOND: u64 = 10;
const JOB: Requester = Requester::with_default_weight(1000);
const COMPETITOR: Requester = Requester::with_default_weight(1001);

/// Like a real mount, it repeats a refused request with its whole wait, and asks for admission before each
/// further stripe once a grant says so.
struct Mount {
    requester: Requester,
    unsent_count: u64,
    /// The stripes since its last pause.
    burst_count: u64,
    granted_count: u64,
    requests: Vec<(GrantStripe, Instant, Pending)>,
    needs_admission: bool,
    /// With the start of its wait.
    admission: Option<(Instant, oneshot::Receiver<shinglefs_protocol::Result<bool>>)>,
}

impl Mount {
    /// Returns whether it may accept one more stripe.
    fn poll_admission(&mut self, model: &mut Model, session: u64) -> bool {
        while self.needs_admission {
            let mut start_time = model.now;
            if let Some((time, pending)) = &mut self.admission {
                match pending.try_recv() {
                    Ok(Ok(needs_admission)) => {
                        (self.needs_admission, self.admission) = (needs_admission, None);
                        break;
                    }
                    Ok(Err(_)) => start_time = *time,
                    Err(_) => return false,
                }
            }
            let request = AdmitStripe {
                shard: ShardId::ROOT,
                stream: BULK,
                session: SessionId(session),
                sent_bytes: self.burst_count
                    * model.map.parameters.max_stripe_payload_bytes() as u64,
                wait_duration: model.now - start_time,
            };
            self.admission = Some((start_time, model.send_admission(request, self.requester)));
        }
        true
    }
}

struct Cluster {
    model: Model,
    mounts: Vec<Mount>,
    appends: Vec<GrantId>,
    /// The ticks in which the cleaner frees one segment.
    cleaning_tick_count: u64,
    tick: u64,
}

impl Cluster {
    /// Its target is 16 writable segments, and it has them.
    fn new(seed: u64, cleaning_tick_count: u64) -> Self {
        let mut model = Model::new(20, 2, 1000, seed);
        model.change_map(|map| map.active_protocol_version = PROTOCOL_VERSION_10);
        model.shard.maintenance.reclaimable_zone_count = 1000;
        model.shard.maintenance.best_victim_score = 1.0;
        set_available_zones(&mut model, 0..40, 4);
        Self {
            model,
            mounts: Vec::new(),
            appends: Vec::new(),
            cleaning_tick_count,
            tick: 0,
        }
    }

    fn add_mounts(&mut self, requester: Requester, count: usize) -> std::ops::Range<usize> {
        self.mounts.extend((0..count).map(|_| Mount {
            requester,
            unsent_count: 0,
            burst_count: 0,
            granted_count: 0,
            requests: Vec::new(),
            needs_admission: false,
            admission: None,
        }));
        self.mounts.len() - count..self.mounts.len()
    }

    fn start_burst(&mut self, mounts: &std::ops::Range<usize>, stripe_count: u64) {
        for mount in &mut self.mounts[mounts.clone()] {
            (mount.unsent_count, mount.burst_count) = (stripe_count, 0);
        }
    }

    fn add_sustained_mounts(&mut self, user: Requester, count: usize) -> std::ops::Range<usize> {
        let mounts = self.add_mounts(user, count);
        self.start_burst(&mounts, u64::MAX);
        mounts
    }

    fn count_grants(&self, mounts: &std::ops::Range<usize>) -> u64 {
        (self.mounts[mounts.clone()].iter()).fold(0, |sum, mount| sum + mount.granted_count)
    }

    /// Completes the appends of the previous tick, and returns the writable segments.
    fn run_tick(&mut self) -> u64 {
        let model = &mut self.model;
        self.tick += 1;
        if self.tick.is_multiple_of(self.cleaning_tick_count) {
            let mut reports = Vec::from_iter(&mut model.reports);
            reports.sort_by_key(|report| (report.empty_zone_count, report.drive.0 % 2));
            (reports[..10].iter_mut()).for_each(|report| report.empty_zone_count += 1);
        }
        for id in self.appends.drain(..) {
            model.report_event(BULK, id, GrantEvent::Released);
        }
        let stripe_bytes = model.map.parameters.max_stripe_payload_bytes() as u64;
        for (session, mount) in (0..).zip(&mut self.mounts) {
            mount.requests.retain_mut(|(request, start_time, pending)| {
                match pending.try_recv() {
                    Ok(Ok(stripe)) => {
                        mount.needs_admission |= stripe.needs_admission == Some(true);
                        mount.granted_count += 1;
                        self.appends.push(request.id);
                        return false;
                    }
                    Ok(Err(_)) => {
                        request.wait_duration = model.now - *start_time;
                        *pending = model.send_user_request(request.clone(), Some(mount.requester));
                    }
                    Err(_) => {}
                }
                true
            });
            while mount.unsent_count > 0
                && mount.requests.len() < REQUESTS_PER_MOUNT
                && mount.poll_admission(model, session)
            {
                let request = GrantStripe {
                    burst: BurstSize {
                        sent_bytes: mount.burst_count * stripe_bytes,
                        unsent_bytes: REQUESTS_PER_MOUNT as u64 * stripe_bytes,
                    },
                    ..model.build_request(BULK, session)
                };
                let pending = model.send_user_request(request.clone(), Some(mount.requester));
                mount.requests.push((request, model.now, pending));
                mount.unsent_count -= 1;
                mount.burst_count += 1;
            }
        }
        model.advance_time(TICK).writable_segment_count
    }

    fn run_for(&mut self, seconds: u64) {
        for _ in 0..seconds * TICKS_PER_SECOND {
            self.run_tick();
        }
    }

    /// Returns the ticks until each of `mounts` has had `stripe_count` more stripes.
    fn run_burst(&mut self, mounts: &std::ops::Range<usize>, stripe_count: u64) -> u64 {
        let expected_count = self.count_grants(mounts) + stripe_count * mounts.len() as u64;
        let start_tick = self.tick;
        self.start_burst(mounts, stripe_count);
        while self.count_grants(mounts) < expected_count {
            self.run_tick();
        }
        self.tick - start_tick
    }

    /// Publishes the paced writes of [`JOB`] as those of another shard.
    fn report_remote_job(&mut self, segment_count: u64) {
        let bytes = segment_count * self.model.map.parameters.max_segment_payload_bytes();
        self.model.shard.allocation.paced_bytes = Some(BTreeMap::from([(JOB.uid, bytes)]));
    }
}

/// Runs `check` with a cleaner that frees a segment every 2 to 4 s.
fn run_seeds(check: impl Fn(Cluster, &mut ChaCha8Rng)) {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let cluster = Cluster::new(seed, generator.random_range(20..=40));
        check(cluster, &mut generator);
    }
}

#[test]
fn paced_bursts_never_wait_for_the_cleaner_and_sustained_writers_get_the_rest() {
    run_seeds(|mut cluster, generator| {
        let job = cluster.add_mounts(JOB, generator.random_range(1..=4));
        let stripe_count = generator.random_range(20..STRIPES_PER_SEGMENT);
        // The allocator learns the job's demand from these.
        while cluster.count_grants(&job) < 8 * STRIPES_PER_SEGMENT {
            cluster.run_burst(&job, stripe_count);
        }
        let competitor = cluster.add_sustained_mounts(COMPETITOR, generator.random_range(1..=6));
        cluster.run_for(90);
        let (start_tick, start_count) = (cluster.tick, cluster.count_grants(&(0..competitor.end)));
        for _ in 0..4 {
            let tick_count = cluster.run_burst(&job, stripe_count);
            assert!(tick_count <= 2 * TICKS_PER_SECOND, "{tick_count} ticks");
            cluster.run_for(generator.random_range(40..60));
        }
        let freed_count = (cluster.tick - start_tick) / cluster.cleaning_tick_count;
        let used_count =
            (cluster.count_grants(&(0..competitor.end)) - start_count) / STRIPES_PER_SEGMENT;
        // At most the headroom stays unused.
        assert!(
            used_count + 8 >= freed_count,
            "{used_count} of {freed_count}"
        );
    });
}

#[test]
fn throttled_mounts_share_a_minimum_rate_and_report_no_wait() {
    run_seeds(|mut cluster, generator| {
        cluster.cleaning_tick_count = u64::MAX;
        cluster.report_remote_job(100);
        let competitor = cluster.add_sustained_mounts(COMPETITOR, generator.random_range(1..=6));
        (cluster.mounts.iter_mut()).for_each(|mount| mount.burst_count = 1000);
        set_available_zones(&mut cluster.model, 0..40, 1);
        // The stripes that the mounts have accepted before are not throttled.
        cluster.run_for(2);
        let initial_count = cluster.count_grants(&competitor);
        assert!(initial_count >= (competitor.len() * REQUESTS_PER_MOUNT) as u64);
        (cluster.mounts.iter_mut()).for_each(|mount| mount.granted_count = 0);
        for _ in 0..60 * TICKS_PER_SECOND {
            cluster.run_tick();
            assert_eq!(
                cluster.model.allocator.get_report().waiting_request_count,
                0
            );
            let requests = cluster.mounts.iter().flat_map(|mount| &mount.requests);
            let start_time = requests.map(|request| request.1).min();
            assert!(start_time.is_none_or(|time| cluster.model.now - time <= SECOND));
        }
        let count = cluster.count_grants(&competitor);
        assert!((59..=61).contains(&count), "{count} stripes");
        assert!((cluster.mounts.iter()).all(|mount| mount.granted_count >= 4));
        // The time before its admission gives a request no priority, and no last resort.
        set_available_zones(&mut cluster.model, 0..40, 0);
        while cluster.model.allocator.get_report().waiting_request_count == 0 {
            cluster.run_tick();
        }
        assert!(cluster.model.allocator.get_report().longest_wait < SECOND);
    });
}

#[test]
fn writer_takes_all_segments_without_another_user_or_without_garbage() {
    run_seeds(|mut cluster, generator| {
        cluster.cleaning_tick_count = u64::MAX;
        cluster.report_remote_job(100);
        let has_garbage = generator.random_bool(0.5);
        cluster.model.shard.maintenance.reclaimable_zone_count = if has_garbage { 1000 } else { 9 };
        let user = if has_garbage { JOB } else { COMPETITOR };
        let mounts = cluster.add_sustained_mounts(user, generator.random_range(1..=6));
        cluster.run_for(40);
        let count = cluster.count_grants(&mounts);
        assert!(count >= 13 * STRIPES_PER_SEGMENT, "{count} stripes");
    });
}

#[test]
fn sustained_users_share_freed_segments_by_weight_after_any_wait() {
    run_seeds(|mut cluster, generator| {
        let weight = generator.random_range(1..=3_u16);
        let user = Requester {
            weight: (100 * weight).try_into().unwrap(),
            ..JOB
        };
        let users = [(user, 4), (COMPETITOR, generator.random_range(8..=12))];
        let users = users.map(|(user, count)| cluster.add_sustained_mounts(user, count));
        (cluster.mounts.iter_mut()).for_each(|mount| mount.burst_count = 1000);
        set_available_zones(&mut cluster.model, 0..40, 0);
        cluster.run_for(120);
        let counts = users.map(|mounts| cluster.count_grants(&mounts) as f64);
        let ratio = counts[0] / f64::from(weight) / counts[1];
        assert!(
            (0.75..1.33).contains(&ratio),
            "{counts:?} at weight {weight}"
        );
    });
}

#[test]
fn paced_burst_gets_most_freed_segments_beside_sustained_writers_of_its_user() {
    run_seeds(|mut cluster, generator| {
        cluster.add_sustained_mounts(JOB, generator.random_range(4..=8));
        cluster.run_for(30);
        let job = cluster.add_mounts(JOB, 4);
        let tick_count = cluster.run_burst(&job, STRIPES_PER_SEGMENT - 2);
        assert!(
            tick_count <= 6 * cluster.cleaning_tick_count,
            "{tick_count} ticks"
        );
    });
}

#[test]
fn grant_asks_for_admission_from_protocol_version_10() {
    for version in [9, 10] {
        let mut cluster = Cluster::new(0, u64::MAX);
        (cluster.model).change_map(|map| map.active_protocol_version = version);
        cluster.report_remote_job(100);
        cluster.add_sustained_mounts(COMPETITOR, 1);
        cluster.mounts[0].burst_count = 1000;
        set_available_zones(&mut cluster.model, 0..40, 1);
        cluster.run_for(2);
        assert_eq!(cluster.mounts[0].needs_admission, version == 10);
    }
}

#[test]
fn paced_bytes_are_reported_from_protocol_version_10_and_expire() {
    let mut cluster = Cluster::new(0, u64::MAX);
    let job = cluster.add_mounts(JOB, 1);
    cluster.run_burst(&job, 3 * STRIPES_PER_SEGMENT);
    let model = &mut cluster.model;
    let paced_bytes = model.allocator.get_report().paced_bytes.unwrap();
    assert_eq!(
        paced_bytes[&JOB.uid] / model.map.parameters.max_segment_payload_bytes(),
        1
    );
    for (version, hour_count, is_reported) in [(9, 0, false), (10, 1, true), (10, 1, false)] {
        model.now += Duration::from_secs(3600) * hour_count;
        model.change_map(|map| map.active_protocol_version = version);
        assert_eq!(
            model.allocator.get_report().paced_bytes.is_some(),
            is_reported
        );
    }
}
