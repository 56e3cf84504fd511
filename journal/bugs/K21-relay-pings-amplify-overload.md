# Relay pings amplify an overload

## Found by

A model-run control-plane benchmark.

## Symptom

Once calls were late, every mount pinged each late node through two further nodes. The benchmark turned relays off.

## Cause

Each late target had its own search once a second, with new random candidates, and so new TLS handshakes. A direct ping was abandoned after 390 ms, which replaced its connection.

## Fix

A process runs at most two searches at once, and they share their candidates for a second. A direct ping waits for 5 s. A relay must return three pings in succession. The benchmark uses relays again.

The full model with 1,500 clients was not run again. Its failure has [another explanation](../control-plane.md#checkpoints-on-more-nodes).

## Cost

Each pair of silent nodes can delay the search for another node's relay by 0.3 s.

## Tests

`relay::searches_for_relays_do_not_grow_with_the_number_of_slow_servers` in `rpc`.
