# Processes of a local cluster

`local up` must restart exactly the dead processes, often microseconds after a test has killed them,
and must start 144 processes quickly. Figures are from a debug build on a shared 32-core machine
under heavy load, with 80 nodes of 23 drives, 64 shards and scale 256.

## Is a process running?

| Option | Outcome |
|---|---|
| `kill(pid, 0)` | Rejected: true for a zombie and for a reused pid |
| A lock on the pid file, inherited by the process | Rejected: still held just after SIGKILL, and it can be released before the port and the drives |
| `/proc/PID`: the command line, a pending SIGKILL, and the thread count of a zombie | Chosen: it tells running, exiting and gone apart, and `local up` waits out the second |

## Addresses

Free ports on 127.0.0.1 can be taken by another cluster while this one is stopped. So each cluster
gets a random address in 127.0.0.0/8, with ports below the ephemeral range.

## Huge pages

Anonymous memory of an idle process, as a mean over all processes of one run:

| mimalloc | Node | Mount |
|---|---|---|
| Transparent huge pages, its default | 59 MiB (3 s after the start) | 36 MiB (64 mounts) |
| Without | 16 MiB (at the start) | 22 MiB (2 mounts) |

That is 3.4 GiB for 80 nodes, so scale models run without huge pages. Unscaled clusters keep them
for their multi-megabyte buffers; that gain was not measured.

## A creation that sometimes timed out

Creating 80 nodes took 3.7 s, but now and then failed after 60 s with "the cluster map has no
leader". The first failures came with huge pages off, which was a false lead. Before the first map
exists only the leader knows its own address, and the creating client probed 5 random nodes of 80 at
a growing interval. It now probes the five voters.
