//! One seed's simulation: rounds of faults under load, then the final checks.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::session::MAX_PENDING_MUTATION_COUNT;
use tracing::Level;

use crate::Cluster;
use crate::audit::Auditor;
use crate::injector::Injector;
use crate::kinds::WorkloadKind;
use crate::profile::{FIRST_EXTENDED_SEED, Profile};
use crate::workload::probe::MAX_STALL;
use crate::workload::{Model, remove_tree};

/// A cycle of waits through a session's window shows only once that is full.
const WINDOW_SIZES: [u64; 3] = [2, 8, MAX_PENDING_MUTATION_COUNT];

/// The result of a seed that passed.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub trace_hash: u64,
    pub simulated_ms: u64,
    pub event_counts: BTreeMap<String, u64>,
}

impl Outcome {
    pub(crate) fn from_cluster(cluster: &Cluster) -> Self {
        Self {
            trace_hash: cluster.observer.get_trace_hash(),
            simulated_ms: cluster.observer.get_time_ms(),
            event_counts: cluster.observer.get_event_counts(),
        }
    }
}

/// Panics on the first violation. With `log_level`, prints all processes' logs to standard error.
pub fn run_seed(seed: u64, log_level: Option<Level>) -> Outcome {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let mut profile = Profile::generate(&mut generator);
    if seed >= FIRST_EXTENDED_SEED {
        profile.add_extensions(&mut generator);
        profile.cluster.window_size = WINDOW_SIZES[seed as usize % WINDOW_SIZES.len()];
    }
    profile.cluster.log_level = log_level;
    let mut cluster = Cluster::start(seed, profile.cluster.clone());
    tracing::info!(?profile, "the cluster has started");
    let (model_profile, observer) = (profile.clone(), cluster.observer.clone());
    let auditor = cluster.get_auditor();
    let model = cluster.run_on_client(0, async |client| {
        let model = Model::create(&client, model_profile, observer, auditor).await;
        client
            .close()
            .await
            .and(model)
            .expect("creating the initial files")
    });
    cluster.spawn_task(
        cluster.get_admin_index(),
        cluster.get_auditor().run_audit_loop(),
    );
    let admin_index = cluster.get_admin_index();
    cluster.spawn_task(admin_index, model.clone().watch_usage());
    let tenant = model
        .clone()
        .run_tenant(cluster.get_auditor().cluster, admin_index);
    let ballast_task = profile.has_ballast.then(|| {
        let task = cluster.spawn_task(admin_index, model.clone().run_ballast(admin_index));
        cluster.wait_until("the ballast", || model.conditions.lock().has_full_ballast);
        task
    });
    let tenant_task = cluster.spawn_task(admin_index, tenant);

    let verify_repair = |cluster: &mut Cluster| {
        cluster.run_on_admin(Auditor::wait_until_repaired);
        if profile.workloads.contains(&WorkloadKind::Probe) {
            model.conditions.lock().repair_time_ms = Some(cluster.observer.get_time_ms());
            cluster.run_for(MAX_STALL + Duration::from_secs(1));
            model.conditions.lock().repair_time_ms = None;
        }
    };
    let mut injector = Injector::new(cluster, model.clone(), generator);
    injector.cluster.run_for(Duration::from_secs(2));
    for _ in 0..profile.round_count {
        injector.run_round(&profile.faults);
        verify_repair(&mut injector.cluster);
    }
    if profile.is_tolerance_exceeded {
        injector.exceed_tolerance();
        verify_repair(&mut injector.cluster);
    }
    tracing::info!("stopping the workloads");
    model.conditions.lock().is_stopping = true;
    let Injector {
        mut cluster,
        workload_tasks,
        ..
    } = injector;
    for task in workload_tasks.into_values().chain([tenant_task]) {
        cluster.wait_for_task("a client's workloads", task);
    }
    if let Some(task) = ballast_task {
        let paths = cluster.wait_for_task("the ballast", task);
        cluster.run_on_admin(|_| model.clone().shrink_ballast(paths));
    }
    cluster.run_on_admin(Auditor::wait_until_repaired);

    tracing::info!("verifying and deleting all files");
    let host_index = profile.cluster.node_count;
    let task = cluster.start_client(host_index, async move |client| {
        model
            .verify_contents(client.clone(), host_index)
            .await
            .map(|()| client)
    });
    let client = cluster
        .wait_for_task("the final verification", task)
        .expect("the final verification");
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert!(report.is_clean(), "fsck: {report:?}");
    cluster.compare_replicas();
    let task = cluster.spawn_task(host_index, async move {
        remove_tree(&client, InodeId::ROOT)
            .await
            .and(client.close().await)
    });
    cluster
        .wait_for_task("deleting all files", task)
        .expect("deleting all files");
    cluster.run_on_admin(Auditor::wait_until_reclaimed);
    Outcome::from_cluster(&cluster)
}
