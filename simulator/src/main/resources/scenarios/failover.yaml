# 60% of capacity while the log leader is killed. Set events.fault.fault and .target for the other cases.
extends: capacity
syncs: {perSecond: 0, capacityShare: 0.6, seconds: 45, workerCount: 2}
search: {enabled: false}
events:
  fault: {type: nodeFault, atSeconds: 5, fault: kill, target: leader, durationSeconds: 12}
