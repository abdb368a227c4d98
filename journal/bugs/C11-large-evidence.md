# C11: A caseload with large evidence stopped every node

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Also reported as G9. A sync of 200 members with rows of 0.5 MB ended each node that got it; with 700 the
version loader did, after every start.

**Cause.** The limits of 2,000 visits and 128 KiB a list multiplied, and nothing counted the bytes that running requests read.

**Fix.** Multi-row reads hold a batch of at most 2 MiB or one row. A sync ends its packages at 12 MiB and sets
`visitsOmittedFrom`; the omitted ones are recorded as issued, as after a lost reply. Rows are charged to their request
(`WorkingMemory`). Waiting for more bytes while holding some could deadlock, so a request that outgrows the shared bytes takes one
of a few permits instead. Costs, not measured: a large row is read twice, and a reply takes at most 512 KiB from the version cache
and reads the rest. A directory that 0.2.0 left crashing served again.

**Test.** `LargeRowTest#syncOmitsTheLatestVisitsPastItsByteLimit` and `#loaderStreamsLargeVersions`, `WorkingMemoryTest`,
`LopsidedInputTest#pairsOfLimitsThenRestart`.
