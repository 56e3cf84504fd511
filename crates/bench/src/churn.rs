//! `bench churn`: the cleaner's write amplification at a constant fill level (T6).

use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::dataset::ChurnDistribution;
use crate::harness::Harness;
use crate::parallel::Progress;
use crate::report::{Report, format_bytes};
use crate::rounds::count_reserved_checkpoints;
use crate::settings::{Profile, Settings, SetupArguments};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Pattern {
    /// Checkpoints beside unchanged files; the last three and every fifth are retained
    Retention,
    /// 90% of the replacements hit 10% of the files
    Skewed,
    /// All files are replaced equally often
    Uniform,
}

#[derive(Debug, clap::Args)]
pub struct ChurnArguments {
    /// What is written and deleted
    #[arg(long, default_value = "skewed")]
    pattern: Pattern,
    /// Each round writes as much as the free space. The second half of the rounds is reported
    #[arg(long = "rounds", value_name = "COUNT", default_value = "8")]
    round_count: NonZeroUsize,
    #[command(flatten)]
    setup: SetupArguments,
}

#[derive(Serialize)]
struct RoundRecord {
    seconds: f64,
    user_bytes: u64,
    cleaner_bytes: u64,
}

/// (user + cleaner bytes) / user bytes, parity excluded.
fn compute_write_amplification(rounds: &[RoundRecord]) -> f64 {
    let user_bytes: u64 = rounds.iter().map(|round| round.user_bytes).sum();
    let cleaner_bytes: u64 = rounds.iter().map(|round| round.cleaner_bytes).sum();
    (user_bytes + cleaner_bytes) as f64 / user_bytes as f64
}

pub fn run_churn(arguments: &ChurnArguments) -> Result<Report> {
    let mut settings = Settings::new(&arguments.setup, Profile::Capacity)?;
    settings.require_fill()?;
    ensure!(
        arguments.setup.existing_mounts.is_empty() || arguments.setup.config.is_some(),
        "bench churn needs --config with --mount, to read the cleaner's counters"
    );
    // The first half of the rounds ages the cluster, with the pattern that is measured.
    settings.age = arguments.setup.age.unwrap_or(0.0);
    let extra_bytes = settings.cluster.raw_capacity_bytes();
    let harness = Harness::start(&arguments.setup, settings, extra_bytes)?;
    let (settings, admin) = (&harness.settings, harness.require_admin()?);
    let (dataset, mut store) = harness.prepare_data(count_reserved_checkpoints(0))?;
    let dataset = dataset.expect("the fill level is positive");

    let round_bytes = harness.convert_to_file_bytes(1.0 - settings.fill);
    let round_count = arguments.round_count.get();
    let progress = Progress::new("churn", round_count as u64 * round_bytes);
    let churn_tree = |distribution| {
        dataset.tree.churn_files(
            distribution,
            round_bytes,
            &harness.mounts.all,
            settings.fill_thread_count,
            &progress,
        )
    };
    let mut rounds = Vec::new();
    let mut previous = admin.get_status()?;
    for number in 1..=round_count {
        let start = Instant::now();
        match arguments.pattern {
            Pattern::Skewed => churn_tree(ChurnDistribution::Skewed)?,
            Pattern::Uniform => churn_tree(ChurnDistribution::Uniform)?,
            Pattern::Retention => {
                for _ in 0..round_bytes.div_ceil(settings.checkpoint_size_bytes()) {
                    store.save_checkpoint(&|_| Ok(()))?;
                    store.apply_retention()?;
                    progress.add_bytes(settings.checkpoint_size_bytes());
                }
            }
        }
        let status = admin.get_status()?;
        let round = RoundRecord {
            seconds: start.elapsed().as_secs_f64(),
            user_bytes: status
                .user_bytes_written
                .saturating_sub(previous.user_bytes_written),
            cleaner_bytes: status
                .cleaner_bytes_written
                .saturating_sub(previous.cleaner_bytes_written),
        };
        progress.print_line(&format!(
            "round {number}/{round_count}: write amplification {:.2}, {}/s, {} empty zones",
            compute_write_amplification(std::slice::from_ref(&round)),
            format_bytes(round.user_bytes as f64 / round.seconds),
            status.empty_zone_count
        ));
        rounds.push(round);
        previous = status;
    }
    drop(progress);

    let steady_rounds = &rounds[round_count / 2..];
    let write_amplification = compute_write_amplification(steady_rounds);
    let mut report = harness.create_report("churn");
    report.add_row(
        "pattern",
        format!(
            "{:?}, {round_count} rounds of {}",
            arguments.pattern,
            format_bytes(round_bytes as f64)
        ),
    );
    report.add_row(
        "write amplification",
        format!(
            "{write_amplification:.2} in the last {} rounds, parity excluded",
            steady_rounds.len()
        ),
    );
    report.add_field("pattern", arguments.pattern);
    report.add_field("write_amplification", write_amplification);
    report.add_field("rounds", rounds);
    harness.verify_final_state(Some(&dataset), &store, &mut report)?;
    Ok(report)
}
