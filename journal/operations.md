# Monitoring and operator commands

## Which process exports which metric

The cluster's state is known only to the leader of the cluster map, and that role moves.

| Option | Drive series at 80 nodes and 1,920 drives (calculated) | Drawback |
|---|---|---|
| Every node exports the whole status | 80 x 1,920 x 12 = 1.8 million | Every sum is 80 times too large |
| A separate exporter | 23,040 | One more process to run, and no drive metrics while the map has no leader |
| Nodes export their drives, the map leader the rest | 23,040 | The `instance` label of the cluster's series changes |

The third was built; the others were only considered. Alert rules aggregate over `instance`, and a
`promtool` test checks that an alert stays pending across a change of the leader.

## Renewal without a restart

SIGHUP already ends a process, and restarting 1,500 mounts would interrupt jobs. So nodes and mounts
read their credentials file every 2 s, and use a new serial for later handshakes. Revoking the old
serial closes the old connections, which reconnect. A file of another authority is refused, because
loading it would isolate the process at its next reconnection.

## What running the procedures found

All procedures ran on 11 node processes of one loaded host, while one mount saved checkpoints of
18 MB and another verified them. In two runs, of 69 and 193 checkpoints, no application call failed.
The slowest cycle of a save and a verification took 3.3 s and 1.3 s.

| Finding | Change |
|---|---|
| Draining a dead node waited for the whole grace period, so an operator could not say that it would not return | A draining node that is down is lost at once |
| The drain's progress counted the zones of the node's last report, which never changes on a dead node | It shows the pending repair bytes |
| With unreadable segments, `status` said both to keep the failed drives and to replace them | It omits the second |
| An idle dead drive stayed `healthy`, because only a failed command reveals it | At first none. Idle data and metadata drives now get a probe that reads and flushes; see [openraft-review.md](openraft-review.md#idle-drives) |

## The procedures on separate machines

Commit 679e488 was installed from the .deb on 13 storage and two client virtual machines without systemd. Twelve nodes were set up from
`docs/operations`. Under the fault test's workload on four mounts, a dead drive was replaced, the 13th node was added, a node was
drained (204 columns in 12 s), removed and revoked, and all twelve nodes were restarted in turn (55 s). Each command worked as written.
None of 41,716 operations failed, and the longest system call took 4.3 s. The [fault run](power-loss.md#twenty-minutes-of-random-faults)
that followed found one omission: after a node returns with blank drives, its old drives stay listed as failed until they are removed.

## The cluster in the test machine

The first run of `tests/kernel/run` with a cluster failed in `create`, on a 3 s timeout: the host had
a load of about 270 on 32 cores, and the guest's clock follows the wall clock. With a larger share of
the CPU and no change to the product, the run passes in 76 s. It needs a host that is not overloaded.

## Input that was silently misread

Each command was given wrong paths, units, duplicates and missing permissions. These inputs were accepted with another meaning, and are now errors:

| Input | Was taken as |
|---|---|
| `grace_period = "10M"` | Ten months, so a lost node was not rebuilt |
| `zone_size = "256M"`, as `lsblk` prints it | 256,000,000 bytes, which happens to be a multiple of 4 KiB |
| `scrub_period = 30`, `--validity 365`, `shard_memory = 6` | Seconds; bytes |
| A truncated serial in `credentials revoke` | Another serial; the command reported success |
| A mistyped `/dev` path, with an `[emulator]` table | A drive file to create, in memory (by reading the code) |
| One drive under two paths | Two drives, of which `format` erased the first |

Reading `M` as minutes and `256M` as binary was rejected: each would be a guess, and the second would contradict `20TB`.

## Commands that reported a success without an effect

One script ran the procedures of `docs/operations/` on 11 nodes, without systemd, the package and the section on unreadable files. Each gave the documented result.

| Command | Defect | Change |
|---|---|---|
| `credentials revoke` | A mistyped serial was revoked, and the holder kept its access | Serials are multiples of 65,521, so one wrong digit or two transposed adjacent ones are refused |
| `drive-model` | It counted drives that have no timing model, so `bench --emulated-drives` accepted such a cluster (by reading the code) | It counts only the others, and fails if there is none |

A list of issued serials in the cluster map was rejected, because `issue` must work without a cluster. Revoking by file was rejected,
because the file of a lost host is gone.

## A blank machine, and a user other than root

`scripts/demo` and `scripts/test` ran in a minimal Debian 12 root, the tests on two cores of a loaded host. The download of rustup could not be
tested there, so Rust 1.95 was copied in. As root, all 510 tests of commit 6f245ac passed in 27 minutes. In a new root with 32 shared cores, commit 393c0f9
passed the demo in 4 minutes and all 631 tests in 14, builds included. As another user, several tests of the first commit failed at first:

| Cause | Change |
|---|---|
| `create` left the root directory to root | It assigns it to its caller, as `local up` did |
| The load generator's files were writable only by root | Mode 0666 |
| A test expected root's errno, and one switches user ids | The first expects the user's errno; the second is skipped without root |
| `fusermount3` needs `/etc/mtab`, which a root that never booted lacks | None; the link was created |

Then commit 5005f3e passed 516 tests as that user, in 23 minutes.

## An abort at exit

One of 36,000 runs of `shinglefs status` printed its result and then died with `SIGABRT` and no message. The first guess was a task that panics while the runtime shuts down.
The source of AWS-LC shows another cause: its destructor frees the global random generator, and a thread that then makes its first TLS handshake aborts. Commands abandon
their connections, so the process now exits without running the destructors of C libraries.
