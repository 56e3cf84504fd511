//! Runs the workloads on plain directories, which stand for the mounts of one filesystem.

use std::fs;
use std::path::Path;

use clap::Parser;
use serde_json::Value;
use shinglefs_bench::{BenchCommand, ClusterOptions, LocalCluster};

const SMALL_DATA: &str = "--profile capacity --raw-capacity 8MB --ranks 4 --mounts 2 --rank-size 20001 --write-size 4KiB --fill-threads 4";

#[derive(Parser)]
struct CommandLine {
    #[command(subcommand)]
    command: BenchCommand,
}

fn run_benchmark(arguments: &str, path_option: &str, paths: &[&Path]) -> anyhow::Result<Value> {
    let paths = paths
        .iter()
        .flat_map(|path| [path_option, path.to_str().unwrap()]);
    let words = ["bench"]
        .into_iter()
        .chain(arguments.split_whitespace())
        .chain(paths);
    Ok(CommandLine::try_parse_from(words)?.command.run()?.to_json())
}

fn run_on_directory(arguments: &str, directory: &Path) -> anyhow::Result<Value> {
    run_benchmark(
        &format!("{arguments} {SMALL_DATA}"),
        "--mount",
        &[directory, directory],
    )
}

fn run_on_hosts<const COUNT: usize>(arguments: &str, directory: &Path) -> [Value; COUNT] {
    let run_host = |index: usize| {
        let arguments = format!("{arguments} --interval 0 --host-index {index}");
        run_on_directory(&arguments, directory).unwrap()
    };
    std::thread::scope(|scope| {
        let threads = std::array::from_fn(|index| scope.spawn(move || run_host(index)));
        threads.map(|thread| thread.join().unwrap())
    })
}

fn run_on_two_hosts(arguments: &str, directory: &Path) -> [Value; 2] {
    run_on_hosts(&format!("{arguments} --host-count 2 --run-id 1"), directory)
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> = entries
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
        .collect();
    names.sort();
    names
}

fn sum_file_sizes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .map(|entry| sum_file_sizes(&entry.unwrap().path()))
            .sum(),
        Err(_) => path.symlink_metadata().unwrap().len(),
    }
}

#[test]
fn checkpoint_applies_retention_and_holds_fill_level() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("shinglefs-bench");
    let report = run_on_directory("checkpoint --interval 0.02 --keep", directory.path()).unwrap();
    assert_eq!(report["checkpoints"].as_array().unwrap().len(), 20);
    assert!(report["readers"]["overall_pace"].as_f64().unwrap() > 0.0);
    let expected = [5, 10, 15, 18, 19, 20].map(|number| format!("step+{number:04}"));
    assert_eq!(list_names(&root.join("checkpoints")), expected);
    assert_eq!(list_names(&root.join("checkpoints/step+0020")).len(), 4);
    let get_fill = || sum_file_sizes(&root) as f64 * 1.25 * 4096.0 / 4080.0 / 8e6;
    assert!((get_fill() - 0.85).abs() < 0.01, "fill={}", get_fill());

    run_on_directory("checkpoint --interval 0 --checkpoints 1", directory.path()).unwrap();
    assert!((get_fill() - 0.85).abs() < 0.01, "fill={}", get_fill());
}

#[test]
fn hosts_share_checkpoints_fill_level_and_report() {
    let directory = tempfile::tempdir().unwrap();
    let reports = run_on_two_hosts("checkpoint --checkpoints 1", directory.path());
    for field in ["checkpoints", "readers", "churn_pace"] {
        assert_eq!(reports[0][field], reports[1][field], "{field}");
    }
    let root = directory.path().join("shinglefs-bench");
    let expected = [0, 1, 2, 3].map(|rank| format!("rank-{rank:05}"));
    assert_eq!(list_names(&root.join("checkpoints/step+0001")), expected);
    let fill = sum_file_sizes(&root) as f64 * 1.25 * 4096.0 / 4080.0 / 8e6;
    assert!((fill - 0.85).abs() < 0.02, "fill={fill}");
}

