//! Chooses the I/O class that the drive serves next, by measured drive time.
//!
//! Two levels of start-time fair queuing: each write class against all other classes together, then
//! those classes against each other. A short burst of bulk writes or of urgent reads goes before both levels. The
//! drive idles only if nothing but repair is queued and repair is at its cap.

use std::time::Duration;

use shinglefs_protocol::drive::IoClass;
use tokio::time::Instant;

pub(crate) const CLASS_COUNT: usize = 8;
/// The leading classes, each of which is a group of its own.
const WRITE_CLASS_COUNT: usize = 3;
const OTHER_CLASS_COUNT: usize = CLASS_COUNT - WRITE_CLASS_COUNT;
/// In the order of [`IoClass`], which breaks ties.
const CLASSES: [IoClass; CLASS_COUNT] = [
    IoClass::Bulk,
    IoClass::SmallWrite,
    IoClass::Write,
    IoClass::Read,
    IoClass::UrgentRepair,
    IoClass::Repair,
    IoClass::Clean,
    IoClass::Scrub,
];
/// Of the write classes, against 1 for all other classes together.
const BULK_WEIGHT: f64 = 3.0;
const WRITE_WEIGHT: f64 = 3.0;
/// The other classes. Repair takes 8% of the time from saturating readers.
const CLASS_WEIGHTS: [f64; OTHER_CLASS_COUNT] = [64.0, 128.0, 5.5, 24.0, 1.0];
/// A longer batch was a stall of the drive, which is not the fault of its class.
const MAX_CHARGE: Duration = Duration::from_secs(1);
/// Repair is paced at this fraction of its cap. The rest absorbs the batch that crosses the end
/// of a 10 s window, and the credit.
const REPAIR_PACING_FACTOR: f64 = 0.9;
/// How far repair may fall behind its pace and still catch up.
const MAX_REPAIR_CREDIT: Duration = Duration::from_millis(200);
/// After a quiet period, bulk writes take this much drive time before any other class is served. It
/// covers a checkpoint, which then needs no seek, and keeps a read's wait under one second.
const MAX_WRITE_BURST_TIME: Duration = Duration::from_millis(800);
/// The burst's allowance returns while bulk writes take less than this share of the drive.
const WRITE_BURST_RATE: f64 = 0.15;

/// A burst yields to other writes once in this time. Their two seeks and flush cost it a sixth of the drive.
const SMALL_WRITE_INTERVAL: Duration = Duration::from_millis(130);

/// A token bucket of drive time.
struct TimeBudget {
    /// Drive time earned per unit of wall time.
    rate: f64,
    /// The wall time in which an empty bucket fills.
    fill_time: Duration,
    /// When the drive time that was used is paid off.
    full_time: Instant,
}

impl TimeBudget {
    fn get_ready_time(&self) -> Instant {
        self.full_time - self.fill_time
    }

    fn is_available(&self, now: Instant) -> bool {
        self.full_time <= now + self.fill_time
    }

    fn charge_time(&mut self, start: Instant, drive_time: Duration) {
        // Time that is used while the bucket is empty leaves no more debt than one batch.
        self.full_time =
            self.full_time.clamp(start, start + self.fill_time) + drive_time.div_f64(self.rate);
    }
}

/// Divides time among `N` queues by weight. An idle queue saves no credit.
struct FairShare<const N: usize> {
    weights: [f64; N],
    start_tags: [f64; N],
    virtual_time: f64,
}

impl<const N: usize> FairShare<N> {
    fn new(weights: [f64; N]) -> Self {
        Self {
            weights,
            start_tags: [0.0; N],
            virtual_time: 0.0,
        }
    }

    fn choose_queue(&mut self, is_ready: impl Fn(usize) -> bool) -> Option<usize> {
        let get_tag = |index: usize| self.start_tags[index].max(self.virtual_time);
        let index = (0..N)
            .filter(|&index| is_ready(index))
            .min_by(|&left, &right| get_tag(left).total_cmp(&get_tag(right)))?;
        self.virtual_time = get_tag(index);
        Some(index)
    }

