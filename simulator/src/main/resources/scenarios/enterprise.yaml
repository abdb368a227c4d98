# 40,000 tablets and 8M members: 30,000 full syncs in five minutes, half of them within 60 seconds,
# beside a 15M-row backfill.
population: {sourceCount: 200, memberCount: 8000000, visitedMemberCount: 450000, factCount: 100000000}
devices: {count: 40000, exclusiveShare: 0.5}
syncs: {perSecond: 100, seconds: 300, arrival: surge}
feeds:
  backfill: {rowCount: 15000000, warmupSeconds: 25}
  live: {rowsPerSecond: 1000, warmupSeconds: 25}
measureStorage: false
