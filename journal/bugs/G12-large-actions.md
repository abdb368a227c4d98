# G12: One tablet's saved actions put the nodes in a crash loop

**Who found it.** A model tester, on 0.2.0.

**How it showed.** After an action of 8 MB on each of 128 members, the version loader exhausted the heap seconds after every
start.

**Cause.** It read the latest event of a whole caseload at once, and an event holds its sync's actions.

**Fix.** The loader and the rule preview stream those rows (C11), and the loader rests in proportion to its real working time.
Large actions are still saved whole. A directory that 0.2.0 left crashing served again, with all 118 actions.

**Test.** `LargeRowTest#loaderStreamsEventsWithLargeActions`.
