//! Keeps a recovery from losing more than the plan that the operator has read.
//!
//! The command that displays a plan and the one that executes it are separate processes, and each
//! plans for itself. So the first leaves a summary on every metadata drive.

use futures::future::try_join_all;
use shinglefs_protocol::Result;
use shinglefs_replication::{LogPosition, PlanSummary};

use crate::messages::{CALL_TIMEOUT, SetDisplayedPlan};
use crate::retry::run_with_retries;
use crate::{GroupPlan, Survey, create_refusal};

/// A cached map has no log position, so maps are ordered by their versions.
fn get_start_position(plan: &GroupPlan) -> LogPosition {
    (plan.map.as_ref()).map_or(plan.source.get_position(), |map| LogPosition {
        term: 0,
        index: map.version,
    })
}

/// Returns the position of the most recent source, also if it is unreadable.
fn find_latest_position(survey: &Survey, plan: &GroupPlan) -> LogPosition {
    (plan.damaged_sources.iter())
        .map(|(source, _)| source.get_position())
        .chain(survey.list_failed_positions(plan.group))
        .fold(plan.source.get_position(), Ord::max)
}

/// Makes `plans` the limit for [`check_accepted_loss`].
pub async fn record_displayed_plans(survey: &Survey, plans: &[GroupPlan]) -> Result<()> {
    let positions = plans.iter().map(|plan| {
        (
            plan.group,
            (get_start_position(plan), find_latest_position(survey, plan)),
        )
    });
    send_summary(survey, Some(positions.collect())).await
}

/// Removes the limit, after a recovery.
pub async fn clear_displayed_plans(survey: &Survey) -> Result<()> {
    send_summary(survey, None).await
}

async fn send_summary(survey: &Survey, summary: Option<PlanSummary>) -> Result<()> {
    let request = &SetDisplayedPlan(summary);
    let mut calls = Vec::new();
    for (inspection, _) in survey.nodes.values() {
        calls.push(run_with_retries(|| {
            survey.rpc.call(&inspection.address, request, CALL_TIMEOUT)
        }));
    }
    try_join_all(calls).await.map(drop)
}

/// Fails if `plans` lose more than the displayed plan, or skip a more recent source that it has not named.
pub fn check_accepted_loss(survey: &Survey, plans: &[GroupPlan]) -> Result<()> {
    let summaries = (survey.nodes.values()).map(|(inspection, _)| &inspection.displayed_plan);
    let summaries = Vec::from_iter(summaries.flatten());
    let is_accepted = |plan: &GroupPlan| {
        let (start, latest) = (get_start_position(plan), find_latest_position(survey, plan));
        let is_latest = latest == plan.source.get_position();
        // The displayed plan may be that of an earlier outage.
        let covers_plan = |displayed: &(LogPosition, LogPosition)| {
            *displayed == (start, latest) || (is_latest && displayed.0 <= start)
        };
        (is_latest || !summaries.is_empty())
            && (summaries.iter()).all(|summary| summary.get(&plan.group).is_some_and(covers_plan))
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
