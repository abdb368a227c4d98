# MATCH9: A split's trace omitted packages whose charts had the moved facts

**Who found it:** a model tester, on 0.4.0.

**How it showed:** After an earlier merge, the trace listed no package and no tablet.

**Cause:** The trace knew only identity versions and recommendations, and predated charts.

**Fix:** From engine version 5 it also lists each package with a chart that was issued while the member had a separated identifier. The simulation's model and
the history checker require those packages too.

**Test:** `MergedMemberTest.aSplitsTraceHasAChartOfAnEarlierIdentityVersion`, `SimulationTest`.
