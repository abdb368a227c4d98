# Seeded node faults, client faults and identity changes at the storm's sync rate.
extends: smoke
cluster:
  cpusPerNode: 4
  startOptions: []
population: {sourceCount: 40, memberCount: 120000, visitedMemberCount: 45000, factCount: 2000000, visitedFactMean: 30}
devices: {count: 2000, memberCount: 25, packageCount: 20, hotMemberShare: 0.1}
syncs: {perSecond: 300, seconds: 120, actionCount: 200, skipOverlapping: true, hedgeDelayMillis: 400, workerCount: 2}
clientFaults:
  lostReplyShare: 0.02
  resendShare: 0.02
  sequenceGapShare: 0.02
  sequenceReuseShare: 0.02
  invalidActionShare: 0.005
feeds:
  backfill: {rowCount: 300000, batchRowCount: 1000, concurrency: 8}
  live: {rowsPerSecond: 2000, batchRowCount: 100, concurrency: 16}
workerProcesses: true
events:
  split: {atSeconds: 20, factCount: 400, versionCount: 90, deviceCount: 30}
  faults:
    type: randomFaults
    atSeconds: 2
    faults: [kill, pause, restart, wipe, rollback, partition, partition_outbound, partition_inbound]
    targets: [leader, leader, follower, follower, all]
    maxDurationSeconds: 5
    maxGapSeconds: 3
