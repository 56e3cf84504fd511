//! Keeps a recovery from losing more than the plan that the operator has read.
//!
//! The command that displays a plan and the one that executes it are separate processes, and each
//! plans for itself. So the first leaves a summary in the memory of every node.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use shinglefs_protocol::{GroupId, Result};
use shinglefs_replication::LogPosition;

use crate::messages::{CALL_TIMEOUT, SetDisplayedPlan};
use crate::retry::run_with_retries;
use crate::{GroupPlan, Survey, create_refusal};

/// The position from which each group starts again. It is empty if there is no plan.
pub(crate) type PlanSummary = BTreeMap<GroupId, LogPosition>;

/// A cached map has no log position, so maps are ordered by their versions.
fn get_start_position(plan: &GroupPlan) -> LogPosition {
    (plan.map.as_ref()).map_or(plan.source.get_position(), |map| LogPosition {
        term: 0,
        index: map.version,
    })
}

/// Makes `plans` the limit for [`check_accepted_loss`]. Empty `plans` remove the limit.
pub async fn record_displayed_plans(survey: &Survey, plans: &[GroupPlan]) -> Result<()> {
    let positions = plans
        .iter()
        .map(|plan| (plan.group, get_start_position(plan)));
    let request = &SetDisplayedPlan(positions.collect());
    let mut calls = Vec::new();
    for (inspection, _) in survey.nodes.values() {
        calls.push(run_with_retries(|| {
            survey.rpc.call(&inspection.address, request, CALL_TIMEOUT)
        }));
    }
    try_join_all(calls).await.map(drop)
}

/// Fails if `plans` lose more than the displayed plan or, without one, skip a more recent source.
pub fn check_accepted_loss(survey: &Survey, plans: &[GroupPlan]) -> Result<()> {
    let summaries = (survey.nodes.values()).map(|(inspection, _)| &inspection.displayed_plan);
    let summaries = Vec::from_iter(summaries.filter(|summary| !summary.is_empty()));
    let is_accepted = |plan: &GroupPlan| {
        if summaries.is_empty() {
            return (plan.damaged_sources.iter())
                .all(|(source, _)| source.get_position() <= plan.source.get_position());
        }
        summaries.iter().all(|summary| {
            (summary.get(&plan.group)).is_some_and(|position| *position <= get_start_position(plan))
        })
    };
    match plans.iter().find(|plan| !is_accepted(plan)) {
        None => Ok(()),
        Some(plan) => Err(create_refusal(format!(
            "nothing was changed, because the {} would lose more than an earlier plan has stated; \
             read the plan without --accept-loss first",
            plan.group
        ))),
    }
}
