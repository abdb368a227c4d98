# Ten times the members: 60,000 full syncs in 60 seconds and a 30M-row backfill on 24 nodes. On
# separate machines, stop one node's machine 30 seconds into the timed part.
cluster: {nodeCount: 24}
population: {memberCount: 24000000, visitedMemberCount: 1800000, factCount: 300000000}
devices: {count: 80000}
syncs: {perSecond: 1000, seconds: 60, arrival: peak, warmupCount: 32000, warmupSeconds: 20}
feeds:
  backfill: {rowCount: 30000000}
  live: {rowsPerSecond: 10000}
maxLostNodeCount: 1
measureStorage: false
