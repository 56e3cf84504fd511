# Sealed trees

## Problem

1,500 mounts that import 2,000 files take three million leases, and a shard holds 524,288. Each `open` asks the shard, and a file with several links, as uv makes them, has no lease at all.

## Where the seal is

| Option | Result |
|---|---|
| A flag on the top directory | Rejected. A hard link or a descriptor reaches a file without a path, and the tree spans shards |
| A bit of each inode | Rejected. Two environments of uv share their files, and unsealing one would open the other. The mode also has no bit left |
| A count in each inode | Rejected. A repeated command would count twice |
| **A row for each inode and sealing directory** | Chosen. It takes about 4 bytes in a packed page, and both commands are idempotent |

The command goes from the top down, so the entries that it has yet to visit cannot move. It is not atomic, and needs no transaction: each cached value depends only on its own inode's seal.

## Earlier descriptors

Refusing to seal an open file, as fs-verity does, would let any mount veto the command. Refusing only the commit would drop writes that have returned.
So a seal recalls the file's range leases as a truncation does, also the sender's own. Each later write needs a new grant, whose attributes show the seal. A store to a mapping cannot fail, so the shard refuses its commit.

## The lease

| Option | Result |
|---|---|
| A lease of 10 s or more without recalls | Rejected. Each unseal would wait that long on each shard, and the path above the tree needs a renewal every 400 ms anyway |
| **One ordinary lease for all sealed inodes of a shard, and an epoch** | Chosen. An unseal takes one round trip, or 30 s beside a dead holder, whose kernel [may have attributes](kernel-ttls.md#neither-are-sealed-attributes-k451). After an idle time, one reply with the same epoch validates all cached values |

The price is that any unseal, and a new leader, makes mounts look up that shard's other sealed files again. Their pages stay.

A sealed file opens without a request. The next keep-alive reports its handle, so an unsealed file is not deleted for 30 s.
