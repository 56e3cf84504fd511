# K401: a denied read of `/proc` counted as an empty list

## Found by

A model-run audit of the documented container, which has `CAP_SYS_ADMIN` but not `CAP_SYS_PTRACE`.

## Symptom

The holder of a lost lock replaced the next holder's fsynced bytes, through an inherited mapping or an inherited descriptor of the lock.

## Cause

The scans of descriptors and mappings dropped every error, and reported the rest as complete.

## Fix

Each inspection returns unknown when it fails, and each user of the result takes the safe side. The review of all of them found these, of which only the first two were reproduced:

| Failure | Was | Is |
|---|---|---|
| Mappings or descriptors of a locker are unreadable | It maps nothing | It may map every file that was open with `O_RDWR` when it took the lock |
| Descriptors of a writer are unreadable, or their scan times out | It has inherited nothing | It holds the locks of its user |
| `hidepid` hides the status | A process without ancestors | An unknown process. `kill` with signal 0 tells a hidden process from one that has exited |
| The main thread has ended, so `/proc/PID/fd` is empty | No descriptors | Another thread is scanned |
| `kcmp` fails, as under Docker's seccomp filter | All descriptors of a file are one handle | Each is its own |
| `stat` of a process is unreadable | It has called `execve` | It may share its parent's mappings |
| The descriptor of an `fstat` is unreadable | That of another file | An unknown caller |

Root counts as every user, because daemons take a lock and then drop their privileges.

## Options

Counting every process with an unreadable ancestor as a holder is simpler. But a mount without root can never read `init` or `sshd`, so each unlock there would commit the writes of all processes.
So an unreadable ancestor counts only if it started after the lock's file was opened. That misses an older, unreadable process that receives the descriptor through a socket and leaves the writing to a readable child without it.

## Cost

Where the mount cannot inspect a user's processes, that user's writes depend on all exclusive locks of the user and of root. A mount by root logs that at its start.

## Tests

The `K401` scenarios. Both fail on a4452cf6.
