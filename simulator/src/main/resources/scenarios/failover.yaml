# 60% of capacity and the backfill while the log leader is killed. Set events.fault.fault and .target for the other cases.
extends: capacity
syncs: {perSecond: 0, capacityShare: 0.6, seconds: 45, workerCount: 2}
feeds:
  backfill: {rowCount: 3000000, warmupSeconds: 25}
search: {enabled: false}
events:
  fault: {type: nodeFault, atSeconds: 5, fault: kill, target: leader, durationSeconds: 12}
