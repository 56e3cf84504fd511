# K766: a store undid the rest of a waiting `pwrite`

Its cause, fix and test are in the entry of [K612](K612-write-beside-stores-drops-stores.md).
