//! Chooses the user and the I/O class that the drive serves next, by measured drive time.
//!
//! Three levels of start-time fair queuing. The first chooses a user. The others see only that user's
//! jobs and the system's: each write class against all other classes together, then those classes
//! against each other. A short burst of bulk writes or of urgent reads goes before all levels. The
//! drive idles only if nothing but repair is queued and repair is at its cap.

use std::time::Duration;

use shinglefs_protocol::drive::IoClass;
use tokio::time::Instant;

use crate::demand::{Demand, Owner};
use crate::time_budget::TimeBudget;
use crate::user_shares::{BurstKind, UserShares};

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
/// Of prefetches in that group, unless bulk appends are borrowing their slack. Paced readers need over a quarter of
/// the drives' time, and a burst that lasts for minutes must leave it to them.
const PREFETCH_WEIGHT: f64 = WRITE_WEIGHT;
/// Prefetches that are needed later yield to bulk appends. It covers a batch of appends and the reads
/// that become due at about the same time.
const BULK_DEADLINE_MARGIN: Duration = Duration::from_millis(300);
/// After this much drive time of bulk appends, paced readers have little slack left to lend, and the appends
/// count as sustained. No mount can tell that, since each may write only a small part of them.
const MAX_BORROWED_TIME: Duration = Duration::from_millis(2500);
/// The readers regain their slack while bulk appends take less than this share of the drive.
const BORROWING_RATE: f64 = 0.25;
/// The margin for sustained appends and repair. It covers a reader's wait while those continue.
const SUSTAINED_DEADLINE_MARGIN: Duration = Duration::from_millis(1500);
/// The other classes. Repair takes 8% of the time from saturating readers.
const CLASS_WEIGHTS: [f64; OTHER_CLASS_COUNT] = [64.0, 128.0, 5.5, 24.0, 1.0];
/// A copy waits for the busiest of its 18 drives, and holds its destination meanwhile. So within a budget,
/// the cleaner's weight is this many times as high, unless an application waits for a read.
const CLEANER_WEIGHT_FACTOR: f64 = 6.0;
/// The share of the drive's time in that budget, which is about what the cleaner needs at 85% full.
const CLEANER_BUDGET_SHARE: f64 = 0.15;
/// The budget saves up the time of one column, with its seeks and flushes.
const CLEANER_BUDGET_FILL_TIME: Duration = Duration::from_secs(15);
/// A longer batch was a stall of the drive, which is not the fault of its class.
const MAX_CHARGE: Duration = Duration::from_secs(1);
/// Repair is paced at this fraction of its cap. The rest absorbs the batch that crosses the end
/// of a 10 s window, and the credit.
const REPAIR_PACING_FACTOR: f64 = 0.9;
/// How far repair may fall behind its pace and still catch up.
const MAX_REPAIR_CREDIT: Duration = Duration::from_millis(600);
/// A burst yields to other writes once in this time. Their two seeks and flush cost it a sixth of the drive.
const SMALL_WRITE_INTERVAL: Duration = Duration::from_millis(130);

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

/// One batch: of the jobs of `class` that belong to the owner of `demand` or to the system.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub class: IoClass,
    demand: Demand,
    is_burst: bool,
    /// Whether prefetches yield to bulk appends until they are due.
    is_slack_borrowed: bool,
}

impl Turn {
    pub fn owner(&self) -> Owner {
        self.demand.owner
    }
}

pub(crate) enum Decision {
    Serve(Turn),
    /// Wait for a new request, at most until the given time.
    Idle(Option<Instant>),
}

pub(crate) struct Scheduler {
    users: UserShares,
    groups: FairShare<{ WRITE_CLASS_COUNT + 1 }>,
    classes: FairShare<OTHER_CLASS_COUNT>,
    repair_budget: TimeBudget,
    borrowing_budget: TimeBudget,
    /// When a write of class `SmallWrite` last was served or none was queued.
    small_write_time: Instant,
    cleaner_budget: TimeBudget,
}

impl Scheduler {
    pub fn new(max_repair_share: f64, now: Instant) -> Self {
        Self {
            users: UserShares::new(now),
            groups: FairShare::new([BULK_WEIGHT, WRITE_WEIGHT, WRITE_WEIGHT, 1.0]),
            classes: FairShare::new(CLASS_WEIGHTS),
            small_write_time: now,
            borrowing_budget: TimeBudget::new(
                BORROWING_RATE,
                MAX_BORROWED_TIME.mul_f64(1.0 / BORROWING_RATE - 1.0),
                now,
            ),
            repair_budget: TimeBudget::new(
                max_repair_share * REPAIR_PACING_FACTOR,
                MAX_REPAIR_CREDIT,
                now,
            ),
            cleaner_budget: TimeBudget::new(shinglefs_protocol::lab::knob("BUD", CLEANER_BUDGET_SHARE), CLEANER_BUDGET_FILL_TIME, now),
        }
    }