#[test]
fn separate_rank_host_runs_all_ranks_beside_the_dataset_of_an_earlier_run() {
    let directory = tempfile::tempdir().unwrap();
    run_on_two_hosts("checkpoint --checkpoints 1", directory.path());
    let arguments = "checkpoint --checkpoints 1 --shape standard,all-hosts --size-percent 10 --host-count 3 --rank-hosts 1 --run-id 2";
    let [report, _, _] = run_on_hosts(arguments, directory.path());
    for (shape, expected) in [(0, [true, false, false]), (1, [false, true, true])] {
        let hosts = &report["shapes"][shape]["checkpoints"][0]["hosts"];
        assert_eq!([0, 1, 2].map(|host| hosts[host].is_object()), expected);
    }
    assert_eq!(
        report["shapes"][0]["checkpoints"][0]["size_bytes"],
        4 * 2000
    );
    let names = list_names(&directory.path().join("shinglefs-bench"));
    let trees = Vec::from_iter(names.iter().filter(|name| name.starts_with("tree")));
    assert_eq!(trees, ["tree-0", "tree-1"]);
}

const ALL_SHAPES: &str = "large,jobs,random,wide,narrow,standard,many-files,shared-file,directory";

#[test]
fn every_shape_is_saved_within_the_fill_level() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        format!("checkpoint --checkpoints 1 --interval 0 --keep --seed 1 --shape {ALL_SHAPES}");
    let report = run_on_directory(&arguments, directory.path()).unwrap();
    let shapes = report["shapes"].as_array().unwrap();
    let names: Vec<_> = shapes
        .iter()
        .map(|shape| shape["shape"].as_str().unwrap())
        .collect();
    assert_eq!(names.join(","), ALL_SHAPES);
    assert_eq!(shapes[0]["checkpoints"][0]["size_bytes"], 11 * 4 * 20001);
    assert_eq!(shapes[1]["worst_job_seconds"].as_array().unwrap().len(), 4);

    let checkpoints = directory.path().join("shinglefs-bench/checkpoints");
    assert_eq!(list_names(&checkpoints.join("step+0007")).len(), 4 * 16);
    assert_eq!(list_names(&checkpoints.join("step+0008")), ["all-ranks"]);
    let link = checkpoints.join("latest");
    assert_eq!(fs::read_link(&link).unwrap(), Path::new("step+0009"));
    fs::remove_file(link).unwrap();
    assert!(sum_file_sizes(&checkpoints) <= 6 * 4 * 20001);
}

#[test]
fn every_shape_is_restored_in_slices() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        format!("restore --restores 2 --interval 0 --slices 3 --seed 1 --shape {ALL_SHAPES}");
    let report = run_on_directory(&arguments, directory.path()).unwrap();
    for shape in report["shapes"].as_array().unwrap() {
        let restore = &shape["restores"][1];
        assert!(restore["rank_file_seconds"].as_f64().unwrap() > 0.0);
        assert_eq!(
            restore["shared_file_seconds"].is_f64(),
            shape["shape"] == "standard"
        );
    }
}

#[test]
fn hosts_restore_slices_that_other_hosts_wrote() {
    let directory = tempfile::tempdir().unwrap();
    let reports = run_on_two_hosts(
        "restore --restores 1 --slices 2 --shape shared-file",
        directory.path(),
    );
    assert_eq!(reports[0]["restores"], reports[1]["restores"]);
    assert_eq!(reports[0]["restores"][0]["size_bytes"], 4 * 20001);
}

#[test]
fn reused_directory_is_verified_and_must_match_options() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "checkpoint --checkpoints 1 --interval 0 --keep";
    run_on_directory(arguments, directory.path()).unwrap();
    let error = run_on_directory(&format!("{arguments} --fill 0.6"), directory.path()).unwrap_err();
    assert!(
        error.to_string().contains("the existing files have"),
        "{error}"
    );

    let path = directory.path().join("shinglefs-bench/corpus/0/7");
    let mut content = fs::read(&path).unwrap();
    content[100] ^= 1;
    fs::write(&path, content).unwrap();
    let error = run_on_directory(arguments, directory.path()).unwrap_err();
    assert!(
        error.to_string().contains("corpus/0/7 at offset 100"),
        "{error}"
    );
}

