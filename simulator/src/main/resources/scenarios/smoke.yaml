# A little of everything but node faults.
cluster:
  cpusPerNode: 0
  startOptions:
    - --partitions=8
    - --jvm-option=-XX:TieredStopAtLevel=1  # In so short a run, C2 costs more CPU time than it saves.
population: {sourceCount: 10, memberCount: 1000, visitedMemberCount: 200, factCount: 10000, visitedFactMean: 30}
devices: {count: 30, memberCount: 8, packageCount: 6, hotMemberShare: 0.3}
syncs: {perSecond: 10, seconds: 8, actionCount: 20, heldVersionShare: 0.5, warmupCount: 0, hedgeDelayMillis: 1000, workerCount: 1}
clientFaults:
  lostReplyShare: 0.1
  resendShare: 0.1
  sequenceGapShare: 0.1
  sequenceReuseShare: 0.1
  invalidActionShare: 0.03
feeds:
  backfill: {rowCount: 3000, batchRowCount: 100, concurrency: 2}
  live: {rowsPerSecond: 100, batchRowCount: 20, concurrency: 4}
workerProcesses: false
events:
  merges: {type: merges, atSeconds: 1, perSecond: 1, mergedSeconds: 2}
  split: {type: identitySplit, atSeconds: 3, factCount: 40, versionCount: 9, deviceCount: 3}
