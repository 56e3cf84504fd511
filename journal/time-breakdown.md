# Where the main job's time goes

## The question for many machines

One host can neither age `model-full` nor run 1,504 mounts. In the [earlier runs](cleaner-throughput.md), each machine with ranks also carried 90 other mounts, and half of the checkpoints waited for such a machine's round trips.
**With the ranks on machines of their own, which phases and waits make up a checkpoint, why do the last ranks end last, and does a valid run meet T1 and T2?**
The smallest cluster for that has 80 storage machines of 3 cores, which age 128 zones in 20 minutes, 32 of 6 cores for 1,440 mounts of readers and churn, and 16 for the ranks.
