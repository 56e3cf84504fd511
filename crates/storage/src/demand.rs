//! Summarizes a drive's queues by owner, for the scheduler.

use std::collections::VecDeque;
use std::time::Duration;

use shinglefs_protocol::drive::{IoClass, URGENT_READ_SLACK};
use shinglefs_protocol::share::Requester;
use tokio::time::Instant;

use crate::scheduler::CLASS_COUNT;
use crate::state::Job;

/// Well below the mounts' request timeout of 15 s, which a low weight must not cause.
const MAX_WEIGHTED_WAIT: Duration = Duration::from_secs(6);

/// The user whose share pays for a job. `None` is the system, whose jobs run in every user's turn.
pub(crate) type Owner = Option<Requester>;

pub(crate) fn get_uid(owner: Owner) -> Option<u32> {
    owner.map(|requester| requester.uid)
}

/// Returns the owner of a job of `class` that the current task queues.
pub(crate) fn get_current_owner(class: IoClass) -> Owner {
    shinglefs_rpc::get_requester().filter(|_| class <= IoClass::Read)
}

/// What one owner has queued.
#[derive(Clone, Copy, Default)]
pub(crate) struct Demand {
    pub owner: Owner,
    /// Indexed by [`IoClass`].
    pub has_job: [bool; CLASS_COUNT],
    /// The time until the first job of each class is needed. It is positive only for prefetches.
    pub min_slacks: [Duration; CLASS_COUNT],
    pub has_urgent_read: bool,
    pub has_backlog: bool,
    pub has_late_prefetch: bool,
    /// Whether a read had a deadline that was not urgent, as those of a paced reader have.
    pub has_prefetch: bool,
    /// Whether a job has waited for [`MAX_WEIGHTED_WAIT`].
    pub is_overdue: bool,
}

impl Demand {
    pub fn has_job(&self, class: IoClass) -> bool {
        self.has_job[class as usize]
    }

    pub fn has_due_job(&self, class: IoClass, margin: Duration) -> bool {
        self.has_job(class) && self.min_slacks[class as usize] <= margin
    }
}

/// Returns the system's demand, followed by that of each user with a job.
pub(crate) fn list_demands(queues: &[VecDeque<Job>; CLASS_COUNT], now: Instant) -> Vec<Demand> {
    let mut demands = vec![Demand::default()];
    for (class, queue) in queues.iter().enumerate() {
        // The system owns all jobs of the later classes.
        let job_count = match class <= IoClass::Read as usize {
            true => queue.len(),
            false => 1,
        };
        for job in queue.iter().take(job_count) {
            let uid = get_uid(job.owner());
            let index = (demands
                .iter()
                .position(|demand| get_uid(demand.owner) == uid))
            .unwrap_or_else(|| {
                demands.push(Demand::default());
                demands.len() - 1
            });
            let demand = &mut demands[index];
            // A user's mounts can name different weights.
            demand.owner = std::cmp::max_by_key(demand.owner, job.owner(), |owner| {
                owner.map(|user| user.weight)
            });
            let (queue_time, slack) = match job {
                Job::Read(read) => {
                    if class == IoClass::Read as usize {
                        demand.has_urgent_read |= read.is_urgent(now);
                        demand.has_late_prefetch |= read.slack >= URGENT_READ_SLACK && read.deadline < now;
                        demand.has_backlog |= read.slack < URGENT_READ_SLACK && !read.is_urgent(now);
                        demand.has_prefetch |= read.slack >= URGENT_READ_SLACK;
                    }
                    (read.deadline - read.slack, read.deadline - now)
                }
                Job::Mutation(mutation) => (mutation.queue_time, Duration::ZERO),
            };
            if !std::mem::replace(&mut demand.has_job[class], true)
                || slack < demand.min_slacks[class]
            {
                demand.min_slacks[class] = slack;
            }
            demand.is_overdue |= now >= queue_time + MAX_WEIGHTED_WAIT;
        }
    }
    demands
}