#[test]
fn restore_and_corpus_report_results_and_delete_only_their_files() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("unrelated"), "content").unwrap();
    let report = run_on_directory("restore --restores 2 --interval 0", directory.path()).unwrap();
    assert_eq!(report["restores"].as_array().unwrap().len(), 2);
    let report = run_on_directory("corpus --duration 1 --threads 2", directory.path()).unwrap();
    let patterns = report["patterns"].as_array().unwrap();
    assert_eq!(patterns.len(), 4);
    assert!(
        patterns
            .iter()
            .all(|pattern| pattern["bytes_per_second"].as_f64().unwrap() > 0.0)
    );
    assert_eq!(list_names(directory.path()), ["unrelated"]);
}

#[test]
fn invalid_options_fail_before_any_file_is_created() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster");
    for (arguments, expected) in [
        ("checkpoint --fill 85", "--fill is 85"),
        ("checkpoint --scale 100", "--scale is 100"),
        (
            "restore --fault flap --fault-period 0",
            "--fault-period is 0",
        ),
        ("checkpoint --rank-size 0", "--rank-size is 0"),
        (
            "checkpoint --fault kill --checkpoints 1",
            "--fault-checkpoints is [1]",
        ),
        (
            "checkpoint --fault kill --fault-node 20",
            "--fault-node is 20",
        ),
        ("checkpoint --fault slow --profile plain", "HDD timing"),
        ("checkpoint --zones-per-drive 100000000", "the drives need"),
        ("corpus --profile plain", "--fill is 0"),
        (
            "rebuild --fill 0.95 --failed-nodes 2 --whole-node",
            "108 surviving drives",
        ),
    ] {
        let error = run_benchmark(arguments, "--dir", &[&path]).unwrap_err();
        assert!(error.to_string().contains(expected), "{arguments}: {error}");
    }
    assert!(list_names(directory.path()).is_empty());
}

#[test]
fn mounts_of_different_filesystems_are_refused() {
    let directories = [tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap()];
    let paths = directories.each_ref().map(|directory| directory.path());
    let error = run_benchmark(&format!("checkpoint {SMALL_DATA}"), "--mount", &paths).unwrap_err();
    assert!(error.to_string().contains("the same filesystem"), "{error}");
    assert!(list_names(paths[0]).is_empty());
}

#[test]
fn failed_start_deletes_new_directory_and_preserves_foreign_directory() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("unrelated"), "content").unwrap();
    let binary = directory.path().join("missing-binary");
    for (path, expected) in [
        (directory.path().join("new"), "cannot run"),
        (directory.path().to_owned(), "is not empty"),
    ] {
        let error = LocalCluster::start(&binary, &path, ClusterOptions::default())
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert_eq!(list_names(directory.path()), ["unrelated"]);
}

#[test]
fn job_start_reads_every_pattern_and_reports_a_failing_program() {
    let directory = tempfile::tempdir().unwrap();
    let run_program = |program: &str| {
        let arguments = format!(
            "job-start --stagger 0 --rank-size 1MiB --install pwd>file --program {program}"
        );
        run_benchmark(&arguments, "--mount", &[directory.path(); 3])
    };
    let report = run_program("cat<file").unwrap();
    let steps = report["steps"].as_array().unwrap();
    let get_bytes =
        |name: &str| &steps.iter().find(|step| step["name"] == name).unwrap()["requested_bytes"];
    assert_eq!(get_bytes("hot file"), 3 << 20);
    assert_eq!(get_bytes("random 16th"), 1 << 16);
    assert!(list_names(directory.path()).is_empty());
    assert!(run_program("cat<missing").is_err());
}

#[test]
fn hosts_restore_every_byte_of_the_largest_shapes() {
    let directory = tempfile::tempdir().unwrap();
    let [report, _] = run_on_two_hosts(
        "restore --restores 1 --slices 3 --size-percent 50 --shape many-jobs,405b,all-hosts",
        directory.path(),
    );
    for (index, factor) in [16.0, 44.08, 150.0].into_iter().enumerate() {
        let size_bytes = report["shapes"][index]["restores"][0]["size_bytes"].as_f64();
        assert!((size_bytes.unwrap() / (2.0 * 20001.0) - factor).abs() < 0.01);
    }
}
