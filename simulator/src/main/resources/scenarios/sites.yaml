# Nine nodes in three zones at 500 syncs/s beside the backfill. The leader's zone loses power, 30 s
# later the new leader crashes and restarts, and then the zone returns.
cluster:
  nodeCount: 9
  cpusPerNode: 3
  zones: {names: [a, b, c], roundTripMillis: {a-b: 15, a-c: 55, b-c: 70}}
  dropsUnsyncedWrites: true
syncs: {perSecond: 500, seconds: 150, warmupSeconds: 20}
feeds:
  backfill: {rowCount: 3000000, warmupSeconds: 25}
measureStorage: false
events:
  zoneLoss: {type: nodeFault, atSeconds: 20, fault: power_loss, target: leaderZone, durationSeconds: 70}
  crash: {type: nodeFault, atSeconds: 50, fault: kill, target: leader, durationSeconds: 0}
