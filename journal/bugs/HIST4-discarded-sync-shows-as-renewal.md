# HIST4: A discarded sync showed as a renewal

**Who found it:** a model tester.

**How it showed:** Between the two entries of an incremental sync, and for good if the second failed, the renewal of the old package had a chart that the tablet never held under that id.

**Cause:** Only the second entry marked the first as discarded.

**Fix:** The read applies the gateway's own test: a renewal counts only if its content and signing key equal the issued package's. The packages of the first entry stay listed, like those of a lost reply.

**Not chosen:** Comparing before the first entry takes a read per held package in every sync, and a change can still arrive in between.

**Cost:** Reading a renewal assembles three packages instead of one.

**Test:** `IncrementalSyncTest.anyChangeOfContentIssuesThatPackageAgain`.
