# QO3: Requests for a backup on a hung `backupDir` used up a node's slots

**Who found it:** a model tester, on a node whose `backupDir` hung.

**How it showed:** After 11 runs of `cluster backup`, reads got 429 while `/ready` answered 200. Syncs still worked.

**Cause:** Each attempt read `backupDir` on its request's thread, or waited without a timeout for one that did, and kept its `interactive` slot.

**Fix:** One request at a time reads the directory. Another waits 5 s for it, and then gets 503 with the directory's name.

**Cost:** One slot stays taken until the volume returns. Meanwhile a running backup's progress cannot be read.

**Test:** `BackupsTest.onlyOneRequestWaitsForAHungDirectory`, which failed without the fix.

**Second reader:** A model sent 90 requests to a node whose `backupDir` hung. All got 503 and none left a backup, while reads and writes were answered. Once the volume returned, a new backup restored the same facts.
On a working volume, 40 concurrent requests got no refusal.
