# A mutation that waits for a recall stops its session

## Found by

Independent model-run tests of mounts and of limits.

## Symptom

Two busy mounts that truncated each other's file hung for good, and so did one that sealed a file it was writing. Beside a dead mount, one truncation stopped all changes on its shard for 28 s.

## Cause

The window admitted no mutation 4,096 past the oldest pending one. That one waited for a commit, which needed a slot.

## Fix

A full window makes the shard retain the pending mutations, which then leave the window. Each method has its own permits. [The decision](../session-window.md) has the options and all waits.

## Cost

Mutations pause for one commit each time the window fills. The fix needs protocol version 10, so an upgraded cluster has the bug until `upgrade finalize`.

## Tests

The five scenarios of K680, `waits.rs` of the simulator, `retained_requests.rs` of the shard's state, and seeds with small windows.
