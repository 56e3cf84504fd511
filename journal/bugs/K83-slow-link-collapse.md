# A mount with a slow link completes nothing, and stalls other mounts

## Found by

A model-run test of mounts with shaped links.

## Symptom

At 50 Mbit/s a mount sent 595 MiB in 100 s and committed 3 MiB, while another mount's writes took up to 62 s. At 100 Mbit/s four readers got 30 of the 1,311 MiB that their link carried.

## Cause

The delay of the mount's own link looked like slow drives. Hedges, decodes and repetitions after timeouts then added to that link's load, without a limit.

## Fix

Receivers measure how long payloads are in transfer, which shows a [saturated link](../../docs/internals/architecture.md#a-saturated-link). Behind one, lateness causes no duplicate, and about a second's worth of bytes is in flight. Timeouts follow progress. Hedged reads total at most four cells.

## Failed attempts

Without the limit of hedged reads, the decodes that started before saturation was detected are the likely cause of 400 and 730 MiB of excess traffic in two of three runs.

## Cost

Behind a saturated link, a silent node is avoided only when the map leader reports it, after 1.5 s instead of 0.2 s, and stripes hold at most a quarter of a second's bytes. Not measured on fast links.

## Tests

The two `K83` scenarios, and `slow_links` in the simulator.
