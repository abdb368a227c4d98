# 60% of capacity while all nodes are killed and started at once. Set events.fault.target for one node.
extends: failover
feeds:
  backfill: {rowCount: 0}
events:
  fault: {target: all, durationSeconds: 0}
