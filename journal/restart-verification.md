# What a restart verifies

## Problem

After every restart, reconciliation read the header and the last block of all 63,331 columns of a drive. `bench control-plane` showed 75 reads a second on
each idle drive, so 28 minutes, and a busy drive gives that class 1/64 of its time. An hour after the start, the search for metadata copies read every
header too, and no copy was refreshed until it ended.

An honest drive loses nothing that it acknowledged. The reads are for one that returns with earlier contents.

## Options

| Option | Result |
|---|---|
| A marker of a clean shutdown | Does not help after a power cut, and an old image has one too |
| A write counter on each drive and in the map | Needs a new stored format, and a write to a further zone |
| **Read the columns that any earlier state must lack** | Each shard's newest allocation, the partly written zones, and the last 20 minutes. Empty zones need no read. If one fails, all are read |

A first idea, the drive's newest column alone, fails twice: a column that was written since the restart proves nothing, and a rebuilt column has an old segment's time.

A drive now takes 154 reads with 64 shards and about 1,200 with 640, probes included. The search for copies skips the zones that a shard has listed.

## What it gives up

Damage to an old column during the downtime is found by a read or by scrub, no longer at the start. If a second restart interrupts a full verification, only a
sample of 16 columns can resume it.

The restart had also been the only check of the zone headers on the medium. Two of 1,200 simulator seeds ended with a damaged header that only fsck found. Scrub now reads each
header (cfc4398), and the simulator's audit compares it too.
