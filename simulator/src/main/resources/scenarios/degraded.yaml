# 60% of capacity while the leader's link has 200 ms of delay, then 20% loss, then 10 Mbit/s.
extends: failover
syncs: {seconds: 95}
feeds:
  backfill: {rowCount: 0}
events:
  fault: null
  delay: {type: nodeFault, atSeconds: 5, fault: delay, target: leader, durationSeconds: 20}
  loss: {type: nodeFault, atSeconds: 35, fault: packet_loss, target: leader, durationSeconds: 20}
  bandwidth: {type: nodeFault, atSeconds: 65, fault: low_bandwidth, target: leader, durationSeconds: 20}
