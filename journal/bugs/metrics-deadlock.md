# A collection during a node's start could deadlock it

A test's node never answered. Its thread dump showed the apply loop in `SyncStage`'s class initializer, waiting for the meter registry's lock.
The thread that reports collections held that lock, and its filter waited for the same initializer to read the histogram's buckets.

The filter now reads the buckets when it is constructed, before any listener runs. The failure was first blamed on the machine's load.
It was seen once; [a test now forces the interleaving](RC7-RC35-RC36-unconfirmed-fixes.md).
