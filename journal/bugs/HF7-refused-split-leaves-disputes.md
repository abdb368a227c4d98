# HF7: A refused split leaves its disputes open (open)

**Who found it.** A model tester, on three nodes. It came from the fix of [HD2](HD2-split-leaves-shared-revision.md).

**How it showed.** A concurrent merge refused a split with 409 after it had opened 5,543 items. They flag the member until a higher revision or a steward closes them.

**Cause.** An entry changes one source's quarantine, so the items precede the split's entry.

**Fix.** None. Opening the items after the split would leave a wrong answer unflagged after a crash. Closing them after the refusal was designed
but not written: a resend on another node does not know which items its first attempt opened.

**Test.** `SeparatedRecordTest#splitThatAConcurrentMergeRefusesOpensNoItem`, which is expected to fail.

**Since 0.4.0.** Fixed: see [splits-restore-records.md](../splits-restore-records.md).
