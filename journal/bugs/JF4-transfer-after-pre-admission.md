# JF4: A transfer after a pre-admission opens no stay

**Who found it:** a model tester saw it once on a node, and a model repeated it in a test. It is a regression from 0.4.0.

**How it showed:** An A05 and then an A02 with the same PV1-44, without an A01, gave no stay and no item. Release 0.4.0 had the stay.

**Cause:** Since NF4 and [WF4](WF4-stay-after-pre-admission-is-dropped.md), an update that repeats a plan's time is no evidence of a stay. A transfer is such evidence, but the reader sends it as the same event as an A08.

**Why it is open:** No code was tried. The event needs a role of its own, which is a new stored value, and the bug was found after this release's fixture had been recorded. Undoing NF4 would turn every updated pre-admission into a stay, which is far more common.

**Cost:** None.

**Test:** `OpenRecordIssuesTest#aTransferAfterAPreAdmissionOpensTheStay`, a known issue.
