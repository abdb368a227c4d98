# 40,000 connected tablets that each sync every five minutes, and at once when they have news.
# They connect in the warm-up.
cluster: {nodeCount: 4}
population: {visitedMemberCount: 450000, factCount: 60000000}
devices: {count: 40000, memberCount: 20}
syncs: {client: incremental, chart: true, online: true, heldVersionShare: 1, actionCount: 0, perSecond: 133, seconds: 600, warmupCount: 0, warmupSeconds: 30, workerCount: 4}
feeds:
  live: {rowsPerSecond: 100, batchRowCount: 20}