    /// Charges the queue that was chosen last.
    fn charge_queue(&mut self, index: usize, drive_time: Duration) {
        // The minimum makes the queues take turns on a drive whose commands take no time.
        let seconds = drive_time.as_secs_f64().max(1e-6);
        self.start_tags[index] = self.virtual_time + seconds / self.weights[index];
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Decision {
    Serve(IoClass),
    /// Wait for a new request, at most until the given time.
    Idle(Option<Instant>),
}

pub(crate) struct Scheduler {
    groups: FairShare<{ WRITE_CLASS_COUNT + 1 }>,
    classes: FairShare<OTHER_CLASS_COUNT>,
    repair_budget: TimeBudget,
    write_burst_budget: TimeBudget,
    /// The same for urgent reads.
    read_burst_budget: TimeBudget,
    pub has_urgent_read: bool,
    /// When a write of class `SmallWrite` last was served or none was queued.
    small_write_time: Instant,
}

impl Scheduler {
    pub fn new(max_repair_share: f64, now: Instant) -> Self {
        let create_burst_budget = || TimeBudget {
            rate: WRITE_BURST_RATE,
            fill_time: MAX_WRITE_BURST_TIME.mul_f64(1.0 / WRITE_BURST_RATE - 1.0),
            full_time: now,
        };
        Self {
            groups: FairShare::new([BULK_WEIGHT, WRITE_WEIGHT, WRITE_WEIGHT, 1.0]),
            classes: FairShare::new(CLASS_WEIGHTS),
            small_write_time: now,
            repair_budget: TimeBudget {
                rate: max_repair_share * REPAIR_PACING_FACTOR,
                fill_time: MAX_REPAIR_CREDIT,
                full_time: now,
            },
            write_burst_budget: create_burst_budget(),
            read_burst_budget: create_burst_budget(),
            has_urgent_read: false,
        }
    }

    /// Whether queued bulk writes would go before all other classes.
    pub fn has_burst_budget(&self, now: Instant) -> bool {
        self.write_burst_budget.is_available(now)
    }

    pub fn allows_read_burst(&self, now: Instant) -> bool {
        self.read_burst_budget.is_available(now)
    }

    pub fn choose_class(&mut self, is_queued: impl Fn(IoClass) -> bool, now: Instant) -> Decision {
        let is_repair_allowed = self.repair_budget.is_available(now);
        let is_ready = |class| is_queued(class) && (class != IoClass::Repair || is_repair_allowed);
        if !is_queued(IoClass::SmallWrite) {
            self.small_write_time = now;
        }
        let burst_class = match is_queued(IoClass::Bulk) {
            true => self.has_burst_budget(now).then_some(IoClass::Bulk),
            false => {
                (self.has_urgent_read && !is_queued(IoClass::Write) && self.allows_read_burst(now))
                    .then_some(IoClass::Read)
            }
        };
        if let Some(burst_class) = burst_class {
            let is_write_due = now >= self.small_write_time + SMALL_WRITE_INTERVAL;
            return Decision::Serve(if is_write_due {
                IoClass::SmallWrite
            } else {
                burst_class
            });
        }
        let (write_classes, other_classes) = CLASSES.split_at(WRITE_CLASS_COUNT);
        let group = self
            .groups
            .choose_queue(|group| match write_classes.get(group) {
                Some(&class) => is_ready(class),
                None => other_classes.iter().any(|&class| is_ready(class)),
            });
        match group {
            Some(WRITE_CLASS_COUNT) => {
                let index = self
                    .classes
                    .choose_queue(|index| is_ready(other_classes[index]));
                Decision::Serve(other_classes[index.expect("the group has a ready class")])
            }
            Some(group) => Decision::Serve(write_classes[group]),
            None => Decision::Idle(
                is_queued(IoClass::Repair).then(|| self.repair_budget.get_ready_time()),
            ),
        }
    }

    /// Accounts for a batch of the class that was chosen last.
    pub fn charge_class(&mut self, class: IoClass, start: Instant, drive_time: Duration) {
        let drive_time = drive_time.min(MAX_CHARGE);
        let group = WRITE_CLASS_COUNT.min(class as usize);
        self.groups.charge_queue(group, drive_time);
        if let Some(index) = (class as usize).checked_sub(WRITE_CLASS_COUNT) {
            self.classes.charge_queue(index, drive_time);
        }
        match class {
            IoClass::Bulk => self.write_burst_budget.charge_time(start, drive_time),
            IoClass::SmallWrite => self.small_write_time = start + drive_time,
            IoClass::Read if self.has_urgent_read => {
                self.read_burst_budget.charge_time(start, drive_time)
            }
            IoClass::Repair => self.repair_budget.charge_time(start, drive_time),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the fraction of 100 s that each class gets, given the time of each of its batches.
    fn measure_shares(batch_times_ms: &[(IoClass, u64)]) -> [f64; CLASS_COUNT] {
        let start = Instant::now();
        let (mut now, mut scheduler) = (start, Scheduler::new(0.3, start));
        let find_batch = |class| batch_times_ms.iter().find(|batch| batch.0 == class);
        let mut shares = [0.0; CLASS_COUNT];
        while now - start < Duration::from_secs(100) {
            match scheduler.choose_class(|class| find_batch(class).is_some(), now) {
                Decision::Serve(class) => {
                    let drive_time = Duration::from_millis(find_batch(class).unwrap().1);
                    scheduler.charge_class(class, now, drive_time);
                    shares[class as usize] += drive_time.as_secs_f64() / 100.0;
                    now += drive_time;
                }
                Decision::Idle(deadline) => now = deadline.unwrap(),
            }
        }
        shares
    }

    #[test]
    fn classes_are_in_declaration_order() {
        assert!((0..CLASS_COUNT).all(|index| CLASSES[index] as usize == index));
    }

    #[test]
    fn one_write_class_gets_three_quarters() {
        for class in [IoClass::Bulk, IoClass::Write] {
            let shares = measure_shares(&[(class, 27), (IoClass::Read, 12), (IoClass::Clean, 72)]);
            assert!((shares[class as usize] - 0.75).abs() < 0.01, "{shares:?}");
        }
    }

    #[test]
    fn write_classes_get_equal_shares_and_no_class_starves() {
        let shares = measure_shares(&CLASSES.map(|class| (class, 12 + 15 * class as u64)));
        for share in &shares[..WRITE_CLASS_COUNT] {
            assert!((0.29..0.32).contains(share), "{shares:?}");
        }
        assert!(shares.iter().all(|&share| share > 0.0), "{shares:?}");
    }

    #[test]
    fn bulk_burst_goes_first_again_after_five_seconds_of_other_writes() {
        let mut now = Instant::now();
        let mut scheduler = Scheduler::new(0.3, now);
        let batch_time = Duration::from_millis(10);
        for _ in 0..2 {
            let start = now;
            while scheduler.choose_class(|class| class != IoClass::SmallWrite, now)
                == Decision::Serve(IoClass::Bulk)
            {
                scheduler.charge_class(IoClass::Bulk, now, batch_time);
                now += batch_time;
            }
            assert!((now - start).abs_diff(MAX_WRITE_BURST_TIME) <= 2 * batch_time);
            for _ in 0..500 {
                let decision = scheduler.choose_class(|class| class == IoClass::Write, now);
                assert_eq!(decision, Decision::Serve(IoClass::Write));
                scheduler.charge_class(IoClass::Write, now, batch_time);
                now += batch_time;
            }
        }
    }

    #[test]
    fn small_writes_interrupt_a_burst_at_their_interval() {
        let start = Instant::now();
        let (mut now, mut scheduler) = (start, Scheduler::new(0.3, start));
        let batch_time = Duration::from_millis(10);
        for turn_count in 1..4 {
            while scheduler.choose_class(|_| true, now) == Decision::Serve(IoClass::Bulk) {
                scheduler.charge_class(IoClass::Bulk, now, batch_time);
                now += batch_time;
            }
            assert_eq!(
                scheduler.choose_class(|_| true, now),
                Decision::Serve(IoClass::SmallWrite)
            );
            scheduler.charge_class(IoClass::SmallWrite, now, batch_time);
            now += batch_time;
            assert_eq!(
                now - start,
                turn_count * (SMALL_WRITE_INTERVAL + batch_time)
            );
        }
    }

    #[test]
    fn urgent_reads_go_first_for_one_burst() {
        let start = Instant::now();
        let (mut now, mut scheduler) = (start, Scheduler::new(0.3, start));
        scheduler.has_urgent_read = true;
        let is_queued = |class| matches!(class, IoClass::Read | IoClass::Clean);
        let batch_time = Duration::from_millis(10);
        while scheduler.choose_class(is_queued, now) == Decision::Serve(IoClass::Read) {
            scheduler.charge_class(IoClass::Read, now, batch_time);
            now += batch_time;
        }
        assert!((now - start).abs_diff(MAX_WRITE_BURST_TIME) <= 2 * batch_time);
    }

    #[test]
    fn saturating_readers_keep_ninety_percent_beside_repair() {
        let shares = measure_shares(&[(IoClass::Read, 12), (IoClass::Repair, 100)]);
        assert!(shares[IoClass::Read as usize] > 0.9, "{shares:?}");
        assert!(shares[IoClass::Repair as usize] > 0.07, "{shares:?}");
    }

    #[test]
    fn only_repair_is_capped_on_idle_drive() {
        for class in CLASSES {
            let share = measure_shares(&[(class, 50)])[class as usize];
            let expected = if class == IoClass::Repair { 0.27 } else { 1.0 };
            assert!((share - expected).abs() < 0.01, "{class:?} got {share}");
        }
    }
}
