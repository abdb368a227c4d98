# What `cireda demo` runs: a small storm with a backfill, an identity split and a silent pharmacy.
cluster:
  cpusPerNode: 0
  startOptions:
    - --clock=simulated
    - --partitions=8
    - --zones=east,central,west
    - --heap-mib=512
    - --memory-budget-mib=256
    - --jvm-option=-XX:TieredStopAtLevel=1  # In so short a run, C2 costs more CPU time than it saves.
population: {sourceCount: 10, memberCount: 2000, visitedMemberCount: 400, factCount: 20000, visitedFactMean: 30}
devices: {count: 100, memberCount: 8, packageCount: 6, earliestVisitHours: 30}
syncs: {perSecond: 10, seconds: 10, actionCount: 50, warmupCount: 0, hedgeDelayMillis: 2000, workerCount: 1}
clientFaults:
  lostReplyShare: 0.1
  resendShare: 0.1
feeds:
  backfill: {rowCount: 20000, batchRowCount: 500, concurrency: 2}
events:
  split: {type: identitySplit, atSeconds: 3, factCount: 400, versionCount: 90, deviceCount: 30}
  silence: {type: silentSource, atSeconds: 10, sourceId: pharmacy-1, silentHours: 36, durationSeconds: 1, rowCount: 400}
measureStorage: false
