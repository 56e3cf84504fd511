# Rebuild

## Problem

A lost 20 TB drive at 85% holds 17 TB in about 63,000 columns. Rebuilding them at 8+2 reads 136 TB. The target (T7) is
2 h with readers at 90%, and 15 min for the segments that lost two columns. SMR adds that the destination must be
written sequentially. All figures here are arithmetic; none is a measurement.

## Options

| Option | Cost | Verdict |
|---|---|---|
| One spare drive | 17 TB at 200 MB/s: 24 h | Misses T7 |
| Re-encode each affected segment, as the cleaner does | Reads 8 columns, writes 10, and remaps every extent | Only for mostly dead segments, and when no spare node exists |
| Zone to zone, spread over all peers | Reads 8 columns, writes 1, and commits one record. 153 TB over 1,900 drives at 25 MB/s each: 0.9 h | Chosen |
| Regenerating codes (Clay, Hitchhiker) | Fewer bytes read, but more and smaller reads, and all survivors needed | Not built: seeks, not bytes, limit these drives |

## Decisions

- **The destination node decodes.** The rebuilt column then never crosses the network, and since placement spreads the
  destinations, a budget per destination node bounds the traffic of all nodes.
- **Cleaning below a utilization of 1/4.** A rebuild moves 9 columns. A copy at utilization u moves about 18u, plus 7u
  for decoding the lost eighth. They break even near 0.36. The threshold is lower because few copy tasks run at once:
  each holds a partly written destination.
- **Two erasures go first**, in their own task slots and memory, without budgets. After one column is back the segment
  is an ordinary repair again. Two nodes that are merely down also count after 5 s: a third failure would make data
  unavailable, and only segments that have both nodes are affected. Maintenance mode exempts a node.
- **Three unreadable columns stop all work on a segment.** A copy could save the files in its readable columns, but the
  rest is not decodable, and every change risks the data that returns with the drives.
- **Damage marks do not count towards that limit.** A mark may stand for one bad block, and three marked columns are
  almost always decodable block by block. After a failure the next attempt takes the next column.
- **One task per two drives.** A task has one request outstanding on each of its eight sources, so this queues about
  four per drive. The drive scheduler's budget then sets the rate, and not the planner.
- **A full scan, not an index of degraded segments.** Health changes with the cluster map, not with the segment table,
  so an index would be rebuilt on each map change anyway. Scans are spaced by 10 µs per segment: 1.9 s for 190,000
  segments, whose tasks take longer than that, and 20 ms for a small table.

## Reconciliation

"Unreadable now" must never become "absent". Only a medium error, a wrong header or a failed checksum is reported; a
failed drive ends the pass. A report names the allocation id, and the shard ignores it unless the column is still
there. That one condition covers the races with freeing and replacement, with no lock and no second look. Columns with
no committed block are skipped, because their header is written with the first append.
