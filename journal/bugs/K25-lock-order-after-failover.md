# K25: lock waiters lost their order

## Found by

A documented limit, which a model-run test of recorded histories reproduced.

## Symptom

After a failover, eight waiters got their lock in random order. `waiters_get_lock_in_arrival_order` failed under pauses.

## Cause

The queue was soft state, and forgot a waiter that was silent for 500 ms.

## Fix

The leader commits the changed queues every 100 ms, and the next one starts with them. A silent waiter delays no other, but keeps its position for 10 s.

Waiters that arrive within the last 100 ms of a term, or while there is no leader, follow the others in no order.

## Cost

Up to ten log entries per second while locks are contended. After a failover, a waiter that has left can delay the others by 2 s.

## Tests

`lock_waiters_keep_their_order_across_a_failover_and_a_pause`, and the regression scenario.
