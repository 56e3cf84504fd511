# Leases, locks and handles

Three kinds of state tie a mount to a shard. For each, the choice was between a protocol in which the
server calls the client back and one in which it does not. Only the chosen designs were built, so the
comparisons are arguments, not measurements.

## Directory leases expire and are never revoked

Without leases, every path walk of 1,500 mounts would load the root's shard.

| Option | Cost |
|---|---|
| Revocation by callback | A channel to every mount and a holder list per directory. The kernel's cached entry must still be waited out, because invalidating it takes the parent's lock and can deadlock two renaming mounts. One dead mount forces the full wait anyway |
| No leases | One request per path component |
| Expiry only, 1 s (chosen) | Renaming, removing or changing the mode of a directory that another mount has just used waits up to 1 s |

The mutating mount's own leases are exempt, because it can drop its own cache. Otherwise `rm -r` would
take a second per directory. Session ids are per shard, so sessions carry a mount id for this purpose.

The leader keeps no holder list. The latest expiry with its mount, and the latest expiry of any other
mount, answer "when do all other mounts' leases end?" in constant memory per directory.

A participant waits out the leases *before* it commits its intent. In the other order, readers would be
blocked by the intent for that second. Afterwards the intent itself stops grants, under any leader.

## Locks are replicated

The starting design kept locks in the leader's memory and had mounts reassert them in a grace period.
That refuses all new locks after each failover until the slowest mount has answered or expired, up to
30 s, and a mount that misses the period loses a lock through no fault of its own. A replicated lock
costs one commit to take and one to release, 4 ms each in the HDD model, and a failover needs no code.

## Handles are sets in keep-alives

| Option | Cost per open and close |
|---|---|
| Replicated handles | Two commits, for each of 100,000 files per second |
| In-memory handles with a close request | A second round trip, and a separate protocol for failovers |
| Each keep-alive lists the open inodes (chosen) | None beyond the open itself |

A sequence number orders opens against keep-alives, so an old list cannot close a newer handle. The
price is that an unlinked file's space returns a keep-alive later. After a failover only the deletion
of unlinked files waits for the mounts; no request does.

An unlinked inode also stays for 500 ms with no handle. The kernel looks a name up and then opens the
inode, and a rename over the name in between must not fail that open.

Two cases were missing from the first plan:

- A keep-alive that is resent to a new leader can be older than the old leader's last open. The new
  leader therefore waits for a keep-alive that names its own term.
- A mount whose create is in doubt does not know the inode id, and cannot list it. The recorded result
  holds the handle, and a new leader starts from those.

## A suspend ends every lease

`CLOCK_MONOTONIC` stops during a suspend. That only lengthens a grantor's waits, but a holder overestimates what remains: of the read lease, the term timeout,
directory and file leases, and the session that holds a lock.

| Option | Result |
|---|---|
| Measure leases with `CLOCK_BOOTTIME` | openraft measures the read lease with its runtime's instant type, whose `now` takes no argument. That needs a runtime of our own, and a global clock that a test cannot suspend for one node |
| Detect a suspend as an increase of `CLOCK_BOOTTIME` minus `CLOCK_MONOTONIC`, and void the leases from before it | Chosen. The simulator's environments have no suspend clock, so they read no system clock |

One check takes 68 ns on one thread (the fastest batch on a loaded machine). The tests inject the suspend clock; no real suspend was tried.
The kernel times its cached entries in jiffies, which also stop, so those outlive a suspend by up to 1 s.
