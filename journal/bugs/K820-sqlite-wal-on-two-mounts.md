# K820: SQLite in WAL mode read outdated rows on a second mount

## Found by

A model-run review of the documented limits.

## Symptom

A query returned the rows from before five commits of another mount, without an error.

## Cause

The connections share the index `DATABASE-shm` as memory. A mount refreshes a mapping when it takes a lock, but SQLite sends no `fcntl` for a lock that another connection of the process holds. That read makes no system call on the index, so no mount can make it current.

The first guess was that every use on two mounts fails. With one connection in each of six processes, 7321e86e gave no outdated row in 1,251 queries. It takes two connections in one process.

## Fix

Each connected process holds a shared lock of byte 128 of the index. A mount refuses that lock of a file named `*-shm` while another mount holds it. SQLite repeats the request for 10 s, and then fails with `locking protocol`. So short connections of several mounts take turns.

The mount takes the lock, asks the shard for one other holder, and gives the lock up unless that holder is local. Its lock requests of one file are serial, so all other local holders have passed that check. That needs no new message.

A connection that has waited locked its database before the other mount's last checkpoint. So the grant also revalidates the locked read-only handles in that directory.

| Option | Why not |
|---|---|
| Refuse the lock on the shard | It knows no names, and the rule would wait for `upgrade finalize` |
| An exclusive lock of a reserved byte for each mount | Its holders' writes would be fenced, and its end would have to follow each way in which the last local lock ends |
| Fail the `F_GETLK` before it, which SQLite does not repeat | Two mounts can both pass that query. Short connections would fail needlessly |

## Cost

One more request for a process's first connection. Long connections on two mounts now fail, also those that read correctly. A mount of an earlier release refuses nothing.

## Tests

`locks/wal_database_has_no_stale_reader`. Six processes on two mounts that reconnected for 40 s made 354 commits and 934 queries, without an error or an outdated row.
