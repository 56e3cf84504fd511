# K719: a store that a seal had refused was committed after the unseal

Its cause, fix and test are in the entry of [K717](K717-dropped-bytes-are-committed-later.md).
