# Rolling upgrades

## Problem

Each of the first six releases changed the wire protocol, and peers demanded equal versions. So every upgrade unmounted all hosts and stopped all nodes, while training jobs run for weeks.
Three things tied the cluster to one binary:

- Structs are positional arrays, so an added field fails the old decoder.
- A leader logged `RulesVersion::default()`, its binary's newest rules. One upgraded leader would have stopped the four old replicas.
- Digests cover encoded snapshots. A new record makes correct replicas look divergent, which stops zone resets.

## Messages

| Option | Result |
|---|---|
| Encode for the version that each connection negotiates | Rejected. A frame is encoded before its connection exists, to keep the order of calls. A relay and the Raft log carry encoded bodies to peers that their encoder never met. Each type needs two encodings |
| Named fields, with unknown ones ignored | Rejected. It enlarges every message and row, and an old node that silently drops a precondition gives a wrong answer |
| Send only what the cluster's active version defines | Chosen. One encoding serves connections, relays, logs and snapshots. An old decoder that meets a new field fails, and never misreads |

The cost is that a new feature waits for `finalize`, and that a developer must test the active version before setting a new field. No test here sees a field that is set too early, unless the change brings its own.

A struct gets at most one omittable field. With two, an array that omits the first and has the second is misread.

## Refusing old processes

The handshake carries both ranges and each end's active version. A check in the relay was the first plan, and has a hole: a relay that has missed the activation has connections to both ends that were valid when they were made.
So each frame has 2 more bytes, the caller's highest version, and the target checks them. The same field shows `finalize` an old `import`, which no table lists.

A node does not take the active version from a handshake. A stray node of an earlier cluster with the same authority could otherwise lock this one out. For the same reason a refused node logs and waits, and does not exit.

`finalize` asks every node directly, because a heartbeat may describe the process before a rollback. A node that is down blocks it. Mounts are soft state of the map leader, and a rolling restart always moves that leader.
Storing mounts in the map would cost 1,500 changes for each upgrade, so a new leader instead waits as long as a silent mount stays listed, 34 s.

## Rules

A shard's new leader may have an older map than its predecessor, and two proposals can pass each other. So the state keeps the highest rules that it has applied, and the leader's choice is only a lower bound.

A binary that leads a map whose active version it does not support raises it to its own lowest. That is the upgrade from a4452cf6, whose map has none, and it also lets a stopped cluster skip releases.
In a running cluster such a node gets no connection, so it cannot lead.

## A second release for the test

| Option | Result |
|---|---|
| Build the previous release, or a patched tree | The most real. It rebuilds the workspace, about 6 CPU-minutes here, and no previous release speaks version 9 yet |
| A Cargo feature | The same rebuild, and test code in the product |
| An environment variable that raises the version | An operator could finalize a version that does not exist |
| Change the version range in a copy of the executable | Chosen. The range is a tagged static, and the product has no test code |

`RulesVersion` became a number for that, encoded as before. The copy logs `V8`, which the original really cannot decode. Its types and effects are the same, so it does not test the compatibility of changed types.

## The listing of wire types

The tracer of stored types needs each root as a Rust type, and most of the 149 requests are private to their crates. A test in each of those crates, or a tracer in each route of the shipped binary, were the alternatives.
Parsing the source with `syn` needs no hook, cannot miss a new request, and sees the serde attributes that compatibility depends on. It does not see into openraft's types, so it lists that crate's version.
The test `wire_types` compares that listing with the stored one of each released version.

## Two wrong expectations of the test

A shard stores its rules with its next command, so an idle one has none. And voters that were chosen before racks were set had three in one rack, which the map leader rightly refused to stop.

## Stored state of a4452cf6

The first logs with `V6` failed an assertion of `stored_logs`, that an export equals a snapshot. Exports omit recent changes by design, and no earlier stored log had any. The assertion now excepts that table.

## The runbook

It was followed with the Debian package, in a Debian 12 container with systemd, 11 nodes and a mount unit: upgrade, rollback, upgrade and `finalize`. The second package held the copy with the next protocol version.
`tests/applications/upgrade.py` trained throughout, in its own mount namespace: 272 checkpoints in 511 s, no error, and the reference's weights. Checkpoints were 0.72 s apart, and once 10 s; the host's load was 130 to 200, and that interval was not traced.

A node's restart took about 16 s under the fault test's load, and 5 s on an idle cluster.

## The recorded history

The first run of `fault-test run upgrades` found [K441](bugs/K441-rename-mistakes-moved-link-for-two.md). With its fix, 268,835 operations had no error and no violation, and the longest took 2.5 s.
That run counted 1.5 GB as repaired. The counter includes rebalancing, and this workload replaces the cluster's data about every minute, so a node that gets no new column for 16 s may fall far enough behind.
That was not confirmed. Under the light load of the end-to-end test, an upgrade repairs nothing.

## The main job during an upgrade

It is not measured. One run on `model-small` at scale 256, with `--upgrade --competitor samples,writes,scans --checkpoints 20`, had not ended after 800 s, and its output was lost.
From reading: that version kept the competitor running until `local upgrade` had ended. A restarted node verifies its recent columns in the class `Repair`, which gets a few percent of a saturated drive, and all columns of a newly aged cluster are recent.
That gives 1.5 to 3 minutes for each node. The benchmark now ends its load with the last round, and upgrades the mounts beside the nodes. That version has run only on the profile `plain`.
