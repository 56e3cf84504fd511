//! The quick scenario of the fault test; `docs/internals/fault-test.md` describes it and the full matrix.

use std::process::Command;

#[test]
fn quick_fault_scenario_keeps_all_promises() {
    let mut directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_shinglefs"))
        .args(["fault-test", "run", "quick", "--dir"])
        .arg(directory.path())
        .output()
        .unwrap();
    directory.disable_cleanup(!output.status.success());
    assert!(
        output.status.success(),
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
}