    /// Whether queued jobs of `owner` and `kind` would go before all others.
    pub fn allows_burst(&self, owner: Owner, kind: BurstKind, now: Instant) -> bool {
        self.users.allows_burst(owner, kind, now)
    }

    /// `demands` is a result of [`crate::demand::list_demands`].
    pub fn choose_turn(&mut self, demands: &[Demand], now: Instant) -> Decision {
        let system = &demands[0];
        let competitors = &demands[usize::from(demands.len() > 1)..];
        self.users.start_round(competitors);
        if let Some(turn) = self.choose_burst(demands, now) {
            return Decision::Serve(turn);
        }
        let demand = *(self.users.find_next(competitors.iter())).expect("there is a competitor");
        let has_job = |class| demand.has_job(class) || system.has_job(class);
        let is_slack_borrowed = has_job(IoClass::Bulk) && self.borrowing_budget.is_available(now);
        let margin = if is_slack_borrowed {
            BULK_DEADLINE_MARGIN
        } else if has_job(IoClass::Bulk)
            || has_job(IoClass::Write)
            || has_job(IoClass::Repair) && self.repair_budget.is_available(now)
            || has_job(IoClass::Clean)
        {
            SUSTAINED_DEADLINE_MARGIN
        } else {
            Duration::MAX
        };
        let is_queued =
            |class| demand.has_due_job(class, margin) || system.has_due_job(class, margin);
        match self.choose_class(is_queued, now) {
            Some(class) => Decision::Serve(Turn {
                class,
                demand,
                is_burst: false,
                is_slack_borrowed,
            }),
            None => Decision::Idle(
                is_queued(IoClass::Repair).then(|| self.repair_budget.get_ready_time()),
            ),
        }
    }

    fn choose_burst(&mut self, demands: &[Demand], now: Instant) -> Option<Turn> {
        let list_demands = |class| demands.iter().filter(move |demand| demand.has_job(class));
        let create_turn = |class, demand: Option<&Demand>| {
            Some(Turn {
                class,
                demand: *demand?,
                is_burst: true,
                is_slack_borrowed: false,
            })
        };
        let is_writing =
            |demand: &Demand| demand.has_job(IoClass::Bulk) || demand.has_job(IoClass::Write);
        let readers = list_demands(IoClass::Read).filter(|demand| {
            demand.has_urgent_read && !is_writing(demand) && !is_writing(&demands[0])
        });
        let writer =
            (self.users).find_burst(list_demands(IoClass::Bulk), BurstKind::BulkWrites, now);
        let reader = (self.users).find_burst(readers, BurstKind::UrgentReads, now);
        let burst = create_turn(IoClass::Bulk, writer).or(create_turn(IoClass::Read, reader));
        let small_writer = self.users.find_next(list_demands(IoClass::SmallWrite));
        match create_turn(IoClass::SmallWrite, small_writer) {
            Some(small_write) if now >= self.small_write_time + SMALL_WRITE_INTERVAL => {
                burst.and(Some(small_write))
            }
            Some(_) => burst,
            None => {
                self.small_write_time = now;
                burst
            }
        }
    }

    fn choose_class(
        &mut self,
        is_queued: impl Fn(IoClass) -> bool,
        now: Instant,
    ) -> Option<IoClass> {
        let is_repair_allowed = self.repair_budget.is_available(now);
        let is_ready = |class| is_queued(class) && (class != IoClass::Repair || is_repair_allowed);
        let (write_classes, other_classes) = CLASSES.split_at(WRITE_CLASS_COUNT);
        let group = self
            .groups
            .choose_queue(|group| match write_classes.get(group) {
                Some(&class) => is_ready(class),
                None => other_classes.iter().any(|&class| is_ready(class)),
            })?;
        write_classes.get(group).copied().or_else(|| {
            let index = (self.classes).choose_queue(|index| is_ready(other_classes[index]));
            Some(other_classes[index.expect("the group has a ready class")])
        })
    }

