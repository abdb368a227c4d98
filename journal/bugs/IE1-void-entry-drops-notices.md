# IE1: A void entry dropped the notices past 500

**Who found it.** A model developer, by reading the fix of SC1. It is in no release, and was reproduced only in the simulation.

**How it showed.** A sync returned 500 of 510 notices, and no later sync had the others.

**Cause.** A replacement of the cluster's secret can void any entry. The sync ignored the outcome of the entry that indexes its remaining
notices. The recompute driver ignored that of its steps, so their members waited for the next sweep or scan. Every other proposer checks it or repeats its work.

**Fix.** `Cluster.commitUnconditional` fails on a void entry. The reply is then incomplete, so the tablet keeps its cursor, and the driver requeues its members.

**Test.** `ReviewScenarioTest#syncFailsIfTheEntryWithItsRemainingNoticesIsVoid`.
