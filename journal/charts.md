# The chart in the package

**Problem.** In a user trial, a nurse offline saw a recommendation to stop a drug, but neither its dose, its prescriber
nor the member's other medications.

| Option | Cost | Result |
|---|---|---|
| Store a chart version per change | A write for most facts, also for members that nobody visits | Rejected without a measurement |
| Derive it on every sync | A read of all the member's facts per package | Rejected without a measurement |
| Derive it on reading, and cache it | Partitions report an upper bound of each watched member's last change | Chosen |

The chart is a pure function of the facts, the rules and the time, so the record of a package stores only that it had one.
A sync that requests no chart does none of this work. In the compact representation the chart is the last content of its
entry, which reuses digests and omission of held content.

**Known cost.** A derivation decodes all of a member's facts. In year 6 of the decade scenario, a profile had 71% of its
samples in `ChartSummarizer`. Skipping old results and claims before decoding them is the next step.
Capacity with charts (`syncs.chart`) is not measured.