    /// Accounts for the batch of the turn that was chosen last. `is_urgent` says that it was an urgent read.
    pub fn charge_turn(
        &mut self,
        turn: &Turn,
        is_urgent: bool,
        start: Instant,
        drive_time: Duration,
    ) {
        let (class, mut drive_time) = (turn.class, drive_time.min(MAX_CHARGE));
        if class == IoClass::Clean
            && (!turn.demand.has_urgent_read || shinglefs_protocol::lab::knob("URG", 0.0) > 0.0 && !self.users.allows_burst(turn.demand.owner, BurstKind::UrgentReads, start))
            && self.cleaner_budget.is_available(start)
        {
            self.cleaner_budget.charge_time(start, drive_time);
            drive_time = drive_time.div_f64(CLEANER_WEIGHT_FACTOR);
        }
        let group = WRITE_CLASS_COUNT.min(class as usize);
        let is_prefetch = class == IoClass::Read && turn.demand.has_prefetch;
        let weight = match is_prefetch && !turn.is_slack_borrowed {
            true => PREFETCH_WEIGHT,
            false => 1.0,
        };
        self.groups.charge_queue(group, drive_time.div_f64(weight));
        if let Some(index) = (class as usize).checked_sub(WRITE_CLASS_COUNT) {
            self.classes.charge_queue(index, drive_time);
        }
        let kind = match class {
            IoClass::Bulk => Some(BurstKind::BulkWrites),
            IoClass::Read if is_urgent => Some(BurstKind::UrgentReads),
            _ => None,
        };
        match class {
            IoClass::Bulk => self.borrowing_budget.charge_time(start, drive_time),
            IoClass::SmallWrite => self.small_write_time = start + drive_time,
            IoClass::Repair => self.repair_budget.charge_time(start, drive_time),
            _ => {}
        }
        if class <= IoClass::Read {
            (self.users).charge_batch(&turn.demand, kind, turn.is_burst, start, drive_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::share::Requester;

    use super::*;
    use crate::user_shares::MAX_BURST_TIME;

    const BATCH_TIME: Duration = Duration::from_millis(10);

    fn create_demand(owner: Owner, is_queued: impl Fn(IoClass) -> bool) -> Demand {
        Demand {
            owner,
            has_job: CLASSES.map(is_queued),
            ..Demand::default()
        }
    }

    /// Runs a batch of `BATCH_TIME`, and returns its turn.
    fn run_batch(scheduler: &mut Scheduler, demands: &[Demand], now: &mut Instant) -> Turn {
        let Decision::Serve(turn) = scheduler.choose_turn(demands, *now) else {
            panic!("the drive is idle");
        };
        scheduler.charge_turn(&turn, turn.demand.has_urgent_read, *now, BATCH_TIME);
        *now += BATCH_TIME;
        turn
    }

    /// Returns the time until the first batch of another class than `class`, and that class.
    fn measure_burst(
        scheduler: &mut Scheduler,
        demands: &[Demand],
        class: IoClass,
        now: &mut Instant,
    ) -> (Duration, IoClass) {
        let start = *now;
        loop {
            let (elapsed, turn) = (*now - start, run_batch(scheduler, demands, now));
            if turn.class != class {
                return (elapsed, turn.class);
            }
        }
    }

    /// Returns the fraction of 100 s that each class gets, given the time of each of its batches.
    fn measure_shares(batch_times_ms: &[(IoClass, u64)]) -> [f64; CLASS_COUNT] {
        let start = Instant::now();
        let (mut now, mut scheduler) = (start, Scheduler::new(0.3, start));
        let find_batch = |class| batch_times_ms.iter().find(|batch| batch.0 == class);
        let demands = [create_demand(None, |class| find_batch(class).is_some())];
        let mut shares = [0.0; CLASS_COUNT];
        while now - start < Duration::from_secs(100) {
            match scheduler.choose_turn(&demands, now) {
                Decision::Serve(turn) => {
                    let drive_time = Duration::from_millis(find_batch(turn.class).unwrap().1);
                    scheduler.charge_turn(&turn, false, now, drive_time);
                    shares[turn.class as usize] += drive_time.as_secs_f64() / 100.0;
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
            let shares = measure_shares(&[(class, 27), (IoClass::Read, 12), (IoClass::Repair, 72)]);
            assert!((shares[class as usize] - 0.75).abs() < 0.01, "{shares:?}");
        }
    }

    #[test]
    fn cleaner_gets_its_budget_beside_saturating_writes_and_reads() {
        let shares = measure_shares(&[
            (IoClass::Write, 27),
            (IoClass::Read, 12),
            (IoClass::Clean, 72),
        ]);
        assert!(
            (0.15..0.25).contains(&shares[IoClass::Clean as usize]),
            "{shares:?}"
        );
    }

    #[test]
    fn write_classes_get_equal_shares_and_no_class_starves() {
        let shares = measure_shares(&CLASSES.map(|class| (class, 12 + 15 * class as u64)));
        for share in &shares[..WRITE_CLASS_COUNT] {
            assert!((0.27..0.32).contains(share), "{shares:?}");
        }
        assert!(shares.iter().all(|&share| share > 0.0), "{shares:?}");
    }

    #[test]
    fn bulk_burst_goes_first_again_after_five_seconds_of_other_writes() {
        let mut now = Instant::now();
        let mut scheduler = Scheduler::new(0.3, now);
        for _ in 0..2 {
            let demands = [create_demand(None, |class| class != IoClass::SmallWrite)];
            let (duration, _) = measure_burst(&mut scheduler, &demands, IoClass::Bulk, &mut now);
            assert!(duration.abs_diff(MAX_BURST_TIME) <= 2 * BATCH_TIME);
            let demands = [create_demand(None, |class| class == IoClass::Write)];
            for _ in 0..500 {
                assert_eq!(
                    run_batch(&mut scheduler, &demands, &mut now).class,
                    IoClass::Write
                );
            }
        }
    }

    #[test]
    fn small_writes_of_any_user_interrupt_a_burst_at_their_interval() {
        let other_user = create_user_demand(2, &[IoClass::SmallWrite]);
        for demands in [
            vec![create_demand(None, |_| true)],
            vec![
                Demand::default(),
                create_user_demand(1, &[IoClass::Bulk]),
                other_user,
            ],
        ] {
            let mut now = Instant::now();
            let mut scheduler = Scheduler::new(0.3, now);
            for _ in 0..3 {
                assert_eq!(
                    measure_burst(&mut scheduler, &demands, IoClass::Bulk, &mut now),
                    (SMALL_WRITE_INTERVAL, IoClass::SmallWrite)
                );
            }
        }
    }

    #[test]
    fn urgent_reads_go_first_for_one_burst() {
        let mut now = Instant::now();
        let mut scheduler = Scheduler::new(0.3, now);
        let demands = [Demand {
            has_urgent_read: true,
            ..create_demand(None, |class| {
                matches!(class, IoClass::Read | IoClass::Clean)
            })
        }];
        let (duration, _) = measure_burst(&mut scheduler, &demands, IoClass::Read, &mut now);
        assert!(duration.abs_diff(MAX_BURST_TIME) <= 2 * BATCH_TIME);
    }

    fn create_user_demand(uid: u32, classes: &[IoClass]) -> Demand {
        create_demand(Some(Requester::with_default_weight(uid)), |class| {
            classes.contains(&class)
        })
    }

    #[test]
    fn sustained_writer_leaves_the_burst_to_another_user() {
        let mut now = Instant::now();
        let mut scheduler = Scheduler::new(0.3, now);
        let mut demands = vec![Demand::default(), create_user_demand(1, &[IoClass::Bulk])];
        for _ in 0..1000 {
            run_batch(&mut scheduler, &demands, &mut now);
        }
        demands.push(create_user_demand(2, &[IoClass::Bulk]));
        let start = now;
        while run_batch(&mut scheduler, &demands, &mut now).owner() == demands[2].owner {}
        assert!((now - start).abs_diff(MAX_BURST_TIME) <= 3 * BATCH_TIME);
    }

    #[test]
    fn bursts_of_many_users_delay_a_reader_no_longer_than_one() {
        let mut now = Instant::now();
        let mut scheduler = Scheduler::new(0.3, now);
        let mut demands = vec![Demand::default(), create_user_demand(0, &[IoClass::Read])];
        demands.extend((1..20).map(|uid| create_user_demand(uid, &[IoClass::Bulk])));
        let (duration, _) = measure_burst(&mut scheduler, &demands, IoClass::Bulk, &mut now);
        assert!(duration.abs_diff(MAX_BURST_TIME) <= 2 * BATCH_TIME);
    }

    #[test]
    fn maintenance_keeps_its_share_beside_several_users() {
        for user_class in [IoClass::Read, IoClass::Write] {
            let count_cleaner_batches = |user_count| {
                let mut now = Instant::now();
                let mut scheduler = Scheduler::new(0.3, now);
                let mut demands = vec![create_demand(None, |class| class == IoClass::Clean)];
                demands.extend((0..user_count).map(|uid| create_user_demand(uid, &[user_class])));
                let turns = (0..1000).map(|_| run_batch(&mut scheduler, &demands, &mut now));
                turns.filter(|turn| turn.class == IoClass::Clean).count()
            };
            assert_eq!(count_cleaner_batches(10), count_cleaner_batches(1));
        }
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
