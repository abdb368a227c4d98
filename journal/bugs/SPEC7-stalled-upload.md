# SPEC7, SPEC10, RC1: Stalled, slow and unusual S3 stores

**Who found it.** A model tester; RC1 was found by reading.

**How it showed.** One stalled upload stopped the archive, and the node ignored SIGTERM. At 200 KiB/s a checkpoint failed. Expired objects stayed after an empty page of a listing, or where a deletion needs `Content-MD5`.

**Cause.** A socket's timeout does not cover writes, and an interrupt does not wake a platform thread in one. A source closed its checkpoint after 30 s without a read. The deletion ended at the first page without an expired key.

**Fix.** Each request runs on a virtual thread, whose interrupt closes its socket. An upload fails once the client has read nothing of its body for 60 s, so a slow one has no limit. A stop waits 10 s for the archive's tasks, which may be in a dead file system. An open checkpoint gets an empty read every 5 s. The deletion ends at the first key that is kept, and sends `Content-MD5`.

**Test.** `S3ObjectStoreTest`, `SlowArchiveTest`.
