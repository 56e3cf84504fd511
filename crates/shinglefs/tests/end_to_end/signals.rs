//! Signals to a process that waits for the cluster.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{TestCluster, assert_content, wait_until};

const TEST_NAME: &str = "signals::only_a_fatal_signal_ends_a_call_during_an_outage";
/// Makes the test's process act as a writer of this path.
const PATH_VARIABLE: &str = "SHINGLEFS_TEST_WRITER_PATH";
/// Longer than a mount waits for a caller that it cannot check.
const SIGNAL_DURATION: Duration = Duration::from_secs(33);

/// At the end of its input, writes and syncs on a second thread, which gets a handled signal every 100 ms.
fn run_writer(mut file: File) {
    extern "C" fn handle_signal(_: libc::c_int) {}
    // SAFETY: the handler does nothing.
    unsafe {
        libc::signal(
            libc::SIGUSR1,
            handle_signal as *const () as libc::sighandler_t,
        )
    };
    eprintln!("the file is open");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    let thread = std::thread::spawn(move || {
        file.write_all(b"content").unwrap();
        // Unlike `File::sync_all`, this does not retry after `EINTR`.
        rustix::fs::fsync(&file).unwrap();
    });
    while !thread.is_finished() {
        let id = std::os::unix::thread::JoinHandleExt::as_pthread_t(&thread);
        // SAFETY: the thread has not been joined.
        unsafe { libc::pthread_kill(id, libc::SIGUSR1) };
        sleep(Duration::from_millis(100));
    }
    thread.join().unwrap();
}

fn has_exited(child: &mut Child) -> bool {
    child.try_wait().unwrap().is_some()
}

#[test]
fn only_a_fatal_signal_ends_a_call_during_an_outage() {
    if let Some(path) = std::env::var_os(PATH_VARIABLE) {
        return run_writer(File::create(path).unwrap());
    }
    let cluster = TestCluster::start(5, 2);
    let mut writers = ["survivor", "killed", "terminated"].map(|name| {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "--nocapture", TEST_NAME])
            .env(PATH_VARIABLE, cluster.mount_path(0).join(name))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "the file is open");
        child
    });
    (0..5).for_each(|node| cluster.pause_node(node).unwrap());
    let outage = scopeguard::guard((), |()| {
        (0..5).for_each(|node| cluster.resume_node(node).unwrap());
    });
    writers
        .iter_mut()
        .for_each(|writer| drop(writer.stdin.take()));
    sleep(SIGNAL_DURATION);
    assert!(!writers.iter_mut().any(has_exited));
    let [mut survivor, killed, terminated] = writers;
    for (mut writer, signal) in [(killed, Signal::KILL), (terminated, Signal::TERM)] {
        kill_process(Pid::from_child(&writer), signal).unwrap();
        wait_until(|| has_exited(&mut writer));
        assert_eq!(writer.wait().unwrap().signal(), Some(signal.as_raw()));
    }
    drop(outage);
    assert!(survivor.wait().unwrap().success());
    assert_content(&cluster.mount_path(1).join("survivor"), b"content");
}
