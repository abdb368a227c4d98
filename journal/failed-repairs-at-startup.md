# A repair that always fails

**Problem.** Nodes repair earlier splits before they serve, and retried any exception. A model that read the change saw that
one split whose repair always throws would keep every node from serving. A test with failing chart reads confirmed the exception.

| Option | Result |
|---|---|
| Skip the split | Its members read as clear. Rejected. |
| Flag it after a number of failures | A partition that starts late would turn restorable records into manual work. Rejected. |
| Retry an outage (503, 504), and flag both people for any other failure | Chosen at first. A read that timed out on every attempt still blocked the start ([RD31](bugs/RD31-repair-timeout-blocks-start.md)). |

**The status during the scan for losses.** The first version asked whether any member predates the upgrade, which reads every member
of a new cluster on each status request. It now asks whether any source does.

**Reused accession numbers.** The first version restored a result that its source had withdrawn with status W, which
`TwoUpgradesImportTest` caught. A withdrawal with a revision of its own now rules out a loss.
